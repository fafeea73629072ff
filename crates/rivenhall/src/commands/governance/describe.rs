//! A proposal as the firms read it.

use std::sync::Arc;

use rivenhall_protocol::{AddedNode, Change, Committee, NodeId, Proposal, Seal};

use crate::output::format_table;

/// One line per difference between `committee` and what `proposal` makes of it.
pub(super) fn list_differences(proposal: &Proposal, committee: &Committee) -> Vec<String> {
    let Some(change) = &proposal.change else {
        return vec![format!("start attempt {}", proposal.attempt)];
    };
    let old_limits = serde_json::json!(committee.limits());
    let new_limits = serde_json::json!(change.limits);
    let limits = new_limits
        .as_object()
        .into_iter()
        .flatten()
        .filter(|(key, value)| old_limits[key] != **value);
    let limits =
        limits.map(|(key, value)| format!("limits.{key} from {} to {value}", old_limits[key]));
    let keys = change.governance_keys.iter();
    let keys = keys.map(|(firm, key)| match committee.governance_keys().get(firm) {
        Some(old_key) => format!("replace governance_key {old_key} of {firm} by {key}"),
        None => format!("add governance_key {key} of {firm}"),
    });
    let version = (change.protocol_version).map(|version| {
        format!("protocol_version from {} to {version}", committee.protocol_version())
    });
    let absences = proposal.absent_voters.iter().map(|node| format!("do not wait for node {node}"));
    limits
        .chain(keys)
        .chain(version)
        .chain(list_member_changes(change, committee))
        .chain(absences)
        .collect()
}

fn list_member_changes(change: &Change, committee: &Committee) -> Vec<String> {
    let name_node = |node: NodeId| format!("node {node} of {}", committee.firm_name(node));
    let mut lines = Vec::new();
    for (name, firm) in &change.added_firms {
        lines.push(format!("add firm {name} with governance_key {}", firm.governance_key));
    }
    for AddedNode { id, firm, public_key, region, peer_address } in &change.learners {
        let role = if change.observers.contains(id) { "an observer" } else { "a learner" };
        lines.push(format!("add node {id} of {firm} as {role} in {region:?} at {peer_address:?}, with public_key {public_key}"));
    }
    lines.extend(change.promoted_nodes.iter().map(|&node| format!("promote {}", name_node(node))));
    lines.extend(change.removed_nodes.iter().map(|&node| format!("remove {}", name_node(node))));
    for &Seal { chain, end, heir } in &change.seals {
        let heir = heir.map_or("no heir".to_owned(), |heir| format!("node {heir} as its heir"));
        lines.push(format!("seal {} at batch {}, with {heir}", name_node(chain), end.height));
    }
    if change.retires_earlier_epochs {
        lines.push(format!("retire the epochs before {}", committee.epoch()));
    }
    let next = Arc::new(committee.clone()).preview_change(change);
    for epoch in (0..committee.epoch()).filter(|&it| next.is_stale(it) && !committee.is_stale(it)) {
        lines.push(format!("require endorsements for certificates of epoch {epoch}"));
    }
    let voter_count =
        committee.node_ids().filter(|&it| change.is_next_voter(it, committee)).count();
    if voter_count != committee.voter_count() {
        let [old, new] = [committee.voter_count(), voter_count]
            .map(|count| format!("{count} (f = {})", (count - 1) / 3));
        lines.push(format!("voters from {old} to {new}"));
    }
    lines
}

pub(super) fn describe_proposal(proposal: &Proposal, committee: &Committee) -> String {
    format_table([
        format!("Proposal:\t{}", proposal.compute_digest()),
        format!("Cluster:\t{}", proposal.genesis_digest),
        format!("Epoch:\t{}, attempt {}", proposal.epoch, proposal.attempt),
        format!("Changes:\t{}", list_differences(proposal, committee).join("\n\t")),
    ])
}
