//! The manifest: where the log starts, and what remains of the deleted segments.

use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::sync::Arc;

use rivenhall_protocol::{Delivery, LogIndex, NodeId, PeerRelease, Position};
use serde::{Deserialize, Serialize};

use crate::directory::{Directory, FileName};
use crate::envelope::encode_body;
use crate::error::Result;
use crate::identity::Salt;
use crate::mirror::MirroredFile;
use crate::summary::{ChainProgress, LogProgress};

pub(crate) const FILE: MirroredFile =
    MirroredFile { magic: b"RVNHMNFT", primary: FileName::Manifest, copy: FileName::ManifestCopy };

/// The default describes a log from which nothing is deleted, and has no file.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Manifest {
    /// Rises whenever a record moves or is deleted.
    pub(crate) generation: u64,
    /// The progress at the end of the deleted segments.
    pub(crate) deleted: LogProgress,
    /// The progress at the end of the retired segments. Every later delivery is readable.
    pub(crate) retired: LogProgress,
    /// G1. A restarted node could not learn this again from a peer that is down.
    pub(crate) stable: Position,
    /// G5: by node. A peer that loses its disk can learn only from others what it has released.
    pub(crate) peer_releases: Vec<PeerRelease>,
    /// The records of deleted segments that are still referenced.
    pub(crate) carried: BTreeMap<LogIndex, CarriedRecord>,
    /// G2: the deliveries in the deleted segments whose range is neither stable nor compacted, in
    /// the order of their heights.
    pub(crate) kept: BTreeMap<NodeId, Vec<Arc<Delivery>>>,
    /// The highest `latest_unix_ms` of the deleted segments, unless a release has deleted them.
    #[serde(deserialize_with = "rivenhall_protocol::deserialize_trailer")]
    pub(crate) deleted_unix_ms: Option<NonZeroU64>,
}

/// A record's location in a carry file.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct CarriedRecord {
    pub(crate) file_number: u64,
    pub(crate) offset: u64,
    pub(crate) size_bytes: u64,
}

impl Manifest {
    pub(crate) fn recover(directory: &Directory, salt: &Salt) -> Result<Self> {
        let body = FILE.recover_body(directory, salt)?;
        Ok(body.and_then(|body| postcard::from_bytes(&body).ok()).unwrap_or_default())
    }

    pub(crate) fn write_file(&self, directory: &Directory, salt: &Salt) -> Result<()> {
        FILE.write_body(directory, salt, &encode_body(self)).map(drop)
    }

    /// The first index of the oldest segment.
    pub(crate) fn first_index(&self) -> LogIndex {
        LogIndex(self.deleted.last_index.0 + 1)
    }

    /// The size of the referenced records in each carry file, by file number.
    pub(crate) fn sum_carried_bytes(&self) -> BTreeMap<u64, u64> {
        let mut sizes = BTreeMap::new();
        for record in self.carried.values() {
            *sizes.entry(record.file_number).or_default() += record.size_bytes;
        }
        sizes
    }

    /// The first delivery of `chain` that satisfies the monotonic predicate `is_reached`, if it is
    /// kept.
    pub(crate) fn find_kept_delivery(
        &self,
        chain: NodeId,
        is_reached: impl Fn(ChainProgress) -> bool,
    ) -> Option<Arc<Delivery>> {
        let kept = self.kept.get(&chain)?;
        let delivery = kept.get(kept.partition_point(|it| !is_reached(it.as_ref().into())))?;
        (!is_reached(ChainProgress::before_delivery(delivery))).then(|| delivery.clone())
    }
}
