//! The committees of all epochs that a node or an auditor knows.

use std::sync::Arc;

use crate::membership::committee::Committee;

/// M1: one committee per epoch, from the genesis committee to the latest.
#[derive(Clone, Debug)]
pub struct CommitteeHistory {
    /// Indexed by epoch, and never empty.
    committees: Vec<Arc<Committee>>,
}

impl CommitteeHistory {
    /// Panics unless `genesis` is the committee of epoch 0.
    pub fn new(genesis: Arc<Committee>) -> Self {
        assert_eq!(genesis.epoch(), 0, "a history starts at the genesis committee");
        Self { committees: vec![genesis] }
    }

    /// The committee that checks a statement of `epoch`, if this history reaches that epoch.
    pub fn get_committee(&self, epoch: u64) -> Option<&Arc<Committee>> {
        self.committees.get(usize::try_from(epoch).ok()?)
    }

    pub fn latest(&self) -> &Arc<Committee> {
        self.committees.last().expect("a history has the genesis committee")
    }
}
