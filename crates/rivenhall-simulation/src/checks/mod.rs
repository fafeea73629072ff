//! The checks, and the points of a run at which they are called.
//!
//! A check asserts a rule on the single step that could break it, since a broken promise takes
//! several coincidences more. It decides from [`History`] and [`LogModel`], never with the code
//! that it checks. Faulty machines are not checked.

mod acks;
mod answers;
mod batches;
mod confirmation_order;
mod deliveries;
mod durability;
mod epochs;
mod freshness;
mod history;
mod log_model;
mod memory;
mod numbers;
mod progress;
mod recovery;
mod retention;
mod shown;
mod snapshots;
mod statements;

use rand::RngExt;
use rivenhall_protocol::{DurableState, LogIndex, PeerMessage, Phase, Record, RecoveryRecord};
use rivenhall_storage::{StorageError, StoreReader};

pub(crate) use self::answers::{check_certificate, check_conflict, check_receipt, check_too_old};
pub(crate) use self::epochs::record_committee;
pub(crate) use self::freshness::ReceivedAcks;
pub(crate) use self::history::History;
pub(crate) use self::log_model::LogModel;
pub(crate) use self::numbers::{get_receipt_number, record_receipt, record_submission};
pub(crate) use self::progress::{record_received_batch, start_progress_check};
pub(crate) use self::recovery::list_witnesses;
pub(crate) use self::retention::{
    check_deletion, check_expiry, check_held_space, check_maintenance,
};
pub(crate) use self::shown::{ReceivedReports, check_confirmed, check_shown};
use crate::machine::{self, Machine};
use crate::process::ProcessId;
use crate::world::World;

impl World {
    /// An honest machine's index is its node's.
    pub(crate) fn list_honest_machines(&self) -> impl Iterator<Item = &Machine> {
        self.machines.iter().filter(|machine| !machine.is_faulty && machine.is_member)
    }

    /// The honest machines whose nodes vote in the latest epoch.
    pub(crate) fn list_honest_voters(&self) -> impl Iterator<Item = &Machine> {
        self.list_honest_machines().filter(|machine| self.committee.is_voter(machine.node))
    }
}

/// The store has recovered `state`.
pub(crate) fn check_restart(
    world: &mut World,
    machine: usize,
    state: &DurableState,
    reader: &StoreReader,
) {
    if !world.machines[machine].is_faulty {
        durability::adopt_recovered_log(world, machine, state.last_index(), reader);
        durability::check_recovered_state(&world.machines[machine].log, state);
        durability::probe_power_loss(world, machine);
        shown::record_start(world, machine);
    }
}

/// The store has reported the records up to `last_index` as durable.
pub(crate) fn check_commit(world: &mut World, machine: usize, last_index: LogIndex) {
    if !world.machines[machine].is_faulty {
        world.machines[machine].log.end_commits(last_index);
        confirm_records(world, machine, last_index);
        // A run without faults measures latency, with logs that are too large to copy.
        if !world.config.fault_duration.is_zero() && world.random.random_ratio(1, 200) {
            durability::probe_power_loss(world, machine);
        }
    }
}

/// A file operation has failed, so the disk may hold several unsynced changes.
pub(crate) fn check_interruption(world: &mut World, machine: usize) {
    if !world.machines[machine].is_faulty {
        (0..4).for_each(|_| durability::probe_power_loss(world, machine));
    }
}

/// The replica has advanced. This may end the process.
pub(crate) fn check_step(world: &mut World, id: ProcessId) {
    let phase = world.get_process(id).replica.phase();
    if world.machines[id.machine].is_faulty {
        if phase == Phase::Halted {
            let node = world.machines[id.machine].node;
            let has_twin = world.network.twin_machines[node.index()].is_some();
            let has_passed_seal =
                world.get_process(id).replica.durable_state().find_passed_seal().is_some();
            assert!(
                has_twin || has_passed_seal,
                "the replica of liar {node} halts at one of its forgeries"
            );
            machine::stop_process(world, id.machine);
        }
        return;
    }
    if world.random.random_ratio(1, 8)
        && let Some(process) = &world.machines[id.machine].process
    {
        let status = process.replica.status_view().get_status();
        memory::check_memory(world, &process.replica, &status);
        statements::check_accusations(world, &status);
        freshness::check_freshness(world, id);
    }
    recovery::check_phase(world, id, &phase);
}

