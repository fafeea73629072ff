//! Name renewal, which needs a controlled clock, and the window's rules under random histories.

use std::collections::HashMap;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rivenhall_protocol::{Committee, Limits, Member, Receipt, SigningKey};
use tokio::sync::Semaphore;

use super::*;

fn create_window(options: &ProducerOptions) -> Window {
    let create_member = |index| Member {
        firm: format!("firm-{index}"),
        public_key: SigningKey::from_seed([index; 32]).public_key(),
    };
    let committee = Committee::new((0..4).map(create_member).collect(), Limits::default());
    Window::new(
        SharedCommittee::new(committee.unwrap().into()),
        "firm-0".into(),
        "app",
        options,
        Duration::ZERO,
    )
}

fn push_payload(window: &mut Window, payload: Vec<u8>, unix_time: Duration) -> PendingOutcome {
    let permit = Arc::new(Semaphore::new(1)).try_acquire_owned().unwrap();
    window.push(Publication::new("orders", payload).into(), permit, unix_time)
}

fn certify_first(window: &mut Window) {
    let receipt = Receipt {
        id: "0:1".parse().unwrap(),
        producer_sequence: window.first_sequence(),
        fingerprint: Digest([0; 32]),
        duplicate: false,
    };
    window.handle_receipts(vec![Certified { receipt, certificate: None }]);
}

#[test]
fn generated_name_is_renewed_when_old_once_nothing_is_unresolved() {
    let mut window = create_window(&ProducerOptions::default());
    let old_name = window.name().clone();
    assert_eq!(push_payload(&mut window, vec![], Duration::ZERO).producer_sequence(), Some(1));
    assert_eq!(push_payload(&mut window, vec![], NAME_RENEWAL_AGE).producer_sequence(), Some(2));
    assert_eq!(*window.name(), old_name);
    assert!(!window.is_name_overdue(NAME_RENEWAL_AGE) && window.is_name_overdue(NAME_OVERDUE_AGE));

    window.take_request(&Cursor::default(), true);
    certify_first(&mut window);
    certify_first(&mut window);
    assert_eq!(push_payload(&mut window, vec![], NAME_RENEWAL_AGE).producer_sequence(), Some(1));
    assert_eq!(window.name().created_unix_ms(), Some(NAME_RENEWAL_AGE.as_millis() as u64));
}

/// Sends `payloads`, and gives up without a response.
fn make_unknown(window: &mut Window, payloads: &[u8]) {
    payloads.iter().for_each(|&it| drop(push_payload(window, vec![it], Duration::ZERO)));
    window.take_request(&Cursor::default(), true);
    window.end_attempt();
    window.fail_all(crate::Error::Shutdown.into(), None);
}

fn is_unknown(mut pending: PendingOutcome) -> bool {
    matches!(pending.receiver.try_recv().unwrap(), Outcome::Unknown(_))
}

#[test]
fn repetition_of_an_unknown_message_is_never_refused() {
    for (name, is_resumed) in
        [(Some("payments"), false), (Some("payments"), true), (None, false), (None, true)]
    {
        let name = name.map(|it| it.parse().unwrap());
        let mut window = create_window(&ProducerOptions { name, ..Default::default() });
        make_unknown(&mut window, &[1, 2]);
        if is_resumed {
            window.resume(Duration::ZERO);
        }
        let outcomes = [2, 3, 1].map(|it| push_payload(&mut window, vec![it], Duration::ZERO));
        window.fail_all(crate::Error::Shutdown.into(), None);
        assert_eq!(outcomes.map(is_unknown), [true, false, true]);
    }
}

#[test]
fn first_message_under_a_new_name_follows_the_last_receipt() {
    for cause in ["age", "resume", "expiry"] {
        let mut window = create_window(&ProducerOptions::default());
        let old_name = window.name().to_string();
        drop(push_payload(&mut window, vec![], Duration::ZERO));
        window.take_request(&Cursor::default(), false);
        certify_first(&mut window);
        if cause == "resume" {
            make_unknown(&mut window, &[1]);
            window.resume(Duration::ZERO);
        }
        let unix_time = if cause == "age" { NAME_RENEWAL_AGE } else { Duration::ZERO };
        drop(push_payload(&mut window, vec![], unix_time));
        assert!(cause != "expiry" || window.replace_unused_name(1 << 40));
        let request = window.take_request(&Cursor::default(), false);
        assert_ne!(request.producer, old_name);
        let expected = proto::MessageId { sender: 0, sequence: 1 };
        assert_eq!(
            (request.first_producer_sequence, request.after),
            (1, vec![expected]),
            "{cause}"
        );
    }
}

#[test]
fn expired_name_is_replaced_only_while_no_outcome_is_unknown() {
    for sent_count in [1, 2] {
        let mut window = create_window(&ProducerOptions::default());
        (0..sent_count).for_each(|_| drop(push_payload(&mut window, vec![], Duration::ZERO)));
        window.take_request(&Cursor::default(), true);
        certify_first(&mut window);
        window.end_attempt();
        assert_eq!(window.replace_unused_name(1 << 40), sent_count == 1);
    }
}

