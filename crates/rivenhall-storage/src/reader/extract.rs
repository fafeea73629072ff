//! Reads every record that some deliveries refer to, once each and past the caches. The archive
//! uploads the result; a scrub only needs the reads to succeed.

use std::collections::BTreeMap;

use rivenhall_protocol::{Encoded, LogIndex, NodeId, Patch, Record};

use super::delivery::{Extent, StoredDelivery};
use crate::error::Result;
use crate::scan::decode_record;

#[derive(Default)]
pub(crate) struct Extract {
    /// Each with its chain, unless it is an ack.
    pub(crate) records: BTreeMap<LogIndex, (Option<NodeId>, Encoded)>,
    /// For the deliveries whose records are damaged.
    pub(crate) patches: Vec<Patch>,
    pub(crate) size_bytes: usize,
}

impl Extract {
    pub(crate) fn add_delivery(&mut self, delivery: &StoredDelivery) -> Result<()> {
        let result = self.add_records(delivery);
        delivery.apply_patch(result, |patch| {
            self.size_bytes += patch.batch().body().len();
            self.patches.push(patch);
        })
    }

    fn add_records(&mut self, delivery: &StoredDelivery) -> Result<()> {
        let chain = Some(delivery.chain);
        self.insert_record(
            delivery.batch,
            chain,
            delivery.read_encoded(delivery.batch, Extent::Whole)?,
        );
        if self.records.contains_key(&delivery.proof) {
            return Ok(());
        }
        let proof = delivery.read_encoded(delivery.proof, Extent::Whole)?;
        if let Record::Quorum(quorum) =
            decode_record(delivery.proof, proof.clone(), delivery.committee())?
        {
            let headers = quorum.batches.iter().map(|&index| (index, chain));
            for (index, chain) in headers.chain(quorum.acks.iter().map(|&index| (index, None))) {
                if !self.records.contains_key(&index) {
                    self.insert_record(
                        index,
                        chain,
                        delivery.read_encoded(index, Extent::Metadata)?,
                    );
                }
            }
        }
        // It is last, so that its presence implies that of the records that it refers to.
        self.insert_record(delivery.proof, chain, proof);
        Ok(())
    }

    fn insert_record(&mut self, index: LogIndex, chain: Option<NodeId>, record: Encoded) {
        self.size_bytes += record.size_bytes();
        self.records.insert(index, (chain, record));
    }
}
