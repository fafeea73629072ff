//! Generates the demo's orders and limit changes, with a few firms and accounts far busier than
//! the rest.

use std::time::Duration;

use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;
use rand::{random_bool, random_range};

use super::instruction::{Instruction, Order};

/// 2,000 instructions a second for 7 s: long enough to watch, and light enough for 2 cores.
const SCHEDULED_COUNT: u32 = 14_000;
const SEND_INTERVAL: Duration = Duration::from_micros(500);

const ACCOUNTS_PER_FIRM: usize = 50;
const LIMIT_CHANGE_PROBABILITY: f64 = 0.05;
const MAX_AMOUNT: i64 = 100_000;

pub(super) struct ScheduledInstruction {
    pub(super) firm: String,
    /// From the start of the traffic.
    pub(super) send_offset: Duration,
    pub(super) instruction: Instruction,
}

pub(super) struct Workload {
    pub(super) schedule: Vec<ScheduledInstruction>,
}

impl Workload {
    pub(super) fn generate(firms: &[String]) -> Self {
        let firm_indexes = create_zipf_distribution(firms.len());
        let accounts = create_zipf_distribution(ACCOUNTS_PER_FIRM);
        let schedule = (0..SCHEDULED_COUNT).map(|index| {
            let firm_index = firm_indexes.sample(&mut rand::rng());
            let account = accounts.sample(&mut rand::rng());
            let instruction = if random_bool(LIMIT_CHANGE_PROBABILITY) {
                Instruction::LimitChange {
                    account,
                    limit: random_range(MAX_AMOUNT * 4 / 5..=MAX_AMOUNT),
                }
            } else {
                let payee =
                    firms[(firm_index + random_range(1..firms.len())) % firms.len()].clone();
                Instruction::Order(Order { account, payee, amount: random_range(1..=MAX_AMOUNT) })
            };
            let firm = firms[firm_index].clone();
            ScheduledInstruction { firm, send_offset: SEND_INTERVAL * index, instruction }
        });
        Self { schedule: schedule.collect() }
    }

    /// The scheduled instructions and the cancellations that they cause.
    pub(super) fn count_instructions(&self) -> u64 {
        (self.schedule.len() + self.iter_orders().filter(|order| is_disputed(order)).count()) as u64
    }

    pub(super) fn iter_orders(&self) -> impl Iterator<Item = &Order> {
        self.schedule.iter().filter_map(|scheduled| match &scheduled.instruction {
            Instruction::Order(order) => Some(order),
            _ => None,
        })
    }
}

/// Whether the payee cancels `order` on receipt, which applies to one order in ten.
pub(super) fn is_disputed(order: &Order) -> bool {
    order.amount % 10 == 0
}

fn create_zipf_distribution(item_count: usize) -> WeightedIndex<f64> {
    let weights = (1..=item_count).map(|rank| 1.0 / rank as f64);
    WeightedIndex::new(weights).expect("the weights are positive")
}
