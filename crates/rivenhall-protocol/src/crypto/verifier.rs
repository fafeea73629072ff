//! Ed25519 verification: with a table for each member's key, and once per signature.
//!
//! The verdict is that of ZIP 215, `8 (sB - kA - R) = 0`. An honest signature also satisfies
//! `R = sB - kA`, which implies it and is quick to check with the tables. The library decides every
//! other case, so nodes agree whichever tables they have built.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{LazyLock, OnceLock};

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::{EdwardsPoint, Scalar};
use ed25519_zebra::VerificationKey;
use parking_lot::Mutex;
use rivenhall_curve::{DigitBits, PointTable, Sum, compute_sums};
use sha2::{Digest as _, Sha512};

use crate::crypto::signed::{Signable, Signed, build_signed_bytes};
use crate::crypto::{Digest, PublicKey, Signature};
use crate::membership::committee::Committee;
use crate::types::error::{PeerFault, ensure};
use crate::types::ids::NodeId;

/// Per signer: its headers and acks of 160 ms at 64 nodes. A copy from a second source arrives
/// within that time.
const RECENT_SIGNATURE_COUNT: usize = 32;

/// Building a table costs as much as this many verifications without one. So an auditor's check of
/// one certificate builds none.
const TABLE_THRESHOLD_COUNT: u64 = 16;

/// Every verification reads it, so it stays in the cache although it is larger than a key's.
static BASE_POINT_TABLE: LazyLock<PointTable> =
    LazyLock::new(|| PointTable::new(ED25519_BASEPOINT_POINT, DigitBits::Eight));

/// One member's key, and caches that change no verdict.
pub(crate) struct Verifier {
    key: VerificationKey,
    negated_point: EdwardsPoint,
    digit_bits: DigitBits,
    table: OnceLock<PointTable>,
    recent: Mutex<RecentSignatures>,
    verified_count: AtomicU64,
}

impl Verifier {
    /// Rejects what is not a curve point, and points of small order. Under ZIP 215 the all-zero
    /// signature is valid for exactly those, so anybody could sign as such a node.
    pub(crate) fn new(key: PublicKey, node_count: usize) -> Option<Self> {
        let point = CompressedEdwardsY(key.0).decompress().filter(|it| !it.is_small_order())?;
        Some(Self {
            key: VerificationKey::try_from(key.0).ok()?,
            negated_point: -point,
            digit_bits: DigitBits::from_table_count(node_count),
            table: OnceLock::new(),
            recent: Mutex::default(),
            verified_count: AtomicU64::new(0),
        })
    }

    pub(crate) fn build_table(&self) -> &PointTable {
        self.table.get_or_init(|| PointTable::new(self.negated_point, self.digit_bits))
    }

    fn get_table(&self) -> Option<&PointTable> {
        let is_due = self.get_verified_count() >= TABLE_THRESHOLD_COUNT;
        if is_due { Some(self.build_table()) } else { self.table.get() }
    }

    pub(crate) fn get_verified_count(&self) -> u64 {
        self.verified_count.load(Ordering::Relaxed)
    }
}

/// Omits the cache, because the model checker identifies a replica's state by this text.
impl std::fmt::Debug for Verifier {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Verifier").finish_non_exhaustive()
    }
}

/// A ring buffer of valid signatures, with the digests of their statements.
#[derive(Default)]
struct RecentSignatures {
    /// The first byte of each digest, so that a miss reads one cache line instead of 48.
    tags: [u8; RECENT_SIGNATURE_COUNT],
    entries: [Option<(Digest, Signature)>; RECENT_SIGNATURE_COUNT],
    next_index: usize,
}

impl RecentSignatures {
    fn contains(&self, digest: Digest, signature: Signature) -> bool {
        let mut slots = self.tags.iter().zip(&self.entries);
        slots.any(|(&tag, entry)| tag == digest.0[0] && *entry == Some((digest, signature)))
    }

    fn insert(&mut self, digest: Digest, signature: Signature) {
        self.tags[self.next_index] = digest.0[0];
        self.entries[self.next_index] = Some((digest, signature));
        self.next_index = (self.next_index + 1) % RECENT_SIGNATURE_COUNT;
    }
}

struct Entry<'a> {
    signer: NodeId,
    verifier: &'a Verifier,
    digest: Digest,
    signed_bytes: Vec<u8>,
    signature: Signature,
}

