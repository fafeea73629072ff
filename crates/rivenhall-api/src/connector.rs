//! Opens authenticated gRPC connections to the nodes of a client profile.

use std::error::Error;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use std::{io, iter};

use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use rivenhall_protocol::SharedCommittee;
use rustls::{CertificateError, ClientConfig};
use tokio::time::Instant;
use tokio_rustls::TlsConnector;
use tonic::metadata::AsciiMetadataValue;
use tonic::service::Interceptor;
use tonic::service::interceptor::InterceptedService;
use tonic::transport::{Channel, Endpoint};
use tonic::{Request, Status};

use crate::input_monitor::InputMonitor;
use crate::monitored_channel::MonitoredChannel;
use crate::node_dialer::{NodeAlert, NodeDialer};
use crate::proto::broadcast_service_client::BroadcastServiceClient;
use crate::{
    CommitteeFile, FileError, FirmEntry, NodeEndpoint, Profile, load_toml, tls, transport,
};

/// A PING waits behind the connection's data, so it is the `SilenceTimer` that detects a dead node.
const PING_TIMEOUT: Duration = Duration::from_secs(600);

/// A cursor's entry in each of the status probes of one failover timeout.
const PROBE_BYTES_PER_NODE: u64 = 128;

/// 160 ms of a subscription at 100 MB/s. On a machine that is short of CPU, even a local round trip
/// takes tens of milliseconds.
const RESPONSE_WINDOW_BYTES: u32 = 16 << 20;

/// The maximum of HTTP/2, so that subscriptions that the application does not read cannot block
/// receipts on the same connection. The stream windows bound the memory.
const CONNECTION_WINDOW_BYTES: u32 = (1 << 31) - 1;

/// The generated client on one connection. Clones share the connection.
pub type GrpcClient =
    BroadcastServiceClient<InterceptedService<MonitoredChannel, CommitteeMetadata>>;

/// A client profile with its committee and credentials loaded.
///
/// Each connection reads the credentials again, so that a renewal needs no restart.
#[derive(Clone)]
pub struct Connector {
    committee: SharedCommittee,
    firm: String,
    client_name: String,
    profile: Arc<Profile>,
    /// The last credentials that were valid.
    tls: Arc<Mutex<Credentials>>,
    dialer: Arc<NodeDialer>,
}

struct Credentials {
    connector: TlsConnector,
    /// Taken before the files were parsed, so that a concurrent change causes another reload.
    file_hash: u64,
}

#[derive(Clone, Debug, thiserror::Error)]
pub enum ConnectError {
    #[error("cannot connect to {endpoint}: {cause}")]
    Unreachable { endpoint: NodeEndpoint, cause: String },
    #[error(
        "{endpoint} rejected the client certificate ({cause}); use an unexpired client \
         certificate from the certificate authority of firm {firm:?}"
    )]
    ClientCertificateRejected { endpoint: NodeEndpoint, firm: String, cause: String },
    #[error(
        "{endpoint} has no valid certificate for that node from firm {firm:?} ({cause}); check \
         that the profile has the right node ID, address and committee file"
    )]
    NodeCertificateRejected { endpoint: NodeEndpoint, firm: String, cause: String },
    #[error("{endpoint} does not serve gRPC; use the node's listen.grpc port, not listen.peer")]
    WrongProtocol { endpoint: NodeEndpoint },
}

impl ConnectError {
    /// Whether a later attempt can succeed without a change of configuration.
    pub fn is_temporary(&self) -> bool {
        matches!(self, Self::Unreachable { .. })
    }

    /// Whether the configuration looks wrong, but the server has not proved that it is the node. A
    /// proxy that is restarting causes the same errors.
    pub fn is_unauthenticated(&self) -> bool {
        matches!(self, Self::NodeCertificateRejected { .. } | Self::WrongProtocol { .. })
    }
}

impl Connector {
    /// Reads the profile at `profile_path` and the files that it names.
    pub fn load(profile_path: impl AsRef<Path>) -> Result<Self, FileError> {
        let profile_path = profile_path.as_ref();
        let profile = Profile::load(profile_path)?;
        let file_hash = hash_credential_files(&profile);
        let (committee_file, committee) = CommitteeFile::load_with_committee(&profile.committee)?;
        let firm = find_firm(&profile, &committee_file)
            .map_err(|reason| FileError::new_invalid(profile_path, reason))?;
        let chain = tls::load_certificate_chain(&profile.certificate)?;
        // A node refuses a certificate without a client name, and says why.
        let client_name = tls::find_client_name(&chain[0]).unwrap_or_default();
        let tls =
            Arc::new(Mutex::new(Credentials { connector: load_tls(&profile, firm)?, file_hash }));
        Ok(Self {
            committee: SharedCommittee::new(committee.into()),
            firm: firm.name.clone(),
            client_name,
            profile: profile.into(),
            tls,
            dialer: NodeDialer::new().into(),
        })
    }

    /// That of the committee file, until a client gives it a verified successor.
    pub fn committee(&self) -> &SharedCommittee {
        &self.committee
    }

