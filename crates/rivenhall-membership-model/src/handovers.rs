//! O5 and O7 across an epoch change: a handover extends whatever either epoch certifies.
//!
//! The chain's owner signs the batches A and B at one height. A lying sibling announces one writer
//! incarnation, and signs a handover on every parent. Evidence only keeps a node from signing, so a
//! node ignores it unless it enters an epoch.

use crate::check::{Check, Search, build_checks};
use crate::committee::Committee;
use crate::search::{Model, Outcome, Steps, hash_unordered, hash_value};

/// Each variant removes or weakens one clause.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Mutation {
    /// A node that has used evidence to enter still reports its tip and votes for a handover.
    EntryIsNoRecovery,
    /// Such a node only votes. One that only reports breaks nothing before a third epoch.
    EntrantVotes,
    CoverUnreportedTips,
    EnterWithoutAnnouncement,
    MixedEpochReports,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
enum Parent {
    #[default]
    Empty,
    A,
    B,
}

const PARENTS: [Parent; 3] = [Parent::Empty, Parent::A, Parent::B];

/// A batch of the owner, or the handover on it.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Tip {
    parent: Parent,
    is_handover: bool,
}

impl Tip {
    fn list_all() -> impl Iterator<Item = Self> {
        PARENTS
            .into_iter()
            .flat_map(|parent| [false, true].map(|is_handover| Self { parent, is_handover }))
    }

    fn to_bit(self) -> u8 {
        1 << (self.parent as u8 + 3 * u8::from(self.is_handover))
    }

    fn extends(self, other: Self) -> bool {
        self == other
            || (!other.is_handover && [Parent::Empty, self.parent].contains(&other.parent))
    }

    /// S4: the lowest tip that covers both. A tip of a lower incarnation is covered.
    fn merge(self, other: Self) -> Option<Self> {
        let covers = |first: Self, second: Self| {
            first.extends(second) || (first.is_handover && !second.is_handover)
        };
        covers(self, other).then_some(self).or(covers(other, self).then_some(other))
    }
}

#[derive(Clone, Copy, Default, Hash, PartialEq)]
struct Ack {
    tip: Tip,
    has_announcement: bool,
    /// The node has used evidence to enter its epoch.
    is_unreported: bool,
}

/// Arrays are indexed by epoch, and hold a bit per tip.
#[derive(Clone, Copy, Default, Hash, PartialEq)]
struct Node {
    current: Ack,
    final_ack: Option<Ack>,
    /// The first ack of epoch 1.
    entry_ack: Option<Ack>,
    votes: [u8; 2],
    reports: [u8; 2],
}

#[derive(Clone, Copy, Debug, Hash)]
enum Step {
    Ack(usize, Tip),
    RecordAnnouncement(usize),
    SignFinalAck(usize),
    Enter { node: usize, tip: Tip, uses_evidence: bool },
}

struct Handovers<const N: usize> {
    committees: [Committee; 2],
    mutation: Option<Mutation>,
}

impl<const N: usize> Handovers<N> {
    fn has_quorum(
        &self,
        nodes: &[Node; N],
        epoch: usize,
        predicate: impl Fn(&Node) -> bool,
    ) -> bool {
        let committee = self.committees[epoch];
        let count = committee.list_voters().filter(|&voter| predicate(&nodes[voter])).count();
        count as u32 + committee.liar_count >= committee.get_quorum()
    }

    fn is_certified(&self, nodes: &[Node; N], tip: Tip) -> bool {
        (0..2).any(|epoch| self.has_quorum(nodes, epoch, |it| it.votes[epoch] & tip.to_bit() != 0))
    }

    /// S5: whether `parent` covers the reported tips of a quorum of one epoch.
    fn has_opening(&self, nodes: &[Node; N], parent: Parent) -> bool {
        let covered = Tip::default().to_bit() | Tip { parent, is_handover: false }.to_bit();
        let get_reports = |node: &Node, epoch: usize| match self.mutation {
            Some(Mutation::MixedEpochReports) => node.reports[0] | node.reports[1],
            _ => node.reports[epoch],
        };
        (0..2)
            .any(|epoch| self.has_quorum(nodes, epoch, |it| get_reports(it, epoch) & covered != 0))
    }

