//! The latest committee that the tasks of one process know.

use std::ops::Deref;
use std::sync::{Arc, OnceLock};

use crate::membership::committee::Committee;

/// Dereferences to the latest committee that any clone has been given. The list only grows, so a
/// reader takes no lock, and a reference stays valid after the next epoch is added.
#[derive(Clone, Debug)]
pub struct SharedCommittee(Arc<Link>);

#[derive(Debug)]
struct Link {
    committee: Arc<Committee>,
    next: OnceLock<Arc<Link>>,
}

impl Link {
    fn new(committee: Arc<Committee>) -> Arc<Self> {
        Arc::new(Self { committee, next: OnceLock::new() })
    }

    #[inline]
    fn find_last(&self) -> &Self {
        std::iter::successors(Some(self), |link| link.next.get().map(|next| &**next))
            .fold(self, |_, link| link)
    }
}

impl SharedCommittee {
    pub fn new(committee: Arc<Committee>) -> Self {
        Self(Link::new(committee))
    }

    /// Has no effect unless `committee` is a successor of the latest one.
    pub fn advance_to(&self, committee: &Arc<Committee>) {
        while let last = self.0.find_last()
            && last.committee.epoch() < committee.epoch()
        {
            last.next.get_or_init(|| Link::new(committee.clone()));
        }
    }
}

impl Deref for SharedCommittee {
    type Target = Arc<Committee>;

    #[inline]
    fn deref(&self) -> &Arc<Committee> {
        &self.0.find_last().committee
    }
}