    /// The path of the profile's committee file.
    pub fn committee_path(&self) -> &Path {
        &self.profile.committee
    }

    /// The path of the profile's private encryption keys.
    pub fn keyring_path(&self) -> Option<&Path> {
        self.profile.encryption_keys.as_deref()
    }

    /// The firm of the client and of all its endpoints.
    pub fn firm(&self) -> &str {
        &self.firm
    }

    /// The name in the client's certificate.
    pub fn client_name(&self) -> &str {
        &self.client_name
    }

    /// The profile's endpoints, at least one.
    pub fn endpoints(&self) -> &[NodeEndpoint] {
        &self.profile.endpoints
    }

    /// Opens a new connection to `endpoint`.
    pub async fn connect(&self, endpoint: &NodeEndpoint) -> Result<GrpcClient, ConnectError> {
        Ok(self.connect_with_monitor(endpoint).await?.0)
    }

    /// Like [`Self::connect`], and also returns the monitor of the connection's input.
    pub async fn connect_with_monitor(
        &self,
        endpoint: &NodeEndpoint,
    ) -> Result<(GrpcClient, InputMonitor), ConnectError> {
        let channel = self.open_monitored_channel(endpoint).await?;
        let monitor = channel.monitor.clone();
        let digest = self.committee.genesis_digest().to_string().parse().expect("hex is ASCII");
        let client =
            BroadcastServiceClient::with_interceptor(channel, CommitteeMetadata { digest })
                .max_decoding_message_size(transport::MAX_REQUEST_BYTES);
        Ok((client, monitor))
    }

    /// Opens a new connection to `endpoint` for any of its services, such as the health service.
    pub async fn open_channel(&self, endpoint: &NodeEndpoint) -> Result<Channel, ConnectError> {
        Ok(self.open_monitored_channel(endpoint).await?.channel)
    }

    /// Tests the link to `endpoint` without a TLS handshake. The caller sets the timeout.
    pub async fn is_reachable(&self, endpoint: &NodeEndpoint) -> bool {
        self.dialer.is_reachable(endpoint).await
    }

    /// Tells a node with a long queue of handshakes from a paused one. The caller sets the timeout.
    pub async fn is_running(&self, endpoint: &NodeEndpoint) -> bool {
        self.dialer.is_running(endpoint).await.unwrap_or(false)
    }

    /// After calls that began at `start_time` have timed out, returns whether a slow lookup of a host
    /// name may be the cause. If so, that lookup has ended.
    pub async fn wait_for_slow_lookup(&self, start_time: Instant) -> bool {
        self.dialer.wait_for_slow_lookup(start_time).await
    }

    async fn open_monitored_channel(
        &self,
        endpoint: &NodeEndpoint,
    ) -> Result<MonitoredChannel, ConnectError> {
        let monitor = InputMonitor::new(PROBE_BYTES_PER_NODE * self.committee.size() as u64);
        let monitor = if self.endpoints().len() == 1 { monitor.for_single_node() } else { monitor };
        let arguments = (self.clone(), endpoint.clone(), monitor.clone());
        let connector = tower::service_fn(move |_| {
            let (connector, endpoint, monitor) = arguments.clone();
            async move {
                let dialer = connector.dialer.clone();
                let tls = tokio::task::spawn_blocking(move || connector.reload_tls()).await?;
                dialer.open_stream(&tls, &endpoint, monitor).await.map(TokioIo::new)
            }
        });
        // tonic would add its own TLS layer to an https endpoint, so only the origin has that scheme.
        let origin = format!("https://{}", tls::get_node_tls_name(endpoint.node));
        Endpoint::from_static("http://rivenhall")
            .origin(origin.parse().expect("a node's TLS name is a URI authority"))
            .initial_stream_window_size(RESPONSE_WINDOW_BYTES)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .max_frame_size(transport::MAX_HTTP2_FRAME_BYTES)
            .http2_keep_alive_interval(monitor.keepalive_interval)
            .keep_alive_timeout(PING_TIMEOUT)
            .keep_alive_while_idle(true)
            .connect_with_connector(connector)
            .await
            .map(|channel| MonitoredChannel { channel, monitor })
            .map_err(|error| self.classify_error(endpoint.clone(), &error))
    }

    fn reload_tls(&self) -> TlsConnector {
        let (mut tls, file_hash) = (self.tls.lock(), hash_credential_files(&self.profile));
        // Parsing takes several times the CPU time of a handshake.
        if file_hash == tls.file_hash {
            return tls.connector.clone();
        }
        let path = &self.profile.committee;
        // Only the firm's authority is needed, and validating every node's key is slow.
        let result = load_toml(path).and_then(|file: CommitteeFile| {
            let firm = file.firms.iter().find(|firm| firm.name == self.firm);
            let create_error =
                || FileError::new_invalid(path, format!("it has no firm {:?}", self.firm));
            load_tls(&self.profile, firm.ok_or_else(create_error)?)
        });
        match result {
            Ok(connector) => *tls = Credentials { connector, file_hash },
            Err(error) => tracing::warn!("keeping the previous TLS credentials: {error}"),
        }
        tls.connector.clone()
    }