    /// M6: the lowest states that cover `q` final acks, or acks of `f+1` voters of epoch 1. A real
    /// node also keeps its own tip, which this one may ack again.
    fn list_entries(&self, nodes: &[Node; N]) -> Vec<Ack> {
        let [old, new] = self.committees;
        let final_sets = old
            .list_subsets(old.get_quorum() - old.liar_count, |it| nodes[it].final_ack.is_some())
            .map(|voters| Vec::from_iter(voters.filter_map(|it| nodes[it].final_ack)));
        let entry_sets = new
            .list_subsets(new.get_max_faulty() + 1 - new.liar_count, |it| {
                nodes[it].entry_ack.is_some()
            })
            .map(|voters| Vec::from_iter(voters.filter_map(|it| nodes[it].entry_ack)));
        let mut entries = Vec::new();
        for acks in final_sets.chain(entry_sets) {
            let is_adopted = self.mutation != Some(Mutation::EnterWithoutAnnouncement);
            let has_announcement = is_adopted && acks.iter().any(|ack| ack.has_announcement);
            entries.push(Ack { has_announcement, is_unreported: true, tip: Tip::default() });
            let has_reports = self.mutation == Some(Mutation::CoverUnreportedTips)
                || acks.iter().all(|ack| !ack.is_unreported);
            let tip = acks.iter().try_fold(Tip::default(), |tip, ack| tip.merge(ack.tip));
            if let Some(tip) = tip.filter(|_| has_reports) {
                entries.push(Ack { tip, has_announcement, is_unreported: false });
            }
        }
        entries
    }

    fn sign_statements(&self, node: &mut Node) {
        let Ack { tip, has_announcement, is_unreported } = node.current;
        let epoch = usize::from(node.entry_ack.is_some());
        if epoch == 0 && node.final_ack.is_some() {
            return;
        }
        let may_report = !is_unreported || self.mutation == Some(Mutation::EntryIsNoRecovery);
        let may_vote = may_report || self.mutation == Some(Mutation::EntrantVotes);
        match (tip.is_handover, has_announcement) {
            (true, _) if may_vote => node.votes[epoch] |= tip.to_bit(),
            (false, true) if may_report => node.reports[epoch] |= tip.to_bit(),
            (false, false) if !is_unreported => node.votes[epoch] |= tip.to_bit(),
            _ => {}
        }
    }
}

impl<const N: usize> Model for Handovers<N> {
    type State = [Node; N];
    type Step = Step;

    /// No signature of a learner counts, so it starts after its final ack.
    fn create_initial_state(&self) -> [Node; N] {
        std::array::from_fn(|index| Node {
            final_ack: (!self.committees[0].is_voter(index)).then(Ack::default),
            ..Node::default()
        })
    }

    fn list_steps(&self, nodes: &[Node; N], is_fair: bool, steps: &mut Steps<Self>) {
        if is_fair {
            return;
        }
        for (index, node) in nodes.iter().enumerate() {
            let mut add_step = |step, update: &dyn Fn(&mut Node)| {
                let mut next = *nodes;
                update(&mut next[index]);
                self.sign_statements(&mut next[index]);
                steps.push((step, next));
            };
            let is_between_epochs = node.final_ack.is_some() && node.entry_ack.is_none();
            if is_between_epochs {
                for ack in self
                    .list_entries(nodes)
                    .into_iter()
                    .filter(|_| self.committees[1].is_voter(index))
                {
                    let step =
                        Step::Enter { node: index, tip: ack.tip, uses_evidence: ack.is_unreported };
                    add_step(step, &|node| (node.current, node.entry_ack) = (ack, Some(ack)));
                }
                continue;
            }
            let own = node.current;
            // B4: a node leaves its branch only for a delivery or an opening.
            let may_ack = |tip: &Tip| match tip.is_handover {
                true => self.has_opening(nodes, tip.parent),
                false => {
                    tip.extends(own.tip)
                        || (tip.parent != Parent::Empty && self.is_certified(nodes, *tip))
                }
            };
            for tip in Tip::list_all()
                .filter(|&tip| !own.tip.is_handover && tip != own.tip)
                .filter(may_ack)
            {
                add_step(Step::Ack(index, tip), &|node| {
                    node.current.tip = tip;
                    node.current.has_announcement |= tip.is_handover;
                });
            }
            if !own.has_announcement {
                add_step(Step::RecordAnnouncement(index), &|node| {
                    node.current.has_announcement = true
                });
            }
            if node.final_ack.is_none() {
                add_step(Step::SignFinalAck(index), &|node| node.final_ack = Some(own));
            }
        }
    }

