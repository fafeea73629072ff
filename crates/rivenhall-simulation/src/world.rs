//! The state of one run, its clock and its event queue.
//!
//! An event is a closure, so a fault, client or background task needs no central list of events.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rand::SeedableRng;
use rivenhall_protocol::{Committee, NodeId, ProducerName, SharedCommittee};

use crate::archive::{Archive, create_archives};
use crate::backlog::build_backlog;
use crate::checks::{self, History};
use crate::clients::{self, Producer, Subscriber, Takeover};
use crate::config::Config;
use crate::coverage::Coverage;
use crate::faults::{self, ApprovalRecords, FaultMix};
use crate::machine::{self, Machine};
use crate::network::Network;
use crate::random::Random;

/// Prints a line with the simulated time under `--trace`. The arguments must draw no randomness.
macro_rules! trace {
    ($world:expr, $($argument:tt)*) => {
        if $world.is_tracing {
            println!("{:11.6} {}", $world.now.as_secs_f64(), format_args!($($argument)*));
        }
    };
}
pub(crate) use trace;

#[derive(Clone, Copy, Debug, Default)]
pub struct SeedOptions {
    /// `None` lets the seed choose the committee size.
    pub node_count: Option<usize>,
    pub is_tracing: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SeedReport {
    /// Covers the time of every event and the encoding of every committed record.
    pub hash: blake3::Hash,
    pub coverage: Coverage,
}

pub(crate) fn has_member_changes(seed: u64) -> bool {
    seed % 4 == 3
}

/// Runs one simulation. Panics if it violates a promise or a rule.
pub fn run_seed(seed: u64, options: SeedOptions) -> SeedReport {
    let mut random = Random::seed_from_u64(seed);
    let mut config = Config::draw(&mut random, options.node_count);
    if has_member_changes(seed) {
        config.draw_joiners(&mut random);
    }
    let world = &mut World::new(config, random, options.is_tracing);
    trace!(world, "{:#?}", world.config);
    (0..world.machines.len()).for_each(|index| machine::start_process(world, index));
    clients::start_retention_clients(world);
    if world.config.has_backlog {
        build_backlog(world);
    }
    world.faults_end_at = world.now + world.config.fault_duration;
    clients::start_clients(world);
    faults::start_faults(world);
    world.schedule(world.config.fault_duration, checks::start_progress_check);
    while !world.is_finished {
        world.run_next_event();
    }
    (0..world.machines.len()).for_each(|index| machine::stop_process(world, index));
    faults::liars::count_lies(world);
    SeedReport { hash: world.hasher.finalize(), coverage: world.coverage.clone() }
}

type Event = Box<dyn FnOnce(&mut World)>;

pub(crate) struct World {
    pub(crate) config: Config,
    /// The latest one that any replica has.
    pub(crate) committee: SharedCommittee,
    pub(crate) genesis: Arc<Committee>,
    pub(crate) approvals: ApprovalRecords,
    pub(crate) random: Random,
    pub(crate) now: Duration,
    pub(crate) faults_end_at: Duration,
    /// One per node, in the committee's order, and then the twins.
    pub(crate) machines: Vec<Machine>,
    pub(crate) archives: Vec<Archive>,
    pub(crate) network: Network,
    pub(crate) fault_mix: FaultMix,
    pub(crate) producers: Vec<Producer>,
    /// One per learner, which starts at its promotion.
    pub(crate) waiting_producers: Vec<(NodeId, ProducerName)>,
    pub(crate) takeovers: Vec<Takeover>,
    pub(crate) subscribers: Vec<Subscriber>,
    pub(crate) history: History,
    pub(crate) coverage: Coverage,
    pub(crate) hasher: blake3::Hasher,
    pub(crate) is_tracing: bool,
    pub(crate) is_finished: bool,
    /// By time, and then in the order of scheduling.
    events: BTreeMap<(Duration, u64), Event>,
    scheduled_count: u64,
}

impl World {
    pub(crate) fn new(config: Config, mut random: Random, is_tracing: bool) -> Self {
        let genesis = Arc::new(config.create_committee());
        let committee = SharedCommittee::new(genesis.clone());
        let create_machine =
            |node| Machine::new(&genesis, node, config.is_faulty(node), &mut random);
        Self {
            machines: (0..config.node_count as u16).map(NodeId).map(create_machine).collect(),
            archives: create_archives(&config),
            network: Network::new(&config, &mut random),
            fault_mix: FaultMix::default(),
            producers: Vec::new(),
            waiting_producers: Vec::new(),
            takeovers: Vec::new(),
            subscribers: Vec::new(),
            history: History::new(committee.clone(), config.node_count),
            coverage: Coverage::default(),
            hasher: blake3::Hasher::new(),
            is_tracing,
            is_finished: false,
            events: BTreeMap::new(),
            scheduled_count: 0,
            now: Duration::ZERO,
            faults_end_at: config.fault_duration,
            config,
            committee,
            genesis,
            approvals: ApprovalRecords::default(),
            random,
        }
    }

    /// Whether the fault phase is over. Faulty nodes remain faulty.
    pub(crate) fn is_healed(&self) -> bool {
        self.now >= self.faults_end_at
    }

    pub(crate) fn schedule(&mut self, delay: Duration, event: impl FnOnce(&mut World) + 'static) {
        self.scheduled_count += 1;
        self.events.insert((self.now + delay, self.scheduled_count), Box::new(event));
    }

    pub(crate) fn run_for(&mut self, duration: Duration) {
        let deadline = self.now + duration;
        while self.events.first_key_value().is_some_and(|(&(time, _), _)| time <= deadline) {
            self.run_next_event();
        }
        self.now = deadline;
    }

    fn run_next_event(&mut self) {
        let ((time, _), event) = self.events.pop_first().expect("the progress check is scheduled");
        self.now = time;
        self.hasher.update(&(time.as_nanos() as u64).to_le_bytes());
        event(self);
    }
}
