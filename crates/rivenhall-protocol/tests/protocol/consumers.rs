//! `released`: how named consumers and the archive hold it back.

use std::time::Duration;

use crate::harness::*;

fn parse_name(name: &str) -> ConsumerName {
    name.parse().unwrap()
}

fn create_node(fixture: &Fixture, consumers: &[&str], has_archive: bool) -> Node {
    let consumers = consumers.iter().copied().map(parse_name).collect();
    Node::with_settings(fixture, 0, Settings { consumers, has_archive, ..Settings::default() })
}

fn try_commit(node: &mut Node, name: &str, ids: &[&str]) -> Result<(), ConsumerError> {
    let cursor = ids.iter().map(|id| id.parse().unwrap()).collect();
    let result = node.replica.commit_cursor(CommitId(7), parse_name(name), cursor);
    node.advance_replica();
    result
}

/// The `released` heights in the node's ack, once that is current.
fn read_released(node: &mut Node) -> Vec<u64> {
    node.run_for(Duration::from_millis(40));
    node.list_sent_acks()
        .last()
        .unwrap()
        .progress
        .released
        .values()
        .map(|height| height.0)
        .collect()
}

fn find_blocker(node: &Node) -> Option<ReleaseBlocker> {
    node.replica.durable_state().find_release_blocker()
}

#[test]
fn released_follows_the_slowest_consumer_across_restarts() {
    let fixture = Fixture::new();
    let mut node = create_node(&fixture, &["audit", "ledger"], false);
    node.receive_certified_batches(&fixture.create_chain(1, 3, "a"));
    try_commit(&mut node, "audit", &["1:3"]).unwrap();
    assert_eq!(read_released(&mut node), [0, 0, 0, 0]);
    try_commit(&mut node, "ledger", &["1:2"]).unwrap();
    for mut node in node.list_restart_variants() {
        try_commit(&mut node, "ledger", &["1:1"]).unwrap();
        assert_eq!(read_released(&mut node), [0, 2, 0, 0]);
        assert_eq!(find_blocker(&node), Some(ReleaseBlocker::Consumer(parse_name("ledger"))));
        try_commit(&mut node, "ledger", &["1:9"]).unwrap();
        assert_eq!(read_released(&mut node), [0, 3, 0, 0]);
        assert_eq!(find_blocker(&node), None);
    }
}

#[test]
fn released_is_causally_closed_even_if_the_cursor_is_not() {
    let fixture = Fixture::new();
    let mut node = create_node(&fixture, &["ledger"], false);
    node.receive_certified_batches(&fixture.create_chain(1, 1, "order"));
    let reaction = fixture.draft_first(2).set_dependency(1, 1);
    node.receive_certified_batches(&[reaction.add_message(create_message("p", 1, "b")).sign()]);
    try_commit(&mut node, "ledger", &["2:1"]).unwrap();
    assert_eq!(read_released(&mut node), [0, 0, 0, 0]);
    try_commit(&mut node, "ledger", &["1:1"]).unwrap();
    assert_eq!(read_released(&mut node), [0, 1, 1, 0]);
}

#[test]
fn commit_is_confirmed_only_once_it_is_durable() {
    let mut node = create_node(&Fixture::new(), &["ledger"], false);
    node.is_disk_stalled = true;
    // The second commit writes no record, and must wait for the first one's.
    for _ in 0..2 {
        try_commit(&mut node, "ledger", &["1:1"]).unwrap();
    }
    assert_eq!(node.commits, []);
    node.resume_disk();
    assert_eq!(node.commits, [CommitId(7); 2]);
}

#[test]
fn long_backlog_takes_bounded_state_and_is_released_in_small_steps() {
    let fixture = Fixture::new();
    let mut node = create_node(&fixture, &["ledger"], false);
    let mut state_sizes = Vec::new();
    for batches in fixture.create_chain(1, 620, "a").chunks(20) {
        node.receive_certified_batches(batches);
        state_sizes.push(node.replica.durable_state().encode().len());
    }
    assert!(state_sizes[30] < state_sizes[9] * 5 / 4, "{state_sizes:?}");
    for sequence in (20..=620).step_by(30) {
        try_commit(&mut node, "ledger", &[&format!("1:{sequence}")]).unwrap();
        let height = read_released(&mut node)[1];
        assert!((sequence - 620 / 31..=sequence).contains(&height), "{height} at {sequence}");
    }
    assert_eq!(read_released(&mut node)[1], 620);
}

