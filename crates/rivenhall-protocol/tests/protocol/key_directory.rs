//! E1 to E3: the firms' encryption keys, and the proof that they are current.

use std::collections::BTreeMap;

use crate::harness::*;

const NONCE: Digest = Digest([7; 32]);

fn sign_key(firm: u16, version: u64, signer: &SigningKey) -> EncryptionKey {
    let (firm, public_key) = (format!("firm-{firm}"), [version as u8; 32]);
    let genesis_digest = create_governed_fixture(4, 1).committee.genesis_digest();
    let signature = signer.sign(&EncryptionKey::build_signed_bytes(
        genesis_digest,
        &firm,
        version,
        &public_key,
    ));
    EncryptionKey { firm, version, public_key, signature }
}

fn publish_key(cluster: &mut Cluster, firm: u16, version: u64) -> bool {
    let (node, signer) = (&mut cluster.nodes[usize::from(firm)], create_governance_key(firm));
    let is_new = node.replica.publish_encryption_key(&sign_key(firm, version, &signer)).unwrap();
    node.advance_replica();
    is_new
}

fn create_frame(message: DirectoryMessage) -> PeerMessage {
    PeerMessage::Governance(GovernanceMessage::Directory(message).into())
}

fn list_logged_versions(node: &Node) -> Vec<u64> {
    let get_version = |record: &Record| match record {
        Record::EncryptionKey(key) => Some(key.version),
        _ => None,
    };
    node.log.records.iter().filter_map(get_version).collect()
}

/// Node 0 collects it while the node at index `absent` is cut off.
fn request_proof(cluster: &mut Cluster, absent: usize) -> Option<DirectoryProof> {
    cluster.nodes[0].replica.request_directory_proof(NONCE);
    cluster.nodes[0].advance_replica();
    run_without(cluster, absent, SECOND);
    cluster.nodes[0].replica.poll_directory_proof()
}

fn list_versions(proof: &DirectoryProof, fixture: &Fixture) -> Result<Vec<u64>, DirectoryError> {
    Ok(proof.verify(NONCE, &fixture.committee)?.values().map(|key| key.version).collect())
}

#[test]
fn e1_only_a_higher_version_with_the_firms_signature_is_stored_and_it_survives_a_restart() {
    let fixture = create_governed_fixture(4, 1);
    let mut node = Node::new(&fixture, 0);
    for (version, signer) in [(5, 1), (4, 1), (5, 1), (9, 2), (6, 1)] {
        let key = sign_key(1, version, &create_governance_key(signer));
        node.receive_frame(2, &create_frame(DirectoryMessage::Keys(vec![key], None)));
    }
    node.run_for(SECOND);
    assert_eq!(list_logged_versions(&node), [5, 6]);
    for mut node in node.list_restart_variants() {
        let mut publish = |version| {
            node.replica.publish_encryption_key(&sign_key(1, version, &create_governance_key(1)))
        };
        assert_eq!([publish(6), publish(7)], [Ok(false), Ok(true)]);
    }
}

#[test]
fn e1_key_whose_frames_are_lost_reaches_every_node_and_returns_to_an_empty_disk() {
    let mut cluster = start_current_cluster(&create_governed_fixture(4, 1));
    assert!(publish_key(&mut cluster, 1, 5));
    cluster.nodes[1].sent.clear();
    cluster.run_for(10 * SECOND);
    assert!(cluster.nodes.iter().all(|node| list_logged_versions(node) == [5]));
    cluster.nodes[1].restore_disk(0, true);
    cluster.nodes[2].replica.handle_connected(NodeId(1));
    cluster.nodes[2].advance_replica();
    cluster.run_for(SECOND);
    assert_eq!(list_logged_versions(&cluster.nodes[1]), [5]);
}

#[test]
fn e1_key_is_invalid_in_another_cluster_with_the_same_governance_key() {
    let key = sign_key(1, 5, &create_governance_key(1));
    let is_valid =
        |node_count| key.verify(&create_governed_fixture(node_count, 1).committee).is_ok();
    assert_eq!([4, 5].map(is_valid), [true, false]);
}

#[test]
fn e1_firm_that_floods_new_versions_adds_few_records() {
    let mut node = Node::new(&create_governed_fixture(4, 1), 0);
    for version in 1..=500 {
        let key = sign_key(1, version, &create_governance_key(1));
        node.handle_frame(1, &create_frame(DirectoryMessage::Keys(vec![key], None)));
    }
    node.run_for(SECOND);
    assert_eq!(list_logged_versions(&node).len(), 51);
}

