//! The change from one epoch to the next, for up to three epochs.
//!
//! The state holds the honest nodes and all that they have signed. Liars are a count per epoch: they
//! sign whatever completes a quorum, for any node and at any time, so they can hide certificates.

mod checks;
mod properties;
mod steps;
mod view;

pub(crate) use self::checks::list_checks;
use crate::batches::*;
use crate::committee::Committee;

/// Marks a set of batches as signed, even if it is empty.
const PRESENT: u8 = 0x80;
/// In `Ack::acked`: the liar's chain is listed as forked.
const FORKED: u8 = 0x40;
const MAX_EPOCHS: usize = 3;

/// Each variant removes or weakens one rule.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Mutation {
    None,
    // M5
    VoteAfterFinalAck,
    ReportAfterFinalAck,
    CrashForgetsFinalAck,
    RemovedNodeStopsEarly,
    // M6
    EnterWithoutTips,
    EnterWithoutDeliveries,
    EnterWithFewerFinalAcks,
    EnterWithFewerNewAcks,
    EnterOnlyWithFinalAcks,
    FinalAcksIgnoreIncarnations,
    VoteOnRemovedChain,
    // M1
    DropRemovedDependencies,
    // M7
    OlderCertificateDelivers,
    NoEndorsement,
    EndorseOnlyAfterEntering,
    EndorseBeforeEpochEnds,
    // M8
    RetireWithoutWaiting,
    EndorseAfterRetirement,
    CrashForgetsRetirement,
    RetirementOmitsEndorsements,
    // M9
    SealWithFewerRetirements,
    IgnoreSeal,
    // M10
    RecoverFromFinalAcks,
    DeliverBeforeEpochIsKnown,
    RecoveredNodeEndorses,
    RecoveredNodeSignsRetirement,
}

#[derive(Clone)]
struct Scenario {
    committees: Vec<Committee>,
    liar_batches: Batches,
    /// Whether epoch 1 removes the sender of the liar's chain.
    is_chain_removed: bool,
    /// Whether the proposal of epoch 2 seals that chain.
    has_seal: bool,
    /// The honest sender and its number of batches.
    sender: Option<(usize, usize)>,
    /// A bit per node that may suffer the one disk loss.
    losable_disks: u16,
    /// A bit per honest node that may miss the timeout of M8, so that no retirement waits for it.
    late_nodes: u16,
    /// Whether all keys of epoch 0 leak once it is retired and sealed.
    has_leak: bool,
    /// Nodes retire only in epochs up to this one, to keep a search small.
    max_retirement_epoch: usize,
    /// Skips the termination check. A node that signs nothing then moves its tips only in the step
    /// that ends that phase.
    is_safety_only: bool,
    /// Omits M7: a certificate of any epoch delivers, which permits every delivery that M7 does.
    accepts_older_certificates: bool,
    mutation: Mutation,
}

const ACTIVE: u8 = 0;
const FINAL: u8 = 1;
/// The disk is lost, and the node does not know the current epoch.
const LOST: u8 = 2;
const RECOVERING: u8 = 3;

/// The default is no ack.
#[derive(Clone, Copy, Default, Hash, PartialEq)]
struct Ack {
    /// With `PRESENT` and `FORKED`.
    acked: Batches,
    delivered: Batches,
}

/// What one node has signed in one epoch. Arrays are indexed by whether the ack names the new
/// incarnation of the node that lost its disk (B8).
#[derive(Clone, Copy, Default, Hash, PartialEq)]
struct Signatures {
    votes: [Batches; 2],
    reports: [Batches; 2],
    /// A later ack is only harder to cover.
    first_acks: [Ack; 2],
    final_acks: [Ack; 2],
    endorsed: Batches,
    retirement: Batches,
}

#[derive(Clone, Copy, Default, Hash, PartialEq)]
struct Node {
    epoch: u8,
    phase: u8,
    acked: Batches,
    delivered: Batches,
    has_evidence: u8,
    names_new_incarnation: u8,
    /// Certificates of lower epochs get no endorsement.
    min_certificate_epoch: u8,
    /// Retirements of lower epochs are signed or forbidden.
    min_retirement_epoch: u8,
    /// The endorsements that the disk holds.
    endorsed: Batches,
    /// The stored certificates, by epoch.
    certificates: [Batches; MAX_EPOCHS],
    signatures: [Signatures; MAX_EPOCHS],
}

#[derive(Clone, Copy, PartialEq)]
struct State<const N: usize> {
    nodes: [Node; N],
    newest_epoch: u8,
    seal: Batches,
    sent: Batches,
    dependencies: [Batches; 2],
    /// The index of the node that lost its disk, plus 1.
    lost_disk: u8,
    has_crashed: u8,
    /// The scenario's `late_nodes`, once the timeout has expired.
    late_nodes: u16,
    is_leaked: u8,
    /// The branches are symmetric, so the first ack on the liar's chain is for A1.
    has_first_ack: u8,
    // The remaining fields serve only the properties.
    causal_pasts: [Batches; 2],
    ever_delivered: Batches,
    confirmed: Batches,
}

