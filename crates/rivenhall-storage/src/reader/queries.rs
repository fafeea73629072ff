//! Routes a replica's queries to the code that answers them.

use rivenhall_protocol::{Answer, Query};

use super::StoreReader;

impl StoreReader {
    /// May block on the disk, and may run in parallel with other queries.
    pub fn answer_query(&self, query: Query) -> Answer {
        match query {}
    }
}
