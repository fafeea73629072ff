//! Mutual TLS 1.3 between nodes. A certificate identifies node `i` only if it has that node's name
//! and chains to the CA of that node's own firm, so no firm can impersonate another firm's node.

use std::collections::HashMap;
use std::sync::Arc;

use rivenhall_api::tls::{create_config_builder, create_crypto_provider, get_node_server_name};
use rivenhall_protocol::{Committee, NodeId};
use rustls::client::{Resumption, verify_server_name};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{ClientConfig, Error, RootCertStore, ServerConfig};
use tokio::io::BufReader;
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use super::frame::MAX_WRITE_BYTES;

/// Makes a `peer_address` that names a gRPC port fail in the TLS handshake.
const ALPN_PROTOCOL: &[u8] = b"rivenhall-peer";

/// rustls reads 4 to 18 KiB at a time; this buffer below it merges those system calls. See
/// `journal/peer-transport.md`.
const READ_BUFFER_BYTES: usize = 256 << 10;

pub(super) type PeerStream = TlsStream<BufReader<TcpStream>>;

pub(crate) struct PeerTls {
    committee: Arc<Committee>,
    /// Trusts every firm's CA, because the peer states its node ID only after the TLS handshake.
    acceptor: TlsAcceptor,
    firms: HashMap<String, FirmTrust>,
}

/// Both trust only one firm's CA.
struct FirmTrust {
    connector: TlsConnector,
    verifier: Arc<dyn ClientCertVerifier>,
}

impl PeerTls {
    /// `firm_roots` has the trust anchors of every firm in `committee`, by firm name.
    pub(crate) fn new(
        committee: Arc<Committee>,
        firm_roots: HashMap<String, RootCertStore>,
        chain: Vec<CertificateDer<'static>>,
        private_key: PrivateKeyDer<'static>,
    ) -> Result<Self, Error> {
        let certified_key = CertifiedKey::from_der(chain, private_key, &create_crypto_provider())?;
        let credentials = Arc::new(SingleCertAndKey::from(certified_key));
        let mut all_roots = RootCertStore::empty();
        let mut firms = HashMap::new();
        for (firm, roots) in firm_roots {
            all_roots.extend(roots.roots.clone());
            let mut client = create_config_builder(ClientConfig::builder_with_provider)
                .with_root_certificates(roots.clone())
                .with_client_cert_resolver(credentials.clone());
            client.alpn_protocols = vec![ALPN_PROTOCOL.to_vec()];
            client.resumption = Resumption::disabled();
            let verifier = create_verifier(roots)?;
            firms.insert(firm, FirmTrust { connector: Arc::new(client).into(), verifier });
        }
        let mut server = create_config_builder(ServerConfig::builder_with_provider)
            .with_client_cert_verifier(create_verifier(all_roots)?)
            .with_cert_resolver(credentials);
        server.alpn_protocols = vec![ALPN_PROTOCOL.to_vec()];
        server.send_tls13_tickets = 0;
        Ok(Self { committee, acceptor: Arc::new(server).into(), firms })
    }

    /// Succeeds only if the other end has the certificate of `peer`.
    pub(super) async fn connect(
        &self,
        peer: NodeId,
        socket: TcpStream,
    ) -> std::io::Result<PeerStream> {
        let connector = &self.get_firm_trust(peer).connector;
        let name = get_node_server_name(peer);
        let mut stream = connector.connect(name, prepare_socket(socket)?).await?;
        stream.get_mut().1.set_buffer_limit(Some(MAX_WRITE_BYTES));
        Ok(stream.into())
    }

    /// The other end is not authenticated until [`Self::verify_node`] has accepted its chain.
    pub(super) async fn accept(&self, socket: TcpStream) -> std::io::Result<PeerStream> {
        let mut stream = self.acceptor.accept(prepare_socket(socket)?).await?;
        stream.get_mut().1.set_buffer_limit(Some(MAX_WRITE_BYTES));
        Ok(stream.into())
    }

    /// Checks that `chain` identifies `node`, which must be a member.
    pub(crate) fn verify_node(&self, node: NodeId, chain: &[CertificateDer]) -> Result<(), Error> {
        let (end_entity, intermediates) =
            chain.split_first().ok_or(Error::NoCertificatesPresented)?;
        let verifier = &self.get_firm_trust(node).verifier;
        verifier.verify_client_cert(end_entity, intermediates, UnixTime::now())?;
        verify_server_name(&ParsedCertificate::try_from(end_entity)?, &get_node_server_name(node))
    }

    fn get_firm_trust(&self, node: NodeId) -> &FirmTrust {
        &self.firms[self.committee.firm_name(node)]
    }
}

fn create_verifier(roots: RootCertStore) -> Result<Arc<dyn ClientCertVerifier>, Error> {
    // The hints would tell anybody who connects which firms are members.
    let builder =
        WebPkiClientVerifier::builder_with_provider(Arc::new(roots), create_crypto_provider());
    builder.clear_root_hint_subjects().build().map_err(|error| Error::General(error.to_string()))
}

fn prepare_socket(socket: TcpStream) -> std::io::Result<BufReader<TcpStream>> {
    socket.set_nodelay(true)?;
    Ok(BufReader::with_capacity(READ_BUFFER_BYTES, socket))
}
