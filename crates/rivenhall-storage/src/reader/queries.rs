//! Routes a replica's queries to the code that answers them.

use rivenhall_protocol::{Answer, Query};

use super::StoreReader;
use crate::error::Result;

impl StoreReader {
    /// May block on the disk, and may run in parallel with other queries.
    pub fn answer_query(&self, query: Query) -> Answer {
        match query {
            Query::FindCopies(search) => {
                let copies =
                    log_failure(search.find_copies(&self.open_history()), "search for duplicates");
                Answer::FindCopies(search, copies)
            }
            Query::Rebuild(rebuild) => Answer::Rebuild(rebuild.run(&self.store.committee)),
            // A peer chooses the chunk, so a failure is not worth a log line.
            Query::Attest(chunk) => Answer::Attest(self.attest_chunk(chunk).ok().flatten()),
            Query::StoreOutlines(set) => {
                let is_stored = log_failure(self.store_outlines(set), "store outlines").is_some();
                Answer::StoreOutlines { is_stored }
            }
            Query::InstallSnapshot(snapshot) => {
                let skips = log_failure(self.install_snapshot(&snapshot), "install a snapshot");
                Answer::InstallSnapshot(skips.unwrap_or_default())
            }
        }
    }
}

fn log_failure<T>(result: Result<T>, operation: &str) -> Option<T> {
    result.inspect_err(|error| tracing::error!(%error, "cannot {operation}; retrying")).ok()
}
