//! Times a signature in memory and inside a token, and the unwrapping of a seed.
//!
//! `cargo run --example pkcs11_cost -- 'pkcs11:token=LABEL;object=cost?module-path=FILE&pin-value=PIN'`

use std::error::Error;
use std::hint::black_box;
use std::time::Instant;

use rivenhall_node::pkcs11::TokenKey;
use rivenhall_protocol::SigningKey;

/// What a header or an ack signs: a domain tag, the epoch and two digests.
const SIGNED_BYTES: [u8; 104] = [0; 104];

fn print_times<T>(name: &str, run_count: usize, run: impl Fn() -> T) {
    let time_run = |_| {
        let started_at = Instant::now();
        black_box(run());
        started_at.elapsed()
    };
    let mut times = Vec::from_iter((0..run_count).map(time_run));
    times.sort();
    println!("{name}: p50 {:?}, p99 {:?}", times[run_count / 2], times[run_count * 99 / 100]);
}

fn main() -> Result<(), Box<dyn Error>> {
    let uri = std::env::args().nth(1).ok_or("expected a PKCS #11 URI")?.parse()?;
    let (seed, iv) = rand::random();
    let ciphertext = TokenKey::open(&uri)?.encrypt_seed(iv, &seed)?;
    let unwrap_seed = || TokenKey::open(&uri).and_then(|it| it.decrypt_seed(iv, &ciphertext));
    print_times("log in and unwrap", 100, || unwrap_seed().unwrap());
    let (key, token) = (SigningKey::from_seed(unwrap_seed()?), TokenKey::open(&uri)?);
    token.ensure_signing_key()?;
    print_times("sign in memory", 2000, || key.sign(&SIGNED_BYTES));
    print_times("sign in the token", 2000, || token.sign(&SIGNED_BYTES).unwrap());
    Ok(())
}
