//! G2 and R5: range boundaries, rebuilding from shards beside liars, and bulk catch-up.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

use crate::harness::*;

/// A range has four batches.
fn create_fixture(node_count: u16) -> Fixture {
    Fixture::with_limits(node_count, 1, Limits { window_batches: 4, ..Limits::default() })
}

fn create_range(fixture: &Fixture, batches: &[Batch]) -> Range {
    let signers = (1..).take(fixture.committee.quorum());
    Range::assemble(batches, fixture.sign_certificate(&batches[batches.len() - 1..], signers))
}

fn edit_bytes(bytes: &Bytes, edit: impl FnOnce(&mut Vec<u8>)) -> Bytes {
    let mut bytes = bytes.to_vec();
    edit(&mut bytes);
    bytes.into()
}

fn decode_frame(fixture: &Fixture, encoded: Encoded) -> Result<PeerMessage, PeerFault> {
    assert!(encoded.size_bytes() <= fixture.committee.max_frame_bytes());
    PeerMessage::decode(encoded.to_frame(), &fixture.committee)
}

fn count_decodings(node: &Node) -> usize {
    let counters = node.replica.status_view().counters();
    (counters.get(Counter::RangeRebuilt) + counters.get(Counter::RebuildFailed)) as usize
}

#[test]
fn g2_range_closes_at_range_bytes_or_window_batches() {
    let limits = Limits { window_batches: 3, range_bytes: 1000, ..Limits::default() };
    let fixture = Fixture::with_limits(4, 1, limits);
    for (payload_bytes, expected) in [(1, [0, 0, 0, 1]), (500, [0, 0, 1, 1]), (5000, [0, 1, 2, 3])]
    {
        let chain = fixture.create_chain(1, 4, &"x".repeat(payload_bytes));
        assert_eq!(Vec::from_iter(chain.iter().map(|it| it.header.range.number)), expected);
    }
}

#[test]
fn b3_batch_with_a_wrong_range_position_is_not_acked() {
    let fixture = Fixture::new();
    let first = fixture.draft_first(1).sign();
    let edits: [fn(&mut RangePosition); 4] = [
        |range| range.number += 1,
        |range| range.batch_index = 0,
        |range| range.offset_bytes += 1,
        |range| range.is_last = true,
    ];
    for edit_position in edits {
        let mut fields = HeaderFields::clone(&fixture.draft_child(&first).sign().header);
        edit_position(&mut fields.range);
        let header = SignedHeader::new(fields, &fixture.committee, &create_key(1));
        let mut node = Node::new(&fixture, 0);
        node.receive_batches([&first]);
        if let Ok(message) = (Batch { header, body: Bytes::new() }).decode_frame(&fixture) {
            node.receive_frame(1, &message);
        }
        assert_eq!(node.get_acked_tip(1), first.header.tip());
    }
}

#[test]
fn g2_range_with_any_changed_byte_is_rejected() {
    let fixture = create_fixture(4);
    let range = create_range(&fixture, &fixture.create_chain(1, 4, "a"));
    let frame = encode_range(&range).to_frame();
    PeerMessage::decode(frame.clone(), &fixture.committee).unwrap();
    for index in 1..frame.len() {
        for changed in [edit_bytes(&frame, |bytes| bytes[index] ^= 1), frame.slice(..index)] {
            assert!(PeerMessage::decode(changed, &fixture.committee).is_err(), "byte {index}");
        }
    }
}

#[test]
fn r4_batches_share_the_buffer_of_their_range_unless_it_is_padded() {
    let fixture = create_fixture(4);
    for (padding_bytes, is_shared) in [(0, true), (100_000, false)] {
        let mut range = create_range(&fixture, &fixture.create_chain(1, 4, &"a".repeat(30_000)));
        range.encoding = edit_bytes(&range.encoding, |bytes| bytes.extend(vec![0; padding_bytes]));
        let frame = encode_range(&range).to_frame();
        let _message = PeerMessage::decode(frame.clone(), &fixture.committee).unwrap();
        assert_eq!(frame.is_unique(), !is_shared);
    }
}

