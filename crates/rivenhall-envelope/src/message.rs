//! One message of a session: its key, its commitment to that key, and its ciphertext.

use std::fmt;

use aws_lc_rs::aead::{self, AES_256_GCM, Aad, LessSafeKey, UnboundKey};
use aws_lc_rs::constant_time::verify_slices_are_equal;
use serde::{Deserialize, Serialize};

use crate::{
    EnvelopeError, Session, SessionHeader, TRUNCATED, expand_key, hash_bytes, put_text, take_array,
};

const COMMITMENT_BYTES: usize = 32;
const TAG_BYTES: usize = 16;

/// Random. With it, two plaintexts under one number get different keys.
pub type Nonce = [u8; 16];

/// What a ciphertext is bound to.
#[derive(Clone, Copy, Debug)]
pub struct Context<'a> {
    pub firm: &'a str,
    pub producer: &'a str,
    pub producer_sequence: u64,
    pub subject: &'a str,
}

impl Context<'_> {
    fn encode(&self) -> Vec<u8> {
        let text_bytes = self.firm.len() + self.producer.len() + self.subject.len();
        let mut output = Vec::with_capacity(3 + 8 + text_bytes);
        put_text(&mut output, self.firm);
        put_text(&mut output, self.producer);
        output.extend(self.producer_sequence.to_le_bytes());
        put_text(&mut output, self.subject);
        output
    }
}

/// Decrypts one message, and reveals nothing about the session key.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct MessageKey(#[serde(with = "hex")] pub [u8; 32]);

impl MessageKey {
    /// AES-GCM alone would let a sender craft one ciphertext that is authentic under two keys.
    fn compute_commitment(&self) -> [u8; COMMITMENT_BYTES] {
        const LABEL: [u8; 22] = *b"rivenhall/1/commitment";
        let mut input = [0; LABEL.len() + 32];
        input[..LABEL.len()].copy_from_slice(&LABEL);
        input[LABEL.len()..].copy_from_slice(&self.0);
        hash_bytes(&input)
    }

    /// The AEAD's nonce is constant, because a key encrypts only one plaintext.
    fn create_cipher(&self) -> (LessSafeKey, aead::Nonce) {
        let key = UnboundKey::new(&AES_256_GCM, &self.0).expect("the key has 32 bytes");
        (LessSafeKey::new(key), aead::Nonce::assume_unique_for_key([0; aead::NONCE_LEN]))
    }
}

impl fmt::Debug for MessageKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("MessageKey").finish_non_exhaustive()
    }
}

/// The payload of a private message, split into its fields.
#[derive(Clone, Copy, Debug)]
pub struct Envelope<'a> {
    pub header: SessionHeader<'a>,
    nonce: &'a Nonce,
    commitment: &'a [u8; COMMITMENT_BYTES],
    ciphertext: &'a [u8],
    tag: &'a [u8; TAG_BYTES],
}

impl<'a> Envelope<'a> {
    pub fn parse(mut input: &'a [u8]) -> Result<Self, EnvelopeError> {
        let header = SessionHeader::split_off(&mut input)?;
        let (nonce, commitment) = (take_array(&mut input)?, take_array(&mut input)?);
        let (ciphertext, tag) = input.split_last_chunk().ok_or(TRUNCATED)?;
        Ok(Self { header, nonce, commitment, ciphertext, tag })
    }

    /// Returns the plaintext, if `key` is the only one that the envelope commits to.
    pub fn decrypt(&self, key: &MessageKey, context: Context) -> Result<Vec<u8>, EnvelopeError> {
        verify_slices_are_equal(&key.compute_commitment(), self.commitment)
            .map_err(|_| EnvelopeError::MessageKey)?;
        let ((cipher, nonce), aad) = (key.create_cipher(), Aad::from(context.encode()));
        let mut plaintext = vec![0; self.ciphertext.len()];
        (cipher.open_separate_gather(nonce, aad, self.ciphertext, self.tag, &mut plaintext))
            .map_err(|_| EnvelopeError::Ciphertext)?;
        Ok(plaintext)
    }
}

impl Session {
    /// What an envelope adds to its plaintext.
    pub fn get_overhead_bytes(&self) -> usize {
        self.header().as_bytes().len() + size_of::<Nonce>() + COMMITMENT_BYTES + TAG_BYTES
    }

    /// Returns the envelope. `nonce` must not be used for another plaintext in the same context.
    pub fn encrypt(&self, nonce: &Nonce, context: Context, plaintext: &[u8]) -> Vec<u8> {
        let context = context.encode();
        let key = self.derive_key(nonce, &context);
        let mut envelope = Vec::with_capacity(self.get_overhead_bytes() + plaintext.len());
        for field in [self.header().as_bytes(), nonce, &key.compute_commitment(), plaintext] {
            envelope.extend_from_slice(field);
        }
        let ((cipher, nonce), offset) = (key.create_cipher(), envelope.len() - plaintext.len());
        let tag =
            cipher.seal_in_place_separate_tag(nonce, Aad::from(context), &mut envelope[offset..]);
        envelope.extend_from_slice(tag.expect("a payload is far below 64 GiB").as_ref());
        envelope
    }

    /// `envelope` must have this session's header.
    pub fn derive_message_key(&self, envelope: &Envelope, context: Context) -> MessageKey {
        self.derive_key(envelope.nonce, &context.encode())
    }

    fn derive_key(&self, nonce: &Nonce, context: &[u8]) -> MessageKey {
        MessageKey(expand_key(&self.key, &[b"rivenhall/1/message", nonce, context]))
    }
}