    fn compute_key(&self, nodes: &[Node; N]) -> u64 {
        let get_roles = |index| self.committees.map(|committee| committee.is_voter(index));
        let have_all_entered =
            self.committees[1].list_voters().all(|it| nodes[it].entry_ack.is_some());
        let list_bits = |predicate: &dyn Fn(Tip) -> bool| {
            Tip::list_all().filter(|&it| predicate(it)).map(Tip::to_bit).sum::<u8>()
        };
        let certified = list_bits(&|tip| self.is_certified(nodes, tip)) | Tip::default().to_bit();
        let opened = list_bits(&|tip| !tip.is_handover && self.has_opening(nodes, tip.parent));
        // Only statements that may still complete a quorum matter.
        let reduce_node = |(index, &node): (usize, &Node)| {
            let mut node = node;
            node.votes = node.votes.map(|votes| votes & !certified);
            node.reports = node
                .reports
                .map(|it| if it & Tip::default().to_bit() != 0 { u8::MAX } else { it } | opened);
            if node.final_ack.is_some() && node.entry_ack.is_none() {
                node.current = Ack::default();
            }
            if have_all_entered {
                (node.final_ack, node.entry_ack) = (node.final_ack.map(|_| Ack::default()), None);
            }
            (node, get_roles(index))
        };
        hash_value(&(
            hash_unordered(nodes.iter().enumerate().map(reduce_node)),
            certified,
            opened,
            have_all_entered,
        ))
    }

    fn get_actor(step: &Step) -> Option<usize> {
        let (Step::Ack(node, _)
        | Step::RecordAnnouncement(node)
        | Step::SignFinalAck(node)
        | Step::Enter { node, .. }) = *step;
        Some(node)
    }

    fn check_safety(&self, nodes: &[Node; N]) -> Option<&'static str> {
        let certified =
            Vec::from_iter(Tip::list_all().filter(|&tip| self.is_certified(nodes, tip)));
        let conflicts =
            |first: &Tip| certified.iter().any(|&it| !first.extends(it) && !it.extends(*first));
        certified.iter().any(conflicts).then_some("fork")
    }
}

fn search_scenario(name: &str, mutation: Option<Mutation>, search: Search) -> Outcome {
    let create_committees = |old: &[usize], new: &[usize], liar_count| {
        [Committee::new(old, liar_count), Committee::new(new, liar_count)]
    };
    let first = &[0, 1, 2];
    match name {
        "keep" => {
            search.run(&Handovers::<3> { committees: create_committees(first, first, 1), mutation })
        }
        "replace" => search
            .run(&Handovers::<4> { committees: create_committees(first, &[1, 2, 3], 1), mutation }),
        "replace-two" => search
            .run(&Handovers::<5> { committees: create_committees(first, &[2, 3, 4], 1), mutation }),
        "replace-all" => search
            .run(&Handovers::<6> { committees: create_committees(first, &[3, 4, 5], 1), mutation }),
        "grow" => search.run(&Handovers::<4> {
            committees: create_committees(first, &[0, 1, 2, 3], 1),
            mutation,
        }),
        "shrink" => search.run(&Handovers::<4> {
            committees: create_committees(&[0, 1, 2, 3], first, 1),
            mutation,
        }),
        "seven" => search.run(&Handovers::<7> {
            committees: create_committees(&[0, 1, 2, 3, 4], &[2, 3, 4, 5, 6], 2),
            mutation,
        }),
        _ => panic!("unknown scenario {name}"),
    }
}

pub(crate) fn list_checks() -> Vec<Check> {
    use Mutation::*;
    let scenarios = [
        ("keep", Search::Exhaustive, false),
        ("replace", Search::Exhaustive, false),
        ("replace-two", Search::Exhaustive, false),
        ("replace-all", Search::Exhaustive, true),
        ("grow", Search::Exhaustive, false),
        ("shrink", Search::Exhaustive, false),
        ("seven", Search::Random, false),
    ];
    let mutations = [
        (EntryIsNoRecovery, "replace-all"),
        (EntrantVotes, "replace-all"),
        (CoverUnreportedTips, "replace-all"),
        (EnterWithoutAnnouncement, "replace-all"),
        (MixedEpochReports, "shrink"),
    ];
    build_checks("handovers", &scenarios, &mutations, search_scenario)
}
