//! The handshake that turns a socket into a stream from an authenticated, compatible member.
//!
//! After TLS, the dialer sends a hello and the acceptor answers with its own. A hello is the wire
//! version (`u32`), the committee digest (32 bytes) and the node ID (`u16`), big-endian. From
//! wire version 5 on, the software version follows, after its length (`u8`), and then the protocol
//! version of the node's latest epoch and the highest that it supports (`u32`). That layout never
//! changes, so that both sides can report a mismatch.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use rivenhall_api::race_addresses;
use rivenhall_protocol::{Digest, NodeId, WIRE_VERSION};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpStream, lookup_host};

use super::TransportConfig;
use super::error::ConnectionError;
use super::tls::PeerStream;
use super::versions::{SOFTWARE_VERSION, Versions};
use crate::trust::Trust;

/// TCP, TLS and the hellos take three round trips, 1 s between the most distant regions. The rest
/// is for retransmissions.
pub(super) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);

const FIRST_WIRE_VERSION_WITH_SOFTWARE: u32 = 5;
const MAX_SOFTWARE_VERSION_CHARS: usize = 32;

pub(super) struct AuthenticatedStream {
    pub(super) stream: PeerStream,
    /// What the handshake used.
    pub(super) trust: Arc<Trust>,
}

struct Hello {
    versions: Versions,
    committee_digest: Digest,
    node: NodeId,
}

pub(super) async fn dial_peer(
    config: &TransportConfig,
    peer: NodeId,
) -> Result<AuthenticatedStream, ConnectionError> {
    let trust = config.trust.get_current();
    // The resolver has its own timeouts, and asks its second name server only after 5 s.
    let addresses = lookup_host(&trust.peer_tls.get_entry(peer).peer_address).await?.collect();
    run_with_timeout(compute_timeout(config), async {
        let peer_tls = &trust.peer_tls;
        let connect = |address| async move {
            // The peer's kernel answers this, however busy its process is.
            let socket =
                tokio::time::timeout(HANDSHAKE_TIMEOUT, config.socket_options.connect(address));
            peer_tls.connect(peer, socket.await??).await
        };
        // Only one connection sends a hello, since each would replace the previous at the acceptor.
        let mut stream = race_addresses(addresses, HANDSHAKE_TIMEOUT, connect).await?;
        write_hello(&mut stream, config).await?;
        let hello = read_hello(&mut stream).await?;
        check_compatibility(peer, &hello, config)?;
        if hello.node != peer {
            return Err(ConnectionError::UnexpectedNode(hello.node));
        }
        Ok(AuthenticatedStream { stream, trust })
    })
    .await
}

/// The returned node is a member with a lower ID than this node's.
pub(super) async fn accept_peer(
    config: &TransportConfig,
    socket: TcpStream,
) -> Result<(NodeId, AuthenticatedStream), ConnectionError> {
    run_with_timeout(compute_timeout(config), async {
        let trust = config.trust.get_current();
        let mut stream = trust.peer_tls.accept(socket).await?;
        let hello = read_hello(&mut stream).await?;
        let peer = hello.node;
        if peer >= config.node {
            return Err(ConnectionError::UnexpectedNode(peer));
        }
        let chain = stream.get_ref().1.peer_certificates().unwrap_or_default();
        let verified = trust.peer_tls.verify_node(peer, chain);
        verified.map_err(|error| ConnectionError::Certificate(peer, error))?;
        // An incompatible member still gets the hello, so that it can log the cause too.
        write_hello(&mut stream, config).await?;
        check_compatibility(peer, &hello, config)?;
        Ok((peer, AuthenticatedStream { stream, trust }))
    })
    .await
}

/// A node that starts shares its CPU among handshakes with all peers. If they time out, their
/// repetitions keep it overloaded.
fn compute_timeout(config: &TransportConfig) -> Duration {
    HANDSHAKE_TIMEOUT * config.committee.period_factor()
}

pub(super) async fn run_with_timeout<T>(
    timeout: Duration,
    handshake: impl Future<Output = Result<T, ConnectionError>>,
) -> Result<T, ConnectionError> {
    let result = tokio::time::timeout(timeout, handshake).await;
    result.unwrap_or(Err(ConnectionError::Timeout(timeout)))
}

/// TLS has authenticated `peer`.
fn check_compatibility(
    peer: NodeId,
    hello: &Hello,
    config: &TransportConfig,
) -> Result<(), ConnectionError> {
    config.versions.record_handshake(peer, hello.versions.clone());
    if hello.versions.wire != WIRE_VERSION {
        return Err(ConnectionError::WireVersion(hello.versions.wire));
    }
    // M15
    let own = config.versions.get_versions(config.node);
    let required = config.committee.protocol_version().max(hello.versions.protocol);
    let supported = own.max_protocol.min(hello.versions.max_protocol);
    if required > supported {
        return Err(ConnectionError::ProtocolVersion { required, supported });
    }
    let expected = config.committee.genesis_digest();
    if hello.committee_digest != expected {
        return Err(ConnectionError::Committee { actual: hello.committee_digest, expected });
    }
    Ok(())
}

async fn write_hello(stream: &mut PeerStream, config: &TransportConfig) -> io::Result<()> {
    let fields: [&[u8]; 7] = [
        &WIRE_VERSION.to_be_bytes(),
        &config.committee.genesis_digest().0,
        &config.node.0.to_be_bytes(),
        &[SOFTWARE_VERSION.len() as u8],
        SOFTWARE_VERSION.as_bytes(),
        &config.committee.protocol_version().to_be_bytes(),
        &config.versions.get_versions(config.node).max_protocol.to_be_bytes(),
    ];
    stream.write_all(&fields.concat()).await?;
    stream.flush().await
}

async fn read_hello(stream: &mut PeerStream) -> io::Result<Hello> {
    let wire = stream.read_u32().await?;
    let mut committee_digest = Digest::default();
    stream.read_exact(&mut committee_digest.0).await?;
    let node = NodeId(stream.read_u16().await?);
    if wire < FIRST_WIRE_VERSION_WITH_SOFTWARE {
        let versions = Versions { wire, ..Versions::default() };
        return Ok(Hello { versions, committee_digest, node });
    }
    let mut software = vec![0; stream.read_u8().await?.into()];
    stream.read_exact(&mut software).await?;
    // It goes into terminals and status responses, whose size per member is limited.
    let software =
        software.escape_ascii().take(MAX_SOFTWARE_VERSION_CHARS).map(char::from).collect();
    let (protocol, max_protocol) = (stream.read_u32().await?, stream.read_u32().await?);
    let versions = Versions { wire, software, protocol, max_protocol };
    Ok(Hello { versions, committee_digest, node })
}
