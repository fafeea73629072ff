//! O10: a firm's expiry time, which is a function of the position and never falls.
//!
//! An added chain starts with the expiry time 0. So it counts with at least its *floor*, which bounds the
//! firm's time at every position where no header depends on that chain yet.

use std::collections::BTreeMap;
use std::convert::Infallible;

use serde::{Deserialize, Serialize};

use crate::membership::committee::Committee;
use crate::types::header::{Header, HeaderFields, get_producer_expiry};
use crate::types::ids::{Height, NodeId};

const CLOSING: u64 = HeaderFields::CLOSING_EXPIRY_UNIX_MS;

/// The expiry times that floors need and that the chains' last headers no longer have.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PastExpiries {
    /// By chain and added sibling, the time before the chain's first dependency on that sibling. By a chain
    /// and itself, the time before [`CLOSING`]. An entry never changes.
    unix_ms: BTreeMap<(NodeId, NodeId), u64>,
}

/// Whether the chain of `header` has an entry for `node` in [`PastExpiries`]. Its children then have too.
fn has_entry(header: Option<&Header>, node: NodeId) -> bool {
    header.is_some_and(|header| match header.sender == node {
        true => header.producer_expiry_unix_ms == CLOSING && !header.is_legacy(),
        false => header.dependencies[node] > Height(0),
    })
}

impl PastExpiries {
    /// Applies the batch of `header`, the child of `parent`.
    pub(crate) fn apply_batch(
        &mut self,
        parent: Option<&Header>,
        header: &Header,
        committee: &Committee,
    ) {
        let Ok(()) = self.apply_range::<Infallible, &Header>(parent, header, committee, |_| {
            unreachable!("no height is between a header and its parent")
        });
    }

    /// Applies one chain's batches above `start` and up to `end`. `load_header` reads one in between.
    pub(crate) fn apply_range<E, H: std::ops::Deref<Target = Header>>(
        &mut self,
        start: Option<&Header>,
        end: &Header,
        committee: &Committee,
        load_header: impl Fn(Height) -> Result<H, E>,
    ) -> Result<(), E> {
        for &node in committee.get_firm_of(end.sender) {
            let is_needed = node == end.sender || !committee.genesis().contains(node);
            if !is_needed || has_entry(start, node) || !has_entry(Some(end), node) {
                continue;
            }
            let (mut low, mut high) = (start.map_or(0, |it| it.height.0), end.height.0);
            let mut unix_ms = get_producer_expiry(start);
            while low + 1 < high {
                let header = load_header(Height(low.midpoint(high)))?;
                if has_entry(Some(&header), node) {
                    high = header.height.0;
                } else {
                    (low, unix_ms) = (header.height.0, header.producer_expiry_unix_ms);
                }
            }
            self.unix_ms.insert((end.sender, node), unix_ms);
        }
        Ok(())
    }

    pub(crate) fn merge(&mut self, other: &Self) {
        self.unix_ms.extend(&other.unix_ms);
    }

    /// No chain of the firm of `chain` may use an unnamed producer that was created before this time.
    /// `get_header` returns a chain's last header. Entries beyond those headers have no effect.
    pub(crate) fn compute_firm_expiry<'a>(
        &self,
        (chain, committee): (NodeId, &Committee),
        get_header: impl Fn(NodeId) -> Option<&'a Header>,
    ) -> u64 {
        let firm = committee.get_firm_of(chain);
        let get_entry = |chain, node| {
            let unix_ms = || self.unix_ms.get(&(chain, node)).copied().unwrap_or(0);
            has_entry(get_header(chain), node).then(unix_ms)
        };
        let get_latest = |chain| get_producer_expiry(get_header(chain));
        // `CLOSING` would keep a later sibling from every unnamed producer.
        let exclude_closing = |chain, unix_ms| {
            let candidates = [Some(unix_ms), get_entry(chain, chain)];
            candidates.into_iter().flatten().find(|&it| it < CLOSING).unwrap_or(0)
        };
        // A sealed chain uses no producer any more.
        let get_bound = |chain| match committee.is_chain_end(chain, get_header(chain)) {
            true => u64::MAX,
            false => get_latest(chain),
        };
        let mut expiry_unix_ms =
            firm.iter().map(|&it| exclude_closing(it, get_latest(it))).fold(0, u64::max);
        let mut floors = BTreeMap::new();
        for (index, &node) in firm.iter().enumerate() {
            if committee.genesis().contains(node) {
                expiry_unix_ms = expiry_unix_ms.min(get_bound(node));
                continue;
            }
            let siblings = firm.iter().copied().filter(|&it| it != node);
            // Each earlier sibling gives a bound, unless it has ended without depending on `node`.
            let bounds = firm[..index].iter().map(|&it| {
                let unix_ms = get_entry(it, node).unwrap_or_else(|| get_bound(it));
                unix_ms.max(floors.get(&it).copied().unwrap_or(0))
            });
            let highest = siblings
                .clone()
                .map(|it| exclude_closing(it, get_entry(it, node).unwrap_or(get_latest(it))));
            let floor = bounds.fold(highest.fold(0, u64::max), u64::min);
            floors.insert(node, floor);
            // A learner has no batch, and must not keep producers alive.
            let mut dependents = siblings.filter_map(|it| get_entry(it, node));
            if get_header(node).is_some() || dependents.next().is_some() {
                expiry_unix_ms = expiry_unix_ms.min(get_bound(node).max(floor));
            }
        }
        expiry_unix_ms
    }
}
