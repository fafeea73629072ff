//! A proposal as the firms read it.

use rivenhall_protocol::{Committee, Proposal};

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
    let keys = change.added_governance_keys.iter();
    limits.chain(keys.map(|(firm, key)| format!("add governance_key {key} of {firm}"))).collect()
}

pub(super) fn describe_proposal(proposal: &Proposal, committee: &Committee) -> String {
    format_table([
        format!("Proposal:\t{}", proposal.compute_digest()),
        format!("Cluster:\t{}", proposal.genesis_digest),
        format!("Epoch:\t{}, attempt {}", proposal.epoch, proposal.attempt),
        format!("Changes:\t{}", list_differences(proposal, committee).join("\n\t")),
    ])
}
