//! A connection's writer. It loads a payload from the store only once the socket has taken the
//! previous write, so a stalled peer holds one write and one fetch response in memory.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::time::Instant;

use futures::FutureExt;
use futures::future::{Fuse, FusedFuture};
use rivenhall_protocol::{Encoded, Outgoing, PeerMessage, RangeResponse};
use tokio::io::WriteHalf;
use tokio::sync::mpsc;

use super::Transport;
use super::connection::Connection;
use super::datagram::Path;
use super::error::ConnectionError;
use super::frame::{FrameHeader, FrameWriter};
use super::tls::PeerStream;
use crate::error::NodeError;

type BufferedStream = FrameWriter<WriteHalf<PeerStream>>;

pub(super) async fn write_frames(
    connection: Arc<Connection>,
    stream: WriteHalf<PeerStream>,
    mut responses: mpsc::Receiver<Outgoing>,
) -> Result<Infallible, ConnectionError> {
    let mut stream = FrameWriter::new(stream, &connection.transport.config.committee);
    // A response loads in the background, so that live frames do not wait for the disk.
    let mut response_load = pin!(Fuse::terminated());
    let interceptor = connection.transport.config.interceptor.as_ref();
    let mut intercepted_frames = interceptor.map(|it| it.open_connection(connection.peer));
    loop {
        tokio::select! {
            Some(frame) = async { intercepted_frames.as_mut()?.recv().await } => {
                stream.push_message(frame)?;
            }
            () = connection.live.wait_for_frames() => {
                write_live_frames(&connection, &mut stream).await?;
            }
            Some(response) = responses.recv(), if response_load.is_terminated() => {
                response_load.set(load_messages(&connection.transport, response).fuse());
            }
            messages = &mut response_load => {
                // Live traffic waits for at most one frame of a response, and cannot starve it.
                for message in messages? {
                    write_live_frames(&connection, &mut stream).await?;
                    stream.flush_if_full(true).await?;
                    push_message(&connection, &mut stream, message)?;
                    stream.flush_if_full(true).await?;
                }
            }
        }
        if stream.has_frames() {
            connection.heartbeat.lock().record_output();
            stream.flush().await?;
        }
    }
}

async fn write_live_frames(
    connection: &Connection,
    stream: &mut BufferedStream,
) -> Result<(), ConnectionError> {
    let frames = connection.live.take_frames();
    let pong = frames.pong_nonce.map(|nonce| FrameHeader::Pong { nonce });
    for header in pong.into_iter().chain(frames.heartbeat) {
        stream.push_frame(header, Encoded::default());
    }
    push_priority_messages(connection, stream)?;
    let mut block = connection.datagram_path.as_ref().and_then(Path::start_block);
    for outgoing in frames.messages.into_messages() {
        let is_batch =
            matches!(outgoing, Outgoing::Batch(_) | Outgoing::Message(PeerMessage::Batch(_)));
        if is_batch {
            connection.batch_notify.notify_one();
            connection.datagram_path.iter().for_each(Path::record_batch);
        }
        if block.as_mut().is_some_and(|it| it.push_message(&outgoing, &connection.transport.store))
        {
            continue;
        }
        stream.flush_if_full(is_batch).await?;
        push_priority_messages(connection, stream)?;
        if let Outgoing::Message(PeerMessage::Ack(ack)) = &outgoing
            && connection.transport.config.interceptor.is_none()
        {
            stream.push_ack(ack);
        } else if let Outgoing::Message(message) = &outgoing {
            push_message(connection, stream, message.encode())?;
        } else if let Outgoing::Batch(index) = outgoing
            && let Some(batch) = connection.transport.store.get_cached_batch(index)
        {
            push_message(connection, stream, PeerMessage::Batch(batch).encode())?;
        } else {
            for message in load_messages(&connection.transport, outgoing).await? {
                stream.flush_if_full(true).await?;
                push_message(connection, stream, message)?;
            }
        }
    }
    stream.push_padding(frames.padding_bytes);
    if let Some((path, block)) = connection.datagram_path.as_ref().zip(block) {
        path.send_block(block).await;
    }
    Ok(())
}

fn push_priority_messages(
    connection: &Connection,
    stream: &mut BufferedStream,
) -> Result<(), ConnectionError> {
    for message in connection.live.take_priority_messages() {
        push_message(connection, stream, message.encode())?;
    }
    Ok(())
}

fn push_message(
    connection: &Connection,
    stream: &mut BufferedStream,
    message: Encoded,
) -> Result<(), ConnectionError> {
    match &connection.transport.config.interceptor {
        Some(interceptor) => interceptor.handle_outgoing(connection.peer, &message),
        None => stream.push_message(message)?,
    }
    Ok(())
}

/// Reads from the store on the blocking pool. A failed read does not stop the node: it affects no
/// signed statement, and any peer could repeat the request after every restart.
async fn load_messages(
    transport: &Transport,
    outgoing: Outgoing,
) -> Result<Vec<Encoded>, ConnectionError> {
    // An empty response lets the peer ask another node without waiting for its timeout.
    let empty_response = match &outgoing {
        Outgoing::Response(response) => Some(PeerMessage::FetchDone(response.request)),
        Outgoing::Range(request) => {
            Some(PeerMessage::RangeResponse(RangeResponse::Absent(request.id)))
        }
        _ => None,
    };
    let permit = transport.archive_permits.clone().try_acquire_owned();
    let store = if permit.is_ok() { transport.store.clone() } else { transport.store.to_local() };
    let load = transport.supervisor.spawn_blocking(move || {
        let _permit = permit;
        store.load_outgoing(outgoing)
    });
    let Ok(result) = load.await else {
        transport.supervisor.report_failure(NodeError::Panicked("store read"));
        return Err(ConnectionError::Stopping);
    };
    Ok(result.unwrap_or_else(|error| {
        let admission = transport.read_failure_limiter.lock().admit_line(Instant::now());
        if let Some(suppressed_count) = admission {
            tracing::error!(%error, suppressed_count, "cannot read the log for a peer");
        }
        Vec::from_iter(empty_response.map(|message| message.encode()))
    }))
}
