//! Keys in a PKCS #11 token: one that signs, and one that encrypts another key.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use cryptoki::context::{CInitializeArgs, CInitializeFlags, Pkcs11};
use cryptoki::error::RvError;
use cryptoki::mechanism::Mechanism;
use cryptoki::mechanism::eddsa::{EddsaParams, EddsaSignatureScheme};
use cryptoki::object::{Attribute, AttributeType, KeyType, ObjectClass, ObjectHandle};
use cryptoki::session::{Session, UserType};
use cryptoki::slot::Slot;
use percent_encoding::percent_decode_str;
use rivenhall_api::{FileError, read_text};
use rivenhall_protocol::{PublicKey, Signature};
use serde::{Deserialize, Serialize};

/// Used if the URI has neither `pin-source` nor `pin-value`.
const PIN_VARIABLE: &str = "RIVENHALL_PKCS11_PIN";
const PATH_ATTRIBUTES: &[&str] =
    &["token", "serial", "manufacturer", "model", "slot-id", "object", "id", "type"];
const QUERY_ATTRIBUTES: &[&str] = &["module-path", "pin-source", "pin-value"];
/// The DER encoding of the OID 1.3.101.112 (RFC 8410).
const ED25519_PARAMETERS: [u8; 5] = [0x06, 0x03, 0x2b, 0x65, 0x70];

type Result<T, E = Pkcs11Error> = std::result::Result<T, E>;

/// No variant contains the URI, which may have a PIN.
#[derive(Debug, thiserror::Error)]
pub enum Pkcs11Error {
    #[error(
        "invalid PKCS #11 URI: {0}; expected the form \
         pkcs11:token=LABEL;object=LABEL?module-path=FILE&pin-source=FILE"
    )]
    Uri(String),
    #[error("cannot load the PKCS #11 module-path {path}: {error}")]
    Module { path: String, error: cryptoki::error::Error },
    #[error("the PKCS #11 URI matches {match_count} of the tokens {labels:?}; expected 1")]
    TokenCount { match_count: usize, labels: Vec<String> },
    #[error("the PKCS #11 URI matches {0} keys of the required type in the token; expected 1")]
    KeyCount(usize),
    #[error(
        "cannot log in to the PKCS #11 token; check pin-source, pin-value or {PIN_VARIABLE}: {0}"
    )]
    Login(cryptoki::error::Error),
    #[error("cannot read the PKCS #11 pin-source: {0}")]
    PinSource(FileError),
    #[error("the key in the PKCS #11 token is not the one that the file was written with")]
    OtherKey,
    #[error("the PKCS #11 token has failed: {0}")]
    Token(cryptoki::error::Error),
}

// Not `#[from]`: that also makes the error a source, which reports would print a second time.
impl From<cryptoki::error::Error> for Pkcs11Error {
    fn from(error: cryptoki::error::Error) -> Self {
        Self::Token(error)
    }
}

/// Names a module, a token, a key and a PIN, as in RFC 7512.
#[derive(Clone, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Pkcs11Uri {
    text: String,
    attributes: BTreeMap<String, Vec<u8>>,
}

impl FromStr for Pkcs11Uri {
    type Err = Pkcs11Error;

    fn from_str(text: &str) -> Result<Self> {
        let reject = |reason: String| Err(Pkcs11Error::Uri(reason));
        let Some(rest) = text.trim().strip_prefix("pkcs11:") else {
            return reject("it does not start with pkcs11:".to_owned());
        };
        let (path, query) = rest.split_once('?').unwrap_or((rest, ""));
        let mut attributes = BTreeMap::new();
        for (part, separator, names) in
            [(path, ';', PATH_ATTRIBUTES), (query, '&', QUERY_ATTRIBUTES)]
        {
            for pair in part.split(separator).filter(|pair| !pair.is_empty()) {
                let Some((name, value)) = pair.split_once('=') else {
                    return reject("an attribute has no value".to_owned());
                };
                let previous =
                    attributes.insert(name.to_owned(), percent_decode_str(value).collect());
                if !names.contains(&name) || previous.is_some() {
                    let names = names.join(", ");
                    return reject(format!(
                        "attribute {name:?} is repeated, or not one of {names}"
                    ));
                }
            }
        }
        let uri = Self { text: text.trim().to_owned(), attributes };
        // The URI is stored, and read in other working directories.
        for (name, is_required) in [("module-path", true), ("pin-source", false)] {
            if uri.get_path(name).map_or(is_required, |path| !path.starts_with('/')) {
                return reject(format!("{name} must be an absolute path"));
            }
        }
        Ok(uri)
    }
}

