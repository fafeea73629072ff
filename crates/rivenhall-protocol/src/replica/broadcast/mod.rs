//! B2 to B5: a batch is stored, acked, certified by a quorum of acks and delivered.

mod ack_queues;
pub(super) mod acker;
mod claims;
pub(super) mod confirmation;
mod confirmation_queue;
pub(super) mod delivery;
pub(super) mod incarnation_history;
pub(super) mod intake;
pub(super) mod own_report;
pub(super) mod pacer;
pub(super) mod postponement;
mod reports;
mod throttle;
pub(super) mod unsynced_deliveries;
pub(super) mod vote_tracker;
mod votes;
