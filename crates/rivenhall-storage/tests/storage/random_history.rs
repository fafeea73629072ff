//! Random legacy histories (U1) in which siblings send copies and every node delivers in its own order.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::ops::ControlFlow;
use std::sync::{Arc, LazyLock};

use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rivenhall_protocol::{
    Ack, BatchBuilder, BatchKind, Certificate, Committee, Delivery, DuplicateRun, HeaderFields,
    Height, History, IncarnationView, Limits, LogIndex, Member, Message, MessageId, NodeId,
    Outline, Position, ProducerRun, Progress, Record, Requirement, SignedHeader, Snapshot, Tip,
    TokenTransfers, VerifiedBatch, VerifiedCertificate,
};

use crate::cluster::{SUBJECT, create_key};
use crate::fixture::{Group, create_id};

pub(crate) static COMMITTEE: LazyLock<Arc<Committee>> = LazyLock::new(|| {
    let members =
        ["bank", "bank", "bank", "broker", "broker"].into_iter().zip(0..).map(|(firm, node)| {
            Member { firm: firm.into(), public_key: create_key(NodeId(node)).public_key() }
        });
    Arc::new(Committee::new_legacy(members.collect(), Limits::default()).unwrap())
});

/// What all copies of a message share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Instruction {
    firm: &'static str,
    producer: &'static str,
    number: u64,
}

impl Instruction {
    pub(crate) fn get_previous(self) -> Self {
        Self { number: self.number - 1, ..self }
    }

    /// Whether it is `other`, or an earlier message of the same producer.
    pub(crate) fn is_up_to(self, other: Self) -> bool {
        (self.firm, self.producer) == (other.firm, other.producer) && self.number <= other.number
    }
}

#[derive(Clone)]
pub(crate) struct SentBatch {
    pub(crate) batch: Arc<VerifiedBatch>,
    certificate: Arc<VerifiedCertificate>,
    pub(crate) messages: Vec<(MessageId, Instruction)>,
}

#[derive(Clone)]
pub(crate) struct RandomHistory {
    /// In the order of their creation.
    pub(crate) batches: Vec<SentBatch>,
    /// By node, indexes into `batches`.
    orders: Vec<Vec<usize>>,
    requirements: BTreeMap<Instruction, Option<Instruction>>,
    pub(crate) liar: Option<NodeId>,
}

impl RandomHistory {
    /// The headers of `liar` name no dependency.
    pub(crate) fn generate(random: &mut StdRng, liar: Option<NodeId>) -> Self {
        let orders = vec![Vec::new(); COMMITTEE.size()];
        let mut history = Self { batches: Vec::new(), orders, requirements: BTreeMap::new(), liar };
        while history.batches.len() < 16 {
            let node = NodeId(random.random_range(0..5));
            (0..random.random_range(0..6)).for_each(|_| history.deliver_batch(node, random));
            history.send_batch(node, liar == Some(node), random);
        }
        for node in COMMITTEE.node_ids() {
            (0..history.batches.len()).for_each(|_| history.deliver_batch(node, random));
        }
        history
    }

    /// U2: each node sends its cut, an empty batch.
    pub(crate) fn append_cuts(&mut self) {
        for node in COMMITTEE.node_ids() {
            let mut headers = self.batches.iter().map(|it| it.batch.header());
            let parent = headers.rfind(|it| it.sender == node);
            let fields = HeaderFields::new_child(&COMMITTEE, node, parent, self.get_position(node));
            self.orders.iter_mut().for_each(|order| order.push(self.batches.len()));
            self.sign_batch(BatchBuilder::default(), fields, Vec::new());
        }
    }

    pub(crate) fn list_deliveries(&self, node: NodeId) -> Vec<(MessageId, Instruction)> {
        self.orders[node.index()].iter().flat_map(|&it| self.batches[it].messages.clone()).collect()
    }

    /// Its predecessor and its `requires`.
    pub(crate) fn list_requirements(&self, instruction: Instruction) -> Vec<Instruction> {
        let requirements =
            self.requirements[&instruction].into_iter().chain([instruction.get_previous()]);
        requirements.filter(|it| it.number > 0).collect()
    }

