//! The entry point: a loaded profile, from which producers and subscribers are created.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use rivenhall_api::{Connector, GrpcClient, proto};
use rivenhall_protocol::{
    CertificateVerifier, Committee, Cursor, EquivocationProof, MessageCertificate, MessageKey,
    NodeId, ProducerName,
};
use tokio::time::{Instant, timeout_at};
use tonic::{Response, Status};

use crate::observed::ObservedCursor;
use crate::pool::{ConnectionPool, Role};
use crate::privacy::{Decryptor, Encryptor};
use crate::selector::{NodeSelector, compute_deadline};
use crate::{Error, NodeStatus, Producer, ProducerOptions, SubscribeOptions, Subscriber};

/// One application's access to the nodes of its firm.
///
/// A client remembers what its subscribers have read and what its producers have had certified,
/// and by default every later publish is delivered after those messages. Clones share that state.
#[derive(Clone)]
pub struct Client {
    pub(crate) connector: Arc<Connector>,
    pub(crate) observed: ObservedCursor,
    pub(crate) encryptor: Arc<Encryptor>,
    pub(crate) decryptor: Arc<Decryptor>,
    pool: Arc<ConnectionPool>,
    /// The node that responded to the last unary call, at which the next call or stream starts.
    first_node: Arc<Mutex<NodeId>>,
}

impl Client {
    /// Loads the profile at `profile_path`, and checks its certificate and committee with a node.
    ///
    /// Unreachable nodes are not an error here, since each operation retries under its own timeout.
    pub async fn connect(profile_path: impl AsRef<Path>) -> Result<Self, Error> {
        let connector = Connector::load(profile_path).map_err(Arc::new).map_err(Error::Profile)?;
        let connector = Arc::new(connector);
        let pool = ConnectionPool::new(connector.clone());
        let first_node = Mutex::new(connector.endpoints()[0].node).into();
        let decryptor = Decryptor::load(connector.firm(), connector.keyring_path());
        let decryptor = decryptor.map_err(Arc::new).map_err(Error::Profile)?.into();
        let (observed, encryptor) = Default::default();
        let client = Self { connector, observed, encryptor, decryptor, pool, first_node };
        match client.call_any_node(Duration::ZERO, request_availability).await {
            Err(error) if !error.is_temporary() => return Err(error),
            Ok((_, status)) if status.decided_epoch > client.committee().epoch() => {
                client.update_committee().await;
            }
            _ => {}
        }
        Ok(client)
    }

    /// The latest committee that this client has verified.
    pub fn committee(&self) -> &Arc<Committee> {
        self.connector.committee()
    }

    pub fn firm(&self) -> &str {
        self.connector.firm()
    }

    /// The profile's nodes, in failover order.
    pub fn node_ids(&self) -> Vec<NodeId> {
        self.connector.endpoints().iter().map(|endpoint| endpoint.node).collect()
    }

    /// The cursor that covers everything that this client has read or received a receipt for.
    pub fn get_observed_cursor(&self) -> Cursor {
        self.observed.get_snapshot()
    }

    /// Starts a producer on the current Tokio runtime. It connects at its first publish.
    pub fn create_producer(&self, options: ProducerOptions) -> Result<Producer, Error> {
        Producer::start(self.clone(), options)
    }

    /// Starts a subscription on the current Tokio runtime.
    pub fn subscribe(&self, options: SubscribeOptions) -> Result<Subscriber, Error> {
        Subscriber::start(self, options)
    }

    /// Returns the status of the first node that responds. Each node is tried once.
    pub async fn get_status(&self) -> Result<NodeStatus, Error> {
        let request_status = |mut connection: GrpcClient| async move {
            connection.get_status(proto::GetStatusRequest::default()).await
        };
        let (_, status) = self.call_any_node(Duration::MAX, request_status).await?;
        // The status is valid even if the history is unavailable.
        let _ = self.resolve_sender(status.members.last().map(|member| member.node), None).await;
        Ok(status)
    }

    /// How far a producer of `firm` has come at each node of the profile. Each node is tried once.
    pub async fn get_producer(
        &self,
        firm: &str,
        producer: &ProducerName,
    ) -> Vec<(NodeId, Result<proto::GetProducerResponse, Error>)> {
        self.call_each_node(|mut connection: GrpcClient| {
            let request =
                proto::GetProducerRequest { firm: firm.to_owned(), producer: producer.to_string() };
            async move { connection.get_producer(request).await }
        })
        .await
    }

    /// Returns the proof that `node` equivocated, verified against the committee, from the first
    /// node that has one. Each node is tried once.
    pub async fn get_evidence(&self, node: NodeId) -> Result<EquivocationProof, Error> {
        let request_evidence = move |mut connection: GrpcClient| async move {
            connection.get_evidence(proto::GetEvidenceRequest { node: node.0.into() }).await
        };
        let (source, response) = self.call_any_node(Duration::MAX, request_evidence).await?;
        let verify = || async {
            verify_evidence(&response.evidence_json, node, self.committee())
                .map_err(|cause| Error::new_invalid_response(source, cause))
        };
        self.verify_with_history(source, verify).await
    }

