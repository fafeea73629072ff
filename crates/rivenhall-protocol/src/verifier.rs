//! Ed25519 verification: in batches, and once per signature.
//!
//! ZIP 215 gives a signature the same verdict alone and in any batch, so nodes agree however the
//! network groups their input.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::atomic::{AtomicU64, Ordering};

use ed25519_zebra::{VerificationKey, batch};
use parking_lot::Mutex;
use rand_core::utils::next_word_via_fill;
use rand_core::{TryCryptoRng, TryRng};

use crate::committee::Committee;
use crate::crypto::{Digest, Domain, PublicKey, Signature};
use crate::error::{PeerFault, ensure};
use crate::ids::NodeId;
use crate::signed::{Signable, Signed, build_signed_bytes};

/// Per signer: its headers and acks of 160 ms at 64 nodes. A copy from a second source arrives
/// within that time.
const RECENT_SIGNATURE_COUNT: usize = 32;

/// One member's key, and a cache that changes no verdict.
pub(crate) struct Verifier {
    key: VerificationKey,
    /// Valid signatures with their statements' digests, newest first.
    recent: Mutex<VecDeque<(Digest, Signature)>>,
    verified_count: AtomicU64,
}

impl Verifier {
    /// Rejects what is not a curve point, and points of small order. Under ZIP 215 the all-zero
    /// signature is valid for exactly those, so anybody could sign as such a node.
    pub(crate) fn new(key: PublicKey) -> Option<Self> {
        let key = VerificationKey::try_from(key.0).ok()?;
        let verifier = Self { key, recent: Mutex::default(), verified_count: AtomicU64::new(0) };
        key.verify(&[0; 64].into(), b"").is_err().then_some(verifier)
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

struct Entry<'a> {
    signer: NodeId,
    verifier: &'a Verifier,
    digest: Digest,
    signed_bytes: Vec<u8>,
    signature: Signature,
}

impl Entry<'_> {
    fn verify_alone(&self) -> Result<(), PeerFault> {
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
        let verifier = self.committee.get_verifier(signer)?;
        ensure(statement.epoch() == self.committee.epoch(), PeerFault::Signature(signer))?;
        if !verifier.recent.lock().contains(&(digest, signature)) {
            let signed_bytes = build_signed_bytes(statement, self.committee);
            self.entries.push(Entry { signer, verifier, digest, signed_bytes, signature });
        }
        Ok(())
    }

    /// The fault names the signer of the first invalid signature.
    pub(crate) fn verify(self) -> Result<(), PeerFault> {
        if self.entries.len() < 2 || !self.is_batch_valid() {
            self.entries.iter().try_for_each(Entry::verify_alone)?;
        }
        for Entry { verifier, digest, signature, .. } in self.entries {
            verifier.verified_count.fetch_add(1, Ordering::Relaxed);
            let mut recent = verifier.recent.lock();
            recent.truncate(RECENT_SIGNATURE_COUNT - 1);
            recent.push_front((digest, signature));
        }
        Ok(())
    }

    fn is_batch_valid(&self) -> bool {
        let mut batch = batch::Verifier::new();
        let mut transcript = Vec::new();
        for Entry { verifier, signed_bytes, signature, .. } in &self.entries {
            batch.queue((verifier.key.into(), signature.0.into(), signed_bytes));
            for part in [verifier.key.as_ref(), &signature.0, signed_bytes] {
                transcript.extend_from_slice(part);
            }
        }
        let stream = Domain::COEFFICIENTS.create_hasher().update(&transcript).finalize_xof();
        batch.verify(Coefficients(stream)).is_ok()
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

/// A forger who knew the coefficients of the batch equation could make two errors cancel. They are
/// a hash of every key, message and signature in the batch (Fiat-Shamir), so they need no RNG.
struct Coefficients(blake3::OutputReader);

impl TryRng for Coefficients {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        next_word_via_fill(self)
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        next_word_via_fill(self)
    }

    fn try_fill_bytes(&mut self, output: &mut [u8]) -> Result<(), Infallible> {
        self.0.fill(output);
        Ok(())
    }
}

impl TryCryptoRng for Coefficients {}

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::EIGHT_TORSION;
    use curve25519_dalek::{EdwardsPoint, Scalar};
    use sha2::Sha512;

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

    /// One statement per node, signed with the nonce 0 and `commitment` as the point R.
    fn sign_statements(commitment: [u8; 32]) -> Vec<SignedAnnouncement> {
        let committee = create_committee();
        let sign_statement = |node: NodeId| {
            let content = Hashed::new(Announcement { epoch: 0, node, incarnation: Incarnation(1) });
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
        let committee = create_committee();
        for (commitment, is_valid) in small_order.into_iter().chain(others) {
            let mut batch = SignatureBatch::new(&committee);
            sign_statements(commitment).iter().for_each(|it| batch.push(it).unwrap());
            assert_eq!(batch.is_batch_valid(), is_valid);
            assert!(batch.entries.iter().all(|entry| entry.verify_alone().is_ok() == is_valid));
        }
    }

    #[test]
    fn b6_errors_that_cancel_in_a_sum_are_attributed_to_their_first_signer() {
        let mut statements = sign_statements(EIGHT_TORSION[0].compress().0);
        for (statement, error) in statements[2..].iter_mut().zip([Scalar::ONE, -Scalar::ONE]) {
            let response = statement.signature.0.last_chunk_mut().unwrap();
            *response = (Scalar::from_bytes_mod_order(*response) + error).to_bytes();
        }
        let committee = create_committee();
        for _ in 0..2 {
            let result = verify_signatures(&statements, &committee);
            assert_eq!(result, Err(PeerFault::Signature(NodeId(2))));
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
