//! Mutual TLS 1.3 between nodes. A certificate identifies node `i` only if it has that node's name
//! and chains to the CA of that node's own firm, so no firm can impersonate another firm's node.

use std::collections::HashMap;
use std::sync::Arc;

use rivenhall_api::tls::{create_config_builder, create_crypto_provider, get_node_server_name};
use rivenhall_api::{CommitteeFile, NodeEntry, ReadAheadSocket};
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

/// Negotiated only if both ends wait in [`super::Bootstrap`].
pub(super) const BOOTSTRAP_ALPN_PROTOCOL: &[u8] = b"rivenhall-bootstrap";

const READ_BUFFER_BYTES: usize = 128 << 10;

pub(super) type PeerStream = TlsStream<ReadAheadSocket>;

#[derive(Clone)]
pub(crate) struct PeerTls {
    /// Has an entry for every node of `committee`.
    file: Arc<CommitteeFile>,
    committee: Arc<Committee>,
    entered_epoch: u64,
    credentials: Arc<SingleCertAndKey>,
    acceptor: TlsAcceptor,
    /// By firm name. Each trusts only that firm's CA.
    connectors: HashMap<String, TlsConnector>,
    verifier: Arc<NodeVerifier>,
}

impl PeerTls {
    pub(crate) fn new(
        file: CommitteeFile,
        committee: &Arc<Committee>,
        chain: Vec<CertificateDer<'static>>,
        private_key: &PrivateKeyDer<'static>,
    ) -> Result<Self, Error> {
        let certified_key =
            CertifiedKey::from_der(chain, private_key.clone_key(), &create_crypto_provider())?;
        Ok(Self::from_credentials(file, (committee, 0), Arc::new(certified_key.into())))
    }

    /// The latest committee, and the epoch whose removed nodes are refused.
    pub(crate) fn get_membership(&self) -> (&Arc<Committee>, u64) {
        (&self.committee, self.entered_epoch)
    }

    /// The committee file may be of a later epoch than the node's log.
    pub(crate) fn with_membership(&self, committee: &Arc<Committee>, entered_epoch: u64) -> Self {
        let mut file = CommitteeFile::clone(&self.file);
        committee.list_changes().for_each(|change| file.add_entries(change));
        Self::from_credentials(file, (committee, entered_epoch), self.credentials.clone())
    }

    fn from_credentials(
        file: CommitteeFile,
        (committee, entered_epoch): (&Arc<Committee>, u64),
        credentials: Arc<SingleCertAndKey>,
    ) -> Self {
        // Only a change can add a firm whose CA is unusable. Its nodes cannot connect.
        let firm_roots = file.firms.iter().filter_map(|firm| {
            let roots = firm.parse_root_store().inspect_err(|error| tracing::error!("{error}"));
            Some((firm.name.clone(), roots.ok()?))
        });
        let firm_roots = HashMap::from_iter(firm_roots);
        let mut connectors = HashMap::new();
        for (firm, roots) in &firm_roots {
            let mut client = create_config_builder(ClientConfig::builder_with_provider)
                .with_root_certificates(RootCertStore::clone(roots))
                .with_client_cert_resolver(credentials.clone());
            client.alpn_protocols = vec![ALPN_PROTOCOL.to_vec()];
            client.resumption = Resumption::disabled();
            connectors.insert(firm.clone(), Arc::new(client).into());
        }
        // M5: a removed node's final ack may be needed until this node has entered the next epoch.
        let entered = committee.get_committee(entered_epoch).unwrap_or(committee);
        let get_firm =
            |node| (!entered.is_removed(node)).then(|| committee.firm_name(node).to_owned());
        let verifier =
            Arc::new(NodeVerifier::new(committee.node_ids().map(get_firm).collect(), firm_roots));
        let mut server = create_config_builder(ServerConfig::builder_with_provider)
            .with_client_cert_verifier(verifier.clone())
            .with_cert_resolver(credentials.clone());
        server.alpn_protocols = vec![ALPN_PROTOCOL.to_vec()];
        server.send_tls13_tickets = 0;
        let (file, committee, acceptor) = (file.into(), committee.clone(), Arc::new(server).into());
        Self { file, committee, entered_epoch, credentials, acceptor, connectors, verifier }
    }

    pub(super) fn prefer_bootstrap_protocol(&mut self) {
        let mut server = ServerConfig::clone(self.acceptor.config());
        server.alpn_protocols.insert(0, BOOTSTRAP_ALPN_PROTOCOL.to_vec());
        self.acceptor = Arc::new(server).into();
        for connector in self.connectors.values_mut() {
            let mut client = ClientConfig::clone(connector.config());
            client.alpn_protocols.insert(0, BOOTSTRAP_ALPN_PROTOCOL.to_vec());
            *connector = Arc::new(client).into();
        }
    }

    /// `node` must be in the committee.
    pub(crate) fn get_entry(&self, node: NodeId) -> &NodeEntry {
        &self.file.nodes[node.index()]
    }

    pub(super) fn is_removed(&self, node: NodeId) -> bool {
        self.committee.get_committee(self.entered_epoch).is_some_and(|it| it.is_removed(node))
    }

    /// Succeeds only if the other end has the certificate of `peer`.
    pub(super) async fn connect(
        &self,
        peer: NodeId,
        socket: TcpStream,
    ) -> std::io::Result<PeerStream> {
        let connector = self.connectors.get(self.committee.firm_name(peer));
        let connector = connector
            .ok_or_else(|| std::io::Error::other("its firm has no usable ca_certificate"))?;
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

    /// Checks that `chain` identifies `node`, and that it is a member.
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
