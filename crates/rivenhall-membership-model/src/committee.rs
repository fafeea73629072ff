//! The voters of an epoch, and quorums of them.

#[derive(Clone, Copy)]
pub(crate) struct Committee {
    /// A bit per honest voter. A voter of a later epoch is a learner until then.
    pub(crate) honest_voters: u16,
    /// Liars sign whatever completes a quorum, for any node and at any time.
    pub(crate) liar_count: u32,
}

impl Committee {
    pub(crate) fn new(honest_voters: &[usize], liar_count: u32) -> Self {
        Self { honest_voters: honest_voters.iter().map(|voter| 1 << voter).sum(), liar_count }
    }

    pub(crate) fn with_honest_count(honest_count: usize, liar_count: u32) -> Self {
        Self { honest_voters: (1 << honest_count) - 1, liar_count }
    }

    pub(crate) fn get_size(self) -> u32 {
        self.honest_voters.count_ones() + self.liar_count
    }

    pub(crate) fn get_max_faulty(self) -> u32 {
        (self.get_size() - 1) / 3
    }

    pub(crate) fn get_quorum(self) -> u32 {
        (self.get_size() + self.get_max_faulty()) / 2 + 1
    }

    pub(crate) fn is_voter(self, index: usize) -> bool {
        self.honest_voters >> index & 1 == 1
    }

    pub(crate) fn list_voters(self) -> impl Iterator<Item = usize> + Clone {
        list_indexes(self.honest_voters)
    }

    /// Every set of `count` honest voters that satisfy `predicate`.
    pub(crate) fn list_subsets(
        self,
        count: u32,
        predicate: impl Fn(usize) -> bool,
    ) -> impl Iterator<Item = impl Iterator<Item = usize> + Clone> {
        let voters: u16 = self.list_voters().filter(|&it| predicate(it)).map(|it| 1 << it).sum();
        (0..=voters)
            .filter(move |it| it & !voters == 0 && it.count_ones() == count)
            .map(list_indexes)
    }
}

fn list_indexes(bits: u16) -> impl Iterator<Item = usize> + Clone {
    (0..(u16::BITS - bits.leading_zeros()) as usize).filter(move |index| bits >> index & 1 == 1)
}

/// B8: the most of `nodes` that form one set in which no signer has the lost incarnation of
/// `lost_disk`, or no signer names the new one. `is_signer` takes a node, and 1 for its acks that
/// name the new incarnation or 0 for the others.
pub(crate) fn count_current_signers(
    nodes: impl Iterator<Item = usize>,
    lost_disk: Option<usize>,
    is_signer: impl Fn(usize, usize) -> bool,
) -> u32 {
    let (mut count_before, mut count_after) = (0, 0);
    for index in nodes {
        let has_signed_before = is_signer(index, 0);
        count_before += u32::from(has_signed_before);
        count_after +=
            u32::from(has_signed_before && lost_disk != Some(index) || is_signer(index, 1));
    }
    count_before.max(count_after)
}