impl TryFrom<String> for Pkcs11Uri {
    type Error = Pkcs11Error;

    fn try_from(text: String) -> Result<Self> {
        text.parse()
    }
}

impl From<Pkcs11Uri> for String {
    fn from(uri: Pkcs11Uri) -> Self {
        uri.text
    }
}

impl fmt::Debug for Pkcs11Uri {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.text.split('?').next().unwrap_or_default())
    }
}

impl Pkcs11Uri {
    /// Adds `object=label`, unless the URI names a key. `label` must need no escaping.
    pub(crate) fn with_default_object(&self, label: &str) -> Result<Self> {
        if self.attributes.contains_key("object") || self.attributes.contains_key("id") {
            return Ok(self.clone());
        }
        self.text.replacen("pkcs11:", &format!("pkcs11:object={label};"), 1).parse()
    }

    fn get_text(&self, name: &str) -> Option<String> {
        self.attributes.get(name).map(|value| String::from_utf8_lossy(value).into_owned())
    }

    fn get_path(&self, name: &str) -> Option<String> {
        self.get_text(name).map(|path| path.trim_start_matches("file:").to_owned())
    }

    /// `None` lets a token with a keypad ask for the PIN.
    fn load_pin(&self) -> Result<Option<String>> {
        let Some(path) = self.get_path("pin-source") else {
            return Ok(self.get_text("pin-value").or_else(|| std::env::var(PIN_VARIABLE).ok()));
        };
        let text = read_text(path.as_ref()).map_err(Pkcs11Error::PinSource)?;
        Ok(text.lines().next().map(str::to_owned))
    }

    fn find_slot(&self, module: &Pkcs11) -> Result<Slot> {
        let (mut slots, mut labels) = (Vec::new(), Vec::new());
        for slot in module.get_slots_with_initialized_token()? {
            let token = module.get_token_info(slot)?;
            let values = [
                ("token", token.label()),
                ("serial", token.serial_number()),
                ("manufacturer", token.manufacturer_id()),
                ("model", token.model()),
                ("slot-id", &slot.id().to_string()),
            ];
            if values.iter().all(|(name, value)| self.get_text(name).is_none_or(|it| it == *value))
            {
                slots.push(slot);
            }
            labels.push(token.label().to_owned());
        }
        match slots[..] {
            [slot] => Ok(slot),
            _ => Err(Pkcs11Error::TokenCount { match_count: slots.len(), labels }),
        }
    }
}

/// A session in which the user is logged in, and the key that the URI names.
pub struct TokenKey {
    session: Session,
    /// The label and the ID.
    selectors: Vec<Attribute>,
}

impl TokenKey {
    pub fn open(uri: &Pkcs11Uri) -> Result<Self> {
        let path = uri.get_path("module-path").expect("the URI is validated");
        let module = Pkcs11::new(&path).map_err(|error| Pkcs11Error::Module { path, error })?;
        // Both states belong to the process, in which another session may be open.
        let ignore_error = |result, ignored| match result {
            Err(cryptoki::error::Error::Pkcs11(error, _)) if error == ignored => Ok(()),
            result => result,
        };
        let result = module.initialize(CInitializeArgs::new(CInitializeFlags::OS_LOCKING_OK));
        ignore_error(result, RvError::CryptokiAlreadyInitialized)?;
        let session = module.open_rw_session(uri.find_slot(&module)?)?;
        let result = session.login(UserType::User, uri.load_pin()?.map(Into::into).as_ref());
        ignore_error(result, RvError::UserAlreadyLoggedIn).map_err(Pkcs11Error::Login)?;
        let label = uri.attributes.get("object").cloned().map(Attribute::Label);
        let id = uri.attributes.get("id").cloned().map(Attribute::Id);
        Ok(Self { session, selectors: label.into_iter().chain(id).collect() })
    }

