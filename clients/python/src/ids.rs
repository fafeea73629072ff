//! `MessageId` and `Requirement`, and the arguments that take either one or its text form.

use std::str::FromStr;

use pyo3::prelude::*;
use pyo3::pybacked::PyBackedStr;
use rivenhall_client::{self as client, InvalidInput, NodeId, Sequence};

use crate::error::convert_error;

/// An argument that is a `str` or an instance of `T`.
#[derive(FromPyObject)]
pub(crate) enum TextOr<T> {
    #[pyo3(annotation = "str")]
    Text(PyBackedStr),
    #[pyo3(annotation = "rivenhall object")]
    Object(T),
}

pub(crate) fn parse_text<T: FromStr<Err = InvalidInput>>(text: &str) -> PyResult<T> {
    text.parse().map_err(convert_error)
}

#[derive(FromPyObject)]
pub(crate) enum MessageKey<'py> {
    #[pyo3(annotation = "str")]
    Text(PyBackedStr),
    MessageId(Bound<'py, MessageId>),
    Requirement(Bound<'py, Requirement>),
}

impl MessageKey<'_> {
    pub(crate) fn to_key(&self) -> PyResult<client::MessageKey> {
        match self {
            Self::Text(text) => parse_text(text),
            Self::MessageId(id) => Ok(id.get().0.into()),
            Self::Requirement(name) => Ok(name.get().0.clone().into()),
        }
    }
}

/// Identifies one copy of a message on every node. `str()` gives `SENDER:SEQUENCE`.
#[pyclass(frozen, eq, hash, module = "rivenhall")]
#[derive(PartialEq, Hash)]
pub(crate) struct MessageId(pub(crate) client::MessageId);

#[pymethods]
impl MessageId {
    #[new]
    fn new(sender: u16, sequence: u64) -> Self {
        Self(client::MessageId { sender: NodeId(sender), sequence: Sequence(sequence) })
    }

    #[staticmethod]
    fn parse(text: &str) -> PyResult<Self> {
        parse_text(text).map(Self)
    }

    #[getter]
    fn sender(&self) -> u16 {
        self.0.sender.0
    }

    #[getter]
    fn sequence(&self) -> u64 {
        self.0.sequence.0
    }

    fn __getnewargs__(&self) -> (u16, u64) {
        (self.sender(), self.sequence())
    }

    fn __str__(&self) -> String {
        self.0.to_string()
    }

    fn __repr__(&self) -> String {
        format!("MessageId{:?}", self.__getnewargs__())
    }
}

impl TextOr<Bound<'_, MessageId>> {
    pub(crate) fn to_message_id(&self) -> PyResult<client::MessageId> {
        match self {
            Self::Text(text) => parse_text(text),
            Self::Object(id) => Ok(id.get().0),
        }
    }
}

/// A named producer's message that every node delivers first. `str()` gives `FIRM/PRODUCER/N`.
#[pyclass(frozen, eq, hash, module = "rivenhall")]
#[derive(PartialEq, Hash)]
pub(crate) struct Requirement(client::Requirement);

impl Requirement {
    pub(crate) fn wrap_all(requires: &[client::Requirement]) -> Vec<Self> {
        requires.iter().cloned().map(Self).collect()
    }
}

#[pymethods]
impl Requirement {
    #[new]
    fn new(firm: String, producer: &str, producer_sequence: u64) -> PyResult<Self> {
        Ok(Self(client::Requirement { firm, producer: parse_text(producer)?, producer_sequence }))
    }

    #[staticmethod]
    fn parse(text: &str) -> PyResult<Self> {
        parse_text(text).map(Self)
    }

    #[getter]
    fn firm(&self) -> &str {
        &self.0.firm
    }

    #[getter]
    fn producer(&self) -> &str {
        self.0.producer.as_str()
    }

    #[getter]
    fn producer_sequence(&self) -> u64 {
        self.0.producer_sequence
    }

    fn __getnewargs__(&self) -> (&str, &str, u64) {
        (self.firm(), self.producer(), self.producer_sequence())
    }

    fn __str__(&self) -> String {
        self.0.to_string()
    }

    fn __repr__(&self) -> String {
        format!("Requirement{:?}", self.__getnewargs__())
    }
}

impl TextOr<Bound<'_, Requirement>> {
    pub(crate) fn to_requirement(&self) -> PyResult<client::Requirement> {
        match self {
            Self::Text(text) => parse_text(text),
            Self::Object(requirement) => Ok(requirement.get().0.clone()),
        }
    }
}
