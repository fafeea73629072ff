//! Each check passes on correct histories and fails on a corrupted one.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::history::{History, Message};
use crate::checker::Promise::{P1, P2, P3, P4, P5, P6};
use crate::checker::*;

fn create_history(producers: impl IntoIterator<Item = u16>) -> History {
    let mut history = History::new();
    history.publish_messages(producers);
    history
}

#[test]
fn concurrent_messages_may_arrive_in_any_order() {
    let mut history = create_history([0, 1, 2, 3]);
    history.streams[1].reverse();
    assert_eq!(history.assert_correct().completed_count, 4);
}

#[test]
fn counts_distinguish_the_three_outcomes() {
    let mut history = create_history([2]);
    history.refuse_offer(2);
    let delivered_unknown = history.append_offer(2);
    history.publishers[2].record_outcome(delivered_unknown.number, Outcome::Unknown);
    history.deliver_everywhere(&delivered_unknown);
    history.publish_messages([2, 2]);
    history.append_offer(2);
    let Verdict {
        offered_count,
        certified_count,
        refused_count,
        unknown_count,
        completed_count,
        ..
    } = history.assert_correct();
    assert_eq!(
        [offered_count, certified_count, refused_count, unknown_count, completed_count],
        [6, 3, 1, 2, 4]
    );
}

#[test]
fn random_refusals_raise_no_false_alarm_at_any_block_size() {
    // A larger producer_count lowers the block limit: from one sequence number per block to one block per chain.
    for (seed, producer_count) in
        [4, 10_000, 100_000, 1_000_000].into_iter().cycle().take(20).enumerate()
    {
        let mut random = StdRng::seed_from_u64(seed as u64);
        let mut history = History::from_plan(Plan { producer_count, ..History::new().plan });
        for _ in 0..100 {
            history.publish_messages([random.random_range(0..4)]);
            history.refuse_offer(random.random_range(0..4));
            history.publish_messages([0]);
        }
        let verdict = history.assert_correct();
        assert_eq!(verdict.completed_count, 200);
        assert_eq!(verdict.partially_compared_block_count, 0);
    }
}

#[test]
fn payload_has_the_requested_size_and_holds_extreme_values() {
    let mut history = create_history([0, 1, 2, 3]);
    history.past = history.record_stream(0).get_causal_past().clone();
    let cancels = Some(Position { producer: u32::MAX, producer_sequence: u64::MAX });
    history.instruction =
        Instruction { send_time_us: 1 << 63, account: u32::MAX, cancels, ..Instruction::default() };
    for size_bytes in [0, MIN_PAYLOAD_BYTES, 65, 2048] {
        history.size_bytes = size_bytes;
        let message = history.append_offer(2);
        assert_eq!(message.payload.len(), size_bytes.max(MIN_PAYLOAD_BYTES));
        let observation = history.record_stream(0).record_message(&message.as_received(), 0);
        assert_eq!(
            observation,
            Some(Observation { position: message.position, instruction: history.instruction })
        );
    }
}

#[test]
fn p1_fails_if_no_subscriber_has_a_certified_message() {
    let mut history = create_history([2, 2]);
    history.streams.iter_mut().for_each(|stream| stream.truncate(1));
    history.assert_violates(&[P1], "received 1 messages of producer 2, but 2 are certified");
}

#[test]
fn p1_fails_if_a_subscriber_summary_is_missing() {
    let mut history = create_history([2]);
    history.streams.pop();
    history.assert_violates(&[P1, P5], "subscriber 2 received 0 messages");
}

#[test]
fn p2_fails_if_any_field_is_altered() {
    let corruptions: [fn(&mut Message); 7] = [
        |message| message.payload[100] ^= 1,
        |message| message.payload.truncate(127),
        |message| message.payload.clear(),
        |message| message.subject = "other",
        |message| message.producer_name = "other",
        |message| message.sender = 3,
        |message| message.sender = u16::MAX,
    ];
    for corrupt in corruptions {
        let mut history = create_history([2]);
        corrupt(&mut history.streams[1][0]);
        history.assert_violates(&[P1, P2, P5], "subscriber 1 received");
    }
}

/// Both subscribers have the same instructions in a valid order, so only the chain digests differ.
#[test]
fn p2_fails_if_subscribers_disagree_on_the_content_of_an_id() {
    for (producer_count, expected_range) in [(4, "0:3..=3"), (1_000_000, "0:1..=3")] {
        let mut history = History::from_plan(Plan { producer_count, ..History::new().plan });
        history.publish_messages([0, 1, 0, 1, 0, 1]);
        history.streams[1][4].sender = 1;
        history.streams[1][5].sender = 0;
        let expected_detail =
            format!("subscriber 0 and subscriber 1 have different contents in {expected_range}");
        history.assert_violates(&[P2], &expected_detail);
    }
}

#[test]
fn p2_fails_if_a_receipt_names_the_id_of_other_content() {
    let mut history = create_history([0, 1]);
    for message in history.streams.iter_mut().flatten() {
        message.sender ^= 1;
    }
    history.assert_violates(&[P2], "the publishers' receipts have different contents in 0:1..=1");
}

#[test]
fn p3_fails_if_an_id_is_received_twice() {
    let mut history = create_history([2, 2]);
    history.streams[0].extend_from_within(1..);
    history.assert_violates(&[P3, P5, P6], "subscriber 0 received 2:2 again");
}

#[test]
fn p4_fails_if_a_chain_is_reordered() {
    let mut history = create_history([2, 2]);
    history.streams[0].reverse();
    history.assert_violates(&[P3, P4, P6], "2:2 directly after sequence 0");
}

