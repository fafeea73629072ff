//! The client against scripted gRPC servers, and against real in-process nodes.

mod certificates;
mod connections;
mod consumers;
mod failover;
mod freshness;
mod history;
mod links;
mod outcomes;
mod overload;
mod privacy;
mod publishing;
mod retries;
mod scripted;
mod slow_links;
mod slow_proxy;
mod subscriptions;
mod timeouts;

use std::time::Duration;

use rivenhall_client::{
    Client, Failure, MessageId, NodeId, Outcome, PendingOutcome, Producer, ProducerOptions,
    Publication, Receipt,
};
use rivenhall_node::testing::{
    Cluster, NODE_COUNT, TEST_TIMEOUT, assert_contains, run_with_timeout,
};

/// A client with the endpoints of nodes 0 and 1.
async fn connect_to_firm(cluster: &Cluster) -> Client {
    Client::connect(cluster.layout.firm_profile_path("firm-0")).await.unwrap()
}

async fn connect_to_node(cluster: &Cluster, node: u16) -> Client {
    Client::connect(cluster.layout.node_profile_path(NodeId(node))).await.unwrap()
}

/// A named producer whose timeouts cannot expire on a busy machine.
fn create_options(first_sequence: u64) -> ProducerOptions {
    ProducerOptions {
        timeout: Duration::MAX,
        failover_timeout: Duration::MAX,
        ..ProducerOptions::new_named("payments".parse().unwrap(), first_sequence)
    }
}

fn create_order(number: u64) -> Publication {
    Publication::new("settlement.order", format!("order {number}"))
}

fn parse_id(text: &str) -> MessageId {
    text.parse().unwrap()
}

async fn publish_orders<const N: usize>(
    producer: &Producer,
    numbers: [u64; N],
) -> [PendingOutcome; N] {
    let mut outcomes = Vec::new();
    for number in numbers {
        outcomes.push(producer.publish(create_order(number)).await);
    }
    outcomes.try_into().unwrap()
}

async fn expect_receipt(pending: PendingOutcome) -> Receipt {
    run_with_timeout(pending).await.into_result().unwrap().receipt
}

async fn expect_refused(pending: PendingOutcome, expected_code: &str) -> Failure {
    match run_with_timeout(pending).await {
        Outcome::Refused(failure) if failure.reason.code() == expected_code => failure,
        outcome => panic!("expected a refusal with {expected_code}, got {outcome:?}"),
    }
}

async fn expect_unknown(pending: PendingOutcome, expected_code: &str) -> Failure {
    match run_with_timeout(pending).await {
        Outcome::Unknown(failure) if failure.reason.code() == expected_code => failure,
        outcome => panic!("expected an unknown outcome with {expected_code}, got {outcome:?}"),
    }
}