/// `message` leaves the node.
pub(crate) fn check_message(world: &mut World, machine: usize, message: &PeerMessage) {
    if !world.machines[machine].is_faulty {
        statements::check_statement(world, machine, message);
    }
}

/// A read from the store has ended. Returns `None` for an error that a fault explains.
pub(crate) fn check_read<T>(
    world: &mut World,
    machine: usize,
    result: Result<T, StorageError>,
) -> Option<T> {
    let has_archive_fault = world.get_archive(machine).is_some_and(|it| it.has_had_fault);
    match result {
        Ok(value) => Some(value),
        Err(_) if world.machines[machine].is_faulty => None,
        Err(error) if error.is_damage() && world.machines[machine].is_damaged => None,
        Err(StorageError::Archive { .. }) if has_archive_fault => None,
        // M1: only a disk loss or a restore makes a node forget an epoch that it has archived.
        Err(StorageError::ArchiveOfLaterEpoch { epoch, .. }) if epoch < world.committee.epoch() => {
            None
        }
        Err(error) => panic!("a read of machine {machine} fails without a fault: {error}"),
    }
}

/// The records up to `last_index` are durable, and later ones may be written.
pub(crate) fn confirm_records(world: &mut World, machine: usize, last_index: LogIndex) {
    let Machine { is_faulty: false, log, .. } = &mut world.machines[machine] else { return };
    let records = Vec::from_iter(log.unconfirmed_records.extract_if(.., |it| it.0 <= last_index));
    for (_, record) in records {
        check_record(world, machine, &record);
        let log = &mut world.machines[machine].log;
        let unsettled_count = log.replayed_state.list_unsettled_chains().count();
        log.apply_record(&record);
        let has_settled = log.replayed_state.list_unsettled_chains().count() < unsettled_count
            || matches!(record, Record::Recovery(RecoveryRecord::Completion));
        if matches!(record, Record::Delivery(_) | Record::Skip(_)) {
            world.history.ever_delivered[machine].raise_to(&log.delivered);
        }
        // A run without faults measures latency, and has too many positions.
        if matches!(record, Record::Delivery(_)) && !world.config.fault_duration.is_zero() {
            numbers::check_owners(&mut world.history, &log.replayed_state);
        }
        if has_settled && world.machines[machine].disk_loss.is_none() {
            shown::check_settled(world, machine);
        }
    }
}

