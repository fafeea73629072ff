//! B9: what an honest node shows a client is on enough disks that no recovery loses it.

use std::collections::{BTreeMap, BTreeSet};

use rivenhall_protocol::{Ack, Height, Incarnation, MessageId, NodeId, SignedAnnouncement};

use crate::describe::describe_heights;
use crate::world::World;

/// The highest heights that a process has received in acks.
#[derive(Default)]
pub(crate) struct ReceivedReports {
    /// The incarnations of its node that no earlier process has announced.
    new_incarnations: BTreeSet<Incarnation>,
    /// By whether the ack names one of those, its signer and a chain.
    heights: BTreeMap<(bool, NodeId, NodeId), Height>,
}

impl ReceivedReports {
    pub(crate) fn insert_ack(&mut self, own_node: NodeId, ack: &Ack) {
        let named = ack.statement.incarnations.get_incarnation(own_node);
        let is_reply = self.new_incarnations.contains(&named);
        for (chain, height) in ack.progress.delivered.entries() {
            let highest = self.heights.entry((is_reply, ack.signer(), chain)).or_default();
            *highest = height.max(*highest);
        }
    }

    fn has_report(&self, is_reply: bool, signer: NodeId, chain: NodeId, height: Height) -> bool {
        self.heights.get(&(is_reply, signer, chain)).is_some_and(|&it| it >= height)
    }
}

/// The node on `machine` has durably recorded `announcement`.
pub(super) fn record_announcement(
    world: &mut World,
    machine: usize,
    announcement: &SignedAnnouncement,
) {
    let machine = &mut world.machines[machine];
    if world.history.announcements.insert((announcement.node, announcement.incarnation))
        && announcement.node == machine.node
        && let Some(process) = &mut machine.process
    {
        process.received_reports.new_incarnations.insert(announcement.incarnation);
    }
}

/// The node on `machine` has durably confirmed `id`. After a disk loss, it needs the reports of q
/// peers, or of q-1 peers that have signed them since.
pub(super) fn check_confirmation(world: &mut World, machine: usize, id: MessageId) {
    let machine = &world.machines[machine];
    let Some(process) = machine.process.as_ref().filter(|_| machine.disk_loss.is_some()) else {
        return;
    };
    let (height, quorum) = (find_height(world, id), world.history.compute_quorum());
    let count_peers = |reply_flags: &[bool]| {
        let has_report = |&peer: &NodeId| {
            let reports = &process.received_reports;
            peer != machine.node
                && reply_flags.iter().any(|&it| reports.has_report(it, peer, id.sender, height))
        };
        world.committee.node_ids().filter(has_report).count()
    };
    let (peer_count, reply_count) = (count_peers(&[false, true]), count_peers(&[true]));
    assert!(
        peer_count >= quorum || reply_count + 1 >= quorum,
        "B9: after a disk loss, node {} confirms {id} with {peer_count} reports, of which \
         {reply_count} name its new incarnation",
        machine.node
    );
    world.coverage.count("B9: confirmation after a disk loss");
}

fn find_height(world: &World, id: MessageId) -> Height {
    let batch = (world.history.list_delivered(id.sender, Height(u64::MAX)))
        .find(|batch| batch.header().last_sequence() >= id.sequence);
    batch.expect("B5: a shown message is delivered").header().height
}

/// The node on `machine` gives a client the receipt, the certificate or the content of `id`. A node
/// that has lost that delivery counts as a holder only until its recovery ends.
pub(crate) fn check_shown(world: &mut World, machine: usize, id: MessageId) {
    if world.machines[machine].is_faulty {
        return;
    }
    let height = find_height(world, id);
    let holders = world.list_honest_machines().filter(|it| match it.disk_loss {
        Some(_) => world.history.ever_delivered[it.node.index()][id.sender] >= height,
        None => it.log.delivered[id.sender] >= height,
    });
    let (holder_count, history) = (holders.count(), &mut world.history);
    assert!(
        holder_count + world.config.faulty_nodes.len() >= history.compute_quorum(),
        "B9: node {machine} shows {id}, which only {holder_count} honest nodes hold"
    );
    let shown = &mut history.shown[id.sender];
    *shown = height.max(*shown);
}

/// The node has durably noted a disk loss.
pub(super) fn record_disk_loss(world: &mut World, machine: usize) {
    world.history.shown_before_loss[machine] = world.history.shown.clone();
}

/// S4: the node ends its recovery, so its next message follows all that was shown before (P4).
pub(super) fn check_recovered(world: &World, machine: usize) {
    let shown = &world.history.shown_before_loss[machine];
    let delivered = &world.machines[machine].log.delivered;
    assert!(
        shown.is_within(delivered),
        "S4: node {machine} ends its recovery at {}, and clients had seen {}",
        describe_heights(delivered),
        describe_heights(shown)
    );
}
