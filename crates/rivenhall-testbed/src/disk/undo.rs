//! What it takes to return a flat directory to its synced state.

use std::{
    collections::{BTreeMap, HashMap},
    fs::{self, File},
    io::{self, ErrorKind},
    ops::Range,
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
};

/// The part of a file that a write or a truncation replaced.
struct Change {
    number: u64,
    offset: u64,
    old_content: Vec<u8>,
    old_size_bytes: u64,
}

/// Open files, so that a removed one can be restored and its inode number is not reused.
type Entries = BTreeMap<PathBuf, File>;

/// What a sync covers: everything that preceded its start.
pub(super) struct PendingSync {
    number: u64,
    target: SyncTarget,
}

enum SyncTarget {
    File { inode: u64 },
    Directory(Entries),
}

pub(super) struct UndoLog {
    directory: PathBuf,
    /// Orders changes and syncs.
    last_number: u64,
    /// By inode number, oldest change first.
    unsynced_files: HashMap<u64, (File, Vec<Change>)>,
    synced_entries: Entries,
    synced_entries_number: u64,
}

impl UndoLog {
    /// The present content of `directory` counts as synced.
    pub(super) fn new(directory: &Path) -> io::Result<Self> {
        Ok(Self {
            directory: directory.to_owned(),
            last_number: 0,
            unsynced_files: HashMap::new(),
            synced_entries: open_entries(directory)?,
            synced_entries_number: 0,
        })
    }

    /// Call this before `range` of `file` is written or cut off.
    pub(super) fn record_change(&mut self, file: File, range: Range<u64>) -> io::Result<()> {
        let metadata = file.metadata()?;
        let (offset, old_size_bytes) = (range.start, metadata.len());
        let mut old_content =
            vec![0; range.end.min(old_size_bytes).saturating_sub(offset) as usize];
        file.read_exact_at(&mut old_content, offset)?;
        self.last_number += 1;
        let (_, changes) = self.unsynced_files.entry(metadata.ino()).or_insert((file, Vec::new()));
        changes.push(Change { number: self.last_number, offset, old_content, old_size_bytes });
        Ok(())
    }

    /// `path` leads to the directory or to one of its files.
    pub(super) fn start_sync(&mut self, path: &Path) -> io::Result<PendingSync> {
        let metadata = fs::metadata(path)?;
        let target = if metadata.is_dir() {
            SyncTarget::Directory(open_entries(&self.directory)?)
        } else {
            SyncTarget::File { inode: metadata.ino() }
        };
        self.last_number += 1;
        Ok(PendingSync { number: self.last_number, target })
    }

    pub(super) fn finish_sync(&mut self, PendingSync { number, target }: PendingSync) {
        match target {
            SyncTarget::File { inode } => {
                if let Some((_, changes)) = self.unsynced_files.get_mut(&inode) {
                    changes.retain(|change| change.number > number);
                }
                self.unsynced_files.retain(|_, (_, changes)| !changes.is_empty());
            }
            SyncTarget::Directory(entries) if number > self.synced_entries_number => {
                (self.synced_entries, self.synced_entries_number) = (entries, number);
                let is_linked = |file: &File| file.metadata().is_ok_and(|data| data.nlink() > 0);
                self.unsynced_files.retain(|_, (file, _)| is_linked(file));
            }
            SyncTarget::Directory(_) => {}
        }
    }

    /// Reverts every unsynced write, truncation, creation, renaming and removal.
    pub(super) fn roll_back(&mut self) -> io::Result<()> {
        for (file, changes) in self.unsynced_files.values() {
            for change in changes.iter().rev() {
                file.write_all_at(&change.old_content, change.offset)?;
                file.set_len(change.old_size_bytes)?;
            }
        }
        for (path, file) in open_entries(&self.directory)? {
            match self.synced_entries.get(&path) {
                Some(synced) if synced.metadata()?.ino() == file.metadata()?.ino() => {
                    self.synced_entries.remove(&path);
                }
                _ => fs::remove_file(path)?,
            }
        }
        for (path, file) in &mut self.synced_entries {
            io::copy(file, &mut File::create_new(path)?)?;
        }
        *self = Self::new(&self.directory)?;
        Ok(())
    }
}

fn open_entries(directory: &Path) -> io::Result<Entries> {
    loop {
        let paths = super::list_files(directory)?.into_iter();
        match paths.map(|path| File::open(&path).map(|file| (path, file))).collect() {
            // Another thread of the node has renamed or removed a listed file.
            io::Result::Err(error) if error.kind() == ErrorKind::NotFound => {}
            result => return result,
        }
    }
}
