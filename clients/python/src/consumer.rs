//! A named consumer, and its status on one node.

use std::sync::Arc;
use std::time::Duration;

use pyo3::prelude::*;
use rivenhall_client::{self as client, ConsumerName};

use crate::client::Client;
use crate::cursor::Cursor;
use crate::error::convert_error;
use crate::ids::TextOr;
use crate::operation::Operation;

#[pyclass(frozen, module = "rivenhall._native")]
pub(crate) struct Consumer {
    inner: Arc<client::Consumer>,
    client: Client,
    timeout: Duration,
}

impl Consumer {
    pub(crate) async fn open(
        client: Client,
        name: ConsumerName,
        timeout: Duration,
    ) -> PyResult<Self> {
        let inner = client.inner.open_consumer(name, timeout).await.map_err(convert_error)?;
        Ok(Self { inner: inner.into(), client, timeout })
    }
}

impl Drop for Consumer {
    fn drop(&mut self) {
        self.client.runtime.leak_if_inherited(&self.inner);
    }
}

#[pymethods]
impl Consumer {
    #[getter]
    fn cursor(&self) -> Cursor {
        self.client.wrap_cursor(self.inner.get_cursor())
    }

    fn commit(&self, cursor: TextOr<Bound<'_, Cursor>>) -> PyResult<()> {
        let cursor = cursor.to_cursor(self.client.inner.committee())?;
        let _guard = self.client.runtime.enter()?;
        self.inner.commit(&cursor).map_err(convert_error)
    }

    fn flush(&self) -> Operation {
        let (consumer, timeout) = (self.inner.clone(), self.timeout);
        Operation::new(self.client.runtime, async move {
            consumer.flush(timeout).await.map_err(convert_error)
        })
    }
}

/// A named consumer as one node sees it.
#[pyclass(frozen, get_all, module = "rivenhall")]
pub(crate) struct ConsumerStatus {
    name: String,
    cursor: Cursor,
    /// How many messages the node has delivered that `cursor` does not cover.
    lag_message_count: u64,
    /// Whether the consumer holds the node's oldest unreleased message.
    blocking: bool,
    /// Whether an operator has given up on the consumer.
    abandoned: bool,
    /// No client has committed under this name, which may be misspelled.
    never_connected: bool,
    /// If false, a `lag_message_count` of 0 does not mean that the consumer has every message.
    node_current: bool,
}

impl ConsumerStatus {
    pub(crate) fn decode(status: client::ConsumerStatus, client: &Client) -> PyResult<Self> {
        Ok(Self {
            name: status.name,
            cursor: client.decode_cursor(&status.cursor)?,
            lag_message_count: status.lag_message_count,
            blocking: status.blocking,
            abandoned: status.abandoned,
            never_connected: status.never_connected,
            node_current: status.node_current,
        })
    }
}

#[pymethods]
impl ConsumerStatus {
    fn __repr__(&self) -> String {
        format!("<ConsumerStatus {} lag_message_count={}>", self.name, self.lag_message_count)
    }
}
