//! Keeps a long link's congestion window open, so that a jump from idle waits for no slow start.
//!
//! BBR keeps a window once it has grown, except that every 10 s it cuts it to 4 packets for over
//! 200 ms. So a connection grows it with padding, and restarts BBR before that timer expires.
//! `journal/decisions/cold-start.md` has the measurements.

use std::convert::Infallible;
use std::time::Duration;

use tokio::time::{Instant, sleep, sleep_until};

use super::connection::Connection;
use super::socket::{MAX_UNSENT_BYTES, TcpStatistics, read_statistics};

/// Leaves time for one skip or a postponement within BBR's 10 s.
const RESTART_INTERVAL: Duration = Duration::from_secs(4);
const MAX_RESTART_INTERVAL: Duration = Duration::from_secs(9);
const RECOVERY_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The most that a sender has in flight with Linux's default limits.
pub(super) const MAX_WINDOW_BYTES: usize = 4 << 20;
/// How many of a node's connections send padding at once.
pub(super) const MAX_PADDING_COUNT: usize = 4;
/// A live frame waits for at most this fraction of a window of padding.
const STEPS_PER_ROUND_TRIP: u32 = 16;
/// The window grows by two thirds per round trip, and reaches the maximum in 12.
const MAX_PADDING_ROUND_TRIPS: u32 = 24;
/// The time until a connection may send padding again doubles from the first to the second, which
/// bounds the cost of a path that cannot keep its window.
const MIN_PADDING_BACKOFF: Duration = Duration::from_secs(8);
const MAX_PADDING_BACKOFF: Duration = Duration::from_mins(16);

#[derive(Debug, PartialEq)]
enum RestartDecision {
    Restart,
    Postpone,
    Skip,
}

/// `previous` is from the last decision other than a postponement, `elapsed` ago.
fn decide_restart(
    previous: TcpStatistics,
    current: TcpStatistics,
    elapsed: Duration,
) -> RestartDecision {
    // A restart would overshoot a saturated link again. It also takes the socket's minimum round trip,
    // which is up to five minutes old. BBR's window covers twice that time, so it collapses on a route
    // that has become twice as long.
    if is_path_full(previous, current) {
        RestartDecision::Skip
    } else if current.is_recovering && elapsed < MAX_RESTART_INTERVAL {
        // A restart during a recovery forgets the window from before it.
        RestartDecision::Postpone
    } else {
        RestartDecision::Restart
    }
}

/// A link with a shallow buffer has no long queue, and shows saturation only by its losses.
fn is_path_full(previous: TcpStatistics, current: TcpStatistics) -> bool {
    let counts = current.count_packets_since(previous);
    let has_backlog =
        current.unsent_bytes > current.window_bytes().min(MAX_UNSENT_BYTES as usize) / 2;
    current.has_queue() || counts.is_congested() || (has_backlog && counts.lost_count > 0)
}

pub(super) async fn restart_bbr_periodically(connection: &Connection) -> Infallible {
    let (options, socket) = (&connection.transport.config.socket_options, &connection.socket);
    if !options.uses_bbr() {
        return std::future::pending().await;
    }
    // A new connection's minimum round trip is current.
    options.restart_bbr(socket);
    let (mut previous, mut decided_at) = (TcpStatistics::default(), Instant::now());
    loop {
        // Whole seconds since the start, so that all connections share the wake-up of their heartbeats.
        let started_at = connection.transport.started_at;
        let due_seconds = (decided_at + RESTART_INTERVAL - started_at).as_secs();
        let due_at = started_at + Duration::from_secs(due_seconds);
        sleep_until(due_at.max(Instant::now() + RECOVERY_POLL_INTERVAL)).await;
        let Ok(current) = read_statistics(socket) else { return std::future::pending().await };
        match decide_restart(previous, current, decided_at.elapsed()) {
            RestartDecision::Restart => options.restart_bbr(socket),
            RestartDecision::Postpone => continue,
            RestartDecision::Skip => {}
        }
        (previous, decided_at) = (current, Instant::now());
    }
}

