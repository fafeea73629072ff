//! Transfers only as many objects at once as the link carries well within a request's timeout.

use std::io;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::future::try_join_all;
use tokio::time::Instant;

/// A sixth of the default timeout of an HTTP request.
const TARGET_DURATION: Duration = Duration::from_secs(5);
/// Above the number of parts of a chunk.
const MAX_CONCURRENCY: usize = 32;

/// The concurrency of one direction of the link.
pub(super) struct TransferLimit {
    part_bytes: usize,
    concurrency: AtomicUsize,
}

impl TransferLimit {
    pub(super) fn new(part_bytes: usize) -> Self {
        Self { part_bytes, concurrency: AtomicUsize::new(1) }
    }

    /// Each of `transfers` returns its result and the number of bytes that it has moved.
    pub(super) async fn run_transfers<T>(
        &self,
        mut transfers: impl ExactSizeIterator<Item = impl Future<Output = io::Result<(T, usize)>>>,
    ) -> io::Result<Vec<T>> {
        let mut results = Vec::new();
        while transfers.len() > 0 {
            let started_at = Instant::now();
            let group = transfers.by_ref().take(self.concurrency.load(Ordering::Relaxed));
            let group = try_join_all(group).await.inspect_err(|_| self.set_concurrency(1))?;
            let size_bytes: usize = group.iter().map(|(_, size_bytes)| size_bytes).sum();
            // A smaller transfer measures mostly the latency.
            if size_bytes >= self.part_bytes / 4 {
                let part_count = size_bytes as f64 / self.part_bytes as f64;
                let speedup = TARGET_DURATION.div_duration_f64(started_at.elapsed());
                self.set_concurrency((part_count * speedup) as usize);
            }
            results.extend(group.into_iter().map(|(result, _)| result));
        }
        Ok(results)
    }

    fn set_concurrency(&self, concurrency: usize) {
        self.concurrency.store(concurrency.clamp(1, MAX_CONCURRENCY), Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::Mutex;
    use tokio::time::{sleep, timeout};

    use super::*;

    const PART_BYTES: usize = 2 << 20;
    const LATENCY: Duration = Duration::from_millis(200);

    /// Sends 16 parts over a link that they share fairly, and returns how long that took.
    async fn send_chunk(limit: &TransferLimit, bytes_per_second: f64) -> io::Result<Duration> {
        const PACKET_COUNT: usize = 16;
        let (link, started_at) = (Mutex::new(()), Instant::now());
        let send_part = async || {
            sleep(LATENCY).await;
            for _ in 0..PACKET_COUNT {
                let _link = link.lock().await;
                let packet_bytes = (PART_BYTES / PACKET_COUNT) as f64;
                sleep(Duration::from_secs_f64(packet_bytes / bytes_per_second)).await;
            }
            ((), PART_BYTES)
        };
        let send_request = async |_| Ok(timeout(Duration::from_secs(30), send_part()).await?);
        limit.run_transfers((0..16).map(send_request)).await.map(|_| started_at.elapsed())
    }

    #[tokio::test(start_paused = true)]
    async fn slow_link_has_no_timeout_and_fast_link_hides_its_latency() {
        let limit = TransferLimit::new(PART_BYTES);
        assert!(send_chunk(&limit, 250e3).await.unwrap() < Duration::from_secs(140));
        assert!(send_chunk(&limit, 100e6).await.unwrap() < 5 * LATENCY);
        // A link that slows down costs one attempt.
        send_chunk(&limit, 250e3).await.unwrap_err();
        send_chunk(&limit, 250e3).await.unwrap();
    }
}