    /// A history in which `node` violates B5, if one of the two deliveries depends on the other.
    pub(crate) fn swap_deliveries(&self, node: NodeId, first: usize, second: usize) -> Self {
        let mut history = self.clone();
        history.orders[node.index()].swap(first, second);
        history
    }

    /// The log of `node`, with one group per delivery.
    pub(crate) fn create_groups(&self, node: NodeId) -> Vec<Group> {
        self.create_later_groups(node, &[])
    }

    /// B9: like [`Self::create_groups`], with confirmations in a random causal order.
    pub(crate) fn create_confirmed_groups(&self, node: NodeId, random: &mut StdRng) -> Vec<Group> {
        let mut log = vec![vec![(LogIndex(1), Record::Confirmation(Vec::new()))]];
        let mut order = self.orders[node.index()].iter().map(|&index| &self.batches[index]);
        let mut unconfirmed: Vec<&SentBatch> = Vec::new();
        while order.len() > 0 || !unconfirmed.is_empty() {
            if random.random_bool(0.7)
                && let Some(batch) = order.next()
            {
                log.push(self.create_later_groups(node, &log).swap_remove(0));
                unconfirmed.push(batch);
                continue;
            }
            let is_free = |&index: &usize| {
                !unconfirmed[..index].iter().any(|it| self.must_follow(unconfirmed[index], it))
            };
            let indexes = Vec::from_iter((0..unconfirmed.len()).filter(is_free));
            if let Some(&index) = indexes.choose(random) {
                let ids = unconfirmed.remove(index).messages.last().map(|it| it.0);
                let record = Record::Confirmation(Vec::from_iter(ids));
                log.push(vec![(LogIndex(get_next_index(&log)), record)]);
            }
        }
        log
    }

    /// B9: whether `earlier`, which a node has delivered before `batch`, is a prerequisite of it.
    fn must_follow(&self, batch: &SentBatch, earlier: &SentBatch) -> bool {
        let (header, earlier_header) = (batch.batch.header(), earlier.batch.header());
        let mut instructions = (batch.messages.iter())
            .flat_map(|it| self.list_requirements(it.1).into_iter().chain([it.1]));
        header.sender == earlier_header.sender
            || header.dependencies[earlier_header.sender] >= earlier_header.height
            || instructions.any(|instruction| earlier.messages.iter().any(|it| it.1 == instruction))
    }

    /// Continues `log` with the batches that it lacks, in the order of `node`.
    pub(crate) fn create_later_groups(&self, node: NodeId, log: &[Group]) -> Vec<Group> {
        let position = compute_position(log);
        let (earlier, later): (Vec<usize>, Vec<_>) =
            self.orders[node.index()].iter().partition(|&&index| {
                let header = self.batches[index].batch.header();
                header.height <= position[header.sender]
            });
        let mut delivered =
            Vec::from_iter(earlier.iter().flat_map(|&it| self.batches[it].messages.clone()));
        let mut groups = Vec::new();
        for (&batch_index, index) in later.iter().zip((get_next_index(log)..).step_by(3)) {
            let SentBatch { batch, certificate, messages } = &self.batches[batch_index];
            let mut duplicates = Vec::<DuplicateRun>::new();
            for &(id, instruction) in messages {
                for &(original, _) in delivered.iter().filter(|it| it.1 == instruction) {
                    let is_continued = |run: &&mut DuplicateRun| {
                        let count = u64::from(run.count);
                        run.first_sequence.0 + count == id.sequence.0
                            && run.original.sender == original.sender
                            && run.original.sequence.0 + count == original.sequence.0
                    };
                    match duplicates.iter_mut().find(is_continued) {
                        Some(run) => run.count += 1,
                        None => duplicates.push(DuplicateRun {
                            first_sequence: id.sequence,
                            original,
                            count: 1,
                        }),
                    }
                }
            }
            delivered.extend(messages);
            let is_own_firm = COMMITTEE.get_firm_of(node).contains(&batch.header().sender);
            let delivery =
                Delivery { duplicates, is_own_firm, ..create_delivery(batch, LogIndex(index)) };
            let records = [
                Record::Batch(batch.clone()),
                Record::Certificate(certificate.clone()),
                Record::Delivery(delivery),
            ];
            groups.push((index..).map(LogIndex).zip(records).collect());
        }
        groups
    }

