//! The self-describing test payload.
//!
//! Layout: an 8-byte checksum, a [`Header`], the causal past, and pseudorandom filler. The checksum also covers the
//! [`Envelope`], so a subscriber detects altered or misattributed content without asking the publisher.

use rand::{Rng, SeedableRng, rngs::SmallRng};
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

const CHECKSUM_BYTES: usize = 8;
/// The smallest payload: it holds the checksum and any header with an empty causal past.
pub const MIN_PAYLOAD_BYTES: usize = 64;
/// Producers in a causal past. 32 entries take about 130 bytes, 6% of a 2 KB payload.
const MAX_PAST_ENTRIES: usize = 32;

/// Identifies a delivered instruction. Unlike a message ID, it is equal for both copies of a retried message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    pub producer: u32,
    pub producer_sequence: u64,
}

/// The latest message of each of the producers that a subscriber read most recently, newest first.
///
/// Recent reads are the ones that another node is most likely to lack, so they are the ones that expose reordering.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CausalPast(Vec<Position>);

impl CausalPast {
    pub(super) fn insert(&mut self, position: Position) {
        let entries = &mut self.0;
        let mut displaced = position;
        for entry in entries.iter_mut() {
            std::mem::swap(entry, &mut displaced);
            if displaced.producer == position.producer {
                return;
            }
        }
        if entries.len() < MAX_PAST_ENTRIES {
            entries.push(displaced);
        }
    }
}

/// What the load generator decides about a message.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Instruction {
    /// When the open-loop schedule says to send it. Latency counts from here, however late the publisher is.
    pub send_time_us: u64,
    pub account: u32,
    /// The order that this instruction cancels; `None` for an order.
    pub cancels: Option<Position>,
    /// Whether its publisher sends nothing after it.
    pub is_last: bool,
    /// Whether its publisher uses a new producer name, and so sequence 1, for every message. The
    /// offer number then serves as the producer sequence.
    pub is_short_lived: bool,
}

/// The fields that travel beside a payload.
pub(super) struct Envelope<'a> {
    pub firm: &'a str,
    pub producer_name: &'a str,
    pub subject: &'a str,
}

impl Envelope<'_> {
    pub(super) fn compute_checksum(&self, content: &[u8]) -> u64 {
        [self.firm.as_bytes(), self.producer_name.as_bytes(), self.subject.as_bytes()]
            .into_iter()
            .fold(XxHash3_64::oneshot(content), |seed, field| {
                XxHash3_64::oneshot_with_seed(seed, field)
            })
    }
}

/// The fixed fields of a payload.
#[derive(Serialize, Deserialize)]
pub(super) struct Header {
    pub producer: u32,
    pub number: u64,
    pub instruction: Instruction,
}

/// The entries of one causal past have equal sizes, so that decoding them takes no branch per byte.
#[derive(Serialize, Deserialize)]
struct PastLayout {
    producer_bytes: u8,
    sequence_bytes: u8,
    /// Last, so that it can be set in the encoding.
    entry_count: u8,
}

impl PastLayout {
    fn new(past: &CausalPast) -> Self {
        let count_bytes = |get_value: fn(&Position) -> u64| {
            (past.0.iter().map(get_value).fold(1, u64::max).ilog2() / 8 + 1) as u8
        };
        Self {
            producer_bytes: count_bytes(|position| position.producer.into()),
            sequence_bytes: count_bytes(|position| position.producer_sequence),
            entry_count: 0,
        }
    }
}

/// Returns a payload of `size_bytes` (at least [`MIN_PAYLOAD_BYTES`]) and its checksum.
///
/// The oldest entries of `past` are left out if they do not fit.
pub(super) fn encode_payload(
    envelope: &Envelope,
    header: &Header,
    past: &CausalPast,
    size_bytes: usize,
) -> (Vec<u8>, u64) {
    let mut payload = vec![0; size_bytes.max(MIN_PAYLOAD_BYTES)];
    let (checksum_bytes, content) = payload.split_at_mut(CHECKSUM_BYTES);
    let layout = PastLayout::new(past);
    let encoded = postcard::to_slice(&(header, &layout), content);
    let mut offset = encoded.expect("a header fits in MIN_PAYLOAD_BYTES").len();
    let (count_offset, entry_bytes) =
        (offset - 1, usize::from(layout.producer_bytes + layout.sequence_bytes));
    for &Position { producer, producer_sequence } in &past.0 {
        let Some(entry) = content[offset..].get_mut(..entry_bytes) else { break };
        let value =
            u128::from(producer_sequence) << (8 * layout.producer_bytes) | u128::from(producer);
        entry.copy_from_slice(&value.to_le_bytes()[..entry_bytes]);
        offset += entry_bytes;
        content[count_offset] += 1;
    }
    let (fields, filler) = content.split_at_mut(offset);
    SmallRng::seed_from_u64(XxHash3_64::oneshot(&fields[..count_offset])).fill_bytes(filler);
    let checksum = envelope.compute_checksum(content);
    checksum_bytes.copy_from_slice(&checksum.to_le_bytes());
    (payload, checksum)
}

/// Returns the header and checksum of `payload` and replaces the contents of `past`; `None` if no publisher created
/// this payload under `envelope`.
pub(super) fn decode_payload(
    envelope: &Envelope,
    payload: &[u8],
    past: &mut Vec<Position>,
) -> Option<(Header, u64)> {
    let (checksum_bytes, content) = payload.split_first_chunk::<CHECKSUM_BYTES>()?;
    let checksum = u64::from_le_bytes(*checksum_bytes);
    if checksum != envelope.compute_checksum(content) {
        return None;
    }
    let ((header, layout), remainder) =
        postcard::take_from_bytes::<(Header, PastLayout)>(content).ok()?;
    let mut offset = payload.len() - remainder.len();
    // Loads the 8 bytes that end with the integer.
    let mut take_integer = |size_bytes: u8| {
        offset += usize::from(size_bytes);
        let value = u64::from_le_bytes(*payload.get(..offset)?.last_chunk()?);
        value.checked_shr(8 * u32::from(8_u8.wrapping_sub(size_bytes)))
    };
    past.clear();
    for _ in 0..layout.entry_count {
        let producer = take_integer(layout.producer_bytes)? as u32;
        past.push(Position { producer, producer_sequence: take_integer(layout.sequence_bytes)? });
    }
    Some((header, checksum))
}

pub(super) fn hash_integers<const N: usize>(values: [u64; N]) -> u64 {
    XxHash3_64::oneshot(values.map(u64::to_le_bytes).as_flattened())
}
