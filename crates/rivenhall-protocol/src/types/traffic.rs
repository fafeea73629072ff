//! The bytes that a node has received from its peers, by kind and by origin.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TrafficKind {
    Batch,
    /// A batch or a range whose heights the node already had.
    DuplicateBatch,
    Range,
    Ack,
    /// An ack that is not newer than the node's newest one of that signer.
    DuplicateAck,
    Certificate,
    Snapshot,
    /// Requests, probes, notices and all other messages.
    Control,
}

impl TrafficKind {
    pub const ALL: [Self; 8] = [
        Self::Batch,
        Self::DuplicateBatch,
        Self::Range,
        Self::Ack,
        Self::DuplicateAck,
        Self::Certificate,
        Self::Snapshot,
        Self::Control,
    ];

    pub fn name(self) -> &'static str {
        match self {
            Self::Batch => "batch",
            Self::DuplicateBatch => "duplicate_batch",
            Self::Range => "range",
            Self::Ack => "ack",
            Self::DuplicateAck => "duplicate_ack",
            Self::Certificate => "certificate",
            Self::Snapshot => "snapshot",
            Self::Control => "control",
        }
    }

    pub fn is_duplicate(self) -> bool {
        matches!(self, Self::DuplicateBatch | Self::DuplicateAck)
    }

    pub fn has_batches(self) -> bool {
        matches!(self, Self::Batch | Self::DuplicateBatch | Self::Range)
    }
}

/// The totals since the replica was created. `is_remote` is whether the peer is in another region.
#[derive(Clone, Debug, Default)]
pub struct TrafficCounters([[u64; 2]; TrafficKind::ALL.len()]);

impl TrafficCounters {
    pub fn get_bytes(&self, kind: TrafficKind, is_remote: bool) -> u64 {
        self.0[kind as usize][usize::from(is_remote)]
    }

    pub(crate) fn add_bytes(&mut self, kind: TrafficKind, is_remote: bool, size_bytes: usize) {
        self.0[kind as usize][usize::from(is_remote)] += size_bytes as u64;
    }
}
