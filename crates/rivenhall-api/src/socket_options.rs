//! TCP options that both peer and client connections need.

use std::io;
use std::os::fd::{AsFd, AsRawFd};

/// The most that a sender has in flight with Linux's default limits.
const RECEIVE_WINDOW_BYTES: libc::c_int = 4 << 20;

/// Must precede the connection. With large packets on a long link, the receive buffer takes up to 30 s
/// to grow by itself. Raising the low-water mark enlarges it, which takes no memory while it is empty.
/// `SO_RCVBUF` would instead fix it at `net.core.rmem_max`, often 208 KiB.
pub fn open_receive_window(socket: &impl AsFd) {
    let set_mark = |value| set_socket_option(socket, libc::SOL_SOCKET, libc::SO_RCVLOWAT, value);
    // Without the first call the window only grows later. Without the second, reads would block.
    if set_mark(RECEIVE_WINDOW_BYTES).is_ok() {
        set_mark(1).expect("a socket that raised SO_RCVLOWAT can lower it");
    }
}

#[expect(
    unsafe_code,
    reason = "rustix lacks SO_RCVLOWAT, SO_MAX_PACING_RATE and TCP_NOTSENT_LOWAT"
)]
pub fn set_socket_option(
    socket: &impl AsFd,
    level: libc::c_int,
    name: libc::c_int,
    value: libc::c_int,
) -> io::Result<()> {
    let (pointer, length) = ((&raw const value).cast(), size_of_val(&value) as libc::socklen_t);
    let descriptor = socket.as_fd().as_raw_fd();
    // SAFETY: the kernel reads `length` bytes at `pointer`, which are those of `value`.
    let status = unsafe { libc::setsockopt(descriptor, level, name, pointer, length) };
    if status == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}
