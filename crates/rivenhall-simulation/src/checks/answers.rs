//! What an honest node may answer to a client (B5, D1).

use rand::RngExt;
use rivenhall_protocol::{
    CertificateError, CertificateVerifier, Digest, MessageId, ProducerName, Receipt,
};
use rivenhall_storage::StorageError;

use super::check_read;
use crate::machine::Machine;
use crate::process::ProcessId;
use crate::world::World;

/// The receipt names a message with the `submitted` fingerprint, whose delivery is durable.
pub(crate) fn check_receipt(world: &World, machine: usize, receipt: &Receipt, submitted: Digest) {
    if !world.machines[machine].is_faulty {
        let delivered = find_fingerprint(world, machine, receipt.id);
        assert!(delivered.is_some(), "B5: node {machine} issues {receipt:?} before its delivery");
        assert!(
            delivered == Some(submitted) && receipt.fingerprint == submitted,
            "D1: node {machine} issues {receipt:?} for the content {submitted}"
        );
    }
}

/// The node has delivered `number`, and no message with the `submitted` fingerprint.
pub(crate) fn check_conflict(
    world: &World,
    machine: usize,
    producer: &ProducerName,
    number: u64,
    submitted: Digest,
) {
    let Machine { is_faulty: false, node, log, .. } = &world.machines[machine] else { return };
    let (history, firm) = (&world.history, world.committee.firm_name(*node));
    let mut batches = (world.committee.get_firm_nodes(firm).iter())
        .flat_map(|&chain| history.list_delivered(chain, log.delivered[chain]));
    assert!(
        history.get_highest_number(&log.delivered, firm, producer.as_str()) >= number
            && !batches.any(|batch| batch.fingerprints().contains(&submitted)),
        "D1: node {node} reports a false conflict for number {number} of {producer}"
    );
}

/// The node has delivered `number`, and has deleted a message of its firm.
pub(crate) fn check_too_old(world: &World, machine: usize, producer: &ProducerName, number: u64) {
    let Machine { is_faulty: false, node, log, process: Some(process), .. } =
        &world.machines[machine]
    else {
        return;
    };
    let (firm, earliest) = (world.committee.firm_name(*node), process.reader.get_earliest_cursor());
    let chains = world.committee.get_firm_nodes(firm);
    assert!(
        world.history.get_highest_number(&log.delivered, firm, producer.as_str()) >= number
            && earliest.entries().any(|id| chains.contains(&id.sender)),
        "D1: node {node} could have compared number {number} of {producer}"
    );
}

/// Verifies the certificates of a sample of the delivered messages, as an auditor does.
pub(crate) fn check_certificate(world: &mut World, process: ProcessId, id: MessageId) {
    if !world.random.random_ratio(1, 32) {
        return;
    }
    let result = world.get_process(process).reader.get_certificate(id);
    if let Err(StorageError::Deleted) = result {
        let earliest = world.get_process(process).reader.get_earliest_cursor();
        return assert!(earliest.covers(id), "G1: the certificate of {id} is deleted too early");
    }
    let Some(certificate) = check_read(world, process.machine, result) else { return };
    let certificate = certificate.expect("B5: a delivered message has a certificate");
    assert_eq!(
        CertificateVerifier::new(&world.committee).verify_message(&certificate),
        Ok(()),
        "B5: the certificate of {id}"
    );
    // M14: without endorsements, an auditor rejects exactly the certificates of a stale epoch.
    let epoch = certificate.get_committee(&world.committee).expect("it is verified").epoch();
    let expected =
        if world.committee.is_stale(epoch) { Err(CertificateError::Stale(epoch)) } else { Ok(()) };
    assert_eq!(certificate.verify(&world.committee), expected, "M14: the certificate of {id}");
    let expected = find_fingerprint(world, process.machine, id);
    assert_eq!(Some(certificate.fingerprint), expected, "P2: the certificate of {id}");
    world.coverage.count("B5: message certificate verified");
}

fn find_fingerprint(world: &World, machine: usize, id: MessageId) -> Option<Digest> {
    let height = world.machines[machine].log.delivered[id.sender];
    world.history.list_delivered(id.sender, height).find_map(|batch| {
        Some(batch.fingerprints()[batch.header().find_message_index(id.sequence)?])
    })
}
