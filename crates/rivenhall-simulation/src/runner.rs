//! Runs seeds in parallel, and survives those that panic.
//!
//! A release build aborts once the panic hook returns. So the hook reports a seed's failure and,
//! in such a build, blocks that seed's thread for the rest of the process.

use std::cell::OnceCell;
use std::sync::{Once, mpsc};
use std::{panic, thread};

use crate::world::SeedReport;

/// A failure is the panic's location and message.
pub(crate) type SeedResult = Result<SeedReport, String>;

thread_local! {
    static RUNNING_SEED: OnceCell<(u64, mpsc::Sender<(u64, SeedResult)>)> =
        const { OnceCell::new() };
}

/// Yields the results in the order of completion. It takes a seed only when a thread is free.
pub(crate) fn run_seeds(
    mut seeds: impl Iterator<Item = u64>,
    thread_count: usize,
    run_seed: impl Fn(u64) -> SeedReport + Copy + Send + 'static,
) -> impl Iterator<Item = (u64, SeedResult)> {
    static INSTALL_HOOK: Once = Once::new();
    INSTALL_HOOK.call_once(install_panic_hook);
    let (sender, results) = mpsc::channel();
    let mut running_count = 0;
    std::iter::from_fn(move || {
        for seed in seeds.by_ref().take(thread_count - running_count) {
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
            running_count += 1;
        }
        running_count = running_count.checked_sub(1)?;
        results.recv().ok()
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
        let mut results: Vec<_> = run_seeds(0..10, 2, run_seed).collect();
        results.sort_by_key(|(seed, _)| *seed);
        assert_eq!(results.len(), 10);
        for (seed, result) in results {
            let is_reported = result.is_err_and(|it| it.ends_with(&format!("violation {seed}")));
            assert_eq!(is_reported, seed % 3 == 0, "seed {seed}");
        }
    }
}
