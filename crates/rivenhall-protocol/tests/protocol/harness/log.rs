//! A node's durable records, and the reads that a driver performs on them.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::ops::ControlFlow;
use std::sync::Arc;

use super::*;

#[derive(Clone, Default)]
pub(crate) struct Log {
    pub(crate) records: Vec<Record>,
    /// G2: if set, closed ranges are served only as this node's shard.
    pub(crate) shard_holder: Option<NodeId>,
    /// D3: if set, every [`Query::FindCopies`] fails.
    pub(crate) has_damaged_outlines: bool,
}

impl Log {
    fn get_record(&self, index: LogIndex) -> &Record {
        self.records.get(index.0 as usize - 1).expect("a referenced record is durable")
    }

    pub(crate) fn get_batch(&self, index: LogIndex) -> Arc<VerifiedBatch> {
        match self.get_record(index) {
            Record::Batch(batch) => Arc::clone(batch),
            record => panic!("record {index} is {record:?}; expected a batch"),
        }
    }

    pub(crate) fn list_deliveries(&self) -> impl Iterator<Item = &Delivery> {
        self.records.iter().filter_map(|record| match record {
            Record::Delivery(delivery) => Some(delivery),
            _ => None,
        })
    }

    /// The fingerprints that a subscription from the beginning shows, in order (D3).
    pub(crate) fn list_shown_fingerprints(&self) -> Vec<Digest> {
        let mut shown = Vec::new();
        for delivery in self.list_deliveries() {
            let expand_run = |run: &DuplicateRun| (run.first_sequence.0..).take(run.count as usize);
            let skipped: BTreeSet<_> = delivery.duplicates.iter().flat_map(expand_run).collect();
            let batch = self.get_batch(delivery.batch);
            let messages = (delivery.first_sequence.0..).zip(batch.fingerprints());
            shown.extend(
                messages
                    .filter(|(sequence, _)| !skipped.contains(sequence))
                    .map(|(_, fingerprint)| fingerprint),
            );
        }
        shown
    }

    fn get_delivery(&self, chain: NodeId, height: Height) -> &Delivery {
        self.list_deliveries().find(|it| (it.chain, it.height) == (chain, height)).unwrap()
    }

    /// This log deletes nothing, so snapshots are tested with real stores.
    pub(super) fn answer_query(&self, query: Query, committee: &Committee) -> Answer {
        match query {
            Query::FindCopies(search) => {
                let Ok(copies) = search.find_copies(self);
                Answer::FindCopies(search, (!self.has_damaged_outlines).then_some(copies))
            }
            Query::Rebuild(rebuild) => Answer::Rebuild(rebuild.run(committee)),
            Query::FindHeader(requester, request) => {
                let is_delivered = self.list_deliveries().any(|delivery| {
                    matches!(self.get_record(delivery.batch), Record::Batch(it) if it.header().digest() == request.header_digest)
                });
                Answer::FindHeader { requester, is_delivered }
            }
            query => panic!("unexpected {query:?}"),
        }
    }

    pub(crate) fn load_proof(&self, delivery: &Delivery, committee: &Committee) -> Certificate {
        let certificate = match self.get_record(delivery.proof) {
            Record::Certificate(certificate) => Certificate::clone(certificate),
            Record::Quorum(quorum) => {
                let headers =
                    quorum.batches.iter().map(|&index| self.get_batch(index).header().clone());
                let load_record = |index| Ok(self.get_record(index).clone());
                let acks = load_ack_proofs(
                    std::slice::from_ref(quorum),
                    committee,
                    load_record,
                    |_, fault| fault,
                );
                Certificate { headers: headers.collect(), acks: acks.unwrap().remove(0) }
            }
            record => panic!("the proof of {delivery:?} is {record:?}"),
        };
        certificate.start_at(delivery.height)
    }

    fn load_range(&self, id: RangeId, committee: &Committee) -> Option<Range> {
        let deliveries: Vec<_> = (self.list_deliveries())
            .filter(|delivery| (delivery.chain, delivery.range.number) == (id.chain, id.number))
            .collect();
        let last = deliveries.last().filter(|delivery| delivery.range.is_last)?;
        let batches = deliveries.iter().map(|delivery| self.get_batch(delivery.batch).to_batch());
        Some(Range::assemble(&Vec::from_iter(batches), self.load_proof(last, committee)))
    }

