//! Acks that pass through a connection's dictionary of tips.

use crate::harness::*;

const NODE_COUNT: u16 = 64;

/// An ack of `height` on every chain. Different values of `branch` give conflicting tips.
fn create_ack(fixture: &Fixture, signer: u16, height: u64, branch: u8) -> VerifiedAck {
    let tip = Tip { height: Height(height), digest: Digest([branch; 32]), ..Tip::default() };
    let (tips, heights) = (vec![tip; NODE_COUNT.into()], vec![tip.height; NODE_COUNT.into()]);
    let progress = Progress::new(heights.clone().into(), heights.into());
    let (committee, key) = (&fixture.committee, &create_key(signer));
    let ack = Ack::sign(
        NodeId(signer),
        height,
        IncarnationView::default(),
        tips,
        progress,
        committee,
        key,
    );
    let Ok(PeerMessage::Ack(ack)) = ack.decode_frame(fixture) else { panic!("invalid ack") };
    VerifiedAck::clone(&ack)
}

#[test]
fn acks_are_unchanged_and_only_known_tips_are_omitted() {
    let fixture = Fixture::with_firms(NODE_COUNT, 1);
    let mut encoder = AckEncoder::new(&fixture.committee);
    let mut decoder = AckDecoder::new(&fixture.committee);
    let steps = [
        ("first", 12_000, 1, false),
        ("same tips", 12_000, 1, true),
        ("higher", 12_031, 1, false),
        ("lagging signer", 12_000, 1, true),
        ("fork", 12_000, 2, false),
        ("same slot", 12_032, 2, false),
        ("evicted", 12_000, 1, false),
        ("highest", u64::MAX, 1, false),
    ];
    for (signer, (description, height, branch, is_known)) in (0..).zip(steps) {
        let ack = create_ack(&fixture, signer, height, branch);
        let bytes = encoder.encode_ack(&ack).metadata;
        assert_eq!(decoder.decode_ack(&bytes).unwrap(), *ack, "{description}");
        assert_eq!(bytes.len() < encode_ack(&ack).size_bytes() / 5, is_known, "{description}");
    }
}

#[test]
fn altered_byte_or_wrong_dictionary_gives_no_valid_ack() {
    let fixture = Fixture::with_firms(NODE_COUNT, 1);
    let mut encoder = AckEncoder::new(&fixture.committee);
    let [first, second] =
        [0, 1].map(|signer| encoder.encode_ack(&create_ack(&fixture, signer, 5, 1)).metadata);
    let decode_stream = |frames: &[&[u8]]| {
        let mut decoder = AckDecoder::new(&fixture.committee);
        let acks = frames.iter().map(|frame| decoder.decode_ack(frame).map(UnverifiedMessage::Ack));
        PeerMessage::decode_bundle(acks.collect::<Result<Vec<_>, _>>()?, &fixture.committee)
    };
    assert_eq!(decode_stream(&[&first, &second]).unwrap().len(), 2);
    assert!(decode_stream(&[&second]).is_err());
    for index in 0..second.len() {
        assert!(decode_stream(&[&first, &second[..index]]).is_err(), "length {index}");
        for value in [4, 32, 255].into_iter().filter(|&value| value != second[index]) {
            let mut altered = second.to_vec();
            altered[index] = value;
            // An altered epoch is no fault, but gives no ack either.
            let messages = decode_stream(&[&first, &altered]).unwrap_or_default();
            assert!(
                matches!(messages.get(1), None | Some(PeerMessage::Governance(_))),
                "byte {index} = {value}"
            );
        }
    }
}

#[test]
fn logged_acks_give_the_same_proofs_and_depend_only_on_their_group() {
    const GROUP_LENGTH: usize = 2 * NODE_COUNT as usize;
    let fixture = Fixture::with_firms(NODE_COUNT, 1);
    let (committee, chain, mut stream) = (&fixture.committee, NodeId(5), AckStream::default());
    let acks = Vec::from_iter(
        (0..300).map(|it| create_ack(&fixture, it % NODE_COUNT, (it / 64 + it % 3).into(), 1)),
    );
    let records = Vec::from_iter((0..).zip(&acks).map(|(index, ack)| {
        Record::PeerAck(stream.compress_ack(LogIndex(index), ack, committee)).encode()
    }));
    let size_bytes: usize = records.iter().map(Encoded::size_bytes).sum();
    assert!(size_bytes / acks.len() < encode_ack(&acks[0]).size_bytes() / 8, "{size_bytes}");

    let load_proofs = |indexes: &[usize], damaged_index: usize| {
        let load_record = |index: LogIndex| match index.0 as usize {
            index if index == damaged_index => Err(None),
            index => Record::decode(records[index].clone(), committee).map_err(Some),
        };
        let acks = Vec::from_iter(indexes.iter().map(|&index| LogIndex(index as u64)));
        let first = Quorum { chain, height: Height(1), batches: Vec::new(), acks };
        let second = Quorum { chain: NodeId(6), acks: first.acks[1..3].to_vec(), ..first.clone() };
        load_ack_proofs(&[first, second], committee, load_record, |_, fault| Some(fault))
    };
    let indexes = [0, 7, GROUP_LENGTH, 200, 2 * GROUP_LENGTH - 1, 299];
    let expected = indexes.map(|index| acks[index].prove_tip(chain));
    let shared = [7, GROUP_LENGTH].map(|index| acks[index].prove_tip(NodeId(6)));
    assert_eq!(load_proofs(&indexes, 8).unwrap(), [&expected[..], &shared]);
    assert_eq!(load_proofs(&indexes, 6), Err(None));
}

#[test]
fn any_heights_and_statuses_are_unchanged_and_usual_ones_take_two_bytes_per_chain() {
    let fixture = Fixture::with_firms(NODE_COUNT, 1);
    let committee = &fixture.committee;
    let (mut encoder, mut decoder) = (AckEncoder::new(committee), AckDecoder::new(committee));
    let mut transfer_ack = |delivered: &[u64], released: &[u64], status| {
        let tip = Tip { height: Height(1 << 30), ..Tip::default() };
        let entries = vec![TipEntry { tip, status }; committee.size()];
        let repeat = |it: &[u64]| it.iter().cycle().take(64).map(|&it| Height(it)).collect();
        let (progress, key) = (Progress::new(repeat(delivered), repeat(released)), create_key(0));
        let ack = Ack::sign(NodeId(0), 1, Default::default(), entries, progress, committee, &key);
        let bytes = encoder.encode_ack(&ack).metadata;
        assert_eq!(decoder.decode_ack(&bytes).unwrap(), ack);
        bytes.len()
    };
    let heights = [0, (1 << 30) - 15, (1 << 30) - 14, 1 << 30, (1 << 30) + 1, u64::MAX, 15];
    transfer_ack(&heights, &heights[1..], TipStatus::new_superseded(Incarnation(u64::MAX)));
    assert!(transfer_ack(&heights[2..4], &[(1 << 30) - 14], TipStatus::VOTE) < 160 + 2 * 64);
}
