//! Builds correct histories that a test can then corrupt.

use crate::checker::*;

pub(super) const SUBJECT: &str = "settlement.order";
pub(super) const PRODUCER_NAME: &str = "payments";

/// A certified copy of an offer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Message {
    pub sender: u16,
    pub sequence: u64,
    pub firm: String,
    pub producer_name: &'static str,
    pub position: Position,
    pub subject: &'static str,
    pub payload: Vec<u8>,
    pub number: u64,
    pub receive_time_us: u64,
}

impl Message {
    pub(super) fn as_received(&self) -> Received<'_> {
        Received {
            batch_age_us: 0,
            sender: self.sender,
            sequence: self.sequence,
            firm: &self.firm,
            producer_name: self.producer_name,
            producer_sequence: self.position.producer_sequence,
            subject: self.subject,
            payload: &self.payload,
        }
    }
}

/// Producer `i` publishes through node `i`. A receipt takes 1 ms and a delivery 2 ms.
pub(super) struct History {
    pub plan: Plan,
    pub publishers: Vec<PublisherRecorder>,
    /// What each subscriber receives.
    pub streams: Vec<Vec<Message>>,
    pub options: LatencyOptions,
    /// The instruction, causal past and size of the next offers.
    pub instruction: Instruction,
    pub past: CausalPast,
    pub size_bytes: usize,
    chain_sequences: Vec<u64>,
    producer_sequences: Vec<u64>,
}

impl History {
    /// Four nodes, of which 0 and 1 share a firm, and three subscribers.
    pub(super) fn new() -> Self {
        let node_firms = ["a", "a", "b", "c"].map(String::from).to_vec();
        Self::from_plan(Plan {
            node_firms,
            producer_count: 4,
            subscriber_count: 3,
            message_count: 1000,
            ..Plan::default()
        })
    }

    pub(super) fn from_plan(plan: Plan) -> Self {
        let plan = Plan { home_nodes: (0..plan.node_firms.len()).collect(), ..plan };
        let create_publisher = |(firm, index): (&String, u32)| {
            PublisherRecorder::new(&plan, index, firm, PRODUCER_NAME)
        };
        Self {
            publishers: plan.node_firms.iter().zip(0..).map(create_publisher).collect(),
            streams: vec![Vec::new(); plan.subscriber_count as usize],
            options: LatencyOptions::default(),
            instruction: Instruction::default(),
            past: CausalPast::default(),
            size_bytes: 128,
            chain_sequences: vec![0; plan.node_firms.len()],
            producer_sequences: vec![0; plan.node_firms.len()],
            plan,
        }
    }

    /// Appends a new offer to its node's chain. It has no outcome, and no subscriber receives it.
    pub(super) fn append_offer(&mut self, producer: u16) -> Message {
        let index = usize::from(producer);
        let offer = self.publishers[index].create_offer(
            SUBJECT,
            self.instruction,
            &self.past,
            self.size_bytes,
        );
        self.chain_sequences[index] += 1;
        self.producer_sequences[index] += 1;
        Message {
            sender: producer,
            sequence: self.chain_sequences[index],
            firm: self.plan.node_firms[index].clone(),
            producer_name: PRODUCER_NAME,
            position: Position {
                producer: producer.into(),
                producer_sequence: self.producer_sequences[index],
            },
            subject: SUBJECT,
            payload: offer.payload,
            number: offer.number,
            receive_time_us: self.instruction.send_time_us + 2000,
        }
    }

    /// Appends a second copy of `message` to the chain of `sender`, as a retry does.
    pub(super) fn append_copy(&mut self, message: &Message, sender: u16) -> Message {
        self.chain_sequences[usize::from(sender)] += 1;
        Message { sender, sequence: self.chain_sequences[usize::from(sender)], ..message.clone() }
    }

    /// Returns what the refused offer would have been, had it been accepted.
    pub(super) fn refuse_offer(&mut self, producer: u16) -> Message {
        let (index, message) = (usize::from(producer), self.append_offer(producer));
        self.chain_sequences[index] -= 1;
        self.producer_sequences[index] -= 1;
        self.publishers[index].record_outcome(message.number, Outcome::Refused);
        message
    }

    pub(super) fn record_receipt(&mut self, message: &Message) {
        let &Message {
            sender,
            sequence,
            position: Position { producer, producer_sequence },
            number,
            ..
        } = message;
        let receipt_time_us = message.receive_time_us - 1000;
        let outcome = Outcome::Certified { sender, sequence, producer_sequence, receipt_time_us };
        self.publishers[producer as usize].record_outcome(number, outcome);
    }

    pub(super) fn deliver_everywhere(&mut self, message: &Message) {
        self.streams.iter_mut().for_each(|stream| stream.push(message.clone()));
    }

    /// Certifies one message of each of `producers` and delivers it to every subscriber.
    pub(super) fn publish_messages(&mut self, producers: impl IntoIterator<Item = u16>) {
        for producer in producers {
            let message = self.append_offer(producer);
            self.record_receipt(&message);
            self.deliver_everywhere(&message);
        }
    }

    pub(super) fn record_stream(&self, subscriber: usize) -> SubscriberRecorder {
        let mut recorder = SubscriberRecorder::new(&self.plan, subscriber as u32);
        for message in &self.streams[subscriber] {
            recorder.record_message(&message.as_received(), message.receive_time_us);
        }
        recorder
    }

    pub(super) fn create_summaries(&self) -> (Vec<PublisherSummary>, Vec<SubscriberSummary>) {
        let publishers = self.publishers.iter().map(PublisherRecorder::create_summary).collect();
        (
            publishers,
            (0..self.streams.len())
                .map(|index| self.record_stream(index).create_summary())
                .collect(),
        )
    }

    pub(super) fn compute_verdict(&self) -> Verdict {
        let (publishers, subscribers) = self.create_summaries();
        judge_history(&self.plan, &publishers, &subscribers, &self.options)
    }

    #[track_caller]
    pub(super) fn assert_correct(&self) -> Verdict {
        let verdict = self.compute_verdict();
        assert_eq!((verdict.violation_count, verdict.violations.as_slice()), (0, [].as_slice()));
        verdict
    }

    /// Asserts that exactly `promises` are violated, and that the detail of one violation contains `expected_detail`.
    #[track_caller]
    pub(super) fn assert_violates(&self, promises: &[Promise], expected_detail: &str) {
        let Verdict { violation_counts, violations, .. } = self.compute_verdict();
        assert_eq!(Vec::from_iter(violation_counts.into_keys()), promises, "{violations:#?}");
        assert!(
            violations.iter().any(|violation| violation.detail.contains(expected_detail)),
            "{violations:#?}"
        );
    }
}
