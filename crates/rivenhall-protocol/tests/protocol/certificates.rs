//! Signatures (B6), quorums (B8) and the certificates that an auditor checks.

use serde_json::Value;

use crate::harness::*;

/// Signs `statement` again, with the given incarnations of nodes.
fn set_incarnations(fixture: &Fixture, statement: &mut Signed<AckStatement>, known: &[(u16, u64)]) {
    let incarnations =
        known.iter().map(|&(node, count)| (NodeId(node), Incarnation(count))).collect();
    fixture.edit_incarnations(statement, |it| *it = incarnations);
}

/// The certificates of a batch of five messages, whose payloads are `secret-1` to `secret-5`.
pub(crate) fn create_message_certificates(fixture: &Fixture) -> Vec<MessageCertificate> {
    let parent = fixture.create_chain(1, 1, "a").remove(0);
    let mut draft = fixture.draft_child(&parent);
    for number in 1..=5 {
        let (payload, requires) =
            (format!("secret-{number}"), vec!["firm-1/p/1".parse().unwrap()].into());
        draft = draft.add_message(Message { requires, ..create_message("q", number, &payload) });
    }
    let batch = draft.sign();
    let chain = [parent, batch.clone(), fixture.draft_child(&batch).sign()];
    let certificate = fixture.sign_certificate(&chain, 0..3);
    let batch = batch.verify(&fixture.committee).unwrap();
    MessageCertificate::prove_messages(&fixture.committee, &batch, Sequence(2), certificate)
        .collect()
}

#[test]
fn verifier_checks_each_message_of_a_batch_that_it_has_verified() {
    let fixture = Fixture::new();
    let mut verifier = CertificateVerifier::new(&fixture.committee);
    for certificate in create_message_certificates(&fixture) {
        assert_eq!(verifier.verify_message(&certificate), Ok(()));
        let [mut wrong_salt, mut wrong_signature] = [certificate.clone(), certificate];
        wrong_salt.salt.0[0] ^= 1;
        wrong_signature.batch.acks[0].statement.signature.0[0] ^= 1;
        assert!(verifier.verify_message(&wrong_salt).is_err());
        assert!(verifier.verify_message(&wrong_signature).is_err());
    }
}

#[test]
fn any_two_quorums_share_an_honest_node_and_the_honest_nodes_form_one() {
    for node_count in (4..=70).chain([255, 256, 257, 1022, 1023, 1024]) {
        let committee = Fixture::with_firms(node_count, 1).committee;
        let (size, max_faulty, quorum) =
            (committee.size(), committee.max_faulty(), committee.quorum());
        assert!((3 * max_faulty + 1..=3 * max_faulty + 3).contains(&size));
        assert!(2 * quorum - size > max_faulty && quorum <= size - max_faulty, "n = {size}");
    }
}

#[test]
fn b6_signature_is_invalid_in_a_committee_with_other_firms_or_limits() {
    let fixture = Fixture::new();
    let chain = [fixture.draft_first(1).sign()];
    for other in [Fixture::with_firms(4, 2), Fixture::with_window(7)] {
        let results = [
            chain[0].decode_frame(&other),
            fixture.sign_ack(1, 1, &[], &[]).decode_frame(&other),
            fixture.sign_certificate(&chain, 1..4).decode_frame(&other),
        ];
        assert_eq!(results.map(Result::unwrap_err), [const { PeerFault::Signature(NodeId(1)) }; 3]);
    }
}

#[test]
fn b6_statement_of_another_epoch_is_invalid() {
    let fixture = Fixture::new();
    let batch = fixture.draft_first(1).edit_header(|fields| fields.epoch = 1).sign();
    assert_eq!(batch.decode_frame(&fixture).unwrap_err(), PeerFault::UnknownEpoch(1));
}

#[test]
fn b6_committee_rejects_keys_for_which_anybody_can_sign() {
    for key in [
        // The identity, and points of order 2, 4 and 8.
        "0100000000000000000000000000000000000000000000000000000000000000",
        "ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
        "0000000000000000000000000000000000000000000000000000000000000080",
        "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
        // Non-canonical encodings of the identity.
        "0100000000000000000000000000000000000000000000000000000000000080",
        "eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
    ] {
        let key: PublicKey = key.parse().unwrap();
        let keys = (0..3).map(|node| create_key(node).public_key()).chain([key]);
        let members = keys.map(|public_key| Member { firm: "firm".into(), public_key }).collect();
        assert_eq!(
            Committee::new(members, Limits::default()).unwrap_err(),
            CommitteeError::InvalidKey { key, node: NodeId(3) }
        );
    }
}

