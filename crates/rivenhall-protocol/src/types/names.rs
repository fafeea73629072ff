//! The syntax of firm names, producer names and requirements.

use std::borrow::Borrow;
use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::crypto::Domain;
use crate::membership::committee::Committee;
use crate::types::error::InvalidInput;
use crate::types::ids::NodeId;
use crate::wire::codec::byte_string;

/// Applies to firm names, producer names and subjects, whose encoding has a one-byte length.
pub const MAX_NAME_BYTES: usize = 255;

const UNNAMED_PREFIX: char = '~';
const NODE_SEPARATOR: char = ':';
const OWNER_SEPARATOR: char = '@';

pub(crate) fn validate_text(parameter: &'static str, text: &str) -> Result<(), InvalidInput> {
    if text.is_empty() || text.len() > MAX_NAME_BYTES {
        let rule = format!("it has {} bytes; expected 1 to {MAX_NAME_BYTES}", text.len());
        return Err(InvalidInput::new(parameter, text, rule));
    }
    // Nearly every text passes the first test, which needs no decoding.
    if !text.bytes().all(|byte| byte.is_ascii_graphic())
        && text.chars().any(|character| character.is_whitespace() || character.is_control())
    {
        let rule = "whitespace and control characters are not allowed";
        return Err(InvalidInput::new(parameter, text, rule));
    }
    Ok(())
}

pub(crate) fn validate_name(parameter: &'static str, name: &str) -> Result<(), InvalidInput> {
    validate_text(parameter, name)?;
    if name.contains('/') {
        return Err(InvalidInput::new(parameter, name, "the character '/' is not allowed"));
    }
    Ok(())
}

pub(crate) fn validate_producer_name(name: &str) -> Result<(), InvalidInput> {
    validate_name("producer name", name)?;
    if !is_named_producer(name) && parse_unnamed(name).is_none() {
        let rule = "the prefix '~' is reserved for unnamed producers";
        return Err(InvalidInput::new("producer name", name, rule));
    }
    Ok(())
}

pub(crate) fn is_named_producer(name: &str) -> bool {
    !name.starts_with(UNNAMED_PREFIX)
}

/// The home node and the creation time in `~[NODE:]UNIX_MS-SUFFIX`.
fn parse_unnamed(name: &str) -> Option<(Option<NodeId>, u64)> {
    let (prefix, _) = name.strip_prefix(UNNAMED_PREFIX)?.split_once('-')?;
    Some(match prefix.split_once(NODE_SEPARATOR) {
        Some((node, time)) => (Some(NodeId(node.parse().ok()?)), time.parse().ok()?),
        None => (None, prefix.parse().ok()?),
    })
}

/// A producer's name, unique in its firm. Clones are cheap.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct ProducerName(Arc<str>);

impl ProducerName {
    /// The name of a producer that has none of its own. It carries its creation time, so that
    /// nodes can let it expire (D1).
    pub fn new_unnamed(created_unix_ms: u64, random: [u8; 16]) -> Self {
        Self(format!("{UNNAMED_PREFIX}{created_unix_ms}-{}", hex::encode(random)).into())
    }

    /// O1: moves this unnamed producer into the namespace of `node`, where its first message needs no
    /// transfer. A named producer is returned unchanged.
    pub fn with_home_node(self, node: NodeId) -> Self {
        match (self.created_unix_ms(), self.0.split_once('-')) {
            (Some(time), Some((_, suffix))) => {
                Self(format!("{UNNAMED_PREFIX}{node}{NODE_SEPARATOR}{time}-{suffix}").into())
            }
            _ => self,
        }
    }

    /// Appends the client that may use this unnamed producer.
    pub fn with_owner(self, client_name: &str) -> Self {
        Self(format!("{self}{OWNER_SEPARATOR}{client_name}").into())
    }

    /// `None` for a named producer.
    pub fn get_owner(&self) -> Option<&str> {
        Some(self.0.strip_prefix(UNNAMED_PREFIX)?.split_once(OWNER_SEPARATOR)?.1)
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }

    pub fn is_named(&self) -> bool {
        is_named_producer(&self.0)
    }

    /// `None` for a named producer.
    pub fn created_unix_ms(&self) -> Option<u64> {
        Some(parse_unnamed(&self.0)?.1)
    }

    pub fn to_key(&self) -> ProducerKey {
        ProducerKey::new(&self.0)
    }
}