#[test]
fn g2_shards_depend_on_neither_signatures_nor_the_quorum() {
    let fixture = create_fixture(10);
    let mut chain = fixture.create_chain(1, 4, "a");
    let range = create_range(&fixture, &chain);
    chain[2].header.signature.0.reverse();
    let other = Range::assemble(&chain, fixture.sign_certificate(&chain[3..], 3..10));
    for holder in fixture.committee.node_ids() {
        let compute_shard = |range: &Range| {
            range.compute_shard(holder, ShardVerificationMode::MerklePath, &fixture.committee)
        };
        assert_eq!(compute_shard(&range), compute_shard(&other));
    }
}

/// How a peer answers requests for one range.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Behaviour {
    Whole,
    Shard,
    Deleted,
    Silent,
    /// In a column of the peer's own.
    FlippedBit,
    /// The shard and the path of another node, under the peer's own index.
    SwappedIndex,
    /// The unchanged shard of another node.
    OtherHolder,
    // All peers with one of the following agree on a codeword.
    OtherCodeword,
    /// Differs in the first part only, so the right shards of the other k - 1 agree with it.
    NearestCodeword,
    AlteredPadding,
    LongerPadding,
    WrongSignature,
}

const LIES: [Behaviour; 10] = {
    use Behaviour::*;
    [
        Deleted,
        Silent,
        FlippedBit,
        SwappedIndex,
        OtherHolder,
        OtherCodeword,
        NearestCodeword,
        AlteredPadding,
        LongerPadding,
        WrongSignature,
    ]
};

fn create_response(
    fixture: &Fixture,
    mut range: Range,
    request: RangeRequest,
    (peer, behaviour, verification_mode): (NodeId, Behaviour, ShardVerificationMode),
) -> Option<PeerMessage> {
    let mut holder = peer;
    match behaviour {
        Behaviour::Silent => return None,
        Behaviour::Whole if !request.is_shard_only => {
            return Some(decode_frame(fixture, encode_range(&range)).unwrap());
        }
        Behaviour::Whole | Behaviour::Deleted => {
            return Some(PeerMessage::RangeResponse(RangeResponse::Absent(request.id)));
        }
        Behaviour::SwappedIndex | Behaviour::OtherHolder => holder = NodeId(peer.0 - 1),
        Behaviour::OtherCodeword => {
            let certificate = range.proof.certificate.clone();
            range = Range::assemble(&fixture.create_chain(1, 4, "b"), certificate);
        }
        Behaviour::NearestCodeword => range.encoding = edit_bytes(&range.encoding, |it| it[0] ^= 1),
        Behaviour::AlteredPadding => range.encoding = edit_bytes(&range.encoding, |it| it.push(1)),
        Behaviour::LongerPadding => {
            range.encoding = edit_bytes(&range.encoding, |bytes| bytes.extend([0; 100]));
        }
        Behaviour::WrongSignature => range.proof.signatures.swap(0, 1),
        Behaviour::Shard | Behaviour::FlippedBit => {}
    }
    let mut shard = range.compute_shard(holder, verification_mode, &fixture.committee);
    match behaviour {
        Behaviour::FlippedBit => {
            shard.data =
                edit_bytes(&shard.data, |bytes| bytes[peer.index() % shard.data.len()] ^= 1)
        }
        Behaviour::SwappedIndex => {
            shard.holder = peer;
            let path_length =
                range.compute_shard(peer, verification_mode, &fixture.committee).path.len();
            shard.path.resize(path_length, Digest::default());
        }
        _ => {}
    }
    let proof = (!request.is_shard_only).then_some(&range.proof);
    Some(decode_frame(fixture, encode_shard(&shard, proof)).unwrap())
}

