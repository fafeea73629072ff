//! The files of signing keys and governance keys. Each has a seed, a seed that a PKCS #11 token has
//! encrypted, or the URI of a key that signs inside a token.

use std::path::Path;

use hex::FromHex;
use rivenhall_api::{load_toml, read_text};
use rivenhall_protocol::{PublicKey, Signature, SigningKey};
use serde::{Deserialize, Serialize};

use crate::error::{NodeError, Result};
use crate::pkcs11::{Pkcs11Error, Pkcs11Uri, TokenKey};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct TokenFile {
    pkcs11_uri: Pkcs11Uri,
    public_key: PublicKey,
    /// Without it, the URI names the key itself.
    wrapped_seed: Option<WrappedSeed>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct WrappedSeed {
    #[serde(with = "hex")]
    iv: [u8; 16],
    #[serde(with = "hex")]
    ciphertext: Vec<u8>,
}

/// A generated key whose file is not written yet.
pub(crate) struct NewKeyFile {
    pub(crate) text: String,
    pub(crate) public_key: PublicKey,
}

impl NewKeyFile {
    /// With `wrapping_key`, the file has the seed only in encrypted form.
    pub(crate) fn generate(wrapping_key: Option<&Pkcs11Uri>) -> Result<Self> {
        let (seed, iv): ([u8; 32], _) = rand::random();
        let public_key = SigningKey::from_seed(seed).public_key();
        let Some(uri) = wrapping_key else {
            return Ok(Self { text: hex::encode(seed) + "\n", public_key });
        };
        let pkcs11_uri = uri.with_default_object("rivenhall-wrapping-key")?;
        let ciphertext = TokenKey::open(&pkcs11_uri)?.encrypt_seed(iv, &seed)?;
        let wrapped_seed = Some(WrappedSeed { iv, ciphertext });
        Ok(TokenFile { pkcs11_uri, public_key, wrapped_seed }.into())
    }

    /// The key never leaves the token. One that `uri` already names is used.
    pub(crate) fn generate_in_token(uri: &Pkcs11Uri) -> Result<Self> {
        let label = format!("rivenhall-governance-{:08x}", rand::random::<u32>());
        let pkcs11_uri = uri.with_default_object(&label)?;
        let public_key = TokenKey::open(&pkcs11_uri)?.ensure_signing_key()?;
        Ok(TokenFile { pkcs11_uri, public_key, wrapped_seed: None }.into())
    }
}

impl From<TokenFile> for NewKeyFile {
    fn from(file: TokenFile) -> Self {
        let text = toml::to_string(&file).expect("every value is a string");
        Self { text, public_key: file.public_key }
    }
}

pub(crate) enum PrivateKey {
    InMemory(Box<SigningKey>),
    InToken(Pkcs11Uri, PublicKey),
}

impl PrivateKey {
    /// Errors call the file `parameter`.
    pub(crate) fn load(parameter: &'static str, path: &Path) -> Result<Self> {
        let text = read_text(path)?;
        if !text.contains("pkcs11_uri") {
            // The error omits the content, which may be most of a secret.
            let seed = FromHex::from_hex(text.trim()).map_err(|_| {
                NodeError::from_credential(parameter, path, "expected 64 hexadecimal digits")
            })?;
            return Ok(Self::InMemory(SigningKey::from_seed(seed).into()));
        }
        let TokenFile { pkcs11_uri, public_key, wrapped_seed } = load_toml(path)?;
        let Some(WrappedSeed { iv, ciphertext }) = wrapped_seed else {
            return Ok(Self::InToken(pkcs11_uri, public_key));
        };
        let unwrap_key = || {
            let seed = TokenKey::open(&pkcs11_uri)?.decrypt_seed(iv, &ciphertext)?;
            let key = Some(SigningKey::from_seed(seed)).filter(|it| it.public_key() == public_key);
            key.map(|key| Self::InMemory(key.into())).ok_or(Pkcs11Error::OtherKey)
        };
        unwrap_key().map_err(|error| NodeError::from_credential(parameter, path, error))
    }

    pub(crate) fn public_key(&self) -> PublicKey {
        match self {
            Self::InMemory(key) => key.public_key(),
            Self::InToken(_, public_key) => *public_key,
        }
    }

    pub(crate) fn sign(&self, bytes: &[u8]) -> Result<Signature> {
        match self {
            Self::InMemory(key) => Ok(key.sign(bytes)),
            Self::InToken(uri, public_key) => {
                let signature = Some(TokenKey::open(uri)?.sign(bytes)?);
                let signature = signature.filter(|&it| public_key.has_signed(bytes, it));
                Ok(signature.ok_or(Pkcs11Error::OtherKey)?)
            }
        }
    }
}

/// Reads the file that `signing_key` names in `node.toml`.
pub fn load_signing_key(path: &Path) -> Result<SigningKey> {
    match PrivateKey::load("signing_key", path)? {
        PrivateKey::InMemory(key) => Ok(*key),
        PrivateKey::InToken(..) => {
            let reason =
                "it has no wrapped_seed; generate it with `rivenhall keygen node --pkcs11`";
            Err(NodeError::from_credential("signing_key", path, reason))
        }
    }
}
