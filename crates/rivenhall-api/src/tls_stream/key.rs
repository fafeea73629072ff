//! The traffic key of one direction: its derivation, its nonces and its updates (RFC 8446, sections
//! 5.2, 5.3, 7.2 and 7.3).

use aws_lc_rs::aead::{self, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use rustls::crypto::tls13::OkmBlock;
use rustls::{CipherSuite, ContentType, Error, Tls13CipherSuite};

use super::HEADER_BYTES;

/// What a record adds to its content, besides the header: the content type and the tag.
pub(super) const TRAILER_BYTES: usize = 1 + 16;
/// The content type and the version in the header of every protected record.
pub(super) const HEADER_PREFIX: [u8; 3] = [23, 3, 3];

pub(super) struct TrafficKey {
    suite: &'static Tls13CipherSuite,
    secret: OkmBlock,
    /// Boxed, because it is large and streams are moved between futures.
    key: Box<LessSafeKey>,
    iv: [u8; NONCE_LEN],
    /// Of the next record.
    pub(super) sequence_number: u64,
}

impl TrafficKey {
    pub(super) fn new(
        suite: &'static Tls13CipherSuite,
        secret: OkmBlock,
        sequence_number: u64,
    ) -> Self {
        let algorithm = match suite.common.suite {
            CipherSuite::TLS13_AES_128_GCM_SHA256 => &aead::AES_128_GCM,
            CipherSuite::TLS13_AES_256_GCM_SHA384 => &aead::AES_256_GCM,
            CipherSuite::TLS13_CHACHA20_POLY1305_SHA256 => &aead::CHACHA20_POLY1305,
            other => unreachable!("the crypto provider does not offer {other:?}"),
        };
        let key = expand_label(suite, &secret, "key", algorithm.key_len());
        let key = UnboundKey::new(algorithm, key.as_ref()).expect("it has the algorithm's length");
        let iv = expand_label(suite, &secret, "iv", NONCE_LEN);
        let iv = iv.as_ref().try_into().expect("it has the nonce's length");
        Self { suite, secret, key: LessSafeKey::new(key).into(), iv, sequence_number }
    }

    pub(super) fn update_secret(&mut self) {
        let size_bytes = self.secret.as_ref().len();
        let secret = expand_label(self.suite, &self.secret, "traffic upd", size_bytes);
        *self = Self::new(self.suite, secret, 0);
    }

    /// Whether the cipher's confidentiality limit allows only one more record with this key.
    pub(super) fn is_exhausted(&self) -> bool {
        self.sequence_number >= self.suite.common.confidentiality_limit - 1
    }

    /// Appends one record to `output`.
    pub(super) fn seal_record(&mut self, kind: ContentType, content: &[u8], output: &mut Vec<u8>) {
        let mut header = [0; HEADER_BYTES];
        let (prefix, length) = header.split_at_mut(HEADER_PREFIX.len());
        prefix.copy_from_slice(&HEADER_PREFIX);
        length.copy_from_slice(&((content.len() + TRAILER_BYTES) as u16).to_be_bytes());
        output.extend_from_slice(&header);
        let (nonce, aad) = (self.take_nonce(), Aad::from(header));
        let result = self.key.seal_out_of_place_append(nonce, aad, content, &[kind.into()], output);
        result.expect("a record is below the cipher's size limit");
    }

    /// Decrypts `record` in place. Returns the type and the size of the content after its header.
    pub(super) fn open_record(&mut self, record: &mut [u8]) -> Result<(ContentType, usize), Error> {
        let ((header, body), nonce) = (record.split_at_mut(HEADER_BYTES), self.take_nonce());
        let plaintext = self.key.open_in_place(nonce, Aad::from(header), body);
        let plaintext = plaintext.or(Err(Error::DecryptError))?;
        // Zeros may follow the content type.
        let size_bytes = plaintext.iter().rposition(|&byte| byte != 0);
        let size_bytes = size_bytes.ok_or(rustls::PeerMisbehaved::IllegalTlsInnerPlaintext)?;
        Ok((plaintext[size_bytes].into(), size_bytes))
    }

    fn take_nonce(&mut self) -> Nonce {
        let counter = u128::from(self.sequence_number).to_be_bytes();
        let counter = &counter[counter.len() - NONCE_LEN..];
        self.sequence_number += 1;
        Nonce::assume_unique_for_key(std::array::from_fn(|index| self.iv[index] ^ counter[index]))
    }
}

/// `HKDF-Expand-Label` with an empty context. The result is zeroed when it is dropped.
fn expand_label(
    suite: &Tls13CipherSuite,
    secret: &OkmBlock,
    label: &str,
    size_bytes: usize,
) -> OkmBlock {
    let label = format!("tls13 {label}");
    let info: [&[u8]; 3] = [&[0, size_bytes as u8, label.len() as u8], label.as_bytes(), &[0]];
    let block = suite.hkdf_provider.expander_for_okm(secret).expand_block(&info);
    OkmBlock::new(&block.as_ref()[..size_bytes])
}
