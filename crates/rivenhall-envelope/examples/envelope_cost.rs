//! Prints what an envelope costs per message and per session, on one core. The goal is at most 3 us
//! for a message of 2 KB with three readers, at the sender and at each reader.
//!
//! `cargo run --release -p rivenhall-envelope --example envelope_cost`

#[path = "../tests/envelope/fixture.rs"]
mod fixture;

use std::hint::black_box;
use std::time::Instant;

use rivenhall_envelope::{Context, Envelope, Session};

use self::fixture::{CONTEXT, Fixture};

/// The median of 9 runs, in microseconds per call.
fn measure_calls<T>(call_count: usize, mut call: impl FnMut(usize) -> T) -> f64 {
    let mut runs = [(); 9].map(|()| {
        let start_time = Instant::now();
        (0..call_count).for_each(|index| drop(black_box(call(index))));
        start_time.elapsed().as_secs_f64() * 1e6 / call_count as f64
    });
    runs.sort_by(f64::total_cmp);
    runs[runs.len() / 2]
}

fn main() {
    let fixture = Fixture::new();
    // Three readers and the sender.
    let create_session = || Session::generate(CONTEXT.firm, &fixture.keys[..4]).unwrap();
    let session = create_session();
    let create_context = |index| Context { producer_sequence: index as u64, ..CONTEXT };
    println!("{:>9} {:>10} {:>10}", "bytes", "sender us", "reader us");
    for size_bytes in [0, 100, 2048, 30_000, 1_000_000] {
        // The inputs exceed the L2 cache, except the smallest.
        let count = (16 << 20) / (size_bytes + 4096);
        let plaintexts = Vec::from_iter(
            (0..count).map(|_| Vec::from_iter(rand::random_iter().take(size_bytes))),
        );
        let encrypt = |index: usize| {
            session.encrypt(&rand::random(), create_context(index), &plaintexts[index])
        };
        let envelopes = Vec::from_iter((0..count).map(encrypt));
        let decrypt = |index: usize| {
            let (envelope, context) =
                (Envelope::parse(&envelopes[index]).unwrap(), create_context(index));
            assert_eq!(envelope.header.as_bytes(), session.header().as_bytes());
            envelope.decrypt(&session.derive_message_key(&envelope, context), context).unwrap()
        };
        assert!((0..count).all(|index| decrypt(index) == plaintexts[index]));
        let (sender_us, reader_us) = (measure_calls(count, encrypt), measure_calls(count, decrypt));
        println!("{size_bytes:>9} {sender_us:>10.2} {reader_us:>10.2}");
    }
    let bytes = session.encrypt(&rand::random(), CONTEXT, &[]);
    let envelope = Envelope::parse(&bytes).unwrap();
    let open_session = |reader| fixture.open_session(&envelope, CONTEXT.firm, reader).unwrap();
    println!(
        "per session: sender {:.0} us, reader {:.0} us; per message: {} bytes",
        measure_calls(50, |_| create_session()),
        measure_calls(50, |_| open_session(1)),
        session.get_overhead_bytes(),
    );
}
