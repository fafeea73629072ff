//! `rivenhall digest`: one hash of the set of messages between two cursors.

use std::time::Duration;

use anyhow::{Result, bail};
use clap::Args;
use rivenhall_client::{Error, SubscribeOptions, Subscriber};
use rivenhall_protocol::{Cursor, Digest, SubjectPattern};
use serde::Serialize;

use crate::arguments::{ProfileArgument, parse_timeout};
use crate::output::print_line;

const LANE_COUNT: usize = 1024;

/// Print a digest of the messages that a cursor covers, for reconciliation between firms
///
/// It is equal on every honest node, whatever the order of delivery, and counts a retried message
/// once. The command reads every message in the range, and fails if one is deleted.
///
/// The digest is an LtHash, which an application can also maintain. Each fingerprint is expanded to
/// 2,048 bytes of BLAKE3 output, read as 1,024 little-endian 16-bit integers. These vectors are
/// added modulo 65,536, and the digest is the BLAKE3 hash of the sum in the same encoding.
///
/// A message with two copies, which only releases before 0.2.0 could certify, counts if --at covers
/// any of them and --since covers none. A node that has not reached --at waits for it.
#[derive(Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    profile: ProfileArgument,
    /// The end of the range, as printed by subscribe or status at any firm
    #[arg(long, value_name = "CURSOR")]
    at: String,
    /// Omit the messages that this cursor covers, such as that of the previous reconciliation
    #[arg(long, value_name = "CURSOR")]
    since: Option<String>,
    /// Include only matching subjects (repeatable)
    #[arg(long = "subject", value_name = "PATTERN", default_value = ">")]
    subjects: Vec<SubjectPattern>,
    /// Fail after this long without progress
    #[arg(long, value_name = "DURATION", value_parser = parse_timeout, default_value = "30s")]
    timeout: Duration,
}

#[derive(Serialize)]
struct DigestLine {
    digest: Digest,
    message_count: u64,
}

/// LtHash: the lane-wise sum of each element's 2,048-byte hash. A sum or XOR of the fingerprints
/// themselves would let a publisher construct two sets with one digest.
struct MultisetHash {
    lanes: [u16; LANE_COUNT],
    element_count: u64,
}

impl MultisetHash {
    fn new() -> Self {
        Self { lanes: [0; LANE_COUNT], element_count: 0 }
    }

    fn insert_fingerprint(&mut self, fingerprint: Digest) {
        let mut expansion = [0; 2 * LANE_COUNT];
        blake3::Hasher::new().update(&fingerprint.0).finalize_xof().fill(&mut expansion);
        for (lane, bytes) in self.lanes.iter_mut().zip(expansion.as_chunks().0) {
            *lane = lane.wrapping_add(u16::from_le_bytes(*bytes));
        }
        self.element_count += 1;
    }

    fn compute_digest(&self) -> Digest {
        Digest(blake3::hash(self.lanes.map(u16::to_le_bytes).as_flattened()).into())
    }
}

pub(super) async fn run(arguments: Arguments) -> Result<()> {
    let client = arguments.profile.connect_client().await?;
    let parse_cursor = |token: String| Cursor::from_token(&token, client.committee());
    let end = parse_cursor(arguments.at)?;
    let subscriber = client.subscribe(SubscribeOptions {
        cursor: arguments.since.map(parse_cursor).transpose()?.unwrap_or_default(),
        until: Some(end.clone()),
        subjects: arguments.subjects,
        // Shorter, so that an unreachable node is reported as such.
        timeout: arguments.timeout / 2,
        ..SubscribeOptions::default()
    })?;
    let hash = hash_messages(subscriber, &end, arguments.timeout).await?;
    let line = DigestLine { digest: hash.compute_digest(), message_count: hash.element_count };
    print_line(serde_json::to_string(&line)?)
}

async fn hash_messages(
    mut subscriber: Subscriber,
    end: &Cursor,
    progress_timeout: Duration,
) -> Result<MultisetHash> {
    let mut hash = MultisetHash::new();
    loop {
        let cursor = subscriber.cursor().clone();
        let stall = subscriber.wait_for_stall(progress_timeout);
        let result = tokio::select! {
            biased;
            result = subscriber.read_batch() => Some(result),
            () = stall => None,
        };
        match result {
            Some(Ok(batch)) => {
                batch.iter().for_each(|it| hash.insert_fingerprint(it.fingerprint()))
            }
            Some(Err(Error::EndOfSubscription)) => return Ok(hash),
            Some(Err(error @ Error::Deleted(_))) => {
                bail!("{error}; agree with the other firm on a --since cursor that both retain")
            }
            Some(Err(error)) => return Err(error.into()),
            None if *subscriber.cursor() != cursor => {}
            None => {
                if let Some(id) = end.entries().find(|&id| !cursor.covers(id)) {
                    bail!(
                        "timed out waiting for message {id} of --at; run `rivenhall cursor check`"
                    );
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn hash_elements(elements: &[u8]) -> Digest {
        let mut hash = MultisetHash::new();
        elements.iter().for_each(|&element| hash.insert_fingerprint(Digest([element; 32])));
        hash.compute_digest()
    }

    #[test]
    fn digest_depends_on_the_elements_and_their_counts_but_not_their_order() {
        assert_eq!(hash_elements(&[1, 2, 3]), hash_elements(&[3, 1, 2]));
        for other in [&[1, 2][..], &[1, 2, 4], &[1, 2, 3, 3], &[1, 2, 3, 4, 4]] {
            assert_ne!(hash_elements(&[1, 2, 3]), hash_elements(other));
        }
    }
}
