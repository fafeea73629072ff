//! The operating system's file system, with an exclusive lock on the data directory.

use std::fs::{self, TryLockError};
use std::io::{self, ErrorKind, IoSlice};
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use rustix::buffer::spare_capacity;
use rustix::fs::FallocateFlags;
use rustix::fs::{Mode, OFlags};

use super::direct::DirectFile;
use super::{File, FileSystem};
use crate::error::{Result, StorageError};

/// A data directory that no other `OsFileSystem` can open until this one is dropped or its process ends.
#[derive(Debug)]
pub struct OsFileSystem {
    path: PathBuf,
    /// The lock is on the directory itself, so there is no lock file to delete by mistake.
    directory: fs::File,
}

impl OsFileSystem {
    /// Durably creates the directory and its parents where they are missing, then opens it.
    pub fn create(path: impl AsRef<Path>) -> Result<Self> {
        let path = path.as_ref();
        std::path::absolute(path)
            .and_then(|path| create_directory(&path))
            .map_err(|error| StorageError::from_io("create", path, error))?;
        Self::open(path)
    }

    /// Opens and locks an existing directory.
    pub fn open(path: impl AsRef<Path>) -> Result<Self> {
        let path = path.as_ref().to_owned();
        let directory = match fs::File::open(&path) {
            Ok(directory) => directory,
            Err(error) if error.kind() == ErrorKind::NotFound => {
                return Err(StorageError::NotFormatted { path });
            }
            Err(error) => return Err(StorageError::from_io("open", &path, error)),
        };
        match directory.try_lock() {
            Ok(()) => Ok(Self { path, directory }),
            Err(TryLockError::WouldBlock) => Err(StorageError::Locked { path }),
            Err(TryLockError::Error(error)) => Err(StorageError::from_io("lock", &path, error)),
        }
    }
}

impl Drop for OsFileSystem {
    fn drop(&mut self) {
        // Closing is not enough: a child process between fork and exec shares the lock.
        let _ = self.directory.unlock();
    }
}

fn create_directory(path: &Path) -> io::Result<()> {
    let Some(parent) = path.parent().filter(|_| !path.is_dir()) else { return Ok(()) };
    create_directory(parent)?;
    // `recursive` accepts a directory that another process has just created.
    fs::DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    fs::File::open(parent)?.sync_all()
}

impl FileSystem for OsFileSystem {
    fn path(&self) -> &Path {
        &self.path
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        let mut names = fs::read_dir(&self.path)?
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
            .collect::<io::Result<Vec<_>>>()?;
        names.sort();
        Ok(names)
    }

    fn create_file(&self, name: &str) -> io::Result<Box<dyn File>> {
        let mut options = fs::File::options();
        options.read(true).write(true).create(true).truncate(true).mode(0o600);
        Ok(Box::new(OsFile(options.open(self.path.join(name))?)))
    }

    fn open_file(&self, name: &str) -> io::Result<Box<dyn File>> {
        Ok(Box::new(OsFile(fs::File::options().read(true).write(true).open(self.path.join(name))?)))
    }

    fn open_direct_file(&self, name: &str) -> io::Result<Box<dyn File>> {
        let flags = OFlags::RDWR | OFlags::CLOEXEC | OFlags::DIRECT;
        match rustix::fs::open(self.path.join(name), flags, Mode::empty()) {
            Err(rustix::io::Errno::INVAL) => Err(io::Error::other(
                "the file system lacks O_DIRECT; set storage.direct_io = false",
            )),
            result => Ok(Box::new(DirectFile::new(OsFile(result?.into())))),
        }
    }

    fn rename_file(&self, source: &str, target: &str) -> io::Result<()> {
        fs::rename(self.path.join(source), self.path.join(target))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.path.join(name))
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.directory.sync_all()
    }

    fn get_available_bytes(&self) -> io::Result<u64> {
        let statistics = rustix::fs::fstatvfs(&self.directory)?;
        // A file system without a size, such as ramfs, reports no blocks at all.
        let block_count = if statistics.f_blocks == 0 { u64::MAX } else { statistics.f_bavail };
        Ok(block_count.saturating_mul(statistics.f_frsize))
    }
}

pub(super) struct OsFile(pub(super) fs::File);

impl File for OsFile {
    fn get_size_bytes(&self) -> io::Result<u64> {
        Ok(self.0.metadata()?.len())
    }

    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.0.read_exact_at(buffer, offset)
    }

    fn read_to_vec(&self, size_bytes: usize, offset: u64) -> io::Result<Vec<u8>> {
        let mut buffer = Vec::with_capacity(size_bytes);
        while buffer.len() < size_bytes {
            let start = offset + buffer.len() as u64;
            let read = || rustix::io::pread(&self.0, spare_capacity(&mut buffer), start);
            if rustix::io::retry_on_intr(read)? == 0 {
                return Err(ErrorKind::UnexpectedEof.into());
            }
        }
        buffer.truncate(size_bytes);
        Ok(buffer)
    }

    fn write_all_at(&self, mut slices: &mut [IoSlice<'_>], mut offset: u64) -> io::Result<()> {
        // Removes leading empty slices, so that a result of 0 bytes is an error.
        IoSlice::advance_slices(&mut slices, 0);
        while !slices.is_empty() {
            // rustix passes at most IOV_MAX slices, which results in a partial write.
            let written_bytes =
                rustix::io::retry_on_intr(|| rustix::io::pwritev(&self.0, slices, offset))?;
            if written_bytes == 0 {
                return Err(ErrorKind::WriteZero.into());
            }
            offset += written_bytes as u64;
            IoSlice::advance_slices(&mut slices, written_bytes);
        }
        Ok(())
    }

    fn allocate(&self, offset: u64, size_bytes: u64) -> io::Result<()> {
        let allocate =
            || rustix::fs::fallocate(&self.0, FallocateFlags::empty(), offset, size_bytes);
        match rustix::io::retry_on_intr(allocate) {
            // A file system that copies on write cannot reserve space.
            Err(rustix::io::Errno::OPNOTSUPP) => self.truncate(offset + size_bytes),
            result => Ok(result?),
        }
    }

    fn truncate(&self, size_bytes: u64) -> io::Result<()> {
        self.0.set_len(size_bytes)
    }

    fn sync_data(&self) -> io::Result<()> {
        self.0.sync_data()
    }
}
