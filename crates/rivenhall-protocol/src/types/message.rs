//! One instruction, its encoding inside a batch body and its fingerprint.
//!
//! The encoding has fixed-width lengths, so a message has exactly one. With varints, a lying
//! sender could give equal messages different fingerprints.

use std::borrow::Cow;

use bytes::{Buf, BufMut};

use crate::crypto::simd_hash;
use crate::crypto::{Digest, Domain};
use crate::membership::committee::Committee;
use crate::types::error::InvalidInput;
use crate::types::message_headers::Headers;
use crate::types::names::{MAX_NAME_BYTES, Requirement, validate_producer_name};
use crate::types::subject::validate_subject;

/// The most `requires` entries in one message.
pub const MAX_REQUIREMENTS: usize = 64;

/// Fits a signed 64-bit integer in Java and SQL, and leaves space to add counts without overflow.
pub const MAX_PRODUCER_SEQUENCE: u64 = i64::MAX as u64;

/// Set in the count of requirements if headers follow them. A message without headers thereby has the
/// encoding and the fingerprint that it had in the releases without them.
const HEADERS_FLAG: u8 = 0x80;

/// The most bytes that a message's encoding adds to its payload and headers.
pub(crate) const MAX_METADATA_BYTES: usize =
    (1 + MAX_REQUIREMENTS) * (2 * (1 + MAX_NAME_BYTES) + 8) + 1 + 4;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Message<'a> {
    pub producer: &'a str,
    pub producer_sequence: u64,
    pub subject: &'a str,
    pub requires: Cow<'a, [Requirement]>,
    pub headers: Headers<&'a [u8]>,
    pub payload: &'a [u8],
}

impl<'a> Message<'a> {
    /// For a message in a batch of the epoch of `committee`.
    pub fn validate(&self, committee: &Committee) -> Result<(), InvalidInput> {
        self.validate_with_limit(committee.limits().max_payload_bytes, committee)
    }

    /// M1: a publish may be the retry of a message that an earlier epoch has certified.
    pub fn validate_publish(&self, committee: &Committee) -> Result<(), InvalidInput> {
        self.validate_with_limit(committee.max_limits().max_payload_bytes, committee)
    }

    fn validate_with_limit(
        &self,
        max_payload_bytes: usize,
        committee: &Committee,
    ) -> Result<(), InvalidInput> {
        validate_producer_name(self.producer)?;
        validate_subject(self.subject)?;
        if !(1..=MAX_PRODUCER_SEQUENCE).contains(&self.producer_sequence) {
            let rule = format!("expected 1 to {MAX_PRODUCER_SEQUENCE}");
            return Err(InvalidInput::new("producer sequence", self.producer_sequence, rule));
        }
        self.headers.validate()?;
        // E3
        if let Some(epoch) = self.headers.get_envelope_epoch()?.filter(|&it| it > committee.epoch())
        {
            let rule = format!("expected an epoch up to {}", committee.epoch());
            let error = InvalidInput::new(Headers::ENVELOPE_KEY, epoch, rule);
            return Err(error.with_unknown_member(true));
        }
        if self.count_limited_bytes() > max_payload_bytes {
            let name = if self.headers.is_empty() { "payload" } else { "payload with its headers" };
            let rule = format!("the {name} is too large; the limit is {max_payload_bytes} bytes");
            return Err(InvalidInput::new("payload size", self.count_limited_bytes(), rule));
        }
        if self.requires.len() > MAX_REQUIREMENTS {
            let rule = format!("the limit is {MAX_REQUIREMENTS} entries");
            return Err(InvalidInput::new("requires count", self.requires.len(), rule));
        }
        self.requires.iter().try_for_each(|requirement| requirement.validate(committee))
    }

    /// The size that `max_payload_bytes` limits.
    pub(crate) fn count_limited_bytes(&self) -> usize {
        self.payload.len() + self.headers.size_bytes()
    }

    /// The hash that identifies a valid message of `firm`, whichever node sends it.
    pub fn compute_fingerprint(&self, firm: &str) -> Digest {
        self.compute_detached_fingerprint(firm, hash_payload(self.payload))
    }

    /// The fingerprint that this message would have with another payload.
    pub(crate) fn compute_detached_fingerprint(&self, firm: &str, payload: Digest) -> Digest {
        let (mut metadata, mut input) = (Vec::new(), Vec::new());
        self.encode_metadata(&mut metadata);
        put_fingerprint_input(&mut input, firm, &metadata, payload);
        Domain::FINGERPRINT.hash(&input)
    }

    /// Appends the encoding of a valid message.
    pub(crate) fn encode(&self, output: &mut Vec<u8>) {
        self.encode_metadata(output);
        output.put_u32_le(self.payload.len() as u32);
        output.put_slice(self.payload);
    }

    fn encode_metadata(&self, output: &mut Vec<u8>) {
        put_text(output, self.producer);
        output.put_u64_le(self.producer_sequence);
        put_text(output, self.subject);
        let flag = if self.headers.is_empty() { 0 } else { HEADERS_FLAG };
        output.put_u8(self.requires.len() as u8 | flag);
        for requirement in self.requires.iter() {
            put_text(output, &requirement.firm);
            put_text(output, requirement.producer.as_str());
            output.put_u64_le(requirement.producer_sequence);
        }
        if !self.headers.is_empty() {
            output.put_u16_le(self.headers.encoding().len() as u16);
            output.put_slice(self.headers.encoding());
        }
    }

    /// Decodes the first message of `input` and advances past it. It is not yet validated.
    pub(crate) fn decode(input: &mut &'a [u8]) -> Option<Self> {
        RawMessage::split_off(input)?.decode()
    }
}