/// Stands for a producer's name in the state, at a fixed size and without an allocation. Keys sort
/// by creation time, and those of named producers last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ProducerKey {
    /// The creation time in Unix milliseconds, or `u64::MAX` for a named producer.
    #[serde(with = "successor")]
    created_unix_ms: u64,
    /// A collision would let a lying firm evade D5. Finding one takes 2^96 hashes.
    #[serde(with = "byte_string")]
    pub hash: [u8; 24],
}

impl ProducerKey {
    /// With a home node, this and that node's ID replace the end of `hash`. Nobody can require an
    /// unnamed producer, so its hash may be shorter.
    const HOME_NODE_TAG: [u8; 4] = *b"home";

    pub(crate) fn is_named(&self) -> bool {
        self.created_unix_ms() == u64::MAX
    }

    pub fn new(name: &str) -> Self {
        let digest = Domain::PRODUCER.hash(name.as_bytes());
        let (home_node, created_unix_ms) = parse_unnamed(name).unwrap_or((None, u64::MAX));
        let mut hash = std::array::from_fn(|index| digest.0[index]);
        if let Some(node) = home_node {
            let [high, low] = node.0.to_be_bytes();
            hash[18..].copy_from_slice(&[&Self::HOME_NODE_TAG[..], &[high, low]].concat());
        }
        Self { created_unix_ms, hash }
    }

    /// O1: the node in whose namespace an unnamed producer is.
    pub(crate) fn get_home_node(&self) -> Option<NodeId> {
        let &[.., high, low] = &self.hash;
        (!self.is_named() && self.hash[18..22] == Self::HOME_NODE_TAG)
            .then(|| NodeId(u16::from_be_bytes([high, low])))
    }

    /// The lowest key of a producer that was created at `created_unix_ms`.
    pub(crate) fn new_lowest(created_unix_ms: u64) -> Self {
        Self { created_unix_ms, hash: [0; 24] }
    }

    pub(crate) fn created_unix_ms(&self) -> u64 {
        self.created_unix_ms
    }
}

/// Serde adapter that adds 1, so that `u64::MAX` takes one byte and not ten.
mod successor {
    use serde::{Deserialize, Deserializer, Serializer};

    pub(super) fn serialize<S: Serializer>(value: &u64, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_u64(value.wrapping_add(1))
    }

    pub(super) fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
        Ok(u64::deserialize(deserializer)?.wrapping_sub(1))
    }
}

impl FromStr for ProducerName {
    type Err = InvalidInput;

    fn from_str(name: &str) -> Result<Self, InvalidInput> {
        validate_producer_name(name)?;
        Ok(Self(name.into()))
    }
}

impl TryFrom<String> for ProducerName {
    type Error = InvalidInput;

    fn try_from(name: String) -> Result<Self, InvalidInput> {
        name.parse()
    }
}

impl Borrow<str> for ProducerName {
    fn borrow(&self) -> &str {
        &self.0
    }
}

impl fmt::Display for ProducerName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// D5: a number that a named producer must have reached, written `FIRM/PRODUCER/N`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Requirement {
    pub firm: String,
    pub producer: ProducerName,
    pub producer_sequence: u64,
}

impl Requirement {
    pub(crate) fn validate(&self, committee: &Committee) -> Result<(), InvalidInput> {
        let is_unknown = committee.get_firm_nodes(&self.firm).is_empty();
        let rule = if is_unknown {
            "the committee has no such firm"
        } else if !self.producer.is_named() {
            "only a named producer can be required"
        } else if self.producer_sequence == 0 {
            "producer sequences start at 1"
        } else {
            return Ok(());
        };
        Err(InvalidInput::new("requires entry", self, rule).with_unknown_member(is_unknown))
    }
}

impl fmt::Display for Requirement {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{}/{}", self.firm, self.producer, self.producer_sequence)
    }
}

impl FromStr for Requirement {
    type Err = InvalidInput;

    fn from_str(text: &str) -> Result<Self, InvalidInput> {
        let parts: Vec<_> = text.splitn(3, '/').collect();
        if let [firm, producer, number] = parts[..]
            && let Ok(producer_sequence @ 1..) = number.parse()
        {
            validate_name("firm name", firm)?;
            return Ok(Self { firm: firm.into(), producer: producer.parse()?, producer_sequence });
        }
        let rule = "expected FIRM/PRODUCER/N with N of at least 1, such as firm-0/payments/3";
        Err(InvalidInput::new("requires entry", text, rule))
    }
}
