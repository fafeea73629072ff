//! The definition of completion and receipt latency.

use super::history::History;
use crate::checker::*;

/// One message every 100 ms for 10 s.
fn create_history() -> History {
    let mut history = History::new();
    for index in 0..100 {
        history.instruction.send_time_us = u64::from(index) * 100_000;
        history.publish_messages([index % 4]);
    }
    history
}

fn create_outage(node: u32, start_us: u64, end_us: u64) -> Outage {
    Outage { node, start_us, end_us, includes_clients: false }
}

#[test]
fn completion_ends_at_the_last_subscriber() {
    let mut history = create_history();
    history.streams[1][15].receive_time_us += 5000;
    history.streams[2][35].receive_time_us += 7000;
    let verdict = history.assert_correct();
    assert_eq!(
        verdict.completion,
        Percentiles { sample_count: 100, p50_ms: 2.0, p99_ms: 7.0, p9999_ms: 9.0, max_ms: 9.0 }
    );
    assert_eq!(
        verdict.receipt,
        Percentiles { sample_count: 100, p50_ms: 1.0, p99_ms: 1.0, p9999_ms: 1.0, max_ms: 1.0 }
    );
    let maxima: Vec<_> =
        verdict.windows.iter().map(|window| (window.start_ms, window.completion.max_ms)).collect();
    assert_eq!(maxima[..4], [(0, 2.0), (1000, 7.0), (2000, 2.0), (3000, 9.0)]);
}

#[test]
fn phases_split_the_sample_by_send_time() {
    let mut history = create_history();
    history.streams[0][9].receive_time_us += 500_000;
    history.options.phases_us = vec![0..1_000_000, 1_000_000..20_000_000, 20_000_000..u64::MAX];
    let completions = history.assert_correct().phases.into_iter().map(|phase| phase.completion);
    let figures: Vec<_> =
        completions.map(|completion| (completion.sample_count, completion.max_ms)).collect();
    assert_eq!(figures, [(10, 502.0), (90, 2.0), (0, 0.0)]);
}

#[test]
fn refused_and_undelivered_messages_are_infinite() {
    let mut history = History::new();
    history.refuse_offer(2);
    history.instruction.send_time_us = 1_000_000;
    history.publish_messages([2]);
    history.instruction.send_time_us = 2_000_000;
    history.append_offer(2);
    let verdict = history.assert_correct();
    let maxima_ms: Vec<_> = verdict.windows.iter().map(|window| window.completion.max_ms).collect();
    assert_eq!(maxima_ms, [f64::INFINITY, 2.0, f64::INFINITY]);
    assert_eq!(verdict.receipt.p50_ms, f64::INFINITY);
}

#[test]
fn outage_excludes_only_its_subscriber_and_period() {
    let mut history = create_history();
    history.options.outages.push(create_outage(1, 2_001_000, 5_000_000));
    history.streams[1][20..50].iter_mut().for_each(|message| message.receive_time_us = 5_001_000);
    assert_eq!(history.assert_correct().completion.max_ms, 2.0);
    history.streams[2][30].receive_time_us += 1000;
    assert_eq!(history.assert_correct().completion.max_ms, 3.0);
    history.streams[1][51].receive_time_us += 2000;
    assert_eq!(history.assert_correct().completion.max_ms, 4.0);
    history.streams[1][19].receive_time_us += 3000;
    assert_eq!(history.assert_correct().completion.max_ms, 5.0);
}

#[test]
fn outage_of_every_subscriber_excludes_none() {
    let mut history = create_history();
    history.options.outages.extend((0..3).map(|node| create_outage(node, 0, u64::MAX)));
    history.streams[1][99].receive_time_us += 8000;
    assert_eq!(history.assert_correct().completion.max_ms, 10.0);
}

#[test]
fn outage_does_not_exempt_from_delivery() {
    let mut history = create_history();
    history.options.outages.push(create_outage(1, 0, u64::MAX));
    history.streams[1].pop();
    history.assert_violates(&[Promise::P1, Promise::P5], "subscriber 1");
    assert_eq!(history.compute_verdict().completion.max_ms, f64::INFINITY);
}

#[test]
fn lost_subscriber_may_lack_messages_but_not_have_more_than_the_others() {
    let mut history = create_history();
    history.options.lost_subscribers.push(1);
    history.streams[1][5].receive_time_us += 5000;
    let unread_messages = history.streams[1].split_off(40);
    let verdict = history.assert_correct();
    assert_eq!((verdict.completed_count, verdict.completion.max_ms), (100, 7.0));

    let uncertified_message = history.append_offer(0);
    history.streams[1].extend(unread_messages.into_iter().chain([uncertified_message]));
    history.assert_violates(&[Promise::P5], "subscriber 1 received 26");
}

#[test]
fn flooding_firm_and_each_subscriber_have_their_own_latency() {
    let mut history = create_history();
    history.plan.flooding_node = Some(3);
    history.options.phases_us.push(0..10_000_000);
    history.streams[1][15].receive_time_us += 900_000;
    history.streams[2][20].receive_time_us += 3000;
    let verdict = history.assert_correct();
    assert_eq!(verdict.completion.max_ms, 5.0);
    assert_eq!(verdict.flood_phases[0].completion.max_ms, 902.0);
    let get_series = |subscriber: usize| &verdict.subscribers[subscriber].p99_ms_by_second[1..3];
    assert_eq!([1, 2].map(get_series), [[2.0, 2.0], [2.0, 5.0]]);
}

#[test]
fn delivery_histogram_covers_every_message_at_every_subscriber() {
    let mut history = create_history();
    history.options.outages.push(create_outage(1, 0, u64::MAX));
    history.streams[1][99].receive_time_us += 98_000;
    let delivery = history.assert_correct().delivery;
    assert_eq!(delivery.sample_count, 100 * history.streams.len());
    assert!((2.0..2.2).contains(&delivery.p99_ms), "{delivery:?}");
    assert!((100.0..107.0).contains(&delivery.max_ms), "{delivery:?}");
}

#[test]
fn outage_lasts_until_the_subscriber_is_less_than_a_second_behind() {
    let mut history = create_history();
    history.options.outages.push(create_outage(1, 0, 4_000_000));
    // From 4 s on it reads four times as fast as messages are sent, so it lags by 1 s at 5 s.
    for message in &mut history.streams[1][..53] {
        message.receive_time_us = 4_000_000 + message.receive_time_us / 4;
    }
    let verdict = history.assert_correct();
    assert!((4_950_000..5_050_000).contains(&verdict.current_times_us[0]), "{verdict:?}");
    assert!(verdict.completion.max_ms < 1100.0, "{verdict:?}");
}

#[test]
fn sender_counts_while_it_can_fail_over() {
    // Nodes 0 and 1 share a firm.
    for (node, includes_clients, expected_count) in [(0, false, 0), (0, true, 25), (3, false, 25)] {
        let mut history = create_history();
        let outage = Outage { includes_clients, ..create_outage(node, 0, u64::MAX) };
        history.options.outages.push(outage);
        assert_eq!(history.assert_correct().excluded_sample_count, expected_count);
    }
}

#[test]
fn maximum_covers_messages_outside_the_sample() {
    let mut history = History::from_plan(Plan { message_count: 1 << 50, ..History::new().plan });
    history.publish_messages([0, 1, 2]);
    history.streams[2][1].receive_time_us = 700_000;
    let completion = history.assert_correct().completion;
    assert_eq!((completion.sample_count, completion.max_ms), (0, 700.0));
}
