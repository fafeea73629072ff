//! With `RUST_LOG=stage=trace`, logs when sampled batches are stored, acked, delivered and
//! confirmed. All nodes sample the same batches, so the testbed's report can join their logs.

use std::time::Instant;

use rivenhall_protocol::{LogIndex, MessageId, NodeId, Record};
use tracing::Level;

/// Odd, so that the sample visits every stripe.
const HEIGHT_STRIDE: u64 = 257;

/// How far `height` is above the last sampled one. The chains of a large committee grow slowly and
/// at the same rate, so each has its own phase.
fn compute_sample_offset(chain: usize, height: u64) -> u64 {
    (height + chain as u64) % HEIGHT_STRIDE
}

pub(super) struct StageTrace {
    node: NodeId,
    /// Per chain, the highest sampled height that this node has acked.
    acked_heights: Vec<u64>,
    /// The first message and the height of each sampled delivery without a confirmation.
    unconfirmed: Vec<(MessageId, u64)>,
}

/// The steps that one commit makes durable, each with its chain and height.
pub(super) struct SampledSteps {
    steps: Vec<(&'static str, usize, u64)>,
    started_at: Instant,
}

impl StageTrace {
    pub(super) fn new(node: NodeId) -> Self {
        Self {
            node,
            acked_heights: vec![0; rivenhall_protocol::Committee::MAX_SIZE],
            unconfirmed: Vec::new(),
        }
    }

    pub(super) fn sample_records(&mut self, records: &[(LogIndex, Record)]) -> SampledSteps {
        let mut steps = Vec::new();
        let is_enabled = tracing::enabled!(target: "stage", Level::TRACE);
        for (_, record) in records.iter().take_while(|_| is_enabled) {
            match record {
                Record::Batch(batch) => {
                    steps.push(("stored", batch.header().sender.index(), batch.header().height.0));
                }
                Record::Ack(ack) if ack.signer() == self.node => {
                    for (chain, tip) in ack.tips.iter_tips().enumerate() {
                        let height =
                            tip.height.0.saturating_sub(compute_sample_offset(chain, tip.height.0));
                        if std::mem::replace(&mut self.acked_heights[chain], height) < height {
                            steps.push(("acked", chain, height));
                        }
                    }
                }
                Record::Delivery(it) => {
                    steps.push(("delivered", it.chain.index(), it.height.0));
                    if compute_sample_offset(it.chain.index(), it.height.0) == 0
                        && it.message_count > 0
                    {
                        let first = MessageId { sender: it.chain, sequence: it.first_sequence };
                        self.unconfirmed.push((first, it.height.0));
                    }
                }
                Record::Confirmation(ids) | Record::Showing(ids) => {
                    let confirmed = self.unconfirmed.extract_if(.., |(first, _)| {
                        ids.iter()
                            .any(|id| id.sender == first.sender && id.sequence >= first.sequence)
                    });
                    steps.extend(
                        confirmed.map(|(id, height)| ("confirmed", id.sender.index(), height)),
                    );
                }
                _ => {}
            }
        }
        steps.retain(|&(_, chain, height)| compute_sample_offset(chain, height) == 0);
        SampledSteps { steps, started_at: Instant::now() }
    }
}

impl SampledSteps {
    pub(super) fn log_commit(self) {
        let commit_us = self.started_at.elapsed().as_micros();
        for (step, chain, height) in self.steps {
            tracing::trace!(target: "stage", chain, height, commit_us, "{step}");
        }
    }
}
