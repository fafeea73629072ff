//! `rivenhall-confirmation-model [FILTER]` runs the lines of `searches.txt` that contain FILTER.

use std::process::ExitCode;
use std::time::Instant;

use rivenhall_confirmation_model::{Outcome, list_searches};

fn main() -> ExitCode {
    let filter = std::env::args().nth(1).unwrap_or_default();
    let (mut run_count, mut failure_count) = (0, 0);
    // The line break lets a filter match the end of a line.
    for search in list_searches().filter(|it| format!("{}\n", it.line).contains(&filter)) {
        let started_at = Instant::now();
        let Outcome { description, has_violation } = search.run();
        let is_expected = has_violation == search.is_violation_expected;
        let verdict = if is_expected { "ok" } else { "UNEXPECTED" };
        println!("{verdict}: {}: {} s, {description}", search.line, started_at.elapsed().as_secs());
        run_count += 1;
        failure_count += usize::from(!is_expected);
    }
    if run_count == 0 {
        eprintln!("no line of searches.txt contains FILTER {filter:?}; try quick or handover");
    }
    ExitCode::from(u8::from(run_count == 0 || failure_count > 0))
}
