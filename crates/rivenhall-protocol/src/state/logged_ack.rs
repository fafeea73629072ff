//! Peers' acks in the log. A certificate needs only their statements and tips, and consecutive
//! acks share most tips. So they are written in groups, each with a new [`TipDictionary`], and a
//! reader of one ack decodes its group up to that ack.

use std::collections::BinaryHeap;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::crypto::signed::Signed;
use crate::membership::committee::Committee;
use crate::state::record::{Quorum, Record};
use crate::types::ack::{AckProof, AckStatement, VerifiedAck};
use crate::types::ack_tips::{AckTips, TipStatuses};
use crate::types::error::PeerFault;
use crate::types::ids::LogIndex;
use crate::wire::tip_dictionary::{CompactTips, TipDictionary, count_logged_slots};

/// A longer group repeats fewer tips. But a certificate reads half a group more than its quorum, and
/// a damaged record makes the rest of its group unreadable.
const GROUP_ACKS_PER_NODE: usize = 2;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LoggedAck {
    pub statement: Signed<AckStatement>,
    /// The preceding ack of the group.
    pub previous: Option<LogIndex>,
    pub(crate) tips: CompactTips,
    pub(crate) statuses: TipStatuses,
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
        self.0.take_if(|group| group.ack_count >= GROUP_ACKS_PER_NODE * committee.size());
        let previous = self.get_last_index();
        let tips = self.extend_group(index, committee).compress_tips(ack);
        LoggedAck {
            statement: ack.statement.clone(),
            previous,
            tips,
            statuses: ack.tips.statuses.clone(),
        }
    }

    /// The tips of `ack`, the record at `index`. Its predecessor must be the last one passed.
    pub fn expand_tips(
        &mut self,
        index: LogIndex,
        ack: &LoggedAck,
        committee: &Committee,
    ) -> Result<AckTips, PeerFault> {
        self.0.take_if(|_| ack.previous.is_none());
        if ack.previous != self.get_last_index() {
            return Err(PeerFault::Ack("its predecessor is not the previous ack in the log"));
        }
        let tips =
            self.extend_group(index, committee).expand_tips(ack.statement.signer, &ack.tips)?;
        let tips = AckTips { tips, statuses: ack.statuses.clone() };
        tips.validate(committee.resolve_epoch(ack.statement.epoch)?).map(|()| tips)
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
            dictionary: TipDictionary::new(0, count_logged_slots(committee.genesis().size())),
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

/// For each of `quorums`, its chain's entries of its acks, in the order of the log. Reads each record
/// and hashes each ack's tips once, however many quorums share it.
pub fn load_ack_proofs<E>(
    quorums: &[Quorum],
    committee: &Committee,
    mut load_record: impl FnMut(LogIndex) -> Result<Record, E>,
    describe_fault: impl Fn(LogIndex, PeerFault) -> E,
) -> Result<Vec<Vec<AckProof>>, E> {
    let mut requests = Vec::new();
    for (quorum_index, quorum) in quorums.iter().enumerate() {
        requests.extend(quorum.acks.iter().map(|&index| (index, quorum_index)));
    }
    requests.sort_unstable();
    requests.dedup();
    let mut unread = BinaryHeap::from_iter(requests.iter().map(|&(index, _)| index));
    let mut records = Vec::new();
    while let Some(index) = unread.pop() {
        if records.last().is_none_or(|&(last_index, _)| last_index != index) {
            let record = load_record(index)?;
            unread.extend(record.list_references().filter(|&reference| reference < index));
            records.push((index, record));
        }
    }

    let (mut stream, mut proofs) = (AckStream::default(), vec![Vec::new(); quorums.len()]);
    let mut requests_by_ack = requests.chunk_by(|left, right| left.0 == right.0).peekable();
    for (index, record) in records.into_iter().rev() {
        let (tips, statement) = match record {
            Record::Ack(ack) => (Ok(ack.tips.clone()), ack.statement.clone()),
            Record::PeerAck(ack) => (stream.expand_tips(index, &ack, committee), ack.statement),
            _ => return Err(describe_fault(index, PeerFault::Ack("the record is not an ack"))),
        };
        let tips = tips.map_err(|fault| describe_fault(index, fault))?;
        if let Some(requests) = requests_by_ack.next_if(|requests| requests[0].0 == index) {
            let prove_tip = AckProof::create_prover(&statement, &tips);
            for &(_, quorum_index) in requests {
                proofs[quorum_index].push(prove_tip(quorums[quorum_index].chain));
            }
        }
    }
    Ok(proofs)
}
