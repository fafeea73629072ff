//! A firm's governance key, and the record that keeps it from approving two changes in one attempt.

use std::path::PathBuf;
use std::sync::Arc;

use rivenhall_api::{load_toml, read_text};
use rivenhall_protocol::{
    Approval, Approver, Ballot, Committee, GovernanceError, InvalidInput, Proposal, ProposalFile,
    PublicKey, Signature,
};
use serde::{Deserialize, Serialize};

use super::files::{PRIVATE_MODE, write_file, write_toml};
use super::firm::FirmDirectory;
use crate::error::{NodeError, Result};
use crate::key_file::{NewKeyFile, PrivateKey};
use crate::pkcs11::Pkcs11Uri;

const KEY_FILE: &str = "governance.key";
const KEY_PARAMETER: &str = "governance key";
const RECORD_FILE: &str = "approvals.toml";

/// Every change that the firm has approved.
#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ApprovalRecord {
    proposals: Vec<Proposal>,
}

impl FirmDirectory {
    /// Generates the governance key, in `token` if there is one, and puts its public key into the
    /// member file. If `is_replacement`, the previous key stays in the directory under another name.
    pub fn generate_governance_key(
        &self,
        is_replacement: bool,
        token: Option<&Pkcs11Uri>,
    ) -> Result<PublicKey> {
        let (mut member, path) = (self.load_member()?, self.path().join(KEY_FILE));
        let reject =
            |rule| Err(InvalidInput::new("firm directory", self.path().display(), rule).into());
        let previous = member.firm.governance_key;
        if previous.is_some() && !is_replacement {
            return reject(
                "its member.toml already has a governance_key, and keys are never overwritten; \
                 pass --replace to generate the next one",
            );
        }
        let key =
            token.map_or_else(|| NewKeyFile::generate(None), NewKeyFile::generate_in_token)?;
        if previous == Some(key.public_key) {
            return reject("--pkcs11 names its current governance key; name another object");
        }
        // An interrupted call may have left a key too.
        if path.exists() {
            let old_key = PrivateKey::load(KEY_PARAMETER, &path)?.public_key();
            write_file(&self.get_previous_key_path(old_key), &read_text(&path)?, PRIVATE_MODE)?;
        }
        write_file(&path, &key.text, PRIVATE_MODE)?;
        member.firm.governance_key = Some(key.public_key);
        self.save_member(&member)?;
        Ok(key.public_key)
    }

    /// Signs with the firm's newest governance key. `bytes` must start with a domain tag.
    pub fn sign_with_governance_key(&self, bytes: &[u8]) -> Result<(PublicKey, Signature)> {
        let key = PrivateKey::load(KEY_PARAMETER, &self.path().join(KEY_FILE))?;
        Ok((key.public_key(), key.sign(bytes)?))
    }

    /// M2: verifies `file` against the firm's committee file, and signs its proposal. Also returns the
    /// committee that it would change. A firm whose governance key is not yet in that committee, or is
    /// being replaced, signs with the node keys at `node_key_paths`, which default to those in this directory.
    pub fn approve_proposal(
        &self,
        file: &ProposalFile,
        node_key_paths: &[PathBuf],
    ) -> Result<(Ballot, Arc<Committee>)> {
        let committee = file.verify(&self.load_committee()?.into())?;
        let (firm, proposal) = (self.load_member()?.firm.name, &file.proposal);
        // The firm must hold the key that the proposal gives it.
        if let Some(&key) = proposal.change.as_ref().and_then(|it| it.governance_keys.get(&firm)) {
            self.load_governance_key(key)?;
        }
        let signers = self.load_signers(proposal, &firm, node_key_paths, &committee)?;
        let Some((approver, _)) = signers.first() else {
            let rule = "it has no key that can approve this proposal; to add or replace its governance key, pass the signing.key of its nodes with --signing-key";
            return Err(InvalidInput::new("firm", firm, rule).into());
        };
        if proposal.change.is_some() {
            self.record_approval(proposal, approver)?;
        }
        let approvals = signers.into_iter().map(|(approver, key)| {
            Ok(Approval { approver, signature: key.sign(&proposal.build_signed_bytes())? })
        });
        let approvals = approvals.collect::<Result<_>>()?;
        Ok((Ballot { proposal: proposal.clone(), approvals }, committee))
    }

    fn load_signers(
        &self,
        proposal: &Proposal,
        firm: &str,
        node_key_paths: &[PathBuf],
        committee: &Committee,
    ) -> Result<Vec<(Approver, PrivateKey)>> {
        let approvers = proposal.list_approvers(firm, committee);
        let mut signers = std::collections::BTreeMap::new();
        let mut paths = node_key_paths.to_vec();
        for approver in approvers.iter().filter(|_| node_key_paths.is_empty()) {
            match approver {
                Approver::Firm(_) => {
                    let listed = proposal.find_key(approver, committee).expect("it is an approver");
                    signers.insert(approver.clone(), self.load_governance_key(listed)?);
                }
                Approver::Node(node) => {
                    paths.extend(Some(self.get_signing_key_path(*node)).filter(|it| it.exists()));
                }
            }
        }
        for path in paths {
            let key = PrivateKey::load("signing key", &path)?;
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

    fn get_previous_key_path(&self, key: PublicKey) -> PathBuf {
        self.path().join(format!("governance-{key:.16}.key"))
    }

    /// A previous key approves until the firms have replaced it.
    fn load_governance_key(&self, listed: PublicKey) -> Result<PrivateKey> {
        let path = Some(self.get_previous_key_path(listed)).filter(|path| path.exists());
        let path = path.unwrap_or_else(|| self.path().join(KEY_FILE));
        let key = PrivateKey::load(KEY_PARAMETER, &path)?;
        if key.public_key() != listed {
            let reason = format!(
                "its public key is {}, but the firm is listed with {listed}",
                key.public_key()
            );
            return Err(NodeError::from_credential(KEY_PARAMETER, &path, reason));
        }
        Ok(key)
    }
}
