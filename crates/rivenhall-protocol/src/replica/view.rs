//! What dissemination reads of the rest of the replica.

use std::time::Duration;

use super::broadcast::intake::Intake;
use super::broadcast::vote_tracker::VoteTracker;
use super::peers::Peers;
use super::timing::TimingConfig;
use crate::state::DurableState;

#[derive(Clone, Copy)]
pub(crate) struct View<'a> {
    pub(super) now: Duration,
    pub(super) timing: &'a TimingConfig,
    pub(super) state: &'a DurableState,
    pub(super) intake: &'a Intake,
    pub(super) vote_tracker: &'a VoteTracker,
    pub(super) peers: &'a Peers,
}
