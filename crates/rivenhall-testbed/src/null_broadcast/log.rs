//! The thread that overwrites and syncs a file with the frames, and the subscriber that it feeds.

use std::{
    fs::File,
    io::{self, BufReader, Read, Write},
    mem,
    net::{Ipv4Addr, TcpListener, TcpStream},
    os::unix::fs::FileExt,
    path::Path,
    sync::mpsc::{Receiver, SyncSender, sync_channel},
    thread::{self, JoinHandle},
};

use anyhow::{Context, Result};
use rustix::fs::{OFlags, fcntl_setfl};

use super::Schedule;

const BLOCK_BYTES: usize = 4096;
const BUFFER_BYTES: usize = 4 << 20;
const BUFFER_COUNT: usize = 32;
const MAX_FILE_BYTES: usize = 512 << 20;

/// Its data starts on a block boundary, as direct I/O requires.
struct Buffer {
    storage: Vec<u8>,
    used_bytes: usize,
}

impl Buffer {
    fn new() -> Self {
        // Not zero, so that every page is mapped before the run.
        Self { storage: vec![1; BUFFER_BYTES + BLOCK_BYTES], used_bytes: 0 }
    }

    fn as_mut_slice(&mut self) -> &mut [u8] {
        let offset = self.storage.as_ptr().align_offset(BLOCK_BYTES);
        &mut self.storage[offset..][..BUFFER_BYTES]
    }
}

pub(super) struct Log {
    buffer: Buffer,
    full_buffers: SyncSender<Buffer>,
    empty_buffers: Receiver<Buffer>,
    writer: JoinHandle<io::Result<()>>,
    subscriber: JoinHandle<Vec<Option<u64>>>,
}

impl Log {
    pub(super) fn start(directory: &Path, schedule: Schedule) -> Result<Self> {
        let load_bytes = schedule.frame_count * schedule.frame_bytes;
        let file_bytes = load_bytes.next_multiple_of(BUFFER_BYTES).min(MAX_FILE_BYTES);
        let mut buffer = Buffer::new();
        let mut create_file = || -> io::Result<File> {
            let file = tempfile::tempfile_in(directory)?;
            fcntl_setfl(&file, OFlags::DIRECT)?;
            for offset in (0..file_bytes as u64).step_by(BUFFER_BYTES) {
                file.write_all_at(buffer.as_mut_slice(), offset)?;
            }
            file.sync_all().map(|()| file)
        };
        let file = create_file()
            .with_context(|| format!("cannot use direct I/O in {}", directory.display()))?;

        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        let output = TcpStream::connect(listener.local_addr()?)?;
        output.set_nodelay(true)?;
        let input = listener.accept()?.0;
        let (full_buffers, commits) = sync_channel(BUFFER_COUNT + 1);
        let (free_buffers, empty_buffers) = sync_channel(BUFFER_COUNT + 1);
        for _ in 0..BUFFER_COUNT {
            free_buffers.send(Buffer::new())?;
        }
        let write = move || write_commits(&file, file_bytes, &commits, &free_buffers, output);
        let subscriber = thread::spawn(move || record_receive_times(input, &schedule));
        Ok(Self { buffer, full_buffers, empty_buffers, writer: thread::spawn(write), subscriber })
    }

    pub(super) fn append_frame(&mut self, id: usize, payload: &[u8]) -> Result<()> {
        if self.buffer.used_bytes + payload.len() > BUFFER_BYTES {
            self.commit_frames()?;
        }
        let offset = self.buffer.used_bytes;
        let frame = &mut self.buffer.as_mut_slice()[offset..][..payload.len()];
        frame.copy_from_slice(payload);
        frame[..4].copy_from_slice(&(id as u32).to_le_bytes());
        self.buffer.used_bytes += payload.len();
        Ok(())
    }

    pub(super) fn commit_frames(&mut self) -> Result<()> {
        if self.buffer.used_bytes > 0 {
            let empty_buffer = self.empty_buffers.recv().context("cannot write the data file")?;
            let full_buffer = mem::replace(&mut self.buffer, empty_buffer);
            self.full_buffers.send(full_buffer).context("cannot write the data file")?;
        }
        Ok(())
    }

    /// Returns when the subscriber received each frame.
    pub(super) fn finish(mut self) -> Result<Vec<Option<u64>>> {
        self.commit_frames()?;
        drop(self.full_buffers);
        self.writer.join().expect("the writer panicked").context("cannot write the data file")?;
        Ok(self.subscriber.join().expect("the subscriber panicked"))
    }
}

fn write_commits(
    file: &File,
    file_bytes: usize,
    commits: &Receiver<Buffer>,
    free_buffers: &SyncSender<Buffer>,
    mut subscriber: TcpStream,
) -> io::Result<()> {
    let mut offset = 0;
    while let Ok(first) = commits.recv() {
        let mut buffers: Vec<_> = [first].into_iter().chain(commits.try_iter()).collect();
        for buffer in &mut buffers {
            let size_bytes = buffer.used_bytes.next_multiple_of(BLOCK_BYTES);
            offset = if offset + size_bytes > file_bytes { 0 } else { offset };
            file.write_all_at(&buffer.as_mut_slice()[..size_bytes], offset as u64)?;
            offset += size_bytes;
        }
        file.sync_data()?;
        for mut buffer in buffers {
            let size_bytes = mem::take(&mut buffer.used_bytes);
            subscriber.write_all(&buffer.as_mut_slice()[..size_bytes])?;
            free_buffers.send(buffer).map_err(io::Error::other)?;
        }
    }
    Ok(())
}

fn record_receive_times(stream: TcpStream, schedule: &Schedule) -> Vec<Option<u64>> {
    let mut reader = BufReader::with_capacity(1 << 20, stream);
    let (mut frame, mut times_us) =
        (vec![0; schedule.frame_bytes], vec![None; schedule.frame_count]);
    while reader.read_exact(&mut frame).is_ok() {
        let id = u32::from_le_bytes(*frame.first_chunk().expect("a frame starts with its ID"));
        times_us[id as usize] = Some(schedule.get_time_us());
    }
    times_us
}
