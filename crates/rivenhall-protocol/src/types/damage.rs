//! S1: what storage and the replica exchange about delivered batches that became unreadable.

use std::sync::Arc;

use crate::state::record::Delivery;
use crate::types::batch::VerifiedBatch;
use crate::types::certificate::VerifiedCertificate;
use crate::types::header::Header;
use crate::types::ids::{Height, NodeId};
use crate::types::range::VerifiedRange;

/// Names a certified batch, of which a chain has one per height (P2).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct BatchId {
    pub chain: NodeId,
    pub height: Height,
}

impl From<&Delivery> for BatchId {
    fn from(delivery: &Delivery) -> Self {
        Self { chain: delivery.chain, height: delivery.height }
    }
}

impl From<&Header> for BatchId {
    fn from(header: &Header) -> Self {
        Self { chain: header.sender, height: header.height }
    }
}

/// A batch with the certificate that proves it. It replaces every record behind one delivery.
#[derive(Clone, Debug)]
pub struct Patch {
    batch: Arc<VerifiedBatch>,
    certificate: Arc<VerifiedCertificate>,
}

impl Patch {
    /// Returns `None` unless `certificate` starts with the header of `batch`.
    pub fn new(batch: Arc<VerifiedBatch>, certificate: Arc<VerifiedCertificate>) -> Option<Self> {
        (certificate.headers.first() == Some(batch.header())).then(|| Self { batch, certificate })
    }

    /// The patches of the batches of `range` for which `is_damaged` holds.
    pub fn from_range(
        range: &VerifiedRange,
        is_damaged: impl Fn(BatchId) -> bool,
    ) -> impl Iterator<Item = Self> {
        range.batches().iter().filter(move |batch| is_damaged(batch.header().into())).map(|batch| {
            let certificate = range.build_certificate().0.start_at(batch.header().height);
            Self { batch: batch.clone(), certificate: Arc::new(VerifiedCertificate(certificate)) }
        })
    }

    pub fn id(&self) -> BatchId {
        self.batch.header().into()
    }

    pub fn batch(&self) -> &Arc<VerifiedBatch> {
        &self.batch
    }

    pub fn certificate(&self) -> &Arc<VerifiedCertificate> {
        &self.certificate
    }
}

/// The result of asking the peers for a damaged batch.
#[derive(Clone, Debug)]
pub struct Refetched {
    pub id: BatchId,
    /// `None` if no peer supplied it.
    pub patch: Option<Patch>,
}

impl Refetched {
    /// R4: how many batches a replica fetches again at once, or holds until storage takes them.
    pub const MAX_COUNT: usize = 8;
}

/// Counts batches, on the disk and in the archive, since the node started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DamageStatus {
    /// Known to be unreadable, and not yet repaired.
    pub damaged_count: u64,
    pub repaired_count: u64,
    /// Completed passes of the scrub over the log.
    pub scrub_pass_count: u64,
}
