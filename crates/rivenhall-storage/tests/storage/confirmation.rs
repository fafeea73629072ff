//! B9: a store shows only the deliveries that a later record confirms.

use std::sync::Arc;
use std::time::Duration;

use rivenhall_protocol::{Comparison, Cursor, LogIndex, MaintenanceRequest, Record};
use rivenhall_storage::{ArchiveOptions, Archiver, Maintainer, MemoryArchive, StoreReader};

use crate::fixture::{
    HISTORY, HistoryStore, NODE, SMALL_OPTIONS, create_id, format_node, list_confirmed_ids,
    list_delivered_ids, list_shown_ids, read_from_cursor, read_visible_ids,
};

/// Returns how many delivered messages `reader` hides.
fn assert_confirmed_prefix(store: &HistoryStore, reader: &StoreReader) -> usize {
    let confirmed = list_confirmed_ids(store.list_records());
    let (shown, hidden): (Vec<_>, Vec<_>) =
        list_delivered_ids(store.list_records()).into_iter().partition(|&id| confirmed.covers(id));
    assert_eq!(reader.get_delivered_cursor(), confirmed);
    assert_eq!(read_from_cursor(reader, Cursor::default()), shown);
    for &id in &hidden {
        assert!(reader.get_certificate(id).unwrap().is_none(), "{id}");
        assert!(reader.subscribe(Cursor::from_iter([id])).unwrap().is_none(), "{id}");
    }
    let own_batches = HISTORY.iter().flatten().filter_map(|(_, record)| match record {
        Record::Batch(batch) if batch.header().sender == NODE => Some(batch),
        _ => None,
    });
    let fingerprints = own_batches.flat_map(|batch| batch.fingerprints()).copied().collect();
    let producer = "producer-0".parse().unwrap();
    let comparison = Comparison { producer, first_number: 1, fingerprints, next_number: 1 };
    assert_eq!(reader.find_receipts(&comparison).unwrap().len() as u64, confirmed.get(NODE).0);
    hidden.len()
}

#[test]
fn b9_no_read_shows_an_unconfirmed_delivery_also_after_a_restart() {
    let file_system = format_node(NODE);
    let mut store = HistoryStore::open(file_system.clone(), SMALL_OPTIONS).unwrap();
    let mut hidden_count = 0;
    for group_index in 0..HISTORY.len() {
        store.commit_groups(1).unwrap();
        hidden_count += assert_confirmed_prefix(&store, &store.reader);
        if group_index % 2 == 0 {
            store.write_checkpoint().unwrap();
        }
        let restarted = HistoryStore::open(file_system.copy_disk(), SMALL_OPTIONS).unwrap();
        assert_confirmed_prefix(&store, &restarted.reader);
    }
    assert!(hidden_count > 0);
    assert_eq!(assert_confirmed_prefix(&store, &store.reader), 0, "HISTORY ends unconfirmed");
}

/// After a disk loss, a replay would wait at an unconfirmed batch that no other node may have.
#[test]
fn g3_archive_holds_only_confirmed_deliveries() {
    let mut store = HistoryStore::open(format_node(NODE), SMALL_OPTIONS).unwrap();
    let options = ArchiveOptions { flush_interval: Duration::ZERO, ..ArchiveOptions::default() };
    let archive = Arc::new(MemoryArchive::default());
    let mut archiver = Archiver::new(&store.reader, archive, Default::default(), options).unwrap();
    let mut maintainer = Maintainer::new(&store.reader).unwrap();
    let mut hidden_count = 0;
    for group_index in 0..HISTORY.len() {
        store.commit_groups(1).unwrap();
        // Later groups give a chunk both kinds of deliveries.
        if group_index > HISTORY.len() / 2 && group_index % 5 != 0 {
            continue;
        }
        assert!(
            (0..100).any(|_| !archiver.run_step(Duration::ZERO).unwrap()),
            "an upload stays due"
        );
        let report = maintainer.run_step(&MaintenanceRequest::default(), 1).unwrap();
        let archived = report.archive.unwrap().heights;
        let confirmed = store.reader.get_delivered_cursor();
        for (_, record) in store.list_records() {
            if let Record::Delivery(delivery) = record
                && delivery.message_count > 0
                && !confirmed.covers(create_id(delivery.chain.0, delivery.first_sequence.0))
            {
                assert!(archived[delivery.chain] < delivery.height, "{delivery:?}");
                hidden_count += 1;
            }
        }
    }
    assert!(hidden_count > 0);
}

#[test]
fn b10_early_delivery_has_no_certificate_and_is_shown_also_after_a_restart() {
    let file_system = format_node(NODE);
    let mut store = HistoryStore::open(file_system.clone(), SMALL_OPTIONS).unwrap();
    while assert_confirmed_prefix(&store, &store.reader) == 0 {
        store.commit_groups(1).unwrap();
    }
    let ids = list_delivered_ids(store.list_records());
    let index = LogIndex(store.state.last_index().0 + 1);
    store.writer.commit(vec![(index, Record::Showing(ids.clone()))]).unwrap();
    let restarted = HistoryStore::open(file_system.copy_disk(), SMALL_OPTIONS).unwrap();
    for reader in [&store.reader, &restarted.reader] {
        assert_eq!(read_from_cursor(reader, Cursor::default()), ids);
        assert_eq!(reader.get_confirmed_cursor(), list_confirmed_ids(store.list_records()));
        assert!(reader.get_certificate(*ids.last().unwrap()).unwrap().is_none());
    }
}

#[test]
fn b11_only_a_live_reader_sees_unsynced_deliveries_and_each_once() {
    for lead_count in [1, 3, HISTORY.len()] {
        let mut store = HistoryStore::open(format_node(NODE), SMALL_OPTIONS).unwrap();
        // A log without a confirmation is that of an earlier release.
        store.commit_groups(1).unwrap();
        let live = store.reader.to_live();
        let mut subscription = live.subscribe(Cursor::default()).unwrap().unwrap();
        let (mut ids, mut unsynced_count) = (Vec::new(), 0);
        for group_index in 1..HISTORY.len() + lead_count {
            live.show_unsynced(HISTORY.get(group_index).cloned().unwrap_or_default());
            ids.extend(read_visible_ids(&mut subscription).unwrap());
            let records = || HISTORY.iter().take(group_index + 1).flatten();
            let expected = list_shown_ids(records());
            assert_eq!(read_from_cursor(&live, Cursor::default()), expected);
            assert_eq!(ids.len(), expected.len());
            assert_eq!(live.get_delivered_cursor(), Cursor::from_iter(ids.iter().copied()));
            assert_eq!(read_from_cursor(&live, live.get_delivered_cursor()), []);
            assert_confirmed_prefix(&store, &store.reader);
            unsynced_count +=
                store.reader.get_delivered_cursor().count_uncovered(&live.get_delivered_cursor());
            store.commit_groups((group_index >= lead_count).into()).unwrap();
        }
        assert!(unsynced_count > 0);
        store.assert_complete();
    }
}
