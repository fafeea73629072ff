//! The scenarios of the transition, and the mutations that they detect.

use super::*;
use crate::check::{Check, Search};
use crate::search::Outcome;

/// Each pair holds the honest voters and the number of liars of one epoch.
fn create_scenario(committees: &[(&[usize], u32)], liar_batches: u8) -> Scenario {
    Scenario {
        committees: committees
            .iter()
            .map(|&(voters, liar_count)| Committee::new(voters, liar_count))
            .collect(),
        liar_batches,
        is_chain_removed: false,
        has_seal: false,
        sender: None,
        losable_disks: 0,
        late_nodes: 0,
        has_leak: false,
        max_retirement_epoch: if committees.len() == 3 { 1 } else { 0 },
        is_safety_only: false,
        accepts_older_certificates: false,
        mutation: Mutation::None,
    }
}

fn get_scenario(name: &str) -> Scenario {
    type Epochs<'a> = &'a [(&'a [usize], u32)];
    let (first, replaced, grown): (&[usize], &[usize], &[usize]) =
        (&[0, 1, 2], &[1, 2, 3], &[0, 1, 2, 3]);
    let keep = |batches| create_scenario(&[(first, 1); 2], batches);
    let replace = |batches| create_scenario(&[(first, 1), (replaced, 1)], batches);
    let without_endorsements =
        Scenario { accepts_older_certificates: true, ..replace(TWO_BRANCHES) };
    let lose_disk = |index: usize| Scenario {
        losable_disks: 1 << index,
        is_safety_only: true,
        ..without_endorsements.clone()
    };
    let seal = |epochs: Epochs, batches| Scenario {
        is_chain_removed: true,
        has_seal: true,
        ..create_scenario(epochs, batches)
    };
    let remove = |batches| seal(&[(first, 1); 3], batches);
    let promote: Epochs = &[(first, 1), (first, 1), (replaced, 1)];

    let four: Epochs = &[(first, 1), (replaced, 1), (&[2, 3, 4], 1)];
    let seven: Epochs = &[(&[0, 1, 2, 3, 4], 2), (&[1, 2, 3, 4, 5], 2), (&[2, 3, 4, 5, 6], 2)];
    let one_liar: Epochs =
        &[(&[0, 1, 2, 3, 4, 5], 1), (&[1, 2, 3, 4, 5, 6], 1), (&[2, 3, 4, 5, 6, 7], 1)];
    let resized: Epochs = &[(&[0, 1, 2, 3, 4], 2), (&[1, 2, 3, 4, 5, 6, 7], 3), (&[5, 6, 7], 1)];
    // The last honest node sends, and any other may lose its disk. Either keys leak or a node is late.
    let add_faults = |scenario: Scenario, has_leak: bool| {
        let sender = scenario.committees[2].honest_voters.ilog2() as usize;
        let late_nodes = if has_leak { 0 } else { 1 << 3 };
        Scenario {
            sender: Some((sender, 2)),
            losable_disks: (1 << sender) - 1,
            max_retirement_epoch: 2,
            has_leak,
            late_nodes,
            ..scenario
        }
    };
    match name {
        "replace" => replace(TWO_BRANCHES),
        "replace-without-endorsements" => without_endorsements.clone(),
        "two-heights" => keep(TWO_HEIGHTS),
        "grow" => create_scenario(&[(first, 1), (grown, 1)], TWO_BRANCHES),
        "shrink" => create_scenario(&[(grown, 1), (replaced, 1)], TWO_BRANCHES),
        "causal" => Scenario { sender: Some((1, 1)), is_chain_removed: true, ..keep(ONE_BATCH) },
        "leak" => Scenario { has_leak: true, max_retirement_epoch: 1, ..keep(TWO_BRANCHES) },
        "two-changes" => Scenario { is_chain_removed: true, ..create_scenario(promote, ONE_BATCH) },
        "seal" => Scenario { has_leak: true, ..remove(TWO_BRANCHES) },
        "seal-two-heights" => Scenario { has_leak: true, ..remove(ONE_BRANCH) },
        "seal-replace" => seal(&[(first, 1), (replaced, 1), (replaced, 1)], ONE_BATCH),
        "seal-promote" => Scenario { late_nodes: 1 << 3, ..seal(promote, ONE_BATCH) },
        "seal-all-late" => Scenario { late_nodes: 0b111, ..remove(TWO_BRANCHES) },
        "seal-disk-loss" => Scenario {
            losable_disks: 1,
            late_nodes: 1 << 1,
            is_safety_only: true,
            ..remove(ONE_BATCH)
        },
        "disk-loss-no-liar" => {
            Scenario { losable_disks: 1, ..create_scenario(&[(grown, 0); 2], ONE_BATCH) }
        }
        "leaver-disk-loss" => lose_disk(0),
        "voter-disk-loss" => lose_disk(1),
        "joiner-disk-loss" => lose_disk(3),
        "four" => add_faults(create_scenario(four, TWO_HEIGHTS), true),
        "four-seal" => add_faults(seal(four, TWO_HEIGHTS), false),
        "seven" => add_faults(create_scenario(seven, TWO_HEIGHTS), true),
        "seven-seal" => add_faults(seal(seven, TWO_HEIGHTS), false),
        "seven-one-liar" => add_faults(create_scenario(one_liar, TWO_HEIGHTS), false),
        "seven-one-liar-seal" => add_faults(seal(one_liar, TWO_HEIGHTS), true),
        "seven-ten-four" => add_faults(create_scenario(resized, TWO_HEIGHTS), false),
        "seven-ten-four-seal" => add_faults(seal(resized, TWO_HEIGHTS), true),
        _ => panic!("unknown scenario {name}"),
    }
}

fn search_scenario(scenario: Scenario, search: Search) -> Outcome {
    let voters = scenario.committees.iter().fold(0, |all, it| all | it.honest_voters);
    match voters.count_ones() {
        3 => search.run(&Transition::<3>(scenario)),
        4 => search.run(&Transition::<4>(scenario)),
        5 => search.run(&Transition::<5>(scenario)),
        7 => search.run(&Transition::<7>(scenario)),
        8 => search.run(&Transition::<8>(scenario)),
        count => panic!("the scenario has {count} honest nodes; expected 3, 4, 5, 7 or 8"),
    }
}

const EXHAUSTIVE_SCENARIOS: [&str; 18] = [
    "replace",
    "replace-without-endorsements",
    "two-heights",
    "grow",
    "shrink",
    "causal",
    "leak",
    "two-changes",
    "seal",
    "seal-two-heights",
    "seal-replace",
    "seal-promote",
    "seal-all-late",
    "seal-disk-loss",
    "disk-loss-no-liar",
    "leaver-disk-loss",
    "voter-disk-loss",
    "joiner-disk-loss",
];
const RANDOM_SCENARIOS: [&str; 8] = [
    "four",
    "four-seal",
    "seven",
    "seven-seal",
    "seven-one-liar",
    "seven-one-liar-seal",
    "seven-ten-four",
    "seven-ten-four-seal",
];

/// Each mutation with a scenario that passes without it.
const MUTATIONS: [(Mutation, &str); 26] = [
    (Mutation::VoteAfterFinalAck, "replace"),
    (Mutation::ReportAfterFinalAck, "voter-disk-loss"),
    (Mutation::CrashForgetsFinalAck, "replace"),
    (Mutation::RemovedNodeStopsEarly, "replace"),
    (Mutation::EnterWithoutTips, "replace"),
    (Mutation::EnterWithoutDeliveries, "voter-disk-loss"),
    (Mutation::EnterWithFewerFinalAcks, "replace"),
    (Mutation::EnterWithFewerNewAcks, "replace"),
    (Mutation::EnterOnlyWithFinalAcks, "replace"),
    (Mutation::FinalAcksIgnoreIncarnations, "leaver-disk-loss"),
    (Mutation::VoteOnRemovedChain, "seal"),
    (Mutation::DropRemovedDependencies, "causal"),
    (Mutation::OlderCertificateDelivers, "seal"),
    (Mutation::NoEndorsement, "seal"),
    (Mutation::EndorseOnlyAfterEntering, "two-changes"),
    (Mutation::EndorseBeforeEpochEnds, "seal-disk-loss"),
    (Mutation::RetireWithoutWaiting, "seal"),
    (Mutation::EndorseAfterRetirement, "seal"),
    (Mutation::CrashForgetsRetirement, "seal"),
    (Mutation::RetirementOmitsEndorsements, "seal"),
    (Mutation::SealWithFewerRetirements, "seal"),
    (Mutation::IgnoreSeal, "seal-promote"),
    (Mutation::RecoverFromFinalAcks, "voter-disk-loss"),
    (Mutation::DeliverBeforeEpochIsKnown, "seal-disk-loss"),
    (Mutation::RecoveredNodeEndorses, "seal-disk-loss"),
    (Mutation::RecoveredNodeSignsRetirement, "seal-disk-loss"),
];

/// These and their mutations take at most a second each.
const QUICK_SCENARIOS: [&str; 4] = ["replace", "shrink", "leak", "seal"];

pub(crate) fn list_checks() -> Vec<Check> {
    let exhaustive = EXHAUSTIVE_SCENARIOS.map(|name| (name, Search::Exhaustive));
    let random = RANDOM_SCENARIOS.map(|name| (name, Search::Random));
    let unmutated = exhaustive.into_iter().chain(random).map(|(name, search)| {
        let run = move || search_scenario(get_scenario(name), search);
        Check::expect_success("transition", name, search, run)
            .set_quick(QUICK_SCENARIOS.contains(&name))
    });
    let mutated = MUTATIONS.map(|(mutation, name)| {
        let run = move || {
            let scenario = Scenario { mutation, ..get_scenario(name) };
            let outcome = search_scenario(scenario.clone(), Search::Random);
            match outcome.violation {
                Some(_) => outcome,
                None => search_scenario(scenario, Search::Exhaustive),
            }
        };
        Check::expect_violation("transition", name, mutation, run)
            .set_quick(QUICK_SCENARIOS.contains(&name))
    });
    unmutated.chain(mutated).collect()
}