#[test]
fn consumer_holds_from_its_declaration_until_its_removal() {
    let fixture = Fixture::new();
    let (mut node, chain) = (create_node(&fixture, &[], false), fixture.create_chain(1, 2, "a"));
    node.receive_certified_batches(&chain[..1]);
    let undeclared = Err(ConsumerError::Undeclared(parse_name("ledger")));
    assert_eq!(try_commit(&mut node, "ledger", &["1:1"]), undeclared);
    node.replica.declare_consumers([parse_name("ledger")].into());
    node.receive_certified_batches(&chain[1..]);
    assert_eq!(read_released(&mut node), [0, 1, 0, 0]);
    node.replica.declare_consumers([].into());
    assert_eq!(read_released(&mut node), [0, 2, 0, 0]);
}

#[test]
fn g4_abandoned_consumer_holds_again_once_it_has_caught_up() {
    let fixture = Fixture::new();
    let mut node = create_node(&fixture, &["ledger"], false);
    let chain = fixture.create_chain(1, 4, "a");
    node.receive_certified_batches(&chain[..2]);
    node.replica.set_abandoned(CommitId(0), &Holder::Consumer(parse_name("ledger")), true).unwrap();
    try_commit(&mut node, "ledger", &["1:1"]).unwrap();
    node.receive_certified_batches(&chain[2..3]);
    assert_eq!(read_released(&mut node), [0, 3, 0, 0]);
    try_commit(&mut node, "ledger", &["1:2"]).unwrap();
    node.receive_certified_batches(&chain[3..]);
    assert_eq!(read_released(&mut node), [0, 3, 0, 0]);
}

#[test]
fn g4_consumer_whose_abandonment_ended_before_an_upgrade_holds_what_it_lacks() {
    let fixture = Fixture::new();
    let mut node = create_node(&fixture, &["ledger"], false);
    let chain = fixture.create_chain(1, 3, "a");
    node.receive_certified_batches(&chain[..1]);
    node.replica.set_abandoned(CommitId(0), &Holder::Consumer(parse_name("ledger")), true).unwrap();
    node.receive_certified_batches(&chain[1..]);
    try_commit(&mut node, "ledger", &["1:2"]).unwrap();

    // An earlier release logged no confirmation, and wrote neither the marker of a checkpoint, which has
    // 3 bytes, nor an optional field.
    let mut state = DurableState::new(fixture.committee.clone(), node.id);
    let padding = Record::Hold(HoldChange::Archived(None));
    for record in &node.log.records {
        state.apply(if matches!(record, Record::Confirmation(_)) { &padding } else { record });
    }
    let checkpoint = state.encode().split_off(3);
    let decode_prefix = |end| DurableState::decode(&checkpoint[..end], fixture.committee.clone());
    let state = (0..=checkpoint.len()).find_map(|end| decode_prefix(end).ok()).unwrap();
    node.maintenance_request = None;
    node.replica = Replica::new(state, create_key(0), node.settings.clone(), node.nonce);
    node.advance_replica();
    for mut node in node.list_restart_variants() {
        node.run_for(Duration::from_secs(2));
        let expected = Cursor::from_iter(["1:2".parse().unwrap()]);
        assert_eq!(node.maintenance_request.unwrap().lagging_cursor, Some(expected));
    }
}

#[test]
fn g4_full_file_system_defers_commits_and_logs_only_those_that_release_data() {
    let fixture = Fixture::new();
    let mut node = create_node(&fixture, &["ledger"], false);
    node.receive_certified_batches(&fixture.create_chain(1, 1, "a"));
    node.replica.handle_disk_full(true);
    assert_eq!(try_commit(&mut node, "ledger", &["2:5"]), Err(ConsumerError::Deferred));
    assert_eq!(node.replica.durable_state().consumers()[&parse_name("ledger")], Default::default());
    assert_eq!(try_commit(&mut node, "ledger", &["1:1"]), Err(ConsumerError::Deferred));
    assert_eq!(read_released(&mut node), [0, 1, 0, 0]);
}

