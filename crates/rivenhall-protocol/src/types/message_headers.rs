//! The text pairs of a message.
//!
//! They are kept in their encoding, which is unique: for each pair, in ascending order of the keys, a
//! `u8` length and the key, then a little-endian `u16` length and the value.

use std::collections::BTreeMap;
use std::fmt;

use bytes::{Buf, BufMut, Bytes};
use serde::de::{Error, MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::types::error::InvalidInput;
use crate::types::names::MAX_NAME_BYTES;

const PAIR_OVERHEAD_BYTES: usize = size_of::<u8>() + size_of::<u16>();

/// Precedes the encoding in postcard.
const PRESENCE_TAG: u8 = 1;

/// Text pairs with unique keys. [`Message::validate`](crate::Message::validate) checks those that
/// come from an encoding.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Headers<B = Bytes>(B);

impl Headers {
    pub const MAX_COUNT: usize = 32;
    /// The limit on the keys and values, and 3 bytes for each pair.
    pub const MAX_BYTES: usize = 8 << 10;
    /// A key with this prefix changes how clients interpret the message.
    pub const RESERVED_PREFIX: &str = "rivenhall-";
    /// Marks a private message. Its value is the epoch whose governance keys signed the readers' keys.
    pub const ENVELOPE_KEY: &str = "rivenhall-envelope";

    /// Refuses a reserved key.
    pub fn from_pairs(
        pairs: impl IntoIterator<Item = (impl AsRef<str>, impl AsRef<str>)>,
    ) -> Result<Self, InvalidInput> {
        let headers = Self::from_all_pairs(pairs)?;
        if let Some((key, _)) = headers.iter_all().find(|(key, _)| is_reserved(key)) {
            let rule = format!("the prefix {} is reserved; use another key", Self::RESERVED_PREFIX);
            return Err(InvalidInput::new("header key", key, rule));
        }
        Ok(headers)
    }

    /// Also accepts reserved keys.
    pub fn from_all_pairs(
        pairs: impl IntoIterator<Item = (impl AsRef<str>, impl AsRef<str>)>,
    ) -> Result<Self, InvalidInput> {
        let mut pairs = Vec::from_iter(pairs);
        pairs.sort_by(|first, second| first.0.as_ref().cmp(second.0.as_ref()));
        let iterate_pairs = || pairs.iter().map(|(key, value)| (key.as_ref(), value.as_ref()));
        let mut encoding = Vec::with_capacity(validate_pairs(iterate_pairs())?);
        for (key, value) in iterate_pairs() {
            encoding.put_u8(key.len() as u8);
            encoding.put_slice(key.as_bytes());
            encoding.put_u16_le(value.len() as u16);
            encoding.put_slice(value.as_bytes());
        }
        Ok(Self(encoding.into()))
    }

    /// Adds a pair whose key starts with [`Self::RESERVED_PREFIX`].
    pub fn with_reserved(&self, key: &str, value: &str) -> Result<Self, InvalidInput> {
        Self::from_all_pairs(self.iter_all().chain([(key, value)]))
    }
}

impl<'a> Headers<&'a [u8]> {
    pub(crate) fn from_encoding(encoding: &'a [u8]) -> Self {
        Self(encoding)
    }

    /// Shares `buffer`, which must contain the encoding.
    pub fn to_shared(self, buffer: &Bytes) -> Headers {
        Headers(buffer.slice_ref(self.0))
    }

    pub fn into_owned(self) -> Headers {
        Headers(Bytes::copy_from_slice(self.0))
    }
}

impl<B: AsRef<[u8]>> Headers<B> {
    pub fn as_borrowed(&self) -> Headers<&[u8]> {
        Headers(self.encoding())
    }

    pub fn is_empty(&self) -> bool {
        self.encoding().is_empty()
    }

    pub fn get(&self, key: &str) -> Option<&str> {
        self.iter_all().find(|pair| pair.0 == key).map(|pair| pair.1)
    }

    /// `None` for a public message.
    #[inline]
    pub fn get_envelope_epoch(&self) -> Result<Option<u64>, InvalidInput> {
        let parse_epoch = |value: &str| {
            let epoch = value.parse().ok().filter(|_| !value.starts_with('+'));
            epoch
                .ok_or_else(|| InvalidInput::new(Headers::ENVELOPE_KEY, value, "expected an epoch"))
        };
        self.get(Headers::ENVELOPE_KEY).map(parse_epoch).transpose()
    }

    /// The application's pairs, sorted by key.
    pub fn iter(&self) -> impl Iterator<Item = (&str, &str)> {
        self.iter_all().filter(|(key, _)| !is_reserved(key))
    }

    /// Like [`Self::iter`], with the reserved pairs.
    pub fn iter_all(&self) -> impl Iterator<Item = (&str, &str)> {
        let mut input = self.encoding();
        std::iter::from_fn(move || take_pair(&mut input))
    }

    /// What the headers add to a message's encoding. It counts toward `max_payload_bytes`.
    pub fn size_bytes(&self) -> usize {
        if self.is_empty() { 0 } else { size_of::<u16>() + self.encoding().len() }
    }

    pub(crate) fn encoding(&self) -> &[u8] {
        self.0.as_ref()
    }

    #[inline]
    pub(crate) fn validate(&self) -> Result<(), InvalidInput> {
        let size_bytes = self.encoding().len();
        if size_bytes > 0 && validate_pairs(self.iter_all())? != size_bytes {
            return Err(InvalidInput::new("header size", size_bytes, "a pair does not decode"));
        }
        Ok(())
    }
}

impl<B: AsRef<[u8]>> fmt::Debug for Headers<B> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_map().entries(self.iter_all()).finish()
    }
}

