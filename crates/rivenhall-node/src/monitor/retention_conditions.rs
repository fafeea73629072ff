//! The entries for held data and for abandoned nodes. One absent holder also causes a refusal, exceeded
//! shares, blocked chains and a lost connection, which are merged into its entry.

use std::collections::BTreeSet;

use rivenhall_api::{MemberReport, StatusReport};
use rivenhall_protocol::{Holder, Warning};

use super::conditions::{Advice, Condition, Conditions, list_members};

/// A holder alone is normal: a consumer that commits once a minute is one most of the time.
const RETENTION_THRESHOLD_S: u64 = 3600;
/// Held data of this fraction of the budget has an entry at any rate, as after a restart without traffic.
const HELD_BUDGET_DIVISOR: u64 = 4;
/// G4: with this fraction of the budget free, a node is not full itself.
const FREE_BUDGET_DIVISOR: u64 = 5;

pub(super) fn add_retention_conditions(status: &StatusReport, conditions: &mut Conditions) {
    // The other firm must act on an exceeded share, and this one on any other warning.
    let share_warnings = list_share_warnings(status);
    for &(condition, firm) in &share_warnings {
        conditions.entry(condition).and_modify(|advice| advice.firms = vec![firm.clone()]);
    }
    let (mut held, mut abandoned) = (advise_on_holders(status), advise_on_abandonment(status));
    let has_held_entry = held.is_some();
    let Some(advice) = held.as_mut().or(abandoned.as_mut()) else { return };
    let mut merged = Vec::new();
    let lacks_space = (has_held_entry && has_stopped(status)) || is_refused_by_peers(status);
    if lacks_space {
        merged.extend([Condition::NotReady, Condition::Blocked]);
    }
    if has_held_entry {
        merged.extend(share_warnings.iter().map(|&(condition, _)| condition));
    }
    let is_named = |member: &MemberReport| {
        is_abandoned(member, status) || (has_held_entry && is_holder(member, status))
    };
    // Peers without space withhold their acks, and so look stalled.
    let is_cause = |it: &MemberReport| is_absent(it) && !(lacks_space && it.is_connected());
    if list_members(status, is_cause).into_iter().all(is_named) {
        let absences = [Condition::NoSlack, Condition::Unreachable, Condition::Lagging];
        if let Some(absence) = absences.iter().find_map(|it| conditions.get(it)) {
            advice.description += &format!("; {}", absence.description);
        }
        merged.extend(absences);
        merged.extend((lacks_space && status.has_quorum).then_some(Condition::NoQuorum));
        // The entry for the lost quorum has the same remedy, and is more urgent.
        advice.is_merged = !status.has_quorum
            && status.retention_holders.len()
                == list_members(status, |it| is_holder(it, status)).len();
    }
    if let Some(archive) = conditions.get(&Condition::ArchiveFailing)
        && has_held_entry
        && status.retention_holders == [Holder::Archive.to_string()]
    {
        advice.remedy = archive.remedy.clone();
        merged.push(Condition::ArchiveFailing);
    }
    for condition in merged {
        conditions.entry(condition).and_modify(|advice| advice.is_merged = true);
    }
    conditions.extend(held.map(|advice| (Condition::RetentionHeld, advice)));
    conditions.extend(abandoned.map(|advice| (Condition::Abandoned, advice)));
}

fn has_stopped(status: &StatusReport) -> bool {
    status.publishing_stops_in_s == Some(0)
}

/// Whether publishing has stopped although this node holds nothing, and has space.
fn is_refused_by_peers(status: &StatusReport) -> bool {
    has_stopped(status)
        && status.holder_firms.is_empty()
        && status.disk_free_bytes > status.disk_budget_bytes / FREE_BUDGET_DIVISOR
}

fn is_holder(member: &MemberReport, status: &StatusReport) -> bool {
    status.retention_holders.contains(&Holder::Node(member.node).to_string())
}

fn is_abandoned(member: &MemberReport, status: &StatusReport) -> bool {
    status.abandoned_nodes.contains(&member.node.0.into())
}

fn is_absent(member: &MemberReport) -> bool {
    member.connection != "self"
        && member.is_member()
        && (!member.is_connected() || member.lagging || (member.is_voter() && !member.available))
}

fn list_share_warnings(status: &StatusReport) -> Vec<(Condition, &String)> {
    let find_warning = |firm: &String| {
        let text = Warning::ShareExceeded(firm.clone()).to_string();
        status.warnings.iter().position(|it| *it == text).map(Condition::Warning)
    };
    status.firms_over_share.iter().filter_map(|firm| Some((find_warning(firm)?, firm))).collect()
}

fn advise_on_holders(status: &StatusReport) -> Option<Advice> {
    let is_urgent = status.publishing_stops_in_s.is_some_and(|it| it < RETENTION_THRESHOLD_S)
        || status.held_bytes > status.disk_budget_bytes / HELD_BUDGET_DIVISOR;
    if !is_urgent || status.holder_firms.is_empty() {
        return None;
    }
    let holders = Vec::from_iter(status.describe_holders()).join(", ");
    let mut description =
        format!("the disk is filling with data for {holders} ({})", status.describe_held_data());
    if !status.firms_over_share.is_empty() {
        description += &format!("; over their share: {}", status.firms_over_share.join(", "));
    }
    let mut remedy = "bring each holder back, raise storage.disk_budget, or give up on the holder \
                      with `rivenhall retention abandon`"
        .to_owned();
    if status.members.iter().any(|member| is_holder(member, status)) {
        remedy += ", which every firm has to run for a node";
    }
    let firms = Vec::from_iter(BTreeSet::from_iter(status.holder_firms.values().cloned()));
    Some(Advice { description, remedy, firms, is_merged: false })
}

/// A node does not know whom its peers have abandoned, so the entry stays as long as the abandonment.
fn advise_on_abandonment(status: &StatusReport) -> Option<Advice> {
    let abandoned = list_members(status, |it| it.is_member() && is_abandoned(it, status));
    if abandoned.is_empty() {
        return None;
    }
    let names = abandoned.iter().map(|it| format!("node {} of {}", it.node, it.firm));
    let mut description = format!("this node has abandoned {}", Vec::from_iter(names).join(", "));
    if is_refused_by_peers(status) {
        description += ", but publishing has stopped because other nodes lack disk space";
    }
    let commands =
        abandoned.iter().map(|it| format!("`rivenhall retention abandon --node {}`", it.node));
    let remedy = format!(
        "the other firms have to run {} too, or their disks stop publishing for all; run \
         `rivenhall retention reinstate` before an abandoned node returns",
        Vec::from_iter(commands).join(" and ")
    );
    let peers = list_members(status, |it| {
        it.is_voter() && it.firm != status.firm && !is_abandoned(it, status)
    });
    Some(Advice::new(description, &remedy, &peers))
}