/// Lets node 0 fetch one range from peers 1 and up, which are ordered by distance and serve no
/// single batch. Returns the number of decodings, or `None` if the range is not delivered.
fn download_range_with_modes(
    behaviours: &[Behaviour],
    get_verification_mode: impl Fn(NodeId) -> ShardVerificationMode,
) -> Option<usize> {
    let fixture = create_fixture(behaviours.len() as u16 + 1);
    let chain = fixture.create_chain(1, 4, "a");
    let range = create_range(&fixture, &chain);
    let mut node = Node::new(&fixture, 0);
    for peer in 1..=behaviours.len() as u16 {
        node.replica.handle_round_trip(NodeId(peer), u32::from(peer) * MILLISECOND);
        node.handle_frame(peer, &fixture.sign_ack(peer, 1, &[], &[&chain[3]]));
    }
    while node.list_delivered().is_empty() && node.now < 60 * SECOND {
        node.run_for(10 * MILLISECOND);
        for (peer, message) in std::mem::take(&mut node.sent) {
            let Some(peer) = peer else { continue };
            let response = match message {
                PeerMessage::Fetch(request) => Some(PeerMessage::FetchDone(request)),
                PeerMessage::RangeRequest(request) => {
                    let behaviour = behaviours[peer.index() - 1];
                    create_response(
                        &fixture,
                        range.clone(),
                        request,
                        (peer, behaviour, get_verification_mode(peer)),
                    )
                }
                _ => None,
            };
            response.iter().for_each(|response| node.handle_frame(peer.0, response));
        }
    }
    node.log.list_deliveries().next()?;
    let batches = node.log.list_deliveries().map(|delivery| node.log.get_batch(delivery.batch));
    assert!(batches.map(|batch| batch.to_batch().to_frame()).eq(chain.iter().map(Batch::to_frame)));
    for delivery in node.log.list_deliveries() {
        node.log.load_proof(delivery, &fixture.committee).verify(&fixture.committee).unwrap();
    }
    Some(count_decodings(&node))
}

fn download_range(behaviours: &[Behaviour]) -> Option<usize> {
    download_range_with_modes(behaviours, |_| ShardVerificationMode::MerklePath)
}

#[test]
fn g2_any_k_shards_rebuild_a_range_and_fewer_do_not() {
    // At 7 nodes, k is 2.
    for first in 0..6 {
        for second in first..6 {
            let mut behaviours = [Behaviour::Deleted; 6];
            (behaviours[first], behaviours[second]) = (Behaviour::Shard, Behaviour::Shard);
            assert_eq!(download_range(&behaviours), (first != second).then_some(1));
        }
    }
}

/// At 16 nodes, f is 5 and k is 4, so the liars alone can supply a whole codeword.
#[test]
fn g2_nearest_f_liars_cost_at_most_one_decoding_each() {
    for lie in LIES {
        for honest in [&[Behaviour::Shard; 4][..], &[Behaviour::Whole]] {
            let mut behaviours = vec![lie; 5];
            behaviours.resize(15 - honest.len(), Behaviour::Deleted);
            behaviours.extend(honest);
            let rebuild_count = download_range(&behaviours);
            assert!(matches!(rebuild_count, Some(..=6)), "{behaviours:?}: {rebuild_count:?}");
        }
    }
}

#[test]
fn g2_range_is_rebuilt_from_any_mix_of_holders_and_liars() {
    for seed in 0..40 {
        let mut random = StdRng::seed_from_u64(seed);
        let max_faulty = if seed == 0 { 21 } else { random.random_range(1..=6) };
        let mut behaviours = vec![Behaviour::Deleted; max_faulty - 1];
        behaviours.extend((0..max_faulty).map(|_| *LIES.choose(&mut random).unwrap()));
        behaviours.extend((0..=max_faulty).map(|_| match seed % 2 == 1 && random.random() {
            true => Behaviour::Whole,
            false => Behaviour::Shard,
        }));
        behaviours.shuffle(&mut random);
        let rebuild_count = download_range(&behaviours);
        assert!(rebuild_count.is_some_and(|it| it <= max_faulty + 1), "{behaviours:?}");
    }
}

/// What a correction quorum leaves after f liars and as many lost disks as a quorum tolerates.
fn count_right_shards(committee: &Committee) -> usize {
    let lost_count = committee.quorum() - committee.max_faulty() - committee.shard_threshold();
    compute_correction_quorum(committee) - committee.max_faulty() - lost_count
}

/// Stored shards rely on these values.
#[test]
fn g2_correction_quorum_lets_an_eighth_of_64_nodes_be_away() {
    let actual = [4, 7, 10, 16, 64, 100, 256, 1000]
        .map(|node_count| compute_correction_quorum(&create_fixture(node_count).committee));
    assert_eq!(actual, [4, 6, 8, 14, 56, 88, 234, 958]);
}

