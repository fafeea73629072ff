//! Private messages on real nodes, with one firm for each.

use std::fs;
use std::path::PathBuf;

use rivenhall_api::{Connector, proto};
use rivenhall_client::{
    Access, DeliveredMessage, DisclosedCertificate, EnvelopeError, Headers, Profile,
    SubscribeOptions,
};
use rivenhall_envelope::{Context, Session};
use rivenhall_node::ClientEntry;
use rivenhall_node::testing::wait_until;

use crate::*;

async fn start_cluster() -> Cluster {
    let mut cluster = Cluster::generate_with_plan(4, 1, |plan| plan.has_encryption_keys = true);
    cluster.start_nodes(0..NODE_COUNT).await;
    let client = connect_to_node(&cluster, 0).await;
    wait_until(async || client.get_encryption_keys(TEST_TIMEOUT).await.unwrap().len() == 4).await;
    cluster
}

fn create_trade(number: u64) -> Publication {
    create_order(number).with_readers(["firm-1"])
}

/// Publishes as a new process of firm-0 would.
async fn publish_all(
    client: &Client,
    publications: impl IntoIterator<Item = Publication>,
) -> Vec<PendingOutcome> {
    let options = ProducerOptions { request_certificates: true, ..create_options(1) };
    let (producer, mut outcomes) = (client.create_producer(options).unwrap(), Vec::new());
    for publication in publications {
        outcomes.push(producer.publish(publication).await);
    }
    outcomes
}

async fn publish_one(client: &Client, publication: Publication) -> PendingOutcome {
    publish_all(client, [publication]).await.remove(0)
}

async fn read_messages(client: &Client, count: usize) -> Vec<DeliveredMessage> {
    let (mut subscriber, mut messages) =
        (client.subscribe(SubscribeOptions::default()).unwrap(), vec![]);
    while messages.len() < count {
        messages.push(run_with_timeout(subscriber.read_message()).await.unwrap());
    }
    messages
}

/// Returns once a quorum attests the new key.
async fn rotate_key(cluster: &Cluster, node: u16, client: &Client) {
    let key = cluster.open_firm(node).generate_encryption_key().unwrap();
    let get_keys = || client.get_encryption_keys(TEST_TIMEOUT);
    wait_until(async || get_keys().await.unwrap().get(&key.firm) == Some(&key)).await;
}

async fn connect_with_keys(cluster: &Cluster, node: u16, path: Option<PathBuf>) -> Client {
    let profile = Profile::load(cluster.layout.node_profile_path(NodeId(node))).unwrap();
    let profile_path = cluster.layout.directory().join("edited.toml");
    Profile { encryption_keys: path, ..profile }.save(&profile_path).unwrap();
    Client::connect(profile_path).await.unwrap()
}

#[tokio::test]
async fn only_readers_get_the_payload_and_every_firm_gets_the_same_message() {
    let cluster = start_cluster().await;
    let sender = connect_to_node(&cluster, 0).await;
    let headers = Headers::from_pairs([("desk", "fx")]).unwrap();
    // An unnamed producer changes its name after it has queued a message.
    let producer = sender.create_producer(ProducerOptions::default()).unwrap();
    let receipt =
        expect_receipt(producer.publish(create_trade(1).with_headers(headers)).await).await;
    let message = read_messages(&sender, 1).await.remove(0);
    let envelope = message.certified_payload().clone();
    expect_receipt(producer.publish(Publication::new("public", envelope.clone())).await).await;

    for (node, access, payload) in [
        (0, Access::Decrypted, "order 1"),
        (1, Access::Decrypted, "order 1"),
        (2, Access::NotReader, ""),
    ] {
        let messages = read_messages(&connect_to_node(&cluster, node).await, 2).await;
        let [private, public] = &messages[..] else { unreachable!() };
        assert_eq!((private.access(), &private.payload()[..]), (&access, payload.as_bytes()));
        assert_eq!(private.readers().unwrap(), ["firm-0", "firm-1"]);
        assert_eq!(private.fingerprint(), receipt.fingerprint);
        assert_eq!(Vec::from_iter(private.headers().iter()), [("desk", "fx")]);
        // Only the header marks a message as private, whatever its payload looks like.
        assert_eq!(
            (public.access(), public.payload(), public.readers()),
            (&Access::Public, &envelope, None)
        );
    }
    let earlier_program = connect_with_keys(&cluster, 1, None).await;
    let unread = read_messages(&earlier_program, 1).await.remove(0);
    assert_eq!((unread.access(), unread.payload()), (&Access::MissingKey, &envelope));

    let forwarded = create_order(2).with_headers(message.headers().clone());
    assert_contains(
        expect_refused(producer.publish(forwarded).await, "INVALID_INPUT").await,
        "set readers",
    );
}

