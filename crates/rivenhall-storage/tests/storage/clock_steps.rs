//! The replay retention under a wall clock that steps, and across restarts.

use std::ops::Range;
use std::time::Duration;

use rivenhall_protocol::Cursor;
use rivenhall_storage::{MemoryFileSystem, StoreOptions};

use crate::fixture::{HistoryStore, NODE, SMALL_OPTIONS, format_node};

const RETENTION_S: i64 = 100;
const DAY_S: i64 = 86_400;
const START_UNIX_S: i64 = 20_000 * DAY_S;
const OPTIONS: StoreOptions =
    StoreOptions { replay_retention: Duration::from_secs(RETENTION_S as u64), ..SMALL_OPTIONS };

/// One run of a store whose history is all stable. Times are true seconds from the test's start.
struct Process {
    store: HistoryStore,
    started_at_s: i64,
}

impl Process {
    fn start(file_system: &MemoryFileSystem, started_at_s: i64) -> Self {
        Self { store: HistoryStore::open(file_system.clone(), OPTIONS).unwrap(), started_at_s }
    }

    fn commit_history(&mut self) {
        while let Some(group) = self.store.get_next_group() {
            group.iter().for_each(|(_, record)| self.store.state.apply(record));
            self.store.writer.commit(group).unwrap();
        }
    }

    /// Runs maintenance in each of `seconds`, with a wall clock that is `error_s` ahead.
    fn run_maintenance(&mut self, seconds: Range<i64>, error_s: i64) {
        for second in seconds {
            let now = Duration::from_secs((second - self.started_at_s) as u64);
            let unix_ms = (START_UNIX_S + second + error_s) as u64 * 1000;
            self.store.delete_stable_at(now, unix_ms).unwrap();
        }
    }

    /// Continues with a correct clock from `now_s`. The first deletion must be in `expected_s`.
    fn assert_deletion_time(&mut self, now_s: i64, expected_s: Range<i64>) {
        self.run_maintenance(now_s..expected_s.start, 0);
        self.store.assert_complete();
        self.run_maintenance(expected_s, 0);
        assert_ne!(self.store.reader.get_earliest_cursor(), Cursor::default());
    }
}

/// Commits the history in second 20, in which the wall clock is `error_s` ahead.
fn store_history(error_s: i64) -> (MemoryFileSystem, Process) {
    let file_system = format_node(NODE);
    let mut process = Process::start(&file_system, 0);
    process.run_maintenance(0..20, 0);
    process.commit_history();
    process.run_maintenance(20..21, error_s);
    (file_system, process)
}

#[test]
fn forward_step_of_any_duration_does_not_shorten_the_retention() {
    for end_s in [26, 119] {
        let (_, mut process) = store_history(0);
        process.run_maintenance(21..end_s, 8 * DAY_S);
        process.assert_deletion_time(end_s, 120..121);
    }
}

#[test]
fn retention_continues_across_a_restart_even_if_the_clock_starts_wrong() {
    for error_s in [0, 8 * DAY_S, -8 * DAY_S] {
        let (file_system, mut process) = store_history(0);
        process.run_maintenance(21..80, 0);
        let mut process = Process::start(&file_system, 80);
        process.run_maintenance(80..119, error_s);
        process.assert_deletion_time(119, 120..129);
    }
}

#[test]
fn retention_starts_when_the_last_holder_has_released_a_segment() {
    let mut process = Process::start(&format_node(NODE), 0);
    process.store.commit_groups(usize::MAX).unwrap();
    process.assert_deletion_time(150, 250..251);
}

#[test]
fn segments_finished_during_a_step_expire_on_time() {
    for error_s in [8 * DAY_S, -8 * DAY_S] {
        store_history(error_s).1.assert_deletion_time(21, 120..121);
    }
}

#[test]
fn segments_finished_during_a_step_expire_within_one_retention_of_a_restart() {
    for error_s in [8 * DAY_S, -8 * DAY_S] {
        Process::start(&store_history(error_s).0, 30).assert_deletion_time(30, 120..131);
    }
}

#[test]
fn start_with_a_clock_that_is_behind_does_not_shorten_the_retention() {
    let file_system = format_node(NODE);
    let mut process = Process::start(&file_system, 0);
    process.commit_history();
    process.run_maintenance(0..5, -8 * DAY_S);
    drop(process);
    Process::start(&file_system, 5).assert_deletion_time(5, RETENTION_S..RETENTION_S + 6);
}
