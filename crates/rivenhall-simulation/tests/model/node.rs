//! One state of an honest node: the production replica, its disk, and what it has sent.

use std::collections::{BTreeSet, HashMap};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use rivenhall_protocol::*;

use crate::liar::{CHAIN, COMMITTEE, SIBLING, create_key, sign_acks};

/// Ends a search that does not converge, before it exhausts the memory.
const MAX_NODE_STATES: usize = 100_000;
/// They affect only outputs that the model drops.
const IGNORED_COMPONENTS: [&str; 3] = ["Peers", "Disseminator", "FreshnessTracker"];
const REPLY_TIME: Duration = Duration::from_secs(1);

#[derive(Clone, Debug)]
pub(crate) enum Input {
    Messages(Vec<PeerMessage>),
    /// Like `Messages`, after which a recovering node compares its tips with its peers' (S4).
    Replies(Vec<PeerMessage>),
    Sync,
    /// This many unsynced records survive.
    PowerLoss(usize),
    DiskLoss,
}

#[derive(Clone)]
pub(crate) struct Node {
    pub(crate) replica: Replica,
    disk: DurableState,
    pub(crate) unsynced: Vec<Record>,
    /// Every ack that is durable or has left the node, from any disk, oldest first.
    pub(crate) acks: Vec<Arc<VerifiedAck>>,
    pub(crate) announcement: Option<SignedAnnouncement>,
    /// Every durable delivery, from any disk.
    pub(crate) delivered: BTreeSet<Tip>,
    /// B9: whether it has durably confirmed a message, on any disk.
    pub(crate) has_confirmed: bool,
    stored: Vec<(LogIndex, Tip)>,
    now: Duration,
    disk_mode: DiskMode,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum DiskMode {
    /// For a node that never crashes, a later sync equals a later arrival of its messages.
    SyncsAtOnce,
    SyncsOnInput,
    /// A deliberate bug: records are reported as durable before their sync.
    ReportsSyncEarly,
}

impl Node {
    pub(crate) fn new(id: NodeId, disk_mode: DiskMode) -> Self {
        let disk = DurableState::new(COMMITTEE.clone(), id);
        let node = Self {
            replica: start_replica(&disk),
            disk,
            unsynced: Vec::new(),
            acks: Vec::new(),
            announcement: None,
            delivered: BTreeSet::new(),
            has_confirmed: false,
            stored: Vec::new(),
            now: Duration::ZERO,
            disk_mode,
        };
        node.apply_input(&Input::Sync)
    }

    pub(crate) fn is_awaiting_replies(&self) -> bool {
        self.disk.is_recovering() && self.now < REPLY_TIME
    }

    /// Whether its present disk has a delivery.
    pub(crate) fn is_holder(&self) -> bool {
        self.disk.get_position()[CHAIN] > Height(0)
    }

    fn apply_input(mut self, input: &Input) -> Self {
        match input {
            Input::Messages(messages) => self.receive_messages(messages),
            Input::Replies(messages) => {
                self.now = REPLY_TIME;
                self.receive_messages(messages);
            }
            Input::Sync => {}
            &Input::PowerLoss(kept_count) => {
                self.unsynced.truncate(kept_count);
                self.sync_records();
                self.replica = start_replica(&self.disk);
            }
            Input::DiskLoss => {
                self.disk = DurableState::new(COMMITTEE.clone(), self.disk.node());
                (self.unsynced, self.stored) = (vec![Record::DiskLoss], Vec::new());
                self.sync_records();
                self.replica = start_replica(&self.disk);
                self.confirm_first_round();
            }
        }
        self.replica.advance(self.now);
        self.unsynced.extend(std::iter::from_fn(|| Some(self.replica.poll_record()?.1)));
        if self.disk_mode == DiskMode::SyncsAtOnce || matches!(input, Input::Sync) {
            self.sync_records();
        }
        self.replica.handle_durable(match self.disk_mode {
            DiskMode::ReportsSyncEarly => self.replica.durable_state().last_index(),
            _ => self.disk.last_index(),
        });
        self.collect_outputs();
        self
    }

    /// S3: no safety rule reads the acks of a round that is never opened, so they are made up.
    fn confirm_first_round(&mut self) {
        self.replica.advance(self.now);
        self.now = REPLY_TIME / 10;
        let node = self.disk.node();
        let incarnations = vec![(node, self.replica.durable_state().get_incarnation(node))];
        for ack in sign_acks(1, Tip::default(), incarnations) {
            let frame = encode_ack(&ack).to_frame();
            self.receive_messages(&[PeerMessage::decode(frame, &COMMITTEE).unwrap()]);
        }
    }

    fn receive_messages(&mut self, messages: &[PeerMessage]) {
        for message in messages {
            // S3: time does not pass, so each writer's announcement needs another peer's rate limit.
            let peer = match message {
                PeerMessage::Recovery(RecoveryMessage::Announcement(it))
                    if it.incarnation.get_writer() == Some(SIBLING) =>
                {
                    NodeId(u16::from(self.disk.node() == NodeId(0)))
                }
                _ => CHAIN,
            };
            self.replica.handle_message(self.now, peer, message.clone());
        }
    }

