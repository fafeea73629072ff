//! The request side of a call. Every byte is taken out of HTTP/2 as it arrives, so that it counts
//! against the node's quota; flow-control credit returns only when the call reads the request.

use std::sync::Arc;

use bytes::{Buf, Bytes};
use h2::{FlowControl, RecvStream};
use rivenhall_api::{BoundedMessage, MAX_HTTP2_FRAME_BYTES, STREAM_WINDOW_BYTES};
use tokio::sync::mpsc;
use tonic::Status;

use super::quota::{Account, Charge};
use super::scheduler::Task;

/// gRPC's compression flag and length.
pub(super) const PREFIX_BYTES: usize = 5;

/// The allocation and the queue entry of a request.
const REQUEST_OVERHEAD_BYTES: usize = 128;

/// A larger request returns the rest of its credit on arrival, or it could never complete.
const MAX_WITHHELD_BYTES: usize = STREAM_WINDOW_BYTES as usize / 2;

const MIN_SHARED_BYTES: usize = MAX_HTTP2_FRAME_BYTES as usize / 2;

pub(super) struct EncodedRequest {
    /// Includes the prefix.
    pub(super) frame: Bytes,
    /// The part of `frame` that is decoded.
    pub(super) message: Bytes,
    _charge: Charge,
}

impl EncodedRequest {
    fn new(frame: Bytes, _charge: Charge) -> Self {
        Self { message: frame.slice(PREFIX_BYTES..), frame, _charge }
    }

    pub(super) fn decode<M: BoundedMessage>(&self) -> Result<M, Status> {
        M::decode_bounded(self.message.clone())
    }
}

pub(super) struct RequestReceiver {
    /// Bounded by the quota.
    queue: mpsc::UnboundedReceiver<Result<EncodedRequest, Status>>,
    flow_control: FlowControl,
}

/// Returns the limit on one request in bytes, which a new epoch can raise while a stream is open.
pub(super) type RequestLimit = Box<dyn Fn() -> usize + Send + Sync>;

impl RequestReceiver {
    /// Also returns the future that fills the queue. It must run in the connection's task, so that
    /// no data waits inside HTTP/2 for another task to be scheduled.
    pub(super) fn new(
        mut body: RecvStream,
        account: Account,
        task: Arc<Task>,
        get_max_request_bytes: RequestLimit,
    ) -> (Self, impl Future<Output = ()>) {
        // Bounded by `account`: each request holds a charge, and an error is the last entry.
        let (sender, queue) = mpsc::unbounded_channel();
        let receiver = Self { queue, flow_control: body.flow_control().clone() };
        let mut reader =
            FrameReader { body, chunk: Bytes::new(), account, task, get_max_request_bytes };
        let fill_queue = async move {
            let forward_requests = async {
                while let Some(result) = reader.read_request().await.transpose() {
                    let is_last = result.is_err();
                    if sender.send(result).is_err() || is_last {
                        break;
                    }
                }
            };
            tokio::select! {
                biased;
                () = forward_requests => {}
                () = sender.closed() => {}
            }
        };
        // Reading the socket may have used up the task's cooperative budget.
        (receiver, tokio::task::unconstrained(fill_queue))
    }

    /// `RESOURCE_EXHAUSTED` means that this request and all later ones were discarded for lack of
    /// memory. Cancel-safe.
    pub(super) async fn receive_request(&mut self) -> Option<Result<EncodedRequest, Status>> {
        let result = self.queue.recv().await?;
        if let Ok(EncodedRequest { frame, .. }) = &result {
            // This fails only on a closed stream, which needs no credit.
            let _ = self.flow_control.release_capacity(frame.len().min(MAX_WITHHELD_BYTES));
        }
        Some(result)
    }

    /// For a call that takes one request. Any further ones are discarded.
    pub(super) async fn receive_only_request(mut self) -> Result<EncodedRequest, Status> {
        self.receive_request().await.ok_or_else(|| Status::internal("the call has no request"))?
    }
}

