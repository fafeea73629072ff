//! The conditions that need an operator, and a log of them that is silent while there is none.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use rivenhall_api::{MemberReport, StatusReport};
use rivenhall_protocol::format_nodes;

/// A start or a reconnection takes less.
const LOG_DELAY: Duration = Duration::from_secs(5);
const REPEAT_INTERVAL: Duration = Duration::from_secs(600);

/// In order of urgency.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Condition {
    NotReady,
    Equivocation,
    Blocked,
    NoSlack,
    Unreachable,
    Lagging,
    RetentionHeld,
    /// By index in `StatusReport::warnings`.
    Warning(usize),
}

pub(super) fn list_conditions(status: &StatusReport) -> BTreeMap<Condition, String> {
    let list_nodes = |is_listed: fn(&&MemberReport) -> bool| {
        let nodes = Vec::from_iter(status.members.iter().filter(is_listed).map(|it| it.node));
        (!nodes.is_empty()).then(|| format_nodes(&nodes))
    };
    let blocked =
        status.list_blockers().next().map(|longest| match status.list_blockers().count() {
            1 => longest,
            count => format!("{count} chains are blocked; {longest}"),
        });
    // Also without a quorum, whose loss must not be logged as the end of this condition.
    let no_slack = list_nodes(|it| !it.available)
        .filter(|_| status.quorum_slack <= 0)
        .map(|nodes| format!("the quorum has no slack without {nodes}"));
    let holders = status.retention_holders.join(", ");
    [
        (Condition::NotReady, status.not_ready_reason.clone()),
        (
            Condition::Equivocation,
            list_nodes(|it| it.equivocating)
                .map(|nodes| format!("{nodes} equivocated; run `rivenhall evidence export`")),
        ),
        (Condition::Blocked, blocked),
        (Condition::NoSlack, no_slack),
        (
            Condition::Unreachable,
            list_nodes(|it| !it.is_connected()).map(|nodes| format!("no connection to {nodes}")),
        ),
        (
            Condition::Lagging,
            list_nodes(|it| it.lagging && it.is_connected())
                .map(|nodes| format!("deliveries lag at {nodes}")),
        ),
        (
            Condition::RetentionHeld,
            (!holders.is_empty()).then(|| format!("the disk is filling with data for {holders}")),
        ),
    ]
    .into_iter()
    .filter_map(|(condition, description)| Some((condition, description?)))
    .chain((0..).map(Condition::Warning).zip(status.warnings.iter().cloned()))
    .collect()
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Event<'a> {
    Active(Condition, &'a str),
    Resolved(Condition),
}

impl Event<'_> {
    pub(super) fn write_line(&self) {
        match self {
            Self::Active(condition, description) => tracing::warn!(?condition, "{description}"),
            Self::Resolved(condition) => tracing::info!(?condition, "resolved"),
        }
    }
}

struct LogState {
    due_at: Instant,
    is_logged: bool,
}

#[derive(Default)]
pub(super) struct ConditionLog(BTreeMap<Condition, LogState>);

impl ConditionLog {
    pub(super) fn update_conditions<'a>(
        &mut self,
        now: Instant,
        conditions: &'a BTreeMap<Condition, String>,
    ) -> Vec<Event<'a>> {
        let ended = self.0.extract_if(.., |condition, _| !conditions.contains_key(condition));
        let resolved = ended.filter(|(_, state)| state.is_logged);
        let mut events = Vec::from_iter(resolved.map(|(condition, _)| Event::Resolved(condition)));
        for (&condition, description) in conditions {
            let new_state = LogState { due_at: now + LOG_DELAY, is_logged: false };
            let state = self.0.entry(condition).or_insert(new_state);
            if now >= state.due_at {
                *state = LogState { due_at: now + REPEAT_INTERVAL, is_logged: true };
                events.push(Event::Active(condition, description));
            }
        }
        events
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_lasting_condition_is_logged_repeated_and_resolved() {
        let (mut log, start) = (ConditionLog::default(), Instant::now());
        let (healthy, blocked) =
            (BTreeMap::new(), [(Condition::Blocked, "text".to_owned())].into());
        let create_active = || Some(Event::Active(Condition::Blocked, "text"));
        for (second, conditions, expected) in [
            (0, &blocked, None),
            (4, &healthy, None),
            (5, &blocked, None),
            (10, &blocked, create_active()),
            (609, &blocked, None),
            (610, &blocked, create_active()),
            (611, &healthy, Some(Event::Resolved(Condition::Blocked))),
            (612, &healthy, None),
        ] {
            let events = log.update_conditions(start + Duration::from_secs(second), conditions);
            assert_eq!(events, Vec::from_iter(expected), "at {second} s");
        }
    }
}
