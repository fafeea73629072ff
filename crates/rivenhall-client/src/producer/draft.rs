//! A queued message, and the bytes that a node gets for it under a given name and number.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use rivenhall_envelope::{Context, Nonce};
use rivenhall_protocol::{Committee, Digest, Headers, InvalidInput, Message, ProducerName};

use crate::privacy::SenderSession;
use crate::{Access, DeliveredMessage, Error, Publication};

#[derive(Clone)]
pub(super) struct Draft {
    pub(super) publication: Publication,
    encryption: Option<Box<Encryption>>,
}

#[derive(Clone)]
struct Encryption {
    /// With the one that marks a private message.
    headers: Headers,
    source: EnvelopeSource,
}

#[derive(Clone)]
enum EnvelopeSource {
    /// The nonce is fixed, so that each attempt sends the same envelope.
    Session(Arc<SenderSession>, Nonce),
    /// The envelope with which an earlier attempt has used this number for the same content.
    Original(Bytes, u64),
}

impl From<Publication> for Draft {
    fn from(publication: Publication) -> Self {
        Self { publication, encryption: None }
    }
}

impl Draft {
    pub(super) fn set_session(&mut self, session: Arc<SenderSession>) -> Result<(), InvalidInput> {
        let headers = match &self.publication.headers {
            own if own.is_empty() => session.headers.clone(),
            own => Headers::from_all_pairs(own.iter().chain(session.headers.iter_all()))?,
        };
        let source = EnvelopeSource::Session(session, rand::random());
        self.encryption = Some(Encryption { headers, source }.into());
        Ok(())
    }

    /// The size that `max_payload_bytes` limits.
    pub(super) fn count_limited_bytes(&self) -> usize {
        let Publication { payload, headers, .. } = &self.publication;
        let Some(encryption) = &self.encryption else {
            return payload.len() + headers.size_bytes();
        };
        let envelope_bytes = match &encryption.source {
            EnvelopeSource::Session(it, _) => payload.len() + it.session.get_overhead_bytes(),
            EnvelopeSource::Original(envelope, _) => envelope.len(),
        };
        envelope_bytes + encryption.headers.size_bytes()
    }

    pub(super) fn validate(
        &self,
        name: &ProducerName,
        sequence: u64,
        committee: &Committee,
    ) -> Result<(), InvalidInput> {
        let (size_bytes, max_bytes) =
            (self.count_limited_bytes(), committee.max_limits().max_payload_bytes);
        let payload_bytes = self.publication.payload.len();
        match self.encryption.as_ref().map(|it| &it.source) {
            Some(&EnvelopeSource::Original(_, expected)) if expected != sequence => {
                let rule = format!(
                    "the message repeats number {expected}, which a concurrent publish has taken"
                );
                Err(InvalidInput::new("producer sequence", sequence, rule))
            }
            Some(_) if size_bytes > max_bytes => {
                let overhead_bytes = size_bytes - payload_bytes;
                let rule = format!(
                    "the payload is too large; the limit is {max_bytes} bytes, of which the envelope \
                     and the headers take {overhead_bytes}"
                );
                Err(InvalidInput::new("payload size", payload_bytes, rule))
            }
            None if self.publication.headers.get(Headers::ENVELOPE_KEY).is_some() => {
                let rule = "it marks a private message; set readers, or omit it";
                Err(InvalidInput::new("header key", Headers::ENVELOPE_KEY, rule))
            }
            _ => self.publication.to_message(name, sequence).validate_publish(committee),
        }
    }

    /// What the nodes certify. A private message is encrypted here, since its name and number can
    /// change while it is queued.
    pub(super) fn encode(
        &self,
        firm: &str,
        name: &ProducerName,
        sequence: u64,
    ) -> Cow<'_, Publication> {
        let Some(encryption) = &self.encryption else { return Cow::Borrowed(&self.publication) };
        let Publication { subject, payload, requires, .. } = &self.publication;
        let context =
            Context { firm, producer: name.as_str(), producer_sequence: sequence, subject };
        let envelope = match &encryption.source {
            EnvelopeSource::Session(it, nonce) => {
                it.session.encrypt(nonce, context, payload).into()
            }
            EnvelopeSource::Original(envelope, _) => envelope.clone(),
        };
        Cow::Owned(Publication {
            headers: encryption.headers.clone(),
            requires: requires.clone(),
            ..Publication::new(subject, envelope)
        })
    }

    /// Equal for two drafts if one is a retry of the other, whatever their envelopes are.
    pub(super) fn hash_content(&self, firm: &str, name: &ProducerName) -> Digest {
        let message = Message { producer: "", ..self.publication.to_message(name, 0) };
        let digest = message.compute_fingerprint(firm);
        let Some(readers) = self.list_readers(firm) else { return digest };
        let payload = format!("{digest} {readers:?}");
        // No valid message has an empty subject.
        Message { subject: "", payload: payload.as_bytes(), ..message }.compute_fingerprint(firm)
    }

    fn list_readers<'a>(&'a self, firm: &'a str) -> Option<BTreeSet<&'a str>> {
        Some(self.publication.readers.as_ref()?.iter().map(String::as_str).chain([firm]).collect())
    }

    /// Whether a node may report a conflict for the same content.
    pub(super) fn needs_comparison(&self) -> bool {
        self.encryption.as_ref().is_some_and(|it| matches!(it.source, EnvelopeSource::Session(..)))
    }

    /// If `original` has the same content, takes its bytes, for which a node repeats the receipt. Fails
    /// if only its plaintext could differ, and this client lacks the key.
    pub(super) fn adopt_original(&mut self, original: &DeliveredMessage) -> Result<bool, Error> {
        let readers = original.readers().map(|firms| firms.iter().map(String::as_str).collect());
        let has_equal_fields = readers == self.list_readers(original.firm())
            && original.subject() == self.publication.subject
            && original.requires() == self.publication.requires
            && original.headers().iter().eq(self.publication.headers.iter());
        match original.access() {
            Access::MissingKey if has_equal_fields => {
                Err(Error::Rejected(Access::MissingKey.to_string()))
            }
            Access::Decrypted
                if has_equal_fields && *original.payload() == self.publication.payload =>
            {
                let envelope = original.certified_payload().clone();
                let source = EnvelopeSource::Original(envelope, original.producer_sequence());
                self.encryption =
                    Some(Encryption { headers: original.headers().clone(), source }.into());
                Ok(true)
            }
            _ => Ok(false),
        }
    }
}
