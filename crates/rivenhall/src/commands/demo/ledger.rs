//! A settlement ledger that reaches the same state in every causal order.
//!
//! Members see concurrent instructions in different orders, so each effect depends only on what is
//! ordered everywhere:
//!
//! - An account's orders and limit changes come from one producer, so every member checks an order
//!   against the same limit.
//! - A cancellation requires its order.
//! - Positions are sums, which commute. No decision reads a position, since that would depend on
//!   the order of other firms' payments.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use rivenhall_protocol::Digest;

use super::instruction::{DeliveredInstruction, Instruction, InstructionKey, Order};

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum OrderState {
    Settled,
    OverLimit,
    Cancelled,
}

#[derive(Debug, Default, PartialEq)]
pub(super) struct Ledger {
    /// By firm: what it has received less what it has paid.
    positions: BTreeMap<String, i64>,
    /// By firm and account. An account without an entry has no limit.
    limits: BTreeMap<(String, usize), i64>,
    orders: BTreeMap<InstructionKey, (Order, OrderState)>,
    fingerprints: BTreeMap<InstructionKey, Digest>,
}

impl Ledger {
    /// Fails on a repeated instruction and on a cancellation that precedes its order. It does not
    /// compensate for either, since the demo must show that neither happens.
    pub(super) fn apply_instruction(&mut self, delivered: DeliveredInstruction) -> Result<()> {
        let DeliveredInstruction { key, fingerprint, requires, instruction } = delivered;
        let is_new = self.fingerprints.insert(key.clone(), fingerprint).is_none();
        ensure!(is_new, "instruction {key} was delivered twice");
        match instruction {
            Instruction::Order(order) => self.apply_order(key, order),
            Instruction::LimitChange { account, limit } => {
                self.limits.insert((key.firm, account), limit);
            }
            Instruction::Cancellation => {
                let cancelled = requires.first().and_then(|order_key| self.cancel_order(order_key));
                cancelled.with_context(|| format!("cancellation {key} preceded its order"))?;
            }
        }
        Ok(())
    }

    /// The fingerprint of every applied instruction.
    pub(super) fn fingerprints(&self) -> &BTreeMap<InstructionKey, Digest> {
        &self.fingerprints
    }

    pub(super) fn get_position(&self, firm: &str) -> i64 {
        self.positions.get(firm).copied().unwrap_or(0)
    }

    pub(super) fn count_orders(&self, expected_state: OrderState) -> usize {
        self.orders.values().filter(|(_, state)| *state == expected_state).count()
    }

    fn apply_order(&mut self, key: InstructionKey, order: Order) {
        let limit = self.limits.get(&(key.firm.clone(), order.account));
        let state = if limit.is_some_and(|&limit| order.amount > limit) {
            OrderState::OverLimit
        } else {
            self.transfer_amount(key.firm.clone(), order.payee.clone(), order.amount);
            OrderState::Settled
        };
        self.orders.insert(key, (order, state));
    }

    /// Returns `None` if there is no such order.
    fn cancel_order(&mut self, key: &InstructionKey) -> Option<()> {
        let (order, state) = self.orders.get_mut(key)?;
        if std::mem::replace(state, OrderState::Cancelled) == OrderState::Settled {
            let Order { payee, amount, .. } = order.clone();
            self.transfer_amount(payee, key.firm.clone(), amount);
        }
        Some(())
    }

    fn transfer_amount(&mut self, payer: String, payee: String, amount: i64) {
        *self.positions.entry(payer).or_default() -= amount;
        *self.positions.entry(payee).or_default() += amount;
    }
}
