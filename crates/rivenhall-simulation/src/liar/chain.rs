//! Lies in the liar's own chain. Each batch that peers see is rebuilt from one of the replica's,
//! or written in reaction to another node's.
//!
//! The replica knows only its own batches. Once a forged one is certified instead, it can deliver
//! nothing that depends on this chain, and the liar goes on without it.

use std::collections::{BTreeMap, VecDeque};

use rand::RngExt;
use rivenhall_protocol::{
    Batch, BatchBuilder, Fetch, Header, HeaderFields, Height, Incarnation, Message, NodeId,
    Opening, Position, ProducerName, Requirement, VerifiedBatch,
};

use super::Behavior;
use super::context::Context;

/// Per batch, for a lie after which honest nodes ack the chain no further. A prefix of valid
/// batches gives honest batches something to depend on.
const FINAL_LIE_PROBABILITY: f64 = 0.25;
/// How many batches of a branch are kept for fetch requests.
const MAX_BRANCH_LENGTH: usize = 64;

/// The newest batches of one branch, oldest first.
#[derive(Clone, Default)]
struct Branch(VecDeque<Batch>);

impl Branch {
    fn get_tip(&self) -> Option<&Header> {
        self.0.back().map(|batch| &*batch.header)
    }

    fn push(&mut self, batch: Batch) {
        if self.0.len() == MAX_BRANCH_LENGTH {
            self.0.pop_front();
        }
        self.0.push_back(batch);
    }

    /// This branch up to `height`, or up to its oldest batch if that is higher.
    fn copy_prefix(&self, height: Height) -> Self {
        let length = self.0.partition_point(|batch| batch.header.height <= height);
        Self(self.0.iter().take(length.max(usize::from(height > Height(0)))).cloned().collect())
    }

    /// A well-formed child of the tip that depends on at least `dependencies`.
    fn create_child(&self, dependencies: &Position, context: &Context) -> HeaderFields {
        let parent = self.get_tip();
        let mut heights = Position::zeroed(context.committee.size()).union(dependencies);
        heights[context.node] = Height(0);
        if let Some(parent) = parent {
            heights.raise_to(&parent.dependencies);
        }
        HeaderFields::new_child(&context.committee, context.node, parent, heights)
    }
}

#[derive(Default)]
pub(super) struct ChainForger {
    main_branch: Branch,
    /// What the victims see instead, after a fork.
    victim_branch: Option<Branch>,
    /// Whether the main branch differs from the replica's chain.
    has_diverged: bool,
    /// It is on neither branch, and may happen to be valid.
    pub(super) has_bogus_opening: bool,
    /// The highest batch seen of each chain, the replica's included.
    newest_batches: BTreeMap<NodeId, (Incarnation, Height)>,
    producer_count: u64,
}

impl ChainForger {
    /// Whether a certificate of this chain may name a batch that the replica lacks.
    pub(super) fn has_forged_branch(&self) -> bool {
        self.has_diverged || self.victim_branch.is_some() || self.has_bogus_opening
    }

    /// The tip of the branch that `peer` sees, unless that is the replica's chain.
    pub(super) fn get_forged_tip(&self, peer: NodeId, context: &Context) -> Option<&Header> {
        self.get_forged_branch(peer, context)?.get_tip()
    }

    pub(super) fn height(&self) -> Height {
        self.main_branch.get_tip().map_or(Height(0), |tip| tip.height)
    }

    fn get_forged_branch(&self, peer: NodeId, context: &Context) -> Option<&Branch> {
        let victim_branch = self.victim_branch.as_ref().filter(|_| context.is_victim(peer));
        victim_branch.or(self.has_diverged.then_some(&self.main_branch))
    }

