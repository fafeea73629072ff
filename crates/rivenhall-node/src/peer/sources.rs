//! The addresses from which members dial this node, so that a flood of connections from other
//! addresses aborts none of their handshakes.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rivenhall_protocol::NodeId;
use tokio::net::lookup_host;

use crate::trust::SharedTrust;

/// A member that has moved behind its host name has priority again after this long.
const RESOLUTION_INTERVAL: Duration = Duration::from_secs(60);

/// A liar chooses what its name resolves to, so it gets only one address of each family.
#[derive(Clone, Copy, Default)]
struct Addresses {
    resolved: [Option<IpAddr>; 2],
    /// Of its last handshake. Behind address translation, it differs from `resolved`.
    authenticated: Option<IpAddr>,
}

/// Indexed by node, for the nodes below this one.
pub(super) struct MemberSources(Mutex<Vec<Addresses>>);

impl MemberSources {
    pub(super) fn new(member_count: usize) -> Self {
        Self(vec![Addresses::default(); member_count].into())
    }

    pub(super) fn record_handshake(&self, peer: NodeId, address: IpAddr) {
        self.0.lock()[peer.index()].authenticated = Some(address);
    }

    pub(super) fn list_addresses(&self) -> Vec<IpAddr> {
        let members = self.0.lock();
        members
            .iter()
            .flat_map(|it| [it.resolved[0], it.resolved[1], it.authenticated])
            .flatten()
            .collect()
    }

    /// One name at a time, so that a slow resolver takes one thread of the blocking pool.
    pub(super) async fn resolve_periodically(self: Arc<Self>, trust: SharedTrust) {
        let member_count = self.0.lock().len();
        loop {
            let trust = trust.get_current();
            for index in 0..member_count {
                let name = &trust.peer_tls.get_entry(NodeId(index as u16)).peer_address;
                let Ok(addresses) = lookup_host(name).await else { continue };
                let addresses = Vec::from_iter(addresses.map(|address| address.ip()));
                self.0.lock()[index].resolved = [IpAddr::is_ipv4, IpAddr::is_ipv6]
                    .map(|is_in_family| addresses.iter().copied().find(is_in_family));
            }
            tokio::time::sleep(RESOLUTION_INTERVAL).await;
        }
    }
}
