//! Mutual TLS 1.3 between nodes. A certificate identifies node `i` only if it has that node's name
//! and chains to the CA of that node's own firm, so no firm can impersonate another firm's node.

use std::collections::HashMap;
use std::sync::Arc;

use rivenhall_api::ReadAheadSocket;
use rivenhall_api::tls::{create_config_builder, create_crypto_provider, get_node_server_name};
use rivenhall_protocol::{Committee, NodeId};
use rustls::client::Resumption;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{ClientConfig, Error, RootCertStore, ServerConfig};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use super::frame::MAX_WRITE_BYTES;
use super::verifier::NodeVerifier;

/// Makes a `peer_address` that names a gRPC port fail in the TLS handshake.
const ALPN_PROTOCOL: &[u8] = b"rivenhall-peer";

const READ_BUFFER_BYTES: usize = 128 << 10;

pub(super) type PeerStream = TlsStream<ReadAheadSocket>;

pub(crate) struct PeerTls {
    committee: Arc<Committee>,
    acceptor: TlsAcceptor,
    /// By firm name. Each trusts only that firm's CA.
    connectors: HashMap<String, TlsConnector>,
    verifier: Arc<NodeVerifier>,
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
        let mut connectors = HashMap::new();
        for (firm, roots) in &firm_roots {
            let mut client = create_config_builder(ClientConfig::builder_with_provider)
                .with_root_certificates(roots.clone())
                .with_client_cert_resolver(credentials.clone());
            client.alpn_protocols = vec![ALPN_PROTOCOL.to_vec()];
            client.resumption = Resumption::disabled();
            connectors.insert(firm.clone(), Arc::new(client).into());
        }
        let verifier = Arc::new(NodeVerifier::new(committee.clone(), firm_roots)?);
        let mut server = create_config_builder(ServerConfig::builder_with_provider)
            .with_client_cert_verifier(verifier.clone())
            .with_cert_resolver(credentials);
        server.alpn_protocols = vec![ALPN_PROTOCOL.to_vec()];
        server.send_tls13_tickets = 0;
        Ok(Self { committee, acceptor: Arc::new(server).into(), connectors, verifier })
    }

    /// Succeeds only if the other end has the certificate of `peer`.
    pub(super) async fn connect(
        &self,
        peer: NodeId,
        socket: TcpStream,
    ) -> std::io::Result<PeerStream> {
        let connector = &self.connectors[self.committee.firm_name(peer)];
        let name = get_node_server_name(peer);
        let mut stream = connector.connect(name, prepare_socket(socket)?).await?;
        stream.get_mut().1.set_buffer_limit(Some(MAX_WRITE_BYTES));
        Ok(stream.into())
    }

    /// The other end is some member. [`Self::verify_node`] checks the ID that it then states.
    pub(super) async fn accept(&self, socket: TcpStream) -> std::io::Result<PeerStream> {
        let mut stream = self.acceptor.accept(prepare_socket(socket)?).await?;
        stream.get_mut().1.set_buffer_limit(Some(MAX_WRITE_BYTES));
        Ok(stream.into())
    }

    /// Checks that `chain` identifies `node`, which must be a member.
    pub(crate) fn verify_node(&self, node: NodeId, chain: &[CertificateDer]) -> Result<(), Error> {
        let (end_entity, intermediates) =
            chain.split_first().ok_or(Error::NoCertificatesPresented)?;
        self.verifier.verify_node(node, end_entity, intermediates, UnixTime::now())
    }
}

fn prepare_socket(socket: TcpStream) -> std::io::Result<ReadAheadSocket> {
    socket.set_nodelay(true)?;
    Ok(ReadAheadSocket::with_capacity(READ_BUFFER_BYTES, socket))
}

#[cfg(test)]
mod tests {
    use rcgen::{CertificateParams, DnType, KeyPair};
    use rivenhall_api::CommitteeFile;
    use tokio::net::TcpListener;

    use super::*;
    use crate::NodeConfig;
    use crate::identity::Identity;
    use crate::provision::{ClusterPlan, generate_cluster};

    #[tokio::test]
    async fn authorities_that_copy_the_subject_of_another_firm_do_not_affect_its_nodes() {
        let directory = tempfile::tempdir().unwrap();
        let plan = ClusterPlan::new_local(32, 1, 7000).unwrap();
        let layout = generate_cluster(&plan, directory.path()).unwrap();
        let mut file = CommitteeFile::load(layout.committee_path()).unwrap();
        let mut params = CertificateParams::default();
        params.distinguished_name.push(DnType::CommonName, "Rivenhall CA of firm-0");
        for firm in file.firms.iter_mut().filter(|firm| firm.name != "firm-0") {
            let keys = (0..7).map(|_| KeyPair::generate().unwrap());
            firm.ca_certificate.extend(keys.map(|key| params.self_signed(&key).unwrap().pem()));
        }
        file.save(layout.committee_path()).unwrap();
        let load_tls = |node| {
            let config = NodeConfig::load(layout.node_config_path(NodeId(node))).unwrap();
            Identity::load(&config).unwrap().trust.peer_tls
        };
        let (dialer, listener) = (load_tls(0), TcpListener::bind("127.0.0.1:0").await.unwrap());
        // The order of the firms in a hash map differs at each load.
        for acceptor in (0..10).map(|_| load_tls(1)) {
            let dialed = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
            let (accepted, _) = listener.accept().await.unwrap();
            tokio::try_join!(dialer.connect(NodeId(1), dialed), acceptor.accept(accepted)).unwrap();
        }
    }
}
