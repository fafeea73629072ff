//! The entry point: parses options, creates the other classes and makes look-ups.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use pyo3::prelude::*;
use rivenhall_api::{decode_cursor, proto};
use rivenhall_client::{self as client, NodeId, NodeTime, ProducerOptions, SubscribeOptions};

use crate::certificate::Certificate;
use crate::consumer::{Consumer, ConsumerStatus};
use crate::cursor::Cursor;
use crate::error::convert_error;
use crate::ids::{MessageKey, TextOr, parse_text};
use crate::operation::{Operation, parse_seconds};
use crate::producer::Producer;
use crate::runtime::Runtime;
use crate::subscriber::{Message, Subscriber};

#[pyclass(frozen, module = "rivenhall._native")]
#[derive(Clone)]
pub(crate) struct Client {
    pub(crate) inner: client::Client,
    pub(crate) runtime: Runtime,
}

impl Client {
    pub(crate) fn wrap_cursor(&self, cursor: client::Cursor) -> Cursor {
        Cursor::new(cursor, self.inner.committee())
    }

    pub(crate) fn decode_cursor(&self, ids: &[proto::MessageId]) -> PyResult<Cursor> {
        Ok(self.wrap_cursor(decode_cursor(ids).map_err(convert_error)?))
    }
}

impl Drop for Client {
    fn drop(&mut self) {
        self.runtime.leak_if_inherited(&self.inner);
    }
}

#[pymethods]
#[expect(clippy::too_many_arguments, reason = "they are keyword arguments")]
impl Client {
    #[staticmethod]
    fn connect(profile: PathBuf) -> PyResult<Operation> {
        let runtime = Runtime::get_or_start()?;
        Ok(Operation::spawn(runtime, async move {
            let inner = client::Client::connect(profile).await.map_err(convert_error)?;
            Ok(Self { inner, runtime })
        }))
    }

    #[getter]
    fn firm(&self) -> &str {
        self.inner.firm()
    }

    #[getter]
    fn firms(&self) -> BTreeSet<&str> {
        let committee = self.inner.committee();
        committee.node_ids().map(|node| committee.firm_name(node)).collect()
    }

    #[getter]
    fn node_ids(&self) -> Vec<u16> {
        self.inner.node_ids().into_iter().map(|node| node.0).collect()
    }

    #[getter]
    fn firm_node_ids(&self) -> Vec<u16> {
        let nodes = self.inner.committee().get_firm_nodes(self.inner.firm());
        nodes.iter().map(|node| node.0).collect()
    }

    #[getter]
    fn observed_cursor(&self) -> PyResult<Cursor> {
        self.runtime.enter().map(|_| self.wrap_cursor(self.inner.get_observed_cursor()))
    }

    fn parse_cursor(&self, token: TextOr<Bound<'_, Cursor>>) -> PyResult<Cursor> {
        Ok(self.wrap_cursor(token.to_cursor(self.inner.committee())?))
    }

