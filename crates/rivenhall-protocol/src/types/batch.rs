//! Batches: building one from encoded messages, and the checks of B3 that need no state.
//!
//! A body is a 32-byte salt followed by the encoded messages, nothing, or an [`Opening`]. Each
//! Merkle leaf hashes a fingerprint with a salt of its own, derived from the body's. Without
//! that, the holder of one message's proof could confirm a guess of the neighbouring message.

use std::sync::Arc;

use bytes::Bytes;

use crate::crypto::merkle;
use crate::crypto::{Digest, Domain, SigningKey};
use crate::membership::committee::Committee;
use crate::types::error::{PeerFault, ensure};
use crate::types::header::{Header, HeaderFields, SignedHeader};
use crate::types::message::{FingerprintBatch, Message, RawMessage};
use crate::types::opening::Opening;
use crate::types::summary::{Summary, SummaryBuilder};
use crate::types::token::{TokenChanges, TokenTransfers};
use crate::wire::codec;

pub(crate) const SALT_BYTES: usize = size_of::<Digest>();

/// A signed header and a body, neither of them checked.
#[derive(Clone, Debug)]
pub struct Batch {
    pub header: SignedHeader,
    pub body: Bytes,
}

impl Batch {
    pub fn verify(self, committee: &Committee) -> Result<VerifiedBatch, PeerFault> {
        self.header.verify_signature(committee)?;
        self.verify_content(committee)
    }

    /// The messages in sequence order, as far as they decode. They borrow from the body.
    pub fn messages(&self) -> impl Iterator<Item = Message<'_>> {
        self.raw_messages().map_while(|message| message.decode())
    }

    /// Like [`Self::messages`], without decoding them.
    pub fn raw_messages(&self) -> impl Iterator<Item = RawMessage<'_>> {
        let mut input = split_body(&self.body).1;
        (0..self.header.message_count).map_while(move |_| RawMessage::split_off(&mut input))
    }

    /// Checks everything but the signature, which a batch from the node's own log has passed.
    pub(crate) fn verify_content(self, committee: &Committee) -> Result<VerifiedBatch, PeerFault> {
        let check = |condition, rule| ensure(condition, PeerFault::Body(rule));
        let header = &self.header;
        let committee = committee.resolve_epoch(header.epoch)?;
        header.validate(committee)?;
        check(self.body.len() == header.body_bytes as usize, "its size differs from body_bytes")?;
        if header.is_opening() {
            let opening = Some(Arc::new(Opening::decode(&self, committee)?));
            let (summary, fingerprints) = Default::default();
            return Ok(VerifiedBatch {
                batch: self,
                summary,
                fingerprints,
                opening,
                token_changes: None,
            });
        } else if header.is_control() {
            let token_changes = Some(Arc::new(TokenChanges::decode(&self, committee)?));
            let (summary, fingerprints, opening) = Default::default();
            return Ok(VerifiedBatch {
                batch: self,
                summary,
                fingerprints,
                opening,
                token_changes,
            });
        }

        let firm = committee.firm_name(header.sender);
        let mut fingerprints = FingerprintBatch::with_capacity(header.message_count as usize);
        let summary = self.summarize(committee, |message, encoding| {
            message.validate(committee)?;
            fingerprints.push(encoding, message.payload.len());
            Ok(())
        })?;
        let fingerprints: Arc<[_]> = fingerprints.compute_fingerprints(firm).collect();
        let body_digest = merkle::compute_root(hash_leaves(&self.body, &fingerprints));
        check(body_digest == header.body_digest, "its digest differs from body_digest")?;
        Ok(VerifiedBatch { batch: self, summary, fingerprints, opening: None, token_changes: None })
    }

    /// Decodes the body, and shows each message with its encoding to `inspect_message` first.
    fn summarize<'a>(
        &'a self,
        committee: &Committee,
        mut inspect_message: impl FnMut(&Message, &'a [u8]) -> Result<(), PeerFault>,
    ) -> Result<Arc<Summary>, PeerFault> {
        let mut builder = SummaryBuilder::new(committee, &self.header);
        let mut input = split_body(&self.body).1;
        for _ in 0..self.header.message_count {
            let start = input;
            let message =
                Message::decode(&mut input).ok_or(PeerFault::Body("a message does not decode"))?;
            inspect_message(&message, &start[..start.len() - input.len()])?;
            builder.push(message)?;
        }
        ensure(input.is_empty(), PeerFault::Body("bytes follow the last message"))?;
        Ok(Arc::new(builder.finish()))
    }
}

/// A batch whose signature, limits, messages and body digest are right.
#[derive(Clone)]
pub struct VerifiedBatch {
    batch: Batch,
    pub(crate) summary: Arc<Summary>,
    pub(crate) fingerprints: Arc<[Digest]>,
    pub(crate) opening: Option<Arc<Opening>>,
    pub(crate) token_changes: Option<Arc<TokenChanges>>,
}

impl VerifiedBatch {
    pub fn header(&self) -> &Header {
        &self.batch.header
    }

    pub fn signed_header(&self) -> &SignedHeader {
        &self.batch.header
    }

    pub fn as_batch(&self) -> &Batch {
        &self.batch
    }

