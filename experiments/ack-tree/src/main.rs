//! Prints the time to compute an ack's root, and the size of a certificate, for several hash trees.
//! `journal/decisions/ack-encoding.md` has the results.

use std::hint::black_box;
use std::time::Instant;

use blake3::IncrementCounter;
use blake3::platform::Platform;

type Digest = [u8; 32];

/// A signed statement and a tip, as postcard encodes them.
const FIXED_VOTE_BYTES: usize = 176;
const ENCODED_DIGEST_BYTES: usize = 33;
const LANE_COUNT: usize = 16;

/// Hashes each `SIZE_BYTES` of `input` in a SIMD lane. The last part is padded with zeros.
fn hash_parts<const SIZE_BYTES: usize>(input: &[u8]) -> Vec<Digest> {
    let (parts, remainder) = input.as_chunks::<SIZE_BYTES>();
    let mut last = [0; SIZE_BYTES];
    last[..remainder.len()].copy_from_slice(remainder);
    let count = input.len().div_ceil(SIZE_BYTES);
    let mut digests = vec![[0; 32]; count.next_multiple_of(LANE_COUNT)];
    for offset in (0..count).step_by(LANE_COUNT) {
        let group: [_; LANE_COUNT] =
            std::array::from_fn(|lane| parts.get(offset + lane).unwrap_or(&last));
        let group = &group[..(count - offset).min(LANE_COUNT).next_power_of_two()];
        let output = digests[offset..].as_flattened_mut();
        Platform::detect().hash_many(group, &[7; 8], 0, IncrementCounter::No, 16, 1, 10, output);
    }
    digests.truncate(count);
    digests
}

/// A binary tree whose leaves have `SIZE_BYTES` of `input` each.
fn compute_root<const SIZE_BYTES: usize>(input: &[u8]) -> Digest {
    let mut level = hash_parts::<SIZE_BYTES>(input);
    while level.len() > 1 {
        level = hash_parts::<64>(level.as_flattened());
    }
    level[0]
}

fn measure_us(input: &[u8], hash: fn(&[u8]) -> Digest) -> f64 {
    let durations = (0..200).map(|_| {
        let start = Instant::now();
        for _ in 0..100 {
            black_box(hash(black_box(input)));
        }
        start.elapsed()
    });
    durations.min().unwrap_or_default().as_secs_f64() * 1e4
}

fn main() {
    // The label, the input bytes per chain, the chains per leaf, and the function.
    let trees: [(_, usize, usize, fn(&[u8]) -> Digest); 6] = [
        ("Binary, hashing every tip", 64, 1, compute_root::<64>),
        ("Binary, with cached hashes of tips", 32, 2, compute_root::<64>),
        ("4 cached hashes per leaf", 32, 4, compute_root::<128>),
        ("8 cached hashes per leaf", 32, 8, compute_root::<256>),
        ("16 cached hashes per leaf", 32, 16, compute_root::<512>),
        ("BLAKE3's tree, 32 per chunk", 32, 32, |input| blake3::hash(input).into()),
    ];
    println!("| µs per root; KB per certificate | 4 | 64 | 256 | 1,000 | 4,096 |");
    for (label, entry_bytes, leaf_width, hash) in trees {
        print!("| {label} |");
        for node_count in [4_usize, 64, 256, 1000, 4096] {
            let depth = node_count.div_ceil(leaf_width).next_power_of_two().ilog2() as usize;
            let path_length = leaf_width.min(node_count) - 1 + depth;
            let vote_bytes = FIXED_VOTE_BYTES + path_length * ENCODED_DIGEST_BYTES;
            let size_kb = ((node_count * 2 / 3 + 1) * vote_bytes) as f64 / 1e3;
            print!(" {:.2}; {size_kb:.1} |", measure_us(&vec![1; node_count * entry_bytes], hash));
        }
        println!();
    }
}
