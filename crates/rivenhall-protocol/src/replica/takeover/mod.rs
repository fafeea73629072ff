//! Opens chains: this node's own after a recovery or a handover (O6), and its siblings' (O5, O7).
//!
//! `trigger` decides when, and `attempt` does it. Timers only start attempts, so safety needs no clock.

mod attempt;
mod branch_change;
mod trigger;

use std::collections::BTreeMap;
use std::time::Duration;

use self::attempt::Attempt;
use self::branch_change::BranchChanges;
pub(super) use self::trigger::Demand;
use self::trigger::Trigger;
use super::broadcast::intake::Intake;
use super::broadcast::vote_tracker::VoteTracker;
use super::outbox::Outbox;
use crate::crypto::SigningKey;
use crate::membership::committee::Role;
use crate::state::DurableState;
use crate::types::ids::NodeId;
use crate::types::incarnation::SignedAnnouncement;

/// A tenth of the shortest timeout.
const TICK_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone, Debug, Default)]
pub(super) struct Takeovers {
    nonce: u128,
    /// For each chain of the firm.
    triggers: BTreeMap<NodeId, Trigger>,
    /// Those whose incarnation is the chain's highest, and is not delivered yet.
    attempts: BTreeMap<NodeId, Attempt>,
    branch_changes: BranchChanges,
    ticked_at: Duration,
    /// Whether a step since then may have brought a cause.
    has_skipped_step: bool,
}

impl Takeovers {
    pub(super) fn new(nonce: u128, state: &DurableState) -> Self {
        let mut takeovers = Self { nonce, ..Self::default() };
        takeovers.handle_committee(state);
        takeovers
    }

    /// M9, M11: only a voter opens chains, and neither a learner's nor a sealed one.
    pub(super) fn handle_committee(&mut self, state: &DurableState) {
        let committee = state.committee();
        for &chain in committee.get_firm_of(state.node()) {
            if state.is_voter()
                && committee.get_role(chain) != Some(Role::Learner)
                && committee.get_seal(chain).is_none()
            {
                self.triggers.entry(chain).or_default();
            } else {
                self.triggers.remove(&chain);
            }
        }
    }

    /// S5: opens the incarnation that this process has announced for its recovery, unless a writer's
    /// is higher.
    pub(super) fn handle_recovery(&mut self, now: Duration, announcement: SignedAnnouncement) {
        self.attempts.insert(announcement.node, Attempt::new(now, announcement));
    }

    /// Returns whether [`Self::handle_tick`] is due in this step.
    pub(super) fn poll_tick(&mut self, now: Duration, state: &DurableState) -> bool {
        let is_due = now >= self.ticked_at + TICK_INTERVAL;
        self.has_skipped_step =
            !is_due && (self.triggers.len() > 1 || (state.is_voter() && !state.is_writer()));
        is_due
    }

    pub(super) fn get_timeout(&self) -> Option<Duration> {
        let is_active = self.has_skipped_step
            || !self.attempts.is_empty()
            || self.triggers.values().any(Trigger::is_waiting);
        let tick_at = is_active.then_some(self.ticked_at + TICK_INTERVAL);
        let change_at = self.branch_changes.get_timeout();
        tick_at.or(change_at.map(|time| time.max(self.ticked_at + TICK_INTERVAL)))
    }

    /// Starts the attempts that are due. The node must be able to sign.
    pub(super) fn handle_tick(
        &mut self,
        demand: Demand,
        key: &SigningKey,
        intake: &mut Intake,
        state: &mut DurableState,
        outbox: &mut Outbox,
    ) {
        let (now, vote_tracker) = (demand.now, demand.vote_tracker);
        // After a pause of this process, what would end a wait is still unread.
        let elapsed = (now - std::mem::replace(&mut self.ticked_at, now)).min(2 * TICK_INTERVAL);
        self.attempts.retain(|_, attempt| attempt.is_pending(state));
        for (&chain, trigger) in &mut self.triggers {
            if let Some(attempt) = self.attempts.get_mut(&chain) {
                attempt.handle_tick(now, vote_tracker, intake, state, outbox);
            } else if trigger.advance(chain, elapsed, &demand, state)
                && let Some(attempt) = Attempt::start(now, chain, self.nonce, key, state, outbox)
            {
                self.attempts.insert(chain, attempt);
            }
        }
        let is_opener = |chain| self.attempts.contains_key(&chain);
        self.branch_changes.advance(now, is_opener, vote_tracker, intake, state, outbox);
    }

    /// Signs the openings that have their reports. The node must be able to sign.
    pub(super) fn sign_openings(
        &mut self,
        now: Duration,
        key: &SigningKey,
        (vote_tracker, intake): (&VoteTracker, &mut Intake),
        state: &mut DurableState,
        outbox: &mut Outbox,
    ) {
        for attempt in self.attempts.values_mut() {
            // A stalled attempt can last forever, and must not slow down every step.
            if !attempt.is_stalled() || now == self.ticked_at {
                attempt.try_open(key, vote_tracker, intake, state, outbox);
            }
        }
    }
}
