//! The UDP datagrams from one node to another. Unlike a stream's bytes, they are really dropped.

use std::{collections::VecDeque, io, net::SocketAddr};

use rand::rngs::SmallRng;
use tokio::{
    net::UdpSocket,
    time::{Instant, sleep_until},
};

use super::proxy::{Link, WINDOW_BYTES, read_bytes};

/// Forwards what arrives at `socket` to `target_address`, in order.
pub(super) async fn proxy_datagrams(
    socket: UdpSocket,
    target_address: SocketAddr,
    link: &Link,
    mut rng: SmallRng,
) -> io::Error {
    let (mut queue, mut queued_bytes) = (VecDeque::new(), 0);
    loop {
        let next_arrival = queue.front().map(|&(arrival, _)| arrival);
        tokio::select! {
            ready = socket.readable() => {
                let data = match ready.and_then(|()| read_bytes(|buffer| socket.try_recv(buffer))) {
                    Ok(data) => data,
                    Err(error) if error.kind() == io::ErrorKind::WouldBlock => continue,
                    Err(error) => return error,
                };
                if queued_bytes < WINDOW_BYTES
                    && let Some(delay) = link.conditions.sample_datagram_delay(data.len(), &mut rng)
                {
                    queued_bytes += data.len();
                    queue.push_back((link.schedule_departure(data.len()) + delay, data));
                }
            }
            () = sleep_until(next_arrival.unwrap_or_else(Instant::now)), if !queue.is_empty() => {
                let (_, data) = queue.pop_front().expect("the queue is not empty");
                queued_bytes -= data.len();
                if !*link.is_blocked.borrow() {
                    let _ = socket.send_to(&data, target_address).await;
                }
            }
        }
    }
}
