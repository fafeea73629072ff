//! The versions that the peers have stated in their last handshakes.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use rivenhall_protocol::{Committee, NodeId, WIRE_VERSION};

pub(crate) const SOFTWARE_VERSION: &str = env!("CARGO_PKG_VERSION");

#[derive(Clone, Default)]
pub(crate) struct Versions {
    pub(crate) wire: u32,
    /// Printable ASCII. Empty for a release that does not state it.
    pub(crate) software: String,
}

pub(crate) struct MemberVersions(Mutex<BTreeMap<NodeId, Versions>>);

impl MemberVersions {
    pub(crate) fn new(own_node: NodeId) -> Self {
        let own = Versions { wire: WIRE_VERSION, software: SOFTWARE_VERSION.to_owned() };
        Self(Mutex::new([(own_node, own)].into()))
    }

    pub(super) fn record_handshake(&self, peer: NodeId, versions: Versions) {
        self.0.lock().insert(peer, versions);
    }

    /// The default, until `node` has sent a hello.
    pub(crate) fn get_versions(&self, node: NodeId) -> Versions {
        self.0.lock().get(&node).cloned().unwrap_or_default()
    }

    /// Names the members that cannot connect because of their wire version.
    pub(crate) fn describe_mismatch(&self, committee: &Committee) -> Option<String> {
        let describe_member = |(&node, versions): (&NodeId, &Versions)| {
            format!("node {node} of {} has {}", committee.firm_name(node), versions.wire)
        };
        let versions = self.0.lock();
        let members = versions.iter().filter(|(_, versions)| versions.wire != WIRE_VERSION);
        let members = Vec::from_iter(members.map(describe_member)).join(", ");
        (!members.is_empty()).then(|| {
            format!(
                "this node has wire version {WIRE_VERSION}, but {members}; upgrade the nodes with \
                 the lower one"
            )
        })
    }
}
