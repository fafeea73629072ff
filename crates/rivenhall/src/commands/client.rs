//! `rivenhall client`: issues, renews and revokes the certificates of a firm's applications.

use std::path::Path;

use anyhow::Result;
use clap::{Args, Subcommand};
use humantime::Timestamp;
use rivenhall_node::{ClientEntry, ClientName, NamePattern};
use rivenhall_protocol::{ConsumerName, SubjectPattern};

use crate::arguments::{FirmArgument, ValidityArgument};
use crate::output::print_line;

/// Manage a firm's clients and their permissions in DIR/clients.toml
#[derive(Subcommand)]
pub(crate) enum Command {
    /// Add a client, and write its key, certificate and profile into DIR/client-NAME
    ///
    /// The client can read the status of the firm's nodes, and otherwise only do what the options
    /// allow. Each option can be repeated, or take a comma-separated list.
    Issue {
        #[command(flatten)]
        client: ClientArguments,
        /// Subjects that it may publish to, such as 'settlement.>'
        #[arg(long, value_name = "PATTERN", value_delimiter = ',')]
        publish: Vec<SubjectPattern>,
        /// Subjects that it may read
        #[arg(long, value_name = "PATTERN", value_delimiter = ',')]
        subscribe: Vec<SubjectPattern>,
        /// A producer name that it may use; a final * matches any suffix
        #[arg(long = "producer", value_name = "NAME", value_delimiter = ',', requires = "publish")]
        producers: Vec<NamePattern>,
        /// A named consumer that it may resume and commit; a final * matches any suffix
        ///
        /// Without this option, a client with --subscribe and without --admin gets `default`, the
        /// consumer of a node that declares none.
        #[arg(long = "consumer", value_name = "NAME", value_delimiter = ',')]
        consumers: Vec<NamePattern>,
        /// Let it change retention and list all consumers
        #[arg(long)]
        admin: bool,
        /// Accept every certificate from the firm's CA with this name, for automatic renewal
        #[arg(long)]
        any_serial: bool,
        #[command(flatten)]
        validity: ValidityArgument,
    },
    /// Replace a client's key and certificate; the previous ones stay valid
    Renew {
        #[command(flatten)]
        client: ClientArguments,
        #[command(flatten)]
        validity: ValidityArgument,
    },
    /// Remove a client; each node that has the new clients.toml closes its connections
    Revoke {
        #[command(flatten)]
        client: ClientArguments,
        /// Keep the client and its newest certificate, and revoke the earlier ones
        #[arg(long)]
        superseded: bool,
    },
}

#[derive(Args)]
pub(crate) struct ClientArguments {
    #[command(flatten)]
    firm: FirmArgument,
    /// The client's name: lower-case letters, digits and hyphens
    name: ClientName,
}

pub(super) fn run(command: Command) -> Result<()> {
    let (Command::Issue { client, .. }
    | Command::Renew { client, .. }
    | Command::Revoke { client, .. }) = &command;
    let (firm, name) = (client.firm.open_directory()?, client.name.clone());
    let summary = match command {
        Command::Issue {
            publish,
            subscribe,
            producers,
            mut consumers,
            admin,
            any_serial,
            validity,
            ..
        } => {
            // A node keeps every message until some client has committed it under this name.
            if consumers.is_empty() && !subscribe.is_empty() && !admin {
                consumers.push(ConsumerName::default().to_string().parse()?);
            }
            let entry = ClientEntry {
                serials: Vec::new(),
                any_serial,
                publish,
                subscribe,
                producers,
                consumers,
                admin,
            };
            let expires_at = validity.get_expiry();
            describe_profile(&firm.issue_client(&name, entry, *expires_at)?, expires_at)
        }
        Command::Renew { validity, .. } => {
            let expires_at = validity.get_expiry();
            describe_profile(&firm.renew_client(&name, *expires_at)?, expires_at)
        }
        Command::Revoke { superseded: true, .. } => {
            firm.revoke_superseded_certificates(&name)?;
            format!("revoked all but the newest certificate of client {name}")
        }
        Command::Revoke { superseded: false, .. } => {
            firm.revoke_client(&name)?;
            format!("revoked client {name}")
        }
    };
    print_line(format_args!(
        "{summary}\nThis takes effect 2 s after each node of the firm has {}.",
        firm.clients_path().display()
    ))
}

fn describe_profile(path: &Path, expires_at: Timestamp) -> String {
    format!("issued a certificate for the profile {}; it expires at {expires_at}", path.display())
}