#[test]
fn chosen_name_is_never_renewed() {
    let mut window = create_window(&ProducerOptions::new_named("payments".parse().unwrap(), 7));
    assert_eq!(push_payload(&mut window, vec![], NAME_OVERDUE_AGE).producer_sequence(), Some(7));
    assert!(!window.is_name_overdue(NAME_OVERDUE_AGE));
    assert_eq!(window.name().as_str(), "payments");
}

#[test]
fn request_holds_everything_queued_up_to_the_target_size() {
    let mut window = create_window(&ProducerOptions::default());
    for size_bytes in [10, 10, 10, TARGET_REQUEST_BYTES, 10] {
        drop(push_payload(&mut window, vec![0; size_bytes], Duration::ZERO));
    }
    let counts = [(); 3].map(|()| window.take_request(&Cursor::default(), true).messages.len());
    assert_eq!(counts, [3, 1, 1]);
}

#[test]
fn refused_producer_probes_with_one_request_and_then_sends_half_as_much() {
    let mut window = create_window(&ProducerOptions::default());
    (0..100).for_each(|_| drop(push_payload(&mut window, vec![0; 40_000], Duration::ZERO)));
    let send_all = |window: &mut Window| {
        while window.can_send() {
            window.take_request(&Cursor::default(), true);
        }
        window.in_flight_count()
    };
    let refusal = proto::Refusal {
        reason: proto::RefusalReason::Overloaded.into(),
        retry_delay_ms: Some(100),
        ..Default::default()
    };
    assert_eq!(send_all(&mut window), 100);
    for _ in 0..5 {
        window.handle_refusal(&refusal).unwrap();
        window.end_attempt();
        assert_eq!(send_all(&mut window), 1);
    }
    certify_first(&mut window);
    assert_eq!(send_all(&mut window), 51);
}

/// The model's node may deliver every message that it is sent and does not refuse.
#[test]
fn number_never_has_two_contents_and_refused_message_is_never_deliverable() {
    let mut total = ProducerCounters::default();
    for seed in 0..200 {
        let mut random = StdRng::seed_from_u64(seed);
        let name = (seed % 2 == 0).then(|| "payments".parse().unwrap());
        let mut window = create_window(&ProducerOptions { name, ..Default::default() });
        let mut in_flight = VecDeque::new();
        let mut deliverable = HashMap::new();
        let mut pending = Vec::new();
        let mut unknown_payloads = Vec::new();
        for _ in 0..300 {
            match random.random_range(0..10) {
                0..3 => {
                    let payload = vec![random.random_range(0..2)];
                    let outcome = push_payload(&mut window, payload.clone(), Duration::ZERO);
                    let key = outcome.producer_sequence.map(|n| (window.name().to_string(), n));
                    pending.push((key, payload, outcome.receiver));
                }
                3..5 if window.can_send() => {
                    let request = window.take_request(&Cursor::default(), true);
                    for (number, message) in
                        (request.first_producer_sequence..).zip(request.messages)
                    {
                        let key = (request.producer.clone(), number);
                        let earlier_payload = deliverable.get(&key).unwrap_or(&message.payload);
                        assert_eq!(*earlier_payload, message.payload, "seed {seed}");
                        in_flight.push_back((key, message.payload));
                    }
                }
                5 if !in_flight.is_empty() => {
                    deliverable.extend(in_flight.pop_front());
                    certify_first(&mut window);
                }
                action @ 6..9 => {
                    let accepted_count = random.random_range(0..=in_flight.len());
                    if let Some(((_, number), _)) = in_flight.split_off(accepted_count).front() {
                        let refusal = proto::Refusal {
                            first_producer_sequence: *number,
                            ..Default::default()
                        };
                        window.handle_refusal(&refusal).unwrap();
                    }
                    deliverable.extend(in_flight.drain(..));
                    window.end_attempt();
                    if action == 8 {
                        window.fail_all(crate::Error::Shutdown.into(), None);
                    }
                }
                _ if window.is_empty() => drop(window.resume(Duration::ZERO)),
                _ => {}
            }
            let earlier_count = unknown_payloads.len();
            pending.retain_mut(|(key, payload, receiver)| {
                let Ok(outcome) = receiver.try_recv() else { return true };
                // Without a chosen name and a number, only its content identifies a repetition.
                let is_repetition = !(key.is_some() && window.name().is_named())
                    && unknown_payloads[..earlier_count].contains(payload);
                let is_deliverable =
                    is_repetition || key.as_ref().is_some_and(|it| deliverable.contains_key(it));
                let is_refused = matches!(outcome, Outcome::Refused(_));
                assert_eq!(is_refused, !is_deliverable, "seed {seed}: {outcome:?}");
                if let Outcome::Unknown(_) = outcome {
                    unknown_payloads.push(payload.clone());
                }
                false
            });
        }
        total.certified_count += window.counters.certified_count;
        total.refused_count += window.counters.refused_count;
        total.unknown_count += window.counters.unknown_count;
    }
    let least_count = total.certified_count.min(total.refused_count).min(total.unknown_count);
    assert!(least_count > 500, "the histories do not cover all outcomes: {total:?}");
}
