//! `rivenhall tls`: renews a node's certificate, and replaces a firm's certificate authority.

use std::path::PathBuf;

use anyhow::Result;
use clap::Subcommand;
use rivenhall_node::NodeConfig;

use crate::arguments::{FirmArgument, ValidityArgument};
use crate::output::print_line;

/// Renew TLS certificates, without a quorum or a restart
#[derive(Subcommand)]
pub(crate) enum Command {
    /// Replace a node's TLS key and certificate
    Renew {
        #[command(flatten)]
        firm: FirmArgument,
        /// The node's private settings, such as DIR/node-0/node.toml
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        #[command(flatten)]
        validity: ValidityArgument,
    },
    /// Issue from a new certificate authority; member.toml lists the previous one too
    RotateCa(FirmArgument),
    /// Remove the previous certificate authorities from member.toml
    RetireCa(FirmArgument),
}

pub(super) fn run(command: Command) -> Result<()> {
    let (Command::Renew { firm, .. } | Command::RotateCa(firm) | Command::RetireCa(firm)) =
        &command;
    let firm = firm.open_directory()?;
    let next_step = format!(
        "Send {} to every firm, which assembles the committee file again and gives it to its nodes.",
        firm.member_path().display()
    );
    match command {
        Command::Renew { config, validity, .. } => {
            let (config, expires_at) = (NodeConfig::load(config)?, validity.get_expiry());
            firm.renew_node(&config, *expires_at)?;
            print_line(format_args!(
                "wrote {} and {}, which expires at {expires_at}\n\
                 This takes effect 2 s after node {} has both files.",
                config.tls.key.display(),
                config.tls.certificate.display(),
                config.node_id
            ))
        }
        Command::RotateCa(_) => {
            firm.rotate_authority()?;
            print_line(format_args!(
                "added a new certificate authority\n{next_step}\n\
                 Only then renew the firm's nodes and clients, and run `rivenhall tls retire-ca`."
            ))
        }
        Command::RetireCa(_) => {
            firm.retire_authorities()?;
            print_line(format_args!("removed the previous certificate authorities\n{next_step}"))
        }
    }
}
