//! Keeps a closed standard input or output unusable.
//!
//! Before `main`, Rust's runtime opens `/dev/null` for each closed standard descriptor. Input would
//! then be an empty message, and output would count as delivered.

use std::os::fd::{AsRawFd, IntoRawFd};

use rustix::fs::{Mode, OFlags, open};

// SAFETY: the function has the C ABI, ignores the loader's arguments and needs no runtime state.
#[expect(unsafe_code, reason = "only a constructor runs before Rust's runtime")]
#[unsafe(link_section = ".init_array")]
#[used]
static CONSTRUCTOR: extern "C" fn() = reserve_closed_descriptors;

/// A directory can be neither read nor written, even if it is reopened as `/dev/stdin`.
extern "C" fn reserve_closed_descriptors() {
    // `open` returns the lowest closed descriptor.
    while let Ok(directory) = open(c"/", OFlags::RDONLY, Mode::empty())
        && directory.as_raw_fd() <= libc::STDOUT_FILENO
    {
        let _ = directory.into_raw_fd();
    }
}
