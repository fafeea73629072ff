//! `clients.toml`: a firm's clients, their certificates and what each may do.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use rivenhall_protocol::{InvalidInput, SubjectPattern};
use serde::{Deserialize, Serialize};

use crate::certificate::SerialNumber;

/// The limit of a DNS label.
const MAX_CLIENT_NAME_BYTES: usize = 63;

/// The contents of `clients.toml`. A node refuses every client that it does not list.
pub type ClientsFile = BTreeMap<ClientName, ClientEntry>;

/// Each permission is denied unless it is listed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ClientEntry {
    /// The client's certificates. There are several during a renewal.
    pub serials: Vec<SerialNumber>,
    /// Accepts every certificate from the firm's CA with the client's name, so that a renewal needs
    /// no change here. It is off because one leaked certificate then cannot be revoked alone; turn it
    /// on for short-lived certificates that are renewed automatically (`journal/decisions/orchestrator.md`).
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub any_serial: bool,
    pub publish: Vec<SubjectPattern>,
    pub subscribe: Vec<SubjectPattern>,
    pub producers: Vec<NamePattern>,
    pub consumers: Vec<NamePattern>,
    /// Controls retention, and lists every consumer. It gives access to no message.
    pub admin: bool,
}

impl ClientEntry {
    pub fn new_unrestricted() -> Self {
        let (subjects, names) = (vec![SubjectPattern::new_any()], vec![NamePattern("*".into())]);
        Self {
            serials: Vec::new(),
            any_serial: false,
            publish: subjects.clone(),
            subscribe: subjects,
            producers: names.clone(),
            consumers: names,
            admin: true,
        }
    }

    pub(crate) fn accepts_serial(&self, serial: &SerialNumber) -> bool {
        self.any_serial || self.serials.contains(serial)
    }
}

/// The first label of the DNS name in a client's certificate.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct ClientName(String);

impl ClientName {
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl TryFrom<String> for ClientName {
    type Error = InvalidInput;

    fn try_from(name: String) -> Result<Self, InvalidInput> {
        let is_word = |word: &str| {
            !word.is_empty() && word.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9'))
        };
        if name.len() <= MAX_CLIENT_NAME_BYTES && name.split('-').all(is_word) {
            return Ok(Self(name));
        }
        let rule = format!(
            "expected 1 to {MAX_CLIENT_NAME_BYTES} lower-case letters, digits and inner hyphens, \
             such as ledger-1"
        );
        Err(InvalidInput::new("client name", name, rule))
    }
}

impl FromStr for ClientName {
    type Err = InvalidInput;

    fn from_str(name: &str) -> Result<Self, InvalidInput> {
        name.to_owned().try_into()
    }
}

impl fmt::Display for ClientName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// A producer or consumer name, or a prefix of such names followed by `*`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct NamePattern(String);

impl NamePattern {
    pub(crate) fn matches(&self, name: &str) -> bool {
        self.0.strip_suffix('*').map_or(self.0 == name, |prefix| name.starts_with(prefix))
    }
}

impl TryFrom<String> for NamePattern {
    type Error = InvalidInput;

    fn try_from(pattern: String) -> Result<Self, InvalidInput> {
        let prefix = pattern.strip_suffix('*').unwrap_or(&pattern);
        if pattern.is_empty() || prefix.contains(['*', '/']) || prefix.contains(char::is_whitespace)
        {
            let rule = "expected a name without whitespace or '/', with '*' only at its end";
            return Err(InvalidInput::new("name pattern", pattern, rule));
        }
        Ok(Self(pattern))
    }
}

impl FromStr for NamePattern {
    type Err = InvalidInput;

    fn from_str(pattern: &str) -> Result<Self, InvalidInput> {
        pattern.to_owned().try_into()
    }
}
