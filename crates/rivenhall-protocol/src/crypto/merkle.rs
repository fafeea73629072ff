//! Binary Merkle trees over message leaves and ack leaves.
//!
//! Each level hashes adjacent pairs, and an unpaired last node moves up unchanged. The leaf
//! count is signed elsewhere, so it fixes the tree's shape.

use crate::crypto::{Digest, Domain};

/// The root of `leaves`, or the zero digest if there are none.
pub(crate) fn compute_root(leaves: Vec<Digest>) -> Digest {
    let mut level = Vec::from_iter(leaves.into_iter().map(|leaf| leaf.0));
    while level.len() > 1 {
        Domain::MERKLE_NODE.merge_pairs(&mut level);
    }
    Digest(level.pop().unwrap_or_default())
}

/// The levels below the root, leaves first.
pub(crate) struct Tree(Vec<Vec<[u8; 32]>>);

impl Tree {
    pub(crate) fn new(leaves: Vec<Digest>) -> Self {
        let mut level = Vec::from_iter(leaves.into_iter().map(|leaf| leaf.0));
        let mut levels = Vec::new();
        while level.len() > 1 {
            levels.push(level.clone());
            Domain::MERKLE_NODE.merge_pairs(&mut level);
        }
        Self(levels)
    }

    /// The siblings of leaf `index`, from the bottom up.
    pub(crate) fn get_path(&self, index: usize) -> Vec<Digest> {
        let levels = self.0.iter().enumerate();
        levels
            .filter_map(|(depth, level)| level.get((index >> depth) ^ 1).copied())
            .map(Digest)
            .collect()
    }
}

/// The root that `path` leads to, or `None` if it is no path for that index and leaf count.
pub(crate) fn fold_path(
    leaf: Digest,
    mut index: usize,
    mut leaf_count: usize,
    path: &[Digest],
) -> Option<Digest> {
    if index >= leaf_count {
        return None;
    }
    let mut siblings = path.iter().copied();
    let mut node = leaf;
    while leaf_count > 1 {
        if index % 2 == 1 {
            node = Domain::MERKLE_NODE.hash_pair(siblings.next()?, node);
        } else if index + 1 < leaf_count {
            node = Domain::MERKLE_NODE.hash_pair(node, siblings.next()?);
        }
        index /= 2;
        leaf_count = leaf_count.div_ceil(2);
    }
    siblings.next().is_none().then_some(node)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn path_proves_its_leaf_at_its_index_only() {
        for leaf_count in 1..=17 {
            let leaves: Vec<_> = (0..leaf_count).map(|index| Digest([index as u8; 32])).collect();
            let root = compute_root(leaves.clone());
            for (index, &leaf) in leaves.iter().enumerate() {
                let path = Tree::new(leaves.clone()).get_path(index);
                for claimed_index in 0..=leaf_count {
                    let folded = fold_path(leaf, claimed_index, leaf_count, &path);
                    assert_eq!(folded == Some(root), claimed_index == index);
                }
                let extended_path = [path, vec![root]].concat();
                assert_eq!(fold_path(leaf, index, leaf_count, &extended_path), None);
            }
        }
    }
}
