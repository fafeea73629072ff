//! Suspends chosen system calls of a child process until its parent lets them continue, with
//! `seccomp_unotify(2)`. That needs Linux 5.8, no privileges and no change to the child's binary.

// The standard library and rustix have no seccomp interface, and libseccomp is a C dependency.
#![allow(unsafe_code)]

use std::{
    io, mem,
    os::fd::{AsRawFd, FromRawFd, OwnedFd},
    thread,
};

use libc::{BPF_ABS, BPF_JEQ, BPF_JMP, BPF_K, BPF_LD, BPF_RET, BPF_W, c_long, sock_filter};

/// A suspended system call.
#[derive(Clone, Copy)]
pub(super) struct SystemCall {
    id: u64,
    pub thread_id: u32,
    pub number: c_long,
    pub arguments: [u64; 6],
}

pub(super) struct Listener(OwnedFd);

impl Listener {
    /// Intercepts the system calls `numbers` in every process that `spawn` starts.
    pub(super) fn intercept_children<T: Send>(
        numbers: &[c_long],
        spawn: impl FnOnce() -> T + Send,
    ) -> io::Result<(Self, T)> {
        // A filter cannot be removed, but it applies to only one thread and what that starts.
        let spawn_filtered = || Ok((Self::install_filter(numbers)?, spawn()));
        thread::scope(|scope| scope.spawn(spawn_filtered).join().expect("`spawn` panicked"))
    }

    /// Blocks until the next call. Returns `None` once all filtered processes have been reaped.
    pub(super) fn receive_call(&self) -> io::Result<Option<SystemCall>> {
        loop {
            match self.try_receive_call() {
                // A signal interrupted this thread or the caller.
                Err(error) if matches!(error.raw_os_error(), Some(libc::EINTR | libc::ENOENT)) => {}
                result => return result,
            }
        }
    }

    /// Lets the kernel execute `call`. Returns false if its caller was killed or interrupted.
    pub(super) fn continue_call(&self, call: SystemCall) -> bool {
        let flags = libc::SECCOMP_USER_NOTIF_FLAG_CONTINUE as u32;
        let response = libc::seccomp_notif_resp { id: call.id, val: 0, error: 0, flags };
        // SAFETY: this request reads one `seccomp_notif_resp`.
        unsafe { libc::ioctl(self.0.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_SEND, &response) == 0 }
    }

    fn try_receive_call(&self) -> io::Result<Option<SystemCall>> {
        let fd = self.0.as_raw_fd();
        let mut poll_entry = libc::pollfd { fd, events: libc::POLLIN, revents: 0 };
        // SAFETY: the pointer is to one `pollfd`.
        check_result(unsafe { libc::poll(&mut poll_entry, 1, -1) })?;
        if poll_entry.revents & libc::POLLHUP != 0 {
            return Ok(None);
        }
        // SAFETY: `seccomp_notif` consists of integers, and this request writes one of it.
        let libc::seccomp_notif { id, pid, data, .. } = unsafe {
            let mut notification: libc::seccomp_notif = mem::zeroed();
            check_result(libc::ioctl(fd, libc::SECCOMP_IOCTL_NOTIF_RECV, &mut notification))?;
            notification
        };
        Ok(Some(SystemCall { id, thread_id: pid, number: data.nr.into(), arguments: data.args }))
    }

    fn install_filter(numbers: &[c_long]) -> io::Result<Self> {
        let encode = |code: u32, k, jf| sock_filter { code: code as u16, jt: 0, jf, k };
        let number_offset = mem::offset_of!(libc::seccomp_data, nr) as u32;
        let mut filter = vec![encode(BPF_LD | BPF_W | BPF_ABS, number_offset, 0)];
        for &number in numbers {
            filter.push(encode(BPF_JMP | BPF_JEQ | BPF_K, number as u32, 1));
            filter.push(encode(BPF_RET | BPF_K, libc::SECCOMP_RET_USER_NOTIF, 0));
        }
        filter.push(encode(BPF_RET | BPF_K, libc::SECCOMP_RET_ALLOW, 0));
        let program = libc::sock_fprog { len: filter.len() as u16, filter: filter.as_mut_ptr() };
        let (mode, flags) = (libc::SECCOMP_SET_MODE_FILTER, libc::SECCOMP_FILTER_FLAG_NEW_LISTENER);
        // SAFETY: the kernel copies `filter` during the call, and returns a new descriptor.
        unsafe {
            check_result(libc::prctl(libc::PR_SET_NO_NEW_PRIVS, 1_u64, 0_u64, 0_u64, 0_u64))?;
            let fd = check_result(libc::syscall(libc::SYS_seccomp, mode, flags, &program) as i32)?;
            Ok(Self(OwnedFd::from_raw_fd(fd)))
        }
    }
}

fn check_result(result: i32) -> io::Result<i32> {
    if result < 0 { Err(io::Error::last_os_error()) } else { Ok(result) }
}
