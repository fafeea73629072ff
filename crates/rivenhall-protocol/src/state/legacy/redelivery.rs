//! G3: derives delivery records from the batches alone, when an archive has lost them.
//!
//! The order may differ from the lost one, as it does between nodes. The runs lack their
//! predecessors in earlier batches, so they are no evidence for D2 or G5.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use crate::membership::committee::Committee;
use crate::state::legacy::copies::{CopySearch, Overlap};
use crate::state::record::Delivery;
use crate::types::batch::VerifiedBatch;
use crate::types::chain_vector::Position;
use crate::types::damage::BatchId;
use crate::types::header::Header;
use crate::types::ids::{LogIndex, NodeId};
use crate::types::names::ProducerKey;
use crate::types::outline::History;
use crate::types::summary::{ProducerRun, RequiredNumber, Summary};

/// The batches that a node has delivered between two positions, without their bodies.
pub struct Redelivery {
    committee: Arc<Committee>,
    start: Position,
    /// Indexed by chain, in height order.
    chains: Vec<VecDeque<(Header, Arc<Summary>)>>,
    runs: BTreeMap<ProducerKey, Vec<(BatchId, ProducerRun)>>,
}

impl Redelivery {
    pub fn new(committee: Arc<Committee>, start: Position) -> Self {
        let chains = vec![VecDeque::new(); committee.size()];
        Self { committee, start, chains, runs: BTreeMap::new() }
    }

    /// `batch` is the next of its chain.
    pub fn push_batch(&mut self, batch: &VerifiedBatch) {
        let header = batch.header();
        for &run in &batch.summary.runs {
            self.runs.entry(run.producer).or_default().push((header.into(), run));
        }
        self.chains[header.sender.index()].push_back((header.clone(), batch.summary.clone()));
    }

    /// The deliveries of `node` under B5 and D3. They refer to no record. `history` must hold
    /// these batches too. Returns `None` if a faulty sender's requirements leave the order unknown.
    pub fn create_deliveries<H: History>(
        &self,
        node: NodeId,
        history: &H,
    ) -> Result<Option<Vec<Delivery>>, H::Error> {
        let (mut chains, mut position) = (self.chains.clone(), self.start.clone());
        let mut deliveries = Vec::new();
        while let Some((header, summary)) = chains.iter_mut().find_map(|batches| {
            batches.pop_front_if(|(header, summary)| {
                header.dependencies.is_within(&position)
                    && summary.requirements.iter().all(|it| self.is_reached(it, &position))
            })
        }) {
            let mut delivery = Delivery {
                producers: summary.runs.clone(),
                is_own_firm: self.committee.get_firm_of(header.sender).contains(&node),
                ..Delivery::new(&header, LogIndex(0), LogIndex(0))
            };
            // The siblings' numbers are unknown here, so the search reads their whole ranges.
            let overlaps: Vec<_> = (self.committee.list_siblings(header.sender))
                .filter(|_| header.is_legacy())
                .flat_map(|sibling| Overlap::find_all(&summary.runs, sibling, |_| u64::MAX))
                .collect();
            if !overlaps.is_empty() {
                let outline = history.load_outline(header.sender, header.height)?;
                let (after, until) = (header.dependencies.clone(), position.clone());
                let search = CopySearch { batch: LogIndex(0), outline, overlaps, after, until };
                let copies = search.find_copies(history)?;
                delivery.duplicates = copies.duplicates;
                delivery.conflict_count = copies.conflict_count;
            }
            position[header.sender] = header.height;
            deliveries.push(delivery);
        }
        Ok(chains.iter().all(VecDeque::is_empty).then_some(deliveries))
    }

    /// D5. A producer skips no number, so one that no batch here holds was reached earlier.
    fn is_reached(&self, required: &RequiredNumber, position: &Position) -> bool {
        let firm = self.committee.get_firm_of(required.node);
        let runs = self.runs.get(&required.producer).into_iter().flatten();
        let mut copies = runs.filter(|(id, run)| {
            firm.contains(&id.chain)
                && (run.first_number..=run.last_number()).contains(&required.number)
        });
        copies.clone().next().is_none() || copies.any(|(id, _)| id.height <= position[id.chain])
    }
}
