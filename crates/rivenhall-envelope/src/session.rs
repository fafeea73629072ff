//! The session key, and the header that wraps it for each reader.
//!
//! The header is a function of the key, the sending firm and the readers' signed keys. A reader
//! recomputes all of it, so what it accepts, every other reader unwraps to the same key.

use std::convert::Infallible;
use std::fmt;

use aws_lc_rs::constant_time::verify_slices_are_equal;
use aws_lc_rs::hkdf::{HKDF_SHA256, Prk};
use hpke::aead::ChaCha20Poly1305;
use hpke::kdf::HkdfSha256;
use hpke::kem::X25519HkdfSha256 as X25519;
use hpke::rand_core::{TryCryptoRng, TryRng, utils};
use hpke::{Deserializable, OpModeR, OpModeS, Serializable};
use rand::{RngExt, rand_core::UnwrapErr, rngs::SysRng};
use rivenhall_protocol::{Committee, EncryptionKey, Signature};
use zeroize::Zeroizing;

use crate::{EnvelopeError, Keyring, TRUNCATED, expand_key, hash_bytes, put_text, take_array};

/// With the sender's own firm. A reader spends about 0.2 ms on each, once per session.
pub const MAX_READERS: usize = 64;

const FORMAT_VERSION: u8 = 1;
/// The version, the public key and its signature.
const SIGNED_KEY_BYTES: usize = 8 + 32 + 64;
/// HPKE's encapsulated key, and the session key with its tag.
const WRAP_BYTES: usize = 32 + 32 + 16;
const COMMITMENT_BYTES: usize = 32;

/// A session key that is verified for every reader of its header.
pub struct Session {
    pub(crate) key: Prk,
    header: Vec<u8>,
}

/// A session header whose lengths are checked.
#[derive(Clone, Copy, Debug)]
pub struct SessionHeader<'a>(&'a [u8]);

/// The readers of a session header, each with a key that its firm has signed.
#[derive(Clone, Debug)]
pub struct VerifiedReaders<'a> {
    header: SessionHeader<'a>,
    sender: &'a str,
    keys: Vec<EncryptionKey>,
}

impl Session {
    /// A new session of the firm `sender`. `readers` are sorted by firm, and include the sender.
    pub fn generate(sender: &str, readers: &[EncryptionKey]) -> Result<Self, EnvelopeError> {
        // Forked processes share the state of `rand::rng()`.
        Self::from_key(&Zeroizing::new(UnwrapErr(SysRng).random()), sender, readers)
    }

    /// Like [`Self::generate`]. `key_bytes` must be random and secret.
    pub fn from_key(
        key_bytes: &[u8; 32],
        sender: &str,
        readers: &[EncryptionKey],
    ) -> Result<Self, EnvelopeError> {
        validate_readers(sender, readers)?;
        let mut header = vec![FORMAT_VERSION, readers.len() as u8];
        for reader in readers {
            put_text(&mut header, &reader.firm);
            header.extend(reader.version.to_le_bytes());
            header.extend(reader.public_key);
            header.extend(reader.signature.0);
        }
        let reader_digest = hash_bytes(&[&header, sender.as_bytes()].concat());
        let key = Prk::new_less_safe(HKDF_SHA256, key_bytes);
        let commitment = expand_key(&key, &[b"rivenhall/1/session", &reader_digest]);
        header.extend(commitment);
        for (index, reader) in (0..).zip(readers) {
            let seed = expand_key(&key, &[b"rivenhall/1/wrap", &reader_digest, &[index]]);
            let wrap_key = |public_key| {
                let (mode, mut seed) = (OpModeS::Base, WrapSeed(Some(seed.into())));
                hpke::single_shot_seal_with_rng::<ChaCha20Poly1305, HkdfSha256, X25519>(
                    &mode,
                    &public_key,
                    &commitment,
                    key_bytes,
                    &[],
                    &mut seed,
                )
            };
            let (encapsulated_key, ciphertext) = Deserializable::from_bytes(&reader.public_key)
                .and_then(wrap_key)
                .map_err(|_| EnvelopeError::WeakKey(reader.firm.clone()))?;
            header.extend(encapsulated_key.to_bytes());
            header.extend(ciphertext);
        }
        Ok(Self { key, header })
    }

    pub fn header(&self) -> SessionHeader<'_> {
        SessionHeader(&self.header)
    }
}

impl fmt::Debug for Session {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Session").finish_non_exhaustive()
    }
}

impl<'a> SessionHeader<'a> {
    /// Returns the header at the start of `input`, and advances past it. It allocates nothing.
    pub(crate) fn split_off(input: &mut &'a [u8]) -> Result<Self, EnvelopeError> {
        let start = *input;
        let &[version, reader_count] = take_array(input)?;
        if version != FORMAT_VERSION {
            return Err(EnvelopeError::Malformed("its format version is not 1"));
        }
        for _ in 0..reader_count {
            take_firm(input)?;
            take_array::<SIGNED_KEY_BYTES>(input)?;
        }
        let size_bytes = COMMITMENT_BYTES + usize::from(reader_count) * WRAP_BYTES;
        input.split_off(..size_bytes).ok_or(TRUNCATED)?;
        Ok(Self(&start[..start.len() - input.len()]))
    }

