//! Divides the process's open-file limit, so that accepted connections cannot take the descriptors
//! of storage and peers (`journal/decisions/host-faults.md`).

use rivenhall_protocol::InvalidInput;
use rustix::process::{Resource, getrlimit};

/// The socket, its duplicate for options and statistics, and the handshake that replaces it.
const DESCRIPTORS_PER_PEER: usize = 3;

/// Two files for each of the blocking pool's 512 threads, and 256 for the log, the archive and the
/// runtime. Under a low limit, half of the descriptors are reserved instead.
const MAX_RESERVED_DESCRIPTORS: usize = 1280;
const MIN_RESERVED_DESCRIPTORS: usize = 64;

const MAX_CLIENT_COUNT: usize = 4096;
const MAX_HANDSHAKE_COUNT: usize = 256;
/// After a failover all clients connect at once. With fewer, their retries evict each other's
/// handshakes faster than those finish.
const MAX_CLIENT_HANDSHAKE_COUNT: usize = MAX_CLIENT_COUNT / 2;
const MAX_HTTP_COUNT: usize = 64;

#[derive(Clone, Copy, Debug)]
pub(crate) struct ConnectionLimits {
    /// Authenticated clients only, so that anonymous sockets cannot use it up.
    pub(crate) client_count: usize,
    /// Unauthenticated connections on the peer port.
    pub(crate) handshake_count: usize,
    /// The same on the gRPC port, which also gets descriptors that are left over.
    pub(crate) client_handshake_count: usize,
    pub(crate) http_count: usize,
}

impl ConnectionLimits {
    pub(crate) fn from_process_limit(node_count: usize) -> Result<Self, InvalidInput> {
        let open_file_limit =
            getrlimit(Resource::Nofile).current.map_or(usize::MAX, |it| it as usize);
        let limits = Self::new(open_file_limit, node_count)?;
        if limits.client_count < MAX_CLIENT_COUNT {
            tracing::warn!(
                "the open-file limit of {open_file_limit} allows only {} client connections; raise \
                 it with `ulimit -n` or LimitNOFILE",
                limits.client_count
            );
        }
        Ok(limits)
    }

    fn new(open_file_limit: usize, node_count: usize) -> Result<Self, InvalidInput> {
        let peer_descriptor_count = DESCRIPTORS_PER_PEER * node_count;
        let minimum = peer_descriptor_count + 2 * MIN_RESERVED_DESCRIPTORS;
        if open_file_limit < minimum {
            let rule =
                format!("expected at least {minimum}; raise it with `ulimit -n` or LimitNOFILE");
            return Err(InvalidInput::new("open-file limit", open_file_limit, rule));
        }
        let remaining_count = open_file_limit - peer_descriptor_count;
        let socket_count = remaining_count - MAX_RESERVED_DESCRIPTORS.min(remaining_count / 2);
        let handshake_count = MAX_HANDSHAKE_COUNT.min(socket_count / 8);
        let http_count = MAX_HTTP_COUNT.min(socket_count / 16);
        let free_count = socket_count - 2 * handshake_count - http_count;
        let client_count = MAX_CLIENT_COUNT.min(free_count);
        let client_handshake_count =
            MAX_CLIENT_HANDSHAKE_COUNT.min(handshake_count + free_count - client_count);
        Ok(Self { client_count, handshake_count, client_handshake_count, http_count })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn client_limit_follows_the_open_file_limit() {
        let get_client_count =
            |limit| ConnectionLimits::new(limit, 64).ok().map(|it| it.client_count);
        let counts = [319, 320, 1024, 6143, 6144, usize::MAX].map(get_client_count);
        assert_eq!(counts, [None, Some(44), Some(286), Some(4095), Some(4096), Some(4096)]);
        let limits =
            [6144, 6145, usize::MAX].map(|limit| ConnectionLimits::new(limit, 64).unwrap());
        assert_eq!(limits.map(|it| it.client_handshake_count), [256, 257, 2048]);
    }
}
