//! Reads messages from the beginning, and prints the sum of their payloads' sizes.
//! `clients/python/benchmarks/reading.py` times it.

use rivenhall_api::{Connector, proto};
use rivenhall_client::{Client, SubscribeOptions};

const USAGE: &str = "usage: read_messages rust|grpc PROFILE MESSAGE_COUNT [PATTERN]...";

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let ([interface, profile_path, count], patterns) =
        arguments.split_first_chunk().ok_or(USAGE)?;
    let (expected_count, mut message_count, mut payload_bytes) = (count.parse()?, 0_usize, 0);
    let mut count_payload = |payload: &[u8]| {
        (message_count, payload_bytes) = (message_count + 1, payload_bytes + payload.len());
        message_count < expected_count
    };
    if interface == "rust" {
        let subjects = patterns.iter().map(|it| it.parse()).collect::<Result<_, _>>()?;
        let options = SubscribeOptions { subjects, ..Default::default() };
        let mut subscriber = Client::connect(profile_path).await?.subscribe(options)?;
        while count_payload(subscriber.read_message().await?.payload()) {}
    } else {
        let connector = Connector::load(profile_path)?;
        let mut client = connector.connect(&connector.endpoints()[0]).await?;
        let request =
            proto::SubscribeRequest { subject_patterns: patterns.into(), ..Default::default() };
        let mut responses = client.subscribe(request).await?.into_inner();
        while let Some(response) = responses.message().await?
            && response
                .batches
                .iter()
                .flat_map(|it| &it.messages)
                .all(|it| count_payload(&it.payload))
        {}
    }
    println!("{payload_bytes}");
    Ok(())
}