impl Entry<'_> {
    /// `sB - kA`. `None` if the key has no table yet, or `s` is not reduced.
    fn prepare_sum(&self) -> Option<Sum<'_>> {
        let key_table = self.verifier.get_table()?;
        let (commitment, response) = self.signature.0.split_last_chunk()?;
        let response = Scalar::from_canonical_bytes(*response).into_option()?;
        let hasher = Sha512::new_with_prefix(commitment).chain_update(self.verifier.key);
        let challenge = Scalar::from_hash(hasher.chain_update(&self.signed_bytes));
        Some([(response, &BASE_POINT_TABLE), (challenge, key_table)])
    }

    fn verify_without_table(&self) -> Result<(), PeerFault> {
        let result = self.verifier.key.verify(&self.signature.0.into(), &self.signed_bytes);
        result.or(Err(PeerFault::Signature(self.signer)))
    }
}

/// Signatures that are still to be checked.
#[must_use]
pub(crate) struct SignatureBatch<'a> {
    committee: &'a Committee,
    entries: Vec<Entry<'a>>,
}

impl<'a> SignatureBatch<'a> {
    pub(crate) fn new(committee: &'a Committee) -> Self {
        Self { committee, entries: Vec::new() }
    }

    pub(crate) fn push<T: Signable>(&mut self, statement: &Signed<T>) -> Result<(), PeerFault> {
        let (signer, digest, signature) =
            (statement.signer(), statement.digest(), statement.signature);
        let committee = self.committee.resolve_epoch(statement.epoch())?;
        let verifier = committee.get_verifier(signer)?;
        ensure(committee.is_member(signer), PeerFault::Signature(signer))?;
        if !verifier.recent.lock().contains(digest, signature) {
            let signed_bytes = build_signed_bytes(statement, committee);
            self.entries.push(Entry { signer, verifier, digest, signed_bytes, signature });
        }
        Ok(())
    }

    /// The fault names the signer of the first invalid signature.
    pub(crate) fn verify(self) -> Result<(), PeerFault> {
        if self.entries.is_empty() {
            return Ok(());
        }
        self.list_unconfirmed().try_for_each(Entry::verify_without_table)?;
        for Entry { verifier, digest, signature, .. } in self.entries {
            verifier.verified_count.fetch_add(1, Ordering::Relaxed);
            verifier.recent.lock().insert(digest, signature);
        }
        Ok(())
    }

    /// The entries that the tables do not show to be valid.
    fn list_unconfirmed(&self) -> impl Iterator<Item = &Entry<'a>> {
        let sums = Vec::from_iter(self.entries.iter().map(Entry::prepare_sum));
        let prepared = Vec::from_iter(sums.iter().flatten().copied());
        let mut encodings = compute_sums(&prepared).into_iter();
        self.entries.iter().zip(sums).filter_map(move |(entry, sum)| {
            let encoding = sum.and_then(|_| encodings.next());
            let is_confirmed = encoding.is_some_and(|it| entry.signature.0.starts_with(&it.0));
            (!is_confirmed).then_some(entry)
        })
    }
}

