//! A connection's reader: it verifies each message and passes it to the engine. While the engine
//! takes none, it stops reading, and TCP passes that backpressure to the peer.

use std::convert::Infallible;
use std::sync::Arc;

use rivenhall_protocol::PeerMessage;
use tokio::io::ReadHalf;
use tokio::sync::Semaphore;
use tokio::time::Instant;

use super::connection::Connection;
use super::error::ConnectionError;
use super::frame::{FrameHeader, read_body, read_header};
use super::tls::PeerStream;
use super::{PeerEvent, ReceivedMessage};

/// `byte_share` limits the bytes of this peer's frames that the engine has not taken yet.
pub(super) async fn read_frames(
    connection: Arc<Connection>,
    mut stream: ReadHalf<PeerStream>,
    byte_share: Arc<Semaphore>,
) -> Result<Infallible, ConnectionError> {
    let Connection { ref transport, peer, ref live, ref heartbeat } = *connection;
    let committee = &transport.config.committee;
    let max_frame_bytes = committee.max_frame_bytes();
    let record_input = || heartbeat.lock().record_input();
    loop {
        let header = read_header(&mut stream, max_frame_bytes).await?;
        record_input();
        match header {
            FrameHeader::Ping { nonce } => live.send_pong(nonce),
            FrameHeader::Pong { nonce } => {
                let round_trip = heartbeat.lock().handle_pong(Instant::now(), nonce);
                if let Some(round_trip) = round_trip {
                    transport.send_event(PeerEvent::RoundTrip(peer, round_trip)).await;
                }
            }
            FrameHeader::Message { size_bytes } => {
                let acquisition = byte_share.clone().acquire_many_owned(size_bytes);
                let byte_permit = wait_for_engine(&connection, acquisition).await?;
                let frame = read_body(&mut stream, size_bytes as usize, record_input).await?;
                let message = PeerMessage::decode(frame, committee)?;
                let message = match &transport.config.interceptor {
                    Some(interceptor) => interceptor.filter_incoming(peer, message),
                    None => Some(message),
                };
                if let Some(message) = message {
                    let received = ReceivedMessage { peer, message, byte_permit };
                    wait_for_engine(&connection, transport.messages.send(received)).await?;
                }
            }
        }
        // Buffered frames involve no socket operation, so a flood of small ones would never yield.
        tokio::task::consume_budget().await;
    }
}

async fn wait_for_engine<T, E>(
    connection: &Connection,
    capacity: impl Future<Output = Result<T, E>>,
) -> Result<T, ConnectionError> {
    connection.heartbeat.lock().set_reader_blocked(true);
    let result = capacity.await;
    connection.heartbeat.lock().set_reader_blocked(false);
    result.map_err(|_| ConnectionError::Stopping)
}
