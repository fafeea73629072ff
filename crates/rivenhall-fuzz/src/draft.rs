//! Frames whose digests and signatures are computed after the mutation, so that the checks behind
//! them are reached.

use std::sync::Arc;

use bytes::Bytes;
use rivenhall_protocol::*;
use serde::{Deserialize, Serialize};

use crate::node::{COMMITTEE, get_key};

#[derive(Serialize, Deserialize)]
pub(crate) enum Draft {
    /// A frame that has no signature or digest.
    Raw(Bytes),
    Batch(BatchDraft),
    Ack(AckStatement, Vec<TipEntry>, Progress),
    Certificate(Vec<HeaderFields>, Vec<AckProof>),
    Range(Vec<BatchDraft>, Vec<AckProof>),
    Evidence([HeaderFields; 2]),
    Announcement(Announcement),
    Response(Option<AckStatement>, Option<HeaderFields>, Vec<Announcement>),
    Attestation(ChunkId, Bytes, Vec<Signature>),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct BatchDraft {
    fields: HeaderFields,
    opening: Option<Opening>,
    token_changes: Option<TokenChanges>,
    messages: Vec<MessageDraft>,
}

/// Producer, producer sequence, subject, requirements and payload.
type MessageDraft = (String, u64, String, Vec<Requirement>, Vec<u8>);

impl Draft {
    /// Panics if `frame` does not decode.
    pub(crate) fn from_frame(frame: &Bytes) -> Self {
        match PeerMessage::decode(frame.clone(), &COMMITTEE).unwrap() {
            PeerMessage::Batch(batch) => Self::Batch(BatchDraft::new(&batch)),
            PeerMessage::Ack(ack) => Self::Ack(
                get_value(&ack.statement),
                ack.tips.iter().collect(),
                (*ack.progress).clone(),
            ),
            PeerMessage::Certificate(certificate) => {
                let headers = certificate.headers.iter().map(|it| copy_fields(it));
                Self::Certificate(headers.collect(), certificate.acks.clone())
            }
            PeerMessage::RangeResponse(RangeResponse::Whole(range)) => {
                let batches = range.batches().iter().map(|batch| BatchDraft::new(batch));
                Self::Range(batches.collect(), range.to_range().proof.certificate.acks)
            }
            PeerMessage::Evidence(evidence) => {
                Self::Evidence(evidence.headers().each_ref().map(|it| copy_fields(it)))
            }
            PeerMessage::Recovery(RecoveryMessage::Announcement(announcement)) => {
                Self::Announcement(get_value(&announcement))
            }
            PeerMessage::Recovery(RecoveryMessage::Response { statements, .. }) => Self::Response(
                statements.ack.as_ref().map(get_value),
                statements.header.as_ref().map(|it| copy_fields(it)),
                statements.announcements.iter().map(get_value).collect(),
            ),
            PeerMessage::Snapshot(message) => match Arc::unwrap_or_clone(message) {
                SnapshotMessage::Attestation(Attestation { chunk, body, signatures, .. }) => {
                    Self::Attestation(chunk, body.unwrap_or_default(), signatures)
                }
                _ => Self::Raw(frame.clone()),
            },
            _ => Self::Raw(frame.clone()),
        }
    }
}

fn get_value<T: Clone>(statement: &Signed<T>) -> T {
    T::clone(statement)
}

/// A timestamp of 0 has no encoding, so it would decode only at the end of a draft.
fn copy_fields(fields: &HeaderFields) -> HeaderFields {
    HeaderFields { timestamp_unix_ms: fields.timestamp_unix_ms.max(1), ..fields.clone() }
}

impl BatchDraft {
    fn new(batch: &VerifiedBatch) -> Self {
        let messages = batch.messages().map(|message| {
            let Message { producer, producer_sequence, subject, requires, payload, .. } = message;
            (producer.into(), producer_sequence, subject.into(), requires.into(), payload.into())
        });
        let fields = copy_fields(batch.header());
        let opening = fields.is_opening().then(|| postcard::from_bytes(batch.body()).unwrap());
        let token_changes =
            fields.is_control().then(|| postcard::from_bytes(batch.body()).unwrap());
        Self { fields, opening, token_changes, messages: messages.collect() }
    }
}

/// Signs in the name of any member, or only in that of `only_node`.
#[derive(Clone, Copy)]
pub(crate) struct Signer {
    pub(crate) only_node: Option<NodeId>,
}

impl Signer {
    /// Returns `None` if `draft` needs a key that this signer lacks, or cannot be assembled.
    pub(crate) fn sign_frame(self, draft: Draft) -> Option<Bytes> {
        let encoded = match draft {
            Draft::Raw(frame) => return Some(frame),
            Draft::Batch(draft) => {
                let batch = self.sign_batch(draft)?;
                encode_batch(&batch.header, &batch.body)
            }
            Draft::Ack(statement, tips, progress) => {
                encode_ack(&self.sign_ack(statement, tips, progress)?)
            }
            Draft::Certificate(drafts, acks) => {
                let mut headers = Vec::<Header>::new();
                for fields in drafts {
                    let parent = headers.last().map_or(fields.parent, Header::digest);
                    headers.push(Header::new(HeaderFields { parent, ..fields }));
                }
                encode_certificate(&self.sign_certificate(headers, acks)?)
            }
            Draft::Range(drafts, acks) => {
                let mut batches = Vec::<Batch>::new();
                for mut draft in drafts {
                    if let Some(parent) = batches.last() {
                        draft.fields.parent = parent.header.digest();
                    }
                    batches.push(self.sign_batch(draft)?);
                }
                let headers = vec![batches.last()?.header.content.clone()];
                encode_range(&Range::assemble(&batches, self.sign_certificate(headers, acks)?))
            }
            Draft::Evidence([first, second]) => {
                let evidence = Evidence::new(&self.sign_header(first)?, &self.sign_header(second)?);
                PeerMessage::Evidence(evidence?).encode()
            }
            Draft::Announcement(announcement) => {
                let message = RecoveryMessage::Announcement(self.sign_announcement(announcement)?);
                PeerMessage::Recovery(message).encode()
            }
            Draft::Response(ack, header, announcements) => {
                let announcements = announcements.into_iter();
                let statements = Arc::new(Statements {
                    ack: ack.and_then(|ack| {
                        self.find_key(ack.signer).map(|key| Signed::new(ack, &COMMITTEE, key))
                    }),
                    header: header.and_then(|fields| self.sign_header(fields)),
                    announcements: announcements
                        .flat_map(|it| self.sign_announcement(it))
                        .collect(),
                    evidence: Vec::new(),
                });
                PeerMessage::Recovery(RecoveryMessage::Response { nonce: 0, statements }).encode()
            }
            Draft::Attestation(chunk, body, signatures) => {
                let attestation = Attestation::new(chunk, body, signatures);
                PeerMessage::Snapshot(Arc::new(SnapshotMessage::Attestation(attestation))).encode()
            }
        };
        Some(encoded.to_frame())
    }

