//! Distinguishes a committee's first start from the loss of this node's disk, before a store exists.
//!
//! A node that waits here has an empty data directory. It has *confirmed* that the committee is new
//! once every other node has said the same of its own. It leaves when all have confirmed, or when
//! it meets a node that has a store, and formats its directory only if it has confirmed.
//!
//! Safety: a node signs only after `q-1` peers with a store have answered it (S2), and at least one
//! of those is honest. So it cannot confirm again after a disk loss, unless every honest node has
//! lost its disk too. Progress: without faults, no node has a store before all have confirmed.
//!
//! TLS negotiates the bootstrap protocol only between two waiting nodes. Each then sends its node
//! ID (`u16`), the committee digest (32 bytes) and whether it has confirmed (`u8`), and closes.

use std::collections::BTreeSet;
use std::fmt;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rivenhall_api::race_addresses;
use rivenhall_protocol::{Committee, Digest, NodeId};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpStream, lookup_host};
use tokio::sync::watch;

use super::error::ConnectionError;
use super::handshake::{HANDSHAKE_TIMEOUT, run_with_timeout};
use super::tls::{BOOTSTRAP_ALPN_PROTOCOL, PeerStream, PeerTls};
use crate::listener::{Listener, accept_connections};
use crate::log_limiter::LogLimiter;
use crate::supervisor::Supervisor;

/// Per node of the committee, so that a node has about 40 handshakes a second at any size. Each
/// exchange has its own connection, which makes a peer's restart no special case.
const DIAL_INTERVAL_PER_NODE: Duration = Duration::from_millis(25);

/// Longer than the spread of start times in one cluster.
const REPORT_INTERVAL: Duration = Duration::from_secs(30);

struct Progress {
    /// The peers that have not reported an empty data directory.
    unknown_peers: BTreeSet<NodeId>,
    unconfirmed_peers: BTreeSet<NodeId>,
    /// Whether the committee is new. It is set once.
    outcome: Option<bool>,
}

impl Progress {
    fn is_confirmed(&self) -> bool {
        self.unknown_peers.is_empty()
    }

    fn handle_empty_peer(&mut self, peer: NodeId, has_peer_confirmed: bool) {
        self.unknown_peers.remove(&peer);
        if has_peer_confirmed {
            self.unconfirmed_peers.remove(&peer);
        }
        if self.unconfirmed_peers.is_empty() {
            self.finish();
        }
    }

    fn finish(&mut self) {
        self.outcome.get_or_insert(self.is_confirmed());
    }
}

pub(crate) struct Bootstrap {
    node: NodeId,
    committee: Arc<Committee>,
    tls: PeerTls,
    progress: watch::Sender<Progress>,
    log_limiter: Mutex<LogLimiter>,
}

impl Bootstrap {
    /// As for a running node, the lower ID dials, so the same firewall rules apply.
    pub(crate) fn start(
        node: NodeId,
        mut tls: PeerTls,
        listener: Listener,
        supervisor: &Supervisor,
    ) -> Arc<Self> {
        tls.prefer_bootstrap_protocol();
        let committee = tls.get_membership().0.clone();
        let peers = BTreeSet::from_iter(committee.node_ids().filter(|&peer| peer != node));
        let progress = watch::Sender::new(Progress {
            unknown_peers: peers.clone(),
            unconfirmed_peers: peers.clone(),
            outcome: None,
        });
        let this = Arc::new(Self { node, committee, tls, progress, log_limiter: Mutex::default() });
        for &peer in peers.range(node..) {
            supervisor.spawn_service("bootstrap dial", this.clone().dial_periodically(peer));
        }
        let (max_count, acceptor) = (node.index() + listener.limits.handshake_count, this.clone());
        let handle_socket = move |socket, address| acceptor.clone().accept_peer(socket, address);
        let accept_loop =
            accept_connections(listener, max_count, supervisor.clone(), Vec::new, handle_socket);
        supervisor.spawn_service("bootstrap listener", accept_loop);
        this
    }

