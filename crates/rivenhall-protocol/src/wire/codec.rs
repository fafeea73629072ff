//! The binary encoding (postcard) of everything except batch bodies.

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::types::error::{PeerFault, ensure};

/// An encoding in two parts, so that a batch body is written and sent without a copy.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Encoded {
    pub metadata: Bytes,
    /// The body of a batch; empty for everything else.
    pub payload: Bytes,
}

impl Encoded {
    pub fn size_bytes(&self) -> usize {
        self.metadata.len() + self.payload.len()
    }

    /// Both parts in one buffer, as a peer receives them.
    pub fn to_frame(&self) -> Bytes {
        [&self.metadata[..], &self.payload[..]].concat().into()
    }
}

/// Measuring first costs less than growing the buffer, and [`Bytes`] takes a full one as it is.
pub(crate) fn encode(value: &impl Serialize) -> Vec<u8> {
    let encode_exactly = |size_bytes| {
        let mut bytes = vec![0; size_bytes];
        postcard::to_slice(value, &mut bytes)?;
        Ok(bytes)
    };
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default())
        .and_then(encode_exactly)
        .expect("every encoded collection has a known length")
}

/// Decodes one value that fills `bytes` exactly.
pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, PeerFault> {
    let (value, remainder) = postcard::take_from_bytes(bytes)?;
    ensure(remainder.is_empty(), postcard::Error::DeserializeBadEncoding)?;
    Ok(value)
}

/// Serde adapter for a last field that an earlier format lacks. It is then the default.
pub fn deserialize_trailer<
    'de,
    D: serde::Deserializer<'de>,
    T: serde::Deserialize<'de> + Default,
>(
    deserializer: D,
) -> Result<T, D::Error> {
    Ok(T::deserialize(deserializer).unwrap_or_default())
}

/// Appends a width of 1, 2, 4 or 8 bytes, and `values` as little-endian integers of that width, the
/// smallest that fits all. Unlike varints, this vectorizes.
pub(crate) fn pack_integers(
    values: impl ExactSizeIterator<Item = u64> + Clone,
    bytes: &mut Vec<u8>,
) {
    fn append<const WIDTH: usize>(values: impl ExactSizeIterator<Item = u64>, bytes: &mut Vec<u8>) {
        bytes.push(WIDTH as u8);
        let offset = bytes.len();
        bytes.resize(offset + WIDTH * values.len(), 0);
        for (target, value) in bytes[offset..].as_chunks_mut::<WIDTH>().0.iter_mut().zip(values) {
            target.copy_from_slice(&value.to_le_bytes()[..WIDTH]);
        }
    }
    match values.clone().fold(0, |bits, value| bits | value) {
        0..0x100 => append::<1>(values, bytes),
        0x100..0x1_0000 => append::<2>(values, bytes),
        0x1_0000..0x1_0000_0000 => append::<4>(values, bytes),
        _ => append::<8>(values, bytes),
    }
}

/// Serde adapter: a byte string in postcard, hexadecimal in JSON and TOML.
pub(crate) mod byte_string {
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serializer};

    pub(crate) fn serialize<S: Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            hex::serialize(bytes, serializer)
        } else {
            serializer.serialize_bytes(bytes)
        }
    }

    pub(crate) fn deserialize<'de, D, T>(deserializer: D) -> Result<T, D::Error>
    where
        D: Deserializer<'de>,
        T: for<'a> TryFrom<&'a [u8]>,
    {
        let convert = |bytes: &[u8]| {
            T::try_from(bytes).map_err(|_| {
                let expected = format!("{} bytes", size_of::<T>());
                D::Error::invalid_length(bytes.len(), &expected.as_str())
            })
        };
        if deserializer.is_human_readable() {
            convert(&hex::deserialize::<_, Vec<u8>>(deserializer)?)
        } else {
            convert(<&[u8]>::deserialize(deserializer)?)
        }
    }
}
