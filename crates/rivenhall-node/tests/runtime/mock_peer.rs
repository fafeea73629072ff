//! A scripted peer. It spells out the handshake and frame bytes, so it also pins the wire format.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use rivenhall_api::tls::{
    create_config_builder, get_node_server_name, load_certificate_chain, load_private_key,
};
use rivenhall_node::TlsFiles;
use rivenhall_node::testing::{Cluster, run_with_timeout};
use rivenhall_protocol::{Committee, Digest, NodeId, PeerMessage, WIRE_VERSION};
use rustls::{ClientConfig, ServerConfig};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

pub(crate) const MESSAGE_KIND: u8 = 0;
pub(crate) const PING_KIND: u8 = 1;
pub(crate) const PONG_KIND: u8 = 2;
pub(crate) const ACK_KIND: u8 = 4;
pub(crate) const PADDING_KIND: u8 = 6;

/// The real node in tests with a mock: node 0 dials it, and it dials nodes 2 and 3.
pub(crate) const TESTED_NODE: u16 = 1;

#[derive(Clone)]
pub(crate) struct MockPeer {
    pub(crate) tls: TlsFiles,
    pub(crate) wire_version: u32,
    /// `None` before wire version 5.
    pub(crate) software_version: Option<&'static str>,
    /// That of its latest epoch, and the highest that it supports.
    pub(crate) protocol_versions: [u32; 2],
    pub(crate) committee_digest: Digest,
    pub(crate) node: u16,
}

impl MockPeer {
    /// A peer that passes the handshake as `node`.
    pub(crate) fn new(cluster: &Cluster, node: u16) -> Self {
        let tls = cluster.load_config(node).tls;
        Self {
            tls,
            wire_version: WIRE_VERSION,
            software_version: Some("9.9.9"),
            protocol_versions: [1, 9],
            committee_digest: cluster.committee.genesis_digest(),
            node,
        }
    }

    /// Fails unless the tested node answers the hello and then a ping.
    pub(crate) async fn dial_node(&self, cluster: &Cluster) -> io::Result<MockConnection> {
        self.finish_dial(cluster, TcpStream::connect(get_tested_address(cluster)).await?).await
    }

    /// Like [`Self::dial_node`], on a socket that is already connected.
    pub(crate) async fn finish_dial(
        &self,
        cluster: &Cluster,
        socket: TcpStream,
    ) -> io::Result<MockConnection> {
        let firm = cluster.committee_file.get_firm(NodeId(TESTED_NODE)).unwrap();
        let chain = load_certificate_chain(&self.tls.certificate).unwrap();
        let config = create_config_builder(ClientConfig::builder_with_provider)
            .with_root_certificates(firm.parse_root_store().unwrap())
            .with_client_auth_cert(chain, load_private_key(&self.tls.key).unwrap());
        let connector = TlsConnector::from(Arc::new(config.unwrap()));
        let stream = connector.connect(get_node_server_name(NodeId(TESTED_NODE)), socket).await?;
        self.exchange_hellos(stream.into()).await
    }

    /// Like [`Self::dial_node`], for the next connection that the tested node dials.
    pub(crate) async fn accept_node(&self, listener: &TcpListener) -> io::Result<MockConnection> {
        let chain = load_certificate_chain(&self.tls.certificate).unwrap();
        let config = create_config_builder(ServerConfig::builder_with_provider)
            .with_no_client_auth()
            .with_single_cert(chain, load_private_key(&self.tls.key).unwrap());
        let (socket, _) = run_with_timeout(listener.accept()).await?;
        let stream = TlsAcceptor::from(Arc::new(config.unwrap())).accept(socket).await?;
        self.exchange_hellos(stream.into()).await
    }

    async fn exchange_hellos(
        &self,
        mut stream: TlsStream<TcpStream>,
    ) -> io::Result<MockConnection> {
        stream.write_u32(self.wire_version).await?;
        stream.write_all(&self.committee_digest.0).await?;
        stream.write_u16(self.node).await?;
        if let Some(version) = self.software_version {
            stream.write_all(&[&[version.len() as u8], version.as_bytes()].concat()).await?;
            stream.write_all(self.protocol_versions.map(u32::to_be_bytes).as_flattened()).await?;
        }
        stream.flush().await?;
        let mut hello = [0; 47 + env!("CARGO_PKG_VERSION").len()];
        run_with_timeout(stream.read_exact(&mut hello)).await?;
        assert_eq!(hello[..4], WIRE_VERSION.to_be_bytes());
        assert_eq!(hello[36..38], TESTED_NODE.to_be_bytes());
        let mut connection = MockConnection { stream };
        connection.exchange_ping().await?;
        Ok(connection)
    }
}

pub(crate) fn get_tested_address(cluster: &Cluster) -> SocketAddr {
    cluster.load_config(TESTED_NODE).listen.peer
}

/// Discards input until the other end closes or resets the connection.
pub(crate) async fn wait_until_closed(stream: &mut (impl AsyncRead + Unpin)) {
    let _ = run_with_timeout(tokio::io::copy(stream, &mut tokio::io::sink())).await;
}

pub(crate) struct MockConnection {
    pub(crate) stream: TlsStream<TcpStream>,
}

impl MockConnection {
    pub(crate) async fn send_frame(&mut self, kind: u8, value: u32, body: &[u8]) -> io::Result<()> {
        self.stream.write_all(&[&[kind], &value.to_be_bytes()[..], body].concat()).await?;
        self.stream.flush().await
    }

    pub(crate) async fn send_message(&mut self, message: PeerMessage) -> io::Result<()> {
        let body = message.encode().to_frame();
        self.send_frame(MESSAGE_KIND, body.len() as u32, &body).await
    }

    /// Skips frames of other kinds, and returns the header's value and the body.
    pub(crate) async fn receive_frame(&mut self, expected_kind: u8) -> io::Result<(u32, Vec<u8>)> {
        loop {
            let kind = run_with_timeout(self.stream.read_u8()).await?;
            let value = self.stream.read_u32().await?;
            let has_body = matches!(kind, MESSAGE_KIND | ACK_KIND);
            let mut body = vec![0; if has_body { value as usize } else { 0 }];
            self.stream.read_exact(&mut body).await?;
            if kind == expected_kind {
                return Ok((value, body));
            }
        }
    }

    pub(crate) async fn receive_message(&mut self, committee: &Committee) -> PeerMessage {
        let (_, body) = self.receive_frame(MESSAGE_KIND).await.unwrap();
        PeerMessage::decode(body.into(), committee).unwrap()
    }

    /// Succeeds only if the node has accepted every earlier frame.
    pub(crate) async fn exchange_ping(&mut self) -> io::Result<()> {
        self.send_frame(PING_KIND, 77, &[]).await?;
        assert_eq!(self.receive_frame(PONG_KIND).await?.0, 77);
        Ok(())
    }
}
