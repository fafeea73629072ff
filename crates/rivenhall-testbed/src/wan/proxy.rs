//! One proxied TCP connection: a bounded delay queue in each direction.

use std::{
    cell::RefCell,
    collections::VecDeque,
    io::{self, IoSlice},
    net::SocketAddr,
    sync::Arc,
    time::Duration,
};

use bytes::{Buf, Bytes};
use rand::{SeedableRng, rngs::SmallRng};
use tokio::{
    io::AsyncWriteExt,
    net::{
        TcpStream,
        tcp::{ReadHalf, WriteHalf},
    },
    sync::watch,
    time::{Instant, sleep, sleep_until},
};

use super::link::{LinkConditions, Uplink};

/// The most bytes in flight in one direction: Linux's default maximum TCP send buffer, which
/// limits a real connection to this many bytes per round trip.
pub(super) const WINDOW_BYTES: usize = 4 << 20;
/// The queue holds a byte for half of a round trip, hence half of the window.
const QUEUE_LIMIT_BYTES: usize = WINDOW_BYTES / 2;
/// The size of one loopback segment.
const MAX_CHUNK_BYTES: usize = 64 << 10;
const MAX_CHUNKS_PER_WRITE: usize = 16;
/// A connection reads its next chunk this long before its previous one has left the uplink. That
/// covers the timer's 1 ms granularity, yet is short enough that connections take turns.
const UPLINK_READ_AHEAD: Duration = Duration::from_millis(4);

thread_local! {
    /// Shared by all connections of a thread, so that an idle connection holds no buffer.
    static READ_BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; MAX_CHUNK_BYTES]);
}

/// The path from one node to another.
pub(super) struct Link {
    pub conditions: LinkConditions,
    pub uplink: Option<Arc<Uplink>>,
    pub is_blocked: watch::Sender<bool>,
}

impl Link {
    pub(super) fn schedule_departure(&self, size_bytes: usize) -> Instant {
        let now = Instant::now();
        self.uplink.as_ref().map_or(now, |uplink| uplink.schedule_departure(now, size_bytes))
    }

    async fn wait_until_open(&self) {
        if *self.is_blocked.borrow() {
            // `self` owns the sender, so the channel cannot close.
            let _ = self.is_blocked.subscribe().wait_for(|is_blocked| !is_blocked).await;
        }
    }
}

/// Returns a copy of what `read` writes into the thread's buffer.
pub(super) fn read_bytes(read: impl FnOnce(&mut [u8]) -> io::Result<usize>) -> io::Result<Bytes> {
    READ_BUFFER
        .with_borrow_mut(|buffer| read(buffer).map(|size| Bytes::copy_from_slice(&buffer[..size])))
}

/// Connects `dialer` to `target_address` and forwards both directions until they have closed.
pub(super) async fn proxy_connection(
    mut dialer: TcpStream,
    target_address: SocketAddr,
    outbound: Arc<Link>,
    inbound: Arc<Link>,
    mut rng: SmallRng,
) -> io::Result<()> {
    if *outbound.is_blocked.borrow() || *inbound.is_blocked.borrow() {
        // A TCP handshake needs both directions. The dialer gets no answer until it times out, or
        // until the partition heals and the close makes it dial again.
        let mut sink = tokio::io::sink();
        tokio::select! {
            _ = tokio::io::copy(&mut dialer, &mut sink) => {}
            _ = async { tokio::join!(outbound.wait_until_open(), inbound.wait_until_open()) } => {}
        }
        return Ok(());
    }

    // The TCP handshake, or the refusal by a stopped node, takes one round trip.
    sleep(outbound.conditions.round_trip).await;
    let mut target = TcpStream::connect(target_address).await?;
    dialer.set_nodelay(true)?;
    target.set_nodelay(true)?;
    let (dialer_reader, dialer_writer) = dialer.split();
    let (target_reader, target_writer) = target.split();
    let outbound_queue = DelayQueue::new(&outbound, SmallRng::from_rng(&mut rng));
    let inbound_queue = DelayQueue::new(&inbound, rng);
    // Not `try_join`: what a node sent before it was killed still arrives after a write to it fails.
    let (outbound_result, inbound_result) = tokio::join!(
        outbound_queue.forward_stream(dialer_reader, target_writer),
        inbound_queue.forward_stream(target_reader, dialer_writer),
    );
    outbound_result.and(inbound_result)
}

