//! The content of one publisher's messages: orders, and cancellations of delivered orders.

use std::sync::Arc;

use parking_lot::Mutex;
use rand::{RngExt, distr::weighted::WeightedIndex, rngs::SmallRng};
use rand_distr::Zipf;
use rivenhall_client::Publication;
use rivenhall_protocol::{MessageId, Requirement};

use super::{Workload, subscriber::SubscriberState, workload::format_producer_name};
use crate::checker::{CausalPast, Instruction, Position, PublisherRecorder};

/// Limits copies of the subscriber's cursor at high rates. It is shorter than any delivery, so the
/// copy is still recent enough to expose reordering.
const CURSOR_REFRESH_INTERVAL_US: u64 = 1000;

pub(super) struct Generator {
    workload: Arc<Workload>,
    /// The subscriber of the publisher's home node. The two act as one application.
    subscriber: Arc<Mutex<SubscriberState>>,
    rng: SmallRng,
    accounts: Zipf<f64>,
    payload_indexes: WeightedIndex<u64>,
    causal_past: CausalPast,
    next_refresh_time_us: u64,
}

impl Generator {
    pub(super) fn new(
        workload: Arc<Workload>,
        subscriber: Arc<Mutex<SubscriberState>>,
        rng: SmallRng,
    ) -> Self {
        let load = &workload.scenario.load;
        let accounts = Zipf::new(load.account_count.into(), load.account_skew);
        let payload_indexes = WeightedIndex::new(load.payloads.iter().map(|size| size.weight));
        Self {
            accounts: accounts.expect("the scenario is validated"),
            payload_indexes: payload_indexes.expect("the scenario is validated"),
            workload,
            subscriber,
            rng,
            causal_past: CausalPast::default(),
            next_refresh_time_us: 0,
        }
    }

    /// Completes `instruction`, and returns its offer number in `recorder` and its message.
    pub(super) fn create_message(
        &mut self,
        instruction: Instruction,
        recorder: &mut PublisherRecorder,
    ) -> (u64, Publication) {
        let load = &self.workload.scenario.load;
        let size_bytes = load.payloads[self.rng.sample(&self.payload_indexes)].size.0 as usize;
        let is_cancellation = self.rng.random_bool(load.cancellation_percent / 100.0);
        let account = self.rng.sample(self.accounts) as u32;
        let cancelled_order =
            if is_cancellation { self.subscriber.lock().recent_orders.pop_back() } else { None };

        // A cancellation carries no cursor, so `requires` alone must keep it behind its order.
        let (kind, account, after) = match cancelled_order {
            Some(order) => ("cancellation", order.instruction.account, Vec::new()),
            None => ("order", account, self.refresh_causal_past(instruction.send_time_us)),
        };
        let subject = format!("settlement.{kind}.{account}");
        let cancels = cancelled_order.map(|order| order.position);
        let requires = Vec::from_iter(cancels.map(|order| self.create_requirement(order)));
        let instruction = Instruction { account, cancels, ..instruction };
        let offer = recorder.create_offer(&subject, instruction, &self.causal_past, size_bytes);
        (
            offer.number,
            Publication {
                subject,
                payload: offer.payload.into(),
                requires,
                after,
                headers: Default::default(),
                readers: None,
            },
        )
    }

    /// Returns the `after` that covers the new causal past. Later messages need not repeat it,
    /// because each message of a named producer follows its predecessor (D5).
    fn refresh_causal_past(&mut self, send_time_us: u64) -> Vec<MessageId> {
        if send_time_us < self.next_refresh_time_us {
            return Vec::new();
        }
        self.next_refresh_time_us = send_time_us + CURSOR_REFRESH_INTERVAL_US;
        let subscriber = self.subscriber.lock();
        self.causal_past.clone_from(subscriber.recorder.get_causal_past());
        subscriber.cursor.clone()
    }

    fn create_requirement(&self, order: Position) -> Requirement {
        Requirement {
            firm: self.workload.get_publisher(order.producer).firm.clone(),
            producer: format_producer_name(order.producer),
            producer_sequence: order.producer_sequence,
        }
    }
}
