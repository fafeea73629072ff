//! A deterministic in-memory file system with power loss, I/O errors and bit flips.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind, IoSlice};
use std::mem;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};

use super::content::{BLOCK_BYTES, Content};
use super::{File, FileSystem};

/// A change that a power loss may keep or discard, independently of every other one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UnsyncedChange<'a> {
    /// The creation or removal of `name`, or a rename to it.
    DirectoryEntry {
        name: &'a str,
    },
    FileSize {
        name: &'a str,
    },
    /// The 512 bytes at `offset`.
    Block {
        name: &'a str,
        offset: u64,
    },
}

/// Clones share one disk. Dropping a store without `lose_power` models a killed process.
#[derive(Clone, Default)]
pub struct MemoryFileSystem {
    disk: Arc<Mutex<Disk>>,
}

#[derive(Default)]
struct Disk {
    entries: BTreeMap<String, SharedInode>,
    durable_entries: BTreeMap<String, SharedInode>,
    unsynced_operations: Vec<DirectoryOperation>,
    /// Invalidates the files that were opened before a power loss.
    boot_count: u64,
    operations_until_failure: Option<u64>,
    capacity_bytes: Option<u64>,
    full_rename_suffix: Option<&'static str>,
    sync_count: u64,
    read_bytes: u64,
    read_count: u64,
    peak_used_bytes: u64,
}

type SharedInode = Arc<Mutex<Inode>>;

#[derive(Clone, Default)]
struct Inode {
    cached: Content,
    durable: Content,
    dirty_blocks: BTreeSet<usize>,
    /// Blocks of a failed sync: possibly on the medium, but no later sync writes them.
    failed_blocks: BTreeSet<usize>,
    /// Reads of these fail until they are written.
    bad_blocks: BTreeSet<usize>,
}

#[derive(Clone)]
enum DirectoryOperation {
    Link { name: String, inode: SharedInode, previous_name: Option<String> },
    Unlink { name: String },
}

impl MemoryFileSystem {
    pub fn new() -> Self {
        Self::default()
    }

    /// An independent disk with the same synced and unsynced content, and no injected fault.
    pub fn copy_disk(&self) -> Self {
        let disk = self.disk.lock();
        let mut copy = Disk {
            entries: disk.entries.clone(),
            durable_entries: disk.durable_entries.clone(),
            unsynced_operations: disk.unsynced_operations.clone(),
            ..Disk::default()
        };
        let linked = copy.unsynced_operations.iter_mut().filter_map(|operation| match operation {
            DirectoryOperation::Link { inode, .. } => Some(inode),
            DirectoryOperation::Unlink { .. } => None,
        });
        let mut copies = BTreeMap::new();
        for inode in
            copy.entries.values_mut().chain(copy.durable_entries.values_mut()).chain(linked)
        {
            let copy_inode = || Arc::new(Mutex::new(inode.lock().clone()));
            *inode = copies.entry(Arc::as_ptr(inode)).or_insert_with(copy_inode).clone();
        }
        Self { disk: Arc::new(Mutex::new(copy)) }
    }