#[test]
fn g2_correction_quorum_needs_no_path_beside_f_liars_and_all_tolerated_disk_losses() {
    for node_count in [4, 5, 7, 10, 16, 20, 64] {
        let committee = create_fixture(node_count).committee;
        let right_count = count_right_shards(&committee);
        for lie in LIES {
            // The nearest k - 1 are honest, so that they add to the agreement of `NearestCodeword`.
            let mut behaviours = vec![Behaviour::Shard; committee.shard_threshold() - 1];
            behaviours.extend(vec![lie; committee.max_faulty()]);
            behaviours.resize(right_count + committee.max_faulty(), Behaviour::Shard);
            behaviours.resize(committee.size() - 1, Behaviour::Deleted);
            // The peer that has answered the first fetch with nothing is asked last.
            behaviours.rotate_right(1);
            let rebuild_count =
                download_range_with_modes(&behaviours, |_| ShardVerificationMode::Correction);
            assert!(matches!(rebuild_count, Some(..=4)), "{behaviours:?}: {rebuild_count:?}");
        }
    }
}

/// Holders compact at different times, so only some may have seen a correction quorum.
#[test]
fn g2_range_is_rebuilt_from_any_mix_of_shards_with_and_without_paths() {
    for seed in 0..60 {
        let mut random = StdRng::seed_from_u64(seed);
        let node_count = if seed < 2 { 64 } else { random.random_range(4..=22) };
        let (committee, is_correctable) = (create_fixture(node_count).committee, seed % 3 > 0);
        let right_count = match is_correctable {
            true => count_right_shards(&committee),
            false => committee.shard_threshold(),
        };
        let mut behaviours = vec![Behaviour::Shard; right_count];
        behaviours.extend((0..committee.max_faulty()).map(|_| *LIES.choose(&mut random).unwrap()));
        behaviours.resize(committee.size() - 1, Behaviour::Deleted);
        behaviours.shuffle(&mut random);
        let verification_modes = Vec::from_iter(behaviours.iter().map(|&behaviour| {
            let has_path = random.random() || (behaviour == Behaviour::Shard && !is_correctable);
            if has_path {
                ShardVerificationMode::MerklePath
            } else {
                ShardVerificationMode::Correction
            }
        }));
        let result =
            download_range_with_modes(&behaviours, |peer| verification_modes[peer.index() - 1]);
        assert!(result.is_some(), "{behaviours:?}, {verification_modes:?}");
    }
}

/// Each size has another multiplicity.
#[test]
fn g2_rebuild_exposes_exactly_the_liars_whether_they_share_a_column_or_not() {
    for node_count in [64, 130, 256, 400] {
        let fixture = create_fixture(node_count);
        let (committee, liar_count) = (&fixture.committee, fixture.committee.max_faulty());
        let range = create_range(&fixture, &fixture.create_chain(1, 4, &"a".repeat(5000)));
        let proof = Arc::new(range.proof.clone().verify(committee).unwrap());
        let holders = committee.node_ids().take(liar_count + count_right_shards(committee));
        let right_shards = Vec::from_iter(
            holders.map(|it| range.compute_shard(it, ShardVerificationMode::Correction, committee)),
        );
        for column_count in [1, 21] {
            let mut shards = right_shards.clone();
            for (index, shard) in shards[..liar_count].iter_mut().enumerate() {
                let offset = shard.data.len() - 1 - 7 * (index % column_count);
                shard.data = edit_bytes(&shard.data, |bytes| bytes[offset] ^= 1);
            }
            let outcome = Rebuild::new(proof.clone(), shards).run(committee);
            assert!(outcome.range.is_some(), "{node_count} nodes, {column_count} columns");
            assert!(outcome.liars.into_iter().eq(committee.node_ids().take(liar_count)));
        }
    }
}

#[test]
fn g2_shard_with_an_invalid_size_path_or_holder_is_rejected() {
    let fixture = create_fixture(7);
    let range = create_range(&fixture, &fixture.create_chain(1, 4, "a"));
    let edits: [fn(&mut Shard); 4] = [
        |shard| shard.data.clear(),
        |shard| shard.data.truncate(3),
        |shard| shard.path.push(Digest::default()),
        |shard| shard.holder = NodeId(7),
    ];
    for edit_shard in edits {
        let mut shard =
            range.compute_shard(NodeId(3), ShardVerificationMode::MerklePath, &fixture.committee);
        edit_shard(&mut shard);
        assert!(decode_frame(&fixture, encode_shard(&shard, None)).is_err(), "{shard:?}");
    }
}