    /// Lets `node` publish after a disk loss, although its status names an unsettled chain. `cursor`
    /// must cover everything that the node has shown to any subscriber.
    pub async fn settle_node(&self, node: NodeId, cursor: &Cursor) -> Result<(), Error> {
        cursor.validate(self.committee())?;
        let request = &proto::SettleRequest { cursor: rivenhall_api::encode_cursor(cursor) };
        let call =
            |mut connection: GrpcClient| async move { connection.settle(request.clone()).await };
        let mut selector = self.create_selector(Role::Unary, Some(node))?;
        selector.call_without_failover(&call).await.map(drop)
    }

    /// It starts at `preferred_node`, or else at the node that responded last.
    pub(crate) fn create_selector(
        &self,
        role: Role,
        preferred_node: Option<NodeId>,
    ) -> Result<NodeSelector, Error> {
        let node = preferred_node.unwrap_or_else(|| *self.first_node.lock());
        Ok(NodeSelector::new(self.pool.clone(), role, node)?)
    }

    /// One selector per node of the profile, each with that node selected.
    pub(crate) fn select_each_node(&self) -> Vec<NodeSelector> {
        let select_node = |node| self.create_selector(Role::Unary, Some(node));
        let selectors: Result<_, _> = self.node_ids().into_iter().map(select_node).collect();
        selectors.expect("the profile has an endpoint for each of its nodes")
    }

    pub(crate) async fn call_each_node<T, F: Future<Output = Result<Response<T>, Status>>>(
        &self,
        call: impl Fn(GrpcClient) -> F,
    ) -> Vec<(NodeId, Result<T, Error>)> {
        self.call_selected_nodes(self.select_each_node(), call).await
    }

    /// Calls the node of each selector once, or twice if a slow lookup has made all calls fail.
    pub(crate) async fn call_selected_nodes<T, F: Future<Output = Result<Response<T>, Status>>>(
        &self,
        mut selectors: Vec<NodeSelector>,
        call: impl Fn(GrpcClient) -> F,
    ) -> Vec<(NodeId, Result<T, Error>)> {
        let (call, mut start_time) = (&call, Some(Instant::now()));
        loop {
            let calls = selectors.iter_mut().map(|selector| async move {
                (selector.endpoint().node, selector.call_without_failover(call).await)
            });
            let results = join_all(calls).await;
            let has_failed = results.iter().all(|it| it.1.as_ref().is_err_and(Error::is_temporary));
            match start_time.take().filter(|_| has_failed) {
                Some(time) if self.connector.wait_for_slow_lookup(time).await => {}
                _ => return results,
            }
        }
    }

    /// Like [`NodeSelector::call_any_node`], which is repeated once if a slow lookup has made it fail.
    pub(crate) async fn call_any_node<T, F: Future<Output = Result<Response<T>, Status>>>(
        &self,
        timeout: Duration,
        call: impl Fn(GrpcClient) -> F,
    ) -> Result<(NodeId, T), Error> {
        let (mut selector, start_time) = (self.create_selector(Role::Unary, None)?, Instant::now());
        let deadline = compute_deadline(start_time, timeout);
        let mut result = selector.call_any_node(deadline, &call).await;
        if result.as_ref().is_err_and(Error::is_temporary)
            && timeout_at(deadline, self.connector.wait_for_slow_lookup(start_time)).await
                == Ok(true)
        {
            result = selector.call_any_node(deadline, &call).await;
        }
        let node = selector.endpoint().node;
        *self.first_node.lock() = node;
        Ok((node, result?))
    }
}

pub(crate) async fn request_availability(
    mut connection: GrpcClient,
) -> Result<Response<NodeStatus>, Status> {
    connection.get_status(proto::GetStatusRequest { availability_only: true }).await
}

fn verify_evidence(
    json: &str,
    node: NodeId,
    committee: &Committee,
) -> Result<EquivocationProof, Box<dyn std::error::Error + Send + Sync>> {
    let proof: EquivocationProof = serde_json::from_str(json)?;
    proof.verify(committee)?;
    if proof.node != node {
        return Err(format!("the evidence is against node {}; expected {node}", proof.node).into());
    }
    Ok(proof)
}

/// Decodes a certificate, and checks that a quorum of `committee` signed it for message `key`.
pub(crate) fn verify_certificate(
    encoding: &[u8],
    key: &MessageKey,
    verifier: &mut CertificateVerifier,
) -> Result<MessageCertificate, String> {
    let certificate = MessageCertificate::decode(encoding)
        .and_then(|certificate| verifier.verify_message(&certificate).map(|()| certificate))
        .map_err(|error| format!("the certificate of message {key} is not valid: {error}"))?;
    let origin = (&*certificate.firm, &*certificate.producer, certificate.producer_sequence);
    if !key.matches(certificate.id, origin) {
        return Err(format!("the certificate is for message {}; expected {key}", certificate.id));
    }
    Ok(certificate)
}
