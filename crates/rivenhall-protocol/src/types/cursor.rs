//! A subscriber's position: a vector clock of sequence numbers, valid on every node.

use std::cmp::Ordering;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use serde::{Deserialize, Serialize};

use crate::crypto::Domain;
use crate::membership::committee::Committee;
use crate::types::error::InvalidInput;
use crate::types::ids::{MessageId, NodeId, Sequence};
use crate::wire::codec;

const TOKEN_VERSION: u8 = 1;
const CHECKSUM_BYTES: usize = 6;
/// Above the token of the largest committee with the longest varints.
const MAX_TOKEN_BYTES: usize = 16 * Committee::MAX_SIZE;

/// The highest covered sequence of each sender. The default covers nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Cursor {
    /// Indexed by sender, without trailing zeros.
    sequences: Vec<Sequence>,
}

impl Cursor {
    pub fn get(&self, sender: NodeId) -> Sequence {
        self.sequences.get(sender.index()).copied().unwrap_or_default()
    }

    pub fn covers(&self, id: MessageId) -> bool {
        id.sequence <= self.get(id.sender)
    }

    /// Whether this cursor covers everything that `other` covers.
    pub fn includes(&self, other: &Cursor) -> bool {
        other.entries().all(|id| self.covers(id))
    }

    /// Covers `id` and the earlier messages of its sender. A cursor never moves back.
    pub fn advance(&mut self, id: MessageId) {
        if let Some(sequence) = self.sequences.get_mut(id.sender.index()) {
            *sequence = id.sequence.max(*sequence);
        } else if id.sequence.0 > 0 {
            self.sequences.resize(id.sender.index(), Sequence(0));
            self.sequences.push(id.sequence);
        }
    }

    /// Also covers everything that `other` covers.
    pub fn merge(&mut self, other: &Cursor) {
        self.extend(other.entries());
    }

    /// Covers what both cursors cover.
    pub fn intersect(&self, other: &Cursor) -> Cursor {
        let clip =
            |id: MessageId| MessageId { sequence: id.sequence.min(other.get(id.sender)), ..id };
        self.entries().map(clip).collect()
    }

    /// How many of the messages that `other` covers this cursor does not.
    pub fn count_uncovered(&self, other: &Cursor) -> u64 {
        let counts = other.entries().map(|id| id.sequence.0.saturating_sub(self.get(id.sender).0));
        counts.fold(0, u64::saturating_add)
    }

    /// The last covered message of each sender that has one.
    pub fn entries(&self) -> impl Iterator<Item = MessageId> + '_ {
        (self.sequences.iter().enumerate())
            .filter(|(_, sequence)| sequence.0 > 0)
            .map(|(index, &sequence)| MessageId { sender: NodeId(index as u16), sequence })
    }

    /// Checks that every sender is a member of `committee`.
    pub fn validate(&self, committee: &Committee) -> Result<(), InvalidInput> {
        let Some(id) = self.entries().find(|id| !committee.contains(id.sender)) else {
            return Ok(());
        };
        let rule = format!("the committee's senders are 0 to {}", committee.size() - 1);
        Err(InvalidInput::new("message ID", id, rule).with_unknown_member(true))
    }

    /// An opaque string. Its checksum covers the committee digest, because a mistyped cursor or
    /// one from another cluster would silently skip messages.
    pub fn to_token(&self, committee: &Committee) -> String {
        let mut bytes = codec::encode(&(TOKEN_VERSION, &self.sequences));
        bytes.extend(compute_checksum(&bytes, committee));
        URL_SAFE_NO_PAD.encode(bytes)
    }

    pub fn from_token(token: &str, committee: &Committee) -> Result<Self, InvalidInput> {
        let cursor = Self::decode_token(token.trim(), committee).ok_or_else(|| {
            let rule = "it is malformed or belongs to another committee; pass a cursor exactly \
                        as a subscription returned it";
            InvalidInput::new("cursor", token, rule)
        })?;
        cursor.validate(committee)?;
        Ok(cursor)
    }

    fn decode_token(token: &str, committee: &Committee) -> Option<Self> {
        if token.len() > MAX_TOKEN_BYTES {
            return None;
        }
        let bytes = URL_SAFE_NO_PAD.decode(token).ok()?;
        let (content, checksum) = bytes.split_last_chunk()?;
        let (version, sequences): (u8, _) = codec::decode(content).ok()?;
        let is_valid =
            version == TOKEN_VERSION && *checksum == compute_checksum(content, committee);
        is_valid.then(|| Self { sequences }.entries().collect())
    }
}

fn compute_checksum(content: &[u8], committee: &Committee) -> [u8; CHECKSUM_BYTES] {
    let digest = Domain::CURSOR.hash_parts(&[&committee.genesis_digest().0, content]);
    std::array::from_fn(|index| digest.0[index])
}

impl Extend<MessageId> for Cursor {
    fn extend<I: IntoIterator<Item = MessageId>>(&mut self, ids: I) {
        ids.into_iter().for_each(|id| self.advance(id));
    }
}

impl FromIterator<MessageId> for Cursor {
    fn from_iter<I: IntoIterator<Item = MessageId>>(ids: I) -> Self {
        let ids = ids.into_iter();
        let sender_count = ids.size_hint().1.unwrap_or(0).min(Committee::MAX_SIZE);
        let mut cursor = Self { sequences: Vec::with_capacity(sender_count) };
        cursor.extend(ids);
        cursor
    }
}

/// Orders by inclusion. Cursors that each cover a message that the other lacks are unordered.
impl PartialOrd for Cursor {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        match (self.includes(other), other.includes(self)) {
            (true, true) => Some(Ordering::Equal),
            (true, false) => Some(Ordering::Greater),
            (false, true) => Some(Ordering::Less),
            (false, false) => None,
        }
    }
}
