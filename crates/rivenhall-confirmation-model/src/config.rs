//! The parameters of one search.

use crate::Tip;

/// When a subscriber sees a delivery.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Showing {
    /// The design before B9.
    AtDelivery,
    /// B9 alone.
    AtQuorum,
    /// B9, or this many votes.
    AtFastQuorum(usize),
    /// B9 or B10, with S7.
    Early,
}

/// A deliberate bug: each removes one clause of a rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutation {
    /// B9: a recovering node counts acks that do not name its incarnation.
    OldReportDuringRecovery,
    /// B10: `f + 1` reports suffice.
    LowerThreshold,
    /// B10: a peer's report counts although it names a fork or a later incarnation of the sender.
    IneligiblePeerReport,
    /// B10: the same for the report of the node itself.
    IneligibleOwnReport,
    /// B10: the reports need not satisfy B8.
    SupersededReport,
    /// B10: it also applies to a recovering node.
    ShowingDuringRecovery,
    /// B10: it also applies to receipts.
    EarlyReceipt,
    /// S5: evidence settles a chain.
    SettlingAtEvidence,
    /// S5: an announcement settles a chain.
    SettlingAtAnnouncement,
    /// S7: the acks of all peers but one suffice.
    OneMissingPeer,
    /// S7: those acks need only satisfy B8.
    UnequalIncarnations,
    /// S7: the node's own ack may be from any earlier incarnation.
    OwnAckOfAnyIncarnation,
    /// S7: the node's own ack may be unsettled.
    UnsettledOwnAck,
    /// B10: eligibility compares the sender's voter incarnation, which a sibling's announcement does
    /// not change.
    VoterIncarnationInEligibility,
    /// S7: any delivered handover settles a chain, even one that S4 has delivered.
    SettlingAtAnyHandover,
    /// S7: the node's own ack may name a writer incarnation whose opening S4 has delivered.
    OwnAckOfOpenedIncarnation,
    /// S7: evidence exempts the chain's node, which is honest if a sibling has signed the fork.
    ExemptingChainNode,
    /// O4: a recovery does not record the writer incarnations that its replies name.
    RecoveryWithoutWriterIncarnation,
    /// O6: a batch is acked before the opening of its incarnation is delivered.
    AckBeforeOpening,
    /// O7: a node that has recovered with evidence reports that chain, and votes for a handover.
    ReportAfterAdoptedEvidence,
    /// O7: a node that has dropped its branch reports the other one.
    ReportAfterBranchChange,
    /// B11: the node counts itself beside `q - 1` peers.
    UnsyncedOwnReport,
    /// B11: the reports need not satisfy B8.
    SupersededPeerReport,
    /// S8: the node publishes at once after a crash.
    NoStartBarrier,
    /// S8: `q - 2` replies suffice.
    FewerReplies,
    /// S8: a reply need not name the start's nonce.
    ReplyBeforeStart,
    /// S8: a peer replies although it cannot sign.
    ReplyDuringRecovery,
}

#[derive(Clone, Debug)]
pub struct Config {
    pub node_count: usize,
    pub liar_count: usize,
    /// The index of the honest node that each disk loss affects, in order. At most three entries.
    pub loss_nodes: Vec<usize>,
    /// B11: the index of an honest node that shows X from memory. It excludes `is_reduced`.
    pub stalled_node: Option<usize>,
    pub has_equivocation: bool,
    pub has_announcement: bool,
    pub opening_parent: Option<Tip>,
    /// O5, O7: whether a sibling signs the opening, which then gets votes on a forked chain too.
    pub is_handover: bool,
    /// Whether X and Y follow an earlier takeover, instead of starting the chain.
    pub has_earlier_takeover: bool,
    /// Two reductions that preserve every violation of P1 and P4, but not of P2 and P6:
    ///
    /// - Only `loss_nodes` receive Y, evidence, or an announcement that has no opening. At other
    ///   nodes, these inputs only remove options from the adversary, which can withhold X instead.
    /// - The last disk is lost only after X is shown, and the execution ends once every node that
    ///   has shown X holds it again.
    pub is_reduced: bool,
    pub tracks_events: bool,
    pub showing: Showing,
    pub mutation: Option<Mutation>,
}

impl Config {
    /// All rules, with `f` liars and a sender that equivocates and announces.
    pub fn new(node_count: usize, loss_nodes: &[usize]) -> Self {
        Self {
            node_count,
            liar_count: (node_count - 1) / 3,
            loss_nodes: loss_nodes.to_vec(),
            stalled_node: None,
            has_equivocation: true,
            has_announcement: true,
            opening_parent: None,
            is_handover: false,
            has_earlier_takeover: false,
            is_reduced: false,
            tracks_events: false,
            showing: Showing::Early,
            mutation: None,
        }
    }

    pub fn get_max_faults(&self) -> usize {
        (self.node_count - 1) / 3
    }

    pub fn get_quorum(&self) -> usize {
        (self.node_count + self.get_max_faults()) / 2 + 1
    }

    pub fn get_early_threshold(&self) -> usize {
        self.get_max_faults() + 2 - usize::from(self.has_mutation(Mutation::LowerThreshold))
    }

    pub fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }
}
