//! M1: after a disk loss, the archive may be from a later epoch than the node's committee.

use std::sync::Arc;
use std::time::Duration;

use rivenhall_protocol::{AddedNode, Change, Committee, NodeId};
use rivenhall_storage::{ArchiveContext, Archiver, MemoryArchive, StorageError, open_store};

use super::OPTIONS;
use super::faults::read_objects;
use crate::cluster::{
    ARCHIVE_OPTIONS, COMMITTEE, Cluster, create_archive_context, create_key, create_payload,
    format_file_system,
};
use crate::fixture::NODE;

const JOINER: NodeId = NodeId(4);

fn create_committee_with_joiner() -> Arc<Committee> {
    let joiner = AddedNode {
        id: JOINER,
        firm: "broker".into(),
        public_key: create_key(JOINER).public_key(),
        region: String::new(),
        peer_address: String::new(),
    };
    let change =
        Change { learners: vec![joiner], promoted_nodes: [JOINER].into(), ..Change::default() };
    Arc::new(COMMITTEE.preview_change(&change))
}

#[test]
fn index_with_the_chain_of_a_later_epoch_is_not_lost() {
    let committee = create_committee_with_joiner();
    let mut cluster = Cluster::with_committee(committee.clone(), |_| OPTIONS);
    let archive = MemoryArchive::default();
    cluster.reopen_node(NODE, Some(&archive));
    cluster.run_until_ready();
    for (node, producer) in [(NODE, "orders"), (JOINER, "~4:1-orders")] {
        cluster.publish(node, producer, 1..=1, create_payload);
        cluster.run_until_delivered();
        cluster.run_until_archived();
    }
    let objects = read_objects(&archive, "");

    let run_step_on_empty_disk = |committee: &Arc<Committee>, is_adopting| {
        let file_system = Arc::new(format_file_system(committee, NODE));
        let (_, _, reader) = open_store(file_system, committee.clone(), NODE, OPTIONS).unwrap();
        let context = ArchiveContext { is_adopting, ..create_archive_context(NODE) };
        let mut archiver =
            Archiver::new(&reader, Arc::new(archive.clone()), context, ARCHIVE_OPTIONS).unwrap();
        archiver.run_step(Duration::ZERO)
    };
    for is_adopting in [true, false] {
        let result = run_step_on_empty_disk(&COMMITTEE, is_adopting);
        assert!(
            matches!(result, Err(StorageError::ArchiveOfLaterEpoch { epoch: 0, .. })),
            "is_adopting = {is_adopting}: {result:?}"
        );
        assert_eq!(read_objects(&archive, ""), objects);
    }
    run_step_on_empty_disk(&committee, false).unwrap();
}
