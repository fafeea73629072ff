//! The search for delivered messages that share a producer and a number with a batch (D2, D3).
//!
//! Only a retry through a second node, or a lie, uses a number that another chain has reached. So
//! no fingerprint stays in memory, and such a batch waits for a search of the outlines.

use std::collections::{BTreeMap, VecDeque};
use std::ops::ControlFlow;

use crate::membership::committee::Committee;
use crate::state::producers::Producers;
use crate::state::record::DuplicateRun;
use crate::types::chain_vector::Position;
use crate::types::header::Header;
use crate::types::ids::{Height, LogIndex, MessageId, NodeId, Sequence};
use crate::types::outline::{History, Outline};
use crate::types::summary::ProducerRun;

/// The height of `chain` up to which no copy of its messages can follow the firm's delivered headers.
pub(crate) fn compute_horizon<'a>(
    committee: &Committee,
    chain: NodeId,
    get_header: impl Fn(NodeId) -> Option<&'a Header>,
) -> Height {
    let get_height = |&node: &NodeId| match get_header(node) {
        Some(header) if node == chain => header.height,
        None if node == chain || committee.has_legacy_history() => Height(0),
        Some(header) if header.precedes_cut() => header.dependencies[chain],
        _ => Height(u64::MAX),
    };
    committee.get_firm_of(chain).iter().map(get_height).min().unwrap_or_default()
}

/// A run of which `sibling`, another chain of the firm, has reached the numbers up to `last_number`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Overlap {
    pub(crate) sibling: NodeId,
    pub(super) run_index: usize,
    last_number: u64,
}

pub(crate) fn find_overlaps(
    runs: &[ProducerRun],
    sibling: NodeId,
    producers: &Producers,
) -> impl Iterator<Item = Overlap> {
    runs.iter().enumerate().filter_map(move |(run_index, run)| {
        let last_number = producers.get_highest_number(run.producer).min(run.last_number());
        (last_number >= run.first_number).then_some(Overlap { sibling, run_index, last_number })
    })
}

/// For a search without the producers of `sibling`, which then reads its whole range.
pub(crate) fn list_possible_overlaps(
    runs: &[ProducerRun],
    sibling: NodeId,
) -> impl Iterator<Item = Overlap> {
    let last_numbers = runs.iter().map(ProducerRun::last_number).enumerate();
    last_numbers.map(move |(run_index, last_number)| Overlap { sibling, run_index, last_number })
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

    /// By D2 a producer's numbers rise along a chain, so the search ends at the last overlap. After
    /// an honest retry that is near the start, however long the range.
    fn search_sibling<H: History>(
        &self,
        overlaps: &[Overlap],
        history: &H,
        copies: &mut Copies,
    ) -> Result<(), H::Error> {
        let sibling = overlaps[0].sibling;
        let mut queues = BTreeMap::<_, VecDeque<_>>::new();
        for overlap in overlaps {
            let run = &self.outline.runs[overlap.run_index];
            queues.entry(run.producer).or_default().push_back((run, overlap.last_number));
        }
        history.visit_chain(sibling, &self.after, &self.until, |height, earlier_runs| {
            let mut pairs = Vec::new();
            for earlier in earlier_runs {
                let Some(queue) = queues.get_mut(&earlier.producer) else { continue };
                let reached =
                    queue.iter().take_while(|it| it.0.first_number <= earlier.last_number());
                pairs.extend(reached.map(|&(run, _)| (run, earlier)));
                while queue.pop_front_if(|it| it.1 <= earlier.last_number()).is_some() {}
                if queue.is_empty() {
                    queues.remove(&earlier.producer);
                }
            }
            if !pairs.is_empty() {
                let earlier_outline = history.load_outline(sibling, height)?;
                for (run, earlier) in pairs {
                    copies.compare_runs((&self.outline, run), (&earlier_outline, earlier));
                }
            }
            Ok(if queues.is_empty() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
        })
    }
}

impl Copies {
    /// D3: two concurrent messages are duplicates only if their fingerprints are equal.
    fn compare_runs(
        &mut self,
        (outline, run): (&Outline, &ProducerRun),
        (earlier_outline, earlier): (&Outline, &ProducerRun),
    ) {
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
