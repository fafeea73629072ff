//! A connection's reader: it verifies messages and passes them to the engine. While the engine
//! takes none, it stops reading, and TCP passes that backpressure to the peer.
//!
//! The frames that are complete at one time form a bundle, with one signature verification and one
//! wake-up of the engine. No frame waits for another to arrive, and bundles grow under load.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;

use futures::StreamExt;
use futures::stream::try_unfold;
use rivenhall_protocol::{AckDecoder, PeerMessage, UnverifiedMessage};
use tokio::io::{AsyncReadExt, ReadHalf};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

use super::arrival::ArrivalEstimator;
use super::connection::Connection;
use super::error::ConnectionError;
use super::frame::{FrameHeader, read_body, read_header};
use super::tls::PeerStream;
use super::{PeerEvent, ReceivedMessage};

/// A larger batch of signatures is hardly faster per signature.
pub(super) const MAX_BUNDLE_LENGTH: usize = 64;

enum Frame {
    Message(UnverifiedMessage, OwnedSemaphorePermit),
    Heartbeat(FrameHeader),
}

/// `byte_share` limits the bytes of this peer's frames that the engine has not taken yet.
pub(super) async fn read_frames(
    connection: Arc<Connection>,
    mut stream: ReadHalf<PeerStream>,
    byte_share: Arc<Semaphore>,
) -> Result<Infallible, ConnectionError> {
    let (connection, byte_share) = (&*connection, &byte_share);
    let mut decoder = AckDecoder::new(&connection.transport.config.committee);
    let frames = try_unfold((&mut stream, &mut decoder), |(stream, decoder)| async move {
        let frame = read_frame(connection, stream, decoder, byte_share).await;
        frame.map(|frame| Some((frame, (stream, decoder))))
    });
    let mut bundles = pin!(frames.ready_chunks(MAX_BUNDLE_LENGTH));
    let mut arrival = ArrivalEstimator::default();
    loop {
        handle_bundle(
            connection,
            &mut arrival,
            bundles.next().await.ok_or(ConnectionError::Closed)?,
        )
        .await?;
        // Buffered frames involve no socket operation, so a flood of small ones would never yield.
        tokio::task::consume_budget().await;
    }
}

async fn read_frame(
    connection: &Connection,
    stream: &mut ReadHalf<PeerStream>,
    decoder: &mut AckDecoder,
    byte_share: &Arc<Semaphore>,
) -> Result<Frame, ConnectionError> {
    let record_input = || connection.heartbeat.lock().record_input();
    let committee = &connection.transport.config.committee;
    let header = read_header(stream, committee.max_frame_bytes()).await?;
    record_input();
    if let FrameHeader::Padding { size_bytes } = header {
        tokio::io::copy(&mut stream.take(size_bytes.into()), &mut tokio::io::sink()).await?;
    }
    let (FrameHeader::Message { size_bytes } | FrameHeader::CompactAck { size_bytes }) = header
    else {
        return Ok(Frame::Heartbeat(header));
    };
    // The share is older than any raised limit, and always holds a frame of epoch 0.
    let permit_count = size_bytes.min(committee.genesis().max_frame_bytes() as u32);
    let acquisition = byte_share.clone().acquire_many_owned(permit_count);
    let byte_permit = wait_for_engine(connection, acquisition).await?;
    let body = read_body(stream, size_bytes as usize, record_input).await?;
    let message = match header {
        FrameHeader::CompactAck { .. } => UnverifiedMessage::Ack(decoder.decode_ack(&body)?),
        _ => UnverifiedMessage::hash_frame(body, committee),
    };
    Ok(Frame::Message(message, byte_permit))
}

