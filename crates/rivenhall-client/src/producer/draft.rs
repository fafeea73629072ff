//! A queued message, and the bytes that a node gets for it under a given name and number.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use rivenhall_envelope::{Context, Nonce};
use rivenhall_protocol::{Committee, Digest, Headers, InvalidInput, Message, ProducerName};

use crate::privacy::SenderSession;
use crate::{Access, DeliveredMessage, Publication};

#[derive(Clone)]
pub(super) struct Draft {
    pub(super) publication: Publication,
    encryption: Option<Box<Encryption>>,
}

#[derive(Clone)]
struct Encryption {
    session: Arc<SenderSession>,
    /// Fixed, so that each attempt sends the same envelope.
    nonce: Nonce,
    /// With the one that marks a private message.
    headers: Headers,
    /// The envelope with which an earlier attempt has used the number for this same content.
    original: Option<Bytes>,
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
        let encryption = Encryption { session, nonce: rand::random(), headers, original: None };
        self.encryption = Some(encryption.into());
        Ok(())
    }

    /// The size that `max_payload_bytes` limits.
    pub(super) fn count_limited_bytes(&self) -> usize {
        let Publication { payload, headers, .. } = &self.publication;
        let get_overhead =
            |it: &Encryption| it.headers.size_bytes() + it.session.session.get_overhead_bytes();
        payload.len() + self.encryption.as_deref().map_or(headers.size_bytes(), get_overhead)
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
        match self.encryption {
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
        let encrypt =
            || encryption.session.session.encrypt(&encryption.nonce, context, payload).into();
        Cow::Owned(Publication {
            headers: encryption.headers.clone(),
            requires: requires.clone(),
            ..Publication::new(subject, encryption.original.clone().unwrap_or_else(encrypt))
        })
    }

    /// Equal for two drafts if one is a retry of the other, whatever their envelopes are.
    pub(super) fn hash_content(&self, firm: &str, name: &ProducerName) -> Digest {
        let message = Message { producer: "", ..self.publication.to_message(name, 0) };
        let digest = message.compute_fingerprint(firm);
        let Some(readers) = &self.publication.readers else { return digest };
        let readers = BTreeSet::from_iter(readers.iter().map(String::as_str).chain([firm]));
        let payload = format!("{digest} {readers:?}");
        // No valid message has an empty subject.
        Message { subject: "", payload: payload.as_bytes(), ..message }.compute_fingerprint(firm)
    }

    /// Whether a node may report a conflict for the same content.
    pub(super) fn needs_comparison(&self) -> bool {
        self.encryption.as_ref().is_some_and(|it| it.original.is_none())
    }

    /// If `original` has the same content, takes its bytes, for which a node repeats the receipt.
    pub(super) fn adopt_original(&mut self, original: &DeliveredMessage) -> bool {
        let Self { publication, encryption: Some(encryption) } = self else { return false };
        let is_equal = *original.access() == Access::Decrypted
            && original.readers() == Some(&encryption.session.readers)
            && *original.payload() == publication.payload
            && original.subject() == publication.subject
            && original.requires() == publication.requires
            && original.headers().iter().eq(publication.headers.iter());
        if is_equal {
            encryption.headers = original.headers().clone();
            encryption.original = Some(original.certified_payload().clone());
        }
        is_equal
    }
}
