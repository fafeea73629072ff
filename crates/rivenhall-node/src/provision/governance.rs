//! A firm's governance key, and the record that keeps it from approving two changes in one attempt.

use std::path::PathBuf;
use std::sync::Arc;

use rivenhall_api::load_toml;
use rivenhall_protocol::{
    Approver, Ballot, Committee, GovernanceError, InvalidInput, Proposal, ProposalFile, PublicKey,
    SigningKey,
};
use serde::{Deserialize, Serialize};

use super::files::{PRIVATE_MODE, generate_signing_key, write_toml};
use super::firm::FirmDirectory;
use crate::error::{NodeError, Result};
use crate::identity::load_key_file;

const KEY_FILE: &str = "governance.key";
const RECORD_FILE: &str = "approvals.toml";

/// Every change that the firm has approved.
#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ApprovalRecord {
    proposals: Vec<Proposal>,
}

impl FirmDirectory {
    /// Generates the governance key, and adds its public key to the member file.
    pub fn generate_governance_key(&self) -> Result<PublicKey> {
        let (mut member, path) = (self.load_member()?, self.path().join(KEY_FILE));
        if member.firm.governance_key.is_some() {
            let rule =
                "its member.toml already has a governance_key, and keys are never overwritten";
            return Err(InvalidInput::new("firm directory", self.path().display(), rule).into());
        }
        // An interrupted call may have left the key.
        let key =
            if path.exists() { self.load_governance_key()? } else { generate_signing_key(&path)? };
        member.firm.governance_key = Some(key.public_key());
        self.save_member(&member)?;
        Ok(key.public_key())
    }

    /// M2: verifies `file` against the firm's committee file, and signs its proposal. Also returns the
    /// committee that it would change. A firm whose governance key is not yet in that committee signs
    /// with the node keys at `node_key_paths`, which default to those in this directory.
    pub fn approve_proposal(
        &self,
        file: &ProposalFile,
        node_key_paths: &[PathBuf],
    ) -> Result<(Ballot, Arc<Committee>)> {
        let committee = file.verify(&self.load_committee()?.into())?;
        let (firm, proposal) = (self.load_member()?.firm.name, &file.proposal);
        let added_key =
            proposal.change.as_ref().and_then(|it| it.added_governance_keys.get(&firm).copied());
        if let Some(listed) =
            added_key.or(proposal.find_key(&Approver::Firm(firm.clone()), &committee))
        {
            let actual = self.load_governance_key()?.public_key();
            if actual != listed {
                let reason = format!(
                    "its public key is {actual}, but firm {firm:?} is listed with {listed}"
                );
                return Err(NodeError::from_credential(
                    "governance key",
                    &self.path().join(KEY_FILE),
                    reason,
                ));
            }
        }
        let signers = self.load_signers(proposal, &firm, node_key_paths, &committee)?;
        let Some((approver, _)) = signers.first() else {
            let rule = "it has no key that can approve this proposal; to introduce governance keys, pass the signing.key of its nodes with --signing-key";
            return Err(InvalidInput::new("firm", firm, rule).into());
        };
        if proposal.change.is_some() {
            self.record_approval(proposal, approver)?;
        }
        let approvals = signers.into_iter().map(|(approver, key)| proposal.approve(approver, &key));
        Ok((Ballot { proposal: proposal.clone(), approvals: approvals.collect() }, committee))
    }

    fn load_signers(
        &self,
        proposal: &Proposal,
        firm: &str,
        node_key_paths: &[PathBuf],
        committee: &Committee,
    ) -> Result<Vec<(Approver, SigningKey)>> {
        let approvers = proposal.list_approvers(firm, committee);
        let get_default_path = |approver: &Approver| match approver {
            Approver::Firm(_) => Some(self.path().join(KEY_FILE)),
            Approver::Node(node) => {
                Some(self.get_signing_key_path(*node)).filter(|path| path.exists())
            }
        };
        let paths = match node_key_paths {
            [] => approvers.iter().filter_map(get_default_path).collect(),
            paths => paths.to_vec(),
        };
        let mut signers = std::collections::BTreeMap::new();
        for path in paths {
            let key = load_key_file("signing key", &path)?;
            let approver = approvers
                .iter()
                .find(|it| proposal.find_key(it, committee) == Some(key.public_key()));
            let reason = "it is not a key with which this firm can approve the proposal";
            let approver =
                approver.ok_or_else(|| NodeError::from_credential("signing key", &path, reason))?;
            signers.insert(approver.clone(), key);
        }
        Ok(signers.into_iter().collect())
    }

    /// The record is durable before any signature exists.
    fn record_approval(&self, proposal: &Proposal, approver: &Approver) -> Result<()> {
        let path = self.path().join(RECORD_FILE);
        let mut record: ApprovalRecord =
            if path.exists() { load_toml(&path)? } else { Default::default() };
        let get_slot = |it: &Proposal| (it.committee_digest, it.attempt);
        match record.proposals.iter().find(|it| get_slot(it) == get_slot(proposal)) {
            Some(earlier) if earlier != proposal => {
                let (approver, attempt) = (approver.clone(), proposal.attempt);
                return Err(GovernanceError::SecondApproval { approver, attempt }.into());
            }
            // An interrupted call may not have synced it.
            Some(_) => {}
            None => record.proposals.push(proposal.clone()),
        }
        write_toml(&path, &record, PRIVATE_MODE)
    }

    fn load_governance_key(&self) -> Result<SigningKey> {
        load_key_file("governance key", &self.path().join(KEY_FILE))
    }
}
