//! The choice of the next committee: approvals arrive, voters accept, and their acks form the
//! succession (M2 to M4). `recovery::entry` then enters its epoch. `endorsements` replace the keys of retired
//! epochs (M8).

mod endorsements;
mod gossip;
mod voting;

pub(super) use self::endorsements::Endorser;
pub(super) use self::gossip::{Gossip, send_ballots, send_request};
pub(super) use self::voting::{
    advance_vote, append_succession, assemble_succession, create_report, is_stopped_by_seal,
    submit_ballots,
};
