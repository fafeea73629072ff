//! How a client opens and shares its connections.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use futures::future::join_all;
use rivenhall_client::{Error, Profile, SubscribeOptions};
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::*;

/// Each connection starts after `delay`. A change of `target` closes the open ones.
struct Proxy {
    address: SocketAddr,
    target: watch::Sender<SocketAddr>,
    connection_count: Arc<AtomicUsize>,
}

impl Proxy {
    async fn start(target: SocketAddr, delay: Duration) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (target, connection_count) =
            (watch::Sender::new(target), Arc::<AtomicUsize>::default());
        let (address, targets, count) =
            (listener.local_addr().unwrap(), target.clone(), connection_count.clone());
        tokio::spawn(async move {
            while let Ok((mut client, _)) = listener.accept().await {
                count.fetch_add(1, SeqCst);
                let mut targets = targets.subscribe();
                tokio::spawn(async move {
                    sleep(delay).await;
                    let target = *targets.borrow_and_update();
                    let mut node = TcpStream::connect(target).await.unwrap();
                    tokio::select! {
                        _ = copy_bidirectional(&mut client, &mut node) => {}
                        _ = targets.changed() => {}
                    }
                });
            }
        });
        Self { address, target, connection_count }
    }
}

/// Connects with the profile of firm-0, whose nodes are at `addresses`.
async fn connect_to_addresses(
    cluster: &Cluster,
    addresses: &[SocketAddr],
) -> Result<Client, Error> {
    let mut profile = Profile::load(cluster.layout.firm_profile_path("firm-0")).unwrap();
    profile.endpoints.truncate(addresses.len());
    profile
        .endpoints
        .iter_mut()
        .zip(addresses)
        .for_each(|(it, address)| it.address = address.to_string());
    let file = tempfile::NamedTempFile::new().unwrap();
    profile.save(&file).unwrap();
    Client::connect(&file).await
}

fn get_address(cluster: &Cluster, node: u16) -> SocketAddr {
    cluster.load_config(node).listen.grpc
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn handshake_outlives_the_timeouts_of_its_calls() {
    let cluster = Cluster::start().await;
    // Longer than the timeout of a call.
    let proxy = Proxy::start(get_address(&cluster, 0), Duration::from_secs(4)).await;
    let client = connect_to_addresses(&cluster, &[proxy.address]).await.unwrap();
    let producer = client.create_producer(create_options(1)).unwrap();
    expect_receipt(producer.publish(create_order(1)).await).await;
    assert_eq!(proxy.connection_count.load(SeqCst), 1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn wrong_server_certificate_is_final_only_for_a_new_client_without_another_node() {
    let cluster = Cluster::start().await;
    let [right, wrong, other_wrong] = [0, 2, 3].map(|node| get_address(&cluster, node));
    for addresses in [&[wrong][..], &[wrong, other_wrong]] {
        let result = async { connect_to_addresses(&cluster, addresses).await?.get_status().await };
        let error = result.await.unwrap_err();
        assert!(matches!(error, Error::Rejected(_)), "{error:?}");
        assert_contains(error, "no valid certificate");
    }
    let closed = TcpListener::bind("127.0.0.1:0").await.unwrap().local_addr().unwrap();
    let client = connect_to_addresses(&cluster, &[wrong, closed]).await.unwrap();
    let error = client.get_status().await.unwrap_err();
    assert!(error.is_temporary());
    assert_contains(error, "no valid certificate");

    let proxy = Proxy::start(right, Duration::ZERO).await;
    let client = connect_to_addresses(&cluster, &[proxy.address]).await.unwrap();
    let producer = client.create_producer(create_options(1)).unwrap();
    let options = SubscribeOptions { timeout: Duration::MAX, ..Default::default() };
    let mut subscriber = client.subscribe(options).unwrap();
    expect_receipt(producer.publish(create_order(1)).await).await;
    run_with_timeout(subscriber.read_message()).await.unwrap();
    proxy.target.send_replace(wrong);
    assert!(timeout(Duration::from_millis(200), subscriber.read_message()).await.is_err());
    let pending = producer.publish(create_order(2)).await;
    assert!(timeout(Duration::from_secs(1), subscriber.read_message()).await.is_err());
    proxy.target.send_replace(right);
    let id = expect_receipt(pending).await.id;
    assert_eq!(run_with_timeout(subscriber.read_message()).await.unwrap().id(), id);
}

/// More than a client's share of the node's calls and sessions.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn thousands_of_open_producers_share_a_few_connections() {
    let cluster = Cluster::start().await;
    let proxy = Proxy::start(get_address(&cluster, 0), Duration::ZERO).await;
    let client = connect_to_addresses(&cluster, &[proxy.address]).await.unwrap();
    let options = ProducerOptions { name: None, ..create_options(1) };
    let producers =
        Vec::from_iter((0..20_000).map(|_| client.create_producer(options.clone()).unwrap()));
    let publish = async |it: &Producer| expect_receipt(it.publish(create_order(1)).await).await;
    let ids = join_all(producers.iter().map(publish)).await.into_iter().map(|it| it.id.sequence.0);
    assert_eq!(std::collections::BTreeSet::from_iter(ids), (1..=20_000).collect());
    assert_eq!(proxy.connection_count.load(SeqCst), 4);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn subscriber_outlasts_its_timeout_only_while_the_node_closes_empty_connections() {
    let cluster = Cluster::start().await;
    let producer = connect_to_firm(&cluster).await.create_producer(create_options(1)).unwrap();
    let id = expect_receipt(producer.publish(create_order(1)).await).await.id;
    let (listener, target) =
        (TcpListener::bind("127.0.0.1:0").await.unwrap(), get_address(&cluster, 0));
    let client = connect_to_addresses(&cluster, &[listener.local_addr().unwrap()]).await.unwrap();
    let subscribe = |timeout| client.subscribe(SubscribeOptions { timeout, ..Default::default() });
    // Like a paused node, the listener accepts nothing yet.
    let error = subscribe(Duration::from_secs(1)).unwrap().read_message().await.unwrap_err();
    assert_contains(error, "did not respond");

    // Handshakes pass after the second empty connection. The first is that of the subscriber above.
    let empty_count = watch::Sender::new(0);
    tokio::spawn(async move {
        while let Ok((mut socket, _)) = listener.accept().await {
            let empty_count = empty_count.clone();
            tokio::spawn(async move {
                match socket.peek(&mut [0]).await {
                    Ok(0) => empty_count.send_modify(|count| *count += 1),
                    _ => drop(empty_count.subscribe().wait_for(|&count| count >= 2).await),
                }
                copy_bidirectional(&mut socket, &mut TcpStream::connect(target).await?).await
            });
        }
    });
    let mut subscriber = subscribe(Duration::from_secs(5)).unwrap();
    assert_eq!(run_with_timeout(subscriber.read_message()).await.unwrap().id(), id);
}