/// Nodes 0 to 2 each send one batch per 10 ms, for `round_count` such rounds.
fn run_load(
    cluster: &mut Cluster,
    round_count: usize,
    mut get_delay: impl FnMut(usize, usize, &PeerMessage) -> Option<Duration>,
) {
    for _ in 0..round_count {
        for (index, node) in cluster.nodes[..3].iter_mut().enumerate() {
            let number = node.get_member(index).stored_height.0 + 1;
            node.submit_numbers(1, number..=number, "a");
        }
        cluster.run_with_network(8 * MILLISECOND, &mut get_delay);
    }
}

/// Without pipelining, a chain would rebuild 9 batches per 200 ms, which is half of its load.
#[test]
fn r5_lag_shrinks_steadily_under_load_with_ranges_from_several_peers() {
    let limits = Limits { window_batches: 32, range_bytes: 500, ..Limits::default() };
    let fixture = Fixture::with_limits(7, 1, limits);
    for is_compacted in [false, true] {
        let mut cluster = Cluster::new(&fixture);
        run_load(&mut cluster, 200, |source, destination, _| {
            (source != 6 && destination != 6).then_some(MILLISECOND)
        });
        for node in &mut cluster.nodes {
            node.log.shard_holder = is_compacted.then_some(node.id);
        }
        let (mut lag, mut sources) = (u64::MAX, BTreeSet::new());
        while lag > 50 {
            run_load(&mut cluster, 50, |source, destination, message| {
                if let PeerMessage::RangeResponse(_) = message {
                    sources.insert(source);
                }
                Some(if source == 6 || destination == 6 { 50 } else { 1 } * MILLISECOND)
            });
            let sequences = cluster.list_sequences(0);
            let previous_lag = std::mem::replace(&mut lag, sequences[0] - sequences[6]);
            assert!(lag < previous_lag, "the lag rose from {previous_lag} to {lag}");
        }
        assert!(sources.len() >= 3, "{sources:?}");
        assert_eq!(count_decodings(&cluster.nodes[6]) > 0, is_compacted);
    }
}

#[test]
fn r5_follower_requests_ranges_although_a_range_of_its_batches_is_uncertified() {
    let fixture = Fixture::with_window(32);
    let chain = fixture.create_chain(1, 200, "a");
    let mut node = Node::new(&fixture, 0);
    node.receive_batches(&chain[..32]);
    assert_eq!(node.get_member(1).stored_height, Height(32));
    for peer in 1..4 {
        node.handle_frame(peer, &fixture.sign_ack(peer, 1, &[], &[&chain[199]]));
    }
    node.run_for(SECOND);
    assert!(node.sent.iter().any(|(_, message)| matches!(message, PeerMessage::RangeRequest(_))));
}

#[test]
fn r5_range_that_blocks_deliveries_is_requested_elsewhere_before_its_timeout() {
    let fixture = create_fixture(4);
    let chain = fixture.create_chain(1, 12, "a");
    let mut node = Node::new(&fixture, 0);
    (1..4).for_each(|peer| node.replica.handle_round_trip(NodeId(peer), MILLISECOND));
    let request_counts = [(); 2].map(|()| {
        // Timely acks show that no response waits in a queue.
        for peer in (1..4).cycle().take(12) {
            node.handle_frame(peer, &fixture.sign_ack(peer, 1, &[], &[&chain[11]]));
            node.run_for(33 * MILLISECOND);
        }
        let is_first = |it: &_| matches!(it, PeerMessage::RangeRequest(it) if it.id.number == 0);
        node.filter_sent(|_, message| is_first(message).then_some(())).len()
    });
    assert_eq!(request_counts, [1, 2]);
}

#[test]
fn r4_unanswered_first_range_bounds_the_requests_for_later_ones() {
    let limits = Limits { range_bytes: 1, ..Limits::default() };
    let fixture = Fixture::with_limits(4, 1, limits);
    let chain = fixture.create_chain(1, 100, "a");
    let mut node = Node::new(&fixture, 0);
    (1..4).for_each(|peer| node.handle_frame(peer, &fixture.sign_ack(peer, 1, &[], &[&chain[99]])));
    let mut numbers = BTreeSet::new();
    while node.now < SECOND {
        node.run_for(10 * MILLISECOND);
        for (peer, message) in std::mem::take(&mut node.sent) {
            let response = match message {
                PeerMessage::Fetch(request) => PeerMessage::FetchDone(request),
                PeerMessage::RangeRequest(RangeRequest { id, .. }) if id.number > 0 => {
                    assert!(numbers.insert(id.number), "{id:?} is requested twice");
                    let range = create_range(&fixture, &chain[id.number as usize..][..1]);
                    decode_frame(&fixture, encode_range(&range)).unwrap()
                }
                _ => continue,
            };
            node.handle_frame(peer.unwrap().0, &response);
        }
    }
    assert_eq!(numbers, (1..8).collect());
}

