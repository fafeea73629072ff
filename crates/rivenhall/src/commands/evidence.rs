//! `rivenhall evidence`: fetches the proof that a node equivocated, and verifies one offline.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use clap::Subcommand;
use rivenhall_api::read_text;
use rivenhall_protocol::{Committee, EquivocationProof, NodeId};

use crate::arguments::{CommitteeArguments, ProfileArgument};
use crate::output::{format_table, print_line};

/// Export or verify the proof that a node signed two conflicting batches
#[derive(Subcommand)]
pub(crate) enum Command {
    /// Print the evidence against a node as JSON
    ///
    /// The evidence holds two signed batch headers, and discloses no message.
    Export {
        #[command(flatten)]
        profile: ProfileArgument,
        /// A node that `rivenhall status` shows as equivocating
        node: u16,
    },
    /// Verify evidence offline; the exit status is 0 only if it is valid
    Verify {
        #[command(flatten)]
        committee: CommitteeArguments,
        /// The output of `rivenhall evidence export`
        evidence_file: PathBuf,
    },
}

pub(super) async fn run(command: Command) -> Result<()> {
    match command {
        Command::Export { profile, node } => {
            let proof = profile.connect_client().await?.get_evidence(NodeId(node)).await?;
            print_line(serde_json::to_string_pretty(&proof)?)
        }
        Command::Verify { committee, evidence_file } => {
            let committee = committee.load_committee()?;
            verify_evidence(&committee, &evidence_file)
        }
    }
}

fn verify_evidence(committee: &Committee, path: &Path) -> Result<()> {
    let proof: EquivocationProof = serde_json::from_str(&read_text(path)?).with_context(|| {
        format!("{} is not evidence from `rivenhall evidence export`", path.display())
    })?;
    proof.verify(committee).with_context(|| format!("{} is invalid", path.display()))?;
    let [first, second] = proof.evidence.headers();
    let fields = format_table([
        format!("Firm:\t{}", proof.firm),
        format!("Public key:\t{}", committee.public_key(proof.node)),
        format!("Incarnation:\t{}", first.incarnation),
        format!("First batch:\t{} at height {}", first.digest(), first.height),
        format!("Second batch:\t{} at height {}", second.digest(), second.height),
        format!("Committee:\t{}", proof.committee_digest),
    ]);
    print_line(format_args!("valid: node {} signed two conflicting batches\n{fields}", proof.node))
}
