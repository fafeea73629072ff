//! The certificates that compaction stores beside its shards.
//!
//! Ranges that close at about one time are certified by the same acks, but are compacted seconds
//! apart, each when the floor reaches its start. So their certificates are assembled together and
//! kept until then. At 64 nodes that reads a third as many acks.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use rivenhall_protocol::{Certificate, Delivery, Height, LogIndex, RangeId, Record};

use crate::error::Result;
use crate::reader::StoreReader;

/// How many ack entries are assembled together: those of 32 certificates at 64 nodes.
const GROUP_ACK_COUNT: usize = 1376;
/// About 12 MiB. At 64 nodes and 100 MB/s, this covers the 8 s that a slow chain's range takes.
const MAX_GROUP_COUNT: usize = 20;
/// The range of a nearly idle chain ends so late that its neighbors would occupy the cache for long.
const MAX_SEGMENTS_AHEAD: usize = 16;

/// The proof record and the height of a range's last delivery.
type Key = (LogIndex, Height);

#[derive(Default)]
pub(super) struct CertificateCache(Mutex<BTreeMap<Key, Certificate>>);

impl CertificateCache {
    /// The certificate of the range that `last` closes.
    pub(super) fn take_certificate(
        &self,
        last: &Arc<Delivery>,
        reader: &StoreReader,
    ) -> Result<Certificate> {
        let group_length = GROUP_ACK_COUNT.div_ceil(reader.store.committee.quorum());
        let (key, mut certificates) = ((last.proof, last.height), self.0.lock());
        if !certificates.contains_key(&key) && certificates.len() < MAX_GROUP_COUNT * group_length {
            // After an error, `load_proof` finds out whether this range is affected.
            certificates.extend(assemble_group(last, group_length, reader).unwrap_or_default());
        }
        let cached = certificates.remove(&key);
        drop(certificates);
        match cached {
            Some(certificate) => Ok(certificate.start_at(last.height)),
            None => reader.open_delivery(Arc::clone(last)).load_proof(),
        }
    }

    /// Removes the certificates up to `retired_index`, whose ranges have become stable instead.
    pub(super) fn remove_retired(&mut self, retired_index: LogIndex) {
        self.0.get_mut().retain(|&(index, _), _| index > retired_index);
    }
}

/// Divides the ranges that close in the segment of `last` into groups, and returns the certificates
/// of the uncompacted ones in its group.
fn assemble_group(
    last: &Arc<Delivery>,
    group_length: usize,
    reader: &StoreReader,
) -> Result<Vec<(Key, Certificate)>> {
    let catalog = reader.store.catalog.read();
    let mut segments = catalog.sealed.iter().take(MAX_SEGMENTS_AHEAD);
    let segment = segments.find(|it| it.progress.get_chain(last.chain).height >= last.height);
    let Some(segment) = segment.cloned() else { return Ok(Vec::new()) };
    drop(catalog);

    let records = reader.load_index(&segment)?;
    let deliveries = records.list_deliveries(segment.first_index).iter().map(|it| &it.delivery);
    let range_ends = Vec::from_iter(deliveries.filter(|it| it.range.is_last && !it.is_skip()));
    let group = range_ends.chunks(group_length).find(|group| group.contains(&last));
    let (mut certificates, mut keys, mut quorums) = (Vec::new(), Vec::new(), Vec::new());
    for end in group.unwrap_or_default() {
        let id = RangeId { chain: end.chain, number: end.range.number };
        if reader.store.shards.get_entry(id).is_some() {
            continue;
        }
        match reader.load_record(end.proof)? {
            Record::Certificate(it) => {
                certificates.push(((end.proof, end.height), Certificate::clone(&it)))
            }
            Record::Quorum(quorum) => {
                keys.push((end.proof, end.height));
                quorums.push(quorum);
            }
            _ => {}
        }
    }
    let assembled = reader.open_delivery(Arc::clone(last)).assemble_certificates(&quorums)?;
    certificates.extend(keys.into_iter().zip(assembled));
    Ok(certificates)
}
