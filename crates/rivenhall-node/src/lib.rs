//! Rivenhall's node runtime: it connects the protocol's state machine to disks, sockets and clocks.
//!
//! ```text
//! peers   <-> peer (a reader and a writer task each) <-> engine (one task) -> log thread -> disk
//! clients <-> grpc (a task per stream)               <->
//! ```
//!
//! Hashing, signature verification, TLS and reads from the store run in the connections' tasks, so
//! the engine handles only verified messages and references to the log.

mod archive;
mod certificate;
mod check;
mod client_certificates;
mod config;
mod connection_limits;
mod cpu_quota;
mod encryption_key;
mod engine;
mod error;
mod file_versions;
mod first_start;
mod foreground;
mod grpc;
mod http;
mod identity;
mod idle_polling;
mod key_file;
mod listener;
mod log_limiter;
mod memory;
mod metrics;
mod moderation;
mod monitor;
mod node;
mod peer;
mod permissions;
pub mod pkcs11;
pub mod process;
pub mod provision;
mod reload;
mod supervisor;
#[cfg(feature = "testing")]
pub mod testing;
mod trust;

pub use archive::ArchiveConfig;
pub use certificate::SerialNumber;
pub use check::check_node;
pub use config::{
    ListenAddresses, NetworkConfig, NodeConfig, ProtocolConfig, StorageConfig, TlsFiles,
    parse_duration,
};
pub use cpu_quota::count_usable_cores;
pub use error::NodeError;
pub use foreground::{register_stop_signals, run_until_stopped};
pub use key_file::load_signing_key;
pub use memory::MemoryDemand;
pub use moderation::moderate_wake_ups;
pub use node::{Node, init_node};
pub use peer::PeerInterceptor;
pub use permissions::{ClientEntry, ClientName, ClientsFile, NamePattern};
