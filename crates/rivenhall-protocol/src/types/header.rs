//! Batch headers, the links between them, and proof that a sender signed two (B7).

use serde::{Deserialize, Serialize};

use crate::crypto::signed::{Hashable, Hashed, Signable, Signed};
use crate::crypto::{Digest, Domain};
use crate::membership::committee::{Committee, Role};
use crate::types::chain_vector::Position;
use crate::types::error::{PeerFault, ensure};
use crate::types::ids::{Height, Incarnation, NodeId, Sequence};
use crate::types::range::RangePosition;

pub type Header = Hashed<HeaderFields>;
pub type SignedHeader = Signed<HeaderFields>;
/// Orders the headers of one sender. An honest sender signs at most one per slot (B1).
pub(crate) type Slot = (Incarnation, Height);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeaderFields {
    pub epoch: u64,
    /// The chain. Only a handover has another signer.
    pub sender: NodeId,
    pub incarnation: Incarnation,
    pub height: Height,
    /// The digest of the header one height below; zero at height 1.
    pub parent: Digest,
    pub first_sequence: Sequence,
    pub message_count: u32,
    pub body_bytes: u32,
    /// The Merkle root of the salted message fingerprints, or the hash of an opening.
    pub body_digest: Digest,
    pub range: RangePosition,
    /// D2: from this batch on, the chain has no unnamed producer that was created earlier.
    pub producer_expiry_unix_ms: u64,
    /// For each chain, the height that is delivered before this batch.
    pub dependencies: Position,
    /// A legacy header omits this field and the next, and so keeps its digest.
    #[serde(skip_serializing_if = "BatchKind::is_legacy", deserialize_with = "deserialize_kind")]
    pub kind: BatchKind,
    /// The signer's clock when it sealed the batch's messages, or the parent's value if that is
    /// higher. It is 0 in a legacy header. Nobody can verify it, so no other rule may use it.
    #[serde(skip_serializing_if = "is_zero", deserialize_with = "crate::deserialize_trailer")]
    pub timestamp_unix_ms: u64,
}

