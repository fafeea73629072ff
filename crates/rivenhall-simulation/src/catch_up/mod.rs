//! One replica that falls behind, among scripted peers, in simulated time.
//!
//! Only that node has state, so a run has the size and the load of the reference scenarios. A whole
//! simulated cluster cannot reach the limits on requests and bytes that decide a catch-up.

mod peers;
mod script;

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, Instant};

use rivenhall_protocol::{
    Answer, Counter, DiskUsage, DurableState, MaintenanceReport, NodeId, Outgoing, Output,
    PeerMessage, Query, RangeResponse, Replica, Settings,
};

use self::peers::ScriptedPeers;
use self::script::create_key;
use crate::cpu::Cpu;
use crate::network::{Frame, count_body_bytes};
use crate::random::MILLISECOND;

const OWN_NODE: NodeId = NodeId(0);
const INTERVAL: Duration = Duration::from_millis(30);
/// From the signature of a batch until the peers have delivered it.
const DELIVERY_ROUND_COUNT: u64 = 9;
const DISK_BYTES: u64 = 3 << 30;

#[derive(Clone)]
pub struct CatchUpRun {
    /// Node `i` is in region `i` modulo the number of regions. Node 0 is the one that falls behind.
    pub node_count: u16,
    /// Between regions.
    pub round_trip_ms: Vec<Vec<u64>>,
    /// Node `i` publishes this size divided by `i`, every 30 ms.
    pub max_payload_bytes: usize,
    pub range_bytes: usize,
    /// How long a peer takes to answer a request.
    pub service_time: Duration,
    pub core_count: f64,
    /// The node's inbound link, which its busy connections share equally.
    pub link_bytes_per_second: Option<usize>,
    /// The node does nothing during this time.
    pub fault_period: Range<Duration>,
    /// Whether it is stopped, and not only paused.
    pub is_restarted: bool,
    /// Whether it cannot reach the peers of its region after a restart.
    pub is_region_down: bool,
    /// These report that they are short of CPU.
    pub overloaded_peers: Vec<NodeId>,
    /// Peers hold only shards of older ranges.
    pub compaction_age: Option<Duration>,
    pub duration: Duration,
}

/// The node's work in one second of a run.
#[derive(Clone, Debug, Default)]
pub struct CatchUpSample {
    /// Of its slowest chain behind the peers' deliveries, at the end of the second.
    pub lag: Duration,
    /// The stored and undelivered batches at that time.
    pub pending_bytes: usize,
    pub received_body_bytes: usize,
    /// By peer.
    pub request_counts: BTreeMap<NodeId, usize>,
    /// These two are totals since the node started.
    pub signature_count: u64,
    pub following_count: u64,
    /// The real time that the replica took.
    pub replica_time: Duration,
}

fn get_round(time: Duration) -> u64 {
    (time.as_millis() / INTERVAL.as_millis()) as u64
}

impl CatchUpRun {
    fn get_region(&self, node: NodeId) -> usize {
        node.index() % self.round_trip_ms.len()
    }

    fn get_round_trip(&self, node: NodeId, other: NodeId) -> Duration {
        Duration::from_millis(self.round_trip_ms[self.get_region(node)][self.get_region(other)])
    }

    /// What all peers publish in a second.
    pub fn get_load_bytes(&self) -> f64 {
        let sizes = (1..usize::from(self.node_count)).map(|node| self.max_payload_bytes / node);
        sizes.sum::<usize>() as f64 / INTERVAL.as_secs_f64()
    }

    pub fn measure_seconds(&self) -> Vec<CatchUpSample> {
        let mut peers = ScriptedPeers::new(self);
        let state = DurableState::new(peers.script.committee.clone(), OWN_NODE);
        let replica = self.start_replica(state, false, &mut peers);
        let mut driver = Driver { peers, replica, cpu: Cpu::default(), sample: Default::default() };
        driver.cpu.core_count = Some(self.core_count);
        let mut samples = Vec::new();
        for now in (1..=self.duration.as_millis() as u64).map(Duration::from_millis) {
            driver.peers.advance(now);
            if self.is_restarted && now == self.fault_period.start {
                driver.peers.close_connections();
            } else if self.is_restarted && now == self.fault_period.end {
                let state = driver.replica.durable_state().clone();
                driver.replica = self.start_replica(state, self.is_region_down, &mut driver.peers);
            }
            if !self.fault_period.contains(&now) {
                driver.run_step(now);
            }
            if now.subsec_millis() == 0 {
                samples.push(driver.take_sample());
            }
        }
        samples
    }

