//! B9: how many signers report each height, in constant time.
//!
//! A node asks this for every chain in every step. Reading one height from each signer's ack would
//! cost a cache miss per signer, so each chain has counters for a window of heights, which an ack
//! updates in one sequential pass.

use std::collections::BTreeSet;
use std::sync::Arc;

use crate::types::chain_vector::Position;
use crate::types::ids::{Height, NodeId};
use crate::types::progress::Progress;

/// Moving a window reads every ack once.
const WINDOW_LENGTH: usize = 16;

#[derive(Clone, Copy, Default)]
struct Window {
    /// The height below the window.
    floor: Height,
    /// For each height, the signers that report at least that.
    counts: [u16; WINDOW_LENGTH],
}

impl Window {
    #[inline]
    fn replace_report(&mut self, old: Height, new: Height) {
        // The part that starts `length` before the middle begins with that many ones.
        const STEP: [[u16; WINDOW_LENGTH]; 2] = [[1; WINDOW_LENGTH], [0; WINDOW_LENGTH]];
        let get_mask = |height: Height| {
            let length = height.count_above(self.floor).min(WINDOW_LENGTH);
            &STEP.as_flattened()[WINDOW_LENGTH - length..][..WINDOW_LENGTH]
        };
        let (old, new, counts) = (get_mask(old), get_mask(new), self.counts);
        self.counts = std::array::from_fn(|index| {
            counts[index].wrapping_add(new[index]).wrapping_sub(old[index])
        });
    }
}

/// Counts one ack per signer, which its user selects.
#[derive(Clone)]
pub(super) struct ReportCounter {
    /// Indexed by signer.
    counted: Vec<Option<Arc<Progress>>>,
    /// Those with a new ack since the last [`Self::update_reports`].
    changed_signers: BTreeSet<NodeId>,
    /// Indexed by chain.
    windows: Vec<Window>,
}

impl ReportCounter {
    pub(super) fn new(node_count: usize) -> Self {
        Self {
            counted: vec![None; node_count],
            changed_signers: (0..node_count as u16).map(NodeId).collect(),
            windows: vec![Window::default(); node_count],
        }
    }

    pub(super) fn handle_ack(&mut self, signer: NodeId) {
        self.changed_signers.insert(signer);
    }

    /// `select_report` must depend only on the signer's acks for the lifetime of this counter.
    #[inline]
    pub(super) fn update_reports(
        &mut self,
        mut select_report: impl FnMut(NodeId) -> Option<Arc<Progress>>,
    ) {
        while let Some(signer) = self.changed_signers.pop_first() {
            let report = select_report(signer);
            let counted = &mut self.counted[signer.index()];
            let heights =
                get_delivered(counted).padded_values().zip(get_delivered(&report).padded_values());
            for (window, (old, new)) in self.windows.iter_mut().zip(heights) {
                window.replace_report(old, new);
            }
            *counted = report;
        }
    }

    /// How many counted acks report `height` of `chain`, which must be above 0.
    #[inline]
    pub(super) fn count_reports(&mut self, chain: NodeId, height: Height) -> usize {
        let window = &mut self.windows[chain.index()];
        if !(1..=WINDOW_LENGTH).contains(&height.count_above(window.floor)) {
            *window = Window { floor: Height(height.0 - 1), ..Window::default() };
            for report in &self.counted {
                window.replace_report(Height(0), get_delivered(report)[chain]);
            }
        }
        window.counts[height.count_above(window.floor) - 1].into()
    }
}

fn get_delivered(report: &Option<Arc<Progress>>) -> &Position {
    report.as_ref().map_or(Position::ZERO, |progress| &progress.delivered)
}

/// The counters for one set of known incarnations and one [`OwnReport`](super::own_report::OwnReport).
/// Each is created by its first use, and a node without recoveries uses one.
#[derive(Clone, Default)]
pub(super) struct ReportCounters([Option<ReportCounter>; 4]);

impl ReportCounters {
    pub(super) fn handle_ack(&mut self, signer: NodeId) {
        self.0.iter_mut().flatten().for_each(|counter| counter.handle_ack(signer));
    }

    #[inline]
    pub(super) fn get_counter(
        &mut self,
        has_exclusions: bool,
        has_own_report: bool,
        node_count: usize,
    ) -> &mut ReportCounter {
        self.0[2 * usize::from(has_exclusions) + usize::from(has_own_report)]
            .get_or_insert_with(|| ReportCounter::new(node_count))
    }
}

/// Omits everything, because the model checker identifies a replica's state by this text, and the
/// counters follow from the queued acks.
impl std::fmt::Debug for ReportCounters {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("ReportCounters").finish_non_exhaustive()
    }
}
