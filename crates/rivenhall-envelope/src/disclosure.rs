//! A certificate together with its message's payload, for an auditor.

use base64::prelude::{BASE64_STANDARD, Engine};
use rivenhall_protocol::{CertificateError, Committee, MessageCertificate};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};

use crate::{Context, Envelope, EnvelopeError, MessageKey};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DisclosureError {
    #[error(transparent)]
    Certificate(#[from] CertificateError),
    #[error(transparent)]
    Envelope(#[from] EnvelopeError),
    #[error("disclosure.payload_base64 is not Base64")]
    Encoding,
    #[error("expected disclosure.message_key for a private message, and only for one")]
    MessageKey,
}

/// In JSON, a certificate with one more field.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DisclosedCertificate {
    #[serde(flatten)]
    pub certificate: MessageCertificate,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub disclosure: Option<Disclosure>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Disclosure {
    /// The certified bytes: for a private message, its envelope.
    payload_base64: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    message_key: Option<MessageKey>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DisclosedContent {
    pub plaintext: Vec<u8>,
    /// `None` for a public message.
    pub readers: Option<Vec<String>>,
}

impl From<MessageCertificate> for DisclosedCertificate {
    fn from(certificate: MessageCertificate) -> Self {
        Self { certificate, disclosure: None }
    }
}

impl DisclosedCertificate {
    pub fn new(certificate: MessageCertificate, payload: &[u8], key: Option<MessageKey>) -> Self {
        let payload_base64 = BASE64_STANDARD.encode(payload);
        Self { certificate, disclosure: Some(Disclosure { payload_base64, message_key: key }) }
    }

    /// Also reads a plain certificate, whose errors then name their line.
    pub fn from_json(json: &str) -> serde_json::Result<Self> {
        #[derive(Deserialize)]
        struct Fields {
            disclosure: Option<IgnoredAny>,
        }
        match serde_json::from_str(json) {
            Ok(Fields { disclosure: Some(_) }) => serde_json::from_str(json),
            _ => serde_json::from_str::<MessageCertificate>(json).map(Self::from),
        }
    }

    /// Verifies everything against `committee`, and returns the only plaintext that the certified
    /// payload has. `None` without a disclosure.
    pub fn open(&self, committee: &Committee) -> Result<Option<DisclosedContent>, DisclosureError> {
        let Self { certificate, disclosure } = self;
        certificate.verify(committee)?;
        let Some(Disclosure { payload_base64, message_key }) = disclosure else { return Ok(None) };
        let payload =
            BASE64_STANDARD.decode(payload_base64).map_err(|_| DisclosureError::Encoding)?;
        certificate.verify_payload(&payload)?;
        let epoch = certificate.headers.get_envelope_epoch().expect("the certificate is valid");
        let (epoch, key) = match (epoch, message_key) {
            (Some(epoch), Some(key)) => (epoch, key),
            (None, None) => {
                return Ok(Some(DisclosedContent { plaintext: payload, readers: None }));
            }
            _ => return Err(DisclosureError::MessageKey),
        };
        let committee = committee.get_committee(epoch).expect("E3: the certificate is valid");
        let MessageCertificate { firm, producer, producer_sequence, subject, .. } = certificate;
        let envelope = Envelope::parse(&payload)?;
        let readers = Some(envelope.header.verify_readers(firm, committee)?.into_firms());
        let context = Context { firm, producer, producer_sequence: *producer_sequence, subject };
        Ok(Some(DisclosedContent { plaintext: envelope.decrypt(key, context)?, readers }))
    }
}
