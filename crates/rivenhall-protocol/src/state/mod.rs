//! The state that survives a restart. A running node and a replay of its log change it through
//! the same function, [`DurableState::apply`]; a checkpoint is its encoding.

mod chain;
mod producers;
mod recovery;
mod release;
mod rules;

use std::sync::Arc;

pub(crate) use self::chain::Chain;
use self::producers::FirmProducers;
pub use self::recovery::RecoveryRecord;
use self::recovery::RecoveryState;
use self::release::Release;
use crate::certificate::VerifiedCertificate;
use crate::codec;
use crate::committee::Committee;
use crate::error::{PeerFault, ensure};
use crate::header::{Evidence, Tip};
use crate::ids::{Height, LogIndex, NodeId};
use crate::names::ProducerName;
use crate::record::Record;

#[derive(Clone, Debug)]
pub struct DurableState {
    committee: Arc<Committee>,
    node: NodeId,
    last_index: LogIndex,
    ack_counter: u64,
    producer_expiry_unix_ms: u64,
    chains: Vec<Chain>,
    /// Each firm's entry is at the index of its first node.
    firms: Vec<FirmProducers>,
    release: Release,
    recovery: RecoveryState,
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
            firms: vec![FirmProducers::default(); committee.size()],
            recovery: RecoveryState::default(),
            committee,
        }
    }

    pub fn encode(&self) -> Vec<u8> {
        let Self {
            committee: _,
            node,
            last_index,
            ack_counter,
            producer_expiry_unix_ms,
            chains,
            firms,
            release,
            recovery,
        } = self;
        codec::encode(&(
            node,
            last_index,
            ack_counter,
            producer_expiry_unix_ms,
            chains,
            firms,
            release,
            recovery,
        ))
    }

    /// Decodes a checkpoint whose checksum the caller has verified.
    pub fn decode(bytes: &[u8], committee: Arc<Committee>) -> Result<Self, PeerFault> {
        let (
            node,
            last_index,
            ack_counter,
            producer_expiry_unix_ms,
            chains,
            firms,
            release,
            recovery,
        ) = codec::decode(bytes)?;
        committee.check_member(node)?;
        let state = Self {
            committee,
            node,
            last_index,
            ack_counter,
            producer_expiry_unix_ms,
            chains,
            firms,
            release,
            recovery,
        };
        let is_complete = [state.chains.len(), state.firms.len()] == [state.committee.size(); 2];
        ensure(is_complete, postcard::Error::DeserializeBadEncoding)?;
        Ok(state)
    }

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

    /// B7: the proof against `sender`, if it is a member that has equivocated.
    pub fn get_evidence(&self, sender: NodeId) -> Option<&Evidence> {
        self.chains.get(sender.index())?.evidence.as_ref()
    }

    /// Applies the record that follows [`Self::last_index`].
    pub fn apply(&mut self, record: &Record) {
        self.last_index.0 += 1;
        let index = self.last_index;
        match record {
            Record::Batch(batch) => {
                let sender = batch.header().sender;
                let chain = &mut self.chains[sender.index()];
                chain.append(batch, index);
                // Admission has checked all of B3 for the node's own batches.
                if sender == self.node && !self.recovery.is_recovering {
                    chain.ack_next();
                }
            }
            Record::Ack(ack) if ack.signer() == self.node => {
                self.ack_counter = ack.statement.counter;
                self.ack_tips(&ack.tips);
            }
            Record::Ack(ack) => self.recovery.insert_peer_ack(&ack.statement),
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
            Record::Delivery(delivery) => {
                self.deliver_next(delivery.chain);
                self.release.handle_delivery(&self.chains);
            }
            Record::Evidence(evidence) => {
                self.chains[evidence.sender().index()].evidence = Some(evidence.clone());
            }
            Record::ProducerExpiry(unix_ms) => self.producer_expiry_unix_ms = *unix_ms,
            Record::Hold(change) => self.release.apply_change(change),
            Record::DiskLoss => self.recovery.is_recovering = true,
            Record::Recovery(record) => self.apply_recovery(record),
        }
    }

    fn ack_tips(&mut self, tips: &[Tip]) {
        for (chain, tip) in self.chains.iter_mut().zip(tips) {
            while chain.acked_tip().height < tip.height {
                chain.ack_next();
            }
        }
    }

    fn deliver_next(&mut self, sender: NodeId) {
        let firm_nodes = self.committee.get_firm_nodes(self.committee.firm_name(sender));
        let producers = &mut self.firms[firm_nodes[0].index()];
        let chain = &mut self.chains[sender.index()];
        let batch = chain.deliver_next();
        chain.conflict_count += producers.find_copies(&batch).conflict_count;
        producers.insert_batch(&batch, firm_nodes.len() > 1);
        // D4: a fingerprint is needed until every other chain of the firm has a delivered batch
        // that depends on it.
        producers.release_fingerprints(|chain, height| {
            firm_nodes.iter().filter(|&&other| other != chain).all(|other| {
                let header = self.chains[other.index()].delivered_header();
                header.is_some_and(|header| header.depends_on(chain, height))
            })
        });
    }

    pub(crate) fn get_chain(&self, sender: NodeId) -> &Chain {
        &self.chains[sender.index()]
    }

    /// R4: the highest height of the chain of `sender` that this node has room for.
    pub(crate) fn get_max_pending_height(&self, sender: NodeId) -> Height {
        /// S5: each interrupted recovery leaves an opening, and only the last can be certified.
        const MAX_OPENING_COUNT: usize = 8;
        let delivered = Tip::from_header(self.get_chain(sender).delivered_header());
        let is_opening_due = delivered.incarnation < self.get_incarnation(sender);
        let opening_count = if is_opening_due { MAX_OPENING_COUNT } else { 0 };
        let window_batches = self.committee.limits().window_batches;
        delivered.height + self.committee.max_pending_batches().max(window_batches + opening_count)
    }

    /// The highest height that `certificate` certifies and this node has room for.
    pub(crate) fn get_last_certifiable_height(&self, certificate: &VerifiedCertificate) -> Height {
        certificate.certified_height().min(self.get_max_pending_height(certificate.chain()))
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

    pub(crate) fn producer_expiry_unix_ms(&self) -> u64 {
        self.producer_expiry_unix_ms
    }

    pub(crate) fn acked_tips(&self) -> impl Iterator<Item = Tip> {
        self.chains.iter().map(Chain::acked_tip)
    }

    /// B7: the proof against each sender that has equivocated.
    pub fn evidence(&self) -> impl Iterator<Item = &Evidence> {
        self.chains.iter().filter_map(|chain| chain.evidence.as_ref())
    }

    pub fn delivered_heights(&self) -> impl Iterator<Item = Height> {
        self.chains.iter().map(Chain::delivered_height)
    }

    pub(crate) fn get_delivered_number(&self, firm: &str, producer: &ProducerName) -> u64 {
        self.get_producers(firm).get_highest_number(producer)
    }

    /// The producer's highest number that is delivered, or acked in the chain of `sender`.
    pub(crate) fn get_reached_number(
        &self,
        sender: NodeId,
        firm: &str,
        producer: &ProducerName,
    ) -> u64 {
        let delivered_number = self.get_delivered_number(firm, producer);
        if firm == self.committee.firm_name(sender) {
            delivered_number.max(self.get_chain(sender).get_acked_number(producer))
        } else {
            delivered_number
        }
    }

    /// D4: whether fingerprints of this node's firm stay needed until this node sends a batch.
    pub(crate) fn is_holding_fingerprints(&self) -> bool {
        let own_header = self.own_chain().stored_header();
        self.get_producers(self.own_firm()).needed_heights().any(|(chain, height)| {
            chain != self.node && own_header.is_none_or(|header| !header.depends_on(chain, height))
        })
    }

    /// Panics if the committee has no such firm, which message validation rules out.
    fn get_producers(&self, firm: &str) -> &FirmProducers {
        &self.firms[self.committee.get_firm_nodes(firm)[0].index()]
    }
}
