//! Tests of the link model and the proxy. Timing assertions are lower bounds only.

use std::time::Duration;

use rand::Rng;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::timeout,
};

use super::{proxy::WINDOW_BYTES, *};

const TEST_TIMEOUT: Duration = Duration::from_secs(60);
/// How long a test observes that nothing arrives.
const OBSERVATION_TIME: Duration = Duration::from_millis(200);
const IDEAL_LINK: LinkConditions = LinkConditions {
    round_trip: Duration::ZERO,
    jitter: Duration::ZERO,
    loss_probability: 0.0,
    mtu_bytes: 1500,
};
const LONG_LINK: LinkConditions =
    LinkConditions { round_trip: Duration::from_millis(100), ..IDEAL_LINK };

/// Node 0 dials node 1, which is a listener of the test.
struct Fixture {
    wan: Wan,
    listener: TcpListener,
}

impl Fixture {
    async fn start(conditions: LinkConditions, bandwidth_mbit_s: Option<f64>) -> Self {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
        let addresses = [listener.local_addr().unwrap(); 3];
        let wan =
            Wan::start(&addresses, |_, _| conditions, bandwidth_mbit_s, None, 1).await.unwrap();
        Self { wan, listener }
    }

    async fn dial_proxy(&self) -> TcpStream {
        TcpStream::connect(self.wan.get_peer_addresses(0)[1]).await.unwrap()
    }

    async fn connect_pair(&self) -> (TcpStream, TcpStream) {
        let dialer = self.dial_proxy().await;
        (dialer, timeout(TEST_TIMEOUT, self.listener.accept()).await.unwrap().unwrap().0)
    }
}

async fn transfer_byte(source: &mut TcpStream, target: &mut TcpStream) {
    source.write_u8(7).await.unwrap();
    assert_eq!(timeout(TEST_TIMEOUT, target.read_u8()).await.unwrap().unwrap(), 7);
}

async fn read_until_closed(stream: &mut TcpStream) -> Vec<u8> {
    let mut received = Vec::new();
    timeout(TEST_TIMEOUT, stream.read_to_end(&mut received)).await.unwrap().unwrap();
    received
}

async fn transfer_random_bytes(mut source: TcpStream, mut target: TcpStream, size_bytes: usize) {
    let mut expected = vec![0; size_bytes];
    SmallRng::seed_from_u64(2).fill_bytes(&mut expected);
    let send = async {
        source.write_all(&expected).await.unwrap();
        source.shutdown().await.unwrap();
    };
    let ((), received) = tokio::join!(send, read_until_closed(&mut target));
    assert!(received == expected, "the proxy changed the stream");
}

async fn assert_nothing_arrives(stream: &mut TcpStream) {
    let result = timeout(OBSERVATION_TIME, stream.read(&mut [0])).await;
    assert!(result.is_err(), "expected neither data nor a close, got {result:?}");
}

fn sample_delays(conditions: LinkConditions, size_bytes: usize) -> Vec<Duration> {
    let mut rng = SmallRng::seed_from_u64(3);
    let mut delays: Vec<_> =
        (0..100_000).map(|_| conditions.sample_delay(size_bytes, &mut rng)).collect();
    delays.sort();
    delays
}

#[test]
fn jitter_adds_a_uniform_delay() {
    let delays =
        sample_delays(LinkConditions { jitter: Duration::from_millis(9), ..LONG_LINK }, 100);
    assert_eq!([0, 50_000, 99_999].map(|index| delays[index].as_millis()), [50, 54, 58]);
}

#[test]
fn loss_stalls_chunks_in_proportion_to_their_packet_count() {
    let conditions = LinkConditions { loss_probability: 0.01, ..LONG_LINK };
    for (size_bytes, expected_stalls) in [(1448, 900..1100), (14_480, 9200..9900)] {
        let mut delays = sample_delays(conditions, size_bytes);
        let stall_count = delays.iter().filter(|delay| delay.as_millis() > 50).count();
        assert!(expected_stalls.contains(&stall_count), "{stall_count} of {size_bytes} bytes");
        // No loss, a fast retransmission, and a retransmission timeout after that.
        delays.dedup();
        assert_eq!(delays[..3], [50, 175, 475].map(Duration::from_millis));
    }
}

#[test]
fn uplink_serializes_chunks_and_saves_no_credit_while_idle() {
    let start = Instant::now();
    let at_ms = |offset_ms| start + Duration::from_millis(offset_ms);
    let uplink = Uplink::new(start, 8.0);
    assert_eq!(uplink.schedule_departure(start, 1000), at_ms(1));
    assert_eq!(uplink.schedule_departure(start, 2000), at_ms(3));
    assert_eq!(uplink.schedule_departure(at_ms(100), 1000), at_ms(101));
}

#[tokio::test]
async fn each_direction_takes_half_of_the_round_trip() {
    let fixture = Fixture::start(LONG_LINK, None).await;
    let (mut source, mut target) = fixture.connect_pair().await;
    for _ in 0..2 {
        let start = Instant::now();
        transfer_byte(&mut source, &mut target).await;
        assert!(start.elapsed() >= LONG_LINK.round_trip / 2);
        std::mem::swap(&mut source, &mut target);
    }
}

