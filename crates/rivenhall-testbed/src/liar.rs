//! A lying member as a real process: the production node, with a [`Liar`] on its peer connections.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    path::{Path, PathBuf},
    sync::{Arc, OnceLock, Weak},
    time::{Duration, Instant},
};

use anyhow::Result;
use clap::Subcommand;
use parking_lot::Mutex;
use rivenhall_api::{CommitteeFile, load_toml};
use rivenhall_node::{
    Node, NodeConfig, NodeError, PeerInterceptor, load_signing_key, run_until_stopped,
};
use rivenhall_protocol::{Encoded, InvalidInput, NodeId, PeerMessage, SharedCommittee};
use rivenhall_simulation::liar::{Behavior, Coalition, Liar};
use serde::Deserialize;
use tokio::sync::mpsc;

use crate::scenario::deserialize_duration;

/// Per peer. Like the node's own queue, a full one drops frames.
const FRAME_QUEUE_LENGTH: usize = 1024;
/// A broadcast reaches the interceptor once per peer, and is decoded only the first time.
const DECODED_FRAME_COUNT: usize = 16;
/// The resolution of delayed frames.
const TIMER_INTERVAL: Duration = Duration::from_millis(5);

/// Run one lying member
#[derive(Subcommand)]
pub enum LiarCommand {
    /// Run a node that lies as `liar.toml` in the directory of --config says
    Run {
        /// The node's private settings, such as DIR/node-3/node.toml
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// Also stop at the end of standard input
        #[arg(long)]
        stop_on_stdin_close: bool,
    },
}

impl LiarCommand {
    pub async fn run(self) -> Result<()> {
        let Self::Run { config, stop_on_stdin_close } = self;
        tracing_subscriber::fmt().with_writer(std::io::stderr).with_ansi(false).init();
        Ok(run_until_stopped(start_liar(&config), &config, stop_on_stdin_close).await?)
    }
}

/// The content of `liar.toml`. Colluding liars have equal `seed` and `liars`.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct LiarConfig {
    /// Chooses the victims and each random decision. Colluding nodes need equal values.
    #[serde(default)]
    seed: u64,
    /// The IDs of all colluding nodes.
    #[serde(default)]
    liars: BTreeSet<NodeId>,
    behaviors: BTreeMap<Behavior, StartTime>,
}

/// The time since the start of the process.
#[derive(Debug, Deserialize)]
struct StartTime(#[serde(deserialize_with = "deserialize_duration")] Duration);

/// Starts the node that `config_path` describes, with the `liar.toml` in the same directory.
pub async fn start_liar(config_path: &Path) -> Result<Node, NodeError> {
    let config = NodeConfig::load(config_path)?;
    let LiarConfig { seed, liars: mut members, behaviors } =
        load_toml(config_path.with_file_name("liar.toml"))?;
    let (_, committee) = CommitteeFile::load_with_committee(&config.committee)?;
    if let Some(node) = members.last().filter(|&&node| !committee.contains(node)) {
        let rule = format!("the committee has only nodes 0 to {}", committee.size() - 1);
        return Err(InvalidInput::new("liars entry", node, rule).into());
    }
    members.insert(config.node_id);
    let behaviors = behaviors.into_iter().map(|(behavior, start)| (behavior, start.0)).collect();
    let coalition = Coalition { members, behaviors, seed };
    let key = load_signing_key(&config.signing_key)?;
    let committee = SharedCommittee::new(committee.into());
    let interceptor = Arc::new(LyingInterceptor {
        clock_origin: Instant::now(),
        liar: Mutex::new(Liar::new(committee.clone(), config.node_id, key, coalition)),
        connections: Mutex::default(),
        decoded_frames: Mutex::default(),
        committee,
        node_committee: OnceLock::new(),
    });
    tokio::spawn(run_timer(Arc::downgrade(&interceptor)));
    Node::start_with_interceptor(config, Some(interceptor)).await
}

struct LyingInterceptor {
    clock_origin: Instant,
    liar: Mutex<Liar>,
    connections: Mutex<BTreeMap<NodeId, mpsc::Sender<Encoded>>>,
    decoded_frames: Mutex<VecDeque<(Encoded, PeerMessage)>>,
    /// Shared with `liar`.
    committee: SharedCommittee,
    node_committee: OnceLock<SharedCommittee>,
}

impl LyingInterceptor {
    fn update_committee(&self) {
        self.node_committee.get().into_iter().for_each(|latest| self.committee.advance_to(latest));
    }

    fn decode_frame(&self, frame: &Encoded) -> Option<PeerMessage> {
        let mut decoded = self.decoded_frames.lock();
        if let Some((_, message)) = decoded.iter().find(|it| it.0.metadata == frame.metadata) {
            return Some(message.clone());
        }
        self.update_committee();
        let message = PeerMessage::decode(frame.to_frame(), &self.committee).ok()?;
        decoded.push_front((frame.clone(), message.clone()));
        decoded.truncate(DECODED_FRAME_COUNT);
        Some(message)
    }

    /// Calls `step` with the current time, and sends the resulting frames.
    fn run_step<T>(&self, step: impl FnOnce(&mut Liar, Duration) -> T) -> T {
        self.update_committee();
        let mut liar = self.liar.lock();
        let result = step(&mut liar, self.clock_origin.elapsed());
        while let Some((peer, frame)) = liar.poll_frame() {
            if let Some(connection) = self.connections.lock().get(&peer) {
                let _ = connection.try_send(frame);
            }
        }
        result
    }
}

impl PeerInterceptor for LyingInterceptor {
    fn handle_start(&self, committee: &SharedCommittee) {
        self.node_committee.get_or_init(|| committee.clone());
    }

    fn open_connection(&self, peer: NodeId) -> mpsc::Receiver<Encoded> {
        let (sender, frames) = mpsc::channel(FRAME_QUEUE_LENGTH);
        self.connections.lock().insert(peer, sender);
        frames
    }

    fn filter_incoming(&self, peer: NodeId, message: PeerMessage) -> Option<PeerMessage> {
        self.run_step(|liar, now| liar.filter_incoming(now, peer, message))
    }

    fn handle_outgoing(&self, peer: NodeId, frame: &Encoded) {
        if let Some(message) = self.decode_frame(frame) {
            self.run_step(|liar, now| liar.handle_outgoing(now, peer, message));
        }
    }
}

/// Ends once the node has stopped.
async fn run_timer(interceptor: Weak<LyingInterceptor>) {
    while let Some(interceptor) = interceptor.upgrade() {
        interceptor.run_step(Liar::advance);
        tokio::time::sleep(TIMER_INTERVAL).await;
    }
}
