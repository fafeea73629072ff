//! B9: a store shows only the deliveries that a later record confirms.

use rivenhall_protocol::{Comparison, Cursor, Record};
use rivenhall_storage::StoreReader;

use crate::fixture::{
    HISTORY, HistoryStore, NODE, SMALL_OPTIONS, format_node, list_confirmed_ids,
    list_delivered_ids, read_from_cursor,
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