    fn start_replica(
        &self,
        state: DurableState,
        is_region_down: bool,
        peers: &mut ScriptedPeers,
    ) -> Replica {
        let nodes = (0..self.node_count).map(NodeId);
        let settings = Settings {
            ack_interval: Some(INTERVAL),
            regions: nodes.clone().map(|node| self.get_region(node).to_string()).collect(),
            ..Settings::default()
        };
        let mut replica = Replica::new(state, create_key(OWN_NODE), settings, 0);
        for peer in nodes.skip(1).filter(|&peer| !is_region_down || self.get_region(peer) > 0) {
            peers.open_connection(peer);
            replica.handle_connected(peer);
            replica.handle_round_trip(peer, self.get_round_trip(OWN_NODE, peer));
        }
        replica
    }
}

struct Driver<'a> {
    peers: ScriptedPeers<'a>,
    replica: Replica,
    cpu: Cpu,
    sample: CatchUpSample,
}

impl Driver<'_> {
    /// Passes the frames that the CPU can start in this millisecond. Commits take no time.
    fn run_step(&mut self, now: Duration) {
        let mut has_input = false;
        while self.cpu.get_backlog(now) < MILLISECOND
            && let Some((peer, queue_delay, frame)) = self.peers.pop_frame()
        {
            let frame = PeerMessage::decode(frame.to_frame(), &self.peers.script.committee);
            self.charge_frame(now, &frame);
            let message = frame.expect("the script is valid");
            self.replica.handle_queue_delay(peer, queue_delay);
            self.time_replica(|replica| replica.handle_message(now, peer, message));
            has_input = true;
        }
        while std::mem::take(&mut has_input) || now >= self.replica.poll_timeout() {
            self.time_replica(|replica| replica.advance(now));
            while self.replica.poll_record().is_some() {}
            has_input = self.replica.is_backlogged();
            self.replica.handle_durable(self.replica.durable_state().last_index());
            while let Some(output) = self.replica.poll_output() {
                has_input |= matches!(output, Output::Query(_));
                self.handle_output(now, output);
            }
        }
    }

    fn time_replica(&mut self, work: impl FnOnce(&mut Replica)) {
        let start_time = Instant::now();
        work(&mut self.replica);
        self.sample.replica_time += start_time.elapsed();
    }

    fn charge_frame(&mut self, now: Duration, frame: &Frame) {
        self.cpu.charge_received_frame(now, frame);
        self.sample.received_body_bytes += count_body_bytes(frame);
    }

    fn handle_output(&mut self, now: Duration, output: Output) {
        match output {
            Output::Send(peer, Outgoing::Message(message)) => {
                let is_request =
                    matches!(message, PeerMessage::Fetch(_) | PeerMessage::RangeRequest(_));
                *self.sample.request_counts.entry(peer).or_default() += usize::from(is_request);
                self.peers.push_request(peer, message);
            }
            Output::Query(Query::Rebuild(rebuild)) => {
                let outcome = rebuild.run(&self.peers.script.committee);
                let range = outcome.range.clone().expect("the shards are right");
                self.charge_frame(
                    now,
                    &Ok(PeerMessage::RangeResponse(RangeResponse::Whole(range))),
                );
                self.replica.handle_answer(now, Answer::Rebuild(outcome));
            }
            Output::Maintain(_) => {
                let (capacity_bytes, free_bytes) = (DISK_BYTES, DISK_BYTES / 3);
                let disk = DiskUsage { capacity_bytes, free_bytes, ..Default::default() };
                let report = MaintenanceReport { disk, is_log_retired: true, ..Default::default() };
                self.replica.handle_maintenance(now, report);
            }
            _ => {}
        }
    }

    fn take_sample(&mut self) -> CatchUpSample {
        let (state, committee) = (self.replica.durable_state(), &self.peers.script.committee);
        let height = state.delivered_heights().skip(1).min().unwrap_or_default();
        let usages =
            committee.node_ids().map(|chain| self.replica.status_view().get_buffer_usage(chain));
        CatchUpSample {
            lag: INTERVAL * self.peers.get_delivered_height().saturating_sub(height.0) as u32,
            pending_bytes: usages.map(|usage| usage.pending_bytes).sum(),
            signature_count: committee.count_verified_signatures(),
            following_count: self.replica.status_view().counters().get(Counter::FellBehind),
            ..std::mem::take(&mut self.sample)
        }
    }
}
