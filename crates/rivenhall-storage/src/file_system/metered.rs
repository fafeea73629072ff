//! A file system that keeps the total size of its files, and refuses a write that would take it
//! above the disk budget. The store handles that like a full disk.

use std::collections::BTreeMap;
use std::io::{self, IoSlice};
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;

use super::{File, FileSystem};

pub(crate) struct MeteredFileSystem {
    inner: Arc<dyn FileSystem>,
    sizes: Mutex<BTreeMap<String, Arc<FileSize>>>,
    total: Arc<TotalSize>,
}

struct TotalSize {
    size_bytes: AtomicU64,
    limit_bytes: AtomicU64,
}

/// One file's part of the total, for as long as the file has a name.
struct FileSize {
    size_bytes: AtomicU64,
    total: Arc<TotalSize>,
}

impl FileSize {
    fn set_bytes(&self, size_bytes: u64) {
        let old_bytes = self.size_bytes.swap(size_bytes, Relaxed);
        self.total.size_bytes.fetch_add(size_bytes.wrapping_sub(old_bytes), Relaxed);
    }

    /// Precedes the write, so that concurrent writes cannot pass the limit together. Each file has
    /// one writer.
    fn extend_to(&self, end_offset: u64) -> io::Result<()> {
        let growth_bytes = end_offset.saturating_sub(self.size_bytes.load(Relaxed));
        let limit_bytes = self.total.limit_bytes.load(Relaxed);
        let add_growth = |total_bytes| {
            Some(total_bytes + growth_bytes).filter(|&it| growth_bytes == 0 || it <= limit_bytes)
        };
        self.total.size_bytes.fetch_update(Relaxed, Relaxed, add_growth).map_err(|_| {
            let message =
                format!("storage.disk_budget of {limit_bytes} bytes is used up; raise it");
            io::Error::new(io::ErrorKind::QuotaExceeded, message)
        })?;
        self.size_bytes.fetch_add(growth_bytes, Relaxed);
        Ok(())
    }
}

impl Drop for FileSize {
    fn drop(&mut self) {
        self.set_bytes(0);
    }
}

impl MeteredFileSystem {
    pub(crate) fn new(inner: Arc<dyn FileSystem>) -> io::Result<Self> {
        let total = Arc::new(TotalSize { size_bytes: 0.into(), limit_bytes: u64::MAX.into() });
        let file_system = Self { inner, sizes: Mutex::default(), total };
        for name in file_system.inner.list_files()? {
            // An entry such as `lost+found` cannot be opened as a file.
            if let Ok(file) = file_system.inner.open_file(&name) {
                file_system.insert_size(&name).set_bytes(file.get_size_bytes()?);
            }
        }
        Ok(file_system)
    }

    pub(crate) fn get_used_bytes(&self) -> u64 {
        self.total.size_bytes.load(Relaxed)
    }

    pub(crate) fn set_limit(&self, limit_bytes: u64) {
        self.total.limit_bytes.store(limit_bytes, Relaxed);
    }

    fn wrap_file(&self, name: &str, inner: Box<dyn File>) -> Box<dyn File> {
        let size = self.sizes.lock().get(name).map(Arc::downgrade).unwrap_or_default();
        Box::new(MeteredFile { inner, size })
    }

    fn insert_size(&self, name: &str) -> Arc<FileSize> {
        let size = Arc::new(FileSize { size_bytes: 0.into(), total: self.total.clone() });
        self.sizes.lock().insert(name.to_owned(), size.clone());
        size
    }
}

impl FileSystem for MeteredFileSystem {
    fn path(&self) -> &Path {
        self.inner.path()
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        self.inner.list_files()
    }

    fn create_file(&self, name: &str) -> io::Result<Box<dyn File>> {
        let inner = self.inner.create_file(name)?;
        Ok(Box::new(MeteredFile { inner, size: Arc::downgrade(&self.insert_size(name)) }))
    }

    fn open_file(&self, name: &str) -> io::Result<Box<dyn File>> {
        Ok(self.wrap_file(name, self.inner.open_file(name)?))
    }

    fn open_direct_file(&self, name: &str) -> io::Result<Box<dyn File>> {
        Ok(self.wrap_file(name, self.inner.open_direct_file(name)?))
    }

    fn rename_file(&self, source: &str, target: &str) -> io::Result<()> {
        self.inner.rename_file(source, target)?;
        let mut sizes = self.sizes.lock();
        if let Some(size) = sizes.remove(source) {
            sizes.insert(target.to_owned(), size);
        }
        Ok(())
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.sizes.lock().remove(name);
        self.inner.remove_file(name)
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.inner.sync_directory()
    }

    fn get_available_bytes(&self) -> io::Result<u64> {
        self.inner.get_available_bytes()
    }
}

struct MeteredFile {
    inner: Box<dyn File>,
    size: Weak<FileSize>,
}

impl MeteredFile {
    /// Runs `write` if the file may grow to `end_offset`.
    fn extend_to(&self, end_offset: u64, write: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        let Some(size) = self.size.upgrade() else { return write() };
        size.extend_to(end_offset)?;
        let result = write();
        if result.is_err() {
            size.set_bytes(self.get_size_bytes()?);
        }
        result
    }
}

impl File for MeteredFile {
    fn get_size_bytes(&self) -> io::Result<u64> {
        self.inner.get_size_bytes()
    }

    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.inner.read_exact_at(buffer, offset)
    }

    fn read_to_vec(&self, size_bytes: usize, offset: u64) -> io::Result<Vec<u8>> {
        self.inner.read_to_vec(size_bytes, offset)
    }

    fn write_all_at(&self, slices: &mut [IoSlice<'_>], offset: u64) -> io::Result<()> {
        let end_offset = offset + slices.iter().map(|slice| slice.len() as u64).sum::<u64>();
        let end_offset = end_offset.next_multiple_of(self.inner.get_block_bytes());
        self.extend_to(end_offset, || self.inner.write_all_at(slices, offset))
    }

    fn allocate(&self, offset: u64, size_bytes: u64) -> io::Result<()> {
        self.extend_to(offset + size_bytes, || self.inner.allocate(offset, size_bytes))
    }

    fn truncate(&self, size_bytes: u64) -> io::Result<()> {
        self.inner.truncate(size_bytes)?;
        if let Some(size) = self.size.upgrade() {
            size.set_bytes(size_bytes);
        }
        Ok(())
    }

    fn sync_data(&self) -> io::Result<()> {
        self.inner.sync_data()
    }
}
