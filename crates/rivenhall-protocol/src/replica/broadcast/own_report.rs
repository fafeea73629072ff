//! B9: when a node counts its own delivery as one of the q reports.
//!
//! The incarnations that a node has recorded exclude the reports from its peers' lost disks (B8). A
//! node whose own log may be incomplete has forgotten them. It counts itself only beside acks that
//! were signed after its loss, whose signers cannot have recovered from its forgotten acks since.

use crate::types::ack::Ack;
use crate::types::ids::{Incarnation, NodeId};

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum OwnReport {
    /// The node may sign (S2), so its log has every incarnation that its acks have named.
    Valid,
    /// The node is recovering, and this process has announced the incarnation (S3).
    ValidBesideReplies(Incarnation),
    /// The node is checking its log (S2), has announced nothing yet, or is no voter (M11).
    Invalid,
}

impl OwnReport {
    /// Whether the report of `own_node` and `ack` may count towards the same quorum.
    pub(super) fn is_compatible(self, ack: &Ack, own_node: NodeId) -> bool {
        match self {
            Self::Valid => true,
            Self::ValidBesideReplies(incarnation) => {
                ack.statement.incarnations.get_incarnation(own_node) == incarnation
            }
            Self::Invalid => false,
        }
    }
}
