//! Acks of different signers name the same tips, so a stream carries each tip once. A stream is one
//! direction of a connection, or a group of acks in the log.
//!
//! The encoding is lossless for every valid ack, and depends on nothing but the stream. So a header
//! that the receiver lacks delays no ack, and a lying signer can only make acks less compact.

use serde::{Deserialize, Serialize};

use crate::membership::committee::Committee;
use crate::types::ack::Ack;
use crate::types::error::{PeerFault, ensure};
use crate::types::header::Tip;
use crate::types::ids::NodeId;
use crate::wire::codec::byte_string;

const MIN_SLOT_COUNT: usize = 4;
const MAX_SLOT_COUNT: usize = 32;
const NEW_TIP: u8 = u8::MAX;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct CompactTips {
    new_tips: Vec<Tip>,
    /// For each chain, the slot that holds its tip, or [`NEW_TIP`] for the next of `new_tips`.
    #[serde(with = "byte_string")]
    slots: Vec<u8>,
}

impl CompactTips {
    pub(crate) fn estimate_size_bytes(&self) -> usize {
        size_of_val(&self.new_tips[..]) + self.slots.len()
    }
}

/// The recent tips of one ordered, lossless stream. Its two ends each keep one.
#[derive(Clone)]
pub(crate) struct TipDictionary {
    chain_count: usize,
    /// Per chain. A power of two, and a tip's slot is its height modulo this.
    slot_count: usize,
    /// Once the stream has several signers.
    shared_slot_count: usize,
    first_signer: Option<NodeId>,
    tips: Vec<Tip>,
}

impl TipDictionary {
    pub(crate) fn new(chain_count: usize, shared_slot_count: usize) -> Self {
        Self { chain_count, slot_count: 0, shared_slot_count, first_signer: None, tips: Vec::new() }
    }

    pub(crate) fn compress_tips(&mut self, ack: &Ack) -> CompactTips {
        let (mut new_tips, mut slots) = (Vec::new(), vec![NEW_TIP; ack.tips.chain_count()]);
        let chains = self.list_chain_slots(ack.signer(), slots.len()).zip(&ack.tips.tips);
        for ((known_tips, tip), slot) in chains.zip(&mut slots) {
            let index = get_slot(tip, known_tips);
            if known_tips[index] == *tip {
                *slot = index as u8;
            } else {
                known_tips[index] = *tip;
                new_tips.push(*tip);
            }
        }
        CompactTips { new_tips, slots }
    }

    pub(crate) fn expand_tips(
        &mut self,
        signer: NodeId,
        CompactTips { new_tips, slots }: &CompactTips,
    ) -> Result<Vec<Tip>, PeerFault> {
        let new_count = slots.iter().filter(|&&slot| slot == NEW_TIP).count();
        let is_complete = slots.len() <= Committee::MAX_SIZE && new_count == new_tips.len();
        ensure(is_complete, PeerFault::Ack("expected one slot or new tip per node"))?;
        let mut slots = slots.clone();
        let chains = self.list_chain_slots(signer, slots.len()).zip(&mut slots);
        for ((known_tips, slot), tip) in chains.filter(|it| *it.1 == NEW_TIP).zip(new_tips) {
            let index = get_slot(tip, known_tips);
            (known_tips[index], *slot) = (*tip, index as u8);
        }
        let is_valid = usize::from(slots.iter().copied().fold(0, u8::max)) < self.slot_count;
        ensure(is_valid, PeerFault::Ack("a slot names no tip"))?;
        // A loop of its own, so that its cache misses overlap.
        let chains = self.tips.chunks_exact(self.slot_count).zip(slots);
        Ok(chains.map(|(known_tips, slot)| known_tips[usize::from(slot)]).collect())
    }

    /// One signer never returns to an earlier tip, so a stream has one slot per chain until it
    /// carries a second signer. Most connections of a large committee never do.
    fn list_chain_slots(
        &mut self,
        signer: NodeId,
        chain_count: usize,
    ) -> impl Iterator<Item = &mut [Tip]> {
        // M1: an ack of a later epoch may have more chains.
        self.chain_count = self.chain_count.max(chain_count);
        self.tips.resize(self.chain_count * self.slot_count, Tip::default());
        let is_only_signer = *self.first_signer.get_or_insert(signer) == signer;
        let slot_count = if is_only_signer { 1 } else { self.shared_slot_count };
        if slot_count > self.slot_count {
            let empty = vec![Tip::default(); self.chain_count * slot_count];
            let old_tips = std::mem::replace(&mut self.tips, empty);
            for (known_tips, tip) in self.tips.chunks_exact_mut(slot_count).zip(old_tips) {
                known_tips[get_slot(&tip, known_tips)] = tip;
            }
            self.slot_count = slot_count;
        }
        self.tips.chunks_exact_mut(self.slot_count)
    }
}

/// The heights per chain that concurrent acks name. A node receives at most about 4,096 batches in
/// 300 ms, the most by which two signers' acks of one batch differ.
pub(crate) fn count_stream_slots(chain_count: usize) -> usize {
    count_slots(4096, chain_count)
}

fn count_slots(total_count: usize, chain_count: usize) -> usize {
    1 << (total_count / chain_count).clamp(MIN_SLOT_COUNT, MAX_SLOT_COUNT).ilog2()
}

/// Part of the log's format.
pub(crate) fn count_logged_slots(chain_count: usize) -> usize {
    count_slots(2048, chain_count)
}

fn get_slot(tip: &Tip, known_tips: &[Tip]) -> usize {
    tip.height.0 as usize & (known_tips.len() - 1)
}
