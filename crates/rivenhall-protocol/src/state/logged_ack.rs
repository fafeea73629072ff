//! Peers' acks in the log. A certificate needs only their statements and tips, and consecutive
//! acks share most tips. So they are written in groups, each with a new [`TipDictionary`], and a
//! reader of one ack decodes its group up to that ack.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::crypto::signed::Signed;
use crate::state::record::Record;
use crate::types::ack::{AckProof, AckStatement, VerifiedAck};
use crate::types::committee::Committee;
use crate::types::error::PeerFault;
use crate::types::header::Tip;
use crate::types::ids::{LogIndex, NodeId};
use crate::wire::tip_dictionary::{CompactTips, TipDictionary};

/// A longer group repeats fewer tips. But a certificate reads half a group more than its quorum, and
/// a damaged record makes the rest of its group unreadable.
const GROUP_ACKS_PER_NODE: usize = 2;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LoggedAck {
    pub statement: Signed<AckStatement>,
    /// The preceding ack of the group.
    pub previous: Option<LogIndex>,
    pub(crate) tips: CompactTips,
}

/// The writer's or a reader's end of the groups of one log.
#[derive(Clone, Default)]
pub struct AckStream(Option<Group>);

#[derive(Clone)]
struct Group {
    dictionary: TipDictionary,
    first_index: LogIndex,
    last_index: LogIndex,
    ack_count: usize,
}

impl AckStream {
    /// The record that stores `ack` at `index`.
    pub fn compress_ack(
        &mut self,
        index: LogIndex,
        ack: &VerifiedAck,
        committee: &Committee,
    ) -> LoggedAck {
        self.0.take_if(|group| group.ack_count == GROUP_ACKS_PER_NODE * committee.size());
        let previous = self.get_last_index();
        let tips = self.extend_group(index, committee).compress_tips(ack);
        LoggedAck { statement: ack.statement.clone(), previous, tips }
    }

    /// The tips of `ack`, the record at `index`. Its predecessor must be the last one passed.
    pub fn expand_tips(
        &mut self,
        index: LogIndex,
        ack: &LoggedAck,
        committee: &Committee,
    ) -> Result<Vec<Tip>, PeerFault> {
        self.0.take_if(|_| ack.previous.is_none());
        if ack.previous != self.get_last_index() {
            return Err(PeerFault::Ack("its predecessor is not the previous ack in the log"));
        }
        self.extend_group(index, committee).expand_tips(ack.statement.signer, &ack.tips)
    }

    /// Ensures that no later ack depends on a record up to `last_index`.
    pub(crate) fn forget_indexes(&mut self, last_index: LogIndex) {
        self.0.take_if(|group| group.first_index <= last_index);
    }

    /// The record that the next ack may refer to.
    pub(crate) fn get_last_index(&self) -> Option<LogIndex> {
        self.0.as_ref().map(|group| group.last_index)
    }

    fn extend_group(&mut self, index: LogIndex, committee: &Committee) -> &mut TipDictionary {
        let group = self.0.get_or_insert_with(|| Group {
            dictionary: TipDictionary::new_logged(committee),
            first_index: index,
            last_index: index,
            ack_count: 0,
        });
        (group.last_index, group.ack_count) = (index, group.ack_count + 1);
        &mut group.dictionary
    }
}

/// Omits the group, because the model checker identifies a replica's state by this text, and
/// compression changes no decision.
impl fmt::Debug for AckStream {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("AckStream").finish_non_exhaustive()
    }
}

/// The entries for `chain` of the acks at `indexes`, in the order of the log. Reads each record once.
pub fn load_ack_proofs<E>(
    chain: NodeId,
    indexes: &[LogIndex],
    committee: &Committee,
    mut load_record: impl FnMut(LogIndex) -> Result<Record, E>,
    describe_fault: impl Fn(LogIndex, PeerFault) -> E,
) -> Result<Vec<AckProof>, E> {
    let requested = BTreeSet::from_iter(indexes.iter().copied());
    let (mut unread, mut records) = (requested.clone(), BTreeMap::new());
    while let Some(index) = unread.pop_last() {
        let record = load_record(index)?;
        unread.extend(record.list_references().filter(|&reference| reference < index));
        records.insert(index, record);
    }
    let (mut stream, mut proofs) = (AckStream::default(), Vec::with_capacity(indexes.len()));
    for (index, record) in records {
        let (tips, statement) = match record {
            Record::Ack(ack) => (Ok(ack.tips.clone()), ack.statement.clone()),
            Record::PeerAck(ack) => (stream.expand_tips(index, &ack, committee), ack.statement),
            _ => return Err(describe_fault(index, PeerFault::Ack("the record is not an ack"))),
        };
        let tips = tips.map_err(|fault| describe_fault(index, fault))?;
        if requested.contains(&index) {
            proofs.push(AckProof::new(statement, &tips, chain));
        }
    }
    Ok(proofs)
}
