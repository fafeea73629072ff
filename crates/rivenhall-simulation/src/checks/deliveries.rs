//! What an honest node may take for a certificate (B8), and deliver (B5, P2, P3, P4).

use std::collections::BTreeSet;

use rivenhall_protocol::{
    AckStatement, Delivery, Height, NodeId, Quorum, Record, Tip, TipEntry, VerifiedCertificate,
};

use super::history::History;
use super::log_model::LogModel;
use super::{batches, numbers};
use crate::describe::describe_batch;

pub(super) fn check_quorum(history: &mut History, log: &LogModel, quorum: &Quorum) {
    let get_vote = |&index| match log.get_record(index) {
        Record::Ack(ack) => (&**ack.statement, ack.get_entry(quorum.chain)),
        Record::PeerAck(ack) => (&**ack.statement, log.peer_tips[&index].get_entry(quorum.chain)),
        other => panic!("B5: node {} counts {other:?} as an ack", log.node()),
    };
    let check_status = |(statement, entry): (_, TipEntry)| {
        assert!(entry.is_vote(), "B8: node {} counts {entry:?} of {statement:?}", log.node());
        (statement, entry.tip)
    };
    let votes = quorum.acks.iter().map(get_vote).map(check_status).collect();
    check_votes(history, log, quorum.chain, quorum.height, votes);
}

pub(super) fn check_stored_certificate(
    history: &mut History,
    log: &LogModel,
    certificate: &VerifiedCertificate,
) {
    let votes = certificate.acks.iter().map(|ack| (&**ack.statement, ack.tip)).collect();
    check_votes(history, log, certificate.chain(), certificate.certified_height(), votes);
}

fn check_votes(
    history: &mut History,
    log: &LogModel,
    chain: NodeId,
    height: Height,
    votes: Vec<(&AckStatement, Tip)>,
) {
    let description = || format!("node {} certifies {chain}/{height} with {votes:?}", log.node());
    let covering = votes.iter().filter(|(_, tip)| tip.height >= height);
    let signers: BTreeSet<_> = covering.map(|(statement, _)| statement.signer).collect();
    let committee = history.committee.get_committee(votes[0].0.epoch).expect("it is decided");
    let voter_count = signers.iter().filter(|&&it| committee.is_voter(it)).count();
    assert!(
        voter_count >= history.compute_epoch_quorum(committee.epoch()),
        "B5, M11: no quorum: {}",
        description()
    );
    for (statement, tip) in &votes {
        let (signer, incarnation) =
            (statement.signer, statement.incarnations.get_incarnation(statement.signer));
        assert!(
            votes
                .iter()
                .all(|(other, _)| other.incarnations.get_incarnation(signer) <= incarnation)
                && tip.incarnation == votes[0].1.incarnation
                && tip.incarnation >= statement.incarnations.get_incarnation(chain),
            "B8: {}",
            description()
        );
    }
    let certified = &mut history.certified[chain];
    *certified = height.max(*certified);
    let lowest = votes.iter().map(|(_, tip)| *tip).min_by_key(|tip| tip.height).unwrap_or_default();
    let epoch = votes[0].0.epoch;
    let is_in_epoch = |(statement, tip): &(&AckStatement, Tip)| {
        let header_epoch = history.batches.get(&tip.digest).map(|known| known.header().epoch);
        statement.epoch == epoch && !statement.is_final && header_epoch <= Some(epoch)
    };
    assert!(votes.iter().all(is_in_epoch), "M1, M5: {}", description());
    let certified = history.certified_tips.entry((chain, epoch)).or_default();
    *certified = std::cmp::max_by_key(*certified, lowest, |tip| tip.height);
    for signer in signers {
        let vote = history.certifying_votes.entry((signer, chain)).or_default();
        *vote = std::cmp::max_by_key(*vote, lowest, |tip| tip.height);
    }
}

pub(super) fn check_delivery(
    history: &mut History,
    log: &LogModel,
    delivery: &Delivery,
    faulty_count: usize,
) {
    let (node, &Delivery { chain, height, .. }) = (log.node(), delivery);
    let expected_height = log.delivered[chain].next();
    let is_sealed = history.committee.get_seal(chain).is_some_and(|seal| height > seal.end.height);
    assert!(
        !is_sealed || history.committee.is_removed(node),
        "M9: node {node} delivers {chain}/{height} beyond its seal"
    );
    assert_eq!(height, expected_height, "P3: node {node} delivers on chain {chain}");
    let Record::Batch(batch) = log.get_record(delivery.batch) else {
        panic!("B5: node {node} delivers {chain}/{height} without its body");
    };
    let known = &history.batches[&batch.header().digest()];
    let (header, ackers) = (known.header().clone(), &known.ackers);
    assert_eq!((header.sender, header.height), (chain, height), "B5: node {node}");
    assert!(
        ackers.len() + faulty_count >= history.compute_quorum(header.epoch),
        "B5: node {node} delivers {}, which only the honest nodes {ackers:?} have acked",
        describe_batch(&header)
    );
    batches::check_causal_past(history, (node, &log.delivered), &known.batch, "B5");
    match history.get_delivered(chain, height) {
        None => {
            numbers::check_next_numbers(history, batch);
            history.chains[chain.index()].push(header.digest());
        }
        Some(first) => assert!(
            *first.header() == header,
            "P2: node {node} delivers {}, and another has delivered {}",
            describe_batch(&header),
            describe_batch(first.header())
        ),
    }
}