    pub fn as_bytes(self) -> &'a [u8] {
        self.0
    }

    /// `committee` is of the epoch that the message names. Without this check, the firm `sender` could
    /// list a counterparty with a key that it does not have.
    pub fn verify_readers(
        self,
        sender: &'a str,
        committee: &Committee,
    ) -> Result<VerifiedReaders<'a>, EnvelopeError> {
        let keys = self.decode_readers(sender)?;
        keys.iter().try_for_each(|key| key.verify(committee))?;
        Ok(VerifiedReaders { header: self, sender, keys })
    }

    /// The readers that the firm `sender` has listed, without any public-key operation.
    pub fn decode_readers(self, sender: &str) -> Result<Vec<EncryptionKey>, EnvelopeError> {
        let input = &mut &self.0[..];
        let &[_, reader_count] = take_array(input)?;
        let decode_reader = |_| {
            let firm = str::from_utf8(take_firm(input)?);
            Ok(EncryptionKey {
                firm: firm.map_err(|_| EnvelopeError::Malformed("a firm is not UTF-8"))?.into(),
                version: u64::from_le_bytes(*take_array(input)?),
                public_key: *take_array(input)?,
                signature: Signature(*take_array(input)?),
            })
        };
        let keys =
            (0..reader_count).map(decode_reader).collect::<Result<Vec<_>, EnvelopeError>>()?;
        validate_readers(sender, &keys).map(|()| keys)
    }
}

impl VerifiedReaders<'_> {
    /// Sorted.
    pub fn into_firms(self) -> Vec<String> {
        self.keys.into_iter().map(|key| key.firm).collect()
    }

    /// Unwraps the session key as the firm `reader`, and verifies the wraps of all readers. Returns
    /// `None` if `keyring` has no key that the header lists for `reader`.
    pub fn open_session(
        &self,
        reader: &str,
        keyring: &Keyring,
    ) -> Result<Option<Session>, EnvelopeError> {
        let Self { header: SessionHeader(header), sender, keys } = self;
        let find_private_key =
            |index: usize| Some((index, keyring.get_key(&keys[index].public_key)?));
        let index = keys.iter().position(|key| key.firm == reader);
        let Some((index, private_key)) = index.and_then(find_private_key) else { return Ok(None) };
        let (prefix, wraps) = header.split_at(header.len() - keys.len() * WRAP_BYTES);
        let commitment = &prefix[prefix.len() - COMMITMENT_BYTES..];
        let (encapsulated_key, ciphertext) = wraps[index * WRAP_BYTES..][..WRAP_BYTES].split_at(32);
        let key_bytes = Deserializable::from_bytes(encapsulated_key).and_then(|encapsulated_key| {
            hpke::single_shot_open::<ChaCha20Poly1305, HkdfSha256, X25519>(
                &OpModeR::Base,
                private_key,
                &encapsulated_key,
                commitment,
                ciphertext,
                &[],
            )
        });
        let key_bytes = Zeroizing::new(key_bytes.map_err(|_| EnvelopeError::Wraps)?);
        let session = Session::from_key(take_array(&mut &key_bytes[..])?, sender, keys)?;
        verify_slices_are_equal(&session.header, header).map_err(|_| EnvelopeError::Wraps)?;
        Ok(Some(session))
    }
}

fn take_firm<'a>(input: &mut &'a [u8]) -> Result<&'a [u8], EnvelopeError> {
    let &[size_bytes] = take_array(input)?;
    input.split_off(..usize::from(size_bytes)).ok_or(TRUNCATED)
}

fn validate_readers(sender: &str, readers: &[EncryptionKey]) -> Result<(), EnvelopeError> {
    let rule = if readers.len() > MAX_READERS {
        "it has more than 64 readers"
    } else if !readers.is_sorted_by(|first, second| first.firm < second.firm) {
        "its readers are repeated or not sorted"
    } else if readers.iter().all(|reader| reader.firm != sender) {
        "its readers omit the sending firm"
    } else {
        return Ok(());
    };
    Err(EnvelopeError::Malformed(rule))
}

/// Gives HPKE the `ikmE` of RFC 9180, which is the only randomness that it takes.
struct WrapSeed(Option<Zeroizing<[u8; 32]>>);

impl TryRng for WrapSeed {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        utils::next_word_via_fill(self)
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        utils::next_word_via_fill(self)
    }

    fn try_fill_bytes(&mut self, output: &mut [u8]) -> Result<(), Infallible> {
        output.copy_from_slice(&*self.0.take().expect("HPKE takes 32 random bytes once"));
        Ok(())
    }
}

impl TryCryptoRng for WrapSeed {}