    /// Generates the Ed25519 key unless the token has it, and returns its public key.
    pub fn ensure_signing_key(&self) -> Result<PublicKey> {
        if self.list_keys(ObjectClass::PRIVATE_KEY, KeyType::EC_EDWARDS)?.is_empty() {
            let parameters = Attribute::EcParams(ED25519_PARAMETERS.into());
            let public = [parameters, Attribute::Verify(true), Attribute::Token(true)];
            self.session.generate_key_pair(
                &Mechanism::EccEdwardsKeyPairGen,
                &[&public[..], &self.selectors].concat(),
                &self.create_private_template(&[Attribute::Sign(true)]),
            )?;
        }
        let key = self.find_key(ObjectClass::PUBLIC_KEY, KeyType::EC_EDWARDS)?;
        let attributes = self.session.get_attributes(key, &[AttributeType::EcPoint])?;
        // Some modules wrap the point in a DER octet string.
        let point = match &attributes[..] {
            [Attribute::EcPoint(point)] if point.len() <= 34 => point.last_chunk(),
            _ => None,
        };
        point.copied().map(PublicKey).ok_or(Pkcs11Error::KeyCount(0))
    }

    pub fn sign(&self, bytes: &[u8]) -> Result<Signature> {
        let key = self.find_key(ObjectClass::PRIVATE_KEY, KeyType::EC_EDWARDS)?;
        let mechanism = Mechanism::Eddsa(EddsaParams::new(EddsaSignatureScheme::Pure));
        let signature = self.session.sign(&mechanism, key, bytes)?;
        signature.try_into().map(Signature).map_err(|_| Pkcs11Error::OtherKey)
    }

    /// Generates the AES key unless the token has it. Every token has CBC, and the caller
    /// authenticates a decrypted seed by its public key.
    pub fn encrypt_seed(&self, iv: [u8; 16], seed: &[u8; 32]) -> Result<Vec<u8>> {
        if self.list_keys(ObjectClass::SECRET_KEY, KeyType::AES)?.is_empty() {
            let usage = [
                Attribute::ValueLen(32.into()),
                Attribute::Encrypt(true),
                Attribute::Decrypt(true),
            ];
            self.session
                .generate_key(&Mechanism::AesKeyGen, &self.create_private_template(&usage))?;
        }
        let key = self.find_key(ObjectClass::SECRET_KEY, KeyType::AES)?;
        Ok(self.session.encrypt(&Mechanism::AesCbc(iv), key, seed)?)
    }

    pub fn decrypt_seed(&self, iv: [u8; 16], ciphertext: &[u8]) -> Result<[u8; 32]> {
        let key = self.find_key(ObjectClass::SECRET_KEY, KeyType::AES)?;
        let seed = self.session.decrypt(&Mechanism::AesCbc(iv), key, ciphertext)?;
        seed.try_into().map_err(|_| Pkcs11Error::OtherKey)
    }

    /// For a key that stays in the token, and that only its user can use.
    fn create_private_template(&self, usage: &[Attribute]) -> Vec<Attribute> {
        let protection = [
            Attribute::Token(true),
            Attribute::Private(true),
            Attribute::Sensitive(true),
            Attribute::Extractable(false),
        ];
        [&protection, usage, &self.selectors].concat()
    }

    fn list_keys(&self, class: ObjectClass, key_type: KeyType) -> Result<Vec<ObjectHandle>> {
        let kind = [Attribute::Class(class), Attribute::KeyType(key_type)];
        Ok(self.session.find_objects(&[&kind[..], &self.selectors].concat())?)
    }

    fn find_key(&self, class: ObjectClass, key_type: KeyType) -> Result<ObjectHandle> {
        match self.list_keys(class, key_type)?[..] {
            [key] => Ok(key),
            ref keys => Err(Pkcs11Error::KeyCount(keys.len())),
        }
    }
}