#[tokio::test]
async fn retry_gets_the_original_receipt_after_a_restart_and_rotations_and_other_content_conflicts()
{
    let cluster = start_cluster().await;
    let create_message =
        |number| if number % 7 == 0 { create_order(number) } else { create_trade(number) };
    let mut receipts = Vec::new();
    for outcome in
        publish_all(&connect_to_node(&cluster, 0).await, (1..=50).map(create_message)).await
    {
        receipts.push(Receipt { duplicate: true, ..expect_receipt(outcome).await });
    }
    let (client, reader) = (connect_to_node(&cluster, 0).await, connect_to_node(&cluster, 1).await);
    rotate_key(&cluster, 0, &client).await;
    rotate_key(&cluster, 1, &client).await;
    for (index, outcome) in
        publish_all(&client, (1..=52).map(create_message)).await.into_iter().enumerate()
    {
        let receipt = expect_receipt(outcome).await;
        assert!(receipts.get(index).map_or(!receipt.duplicate, |it| *it == receipt), "{receipt:?}");
    }
    // This client has loaded its keys before the rotation.
    for (number, message) in (1..).zip(read_messages(&reader, 52).await) {
        assert_eq!(*message.payload(), create_order(number).payload);
    }

    let reordered = create_order(1).with_readers(["firm-1", "firm-0", "firm-1"]);
    assert_eq!(expect_receipt(publish_one(&client, reordered).await).await, receipts[0]);
    for other in [
        create_trade(2),
        create_order(1),
        create_order(1).with_readers(["firm-1", "firm-2"]),
        create_trade(1).with_headers(Headers::from_pairs([("desk", "fx")]).unwrap()),
        Publication { subject: "other".into(), ..create_trade(1) },
    ] {
        let failure = expect_refused(publish_one(&client, other).await, "SEQUENCE_CONFLICT").await;
        assert_eq!(failure.expected_sequence, 53);
    }
    let without_keys = connect_with_keys(&cluster, 0, None).await;
    let failure =
        expect_unknown(publish_one(&without_keys, create_trade(1)).await, "CANNOT_COMPARE").await;
    assert_contains(failure, "encryption_keys");
}

#[tokio::test]
async fn unknown_reader_and_one_without_a_key_are_refused_before_anything_is_sent() {
    let mut cluster = Cluster::generate_with_plan(4, 1, |plan| plan.has_encryption_keys = true);
    fs::remove_file(cluster.open_firm(1).encryption_key_path()).unwrap();
    cluster.start_nodes(0..NODE_COUNT).await;
    let client = connect_to_node(&cluster, 0).await;
    wait_until(async || client.get_encryption_keys(TEST_TIMEOUT).await.unwrap().len() == 3).await;
    let max_bytes = client.committee().limits().max_payload_bytes;
    for (publication, expected) in [
        (create_order(1).with_readers(["firm-9"]), "no such firm"),
        (create_trade(1), "published no encryption key"),
        (create_order(1).with_readers((0..65).map(|it| format!("f{it}"))), "the limit is 64"),
        (
            Publication::new("large", vec![0; max_bytes - 100]).with_readers(["firm-2"]),
            "the envelope",
        ),
    ] {
        let outcomes = publish_all(&client, [publication, create_trade(2)]).await;
        let [first, second] = outcomes.try_into().unwrap();
        assert_eq!(first.producer_sequence(), None);
        assert_contains(expect_refused(first, "INVALID_INPUT").await, expected);
        expect_refused(second, "EARLIER_FAILURE").await;
    }
    // The client's cached keys lack the new one.
    rotate_key(&cluster, 1, &connect_to_node(&cluster, 0).await).await;
    assert!(!expect_receipt(publish_one(&client, create_trade(1)).await).await.duplicate);
}

#[tokio::test]
async fn lying_senders_messages_are_rejected_items_and_the_stream_continues() {
    let cluster = start_cluster().await;
    let client = connect_to_node(&cluster, 0).await;
    let keys =
        Vec::from_iter(client.get_encryption_keys(TEST_TIMEOUT).await.unwrap().into_values());
    let session = Session::generate("firm-0", &keys[..3]).unwrap();
    let encrypt = |producer_sequence| {
        let context =
            Context { firm: "firm-0", producer: "liar", producer_sequence, subject: "trade" };
        session.encrypt(&[0; 16], context, b"buy 100")
    };
    let mut bad_wrap = encrypt(2);
    bad_wrap[session.header().as_bytes().len() - 1] ^= 1;
    let messages =
        [encrypt(1), bad_wrap, b"text".to_vec(), encrypt(1), encrypt(5)].map(|payload| {
            let headers = [(Headers::ENVELOPE_KEY.into(), "0".into())].into();
            proto::Publication {
                subject: "trade".into(),
                payload: payload.into(),
                headers,
                requires: vec![],
            }
        });
    let (producer, messages) = ("liar".into(), messages.into());
    let request = proto::PublishRequest {
        producer,
        first_producer_sequence: 1,
        messages,
        ..Default::default()
    };
    let _responses =
        cluster.connect_client(0).await.publish(tokio_stream::once(request)).await.unwrap();

    let malformed = EnvelopeError::Malformed("its format version is not 1");
    let rejections =
        [None, Some(EnvelopeError::Wraps), Some(malformed), Some(EnvelopeError::MessageKey), None];
    for node in 0..3 {
        let messages = read_messages(&connect_to_node(&cluster, node).await, 5).await;
        for (message, rejection) in messages.iter().zip(rejections.clone()) {
            assert_eq!(message.payload(), if rejection.is_some() { "" } else { "buy 100" });
            assert_eq!(*message.access(), rejection.map_or(Access::Decrypted, Access::Rejected));
        }
    }
    let messages = read_messages(&connect_to_node(&cluster, 3).await, 5).await;
    let codes = Vec::from_iter(messages.iter().map(|message| message.access().code()));
    assert_eq!(codes, ["not_reader", "not_reader", "rejected", "not_reader", "not_reader"]);
}

