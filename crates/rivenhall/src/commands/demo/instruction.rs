//! The demo's settlement instructions and their encoding as messages.

use rivenhall_client::{DeliveredMessage, Publication};
use rivenhall_protocol::{Digest, Requirement};
use serde::{Deserialize, Serialize};

pub(super) const ORDER_SUBJECT: &str = "settlement.order";

/// Firm, producer and producer sequence. Unlike the message ID, it is the same for both copies of
/// an instruction that was retried through another node.
pub(super) type InstructionKey = Requirement;

/// Accounts belong to the publishing firm.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Instruction {
    Order(Order),
    /// Sets the largest amount that later orders from `account` may have.
    LimitChange {
        account: usize,
        limit: i64,
    },
    /// Reverses the order that the message requires.
    Cancellation,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Order {
    pub(super) account: usize,
    pub(super) payee: String,
    pub(super) amount: i64,
}

impl Instruction {
    pub(super) fn to_publication(&self) -> Publication {
        let subject = match self {
            Self::Order(_) => ORDER_SUBJECT,
            Self::LimitChange { .. } => "settlement.limit",
            Self::Cancellation => "settlement.cancellation",
        };
        Publication::new(subject, serde_json::to_vec(self).expect("an instruction is valid JSON"))
    }
}

#[derive(Clone)]
pub(super) struct DeliveredInstruction {
    pub(super) key: InstructionKey,
    pub(super) fingerprint: Digest,
    pub(super) requires: Vec<InstructionKey>,
    pub(super) instruction: Instruction,
}

impl DeliveredInstruction {
    pub(super) fn decode(message: &DeliveredMessage) -> anyhow::Result<Self> {
        Ok(Self {
            key: InstructionKey {
                firm: message.firm().to_owned(),
                producer: message.producer().parse()?,
                producer_sequence: message.producer_sequence(),
            },
            fingerprint: message.fingerprint(),
            requires: message.requires().to_vec(),
            instruction: serde_json::from_slice(message.payload())?,
        })
    }
}
