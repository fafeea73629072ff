//! Publishing, filtering and misconfiguration with real nodes.

use std::time::Duration;

use rivenhall_api::CommitteeFile;
use rivenhall_client::{Client, Error, Profile, SubscribeOptions};

use crate::*;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn repeated_numbers_get_the_original_receipts_or_a_conflict() {
    let cluster = Cluster::start().await;
    let client = connect_to_node(&cluster, 0).await;
    let producer = client.create_producer(create_options(1)).unwrap();
    let [first, _second, _third] = publish_orders(&producer, [1, 2, 3]).await;
    let original = expect_receipt(first).await;
    run_with_timeout(producer.flush()).await;

    let restarted_producer = client.create_producer(create_options(1)).unwrap();
    let [repeated, changed, later] = publish_orders(&restarted_producer, [1, 9, 3]).await;
    assert_eq!(expect_receipt(repeated).await, Receipt { duplicate: true, ..original });
    assert_eq!(expect_refused(changed, "SEQUENCE_CONFLICT").await.expected_sequence, 4);
    assert_eq!(expect_refused(later, "EARLIER_FAILURE").await.expected_sequence, 4);
    assert_eq!(client.get_status().await.unwrap().delivered, [parse_id("0:3").into()]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn dependency_that_never_exists_is_refused_by_name() {
    let cluster = Cluster::start().await;
    let options =
        ProducerOptions { dependency_timeout: Duration::from_millis(50), ..create_options(1) };
    let producer = connect_to_firm(&cluster).await.create_producer(options).unwrap();
    let requirement = "firm-1/orders/9";
    for (publication, expected_code, expected_text) in [
        (create_order(1).with_after(parse_id("2:99")), "MISSING_MESSAGE", "2:99"),
        (
            create_order(1).with_requirement(requirement.parse().unwrap()),
            "MISSING_REQUIREMENT",
            requirement,
        ),
    ] {
        let failure = expect_refused(producer.publish(publication).await, expected_code).await;
        assert_contains(failure, expected_text);
        assert_eq!(producer.resume().await, 1);
    }
    assert_eq!(expect_receipt(producer.publish(create_order(2)).await).await.producer_sequence, 1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn filtered_subscriber_gets_every_field_of_the_matching_messages() {
    let cluster = Cluster::start().await;
    let producer = connect_to_firm(&cluster).await.create_producer(create_options(1)).unwrap();
    let cancellation = Publication::new("settlement.cancel", vec![0xff; 1 << 20])
        .with_requirement("firm-0/payments/1".parse().unwrap());
    drop(producer.publish(create_order(1)).await);
    let receipt = expect_receipt(producer.publish(cancellation.clone()).await).await;

    let options =
        SubscribeOptions { subjects: vec!["*.cancel".parse().unwrap()], ..Default::default() };
    let mut subscriber = connect_to_node(&cluster, 3).await.subscribe(options).unwrap();
    let message = run_with_timeout(subscriber.read_message()).await.unwrap();
    assert_eq!((message.id(), message.fingerprint()), (receipt.id, receipt.fingerprint));
    assert_eq!((message.firm(), message.producer()), ("firm-0", "payments"));
    assert_eq!((message.producer_sequence(), message.subject()), (2, "settlement.cancel"));
    assert_eq!(message.requires(), cancellation.requires);
    assert!(*message.payload() == cancellation.payload);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn wrong_certificate_or_committee_is_not_retried() {
    let mut cluster = Cluster::generate();
    let directory = cluster.layout.directory().to_owned();
    let [profile, other_profile] = ["firm-0", "firm-1"]
        .map(|firm| Profile::load(cluster.layout.firm_profile_path(firm)).unwrap());
    let mut committee_file = CommitteeFile::load(&profile.committee).unwrap();
    committee_file.limits.max_payload_bytes -= 1;
    let committee = directory.join("other-committee.toml");
    committee_file.save(&committee).unwrap();

    for (profile, expected_text) in [
        (Profile { endpoints: profile.endpoints.clone(), ..other_profile }, "client certificate"),
        (Profile { committee, ..profile }, "committee"),
    ] {
        let profile_path = directory.join("wrong-client.toml");
        profile.save(&profile_path).unwrap();
        // No node is up to reject this client yet. Node 1 stays down, and the timeouts are infinite.
        let client = Client::connect(&profile_path).await.unwrap();
        cluster.start_node(0).await;

        let producer = client.create_producer(create_options(1)).unwrap();
        let failure = expect_refused(producer.publish(create_order(1)).await, "REJECTED").await;
        assert_contains(failure, expected_text);
        let options = SubscribeOptions { timeout: Duration::MAX, ..Default::default() };
        let mut subscriber = client.subscribe(options).unwrap();
        let error = run_with_timeout(subscriber.read_message()).await.unwrap_err();
        assert!(matches!(error, Error::Rejected(_)), "{error:?}");
        assert_contains(error, expected_text);
        cluster.stop_node(0).await;
    }
}
