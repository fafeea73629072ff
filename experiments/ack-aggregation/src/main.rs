//! The CPU time and bytes of one round of acks at one node: all-to-all, against one aggregate per
//! region. `journal/decisions/ack-aggregation.md` has the results. Run it with `cargo run
//! --release`.
//!
//! With aggregation, one node of each region proposes a vector of tips. The members that have stored
//! those batches sign it, and every node receives one vector and one multi-signature per region.

use std::hint::black_box;
use std::time::Instant;

use blst::BLST_ERROR::BLST_SUCCESS;
use blst::min_pk as bls;
use ed25519_dalek::{self as ed25519, Signer};
use rivenhall_protocol::*;

const REGION_COUNT: usize = 8;
const ROUND_COUNT: u64 = 9;
const FLUSHES_PER_ROUND: usize = 4;
const BLS_DOMAIN: &[u8] = b"BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_";

/// A way for a region's members to sign one digest together.
trait Scheme {
    const NAME: &str;
    fn new(node_count: usize) -> Self;
    fn sign_digest(&self, signer: usize, digest: &[u8]) -> Vec<u8>;
    fn combine_shares(&self, shares: &[Vec<u8>]) -> Vec<u8>;
    fn verify_aggregate(&self, signers: &[usize], digest: &[u8], aggregate: &[u8]) -> bool;

    /// The aggregator verifies single shares only if their combination is invalid.
    fn aggregate_shares(
        &self,
        digest: &[u8],
        shares: &[(usize, Vec<u8>)],
    ) -> (Vec<usize>, Vec<u8>) {
        let (signers, all): (Vec<_>, Vec<_>) = shares.iter().cloned().unzip();
        let aggregate = self.combine_shares(&all);
        if self.verify_aggregate(&signers, digest, &aggregate) {
            return (signers, aggregate);
        }
        let valid =
            shares.iter().filter(|(signer, it)| self.verify_aggregate(&[*signer], digest, it));
        let (signers, valid): (Vec<_>, Vec<_>) = valid.cloned().unzip();
        (signers, self.combine_shares(&valid))
    }
}

struct Bls(Vec<(bls::SecretKey, bls::PublicKey)>);

impl Scheme for Bls {
    const NAME: &str = "BLS";

    fn new(node_count: usize) -> Self {
        let keys =
            (0..node_count).map(|it| bls::SecretKey::key_gen(&create_seed(it), &[]).unwrap());
        Self(keys.map(|key| (key.clone(), key.sk_to_pk())).collect())
    }

    fn sign_digest(&self, signer: usize, digest: &[u8]) -> Vec<u8> {
        self.0[signer].0.sign(digest, BLS_DOMAIN, &[]).serialize().into()
    }

    fn combine_shares(&self, shares: &[Vec<u8>]) -> Vec<u8> {
        let shares = Vec::from_iter(shares.iter().map(Vec::as_slice));
        let sum = bls::AggregateSignature::aggregate_serialized(&shares, false).unwrap();
        sum.to_signature().serialize().into()
    }

    fn verify_aggregate(&self, signers: &[usize], digest: &[u8], aggregate: &[u8]) -> bool {
        let keys = Vec::from_iter(signers.iter().map(|&signer| &self.0[signer].1));
        bls::Signature::deserialize(aggregate).is_ok_and(|it| {
            it.fast_aggregate_verify(true, digest, BLS_DOMAIN, &keys) == BLST_SUCCESS
        })
    }
}

/// The signatures side by side, which needs no second kind of key.
struct Ed25519List(Vec<ed25519::SigningKey>);

impl Scheme for Ed25519List {
    const NAME: &str = "Ed25519 list";

    fn new(node_count: usize) -> Self {
        Self((0..node_count).map(|node| create_seed(node).into()).collect())
    }

    fn sign_digest(&self, signer: usize, digest: &[u8]) -> Vec<u8> {
        self.0[signer].sign(digest).to_vec()
    }

    fn combine_shares(&self, shares: &[Vec<u8>]) -> Vec<u8> {
        shares.concat()
    }

    fn verify_aggregate(&self, signers: &[usize], digest: &[u8], aggregate: &[u8]) -> bool {
        let keys = Vec::from_iter(signers.iter().map(|&signer| self.0[signer].verifying_key()));
        let shares =
            Vec::from_iter(aggregate.as_chunks().0.iter().map(ed25519::Signature::from_bytes));
        ed25519::verify_batch(&vec![digest; keys.len()], &shares, &keys).is_ok()
    }
}

fn create_seed(node: usize) -> [u8; 32] {
    blake3::hash(&node.to_le_bytes()).into()
}

/// Each signer lacks the newest batch of a different part of the chains.
fn sign_ack(signer: usize, round: u64, committee: &Committee) -> Ack {
    let create_tip = |chain: usize| {
        let height = Height(round + u64::from(chain < signer * 617 % committee.size()));
        let digest = Digest(create_seed(chain << 16 | height.0 as usize));
        Tip { height, digest, ..Tip::default() }
    };
    let tips = Vec::from_iter((0..committee.size()).map(create_tip));
    let heights = vec![Height(round); committee.size()];
    let progress = Progress::new(heights.clone(), heights);
    let key = SigningKey::from_seed(create_seed(signer));
    Ack::sign(
        NodeId(signer as u16),
        round + 1,
        IncarnationView::default(),
        tips,
        progress,
        committee,
        &key,
    )
}

