//! Tests of the disk emulator. A thread stands in for the node: it inherits the filter as a process
//! does.

use std::{
    fs::File,
    io::IoSlice,
    os::unix::fs::FileExt,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use tempfile::TempDir;

use super::*;

struct Disk {
    directory: TempDir,
    emulator: Arc<DiskEmulator>,
}

impl Disk {
    /// Holds the synced files `a` and `b`.
    fn new() -> Self {
        let directory = tempfile::tempdir().unwrap();
        for name in ["a", "b"] {
            fs::write(directory.path().join(name), name.repeat(4)).unwrap();
        }
        Self { emulator: DiskEmulator::new(directory.path()).unwrap(), directory }
    }

    fn run_program(&self, program: fn(&Path) -> io::Result<()>) {
        let path = self.directory.path().to_owned();
        let thread = self.emulator.track_process(|| thread::spawn(move || program(&path)));
        thread.unwrap().join().unwrap().unwrap();
    }

    #[track_caller]
    fn assert_power_loss_leaves(&self, expected: &[&str]) {
        self.emulator.discard_unsynced_changes().unwrap();
        let describe_file = |path: &PathBuf| {
            format!("{}={}", path.file_name().unwrap().display(), fs::read_to_string(path).unwrap())
        };
        let mut files: Vec<_> =
            list_files(self.directory.path()).unwrap().iter().map(describe_file).collect();
        files.sort();
        assert_eq!(files, expected);
    }
}

fn write_text(path: PathBuf, text: &str, offset: u64) -> io::Result<File> {
    let file = File::options().write(true).create(true).truncate(false).open(path)?;
    file.write_all_at(text.as_bytes(), offset).map(|()| file)
}

#[test]
fn only_synced_content_survives() {
    let disk = Disk::new();
    disk.run_program(|directory| {
        let file = write_text(directory.join("a"), "123", 3)?;
        file.sync_data()?;
        rustix::io::pwritev(&file, &[IoSlice::new(b"xy"), IoSlice::new(b"zzzzzz")], 1)?;
        write_text(directory.join("b"), "x", 0)?.set_len(1)
    });
    disk.assert_power_loss_leaves(&["a=aaa123", "b=bbbb"]);
}

#[test]
fn names_survive_only_after_a_directory_sync() {
    let disk = Disk::new();
    let change_names = |directory: &Path| {
        write_text(directory.join("new"), "synced", 0)?.sync_all()?;
        write_text(directory.join("c"), "unsynced", 0)?;
        fs::rename(directory.join("new"), directory.join("a"))?;
        fs::remove_file(directory.join("b"))
    };
    disk.run_program(change_names);
    disk.assert_power_loss_leaves(&["a=aaaa", "b=bbbb"]);
    disk.run_program(change_names);
    disk.run_program(|directory| File::open(directory)?.sync_all());
    disk.assert_power_loss_leaves(&["a=synced", "c="]);
}

#[test]
fn delayed_sync_is_slow_and_durable() {
    let (disk, start_time) = (Disk::new(), Instant::now());
    disk.emulator.set_sync_delay(Duration::from_millis(200));
    disk.run_program(|directory| write_text(directory.join("b"), "1", 0)?.sync_data());
    assert!(start_time.elapsed() >= Duration::from_millis(200));
    disk.assert_power_loss_leaves(&["a=aaaa", "b=1bbb"]);
}
