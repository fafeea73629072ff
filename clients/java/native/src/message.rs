//! The encoding of a `MessageBatch`, and the fingerprint of a `Message`.

use std::time::UNIX_EPOCH;

use rivenhall_client::{DeliveredMessage, Headers};
use rivenhall_protocol::Message;
use serde::Serialize;

use crate::call::{Call, Response, decode_request};
use crate::error::Result;
use crate::values::{
    ByteSlice, IdFields, RequirementFields, decode_requirements, encode_id, encode_requirements,
};

/// A batch stops growing at this size, which fits the CPU's cache.
const TARGET_BATCH_BYTES: usize = 256 << 10;

#[derive(Serialize)]
struct MessageFields<'a> {
    id: IdFields,
    producer_sequence: u64,
    /// 0 if there is none.
    timestamp_unix_ms: u64,
    /// The firm, the producer and the subject, unless the previous message has the same ones.
    origin: Option<(&'a str, &'a str, &'a str)>,
    payload: ByteSlice<'a>,
    fingerprint: Option<[u8; 32]>,
    /// `None` for a public message without requirements and headers.
    details: Option<Details<'a>>,
}

#[derive(Serialize)]
struct Details<'a> {
    requires: Vec<RequirementFields<'a>>,
    headers: Vec<(&'a str, &'a str)>,
    /// With the reserved ones, which the fingerprint covers too.
    all_headers: Option<Vec<(&'a str, &'a str)>>,
    access: &'static str,
    rejection: Option<String>,
    readers: Option<&'a [String]>,
    envelope: Option<ByteSlice<'a>>,
}

impl<'a> Details<'a> {
    fn new(message: &'a DeliveredMessage) -> Self {
        let (headers, readers) = (message.headers(), message.readers());
        let has_reserved_headers = headers.iter().count() < headers.iter_all().count();
        Self {
            requires: encode_requirements(message.requires()),
            headers: headers.iter().collect(),
            all_headers: has_reserved_headers.then(|| headers.iter_all().collect()),
            access: message.access().code(),
            rejection: message.access().get_rejection().map(ToString::to_string),
            readers,
            envelope: readers.map(|_| ByteSlice(message.certified_payload())),
        }
    }
}

/// Encodes messages until the batch is full, and returns how many. The caller appends the cursor and
/// whether it is the end.
pub(crate) fn encode_messages(
    messages: &[DeliveredMessage],
    with_fingerprints: bool,
) -> Result<(Response, usize)> {
    let mut response = Response::with_capacity(2 * TARGET_BATCH_BYTES);
    let (mut count, mut previous_origin) = (0, None);
    while let Some(message) = messages.get(count)
        && response.size_bytes() < TARGET_BATCH_BYTES
    {
        let origin = Some((message.firm(), message.producer(), message.subject()));
        let unix_time = message.timestamp().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        let is_plain = message.requires().is_empty()
            && message.headers().is_empty()
            && message.readers().is_none();
        response.append(Some(MessageFields {
            id: encode_id(message.id()),
            producer_sequence: message.producer_sequence(),
            timestamp_unix_ms: unix_time.map_or(0, |time| time.as_millis() as u64),
            origin: origin.filter(|_| previous_origin != origin),
            payload: ByteSlice(message.payload()),
            fingerprint: with_fingerprints.then(|| message.fingerprint().0),
            details: (!is_plain).then(|| Details::new(message)),
        }))?;
        (count, previous_origin) = (count + 1, origin);
    }
    response.append(None::<MessageFields>)?;
    Ok((response, count))
}

pub(crate) fn compute_fingerprint(_: &mut Call, request: Vec<u8>) -> Result<Response> {
    let (firm, producer, producer_sequence, subject, requires, headers, payload) =
        decode_request::<(_, _, _, _, _, Vec<(&str, &str)>, _)>(&request)?;
    let (requires, headers) = (decode_requirements(requires)?, Headers::from_all_pairs(headers)?);
    let (requires, headers) = (requires.as_slice().into(), headers.as_borrowed());
    let message = Message { producer, producer_sequence, subject, requires, headers, payload };
    Response::encode(message.compute_fingerprint(firm).0)
}
