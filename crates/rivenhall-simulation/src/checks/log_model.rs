//! What one honest machine's log holds durably, as far as the checks need it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rivenhall_protocol::{
    AckStream, AckTips, Digest, DurableState, LogIndex, NodeId, Position, Record, VerifiedAck,
};

#[derive(Clone)]
pub(crate) struct LogModel {
    /// The running commits, until they end or a recovery shows how much of them is durable.
    pub(crate) unconfirmed_records: Vec<(LogIndex, Record)>,
    pub(crate) delivered: Position,
    /// The digests of the stored batches and of this node's acks.
    pub(super) digests: BTreeSet<Digest>,
    pub(super) records: Vec<Record>,
    /// The tips of the peers' acks in `records`.
    pub(super) peer_tips: BTreeMap<LogIndex, Arc<AckTips>>,
    ack_stream: AckStream,
    /// S1: how many records no damage may remove unnoticed.
    pub(super) proven_count: usize,
    /// By the first index of each running commit, how many records it proves synced.
    pub(super) running_proofs: BTreeMap<LogIndex, usize>,
    pub(super) newest_own_ack: Option<Arc<VerifiedAck>>,
    /// The result of replaying every record, with no checkpoint.
    pub(crate) replayed_state: DurableState,
}

impl LogModel {
    pub(crate) fn new(state: DurableState) -> Self {
        Self {
            unconfirmed_records: Vec::new(),
            delivered: state.delivered_heights().collect(),
            digests: BTreeSet::new(),
            records: Vec::new(),
            peer_tips: BTreeMap::new(),
            ack_stream: AckStream::default(),
            proven_count: 0,
            running_proofs: BTreeMap::new(),
            newest_own_ack: None,
            replayed_state: state,
        }
    }

    pub(crate) fn start_commit(&mut self, records: &[(LogIndex, Record)], synced_index: LogIndex) {
        let proven_count = self.records.len().min(synced_index.0 as usize);
        self.running_proofs.extend(records.first().map(|(index, _)| (*index, proven_count)));
        self.unconfirmed_records.extend_from_slice(records);
    }

    /// Precedes the confirmation of the records up to `last_index`.
    pub(super) fn end_commits(&mut self, last_index: LogIndex) {
        let node = self.node();
        let own_batches = self.unconfirmed_records.iter().filter(|(index, record)| {
            *index <= last_index
                && matches!(record, Record::Batch(it) if it.header().sender == node)
        });
        let proofs = self.running_proofs.extract_if(..=last_index, |_, _| true).map(|it| it.1);
        let counts = proofs.chain(own_batches.map(|(index, _)| index.0 as usize));
        self.proven_count = counts.fold(self.proven_count, usize::max);
    }

    pub(super) fn node(&self) -> NodeId {
        self.replayed_state.node()
    }

    pub(super) fn get_record(&self, index: LogIndex) -> &Record {
        &self.records[index.0 as usize - 1]
    }

    pub(super) fn has_delivered(&self, heights: &Position) -> bool {
        heights.is_within(&self.delivered)
    }

    pub(super) fn truncate(&mut self, record_count: usize) {
        let admission = self.replayed_state.committee().find_admission(self.node());
        let empty =
            Self::new(DurableState::new(admission.expect("it is a member").clone(), self.node()));
        let records = std::mem::replace(self, empty).records;
        records.iter().take(record_count).for_each(|record| self.apply_record(record));
    }

    pub(super) fn apply_record(&mut self, record: &Record) {
        self.replayed_state.apply(record);
        self.records.push(record.clone());
        match record {
            Record::Batch(batch) => {
                self.digests.insert(batch.header().digest());
            }
            Record::PeerAck(ack) => {
                let (index, committee) =
                    (self.replayed_state.last_index(), self.replayed_state.committee());
                let tips = self.ack_stream.expand_tips(index, ack, committee);
                self.peer_tips.insert(index, tips.expect("a logged ack is readable").into());
            }
            Record::Ack(ack) => {
                self.digests.insert(ack.statement.digest());
                self.newest_own_ack = Some(ack.clone());
            }
            Record::Delivery(delivery) => self.delivered[delivery.chain] = delivery.height,
            Record::Skip(skip) => self.delivered[skip.delivery.chain] = skip.delivery.height,
            _ => {}
        }
    }
}
