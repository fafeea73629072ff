//! The log's commits, which run on threads of their own, so that the engine never waits for the disk.
//!
//! The thread that writes a commit also syncs it. Only a second sync goes to another thread.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use rivenhall_protocol::{LogIndex, Record, Replica};
use rivenhall_storage::{
    CommitSchedule, PendingSync, StorageError, StoreReader, StoreWriter, SyncTimes,
};
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::time::Instant;

use super::stage_trace::{SampledSteps, StageTrace};
use crate::error::Result;
use crate::metrics::Metrics;
use crate::moderation;
use crate::supervisor::Supervisor;

const DISK_FULL_RETRY_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Progress {
    pub(super) durable_index: LogIndex,
    /// The next commit waits for space on the file system.
    pub(super) is_disk_full: bool,
    overlap_interval: Option<Duration>,
}

/// The engine's side. Commits that it has started also end after it is dropped.
pub(super) struct Log {
    committer: Arc<Committer>,
    schedule: CommitSchedule,
    clock_origin: Instant,
    progress: watch::Receiver<Progress>,
    reported: Progress,
}

impl Log {
    pub(super) fn new(
        writer: StoreWriter,
        runtime: Handle,
        supervisor: Supervisor,
        deliveries: watch::Sender<()>,
        stage_trace: StageTrace,
        metrics: Arc<Metrics>,
    ) -> Self {
        let (running, sync_times) = Default::default();
        let state = State { writer, running, sync_times, stage_trace };
        let reported = state.get_progress(false);
        let (progress_sender, progress) = watch::channel(reported);
        let committer = Committer {
            queued: Mutex::default(),
            state: Mutex::new(state),
            runtime,
            supervisor,
            progress: progress_sender,
            deliveries,
            metrics,
        };
        let (schedule, clock_origin) = (CommitSchedule::default(), Instant::now());
        Self { committer: Arc::new(committer), schedule, clock_origin, progress, reported }
    }

    /// Starts a commit of the replica's new records, or returns the time at which that is due.
    pub(super) fn submit_records(&mut self, replica: &mut Replica) -> Option<Instant> {
        let interval = replica.get_commit_interval()?;
        let due_at = self.clock_origin + self.schedule.get_next_start(interval)?;
        if Instant::now() < due_at {
            return Some(due_at);
        }
        self.start_commit(replica);
        None
    }

    /// B11: lets subscribers read what they need not wait for. Returns the time at which that is due.
    pub(super) fn show_unsynced(
        &self,
        replica: &mut Replica,
        store: &StoreReader,
    ) -> Option<Instant> {
        let due_at = self.clock_origin + self.schedule.get_stall_time()?;
        if Instant::now() < due_at {
            return Some(due_at);
        }
        let records = replica.poll_reported_records();
        if !records.is_empty() {
            store.show_unsynced(records);
            self.committer.deliveries.send_replace(());
        }
        None
    }

    pub(super) fn start_commit(&mut self, replica: &mut Replica) {
        let mut queued = self.committer.queued.lock();
        queued.extend(std::iter::from_fn(|| replica.poll_record()));
        let Some(&(last_index, _)) = queued.last() else { return };
        drop(queued);
        self.schedule.handle_start(self.clock_origin.elapsed(), last_index);
        self.committer.spawn_job(None);
    }

    pub(super) async fn wait_for_commit(&mut self) {
        self.progress.changed().await.expect("`committer` holds the sender");
    }

    /// Returns the progress if it has changed since the last call.
    pub(super) fn poll_progress(&mut self) -> Option<Progress> {
        let progress = *self.progress.borrow_and_update();
        (std::mem::replace(&mut self.reported, progress) != progress).then(|| {
            self.schedule.handle_durable(progress.durable_index);
            self.schedule.overlap_interval = progress.overlap_interval;
            progress
        })
    }
}

struct Committer {
    /// Jobs may start in any order, so each takes all of these under the lock of `state`.
    queued: Mutex<Vec<(LogIndex, Record)>>,
    /// Not held during a commit's syncs.
    state: Mutex<State>,
    runtime: Handle,
    supervisor: Supervisor,
    progress: watch::Sender<Progress>,
    deliveries: watch::Sender<()>,
    metrics: Arc<Metrics>,
}

