//! R2: how many certificates a node of a large committee may request between two scans.
//!
//! At 1,000 nodes, one for every chain would take the node and its peers a minute of CPU time. The
//! next round of acks certifies the same batches, unless a liar withholds some.

use crate::membership::committee::Committee;
use crate::types::ids::NodeId;

/// Divided by the square of the period factor: 8 at 256 nodes, which is a quarter of a core.
const BASE_COUNT: u32 = 128;
const MIN_COUNT: u32 = 4;

#[derive(Clone, Debug, Default)]
pub(super) struct CertificateBudget {
    /// `None` up to 64 nodes.
    max_count: Option<u32>,
    used_count: u32,
    first_refused_chain: Option<NodeId>,
}

impl CertificateBudget {
    pub(super) fn new(committee: &Committee) -> Self {
        let factor = committee.period_factor();
        let max_count = (factor > 1).then(|| (BASE_COUNT / factor.pow(2)).max(MIN_COUNT));
        Self { max_count, ..Self::default() }
    }

    /// Returns the chain with which the scan must start, so that liars' chains cannot starve it.
    pub(super) fn renew(&mut self) -> NodeId {
        self.used_count = 0;
        self.first_refused_chain.take().unwrap_or(NodeId(0))
    }

    pub(super) fn admit_request(&mut self, chain: NodeId) -> bool {
        if self.max_count == Some(self.used_count) {
            self.first_refused_chain.get_or_insert(chain);
            return false;
        }
        self.used_count += 1;
        true
    }
}
