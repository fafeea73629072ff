//! The ledger converges in every causal order, and each check of the audit can fail.

use anyhow::Result;
use rivenhall_protocol::{Digest, Receipt};

use super::audit::{Receipts, check_ledger};
use super::instruction::{DeliveredInstruction, Instruction, Order};
use super::ledger::{Ledger, OrderState};

/// Entries 0 to 2 are one producer's, entry 3 requires entry 0, and entry 4 is concurrent with all.
fn create_history() -> Vec<DeliveredInstruction> {
    let create_order =
        |payee: &str, amount| Instruction::Order(Order { account: 0, payee: payee.into(), amount });
    let entries = [
        ("a/payments/1", None, create_order("b", 70)),
        ("a/payments/2", None, Instruction::LimitChange { account: 0, limit: 50 }),
        ("a/payments/3", None, create_order("b", 60)),
        ("b/disputes/1", Some("a/payments/1"), Instruction::Cancellation),
        ("b/payments/1", None, create_order("a", 55)),
    ];
    (entries.into_iter().zip(0..))
        .map(|((key, requirement, instruction), index)| DeliveredInstruction {
            key: key.parse().unwrap(),
            fingerprint: Digest([index; 32]),
            requires: requirement.iter().map(|key| key.parse().unwrap()).collect(),
            instruction,
        })
        .collect()
}

fn build_ledger(indexes: &[usize]) -> Result<Ledger> {
    let (history, mut ledger) = (create_history(), Ledger::default());
    indexes.iter().try_for_each(|&index| ledger.apply_instruction(history[index].clone()))?;
    Ok(ledger)
}

fn create_receipts() -> Receipts {
    let receipts =
        create_history().into_iter().map(|DeliveredInstruction { key, fingerprint, .. }| {
            let (id, producer_sequence) = ("0:1".parse().unwrap(), key.producer_sequence);
            (key, Receipt { id, producer_sequence, fingerprint, duplicate: false })
        });
    receipts.collect()
}

fn audit_history(indexes: &[usize], receipts: &Receipts) -> Result<()> {
    check_ledger(&build_ledger(indexes)?, &build_ledger(&[0, 1, 2, 3, 4])?, receipts)
}

#[test]
fn ledger_applies_limits_and_cancellations() {
    let ledger = build_ledger(&[0, 1, 2, 3, 4]).unwrap();
    assert_eq!((ledger.get_position("a"), ledger.get_position("b")), (55, -55));
    for state in [OrderState::Settled, OrderState::OverLimit, OrderState::Cancelled] {
        assert_eq!(ledger.count_orders(state), 1, "{state:?}");
    }
}

#[test]
fn every_causal_order_passes_the_audit() {
    for cancellation_index in 1..=3 {
        for concurrent_index in 0..=4 {
            let mut indexes = vec![0, 1, 2];
            indexes.insert(cancellation_index, 3);
            indexes.insert(concurrent_index, 4);
            assert!(audit_history(&indexes, &create_receipts()).is_ok(), "{indexes:?}");
        }
    }
}

#[test]
fn corrupted_history_fails_the_audit() {
    for (indexes, expected) in [
        (&[0, 1, 2, 3, 4, 0][..], "a/payments/1 was delivered twice"),
        (&[3, 0, 1, 2, 4], "b/disputes/1 preceded its order"),
        (&[0, 1, 2, 3], "b/payments/1 was not applied"),
        (&[0, 2, 1, 3, 4], "state differs"),
    ] {
        let error = audit_history(indexes, &create_receipts()).unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
}

#[test]
fn instruction_that_was_not_certified_fails_the_audit() {
    let mut receipts = create_receipts();
    receipts.last_entry().unwrap().get_mut().fingerprint = Digest([9; 32]);
    let error = audit_history(&[0, 1, 2, 3, 4], &receipts).unwrap_err();
    assert!(error.to_string().contains("differs from its receipt"), "{error}");

    receipts.pop_last();
    let error = audit_history(&[0, 1, 2, 3, 4], &receipts).unwrap_err();
    assert!(error.to_string().contains("has no receipt"), "{error}");
}
