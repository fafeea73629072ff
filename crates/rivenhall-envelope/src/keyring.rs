//! A firm's private encryption keys, and the text of their file.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use hex::FromHex;
use hpke::kem::X25519HkdfSha256;
use hpke::{Deserializable, Kem, Serializable};
use zeroize::Zeroizing;

pub(crate) type PrivateKey = <X25519HkdfSha256 as Kem>::PrivateKey;

/// By public key. It holds the keys of earlier versions too, for older messages.
#[derive(Clone, Default)]
pub struct Keyring(BTreeMap<[u8; 32], PrivateKey>);

impl Keyring {
    /// Adds an X25519 private key, and returns its public key.
    pub fn insert_key(&mut self, bytes: &[u8; 32]) -> [u8; 32] {
        let key = PrivateKey::from_bytes(bytes).expect("any 32 bytes are an X25519 key");
        let public_key = X25519HkdfSha256::sk_to_pk(&key).to_bytes().into();
        self.0.insert(public_key, key);
        public_key
    }

    pub fn has_key(&self, public_key: &[u8; 32]) -> bool {
        self.0.contains_key(public_key)
    }

    pub(crate) fn get_key(&self, public_key: &[u8; 32]) -> Option<&PrivateKey> {
        self.0.get(public_key)
    }
}

/// One key per line, in hexadecimal. `#` starts a comment.
impl FromStr for Keyring {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let mut keyring = Self::default();
        for (line_number, line) in (1..).zip(text.lines()) {
            let digits = line.split('#').next().unwrap_or_default().trim();
            if !digits.is_empty() {
                // The error omits the content, which may be most of a secret.
                let bytes = FromHex::from_hex(digits)
                    .map_err(|_| format!("line {line_number}: expected 64 hexadecimal digits"))?;
                keyring.insert_key(&Zeroizing::new(bytes));
            }
        }
        Ok(keyring)
    }
}

impl fmt::Debug for Keyring {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_set().entries(self.0.keys().map(hex::encode)).finish()
    }
}
