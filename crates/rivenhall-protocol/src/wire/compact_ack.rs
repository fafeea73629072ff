//! The acks of one connection, at two bytes per chain: one names the tip in a [`TipDictionary`], and
//! one has the delivered and released heights relative to that tip.

use serde::{Deserialize, Serialize};

use crate::crypto::signed::Signed;
use crate::membership::committee::Committee;
use crate::types::ack::{Ack, AckStatement};
use crate::types::ack_tips::{AckTips, TipStatuses};
use crate::types::error::{PeerFault, ensure};
use crate::types::header::Tip;
use crate::types::ids::Height;
use crate::types::progress::{Progress, SignerStatus};
use crate::wire::codec::{self, Encoded, byte_string};
use crate::wire::tip_dictionary::{CompactTips, TipDictionary, count_stream_slots};

/// A nibble with this value stands for the next of the large gaps.
const LARGE_GAP: u8 = 0xf;

#[derive(Serialize, Deserialize)]
struct CompactAck {
    statement: Signed<AckStatement>,
    signer_status: SignerStatus,
    tips: CompactTips,
    tip_statuses: TipStatuses,
    heights: CompactHeights,
}

/// Differences wrap around, so that a liar's heights can be forwarded too.
#[derive(Serialize, Deserialize)]
struct CompactHeights {
    /// By chain. The high nibble is the tip's height minus the delivered one, and the low nibble is
    /// that minus the released one.
    #[serde(with = "byte_string")]
    gaps: Vec<u8>,
    large_gaps: Vec<u64>,
}

impl CompactHeights {
    fn new(tips: &[Tip], Progress { delivered, released, .. }: &Progress) -> Self {
        let (mut gaps, mut large_gaps) = (vec![0; delivered.chain_count()], Vec::new());
        let mut encode_gap = |high: Height, low: Height| {
            let gap = high.0.wrapping_sub(low.0);
            if gap >= LARGE_GAP.into() {
                large_gaps.push(gap);
            }
            gap.min(LARGE_GAP.into()) as u8
        };
        let heights = delivered.values().zip(released.values());
        for (index, (byte, (delivered, released))) in gaps.iter_mut().zip(heights).enumerate() {
            *byte = encode_gap(get_tip_height(tips, index), delivered) << 4
                | encode_gap(delivered, released);
        }
        Self { gaps, large_gaps }
    }

    fn expand_progress(self, tips: &[Tip], status: SignerStatus) -> Result<Progress, PeerFault> {
        let count_large =
            |byte: &u8| u32::from(byte >> 4 == LARGE_GAP) + u32::from(byte & 0xf == LARGE_GAP);
        let is_complete = (tips.len()..=Committee::MAX_SIZE).contains(&self.gaps.len())
            && self.gaps.iter().map(count_large).sum::<u32>() as usize == self.large_gaps.len();
        ensure(is_complete, PeerFault::Ack("expected two height differences per node"))?;
        let mut large_gaps = self.large_gaps.into_iter();
        let mut subtract_gap = |high: Height, nibble: u8| {
            let large_gap = (nibble == LARGE_GAP).then(|| large_gaps.next()).flatten();
            Height(high.0.wrapping_sub(large_gap.unwrap_or(nibble.into())))
        };
        let [mut delivered, mut released] = [(); 2].map(|()| vec![Height(0); self.gaps.len()]);
        let heights = delivered.iter_mut().zip(&mut released);
        for (index, (byte, (delivered, released))) in self.gaps.iter().zip(heights).enumerate() {
            *delivered = subtract_gap(get_tip_height(tips, index), byte >> 4);
            *released = subtract_gap(*delivered, byte & 0xf);
        }
        Ok(Progress { delivered: delivered.into(), released: released.into(), status })
    }
}

/// A final ack has no tip on the chains of later epochs.
fn get_tip_height(tips: &[Tip], index: usize) -> Height {
    tips.get(index).map_or(Height(0), |tip| tip.height)
}

/// The sender's end of an ordered, lossless stream of acks.
#[derive(Clone)]
pub struct AckEncoder(TipDictionary);

impl AckEncoder {
    pub fn new(committee: &Committee) -> Self {
        // The two ends may know different epochs.
        let chain_count = committee.genesis().size();
        Self(TipDictionary::new(chain_count, count_stream_slots(chain_count)))
    }

    pub fn encode_ack(&mut self, ack: &Ack) -> Encoded {
        let compact = CompactAck {
            statement: ack.statement.clone(),
            signer_status: ack.progress.status.clone(),
            tips: self.0.compress_tips(ack),
            tip_statuses: ack.tips.statuses.clone(),
            heights: CompactHeights::new(&ack.tips.tips, &ack.progress),
        };
        Encoded { metadata: codec::encode(&compact).into(), ..Encoded::default() }
    }
}

/// The receiver's end.
#[derive(Clone)]
pub struct AckDecoder(TipDictionary);

impl AckDecoder {
    pub fn new(committee: &Committee) -> Self {
        Self(AckEncoder::new(committee).0)
    }

    /// The ack is not verified. After an error, the stream cannot be decoded further.
    pub fn decode_ack(&mut self, bytes: &[u8]) -> Result<Ack, PeerFault> {
        let CompactAck { statement, signer_status, tips, tip_statuses, heights } =
            codec::decode(bytes)?;
        let tips = self.0.expand_tips(statement.signer, &tips)?;
        let progress = heights.expand_progress(&tips, signer_status)?.into();
        Ok(Ack { statement, tips: AckTips { tips, statuses: tip_statuses }, progress })
    }
}