#[test]
fn b6_nodes_and_auditors_both_reject_non_canonical_and_small_order_signatures() {
    const GROUP_ORDER: &str = "edd3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010";
    let add_group_order: fn(&mut Signature) = |signature| {
        let mut carry = false;
        for (byte, addend) in signature.0[32..].iter_mut().zip(hex::decode(GROUP_ORDER).unwrap()) {
            (*byte, carry) = byte.carrying_add(addend, carry);
        }
    };
    let fixture = Fixture::new();
    for edit_signature in [add_group_order, |signature| signature.0 = [0; 64]] {
        let mut ack = fixture.sign_ack(0, 1, &[], &[]);
        edit_signature(&mut ack.statement.signature);
        let mut certificate = create_message_certificates(&fixture).remove(0);
        edit_signature(&mut certificate.batch.acks[0].statement.signature);
        let expected = PeerFault::Signature(NodeId(0));
        assert_eq!(ack.decode_frame(&fixture).unwrap_err(), expected);
        assert_eq!(certificate.batch.decode_frame(&fixture).unwrap_err(), expected);
        assert_eq!(certificate.verify(&fixture.committee), Err(expected.into()));
    }
}

#[test]
fn certificate_needs_a_quorum_of_distinct_members() {
    for node_count in [4, 63, 64, 65] {
        let fixture = Fixture::with_firms(node_count, 1);
        let (chain, quorum) =
            (fixture.create_chain(node_count - 1, 1, "a"), fixture.committee.quorum() as u16);
        let verify_with = |last_signer: Option<u16>| {
            fixture
                .sign_certificate(&chain, (1..quorum).chain(last_signer))
                .decode_frame(&fixture)
                .map(drop)
        };
        assert_eq!(verify_with(Some(0)), Ok(()));
        assert_eq!(
            verify_with(None),
            Err(PeerFault::Certificate("the ack count differs from the quorum"))
        );
        assert_eq!(verify_with(Some(1)), Err(PeerFault::Certificate("a signer is repeated")));
        assert_eq!(verify_with(Some(node_count)), Err(PeerFault::UnknownNode(NodeId(node_count))));
    }
}

#[test]
fn certificate_headers_must_link_every_acked_tip() {
    let fixture = Fixture::new();
    let (chain, fork) = (fixture.create_chain(1, 3, "a"), fixture.create_chain(1, 3, "b"));
    let forged = fixture.sign_certificate(&fork, [3]);
    let edits: [&dyn Fn(&mut Certificate); 7] = [
        &|certificate| certificate.headers.clear(),
        &|certificate| certificate.headers.truncate(2),
        &|certificate| _ = certificate.headers.remove(1),
        &|certificate| certificate.headers[0] = forged.headers[0].clone(),
        &|certificate| certificate.acks[0] = forged.acks[0].clone(),
        &|certificate| {
            certificate.acks[0] = fixture.sign_proof(0, &chain[0]);
            certificate.headers.remove(0);
        },
        &|certificate| {
            certificate.headers = forged.headers.clone();
            certificate.acks.iter_mut().for_each(|ack| ack.tip = forged.acks[0].tip);
        },
    ];
    for (index, edit) in edits.into_iter().enumerate() {
        let mut certificate = fixture.sign_certificate(&chain, 0..3);
        edit(&mut certificate);
        assert!(certificate.decode_frame(&fixture).is_err(), "edit {index}");
    }
}

#[test]
fn b8_certificate_has_no_ack_that_another_says_is_superseded() {
    let fixture = Fixture::new();
    let mut certificate = fixture.sign_certificate(&fixture.create_chain(1, 1, "a"), 0..3);
    set_incarnations(&fixture, &mut certificate.acks[0].statement, &[(3, 1)]);
    certificate.decode_frame(&fixture).unwrap();
    set_incarnations(&fixture, &mut certificate.acks[0].statement, &[(2, 1)]);
    let expected = PeerFault::Certificate("one ack says that the signer of another is superseded");
    assert_eq!(certificate.decode_frame(&fixture).unwrap_err(), expected);
    set_incarnations(&fixture, &mut certificate.acks[2].statement, &[(2, 1)]);
    certificate.decode_frame(&fixture).unwrap();
    set_incarnations(&fixture, &mut certificate.acks[2].statement, &[(2, 1), (3, 1), (3, 1)]);
    assert!(matches!(certificate.decode_frame(&fixture), Err(PeerFault::Ack(_))));
}