    /// G5: continues `log` with the skips to the snapshot at `position`. Empty if it needs none.
    pub(crate) fn create_skip_group(&self, log: &[Group], position: &Position) -> Group {
        let Ok(snapshot) = Snapshot::new(&COMMITTEE).advance_to(position, &COMMITTEE, self);
        let (horizon, delivered) = (compute_position(&[]), compute_position(log));
        let Ok(skips) = snapshot.plan_skips(&horizon, &delivered, &COMMITTEE, self);
        let records = snapshot.create_skip_records(&skips, &delivered).unwrap();
        (get_next_index(log)..).map(LogIndex).zip(records).collect()
    }

    fn get_batch(&self, chain: NodeId, height: Height) -> &VerifiedBatch {
        let mut batches = self.batches.iter().map(|it| &it.batch);
        batches.find(|it| (it.header().sender, it.header().height) == (chain, height)).unwrap()
    }

    fn get_position(&self, node: NodeId) -> Position {
        let mut position = Position::zeroed(COMMITTEE.size());
        for header in self.orders[node.index()].iter().map(|&it| self.batches[it].batch.header()) {
            position[header.sender] = header.height;
        }
        position
    }

    /// B5
    fn deliver_batch(&mut self, node: NodeId, random: &mut StdRng) {
        let (position, delivered) = (self.get_position(node), self.list_deliveries(node));
        let is_deliverable = |&index: &usize| {
            let SentBatch { batch, messages, .. } = &self.batches[index];
            let header = batch.header();
            header.height == position[header.sender].next()
                && header.dependencies.is_within(&position)
                && (messages.iter().flat_map(|it| self.list_requirements(it.1)))
                    .all(|required| delivered.iter().chain(messages).any(|it| it.1 == required))
        };
        let indexes = Vec::from_iter((0..self.batches.len()).filter(is_deliverable));
        self.orders[node.index()].extend(indexes.choose(random));
    }

    /// Uses the next numbers that `node` knows of. One that a sibling has used becomes a copy.
    fn send_batch(&mut self, node: NodeId, is_liar: bool, random: &mut StdRng) {
        let mut own_batches = self.batches.iter().filter(|it| it.batch.header().sender == node);
        let mut known = self.list_deliveries(node);
        known.extend(own_batches.clone().flat_map(|it| &it.messages));
        let parent = own_batches.next_back().map(|it| it.batch.header());
        let dependencies =
            if is_liar { Position::zeroed(COMMITTEE.size()) } else { self.get_position(node) };
        let fields = HeaderFields::new_child(&COMMITTEE, node, parent, dependencies);
        let fields = HeaderFields { kind: BatchKind::Legacy, ..fields };
        let (mut builder, mut messages) = (BatchBuilder::default(), Vec::new());
        for _ in 0..random.random_range(1..=4) {
            let (firm, producer) =
                (COMMITTEE.firm_name(node), *["a", "b", "c"].choose(random).unwrap());
            let earlier = known.iter().filter(|(_, it)| (it.firm, it.producer) == (firm, producer));
            let number = 1 + earlier.map(|(_, it)| it.number).max().unwrap_or(0);
            let instruction = Instruction { firm, producer, number };
            let candidate = known.choose(random).map(|it| it.1).filter(|_| random.random_bool(0.5));
            let required = *self.requirements.entry(instruction).or_insert(candidate);
            if required.is_some_and(|required| known.iter().all(|it| it.1 != required)) {
                continue;
            }
            let requires = Vec::from_iter(required.map(|it| Requirement {
                firm: it.firm.into(),
                producer: it.producer.parse().unwrap(),
                producer_sequence: it.number,
            }));
            let (producer_sequence, requires) = (number, requires.into());
            builder.push(
                firm,
                &Message {
                    producer,
                    producer_sequence,
                    subject: SUBJECT,
                    requires,
                    payload: &[],
                    headers: Default::default(),
                },
            );
            let id = create_id(node.0, fields.first_sequence.0 + messages.len() as u64);
            messages.push((id, instruction));
            known.push((id, instruction));
        }
        if !messages.is_empty() {
            self.sign_batch(builder, fields, messages);
        }
    }

