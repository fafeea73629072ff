//! A deterministic in-memory driver for replicas.
//!
//! A [`Node`] is one replica with its log, and a [`Fixture`] signs whatever its peers might send.
//! A [`Cluster`] connects several nodes. Every message and record passes through its encoding.

mod cluster;
mod fixture;
mod governance;
mod log;
mod node;

use std::time::Duration;

pub(crate) use cluster::{Cluster, run_without};
pub(crate) use fixture::{Fixture, ToFrame, create_key, create_message};
pub(crate) use governance::*;
pub(crate) use node::{Node, Restart};
pub(crate) use rivenhall_protocol::*;

pub(crate) const MILLISECOND: Duration = Duration::from_millis(1);
pub(crate) const SECOND: Duration = Duration::from_secs(1);
