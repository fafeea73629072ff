//! Reads every record that some deliveries refer to, once each and past the caches. The archive
//! uploads the result; a scrub only needs the reads to succeed.

use std::collections::BTreeMap;

use rivenhall_protocol::{Encoded, LogIndex, NodeId, Patch, Record};

use super::delivery::StoredDelivery;
use crate::error::Result;
use crate::scan::decode_record;
use crate::segment::Extent;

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
            for &index in &quorum.batches {
                if !self.records.contains_key(&index) {
                    let header = delivery.read_encoded(index, Extent::Metadata)?;
                    self.insert_record(index, chain, header);
                }
            }
            quorum.acks.iter().try_for_each(|&index| self.add_ack(delivery, index))?;
        }
        // It is last, so that its presence implies that of the records that it refers to.
        self.insert_record(delivery.proof, chain, proof);
        Ok(())
    }

    /// Adds the ack at `index` only together with the earlier ones of its group.
    fn add_ack(&mut self, delivery: &StoredDelivery, index: LogIndex) -> Result<()> {
        let (mut next_index, mut acks) = (Some(index), Vec::new());
        while let Some(index) = next_index.filter(|index| !self.records.contains_key(index)) {
            let ack = delivery.read_encoded(index, Extent::Metadata)?;
            let record = decode_record(index, ack.clone(), delivery.committee())?;
            next_index = record.list_references().find(|&previous| previous < index);
            acks.push((index, ack));
        }
        acks.into_iter().for_each(|(index, ack)| self.insert_record(index, None, ack));
        Ok(())
    }

    fn insert_record(&mut self, index: LogIndex, chain: Option<NodeId>, record: Encoded) {
        self.size_bytes += record.size_bytes();
        self.records.insert(index, (chain, record));
    }
}
