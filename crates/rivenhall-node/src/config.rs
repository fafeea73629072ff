//! `node.toml`: one node's private settings.

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::time::Duration;

use bytesize::ByteSize;
use rivenhall_api::{FileError, load_toml, resolve_path, save_toml, validate_socket_path};
use rivenhall_protocol::{Committee, ConsumerName, InvalidInput, MAX_CONSUMERS, NodeId, Settings};
use rivenhall_storage::StoreOptions;
use serde::{Deserialize, Serialize};

use crate::archive::ArchiveConfig;
use crate::error::{NodeError, Result};

/// A smaller value is a mistake in the unit.
const MIN_STORAGE_SIZE: ByteSize = ByteSize::mib(1);
/// The largest default payload once a second. A lower value is probably a count of messages.
const MIN_RATE: ByteSize = ByteSize::mib(1);

/// An interval adds to every message's latency, so a larger value is a mistake in the unit.
const MAX_INTERVAL: Duration = Duration::from_secs(1);

/// Twice the time for which a client uses one generated name.
const MIN_PRODUCER_LIFETIME: Duration = Duration::from_mins(10);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    pub node_id: NodeId,
    /// The committee file.
    pub committee: PathBuf,
    /// The firm's `clients.toml`.
    pub clients: PathBuf,
    /// The file with the node's Ed25519 seed, as 64 hexadecimal digits.
    pub signing_key: PathBuf,
    /// See [`Self::list_consumers`].
    #[serde(default)]
    pub consumers: BTreeSet<ConsumerName>,
    /// Lets a node without consumers delete messages that no application has read, so that it never
    /// fills a disk. It is off because those messages and their certificates are lost; turn it on
    /// only if no application depends on this node (`journal/decisions/default-retention.md`).
    #[serde(default)]
    pub discard_unread_messages: bool,
    /// Also serves gRPC on this Unix socket, which spares clients on the same machine the encryption.
    pub grpc_socket: Option<PathBuf>,
    /// Keeps every core busy at idle priority while the node is congested or behind, which lowers the
    /// highest steal by a third to a half. It is off because it would use up a container's CPU quota, and
    /// its gain in latency is unproven. Turn it on if the node has a virtual machine to itself, and steal
    /// keeps it behind (`journal/decisions/catch-up-cost.md`).
    #[serde(default)]
    pub poll_idle_cores: bool,
    /// Reduces the caches and queues until their sum fits. `None` keeps their defaults.
    #[serde(default, with = "size_text")]
    pub memory_limit: Option<ByteSize>,
    pub listen: ListenAddresses,
    pub tls: TlsFiles,
    #[serde(default)]
    pub storage: StorageConfig,
    #[serde(default)]
    pub protocol: ProtocolConfig,
    #[serde(default)]
    pub network: NetworkConfig,
    pub archive: Option<ArchiveConfig>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NetworkConfig {
    /// The kernel's name of the TCP congestion control for peer connections. `None` selects BBR
    /// where the kernel allows it.
    pub congestion_control: Option<String>,
    /// Sends parity to other regions for at least this packet loss, which spares the first seconds
    /// of loss their retransmissions. It is 0 because parity costs bytes and CPU; raise it if loss
    /// comes in short episodes (`journal/decisions/packet-loss.md`).
    pub min_loss_per_mille: u8,
    /// Per second, for each connection to another region, and for all datagrams together.
    pub max_remote_rate: ByteSize,
}

impl Default for NetworkConfig {
    fn default() -> Self {
        Self { congestion_control: None, min_loss_per_mille: 0, max_remote_rate: ByteSize::mib(64) }
    }
}

/// Behind a proxy or address translation, these differ from the addresses that others dial.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ListenAddresses {
    pub peer: SocketAddr,
    pub grpc: SocketAddr,
    #[serde(default = "ListenAddresses::get_default_http")]
    pub http: SocketAddr,
}

impl ListenAddresses {
    /// Loopback, because that port has no authentication.
    pub fn get_default_http() -> SocketAddr {
        (Ipv4Addr::LOCALHOST, 7002).into()
    }

