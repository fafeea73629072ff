//! A certificate document that has been verified, with the content that it discloses.

use std::fmt::Display;

use crate::{Committee, DisclosedCertificate, DisclosedContent, MessageCertificate};

/// A certificate does not parse, does not verify or is for another payload.
#[derive(Clone, Debug, thiserror::Error)]
#[error("invalid certificate: {0}")]
pub struct InvalidCertificate(String);

impl InvalidCertificate {
    fn new(cause: impl Display) -> Self {
        Self(cause.to_string())
    }
}

#[derive(PartialEq)]
pub struct VerifiedCertificate {
    document: Box<DisclosedCertificate>,
    content: Option<DisclosedContent>,
}

impl VerifiedCertificate {
    /// Wraps a certificate that a [`Client`](crate::Client) has returned, and so has verified.
    pub fn from_verified(certificate: MessageCertificate) -> Self {
        Self { document: Box::new(certificate.into()), content: None }
    }

    pub fn open(
        document: DisclosedCertificate,
        committee: &Committee,
    ) -> Result<Self, InvalidCertificate> {
        let content = document.open(committee).map_err(InvalidCertificate::new)?;
        Ok(Self { document: document.into(), content })
    }

    /// Parses a document and verifies it offline.
    pub fn from_json(json: &str, committee: &Committee) -> Result<Self, InvalidCertificate> {
        let document = DisclosedCertificate::from_json(json.trim_start_matches('\u{feff}'));
        Self::open(document.map_err(InvalidCertificate::new)?, committee)
    }

    /// The document that [`Self::from_json`] and `rivenhall certificate verify` read.
    pub fn to_json(&self) -> String {
        serde_json::to_string_pretty(&self.document).expect("every key of a document is a string")
    }

    pub fn certificate(&self) -> &MessageCertificate {
        &self.document.certificate
    }

    /// `None` unless the document discloses the payload.
    pub fn content(&self) -> Option<&DisclosedContent> {
        self.content.as_ref()
    }

    /// Checks that `payload` is the disclosed payload or, without a disclosure, the certified one.
    pub fn verify_payload(&self, payload: &[u8]) -> Result<(), InvalidCertificate> {
        match &self.content {
            Some(content) if content.plaintext == payload => Ok(()),
            Some(_) => Err(InvalidCertificate::new("the payload differs from the disclosed one")),
            None => self.certificate().verify_payload(payload).map_err(InvalidCertificate::new),
        }
    }
}
