//! A producer, and the outcomes of its messages.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use futures::FutureExt;
use futures::future::Shared;
use pyo3::prelude::*;
use pyo3::pybacked::PyBackedBytes;
use pyo3::types::PyMapping;
use rivenhall_client::{
    self as client, Bytes, Certified, Committee, Headers, Outcome, PendingOutcome, ProducerOptions,
    Publication,
};

use crate::certificate::Certificate;
use crate::client::Client;
use crate::cursor::Cursor;
use crate::error::exceptions::{ProducerStoppedError, RefusedError, UnknownOutcomeError};
use crate::error::{convert_error, describe_failure};
use crate::ids::{MessageId, Requirement, TextOr};
use crate::operation::Operation;
use crate::runtime::Runtime;

#[pyclass(frozen, module = "rivenhall._native")]
pub(crate) struct Producer {
    inner: Arc<client::Producer>,
    committee: Arc<Committee>,
    publish_count: Arc<AtomicU64>,
    runtime: Runtime,
}

/// An entry of `after`.
#[derive(FromPyObject)]
enum Dependency<'py> {
    MessageId(TextOr<Bound<'py, MessageId>>),
    Cursor(Bound<'py, Cursor>),
}

impl Producer {
    pub(crate) fn start(client: &Client, options: ProducerOptions) -> PyResult<Self> {
        let (committee, runtime) = (client.inner.committee().clone(), client.runtime);
        let _guard = runtime.enter()?;
        let inner = client.inner.create_producer(options).map_err(convert_error)?;
        Ok(Self { inner: inner.into(), committee, publish_count: Arc::default(), runtime })
    }

    fn get_inner(&self) -> PyResult<&client::Producer> {
        self.runtime.enter().map(|_| &*self.inner)
    }
}

impl Drop for Producer {
    fn drop(&mut self) {
        self.runtime.leak_if_inherited(&self.inner);
    }
}

#[pymethods]
impl Producer {
    fn publish(
        &self,
        subject: String,
        payload: PyBackedBytes,
        requires: Vec<TextOr<Bound<'_, Requirement>>>,
        after: Vec<Dependency<'_>>,
        readers: Option<Vec<String>>,
        headers: Option<Bound<'_, PyMapping>>,
    ) -> PyResult<Operation> {
        // Copied: a runtime thread that drops a Python object takes a lock that a fork would inherit.
        let mut publication = Publication::new(subject, Bytes::copy_from_slice(&payload));
        if let Some(headers) = headers {
            let pairs: Vec<(String, String)> = headers.items()?.extract()?;
            publication.headers = Headers::from_pairs(pairs).map_err(convert_error)?;
        }
        publication.readers = readers;
        for requirement in requires {
            publication.requires.push(requirement.to_requirement()?);
        }
        for dependency in after {
            publication = match dependency {
                Dependency::MessageId(id) => publication.with_after(id.to_message_id()?),
                Dependency::Cursor(cursor) => {
                    publication.with_after_cursor(cursor.get().get_checked(&self.committee)?)
                }
            };
        }
        let (producer, runtime) = (self.inner.clone(), self.runtime);
        let publish_count = self.publish_count.clone();
        Ok(Operation::new_restartable(runtime, move || {
            let (producer, publish_count) = (producer.clone(), publish_count.clone());
            let publication = publication.clone();
            async move {
                let outcome = producer.publish(publication).await;
                Ok(PendingReceipt::new(outcome, &publish_count, runtime))
            }
        }))
    }

    /// Like `publish` without its options, unless that would wait. It spares the operation's allocations.
    fn try_publish(
        &self,
        subject: String,
        payload: PyBackedBytes,
    ) -> PyResult<Option<PendingReceipt>> {
        let _guard = self.runtime.enter()?;
        let publication = Publication::new(subject, Bytes::copy_from_slice(&payload));
        let outcome = self.inner.publish(publication).now_or_never();
        Ok(outcome.map(|it| PendingReceipt::new(it, &self.publish_count, self.runtime)))
    }

    fn flush(&self) -> Operation {
        let producer = self.inner.clone();
        Operation::new_restartable(self.runtime, move || {
            let producer = producer.clone();
            async move {
                producer.flush().await;
                match producer.get_stop_failure() {
                    Some(failure) => Err(ProducerStoppedError::new_err(describe_failure(&failure))),
                    None => Ok(()),
                }
            }
        })
    }

    fn resume(&self) -> Operation {
        let producer = self.inner.clone();
        Operation::new_restartable(self.runtime, move || {
            let producer = producer.clone();
            async move { Ok(producer.resume().await) }
        })
    }

    #[getter]
    fn publish_count(&self) -> u64 {
        self.publish_count.load(Ordering::Relaxed)
    }

    #[getter]
    fn name(&self) -> PyResult<String> {
        Ok(self.get_inner()?.name().to_string())
    }

    #[getter]
    fn is_stopped(&self) -> PyResult<bool> {
        Ok(self.get_inner()?.is_stopped())
    }

    #[getter]
    fn counters(&self) -> PyResult<ProducerCounters> {
        Ok(ProducerCounters(self.get_inner()?.get_counters()))
    }
}

#[pyclass(frozen, module = "rivenhall._native")]
pub(crate) struct PendingReceipt {
    #[pyo3(get)]
    producer_sequence: Option<u64>,
    /// Shared, so that the outcome outlives a cancelled wait and can be read repeatedly.
    outcome: Shared<PendingOutcome>,
    runtime: Runtime,
}

impl PendingReceipt {
    fn new(outcome: PendingOutcome, publish_count: &AtomicU64, runtime: Runtime) -> Self {
        publish_count.fetch_add(1, Ordering::Relaxed);
        Self { producer_sequence: outcome.producer_sequence(), outcome: outcome.shared(), runtime }
    }
}

fn convert_outcome(outcome: Outcome) -> PyResult<Receipt> {
    match outcome {
        Outcome::Certified(certified) => Ok(Receipt(certified)),
        Outcome::Refused(failure) => Err(RefusedError::new_err(describe_failure(&failure))),
        Outcome::Unknown(failure) => Err(UnknownOutcomeError::new_err(describe_failure(&failure))),
    }
}

#[pymethods]
impl PendingReceipt {
    fn get_receipt(&self) -> Operation {
        Operation::new(self.runtime, self.outcome.clone().map(convert_outcome))
    }

    /// The result of `get_receipt`, if `is_done` or a wait has already seen it.
    fn peek_receipt(&self) -> PyResult<Option<Receipt>> {
        self.outcome.peek().cloned().map(convert_outcome).transpose()
    }

    #[getter]
    fn is_done(&self) -> bool {
        self.outcome.clone().now_or_never().is_some()
    }
}

/// States that a quorum has stored the message, so that every honest node delivers it.
#[pyclass(frozen, module = "rivenhall")]
pub(crate) struct Receipt(Certified);

#[pymethods]
impl Receipt {
    #[getter]
    fn id(&self) -> MessageId {
        MessageId(self.0.receipt.id)
    }

    #[getter]
    fn producer_sequence(&self) -> u64 {
        self.0.receipt.producer_sequence
    }

    /// Equals `Message.fingerprint` at every subscriber.
    #[getter]
    fn fingerprint(&self) -> String {
        self.0.receipt.fingerprint.to_string()
    }

    /// Whether an earlier attempt had already published the message.
    #[getter]
    fn duplicate(&self) -> bool {
        self.0.receipt.duplicate
    }

    /// `None` unless the producer has `request_certificates`.
    #[getter]
    fn certificate(&self) -> Option<Certificate> {
        self.0.certificate.as_deref().cloned().map(Certificate::from)
    }

    fn __repr__(&self) -> String {
        let client::Receipt { id, producer_sequence, duplicate, .. } = self.0.receipt;
        let suffix = if duplicate { " duplicate" } else { "" };
        format!("<Receipt {id} producer_sequence={producer_sequence}{suffix}>")
    }
}

/// Totals since the producer was created.
#[pyclass(frozen, module = "rivenhall")]
pub(crate) struct ProducerCounters(client::ProducerCounters);

#[pymethods]
impl ProducerCounters {
    #[getter]
    fn certified_count(&self) -> u64 {
        self.0.certified_count
    }

    #[getter]
    fn refused_count(&self) -> u64 {
        self.0.refused_count
    }

    #[getter]
    fn unknown_count(&self) -> u64 {
        self.0.unknown_count
    }

    /// Transmissions of a message after its first.
    #[getter]
    fn retry_count(&self) -> u64 {
        self.0.retry_count
    }

    #[getter]
    fn temporary_refusal_count(&self) -> u64 {
        self.0.temporary_refusal_count
    }

    #[getter]
    fn failover_count(&self) -> u64 {
        self.0.failover_count
    }

    fn __repr__(&self) -> String {
        format!("<{:?}>", self.0)
    }
}