#[test]
fn p4_fails_if_a_chain_skips_a_sequence() {
    let mut history = create_history([1, 0]);
    history.streams[0][1].sequence = 3;
    history.assert_violates(&[P4], "directly after sequence");
    history.streams[0][1].sequence = u64::MAX;
    history.assert_violates(&[P4], "directly after sequence");
}

#[test]
fn p4_fails_if_a_message_overtakes_what_its_publisher_had_read() {
    for overtaken_index in [1, 2] {
        let mut history = create_history([0, 1, 0]);
        history.past = history.record_stream(0).get_causal_past().clone();
        history.publish_messages([3]);
        history.assert_correct();
        history.streams[2][overtaken_index..].rotate_left(1);
        history.assert_violates(&[P4], "which its publisher had read");
    }
}

#[test]
fn p4_fails_if_a_cancellation_overtakes_its_order() {
    let mut history = create_history([2]);
    history.instruction.cancels = Some(history.streams[0][0].position);
    history.publish_messages([3]);
    history.assert_correct();
    history.streams[1].reverse();
    history.assert_violates(&[P4], "3:1 before sequence 1 of producer 2, which it cancels");
}

#[test]
fn p5_fails_if_only_some_subscribers_have_an_unknown_message() {
    let mut history = create_history([2]);
    let unknown = history.append_offer(2);
    history.streams[1].push(unknown);
    history.assert_violates(
        &[P5],
        "subscriber 1 received 2 messages of producer 2, but subscriber 0 only 1",
    );
}

#[test]
fn p6_fails_if_both_copies_of_a_retry_are_shown() {
    let mut history = create_history([0]);
    let copy = history.append_copy(&history.streams[0][0].clone(), 1);
    history.deliver_everywhere(&copy);
    history.assert_violates(&[P6], "1:1 with sequence 1 (offer 1) of producer 0 after sequence 1");
}

#[test]
fn p6_fails_if_a_failover_reorders_a_producer() {
    let mut history = create_history([0]);
    let uncertified = history.append_offer(0);
    let copy = history.append_copy(&uncertified, 1);
    history.deliver_everywhere(&copy);
    history.assert_correct();
    history.streams[0].reverse();
    history.assert_violates(&[P6], "with sequence 2 (offer 2) of producer 0 after sequence 0");
}

#[test]
fn p6_fails_if_a_refused_message_appears() {
    let mut history = create_history([2]);
    let refused = history.refuse_offer(2);
    history.deliver_everywhere(&refused);
    history.assert_violates(&[P6], "refused");
    // An undelivered unknown message makes the count plausible.
    history.append_offer(2);
    history.assert_violates(&[P6], "refused");
}

#[test]
fn p6_fails_if_a_publisher_summary_is_missing() {
    let mut history = create_history([3]);
    history.publishers.pop();
    history.assert_violates(&[P6], "producer 3 has delivered messages but no publisher summary");
}

#[test]
fn violations_are_all_counted_but_details_are_bounded() {
    let mut history = create_history([2; 100]);
    history.streams.iter_mut().for_each(|stream| stream.extend_from_within(..));
    let verdict = history.compute_verdict();
    assert_eq!(verdict.violation_counts[&P3], 300);
    assert_eq!(verdict.violations.iter().filter(|violation| violation.promise == P3).count(), 4);
}

#[test]
fn liar_may_send_any_content_but_the_same_to_all() {
    let plan = Plan { lying_nodes: vec![3], subscriber_count: 4, ..History::new().plan };
    let mut history = History::from_plan(plan);
    history.streams.pop();
    history.publish_messages([2]);
    let invented = Message { payload: vec![1, 2, 3], ..history.append_offer(3) };
    history.deliver_everywhere(&invented);
    assert_eq!(history.assert_correct().completed_count, 1);
    history.streams[1][1].payload.pop();
    history.assert_violates(&[P2], "different contents in 3:1..=1");
}

#[test]
fn killed_publisher_may_have_sent_more_than_its_summary() {
    let mut history = create_history([2]);
    let (mut publishers, _) = history.create_summaries();
    history.publish_messages([2, 2]);
    let list_violations = |history: &History, publishers: &[PublisherSummary]| {
        let (_, subscribers) = history.create_summaries();
        let verdict = judge_history(&history.plan, publishers, &subscribers, &history.options);
        Vec::from_iter(verdict.violation_counts.into_keys())
    };
    assert_eq!(list_violations(&history, &publishers), [P6]);
    publishers[2].is_incomplete = true;
    assert_eq!(list_violations(&history, &publishers), []);
    history.streams[1][2].payload = history.append_offer(2).payload;
    assert_eq!(list_violations(&history, &publishers), [P2, P6]);
    history.streams.iter_mut().for_each(Vec::clear);
    assert_eq!(list_violations(&history, &publishers), [P1]);
}

#[test]
fn short_lived_producers_are_checked_as_one_sequence() {
    let mut history = History::new();
    history.instruction.is_short_lived = true;
    for (producer_name, sender) in [("first", 0), ("second", 1)] {
        history.publishers[0].set_producer_name(producer_name);
        let position = Position { producer: 0, producer_sequence: 1 };
        let message =
            Message { producer_name, position, sender, sequence: 1, ..history.append_offer(0) };
        history.record_receipt(&message);
        history.deliver_everywhere(&message);
    }
    assert_eq!(history.assert_correct().completed_count, 2);
    history.streams[0].reverse();
    history.assert_violates(&[P6], "(offer 2) of producer 0 after sequence 0");
}
