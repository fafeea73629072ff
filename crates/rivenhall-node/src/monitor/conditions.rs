//! The conditions that need an operator, each with its remedy and the firms that must apply it.

use std::collections::{BTreeMap, BTreeSet};

use rivenhall_api::{MemberReport, StatusReport};
use rivenhall_protocol::format_nodes;
use serde::Serialize;

use super::retention_conditions::add_retention_conditions;

const UNREACHABLE_REMEDY: &str = "have each firm start its nodes on their existing disks, or check their network and certificates";
const STALLED_REMEDY: &str = "have each firm run `rivenhall status` on its stalled nodes";

/// In order of urgency.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Condition {
    DiskStalled,
    NoQuorum,
    NotReady,
    RetentionHeld,
    Abandoned,
    Equivocation,
    Blocked,
    NoSlack,
    Unreachable,
    Lagging,
    ArchiveFailing,
    /// By index in `StatusReport::warnings`.
    Warning(usize),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub(crate) struct Advice {
    pub(super) description: String,
    pub(super) remedy: String,
    /// Whom to call.
    pub(super) firms: Vec<String>,
    /// Whether the entry of a holder or of an abandoned node covers this one.
    #[serde(skip)]
    pub(super) is_merged: bool,
}

pub(super) type Conditions = BTreeMap<Condition, Advice>;

impl Condition {
    /// Whether one of `conditions` explains this one, and has the remedy for both.
    pub(super) fn is_symptom(self, conditions: &Conditions) -> bool {
        let causes: &[Self] = match self {
            Self::Unreachable | Self::Lagging => {
                &[Self::DiskStalled, Self::NoQuorum, Self::NoSlack]
            }
            Self::Blocked | Self::NoSlack => &[Self::DiskStalled, Self::NoQuorum],
            Self::NoQuorum => &[Self::DiskStalled],
            _ => &[],
        };
        causes.iter().any(|cause| conditions.contains_key(cause))
    }
}

impl Advice {
    pub(super) fn new(
        description: impl Into<String>,
        remedy: &str,
        members: &[&MemberReport],
    ) -> Self {
        let firms = BTreeSet::from_iter(members.iter().map(|member| member.firm.clone()));
        Self {
            description: description.into(),
            remedy: remedy.into(),
            firms: Vec::from_iter(firms),
            is_merged: false,
        }
    }

    /// Refusals and warnings give their remedy after a semicolon, unless it is `default_remedy`.
    fn from_message(message: &str, default_remedy: &str, status: &StatusReport) -> Self {
        let (description, remedy) = message.split_once("; ").unwrap_or((message, default_remedy));
        Self::new(description, remedy, &[get_own_member(status)])
    }
}

pub(super) fn list_conditions(status: &StatusReport) -> Conditions {
    let advise_on_peers = |is_listed: fn(&MemberReport) -> bool, prefix: &str, remedy| {
        let peers =
            list_members(status, |it| it.connection != "self" && it.is_member() && is_listed(it));
        Some(Advice::new(format!("{prefix} {}", format_members(&peers)?), remedy, &peers))
    };
    let equivocation_remedy = "save it with `rivenhall evidence export`, and follow \
                               \"Compromised node\" in the runbook";
    let liars = list_members(status, |member| member.equivocating && member.role != "sealed");
    let equivocation = format_members(&liars).map(|nodes| {
        let description = format!("there is evidence that {nodes} signed two histories");
        Advice::new(description, equivocation_remedy, &liars)
    });
    let quorum = if status.quorum_slack < 0 { Condition::NoQuorum } else { Condition::NoSlack };
    let warnings =
        (status.warnings.iter()).map(|it| Advice::from_message(it, "see the runbook", status));
    let mut conditions = [
        (Condition::DiskStalled, advise_on_disk(status)),
        (quorum, advise_on_quorum(status)),
        (Condition::NotReady, advise_on_readiness(status)),
        (Condition::Equivocation, equivocation),
        (Condition::Blocked, advise_on_blockers(status)),
        (
            Condition::Unreachable,
            advise_on_peers(|it| !it.is_connected(), "no connection to", UNREACHABLE_REMEDY),
        ),
        (
            Condition::Lagging,
            advise_on_peers(
                |it| it.lagging && it.is_connected(),
                "deliveries lag at",
                STALLED_REMEDY,
            ),
        ),
        (Condition::ArchiveFailing, advise_on_archive(status)),
    ]
    .into_iter()
    .filter_map(|(condition, advice)| Some((condition, advice?)))
    .chain((0..).map(Condition::Warning).zip(warnings))
    .collect();
    add_retention_conditions(status, &mut conditions);
    conditions
}