    pub fn to_batch(&self) -> Batch {
        self.batch.clone()
    }

    pub fn body(&self) -> &Bytes {
        &self.batch.body
    }

    /// The messages in sequence order. They borrow from [`Self::body`].
    pub fn messages(&self) -> impl Iterator<Item = Message<'_>> {
        self.batch.messages()
    }

    pub fn fingerprints(&self) -> &[Digest] {
        &self.fingerprints
    }

    /// O3: `None` unless this is a control batch.
    pub fn token_transfers(&self) -> Option<&TokenTransfers> {
        Some(&self.token_changes.as_ref()?.transfers)
    }

    /// What the batch counts against a window (B2) or a buffer (R4).
    pub(crate) fn weight_bytes(&self) -> usize {
        const TRANSFER_BYTES: usize = 256;
        let transfer_bytes = self.token_transfers().map_or(0, |it| it.len() * TRANSFER_BYTES);
        self.body().len().max(self.summary.weight_bytes() + transfer_bytes)
    }

    /// The salt of each message, and the tree whose root is the body digest.
    pub(crate) fn build_tree(&self) -> (Vec<[u8; SALT_BYTES]>, merkle::Tree) {
        let salts = derive_message_salts(self.body(), self.fingerprints.len());
        (salts, merkle::Tree::new(hash_leaves(self.body(), &self.fingerprints)))
    }
}

/// Shows no payload.
impl std::fmt::Debug for VerifiedBatch {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_tuple("VerifiedBatch").field(self.header()).finish()
    }
}

/// Collects messages that are already encoded and hashed.
#[derive(Default)]
pub struct BatchBuilder {
    encodings: Vec<Bytes>,
    encoding_bytes: usize,
    fingerprints: Vec<Digest>,
}

impl BatchBuilder {
    /// Encodes and hashes one message of `firm`, without validating it.
    pub fn push(&mut self, firm: &str, message: &Message) {
        let mut encoding = Vec::new();
        message.encode(&mut encoding);
        let fingerprint = message.compute_fingerprint(firm);
        self.extend(encoding.into(), &[fingerprint]);
    }

    pub(crate) fn extend(&mut self, encoding: Bytes, fingerprints: &[Digest]) {
        self.encoding_bytes += encoding.len();
        self.encodings.push(encoding);
        self.fingerprints.extend_from_slice(fingerprints);
    }

    pub(crate) fn message_count(&self) -> usize {
        self.fingerprints.len()
    }

    /// The size of the body once it has a message.
    pub(crate) fn body_bytes(&self) -> usize {
        SALT_BYTES + self.encoding_bytes
    }

    /// Fills in the `fields` that describe the body, and signs.
    pub fn sign(&self, mut fields: HeaderFields, committee: &Committee, key: &SigningKey) -> Batch {
        let mut body = Vec::new();
        if self.message_count() > 0 {
            let context = codec::encode(&(committee.digest(), &fields));
            body.reserve_exact(self.body_bytes());
            body.extend_from_slice(&key.derive_secret(Domain::BATCH_SALT, &context).0);
            self.encodings.iter().for_each(|encoding| body.extend_from_slice(encoding));
        }
        fields.message_count = self.message_count() as u32;
        fields.body_bytes = body.len() as u32;
        fields.range.is_last = fields.range.is_closed_by(fields.body_bytes, committee.limits());
        fields.body_digest = merkle::compute_root(hash_leaves(&body, &self.fingerprints));
        Batch { header: SignedHeader::new(fields, committee, key), body: body.into() }
    }

    /// Signs messages that this node has validated and admitted, without hashing them again.
    pub(crate) fn seal(
        self,
        fields: HeaderFields,
        committee: &Committee,
        key: &SigningKey,
    ) -> VerifiedBatch {
        let batch = self.sign(fields, committee, key);
        let summary = batch
            .summarize(committee, |_, _| Ok(()))
            .expect("admitted messages form a well-formed body");
        VerifiedBatch {
            batch,
            summary,
            fingerprints: self.fingerprints.into(),
            opening: None,
            token_changes: None,
        }
    }
}

pub(crate) fn hash_leaf(salt: Digest, fingerprint: Digest) -> Digest {
    Domain::MESSAGE_LEAF.hash_pair(salt, fingerprint)
}

fn hash_leaves(body: &[u8], fingerprints: &[Digest]) -> Vec<Digest> {
    let salts = derive_message_salts(body, fingerprints.len()).into_iter();
    let pairs = salts.zip(fingerprints).map(|(salt, &fingerprint)| [Digest(salt), fingerprint]);
    Domain::MESSAGE_LEAF.hash_pairs(pairs)
}

fn derive_message_salts(body: &[u8], message_count: usize) -> Vec<[u8; SALT_BYTES]> {
    let mut salts = vec![[0; SALT_BYTES]; message_count];
    let mut hasher = Domain::MESSAGE_SALT.create_hasher();
    hasher.update(split_body(body).0).finalize_xof().fill(salts.as_flattened_mut());
    salts
}

/// The salt and the encoded messages.
fn split_body(body: &[u8]) -> (&[u8], &[u8]) {
    body.split_at(SALT_BYTES.min(body.len()))
}
