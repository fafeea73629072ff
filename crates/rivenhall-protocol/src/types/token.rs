//! Tokens (O1), and the batches that request and transfer them (O3).

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::crypto::{Domain, SigningKey};
use crate::membership::committee::Committee;
use crate::types::batch::Batch;
use crate::types::error::{PeerFault, ensure};
use crate::types::header::{BatchKind, HeaderFields, SignedHeader};
use crate::types::ids::NodeId;
use crate::types::names::ProducerKey;
use crate::wire::codec;

/// The right to use a producer's next number. One chain of the firm owns it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Token {
    /// It is the first variant, so that tokens sort by their producers' creation time.
    Producer(ProducerKey),
    /// For number 1 of the unnamed producers that name this node.
    NodeNamespace(NodeId),
    /// For number 1 of all other producers of the firm.
    FirmNamespace,
    /// Stands for each producer that an earlier release has created, until that is transferred. Only
    /// a handover or [`Self::All`] moves it.
    LegacyProducers,
    /// Only in a transfer: every other token that the chain owns there, as in a handover.
    All,
}

/// Each token with its recipient.
pub type TokenTransfers = BTreeMap<Token, NodeId>;

impl Token {
    /// The token that message `number` of `producer` needs.
    pub fn from_message(producer: ProducerKey, number: u64) -> Self {
        match (number, producer.get_home_node()) {
            (1, Some(node)) => Self::NodeNamespace(node),
            (1, None) => Self::FirmNamespace,
            _ => Self::Producer(producer),
        }
    }

    pub(crate) fn is_expired(self, expiry_unix_ms: u64) -> bool {
        matches!(self, Self::Producer(key) if key.created_unix_ms() < expiry_unix_ms)
    }
}

/// The body of a *control batch*, which has no message.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TokenChanges {
    pub requests: BTreeSet<Token>,
    pub transfers: TokenTransfers,
}

impl TokenChanges {
    /// Their encoding fits in the smallest valid batch.
    pub(crate) const MAX_ENTRY_COUNT: usize = 256;

    pub(crate) fn count_entries(&self) -> usize {
        self.requests.len() + self.transfers.len()
    }

    /// Fills in the `fields` that describe the body, and signs.
    pub fn sign(&self, mut fields: HeaderFields, committee: &Committee, key: &SigningKey) -> Batch {
        let body = codec::encode(self);
        fields.kind = BatchKind::Control;
        fields.body_bytes = body.len() as u32;
        fields.body_digest = Domain::CONTROL.hash(&body);
        fields.range.is_last = fields.range.is_closed_by(fields.body_bytes, committee.limits());
        Batch { header: SignedHeader::new(fields, committee, key), body: body.into() }
    }

    /// The part of O2 that needs no state. The header of `batch` is valid.
    pub(crate) fn decode(batch: &Batch, committee: &Committee) -> Result<Self, PeerFault> {
        let check = |condition, rule| ensure(condition, PeerFault::Body(rule));
        let header = &batch.header;
        check(Domain::CONTROL.hash(&batch.body) == header.body_digest, "wrong body_digest")?;
        let changes: Self = codec::decode(&batch.body)?;
        check(changes.count_entries() <= Self::MAX_ENTRY_COUNT, "too many tokens")?;
        for (token, &recipient) in &changes.transfers {
            let mut siblings = committee.resolve_epoch(header.epoch)?.list_siblings(header.sender);
            let is_sibling = siblings.any(|it| it == recipient);
            check(is_sibling, "the recipient of a token is not a sibling")?;
            check(*token != Token::LegacyProducers, "that token cannot be transferred alone")?;
            // Nodes forget an expired producer at different times.
            check(!token.is_expired(header.producer_expiry_unix_ms), "a producer has expired")?;
        }
        Ok(changes)
    }
}
