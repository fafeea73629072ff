//! Who lies, how, and against whom.
//!
//! The *victims* are `n - q` honest nodes: as many as a quorum can do without. A behavior that
//! rewrites the liar's own batches needs traffic through that liar.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use rand::SeedableRng;
use rand::seq::SliceRandom;
use rivenhall_protocol::NodeId;
use serde::de::IntoDeserializer;
use serde::{Deserialize, Serialize};

use crate::random::Random;

macro_rules! define_behaviors {
    ($($(#[$doc:meta])* $name:ident,)*) => {
        /// One way to deviate from the protocol. Any subset can be combined.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
        #[serde(rename_all = "snake_case")]
        pub enum Behavior {
            $($(#[$doc])* $name,)*
        }

        impl Behavior {
            pub const ALL: &[Self] = &[$(Self::$name),*];
        }
    };
}

define_behaviors! {
    /// Sends the victims a second branch of its chain.
    Equivocate,
    /// Depends on heights that do not exist yet, or never will.
    InventDependencies,
    /// Sends messages that require other firms' messages, without depending on their batches.
    OmitDependencies,
    /// Leaves a gap in its heights or its sequences.
    SkipHeights,
    /// Sends other content under producer numbers that are in the batch's causal past.
    ReuseNumbers,
    /// Sends other content under the numbers that another node of its firm is sending.
    ConflictingContent,
    /// Acks to each peer whatever that peer has acked, and so both branches of a fork.
    AckEverything,
    /// Acks no batch of an honest sender.
    WithholdAcks,
    /// Claims heights that it does not have, up to the maximum, and lowers them again.
    FalseProgress,
    /// Reports that it has delivered and released nothing.
    ZeroProgress,
    /// Names incarnations that were never announced, and omits those that were.
    FalseIncarnations,
    /// Signs acks of any decided epoch, final or not, and so votes after its final ack.
    FalseEpochs,
    /// Tells a node that checks its disk or recovers that it holds and has acked nothing, or that a
    /// chain is forked.
    FalseReplies,
    /// Opens new incarnations on the lowest tips that it can collect, and so sends one height under
    /// two incarnations.
    ForkByRecovery,
    /// Starts a new incarnation below the reported tips, without an opening or with a stale one.
    BogusOpening,
    /// Shows a valid opening only to nodes that recover, while the others store the batches that it
    /// supersedes.
    WithholdOpening,
    /// Keeps superseding its honest siblings' chains, with a valid handover, an invalid one or none.
    RepeatTakeovers,
    /// Takes over an honest sibling's chain, and sends the victims a second handover.
    ForkHandover,
    /// Withholds its transfers of tokens, and keeps acking.
    HoardTokens,
    /// Sends the victims no batch.
    SelectiveBatches,
    /// Sends the victims no ack.
    SelectiveAcks,
    /// Sends the victims its own batches and acks, and none of other nodes.
    SelectiveRelay,
    /// Drops half of the batches and acks of other nodes that it should send.
    LossyRelay,
    /// Takes credit, and sends nobody a batch or an ack of another node.
    DropPushes,
    /// Announces every next batch and ack before the others can, and serves no request.
    FalseAnnouncements,
    /// Keeps changing the load that it reports, echoes what it has not received, and requests every ack.
    FalseCredit,
    /// Sends the victims each batch of an honest sender several times.
    RepeatBatches,
    /// Sends the victims no certificate.
    SelectiveCertificates,
    /// Sends the victims everything late, but steadily.
    DelayFrames,
    /// Answers no fetch or range request, and relays nothing.
    IgnoreFetches,
    /// Answers fetch requests with altered bodies, invalid certificates and unrelated data.
    WrongRepairData,
    /// Answers range requests with shards of another codeword, altered shards and wrong signatures.
    WrongShards,
    /// Answers every fetch and range request as if it had deleted the data.
    ClaimDeleted,
    /// Makes false offers of snapshots, forges or withholds their chunks, and requests many.
    WrongAttestations,
    /// Resends old messages of any node.
    Replay,
    /// Sends batches at future heights with invented dependencies, requests whole chains, and reports the
    /// highest lag.
    Flood,
    /// Signs batches, acks and evidence in other nodes' names.
    BadSignatures,
    /// Stays connected and sends nothing.
    Silent,
}

impl fmt::Display for Behavior {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

impl FromStr for Behavior {
    type Err = serde::de::value::Error;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        Self::deserialize(name.into_deserializer())
    }
}

/// What colluding liars agree on in advance. They exchange nothing else.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Coalition {
    pub members: BTreeSet<NodeId>,
    /// Each behavior with the time at which it starts.
    pub behaviors: BTreeMap<Behavior, Duration>,
    pub seed: u64,
}

impl Coalition {
    /// The `count` honest nodes among `nodes` that every member lies to.
    pub fn select_victims(
        &self,
        nodes: impl Iterator<Item = NodeId>,
        count: usize,
    ) -> BTreeSet<NodeId> {
        let mut honest: Vec<_> = nodes.filter(|node| !self.members.contains(node)).collect();
        honest.shuffle(&mut Random::seed_from_u64(self.seed));
        honest.into_iter().take(count).collect()
    }
}
