//! Keeps a file of JSON lines valid when a process appends to it after another was killed.
//!
//! Writing only whole lines is not enough: SIGKILL, a full disk or a power loss can cut one write.

use std::fs::File;
use std::io::{self, Seek, SeekFrom, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::FileExt;

use rustix::fs::{OFlags, fcntl_getfl};
use serde::de::IgnoredAny;

use crate::output::print_diagnostic;

/// How every line of `subscribe` and `publish` starts.
const LINE_PREFIX: &[u8] = br#"{"id":""#;

const READ_BYTES: u64 = 1 << 20;

/// If standard output appends to a file, makes that end with a whole line. The returned file holds a
/// shared lock, so that no other process takes a write in progress for a partial line.
pub(crate) fn prepare_output_file() -> io::Result<Option<File>> {
    let mut output = File::from(io::stdout().as_fd().try_clone_to_owned()?);
    let (metadata, flags) = (output.metadata()?, fcntl_getfl(&output)?);
    // `Stdout` would report each write to it as a success.
    if flags & OFlags::RWMODE == OFlags::RDONLY {
        return Err(io::Error::other("it is closed, or open only for reading"));
    }
    // A loop or a supervisor passes one open file to each process, with the last one's offset.
    if !metadata.is_file()
        || !(flags.contains(OFlags::APPEND) || output.stream_position()? == metadata.len())
    {
        return Ok(None);
    }
    // The shell has opened it for writing only, and a service manager possibly as another user.
    let input = match File::open("/dev/stdout") {
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
            // The last line may be partial, and an empty line loses nothing.
            if output.metadata()?.len() > 0 {
                (&output).write_all(b"\n")?;
            }
            return Ok(None);
        }
        result => result?,
    };
    repair_last_line(&input, &output, input.try_lock().is_ok())?;
    // This fails only under another program's exclusive lock, such as that of flock(1).
    let _ = input.try_lock_shared();
    Ok(Some(input))
}

/// Removes a partial line of this program if the file `is_locked`, and terminates any other.
fn repair_last_line(input: &File, mut output: &File, is_locked: bool) -> io::Result<()> {
    let size_bytes = input.metadata()?.len();
    let line = read_unterminated_line(input, size_bytes)?;
    if line.is_empty() {
        return Ok(());
    }
    // After a power loss, unsynced bytes can read as zeros.
    let is_own = line.iter().zip(LINE_PREFIX).all(|(&byte, &prefix)| byte == prefix || byte == 0);
    if !is_locked || !is_own || serde_json::from_slice::<IgnoredAny>(&line).is_ok() {
        return output.write_all(b"\n");
    }
    let line_bytes = line.len() as u64;
    print_diagnostic(format_args!("removed a partial line of {line_bytes} bytes from the output"));
    output.set_len(size_bytes - line_bytes)?;
    output.seek(SeekFrom::End(0)).map(drop)
}

fn read_unterminated_line(file: &File, mut end_offset: u64) -> io::Result<Vec<u8>> {
    let mut chunks = Vec::new();
    while end_offset > 0 {
        let mut chunk = vec![0; end_offset.min(READ_BYTES) as usize];
        end_offset -= chunk.len() as u64;
        file.read_exact_at(&mut chunk, end_offset)?;
        if let Some(index) = chunk.iter().rposition(|&byte| byte == b'\n') {
            (chunk, end_offset) = (chunk.split_off(index + 1), 0);
        }
        chunks.push(chunk);
    }
    Ok(chunks.into_iter().rev().flatten().collect())
}
