//! Acks of data formats 1 and 2, built here from that format's definition.

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::harness::*;

const CHAIN: NodeId = NodeId(1);
/// The incarnations, the forked chains and the unreported chains.
type IncarnationView = (Vec<(NodeId, Incarnation)>, Vec<NodeId>, Vec<NodeId>);

fn hash(tag: &str, bytes: &[u8]) -> Digest {
    let mut key = [0; 32];
    key[..tag.len()].copy_from_slice(tag.as_bytes());
    Digest(blake3::keyed_hash(&key, bytes).into())
}

fn encode(value: impl Serialize) -> Vec<u8> {
    postcard::to_allocvec(&value).unwrap()
}

fn convert<T: DeserializeOwned>(value: impl Serialize) -> T {
    postcard::from_bytes(&encode(value)).unwrap()
}

fn list_tips(batch: &Batch) -> Vec<Tip> {
    vec![Tip::default(), batch.header.tip(), Tip::default(), Tip::default()]
}

fn encode_progress() -> Vec<u8> {
    encode([vec![Height(0), Height(1), Height(0), Height(0)], vec![Height(0); 4]])
}

fn sign_proof(
    signer: u16,
    batch: &Batch,
    incarnation_view: &IncarnationView,
    progress: &[u8],
) -> AckProof {
    let hash_tip = |tip: Tip| {
        let slot = [tip.incarnation.0.to_le_bytes(), tip.height.0.to_le_bytes()];
        hash("rivenhall/1/ack-leaf", &[slot.as_flattened(), &tip.digest.0, &[0; 16]].concat())
    };
    let merge = |pair: &[Digest]| hash("rivenhall/1/merkle-node", &[pair[0].0, pair[1].0].concat());
    let leaves = Vec::from_iter(list_tips(batch).into_iter().map(hash_tip));
    let nodes = Vec::from_iter(leaves.chunks(2).map(merge));
    let progress_digest = hash("rivenhall/1/progress", progress);
    let fields = (0_u64, signer, 1_u64, incarnation_view, merge(&nodes), progress_digest);
    let statement = Signed::new(convert(fields), &Fixture::new().committee, &create_key(signer));
    assert_eq!(encode(&statement.content), encode(encode(fields)));
    AckProof { statement, tip: batch.header.tip(), path: vec![leaves[0], nodes[1]] }
}

#[test]
fn b8_legacy_statement_decides_whether_its_tip_is_a_vote_or_an_openings_report() {
    let fixture = Fixture::new();
    let chain = fixture.create_chain(CHAIN.0, 1, "a");
    let named = |incarnation| vec![(CHAIN, Incarnation(incarnation))];
    for (incarnation_view, is_vote, is_report) in [
        (IncarnationView::default(), true, false),
        ((vec![], vec![NodeId(2)], vec![CHAIN]), true, false),
        ((vec![], vec![CHAIN], vec![]), false, false),
        ((named(1), vec![], vec![]), false, true),
        ((named(2), vec![], vec![]), false, false),
        ((named(1), vec![CHAIN], vec![]), false, false),
        ((named(1), vec![], vec![CHAIN]), false, false),
    ] {
        let proof = sign_proof(0, &chain[0], &incarnation_view, &encode_progress());
        let mut certificate = fixture.sign_certificate(&chain, [0, 2, 3]);
        certificate.acks[0] = proof.clone();
        assert_eq!(certificate.decode_frame(&fixture).is_ok(), is_vote, "{incarnation_view:?}");
        let mut opening = fixture.create_opening(1, &chain[0], [&chain[0]; 3]);
        opening.acks[0] = proof;
        let result = fixture.sign_opening(&opening, &chain[0]).decode_frame(&fixture);
        assert_eq!(result.is_ok(), is_report, "{incarnation_view:?}");
    }
}

#[test]
fn logged_legacy_acks_give_their_proofs_and_are_refused_from_a_peer() {
    let fixture = Fixture::new();
    let (committee, batch) = (&fixture.committee, fixture.draft_first(CHAIN.0).sign());
    let proofs =
        [0, 2].map(|it| sign_proof(it, &batch, &IncarnationView::default(), &encode_progress()));
    let records = [
        encode((0_u8, &proofs[0].statement, list_tips(&batch), encode_progress())),
        encode((12_u8, &proofs[1].statement, None::<u64>, list_tips(&batch), vec![u8::MAX; 4])),
    ];
    let load_record = |index: LogIndex| {
        let metadata = records[index.0 as usize].clone().into();
        Record::decode(Encoded { metadata, ..Encoded::default() }, committee)
    };
    let acks = vec![LogIndex(0), LogIndex(1)];
    let quorum = Quorum { chain: CHAIN, height: Height(1), batches: Vec::new(), acks };
    let loaded = load_ack_proofs(&[quorum], committee, load_record, |_, fault| fault);
    assert_eq!(loaded.unwrap(), [proofs]);

    let Ok(Record::Ack(ack)) = load_record(LogIndex(0)) else { panic!("expected an ack") };
    let fault = Ack::clone(&ack).decode_frame(&fixture).unwrap_err();
    assert_eq!(fault, PeerFault::Ack("it has an earlier release's format"));
}

#[test]
fn g5_saved_legacy_release_verifies_unless_its_varints_are_overlong() {
    let fixture = Fixture::new();
    let batch = fixture.draft_first(CHAIN.0).sign();
    let load_proof = |progress: Vec<u8>| {
        let statement = sign_proof(0, &batch, &IncarnationView::default(), &progress).statement;
        convert::<PeerRelease>((vec![Height(0); 4], Some((statement, progress)))).proof
    };
    let release = RecoveryMessage::Release(load_proof(encode_progress()).unwrap().into());
    PeerMessage::Recovery(release).decode_frame(&fixture).unwrap();
    assert_eq!(load_proof([&[0x84, 0], &encode_progress()[1..]].concat()), None);
}