fn is_zero(value: &u64) -> bool {
    *value == 0
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BatchKind {
    /// Messages, an empty body or an opening.
    Regular,
    /// O3: the body is [`TokenChanges`](crate::TokenChanges).
    Control,
    /// U1: like `Regular`, in the format of the releases without tokens. It has no encoding, and no
    /// honest node signs it any more.
    #[serde(skip)]
    Legacy,
}

impl BatchKind {
    fn is_legacy(&self) -> bool {
        *self == Self::Legacy
    }
}

fn deserialize_kind<'de, D: serde::Deserializer<'de>>(input: D) -> Result<BatchKind, D::Error> {
    // Postcard cannot peek, and reading one byte fails only at the end of the header.
    match u8::deserialize(input) {
        Ok(0) => Ok(BatchKind::Regular),
        Ok(1) => Ok(BatchKind::Control),
        Ok(_) => Err(serde::de::Error::custom("unknown batch kind")),
        Err(_) => Ok(BatchKind::Legacy),
    }
}

impl Hashable for HeaderFields {
    const DOMAIN: Domain = Domain::HEADER;
}

impl Signable for HeaderFields {
    fn signer(&self) -> NodeId {
        HeaderFields::signer(self)
    }

    fn epoch(&self) -> u64 {
        self.epoch
    }
}

impl HeaderFields {
    /// O7: the expiry time of a closing batch, after which its chain can use no producer.
    pub const CLOSING_EXPIRY_UNIX_MS: u64 = u64::MAX;

    /// The end of the year 9999, which is the last that RFC 3339 can express.
    pub const MAX_TIMESTAMP_UNIX_MS: u64 = 253_402_300_799_999;

    /// The header of an empty batch that extends `parent`, or starts the chain of `sender`.
    pub fn new_child(
        committee: &Committee,
        sender: NodeId,
        parent: Option<&Header>,
        dependencies: Position,
    ) -> Self {
        let parent_tip = Tip::from_header(parent);
        let mut range = RangePosition::new_child(parent);
        range.is_last = range.is_closed_by(0, committee.limits());
        Self {
            epoch: committee.epoch(),
            sender,
            incarnation: parent_tip.incarnation,
            height: parent_tip.height.next(),
            parent: parent_tip.digest,
            first_sequence: get_next_sequence(parent),
            message_count: 0,
            body_bytes: 0,
            body_digest: Digest::default(),
            range,
            producer_expiry_unix_ms: get_producer_expiry(parent),
            dependencies,
            kind: BatchKind::Regular,
            timestamp_unix_ms: get_timestamp(parent),
        }
    }

    /// S5: whether the body is an [`Opening`](crate::Opening).
    pub fn is_opening(&self) -> bool {
        self.message_count == 0 && self.body_bytes > 0 && !self.is_control()
    }

    /// O3
    pub fn is_control(&self) -> bool {
        self.kind == BatchKind::Control
    }

    /// U1: whether the batch uses its numbers without tokens, so that it may hold copies (D3).
    pub fn is_legacy(&self) -> bool {
        self.kind.is_legacy()
    }

    /// U1: whether a legacy message can follow this batch in its chain.
    pub fn precedes_cut(&self) -> bool {
        self.is_legacy() && !self.is_closing()
    }

    /// O4
    #[inline]
    pub fn signer(&self) -> NodeId {
        self.get_writer().unwrap_or(self.sender)
    }

    /// O4, U1: the sender has signed a legacy header, whatever its incarnation.
    #[inline]
    pub fn get_writer(&self) -> Option<NodeId> {
        self.incarnation.get_writer().filter(|_| !self.is_legacy())
    }

    /// O5: whether a sibling has signed this batch. A valid one is an opening.
    pub fn is_handover(&self) -> bool {
        self.signer() != self.sender
    }

    /// O7: whether no message can follow this batch in its chain.
    pub fn is_closing(&self) -> bool {
        self.is_opening() && self.producer_expiry_unix_ms == Self::CLOSING_EXPIRY_UNIX_MS
    }

    /// The chain's highest sequence up to this batch, which may be empty.
    pub fn last_sequence(&self) -> Sequence {
        Sequence(self.first_sequence.0 - 1 + u64::from(self.message_count))
    }

    /// The index of `sequence` among this batch's messages.
    pub fn find_message_index(&self, sequence: Sequence) -> Option<usize> {
        let index = sequence.0.checked_sub(self.first_sequence.0)?;
        (index < u64::from(self.message_count)).then_some(index as usize)
    }

    /// The part of B3 that needs only this header.
    pub(crate) fn validate(&self, committee: &Committee) -> Result<(), PeerFault> {
        let check = |condition, rule| ensure(condition, PeerFault::Header(rule));
        let committee = committee.resolve_epoch(self.epoch)?;
        let limits = committee.limits();
        if self.is_legacy() {
            committee.check_member(self.sender)?;
        } else {
            self.incarnation.check_writer(self.sender, committee)?;
        }
        check(committee.is_voter(self.signer()), "its signer is no voter")?;
        let is_open = committee.get_role(self.sender) != Some(Role::Learner)
            && committee.get_seal(self.sender).is_none();
        check(is_open, "its chain is a learner's, or sealed")?;
        // O5: so only an opening can follow a handover, and a message's ID names the node that signed it.
        check(!self.is_handover() || self.is_opening(), "a sibling can sign only an opening")?;
        check(self.dependencies.chain_count() == committee.size(), "wrong dependency count")?;
        check(self.dependencies[self.sender] < self.height, "it depends on itself")?;
        check((1..u64::MAX / 2).contains(&self.first_sequence.0), "first_sequence out of range")?;
        check(self.timestamp_unix_ms <= Self::MAX_TIMESTAMP_UNIX_MS, "timestamp out of range")?;
        check(!self.is_control() || self.message_count == 0, "a control batch has a message")?;
        check(!self.is_legacy() || committee.has_legacy_history(), "it has a legacy format")?;
        check(self.message_count as usize <= limits.max_batch_messages, "too many messages")?;
        let max_body_bytes =
            if self.is_opening() { committee.max_opening_bytes() } else { limits.max_batch_bytes };
        check(self.body_bytes as usize <= max_body_bytes, "the body is too large")?;
        let is_last = self.range.is_closed_by(self.body_bytes, limits);
        check(self.range.is_last == is_last, "range.is_last contradicts the limits")
    }

    /// The part of B3 that compares a header with the `parent` whose digest it names.
    pub(crate) fn validate_link(&self, parent: Option<&Header>) -> Result<(), PeerFault> {
        let check = |condition, rule| ensure(condition, PeerFault::Header(rule));
        let parent_tip = Tip::from_header(parent);

        check(self.parent == parent_tip.digest, "it names another parent")?;
        check(self.height == parent_tip.height.next(), "it skips a height")?;
        check(parent.is_none_or(|it| it.epoch <= self.epoch), "epoch below the parent's")?;
        check(self.first_sequence == get_next_sequence(parent), "sequences are not contiguous")?;
        let range = RangePosition { is_last: false, ..self.range };
        check(range == RangePosition::new_child(parent), "range does not follow the parent's")?;
        check(self.incarnation >= parent_tip.incarnation, "incarnation below the parent's")?;
        let is_new_incarnation = self.incarnation > parent_tip.incarnation;
        check(is_new_incarnation == self.is_opening(), "an incarnation needs exactly one opening")?;
        let is_after_cut = parent.is_some_and(|parent| !parent.is_legacy());
        check(!(is_after_cut && self.is_legacy()), "a legacy batch follows the chain's cut")?;
        let is_closed = parent.is_some_and(|parent| parent.is_closing());
        check(!is_closed || self.is_closing(), "only a closing batch can follow another")?;
        check(
            self.producer_expiry_unix_ms >= get_producer_expiry(parent),
            "producer_expiry_unix_ms is below the parent's",
        )?;
        check(self.timestamp_unix_ms >= get_timestamp(parent), "timestamp below the parent's")?;
        check(
            parent.is_none_or(|parent| parent.dependencies.is_within(&self.dependencies)),
            "a dependency is below the parent's",
        )
    }
}

fn get_next_sequence(parent: Option<&Header>) -> Sequence {
    Sequence(parent.map_or(0, |parent| parent.last_sequence().0) + 1)
}

fn get_timestamp(header: Option<&Header>) -> u64 {
    header.map_or(0, |header| header.timestamp_unix_ms)
}

pub(crate) fn get_producer_expiry(header: Option<&Header>) -> u64 {
    header.map_or(0, |header| header.producer_expiry_unix_ms)
}

impl Header {
    #[inline]
    pub fn tip(&self) -> Tip {
        Tip { incarnation: self.incarnation, height: self.height, digest: self.digest() }
    }
}

/// Names a batch and, through the parent digests, all its ancestors. The default is the empty
/// chain.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Tip {
    pub incarnation: Incarnation,
    pub height: Height,
    pub digest: Digest,
}