#[tokio::test]
async fn key_outlives_the_disks_of_its_firm_and_of_the_sender_and_a_late_private_key_is_loaded() {
    let mut cluster = start_cluster().await;
    let keyring_path = cluster.open_firm(1).keyring_path();
    fs::remove_file(cluster.open_firm(1).encryption_key_path()).unwrap();
    for node in [1, 0] {
        cluster.stop_node(node).await;
        fs::remove_dir_all(cluster.load_config(node).storage.data_directory).unwrap();
        cluster.start_nodes(0..NODE_COUNT).await;
    }
    expect_receipt(publish_one(&connect_to_node(&cluster, 0).await, create_trade(1)).await).await;

    let path = keyring_path.with_file_name("late.key");
    fs::write(&path, "").unwrap();
    let reader = connect_with_keys(&cluster, 1, Some(path.clone())).await;
    let message = read_messages(&reader, 1).await.remove(0);
    assert_eq!((message.access(), message.payload().len()), (&Access::MissingKey, 0));
    fs::copy(keyring_path, path).unwrap();
    wait_until(async || read_messages(&reader, 1).await[0].payload() == "order 1").await;
}

#[tokio::test]
async fn disclosure_verifies_offline_and_its_key_opens_no_other_message() {
    let cluster = start_cluster().await;
    for outcome in publish_all(&connect_to_node(&cluster, 0).await, [1, 2].map(create_trade)).await
    {
        expect_receipt(outcome).await;
    }
    let (reader, mut documents) = (connect_to_node(&cluster, 1).await, Vec::new());
    for message in read_messages(&reader, 2).await {
        documents
            .push(serde_json::to_value(reader.disclose_message(&message).await.unwrap()).unwrap());
    }
    let open = |document: &serde_json::Value| {
        DisclosedCertificate::from_json(&document.to_string()).unwrap().open(&cluster.committee)
    };
    let content = open(&documents[0]).unwrap().unwrap();
    assert_eq!(content.plaintext, b"order 1");
    assert_eq!(content.readers.unwrap(), ["firm-0", "firm-1"]);
    for (pointer, expected) in [
        ("/disclosure/message_key", "commitment"),
        ("/disclosure", "the certified payload"),
        ("/producer_sequence", "fingerprint"),
    ] {
        let mut mixed = documents[1].clone();
        *mixed.pointer_mut(pointer).unwrap() = documents[0].pointer(pointer).unwrap().clone();
        assert_contains(open(&mixed).unwrap_err(), expected);
    }
    // Without the key, the envelope would pass for the plaintext.
    documents[0]["disclosure"]["message_key"].take();
    assert_contains(open(&documents[0]).unwrap_err(), "message_key");

    let other = connect_to_node(&cluster, 2).await;
    let message = read_messages(&other, 1).await.remove(0);
    assert_contains(other.disclose_message(&message).await.unwrap_err(), "not among its readers");
}

#[tokio::test]
async fn client_that_may_only_publish_compares_its_retries_and_gets_no_other_subject() {
    let cluster = start_cluster().await;
    let other = Publication { subject: "other".into(), ..create_trade(3) };
    let publications = [create_trade(1), create_trade(2), other];
    // On this one thread, they are queued together, and so share a batch.
    for outcome in publish_all(&connect_to_node(&cluster, 0).await, publications).await {
        expect_receipt(outcome).await;
    }
    let publish = vec!["settlement.>".parse().unwrap()];
    let entry = ClientEntry { publish, subscribe: Vec::new(), ..ClientEntry::new_unrestricted() };
    let path = cluster.issue_client(0, "desk", entry).await;
    for outcome in
        publish_all(&Client::connect(&path).await.unwrap(), [1, 2].map(create_trade)).await
    {
        assert!(expect_receipt(outcome).await.duplicate);
    }
    let connector = Connector::load(path).unwrap();
    let restricted = connector.connect(&connector.endpoints()[0]).await.unwrap();
    for (mut connection, expected_count) in [(restricted, 2), (cluster.connect_client(0).await, 3)]
    {
        let id = Some(parse_id("0:1").into());
        let request = proto::GetMessageRequest { id, number: None, later_private_count: 9 };
        let batch = connection.get_message(request).await.unwrap().into_inner().batch.unwrap();
        assert_eq!(batch.messages.len(), expected_count);
    }
}
