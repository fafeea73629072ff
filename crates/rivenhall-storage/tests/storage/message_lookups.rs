//! Finding a message by its ID or number, and a cursor by its time, against a model of the deliveries.

use std::time::Duration;

use rivenhall_protocol::{Cursor, MessageId, NodeId, Record, Requirement};
use rivenhall_storage::{StorageError, StoreOptions, StoreReader};

use crate::archive::create_cluster;
use crate::cluster::{COMMITTEE, Cluster, create_payload};
use crate::fixture::{
    NODE, SMALL_OPTIONS, create_id, list_files, read_file, read_from_cursor, write_file,
};

/// Its segments have enough records and runs to get tables of several pages.
const TABLE_OPTIONS: StoreOptions =
    StoreOptions { segment_bytes: 128 << 10, checkpoint_interval_bytes: 1 << 20, ..SMALL_OPTIONS };

struct ExpectedMessage {
    id: MessageId,
    name: Requirement,
    delivered_unix_ms: u64,
}

fn create_name(node: NodeId, producer: &str, number: u64) -> Requirement {
    format!("{}/{producer}/{number}", COMMITTEE.firm_name(node)).parse().unwrap()
}

/// Each round has two messages of `busy` in each firm, and one of each of `single_count` new producers.
/// The wall clock of `NODE` follows `get_unix_ms`, and that of its peers is far behind.
fn publish_messages(
    cluster: &mut Cluster,
    (round_count, single_count): (u64, u64),
    get_unix_ms: fn(u64) -> u64,
) -> Vec<ExpectedMessage> {
    cluster.run_until_ready();
    let mut names = std::collections::BTreeMap::new();
    for round in 0..round_count {
        for (node, replica) in cluster.nodes.iter_mut().map(|it| &mut it.replica).enumerate() {
            replica.handle_wall_clock(cluster.now, if node == 0 { get_unix_ms(round) } else { 1 });
        }
        for node in COMMITTEE.node_ids().filter(|&node| COMMITTEE.get_firm_of(node)[0] == node) {
            cluster
                .publish(node, "busy", 2 * round + 1..=2 * round + 2, |it| it.to_string().into());
            for producer in (0..single_count).map(|index| format!("single-{round}-{index}")) {
                cluster.publish(node, &producer, 1..=1, |it| it.to_string().into());
            }
        }
        cluster.run_until_delivered();
    }
    let mut expected = Vec::new();
    for (_, record) in cluster.nodes[0].groups.iter().flatten() {
        if let Record::Batch(batch) = record {
            let header = batch.header();
            for (message, sequence) in batch.messages().zip(header.first_sequence.0..) {
                let name = create_name(header.sender, message.producer, message.producer_sequence);
                names.insert(create_id(header.sender.0, sequence), name);
            }
        } else if let Record::Delivery(delivery) = record {
            for sequence in (delivery.first_sequence.0..).take(delivery.message_count as usize) {
                let (id, delivered_unix_ms) =
                    (create_id(delivery.chain.0, sequence), delivery.delivered_unix_ms);
                expected.push(ExpectedMessage { id, name: names[&id].clone(), delivered_unix_ms });
            }
        }
    }
    expected
}

fn find_id(reader: &StoreReader, name: &Requirement) -> Option<MessageId> {
    reader
        .find_logged_id(name)
        .unwrap()
        .or_else(|| reader.find_archived_id(name, || false).unwrap())
}

fn assert_lookups(reader: &StoreReader, expected: &[ExpectedMessage], step: usize) {
    let (reader, mut cursor) = (&reader.to_lookup(), Cursor::default());
    for (index, ExpectedMessage { id, name, .. }) in expected.iter().enumerate() {
        cursor.advance(*id);
        if index % step != 0 {
            continue;
        }
        assert_eq!(find_id(reader, name), Some(*id), "{name}");
        let found = reader.get_message(*id).unwrap().unwrap();
        let message = found.batch.messages().nth(found.message_index).unwrap();
        assert_eq!(create_name(id.sender, message.producer, message.producer_sequence), *name);
        assert_eq!(found.cursor, cursor, "{id}");
        assert_eq!(reader.get_certificate(*id).unwrap().unwrap().producer, message.producer);
    }
    for node in COMMITTEE.node_ids() {
        for (producer, number) in
            [("busy", 1 << 20), ("busy", (1 << 32) + 1), ("single-0-0", 2), ("x", 1)]
        {
            assert_eq!(find_id(reader, &create_name(node, producer, number)), None);
        }
        assert!(reader.get_message(create_id(node.0, 1 << 20)).unwrap().is_none());
    }
}

/// The cursor at each time ends just before the first message that was delivered at or after it.
fn assert_times(reader: &StoreReader, expected: &[ExpectedMessage]) {
    let times = expected.iter().flat_map(|it| [it.delivered_unix_ms, it.delivered_unix_ms + 1]);
    let all_ids = Cursor::from_iter(expected.iter().map(|it| it.id));
    for unix_ms in std::collections::BTreeSet::from_iter(times) {
        let earlier = expected.iter().take_while(|it| it.delivered_unix_ms < unix_ms);
        let cursor = reader.find_cursor_at(unix_ms).unwrap().intersect(&all_ids);
        assert_eq!(cursor, earlier.map(|it| it.id).collect(), "at {unix_ms}");
    }
}