struct State {
    writer: StoreWriter,
    running: VecDeque<Commit>,
    sync_times: SyncTimes,
    stage_trace: StageTrace,
}

struct Commit {
    last_index: LogIndex,
    started_at: Instant,
    has_delivery: bool,
    sampled_steps: SampledSteps,
}

impl Committer {
    fn spawn_job(self: &Arc<Self>, sync: Option<PendingSync>) {
        let committer = self.clone();
        let job = self.supervisor.supervise("log", move || committer.run_job(sync));
        self.runtime.spawn_blocking(job);
    }

    /// Runs `sync`, or else commits the queued records. Continues while the writer has more work.
    fn run_job(self: &Arc<Self>, mut sync: Option<PendingSync>) -> Result<()> {
        loop {
            let (started_at, segment_bytes) =
                (Instant::now(), sync.as_ref().and_then(PendingSync::get_segment_bytes));
            let (finished, sync_time) = (sync.map(PendingSync::run), started_at.elapsed());
            let mut state = self.state.lock();
            if let Some(size_bytes) = segment_bytes {
                state.sync_times.record_sync(sync_time, size_bytes);
            }
            let result = match finished {
                Some(finished) => state.writer.finish_sync(finished),
                None => {
                    // The engine must not wait for the write.
                    let records = std::mem::take(&mut *self.queued.lock());
                    state.start_commit(records)
                }
            };
            let is_disk_full = match result {
                Ok(()) => false,
                // The job that has had the cause reports it.
                Err(StorageError::WriterFailed) => return Ok(()),
                Err(error) if error.is_disk_full() && !self.is_stopping() => {
                    if !self.progress.borrow().is_disk_full {
                        tracing::error!(%error, "the log waits for space on the file system");
                    }
                    true
                }
                Err(error) => return Err(error.into()),
            };
            sync = state.writer.poll_sync();
            while let Some(other) = state.writer.poll_sync() {
                self.spawn_job(Some(other));
            }
            self.report_progress(state, is_disk_full);
            match sync {
                None if is_disk_full => std::thread::sleep(DISK_FULL_RETRY_INTERVAL),
                None => return Ok(()),
                Some(_) => {}
            }
        }
    }

    fn is_stopping(&self) -> bool {
        self.supervisor.stop_token().is_cancelled()
    }

    /// Takes the lock, which keeps the reports in order.
    fn report_progress(&self, mut state: MutexGuard<'_, State>, is_disk_full: bool) {
        let progress = state.get_progress(is_disk_full);
        if !self.progress.send_if_modified(|it| std::mem::replace(it, progress) != progress) {
            return;
        }
        moderation::interrupt_sleep();
        let has_ended = |commit: &mut Commit| commit.last_index <= progress.durable_index;
        while let Some(commit) = state.running.pop_front_if(has_ended) {
            self.metrics.commit_latency.record_latency(commit.started_at.elapsed());
            if commit.has_delivery {
                self.deliveries.send_replace(());
            }
            commit.sampled_steps.log_commit();
        }
    }
}

impl State {
    fn get_progress(&self, is_disk_full: bool) -> Progress {
        let overlap_interval = self.sync_times.get_overlap_interval();
        Progress { durable_index: self.writer.get_durable_index(), is_disk_full, overlap_interval }
    }

    fn start_commit(&mut self, records: Vec<(LogIndex, Record)>) -> Result<(), StorageError> {
        if let Some(&(last_index, _)) = records.last() {
            let has_delivery = records.iter().any(|(_, record)| match record {
                // D4: an empty batch gets no confirmation, and a bounded subscription may wait for it.
                Record::Delivery(delivery) => delivery.message_count == 0,
                record => {
                    matches!(record, Record::Confirmation(_) | Record::Showing(_) | Record::Skip(_))
                }
            });
            let (sampled_steps, started_at) =
                (self.stage_trace.sample_records(&records), Instant::now());
            self.running.push_back(Commit { last_index, started_at, has_delivery, sampled_steps });
        }
        self.writer.allow_copies(self.sync_times.get_overlap_interval().is_some());
        self.writer.start_commit(records)
    }
}
