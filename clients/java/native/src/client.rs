//! The methods of `RivenhallClient` that connect, convert cursors and make look-ups.

use std::time::{Duration, UNIX_EPOCH};

use rivenhall_api::decode_cursor;
use rivenhall_client::{Client, Cursor, MessageKey, NodeId, NodeTime};

use crate::call::{Call, Response, decode_request};
use crate::error::{Error, Result};
use crate::handles::{Resource, create_handle};
use crate::message::encode_messages;
use crate::values::{convert_responses, encode_cursor};

pub(crate) fn connect(call: &mut Call, request: Vec<u8>) -> Result<Response> {
    // Not a compile error, which would fail `cargo build --release --workspace`.
    if cfg!(panic = "abort") {
        let cause =
            "a panic in this native library would abort the JVM; build it with --profile java";
        return Err(Error::Internal(cause.into()));
    }
    let profile_path: &str = decode_request(&request)?;
    let client = call.wait_for(&Resource::new(()), Client::connect(profile_path))??;
    let firm = client.firm().to_owned();
    let node_ids = Vec::from_iter(client.node_ids().into_iter().map(|node| node.0));
    Response::encode((create_handle(client), firm, node_ids))
}

/// Returns the cursor that covers what any of the tokens covers.
pub(crate) fn parse_cursor(call: &mut Call, request: Vec<u8>) -> Result<Response> {
    let (client, mut cursor) = (call.get_resource::<Client>()?, Cursor::default());
    for token in decode_request::<Vec<&str>>(&request)? {
        cursor.merge(&Cursor::from_token(token, client.committee())?);
    }
    Response::encode(encode_cursor(&cursor, client.committee()))
}

pub(crate) fn get_observed_cursor(call: &mut Call, _: Vec<u8>) -> Result<Response> {
    let client = call.get_resource::<Client>()?;
    Response::encode(encode_cursor(&client.get_observed_cursor(), client.committee()))
}

pub(crate) fn get_current_cursor(call: &mut Call, request: Vec<u8>) -> Result<Response> {
    let client = call.get_resource::<Client>()?;
    let cursor = call.wait_for(&client, client.get_current_cursor(decode_request(&request)?))??;
    Response::encode(encode_cursor(&cursor, client.committee()))
}

pub(crate) fn find_cursor(call: &mut Call, request: Vec<u8>) -> Result<Response> {
    let client = call.get_resource::<Client>()?;
    let (is_age, time, timeout): (bool, Duration, Duration) = decode_request(&request)?;
    let time = if is_age { NodeTime::Ago(time) } else { NodeTime::At(UNIX_EPOCH + time) };
    let cursor = call.wait_for(&client, client.find_cursor(time, timeout))??;
    Response::encode(encode_cursor(&cursor, client.committee()))
}

pub(crate) fn get_message(call: &mut Call, request: Vec<u8>) -> Result<Response> {
    let client = call.get_resource::<Client>()?;
    let key: MessageKey = decode_request::<&str>(&request)?.parse()?;
    let (message, cursor) = call.wait_for(&client, client.get_message_with_cursor(key))??;
    let (mut response, _) = encode_messages(&[message], false)?;
    response.append((encode_cursor(&cursor, client.committee()), false))?;
    Ok(response)
}

pub(crate) fn get_status(call: &mut Call, _: Vec<u8>) -> Result<Response> {
    let client = call.get_resource::<Client>()?;
    let status = call.wait_for(&client, client.get_status())??;
    let delivered = encode_cursor(&decode_cursor(&status.delivered)?, client.committee());
    Response::encode((
        (status.node, status.version, status.ready, status.current),
        (status.not_ready_reason, status.warnings, delivered, status.max_payload_bytes),
    ))
}

pub(crate) fn get_producer(call: &mut Call, request: Vec<u8>) -> Result<Response> {
    let client = call.get_resource::<Client>()?;
    let (firm, name): (&str, &str) = decode_request(&request)?;
    let responses = call.wait_for(&client, client.get_producer(firm, &name.parse()?))?;
    Response::encode(convert_responses(responses, |it| {
        Ok((it.delivered_sequence, it.acked_sequence, it.next_sequence))
    }))
}

pub(crate) fn get_evidence(call: &mut Call, request: Vec<u8>) -> Result<Response> {
    let client = call.get_resource::<Client>()?;
    let proof =
        call.wait_for(&client, client.get_evidence(NodeId(decode_request(&request)?)))??;
    Response::encode(serde_json::to_string_pretty(&proof).expect("the proof was parsed from JSON"))
}
