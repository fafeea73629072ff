//! The file operations that the store needs, on one flat directory.

#[cfg(feature = "simulation")]
mod content;
mod direct;
#[cfg(feature = "simulation")]
mod memory;
mod metered;
mod os;

use std::io::{self, IoSlice};
use std::path::Path;

#[cfg(feature = "simulation")]
pub use memory::{MemoryFileSystem, UnsyncedChange};
pub(crate) use metered::MeteredFileSystem;
pub use os::OsFileSystem;

/// One flat directory. A created, renamed or removed name is durable only after `sync_directory`.
pub trait FileSystem: Send + Sync {
    /// The directory's path, for error messages.
    fn path(&self) -> &Path;
    /// Returns the file names in ascending order.
    fn list_files(&self) -> io::Result<Vec<String>>;
    /// Creates an empty file, discarding any previous content under `name`.
    fn create_file(&self, name: &str) -> io::Result<Box<dyn File>>;
    fn open_file(&self, name: &str) -> io::Result<Box<dyn File>>;
    /// Opens a file for I/O that bypasses the page cache, if there is one. It suits only appends:
    /// a write may also fill the rest of its last 4 KiB block with zeros.
    fn open_direct_file(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.open_file(name)
    }
    /// Atomically replaces `target` with `source`.
    fn rename_file(&self, source: &str, target: &str) -> io::Result<()>;
    fn remove_file(&self, name: &str) -> io::Result<()>;
    fn sync_directory(&self) -> io::Result<()>;
    /// How much the files can still grow.
    fn get_available_bytes(&self) -> io::Result<u64> {
        Ok(u64::MAX)
    }
}

/// An open file. Its content and size are durable only after `sync_data`.
pub trait File: Send + Sync {
    fn get_size_bytes(&self) -> io::Result<u64>;
    /// A write extends the file to a multiple of this size.
    fn get_block_bytes(&self) -> u64 {
        1
    }
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;
    /// Like [`Self::read_exact_at`], into a new buffer, which need not be cleared first.
    fn read_to_vec(&self, size_bytes: usize, offset: u64) -> io::Result<Vec<u8>> {
        let mut buffer = vec![0; size_bytes];
        self.read_exact_at(&mut buffer, offset).map(|()| buffer)
    }
    /// Writes the concatenation of `slices`. After an error, any prefix may have been written.
    fn write_all_at(&self, slices: &mut [IoSlice<'_>], offset: u64) -> io::Result<()>;
    /// Extends the file from `offset`, its end, by zeros. Their space is reserved, but need not be written.
    fn allocate(&self, offset: u64, size_bytes: u64) -> io::Result<()> {
        self.write_all_at(&mut [IoSlice::new(&vec![0; size_bytes as usize])], offset)
    }
    fn truncate(&self, size_bytes: u64) -> io::Result<()>;
    fn sync_data(&self) -> io::Result<()>;
}
