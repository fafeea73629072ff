//! The proof for one message that an auditor checks offline.

use serde::{Deserialize, Serialize};

use crate::crypto::Digest;
use crate::crypto::merkle;
use crate::crypto::signed::Signed;
use crate::membership::committee::Committee;
use crate::types::batch::{VerifiedBatch, hash_leaf};
use crate::types::certificate::{Certificate, VerifiedCertificate};
use crate::types::endorsement::{Endorsement, EndorsementRequest, verify_endorsements};
use crate::types::error::{PeerFault, ensure};
use crate::types::ids::{MessageId, Sequence};
use crate::types::message::{Message, hash_payload};
use crate::types::message_headers::Headers;
use crate::types::names::Requirement;
use crate::wire::codec::{self, deserialize_trailer};

/// Version 1 has the same fields, and only legacy acks.
const FORMAT_VERSION: u32 = 2;
const ENDORSEMENTS_TAG: u8 = 0;

/// Proves that a quorum certified one message. It holds the payload's digest instead of the
/// payload, and only salted hashes of the other messages of the batch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MessageCertificate {
    pub format_version: u32,
    pub committee_digest: Digest,
    pub id: MessageId,
    pub firm: String,
    pub producer: String,
    pub producer_sequence: u64,
    pub subject: String,
    pub requires: Vec<Requirement>,
    pub payload_digest: Digest,
    pub fingerprint: Digest,
    pub salt: Digest,
    /// From the message's leaf to the body digest of the first header in `batch`.
    pub path: Vec<Digest>,
    pub batch: Certificate,
    /// It is the last encoded field, so that a certificate without any can omit it.
    #[serde(default, skip_serializing_if = "Headers::is_empty")]
    pub headers: Headers,
    /// M14: of the first header in `batch`, if its epoch was stale when a node issued this.
    #[serde(
        default,
        skip_serializing_if = "Vec::is_empty",
        deserialize_with = "deserialize_trailer"
    )]
    pub endorsements: Vec<Signed<Endorsement>>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CertificateError {
    #[error("the certificate has format_version {0}; this release reads 1 to {FORMAT_VERSION}")]
    FormatVersion(u32),
    #[error("the certificate is for the committee with digest {actual}; expected {expected}")]
    Committee { actual: Digest, expected: Digest },
    #[error("the payload has digest {actual}, but the certified payload has digest {expected}")]
    Payload { actual: Digest, expected: Digest },
    #[error(
        "its signatures are of epoch {0}, which the firms have retired and of whose voters more than f have been \
         removed, so their keys may have forged it; `rivenhall certificate get` adds endorsements while \
         f+1 voters have the message, and a file from before the retirement verifies with the history of that time"
    )]
    Stale(u64),
    #[error(transparent)]
    Invalid(#[from] PeerFault),
}

