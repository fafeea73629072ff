//! A firm's private encryption keys, and the signed public key that its nodes publish.

use std::path::PathBuf;
use std::time::SystemTime;

use rivenhall_api::{FileError, FirmEntry, load_toml, read_text};
use rivenhall_envelope::Keyring;
use rivenhall_protocol::{Digest, EncryptionKey, InvalidInput};

use super::files::{PRIVATE_MODE, PUBLIC_MODE, write_file, write_toml};
use super::firm::FirmDirectory;
use crate::encryption_key::PUBLIC_KEY_FILE;
use crate::error::Result;

pub(super) const KEYRING_FILE: &str = "encryption.key";

impl FirmDirectory {
    pub fn keyring_path(&self) -> PathBuf {
        self.path().join(KEYRING_FILE)
    }

    pub fn encryption_key_path(&self) -> PathBuf {
        self.path().join(PUBLIC_KEY_FILE)
    }

    /// Adds a private key to the keyring, and makes its public key the firm's current one.
    pub fn generate_encryption_key(&self) -> Result<EncryptionKey> {
        let committee = self.load_committee().map_err(|error| {
            let rule = format!("an encryption key is signed for one committee, so assemble or copy its file first: {error}");
            InvalidInput::new("firm directory", self.path().display(), rule)
        })?;
        self.generate_cluster_key(committee.genesis_digest())
    }

    pub(super) fn generate_cluster_key(&self, genesis_digest: Digest) -> Result<EncryptionKey> {
        let FirmEntry { name: firm, governance_key, .. } = self.load_member()?.firm;
        if governance_key.is_none() {
            let rule = "it has no governance key; run `rivenhall keygen governance` first";
            return Err(InvalidInput::new("firm directory", self.path().display(), rule).into());
        }
        let (keyring_path, key_path) = (self.keyring_path(), self.encryption_key_path());
        let text = if keyring_path.exists() { read_text(&keyring_path)? } else { String::new() };
        let mut keyring: Keyring =
            text.parse().map_err(|reason| FileError::new_invalid(&keyring_path, reason))?;
        let previous: Option<EncryptionKey> =
            key_path.exists().then(|| load_toml(&key_path)).transpose()?;
        // The time keeps versions rising in a directory that is restored from an old backup.
        let unix_s = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        let version = previous.map_or(unix_s, |key| unix_s.max(key.version.saturating_add(1)));
        let private_key = rand::random();
        let public_key = keyring.insert_key(&private_key);
        let signed_bytes =
            EncryptionKey::build_signed_bytes(genesis_digest, &firm, version, &public_key);
        let (_, signature) = self.sign_with_governance_key(&signed_bytes)?;
        let line = format!("{} # version {version}", hex::encode(private_key));
        let lines = text.lines().chain([line.as_str()]).flat_map(|line| [line, "\n"]);
        // In this order, a crash never publishes a key that the firm lacks.
        write_file(&keyring_path, &String::from_iter(lines), PRIVATE_MODE)?;
        let key = EncryptionKey { firm, version, public_key, signature };
        write_toml(&key_path, &key, PUBLIC_MODE).map(|()| key)
    }
}
