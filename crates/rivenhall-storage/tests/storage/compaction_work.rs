//! How much work compaction does at once, and when a blocked one counts as a full disk.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use rivenhall_protocol::{
    Committee, DurableState, Height, Limits, LogIndex, MaintenanceReport, MaintenanceRequest,
    Member, NodeId, Outgoing, PeerMessage, RangeId, RangeRequest, RangeResponse,
};
use rivenhall_storage::{
    FileSystem, Maintainer, MemoryFileSystem, StoreOptions, StoreReader, open_store,
};

use crate::cluster::{Cluster, create_key};
use crate::fixture::{
    HistoryStore, NODE, SMALL_OPTIONS, format_node, read_file, remove_saved_releases,
};

const SEGMENT_BYTES: u64 = 256 << 10;
const RANGE_BYTES: u64 = 32 << 10;
const OPTIONS: StoreOptions = StoreOptions {
    segment_bytes: SEGMENT_BYTES,
    checkpoint_interval_bytes: 1 << 20,
    index_cache_bytes: 1 << 20,
    ..SMALL_OPTIONS
};

/// Seven nodes, so a shard is half of its range.
fn create_committee(limits: Limits) -> Arc<Committee> {
    let create_member = |node| Member {
        firm: format!("firm-{}", node / 2),
        public_key: create_key(NodeId(node)).public_key(),
    };
    Arc::new(Committee::new((0..7).map(create_member).collect(), limits).unwrap())
}

/// The disk of `NODE` after 6 MiB of 2 KiB messages, from a firm whose fingerprints are retained.
static DISK: LazyLock<(Arc<Committee>, MemoryFileSystem)> = LazyLock::new(|| {
    let limits =
        Limits { range_bytes: RANGE_BYTES as usize, window_batches: 8, ..Limits::default() };
    let committee = create_committee(limits);
    let mut cluster = Cluster::with_committee(committee.clone(), |_| OPTIONS);
    cluster.run_until_ready();
    for round in 0..192 {
        cluster
            .publish(NodeId(2), &format!("~1-{round}"), 1..=16, |number| vec![number as u8; 2048]);
        cluster.run_until_delivered();
    }
    cluster.run_idle_steps();
    remove_saved_releases(&cluster.nodes[NODE.index()].file_system);
    (committee, cluster.nodes[NODE.index()].file_system.clone())
});

/// A store in which everything is released and nothing is stable.
struct CompactingStore {
    file_system: MemoryFileSystem,
    state: DurableState,
    reader: StoreReader,
    maintainer: Maintainer,
    request: MaintenanceRequest,
}

impl CompactingStore {
    /// Disk pressure starts where the files fill about 62% of the budget.
    fn open(used_percent: u64, extra_compaction_threads: usize) -> Self {
        let file_system = DISK.1.copy_disk();
        let disk_budget_bytes = file_system.get_used_bytes() * 100 / used_percent;
        let options = StoreOptions { disk_budget_bytes, extra_compaction_threads, ..OPTIONS };
        let (state, _, reader) =
            open_store(Arc::new(file_system.clone()), DISK.0.clone(), NODE, options).unwrap();
        let mut request = MaintenanceRequest {
            last_index: state.last_index(),
            quorum_delivered: state.released_heights().clone(),
            pinned: state.list_pinned_indexes().collect(),
            ..Default::default()
        };
        // This fills a spare and runs the scrub, which is not due again until time passes.
        let mut maintainer = Maintainer::new(&reader).unwrap();
        while maintainer.run_step(&request, 0).unwrap().has_more_work {}
        request.released = state.released_heights().clone();
        Self { file_system, state, reader, maintainer, request }
    }

    /// Also returns the number of bytes that the step has read.
    fn run_step(&mut self) -> (MaintenanceReport, u64) {
        let old_read_bytes = self.file_system.get_read_bytes();
        let report = self.maintainer.run_step(&self.request, 0).unwrap();
        self.request.checkpoint = report.is_checkpoint_due.then(|| self.state.clone());
        (report, self.file_system.get_read_bytes() - old_read_bytes)
    }