impl MessageCertificate {
    /// The certificates of the messages of `batch` from `first_sequence` on, which share one Merkle
    /// tree. `certificate` must certify `batch`.
    pub fn prove_messages<'a>(
        committee: &'a Committee,
        batch: &'a VerifiedBatch,
        first_sequence: Sequence,
        certificate: Certificate,
    ) -> impl Iterator<Item = Self> + 'a {
        let header = batch.header();
        let certificate = certificate.start_at(header.height);
        let committee = certificate.get_committee(committee).unwrap_or(committee);
        let (salts, tree) = batch.build_tree();
        let skipped_count = first_sequence.0.saturating_sub(header.first_sequence.0) as usize;
        batch.messages().enumerate().skip(skipped_count).map(move |(index, message)| Self {
            format_version: FORMAT_VERSION,
            committee_digest: committee.digest(),
            id: MessageId {
                sender: header.sender,
                sequence: Sequence(header.first_sequence.0 + index as u64),
            },
            firm: committee.firm_name(header.sender).into(),
            producer: message.producer.into(),
            producer_sequence: message.producer_sequence,
            subject: message.subject.into(),
            requires: message.requires.into_owned(),
            payload_digest: hash_payload(message.payload),
            fingerprint: batch.fingerprints()[index],
            salt: Digest(salts[index]),
            path: tree.get_path(index),
            batch: certificate.clone(),
            headers: message.headers.into_owned(),
            endorsements: Vec::new(),
        })
    }

    /// Checks every field against the signatures of a quorum of `committee` or of a predecessor. If that
    /// is stale (M14), later voters must have endorsed the batch.
    pub fn verify(&self, committee: &Committee) -> Result<(), CertificateError> {
        CertificateVerifier::new(committee).verify_message(self)?;
        let epoch = match &self.endorsements[..] {
            [] => self.get_committee(committee)?.epoch(),
            endorsements => verify_endorsements(endorsements, &self.batch.headers[0], committee)?,
        };
        ensure(!committee.is_stale(epoch), CertificateError::Stale(epoch))
    }

    /// M14: what to ask the voters for, if an auditor with the history of `latest` needs their endorsements.
    pub fn create_endorsement_request(&self, latest: &Committee) -> Option<EndorsementRequest> {
        let is_stale = latest.is_stale(self.get_committee(latest).ok()?.epoch());
        self.batch.headers.first().filter(|_| is_stale).map(EndorsementRequest::from)
    }

    /// The committee that has certified the message: `latest` or one of its predecessors.
    pub fn get_committee<'a>(
        &self,
        latest: &'a Committee,
    ) -> Result<&'a Committee, CertificateError> {
        Ok(self.batch.get_committee(latest)?)
    }

    /// Checks that `payload` is the one that this certificate describes. Only
    /// [`Self::verify`] shows that the certificate is genuine.
    pub fn verify_payload(&self, payload: &[u8]) -> Result<(), CertificateError> {
        let (actual, expected) = (hash_payload(payload), self.payload_digest);
        ensure(actual == expected, CertificateError::Payload { actual, expected })
    }

    fn verify_inclusion(&self, committee: &Committee) -> Result<(), PeerFault> {
        let check = |condition, rule| ensure(condition, PeerFault::Certificate(rule));
        let header = &self.batch.headers[0];
        check(self.id.sender == header.sender, "id names another sender than the batch")?;
        check(self.firm == committee.firm_name(header.sender), "firm is not the sender's firm")?;
        let message = Message {
            producer: &self.producer,
            producer_sequence: self.producer_sequence,
            subject: &self.subject,
            requires: self.requires.as_slice().into(),
            headers: self.headers.as_borrowed(),
            payload: &[],
        };
        message.validate_publish(committee)?;
        let fingerprint = message.compute_detached_fingerprint(&self.firm, self.payload_digest);
        check(fingerprint == self.fingerprint, "fingerprint does not match the message fields")?;
        let leaf = hash_leaf(self.salt, fingerprint);
        let root = header.find_message_index(self.id.sequence).and_then(|index| {
            merkle::fold_path(leaf, index, header.message_count as usize, &self.path)
        });
        check(root == Some(header.body_digest), "the batch does not hold this message under id")
    }

    /// Any endorsements come first, after a byte that no `format_version` starts with.
    pub fn encode(&self) -> Vec<u8> {
        if self.endorsements.is_empty() {
            return codec::encode(self);
        }
        let plain = Self { endorsements: Vec::new(), ..self.clone() };
        codec::encode(&(ENDORSEMENTS_TAG, &self.endorsements, plain))
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, CertificateError> {
        let Some(bytes) = bytes.strip_prefix(&[ENDORSEMENTS_TAG]) else {
            return Ok(codec::decode(bytes)?);
        };
        let (endorsements, plain) = codec::decode(bytes)?;
        Ok(Self { endorsements, ..plain })
    }
}

/// Verifies a stream of certificates. Adjacent ones of one batch share its signature checks. It
/// accepts a stale one, which the answer to an old retry may be.
pub struct CertificateVerifier<'a> {
    committee: &'a Committee,
    last_batch: Option<VerifiedCertificate>,
}

impl<'a> CertificateVerifier<'a> {
    pub fn new(committee: &'a Committee) -> Self {
        Self { committee, last_batch: None }
    }

    pub fn verify_message(&mut self, message: &MessageCertificate) -> Result<(), CertificateError> {
        let version = message.format_version;
        ensure((1..=FORMAT_VERSION).contains(&version), CertificateError::FormatVersion(version))?;
        let committee = message.batch.get_committee(self.committee)?;
        let (actual, expected) = (message.committee_digest, committee.digest());
        ensure(actual == expected, CertificateError::Committee { actual, expected })?;
        if self.last_batch.as_deref() != Some(&message.batch) {
            self.last_batch = Some(message.batch.clone().verify(self.committee)?);
        }
        // M14: a certificate that was hidden until the seal has delivered nothing.
        let header = &message.batch.headers[0];
        let is_sealed = self
            .committee
            .get_seal(header.sender)
            .is_some_and(|seal| header.height > seal.end.height);
        ensure(!is_sealed, PeerFault::Certificate("the batch is beyond the seal of its chain"))?;
        Ok(message.verify_inclusion(self.committee)?)
    }
}
