//! The state that survives a restart. A running node and a replay of its log change it through
//! the same function, [`DurableState::apply`]; a checkpoint is its encoding.

mod chain;
mod confirmation;
mod firm_expiry;
mod governance;
pub(crate) mod legacy;
pub(crate) mod logged_ack;
mod owner_table;
pub(crate) mod owners;
mod ownership;
pub(crate) mod paged_map;
mod producer_limits;
pub(crate) mod producers;
pub(crate) mod record;
mod recovery;
mod release;
mod retirement;
mod rules;
mod settlement;
mod writers;

use std::sync::Arc;

pub(crate) use self::chain::compute_cost;
pub(crate) use self::chain::{Chain, PendingBatch};
pub use self::confirmation::{ConfirmedCursor, EarlyCursor};
pub use self::governance::GovernanceRecord;
use self::governance::{EpochState, GovernanceState};
use self::legacy::copies::CopySearch;
use self::owners::Owners;
use self::ownership::PendingTransfers;
use self::record::{Delivery, Record};
pub use self::recovery::RecoveryRecord;
use self::recovery::RecoveryState;
use self::release::Release;
use self::settlement::UnsettledChains;
use self::writers::WriterState;
use crate::key_directory::KeyDirectory;
use crate::membership::committee::Committee;
use crate::types::certificate::VerifiedCertificate;
use crate::types::chain_vector::Position;
use crate::types::error::{PeerFault, ensure};
use crate::types::header::{Evidence, Tip, get_producer_expiry};
use crate::types::ids::{Height, LogIndex, NodeId};
use crate::types::names::ProducerKey;

use crate::types::snapshot::{Snapshot, SnapshotHeaders};
use crate::wire::codec;

/// Starts a checkpoint of data format 3. Earlier ones start with a node ID, which is far lower.
const CHECKPOINT_MARKER: [u8; 3] = [0xff, 0xff, 0x03];

#[derive(Clone, Debug)]
pub struct DurableState {
    committee: Arc<Committee>,
    node: NodeId,
    last_index: LogIndex,
    ack_counter: u64,
    producer_expiry_unix_ms: u64,
    chains: Vec<Chain>,
    release: Release,
    recovery: RecoveryState,
    writers: WriterState,
    owners: Owners,
    pending_transfers: PendingTransfers,
    confirmed: ConfirmedCursor,
    early: EarlyCursor,
    unsettled: UnsettledChains,
    /// U4: by chain, the highest batch that may precede the upgrade. `None` before this release's first ack.
    max_legacy_heights: Option<Position>,
    governance: GovernanceState,
    epochs: EpochState,
    key_directory: KeyDirectory,
    /// D3: not durable, because a pending batch repeats its search after a restart.
    new_searches: Vec<CopySearch>,
}

impl DurableState {
    /// The state of an empty log.
    pub fn new(committee: Arc<Committee>, node: NodeId) -> Self {
        assert!(committee.contains(node), "node {node} is not in the committee");
        let chains = vec![Chain::default(); committee.size()];
        Self {
            node,
            last_index: LogIndex(0),
            ack_counter: 0,
            producer_expiry_unix_ms: 0,
            release: Release::new(&chains),
            chains,
            recovery: RecoveryState::default(),
            writers: WriterState::default(),
            owners: Owners::new(&committee),
            pending_transfers: PendingTransfers::default(),
            confirmed: ConfirmedCursor::default(),
            early: EarlyCursor::default(),
            unsettled: UnsettledChains::new(),
            max_legacy_heights: None,
            governance: GovernanceState::default(),
            epochs: EpochState { entered_epoch: committee.epoch(), ..EpochState::default() },
            key_directory: KeyDirectory::default(),
            new_searches: Vec::new(),
            committee,
        }
    }