/// Everything that needs an operator, without the symptoms of another entry.
pub(super) fn list_causes(conditions: &Conditions) -> Vec<Advice> {
    let causes =
        conditions.iter().filter(|(it, advice)| !advice.is_merged && !it.is_symptom(conditions));
    causes.map(|(_, advice)| advice.clone()).collect()
}

fn advise_on_disk(status: &StatusReport) -> Option<Advice> {
    let description = "this node's disk is stalled: a write or sync of the log does not finish";
    let remedy = "check the data volume's free space and the kernel log, and replace a failed disk";
    status.disk_stalled.then(|| Advice::new(description, remedy, &[get_own_member(status)]))
}

fn advise_on_quorum(status: &StatusReport) -> Option<Advice> {
    let absent = list_members(status, |member| member.is_voter() && !member.available);
    let (available_count, quorum) =
        (list_members(status, |it| it.is_voter() && it.available).len(), status.quorum);
    let summary = match status.quorum_slack {
        ..0 => format!("no quorum: {available_count} of the {quorum} required nodes are available"),
        0 => "one more failure stops publishing".to_owned(),
        _ => return None,
    };
    if status.connected_peer_count == 0 {
        let remedy = "check this node's network and certificate before calling the other firms";
        let description = format!("{summary}, and no peer is reachable");
        return Some(Advice::new(description, remedy, &[get_own_member(status)]));
    }
    let (stalled, unreachable): (Vec<_>, Vec<_>) = absent.iter().partition(|it| it.is_connected());
    let (causes, remedies): (Vec<_>, Vec<_>) =
        [(unreachable, "unreachable", UNREACHABLE_REMEDY), (stalled, "stalled", STALLED_REMEDY)]
            .into_iter()
            .filter_map(|(members, state, remedy)| {
                Some((format!("{} {state}", format_members(&members)?), remedy))
            })
            .unzip();
    Some(Advice::new(format!("{summary} ({})", causes.join("; ")), &remedies.join("; "), &absent))
}

fn advise_on_readiness(status: &StatusReport) -> Option<Advice> {
    let has_own_condition = status.disk_stalled || !status.has_quorum;
    let reason = status.not_ready_reason.as_ref().filter(|_| !has_own_condition)?;
    let remedy = "wait while it makes progress; otherwise check its CPU, disk and network";
    Some(Advice::from_message(reason, remedy, status))
}

fn advise_on_blockers(status: &StatusReport) -> Option<Advice> {
    let longest = status.list_blockers().next()?;
    let senders = list_members(status, |member| member.blocker.is_some());
    let description = match senders.len() {
        1 => longest,
        count => format!("{count} chains are blocked: {longest}"),
    };
    Some(if status.current {
        Advice::new(description, "have the sender's firm run `rivenhall status`", &senders)
    } else {
        let remedy = "check that this node reaches its peers and has free disk space";
        Advice::new(description, remedy, &[get_own_member(status)])
    })
}

fn advise_on_archive(status: &StatusReport) -> Option<Advice> {
    let error = status.archive.as_ref()?.error.as_ref()?;
    let description = "the archive is failing, and the node keeps its messages on disk meanwhile";
    let remedy = format!("restore access to archive.url ({error})");
    Some(Advice::new(description, &remedy, &[get_own_member(status)]))
}

fn get_own_member(status: &StatusReport) -> &MemberReport {
    &status.members[status.node as usize]
}

pub(super) fn list_members(
    status: &StatusReport,
    is_listed: impl Fn(&MemberReport) -> bool,
) -> Vec<&MemberReport> {
    status.members.iter().filter(|member| is_listed(member)).collect()
}

/// `None` if `members` is empty.
fn format_members(members: &[&MemberReport]) -> Option<String> {
    let nodes = Vec::from_iter(members.iter().map(|member| member.node));
    (!nodes.is_empty()).then(|| format_nodes(&nodes))
}
