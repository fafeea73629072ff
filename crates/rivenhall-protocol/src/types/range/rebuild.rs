//! G2: rebuilds a range from shards of which f may be wrong, without a search of their subsets.
//!
//! The certificate shows whether k shards were right. If they were not, one of two methods selects
//! the right ones among more:
//!
//! - If every honest holder has stored a Merkle path, their shards have one root, and no wrong
//!   shard has that root.
//! - If one has not, a correction quorum has delivered the range. The honest shards, with or without
//!   a path, are then enough for list decoding.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;

use super::erasure::{decode_shards, encode_shard, find_inconsistent_column};
use super::list_decoding::{ListDecoder, count_constraints};
use super::{RangeId, Shard, VerifiedProof, VerifiedRange};
use crate::membership::committee::Committee;
use crate::types::error::PeerFault;
use crate::types::ids::NodeId;

// Stored shards rely on the decoder that these two limits give, so neither may ever decrease.
/// At 64 nodes, this lets a region of 8 be away. A ninth node would need twice as much.
const MAX_MULTIPLICITY: usize = 4;
/// Lowers the multiplicity above 102 nodes, so that the time of a list decoding does not grow.
const MAX_CONSTRAINT_COUNT: usize = 1024;

fn create_decoder(committee: &Committee) -> ListDecoder {
    let multiplicity = (1..=MAX_MULTIPLICITY)
        .rfind(|&it| committee.size() * count_constraints(it) <= MAX_CONSTRAINT_COUNT)
        .unwrap_or(1);
    ListDecoder { coefficient_count: committee.shard_threshold(), multiplicity }
}

/// G2: how many nodes must report a range as delivered for its shards to need no Merkle path.
///
/// A quorum leaves k right shards after its liars and the disks that may be lost. This is larger by
/// as many as list decoding needs beyond those k, beside f wrong ones.
pub fn compute_correction_quorum(committee: &Committee) -> usize {
    let (decoder, mut right_count) = (create_decoder(committee), committee.shard_threshold());
    loop {
        let required_count = decoder.compute_min_agreement(right_count + committee.max_faulty());
        if required_count <= right_count {
            return committee.quorum() + right_count - committee.shard_threshold();
        }
        right_count = required_count;
    }
}

/// One attempt to rebuild a range, which is too slow for the engine's thread.
#[derive(Clone, Debug)]
pub struct Rebuild {
    pub(crate) proof: Arc<VerifiedProof>,
    pub(crate) proof_sender: NodeId,
    /// From distinct holders, and accepted by [`Shard::verify`].
    pub(crate) shards: Vec<Shard>,
}

#[derive(Clone, Debug)]
pub struct RebuildOutcome {
    pub id: RangeId,
    pub range: Option<Arc<VerifiedRange>>,
    /// The peers whose shard or proof is certainly wrong. If there is neither a range nor a liar,
    /// more shards are needed.
    pub liars: Vec<NodeId>,
    /// Whether list decoding has selected the right shards.
    pub(crate) is_corrected: bool,
}

impl Rebuild {
    /// The first of `shards` came with `proof`.
    pub fn new(proof: Arc<VerifiedProof>, shards: Vec<Shard>) -> Self {
        Self { proof, proof_sender: shards[0].holder, shards }
    }

    pub fn run(self, committee: &Committee) -> RebuildOutcome {
        let committee = committee.get_coding_committee(self.proof.last_header());
        (self.select_by_root(committee))
            .or_else(|| self.select_by_agreement(committee))
            .unwrap_or_else(|| self.create_outcome(None, Vec::new()))
    }

    fn select_by_root(&self, committee: &Committee) -> Option<RebuildOutcome> {
        // The usual case has nothing to select, and hashes no shard.
        if self.shards.len() == committee.shard_threshold() {
            return None;
        }
        let mut groups = self.group_shards(committee, |shard| shard.compute_root(committee));
        groups.find_map(|group| self.decode_group(&group, committee))
    }

