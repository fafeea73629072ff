//! The search for messages that share a producer and a number with a legacy batch (D2, D3).
//!
//! Only a retry through a second node, or a lie, has used a number that another chain had reached. So
//! no fingerprint stays in memory, and such a batch waits for a search of the outlines.

use std::collections::{BTreeMap, VecDeque};
use std::ops::ControlFlow;

use crate::state::record::DuplicateRun;
use crate::types::chain_vector::Position;
use crate::types::ids::{Height, LogIndex, MessageId, NodeId, Sequence};
use crate::types::names::ProducerKey;
use crate::types::outline::{History, Outline};
use crate::types::summary::ProducerRun;

/// A run of which `sibling`, another chain of the firm, has reached the numbers up to `last_number`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Overlap {
    pub(crate) sibling: NodeId,
    pub(super) run_index: usize,
    last_number: u64,
}

impl Overlap {
    /// `get_number` returns a producer's highest number in the chain of `sibling`.
    pub(crate) fn find_all(
        runs: &[ProducerRun],
        sibling: NodeId,
        get_number: impl Fn(ProducerKey) -> u64,
    ) -> impl Iterator<Item = Self> {
        runs.iter().enumerate().filter_map(move |(run_index, run)| {
            let last_number = get_number(run.producer).min(run.last_number());
            (last_number >= run.first_number).then_some(Self { sibling, run_index, last_number })
        })
    }
}

/// By producer, the runs of a batch that a later batch of one sibling can still overlap, each with its
/// [`Overlap::last_number`]. By D2, a producer's numbers rise along a chain.
struct OpenRuns<'a>(BTreeMap<ProducerKey, VecDeque<(&'a ProducerRun, u64)>>);

impl<'a> OpenRuns<'a> {
    fn new(outline: &'a Outline, overlaps: &[Overlap]) -> Self {
        let mut queues = BTreeMap::<_, VecDeque<_>>::new();
        for overlap in overlaps {
            let run = &outline.runs[overlap.run_index];
            queues.entry(run.producer).or_default().push_back((run, overlap.last_number));
        }
        Self(queues)
    }

    /// Pairs the open runs with those of the sibling's next batch that reach them.
    fn take_pairs<'b>(
        &mut self,
        earlier_runs: &'b [ProducerRun],
    ) -> Vec<(&'a ProducerRun, &'b ProducerRun)> {
        let mut pairs = Vec::new();
        for earlier in earlier_runs {
            let Some(queue) = self.0.get_mut(&earlier.producer) else { continue };
            let reached = queue.iter().take_while(|it| it.0.first_number <= earlier.last_number());
            pairs.extend(reached.map(|&(run, _)| (run, earlier)));
            while queue.pop_front_if(|it| it.1 <= earlier.last_number()).is_some() {}
            if queue.is_empty() {
                self.0.remove(&earlier.producer);
            }
        }
        pairs
    }
}

/// Compares a batch with those of its siblings above `after` and up to `until`.
#[derive(Clone, Debug)]
pub struct CopySearch {
    pub(crate) batch: LogIndex,
    pub(crate) outline: Outline,
    /// Grouped by sibling.
    pub(crate) overlaps: Vec<Overlap>,
    pub(crate) after: Position,
    pub(crate) until: Position,
}

#[derive(Clone, Debug, Default)]
pub struct Copies {
    pub(crate) duplicates: Vec<DuplicateRun>,
    /// The messages with an equal number and other content. Both are shown.
    pub(crate) conflict_count: u64,
    /// The overlaps whose sibling reached the run's first number inside the searched range.
    pub(crate) concurrent_overlap_count: usize,
}

impl CopySearch {
    /// Equal for a search and its repetitions.
    pub fn to_key(&self) -> (LogIndex, Vec<Height>) {
        (self.batch, self.until.as_slice().to_vec())
    }

    pub fn find_copies<H: History>(&self, history: &H) -> Result<Copies, H::Error> {
        let mut copies = Copies::default();
        for overlaps in self.overlaps.chunk_by(|first, second| first.sibling == second.sibling) {
            self.search_sibling(overlaps, history, &mut copies)?;
        }
        Ok(copies)
    }

    /// The search ends at the last overlap. After an honest retry that is near the start, however long
    /// the range.
    fn search_sibling<H: History>(
        &self,
        overlaps: &[Overlap],
        history: &H,
        copies: &mut Copies,
    ) -> Result<(), H::Error> {
        let sibling = overlaps[0].sibling;
        let mut open_runs = OpenRuns::new(&self.outline, overlaps);
        history.visit_chain(sibling, &self.after, &self.until, |height, earlier_runs| {
            let pairs = open_runs.take_pairs(earlier_runs);
            if !pairs.is_empty() {
                let earlier_outline = history.load_outline(sibling, height)?;
                for (run, earlier) in pairs {
                    copies.compare_runs((&self.outline, run), (&earlier_outline, earlier));
                }
            }
            let is_done = open_runs.0.is_empty();
            Ok(if is_done { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
        })
    }
}

impl Copies {
    /// Compares `outline` with consecutive `earlier_outlines` of the sibling of its `overlaps`.
    pub(super) fn compare_outlines(
        outline: &Outline,
        overlaps: &[Overlap],
        mut earlier_outlines: impl Iterator<Item = Outline>,
    ) -> Self {
        let (mut copies, mut open_runs) = (Self::default(), OpenRuns::new(outline, overlaps));
        while !open_runs.0.is_empty()
            && let Some(earlier_outline) = earlier_outlines.next()
        {
            for (run, earlier) in open_runs.take_pairs(&earlier_outline.runs) {
                copies.compare_runs((outline, run), (&earlier_outline, earlier));
            }
        }
        copies
    }

    /// D3: two concurrent messages are duplicates only if their fingerprints are equal.
    fn compare_runs(
        &mut self,
        (outline, run): (&Outline, &ProducerRun),
        (earlier_outline, earlier): (&Outline, &ProducerRun),
    ) {
        self.concurrent_overlap_count += usize::from(earlier.previous_number < run.first_number);
        let first_number = run.first_number.max(earlier.first_number);
        for number in first_number..=run.last_number().min(earlier.last_number()) {
            let sequence = run.get_sequence(number);
            let original =
                MessageId { sender: earlier_outline.chain, sequence: earlier.get_sequence(number) };
            if outline.get_fingerprint(sequence)
                == earlier_outline.get_fingerprint(original.sequence)
            {
                self.push_link(sequence, original);
            } else {
                self.conflict_count += 1;
            }
        }
    }

    fn push_link(&mut self, sequence: Sequence, original: MessageId) {
        match self.duplicates.last_mut() {
            Some(run)
                if run.original.sender == original.sender
                    && run.original.sequence.0 + u64::from(run.count) == original.sequence.0
                    && run.first_sequence.0 + u64::from(run.count) == sequence.0 =>
            {
                run.count += 1;
            }
            _ => {
                self.duplicates.push(DuplicateRun { first_sequence: sequence, original, count: 1 })
            }
        }
    }
}