impl Tip {
    pub(crate) fn slot(self) -> Slot {
        (self.incarnation, self.height)
    }

    pub(crate) fn from_header(header: Option<&Header>) -> Self {
        header.map(Header::tip).unwrap_or_default()
    }
}

/// B7: two different headers of one chain and incarnation, and so of one signer, either at one height
/// or with the higher one as that incarnation's opening.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Evidence(Box<[SignedHeader; 2]>);

impl Evidence {
    /// `None` unless the headers conflict. Only [`Self::verify`] checks their signatures.
    pub fn new(first: &SignedHeader, second: &SignedHeader) -> Option<Self> {
        is_conflict(first, second).then(|| Self(Box::new([first.clone(), second.clone()])))
    }

    /// The forked chain.
    pub fn sender(&self) -> NodeId {
        self.0[0].sender
    }

    /// O7: the accused node. Only a liar's legacy header shares its incarnation with another signer (U1).
    pub fn signer(&self) -> NodeId {
        let accused = &self.0[usize::from(self.0[1].is_legacy())];
        accused.signer()
    }

    pub fn headers(&self) -> &[SignedHeader; 2] {
        &self.0
    }

    pub fn verify(&self, committee: &Committee) -> Result<(), PeerFault> {
        ensure(is_conflict(&self.0[0], &self.0[1]), PeerFault::Evidence)?;
        self.0.iter().try_for_each(|header| {
            header.validate(committee)?;
            header.verify_signature(committee)
        })
    }
}

fn is_conflict(first: &Header, second: &Header) -> bool {
    let higher = if first.height > second.height { first } else { second };
    (first.sender, first.incarnation) == (second.sender, second.incarnation)
        && first != second
        && (first.height == second.height || higher.is_opening())
}
