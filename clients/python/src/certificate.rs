//! A verified message certificate.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::path::PathBuf;

use pyo3::prelude::*;
use pyo3::pybacked::PyBackedBytes;
use rivenhall_api::CommitteeFile;
use rivenhall_client::{
    Committee, DisclosedCertificate, DisclosedContent, Error, MessageCertificate,
};

use crate::error::{convert_error, exceptions};
use crate::ids::{MessageId, Requirement};

/// The proof that a quorum certified one message. Every instance has been verified.
#[pyclass(frozen, eq, module = "rivenhall")]
#[derive(PartialEq)]
pub(crate) struct Certificate {
    document: Box<DisclosedCertificate>,
    content: Option<DisclosedContent>,
}

impl From<MessageCertificate> for Certificate {
    fn from(verified: MessageCertificate) -> Self {
        Self { document: Box::new(verified.into()), content: None }
    }
}

impl Certificate {
    pub(crate) fn open(document: DisclosedCertificate, committee: &Committee) -> PyResult<Self> {
        let content = document.open(committee).map_err(to_exception)?;
        Ok(Self { document: document.into(), content })
    }
}

#[pymethods]
impl Certificate {
    /// Parses a certificate and verifies it offline, against the committee file at `committee`.
    #[staticmethod]
    fn from_json(py: Python<'_>, json: &str, committee: PathBuf) -> PyResult<Self> {
        py.detach(|| {
            let (_, committee) = CommitteeFile::load_with_committee(committee)
                .map_err(|error| convert_error(Error::Profile(error.into())))?;
            let document = DisclosedCertificate::from_json(json.trim_start_matches('\u{feff}'));
            Self::open(document.map_err(to_exception)?, &committee)
        })
    }

    /// The document that `from_json` and `rivenhall certificate verify` read.
    fn to_json(&self) -> PyResult<String> {
        serde_json::to_string_pretty(&self.document).map_err(to_exception)
    }

    /// Raises `InvalidCertificateError` unless `payload` is the certified or the disclosed payload.
    fn verify_payload(&self, payload: PyBackedBytes) -> PyResult<()> {
        match &self.content {
            Some(content) if content.plaintext == *payload => Ok(()),
            Some(_) => Err(to_exception("the payload differs from the disclosed one")),
            None => self.document.certificate.verify_payload(&payload).map_err(to_exception),
        }
    }

    /// The verified plaintext, if it is disclosed.
    #[getter]
    fn payload(&self) -> Option<&[u8]> {
        self.content.as_ref().map(|content| &content.plaintext[..])
    }

    /// Those of a disclosed private message.
    #[getter]
    fn readers(&self) -> Option<Vec<String>> {
        self.content.as_ref()?.readers.clone()
    }

    #[getter]
    fn id(&self) -> MessageId {
        MessageId(self.document.certificate.id)
    }

    #[getter]
    fn firm(&self) -> &str {
        &self.document.certificate.firm
    }

    #[getter]
    fn producer(&self) -> &str {
        &self.document.certificate.producer
    }

    #[getter]
    fn producer_sequence(&self) -> u64 {
        self.document.certificate.producer_sequence
    }

    #[getter]
    fn subject(&self) -> &str {
        &self.document.certificate.subject
    }

    #[getter]
    fn requires(&self) -> Vec<Requirement> {
        Requirement::wrap_all(&self.document.certificate.requires)
    }

    #[getter]
    fn headers(&self) -> BTreeMap<&str, &str> {
        self.document.certificate.headers.iter().collect()
    }

    #[getter]
    fn fingerprint(&self) -> String {
        self.document.certificate.fingerprint.to_string()
    }

    fn __repr__(&self) -> String {
        format!("<Certificate {}>", self.document.certificate.id)
    }
}

fn to_exception(cause: impl Display) -> PyErr {
    exceptions::InvalidCertificateError::new_err(format!("invalid certificate: {cause}"))
}
