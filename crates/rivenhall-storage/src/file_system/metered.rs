//! A file system that keeps the total size of its files, so that none escapes the disk budget.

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
    total_bytes: Arc<AtomicU64>,
}

/// One file's part of the total, for as long as the file has a name.
struct FileSize {
    size_bytes: AtomicU64,
    total_bytes: Arc<AtomicU64>,
}

impl FileSize {
    fn set_bytes(&self, size_bytes: u64) {
        let old_bytes = self.size_bytes.swap(size_bytes, Relaxed);
        self.total_bytes.fetch_add(size_bytes.wrapping_sub(old_bytes), Relaxed);
    }

    fn extend_to(&self, end_offset: u64) {
        let old_bytes = self.size_bytes.fetch_max(end_offset, Relaxed);
        self.total_bytes.fetch_add(end_offset.saturating_sub(old_bytes), Relaxed);
    }
}

impl Drop for FileSize {
    fn drop(&mut self) {
        self.set_bytes(0);
    }
}

impl MeteredFileSystem {
    pub(crate) fn new(inner: Arc<dyn FileSystem>) -> io::Result<Self> {
        let file_system = Self { inner, sizes: Mutex::default(), total_bytes: Arc::default() };
        for name in file_system.inner.list_files()? {
            // An entry such as `lost+found` cannot be opened as a file.
            if let Ok(file) = file_system.inner.open_file(&name) {
                file_system.insert_size(&name).set_bytes(file.get_size_bytes()?);
            }
        }
        Ok(file_system)
    }

    pub(crate) fn get_used_bytes(&self) -> u64 {
        self.total_bytes.load(Relaxed)
    }

    fn wrap_file(&self, name: &str, inner: Box<dyn File>) -> Box<dyn File> {
        let size = self.sizes.lock().get(name).map(Arc::downgrade).unwrap_or_default();
        Box::new(MeteredFile { inner, size })
    }

    fn insert_size(&self, name: &str) -> Arc<FileSize> {
        let size =
            Arc::new(FileSize { size_bytes: 0.into(), total_bytes: self.total_bytes.clone() });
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

impl File for MeteredFile {
    fn get_size_bytes(&self) -> io::Result<u64> {
        self.inner.get_size_bytes()
    }

    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.inner.read_exact_at(buffer, offset)
    }

    fn write_all_at(&self, slices: &mut [IoSlice<'_>], offset: u64) -> io::Result<()> {
        let end_offset = offset + slices.iter().map(|slice| slice.len() as u64).sum::<u64>();
        let result = self.inner.write_all_at(slices, offset);
        if let Some(size) = self.size.upgrade() {
            size.extend_to(if result.is_ok() { end_offset } else { self.get_size_bytes()? });
        }
        result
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
