//! Compact acks. Acks of different signers name the same tips, so a stream carries each tip once.
//!
//! The encoding is lossless for every valid ack, and depends on nothing but the stream. So a header
//! that the receiver lacks delays no ack, and a lying signer can only make acks less compact.

use serde::{Deserialize, Serialize};

use crate::ack::{Ack, AckStatement, Progress, VerifiedAck};
use crate::codec::{self, Encoded, byte_string};
use crate::committee::Committee;
use crate::error::{PeerFault, ensure};
use crate::header::Tip;
use crate::signed::{Hashed, Signed};

/// At 64 nodes, a chain's batches of 300 ms: the most by which two signers' acks of one batch differ.
const MAX_SLOT_COUNT: usize = 32;
/// For one direction of all of a node's connections: 24 MiB, or one slot per chain if that is more.
const TOTAL_SLOT_COUNT: usize = 1 << 19;
const NEW_TIP: u8 = u8::MAX;

#[derive(Serialize, Deserialize)]
struct CompactAck {
    statement: Signed<AckStatement>,
    progress: Hashed<Progress>,
    new_tips: Vec<Tip>,
    /// For each chain, the slot that holds its tip, or [`NEW_TIP`] for the next of `new_tips`.
    #[serde(with = "byte_string")]
    slots: Vec<u8>,
}

/// The recent tips of one ordered, lossless stream. Its two ends each keep one.
pub struct TipDictionary {
    /// Per chain. A power of two, and a tip's slot is its height modulo this.
    slot_count: usize,
    tips: Vec<Tip>,
}

impl TipDictionary {
    pub fn new(committee: &Committee) -> Self {
        let slot_count = (TOTAL_SLOT_COUNT / committee.size().pow(2)).clamp(1, MAX_SLOT_COUNT);
        let slot_count = 1 << slot_count.ilog2();
        Self { slot_count, tips: vec![Tip::default(); committee.size() * slot_count] }
    }

    pub fn encode_ack(&mut self, ack: &VerifiedAck) -> Encoded {
        let mut new_tips = Vec::with_capacity(ack.tips.len());
        let chains = self.tips.chunks_mut(self.slot_count).zip(&ack.tips);
        let slots = Vec::from_iter(chains.map(|(known_tips, &tip)| {
            let slot = get_slot(tip, known_tips);
            if std::mem::replace(&mut known_tips[slot], tip) == tip {
                return slot as u8;
            }
            new_tips.push(tip);
            NEW_TIP
        }));
        let (statement, progress) = (ack.statement.clone(), ack.progress.clone());
        let metadata = codec::encode(&CompactAck { statement, progress, new_tips, slots }).into();
        Encoded { metadata, ..Encoded::default() }
    }

    /// The ack is not verified. After an error, the stream cannot be decoded further.
    pub fn decode_ack(&mut self, bytes: &[u8]) -> Result<Ack, PeerFault> {
        let CompactAck { statement, progress, new_tips, slots } = codec::decode(bytes)?;
        let is_complete = slots.len() == self.tips.len() / self.slot_count;
        ensure(is_complete, PeerFault::Ack("expected one slot per node"))?;
        let (mut new_tips, mut tips) = (new_tips.into_iter(), Vec::with_capacity(slots.len()));
        for (known_tips, slot) in self.tips.chunks_mut(self.slot_count).zip(slots) {
            let tip = if slot == NEW_TIP {
                new_tips.next().inspect(|&tip| known_tips[get_slot(tip, known_tips)] = tip)
            } else {
                known_tips.get(usize::from(slot)).copied()
            };
            tips.push(tip.ok_or(PeerFault::Ack("a slot names no tip"))?);
        }
        ensure(new_tips.next().is_none(), PeerFault::Ack("a new tip belongs to no chain"))?;
        Ok(Ack { statement, tips, progress })
    }
}

fn get_slot(tip: Tip, known_tips: &[Tip]) -> usize {
    tip.height.0 as usize & (known_tips.len() - 1)
}