#[test]
fn b8_certificate_tips_have_one_sender_incarnation() {
    let fixture = Fixture::new();
    let first = fixture.draft_first(1).sign();
    let opening = fixture.open_incarnation(1, &first);
    let mut certificate = fixture.sign_certificate(&[first.clone(), opening], 0..3);
    certificate.decode_frame(&fixture).unwrap();
    certificate.acks[2] = fixture.sign_proof(2, &first);
    assert_eq!(
        certificate.decode_frame(&fixture).unwrap_err(),
        PeerFault::Certificate("the tips have different incarnations")
    );
}

#[test]
fn b8_node_assembles_no_quorum_from_tips_of_two_incarnations() {
    let fixture = Fixture::new();
    let first = fixture.draft_first(1).sign();
    let next = fixture.open_incarnation(1, &first);
    let mut node = Node::new(&fixture, 0);
    node.receive_batches([&first, &next]);
    node.receive_acks([3], &next);
    node.receive_acks([2], &first);
    assert_eq!(node.list_delivered(), []);
    node.receive_acks([2], &next);
    assert_eq!(node.list_delivered(), [(1, 1), (1, 2)]);
}

#[test]
fn b8_vote_for_a_higher_incarnation_neither_joins_nor_hides_a_quorum_of_the_lower() {
    let fixture = Fixture::new();
    let first = fixture.draft_first(1).sign();
    // The node stores this opening and does not ack it, so its own vote stays at `first`.
    let other = &fixture.create_chain(1, 1, "b")[0];
    let next = fixture.sign_opening(&fixture.create_opening(1, &first, [other; 3]), &first);
    let mut ack = fixture.sign_ack(1, 1, &[&next], &[]);
    set_incarnations(&fixture, &mut ack.statement, &[(1, 1)]);
    let mut node = Node::new(&fixture, 0);
    node.receive_batches([&first]);
    node.receive_batches([&next]);
    node.receive_frame(1, &ack);
    node.receive_acks([2], &first);
    assert_eq!(node.list_delivered(), []);
    node.receive_acks([3], &first);
    assert_eq!(node.list_delivered(), [(1, 1)]);
}

#[test]
fn b8_incarnation_never_falls_along_a_chain() {
    let fixture = Fixture::new();
    let parent = fixture.draft_first(1).edit_header(|fields| fields.incarnation.0 = 1).sign();
    let child = fixture.draft_child(&parent).edit_header(|fields| fields.incarnation.0 = 0).sign();
    let result = fixture.sign_certificate(&[parent, child], 0..3).decode_frame(&fixture);
    assert_eq!(result.unwrap_err(), PeerFault::Header("incarnation below the parent's"));
}

#[test]
fn b8_ack_that_calls_a_signer_superseded_neither_joins_nor_blocks_a_quorum() {
    let fixture = Fixture::new();
    let batch = fixture.draft_first(1).sign();
    let mut accusing = fixture.sign_ack(3, 1, &[&batch], &[]);
    set_incarnations(&fixture, &mut accusing.statement, &[(1, 1)]);
    let mut node = Node::new(&fixture, 0);
    node.receive_batches([&batch]);
    node.receive_frame(3, &accusing);
    node.receive_acks([1], &batch);
    assert_eq!(node.list_delivered(), []);
    node.receive_acks([2], &batch);
    node.log
        .load_proof(node.log.list_deliveries().next().unwrap(), &fixture.committee)
        .verify(&fixture.committee)
        .unwrap();
}

