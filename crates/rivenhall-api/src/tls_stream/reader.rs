//! The receiving direction: application data, alerts, key updates and session tickets.

use std::io;
use std::ops::Range;
use std::pin::pin;
use std::task::{Context, Poll, ready};

use bytes::BufMut;
use rustls::{AlertDescription, ContentType, Error, HandshakeType, InvalidMessage, PeerMisbehaved};
use tokio::io::{AsyncRead, AsyncReadExt};

use super::buffer::{RecordBuffer, SpareBuffer};
use super::key::{HEADER_PREFIX, TrafficKey};
use super::{HEADER_BYTES, KEY_UPDATE_HEADER, MAX_CONTENT_BYTES, to_io_error};

/// Per system call. With the plaintext's destination, it takes a quarter of a core's cache.
const READ_BYTES: usize = 128 << 10;
const MAX_BODY_BYTES: usize = MAX_CONTENT_BYTES + 256;
/// Between two records with application data. Otherwise a peer could keep one read from returning.
const MAX_CONTROL_RECORD_COUNT: usize = 32;

thread_local! {
    static SPARE_BUFFER: SpareBuffer = const { SpareBuffer::new(Vec::new()) };
}

pub(super) struct RecordReader {
    key: TrafficKey,
    /// The consumed part ends with the last opened record.
    input: RecordBuffer,
    /// The unread content of that record.
    plaintext: Range<usize>,
    control_record_count: usize,
    /// A handshake message that spans records. [`MAX_CONTROL_RECORD_COUNT`] bounds it.
    partial_message: Vec<u8>,
    is_update_requested: bool,
    /// `Ok` after the peer's `close_notify`.
    end: Option<Result<(), Error>>,
}

impl RecordReader {
    pub(super) fn new(key: TrafficKey) -> Self {
        Self {
            key,
            input: RecordBuffer::new(&SPARE_BUFFER),
            plaintext: 0..0,
            control_record_count: 0,
            partial_message: Vec::new(),
            is_update_requested: false,
            end: None,
        }
    }

    pub(super) fn get_plaintext(&self) -> &[u8] {
        &self.input.bytes[self.plaintext.clone()]
    }

    pub(super) fn consume_plaintext(&mut self, size_bytes: usize) {
        self.plaintext.start += size_bytes;
        if self.plaintext.is_empty() {
            self.plaintext = 0..0;
            if self.input.get_remainder().is_empty() {
                self.input.release_spare();
            }
        }
    }

    /// Whether the peer has asked for a key update since the last call.
    pub(super) fn take_update_request(&mut self) -> bool {
        std::mem::take(&mut self.is_update_requested)
    }

    /// Is ready once there is plaintext, or the peer has closed its direction.
    pub(super) fn poll_plaintext(
        &mut self,
        socket: &mut (impl AsyncRead + Unpin),
        context: &mut Context<'_>,
    ) -> Poll<io::Result<()>> {
        while !self.open_buffered_records() {
            if let Some(end) = &self.end {
                return Poll::Ready(end.clone().map_err(to_io_error));
            }
            self.input.acquire_spare(READ_BYTES);
            let mut space = (&mut self.input.bytes).limit(READ_BYTES);
            let result = pin!(socket.read_buf(&mut space)).poll(context);
            if result.is_pending() {
                self.input.release_spare();
            }
            if ready!(result)? == 0 {
                let message = "the connection was closed without a TLS close_notify";
                return Poll::Ready(Err(io::Error::new(io::ErrorKind::UnexpectedEof, message)));
            }
        }
        Poll::Ready(Ok(()))
    }

    /// Returns whether there is plaintext.
    pub(super) fn open_buffered_records(&mut self) -> bool {
        while self.plaintext.is_empty()
            && self.end.is_none()
            && let Some(header) = self.input.get_remainder().first_chunk()
        {
            let record_bytes = HEADER_BYTES + get_body_bytes(header);
            let result = if header[0] != HEADER_PREFIX[0] {
                Err(InvalidMessage::InvalidContentType.into())
            } else if record_bytes > HEADER_BYTES + MAX_BODY_BYTES {
                Err(Error::PeerSentOversizedRecord)
            } else if record_bytes <= self.input.get_remainder().len() {
                self.open_record(record_bytes)
            } else {
                break;
            };
            if result.is_err() {
                self.end = Some(result);
            }
        }
        !self.plaintext.is_empty()
    }

    fn open_record(&mut self, record_bytes: usize) -> Result<(), Error> {
        let offset = self.input.consumed_bytes;
        self.input.consumed_bytes += record_bytes;
        let record = &mut self.input.bytes[offset..][..record_bytes];
        let (kind, size_bytes) = self.key.open_record(record)?;
        let content = &record[HEADER_BYTES..][..size_bytes];
        self.control_record_count += 1;
        match (kind, content) {
            _ if size_bytes > MAX_CONTENT_BYTES => return Err(Error::PeerSentOversizedRecord),
            (ContentType::Handshake, [_, ..]) => {
                self.partial_message.extend_from_slice(content);
                self.handle_handshake_messages()?;
            }
            _ if !self.partial_message.is_empty() => {
                return Err(PeerMisbehaved::MessageInterleavedWithHandshakeMessage.into());
            }
            (ContentType::ApplicationData, []) => {}
            (ContentType::ApplicationData, _) => {
                self.plaintext = offset + HEADER_BYTES..offset + HEADER_BYTES + size_bytes;
                self.control_record_count = 0;
            }
            (ContentType::Alert, &[_, description]) => match description.into() {
                AlertDescription::CloseNotify => self.end = Some(Ok(())),
                // Java sends this before `close_notify`.
                AlertDescription::UserCanceled => {}
                description => return Err(Error::AlertReceived(description)),
            },
            _ => return Err(InvalidMessage::InvalidContentType.into()),
        }
        if self.control_record_count > MAX_CONTROL_RECORD_COUNT {
            return Err(PeerMisbehaved::TooManyEmptyFragments.into());
        }
        Ok(())
    }

    fn handle_handshake_messages(&mut self) -> Result<(), Error> {
        let buffer = std::mem::take(&mut self.partial_message);
        let mut messages = &buffer[..];
        while let Some((&header @ [kind, high, middle, low], remainder)) =
            messages.split_first_chunk()
            && let size_bytes = u32::from_be_bytes([0, high, middle, low]) as usize
            && let Some((body, remainder)) = remainder.split_at_checked(size_bytes)
        {
            match (header, body, remainder) {
                // No connection is resumed.
                _ if HandshakeType::from(kind) == HandshakeType::NewSessionTicket => {}
                // What follows it must have the new key, and so be in another record.
                (KEY_UPDATE_HEADER, &[request @ (0 | 1)], []) => {
                    self.key.update_secret();
                    self.is_update_requested |= request == 1;
                }
                _ => return Err(InvalidMessage::UnexpectedMessage("after the handshake").into()),
            }
            messages = remainder;
        }
        self.partial_message = messages.to_vec();
        Ok(())
    }
}

pub(super) fn get_body_bytes(&[.., high, low]: &[u8; HEADER_BYTES]) -> usize {
    u16::from_be_bytes([high, low]).into()
}
