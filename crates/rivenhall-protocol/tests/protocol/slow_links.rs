//! A named producer gets its receipt on slow links, also if its token must first move (O3).

use std::time::Duration;

use crate::harness::*;

const STEP: Duration = Duration::from_millis(50);
/// Node 0 owns the namespace, and node 1 is its sibling.
const FIRM_NODES: [usize; 2] = [0, 1];

/// Submits message 1 of a named producer, and again after each refusal that permits a retry.
struct RetryingClient {
    node_index: usize,
    session: u64,
    has_receipt: bool,
}

impl RetryingClient {
    fn new(node_index: usize) -> Self {
        Self { node_index, session: 0, has_receipt: false }
    }

    fn advance(&mut self, cluster: &mut Cluster) {
        let node = &mut cluster.nodes[self.node_index];
        match node.take_events(self.session).pop() {
            None if self.session > 0 => {}
            None
            | Some(SessionEvent::Refused(Refusal {
                reason: RefusalReason::NumberUnconfirmed,
                ..
            })) => {
                node.replica.close_session(SessionId(self.session));
                self.session += 1;
                node.submit_numbers(self.session, 1..=1, "a");
            }
            Some(SessionEvent::Certified(_)) => self.has_receipt = true,
            Some(event) => panic!("unexpected {event:?}"),
        }
    }
}

#[test]
fn named_producer_gets_a_receipt_with_a_round_trip_of_over_two_seconds() {
    for node_index in FIRM_NODES {
        let mut cluster = Cluster::new(&Fixture::with_firms(4, 2));
        let mut client = RetryingClient::new(node_index);
        for _ in 0..600 {
            client.advance(&mut cluster);
            cluster.run_with_network(STEP, |_, _, _| Some(1100 * MILLISECOND));
        }
        assert!(client.has_receipt, "at node {node_index}");
    }
}

#[test]
fn named_producer_gets_a_receipt_while_an_unnamed_one_saturates_the_uplink_of_the_owner() {
    const BATCH_TRANSFER_TIME: Duration = Duration::from_millis(100);
    const MAX_IN_FLIGHT_COUNT: u64 = 40;
    for node_index in FIRM_NODES {
        let mut cluster = Cluster::new(&Fixture::with_firms(4, 2));
        let mut client = RetryingClient::new(node_index);
        let (mut session, mut sent_count, mut receipt_count) = (1000, 0, 0);
        let mut abort_count = 0;
        let mut idle_times = [Duration::ZERO; 4];
        for step in 0..500 {
            let node = &mut cluster.nodes[0];
            for event in node.take_events(session) {
                match event {
                    SessionEvent::Certified(receipts) => receipt_count += receipts.len() as u64,
                    SessionEvent::Refused(refusal) => {
                        // The owner recovers after the takeover.
                        let is_recovering = abort_count > 0
                            && matches!(refusal.reason, RefusalReason::Recovering(_));
                        assert!(
                            is_recovering || refusal.reason == RefusalReason::Overloaded,
                            "{refusal:?}"
                        );
                        (session, sent_count) = (session + 1, refusal.first_number - 1);
                    }
                    // The queue of 4 s delays the transfer, so the sibling takes the owner over.
                    SessionEvent::Aborted => {
                        (session, sent_count) = (session + 1, receipt_count);
                        abort_count += 1;
                    }
                    event => panic!("unexpected {event:?}"),
                }
            }
            if sent_count < receipt_count + MAX_IN_FLIGHT_COUNT {
                sent_count += 1;
                let message = create_message("~0:5-a", sent_count, "bulk");
                node.queue_messages(session, &[message], Cursor::default());
                node.advance_replica();
            }
            let now = node.now;
            if step >= 100 {
                client.advance(&mut cluster);
            }
            cluster.run_with_network(STEP, |source, destination, message| {
                if source != 0 {
                    return Some(MILLISECOND);
                }
                let batch_count = u32::from(matches!(message, PeerMessage::Batch(_)));
                let idle_at = &mut idle_times[destination];
                *idle_at = now.max(*idle_at) + batch_count * BATCH_TRANSFER_TIME;
                Some(*idle_at - now + MILLISECOND)
            });
        }
        assert!(client.has_receipt, "at node {node_index}");
        assert_eq!(abort_count, usize::from(node_index != 0));
        assert!(receipt_count > 150, "the unnamed producer has only {receipt_count} receipts");
    }
}
