//! The clients of one machine: its share of the publishers and subscribers, reduced to a
//! serializable record. They use only client profiles and know nothing of processes or faults.

mod backlog_limit;
mod filtered;
mod generator;
mod liar_load;
mod publisher;
mod schedule;
mod subscriber;
#[cfg(test)]
mod tests;
mod thread;
mod workload;

use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use rivenhall_client::Client;
use rivenhall_node::{NodeConfig, provision::ClusterLayout};
use rivenhall_protocol::NodeId;
use serde::{Deserialize, Serialize};
use tokio::{runtime::Handle, task::JoinSet, time::sleep};

use self::{
    backlog_limit::BacklogLimit,
    filtered::FilteredSubscription,
    publisher::{Publisher, PublisherState},
    subscriber::{Subscriber, SubscriberState},
    thread::ClientThreads,
};
pub(crate) use self::{
    publisher::PublishCounters,
    workload::{Workload, list_consumers},
};
use crate::{
    checker::{LatencyHistogram, PublisherSummary},
    clock::Clock,
    deployment::apply_node_settings,
};

/// The resolution of a run's duration: 0.1% of a 10 s run.
const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// Each further thread adds wake-ups.
const CORES_PER_PUBLISHER_THREAD: usize = 4;
/// Publishers with few messages each take a request per message, which saturates a thread early.
const MAX_PUBLISHERS_PER_THREAD: usize = 400;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ClientRecord {
    /// How often the clients have started. Publishers use new producers each time, because they
    /// cannot repeat the messages that were in flight.
    start_count: usize,
    pub publishers: Vec<PublisherSummary>,
    pub subscribers: BTreeMap<usize, SubscriberState>,
    /// Without the flooding firm, which has `flood_counters`.
    pub counters: PublishCounters,
    pub flood_counters: PublishCounters,
    pub filtered_latencies: LatencyHistogram,
}

/// What a machine's clients still lacked when `drain_timeout` expired.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Backlog {
    /// The publishers that lack receipts, or whose last message a subscriber lacks.
    pub publishers: BTreeSet<u32>,
    pub subscribers: Vec<usize>,
}

pub(crate) struct Clients {
    workload: Arc<Workload>,
    /// The publishers of this machine's earlier processes.
    earlier_record: ClientRecord,
    /// By publisher.
    publisher_states: BTreeMap<u32, Arc<Mutex<PublisherState>>>,
    subscriber_states: BTreeMap<usize, Arc<Mutex<SubscriberState>>>,
    filtered_latencies: Arc<Mutex<LatencyHistogram>>,
    /// Each of these four moves to a task when the load starts.
    publishers: Vec<(Handle, Publisher)>,
    subscribers: Vec<(Handle, Subscriber)>,
    filtered_subscriptions: Vec<(Handle, FilteredSubscription)>,
    liar_clients: Vec<Client>,
    threads: ClientThreads,
}

impl Clients {
    /// Connects the clients whose home node is in `home_nodes`.
    /// Subscribers continue from their cursors in `record`.
    pub(crate) async fn connect(
        workload: &Arc<Workload>,
        layout: &ClusterLayout,
        home_nodes: &[usize],
        record: ClientRecord,
    ) -> Result<Self> {
        let mut clients = Self {
            workload: workload.clone(),
            filtered_latencies: Arc::new(Mutex::new(record.filtered_latencies.clone())),
            earlier_record: record,
            publisher_states: BTreeMap::new(),
            subscriber_states: BTreeMap::new(),
            publishers: Vec::new(),
            subscribers: Vec::new(),
            filtered_subscriptions: Vec::new(),
            liar_clients: Vec::new(),
            threads: ClientThreads::default(),
        };
        clients.connect_subscribers(layout, home_nodes).await?;
        clients.connect_publishers(layout, home_nodes).await?;
        clients.connect_filtered_subscriptions(layout).await?;
        for &node in home_nodes.iter().filter(|&&node| !workload.scenario.is_honest(node)) {
            let profile_path = layout.node_profile_path(NodeId(node as u16));
            clients.liar_clients.push(connect_client(profile_path).await?);
        }
        Ok(clients)
    }

