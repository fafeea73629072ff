//! The envelope of a private message, as `proto/rivenhall/v1/encryption.proto` specifies it.
//!
//! A [`Session`] holds one random key, wrapped with HPKE for each reader. Its encoding, the *session
//! header*, starts each of its envelopes. Each message has its own AES-256-GCM key, so a
//! [`MessageKey`] discloses one message.

#![forbid(unsafe_code)]

mod disclosure;
mod keyring;
mod message;
mod session;

pub use disclosure::{DisclosedCertificate, DisclosedContent, Disclosure, DisclosureError};
pub use keyring::Keyring;
pub use message::{Context, Envelope, MessageKey, Nonce};
use rivenhall_protocol::DirectoryError;
pub use session::{MAX_READERS, Session, SessionHeader, VerifiedReaders};

/// Why an envelope is rejected. Every reader finds the same envelopes invalid, but may name another cause.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum EnvelopeError {
    #[error("the envelope is malformed: {0}")]
    Malformed(&'static str),
    #[error(transparent)]
    ReaderKey(#[from] DirectoryError),
    #[error("the encryption key of firm {0:?} is not a valid X25519 key")]
    WeakKey(String),
    #[error("the readers' wraps do not all hold the committed session key")]
    Wraps,
    #[error("the message key does not match the envelope's commitment")]
    MessageKey,
    #[error("the ciphertext is not authentic for this firm, producer, number and subject")]
    Ciphertext,
}

/// HKDF-Expand with SHA-256 and 32 bytes of output. `info` is a concatenation.
fn expand_key(key: &aws_lc_rs::hkdf::Prk, info: &[&[u8]]) -> [u8; 32] {
    let mut output = [0; 32];
    let result = key.expand(info, aws_lc_rs::hkdf::HKDF_SHA256).and_then(|it| it.fill(&mut output));
    result.map(|()| output).expect("the output has the size of one hash")
}

fn hash_bytes(bytes: &[u8]) -> [u8; 32] {
    let digest = aws_lc_rs::digest::digest(&aws_lc_rs::digest::SHA256, bytes);
    digest.as_ref().try_into().expect("SHA-256 has 32 bytes")
}

/// `text` is a name or a subject, which has at most 255 bytes in a valid message.
fn put_text(output: &mut Vec<u8>, text: &str) {
    output.push(text.len() as u8);
    output.extend_from_slice(text.as_bytes());
}

fn take_array<'a, const N: usize>(input: &mut &'a [u8]) -> Result<&'a [u8; N], EnvelopeError> {
    let (array, remainder) = input.split_first_chunk().ok_or(TRUNCATED)?;
    *input = remainder;
    Ok(array)
}

const TRUNCATED: EnvelopeError = EnvelopeError::Malformed("it is truncated");