    fn load_range_response(&self, request: RangeRequest, committee: &Committee) -> PeerMessage {
        let frame = match (self.load_range(request.id, committee), self.shard_holder) {
            (Some(range), Some(holder)) => {
                let proof = (!request.is_shard_only).then_some(&range.proof);
                encode_shard(
                    &range.compute_shard(holder, ShardVerificationMode::Correction, committee),
                    proof,
                )
            }
            (Some(range), None) if !request.is_shard_only => encode_range(&range),
            _ => return PeerMessage::RangeResponse(RangeResponse::Absent(request.id)),
        };
        PeerMessage::decode(frame.to_frame(), committee).unwrap()
    }

    pub(super) fn load_outgoing(
        &self,
        outgoing: Outgoing,
        committee: &Committee,
    ) -> Vec<PeerMessage> {
        let load_batch = |index| PeerMessage::Batch(self.get_batch(index));
        let FetchResponse { request, last_delivered, undelivered } = match outgoing {
            Outgoing::Message(message) => return vec![message],
            Outgoing::Batch(index) => return vec![load_batch(index)],
            Outgoing::Response(response) => response,
            Outgoing::Range(request) => return vec![self.load_range_response(request, committee)],
        };
        let is_requested = |delivery: &&Delivery| {
            delivery.chain == request.chain
                && (request.first..=last_delivered).contains(&delivery.height)
        };
        let deliveries: Vec<_> = self.list_deliveries().filter(is_requested).collect();
        if let (Some(first), Some(_)) = (deliveries.first(), self.shard_holder)
            && self
                .load_range(RangeId { chain: first.chain, number: first.range.number }, committee)
                .is_some()
        {
            return vec![PeerMessage::FetchDone(request)];
        }
        let mut messages = match (request.kind, deliveries.split_last()) {
            (FetchKind::Batches, _) => deliveries
                .iter()
                .map(|delivery| delivery.batch)
                .chain(undelivered)
                .map(load_batch)
                .collect(),
            (FetchKind::Certificate, None) => Vec::new(),
            (FetchKind::Certificate, Some((last, earlier))) => {
                let mut certificate = self.load_proof(last, committee);
                let headers =
                    earlier.iter().map(|delivery| self.get_batch(delivery.batch).header().clone());
                certificate.headers.splice(..0, headers);
                vec![PeerMessage::Certificate(Arc::new(certificate.verify(committee).unwrap()))]
            }
        };
        messages.push(PeerMessage::FetchDone(request));
        messages
    }
}

impl History for Log {
    type Error = Infallible;

    fn visit_runs(
        &self,
        after: &Position,
        until: &Position,
        mut visit: impl FnMut(NodeId, Height, &[ProducerRun]) -> Result<ControlFlow<()>, Infallible>,
    ) -> Result<(), Infallible> {
        for &Delivery { chain, height, ref producers, .. } in self.list_deliveries() {
            let is_in_range = after[chain] < height && height <= until[chain];
            if is_in_range && visit(chain, height, producers)?.is_break() {
                break;
            }
        }
        Ok(())
    }

    fn load_outline(&self, chain: NodeId, height: Height) -> Result<Outline, Infallible> {
        let delivery = self.get_delivery(chain, height);
        let batch = self.get_batch(delivery.batch);
        Ok(Outline::new(delivery)
            .with_fingerprints(batch.signed_header(), batch.fingerprints().into()))
    }

    fn load_transfers(&self, chain: NodeId, height: Height) -> Result<TokenTransfers, Infallible> {
        let batch = self.get_batch(self.get_delivery(chain, height).batch);
        Ok(batch.token_transfers().unwrap().clone())
    }

    fn load_signed_header(
        &self,
        chain: NodeId,
        height: Height,
    ) -> Result<SignedHeader, Infallible> {
        Ok(self.get_batch(self.get_delivery(chain, height).batch).signed_header().clone())
    }
}