#[test]
fn e2_node_can_neither_roll_back_nor_hide_nor_substitute_a_key() {
    let fixture = create_governed_fixture(4, 1);
    let mut cluster = start_current_cluster(&fixture);
    publish_key(&mut cluster, 1, 5);
    cluster.run_for(100 * MILLISECOND);
    let old_proof = request_proof(&mut cluster, 3).unwrap();
    assert_eq!(list_versions(&old_proof, &fixture), Ok(vec![5]));
    assert!(old_proof.verify(Digest([8; 32]), &fixture.committee).is_err());

    // Node 0 misses the rotation, and the firm's own node is down afterwards.
    publish_key(&mut cluster, 1, 6);
    run_without(&mut cluster, 0, 100 * MILLISECOND);
    let proof = request_proof(&mut cluster, 1).unwrap();
    assert_eq!(proof.versions, BTreeMap::from([("firm-1".to_owned(), 5)]));
    assert_eq!(list_versions(&proof, &fixture), Ok(vec![6]));

    let get_error = |edit: &dyn Fn(&mut DirectoryProof)| {
        let mut edited = proof.clone();
        edit(&mut edited);
        list_versions(&edited, &fixture).unwrap_err()
    };
    let rollback = DirectoryError::Rollback("firm-1".into());
    assert_eq!(get_error(&|it| it.keys = old_proof.keys.clone()), rollback);
    assert_eq!(get_error(&|it| it.keys.clear()), rollback);
    let forged = DirectoryError::KeySignature("firm-1".into());
    assert_eq!(get_error(&|it| it.keys = vec![sign_key(1, 7, &create_key(0))]), forged);
    let own_attestation = proof.attestations[0].clone();
    let quorum = DirectoryError::Quorum { actual: 1, expected: 3, epoch: 0 };
    assert_eq!(get_error(&|it| it.attestations.fill(own_attestation.clone())), quorum);
    let [first, second] = [0, 2].map(|node| DirectoryError::Attestation(NodeId(node)));
    assert_eq!(get_error(&|it| it.versions.clear()), first);
    assert_eq!(get_error(&|it| it.nonces.push(Digest([8; 32]))), first);
    assert_eq!(get_error(&|it| it.attestations[1].newer_versions.clear()), second);
}

#[test]
fn e2_attestation_without_its_keys_and_a_recovering_node_do_not_count() {
    let fixture = create_governed_fixture(4, 1);
    let mut cluster = start_current_cluster(&fixture);
    publish_key(&mut cluster, 3, 5);
    cluster.nodes[0].replica.request_directory_proof(NONCE);
    cluster.nodes[0].advance_replica();
    // Node 3 withholds the key that it attests, and node 2 is down.
    for _ in 0..100 {
        for (_, message) in &mut cluster.nodes[3].sent {
            if let PeerMessage::Governance(inner) = message
                && let GovernanceMessage::Directory(DirectoryMessage::Keys(_, attestation)) =
                    &**inner
            {
                *message = create_frame(DirectoryMessage::Keys(Vec::new(), attestation.clone()));
            }
        }
        run_without(&mut cluster, 2, MILLISECOND);
    }
    assert_eq!(cluster.nodes[0].replica.poll_directory_proof(), None);

    let mut cluster = start_current_cluster(&fixture);
    cluster.nodes[3].restore_disk(0, true);
    assert_eq!(request_proof(&mut cluster, 2), None);
    cluster.run_for(2 * SECOND);
    let proof = cluster.nodes[0].replica.poll_directory_proof().unwrap();
    assert_eq!(list_versions(&proof, &fixture), Ok(vec![]));
}

#[test]
fn e2_proof_is_of_the_latest_epoch_and_e3_an_envelope_names_no_later_one() {
    let fixture = create_governed_fixture(4, 1);
    let mut cluster = start_current_cluster(&fixture);
    publish_key(&mut cluster, 1, 5);
    cluster.submit_change(0, change_window(9));
    cluster.run_for(SETTLING_TIME);
    let (proof, next) =
        (request_proof(&mut cluster, 3).unwrap(), cluster.nodes[0].committee().clone());
    assert!(next.epoch() == 1 && proof.verify(NONCE, &fixture.committee).is_err());
    assert_eq!(proof.verify(NONCE, &next).unwrap().len(), 1);
    assert_eq!(EncryptionKey::find_signing_epoch(&proof.keys, &next), 0);

    let is_valid = |value, committee: &Committee| {
        let headers = Headers::default().with_reserved(Headers::ENVELOPE_KEY, value).unwrap();
        let message = Message { headers: headers.as_borrowed(), ..create_message("desk", 1, "") };
        message.validate(committee).is_ok()
    };
    assert!(is_valid("0", &fixture.committee) && is_valid("1", &next));
    assert!(["1", "", "+0", "x"].iter().all(|value| !is_valid(value, &fixture.committee)));
}