    fn validate(self) -> Result<(), InvalidInput> {
        let (peer, grpc, http) =
            (("listen.peer", self.peer), ("listen.grpc", self.grpc), ("listen.http", self.http));
        for ((key, address), (other_key, other)) in [(grpc, peer), (http, peer), (http, grpc)] {
            let ips = [address.ip(), other.ip()];
            let shares_interface = ips[0] == ips[1] || ips.iter().any(IpAddr::is_unspecified);
            if shares_interface && address.port() == other.port() && address.port() != 0 {
                let rule = format!("{other_key} uses the same port");
                return Err(InvalidInput::new(key, address, rule));
            }
        }
        Ok(())
    }
}

/// PEM files that identify the node to peers and to clients.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsFiles {
    pub certificate: PathBuf,
    pub key: PathBuf,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct StorageConfig {
    pub data_directory: PathBuf,
    /// The limit on the total size of the files in `data_directory`. `None` selects most of its volume.
    #[serde(with = "size_text")]
    pub disk_budget: Option<ByteSize>,
    /// S2: `--restored`. It applies to one start, so the file cannot set it.
    #[serde(skip)]
    pub is_restored: bool,
    /// `--bootstrap`, which the file cannot set either.
    #[serde(skip)]
    pub allows_bootstrap: bool,
    /// G3: `--adopt-archive`, which applies to one start too.
    #[serde(skip)]
    pub is_adopting_archive: bool,
    /// How long messages that nobody holds stay readable, unless the budget needs their space.
    #[serde(with = "duration_text")]
    pub replay_retention: Duration,
    /// See [`StoreOptions::direct_io`].
    pub direct_io: bool,
    /// The memory for recent batches.
    #[serde(with = "size_text")]
    pub batch_cache: ByteSize,
}

impl Default for StorageConfig {
    fn default() -> Self {
        let options = StoreOptions::default();
        Self {
            data_directory: "data".into(),
            disk_budget: None,
            replay_retention: options.replay_retention,
            direct_io: options.direct_io,
            batch_cache: ByteSize(options.batch_cache_bytes as u64),
            is_restored: false,
            allows_bootstrap: false,
            is_adopting_archive: false,
        }
    }
}

impl StorageConfig {
    pub(crate) fn to_options(&self, committee: &Committee) -> Result<StoreOptions> {
        let (limits, node_count) = (committee.limits(), committee.size());
        let (min_bytes, reason) = (
            committee.get_min_disk_budget_bytes(),
            "two quorums of acks, or twice limits.max_batch_bytes for each node",
        )
            .max((
                limits.get_min_range_budget_bytes(node_count),
                "eight ranges of limits.range_bytes for each node",
            ))
            .max((
                committee.get_min_quota_budget_bytes(),
                "eight times the names of limits.name_quotas",
            ))
            .max((limits.min_disk_budget_bytes, "the committee's limits.min_disk_budget_bytes"));
        if let Some(budget) = self.disk_budget.filter(|budget| budget.as_u64() < min_bytes) {
            let rule = format!("expected at least {}: {reason}", ByteSize(min_bytes));
            return Err(InvalidInput::new("storage.disk_budget", budget, rule).into());
        }
        Ok(StoreOptions {
            disk_budget_bytes: self
                .disk_budget
                .map_or(StoreOptions::VOLUME_BUDGET, |it| it.as_u64()),
            replay_retention: self.replay_retention,
            direct_io: self.direct_io,
            batch_cache_bytes: self.batch_cache.as_u64() as usize,
            extra_compaction_threads: 2,
            ..StoreOptions::default()
        })
    }
}