    #[pyo3(signature = (
        name, *, first_sequence=None, timeout=None, dependency_timeout=None, failover_timeout=None,
        window_bytes=None, attach_observed=None, request_certificates=None, preferred_node=None,
    ))]
    fn create_producer(
        &self,
        name: Option<&str>,
        first_sequence: Option<u64>,
        timeout: Option<f64>,
        dependency_timeout: Option<f64>,
        failover_timeout: Option<f64>,
        window_bytes: Option<usize>,
        attach_observed: Option<bool>,
        request_certificates: Option<bool>,
        preferred_node: Option<u16>,
    ) -> PyResult<Producer> {
        let default = ProducerOptions::default();
        let options = ProducerOptions {
            name: name.map(parse_text).transpose()?,
            first_sequence: first_sequence.unwrap_or(default.first_sequence),
            timeout: parse_seconds("timeout", timeout, default.timeout)?,
            dependency_timeout: parse_seconds(
                "dependency_timeout",
                dependency_timeout,
                default.dependency_timeout,
            )?,
            failover_timeout: parse_seconds(
                "failover_timeout",
                failover_timeout,
                default.failover_timeout,
            )?,
            window_bytes: window_bytes.unwrap_or(default.window_bytes),
            attach_observed: attach_observed.unwrap_or(default.attach_observed),
            request_certificates: request_certificates.unwrap_or(default.request_certificates),
            preferred_node: preferred_node.map(NodeId),
        };
        Producer::start(self, options)
    }

    #[pyo3(signature = (
        cursor, *, until=None, idle_timeout=None, subjects=None, from_earliest=None,
        request_fingerprints=None, timeout=None, failover_timeout=None, preferred_node=None,
    ))]
    fn subscribe(
        &self,
        cursor: Option<TextOr<Bound<'_, Cursor>>>,
        until: Option<TextOr<Bound<'_, Cursor>>>,
        idle_timeout: Option<f64>,
        subjects: Option<Vec<String>>,
        from_earliest: Option<bool>,
        request_fingerprints: Option<bool>,
        timeout: Option<f64>,
        failover_timeout: Option<f64>,
        preferred_node: Option<u16>,
    ) -> PyResult<Subscriber> {
        let default = SubscribeOptions::default();
        let [cursor, until] =
            [cursor, until].map(|it| it.map(|cursor| cursor.to_cursor(self.inner.committee())));
        let subjects = subjects.iter().flatten().map(|pattern| parse_text(pattern));
        let options = SubscribeOptions {
            cursor: cursor.transpose()?.unwrap_or_default(),
            until: until.transpose()?,
            idle_timeout: idle_timeout
                .map(|it| parse_seconds("idle_timeout", Some(it), default.timeout))
                .transpose()?,
            subjects: subjects.collect::<PyResult<_>>()?,
            from_earliest: from_earliest.unwrap_or(default.from_earliest),
            request_fingerprints: request_fingerprints.unwrap_or(default.request_fingerprints),
            timeout: parse_seconds("timeout", timeout, default.timeout)?,
            failover_timeout: parse_seconds(
                "failover_timeout",
                failover_timeout,
                default.failover_timeout,
            )?,
            preferred_node: preferred_node.map(NodeId),
        };
        Subscriber::start(self, options)
    }

    fn open_consumer(&self, name: &str, timeout: f64) -> PyResult<Operation> {
        let timeout = parse_seconds("timeout", Some(timeout), Default::default())?;
        Ok(Operation::spawn(self.runtime, Consumer::open(self.clone(), parse_text(name)?, timeout)))
    }

    fn list_consumers(&self) -> Operation {
        let client = self.clone();
        Operation::spawn(self.runtime, async move {
            Ok(convert_responses(client.inner.list_consumers().await, |statuses| {
                let statuses = statuses.into_iter().map(|it| ConsumerStatus::decode(it, &client));
                statuses.collect::<PyResult<Vec<_>>>()
            }))
        })
    }

    fn get_producer(&self, name: &str, firm: Option<&str>) -> PyResult<Operation> {
        let (client, name) = (self.inner.clone(), parse_text(name)?);
        let firm = firm.unwrap_or(client.firm()).to_owned();
        Ok(Operation::spawn(self.runtime, async move {
            Ok(convert_responses(client.get_producer(&firm, &name).await, |response| {
                let proto::GetProducerResponse {
                    delivered_sequence,
                    acked_sequence,
                    next_sequence,
                } = response;
                Ok(ProducerStatus { delivered_sequence, acked_sequence, next_sequence })
            }))
        }))
    }

    fn get_status(&self) -> Operation {
        let client = self.clone();
        Operation::spawn(self.runtime, async move {
            let status = client.inner.get_status().await.map_err(convert_error)?;
            Ok(NodeStatus {
                node: status.node,
                version: status.version,
                ready: status.ready,
                current: status.current,
                not_ready_reason: status.not_ready_reason,
                warnings: status.warnings,
                delivered: client.decode_cursor(&status.delivered)?,
                connected_peers: status.connected_peers,
                equivocating_nodes: status.equivocating_nodes,
                max_payload_bytes: status.max_payload_bytes,
            })
        })
    }

    fn get_current_cursor(&self, timeout: f64) -> PyResult<Operation> {
        let timeout = parse_seconds("timeout", Some(timeout), Default::default())?;
        let client = self.clone();
        Ok(Operation::spawn(self.runtime, async move {
            let cursor = client.inner.get_current_cursor(timeout).await.map_err(convert_error)?;
            Ok(Cursor::new(cursor, client.inner.committee()))
        }))
    }

    fn find_cursor(&self, since: Since, timeout: f64) -> PyResult<Operation> {
        let (client, timeout) =
            (self.clone(), parse_seconds("timeout", Some(timeout), Default::default())?);
        let time = match since {
            Since::Time(time) => NodeTime::At(time),
            Since::Age(age) => NodeTime::Ago(age),
        };
        Ok(Operation::spawn(self.runtime, async move {
            Ok(client
                .wrap_cursor(client.inner.find_cursor(time, timeout).await.map_err(convert_error)?))
        }))
    }

    fn get_message(&self, id: MessageKey<'_>) -> PyResult<Operation> {
        let (client, key) = (self.clone(), id.to_key()?);
        Ok(Operation::spawn(self.runtime, async move {
            let (inner, cursor) =
                client.inner.get_message_with_cursor(key).await.map_err(convert_error)?;
            Ok(Message { inner, cursor: client.wrap_cursor(cursor) })
        }))
    }

    fn get_certificate(&self, id: MessageKey<'_>, disclose: bool) -> PyResult<Operation> {
        let (client, id) = (self.inner.clone(), id.to_key()?);
        Ok(Operation::spawn(self.runtime, async move {
            if !disclose {
                return Ok(client.get_certificate(id).await.map_err(convert_error)?.into());
            }
            let message = client.get_message(id).await.map_err(convert_error)?;
            let document = client.disclose_message(&message).await.map_err(convert_error)?;
            Certificate::open(document, client.committee())
        }))
    }

    fn get_evidence(&self, node: u16) -> Operation {
        let client = self.inner.clone();
        Operation::spawn(self.runtime, async move {
            let proof = client.get_evidence(NodeId(node)).await.map_err(convert_error)?;
            Ok(serde_json::to_string_pretty(&proof).expect("the proof was parsed from JSON"))
        })
    }
}