    pub fn encode(&self) -> Vec<u8> {
        let Self {
            committee,
            new_searches: _,
            node,
            last_index,
            ack_counter,
            producer_expiry_unix_ms,
            chains,
            release,
            recovery,
            writers,
            owners,
            pending_transfers,
            confirmed,
            early,
            unsettled,
            max_legacy_heights,
            governance,
            epochs,
            key_directory,
        } = self;
        codec::encode(&(
            CHECKPOINT_MARKER,
            (node, last_index, ack_counter, producer_expiry_unix_ms, chains, release, recovery),
            (confirmed, &release.resumed_consumers, early, unsettled),
            (&recovery.witnessed_forks, max_legacy_heights, writers),
            (owners, pending_transfers),
            (governance, epochs, committee.list_successions()),
            key_directory,
        ))
    }

    /// Decodes a checkpoint whose checksum the caller has verified.
    pub fn decode(bytes: &[u8], committee: Arc<Committee>) -> Result<Self, PeerFault> {
        let unmarked = bytes.strip_prefix(&CHECKPOINT_MARKER);
        let (fields, trailer) = postcard::take_from_bytes(unmarked.unwrap_or(bytes))?;
        let (node, last_index, ack_counter, producer_expiry_unix_ms, chains, release, recovery) =
            fields;
        committee.check_member(node)?;
        let mut state = Self {
            owners: Owners::new(&committee),
            pending_transfers: PendingTransfers::default(),
            committee,
            node,
            last_index,
            ack_counter,
            producer_expiry_unix_ms,
            chains,
            release,
            recovery,
            writers: WriterState::default(),
            confirmed: ConfirmedCursor::default(),
            early: EarlyCursor::default(),
            unsettled: UnsettledChains::new(),
            max_legacy_heights: None,
            governance: GovernanceState::default(),
            epochs: EpochState::default(),
            key_directory: KeyDirectory::default(),
            new_searches: Vec::new(),
        };
        if unmarked.is_some() {
            let Self {
                release,
                recovery,
                writers,
                confirmed,
                early,
                unsettled,
                governance,
                epochs,
                max_legacy_heights,
                owners,
                pending_transfers,
                key_directory,
                ..
            } = &mut state;
            let successions: Vec<_>;
            (
                (*confirmed, release.resumed_consumers, *early, *unsettled),
                (recovery.witnessed_forks, *max_legacy_heights, *writers),
                (*owners, *pending_transfers),
                (*governance, *epochs, successions),
                *key_directory,
            ) = codec::decode(trailer)?;
            for succession in successions.iter().skip(state.committee.epoch() as usize) {
                state.committee = state.committee.apply_succession(succession);
            }
        } else {
            state.decode_released_trailer(trailer)?;
        }
        let is_complete = state.chains.len() == state.committee.size();
        ensure(is_complete, postcard::Error::DeserializeBadEncoding)?;
        Ok(state)
    }

    /// The latest decided committee, which this node may not have entered yet.
    pub fn committee(&self) -> &Arc<Committee> {
        &self.committee
    }

    pub fn node(&self) -> NodeId {
        self.node
    }

    /// The index of the last applied record.
    pub fn last_index(&self) -> LogIndex {
        self.last_index
    }

