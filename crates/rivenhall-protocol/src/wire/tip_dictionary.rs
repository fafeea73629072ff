//! Compact acks. Acks of different signers name the same tips, so a stream carries each tip once.
//! A stream is one direction of a connection, or a group of acks in the log.
//!
//! The encoding is lossless for every valid ack, and depends on nothing but the stream. So a header
//! that the receiver lacks delays no ack, and a lying signer can only make acks less compact.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::crypto::signed::Signed;
use crate::membership::committee::Committee;
use crate::types::ack::{Ack, AckStatement};
use crate::types::ack_tips::{AckTips, TipStatuses};
use crate::types::error::{PeerFault, ensure};
use crate::types::header::Tip;
use crate::types::ids::NodeId;
use crate::types::progress::Progress;
use crate::wire::codec::{self, Encoded, byte_string};

/// For all chains. A node receives about this many batches in 300 ms, the most by which two signers'
/// acks of one batch differ.
const TOTAL_SLOT_COUNT: usize = 2048;
/// Per chain. Where the total allows no more, an interval exceeds the delay between any two regions,
/// so acks of one round differ by one batch.
const MIN_SLOT_COUNT: usize = 2;
/// Part of the log's format.
const MIN_LOGGED_SLOT_COUNT: usize = 4;
const MAX_SLOT_COUNT: usize = 32;
const NEW_TIP: u8 = u8::MAX;

#[derive(Serialize, Deserialize)]
struct CompactAck {
    statement: Signed<AckStatement>,
    progress: Arc<Progress>,
    tips: CompactTips,
    statuses: TipStatuses,
}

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
pub struct TipDictionary {
    chain_count: usize,
    /// Per chain. A power of two, and a tip's slot is its height modulo this.
    slot_count: usize,
    /// Once the stream has several signers.
    shared_slot_count: usize,
    first_signer: Option<NodeId>,
    tips: Vec<Tip>,
}

impl TipDictionary {
    pub fn new(committee: &Committee) -> Self {
        let (chain_count, shared_slot_count) =
            (committee.size(), count_shared_slots(committee.size()));
        Self { chain_count, slot_count: 0, shared_slot_count, first_signer: None, tips: Vec::new() }
    }

    pub(crate) fn new_logged(committee: &Committee) -> Self {
        Self { shared_slot_count: count_logged_slots(committee.size()), ..Self::new(committee) }
    }

    /// `ack` must have one tip per node.
    pub fn encode_ack(&mut self, ack: &Ack) -> Encoded {
        let (statement, progress) = (ack.statement.clone(), ack.progress.clone());
        let (tips, statuses) = (self.compress_tips(ack), ack.tips.statuses.clone());
        let compact = CompactAck { statement, progress, tips, statuses };
        Encoded { metadata: codec::encode(&compact).into(), ..Encoded::default() }
    }

    /// The ack is not verified. After an error, the stream cannot be decoded further.
    pub fn decode_ack(&mut self, bytes: &[u8]) -> Result<Ack, PeerFault> {
        let CompactAck { statement, progress, tips, statuses } = codec::decode(bytes)?;
        let tips = self.expand_tips(statement.signer, &tips)?;
        Ok(Ack { statement, tips: AckTips { tips, statuses }, progress })
    }

    pub(crate) fn compress_tips(&mut self, ack: &Ack) -> CompactTips {
        let mut new_tips = Vec::new();
        let chains = self.list_chain_slots(ack.signer()).zip(&ack.tips.tips);
        let slots = Vec::from_iter(chains.map(|(known_tips, &tip)| {
            let slot = get_slot(tip, known_tips);
            if known_tips[slot] == tip {
                return slot as u8;
            }
            known_tips[slot] = tip;
            new_tips.push(tip);
            NEW_TIP
        }));
        CompactTips { new_tips, slots }
    }

    pub(crate) fn expand_tips(
        &mut self,
        signer: NodeId,
        CompactTips { new_tips, slots }: &CompactTips,
    ) -> Result<Vec<Tip>, PeerFault> {
        ensure(slots.len() == self.chain_count, PeerFault::Ack("expected one slot per node"))?;
        let (mut new_tips, mut tips) = (new_tips.iter(), Vec::with_capacity(slots.len()));
        for (known_tips, &slot) in self.list_chain_slots(signer).zip(slots) {
            let tip = if slot == NEW_TIP {
                new_tips.next().inspect(|&&tip| known_tips[get_slot(tip, known_tips)] = tip)
            } else {
                known_tips.get(usize::from(slot))
            };
            let Some(&tip) = tip else { return Err(PeerFault::Ack("a slot names no tip")) };
            tips.push(tip);
        }
        ensure(new_tips.next().is_none(), PeerFault::Ack("a new tip belongs to no chain"))?;
        Ok(tips)
    }

    /// One signer never returns to an earlier tip, so a stream has one slot per chain until it
    /// carries a second signer. Most connections of a large committee never do.
    fn list_chain_slots(&mut self, signer: NodeId) -> impl Iterator<Item = &mut [Tip]> {
        let slot_count = if *self.first_signer.get_or_insert(signer) == signer {
            1
        } else {
            self.shared_slot_count
        };
        if slot_count > self.slot_count {
            let old_tips = std::mem::replace(
                &mut self.tips,
                vec![Tip::default(); self.chain_count * slot_count],
            );
            for (known_tips, tip) in self.tips.chunks_exact_mut(slot_count).zip(old_tips) {
                known_tips[get_slot(tip, known_tips)] = tip;
            }
            self.slot_count = slot_count;
        }
        self.tips.chunks_exact_mut(self.slot_count)
    }
}

pub(crate) fn count_logged_slots(node_count: usize) -> usize {
    count_shared_slots(node_count).max(MIN_LOGGED_SLOT_COUNT)
}

fn count_shared_slots(node_count: usize) -> usize {
    1 << (TOTAL_SLOT_COUNT / node_count).clamp(MIN_SLOT_COUNT, MAX_SLOT_COUNT).ilog2()
}

fn get_slot(tip: Tip, known_tips: &[Tip]) -> usize {
    tip.height.0 as usize & (known_tips.len() - 1)
}