#[derive(FromPyObject)]
enum Since {
    #[pyo3(annotation = "datetime with a time zone")]
    Time(SystemTime),
    #[pyo3(annotation = "timedelta")]
    Age(Duration),
}

/// The exception is returned and not raised, so that it hides no other node's response.
#[derive(IntoPyObject)]
enum NodeResponse<T> {
    Value(T),
    Error(PyErr),
}

fn convert_responses<T, U>(
    responses: Vec<(NodeId, Result<T, client::Error>)>,
    convert: impl Fn(T) -> PyResult<U>,
) -> BTreeMap<u16, NodeResponse<U>> {
    BTreeMap::from_iter(responses.into_iter().map(|(node, response)| {
        let result = response.map_err(convert_error).and_then(&convert);
        (node.0, result.map_or_else(NodeResponse::Error, NodeResponse::Value))
    }))
}

/// The highest numbers of a producer at one node. Both are 0 for an unknown producer.
#[pyclass(frozen, get_all, module = "rivenhall")]
pub(crate) struct ProducerStatus {
    delivered_sequence: u64,
    /// Includes the messages that wait for a certificate.
    acked_sequence: u64,
    /// The next free number. `None` if the node cannot confirm that it has caught up with a quorum.
    next_sequence: Option<u64>,
}

#[pymethods]
impl ProducerStatus {
    fn __repr__(&self) -> String {
        let Self { delivered_sequence, acked_sequence, .. } = self;
        format!("<ProducerStatus: {delivered_sequence} delivered, {acked_sequence} acked>")
    }
}

/// What an application needs to know about one node. `rivenhall status` shows more.
#[pyclass(frozen, get_all, module = "rivenhall")]
pub(crate) struct NodeStatus {
    node: u32,
    version: String,
    /// Whether the node accepts publishes and is current.
    ready: bool,
    /// Whether the node keeps up with its peers. Otherwise it may lack any number of messages.
    current: bool,
    not_ready_reason: String,
    /// Conditions that need an operator.
    warnings: Vec<String>,
    /// Covers everything that the node has delivered.
    delivered: Cursor,
    connected_peers: Vec<u32>,
    equivocating_nodes: Vec<u32>,
    max_payload_bytes: u64,
}

#[pymethods]
impl NodeStatus {
    fn __repr__(&self) -> String {
        let state = if self.ready { "ready" } else { &self.not_ready_reason };
        format!("<NodeStatus of node {}: {state}>", self.node)
    }
}
