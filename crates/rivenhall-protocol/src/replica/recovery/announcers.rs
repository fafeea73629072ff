//! B8: the nodes whose incarnations have risen lately.
//!
//! A liar that shows each new incarnation to only some nodes makes their acks unprovable for the
//! others. Such a claim conflicts only with the liar's own ack, so a quorum without that needs no
//! proof.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use crate::state::DurableState;
use crate::types::ids::{Incarnation, NodeId};

/// A liar can delay quorums once in this time. Afterwards a recovered node is no longer left out.
const EXPIRY_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone, Debug, Default)]
pub(super) struct Announcers {
    /// Each node's incarnation, and when this process first saw it.
    incarnations: BTreeMap<NodeId, (Incarnation, Duration)>,
    /// At most f, the latest first.
    recent: Vec<NodeId>,
}

impl Announcers {
    pub(super) fn recent(&self) -> &[NodeId] {
        &self.recent
    }

    pub(super) fn advance(&mut self, now: Duration, state: &DurableState) {
        self.recent.clear();
        let committee = state.entered_committee();
        for announcement in state.announcements().filter(|it| committee.is_voter(it.node)) {
            let current = (announcement.incarnation, now);
            let known = self.incarnations.entry(announcement.node).or_insert(current);
            if known.0 < current.0 {
                *known = current;
            }
            if now < known.1 + EXPIRY_TIMEOUT {
                self.recent.push(announcement.node);
            }
        }
        self.recent.sort_by_key(|node| Reverse(self.incarnations[node].1));
        self.recent.truncate(committee.max_faulty());
    }
}