    /// Persists the unsynced changes for which `keep` returns true and discards the others.
    /// `keep` is called in a deterministic order. Open files become invalid.
    pub fn lose_power(&self, mut keep: impl FnMut(UnsyncedChange<'_>) -> bool) {
        let disk = &mut *self.disk.lock();
        disk.boot_count += 1;
        for operation in mem::take(&mut disk.unsynced_operations) {
            let (DirectoryOperation::Link { name, .. } | DirectoryOperation::Unlink { name }) =
                &operation;
            if keep(UnsyncedChange::DirectoryEntry { name }) {
                operation.apply(&mut disk.durable_entries);
            }
        }
        disk.entries = disk.durable_entries.clone();
        for (name, inode) in &disk.entries {
            let inode = &mut *inode.lock();
            inode.dirty_blocks.append(&mut inode.failed_blocks);
            inode.persist_changes(name, &mut keep);
            inode.cached.clone_from(&inode.durable);
        }
    }

    /// Lets `operation_count` more modifying or syncing operations succeed, and fails all later ones.
    /// As on Linux, a failed `sync_data` leaves its blocks readable but no longer dirty.
    pub fn fail_after_operations(&self, operation_count: u64) {
        self.disk.lock().operations_until_failure = Some(operation_count);
    }

    /// A write that would take the total file size above `capacity_bytes` stops there and fails.
    pub fn set_capacity_bytes(&self, capacity_bytes: u64) {
        self.disk.lock().capacity_bytes = Some(capacity_bytes);
    }

    /// Makes each rename of a file whose name ends with `suffix` fail, as in a full directory.
    pub fn fail_renames_from(&self, suffix: &'static str) {
        self.disk.lock().full_rename_suffix = Some(suffix);
    }

    /// Reverts `fail_after_operations` and `set_capacity_bytes`.
    pub fn clear_faults(&self) {
        let mut disk = self.disk.lock();
        disk.operations_until_failure = None;
        disk.capacity_bytes = None;
    }

    /// Inverts one bit, both in the page cache and on the medium.
    pub fn flip_bit(&self, name: &str, bit_offset: u64) -> io::Result<()> {
        let inode = self.disk.lock().get_inode(name)?;
        let mut inode = inode.lock();
        let (offset, mask) = ((bit_offset / 8) as usize, 1 << (bit_offset % 8));
        let invert_bit = |content: &mut Content| {
            let mut byte = [0];
            content.read_at(&mut byte, offset).map(|()| content.write_at(&[byte[0] ^ mask], offset))
        };
        invert_bit(&mut inode.cached).ok_or(ErrorKind::UnexpectedEof)?;
        invert_bit(&mut inode.durable);
        Ok(())
    }

    /// Makes each read of the 512 bytes around `offset` fail with EIO, as a bad sector does.
    pub fn fail_reads_at(&self, name: &str, offset: u64) -> io::Result<()> {
        self.disk.lock().get_inode(name)?.lock().bad_blocks.insert(offset as usize / BLOCK_BYTES);
        Ok(())
    }

    /// Reverts `fail_reads_at` for one file, as the end of a temporary fault does.
    pub fn clear_read_faults(&self, name: &str) -> io::Result<()> {
        self.disk.lock().get_inode(name)?.lock().bad_blocks.clear();
        Ok(())
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.disk.lock().get_used_bytes()
    }

    /// The highest total file size so far.
    pub fn get_peak_used_bytes(&self) -> u64 {
        self.disk.lock().update_peak()
    }

    /// The number of successful file and directory syncs so far.
    pub fn get_sync_count(&self) -> u64 {
        self.disk.lock().sync_count
    }

    /// The number of bytes read so far.
    pub fn get_read_bytes(&self) -> u64 {
        self.disk.lock().read_bytes
    }

    pub fn get_read_count(&self) -> u64 {
        self.disk.lock().read_count
    }
}

impl Disk {
    fn get_inode(&self, name: &str) -> io::Result<SharedInode> {
        Ok(self.entries.get(name).ok_or(ErrorKind::NotFound)?.clone())
    }

    fn get_used_bytes(&self) -> u64 {
        self.entries.values().map(|inode| inode.lock().cached.len() as u64).sum()
    }

    /// Runs before every operation that can lower the total size.
    fn update_peak(&mut self) -> u64 {
        self.peak_used_bytes = self.peak_used_bytes.max(self.get_used_bytes());
        self.peak_used_bytes
    }

    fn get_free_bytes(&self) -> u64 {
        self.capacity_bytes.map_or(u64::MAX, |limit| limit.saturating_sub(self.get_used_bytes()))
    }

    fn begin_operation(&mut self) -> io::Result<()> {
        if let Some(count) = &mut self.operations_until_failure {
            *count = count.checked_sub(1).ok_or_else(|| io::Error::other("injected I/O error"))?;
        }
        Ok(())
    }

    fn modify_directory(&mut self, operation: DirectoryOperation) -> io::Result<()> {
        self.begin_operation()?;
        self.update_peak();
        operation.apply(&mut self.entries);
        self.unsynced_operations.push(operation);
        Ok(())
    }
}

impl DirectoryOperation {
    fn apply(&self, entries: &mut BTreeMap<String, SharedInode>) {
        match self {
            Self::Link { name, inode, previous_name } => {
                if let Some(previous_name) = previous_name {
                    entries.remove(previous_name);
                }
                entries.insert(name.clone(), inode.clone());
            }
            Self::Unlink { name } => {
                entries.remove(name);
            }
        }
    }
}

impl Inode {
    fn persist_changes(&mut self, name: &str, mut keep: impl FnMut(UnsyncedChange<'_>) -> bool) {
        if self.durable.len() != self.cached.len() && keep(UnsyncedChange::FileSize { name }) {
            self.durable.resize(self.cached.len());
        }
        let size_bytes = self.durable.len().min(self.cached.len());
        for block in mem::take(&mut self.dirty_blocks) {
            let start = block * BLOCK_BYTES;
            if start < size_bytes && keep(UnsyncedChange::Block { name, offset: start as u64 }) {
                self.durable.copy_block(&self.cached, block);
            }
        }
    }

    fn write_at(&mut self, bytes: &[u8], offset: usize) {
        if bytes.is_empty() {
            return;
        }
        self.cached.write_at(bytes, offset);
        let blocks = list_blocks(offset, bytes.len());
        self.bad_blocks.retain(|block| !blocks.contains(block));
        self.dirty_blocks.extend(blocks);
    }
}

fn list_blocks(offset: usize, size_bytes: usize) -> Range<usize> {
    offset / BLOCK_BYTES..(offset + size_bytes).div_ceil(BLOCK_BYTES)
}

impl FileSystem for MemoryFileSystem {
    fn path(&self) -> &Path {
        Path::new("memory")
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        Ok(self.disk.lock().entries.keys().cloned().collect())
    }