    fn sync_records(&mut self) {
        for record in std::mem::take(&mut self.unsynced) {
            self.disk.apply(&record);
            match record {
                Record::Batch(batch) => {
                    self.stored.push((self.disk.last_index(), batch.header().tip()));
                }
                Record::Ack(ack) if ack.signer() == self.disk.node() => self.publish_ack(ack),
                Record::Confirmation(ids) => self.has_confirmed |= !ids.is_empty(),
                Record::Delivery(delivery) => {
                    let batch = self.stored.iter().find(|(index, _)| *index == delivery.batch);
                    self.delivered.insert(batch.unwrap().1);
                }
                _ => {}
            }
        }
    }

    fn publish_ack(&mut self, ack: Arc<VerifiedAck>) {
        if self.acks.iter().all(|known| known.statement != ack.statement) {
            self.acks.push(ack);
        }
    }

    /// Requests are dropped, because the liar can send their responses unasked.
    fn collect_outputs(&mut self) {
        while let Some(output) = self.replica.poll_output() {
            let (Output::Broadcast(outgoing) | Output::Send(_, outgoing)) = output else {
                continue;
            };
            match outgoing {
                Outgoing::Message(PeerMessage::Ack(ack)) => self.publish_ack(ack),
                Outgoing::Message(PeerMessage::Recovery(RecoveryMessage::Announcement(it))) => {
                    self.announcement = Some(it);
                }
                _ => {}
            }
        }
    }

    /// Covers the replica's whole state except [`IGNORED_COMPONENTS`] and its statistics.
    fn compute_digest(&self) -> blake3::Hash {
        let Self { replica, disk, unsynced, delivered, has_confirmed, now, .. } = self;
        let acks = Vec::from_iter(self.acks.iter().map(|ack| ack.statement.digest()));
        let text = format!("{:?}", (replica, unsynced, acks, delivered, has_confirmed, now));
        let mut text = text.replace(&format!("{:?}", replica.status_view().counters()), "");
        IGNORED_COMPONENTS.iter().for_each(|name| remove_struct(&mut text, name));
        blake3::Hasher::new().update(text.as_bytes()).update(&disk.encode()).finalize()
    }
}

/// Removes the first struct called `name` from the `Debug` output `text`.
fn remove_struct(text: &mut String, name: &str) {
    let start = text.find(&format!(" {name} {{")).unwrap_or_else(|| panic!("no field is a {name}"));
    let mut depth = 0;
    let length = text[start..].find(|character| {
        depth += i32::from(character == '{') - i32::from(character == '}');
        character == '}' && depth == 0
    });
    text.drain(start..=start + length.unwrap());
}

/// No peer reveals anything in the start-up check (S2), which is the worst case.
fn start_replica(disk: &DurableState) -> Replica {
    let settings = Settings { ack_interval: Some(Duration::ZERO), ..Settings::default() };
    let mut replica = Replica::new(disk.clone(), create_key(disk.node()), settings, 0);
    for peer in COMMITTEE.node_ids().filter(|&peer| peer != disk.node()) {
        let response = RecoveryMessage::Response { nonce: 0, statements: Arc::default() };
        replica.handle_message(Duration::ZERO, peer, PeerMessage::Recovery(response));
    }
    replica
}

/// An index into [`NodeTable`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct NodeState(usize);

/// Numbers the states of single nodes, and runs each of their transitions once. Global states are
/// far more numerous.
#[derive(Default)]
pub(crate) struct NodeTable(Mutex<Entries>);

#[derive(Default)]
struct Entries {
    nodes: Vec<Arc<Node>>,
    states: HashMap<blake3::Hash, NodeState>,
    transitions: HashMap<(NodeState, blake3::Hash), NodeState>,
}

impl NodeTable {
    pub(crate) fn insert_node(&self, node: Node) -> NodeState {
        let digest = node.compute_digest();
        let Entries { nodes, states, .. } = &mut *self.0.lock().unwrap();
        *states.entry(digest).or_insert_with(|| {
            assert!(nodes.len() < MAX_NODE_STATES, "equal replicas may have different Debug texts");
            nodes.push(Arc::new(node));
            NodeState(nodes.len() - 1)
        })
    }

    pub(crate) fn get_node(&self, state: NodeState) -> Arc<Node> {
        self.0.lock().unwrap().nodes[state.0].clone()
    }

    pub(crate) fn apply_input(&self, state: NodeState, input: &HashedInput) -> NodeState {
        if let Some(&next) = self.0.lock().unwrap().transitions.get(&(state, input.digest)) {
            return next;
        }
        let next = self.insert_node(Node::clone(&self.get_node(state)).apply_input(&input.input));
        self.0.lock().unwrap().transitions.insert((state, input.digest), next);
        next
    }
}

#[derive(Clone)]
pub(crate) struct HashedInput {
    input: Arc<Input>,
    digest: blake3::Hash,
}

impl From<Input> for HashedInput {
    fn from(input: Input) -> Self {
        Self { digest: blake3::hash(format!("{input:?}").as_bytes()), input: Arc::new(input) }
    }
}

impl PartialEq for HashedInput {
    fn eq(&self, other: &Self) -> bool {
        self.digest == other.digest
    }
}

impl Eq for HashedInput {}

impl std::hash::Hash for HashedInput {
    fn hash<H: std::hash::Hasher>(&self, hasher: &mut H) {
        self.digest.hash(hasher);
    }
}

impl std::fmt::Debug for HashedInput {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.input.fmt(formatter)
    }
}
