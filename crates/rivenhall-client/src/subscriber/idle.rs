//! Decides when `SubscribeOptions::idle_timeout` ends a subscription. The silence of a node that is
//! unreachable or behind must not look like the end of the messages.

use std::time::Duration;

use rivenhall_protocol::Cursor;
use tokio::sync::watch;
use tokio::time::sleep;

use crate::selector::ActiveInput;
use crate::{Client, Error};

/// How long a node that is behind may stay silent after the idle timeout. It is twice the time that
/// a failover from a paused node or a stalled disk takes.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(8);

#[derive(Default)]
pub(super) struct Progress {
    /// Covers what is queued for the application.
    pub(super) cursor: Cursor,
    pub(super) received_count: usize,
    /// Whether a response waits for space in the application's queue.
    pub(super) is_blocked: bool,
}

/// Returns once no message has arrived for `idle_timeout`, and the subscription has passed
/// everything that a current node had delivered by then.
pub(super) async fn wait_until_idle(
    client: Client,
    mut progress: watch::Receiver<Progress>,
    input: ActiveInput,
    idle_timeout: Duration,
) -> Result<(), Error> {
    let mut arrivals = progress.clone();
    loop {
        let queued = progress.wait_for(|it| !it.is_blocked);
        let message_count = queued.await.map_err(|_| Error::Shutdown)?.received_count;
        let end = async {
            sleep(idle_timeout).await;
            let cursor = client.get_current_cursor(CATCH_UP_TIMEOUT).await?;
            wait_for_cursor(&mut progress, &input, &cursor).await
        };
        tokio::select! {
            biased;
            _ = arrivals.wait_for(|it| it.is_blocked || it.received_count > message_count) => {}
            result = end => return result,
        }
    }
}

/// Fails without progress, since the node that has `cursor` may have deleted what precedes it.
async fn wait_for_cursor(
    progress: &mut watch::Receiver<Progress>,
    input: &ActiveInput,
    cursor: &Cursor,
) -> Result<(), Error> {
    loop {
        let missing_count = progress.borrow().cursor.count_uncovered(cursor);
        if missing_count == 0 {
            return Ok(());
        }
        let advance = progress.wait_for(|it| it.cursor.count_uncovered(cursor) < missing_count);
        let has_advanced = tokio::select! {
            biased;
            result = advance => result.is_ok(),
            () = wait_for_stall(input, CATCH_UP_TIMEOUT) => false,
        };
        if !has_advanced {
            return Err(Error::Unavailable(format!(
                "the subscription is {missing_count} messages behind a current node, and no node \
                 has sent the next one for {CATCH_UP_TIMEOUT:?}; see `rivenhall status`"
            )));
        }
    }
}

/// Returns once no response has been arriving for `timeout`, on any connection in turn.
pub(super) async fn wait_for_stall(input: &ActiveInput, timeout: Duration) {
    let mut stall_duration = Duration::ZERO;
    while stall_duration < timeout {
        let monitor = input.lock().clone();
        let start = monitor.take_sample();
        // Over a longer period, status probes would add up to a transfer.
        sleep((timeout - stall_duration).min(CATCH_UP_TIMEOUT / 4)).await;
        stall_duration += start.time.elapsed();
        if monitor.has_transfer_since(start) {
            stall_duration = Duration::ZERO;
        }
    }
}
