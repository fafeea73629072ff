//! Governance keys, approvals and successions.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use super::*;

/// Long enough for every node to become current, and for a few rounds of acks.
pub(crate) const SETTLING_TIME: Duration = Duration::from_millis(1500);

pub(crate) fn create_governance_key(firm: u16) -> SigningKey {
    create_key(1000 + firm)
}

pub(crate) fn list_public_keys(
    firms: impl IntoIterator<Item = u16>,
) -> BTreeMap<String, PublicKey> {
    let get_entry = |firm| (format!("firm-{firm}"), create_governance_key(firm).public_key());
    firms.into_iter().map(get_entry).collect()
}

pub(crate) fn create_governed_fixture(node_count: u16, nodes_per_firm: u16) -> Fixture {
    let committee = Committee::clone(&Fixture::with_firms(node_count, nodes_per_firm).committee);
    let keys = list_public_keys(0..node_count.div_ceil(nodes_per_firm));
    Fixture { committee: Arc::new(committee.with_governance_keys(keys).unwrap()) }
}

pub(crate) fn start_current_cluster(fixture: &Fixture) -> Cluster {
    let mut cluster = Cluster::new(fixture);
    cluster.run_for(SETTLING_TIME);
    cluster
}

pub(crate) fn change_window(window_batches: usize) -> Change {
    Change { limits: Some(Limits { window_batches, ..Limits::default() }), ..Change::default() }
}

pub(crate) fn propose_window(fixture: &Fixture, attempt: u32, window_batches: usize) -> Proposal {
    Proposal::new(&fixture.committee, attempt, Some(change_window(window_batches)))
}

pub(crate) fn approve_by_firms(proposal: &Proposal, firms: &[u16]) -> Ballot {
    let approve = |&firm: &u16| {
        proposal.approve(Approver::Firm(format!("firm-{firm}")), &create_governance_key(firm))
    };
    Ballot { proposal: proposal.clone(), approvals: firms.iter().map(approve).collect() }
}

pub(crate) fn submit_ballots(node: &mut Node, ballots: &[Ballot]) -> Result<(), GovernanceError> {
    let committee = node.committee().clone();
    let verified: Result<Vec<_>, _> =
        ballots.iter().map(|it| it.clone().verify(&committee)).collect();
    node.replica.submit_ballots(CommitId(1), &verified?, true)?;
    node.advance_replica();
    Ok(())
}

pub(crate) fn sign_vote(
    fixture: &Fixture,
    signer: u16,
    incarnations: &[(u16, u64)],
    vote: Vote,
) -> Ack {
    let (committee, zero) = (&fixture.committee, Position::zeroed(fixture.committee.size()));
    let mut progress = Progress::new(zero.clone(), zero);
    progress.status.vote = vote;
    let view =
        IncarnationView(incarnations.iter().map(|it| (NodeId(it.0), Incarnation(it.1))).collect());
    let tips = vec![Tip::default(); committee.size()];
    Ack::sign(NodeId(signer), 1 << 30, view, tips, progress, committee, &create_key(signer))
}

pub(crate) fn prove_votes(fixture: &Fixture, votes: [Vote; 3]) -> Vec<StatusProof> {
    (0..)
        .zip(votes)
        .map(|(signer, vote)| StatusProof::new(&sign_vote(fixture, signer, &[], vote)))
        .collect()
}

impl Fixture {
    /// The succession that `q` nodes sign for `change`, and the fixture of the next epoch.
    pub(crate) fn decide_change(&self, change: Change) -> (PeerMessage, Self) {
        let successor_digest = Some(change.compute_successor_digest(&self.committee));
        let vote = Vote {
            attempt: 0,
            acceptance: Some(Acceptance { attempt: 0, successor_digest }),
            ..Vote::default()
        };
        let signers = self.committee.voter_ids().take(self.committee.quorum());
        let acks =
            signers.map(|signer| StatusProof::new(&sign_vote(self, signer.0, &[], vote))).collect();
        let succession = Succession { attempt: 0, change, acks };
        let history = [self.committee.list_successions(), vec![succession.clone()]].concat();
        let next = Self { committee: self.committee.verify_history(&history).unwrap() };
        (PeerMessage::Governance(GovernanceMessage::Succession(succession).into()), next)
    }

    /// Signs `ack` again as a final one.
    pub(crate) fn make_final(&self, ack: Ack) -> Ack {
        let AckStatement { signer, counter, incarnations, .. } =
            AckStatement::clone(&ack.statement);
        let content = (ack.tips, Progress::clone(&ack.progress));
        Ack::sign_in_epoch(
            (&self.committee, true),
            signer,
            counter,
            incarnations,
            content,
            &create_key(signer.0),
        )
    }
}

impl Node {
    /// The epoch that the node has entered.
    pub(crate) fn get_epoch(&self) -> u64 {
        self.replica.durable_state().entered_committee().epoch()
    }
}

impl Cluster {
    /// Every firm approves `change`, and the node at `index` gets the approvals.
    pub(crate) fn submit_change(&mut self, index: usize, change: Change) {
        let committee = self.nodes[index].committee().clone();
        let proposal = Proposal::new(&committee, 0, Some(change.clone()));
        let names = committee.governance_keys().keys().chain(change.added_firms.keys());
        let names = names.filter(|name| !proposal.list_approvers(name, &committee).is_empty());
        let firms = names.map(|name| name["firm-".len()..].parse().unwrap());
        let ballot = approve_by_firms(&proposal, &Vec::from_iter(firms));
        submit_ballots(&mut self.nodes[index], &[ballot]).unwrap();
    }

    pub(crate) fn list_epochs(&self) -> Vec<u64> {
        self.nodes.iter().map(Node::get_epoch).collect()
    }
}