#[test]
fn every_message_of_the_log_is_found_with_intact_damaged_or_missing_tables() {
    let mut cluster = Cluster::new(TABLE_OPTIONS);
    let expected = publish_messages(&mut cluster, (40, 40), |round| 1000 + round);
    cluster.run_idle_steps();
    let file_system = cluster.nodes[0].file_system.clone();
    let find_tables = |content: &[u8]| content.windows(8).position(|it| it == b"RVNHTBLS");
    let files = list_files(&file_system, ".index").into_iter();
    let files = Vec::from_iter(files.map(|name| (read_file(&file_system, &name), name)));
    assert!(files.iter().filter(|(content, _)| find_tables(content).is_some()).count() >= 3);
    assert_lookups(&cluster.reopen_reader(NODE), &expected, 7);
    assert_times(&cluster.reopen_reader(NODE), &expected);

    let edits: [fn(&mut Vec<u8>, usize); 2] = [
        |content, offset| {
            content[offset..].iter_mut().skip(500).step_by(3000).for_each(|it| *it ^= 1)
        },
        |content, offset| content.truncate(offset),
    ];
    for edit in edits {
        for (content, name) in &files {
            let mut edited = content.clone();
            find_tables(content).into_iter().for_each(|offset| edit(&mut edited, offset));
            write_file(&file_system, name, &edited);
        }
        assert_lookups(&cluster.reopen_reader(NODE), &expected, 97);
    }
}

#[test]
fn lookup_reads_the_tables_and_no_whole_index() {
    let mut cluster = Cluster::new(TABLE_OPTIONS);
    let expected = publish_messages(&mut cluster, (20, 40), |round| 1000 + round);
    cluster.run_idle_steps();
    let file_system = cluster.nodes[0].file_system.clone();
    let name = &list_files(&file_system, ".index")[0];
    let mut content = read_file(&file_system, name);
    let offset = content.windows(8).position(|it| it == b"RVNHTBLS").unwrap();
    content[offset - 1] ^= 1;
    let reader = cluster.reopen_reader(NODE);
    write_file(&file_system, name, &content);
    assert_lookups(&reader, &expected, 31);
    // Loading the index would have rebuilt the file.
    assert!(read_file(&file_system, name) == content);
}

#[test]
fn deleted_messages_of_every_firm_are_found_in_the_archive() {
    let (mut cluster, archive) = create_cluster();
    let expected = publish_messages(&mut cluster, (12, 3), |round| 1000 + round);
    let published = cluster.published.clone();
    for number in 1..=40 {
        cluster.nodes[0].replica.handle_wall_clock(cluster.now, 5000);
        cluster.publish(NODE, "filler", number..=number, create_payload);
        cluster.run_until_delivered();
    }
    cluster.run_until(|it| it.reader().get_floor_cursor().includes(&published));
    cluster.reopen_node(NODE, Some(&archive));
    assert_lookups(cluster.reader(), &expected, 1);
    assert_times(cluster.reader(), &expected);
    let result = cluster.reader().find_archived_id(&expected[0].name, || true);
    assert!(matches!(result, Err(StorageError::Cancelled)));
}

#[test]
fn clock_that_steps_back_hides_no_later_delivery() {
    let mut cluster = Cluster::new(SMALL_OPTIONS);
    let expected = publish_messages(&mut cluster, (12, 1), |round| 1000 + round % 5 * 10 + round);
    assert_times(&cluster.reopen_reader(NODE), &expected);
}

#[test]
fn delivery_without_a_time_is_passed_only_with_a_later_one() {
    let mut cluster = Cluster::new(SMALL_OPTIONS);
    let expected = publish_messages(&mut cluster, (6, 1), |round| round.saturating_sub(2) * 1000);
    let reader = cluster.reopen_reader(NODE);
    assert_eq!(reader.find_cursor_at(1000).unwrap(), Cursor::default());
    let later = expected.iter().filter(|it| it.delivered_unix_ms > 1000).map(|it| it.id);
    assert_eq!(
        read_from_cursor(&reader, reader.find_cursor_at(1001).unwrap()),
        Vec::from_iter(later)
    );
}

#[test]
fn time_after_the_deleted_messages_has_a_readable_cursor() {
    let mut cluster =
        Cluster::new(StoreOptions { replay_retention: Duration::ZERO, ..SMALL_OPTIONS });
    let expected = publish_messages(&mut cluster, (12, 1), |round| 1000 + round);
    cluster.run_until(|it| it.reader().get_floor_cursor().covers(expected[0].id));
    cluster.run_idle_steps();
    let reader = cluster.reopen_reader(NODE);
    assert!(!reader.find_cursor_at(1000).unwrap().includes(&reader.get_earliest_cursor()));
    assert_eq!(reader.find_cursor_at(2000).unwrap(), cluster.published);
}
