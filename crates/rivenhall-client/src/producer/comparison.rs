//! After a conflict, compares private messages with the originals that have their numbers.
//!
//! Two envelopes of one plaintext differ, so a node cannot tell a retry from a conflict.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use rivenhall_protocol::Requirement;
use tokio::time::timeout;

use super::Shared;
use super::draft::Draft;
use crate::Error;

/// The numbers that one task compares. It takes one lookup for each batch that has any of them.
const CHUNK_LENGTH: usize = 256;
const MAX_CONCURRENT_CHUNKS: usize = 16;
/// After this long, the producer collects the receipts of what it has compared, which is progress.
const MAX_ROUND_DURATION: Duration = Duration::from_millis(500);

impl Shared {
    /// Returns whether the window's first message is a retry. It also prepares the later ones below
    /// `next_free_sequence`, which would otherwise each need a stream of their own.
    pub(super) async fn compare_originals(&self, next_free_sequence: u64) -> Result<bool, Error> {
        let (first_sequence, sequences) = {
            let window = self.window.lock();
            (window.first_sequence(), window.list_uncompared_sequences(next_free_sequence))
        };
        if sequences.first() != Some(&first_sequence) {
            return Ok(false);
        }
        let retry_count =
            self.compare_batch(&sequences[..sequences.len().min(CHUNK_LENGTH)]).await?;
        if retry_count == 0 {
            return Ok(false);
        }
        // A later conflict or failure is reported once its message is the first.
        let compare_chunk = |mut chunk: Vec<u64>| async move {
            while !chunk.is_empty() {
                let retry_count = self.compare_batch(&chunk).await.ok().filter(|&count| count > 0);
                chunk.drain(..retry_count.ok_or(())?);
            }
            Ok::<_, ()>(())
        };
        let chunks =
            Vec::from_iter(sequences[retry_count..].chunks(CHUNK_LENGTH).map(<[_]>::to_vec));
        let comparison = stream::iter(chunks)
            .map(compare_chunk)
            .buffered(MAX_CONCURRENT_CHUNKS)
            .try_collect::<()>();
        let _ = timeout(MAX_ROUND_DURATION.min(self.options.timeout / 4), comparison).await;
        Ok(true)
    }

    /// Returns how many of the first `sequences` are retries, as far as one lookup shows.
    async fn compare_batch(&self, sequences: &[u64]) -> Result<usize, Error> {
        let (firm, producer) = (self.client.firm().to_owned(), self.window.lock().name().clone());
        let key = Requirement { firm, producer, producer_sequence: sequences[0] };
        let (originals, _) =
            self.client.get_messages(key.into(), sequences.len() as u32 - 1).await?;
        let (mut window, mut retry_count) = (self.window.lock(), 0);
        for (&sequence, original) in sequences.iter().zip(&originals) {
            if sequence != original.producer_sequence() {
                break;
            }
            match window.adopt_original(sequence, original) {
                Ok(true) => retry_count += 1,
                Err(error) if retry_count == 0 => return Err(error),
                _ => break,
            }
        }
        Ok(retry_count)
    }

    /// Returns whether `draft` is a retry of the message that has the next number. It then needs no
    /// key of its readers, who may have left since.
    pub(super) async fn compare_next_original(&self, draft: &mut Draft) -> Result<bool, Error> {
        let Some(producer) = self.options.name.clone() else { return Ok(false) };
        let (firm, producer_sequence) =
            (self.client.firm().to_owned(), self.window.lock().next_sequence());
        match self.client.get_message(Requirement { firm, producer, producer_sequence }).await {
            Err(Error::NotFound(_)) => Ok(false),
            original => draft.adopt_original(&original?),
        }
    }
}