/// The first field is the node's index.
#[derive(Clone, Copy, Debug, Hash)]
enum Step {
    Send(usize),
    Ack(usize, &'static str),
    LearnEvidence(usize),
    Deliver(usize, &'static str),
    SignFinalAck(usize),
    Enter(usize),
    Endorse(usize, &'static str),
    Retire(usize),
    ExpireTimeout,
    Crash(usize),
    LoseDisk(usize),
    RecordAnnouncement(usize),
    LearnEpoch(usize, u8),
    Recover(usize),
    DecideEpochTwo { seal: &'static str },
    LeakKeys,
}

fn lose_disk<const N: usize>(state: &mut State<N>, index: usize, node: &mut Node) {
    state.lost_disk = index as u8 + 1;
    *node = Node {
        phase: LOST,
        names_new_incarnation: 1,
        signatures: node.signatures,
        ..Node::default()
    };
}

impl Node {
    fn create_ack(&self) -> Ack {
        Ack {
            acked: PRESENT | self.acked | (self.has_evidence * FORKED),
            delivered: self.delivered,
        }
    }

    /// S4: the tip is on this node's branch or at a delivered height, or there is evidence.
    fn covers_tips(&self, ack: Ack) -> bool {
        let tip = ack.acked & LIAR_CHAIN;
        let is_on_branch = is_subset(tip, self.acked)
            || tip.count_ones() <= (self.delivered & LIAR_CHAIN).count_ones();
        is_subset(ack.acked & HONEST_CHAIN, self.acked)
            && (self.has_evidence == 1 || (ack.acked & FORKED == 0 && is_on_branch))
    }

    fn covers(&self, ack: Ack) -> bool {
        ack.acked != 0 && self.covers_tips(ack) && is_subset(ack.delivered, self.delivered)
    }
}

struct Transition<const N: usize>(Scenario);

impl Scenario {
    fn is_voter(&self, index: usize, epoch: usize) -> bool {
        self.committees[epoch].honest_voters >> index & 1 == 1
    }

    fn is_member(&self, index: usize, epoch: usize) -> bool {
        (epoch..self.committees.len()).any(|epoch| self.is_voter(index, epoch))
    }

    fn has_endorsements(&self) -> bool {
        self.mutation != Mutation::NoEndorsement && !self.accepts_older_certificates
    }

    /// The states from which `node` can end a phase in which it signs nothing.
    fn list_covering_states(&self, node: Node) -> impl Iterator<Item = Node> {
        let batches =
            if self.is_safety_only && node.has_evidence == 0 { self.liar_batches } else { 0 };
        let (acked, mut with_evidence) = (node.acked, node);
        with_evidence.has_evidence = 1;
        let extensions =
            list_batches(batches).filter(move |&it| (CONFLICTS[it] | 1 << it) & acked == 0);
        let extended = extensions.map(move |batch| {
            let mut extended = node;
            extended.acked |= BRANCHES[batch];
            extended
        });
        [node].into_iter().chain(extended).chain(has_fork(batches).then_some(with_evidence))
    }

    fn get_votes(&self, ack: Ack) -> Batches {
        ack.acked & if ack.acked & FORKED != 0 { HONEST_CHAIN } else { BATCH_BITS }
    }

    /// Signs what the node's state allows. Signing early only helps the liars, who control the network.
    fn sign_statements(&self, node: &mut Node) {
        // A removed chain gets no vote and needs no cover, exactly like one with evidence.
        if self.is_chain_removed
            && self.mutation != Mutation::VoteOnRemovedChain
            && (node.epoch > 0 || node.phase == FINAL)
        {
            node.has_evidence = 1;
        }
        if node.has_evidence == 1 {
            node.acked &= HONEST_CHAIN | node.delivered;
        }
        let (epoch, ack) = (node.epoch as usize, node.create_ack());
        let is_final_with = |mutation| node.phase == FINAL && self.mutation == mutation;
        let (signatures, names) =
            (&mut node.signatures[epoch], node.names_new_incarnation as usize);
        if node.phase == ACTIVE || is_final_with(Mutation::VoteAfterFinalAck) {
            signatures.votes[names] |= self.get_votes(ack);
        }
        if node.phase == ACTIVE || is_final_with(Mutation::ReportAfterFinalAck) {
            signatures.reports[names] |= node.delivered;
        }
        let is_report = node.phase == ACTIVE || is_final_with(Mutation::RecoverFromFinalAcks);
        if is_report && signatures.first_acks[names].acked == 0 && epoch + names > 0 {
            signatures.first_acks[names] = ack;
        }
        if epoch > 0 && node.phase <= FINAL && self.has_endorsements() {
            signatures.endorsed |= node.delivered;
        }
    }
}
