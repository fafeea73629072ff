//! Tests of the workload, the load schedule and the message generator.

use std::ops::Range;

use futures::FutureExt;
use rand::{SeedableRng, rngs::SmallRng};
use rivenhall_protocol::{MessageId, Sequence};

use super::{generator::Generator, schedule::Schedule, *};
use crate::{
    checker::{Instruction, Observation, Position, PublisherRecorder},
    scenario::{
        Scenario,
        tests::{get_scenario_directory, parse_scenario},
    },
};

const THREE_PHASES: &str = "load.phases = [{ rate = 1001, duration = '2s' }, \
                            { rate = 0, duration = '1s' }, { rate = 3, duration = '1s' }]";

fn create_workload(settings: &str) -> Workload {
    let text = format!("topology = {{ nodes = 6, firms = 4 }}\nload.publishers = 9\n{settings}");
    Workload::new(parse_scenario(&text).unwrap())
}

fn list_send_times(workload: &Workload) -> Vec<Vec<Duration>> {
    let load = &workload.scenario.load;
    (workload.publishers.iter())
        .map(|spec| {
            Schedule::new(load, &spec.message_counts, SmallRng::seed_from_u64(spec.seed)).collect()
        })
        .collect()
}

#[test]
fn each_phase_has_exactly_its_message_count() {
    let schedules = list_send_times(&create_workload(THREE_PHASES));
    assert!(schedules.iter().all(|times| times.is_sorted()));
    let count_messages = |seconds: Range<u64>| {
        schedules.iter().flatten().filter(|time| seconds.contains(&time.as_secs())).count()
    };
    assert_eq!([0..2, 2..3, 3..4, 4..u64::MAX].map(count_messages), [2002, 0, 3, 0]);
}

#[test]
fn seed_determines_the_schedule() {
    let list_times =
        |seed| list_send_times(&create_workload(&format!("seed = {seed}\n{THREE_PHASES}")));
    assert_eq!(list_times(1), list_times(1));
    assert_ne!(list_times(1), list_times(2));
}

#[test]
fn intervals_are_exponentially_distributed() {
    let workload = create_workload("load.phases = [{ rate = 20000, duration = '10s' }]");
    let times = &list_send_times(&workload)[0];
    let mean_interval = Duration::from_secs(10) / times.len() as u32;
    let long_count = times.windows(2).filter(|pair| pair[1] - pair[0] > mean_interval).count();
    let long_fraction = long_count as f64 / times.len() as f64;
    assert!((long_fraction - (-1.0_f64).exp()).abs() < 0.01, "{long_fraction}");
}

#[test]
fn fixed_count_is_due_at_once_and_zipf_distributed_over_firms() {
    let workload = create_workload("load.message_count = 2500");
    let mut firm_counts = [0; 4];
    for (spec, times) in workload.publishers.iter().zip(list_send_times(&workload)) {
        assert!(times.iter().all(Duration::is_zero));
        firm_counts[workload.scenario.topology.get_firm(spec.home_node)] += times.len();
    }
    assert_eq!(firm_counts, [1200, 600, 400, 300]);
}

#[test]
fn clients_are_spread_over_the_nodes_of_their_firm() {
    let workload =
        create_workload("load.message_count = 1\nroaming = { subscribers = 3, interval = '1s' }");
    let publisher_nodes: Vec<_> = workload.publishers.iter().map(|spec| spec.home_node).collect();
    assert_eq!(publisher_nodes, [0, 1, 0, 1, 2, 3, 4, 4, 5]);
    let subscriber_nodes: Vec<_> = workload.subscribers.iter().map(|spec| spec.nodes[0]).collect();
    assert_eq!(subscriber_nodes, [0, 1, 2, 3, 4, 5, 0, 2, 0]);
}

#[test]
fn each_node_declares_the_subscribers_that_can_read_from_it() {
    let workload = create_workload(
        "load.message_count = 1\nroaming = { subscribers = 1, interval = '1s' }\n\
         faults = [{ at = '1s', action = 'kill', nodes = [2] }]",
    );
    for (node, indexes) in [(1, &[1, 6][..]), (2, &[2]), (3, &[2, 3]), (4, &[4])] {
        let names = list_consumers(&workload.scenario, node);
        let expected = indexes.iter().map(|index| format!("subscriber-{index}"));
        assert!(names.iter().map(ToString::to_string).eq(expected), "node {node}: {names:?}");
    }
}