    /// Splits each group that fails into the subsets that agree in one more column. One of those
    /// always keeps all right shards. Subsets of different branches share fewer than k shards, so
    /// the Johnson bound limits their number: to 7 for 29 right shards of 50.
    fn select_by_agreement(&self, committee: &Committee) -> Option<RebuildOutcome> {
        let (decoder, threshold) = (create_decoder(committee), committee.shard_threshold());
        self.group_shards(committee, |_| ()).find_map(|shards| {
            let (shard_count, mut groups) = (shards.len(), vec![shards]);
            let min_agreement = decoder.compute_min_agreement(shard_count);
            while let Some(group) = groups.pop() {
                if let Some(outcome) = self.decode_group(&group, committee) {
                    return Some(RebuildOutcome {
                        is_corrected: group.len() < shard_count,
                        ..outcome
                    });
                }
                let Some(column) = find_inconsistent_column(&group, threshold) else { continue };
                for indexes in decoder.list_agreeing_sets(&column, min_agreement) {
                    groups.push(indexes.into_iter().map(|index| group[index]).collect());
                }
            }
            None
        })
    }

    /// The groups of at least k shards with one size and one key.
    fn group_shards<K: Ord>(
        &self,
        committee: &Committee,
        compute_key: impl Fn(&Shard) -> K,
    ) -> impl Iterator<Item = Vec<&Shard>> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for shard in &self.shards {
            groups.entry((shard.data.len(), compute_key(shard))).or_default().push(shard);
        }
        groups.into_values().filter(|group| group.len() >= committee.shard_threshold())
    }

    /// `None` unless the first k shards of `group` decode to the certified range.
    fn decode_group(&self, group: &[&Shard], committee: &Committee) -> Option<RebuildOutcome> {
        let encoding = Bytes::from(decode_shards(&group[..committee.shard_threshold()]));
        match self.proof.verify_encoding(&encoding, &encoding, committee) {
            Ok(range) => {
                let liars = self.list_wrong_holders(&range, committee);
                Some(self.create_outcome(Some(range), liars))
            }
            Err(PeerFault::Signature(_)) => {
                Some(self.create_outcome(None, vec![self.proof_sender]))
            }
            Err(_) => None,
        }
    }

    fn list_wrong_holders(&self, range: &VerifiedRange, committee: &Committee) -> Vec<NodeId> {
        if self.shards.len() == committee.shard_threshold() {
            return Vec::new();
        }
        // Not the decoded bytes: k liars can agree on a longer padding.
        let encoding = range.to_range().encoding;
        let is_wrong = |it: &&Shard| it.data != encode_shard(&[&encoding], it.holder, committee);
        self.shards.iter().filter(is_wrong).map(|shard| shard.holder).collect()
    }

    fn create_outcome(&self, range: Option<VerifiedRange>, liars: Vec<NodeId>) -> RebuildOutcome {
        let id = self.proof.last_header().range_id();
        RebuildOutcome { id, range: range.map(Arc::new), liars, is_corrected: false }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Limits, Member, SigningKey};

    /// A reader cannot choose its shards, so more right ones or fewer wrong ones must do no harm.
    #[test]
    fn g2_correction_quorum_suffices_at_every_committee_size() {
        let members = Vec::from_iter((0..Committee::MAX_SIZE).map(|index| Member {
            firm: format!("firm-{index}"),
            public_key:
                SigningKey::from_seed(blake3::hash(&index.to_le_bytes()).into()).public_key(),
        }));
        for node_count in 4..=Committee::MAX_SIZE {
            let committee =
                Committee::new(members[..node_count].to_vec(), Limits::default()).unwrap();
            let (decoder, quorum) =
                (create_decoder(&committee), compute_correction_quorum(&committee));
            assert!((committee.quorum()..=node_count).contains(&quorum), "{node_count} nodes");
            let min_right_count = committee.shard_threshold() + quorum - committee.quorum();
            for shard_count in min_right_count..=node_count {
                let right_count = min_right_count.max(shard_count - committee.max_faulty());
                let min_agreement = decoder.compute_min_agreement(shard_count);
                assert!(min_agreement <= right_count, "{shard_count} shards of {node_count}");
            }
            // Otherwise the library lays the codeword out differently from `erasure::get_point`.
            let threshold = committee.shard_threshold();
            assert!(threshold.next_power_of_two() < (node_count - threshold).next_power_of_two());
        }
    }
}
