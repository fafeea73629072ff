//! The encodings of the values that several methods take or return.

use std::collections::BTreeMap;

use rivenhall_client::{
    self as client, Committee, Cursor, MessageId, NodeId, Requirement, Sequence,
};
use serde::{Serialize, Serializer};

use crate::call::{Call, Response, decode_request};
use crate::error::Result;

pub(crate) type IdFields = (u16, u64);
pub(crate) type RequirementFields<'a> = (&'a str, &'a str, u64);
/// The token and the entries.
pub(crate) type CursorFields = (String, Vec<IdFields>);

/// Encodes as one length and one copy, where a slice is encoded byte by byte.
pub(crate) struct ByteSlice<'a>(pub(crate) &'a [u8]);

impl Serialize for ByteSlice<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> std::result::Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.0)
    }
}

pub(crate) fn encode_id(id: MessageId) -> IdFields {
    (id.sender.0, id.sequence.0)
}

pub(crate) fn decode_id((sender, sequence): IdFields) -> MessageId {
    MessageId { sender: NodeId(sender), sequence: Sequence(sequence) }
}

pub(crate) fn encode_requirements(requires: &[Requirement]) -> Vec<RequirementFields<'_>> {
    requires.iter().map(|it| (&*it.firm, it.producer.as_str(), it.producer_sequence)).collect()
}

pub(crate) fn decode_requirements(fields: Vec<RequirementFields>) -> Result<Vec<Requirement>> {
    let decode = |(firm, producer, producer_sequence): RequirementFields| {
        Ok(Requirement { firm: firm.into(), producer: producer.parse()?, producer_sequence })
    };
    fields.into_iter().map(decode).collect()
}

pub(crate) fn parse_message_id(_: &mut Call, request: Vec<u8>) -> Result<Response> {
    Response::encode(encode_id(decode_request::<&str>(&request)?.parse()?))
}

pub(crate) fn parse_requirement(_: &mut Call, request: Vec<u8>) -> Result<Response> {
    Response::encode(encode_requirements(&[decode_request::<&str>(&request)?.parse()?])[0])
}

pub(crate) fn encode_cursor(cursor: &Cursor, committee: &Committee) -> CursorFields {
    (cursor.to_token(committee), cursor.entries().map(encode_id).collect())
}

/// One node's error does not hide another node's response.
pub(crate) fn convert_responses<T, U>(
    responses: Vec<(NodeId, std::result::Result<T, client::Error>)>,
    convert: impl Fn(T) -> Result<U>,
) -> BTreeMap<u16, Result<U>> {
    let convert = |response: std::result::Result<T, _>| convert(response?);
    responses.into_iter().map(|(node, response)| (node.0, convert(response))).collect()
}
