//! Acks that pass through a connection's dictionary of tips.

use crate::harness::*;

const NODE_COUNT: u16 = 64;

/// An ack of `height` on every chain. Different values of `branch` give conflicting tips.
fn create_ack(fixture: &Fixture, signer: u16, height: u64, branch: u8) -> VerifiedAck {
    let tip = Tip { height: Height(height), digest: Digest([branch; 32]), ..Tip::default() };
    let (tips, heights) = (vec![tip; NODE_COUNT.into()], vec![tip.height; NODE_COUNT.into()]);
    let progress = Progress { delivered: heights.clone(), released: heights };
    let (committee, key) = (&fixture.committee, &create_key(signer));
    let ack =
        Ack::sign(NodeId(signer), height, Knowledge::default(), tips, progress, committee, key);
    let Ok(PeerMessage::Ack(ack)) = ack.decode_frame(fixture) else { panic!("invalid ack") };
    VerifiedAck::clone(&ack)
}

#[test]
fn acks_are_unchanged_and_only_known_tips_are_omitted() {
    let fixture = Fixture::with_firms(NODE_COUNT, 1);
    let [mut encoder, mut decoder] = [(); 2].map(|()| TipDictionary::new(&fixture.committee));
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
    let mut encoder = TipDictionary::new(&fixture.committee);
    let [first, second] =
        [0, 1].map(|signer| encoder.encode_ack(&create_ack(&fixture, signer, 5, 1)).metadata);
    let decode_stream = |frames: &[&[u8]]| {
        let mut decoder = TipDictionary::new(&fixture.committee);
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
            assert!(decode_stream(&[&first, &altered]).is_err(), "byte {index} = {value}");
        }
    }
}
