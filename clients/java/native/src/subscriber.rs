//! The methods of `Subscriber`.

use std::future::poll_fn;
use std::time::Duration;

use parking_lot::Mutex;
use rivenhall_client::{self as client, Client, Cursor, NodeId, SubscribeOptions};
use serde::Deserialize;

use crate::call::{Call, Response, decode_request};
use crate::error::Result;
use crate::handles::create_handle;
use crate::message::encode_messages;
use crate::values::encode_cursor;

struct Subscriber {
    inner: Mutex<client::Subscriber>,
    client: Client,
    has_fingerprints: bool,
}

#[derive(Deserialize)]
struct OptionFields<'a> {
    cursor: Option<&'a str>,
    until: Option<&'a str>,
    idle_timeout: Option<Duration>,
    from_earliest: bool,
    subjects: Vec<&'a str>,
    request_fingerprints: bool,
    timeout: Option<Duration>,
    failover_timeout: Option<Duration>,
    preferred_node: Option<u16>,
}

pub(crate) fn subscribe(call: &mut Call, request: Vec<u8>) -> Result<Response> {
    let client = Client::clone(&*call.get_resource::<Client>()?);
    let (fields, default) =
        (decode_request::<OptionFields>(&request)?, SubscribeOptions::default());
    let parse_cursor = |token| Cursor::from_token(token, client.committee());
    let inner = client.subscribe(SubscribeOptions {
        cursor: fields.cursor.map(parse_cursor).transpose()?.unwrap_or_default(),
        until: fields.until.map(parse_cursor).transpose()?,
        idle_timeout: fields.idle_timeout,
        from_earliest: fields.from_earliest,
        subjects: fields.subjects.into_iter().map(|it| Ok(it.parse()?)).collect::<Result<_>>()?,
        request_fingerprints: fields.request_fingerprints,
        timeout: fields.timeout.unwrap_or(default.timeout),
        failover_timeout: fields.failover_timeout.unwrap_or(default.failover_timeout),
        preferred_node: fields.preferred_node.map(NodeId),
    })?;
    let cursor = encode_cursor(inner.cursor(), client.committee());
    let has_fingerprints = fields.request_fingerprints;
    let handle = create_handle(Subscriber { inner: inner.into(), client, has_fingerprints });
    Response::encode((handle, cursor))
}

/// Java serializes the calls. An error other than a panic means that no message was taken.
pub(crate) fn poll_messages(call: &mut Call, request: Vec<u8>) -> Result<Response> {
    let subscriber = call.get_resource::<Subscriber>()?;
    let (max_count, timeout): (usize, Duration) = decode_request(&request)?;
    let mut inner = subscriber.inner.lock();
    let readiness = tokio::time::timeout(timeout, poll_fn(|context| inner.poll_ready(context)));
    let is_end = match call.wait_for(&subscriber, readiness)? {
        Ok(Err(client::Error::EndOfSubscription)) => true,
        Ok(Err(error)) => return Err(error.into()),
        Ok(Ok(())) | Err(_) => false,
    };
    let messages = inner.peek_messages();
    let messages = &messages[..messages.len().min(max_count)];
    let (mut response, count) = encode_messages(messages, subscriber.has_fingerprints)?;
    inner.consume_messages(count);
    response.append((encode_cursor(inner.cursor(), subscriber.client.committee()), is_end))?;
    Ok(response)
}
