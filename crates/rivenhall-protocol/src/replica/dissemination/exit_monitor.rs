//! R6: finds the batches of this node that their exit has not forwarded.
//!
//! A striped chain is as late as the slowest of its exits, and a repair from another region takes
//! three one-way delays. The signer is one local round trip away, so it notices first: each exit
//! announces what it forwards back to the signer (`journal/decisions/stalled-exits.md`).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use crate::replica::view::View;
use crate::types::batch::VerifiedBatch;
use crate::types::ids::{Height, NodeId};
use crate::types::output::Outgoing;

/// A machine that has stalled once usually does so again within this many stall timeouts.
const SKIP_TIMEOUT_COUNT: u32 = 8;
/// At most this fraction of the neighbors is skipped, which bounds the duplicates in an overloaded
/// region, and the load on its other nodes.
const MAX_SKIPPED_DIVISOR: usize = 3;

/// A batch that this node has pushed to an exit.
#[derive(Clone, Debug)]
pub(super) struct ExitPush {
    pub(super) batch: Arc<VerifiedBatch>,
    pub(super) outgoing: Outgoing,
    exit: NodeId,
    sent_at: Duration,
    /// Set once another exit has forwarded a later push. Until then the delay may be this node's own.
    deadline: Option<Duration>,
}

#[derive(Clone, Debug, Default)]
pub(super) struct ExitMonitor {
    /// The pushes without an announcement, oldest first.
    pushes: Vec<ExitPush>,
    /// By exit, until when it is skipped.
    skipped_exits: BTreeMap<NodeId, Duration>,
}

impl ExitMonitor {
    pub(super) fn is_skipped(&self, exit: NodeId, now: Duration) -> bool {
        self.skipped_exits.get(&exit).is_some_and(|&time| now < time)
    }

    pub(super) fn insert_push(
        &mut self,
        (batch, outgoing): (&Arc<VerifiedBatch>, &Outgoing),
        exit: NodeId,
        now: Duration,
    ) {
        let (batch, outgoing) = (Arc::clone(batch), outgoing.clone());
        self.pushes.push(ExitPush { batch, outgoing, exit, sent_at: now, deadline: None });
    }

    pub(super) fn handle_announcements(
        &mut self,
        peer: NodeId,
        batches: &[(NodeId, Height)],
        View { now, timing, peers, .. }: View,
    ) {
        let is_forwarded = |push: &mut ExitPush| {
            let header = push.batch.header();
            push.exit == peer && batches.contains(&(header.sender, header.height))
        };
        let Some(last) = self.pushes.extract_if(.., is_forwarded).last() else { return };
        for push in self.pushes.iter_mut().filter(|push| push.sent_at <= last.sent_at) {
            let timeout = timing.response_timeout + peers.get_bounded_round_trip(push.exit);
            // After a pause of this node, the other announcements are in its input queues.
            push.deadline.get_or_insert((push.sent_at + timeout).max(now + 2 * timing.tick));
        }
    }

    pub(super) fn get_timeout(&self) -> Option<Duration> {
        self.pushes.iter().filter_map(|push| push.deadline).min()
    }

    /// Skips the exits that are overdue, and returns their batches.
    pub(super) fn take_overdue(&mut self, view: View) -> Vec<ExitPush> {
        let View { now, timing, state, peers, .. } = view;
        // A certified batch is in other regions.
        self.pushes.retain(|push| {
            let header = push.batch.header();
            header.height > state.get_chain(header.sender).certified_height()
        });
        let skipped_exits = &mut self.skipped_exits;
        skipped_exits.retain(|_, time| now < *time);
        let overdue = self.pushes.extract_if(.., |push| push.deadline.is_some_and(|it| it <= now));
        let mut overdue = Vec::from_iter(overdue);
        overdue.retain(|push| {
            let may_skip = skipped_exits.contains_key(&push.exit)
                || skipped_exits.len()
                    < peers.topology.neighbors.len().div_ceil(MAX_SKIPPED_DIVISOR);
            if may_skip {
                skipped_exits.insert(push.exit, now + SKIP_TIMEOUT_COUNT * timing.stall_timeout);
            }
            may_skip
        });
        overdue
    }
}
