//! After a conflict, compares private messages with the originals that have their numbers.
//!
//! Two envelopes of one plaintext differ, so a node cannot tell a retry from a conflict.

use std::pin::pin;
use std::time::Duration;

use futures::{StreamExt, stream};
use rivenhall_protocol::Requirement;
use tokio::time::Instant;

use super::Shared;
use crate::{Access, Error};

const MAX_CONCURRENT_LOOKUPS: usize = 64;
/// After this long, the producer collects the receipts of what it has compared, which is progress.
const MAX_ROUND_DURATION: Duration = Duration::from_millis(500);

impl Shared {
    /// Returns whether the window's first message is a retry. It also prepares the later ones below
    /// `next_free_sequence`, which would otherwise each need a stream of their own.
    pub(super) async fn compare_originals(&self, next_free_sequence: u64) -> Result<bool, Error> {
        let (producer, first_sequence, sequences) = {
            let window = self.window.lock();
            let sequences = window.list_uncompared_sequences(next_free_sequence);
            (window.name().clone(), window.first_sequence(), sequences)
        };
        if sequences.first() != Some(&first_sequence) {
            return Ok(false);
        }
        let compare = |producer_sequence| {
            let (firm, producer) = (self.client.firm().to_owned(), producer.clone());
            self.compare_original(Requirement { firm, producer, producer_sequence })
        };
        let deadline = Instant::now() + MAX_ROUND_DURATION.min(self.options.timeout / 4);
        let mut results =
            pin!(stream::iter(sequences).map(compare).buffered(MAX_CONCURRENT_LOOKUPS));
        let is_retry = results.next().await.expect("the first message is listed")?;
        // A later failure is reported once its message is the first.
        while is_retry
            && let Ok(Some(Ok(true))) = tokio::time::timeout_at(deadline, results.next()).await
        {
        }
        Ok(is_retry)
    }

    async fn compare_original(&self, key: Requirement) -> Result<bool, Error> {
        let sequence = key.producer_sequence;
        let original = self.client.get_message(key).await?;
        if *original.access() == Access::MissingKey {
            return Err(Error::Rejected(original.access().to_string()));
        }
        Ok(self.window.lock().adopt_original(sequence, &original))
    }
}
