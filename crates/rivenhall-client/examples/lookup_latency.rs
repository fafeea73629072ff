//! `fill` publishes small messages, and `measure` times look-ups of random ones among them.
//!
//! Up to 2,000 producers at a time take turns, so with many of them every message is a run of its own.

use std::time::Instant;

use rivenhall_client::{Client, MessageKey, ProducerOptions, Publication};

type Result<T = ()> = std::result::Result<T, Box<dyn std::error::Error>>;

const USAGE: &str = "usage: lookup_latency fill|measure PROFILE FIRM PRODUCER_COUNT MESSAGES_EACH";
const ACTIVE_COUNT: u64 = 2000;
const SAMPLE_COUNT: usize = 1000;

#[tokio::main]
async fn main() -> Result {
    let [mode, profile_path, firm, producer_count, message_count] =
        <[_; 5]>::try_from(Vec::from_iter(std::env::args().skip(1))).map_err(|_| USAGE)?;
    let client = Client::connect(profile_path).await?;
    let (producer_count, message_count) = (producer_count.parse()?, message_count.parse()?);
    match mode.as_str() {
        "fill" => fill_log(&client, producer_count, message_count).await,
        _ => measure_lookups(&client, &firm, producer_count, message_count).await,
    }
}

async fn fill_log(client: &Client, producer_count: u64, message_count: u64) -> Result {
    for first_index in (0..producer_count).step_by(ACTIVE_COUNT as usize) {
        let mut producers = Vec::new();
        for index in first_index..producer_count.min(first_index + ACTIVE_COUNT) {
            let name = Some(format!("account-{index}").parse()?);
            producers.push(client.create_producer(ProducerOptions { name, ..Default::default() })?);
        }
        let mut outcomes = Vec::new();
        for number in 1..=message_count {
            for producer in &producers {
                let publication = Publication::new("order", format!("{number:016}"));
                outcomes.push(producer.publish(publication).await);
            }
            if outcomes.len() >= ACTIVE_COUNT as usize || number == message_count {
                for outcome in outcomes.drain(..) {
                    outcome.await.into_result()?;
                }
            }
        }
    }
    Ok(())
}

async fn measure_lookups(
    client: &Client,
    firm: &str,
    producer_count: u64,
    message_count: u64,
) -> Result {
    let draw_key = |numbers: std::ops::RangeInclusive<u64>| {
        let (index, number) = (rand::random_range(0..producer_count), rand::random_range(numbers));
        format!("{firm}/account-{index}/{number}").parse::<MessageKey>().map(|key| (key, number))
    };
    let (mut ids, mut rows) = (Vec::new(), Vec::new());
    for kind in ["message by number", "message by ID", "certificate by number", "missing number"] {
        let mut durations = Vec::new();
        for index in 0..SAMPLE_COUNT {
            let ((key, number), start_time) = (draw_key(1..=message_count)?, Instant::now());
            match kind {
                "message by number" => {
                    let message = client.get_message(key).await?;
                    assert_eq!(message.payload(), format!("{number:016}").as_bytes());
                    ids.push(message.id());
                }
                "message by ID" => {
                    assert_eq!(client.get_message(ids[index]).await?.id(), ids[index])
                }
                "missing number" => {
                    let (key, _) = draw_key(message_count + 1..=message_count + 1)?;
                    assert!(client.get_message(key).await.is_err());
                }
                _ => assert_eq!(client.get_certificate(key).await?.producer_sequence, number),
            }
            durations.push(start_time.elapsed());
        }
        let first = durations[0];
        durations.sort_unstable();
        let [median, p99, max] = [50, 99, 100].map(|it| durations[SAMPLE_COUNT * it / 100 - 1]);
        rows.push(format!(
            "{kind}: first {first:.2?}, p50 {median:.2?}, p99 {p99:.2?}, max {max:.2?}"
        ));
    }
    println!("{}", rows.join("\n"));
    Ok(())
}
