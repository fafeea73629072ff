//! After a conflict, compares private messages with the originals that have their numbers.
//!
//! Two envelopes of one plaintext differ, so a node cannot tell a retry from a conflict.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use rivenhall_protocol::Requirement;
use tokio::time::timeout;

use super::Shared;
use crate::{Access, Error};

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
        if *originals[0].access() == Access::MissingKey {
            return Err(Error::Rejected(Access::MissingKey.to_string()));
        }
        let mut window = self.window.lock();
        let pairs = sequences.iter().zip(&originals);
        Ok(pairs
            .take_while(|(sequence, it)| {
                **sequence == it.producer_sequence() && window.adopt_original(**sequence, it)
            })
            .count())
    }
}