pub(crate) fn verify_signatures<'a, T: Signable + 'a>(
    statements: impl IntoIterator<Item = &'a Signed<T>>,
    committee: &Committee,
) -> Result<(), PeerFault> {
    let mut batch = SignatureBatch::new(committee);
    statements.into_iter().try_for_each(|statement| batch.push(statement))?;
    batch.verify()
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::EIGHT_TORSION;

    use super::*;
    use crate::{Announcement, Hashed, Incarnation, Limits, Member, SignedAnnouncement};

    const NODE_COUNT: u16 = 4;

    fn get_secret(node: u16) -> Scalar {
        Scalar::from(node + 1)
    }

    fn create_committee() -> Committee {
        let create_member = |node| Member {
            firm: "firm".into(),
            public_key: PublicKey(EdwardsPoint::mul_base(&get_secret(node)).compress().0),
        };
        Committee::new((0..NODE_COUNT).map(create_member).collect(), Limits::default()).unwrap()
    }

    /// One committee for each subset of the keys, which have tables.
    fn create_committees() -> impl Iterator<Item = Committee> {
        (0..1 << NODE_COUNT).map(|subset| {
            let committee = create_committee();
            for node in committee.node_ids().filter(|node| subset >> node.0 & 1 == 1) {
                let count = &committee.get_verifier(node).unwrap().verified_count;
                count.store(TABLE_THRESHOLD_COUNT, Ordering::Relaxed);
            }
            committee
        })
    }

    /// One statement per node, signed with the nonce 0 and `commitment` as the point R.
    fn sign_statements(commitment: [u8; 32]) -> Vec<SignedAnnouncement> {
        let committee = create_committee();
        let sign_statement = |node: NodeId| {
            let content = Hashed::new(Announcement::new(0, node, Incarnation(1)));
            let message = build_signed_bytes(&content, &committee);
            let input = [&commitment[..], &committee.public_key(node).0, &message].concat();
            let response = Scalar::hash_from_bytes::<Sha512>(&input) * get_secret(node.0);
            let signature = [commitment, response.to_bytes()].concat().try_into().unwrap();
            Signed { content, signature: Signature(signature) }
        };
        committee.node_ids().map(sign_statement).collect()
    }

    #[test]
    fn b6_single_and_batch_verification_agree_on_unusual_points() {
        let small_order = EIGHT_TORSION.map(|point| (point.compress().0, true));
        let others = [
            // Non-canonical encodings of the identity, the base point, and no point.
            ("0100000000000000000000000000000000000000000000000000000000000080", true),
            ("eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f", true),
            ("5866666666666666666666666666666666666666666666666666666666666666", false),
            ("0200000000000000000000000000000000000000000000000000000000000000", false),
        ]
        .map(|(text, is_valid)| (text.parse::<Digest>().unwrap().0, is_valid));
        for committee in create_committees() {
            for (commitment, is_valid) in small_order.into_iter().chain(others) {
                let statements = sign_statements(commitment);
                assert_eq!(statements[0].verify_signature(&committee).is_ok(), is_valid);
                assert_eq!(verify_signatures(&statements[1..], &committee).is_ok(), is_valid);
            }
        }
    }

    #[test]
    fn b6_tables_confirm_a_signature_of_the_library_and_no_altered_one() {
        let keys = [1, 2, 3, 4].map(|seed| crate::SigningKey::from_seed([seed; 32]));
        let members =
            keys.iter().map(|it| Member { firm: "firm".into(), public_key: it.public_key() });
        let committee = Committee::new(members.collect(), Limits::default()).unwrap();
        let sign_statement = |number| {
            let incarnation = Incarnation(number);
            Signed::new(Announcement::new(0, NodeId(0), incarnation), &committee, &keys[0])
        };
        let is_confirmed = |statement: &SignedAnnouncement| {
            let mut batch = SignatureBatch::new(&committee);
            batch.push(statement).unwrap();
            batch.list_unconfirmed().count() == 0
        };
        for number in 0..2 * TABLE_THRESHOLD_COUNT {
            assert_eq!(is_confirmed(&sign_statement(number)), number >= TABLE_THRESHOLD_COUNT);
            sign_statement(number).verify_signature(&committee).unwrap();
        }
        let statement = sign_statement(1000);
        let flip_bit = |bit_index: usize| {
            let mut altered = statement.clone();
            altered.signature.0[bit_index / 8] ^= 1 << (bit_index % 8);
            altered
        };
        // Adding the group order, which is -1 + 1, to `s` keeps the equation true.
        let (mut unreduced, mut carry) = (statement.clone(), true);
        for (byte, addend) in unreduced.signature.0[32..].iter_mut().zip((-Scalar::ONE).to_bytes())
        {
            (*byte, carry) = byte.carrying_add(addend, carry);
        }
        let other_content = Signed { signature: statement.signature, ..sign_statement(1001) };
        for altered in (0..512).map(flip_bit).chain([unreduced, other_content]) {
            assert!(!is_confirmed(&altered) && altered.verify_signature(&committee).is_err());
        }
    }

    #[test]
    fn b6_errors_that_cancel_in_a_sum_are_attributed_to_their_first_signer() {
        let mut statements = sign_statements(EIGHT_TORSION[0].compress().0);
        for (statement, error) in statements[2..].iter_mut().zip([Scalar::ONE, -Scalar::ONE]) {
            let response = statement.signature.0.last_chunk_mut().unwrap();
            *response = (Scalar::from_bytes_mod_order(*response) + error).to_bytes();
        }
        for committee in create_committees() {
            for _ in 0..2 {
                let result = verify_signatures(&statements, &committee);
                assert_eq!(result, Err(PeerFault::Signature(NodeId(2))));
            }
        }
    }

    #[test]
    fn only_the_same_statement_with_the_same_signature_skips_verification() {
        let committee = create_committee();
        let statement = sign_statements(EIGHT_TORSION[0].compress().0).remove(0);
        (0..2).for_each(|_| statement.verify_signature(&committee).unwrap());
        assert_eq!(committee.count_verified_signatures(), 1);
        let content = Hashed::new(Announcement { incarnation: Incarnation(2), ..**statement });
        let other_content = Signed { content, ..statement };
        let other_signature = Signed { signature: Signature([1; 64]), ..statement };
        for forged in [other_content, other_signature] {
            assert!(forged.verify_signature(&committee).is_err());
        }
    }
}
