//! `rivenhall keygen`: generates a firm's certificate authority, and the keys of its nodes.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::PathBuf;

use anyhow::Result;
use clap::builder::NonEmptyStringValueParser;
use clap::{Args, Subcommand, value_parser};
use rivenhall_api::{InvalidAddress, validate_address};
use rivenhall_node::pkcs11::Pkcs11Uri;
use rivenhall_node::provision::{FirmDirectory, NodePlan};
use rivenhall_node::{ListenAddresses, StorageConfig};
use rivenhall_protocol::{Committee, NodeId};

use crate::arguments::{FirmArgument, ValidityArgument};
use crate::output::print_line;

/// Generate a firm's keys; only its member.toml is sent to other firms
#[derive(Subcommand)]
pub(crate) enum Command {
    /// Create a firm's private directory with its TLS certificate authority
    Firm {
        /// A new or empty directory
        #[arg(long = "dir", value_name = "DIR")]
        directory: PathBuf,
        /// The firm's name in the committee
        #[arg(long)]
        name: String,
    },
    /// Generate a node's keys and node.toml in DIR/node-ID, and add it to DIR/member.toml
    Node(NodeArguments),
    /// Generate DIR/governance.key, with which the firm approves committee changes
    ///
    /// Its public key goes into DIR/member.toml. No node needs the private key, so keep it offline.
    Governance {
        #[command(flatten)]
        firm: FirmArgument,
        /// Generate the next key, for `committee propose --replace-governance-key`
        #[arg(long)]
        replace: bool,
        /// Generate the key inside a token, or use the Ed25519 key that the URI names:
        /// pkcs11:token=LABEL;object=LABEL?module-path=FILE&pin-source=FILE
        #[arg(long, value_name = "URI")]
        pkcs11: Option<String>,
    },
    /// Generate or rotate the key with which the firm reads private messages
    ///
    /// Adds a private key to DIR/encryption.key, which keeps the earlier ones for older messages, and
    /// writes its public key to DIR/encryption.toml, signed with the governance key. A running node
    /// publishes the encryption.toml beside its clients file within a second.
    Encryption(FirmArgument),
}

#[derive(Args)]
pub(crate) struct NodeArguments {
    #[command(flatten)]
    firm: FirmArgument,
    /// The ID that the firms have agreed on; a committee numbers its nodes from 0 without gaps
    #[arg(long, value_parser = value_parser!(u16).range(..Committee::MAX_SIZE as i64))]
    id: u16,
    /// The region or data center; nodes of one region relay for each other
    #[arg(long, value_parser = NonEmptyStringValueParser::new())]
    region: String,
    /// The address that other firms' nodes dial
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_address)]
    peer_address: String,
    /// The address that the firm's own clients dial
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_address)]
    grpc_address: String,
    /// The listen address for probes, metrics and the dashboard, without authentication
    #[arg(long, value_name = "IP:PORT", default_value_t = ListenAddresses::get_default_http())]
    http_address: SocketAddr,
    /// The node's data directory; a relative path starts at its node.toml
    #[arg(long, value_name = "DIR", default_value = "data")]
    data_directory: PathBuf,
    /// Encrypt the signing key with an AES key in a token, which is generated if it is missing:
    /// pkcs11:token=LABEL;object=LABEL?module-path=FILE&pin-source=FILE
    #[arg(long, value_name = "URI")]
    pkcs11: Option<String>,
    #[command(flatten)]
    validity: ValidityArgument,
}

pub(super) fn run(command: Command) -> Result<()> {
    match command {
        Command::Firm { directory, name } => {
            FirmDirectory::create(&directory, &name, "committee.toml".into())?;
            print_line(format_args!(
                "created firm {name} in {}; add its nodes with `rivenhall keygen node`",
                directory.display()
            ))
        }
        Command::Node(arguments) => generate_node(arguments),
        Command::Encryption(firm) => {
            let firm = firm.open_directory()?;
            let version = firm.generate_encryption_key()?.version;
            print_line(format_args!(
                "added encryption key version {version} to {}\n\
                 Give that file to the firm's readers, as encryption_keys in their profiles. Then copy \
                 {} beside each node's clients file, unless it is there already.",
                firm.keyring_path().display(),
                firm.encryption_key_path().display()
            ))
        }
        Command::Governance { firm, replace, pkcs11 } => {
            let firm = firm.open_directory()?;
            let key = firm.generate_governance_key(replace, parse_uri(pkcs11)?.as_ref())?;
            print_line(format_args!(
                "added governance_key {key} to {}",
                firm.member_path().display()
            ))
        }
    }
}

fn generate_node(arguments: NodeArguments) -> Result<()> {
    let NodeArguments { id, region, peer_address, grpc_address, data_directory, .. } = arguments;
    let (firm, expires_at) = (arguments.firm.open_directory()?, arguments.validity.get_expiry());
    let listen = ListenAddresses {
        peer: derive_listen_address(&peer_address),
        grpc: derive_listen_address(&grpc_address),
        http: arguments.http_address,
    };
    let name = firm.load_member()?.firm.name;
    let plan = NodePlan {
        firm: name,
        region,
        peer_address,
        grpc_address,
        listen,
        expires_at: *expires_at,
    };
    let storage = StorageConfig { data_directory, ..StorageConfig::default() };
    print_line(format_args!(
        "wrote {}; its TLS certificate expires at {expires_at}\n\
         Once the firm has all its nodes, send {} to the other firms.",
        firm.add_node(NodeId(id), &plan, storage, parse_uri(arguments.pkcs11)?.as_ref())?.display(),
        firm.member_path().display()
    ))
}

/// Not a `value_parser`, whose error would repeat the PIN.
fn parse_uri(text: Option<String>) -> Result<Option<Pkcs11Uri>> {
    Ok(text.map(Pkcs11Uri::try_from).transpose()?)
}

fn parse_address(text: &str) -> Result<String, InvalidAddress> {
    validate_address(text).map(|_| text.to_owned())
}

/// Behind address translation the dialed address is on no interface, so the node listens on all of
/// them, unless it is dialed on loopback.
fn derive_listen_address(address: &str) -> SocketAddr {
    let port = validate_address(address).expect("the argument is validated");
    match address.parse::<SocketAddr>() {
        Ok(address) if address.ip().is_loopback() => address,
        Ok(SocketAddr::V6(_)) => (Ipv6Addr::UNSPECIFIED, port).into(),
        _ if address.to_lowercase().starts_with("localhost:") => (Ipv4Addr::LOCALHOST, port).into(),
        _ => (Ipv4Addr::UNSPECIFIED, port).into(),
    }
}
