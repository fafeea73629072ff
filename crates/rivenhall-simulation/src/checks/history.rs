//! What the honest nodes together have stored, signed and delivered.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rivenhall_protocol::{
    Cursor, Digest, Header, Height, Incarnation, LogIndex, MessageId, NodeId, Position,
    SharedCommittee, Tip, VerifiedBatch,
};

use super::log_model::LogModel;
use super::numbers::UsedNumbers;
use crate::describe::describe_batch;

/// The rule of a kind of statement, its chain or signer and its incarnation, and its height or counter.
pub(super) type StatementSlot = (&'static str, NodeId, Incarnation, u64);

pub(crate) struct History {
    pub(super) committee: SharedCommittee,
    /// Every batch that an honest node has stored, on any branch.
    pub(super) batches: BTreeMap<Digest, KnownBatch>,
    /// By chain, the digests of the batches that any honest node has delivered.
    pub(super) chains: Vec<Vec<Digest>>,
    /// By chain, the highest height of which any honest node has held a certificate.
    pub(super) certified: Position,
    /// By signer and chain, the highest height that an ack has released, from any disk.
    pub(super) released: Vec<Position>,
    /// By signer and chain, the highest batch that an honest node has certified with its vote.
    pub(super) certifying_votes: BTreeMap<(NodeId, NodeId), Tip>,
    /// By chain and epoch, the highest batch of which an honest node has held a certificate.
    pub(super) certified_tips: BTreeMap<(NodeId, u64), Tip>,
    /// By honest node and chain, the highest delivered height on any of its disks.
    pub(super) ever_delivered: Vec<Position>,
    /// By chain, the highest batch of which an honest node has shown a client anything.
    pub(super) shown: Position,
    /// Every announcement that an honest node has recorded.
    pub(super) announcements: BTreeSet<(NodeId, Incarnation)>,
    /// By node, what it has shown to subscribers from any of its disks.
    pub(crate) shown_by_node: Vec<Position>,
    /// B11: by node, what it has shown from memory, and that as of its last start or own batch.
    pub(super) shown_from_memory: Vec<[Position; 2]>,
    /// B11: by node, what its process has shown from memory, each with the replica's last index then.
    pub(super) shown_by_process: Vec<Vec<(LogIndex, NodeId, Height)>>,
    /// By node, the epoch that it had entered at its last start.
    pub(super) start_epochs: Vec<u64>,
    /// The added nodes that have once had every delivery while all honest nodes knew them as voters.
    pub(super) joined_nodes: BTreeSet<NodeId>,
    /// O4: the chains of which a liar has sent a new announcement or an undelivered opening long after the fault phase.
    pub(super) superseded_by_liars: BTreeSet<NodeId>,
    /// The part of `shown` that its node had confirmed.
    pub(super) confirmed: Position,
    /// By node, `confirmed` at its last disk loss.
    pub(super) confirmed_before_loss: Vec<Position>,
    /// From then on, every copy of a certificate of a faulty sender's batch may be lost, unless
    /// that batch was shown.
    pub(crate) has_disk_loss: bool,
    pub(crate) is_consumer_abandoned: bool,
    /// O7: the firms in which a liar has forked an honest node's chain.
    pub(crate) stopped_firms: BTreeSet<String>,
    /// The faulty nodes that an honest node has ever abandoned.
    pub(crate) abandoned_liars: BTreeSet<NodeId>,
    /// The honest node that the operators have abandoned, even if they have reinstated it since.
    pub(crate) abandoned_node: Option<NodeId>,
    /// Whether that node has been given `--rejoin`, and whether it has used it.
    pub(crate) has_requested_rejoin: bool,
    pub(crate) has_skipped_unreleased: bool,
    /// The digest of every statement that has left its honest signer.
    pub(super) statements: BTreeMap<StatementSlot, Digest>,
    /// By fingerprint, the `after` of every message that a producer has created.
    pub(crate) after_cursors: BTreeMap<Digest, Cursor>,
    pub(super) used_numbers: UsedNumbers,
}

pub(crate) struct KnownBatch {
    pub(super) batch: Arc<VerifiedBatch>,
    /// Each producer's highest number in this batch and its ancestors.
    pub(super) numbers: BTreeMap<String, u64>,
    /// The honest nodes with an ack that covers it.
    pub(super) ackers: BTreeSet<NodeId>,
}

impl KnownBatch {
    pub(crate) fn header(&self) -> &Header {
        self.batch.header()
    }
}

impl History {
    pub(crate) fn new(committee: SharedCommittee, node_count: usize) -> Self {
        Self {
            batches: BTreeMap::new(),
            chains: vec![Vec::new(); node_count],
            certified: Position::zeroed(node_count),
            released: vec![Position::zeroed(node_count); node_count],
            certifying_votes: BTreeMap::new(),
            certified_tips: BTreeMap::new(),
            ever_delivered: vec![Position::zeroed(node_count); node_count],
            shown: Position::zeroed(node_count),
            announcements: BTreeSet::new(),
            shown_by_node: vec![Position::default(); node_count],
            shown_from_memory: vec![Default::default(); node_count],
            shown_by_process: vec![Vec::new(); node_count],
            start_epochs: vec![0; node_count],
            joined_nodes: BTreeSet::new(),
            superseded_by_liars: BTreeSet::new(),
            confirmed: Position::default(),
            confirmed_before_loss: vec![Position::default(); node_count],
            has_disk_loss: false,
            is_consumer_abandoned: false,
            stopped_firms: BTreeSet::new(),
            abandoned_liars: BTreeSet::new(),
            abandoned_node: None,
            has_requested_rejoin: false,
            has_skipped_unreleased: false,
            statements: BTreeMap::new(),
            after_cursors: BTreeMap::new(),
            used_numbers: UsedNumbers::default(),
            committee,
        }
    }

    /// The smallest size at which any two sets of voters share more than f, in the epoch from
    /// `first_epoch` on where that is least.
    pub(super) fn compute_quorum(&self, first_epoch: u64) -> usize {
        let epochs = first_epoch..=self.committee.epoch();
        epochs.map(|epoch| self.compute_epoch_quorum(epoch)).min().expect("first_epoch is decided")
    }

    /// M1: nobody delivers or confirms a batch in an earlier epoch than its header's.
    pub(super) fn get_batch_epoch(&self, chain: NodeId, height: Height) -> u64 {
        self.get_delivered(chain, height).map_or(0, |known| known.header().epoch)
    }

    pub(super) fn compute_epoch_quorum(&self, epoch: u64) -> usize {
        let voter_count =
            self.committee.get_committee(epoch).expect("it is decided").voter_ids().count();
        (voter_count + (voter_count - 1) / 3 + 1).div_ceil(2)
    }

    /// B10. No change lowers f.
    pub(super) fn compute_early_quorum(&self, first_epoch: u64) -> usize {
        let committee = self.committee.get_committee(first_epoch).expect("it is decided");
        self.compute_quorum(first_epoch).min((committee.voter_ids().count() - 1) / 3 + 2)
    }

    /// M11: whether nobody has had to retain anything for `node` yet.
    pub(super) fn is_joining(&self, node: NodeId) -> bool {
        !self.committee.genesis().contains(node) && !self.joined_nodes.contains(&node)
    }

    pub(super) fn insert_batch(&mut self, batch: &Arc<VerifiedBatch>) {
        let header = batch.header();
        if let Some(known) = self.batches.get(&header.digest()) {
            assert!(
                known.batch.body() == batch.body(),
                "B3: {} has two bodies",
                describe_batch(header)
            );
        } else {
            let parent = self.batches.get(&header.parent);
            let mut numbers = parent.map(|parent| parent.numbers.clone()).unwrap_or_default();
            for message in batch.messages() {
                let number = numbers.entry(message.producer.into()).or_default();
                *number = message.producer_sequence.max(*number);
            }
            let known = KnownBatch { batch: batch.clone(), numbers, ackers: BTreeSet::new() };
            self.batches.insert(header.digest(), known);
        }
    }

    pub(crate) fn get_delivered(&self, chain: NodeId, height: Height) -> Option<&KnownBatch> {
        let index = usize::try_from(height.0.checked_sub(1)?).ok()?;
        Some(&self.batches[self.chains[chain.index()].get(index)?])
    }

    /// The digest at `height` of the branch that ends in `tip`; zero if there is no such batch.
    pub(super) fn find_ancestor(&self, tip: Tip, height: Height) -> Digest {
        let get_header = |digest: Digest| self.batches.get(&digest).map(KnownBatch::header);
        let mut branch = std::iter::successors(get_header(tip.digest), |it| get_header(it.parent));
        branch.find(|header| header.height == height).map(Header::digest).unwrap_or_default()
    }

    /// The delivered batches of `chain` up to `height`.
    pub(super) fn list_delivered(
        &self,
        chain: NodeId,
        height: Height,
    ) -> impl Iterator<Item = &VerifiedBatch> {
        let digests = self.chains[chain.index()].iter().take(height.0 as usize);
        digests.map(|digest| &*self.batches[digest].batch)
    }

    /// The producer's highest number in the delivered batches up to `heights`.
    pub(super) fn get_highest_number(&self, heights: &Position, firm: &str, producer: &str) -> u64 {
        let get_number = |&chain: &NodeId| {
            self.get_delivered(chain, heights[chain])?.numbers.get(producer).copied()
        };
        self.committee.get_firm_nodes(firm).iter().filter_map(get_number).max().unwrap_or(0)
    }

    /// The fingerprints of the delivered batches that `cursor` covers completely.
    pub(crate) fn list_fingerprints(&self, cursor: &Cursor) -> impl Iterator<Item = Digest> {
        let list_batches = |id: MessageId| {
            (self.list_delivered(id.sender, Height(u64::MAX)))
                .take_while(move |batch| batch.header().last_sequence() <= id.sequence)
        };
        cursor.entries().flat_map(list_batches).flat_map(|batch| batch.fingerprints()).copied()
    }

    /// B10: covers what the node with `log` serves to its subscribers.
    pub(crate) fn to_shown_cursor(&self, log: &LogModel) -> Cursor {
        let state = &log.replayed_state;
        state.early_cursor().clip_cursor(state.confirmed_cursor(), self.to_cursor(&log.delivered))
    }

    /// B9: covers what the node with `log` gives receipts for.
    pub(crate) fn to_confirmed_cursor(&self, log: &LogModel) -> Cursor {
        log.replayed_state.confirmed_cursor().clip_cursor(self.to_cursor(&log.delivered))
    }

    /// Covers the messages of the delivered batches up to `heights`.
    pub(crate) fn to_cursor(&self, heights: &Position) -> Cursor {
        let get_last_id = |(sender, height)| {
            let sequence = self.get_delivered(sender, height)?.header().last_sequence();
            Some(MessageId { sender, sequence })
        };
        heights.entries().filter_map(get_last_id).collect()
    }
}
