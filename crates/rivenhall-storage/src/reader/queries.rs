//! Routes a replica's queries to the code that answers them.

use rivenhall_protocol::{Answer, Copies, CopySearch, Query};

use super::{Medium, StoreReader};
use crate::error::{Result, StorageError};

impl StoreReader {
    /// Returns `None` if the search needs the archive.
    pub fn find_copies_locally(&self, search: &CopySearch) -> Option<Answer> {
        match search.find_copies(&self.to_local().open_history()) {
            Err(StorageError::NotLocal) => None,
            result => Some(create_search_answer(search.clone().into(), result)),
        }
    }

    fn check_write<T>(&self, result: Result<T>, operation: &str) -> Option<T> {
        let result = result.inspect_err(|error| tracing::error!(%error, "cannot {operation}"));
        result.map_err(|error| self.store.report_failure(error)).ok()
    }

    /// Fails if this reader must not wait for the archive.
    pub(crate) fn check_archive_access(&self) -> Result<()> {
        self.check_medium(Medium::Archive)
    }

    /// May block on the disk, and may run in parallel with other queries.
    pub fn answer_query(&self, query: Query) -> Answer {
        match query {
            Query::FindCopies(search) => {
                let result = search.find_copies(&self.open_history());
                create_search_answer(search, result)
            }
            Query::Rebuild(rebuild) => Answer::Rebuild(rebuild.run(&self.store.committee)),
            // A peer chooses the chunk, so a failure is not worth a log line.
            Query::Attest(chunk) => Answer::Attest(self.attest_chunk(chunk).ok().flatten()),
            Query::FindHeader(requester, request) => {
                Answer::FindHeader { requester, is_delivered: self.has_header(request) }
            }
            Query::StoreOutlines(set) => {
                let is_stored =
                    self.check_write(self.store_outlines(set), "store outlines").is_some();
                Answer::StoreOutlines { is_stored }
            }
            Query::InstallSnapshot(snapshot) => {
                let skips =
                    self.check_write(self.install_snapshot(&snapshot), "install a snapshot");
                Answer::InstallSnapshot(skips.unwrap_or_default())
            }
        }
    }
}

fn create_search_answer(search: Box<CopySearch>, result: Result<Copies>) -> Answer {
    Answer::FindCopies(search, log_failure(result, "search for duplicates"))
}

fn log_failure<T>(result: Result<T>, operation: &str) -> Option<T> {
    result.inspect_err(|error| tracing::error!(%error, "cannot {operation}; retrying")).ok()
}