    /// Starts one task per client. A task fails only with an error that no retry can cure.
    pub(crate) fn spawn_tasks(&mut self, tasks: &mut JoinSet<Result<()>>, clock: Clock) {
        for (runtime, subscriber) in self.subscribers.drain(..) {
            tasks.spawn_on(subscriber.read_stream(clock), &runtime);
        }
        for state in self.subscriber_states.values() {
            tasks.spawn(subscriber::sample_progress(state.clone(), clock));
        }
        for (runtime, subscription) in self.filtered_subscriptions.drain(..) {
            tasks.spawn_on(subscription.read_during_period(clock), &runtime);
        }
        let backlog_limit = Arc::new(self.create_backlog_limit());
        for (runtime, mut publisher) in self.publishers.drain(..) {
            if self.earlier_record.start_count > 1 {
                publisher.schedule.skip_until(clock.now());
            }
            tasks.spawn_on(publisher.publish_schedule(clock, backlog_limit.clone()), &runtime);
        }
        for client in self.liar_clients.drain(..) {
            tasks.spawn(liar_load::publish_unrecorded(client, self.workload.clone(), clock));
        }
    }

    /// Returns once every publisher here has all its receipts, and every subscriber here has the
    /// last message of every publisher of the run, or else when `drain_timeout` expires or at `end_time`.
    pub(crate) async fn wait_until_drained(
        &self,
        clock: Clock,
        end_time: Duration,
    ) -> Result<(), Backlog> {
        let scenario = &self.workload.scenario;
        let checked_publishers = self.workload.list_checked_publishers();
        clock.wait_until(scenario.load.get_duration().min(end_time)).await;
        loop {
            sleep(DRAIN_POLL_INTERVAL).await;
            let (mut backlog, mut drain_start) =
                (Backlog::default(), scenario.get_schedule_duration());
            for (&index, state) in &self.subscriber_states {
                let finished_publishers = &state.lock().finished_publishers;
                if finished_publishers.len() < checked_publishers.len() {
                    backlog.publishers.extend(checked_publishers.difference(finished_publishers));
                    backlog.subscribers.push(index);
                }
            }
            for (index, state) in &self.publisher_states {
                let state = state.lock();
                drain_start = drain_start.max(state.last_offer_time);
                backlog
                    .publishers
                    .extend(checked_publishers.get(index).filter(|_| !state.is_finished));
            }
            if backlog.publishers.is_empty() {
                return Ok(());
            }
            if clock.now() >= end_time.min(drain_start + scenario.drain_timeout) {
                return Err(backlog);
            }
        }
    }

    /// `is_final` says that the tasks have stopped.
    pub(crate) fn create_record(&self, is_final: bool) -> ClientRecord {
        let mut record = self.earlier_record.clone();
        for (&index, state) in &self.publisher_states {
            let state = state.lock();
            let mut summary = state.recorder.create_summary();
            summary.is_incomplete = !is_final;
            record.publishers.push(summary);
            let is_flooding = self.workload.checker_plan.is_of_flooding_firm(index);
            let counters =
                if is_flooding { &mut record.flood_counters } else { &mut record.counters };
            counters.merge(&state.get_counters());
        }
        let states = self.subscriber_states.iter();
        record.subscribers = states.map(|(&index, state)| (index, state.lock().clone())).collect();
        record.filtered_latencies = self.filtered_latencies.lock().clone();
        record
    }

    /// The load does not wait for the subscribers of a node that has a fault.
    fn create_backlog_limit(&self) -> BacklogLimit {
        let Workload { scenario, subscribers, .. } = &*self.workload;
        let has_fault =
            |node| scenario.faults.iter().any(|it| it.action.get_nodes().contains(node));
        let states = (subscribers.iter().filter(|spec| !spec.nodes.iter().any(has_fault)))
            .filter_map(|spec| self.subscriber_states.get(&spec.index).cloned());
        BacklogLimit::new(scenario.max_backlog.map_or(u64::MAX, u64::from), states.collect())
    }

