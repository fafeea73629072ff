//! A verified message certificate.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::path::PathBuf;

use pyo3::prelude::*;
use pyo3::pybacked::PyBackedBytes;
use rivenhall_api::CommitteeFile;
use rivenhall_client::{Error, MessageCertificate};

use crate::error::{convert_error, exceptions};
use crate::ids::{MessageId, Requirement};

/// The proof that a quorum certified one message. Every instance has been verified.
#[pyclass(frozen, eq, module = "rivenhall")]
#[derive(PartialEq)]
pub(crate) struct Certificate(pub(crate) Box<MessageCertificate>);

#[pymethods]
impl Certificate {
    /// Parses a certificate and verifies it offline, against the committee file at `committee`.
    #[staticmethod]
    fn from_json(py: Python<'_>, json: &str, committee: PathBuf) -> PyResult<Self> {
        py.detach(|| {
            let (_, committee) = CommitteeFile::load_with_committee(committee)
                .map_err(|error| convert_error(Error::Profile(error.into())))?;
            let certificate: Box<MessageCertificate> =
                serde_json::from_str(json.trim_start_matches('\u{feff}')).map_err(to_exception)?;
            certificate.verify(&committee).map_err(to_exception)?;
            Ok(Self(certificate))
        })
    }

    /// The document that `from_json` and `rivenhall certificate verify` read.
    fn to_json(&self) -> PyResult<String> {
        serde_json::to_string_pretty(&self.0).map_err(to_exception)
    }

    /// Raises `InvalidCertificateError` unless `payload` is the certified payload.
    fn verify_payload(&self, payload: PyBackedBytes) -> PyResult<()> {
        self.0.verify_payload(&payload).map_err(to_exception)
    }

    #[getter]
    fn id(&self) -> MessageId {
        MessageId(self.0.id)
    }

    #[getter]
    fn firm(&self) -> &str {
        &self.0.firm
    }

    #[getter]
    fn producer(&self) -> &str {
        &self.0.producer
    }

    #[getter]
    fn producer_sequence(&self) -> u64 {
        self.0.producer_sequence
    }

    #[getter]
    fn subject(&self) -> &str {
        &self.0.subject
    }

    #[getter]
    fn requires(&self) -> Vec<Requirement> {
        Requirement::wrap_all(&self.0.requires)
    }

    #[getter]
    fn headers(&self) -> BTreeMap<&str, &str> {
        self.0.headers.iter().collect()
    }

    #[getter]
    fn fingerprint(&self) -> String {
        self.0.fingerprint.to_string()
    }

    fn __repr__(&self) -> String {
        format!("<Certificate {}>", self.0.id)
    }
}

fn to_exception(cause: impl Display) -> PyErr {
    exceptions::InvalidCertificateError::new_err(format!("invalid certificate: {cause}"))
}
