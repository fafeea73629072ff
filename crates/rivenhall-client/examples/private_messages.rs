//! Publishes or reads messages for `clients/python/benchmarks/privacy.py`, and checks each one.
//!
//! `private_messages publish|read PROFILE NAME PAYLOAD_FILE COUNT [READER]...`

use std::collections::VecDeque;
use std::error::Error;

use futures::FutureExt;
use rivenhall_client::{Bytes, Client, ProducerOptions, Publication, SubscribeOptions};

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [role, profile, name, path, count, readers @ ..] = &arguments[..] else {
        return Err("expected publish|read PROFILE NAME PAYLOAD_FILE COUNT [READER]...".into());
    };
    let (client, count) = (Client::connect(profile).await?, count.parse()?);
    let payload = Bytes::from(std::fs::read(path)?);
    if role == "read" {
        let options = SubscribeOptions { subjects: vec![name.parse()?], ..Default::default() };
        let mut subscriber = client.subscribe(options)?;
        for _ in 0..count {
            assert_eq!(*subscriber.read_message().await?.payload(), payload);
        }
        return Ok(());
    }
    let producer = client.create_producer(ProducerOptions::new_named(name.parse()?, 1))?;
    let readers = (!readers.is_empty()).then(|| readers.to_vec());
    let (publication, mut pending) =
        (Publication { readers, ..Publication::new(name, payload) }, VecDeque::new());
    for _ in 0..count {
        pending.push_back(producer.publish(publication.clone()).await);
        while let Some(outcome) = pending.front_mut().and_then(FutureExt::now_or_never) {
            pending.pop_front();
            outcome.into_result()?;
        }
    }
    for outcome in pending {
        outcome.await.into_result()?;
    }
    Ok(())
}