    fn classify_error(
        &self,
        endpoint: NodeEndpoint,
        error: &(dyn Error + 'static),
    ) -> ConnectError {
        let source = iterate_causes(error).find_map(|it| it.downcast_ref::<io::Error>()?.get_ref());
        let cause = iterate_causes(error).last().unwrap_or(error).to_string();
        let firm = self.firm.clone();
        match source.and_then(|it| it.downcast_ref()) {
            _ if source.is_some_and(|it| it.is::<NodeAlert>()) => {
                ConnectError::ClientCertificateRejected { endpoint, firm, cause }
            }
            Some(rustls::Error::AlertReceived(rustls::AlertDescription::NoApplicationProtocol)) => {
                ConnectError::WrongProtocol { endpoint }
            }
            // Temporary, because a proxy may answer in plain text while its node restarts.
            Some(rustls::Error::InvalidMessage(rustls::InvalidMessage::InvalidContentType)) => {
                let cause = "the response is not TLS; use the node's listen.grpc port".to_owned();
                ConnectError::Unreachable { endpoint, cause }
            }
            // The client's configuration is right, and the firm's other nodes may be usable.
            Some(rustls::Error::InvalidCertificate(
                CertificateError::ExpiredContext { .. }
                | CertificateError::NotValidYetContext { .. },
            )) => ConnectError::Unreachable { endpoint, cause },
            Some(rustls::Error::InvalidCertificate(_)) => {
                ConnectError::NodeCertificateRejected { endpoint, firm, cause }
            }
            _ => ConnectError::Unreachable { endpoint, cause },
        }
    }
}

/// Adds the client's committee digest to every call.
#[derive(Clone, Debug)]
pub struct CommitteeMetadata {
    digest: AsciiMetadataValue,
}

impl Interceptor for CommitteeMetadata {
    fn call(&mut self, mut request: Request<()>) -> Result<Request<()>, Status> {
        request.metadata_mut().insert(transport::COMMITTEE_DIGEST_KEY, self.digest.clone());
        Ok(request)
    }
}

/// Formats `error` with its causes, since tonic's own text is only "transport error".
pub fn describe_error(error: &(dyn Error + 'static)) -> String {
    let mut descriptions: Vec<_> = iterate_causes(error)
        .map(|cause| match cause.downcast_ref::<Status>() {
            Some(status) => status.message().to_owned(),
            None => cause.to_string(),
        })
        .collect();
    descriptions.dedup_by(|cause, effect| effect.contains(cause.as_str()));
    descriptions.join(": ")
}

fn iterate_causes<'a>(
    error: &'a (dyn Error + 'static),
) -> impl Iterator<Item = &'a (dyn Error + 'static)> {
    iter::successors(Some(error), |&error| error.source())
}

/// Returns the one firm that operates all endpoints of `profile`.
fn find_firm<'a>(profile: &Profile, file: &'a CommitteeFile) -> Result<&'a FirmEntry, String> {
    let get_firm = |endpoint: &NodeEndpoint| {
        file.get_firm(endpoint.node).ok_or_else(|| {
            let (path, last_id) = (profile.committee.display(), file.nodes.len() - 1);
            format!("{endpoint} is not in {path}, which has the nodes 0 to {last_id}")
        })
    };
    let first_firm = get_firm(&profile.endpoints[0])?;
    for endpoint in &profile.endpoints {
        let name = &get_firm(endpoint)?.name;
        if *name != first_firm.name {
            return Err(format!(
                "{endpoint} belongs to firm {name:?}, but the first endpoint belongs to {:?}; \
                 list only nodes of the client's firm",
                first_firm.name
            ));
        }
    }
    Ok(first_firm)
}

fn hash_credential_files(profile: &Profile) -> u64 {
    let paths = [&profile.committee, &profile.certificate, &profile.key];
    BuildHasherDefault::<DefaultHasher>::new().hash_one(paths.map(|path| std::fs::read(path).ok()))
}

fn load_tls(profile: &Profile, firm: &FirmEntry) -> Result<TlsConnector, FileError> {
    let root_store = firm
        .parse_root_store()
        .map_err(|error| FileError::new_invalid(&profile.committee, error))?;
    let chain = tls::load_certificate_chain(&profile.certificate)?;
    let mut config = tls::create_config_builder(ClientConfig::builder_with_provider)
        .with_root_certificates(root_store)
        .with_client_auth_cert(chain.clone(), tls::load_matching_key(&profile.key, &chain)?)
        .map_err(|error| {
            let certificate = profile.certificate.display();
            let reason = format!("it is not a usable key for {certificate}: {error}");
            FileError::new_invalid(&profile.key, reason)
        })?;
    config.alpn_protocols = vec![b"h2".to_vec()];
    Ok(Arc::new(config).into())
}