/// An object in JSON, and the encoding in postcard.
impl Serialize for Headers {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            BTreeMap::from_iter(self.iter_all()).serialize(serializer)
        } else {
            (PRESENCE_TAG, &self.0).serialize(serializer)
        }
    }
}

/// In postcard it must be the last field, and absent if it is empty.
impl<'de> Deserialize<'de> for Headers {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            deserializer.deserialize_map(PairVisitor)
        } else {
            deserializer.deserialize_tuple(2, PairVisitor)
        }
    }
}

/// Unlike a map, it refuses a repeated key, which two JSON parsers could resolve differently.
struct PairVisitor;

impl<'de> Visitor<'de> for PairVisitor {
    type Value = Headers;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an object with text values")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Headers, A::Error> {
        // Postcard cannot peek, and reading one byte fails only at the end of the input.
        let Ok(tag) = fields.next_element::<u8>() else { return Ok(Headers::default()) };
        let headers = fields.next_element()?.map(Headers::<Bytes>);
        (headers.filter(|it| tag == Some(PRESENCE_TAG) && !it.is_empty()))
            .ok_or_else(|| A::Error::custom("invalid headers"))
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Headers, A::Error> {
        let pairs = std::iter::from_fn(|| map.next_entry::<String, String>().transpose());
        Headers::from_all_pairs(pairs.collect::<Result<Vec<_>, _>>()?).map_err(A::Error::custom)
    }
}

fn is_reserved(key: &str) -> bool {
    key.starts_with(Headers::RESERVED_PREFIX)
}

/// Returns the size of their encoding.
fn validate_pairs<'a>(
    pairs: impl Iterator<Item = (&'a str, &'a str)>,
) -> Result<usize, InvalidInput> {
    let (mut previous_key, mut count, mut size_bytes) = ("", 0, 0);
    for (key, value) in pairs {
        let is_key_byte = |byte: u8| byte.is_ascii_graphic() && byte != b'=';
        if !(1..=MAX_NAME_BYTES).contains(&key.len()) || !key.bytes().all(is_key_byte) {
            let rule = format!("expected 1 to {MAX_NAME_BYTES} visible ASCII characters except =");
            return Err(InvalidInput::new("header key", key, rule));
        }
        if key <= previous_key {
            let rule = if key == previous_key { "it is repeated" } else { "it is out of order" };
            return Err(InvalidInput::new("header key", key, rule));
        }
        (previous_key, count) = (key, count + 1);
        size_bytes += PAIR_OVERHEAD_BYTES + key.len() + value.len();
    }
    let check_limit = |parameter, value, limit| {
        let create_error = || InvalidInput::new(parameter, value, format!("the limit is {limit}"));
        if value <= limit { Ok(()) } else { Err(create_error()) }
    };
    check_limit("header count", count, Headers::MAX_COUNT)?;
    check_limit("header size in bytes", size_bytes, Headers::MAX_BYTES).map(|()| size_bytes)
}

fn take_pair<'a>(input: &mut &'a [u8]) -> Option<(&'a str, &'a str)> {
    let key_bytes = usize::from(input.try_get_u8().ok()?);
    let key = str::from_utf8(input.split_off(..key_bytes)?).ok()?;
    let value_bytes = usize::from(input.try_get_u16_le().ok()?);
    Some((key, str::from_utf8(input.split_off(..value_bytes)?).ok()?))
}
