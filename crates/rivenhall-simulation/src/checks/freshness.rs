//! C1: a node that calls itself current has what its honest peers have recently reported to it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use rivenhall_protocol::{NodeId, Staleness, VerifiedAck};

use crate::process::ProcessId;
use crate::world::World;

/// The bound that `docs/usage/guarantees.md` states, and one tick.
const MAX_LAG: Duration = Duration::from_millis(6100);

/// By signer, the acks of its newest incarnation that a process has received, each with the time on
/// that process's clock. The oldest is first.
#[derive(Default)]
pub(crate) struct ReceivedAcks(BTreeMap<NodeId, VecDeque<(Duration, Arc<VerifiedAck>)>>);

impl ReceivedAcks {
    pub(crate) fn insert_ack(&mut self, clock: Duration, ack: &Arc<VerifiedAck>) {
        let (acks, version) = (self.0.entry(ack.signer()).or_default(), ack.statement.version());
        let newest_version = acks.back().map(|(_, ack)| ack.statement.version());
        if newest_version.is_some_and(|(incarnation, _)| incarnation < version.0) {
            acks.clear();
        }
        if newest_version < Some(version) {
            acks.push_back((clock, ack.clone()));
        }
    }

    /// Each signer's last ack before `clock`, which must not decrease between calls.
    fn list_acks_before(&mut self, clock: Duration) -> Vec<Arc<VerifiedAck>> {
        let find_ack = |acks: &mut VecDeque<(Duration, Arc<VerifiedAck>)>| {
            acks.drain(..acks.partition_point(|&(time, _)| time < clock).checked_sub(1)?);
            Some(acks[0].1.clone())
        };
        self.0.values_mut().filter_map(find_ack).collect()
    }
}

pub(super) fn check_freshness(world: &mut World, id: ProcessId) {
    let (now, committee) =
        (world.now, world.get_process(id).replica.durable_state().committee().clone());
    let epoch = world.get_process(id).replica.durable_state().entered_committee().epoch();
    let quorum = world.history.compute_quorum(epoch);
    let node = world.machines[id.machine].node;
    let process = world.get_process(id);
    let freshness = process.replica.status_view().get_freshness();
    if freshness.staleness.is_none() {
        let max_lag = MAX_LAG + 2 * committee.repair_delay();
        let lag = freshness.verified_at.map(|time| process.read_clock(now) - time);
        assert!(lag.is_some_and(|it| it <= max_lag), "C1: node {node} is current with lag {lag:?}");
        let peer_count = process.received_acks.0.keys().filter(|&&signer| signer != node).count();
        assert!(
            peer_count + 1 >= quorum,
            "C1: node {node} is current with acks of {peer_count} peers"
        );
    }
    let acks = process.received_acks.list_acks_before(freshness.verified_at.unwrap_or_default());
    for (chain, height) in world.machines[id.machine].log.delivered.entries() {
        let ahead = acks.iter().filter(|ack| ack.progress.delivered[chain] > height);
        let signers = ahead.map(|ack| ack.signer());
        let peers = Vec::from_iter(signers.filter(|&it| {
            it != node
                && !world.config.is_faulty(it)
                && !world.history.is_joining(it)
                && committee.is_voter(it)
        }));
        assert!(
            peers.len() <= committee.max_faulty(),
            "C1: node {node} has verified height {height} of chain {chain}; {peers:?} reported more"
        );
    }
    world.coverage.count(match freshness.staleness {
        None => "C1: node is current",
        Some(Staleness::DiskStalled) => "C1: disk is stalled",
        Some(_) => "C1: node is stale",
    });
}
