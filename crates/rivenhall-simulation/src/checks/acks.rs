//! What an honest node may ack (B3, B4, S4), and the progress that it may report (B5).

use rivenhall_protocol::{Ack, Digest, NodeId, Position, Tip};

use super::batches;
use super::history::History;
use super::log_model::LogModel;
use crate::coverage::Coverage;
use crate::describe::{describe_batch, describe_heights, describe_tip};

pub(super) fn check_ack(history: &mut History, log: &LogModel, ack: &Ack, coverage: &mut Coverage) {
    let (node, progress, previous) = (log.node(), &ack.progress, log.newest_own_ack.as_ref());
    assert!(
        log.has_delivered(&progress.delivered)
            && progress.released.is_within(&progress.delivered)
            && previous.is_none_or(|it| it.progress.released.is_within(&progress.released)),
        "B5: node {node} reports {progress:?} after {:?}, and has delivered {}",
        previous.map(|it| &it.progress),
        describe_heights(&log.delivered)
    );
    check_release(history, log, &progress.released);
    for (chain, tip) in history.committee.node_ids().zip(ack.tips.iter_tips()) {
        let previous_tip = previous.map_or(Tip::default(), |it| it.get_tip(chain));
        // M9: a seal drops what is beyond it.
        let seal = log.replayed_state.committee().get_seal(chain);
        let is_sealed = seal.is_some();
        if let Some(seal) = seal {
            let height = previous_tip.height.min(seal.end.height);
            let [previous, sealed, new] =
                [previous_tip, seal.end, tip].map(|it| history.find_ancestor(it, height));
            assert!(
                previous != sealed || new == sealed,
                "B4: node {node} leaves {chain}/{height}, within its seal"
            );
        }
        if !is_sealed && history.find_ancestor(tip, previous_tip.height) != previous_tip.digest {
            check_branch_change(history, log, ack, chain, previous_tip);
            coverage.count("B4: acked branch left");
        }
        if !is_sealed && ack.get_entry(chain).is_reported() {
            check_earlier_votes(history, node, chain, tip);
        }
        cover_branch(history, log, tip.digest, previous_tip.digest);
    }
}

/// B4: the node has delivered another branch, or `previous` is superseded.
fn check_branch_change(history: &History, log: &LogModel, ack: &Ack, chain: NodeId, previous: Tip) {
    let height = log.delivered[chain].min(previous.height);
    let delivered = history.get_delivered(chain, height).map(|known| known.header().digest());
    assert!(
        history.find_ancestor(previous, height) != delivered.unwrap_or_default()
            || ack.get_entry(chain).writer_incarnation() > previous.incarnation,
        "B4: node {} moves its acked tip of chain {chain} from {} to {}, on another branch",
        log.node(),
        describe_tip(&previous),
        describe_tip(&ack.get_tip(chain))
    );
}

/// B4, S4: a vote or report covers every batch that the node has helped to certify, from any disk.
fn check_earlier_votes(history: &History, node: NodeId, chain: NodeId, tip: Tip) {
    let Some(certified) = history.certifying_votes.get(&(node, chain)) else { return };
    assert!(
        history.find_ancestor(tip, certified.height) == certified.digest,
        "S4: node {node} acks {chain}/{}, after its vote has certified {chain}/{}",
        describe_tip(&tip),
        describe_tip(certified)
    );
}

/// Checks B3 for each undelivered batch that the ack newly covers, and notes the acker.
fn cover_branch(history: &mut History, log: &LogModel, mut digest: Digest, previous: Digest) {
    let node = log.node();
    while digest != previous && digest != Digest::default() {
        let Some(known) = history.batches.get_mut(&digest) else {
            panic!("B3: node {node} acks batch {digest}, which no honest node has stored");
        };
        known.ackers.insert(node);
        let batch = known.batch.clone();
        let header = batch.header();
        if header.height <= log.delivered[header.sender] {
            let delivered = history.get_delivered(header.sender, header.height);
            assert_eq!(Some(header), delivered.map(|it| it.header()), "B4: node {node}");
            return;
        }
        assert!(
            log.digests.contains(&digest),
            "B3: node {node} acks {}, which is not in its log",
            describe_batch(header)
        );
        batches::check_link(history, log, header);
        batches::check_producer_numbers(history, log, &batch);
        batches::check_causal_past(history, (log.node(), &log.delivered), &batch, "B3");
        digest = header.parent;
    }
}

/// G5: a node with an empty disk starts at these heights, so they must be causally closed.
pub(super) fn check_release(history: &mut History, log: &LogModel, released: &Position) {
    let node = log.node();
    assert!(log.has_delivered(released), "G1: node {node} releases undelivered batches");
    for (chain, height) in released.entries() {
        let highest = &mut history.released[node.index()][chain];
        *highest = height.max(*highest);
        let Some(known) = history.get_delivered(chain, height) else { continue };
        assert!(
            known.header().dependencies.is_within(released),
            "G5: node {node} releases {}, without a dependency of {}",
            describe_heights(released),
            describe_batch(known.header())
        );
    }
}
