//! `stored_encoding` shows exactly the messages that a subscription without it shows.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, RngExt, SeedableRng};
use rivenhall_api::GrpcClient;
use rivenhall_api::proto::{EndCursor, SubscribeRequest};

use crate::cluster::start_quorum;
use crate::streams::{
    SubscribeCall, create_id, create_request, create_requirement, list_numbers, publish_all,
};

const MESSAGE_COUNT: u64 = 120;

/// Number `n` is the message 0:`n`.
fn get_subject(number: u64) -> &'static str {
    if number % 11 < 8 { "common" } else { "rare" }
}

async fn compare_encodings(client: &GrpcClient, random: &mut StdRng) {
    for round in 0..20 {
        let (start, end) = match round {
            0 => (0, MESSAGE_COUNT),
            _ => (random.random_range(0..50), random.random_range(50..=MESSAGE_COUNT)),
        };
        let subject = [None, None, Some("common"), Some("rare")][round % 4];
        let mut results = Vec::new();
        for stored_encoding in [false, true] {
            let request = SubscribeRequest {
                cursor: vec![create_id(0, start)],
                subject_patterns: subject.iter().map(|&it| it.into()).collect(),
                until: (end < MESSAGE_COUNT)
                    .then(|| EndCursor { entries: vec![create_id(0, end)] }),
                omit_fingerprints: round % 3 == 1,
                stored_encoding,
                ..Default::default()
            };
            let mut call = SubscribeCall::open_request(client, request).await.unwrap();
            for batch in call.read_response().await.unwrap().batches {
                assert!(if stored_encoding {
                    batch.messages.is_empty()
                } else {
                    batch.runs.is_empty()
                });
            }
            results.push(call.read_until(&[create_id(0, end)]).await);
            assert_eq!(call.get_cursor(), [create_id(0, end)]);
        }
        let expected = (start + 1..=end)
            .filter(|&it| subject.is_none_or(|subject| subject == get_subject(it)));
        assert_eq!(list_numbers(&results[1]), Vec::from_iter(expected));
        assert!(results[0].iter().all(|it| it.headers.len() as u64 == it.producer_sequence % 4));
        assert!(results[0] == results[1], "round {round}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn both_encodings_agree_for_any_cursor_filter_and_end_from_memory_and_from_disk() {
    let (mut cluster, client) = start_quorum().await;
    let mut random = StdRng::seed_from_u64(1);
    for first_number in (1..=MESSAGE_COUNT).step_by(10) {
        let mut request = create_request("orders", first_number..=first_number + 9);
        for (number, message) in (first_number..).zip(&mut request.messages) {
            let mut payload =
                vec![0; *[0, 100, 100, 2048, 2048, 9000, 70_000].choose(&mut random).unwrap()];
            random.fill_bytes(&mut payload);
            (message.subject, message.payload) = (get_subject(number).into(), payload.into());
            message.headers =
                (0..number % 4).map(|it| (format!("key-{it}"), "é".repeat(it as usize))).collect();
            let requirement_count = if number > 10 { number as usize % 3 } else { 0 };
            message.requires = vec![create_requirement("firm-0", "orders", 7); requirement_count];
        }
        publish_all(&client, [request]).await.assert_certified(first_number..=first_number + 9);
    }
    compare_encodings(&client, &mut random).await;
    cluster.stop_node(0).await;
    cluster.start_node(0).await;
    compare_encodings(&cluster.connect_client(0).await, &mut random).await;
}