    /// Applies the record that follows [`Self::last_index`].
    pub fn apply(&mut self, record: &Record) {
        self.last_index.0 += 1;
        let index = self.last_index;
        self.confirmed.apply_record(record);
        self.early.apply_record(record);
        match record {
            Record::Batch(batch) => {
                let sender = batch.header().sender;
                self.chains[sender.index()].append(batch, index);
                self.pending_transfers.insert_batch(batch);
                // Admission has checked all of B3 for the node's own batches.
                if !self.is_recovering() && self.is_above_signed_tip(batch.header()) {
                    self.writers.signed_tip = batch.header().tip();
                    self.chains[sender.index()].ack_next();
                }
            }
            Record::Ack(ack) => {
                (self.writers.signing_incarnation, self.ack_counter) = ack.statement.version();
                self.ack_tips(ack.tips.iter_tips());
                if !ack.statement.is_legacy() {
                    self.limit_legacy_heights();
                }
            }
            Record::PeerAck(ack) => self.recovery.insert_peer_ack(&ack.statement),
            Record::Quorum(quorum) => {
                self.chains[quorum.chain.index()].certify_stored(quorum.height, index);
            }
            Record::Certificate(certificate) => {
                let last_height = self.get_last_certifiable_height(certificate);
                let chain = &mut self.chains[certificate.chain().index()];
                for header in certificate.headers.iter().filter(|it| it.height <= last_height) {
                    if header.height == chain.certified_height().next() {
                        chain.certify_next(header.digest(), index);
                    }
                }
            }
            Record::Delivery(delivery) => self.deliver_next(delivery),
            Record::Confirmation(_) | Record::Showing(_) => {}
            Record::Skip(skip) => {
                self.merge_owners(skip);
                self.chains[skip.header.sender.index()].apply_skip(skip);
                self.remove_expired_producers(skip.header.sender);
                self.update_settlement(skip.header.sender);
                self.release.handle_skip(&self.chains);
            }
            Record::Evidence(evidence) => self.apply_evidence(evidence),
            Record::Abandonment { node, is_abandoned } => {
                self.chains[node.index()].is_sender_abandoned = *is_abandoned;
            }
            Record::ProducerExpiry(unix_ms) => self.producer_expiry_unix_ms = *unix_ms,
            Record::Hold(change) => self.release.apply_change(change),
            Record::DiskLoss => self.apply_disk_loss(),
            Record::Governance(record) => self.apply_governance(record),
            Record::EncryptionKey(key) => self.key_directory.insert_key(key, &self.committee),
            Record::Recovery(record) => self.apply_recovery(record),
        }
    }

    /// M11: gives each node that the committee has added an empty chain.
    fn add_chains(&mut self) {
        self.chains.resize_with(self.committee.size(), Chain::default);
        self.release.add_chains(self.committee.size());
    }

    fn ack_tips(&mut self, tips: impl Iterator<Item = Tip>) {
        for (chain, tip) in self.chains.iter_mut().zip(tips) {
            while chain.acked_tip().height < tip.height {
                chain.ack_next();
            }
        }
    }

    fn deliver_next(&mut self, delivery: &Delivery) {
        let chain = &mut self.chains[delivery.chain.index()];
        let next = chain.get_pending(delivery.height).expect("the batch is stored");
        self.owners.past_expiries.apply_batch(
            chain.delivered_header(),
            &next.header,
            &self.committee,
        );
        let batch = chain.deliver_next();
        chain.conflict_count += delivery.conflict_count;
        chain.producers.insert_batch(&delivery.producers);
        if delivery.message_count > 0 {
            chain.last_message_height = delivery.height;
        }
        self.apply_ownership(&batch);
        self.remove_expired_producers(delivery.chain);
        self.update_settlement(delivery.chain);
        self.release.handle_delivery(&batch);
    }

    /// The delivered heights.
    pub fn get_position(&self) -> Position {
        self.delivered_heights().collect()
    }

    /// By chain, the highest delivered height whose batch may have a message.
    pub fn list_last_message_heights(&self) -> Position {
        self.chains.iter().map(|chain| chain.last_message_height).collect()
    }

    /// The snapshot at [`Self::get_position`].
    pub fn to_snapshot(&self) -> Snapshot {
        let parts =
            self.chains.iter().map(|chain| (chain.delivered.clone(), chain.producers.clone()));
        let (headers, producers) = parts.unzip();
        Snapshot { headers: SnapshotHeaders(headers), producers, owners: self.owners.clone() }
    }

    #[inline]
    pub(crate) fn get_chain(&self, sender: NodeId) -> &Chain {
        &self.chains[sender.index()]
    }

