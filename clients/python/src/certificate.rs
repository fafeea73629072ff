//! A verified message certificate.

use std::collections::BTreeMap;
use std::path::PathBuf;

use pyo3::prelude::*;
use pyo3::pybacked::PyBackedBytes;
use rivenhall_api::CommitteeFile;
use rivenhall_client::{
    Committee, DisclosedCertificate, Error, InvalidCertificate, MessageCertificate,
    VerifiedCertificate,
};

use crate::error::{convert_error, exceptions};
use crate::ids::{MessageId, Requirement};

/// The proof that a quorum certified one message. Every instance has been verified.
#[pyclass(frozen, eq, module = "rivenhall")]
#[derive(PartialEq)]
pub(crate) struct Certificate(VerifiedCertificate);

impl From<MessageCertificate> for Certificate {
    fn from(verified: MessageCertificate) -> Self {
        Self(VerifiedCertificate::from_verified(verified))
    }
}

impl Certificate {
    pub(crate) fn open(document: DisclosedCertificate, committee: &Committee) -> PyResult<Self> {
        VerifiedCertificate::open(document, committee).map(Self).map_err(to_exception)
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
            VerifiedCertificate::from_json(json, &committee).map(Self).map_err(to_exception)
        })
    }

    /// The document that `from_json` and `rivenhall certificate verify` read.
    fn to_json(&self) -> String {
        self.0.to_json()
    }

    /// Raises `InvalidCertificateError` unless `payload` is the certified or the disclosed payload.
    fn verify_payload(&self, payload: PyBackedBytes) -> PyResult<()> {
        self.0.verify_payload(&payload).map_err(to_exception)
    }

    /// The verified plaintext, if it is disclosed.
    #[getter]
    fn payload(&self) -> Option<&[u8]> {
        self.0.content().map(|content| &content.plaintext[..])
    }

    /// Those of a disclosed private message.
    #[getter]
    fn readers(&self) -> Option<Vec<String>> {
        self.0.content()?.readers.clone()
    }

    #[getter]
    fn id(&self) -> MessageId {
        MessageId(self.0.certificate().id)
    }

    #[getter]
    fn firm(&self) -> &str {
        &self.0.certificate().firm
    }

    #[getter]
    fn producer(&self) -> &str {
        &self.0.certificate().producer
    }

    #[getter]
    fn producer_sequence(&self) -> u64 {
        self.0.certificate().producer_sequence
    }

    #[getter]
    fn subject(&self) -> &str {
        &self.0.certificate().subject
    }

    #[getter]
    fn requires(&self) -> Vec<Requirement> {
        Requirement::wrap_all(&self.0.certificate().requires)
    }

    #[getter]
    fn headers(&self) -> BTreeMap<&str, &str> {
        self.0.certificate().headers.iter().collect()
    }

    #[getter]
    fn fingerprint(&self) -> String {
        self.0.certificate().fingerprint.to_string()
    }

    fn __repr__(&self) -> String {
        format!("<Certificate {}>", self.0.certificate().id)
    }
}

fn to_exception(error: InvalidCertificate) -> PyErr {
    exceptions::InvalidCertificateError::new_err(error.to_string())
}
