//! The threads of a machine's clients. Each stands for one application's process, so that a thousand
//! publishers do not take the turns of a subscriber, and a hand-over between tasks wakes no thread.

use std::{iter, path::PathBuf};

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use rivenhall_client::Client;
use tokio::runtime::{Builder, Handle};
use tokio_util::sync::{CancellationToken, DropGuard};

use super::connect_client;
use crate::scenario::split_evenly;

/// Well below the handshakes that a node lets run at once.
const CONCURRENT_CONNECT_COUNT: usize = 64;

/// Dropping it stops the threads.
#[derive(Default)]
pub(super) struct ClientThreads {
    stop_guards: Vec<DropGuard>,
}

impl ClientThreads {
    /// Connects one client per profile, spread over up to `max_thread_count` new threads. Returns
    /// each with the runtime of its connection.
    pub(super) async fn connect_clients(
        &mut self,
        thread_name: &str,
        max_thread_count: usize,
        profile_paths: Vec<PathBuf>,
    ) -> Result<Vec<(Handle, Client)>> {
        let mut runtimes = Vec::new();
        for thread_index in 0..max_thread_count {
            let client_count =
                split_evenly(profile_paths.len(), max_thread_count, thread_index).len();
            if client_count > 0 {
                runtimes.extend(iter::repeat_n(self.spawn_runtime(thread_name)?, client_count));
            }
        }
        let connect = async |(runtime, profile_path): (Handle, PathBuf)| {
            let client = runtime.spawn(connect_client(profile_path)).await??;
            Ok((runtime, client))
        };
        let connections = Vec::from_iter(runtimes.into_iter().zip(profile_paths).map(connect));
        stream::iter(connections).buffered(CONCURRENT_CONNECT_COUNT).try_collect().await
    }

    fn spawn_runtime(&mut self, name: &str) -> Result<Handle> {
        let describe_error = || format!("cannot start the thread {name:?}");
        let runtime = Builder::new_current_thread().enable_all().build();
        let (runtime, token) = (runtime.with_context(describe_error)?, CancellationToken::new());
        let handle = runtime.handle().clone();
        self.stop_guards.push(token.clone().drop_guard());
        let run = move || runtime.block_on(token.cancelled());
        std::thread::Builder::new()
            .name(name.to_owned())
            .spawn(run)
            .with_context(describe_error)?;
        Ok(handle)
    }
}