    /// Returns whether the committee is new.
    pub(crate) async fn wait_for_outcome(&self) -> bool {
        tracing::info!("{self}");
        let mut progress = self.progress.subscribe();
        loop {
            let decision = progress.wait_for(|progress| progress.outcome.is_some());
            if let Ok(Ok(progress)) = tokio::time::timeout(REPORT_INTERVAL, decision).await {
                return progress.outcome == Some(true);
            }
            tracing::warn!("{self}");
        }
    }

    async fn dial_periodically(self: Arc<Self>, peer: NodeId) {
        let interval = DIAL_INTERVAL_PER_NODE * self.committee.size() as u32;
        let address = &self.tls.get_entry(peer).peer_address;
        loop {
            let result = self.dial_peer(peer, address).await;
            self.log_failure(address, result);
            tokio::time::sleep(interval.mul_f64(rand::random_range(0.5..1.0))).await;
        }
    }

    async fn dial_peer(&self, peer: NodeId, address: &str) -> Result<(), ConnectionError> {
        let addresses = lookup_host(address).await?.collect();
        let connect = |address| async move {
            self.tls.connect(peer, TcpStream::connect(address).await?).await
        };
        run_with_timeout(HANDSHAKE_TIMEOUT * self.committee.period_factor(), async {
            self.exchange_states(race_addresses(addresses, HANDSHAKE_TIMEOUT, connect).await?).await
        })
        .await
    }

    async fn accept_peer(self: Arc<Self>, socket: TcpStream, address: SocketAddr) {
        let exchange = async { self.exchange_states(self.tls.accept(socket).await?).await };
        let timeout = HANDSHAKE_TIMEOUT * self.committee.period_factor();
        self.log_failure(address, run_with_timeout(timeout, exchange).await);
    }

    async fn exchange_states(&self, mut stream: PeerStream) -> Result<(), ConnectionError> {
        if stream.get_ref().1.alpn_protocol() != Some(BOOTSTRAP_ALPN_PROTOCOL) {
            self.progress.send_modify(Progress::finish);
            return Ok(());
        }
        let expected = self.committee.genesis_digest();
        let is_confirmed = self.progress.borrow().is_confirmed();
        let fields: [&[u8]; 3] = [&self.node.0.to_be_bytes(), &expected.0, &[is_confirmed.into()]];
        stream.write_all(&fields.concat()).await?;
        stream.flush().await?;

        let (peer, mut actual) = (NodeId(stream.read_u16().await?), Digest::default());
        stream.read_exact(&mut actual.0).await?;
        let has_peer_confirmed = stream.read_u8().await? != 0;
        let chain = stream.get_ref().1.peer_certificates().unwrap_or_default();
        let verified = self.tls.verify_node(peer, chain);
        verified.map_err(|error| ConnectionError::Certificate(peer, error))?;
        if actual != expected {
            return Err(ConnectionError::Committee { actual, expected });
        }
        self.progress.send_modify(|it| it.handle_empty_peer(peer, has_peer_confirmed));
        Ok(())
    }

    fn log_failure(&self, address: impl fmt::Display, result: Result<(), ConnectionError>) {
        if let Some(error) = result.err().filter(|error| !error.is_transient())
            && let Some(suppressed_count) = self.log_limiter.lock().admit_line(Instant::now())
        {
            tracing::warn!(%address, suppressed_count, "cannot bootstrap with a peer: {error}");
        }
    }
}

impl fmt::Display for Bootstrap {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let progress = self.progress.borrow();
        let (peers, action) = match progress.is_confirmed() {
            true => (&progress.unconfirmed_peers, "reach all other nodes"),
            false => (&progress.unknown_peers, "report whether the committee is new"),
        };
        let ids = Vec::from_iter(peers.iter().map(|peer| peer.0));
        write!(formatter, "the data directory is empty; waiting for nodes {ids:?} to {action}")
    }
}