    fn create_file(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.disk.lock().modify_directory(DirectoryOperation::Link {
            name: name.to_owned(),
            inode: SharedInode::default(),
            previous_name: None,
        })?;
        self.open_file(name)
    }

    fn open_file(&self, name: &str) -> io::Result<Box<dyn File>> {
        let disk = self.disk.lock();
        Ok(Box::new(MemoryFile {
            disk: self.disk.clone(),
            name: name.to_owned(),
            inode: disk.get_inode(name)?,
            boot_count: disk.boot_count,
        }))
    }

    fn rename_file(&self, source: &str, target: &str) -> io::Result<()> {
        let mut disk = self.disk.lock();
        let inode = disk.get_inode(source)?;
        if disk.full_rename_suffix.is_some_and(|suffix| source.ends_with(suffix)) {
            return Err(ErrorKind::StorageFull.into());
        }
        disk.modify_directory(DirectoryOperation::Link {
            name: target.to_owned(),
            inode,
            previous_name: Some(source.to_owned()),
        })
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        let mut disk = self.disk.lock();
        disk.get_inode(name)?;
        disk.modify_directory(DirectoryOperation::Unlink { name: name.to_owned() })
    }

    fn sync_directory(&self) -> io::Result<()> {
        let mut disk = self.disk.lock();
        disk.begin_operation()?;
        disk.sync_count += 1;
        disk.unsynced_operations.clear();
        disk.durable_entries = disk.entries.clone();
        Ok(())
    }

    fn get_available_bytes(&self) -> io::Result<u64> {
        Ok(self.disk.lock().get_free_bytes())
    }
}

struct MemoryFile {
    disk: Arc<Mutex<Disk>>,
    name: String,
    inode: SharedInode,
    boot_count: u64,
}

impl MemoryFile {
    fn lock_disk(&self) -> io::Result<MutexGuard<'_, Disk>> {
        let disk = self.disk.lock();
        if disk.boot_count != self.boot_count {
            return Err(io::Error::other("the file was opened before a power loss"));
        }
        Ok(disk)
    }
}

impl File for MemoryFile {
    fn get_size_bytes(&self) -> io::Result<u64> {
        let _disk = self.lock_disk()?;
        Ok(self.inode.lock().cached.len() as u64)
    }

    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.lock_disk()?.read_bytes += buffer.len() as u64;
        self.lock_disk()?.read_count += 1;
        let blocks = list_blocks(offset as usize, buffer.len());
        if !buffer.is_empty() && self.inode.lock().bad_blocks.range(blocks).next().is_some() {
            return Err(rustix::io::Errno::IO.into());
        }
        self.inode
            .lock()
            .cached
            .read_at(buffer, offset as usize)
            .ok_or(ErrorKind::UnexpectedEof)?;
        Ok(())
    }

    fn write_all_at(&self, slices: &mut [IoSlice<'_>], mut offset: u64) -> io::Result<()> {
        let mut disk = self.lock_disk()?;
        disk.begin_operation()?;
        let free_bytes = disk.get_free_bytes();
        let mut inode = self.inode.lock();
        let max_size_bytes = free_bytes.saturating_add(inode.cached.len() as u64);
        for slice in slices {
            let written_bytes = slice.len().min(max_size_bytes.saturating_sub(offset) as usize);
            inode.write_at(&slice[..written_bytes], offset as usize);
            if written_bytes < slice.len() {
                return Err(ErrorKind::StorageFull.into());
            }
            offset += written_bytes as u64;
        }
        Ok(())
    }

    fn truncate(&self, size_bytes: u64) -> io::Result<()> {
        let mut disk = self.lock_disk()?;
        disk.begin_operation()?;
        disk.update_peak();
        self.inode.lock().cached.resize(size_bytes as usize);
        Ok(())
    }

    fn sync_data(&self) -> io::Result<()> {
        let mut disk = self.lock_disk()?;
        let inode = &mut *self.inode.lock();
        disk.begin_operation()
            .inspect_err(|_| inode.failed_blocks.append(&mut inode.dirty_blocks))?;
        disk.sync_count += 1;
        inode.persist_changes(&self.name, |_| true);
        Ok(())
    }
}