#[test]
fn g3_released_passes_neither_the_archive_nor_a_consumer() {
    let fixture = Fixture::new();
    let mut node = create_node(&fixture, &["ledger"], true);
    node.receive_certified_batches(&fixture.create_chain(1, 3, "a"));
    try_commit(&mut node, "ledger", &["1:2"]).unwrap();
    node.replica.handle_archived(&[Height(0), Height(1)].into());
    node.advance_replica();
    for mut node in node.list_restart_variants() {
        assert_eq!(read_released(&mut node), [0, 1, 0, 0]);
        assert_eq!(find_blocker(&node), Some(ReleaseBlocker::Archive));
        node.replica.handle_archived(&[Height(0), Height(3)].into());
        assert_eq!(read_released(&mut node), [0, 2, 0, 0]);
    }
}

#[test]
fn nothing_is_released_when_a_consumer_and_an_archive_replace_each_other() {
    let fixture = Fixture::new();
    let archiving = Settings { has_archive: true, ..Settings::default() };
    let consuming = Settings { consumers: [ConsumerName::default()].into(), ..Settings::default() };
    for (old, new, expected) in [
        (&archiving, &consuming, ReleaseBlocker::Consumer(ConsumerName::default())),
        (&consuming, &archiving, ReleaseBlocker::Archive),
    ] {
        let mut node = Node::with_settings(&fixture, 0, old.clone());
        node.receive_certified_batches(&fixture.create_chain(1, 3, "a"));
        node.settings = new.clone();
        let [_, restarted @ ..] = node.list_restart_variants();
        for mut node in restarted {
            assert_eq!(read_released(&mut node), [0, 0, 0, 0]);
            assert_eq!(find_blocker(&node).as_ref(), Some(&expected));
        }
    }
}

#[test]
fn g4_repeated_commit_ends_the_abandonment_of_a_current_consumer() {
    let fixture = Fixture::new();
    let (mut node, chain) =
        (create_node(&fixture, &["ledger"], false), fixture.create_chain(1, 2, "a"));
    node.receive_certified_batches(&chain[..1]);
    try_commit(&mut node, "ledger", &["1:1"]).unwrap();
    node.replica.set_abandoned(CommitId(0), &Holder::Consumer(parse_name("ledger")), true).unwrap();
    try_commit(&mut node, "ledger", &["1:1"]).unwrap();
    node.receive_certified_batches(&chain[1..]);
    assert_eq!(read_released(&mut node), [0, 1, 0, 0]);
}

#[test]
fn g4_node_is_not_full_between_the_last_release_and_the_next_maintenance_step() {
    let fixture = Fixture::new();
    let mut node = create_node(&fixture, &["ledger"], false);
    node.receive_certified_batches(&fixture.create_chain(1, 1, "a"));
    for peer in 1..4 {
        node.replica.set_abandoned(CommitId(0), &Holder::Node(NodeId(peer)), true).unwrap();
    }
    let disk = DiskUsage { capacity_bytes: 1 << 30, ..DiskUsage::default() };
    let awaited = Some([Height(0), Height(1)].into());
    node.replica
        .handle_maintenance(node.now, MaintenanceReport { disk, awaited, ..Default::default() });
    let holders = vec![Holder::Consumer(parse_name("ledger"))];
    assert_eq!(node.replica.status_view().find_outage(), Some(RefusalReason::DiskFull { holders }));
    let cursor = Cursor::from_iter(["1:1".parse().unwrap()]);
    node.replica.commit_cursor(CommitId(1), parse_name("ledger"), cursor).unwrap();
    assert_eq!(node.replica.status_view().find_outage(), None);
}

/// The operator may have replaced the archive while the node was stopped.
#[test]
fn g3_archived_heights_of_an_earlier_start_allow_no_deletion() {
    let fixture = Fixture::new();
    let mut node = create_node(&fixture, &[], true);
    node.receive_certified_batches(&fixture.create_chain(1, 2, "a"));
    let report_archived_height = |node: &mut Node, height| {
        let archive =
            ArchiveStatus { heights: [0, height, 0, 0].map(Height).into(), ..Default::default() };
        let report =
            MaintenanceReport { archive: Some(archive), has_more_work: true, ..Default::default() };
        node.replica.handle_maintenance(node.now, report);
        node.advance_replica();
        node.maintenance_request.take().unwrap().archived.unwrap()[NodeId(1)]
    };
    assert_eq!(report_archived_height(&mut node, 2), Height(2));
    node.restart_replica(Restart::Replay);
    assert_eq!(report_archived_height(&mut node, 1), Height(1));
}