struct FrameReader {
    body: RecvStream,
    /// The unread part of the last DATA frame.
    chunk: Bytes,
    account: Account,
    task: Arc<Task>,
    get_max_request_bytes: RequestLimit,
}

impl FrameReader {
    async fn read_request(&mut self) -> Result<Option<EncodedRequest>, Status> {
        if !self.fill_chunk().await? {
            return Ok(None);
        }
        if let Some(request) = self.split_large_request()? {
            return Ok(Some(request));
        }
        let mut frame = Vec::new();
        while frame.len() < PREFIX_BYTES {
            self.read_bytes(&mut frame, PREFIX_BYTES).await?;
        }
        let size_bytes = PREFIX_BYTES + self.parse_prefix(&frame)?;
        let charge = self.charge_request(size_bytes)?;
        frame.reserve_exact(size_bytes - PREFIX_BYTES);
        let credited_bytes = size_bytes.saturating_sub(MAX_WITHHELD_BYTES);
        while frame.len() < PREFIX_BYTES + credited_bytes {
            let count = self.read_bytes(&mut frame, PREFIX_BYTES + credited_bytes).await?;
            self.body.flow_control().release_capacity(count)?;
        }
        while frame.len() < size_bytes {
            self.read_bytes(&mut frame, size_bytes).await?;
        }
        Ok(Some(EncodedRequest::new(frame.into(), charge)))
    }

    /// Takes a request that is a whole DATA frame of the largest kind, without copying it.
    fn split_large_request(&mut self) -> Result<Option<EncodedRequest>, Status> {
        if self.chunk.len() < MIN_SHARED_BYTES
            || PREFIX_BYTES + self.parse_prefix(&self.chunk)? != self.chunk.len()
        {
            return Ok(None);
        }
        // It keeps the connection's read buffer allocated.
        let charge = self.charge_request(MAX_HTTP2_FRAME_BYTES as usize)?;
        Ok(Some(EncodedRequest::new(std::mem::take(&mut self.chunk), charge)))
    }

    fn charge_request(&self, size_bytes: usize) -> Result<Charge, Status> {
        self.account.try_charge(size_bytes + REQUEST_OVERHEAD_BYTES).ok_or_else(|| {
            Status::resource_exhausted(
                "the node is overloaded: this client has too many unread requests",
            )
        })
    }

    fn parse_prefix(&self, mut prefix: &[u8]) -> Result<usize, Status> {
        if prefix.get_u8() != 0 {
            return Err(Status::unimplemented("the request is compressed; turn compression off"));
        }
        let size_bytes = prefix.get_u32() as usize;
        if size_bytes > (self.get_max_request_bytes)() {
            return Err(Status::out_of_range(format!(
                "the request has {size_bytes} bytes; the limit is {}, so send a smaller request",
                (self.get_max_request_bytes)()
            )));
        }
        Ok(size_bytes)
    }

    /// Appends at least one byte, up to a length of `max_length`, and returns how many.
    async fn read_bytes(
        &mut self,
        buffer: &mut Vec<u8>,
        max_length: usize,
    ) -> Result<usize, Status> {
        if !self.fill_chunk().await? {
            return Err(Status::internal("the stream ends inside a request"));
        }
        let count = self.chunk.len().min(max_length - buffer.len());
        buffer.extend_from_slice(&self.chunk[..count]);
        self.chunk.advance(count);
        Ok(count)
    }

    /// Returns false at the end of the stream.
    async fn fill_chunk(&mut self) -> Result<bool, Status> {
        while self.chunk.is_empty() {
            // Even an empty slice keeps the connection's read buffer allocated.
            self.chunk = Bytes::new();
            let Some(chunk) = self.body.data().await else { return Ok(false) };
            self.chunk = chunk?;
            self.task.add_credit(self.chunk.len());
        }
        Ok(true)
    }
}