#[test]
fn delivered_order_is_cancelled_once_with_a_requirement() {
    let workload = Arc::new(create_workload(
        "load.message_count = 1\nload.payloads = [{ size = 100, weight = 3 }, { size = '1KB' }]",
    ));
    let mut subscriber = SubscriberState::new(&workload.checker_plan, 0);
    subscriber.recent_orders.push_back(Observation {
        position: Position { producer: 8, producer_sequence: 17 },
        instruction: Instruction { account: 42, ..Instruction::default() },
    });
    let mut recorder = PublisherRecorder::new(&workload.checker_plan, 0, "firm-0", "publisher-0");
    let subscriber = Arc::new(Mutex::new(subscriber));
    let mut generator = Generator::new(workload, subscriber, SmallRng::seed_from_u64(1));
    let messages: Vec<_> = (0..1000)
        .map(|_| generator.create_message(Instruction::default(), &mut recorder).1)
        .collect();

    let cancellations: Vec<_> = (messages.iter())
        .filter_map(|message| Some((&*message.subject, message.requires.first()?.to_string())))
        .collect();
    assert_eq!(cancellations, [("settlement.cancellation.42", "firm-3/publisher-8/17".to_owned())]);
    let small_count = messages.iter().filter(|message| message.payload.len() == 100).count();
    assert!((700..800).contains(&small_count), "{small_count}");
}

#[test]
fn reference_load_has_a_hot_node_and_a_publisher_on_every_node() {
    let scenario = Scenario::load(&get_scenario_directory().join("reference.toml")).unwrap();
    let (publishers, mut node_shares) = (Workload::new(scenario).publishers, [0.0; 64]);
    for spec in &publishers {
        node_shares[spec.home_node] += spec.message_counts[1] as f64 / 6e6;
    }
    assert_eq!(publishers.len(), 100);
    assert!(node_shares[0] >= 0.2 && !node_shares.contains(&0.0), "{node_shares:?}");
}

#[test]
fn extra_publishers_take_over_traffic_and_a_flood_adds_to_it() {
    let workload = create_workload(
        "load.phases = [{ rate = 1000, duration = '1s' }, { rate = 1000, duration = '1s' }]\n\
         load.extra_clients = { node = 0, phases = [0], publishers = 7 }\n\
         load.flood = { node = 5, phases = [1], rate = 3001, publishers = 2 }",
    );
    let count_messages = |publishers: Range<usize>| {
        let specs = &workload.publishers[publishers];
        [0, 1].map(|phase| specs.iter().map(|spec| spec.message_counts[phase]).sum::<u64>())
    };
    assert_eq!([0..9, 9..16, 16..18].map(count_messages), [[760, 1000], [240, 0], [0, 3001]]);
}

#[test]
fn liars_have_no_recorded_clients() {
    let workload = create_workload(
        "load.message_count = 1000\nliars.nodes = [4]\nload.short_lived = { publishers = 6, percent = 10 }",
    );
    assert!(workload.publishers.iter().all(|spec| spec.home_node != 4));
    assert!(workload.subscribers.iter().map(|spec| spec.index).eq([0, 1, 2, 3, 5]));
    let schedules = list_send_times(&workload);
    assert_eq!([&schedules[..9], &schedules[9..]].map(|times| times.concat().len()), [900, 100]);
}

#[test]
fn restarted_publisher_skips_its_backlog_but_not_its_last_message() {
    let workload = create_workload(THREE_PHASES);
    let list_times = |restart_seconds| {
        let mut schedule =
            Schedule::new(&workload.scenario.load, &[2002, 0, 3], SmallRng::seed_from_u64(1));
        schedule.skip_until(Duration::from_secs(restart_seconds));
        Vec::from_iter(schedule.map(|time| time.as_secs()))
    };
    assert_eq!(list_times(1)[0], 1);
    assert_eq!(list_times(9), [3]);
}

#[tokio::test]
async fn backlog_limit_follows_the_slowest_subscriber() {
    let plan = create_workload("load.message_count = 1").checker_plan;
    let states = [0, 1].map(|index| Arc::new(Mutex::new(SubscriberState::new(&plan, index))));
    let limit = BacklogLimit::new(5, states.to_vec());
    let offer_messages = || {
        let has_capacity = |_: &_| limit.wait_for_capacity().now_or_never().is_some();
        (0..100).take_while(has_capacity).inspect(|_| limit.record_offer()).count()
    };
    assert_eq!(offer_messages(), 5);
    for (state, (read_count, expected_count)) in states.iter().zip([(5, 0), (2, 2)]) {
        state.lock().cursor = vec![MessageId { sender: NodeId(0), sequence: Sequence(read_count) }];
        assert_eq!(offer_messages(), expected_count);
    }
}
