//! The methods of `NamedConsumer`, and the list of a firm's consumers.

use std::time::Duration;

use rivenhall_api::decode_cursor;
use rivenhall_client::{self as client, Client, ConsumerStatus, Cursor};

use crate::call::{Call, Response, decode_request};
use crate::error::Result;
use crate::handles::create_handle;
use crate::values::{convert_responses, encode_cursor};

struct Consumer {
    inner: client::Consumer,
    client: Client,
    timeout: Duration,
}

pub(crate) fn open_consumer(call: &mut Call, request: Vec<u8>) -> Result<Response> {
    let client = call.get_resource::<Client>()?;
    let (name, timeout): (&str, _) = decode_request(&request)?;
    let inner = call.wait_for(&client, client.open_consumer(name.parse()?, timeout))??;
    Response::encode(create_handle(Consumer { inner, client: Client::clone(&client), timeout }))
}

pub(crate) fn list_consumers(call: &mut Call, _: Vec<u8>) -> Result<Response> {
    let client = call.get_resource::<Client>()?;
    let encode_status = |it: ConsumerStatus| {
        let cursor = encode_cursor(&decode_cursor(&it.cursor)?, client.committee());
        let flags = (it.blocking, it.abandoned, it.never_connected, it.node_current);
        Ok((it.name, cursor, it.lag_message_count, flags))
    };
    let responses = call.wait_for(&client, client.list_consumers())?;
    Response::encode(convert_responses(responses, |statuses| {
        statuses.into_iter().map(encode_status).collect::<Result<Vec<_>>>()
    }))
}

pub(crate) fn get_committed_cursor(call: &mut Call, _: Vec<u8>) -> Result<Response> {
    let consumer = call.get_resource::<Consumer>()?;
    Response::encode(encode_cursor(&consumer.inner.get_cursor(), consumer.client.committee()))
}

pub(crate) fn commit_cursor(call: &mut Call, request: Vec<u8>) -> Result<Response> {
    let consumer = call.get_resource::<Consumer>()?;
    let cursor = Cursor::from_token(decode_request(&request)?, consumer.client.committee())?;
    consumer.inner.commit(&cursor)?;
    Response::encode(())
}

pub(crate) fn flush_commits(call: &mut Call, _: Vec<u8>) -> Result<Response> {
    let consumer = call.get_resource::<Consumer>()?;
    call.wait_for(&consumer, consumer.inner.flush(consumer.timeout))??;
    Response::encode(())
}