    fn sign_batch(
        &mut self,
        builder: BatchBuilder,
        fields: HeaderFields,
        messages: Vec<(MessageId, Instruction)>,
    ) {
        let key = create_key(fields.sender);
        let batch = Arc::new(builder.sign(fields, &COMMITTEE, &key).verify(&COMMITTEE).unwrap());
        self.batches.push(SentBatch {
            certificate: certify_batch(&batch, &COMMITTEE),
            batch,
            messages,
        });
    }
}

impl History for RandomHistory {
    type Error = Infallible;

    fn visit_runs(
        &self,
        after: &Position,
        until: &Position,
        mut visit: impl FnMut(NodeId, Height, &[ProducerRun]) -> Result<ControlFlow<()>, Infallible>,
    ) -> Result<(), Infallible> {
        for SentBatch { batch, .. } in &self.batches {
            let (chain, height) = (batch.header().sender, batch.header().height);
            if after[chain] < height
                && height <= until[chain]
                && visit(chain, height, &Outline::from_batch(batch).runs)?.is_break()
            {
                break;
            }
        }
        Ok(())
    }

    fn load_outline(&self, chain: NodeId, height: Height) -> Result<Outline, Infallible> {
        Ok(Outline::from_batch(self.get_batch(chain, height)))
    }

    fn load_transfers(&self, _: NodeId, _: Height) -> Result<TokenTransfers, Infallible> {
        unreachable!("the history has no control batch")
    }

    fn load_signed_header(
        &self,
        chain: NodeId,
        height: Height,
    ) -> Result<SignedHeader, Infallible> {
        Ok(self.get_batch(chain, height).signed_header().clone())
    }
}

/// Each chain's last delivered or skipped height in `log`.
pub(crate) fn compute_position(log: &[Group]) -> Position {
    let mut position = Position::zeroed(COMMITTEE.size());
    for (_, record) in log.iter().flatten() {
        let delivery = match record {
            Record::Delivery(delivery) => delivery,
            Record::Skip(skip) => &skip.delivery,
            _ => continue,
        };
        position[delivery.chain] = delivery.height;
    }
    position
}

fn get_next_index(log: &[Group]) -> u64 {
    1 + log.iter().flatten().count() as u64
}

/// For a batch of the node's own firm at `index`, which its certificate follows.
pub(crate) fn create_delivery(batch: &VerifiedBatch, index: LogIndex) -> Delivery {
    let header = batch.header();
    Delivery {
        chain: header.sender,
        height: header.height,
        first_sequence: header.first_sequence,
        message_count: header.message_count,
        range: header.range,
        batch: index,
        proof: LogIndex(index.0 + 1),
        duplicates: Vec::new(),
        conflict_count: 0,
        producers: Outline::from_batch(batch).runs,
        is_own_firm: true,
        snapshot_cursor: None,
        delivered_unix_ms: 0,
    }
}

pub(crate) fn certify_batch(
    batch: &VerifiedBatch,
    committee: &Committee,
) -> Arc<VerifiedCertificate> {
    let header = batch.header();
    let mut tips = vec![Tip::default(); committee.size()];
    tips[header.sender.index()] = header.tip();
    let sign_proof = |signer| {
        let heights = Position::zeroed(committee.size());
        let progress = Progress::new(heights.clone(), heights);
        let key = create_key(signer);
        Ack::sign(signer, 1, IncarnationView::default(), tips.clone(), progress, committee, &key)
            .prove_tip(header.sender)
    };
    let acks = committee.node_ids().take(committee.quorum()).map(sign_proof).collect();
    Certificate { headers: vec![header.clone()], acks }.verify(committee).unwrap().into()
}