/// Values that replace the defaults of [`Settings`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ProtocolConfig {
    #[serde(with = "duration_text")]
    pub batch_interval: Option<Duration>,
    #[serde(with = "duration_text")]
    pub ack_interval: Option<Duration>,
    #[serde(with = "duration_text")]
    pub unnamed_producer_lifetime: Option<Duration>,
    /// Per second.
    #[serde(with = "size_text")]
    pub guaranteed_rate: ByteSize,
    /// Receives from every signer directly, without regional relays. That saves up to two hops
    /// inside a region. It is off because it multiplies the bytes across regions by the size of a
    /// region; turn it on only if those are free and the load is low
    /// (`journal/decisions/regional-relays.md`).
    pub receive_directly: bool,
    /// Waits for TCP's retransmissions under packet loss, instead of sending datagrams with parity.
    /// That saves about half of the bytes across regions while there is loss. It is off because it
    /// raises p99; turn it on if those bytes matter more (`journal/decisions/packet-loss.md`).
    #[serde(alias = "disable_detours")]
    pub disable_parity: bool,
    /// Set by `node run --rejoin` alone, so that it cannot be forgotten in a file.
    #[serde(skip)]
    pub is_rejoining: bool,
    /// M15: a property of the program, not of its configuration file.
    #[serde(skip)]
    pub max_protocol_version: u32,
}

impl Default for ProtocolConfig {
    fn default() -> Self {
        Self {
            batch_interval: None,
            ack_interval: None,
            unnamed_producer_lifetime: None,
            guaranteed_rate: ByteSize(Settings::default().guaranteed_bytes_per_second),
            receive_directly: false,
            disable_parity: false,
            is_rejoining: false,
            max_protocol_version: Settings::default().max_protocol_version,
        }
    }
}

impl ProtocolConfig {
    pub(crate) fn to_settings(self, regions: Vec<String>) -> Settings {
        let Self { batch_interval, ack_interval, unnamed_producer_lifetime, is_rejoining, .. } =
            self;
        let unnamed_producer_lifetime =
            unnamed_producer_lifetime.unwrap_or(Settings::default().unnamed_producer_lifetime);
        Settings {
            batch_interval,
            ack_interval,
            unnamed_producer_lifetime,
            is_rejoining,
            guaranteed_bytes_per_second: self.guaranteed_rate.0,
            max_protocol_version: self.max_protocol_version,
            regions: if self.receive_directly { Vec::new() } else { regions },
            ..Settings::default()
        }
    }
}

impl NodeConfig {
    /// Reads and validates the file at `path`. Its paths, which are relative to its directory,
    /// become absolute.
    pub fn load(path: impl AsRef<Path>) -> Result<Self> {
        let path = path.as_ref();
        let mut config: Self = load_toml(path)?;
        config.validate().map_err(|error| FileError::new_invalid(path, error))?;
        let absolute_path = std::path::absolute(path)
            .map_err(|error| NodeError::from_io("resolve", path, error))?;
        for field in [
            &mut config.committee,
            &mut config.clients,
            &mut config.signing_key,
            &mut config.tls.certificate,
            &mut config.tls.key,
            &mut config.storage.data_directory,
        ]
        .into_iter()
        .chain(&mut config.grpc_socket)
        {
            *field = resolve_path(&absolute_path, field);
        }
        let result = config.grpc_socket.as_deref().map_or(Ok(()), validate_socket_path);
        result.map_err(|reason| FileError::new_invalid(path, format!("grpc_socket: {reason}")))?;
        Ok(config)
    }

    pub fn save(&self, path: impl AsRef<Path>) -> Result<()> {
        Ok(save_toml(path, self)?)
    }

    /// The node keeps every message until all of these have committed it. If nothing else would keep
    /// an unread message, that is the consumer `default`.
    pub fn list_consumers(&self) -> BTreeSet<ConsumerName> {
        if self.consumers.is_empty() && self.archive.is_none() && !self.discard_unread_messages {
            return [ConsumerName::default()].into();
        }
        self.consumers.clone()
    }