#[tokio::test]
async fn jitter_and_loss_preserve_the_stream() {
    let conditions = LinkConditions {
        round_trip: Duration::from_millis(4),
        jitter: Duration::from_millis(5),
        loss_probability: 0.01,
        ..IDEAL_LINK
    };
    let fixture = Fixture::start(conditions, None).await;
    let (dialer, target) = fixture.connect_pair().await;
    transfer_random_bytes(dialer, target, 2 * WINDOW_BYTES).await;
}

#[tokio::test]
async fn connections_of_one_node_share_its_bandwidth() {
    let fixture = Fixture::start(IDEAL_LINK, Some(40.0)).await;
    let (first, second) = (fixture.connect_pair().await, fixture.connect_pair().await);
    let start = Instant::now();
    tokio::join!(
        transfer_random_bytes(first.0, first.1, 1_000_000),
        transfer_random_bytes(second.0, second.1, 1_000_000),
    );
    assert!(start.elapsed() >= Duration::from_millis(400));
}

#[tokio::test]
async fn partition_holds_data_and_close_until_healed() {
    let fixture = Fixture::start(IDEAL_LINK, None).await;
    let (mut dialer, mut target) = fixture.connect_pair().await;
    fixture.wan.set_partition(&[vec![0], vec![1]], false);
    dialer.write_all(b"order").await.unwrap();
    dialer.shutdown().await.unwrap();
    target.shutdown().await.unwrap();
    tokio::join!(assert_nothing_arrives(&mut dialer), assert_nothing_arrives(&mut target));

    fixture.wan.set_partition(&[], false);
    assert_eq!(read_until_closed(&mut target).await, b"order");
    assert_eq!(read_until_closed(&mut dialer).await, b"");
}

#[tokio::test]
async fn one_way_partition_blocks_only_the_first_side() {
    let fixture = Fixture::start(IDEAL_LINK, None).await;
    let (mut dialer, mut target) = fixture.connect_pair().await;
    fixture.wan.set_partition(&[vec![0], vec![1]], true);
    dialer.write_u8(1).await.unwrap();
    transfer_byte(&mut target, &mut dialer).await;
    assert_nothing_arrives(&mut target).await;
}

#[tokio::test]
async fn node_on_no_side_stays_reachable() {
    let fixture = Fixture::start(IDEAL_LINK, None).await;
    fixture.wan.set_partition(&[vec![0], vec![2]], false);
    let (mut dialer, mut target) = fixture.connect_pair().await;
    transfer_byte(&mut dialer, &mut target).await;
}

#[tokio::test]
async fn connection_attempt_during_a_partition_gets_no_answer() {
    let fixture = Fixture::start(IDEAL_LINK, None).await;
    fixture.wan.set_partition(&[vec![1], vec![0]], true);
    let mut dialer = fixture.dial_proxy().await;
    assert_nothing_arrives(&mut dialer).await;
    assert!(timeout(OBSERVATION_TIME, fixture.listener.accept()).await.is_err());

    fixture.wan.set_partition(&[], false);
    assert_eq!(read_until_closed(&mut dialer).await, b"");
    let (mut dialer, mut target) = fixture.connect_pair().await;
    transfer_byte(&mut dialer, &mut target).await;
}

#[tokio::test]
async fn blocked_link_applies_backpressure() {
    let fixture = Fixture::start(IDEAL_LINK, None).await;
    let (mut dialer, mut target) = fixture.connect_pair().await;
    fixture.wan.set_partition(&[vec![0], vec![1]], false);
    let block = vec![0; 1 << 20];
    let mut sent_bytes = 0;
    while let Ok(result) = timeout(OBSERVATION_TIME, dialer.write(&block)).await {
        sent_bytes += result.unwrap();
        // The margin is for the kernel's socket buffers.
        assert!(sent_bytes < 32 * WINDOW_BYTES, "the proxy buffers without a bound");
    }

    fixture.wan.set_partition(&[], false);
    dialer.shutdown().await.unwrap();
    assert_eq!(read_until_closed(&mut target).await.len(), sent_bytes);
}

#[tokio::test]
async fn datagrams_are_delayed_and_some_are_lost() {
    let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
    let conditions = LinkConditions { loss_probability: 0.2, ..LONG_LINK };
    let wan = Wan::start(&[socket.local_addr().unwrap(); 2], |_, _| conditions, None, None, 1)
        .await
        .unwrap();
    let started_at = Instant::now();
    for index in 0..100 {
        socket.send_to(&[index], wan.get_peer_addresses(0)[1]).await.unwrap();
    }
    let mut indexes = [0; 50];
    for buffer in indexes.chunks_mut(1) {
        timeout(TEST_TIMEOUT, socket.recv(buffer)).await.unwrap().unwrap();
        assert!(started_at.elapsed() >= LONG_LINK.round_trip / 2);
    }
    assert!(indexes.is_sorted() && indexes[49] > 49, "{indexes:?}");
}
