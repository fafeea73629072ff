//! The UDP datagrams to one node. Unlike a stream's bytes, they are really dropped.

use std::{
    collections::{BTreeMap, HashMap},
    io,
    net::SocketAddr,
    sync::Arc,
};

use bytes::Bytes;
use rand::rngs::SmallRng;
use tokio::{
    net::UdpSocket,
    time::{Instant, sleep_until},
};

use super::proxy::{Link, WINDOW_BYTES, read_bytes};

/// Forwards what arrives at `socket` to `target_address`, in each link's order. `links` is indexed by
/// the port of the sending node.
pub(super) async fn proxy_datagrams(
    socket: UdpSocket,
    target_address: SocketAddr,
    links: HashMap<u16, Arc<Link>>,
    mut rng: SmallRng,
) -> io::Error {
    // By arrival time and number. Each link has its queued bytes and its last arrival time.
    let mut queue = BTreeMap::<(Instant, u64), (u16, Bytes)>::new();
    let (mut loads, mut received_count) = (HashMap::<u16, (usize, Instant)>::new(), 0);
    loop {
        let next_arrival = queue.first_key_value().map(|(key, _)| key.0);
        tokio::select! {
            ready = socket.readable() => {
                let mut port = 0;
                let receive = |buffer: &mut [u8]| {
                    let (size_bytes, source) = socket.try_recv_from(buffer)?;
                    port = source.port();
                    Ok(size_bytes)
                };
                let data = match ready.and_then(|()| read_bytes(receive)) {
                    Ok(data) => data,
                    Err(error) if error.kind() == io::ErrorKind::WouldBlock => continue,
                    Err(error) => return error,
                };
                let Some(link) = links.get(&port) else { continue };
                let (queued_bytes, arrival) = loads.entry(port).or_insert((0, Instant::now()));
                if *queued_bytes < WINDOW_BYTES
                    && let Some(delay) = link.conditions.sample_datagram_delay(data.len(), &mut rng)
                {
                    *queued_bytes += data.len();
                    *arrival = (link.schedule_departure(data.len()) + delay).max(*arrival);
                    received_count += 1;
                    queue.insert((*arrival, received_count), (port, data));
                }
            }
            () = sleep_until(next_arrival.unwrap_or_else(Instant::now)), if !queue.is_empty() => {
                let (_, (port, data)) = queue.pop_first().expect("the queue is not empty");
                loads.entry(port).and_modify(|(queued_bytes, _)| *queued_bytes -= data.len());
                if !*links[&port].is_blocked.borrow() {
                    let _ = socket.send_to(&data, target_address).await;
                }
            }
        }
    }
}