/// `record` has become durable. The machine's model holds the records before it.
fn check_record(world: &mut World, machine: usize, record: &Record) {
    let World { history, coverage, config, .. } = world;
    let log = &world.machines[machine].log;
    match record {
        Record::Batch(batch) => {
            let (header, digest) = (batch.header(), batch.header().digest());
            let slot = ("B1", header.sender, header.incarnation, header.height.0);
            // B12: a batch may leave, and reach other logs, before its signer's.
            let is_new = !(history.batches.contains_key(&digest)
                || history.statements.contains_key(&slot))
                || (log.replayed_state.may_send_unsynced() && !log.digests.contains(&digest));
            history.insert_batch(batch);
            // A node can fetch a batch of its own again, after a disk loss or a handover.
            if batch.header().signer() == log.node()
                && is_new
                && !log.replayed_state.is_recovering()
            {
                batches::check_own_batch(history, log, batch);
                shown::record_own_batch(
                    history,
                    machine,
                    LogIndex(log.replayed_state.last_index().0 + 1),
                );
                shown::check_own_header(history, machine, batch.header());
                coverage.add_events("O9: empty batch sent", batch.body().is_empty().into());
                numbers::check_accepted(world, batch);
            }
        }
        Record::Ack(ack) if ack.signer() == log.node() => {
            acks::check_ack(history, log, ack, coverage);
            epochs::check_ack(history, log, ack);
        }
        Record::Quorum(quorum) => {
            coverage.count("B5: quorum of acks");
            deliveries::check_quorum(history, log, quorum);
        }
        Record::Certificate(certificate) => {
            coverage.count("B5: certificate from a peer");
            deliveries::check_stored_certificate(history, log, certificate);
        }
        Record::Delivery(delivery) => {
            deliveries::check_delivery(history, log, delivery, config.faulty_nodes.len());
            let known = history.get_delivered(delivery.chain, delivery.height);
            if let Some(header) = known.map(|it| it.header()).filter(|it| it.is_handover()) {
                let is_recovering = world.machines.iter().any(|it| it.disk_loss.is_some());
                coverage.count("O5: handover delivered");
                coverage
                    .add_events("O5: handover delivered during a recovery", is_recovering.into());
                coverage.add_events("O7: closing handover delivered", header.is_closing().into());
            }
            if let Some(known) = known.filter(|_| !config.is_faulty(delivery.chain)) {
                let batch = known.batch.clone();
                numbers::check_accepted(world, &batch);
            }
        }
        Record::Skip(skip) => {
            coverage.count("G5: chain skips to a snapshot");
            snapshots::check_skip(history, log, &skip.delivery, coverage);
        }
        Record::ProducerExpiry(_) => coverage.count("D1: expiry time moved"),
        Record::Evidence(evidence) => {
            coverage.count("B7: evidence stored");
            let signer = evidence.signer();
            assert!(config.is_faulty(signer), "B7, O7: evidence accuses the honest node {signer}");
            if !config.is_faulty(evidence.sender()) {
                coverage.count("O7: honest node's chain forked by its sibling");
                history.stopped_firms.insert(history.committee.firm_name(signer).into());
            }
        }
        Record::Recovery(RecoveryRecord::Completion) => {
            coverage.count("S5: recovery completed");
            shown::check_recovered(world, machine);
            world.machines[machine].disk_loss = None;
        }
        Record::Recovery(RecoveryRecord::Announcement(announcement)) => {
            shown::record_announcement(world, machine, announcement);
        }
        Record::Confirmation(ids) => {
            confirmation_order::check_confirmation_order(
                history,
                log,
                history.to_confirmed_cursor(log),
                ids,
                coverage,
            );
            let confirmed = log.replayed_state.confirmed_cursor().clone();
            for &id in ids.iter().filter(|&&id| !confirmed.covers(id)) {
                shown::check_confirmation(world, machine, id);
            }
        }
        Record::Showing(ids) => {
            let previous = history.to_shown_cursor(log);
            confirmation_order::check_confirmation_order(history, log, previous, ids, coverage);
            ids.iter().for_each(|&id| shown::check_showing(world, machine, id));
        }
        Record::Recovery(RecoveryRecord::UnsyncedSendingStopped) => {
            coverage.count("B12: planned stop of unsynced sending");
        }
        Record::Recovery(RecoveryRecord::UnsyncedSendingEnded) => {
            coverage.count("B12: start after unsynced sending");
        }
        Record::Recovery(RecoveryRecord::Unsettled(_)) => coverage.count("S7: chain unsettled"),
        Record::Recovery(RecoveryRecord::Settled(_)) => coverage.count("S7: settled by all peers"),
        Record::Recovery(RecoveryRecord::SettlementOverride) => {
            coverage.count("S7: settled by an operator");
        }
        Record::Governance(record) => epochs::count_record(world, machine, record),
        Record::DiskLoss => shown::record_disk_loss(world, machine),
        Record::Recovery(RecoveryRecord::Truncation { chain, .. }) if *chain != log.node() => {
            coverage.count("B4: superseded batches dropped");
        }
        _ => {}
    }
}