struct Chunk {
    arrival: Instant,
    /// Empty at the end of the stream, which is delayed and blocked like data.
    data: Bytes,
}

/// The bytes in flight in one direction. They leave in order, so a chunk that waits for a
/// retransmission holds back all later ones: TCP's head-of-line blocking.
struct DelayQueue<'a> {
    link: &'a Link,
    rng: SmallRng,
    chunks: VecDeque<Chunk>,
    queued_bytes: usize,
    last_departure: Instant,
    is_source_closed: bool,
}

impl<'a> DelayQueue<'a> {
    fn new(link: &'a Link, rng: SmallRng) -> Self {
        Self {
            link,
            rng,
            chunks: VecDeque::new(),
            queued_bytes: 0,
            last_departure: Instant::now(),
            is_source_closed: false,
        }
    }

    async fn forward_stream(
        mut self,
        reader: ReadHalf<'_>,
        mut writer: WriteHalf<'_>,
    ) -> io::Result<()> {
        loop {
            let can_read = !self.is_source_closed && self.queued_bytes < QUEUE_LIMIT_BYTES;
            tokio::select! {
                ready = self.wait_until_readable(&reader), if can_read => {
                    ready?;
                    self.read_chunk(&reader);
                }
                ready = self.wait_until_writable(&writer), if !self.chunks.is_empty() => {
                    ready?;
                    if self.chunks[0].data.is_empty() {
                        return writer.shutdown().await;
                    }
                    self.write_arrived_chunks(&writer)?;
                }
            }
        }
    }

    async fn wait_until_readable(&self, reader: &ReadHalf<'_>) -> io::Result<()> {
        if self.link.uplink.is_some() {
            sleep_until(self.last_departure - UPLINK_READ_AHEAD).await;
        }
        reader.readable().await
    }

    async fn wait_until_writable(&self, writer: &WriteHalf<'_>) -> io::Result<()> {
        sleep_until(self.chunks[0].arrival).await;
        writer.writable().await?;
        self.link.wait_until_open().await;
        Ok(())
    }

    fn read_chunk(&mut self, reader: &ReadHalf<'_>) {
        let data = match read_bytes(|buffer| reader.try_read(buffer)) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => return,
            // A reset ends the stream like a close.
            result => result.unwrap_or_default(),
        };
        self.last_departure = self.link.schedule_departure(data.len());
        let delay = self.link.conditions.sample_delay(data.len(), &mut self.rng);
        self.is_source_closed = data.is_empty();
        self.queued_bytes += data.len();
        self.chunks.push_back(Chunk { arrival: self.last_departure + delay, data });
    }

    /// Uses one system call for all of them, so that an overloaded proxy gets cheaper per chunk.
    fn write_arrived_chunks(&mut self, writer: &WriteHalf<'_>) -> io::Result<()> {
        let now = Instant::now();
        let mut slices = [IoSlice::new(&[]); MAX_CHUNKS_PER_WRITE];
        let arrived_chunks = self.chunks.iter().take_while(|chunk| chunk.arrival <= now);
        for (slice, chunk) in slices.iter_mut().zip(arrived_chunks) {
            *slice = IoSlice::new(&chunk.data);
        }
        let mut written_bytes = match writer.try_write_vectored(&slices) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => 0,
            result => result?,
        };
        self.queued_bytes -= written_bytes;
        while written_bytes > 0 {
            let data = &mut self.chunks[0].data;
            let consumed_bytes = written_bytes.min(data.len());
            data.advance(consumed_bytes);
            written_bytes -= consumed_bytes;
            if data.is_empty() {
                self.chunks.pop_front();
            }
        }
        Ok(())
    }
}
