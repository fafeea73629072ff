//! The sending direction: application data, key updates and `close_notify`.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use rustls::{AlertDescription, ContentType};
use tokio::io::AsyncWrite;

use super::buffer::{RecordBuffer, SpareBuffer};
use super::key::TrafficKey;
use super::{KEY_UPDATE_HEADER, MAX_CONTENT_BYTES};

const DEFAULT_MAX_WRITE_BYTES: usize = 64 << 10;
/// A shorter slice is copied, to share a record with its neighbors. That is cheaper than its own record.
const MIN_UNCOPIED_BYTES: usize = 4 << 10;
/// Covers the headers and tags of a write of 1 MiB.
const RESERVED_OVERHEAD_BYTES: usize = 16 << 10;
const WARNING_LEVEL: u8 = 1;

thread_local! {
    static SPARE_BUFFER: SpareBuffer = const { SpareBuffer::new(Vec::new()) };
}

pub(super) struct RecordWriter {
    pub(super) key: TrafficKey,
    pub(super) max_write_bytes: usize,
    output: RecordBuffer,
    is_closed: bool,
}

impl RecordWriter {
    pub(super) fn new(key: TrafficKey) -> Self {
        let output = RecordBuffer::new(&SPARE_BUFFER);
        Self { key, max_write_bytes: DEFAULT_MAX_WRITE_BYTES, output, is_closed: false }
    }

    /// Returns how many bytes of `slices` it has accepted.
    pub(super) fn seal_slices(
        &mut self,
        slices: &[IoSlice<'_>],
        is_update_requested: bool,
    ) -> io::Result<usize> {
        if self.is_closed {
            return Err(io::ErrorKind::BrokenPipe.into());
        }
        let size_bytes = self.max_write_bytes.min(slices.iter().map(|slice| slice.len()).sum());
        self.output.acquire_spare(size_bytes + RESERVED_OVERHEAD_BYTES);
        if is_update_requested {
            self.update_key();
        }
        let mut gathered = Vec::with_capacity(size_bytes.min(MAX_CONTENT_BYTES));
        let mut remaining_bytes = size_bytes;
        for slice in slices {
            let slice = &slice[..slice.len().min(remaining_bytes)];
            remaining_bytes -= slice.len();
            for part in slice.chunks(MAX_CONTENT_BYTES) {
                let is_copied = part.len() < MIN_UNCOPIED_BYTES;
                if !is_copied || gathered.len() + part.len() > MAX_CONTENT_BYTES {
                    self.seal_record(ContentType::ApplicationData, &gathered);
                    gathered.clear();
                }
                if is_copied {
                    gathered.extend_from_slice(part);
                } else {
                    self.seal_record(ContentType::ApplicationData, part);
                }
            }
        }
        self.seal_record(ContentType::ApplicationData, &gathered);
        Ok(size_bytes)
    }

    pub(super) fn seal_close_notify(&mut self) {
        if !std::mem::replace(&mut self.is_closed, true) {
            let alert = [WARNING_LEVEL, AlertDescription::CloseNotify.into()];
            self.seal_record(ContentType::Alert, &alert);
        }
    }

    /// Is ready once `socket` has taken all sealed records.
    pub(super) fn poll_send(
        &mut self,
        socket: &mut (impl AsyncWrite + Unpin),
        context: &mut Context<'_>,
    ) -> Poll<io::Result<()>> {
        let mut send_remainder = || {
            while let records @ [_, ..] = self.output.get_remainder() {
                match ready!(Pin::new(&mut *socket).poll_write(context, records))? {
                    0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                    size_bytes => self.output.consumed_bytes += size_bytes,
                }
            }
            Poll::Ready(Ok(()))
        };
        let result = send_remainder();
        self.output.release_spare();
        result
    }

    fn seal_record(&mut self, kind: ContentType, content: &[u8]) {
        if !content.is_empty() {
            if self.key.is_exhausted() {
                self.update_key();
            }
            self.key.seal_record(kind, content, &mut self.output.bytes);
        }
    }

    /// The peer updates the other direction's key by its own count.
    fn update_key(&mut self) {
        let message = [&KEY_UPDATE_HEADER[..], &[0]].concat();
        self.key.seal_record(ContentType::Handshake, &message, &mut self.output.bytes);
        self.key.update_secret();
    }
}