/// Pads only a connection that carries batches, since a large committee uses few of its connections.
pub(super) async fn grow_window_when_small(connection: &Connection) -> Infallible {
    let (transport, socket) = (&connection.transport, &connection.socket);
    let max_rate = transport.config.socket_options.max_remote_rate;
    let (mut backoff, mut previous) = (MIN_PADDING_BACKOFF, TcpStatistics::default());
    // Other algorithms shrink an idle window again.
    while transport.config.socket_options.uses_bbr() {
        connection.batch_notify.notified().await;
        let Ok(statistics) = read_statistics(socket) else { break };
        let path_bytes = max_rate as f64 * statistics.min_round_trip.as_secs_f64();
        let target_bytes = MAX_WINDOW_BYTES.min(path_bytes as usize);
        if statistics.window_bytes() < target_bytes / 2 && !is_path_full(previous, statistics) {
            let permit = transport.padding_permits.acquire().await;
            send_padding(connection, target_bytes).await;
            drop(permit);
            sleep(backoff).await;
            backoff = MAX_PADDING_BACKOFF.min(2 * backoff);
        }
        previous = statistics;
        sleep(RESTART_INTERVAL).await;
    }
    std::future::pending().await
}

async fn send_padding(connection: &Connection, target_bytes: usize) -> Option<()> {
    let initial = read_statistics(&connection.socket).ok()?;
    let mut remaining_bytes = 2 * target_bytes;
    for _ in 0..MAX_PADDING_ROUND_TRIPS * STEPS_PER_ROUND_TRIP {
        let current = read_statistics(&connection.socket).ok()?;
        let size_bytes = compute_padding_bytes(initial, current, target_bytes)?;
        remaining_bytes = remaining_bytes.checked_sub(size_bytes)?;
        connection.live.send_padding(size_bytes);
        sleep(current.min_round_trip / STEPS_PER_ROUND_TRIP).await;
    }
    Some(())
}

/// The padding of one step, or `None` once the window is large enough or the path is full. A third of
/// the window stays free for live frames.
fn compute_padding_bytes(
    initial: TcpStatistics,
    current: TcpStatistics,
    target_bytes: usize,
) -> Option<usize> {
    let is_full = current.has_queue() || current.count_packets_since(initial).is_congested();
    let free_count = (current.window_count * 2 / 3).saturating_sub(current.unacknowledged_count);
    let step_count = current.window_count.div_ceil(STEPS_PER_ROUND_TRIP as usize).min(free_count);
    let size_bytes = (step_count * current.segment_bytes).saturating_sub(current.unsent_bytes);
    (!is_full && current.window_bytes() < target_bytes).then_some(size_bytes)
}

#[cfg(test)]
mod tests {
    use super::RestartDecision::*;
    use super::*;

    const IDLE: TcpStatistics = TcpStatistics {
        sent_count: 1000,
        retransmission_count: 0,
        stall_count: 0,
        queue_delay: Duration::from_millis(10),
        min_round_trip: Duration::from_millis(200),
        segment_bytes: 1000,
        window_count: 96,
        unacknowledged_count: 0,
        unsent_bytes: 0,
        is_recovering: false,
        is_timed_out: false,
    };

    #[test]
    fn restart_waits_for_a_recovery_and_spares_a_saturated_or_longer_path() {
        for (current, expected) in [
            (IDLE, [Restart, Restart]),
            (TcpStatistics { retransmission_count: 3, ..IDLE }, [Restart, Restart]),
            (TcpStatistics { unsent_bytes: 20_000, ..IDLE }, [Restart, Restart]),
            (TcpStatistics { is_recovering: true, ..IDLE }, [Postpone, Restart]),
            (TcpStatistics { unsent_bytes: 20_000, retransmission_count: 1, ..IDLE }, [Skip, Skip]),
            (TcpStatistics { retransmission_count: 100, ..IDLE }, [Skip, Skip]),
            (TcpStatistics { min_round_trip: Duration::from_millis(20), ..IDLE }, [Skip, Skip]),
        ] {
            let intervals = [RESTART_INTERVAL, MAX_RESTART_INTERVAL];
            assert_eq!(intervals.map(|it| decide_restart(IDLE, current, it)), expected);
        }
    }

    #[test]
    fn padding_leaves_space_for_live_frames_and_ends_at_the_target_or_on_a_full_path() {
        for (current, expected) in [
            (IDLE, Some(6000)),
            (TcpStatistics { unacknowledged_count: 62, ..IDLE }, Some(2000)),
            (TcpStatistics { unacknowledged_count: 90, ..IDLE }, Some(0)),
            (TcpStatistics { unsent_bytes: 7000, ..IDLE }, Some(0)),
            (TcpStatistics { sent_count: 2000, retransmission_count: 10, ..IDLE }, Some(6000)),
            (TcpStatistics { sent_count: 2000, retransmission_count: 100, ..IDLE }, None),
            (TcpStatistics { queue_delay: Duration::from_millis(60), ..IDLE }, None),
            (TcpStatistics { window_count: 1000, ..IDLE }, None),
        ] {
            assert_eq!(compute_padding_bytes(IDLE, current, 1_000_000), expected);
        }
    }
}