    /// Takes a batch that the replica has created and sends to `peer`.
    pub(super) fn handle_own_batch(
        &mut self,
        peer: NodeId,
        batch: &VerifiedBatch,
        context: &mut Context,
    ) {
        if self.record_if_newest(batch.header()) {
            self.rebuild_batch(batch, context);
        }
        if self.get_forged_branch(peer, context).is_none() {
            context.send_batch(peer, &copy_batch(batch));
        }
    }

    fn rebuild_batch(&mut self, batch: &VerifiedBatch, context: &mut Context) {
        let messages: Vec<_> = batch.messages().collect();
        let dependencies = &batch.header().dependencies;
        let mut fields = self.main_branch.create_child(dependencies, context);
        // A batch that was created while no peer was connected is seen late or never.
        let is_parent_known = self.has_diverged || fields.parent == batch.header().parent;
        if is_parent_known && !batch.header().is_opening() {
            self.has_diverged |= falsify_header(&mut fields, context);
            if self.victim_branch.is_none()
                && !messages.is_empty()
                && context.should_lie(Behavior::Equivocate)
            {
                self.victim_branch = Some(self.main_branch.clone());
            }
        }
        let main_batch = match self.has_diverged {
            true => sign_batch(fields, &messages, 0, context),
            false => copy_batch(batch),
        };
        self.append_batch(main_batch, &messages, context);
        if !messages.is_empty() && context.draw_lie(Behavior::ReuseNumbers, FINAL_LIE_PROBABILITY) {
            self.insert_batch(dependencies, &messages, context);
        }
    }

    /// Reacts to a batch of another node's chain.
    pub(super) fn handle_peer_batch(&mut self, batch: &VerifiedBatch, context: &mut Context) {
        let header = batch.header();
        if !self.record_if_newest(header) || header.message_count == 0 {
            return;
        }
        let firm = context.committee.firm_name(header.sender).to_owned();
        if firm == context.own_firm() {
            let mut dependencies = header.dependencies.clone();
            if context.draw_lie(Behavior::ReuseNumbers, FINAL_LIE_PROBABILITY) {
                dependencies[header.sender] = header.height;
            } else if !context.should_lie(Behavior::ConflictingContent) {
                return;
            }
            self.insert_batch(&dependencies, &Vec::from_iter(batch.messages()), context);
        } else if let Some(requirement) = find_requirement(firm, batch)
            && context.draw_lie(Behavior::OmitDependencies, 0.5)
        {
            self.insert_message(vec![requirement], context);
        }
    }

    pub(super) fn create_child_at(&self, parent: Height, context: &Context) -> HeaderFields {
        self.main_branch.copy_prefix(parent).create_child(Position::ZERO, context)
    }

    /// Replaces the batches above `parent` with `opening` and a message. The victims may go on
    /// receiving the old incarnation.
    pub(super) fn open_incarnation(
        &mut self,
        opening: &Opening,
        parent: Height,
        context: &mut Context,
    ) {
        let prefix = self.main_branch.copy_prefix(parent);
        let batch = opening.sign(
            prefix.create_child(Position::ZERO, context),
            &context.committee,
            &context.key,
        );
        let old_branch = std::mem::replace(&mut self.main_branch, prefix);
        self.victim_branch = context.rng.random_bool(0.5).then_some(old_branch);
        self.has_diverged = true;
        self.append_batch(batch, &[], context);
        self.insert_message(Vec::new(), context);
    }

    /// Sends the forged batches that `request` names. The replica answers with the rest.
    pub(super) fn handle_fetch(&self, peer: NodeId, request: Fetch, context: &mut Context) {
        let Some(branch) = self.get_forged_branch(peer, context) else { return };
        for batch in &branch.0 {
            if (request.first..=request.last).contains(&batch.header.height) {
                context.send_batch(peer, batch);
            }
        }
    }

    fn record_if_newest(&mut self, header: &Header) -> bool {
        let newest = self.newest_batches.entry(header.sender).or_default();
        let previous = *newest;
        *newest = previous.max((header.incarnation, header.height));
        *newest > previous
    }

