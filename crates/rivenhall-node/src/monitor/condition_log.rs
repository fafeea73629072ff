//! A log of the conditions that need an operator, which is silent while there is none.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use super::conditions::{Advice, Condition, Conditions};

/// A start or a reconnection takes less.
const LOG_DELAY: Duration = Duration::from_secs(5);
const REPEAT_INTERVAL: Duration = Duration::from_secs(600);

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Event<'a> {
    Active(Condition, &'a Advice),
    Resolved(Condition),
}

impl Event<'_> {
    pub(super) fn write_line(&self) {
        match self {
            Self::Active(condition, Advice { description, remedy, firms, .. }) => {
                tracing::warn!(?condition, firms = firms.join(","), "{description}; {remedy}");
            }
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
        conditions: &'a Conditions,
    ) -> Vec<Event<'a>> {
        // A lost quorum must not be logged as the end of `NoSlack`.
        let has_ended = |it: &Condition| !conditions.contains_key(it) && !it.is_symptom(conditions);
        let ended = self.0.extract_if(.., |condition, _| has_ended(condition));
        let resolved = ended.filter(|(_, state)| state.is_logged);
        let mut events = Vec::from_iter(resolved.map(|(condition, _)| Event::Resolved(condition)));
        for (&condition, advice) in conditions {
            let new_state = LogState { due_at: now + LOG_DELAY, is_logged: false };
            let state = self.0.entry(condition).or_insert(new_state);
            if now >= state.due_at {
                *state = LogState { due_at: now + REPEAT_INTERVAL, is_logged: true };
                events.push(Event::Active(condition, advice));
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
        let advice = Advice::default();
        let [blocked, no_quorum] =
            [Condition::Blocked, Condition::NoQuorum].map(|it| [(it, advice.clone())].into());
        let healthy = Conditions::new();
        let create_active = || Some(Event::Active(Condition::Blocked, &advice));
        for (second, conditions, expected) in [
            (0, &blocked, None),
            (4, &healthy, None),
            (5, &blocked, None),
            (10, &blocked, create_active()),
            (609, &blocked, None),
            (610, &blocked, create_active()),
            (611, &no_quorum, None),
            (611, &healthy, Some(Event::Resolved(Condition::Blocked))),
            (612, &healthy, None),
        ] {
            let events = log.update_conditions(start + Duration::from_secs(second), conditions);
            assert_eq!(events, Vec::from_iter(expected), "at {second} s");
        }
    }
}
