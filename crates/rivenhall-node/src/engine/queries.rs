//! Runs a replica's queries, so that no delivery waits for an archive that does not respond.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError, sync_channel};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rivenhall_protocol::{Answer, Height, LogIndex, Query};
use rivenhall_storage::StoreReader;
use tokio::task::JoinHandle;

use crate::supervisor::Supervisor;

/// Enough for tens of reads. After it, the replica also asks its peers for the outlines.
const ARCHIVE_SEARCH_TIMEOUT: Duration = Duration::from_secs(2);
/// The replica repeats a search that it still needs within seconds.
const RESULT_LIFETIME: Duration = Duration::from_secs(60);

pub(super) struct QueryRunner {
    store: StoreReader,
    searches: Arc<DetachedTasks<(LogIndex, Vec<Height>), Answer>>,
}

impl QueryRunner {
    pub(super) fn new(store: StoreReader, supervisor: Supervisor) -> Self {
        Self { store, searches: Arc::new(DetachedTasks { supervisor, tasks: Mutex::default() }) }
    }

    pub(super) fn spawn_query(&self, query: Query) -> JoinHandle<Answer> {
        let (store, searches) = (self.store.clone(), self.searches.clone());
        self.searches.supervisor.spawn_blocking(move || {
            let Query::FindCopies(search) = &query else { return store.answer_query(query) };
            let search = search.clone();
            (store.find_copies_locally(&search))
                .or_else(|| {
                    let run_search = move || store.answer_query(query);
                    searches.run_task(search.to_key(), ARCHIVE_SEARCH_TIMEOUT, run_search)
                })
                .unwrap_or(Answer::FindCopies(search, None))
        })
    }
}

/// Blocking tasks that continue after their caller's timeout.
struct DetachedTasks<K, T> {
    supervisor: Supervisor,
    tasks: Mutex<BTreeMap<K, DetachedTask<T>>>,
}

struct DetachedTask<T> {
    handle: JoinHandle<()>,
    result: Receiver<T>,
    polled_at: Instant,
}

impl<K: Ord, T: Send + 'static> DetachedTasks<K, T> {
    /// Starts `run` and waits up to `timeout`, or else polls the earlier task with `key`.
    fn run_task(
        &self,
        key: K,
        timeout: Duration,
        run: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        let earlier = self.tasks.lock().remove(&key);
        let (handle, result, timeout) = match earlier {
            Some(task) => (task.handle, task.result, Duration::ZERO),
            None => {
                let (sender, result) = sync_channel(1);
                (self.supervisor.spawn_blocking(move || drop(sender.send(run()))), result, timeout)
            }
        };
        match result.recv_timeout(timeout) {
            Ok(value) => Some(value),
            Err(RecvTimeoutError::Disconnected) => panic!("a detached task has panicked"),
            Err(RecvTimeoutError::Timeout) => {
                let mut tasks = self.tasks.lock();
                tasks.retain(|_, it| {
                    !it.handle.is_finished() || it.polled_at.elapsed() < RESULT_LIFETIME
                });
                tasks.insert(key, DetachedTask { handle, result, polled_at: Instant::now() });
                None
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn blocked_task_delays_no_caller_runs_once_and_keeps_its_result() {
        let tasks = DetachedTasks { supervisor: Supervisor::default(), tasks: Mutex::default() };
        let (sender, receiver) = sync_channel(1);
        assert_eq!(tasks.run_task(1, Duration::ZERO, move || receiver.recv().unwrap()), None);
        assert_eq!(tasks.run_task(1, RESULT_LIFETIME, || "repeated"), None);
        assert_eq!(tasks.run_task(2, RESULT_LIFETIME, || "other"), Some("other"));
        sender.send("first").unwrap();
        let mut polls = std::iter::repeat_with(|| tasks.run_task(1, Duration::ZERO, || "repeated"));
        assert_eq!(polls.find_map(|result| result), Some("first"));
    }
}
