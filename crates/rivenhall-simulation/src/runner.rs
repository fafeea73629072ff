//! Runs seeds in parallel, and survives those that panic or never finish.
//!
//! A release build aborts once the panic hook returns. So the hook reports a seed's failure and,
//! in such a build, blocks that seed's thread for the rest of the process.

use std::cell::OnceCell;
use std::collections::VecDeque;
use std::sync::{Once, mpsc};
use std::time::{Duration, Instant};
use std::{panic, thread};

use crate::world::SeedReport;

/// A failure is the panic's location and message, or names the timeout.
pub(crate) type SeedResult = Result<SeedReport, String>;

thread_local! {
    static RUNNING_SEED: OnceCell<(u64, mpsc::Sender<(u64, SeedResult)>)> =
        const { OnceCell::new() };
}

/// Yields the results in the order of completion. It takes a seed only when a thread is free.
/// A thread cannot be cancelled, so one that exceeds `seed_timeout` runs on, and no longer counts.
pub(crate) fn run_seeds(
    mut seeds: impl Iterator<Item = u64>,
    thread_count: usize,
    seed_timeout: Duration,
    run_seed: impl Fn(u64) -> SeedReport + Copy + Send + 'static,
) -> impl Iterator<Item = (u64, SeedResult)> {
    static INSTALL_HOOK: Once = Once::new();
    INSTALL_HOOK.call_once(install_panic_hook);
    let (sender, results) = mpsc::channel();
    // Each seed with its start time, oldest first.
    let mut running = VecDeque::new();
    std::iter::from_fn(move || {
        for seed in seeds.by_ref().take(thread_count - running.len()) {
            let sender = sender.clone();
            let run_thread = move || {
                RUNNING_SEED.with(|cell| {
                    let (_, sender) = cell.get_or_init(|| (seed, sender));
                    // The receiver may have stopped early.
                    let _ = sender.send((seed, Ok(run_seed(seed))));
                });
            };
            // The name also identifies the seed in the message of a stack overflow.
            let builder = thread::Builder::new().name(format!("seed {seed}"));
            builder.spawn(run_thread).expect("cannot start a thread");
            running.push_back((seed, Instant::now()));
        }
        loop {
            let &(oldest_seed, started_at) = running.front()?;
            let (seed, result) = results
                .recv_timeout(seed_timeout.saturating_sub(started_at.elapsed()))
                .unwrap_or_else(|_| {
                    (oldest_seed, Err(format!("exceeded the --seed-timeout of {seed_timeout:?}")))
                });
            if let Some(index) = running.iter().position(|&(other, _)| other == seed) {
                running.remove(index);
                return Some((seed, result));
            }
        }
    })
}

fn install_panic_hook() {
    let default_hook = panic::take_hook();
    panic::set_hook(Box::new(move |information| {
        default_hook(information);
        if let Some((seed, sender)) = RUNNING_SEED.with(|cell| cell.get().cloned()) {
            let _ = sender.send((seed, Err(information.to_string().replace('\n', " "))));
            // A blocked hook holds the lock that the test harness takes before it exits.
            #[cfg(panic = "abort")]
            loop {
                thread::park();
            }
        }
    }));
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::coverage::Coverage;

    #[test]
    fn every_seed_that_panics_is_reported_and_the_others_still_run() {
        let run_seed = |seed| {
            assert!(seed % 3 != 0, "violation {seed}");
            SeedReport { hash: blake3::hash(&[]), coverage: Coverage::default() }
        };
        let mut results: Vec<_> = run_seeds(0..10, 2, Duration::MAX, run_seed).collect();
        results.sort_by_key(|(seed, _)| *seed);
        assert_eq!(results.len(), 10);
        for (seed, result) in results {
            let is_reported = result.is_err_and(|it| it.ends_with(&format!("violation {seed}")));
            assert_eq!(is_reported, seed % 3 == 0, "seed {seed}");
        }
    }

    #[test]
    fn seed_that_never_finishes_is_reported_and_frees_its_thread() {
        let run_seed = |_| loop {
            thread::park();
        };
        let results: Vec<_> = run_seeds(7..9, 1, Duration::from_millis(10), run_seed).collect();
        let expected = Err("exceeded the --seed-timeout of 10ms".to_owned());
        assert_eq!(results, [(7, expected.clone()), (8, expected)]);
    }
}
