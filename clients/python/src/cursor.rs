//! An immutable cursor that knows its committee, and so its token.

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use pyo3::basic::CompareOp;
use pyo3::prelude::*;
use rivenhall_client::{self as client, Committee};

use crate::error::convert_error;
use crate::ids::{MessageId, TextOr};

/// A position that is valid on every node. `str()` gives the token to store.
///
/// Cursors compare like sets of messages: `a >= b` if `a` covers all that `b` covers, and `a | b`
/// covers both. Two cursors can be concurrent, so `not a >= b` does not imply `a < b`.
#[pyclass(frozen, module = "rivenhall")]
#[derive(Clone)]
pub(crate) struct Cursor {
    inner: client::Cursor,
    committee: Arc<Committee>,
}

impl Cursor {
    pub(crate) fn new(inner: client::Cursor, committee: &Arc<Committee>) -> Self {
        Self { inner, committee: committee.clone() }
    }

    /// A cursor of another committee would silently skip messages.
    pub(crate) fn get_checked(&self, committee: &Committee) -> PyResult<&client::Cursor> {
        if self.committee.genesis_digest() != committee.genesis_digest() {
            let rule = "it belongs to another committee";
            return Err(convert_error(client::InvalidInput::new("cursor", self.__str__(), rule)));
        }
        Ok(&self.inner)
    }
}

#[pymethods]
impl Cursor {
    /// The last covered message of each sender that has one.
    #[getter]
    fn entries(&self) -> Vec<MessageId> {
        self.inner.entries().map(MessageId).collect()
    }

    fn covers(&self, id: TextOr<Bound<'_, MessageId>>) -> PyResult<bool> {
        Ok(self.inner.covers(id.to_message_id()?))
    }

    /// Returns the cursor that covers what either one covers.
    fn merge(&self, other: &Self) -> PyResult<Self> {
        let mut merged = self.clone();
        merged.inner.merge(other.get_checked(&self.committee)?);
        Ok(merged)
    }

    /// How many of the messages that `other` covers this cursor does not.
    fn count_uncovered(&self, other: &Self) -> PyResult<u64> {
        Ok(self.inner.count_uncovered(other.get_checked(&self.committee)?))
    }

    fn __or__(&self, other: &Self) -> PyResult<Self> {
        self.merge(other)
    }

    fn __richcmp__(&self, other: &Self, operator: CompareOp) -> bool {
        let other = other.get_checked(&self.committee).ok();
        match other.and_then(|other| self.inner.partial_cmp(other)) {
            Some(ordering) => operator.matches(ordering),
            None => matches!(operator, CompareOp::Ne),
        }
    }

    fn __hash__(&self) -> u64 {
        let mut hasher = std::hash::DefaultHasher::new();
        self.inner.hash(&mut hasher);
        hasher.finish()
    }

    fn __str__(&self) -> String {
        self.inner.to_token(&self.committee)
    }

    fn __repr__(&self) -> String {
        format!("<Cursor{}>", String::from_iter(self.inner.entries().map(|id| format!(" {id}"))))
    }
}

impl TextOr<Bound<'_, Cursor>> {
    pub(crate) fn to_cursor(&self, committee: &Committee) -> PyResult<client::Cursor> {
        match self {
            Self::Text(token) => {
                client::Cursor::from_token(token, committee).map_err(convert_error)
            }
            Self::Object(cursor) => cursor.get().get_checked(committee).cloned(),
        }
    }
}
