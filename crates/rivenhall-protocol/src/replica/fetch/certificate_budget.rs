//! R2: how many certificates a node may request, so that verifying them takes a fixed part of a core.
//!
//! At 1,000 nodes, one for every chain takes 17 s of CPU time. The next round of acks certifies the
//! same batches, unless a liar withholds some.

use std::time::Duration;

use crate::membership::committee::Committee;
use crate::types::ids::NodeId;

/// Half of a core: verifying a proof takes 25 µs.
const INTERVAL_PER_PROOF: Duration = Duration::from_micros(50);
/// The size of the token bucket. Above the longest time between two scans.
const BURST_DURATION: Duration = Duration::from_secs(2);

#[derive(Clone, Debug)]
pub(super) struct CertificateBudget {
    interval: Duration,
    /// When the token bucket will be full again.
    refilled_at: Duration,
    first_refused_chain: Option<NodeId>,
}

impl CertificateBudget {
    pub(super) fn new(committee: &Committee) -> Self {
        let interval = INTERVAL_PER_PROOF * committee.quorum() as u32;
        Self { interval, refilled_at: Duration::ZERO, first_refused_chain: None }
    }

    /// The chain with which a scan must start, so that liars' chains cannot starve it.
    pub(super) fn take_first_chain(&mut self) -> NodeId {
        self.first_refused_chain.take().unwrap_or(NodeId(0))
    }

    pub(super) fn admit_request(&mut self, now: Duration, chain: NodeId) -> bool {
        if self.refilled_at >= now + BURST_DURATION {
            self.first_refused_chain.get_or_insert(chain);
            return false;
        }
        self.refilled_at = self.refilled_at.max(now) + self.interval;
        true
    }
}
