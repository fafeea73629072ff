//! `Throughput.java` with the Rust client. `compare-throughput` runs both.

use std::collections::VecDeque;
use std::time::Instant;

use anyhow::{Result, bail, ensure};
use futures::FutureExt;
use rivenhall_client::{Bytes, Client, ProducerOptions, Publication, SubscribeOptions};

/// As in the Java client's library.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const POOL_BYTES: usize = 64 << 20;
const PUBLISH_ROUND_COUNT: usize = 2;
const REPLAY_ROUND_COUNT: usize = 3;

#[tokio::main]
async fn main() -> Result<()> {
    let [_, source, destination, size_bytes, count] = &Vec::from_iter(std::env::args())[..] else {
        bail!("usage: throughput SOURCE_PROFILE DESTINATION_PROFILE SIZE_BYTES COUNT");
    };
    let (size_bytes, count): (usize, usize) = (size_bytes.parse()?, count.parse()?);
    let create_payload = |_| Bytes::from_iter(rand::random_iter().take(size_bytes));
    let payloads = Vec::from_iter((0..POOL_BYTES / size_bytes).map(create_payload));
    let print_rate = |count: usize, start_time: Instant| {
        print!("{:.0} ", count as f64 / start_time.elapsed().as_secs_f64());
    };

    let producer = Client::connect(source).await?.create_producer(ProducerOptions::default())?;
    for round in 0..PUBLISH_ROUND_COUNT {
        let (start_time, mut pending) = (Instant::now(), VecDeque::new());
        for index in round * count..(round + 1) * count {
            let publication = Publication::new("orders", payloads[index % payloads.len()].clone());
            pending.push_back(producer.publish(publication).await);
            while let Some(outcome) = pending.front_mut().and_then(FutureExt::now_or_never) {
                outcome.into_result()?;
                pending.pop_front();
            }
        }
        for outcome in pending {
            outcome.await.into_result()?;
        }
        print_rate(count, start_time);
    }

    let client = Client::connect(destination).await?;
    for _ in 0..REPLAY_ROUND_COUNT {
        let (start_time, mut index) = (Instant::now(), 0);
        let mut subscriber = client.subscribe(SubscribeOptions::default())?;
        while index < PUBLISH_ROUND_COUNT * count {
            for message in subscriber.read_batch().await? {
                ensure!(*message.payload() == payloads[index % payloads.len()], "payload {index}");
                index += 1;
            }
        }
        print_rate(index, start_time);
    }
    Ok(())
}