    pub(crate) fn validate(&self) -> Result<(), InvalidInput> {
        if self.discard_unread_messages && !self.consumers.is_empty() {
            let rule = "the node keeps every message for its `consumers`; remove one of the two";
            return Err(InvalidInput::new("discard_unread_messages", true, rule));
        }
        if self.consumers.len() > MAX_CONSUMERS {
            let rule = format!("the limit is {MAX_CONSUMERS}");
            return Err(InvalidInput::new("count of consumers", self.consumers.len(), rule));
        }
        self.listen.validate()?;
        let directory = &self.storage.data_directory;
        // Otherwise the log would be in a subdirectory of that name, on the wrong disk.
        if directory.to_string_lossy().starts_with(['~', '$']) {
            let rule = "`~` and variables are not expanded; write the absolute path";
            return Err(InvalidInput::new("storage.data_directory", directory.display(), rule));
        }
        let StorageConfig { disk_budget, batch_cache, .. } = self.storage;
        for (key, size) in
            [("storage.disk_budget", disk_budget), ("storage.batch_cache", Some(batch_cache))]
        {
            if let Some(size) = size.filter(|&size| size < MIN_STORAGE_SIZE) {
                let rule =
                    format!("expected at least {MIN_STORAGE_SIZE}, with a unit as in \"20GiB\"");
                return Err(InvalidInput::new(key, size, rule));
            }
        }
        if let Some(lifetime) = self.protocol.unnamed_producer_lifetime
            && lifetime < MIN_PRODUCER_LIFETIME
        {
            let [lifetime, minimum] =
                [lifetime, MIN_PRODUCER_LIFETIME].map(humantime::format_duration);
            let rule = format!("expected at least {minimum}");
            return Err(InvalidInput::new("protocol.unnamed_producer_lifetime", lifetime, rule));
        }
        for (key, rate) in [
            ("protocol.guaranteed_rate", self.protocol.guaranteed_rate),
            ("network.max_remote_rate", self.network.max_remote_rate),
        ] {
            if rate < MIN_RATE {
                return Err(InvalidInput::new(key, rate, format!("expected at least {MIN_RATE}")));
            }
        }
        for (parameter, interval) in [
            ("protocol.batch_interval", self.protocol.batch_interval),
            ("protocol.ack_interval", self.protocol.ack_interval),
        ] {
            if let Some(interval) = interval.filter(|&interval| interval > MAX_INTERVAL) {
                let rule = format!("expected at most {MAX_INTERVAL:?}");
                return Err(InvalidInput::new(
                    parameter,
                    humantime::format_duration(interval),
                    rule,
                ));
            }
        }
        Ok(())
    }
}

/// Serde adapter. `ByteSize`'s own serialization rounds, and its error does not show the syntax.
mod size_text {
    use bytesize::{ByteSize, GIB, MIB};
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serializer};

    pub(super) fn serialize<S: Serializer>(
        size: &(impl Into<Option<ByteSize>> + Copy),
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        let Some(size) = (*size).into() else { return serializer.serialize_none() };
        let mut units = [(GIB, "GiB"), (MIB, "MiB")].into_iter();
        let exact_unit = units.find(|&(unit_bytes, _)| size.0.is_multiple_of(unit_bytes));
        let (unit_bytes, unit) = exact_unit.unwrap_or((1, "B"));
        serializer.collect_str(&format_args!("{}{unit}", size.0 / unit_bytes))
    }

    pub(super) fn deserialize<'de, D: Deserializer<'de>, T: From<ByteSize>>(
        deserializer: D,
    ) -> Result<T, D::Error> {
        ByteSize::deserialize(deserializer)
            .map(T::from)
            .map_err(|_| D::Error::custom("expected a size such as \"20GiB\""))
    }
}

/// `humantime` alone accepts only lower-case units.
pub fn parse_duration(text: &str) -> Result<Duration, &'static str> {
    let duration = humantime::parse_duration(&text.to_lowercase())
        .map_err(|_| "expected a duration such as \"10ms\" or \"7days\"")?;
    if humantime::parse_duration(text).is_ok_and(|case_sensitive| case_sensitive != duration) {
        return Err("the unit \"M\" is ambiguous; use \"min\" or \"months\"");
    }
    Ok(duration)
}

/// Serde adapter for [`parse_duration`].
pub(crate) mod duration_text {
    use std::time::Duration;

    pub(crate) use humantime_serde::serialize;
    use serde::de::Error;
    use serde::{Deserialize, Deserializer};

    pub(crate) fn deserialize<'de, D: Deserializer<'de>, T: From<Duration>>(
        deserializer: D,
    ) -> Result<T, D::Error> {
        let text = String::deserialize(deserializer).unwrap_or_default();
        super::parse_duration(&text).map(T::from).map_err(D::Error::custom)
    }
}
