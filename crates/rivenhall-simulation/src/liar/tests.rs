use rivenhall_protocol::{
    Ack, Batch, BatchBuilder, Certificate, Committee, HeaderFields, IncarnationView, Limits,
    LinkUpdate, Member, Message, NodeLoad, Position, Progress, Tip, encode_batch,
    encode_certificate,
};

use super::*;
use crate::config::create_key;

const LIAR: NodeId = NodeId(0);
const NODE_COUNT: usize = 4;

fn decode_frame(frame: &Encoded, committee: &Committee) -> PeerMessage {
    PeerMessage::decode(frame.to_frame(), committee).unwrap()
}

fn sign_first_batch(committee: &Committee) -> PeerMessage {
    let message = Message {
        producer: "payments",
        producer_sequence: 1,
        subject: "orders",
        requires: Vec::new().into(),
        payload: b"pay 100",
        headers: Default::default(),
    };
    let mut builder = BatchBuilder::default();
    builder.push(committee.firm_name(LIAR), &message);
    let fields = HeaderFields::new_child(committee, LIAR, None, Position::zeroed(NODE_COUNT));
    let batch = builder.sign(fields, committee, &create_key(LIAR));
    decode_frame(&encode_batch(&batch.header, &batch.body), committee)
}

fn sign_certificate(batch: &Batch, committee: &Committee) -> PeerMessage {
    let sign_proof = |signer| {
        let mut tips = vec![Tip::default(); NODE_COUNT];
        tips[LIAR.index()] = batch.header.tip();
        let heights = Position::zeroed(NODE_COUNT);
        let progress = Progress::new(heights.clone(), heights);
        Ack::sign(
            signer,
            1,
            IncarnationView::default(),
            tips,
            progress,
            committee,
            &create_key(signer),
        )
        .prove_tip(LIAR)
    };
    let acks = committee.node_ids().take(committee.quorum()).map(sign_proof).collect();
    let certificate = Certificate { headers: vec![batch.header.content.clone()], acks };
    decode_frame(&encode_certificate(&certificate), committee)
}

/// Returns the liar, its victim and the batch that it has forged for that victim.
fn start_equivocation() -> (Liar, NodeId, Batch) {
    let create_member = |node| Member {
        firm: format!("firm-{node}"),
        public_key: create_key(NodeId(node)).public_key(),
    };
    let members = (0..NODE_COUNT as u16).map(create_member).collect();
    let committee =
        SharedCommittee::new(Committee::new(members, Limits::default()).unwrap().into());
    let behaviors = [(Behavior::Equivocate, Duration::ZERO)].into();
    let coalition = Coalition { members: [LIAR].into(), behaviors, seed: 0 };
    let victim = coalition.select_victims(committee.node_ids(), 1).pop_first().unwrap();
    let mut liar = Liar::new(committee.clone(), LIAR, create_key(LIAR), coalition);

    liar.handle_outgoing(Duration::ZERO, victim, sign_first_batch(&committee));
    let PeerMessage::Batch(forged) = decode_frame(&liar.poll_frame().unwrap().1, &committee) else {
        panic!("the first frame is not a batch");
    };
    (liar, victim, copy_batch(&forged))
}

#[test]
fn liar_takes_pushes_when_its_replica_is_behind() {
    let (mut liar, victim, _) = start_equivocation();
    while liar.poll_frame().is_some() {}
    let [behind, normal] = [NodeLoad::Behind, NodeLoad::Normal]
        .map(|load| PeerMessage::Link(Box::new(LinkUpdate { load, ..LinkUpdate::default() })));
    liar.handle_outgoing(Duration::ZERO, victim, behind);
    assert_eq!(liar.poll_frame().unwrap().1.to_frame(), normal.encode().to_frame());
}

/// S2: the replica would halt, because its log lacks that batch.
#[test]
fn certificate_of_the_victims_branch_does_not_reach_the_replica() {
    let (mut liar, victim, forged) = start_equivocation();
    let certificate = sign_certificate(&forged, &liar.context.committee);
    assert!(liar.filter_incoming(Duration::ZERO, victim, certificate).is_none());
}