    fn is_stalled_at(&mut self, now_ms: u64) -> bool {
        self.request.now = Duration::from_millis(now_ms);
        self.run_step().0.awaited.is_some()
    }
}

#[test]
fn small_deficit_compacts_part_of_a_segment_per_step_and_reads_each_body_once() {
    let (mut store, mut total_bytes) = (CompactingStore::open(63, 0), 0);
    loop {
        let (report, read_bytes) = store.run_step();
        total_bytes += read_bytes;
        assert!((RANGE_BYTES..SEGMENT_BYTES / 2).contains(&read_bytes), "{read_bytes}: {report:?}");
        if report.retired_index > LogIndex(0) {
            break;
        }
        assert!(!report.has_more_work && report.awaited.is_none(), "{report:?}");
        // Other work may cause a step at any time.
        assert_eq!(store.run_step().1, 0);
        store.request.now += Duration::from_millis(50);
    }
    assert!(total_bytes < 3 * SEGMENT_BYTES / 2, "{total_bytes}");
}

/// A range would take 18 reads if its certificate were assembled alone.
#[test]
fn certificates_of_neighboring_ranges_share_their_reads() {
    let mut store = CompactingStore::open(75, 0);
    let old_read_count = store.file_system.get_read_count();
    while store.run_step().0.disk.is_maintenance_urgent() {}
    let read_count = store.file_system.get_read_count() - old_read_count;
    let range_count =
        store.reader.get_floor_cursor().entries().map(|id| id.sequence.0).sum::<u64>() / 16;
    assert!(range_count > 20 && read_count < 15 * range_count, "{read_count} for {range_count}");
}

#[test]
fn large_deficit_compacts_a_whole_segment_in_one_step() {
    let (report, _) = CompactingStore::open(75, 0).run_step();
    assert!(report.has_more_work && report.retired_index > LogIndex(0), "{report:?}");
}

#[test]
fn extra_threads_compute_the_same_shards() {
    let [expected, actual] = [0, 2].map(|extra_count| {
        let mut store = CompactingStore::open(75, extra_count);
        while store.run_step().0.disk.is_maintenance_urgent() {}
        let load_shard = |number| {
            let request =
                RangeRequest { id: RangeId { chain: NodeId(2), number }, is_shard_only: true };
            store.reader.load_outgoing(Outgoing::Range(request)).unwrap()[0].to_frame()
        };
        Vec::from_iter((0..24).map(load_shard))
    });
    assert!(expected.iter().all(|frame| frame.len() as u64 > RANGE_BYTES / 2));
    assert!(actual == expected);
}

#[test]
fn g2_shard_has_a_path_unless_its_whole_range_is_correctable() {
    let mut store = CompactingStore::open(75, 0);
    store.request.correctable = [Height(0), Height(0), Height(12)].into();
    while store.run_step().0.disk.is_maintenance_urgent() {}
    let has_path = |number| {
        let request =
            RangeRequest { id: RangeId { chain: NodeId(2), number }, is_shard_only: false };
        let frame = store.reader.load_outgoing(Outgoing::Range(request)).unwrap()[0].to_frame();
        let Ok(PeerMessage::RangeResponse(RangeResponse::Shard(shard, Some(proof)))) =
            PeerMessage::decode(frame, &DISK.0)
        else {
            panic!("range {number} is not compacted");
        };
        assert_eq!(shard.path.is_empty(), proof.certificate.headers[0].height <= Height(12));
        !shard.path.is_empty()
    };
    assert!((1..20).contains(&(0..20).filter(|&number| has_path(number)).count()));
}

#[test]
fn large_file_is_synced_after_each_mebibyte() {
    let count_syncs = |size_bytes| {
        let file_system = format_node(NODE);
        let mut store = HistoryStore::open(file_system.clone(), OPTIONS).unwrap();
        store.maintainer.write_checkpoint(LogIndex(0), &vec![0; size_bytes]).unwrap();
        file_system.get_sync_count()
    };
    // A checkpoint has two copies.
    assert_eq!(count_syncs(9 << 19) - count_syncs(1), 2 * 4);
}