    async fn connect_publishers(
        &mut self,
        layout: &ClusterLayout,
        home_nodes: &[usize],
    ) -> Result<()> {
        let Workload { scenario, checker_plan, publishers, .. } = &*self.workload;
        let first_producer = (self.earlier_record.start_count * publishers.len()) as u32;
        self.earlier_record.start_count += 1;
        let specs = (0..).zip(publishers).filter(|(_, spec)| home_nodes.contains(&spec.home_node));
        // The publishers with the same key share a client.
        let get_client_key = |index: u32, home_node: usize| {
            ((!scenario.load.shared_client).then_some(index), home_node)
        };
        let profile_paths = BTreeMap::from_iter(specs.clone().map(|(index, spec)| {
            let path = if scenario.is_honest(spec.home_node) {
                layout.firm_profile_path(&spec.firm)
            } else {
                layout.node_profile_path(NodeId(spec.home_node as u16))
            };
            (get_client_key(index, spec.home_node), path)
        }));
        let thread_count = (std::thread::available_parallelism()?.get()
            / CORES_PER_PUBLISHER_THREAD)
            .max(profile_paths.len().div_ceil(MAX_PUBLISHERS_PER_THREAD));
        let (keys, profile_paths): (Vec<_>, _) = profile_paths.into_iter().unzip();
        let clients = self.threads.connect_clients("publishers", thread_count, profile_paths);
        let clients = BTreeMap::from_iter(keys.into_iter().zip(clients.await?));
        for (index, spec) in specs {
            let (runtime, client) = clients[&get_client_key(index, spec.home_node)].clone();
            let _context = runtime.enter();
            // A liar has no subscriber, so its publishers have nothing to react to.
            let subscriber =
                self.subscriber_states.get(&spec.home_node).cloned().unwrap_or_else(|| {
                    Arc::new(Mutex::new(SubscriberState::new(checker_plan, spec.home_node)))
                });
            let publisher =
                Publisher::new(&self.workload, first_producer + index, client, subscriber)?;
            self.publisher_states.insert(index, publisher.state.clone());
            self.publishers.push((runtime.clone(), publisher));
        }
        Ok(())
    }

    async fn connect_filtered_subscriptions(&mut self, layout: &ClusterLayout) -> Result<()> {
        let load = &self.workload.scenario.load;
        let Some(extra) = &load.extra_clients else { return Ok(()) };
        let Some(subscriber) = self.subscriber_states.get(&extra.node) else { return Ok(()) };
        let profile_path = layout.node_profile_path(NodeId(extra.node as u16));
        let profile_paths = vec![profile_path; extra.subscription_count as usize];
        let clients = self.threads.connect_clients("filters", 1, profile_paths).await?;
        for ((runtime, client), account) in clients.into_iter().zip((1..=load.account_count).rev())
        {
            let subscription = FilteredSubscription {
                client,
                account,
                period: load.get_period(&extra.phases),
                subscriber: subscriber.clone(),
                latencies: self.filtered_latencies.clone(),
            };
            self.filtered_subscriptions.push((runtime, subscription));
        }
        Ok(())
    }

    async fn connect_subscribers(
        &mut self,
        layout: &ClusterLayout,
        home_nodes: &[usize],
    ) -> Result<()> {
        let Workload { scenario, checker_plan, subscribers, .. } = &*self.workload;
        for spec in subscribers.iter().filter(|spec| home_nodes.contains(&spec.nodes[0])) {
            let (index, node) = (spec.index, spec.nodes[0]);
            let profile_path = if spec.profile_nodes.len() > 1 {
                layout.firm_profile_path(&checker_plan.node_firms[node])
            } else {
                layout.node_profile_path(NodeId(node as u16))
            };
            let state = self.earlier_record.subscribers.remove(&index);
            let state = state.unwrap_or_else(|| SubscriberState::new(checker_plan, index));
            let state = Arc::new(Mutex::new(state));
            self.subscriber_states.insert(index, state.clone());
            let clients = self.threads.connect_clients("subscriber", 1, vec![profile_path]);
            let (runtime, client) = clients.await?.remove(0);
            let config = NodeConfig::load(layout.node_config_path(NodeId(node as u16)))?;
            let mut consumers = apply_node_settings(scenario, &config)?.consumers;
            // Only the node's own subscriber commits for the consumers of `node_settings`.
            consumers.retain(|_| index == node);
            consumers.insert(spec.format_consumer_name());
            let subscriber = Subscriber { spec: spec.clone(), client, consumers, state };
            self.subscribers.push((runtime, subscriber));
        }
        Ok(())
    }
}

pub(crate) async fn connect_client(profile_path: PathBuf) -> Result<Client> {
    let result = Client::connect(&profile_path).await;
    result.with_context(|| format!("cannot connect with profile {}", profile_path.display()))
}