async fn handle_bundle(
    connection: &Connection,
    arrival: &mut ArrivalEstimator,
    bundle: Vec<Result<Frame, ConnectionError>>,
) -> Result<(), ConnectionError> {
    let Connection { ref transport, peer, ref live, ref heartbeat, .. } = *connection;
    let (mut frames, mut ping_nonce, mut result) = (Vec::new(), None, Ok(()));
    for frame in bundle {
        match frame {
            Ok(Frame::Message(frame, byte_permit)) => {
                frames.push((frame, (byte_permit, arrival.get_expected_time())))
            }
            Ok(Frame::Heartbeat(FrameHeader::Timestamp { time_ms })) => {
                arrival.handle_timestamp(Instant::now(), time_ms);
            }
            Ok(Frame::Heartbeat(FrameHeader::Ping { nonce })) => ping_nonce = Some(nonce),
            Ok(Frame::Heartbeat(FrameHeader::Pong { nonce })) => {
                let round_trip = heartbeat.lock().handle_pong(Instant::now(), nonce);
                if let Some(round_trip) = round_trip {
                    transport.send_event(PeerEvent::RoundTrip(peer, round_trip)).await;
                }
            }
            Ok(Frame::Heartbeat(FrameHeader::Padding { size_bytes })) => {
                transport
                    .send_event(PeerEvent::Overhead { peer, size_bytes: size_bytes.into() })
                    .await;
            }
            Ok(Frame::Heartbeat(_)) => {}
            // The last messages before a close are still valid.
            Err(error) => result = Err(error),
        }
    }
    pass_messages(connection, frames).await?;
    if let Some(nonce) = ping_nonce {
        live.send_pong(nonce);
    }
    result
}

pub(super) async fn pass_messages(
    connection: &Connection,
    mut frames: Vec<(UnverifiedMessage, (OwnedSemaphorePermit, Instant))>,
) -> Result<(), ConnectionError> {
    let Connection { ref transport, peer, .. } = *connection;
    remove_superseded_acks(&mut frames);
    let (frames, metadata): (Vec<_>, Vec<_>) = frames.into_iter().unzip();
    let messages = PeerMessage::decode_bundle(frames, &transport.config.committee)?;
    for (message, (byte_permit, expected_at)) in messages.into_iter().zip(metadata) {
        let message = match &transport.config.interceptor {
            Some(interceptor) => interceptor.filter_incoming(peer, message),
            None => Some(message),
        };
        if let Some(message) = message {
            let received = ReceivedMessage { peer, message, expected_at, byte_permit };
            wait_for_engine(connection, transport.messages.send(received)).await?;
        }
    }
    Ok(())
}

/// Acks are cumulative, so a node that has fallen behind verifies only each signer's last one. A
/// forged ack cannot displace a valid one, because it makes the whole bundle invalid.
fn remove_superseded_acks<T>(frames: &mut Vec<(UnverifiedMessage, T)>) {
    let get_version = |(message, _): &(UnverifiedMessage, T)| match message {
        UnverifiedMessage::Ack(ack) => Some((ack.signer(), ack.statement.version())),
        _ => None,
    };
    let last_versions = BTreeMap::from_iter(frames.iter().filter_map(get_version));
    frames.retain(|frame| {
        get_version(frame).is_none_or(|(signer, version)| version >= last_versions[&signer])
    });
}

async fn wait_for_engine<T, E>(
    connection: &Connection,
    capacity: impl Future<Output = Result<T, E>>,
) -> Result<T, ConnectionError> {
    connection.heartbeat.lock().engine_wait_count += 1;
    let result = capacity.await;
    connection.heartbeat.lock().engine_wait_count -= 1;
    result.map_err(|_| ConnectionError::Stopping)
}

#[cfg(test)]
mod tests {
    use rivenhall_protocol::{Ack, Committee, Member, NodeId, Progress, SigningKey, Tip};

    use super::*;

    #[test]
    fn only_an_ack_that_precedes_a_newer_one_of_its_signer_is_removed() {
        let keys = [1, 2, 3, 4].map(|seed| SigningKey::from_seed([seed; 32]));
        let members =
            keys.iter().map(|key| Member { firm: "firm".into(), public_key: key.public_key() });
        let committee = Committee::new(members.collect(), Default::default()).unwrap();
        let create_ack = |(signer, counter)| {
            let progress = Progress::default();
            let (signer, incarnations) = (NodeId(signer), Default::default());
            Ack::sign(
                signer,
                counter,
                incarnations,
                Vec::<Tip>::new(),
                progress,
                &committee,
                &keys[0],
            )
        };
        let acks = [(0, 1), (1, 1), (0, 2), (2, 5), (2, 4), (0, 3)].map(create_ack);
        let other_frame = UnverifiedMessage::Frame(Default::default());
        let messages = acks.map(UnverifiedMessage::Ack).into_iter().chain([other_frame]);
        let mut frames = Vec::from_iter(messages.zip(0..));
        remove_superseded_acks(&mut frames);
        assert_eq!(Vec::from_iter(frames.iter().map(|it| it.1)), [1, 3, 4, 5, 6]);
    }
}