/// Adds the duration of `work` to `total_ms`.
fn time_work<T>(total_ms: &mut f64, work: impl FnOnce() -> T) -> T {
    let (started_at, result) = (Instant::now(), black_box(work()));
    *total_ms += started_at.elapsed().as_secs_f64() * 1e3;
    result
}

/// Both ends of a connection. A relay sends as many acks as it receives.
struct Connection(AckEncoder, AckDecoder);

impl Connection {
    fn new(committee: &Committee) -> Self {
        Self(AckEncoder::new(committee), AckDecoder::new(committee))
    }

    /// Encodes, decodes and verifies `acks` with the product's code, and returns their size.
    fn transfer_acks(&mut self, acks: &[Ack], committee: &Committee) -> usize {
        let Self(encoder, decoder) = self;
        let frames = Vec::from_iter(acks.iter().map(|ack| encoder.encode_ack(ack).to_frame()));
        let bundle =
            frames.iter().map(|it| UnverifiedMessage::Ack(decoder.decode_ack(it).unwrap()));
        black_box(PeerMessage::decode_bundle(bundle, committee).unwrap());
        frames.iter().map(|frame| frame.len()).sum()
    }
}

fn compute_medians<const N: usize>(run_round: impl FnMut(u64) -> [f64; N]) -> [f64; N] {
    let mut rounds = Vec::from_iter((0..ROUND_COUNT).map(run_round));
    std::array::from_fn(|index| {
        rounds.sort_by(|left, right| left[index].total_cmp(&right[index]));
        rounds[rounds.len() / 2][index]
    })
}

fn measure_all_to_all(committee: &Committee) {
    let relay_count = committee.size() / REGION_COUNT;
    let mut relays = Vec::from_iter((0..relay_count).map(|_| Connection::new(committee)));
    let [node_ms, kilobytes] = compute_medians(|round| {
        let (mut node_ms, mut size_bytes) = (0.0, 0);
        for (rank, relay) in relays.iter_mut().enumerate() {
            let signers = (rank * REGION_COUNT..).take(REGION_COUNT);
            let acks = Vec::from_iter(signers.map(|signer| sign_ack(signer, round, committee)));
            for bundle in acks.chunks(REGION_COUNT / FLUSHES_PER_ROUND) {
                size_bytes += time_work(&mut node_ms, || relay.transfer_acks(bundle, committee));
            }
        }
        [node_ms, size_bytes as f64 / 1e3]
    });
    println!("  all-to-all: {node_ms:.1} ms, {kilobytes:.0} KB");
}

fn measure_aggregation<S: Scheme>(committee: &Committee) {
    let (scheme, mut connection) = (S::new(committee.size()), Connection::new(committee));
    let [node_ms, kilobytes, aggregator_ms, with_liar_ms] = compute_medians(|round| {
        let (mut node_ms, mut size_bytes, mut aggregator_ms, mut with_liar_ms) = (0.0, 0, 0.0, 0.0);
        for region in 0..REGION_COUNT {
            let proposal = sign_ack(region, round, committee);
            let digest = &proposal.statement.digest().0;
            let members = (region..committee.size()).step_by(REGION_COUNT);
            let mut shares = Vec::from_iter(members.map(|it| (it, scheme.sign_digest(it, digest))));
            let (signers, aggregate) = scheme.aggregate_shares(digest, &shares);
            size_bytes += aggregate.len() + signers.len().div_ceil(8);
            time_work(&mut node_ms, || {
                size_bytes += connection.transfer_acks(std::slice::from_ref(&proposal), committee);
                assert!(scheme.verify_aggregate(&signers, digest, &aggregate));
            });
            if region == 0 {
                time_work(&mut node_ms, || scheme.sign_digest(0, digest));
                time_work(&mut aggregator_ms, || scheme.aggregate_shares(digest, &shares));
                shares[1].1 = scheme.sign_digest(shares[1].0, b"another vector");
                let (signers, aggregate) =
                    time_work(&mut with_liar_ms, || scheme.aggregate_shares(digest, &shares));
                assert_eq!(signers.len(), shares.len() - 1);
                assert!(scheme.verify_aggregate(&signers, digest, &aggregate));
            }
        }
        [node_ms, size_bytes as f64 / 1e3, aggregator_ms, with_liar_ms]
    });
    println!(
        "  {}: {node_ms:.1} ms, {kilobytes:.0} KB; the aggregator adds {aggregator_ms:.1} ms, or \
         {with_liar_ms:.1} ms with a lying member",
        S::NAME
    );
}

fn main() {
    for node_count in [64, 256, 1000] {
        let create_member = |node| Member {
            firm: format!("firm-{node}"),
            public_key: SigningKey::from_seed(create_seed(node)).public_key(),
        };
        let members = (0..node_count).map(create_member).collect();
        let committee = Committee::new(members, Limits::default()).unwrap();
        committee.build_verification_tables();
        println!("{node_count} nodes, per round:");
        measure_all_to_all(&committee);
        measure_aggregation::<Ed25519List>(&committee);
        measure_aggregation::<Bls>(&committee);
    }
}