#[test]
fn message_certificate_proves_one_message_and_discloses_no_other() {
    let fixture = Fixture::new();
    let certificates = create_message_certificates(&fixture);
    for certificate in &certificates {
        let json = serde_json::to_string(certificate).unwrap();
        assert_eq!(&serde_json::from_str::<MessageCertificate>(&json).unwrap(), certificate);
        assert_eq!(&MessageCertificate::decode(&certificate.encode()).unwrap(), certificate);
        assert_eq!(certificate.verify(&fixture.committee), Ok(()));
        for other in &certificates {
            let payload = format!("secret-{}", other.producer_sequence);
            assert_eq!(
                certificate.verify_payload(payload.as_bytes()).is_ok(),
                other == certificate
            );
            for digest in [other.fingerprint, other.payload_digest, other.salt] {
                assert_eq!(json.contains(&digest.to_string()), other == certificate);
            }
        }
    }
    let result = certificates[0].verify(&Fixture::with_window(7).committee);
    assert!(matches!(result, Err(CertificateError::Committee { .. })));
}

/// Every copy of `value` with one number or string changed, or one array shortened.
fn list_alterations(value: &Value) -> Vec<Value> {
    let alter_child = |pointer: String| {
        list_alterations(value.pointer(&pointer).unwrap()).into_iter().map(move |child| {
            let mut altered = value.clone();
            *altered.pointer_mut(&pointer).unwrap() = child;
            altered
        })
    };
    match value {
        Value::Object(fields) => {
            fields.keys().flat_map(|key| alter_child(format!("/{key}"))).collect()
        }
        Value::Array(items) => (0..items.len())
            .flat_map(|index| alter_child(format!("/{index}")))
            .chain([items[1..].into()])
            .collect(),
        Value::String(text) => Vec::from([0, text.len() - 1].map(|offset| {
            let digit = if text[offset..].starts_with('2') { '3' } else { '2' };
            format!("{}{digit}{}", &text[..offset], &text[offset + 1..]).into()
        })),
        number => vec![(number.as_u64().unwrap() + 1).into()],
    }
}

#[test]
fn message_certificate_with_any_altered_field_is_rejected() {
    let fixture = Fixture::new();
    let alterations =
        list_alterations(&serde_json::to_value(&create_message_certificates(&fixture)[2]).unwrap());
    assert!(alterations.len() > 60);
    for altered in alterations {
        let result = serde_json::from_value::<MessageCertificate>(altered.clone());
        assert!(
            !result.is_ok_and(|certificate| certificate.verify(&fixture.committee).is_ok()),
            "{altered:#}"
        );
    }
}

#[test]
fn message_certificate_with_a_consistent_forged_message_is_rejected() {
    let fixture = Fixture::new();
    let mut certificate = create_message_certificates(&fixture).remove(0);
    certificate.requires.clear();
    certificate.payload_digest = Digest(blake3::hash(b"forged").into());
    certificate.fingerprint = create_message("q", 1, "forged").compute_fingerprint("firm-1");
    let expected = PeerFault::Certificate("the batch does not hold this message under id");
    assert_eq!(certificate.verify(&fixture.committee), Err(expected.into()));
}

#[test]
fn b8_only_a_vote_for_its_own_chain_counts_in_a_certificate() {
    let statuses = [
        TipStatus::new_superseded(Incarnation(1)),
        TipStatus { is_forked: true, ..TipStatus::VOTE },
        TipStatus { is_unreported: true, ..TipStatus::VOTE },
    ];
    for node_count in [4, 5, 7, 8, 9, 17] {
        let fixture = Fixture::with_firms(node_count, 1);
        let committee = &fixture.committee;
        for sender in 0..node_count {
            let (chain, other) = (fixture.create_chain(sender, 1, "a"), (sender + 1) % node_count);
            let is_valid = |proof: AckProof| {
                let mut certificate =
                    fixture.sign_certificate(&chain, 0..committee.quorum() as u16);
                certificate.acks[0] = proof;
                certificate.verify(committee).is_ok()
            };
            let ack = fixture.sign_ack(0, 1, &[&chain[0]], &[]);
            for status in statuses {
                assert!(!is_valid(fixture.sign_report(0, &chain[0], status)), "{status:?}");
                let status = TipStatus { superseded_by: None, is_forked: true, ..status };
                let ack = fixture.set_status(ack.clone(), NodeId(other), status);
                assert!(is_valid(ack.prove_tip(NodeId(sender))), "{status:?}");
            }
            let mut tips = vec![Tip::default(); committee.size()];
            tips[usize::from(other)] = chain[0].header.tip();
            let (progress, key) = (Progress::clone(&ack.progress), create_key(0));
            let ack = Ack::sign(NodeId(0), 1, Default::default(), tips, progress, committee, &key);
            assert!(!is_valid(ack.prove_tip(NodeId(other))));
        }
    }
}
