//! Power loss and slow syncs for one data directory. The emulator observes the system calls of the
//! production binary, so data survives only if the node really asked the kernel to sync it.

use std::{
    fs::{self, File},
    io,
    ops::Range,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Arc,
    thread,
    time::Duration,
};

use libc::{SYS_fdatasync, SYS_fsync, SYS_ftruncate, SYS_pwrite64, SYS_pwritev, SYS_pwritev2};
use parking_lot::Mutex;

use super::{
    seccomp::{Listener, SystemCall},
    undo::{PendingSync, UndoLog},
};

/// The store writes only at explicit offsets. Intercepting `write` would slow down every socket.
const INTERCEPTED_CALLS: [libc::c_long; 6] =
    [SYS_pwrite64, SYS_pwritev, SYS_pwritev2, SYS_ftruncate, SYS_fsync, SYS_fdatasync];

/// Outlives the node's processes, as the page cache does.
pub(crate) struct DiskEmulator {
    directory: PathBuf,
    state: Mutex<State>,
}

struct State {
    undo_log: UndoLog,
    sync_delay: Duration,
    /// The first failure to track a call, after which `undo_log` is incomplete.
    error: Option<io::Error>,
}

impl DiskEmulator {
    pub(crate) fn new(directory: &Path) -> io::Result<Arc<Self>> {
        let directory = directory.canonicalize()?;
        let undo_log = UndoLog::new(&directory)?;
        let state = Mutex::new(State { undo_log, sync_delay: Duration::ZERO, error: None });
        Ok(Arc::new(Self { directory, state }))
    }

    /// Runs `spawn`, and tracks the process that it starts.
    pub(crate) fn track_process<T: Send>(
        self: &Arc<Self>,
        spawn: impl FnOnce() -> T + Send,
    ) -> io::Result<T> {
        let (listener, process) = Listener::intercept_children(&INTERCEPTED_CALLS, spawn)?;
        let emulator = self.clone();
        thread::spawn(move || {
            if let Err(error) = emulator.serve_calls(&listener) {
                emulator.state.lock().error.get_or_insert(error);
            }
        });
        Ok(process)
    }

    pub(crate) fn set_sync_delay(&self, delay: Duration) {
        self.state.lock().sync_delay = delay;
    }

    /// The process must have exited.
    pub(crate) fn discard_unsynced_changes(&self) -> io::Result<()> {
        let mut state = self.state.lock();
        state.error.take().map_or_else(|| state.undo_log.roll_back(), Err)
    }

    /// Treats the directory's present content as synced.
    pub(crate) fn reset_undo_log(&self) -> io::Result<()> {
        self.state.lock().undo_log = UndoLog::new(&self.directory)?;
        Ok(())
    }

    fn serve_calls(&self, listener: &Listener) -> io::Result<()> {
        thread::scope(|scope| {
            while let Some(call) = listener.receive_call()? {
                let result = self.start_call(call);
                let sync_delay = self.state.lock().sync_delay;
                if matches!(result, Ok(Some(_))) && !sync_delay.is_zero() {
                    scope.spawn(move || {
                        thread::sleep(sync_delay);
                        self.finish_call(listener, call, result);
                    });
                } else {
                    self.finish_call(listener, call, result);
                }
            }
            Ok(())
        })
    }

    fn start_call(&self, call: SystemCall) -> io::Result<Option<PendingSync>> {
        // Locked first, so that no call of a killed process is recorded after the rollback.
        let undo_log = &mut self.state.lock().undo_log;
        let link = PathBuf::from(format!("/proc/{}/fd/{}", call.thread_id, call.arguments[0]));
        if !fs::read_link(&link)?.starts_with(&self.directory) {
            return Ok(None);
        }
        if [SYS_fsync, SYS_fdatasync].contains(&call.number) {
            return undo_log.start_sync(&link).map(Some);
        }
        let file = File::options().read(true).write(true).open(link)?;
        undo_log.record_change(file, decode_changed_range(call)?)?;
        Ok(None)
    }

    fn finish_call(
        &self,
        listener: &Listener,
        call: SystemCall,
        result: io::Result<Option<PendingSync>>,
    ) {
        // Locked first, so that a sync that has returned is recorded before any rollback.
        let mut state = self.state.lock();
        if listener.continue_call(call) {
            match result {
                Ok(None) => {}
                Ok(Some(sync)) => state.undo_log.finish_sync(sync),
                Err(error) => _ = state.error.get_or_insert(error),
            }
        }
    }
}

fn decode_changed_range(call: SystemCall) -> io::Result<Range<u64>> {
    match (call.number, call.arguments) {
        (libc::SYS_ftruncate, [_, size_bytes, ..]) => Ok(size_bytes..u64::MAX),
        (libc::SYS_pwrite64, [_, _, size_bytes, offset, ..]) => Ok(offset..offset + size_bytes),
        (_, [_, iovec_address, iovec_count, offset, ..]) => {
            let mut iovecs = vec![0; iovec_count as usize * size_of::<libc::iovec>()];
            let memory = File::open(format!("/proc/{}/mem", call.thread_id))?;
            memory.read_exact_at(&mut iovecs, iovec_address)?;
            // Each `iovec` is an address followed by a length.
            let lengths = iovecs.as_chunks().0.iter().skip(1).step_by(2);
            let size_bytes: usize = lengths.copied().map(usize::from_ne_bytes).sum();
            Ok(offset..offset + size_bytes as u64)
        }
    }
}
