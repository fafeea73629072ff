//! What all parts of a liar share: its identity, its random decisions and its send queue.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rivenhall_protocol::{
    Batch, Encoded, Height, Incarnation, NodeId, SharedCommittee, SigningKey, encode_batch,
};

use super::{Behavior, Coalition};
use crate::random::Random;

/// The delay of [`Behavior::DelayFrames`]. It stays below the one-second timeouts of repair.
const DELAY_RANGE_MS: Range<u64> = 100..950;
const MAX_DELAYED_FRAMES: usize = 1 << 14;

pub(super) struct Context {
    pub(super) committee: SharedCommittee,
    pub(super) node: NodeId,
    pub(super) key: SigningKey,
    /// The highest own incarnation that the liar or its replica has announced.
    pub(super) incarnation: Incarnation,
    pub(super) rng: Random,
    pub(super) lie_counts: BTreeMap<Behavior, u64>,
    coalition: Coalition,
    victims: BTreeSet<NodeId>,
    now: Duration,
    delay: Duration,
    frames: VecDeque<(NodeId, Encoded)>,
    /// Each frame with the time at which it is due.
    delayed_frames: VecDeque<(Duration, NodeId, Encoded)>,
}

impl Context {
    pub(super) fn new(
        committee: SharedCommittee,
        node: NodeId,
        key: SigningKey,
        coalition: Coalition,
    ) -> Self {
        let mut rng = Random::seed_from_u64(coalition.seed ^ (u64::from(node.0) + 1) << 48);
        Self {
            // The rest is a quorum, which can certify a batch that no victim has seen.
            victims: coalition
                .select_victims(committee.node_ids(), committee.size() - committee.quorum()),
            delay: Duration::from_millis(rng.random_range(DELAY_RANGE_MS)),
            committee,
            node,
            key,
            incarnation: Incarnation(0),
            rng,
            coalition,
            lie_counts: BTreeMap::new(),
            now: Duration::ZERO,
            frames: VecDeque::new(),
            delayed_frames: VecDeque::new(),
        }
    }

    pub(super) fn advance(&mut self, now: Duration) {
        self.now = now;
        while let Some((_, peer, frame)) = self.delayed_frames.pop_front_if(|it| it.0 <= now) {
            self.frames.push_back((peer, frame));
        }
    }

    pub(super) fn now(&self) -> Duration {
        self.now
    }

    pub(super) fn poll_timeout(&self) -> Option<Duration> {
        self.delayed_frames.front().map(|&(due_at, ..)| due_at)
    }

    pub(super) fn poll_frame(&mut self) -> Option<(NodeId, Encoded)> {
        self.frames.pop_front()
    }

    pub(super) fn peer_ids(&self) -> impl Iterator<Item = NodeId> + use<> {
        let node = self.node;
        self.committee.node_ids().filter(move |&peer| peer != node)
    }

    pub(super) fn own_firm(&self) -> &str {
        self.committee.firm_name(self.node)
    }

    pub(super) fn is_honest(&self, node: NodeId) -> bool {
        node != self.node && !self.coalition.members.contains(&node)
    }

    pub(super) fn is_victim(&self, node: NodeId) -> bool {
        self.victims.contains(&node)
    }

    /// Whether `behavior` has started. If so, the caller lies, and that is counted.
    pub(super) fn should_lie(&mut self, behavior: Behavior) -> bool {
        self.draw_lie(behavior, 1.0)
    }

    /// Like [`Self::should_lie`], but only with `probability`.
    pub(super) fn draw_lie(&mut self, behavior: Behavior, probability: f64) -> bool {
        let start = self.coalition.behaviors.get(&behavior);
        let is_drawn =
            start.is_some_and(|&start| start <= self.now) && self.rng.random_bool(probability);
        if is_drawn {
            *self.lie_counts.entry(behavior).or_default() += 1;
        }
        is_drawn
    }

    /// Like [`Self::should_lie`], but only to a victim.
    pub(super) fn should_lie_to(&mut self, peer: NodeId, behavior: Behavior) -> bool {
        self.is_victim(peer) && self.should_lie(behavior)
    }

    /// A height above `base`: the maximum, or one within or just beyond a peer's buffers.
    pub(super) fn draw_height_above(&mut self, base: Height) -> Height {
        if self.rng.random_bool(0.25) {
            return Height(u64::MAX);
        }
        base + self.rng.random_range(1..=3 * self.committee.limits().window_batches)
    }

    pub(super) fn draw_node(&mut self) -> NodeId {
        NodeId(self.rng.random_range(..self.committee.size() as u16))
    }

    pub(super) fn send_frame(&mut self, peer: NodeId, frame: Encoded) {
        if self.should_lie(Behavior::Silent) {
            return;
        }
        if !self.should_lie_to(peer, Behavior::DelayFrames) {
            self.frames.push_back((peer, frame));
        } else if self.delayed_frames.len() < MAX_DELAYED_FRAMES {
            self.delayed_frames.push_back((self.now + self.delay, peer, frame));
        }
    }

    pub(super) fn send_batch(&mut self, peer: NodeId, batch: &Batch) {
        if !self.should_lie_to(peer, Behavior::SelectiveBatches) {
            self.send_frame(peer, encode_batch(&batch.header, &batch.body));
        }
    }
}