    /// Each message has a new producer, so that none requires one that a recovery has replaced. It is
    /// in the liar's own namespace (O1), and never expires.
    pub(super) fn insert_message(&mut self, requires: Vec<Requirement>, context: &mut Context) {
        self.producer_count += 1;
        let message = Message {
            producer: &format!("~{}:{}-liar-{}", context.node, i64::MAX, self.producer_count),
            producer_sequence: 1,
            subject: "liar",
            requires: requires.into(),
            payload: &[],
            headers: Default::default(),
        };
        self.insert_batch(Position::ZERO, &[message], context);
    }

    /// Appends a batch that the replica does not have, with other payloads than `messages`.
    fn insert_batch(
        &mut self,
        dependencies: &Position,
        messages: &[Message],
        context: &mut Context,
    ) {
        self.has_diverged = true;
        let fields = self.main_branch.create_child(dependencies, context);
        self.append_batch(sign_batch(fields, messages, 1, context), messages, context);
    }

    /// Extends both branches, and sends each peer the new tip of its forged branch.
    fn append_batch(&mut self, batch: Batch, messages: &[Message], context: &mut Context) {
        if let Some(branch) = &mut self.victim_branch {
            let fields = branch.create_child(&batch.header.dependencies, context);
            branch.push(sign_batch(fields, messages, 2, context));
        }
        self.main_branch.push(batch);
        for peer in context.peer_ids() {
            if let Some(tip) = self.get_forged_branch(peer, context).and_then(|it| it.0.back()) {
                context.send_batch(peer, tip);
            }
        }
    }
}

/// Returns whether it has changed `fields`.
fn falsify_header(fields: &mut HeaderFields, context: &mut Context) -> bool {
    let chain = context.draw_node();
    if chain != context.node
        && context.draw_lie(Behavior::InventDependencies, FINAL_LIE_PROBABILITY)
    {
        let dependency = &mut fields.dependencies[chain];
        *dependency = context.draw_height_above(*dependency);
    } else if context.draw_lie(Behavior::SkipHeights, FINAL_LIE_PROBABILITY) {
        match context.rng.random() {
            true => fields.height = fields.height.next(),
            false => fields.first_sequence.0 += 1,
        }
    } else {
        return false;
    }
    true
}

/// A requirement that the first message of `batch` meets, if its producer is named.
fn find_requirement(firm: String, batch: &VerifiedBatch) -> Option<Requirement> {
    let message = batch.messages().next()?;
    let producer = message.producer.parse().ok().filter(ProducerName::is_named)?;
    Some(Requirement { firm, producer, producer_sequence: message.producer_sequence })
}

pub(super) fn copy_batch(batch: &VerifiedBatch) -> Batch {
    Batch { header: batch.signed_header().clone(), body: batch.body().clone() }
}

/// Signs `messages` with variant number `variant` of each payload. Variant 0 is the original.
pub(super) fn sign_batch(
    fields: HeaderFields,
    messages: &[Message],
    variant: u8,
    context: &Context,
) -> Batch {
    let mut builder = BatchBuilder::default();
    let firm = context.committee.firm_name(fields.sender);
    for message in messages {
        let payload = alter_payload(message.payload, variant);
        builder.push(firm, &Message { payload: &payload, ..message.clone() });
    }
    builder.sign(fields, &context.committee, &context.key)
}

/// Changes the last decimal digit if there is one, so that an instruction in text still parses.
fn alter_payload(payload: &[u8], variant: u8) -> Vec<u8> {
    let mut payload = payload.to_vec();
    if let Some(digit) = payload.iter_mut().rfind(|byte| byte.is_ascii_digit()) {
        *digit = b'0' + (*digit - b'0' + variant) % 10;
    } else if let Some(byte) = payload.last_mut() {
        *byte ^= variant;
    } else if variant > 0 {
        payload.push(b'0' + variant);
    }
    payload
}