/// The fields of an encoded message. Finding them reads only lengths, and allocates nothing.
#[derive(Clone, Copy, Debug)]
pub struct RawMessage<'a> {
    /// The whole message.
    pub encoding: &'a [u8],
    pub producer: &'a [u8],
    pub producer_sequence: u64,
    pub subject: &'a [u8],
    requires: &'a [u8],
    pub headers: Headers<&'a [u8]>,
    pub payload: &'a [u8],
}

#[derive(Clone, Copy, Debug)]
pub struct RawRequirement<'a> {
    pub firm: &'a [u8],
    pub producer: &'a [u8],
    pub producer_sequence: u64,
}

impl RawRequirement<'_> {
    /// `None` if a name is invalid.
    pub fn decode(&self) -> Option<Requirement> {
        Some(Requirement {
            firm: str::from_utf8(self.firm).ok()?.into(),
            producer: str::from_utf8(self.producer).ok()?.parse().ok()?,
            producer_sequence: self.producer_sequence,
        })
    }
}

impl<'a> RawMessage<'a> {
    /// Returns the first message of `input` and advances past it.
    #[inline]
    pub fn split_off(input: &mut &'a [u8]) -> Option<Self> {
        let start = *input;
        let producer = take_name(input)?;
        let producer_sequence = input.try_get_u64_le().ok()?;
        let subject = take_name(input)?;
        let (count_and_flag, remainder) = (input.try_get_u8().ok()?, *input);
        for _ in 0..count_and_flag & !HEADERS_FLAG {
            take_requirement(input)?;
        }
        let requires = &remainder[..remainder.len() - input.len()];
        let mut headers = Headers::default();
        if count_and_flag & HEADERS_FLAG != 0 {
            // With a size of 0, the message would have a second encoding.
            let size_bytes = input.try_get_u16_le().ok().filter(|&size| size > 0)?;
            headers = Headers::from_encoding(input.split_off(..usize::from(size_bytes))?);
        }
        let payload_bytes = input.try_get_u32_le().ok()? as usize;
        let payload = input.split_off(..payload_bytes)?;
        let encoding = &start[..start.len() - input.len()];
        Some(Self { encoding, producer, producer_sequence, subject, requires, headers, payload })
    }

    pub fn requirements(&self) -> impl Iterator<Item = RawRequirement<'a>> {
        let mut input = self.requires;
        std::iter::from_fn(move || take_requirement(&mut input))
    }

    /// `None` if a name is invalid, which it is not in a verified batch.
    #[inline]
    pub fn decode(&self) -> Option<Message<'a>> {
        let mut requires = Vec::new();
        for requirement in self.requirements() {
            requires.push(requirement.decode()?);
        }
        Some(Message {
            producer: str::from_utf8(self.producer).ok()?,
            producer_sequence: self.producer_sequence,
            subject: str::from_utf8(self.subject).ok()?,
            requires: requires.into(),
            headers: self.headers,
            payload: self.payload,
        })
    }
}

/// Collects encoded messages, because many payloads hash several times faster together.
pub(crate) struct FingerprintBatch<'a> {
    metadata: Vec<&'a [u8]>,
    payloads: Vec<&'a [u8]>,
}

impl<'a> FingerprintBatch<'a> {
    pub(crate) fn with_capacity(count: usize) -> Self {
        Self { metadata: Vec::with_capacity(count), payloads: Vec::with_capacity(count) }
    }

    pub(crate) fn push(&mut self, encoding: &'a [u8], payload_bytes: usize) {
        let (prefix, payload) = encoding.split_at(encoding.len() - payload_bytes);
        self.metadata.push(&prefix[..prefix.len() - size_of::<u32>()]);
        self.payloads.push(payload);
    }

    pub(crate) fn compute_fingerprints(self, firm: &str) -> impl Iterator<Item = Digest> {
        let payload_digests = simd_hash::hash_inputs(None, &self.payloads);
        let count_bytes = |metadata: &&[u8]| 1 + firm.len() + metadata.len() + size_of::<Digest>();
        let mut bytes = Vec::with_capacity(self.metadata.iter().map(count_bytes).sum());
        let mut ranges = Vec::with_capacity(self.metadata.len());
        for (metadata, payload) in self.metadata.into_iter().zip(payload_digests) {
            let start = bytes.len();
            put_fingerprint_input(&mut bytes, firm, metadata, payload);
            ranges.push(start..bytes.len());
        }
        let inputs = Vec::from_iter(ranges.into_iter().map(|range| &bytes[range]));
        simd_hash::hash_inputs(Some(Domain::FINGERPRINT), &inputs).into_iter()
    }
}

/// Plain BLAKE3, so that an auditor can compare it with the output of `b3sum`.
pub(crate) fn hash_payload(payload: &[u8]) -> Digest {
    Digest(blake3::hash(payload).into())
}

fn put_fingerprint_input(output: &mut Vec<u8>, firm: &str, metadata: &[u8], payload: Digest) {
    put_text(output, firm);
    output.put_slice(metadata);
    output.put_slice(&payload.0);
}

fn put_text(output: &mut Vec<u8>, text: &str) {
    output.put_u8(text.len() as u8);
    output.put_slice(text.as_bytes());
}

#[inline]
fn take_requirement<'a>(input: &mut &'a [u8]) -> Option<RawRequirement<'a>> {
    let (firm, producer) = (take_name(input)?, take_name(input)?);
    Some(RawRequirement { firm, producer, producer_sequence: input.try_get_u64_le().ok()? })
}

#[inline]
fn take_name<'a>(input: &mut &'a [u8]) -> Option<&'a [u8]> {
    let size_bytes = usize::from(input.try_get_u8().ok()?);
    input.split_off(..size_bytes)
}
