//! B9, B10, S7: what an honest node shows a client is on enough disks that no recovery loses it.

use std::collections::{BTreeMap, BTreeSet};

use rivenhall_protocol::{
    Ack, Header, Height, Incarnation, LogIndex, MessageId, NodeId, SignedAnnouncement,
};

use super::history::History;
use super::progress::is_persistent_liar;
use crate::describe::{describe_batch, describe_heights};
use crate::machine::Machine;
use crate::world::World;

/// The highest heights that a process has received in acks.
#[derive(Default)]
pub(crate) struct ReceivedReports {
    /// The incarnations of its node that no earlier process has announced.
    new_incarnations: BTreeSet<Incarnation>,
    /// By whether the ack names one of those, its signer and a chain.
    heights: BTreeMap<(bool, NodeId, NodeId), Height>,
    /// B10: by signer, chain and incarnation, in acks that name no fork and no later incarnation.
    eligible_heights: BTreeMap<(NodeId, NodeId, Incarnation), Height>,
}

impl ReceivedReports {
    pub(crate) fn insert_eligible_reports(&mut self, ack: &Ack) {
        for ((chain, height), entry) in ack.progress.delivered.entries().zip(ack.tips.iter()) {
            if !entry.status.is_forked && entry.status.superseded_by.is_none() {
                let key = (ack.signer(), chain, entry.tip.incarnation);
                let highest = self.eligible_heights.entry(key).or_default();
                *highest = height.max(*highest);
            }
        }
    }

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
    let is_new = world.history.announcements.insert((announcement.node, announcement.incarnation));
    let signer = announcement.get_writer().unwrap_or(announcement.node);
    if is_new && is_persistent_liar(world, signer) {
        world.history.superseded_by_liars.insert(announcement.node);
    }
    let machine = &mut world.machines[machine];
    if is_new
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
    let height = find_height(world, id);
    let quorum = world.history.compute_quorum(world.history.get_batch_epoch(id.sender, height));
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

/// The node on `machine` gives a subscriber the content of `id`.
pub(crate) fn check_shown(world: &mut World, machine: usize, id: MessageId) {
    if !world.machines[machine].is_faulty {
        let height = find_height(world, id);
        world.history.shown.raise_entry(id.sender, height);
        let log = &world.machines[machine].log;
        if !world.history.to_shown_cursor(log).covers(id) {
            world.coverage.count("B11: message shown from memory");
            world.history.shown_from_memory[machine][0].raise_entry(id.sender, height);
            if let Some(process) = &world.machines[machine].process {
                let last_index = process.replica.durable_state().last_index();
                world.history.shown_by_process[machine].push((last_index, id.sender, height));
            }
            let own_count = usize::from(log.delivered[id.sender] >= height);
            check_holders(world, id.sender, height, |it, epoch| {
                it.compute_quorum(epoch) + own_count
            });
            return check_confirmed(world, machine, id);
        }
        world.history.shown_by_node[machine].raise_entry(id.sender, height);
        let is_early = !log.replayed_state.confirmed_cursor().covers(id);
        world.coverage.add_events("B10: message shown before its confirmation", is_early.into());
        if is_early {
            check_holders(world, id.sender, height, History::compute_early_quorum);
        } else {
            check_confirmed(world, machine, id);
        }
    }
}

/// The node on `machine` gives a client the receipt or the certificate of `id`.
pub(crate) fn check_confirmed(world: &mut World, machine: usize, id: MessageId) {
    if !world.machines[machine].is_faulty {
        let height = find_height(world, id);
        world.history.shown.raise_entry(id.sender, height);
        world.history.confirmed.raise_entry(id.sender, height);
        check_holders(world, id.sender, height, History::compute_quorum);
    }
}

/// A node that has lost the delivery counts as a holder only until it has settled `chain`.
fn check_holders(
    world: &World,
    chain: NodeId,
    height: Height,
    compute_min_count: impl Fn(&History, u64) -> usize,
) {
    let min_count = compute_min_count(&world.history, world.history.get_batch_epoch(chain, height));
    let is_holder = |machine: &&Machine| {
        let mut unsettled = machine.log.replayed_state.list_unsettled_chains();
        if machine.disk_loss.is_some() || unsettled.any(|it| it == chain) {
            world.history.ever_delivered[machine.node.index()][chain] >= height
        } else {
            machine.log.delivered[chain] >= height
        }
    };
    let holder_count = world.machines.iter().filter(|it| !it.is_faulty).filter(is_holder).count();
    assert!(
        holder_count + world.config.faulty_nodes.len() >= min_count,
        "B9, B10: {chain}/{height} is shown, and only {holder_count} honest nodes hold it"
    );
}

/// The node has checked the records of its previous process, and starts the next one.
pub(super) fn record_start(world: &mut World, machine: usize) {
    let state = &world.machines[machine].log.replayed_state;
    world.history.start_epochs[machine] = state.entered_committee().epoch();
    world.history.shown_by_process[machine].clear();
    let [shown, shown_before_start] = &mut world.history.shown_from_memory[machine];
    let is_lost =
        shown != shown_before_start && !shown.is_within(&world.machines[machine].log.delivered);
    world.coverage.add_events("S8: start without a message shown from memory", is_lost.into());
    shown_before_start.clone_from(shown);
}

/// P4: the record `index` is a batch of the node, so it follows what was shown from memory before it.
pub(super) fn record_own_batch(history: &mut History, machine: usize, index: LogIndex) {
    for (_, chain, height) in history.shown_by_process[machine].extract_if(.., |it| it.0 < index) {
        history.shown_from_memory[machine][1].raise_entry(chain, height);
    }
}

/// The node has durably noted a disk loss.
pub(super) fn record_disk_loss(world: &mut World, machine: usize) {
    world.history.confirmed_before_loss[machine] = world.history.confirmed.clone();
}

/// S4: the node ends its recovery, and has all that was confirmed before.
pub(super) fn check_recovered(world: &World, machine: usize) {
    let confirmed = &world.history.confirmed_before_loss[machine];
    let delivered = &world.machines[machine].log.delivered;
    assert!(
        confirmed.is_within(delivered),
        "S4: node {machine} ends its recovery at {}, and clients had seen {}",
        describe_heights(delivered),
        describe_heights(confirmed)
    );
}

/// S7: the node has ended a recovery or settled a chain. On each settled chain, it holds what it has
/// shown, and every shown batch still has its holders.
pub(super) fn check_settled(world: &World, machine: usize) {
    let log = &world.machines[machine].log;
    for (chain, height) in world.history.shown.entries() {
        check_holders(world, chain, height, History::compute_early_quorum);
        let shown_height = world.history.shown_by_node[machine][chain];
        assert!(
            log.delivered[chain] >= shown_height
                || log.replayed_state.list_unsettled_chains().any(|it| it == chain),
            "S7: node {machine} has settled chain {chain} without height {shown_height}, which it has shown"
        );
    }
}

/// The node on `machine` has durably decided to show `id` early, with the acks that its process has
/// received.
pub(super) fn check_showing(world: &World, machine: usize, id: MessageId) {
    let (machine, height) = (&world.machines[machine], find_height(world, id));
    let Some(process) = machine.process.as_ref().filter(|_| !world.config.fault_duration.is_zero())
    else {
        return;
    };
    let header = world.history.get_delivered(id.sender, height).expect("it is delivered").header();
    let is_eligible = |&peer: &NodeId| {
        let key = (peer, id.sender, header.incarnation);
        peer != machine.node
            && process.received_reports.eligible_heights.get(&key).is_some_and(|&it| it >= height)
    };
    let state = &machine.log.replayed_state;
    let peer_count = state.entered_committee().voter_ids().filter(is_eligible).count();
    assert!(
        peer_count > state.entered_committee().max_faulty()
            && machine.disk_loss.is_none()
            && state.evidence().all(|evidence| evidence.sender() != id.sender)
            && state.get_writer_incarnation(id.sender) <= header.incarnation,
        "B10: node {} shows {id} with {peer_count} eligible reports of peers, or without its own",
        machine.node
    );
}

/// P4: the node on `machine` has signed `header`, so that must follow all that the node has shown.
pub(super) fn check_own_header(history: &History, machine: usize, header: &Header) {
    let mut shown = history.shown_by_node[machine].clone();
    // S8, B11. What this process has shown from memory since may be later than `header`.
    let from_memory = history.shown_from_memory[machine][1].entries();
    from_memory.for_each(|(chain, height)| shown.raise_entry(chain, height));
    assert!(
        header.message_count == 0 || shown.is_within(&header.dependencies),
        "P4: node {machine} sends {} after showing {}",
        describe_batch(header),
        describe_heights(&shown)
    );
}
