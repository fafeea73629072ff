//! Measures one replica's producer state: `cargo run --release --example producer_state`.

use std::sync::Arc;
use std::time::{Duration, Instant};

use rivenhall_protocol::*;

const NODE_COUNT: u16 = 64;
const MESSAGES_PER_BATCH: u64 = 200;
const LIFETIME_MS: u64 = 24 * 60_000;

/// Node 1 observes the even nodes.
struct Observer {
    committee: Arc<Committee>,
    replica: Replica,
    headers: Vec<Option<Header>>,
    busy_time: Duration,
    message_count: u32,
}

impl Observer {
    fn new(nodes_per_firm: u16) -> Self {
        let create_member = |node| Member {
            firm: format!("firm-{}", node / nodes_per_firm),
            public_key: create_key(node).public_key(),
        };
        let committee = Arc::new(
            Committee::new((0..NODE_COUNT).map(create_member).collect(), Limits::default())
                .unwrap(),
        );
        let state = DurableState::new(Arc::clone(&committee), NodeId(1));
        let replica = Replica::new(state, create_key(1), Settings::default(), 0);
        let headers = vec![None; NODE_COUNT.into()];
        Self { committee, replica, headers, busy_time: Duration::ZERO, message_count: 0 }
    }

    /// Delivers a batch of each even node, in which each message has its own producer.
    fn deliver_round(
        &mut self,
        number: u64,
        expiry_unix_ms: u64,
        create_name: impl Fn(u64) -> String,
    ) {
        let (committee, heights) = (&self.committee, Position::zeroed(NODE_COUNT.into()));
        let mut messages = Vec::new();
        for sender in committee.node_ids().step_by(2) {
            let mut builder = BatchBuilder::default();
            for producer in (0..MESSAGES_PER_BATCH).map(&create_name) {
                let (producer, requires) = (&producer, Vec::new().into());
                let message = Message {
                    producer,
                    producer_sequence: number,
                    subject: "a",
                    requires,
                    payload: &[],
                    headers: Default::default(),
                };
                builder.push(committee.firm_name(sender), &message);
            }
            let parent = &mut self.headers[sender.index()];
            let mut fields =
                HeaderFields::new_child(committee, sender, parent.as_ref(), heights.clone());
            fields.producer_expiry_unix_ms = expiry_unix_ms;
            let batch =
                builder.sign(fields, committee, &create_key(sender.0)).verify(committee).unwrap();
            *parent = Some(batch.header().clone());
            messages.push(PeerMessage::Batch(batch.into()));
        }
        let tips = Vec::from_iter(
            self.headers.iter().map(|it| it.as_ref().map(Header::tip).unwrap_or_default()),
        );
        for signer in (2..).take(committee.quorum()) {
            let progress = Progress::new(heights.clone(), heights.clone());
            let ack = Ack::sign(
                NodeId(signer),
                tips[0].height.0,
                IncarnationView::default(),
                tips.clone(),
                progress,
                committee,
                &create_key(signer),
            );
            messages.push(PeerMessage::decode(encode_ack(&ack).to_frame(), committee).unwrap());
        }

        let start = Instant::now();
        messages
            .into_iter()
            .for_each(|it| self.replica.handle_message(Duration::ZERO, NodeId(0), it));
        self.replica.advance(Duration::ZERO);
        while let Some((index, _)) = self.replica.poll_record() {
            self.replica.handle_durable(index);
        }
        self.busy_time += start.elapsed();
        self.message_count += u32::from(NODE_COUNT / 2) * MESSAGES_PER_BATCH as u32;
        assert_eq!(self.replica.durable_state().get_position()[NodeId(0)], tips[0].height);
    }

    fn print_report(&mut self, label: &str) {
        let state = self.replica.durable_state();
        let measure_encoding = |_| {
            let start = Instant::now();
            (state.encode().len(), start.elapsed())
        };
        let (size_bytes, encode_time) = (0..5).map(measure_encoding).min().unwrap();
        let message_time =
            std::mem::take(&mut self.busy_time) / std::mem::take(&mut self.message_count);
        println!(
            "{label}: {message_time:?} a message; checkpoint of {size_bytes} bytes in {encode_time:?}"
        );
    }
}

fn create_key(node: u16) -> SigningKey {
    SigningKey::from_seed([node as u8; 32])
}

fn main() {
    let mut observer = Observer::new(2);
    for number in 1..=240 {
        observer.deliver_round(number, 0, |index| format!("producer-{index}"));
        if number % 120 == 0 {
            observer.print_report(&format!("6400 producers, {} needed digests", number * 6400));
        }
    }
    let mut observer = Observer::new(1);
    for round in 1..=160 {
        let unix_ms = round * 22_500_u64;
        observer.deliver_round(1, unix_ms.saturating_sub(LIFETIME_MS), |index| {
            format!("~{unix_ms}-{index}")
        });
        if round % 40 == 0 {
            observer.print_report(&format!(
                "{} short-lived producers in {} min",
                round * 6400,
                unix_ms / 60_000
            ));
        }
    }
}