/// A node that catches up fills its disk faster than its consumer commits.
#[test]
fn holder_stalls_maintenance_only_after_two_seconds_without_progress() {
    let mut store = CompactingStore::open(75, 0);
    let delivered = std::mem::take(&mut store.request.released);
    for (round, now_ms) in [(1, 1900), (2, 3800)] {
        assert!(!store.is_stalled_at(now_ms));
        store.request.released = delivered.values().map(|it| it.min(Height(10 * round))).collect();
        while store.run_step().0.has_more_work {}
    }
    assert!(!store.is_stalled_at(5700));
    assert!(store.is_stalled_at(5800));
}

/// Six nodes publish one message of `payload_sizes` per round while the seventh is absent. They end just
/// after a range of each chain with 12,000 bytes, and 12 messages into one of each with 6,100.
fn run_with_open_ranges(payload_sizes: [u64; 6], disk_budget_bytes: u64) -> Cluster {
    const ROUND_COUNT: u64 = 13 * 11 + 1;
    let limits = Limits {
        max_payload_bytes: 12 << 10,
        max_batch_bytes: 48 << 10,
        range_bytes: 128 << 10,
        ..Limits::default()
    };
    let options = StoreOptions { disk_budget_bytes, segment_bytes: 48 << 10, ..OPTIONS };
    let mut cluster = Cluster::with_committee(create_committee(limits), |_| options);
    cluster.run_until_ready();
    cluster.isolate_node(NodeId(6));
    for number in 1..=ROUND_COUNT {
        for (node, size_bytes) in (0..).zip(payload_sizes) {
            let create_payload = |_| vec![1; size_bytes as usize];
            cluster.publish(NodeId(node), &format!("p{node}"), number..=number, create_payload);
        }
        cluster.run_until_delivered();
    }
    cluster.run_idle_steps();
    cluster
}

fn sum_carry_bytes(cluster: &Cluster) -> u64 {
    let file_system = &cluster.nodes[0].file_system;
    let names = file_system.list_files().unwrap().into_iter().filter(|it| it.ends_with(".carry"));
    names.map(|name| read_file(file_system, &name).len() as u64).sum()
}

/// A nearly full node retires segments whose ranges are still open, and carries them almost whole.
/// When the fast chains' ranges close, all of those carry files become sparse at once.
#[test]
fn nearly_full_node_rewrites_every_sparse_carry_file() {
    const PAYLOAD_BYTES: [u64; 6] = [6100, 6100, 6100, 12_000, 12_000, 12_000];
    let carry_bytes = sum_carry_bytes(&run_with_open_ranges(PAYLOAD_BYTES, 6 << 20));
    let open_bytes = 3 * (12 * PAYLOAD_BYTES[0] + PAYLOAD_BYTES[3]);
    assert!((1..2 * open_bytes).contains(&carry_bytes), "{carry_bytes} for {open_bytes}");
}

/// Only one of the six chains closes its range, so less than half of each carry file is unreferenced.
#[test]
fn g6_garbage_in_carry_files_counts_as_remaining_space_and_is_freed_on_a_full_disk() {
    let mut cluster = run_with_open_ranges([6100, 6100, 6100, 6100, 6100, 12_000], 5000 << 10);
    let initial_bytes = sum_carry_bytes(&cluster);
    let status = cluster.nodes[0].replica.status_view().get_status().retention;
    let publishable_bytes = status.disk.free_bytes - status.disk.capacity_bytes / 32 * 5;
    let reclaimable_bytes = status.remaining_bytes - publishable_bytes;
    assert!(reclaimable_bytes > initial_bytes / 5, "{reclaimable_bytes} of {initial_bytes}");

    cluster.nodes[0].options.disk_budget_bytes = 4550 << 10;
    cluster.reopen_node(NodeId(0), None);
    cluster.run_idle_steps();
    let freed_bytes = initial_bytes.saturating_sub(sum_carry_bytes(&cluster));
    assert!(freed_bytes > initial_bytes / 5, "freed {freed_bytes} of {initial_bytes}");
}