    /// R4: the highest height of the chain of `sender` that this node has space for.
    pub(crate) fn get_max_pending_height(&self, sender: NodeId) -> Height {
        let delivered = self.get_chain(sender).delivered_tip();
        let is_opening_due = delivered.incarnation < self.get_writer_incarnation(sender);
        let opening_count = if is_opening_due { Committee::MAX_OPENING_COUNT } else { 0 };
        let window_batches = self.committee.max_limits().window_batches;
        let height = delivered.height
            + self.committee.max_pending_batches().max(window_batches + opening_count);
        // M9
        self.committee.get_seal(sender).map_or(height, |seal| height.min(seal.end.height))
    }

    /// The highest height that `certificate` certifies and this node has space for.
    pub(crate) fn get_last_certifiable_height(&self, certificate: &VerifiedCertificate) -> Height {
        let height = certificate.get_trusted_height(&self.committee);
        height.min(self.get_max_pending_height(certificate.chain()))
    }

    /// The records that this state refers to.
    pub fn list_pinned_indexes(&self) -> impl Iterator<Item = LogIndex> {
        self.chains.iter().flat_map(Chain::list_pinned_indexes)
    }

    /// The log indexes of this node's batches that no certificate covers yet.
    pub fn list_uncertified_own_indexes(&self) -> impl Iterator<Item = LogIndex> {
        self.own_chain().uncertified_batches().map(|batch| batch.index)
    }

    /// G4: whether an operator has given up retaining data for `node`.
    pub fn is_abandoned(&self, node: NodeId) -> bool {
        self.get_chain(node).is_sender_abandoned
    }

    /// The peers that this node retains data for.
    pub(crate) fn list_holding_peers(&self) -> impl Iterator<Item = NodeId> {
        self.committee.voter_ids().filter(|&peer| peer != self.node && !self.is_abandoned(peer))
    }

    pub(crate) fn key_directory(&self) -> &KeyDirectory {
        &self.key_directory
    }

    pub(crate) fn chains(&self) -> &[Chain] {
        &self.chains
    }

    pub(crate) fn own_chain(&self) -> &Chain {
        self.get_chain(self.node)
    }

    pub(crate) fn own_firm(&self) -> &str {
        self.committee.firm_name(self.node)
    }

    pub(crate) fn ack_counter(&self) -> u64 {
        self.ack_counter
    }

    /// D1: the expiry time by this node's clock.
    pub(crate) fn local_expiry_unix_ms(&self) -> u64 {
        self.producer_expiry_unix_ms
    }

    pub(crate) fn producer_expiry_unix_ms(&self) -> u64 {
        // After a disk loss, only the chain remembers it.
        self.producer_expiry_unix_ms.max(get_producer_expiry(self.own_chain().stored_header()))
    }

    pub(crate) fn acked_tips(&self) -> impl Iterator<Item = Tip> {
        self.chains.iter().map(Chain::acked_tip)
    }

    /// B7: the proof against each sender that has equivocated.
    pub fn evidence(&self) -> impl Iterator<Item = &Evidence> {
        self.chains.iter().filter_map(|chain| chain.evidence.as_ref())
    }

    pub fn delivered_heights(&self) -> impl Iterator<Item = Height> {
        self.delivered_position().values()
    }

    pub fn delivered_position(&self) -> &Position {
        self.release.delivered_heights()
    }

    /// The highest delivered number of `producer` in the firm of `node`.
    pub(crate) fn get_delivered_number(&self, node: NodeId, producer: ProducerKey) -> u64 {
        let chains = self.committee.get_firm_of(node).iter().map(|&node| self.get_chain(node));
        chains.map(|chain| chain.producers.get_highest_number(producer)).fold(0, u64::max)
    }

    /// Like [`Self::get_delivered_number`], but includes what is acked in the chain of `sender`.
    pub(crate) fn get_reached_number(
        &self,
        sender: NodeId,
        node: NodeId,
        producer: ProducerKey,
    ) -> u64 {
        let get_number = |&node: &NodeId| match self.get_chain(node) {
            chain if node == sender => chain.get_acked_number(producer),
            chain => chain.producers.get_highest_number(producer),
        };
        self.committee.get_firm_of(node).iter().map(get_number).fold(0, u64::max)
    }
}
