//! The values that nodes, their storage and their clients exchange, with the checks that need no
//! state.

pub(crate) mod ack;
pub(crate) mod ack_tips;
pub(crate) mod batch;
pub(crate) mod certificate;
pub(crate) mod chain_vector;
pub(crate) mod consumer;
pub(crate) mod counters;
pub(crate) mod cursor;
pub(crate) mod damage;
pub(crate) mod equivocation_proof;
pub(crate) mod error;
pub(crate) mod expiry_clock;
pub(crate) mod header;
pub(crate) mod ids;
pub(crate) mod incarnation;
pub(crate) mod legacy;
pub(crate) mod maintenance;
pub(crate) mod message;
pub(crate) mod message_certificate;
pub(crate) mod names;
pub(crate) mod opening;
pub(crate) mod outline;
pub(crate) mod output;
pub(crate) mod progress;
pub(crate) mod query;
pub(crate) mod range;
pub(crate) mod snapshot;
pub(crate) mod status_proof;
pub(crate) mod subject;
pub(crate) mod submission;
pub(crate) mod summary;
pub(crate) mod token;
pub(crate) mod traffic;
pub(crate) mod warning;
pub(crate) mod well_formed;