    fn find_key(self, node: NodeId) -> Option<&'static SigningKey> {
        let has_key = COMMITTEE.contains(node) && self.only_node.is_none_or(|only| only == node);
        has_key.then(|| get_key(node))
    }

    fn sign_header(self, fields: HeaderFields) -> Option<SignedHeader> {
        self.find_key(fields.signer()).map(|key| Signed::new(fields, &COMMITTEE, key))
    }

    fn sign_announcement(self, announcement: Announcement) -> Option<SignedAnnouncement> {
        let signer = announcement.get_writer().unwrap_or(announcement.node);
        self.find_key(signer).map(|key| Signed::new(announcement, &COMMITTEE, key))
    }

    fn sign_batch(self, draft: BatchDraft) -> Option<Batch> {
        let BatchDraft { fields, opening, token_changes, messages } = draft;
        let key = self.find_key(fields.signer())?;
        if let Some(changes) = token_changes {
            return Some(changes.sign(fields, &COMMITTEE, key));
        }
        if let Some(mut opening) = opening {
            opening.announcement = self.sign_announcement(get_value(&opening.announcement))?;
            let status = TipStatus::new_superseded(opening.announcement.incarnation);
            opening.acks.iter_mut().for_each(|proof| self.sign_proof(proof, fields.sender, status));
            return Some(opening.sign(fields, &COMMITTEE, key));
        }
        let mut builder = BatchBuilder::default();
        for (producer, producer_sequence, subject, requires, payload) in &messages {
            let (producer_sequence, requires) = (*producer_sequence, requires.into());
            let message = Message {
                producer,
                producer_sequence,
                subject,
                requires,
                payload,
                headers: Default::default(),
            };
            builder.push(COMMITTEE.firm_name(fields.sender), &message);
        }
        Some(builder.sign(fields, &COMMITTEE, key))
    }

    fn sign_ack(
        self,
        statement: AckStatement,
        tips: Vec<TipEntry>,
        progress: Progress,
    ) -> Option<Ack> {
        let AckStatement { signer, counter, incarnations, .. } = statement;
        let key = self.find_key(signer)?;
        Some(Ack::sign(signer, counter, incarnations, tips, progress, &COMMITTEE, key))
    }

    fn sign_certificate(
        self,
        headers: Vec<Header>,
        mut acks: Vec<AckProof>,
    ) -> Option<Certificate> {
        let chain = Some(headers.first()?.sender).filter(|&node| COMMITTEE.contains(node))?;
        for proof in &mut acks {
            let header = headers.iter().find(|header| header.height == proof.tip.height);
            proof.tip = header.map_or(proof.tip, Header::tip);
            self.sign_proof(proof, chain, TipStatus::VOTE);
        }
        Some(Certificate { headers, acks })
    }

    /// Without the key, `proof` stays as it is.
    fn sign_proof(self, proof: &mut AckProof, chain: NodeId, status: TipStatus) {
        let tips = vec![TipEntry { tip: proof.tip, status }; COMMITTEE.size()];
        let progress = Progress::default();
        if let Some(ack) = self.sign_ack(get_value(&proof.statement), tips, progress) {
            *proof = ack.prove_tip(chain);
        }
    }
}
