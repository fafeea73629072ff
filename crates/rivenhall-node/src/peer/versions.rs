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
    /// M15: that of the node's latest epoch at the handshake.
    pub(crate) protocol: u32,
    /// M15: the highest that its software supports.
    pub(crate) max_protocol: u32,
}

pub(crate) struct MemberVersions {
    own_node: NodeId,
    by_node: Mutex<BTreeMap<NodeId, Versions>>,
}

impl MemberVersions {
    pub(crate) fn new(own_node: NodeId, max_protocol: u32) -> Self {
        let software = SOFTWARE_VERSION.to_owned();
        let own = Versions { wire: WIRE_VERSION, software, protocol: 0, max_protocol };
        Self { own_node, by_node: Mutex::new([(own_node, own)].into()) }
    }

    pub(super) fn record_handshake(&self, peer: NodeId, versions: Versions) {
        self.by_node.lock().insert(peer, versions);
    }

    /// The default, until `node` has sent a hello.
    pub(crate) fn get_versions(&self, node: NodeId) -> Versions {
        self.by_node.lock().get(&node).cloned().unwrap_or_default()
    }

    /// Names the members that cannot connect because of their versions.
    pub(crate) fn describe_mismatches(&self, committee: &Committee) -> Vec<String> {
        let (required, own) = (committee.protocol_version(), self.get_versions(self.own_node));
        let versions = self.by_node.lock();
        let list_members = |find_version: &dyn Fn(&Versions) -> Option<u32>| {
            let members = versions.iter().filter(|&(&node, _)| committee.is_member(node));
            let members = members.filter_map(|(&node, versions)| {
                let version = find_version(versions)?;
                Some(format!("node {node} of {} has {version}", committee.firm_name(node)))
            });
            Some(Vec::from_iter(members).join(", ")).filter(|text| !text.is_empty())
        };
        let wire = list_members(&|it| Some(it.wire).filter(|&it| it != WIRE_VERSION));
        let older = list_members(&|it| {
            (it.wire == WIRE_VERSION && it.max_protocol < required).then_some(it.max_protocol)
        });
        let newer = list_members(&|it| Some(it.protocol).filter(|&it| it > own.max_protocol));
        let descriptions = [
            wire.map(|members| {
                format!(
                    "this node has wire version {WIRE_VERSION}, but {members}; upgrade the nodes \
                     with the lower one"
                )
            }),
            older.map(|members| {
                format!(
                    "the committee has protocol_version {required}, but {members} as its highest; \
                     upgrade those nodes"
                )
            }),
            newer.map(|members| {
                format!(
                    "this node supports protocol_version up to {}, but {members}; upgrade this node",
                    own.max_protocol
                )
            }),
        ];
        descriptions.into_iter().flatten().collect()
    }
}