#[test]
fn r5_range_that_is_also_downloaded_for_its_shard_is_delivered() {
    let fixture = create_fixture(4);
    let chain = fixture.create_chain(1, 4, "a");
    let response = decode_frame(&fixture, encode_range(&create_range(&fixture, &chain))).unwrap();
    let mut node = Node::new(&fixture, 0);
    let missing_ranges = vec![RangeId { chain: NodeId(1), number: 0 }];
    let disk = DiskUsage { capacity_bytes: 1 << 30, free_bytes: 1 << 30, ..Default::default() };
    let report = MaintenanceReport { missing_ranges, disk, ..Default::default() };
    (1..4).for_each(|peer| node.handle_frame(peer, &fixture.sign_ack(peer, 1, &[], &[&chain[3]])));
    while node.now < 2 * SECOND {
        node.run_for(10 * MILLISECOND);
        for (peer, message) in std::mem::take(&mut node.sent) {
            let response = match message {
                PeerMessage::Fetch(request) => PeerMessage::FetchDone(request),
                PeerMessage::RangeRequest(_) => {
                    node.replica.handle_maintenance(node.now, report.clone());
                    node.advance_replica();
                    response.clone()
                }
                _ => continue,
            };
            node.handle_frame(peer.unwrap().0, &response);
        }
    }
    assert_eq!(node.get_member(1).delivered_height, Height(4));
}

#[test]
fn r5_live_batches_that_depend_on_the_backlog_take_a_sixteenth_of_the_disk() {
    let (fixture, payload) = (Fixture::new(), "x".repeat(30_000));
    let mut node = Node::new(&fixture, 0);
    let disk = DiskUsage { capacity_bytes: 1_600_000, free_bytes: 1_600_000, ..Default::default() };
    node.replica.handle_maintenance(node.now, MaintenanceReport { disk, ..Default::default() });
    let mut draft = fixture.draft_first(1).set_dependency(2, 1);
    for number in 1..=10 {
        let batch = draft.add_message(create_message("p", number, &payload)).sign();
        node.receive_batches([&batch]);
        draft = fixture.draft_child(&batch);
    }
    assert_eq!(node.get_member(1).stored_height, Height(3));
    node.receive_certified_batches(&fixture.create_chain(2, 1, "backlog"));
    assert_eq!(node.get_acked_tip(1).height, Height(10));
}

/// Otherwise catch-up and maintenance would wait for each other until the node refused publishes.
#[test]
fn r5_catch_up_on_a_low_disk_waits_only_while_a_segment_remains_to_be_retired() {
    let fixture = create_fixture(4);
    let chain = fixture.create_chain(1, 4, "a");
    let response = decode_frame(&fixture, encode_range(&create_range(&fixture, &chain))).unwrap();
    let disk = DiskUsage { capacity_bytes: 32 << 25, free_bytes: 5 << 25, ..Default::default() };
    for is_log_retired in [false, true] {
        let mut node = Node::new(&fixture, 0);
        let report = MaintenanceReport { disk, is_log_retired, ..Default::default() };
        node.replica.handle_maintenance(node.now, report);
        for peer in 1..4 {
            node.handle_frame(peer, &fixture.sign_ack(peer, 1, &[], &[&chain[3]]));
        }
        while node.now < 4 * SECOND {
            node.run_for(10 * MILLISECOND);
            for (peer, message) in std::mem::take(&mut node.sent) {
                let response = match message {
                    PeerMessage::Fetch(request) => PeerMessage::FetchDone(request),
                    PeerMessage::RangeRequest(_) => response.clone(),
                    _ => continue,
                };
                node.handle_frame(peer.unwrap().0, &response);
            }
        }
        let expected = Height(if is_log_retired { 4 } else { 0 });
        assert_eq!(node.get_member(1).delivered_height, expected);
    }
}
