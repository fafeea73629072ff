//! The clients of one machine: its share of the publishers and subscribers, reduced to a
//! serializable record. They use only client profiles and know nothing of processes or faults.

mod generator;
mod liar_load;
mod publisher;
mod schedule;
mod subscriber;
#[cfg(test)]
mod tests;
mod workload;

use std::{collections::BTreeMap, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use rivenhall_client::Client;
use rivenhall_node::{NodeConfig, provision::ClusterLayout};
use rivenhall_protocol::NodeId;
use serde::{Deserialize, Serialize};
use tokio::{task::JoinSet, time::sleep};

pub(crate) use self::{
    publisher::PublishCounters,
    workload::{Workload, list_consumers},
};
use self::{
    publisher::{Publisher, PublisherState},
    subscriber::{Subscriber, SubscriberState},
};
use crate::{checker::PublisherSummary, clock::Clock, deployment::apply_node_settings};

/// The resolution of a run's duration: 0.1% of a 10 s run.
const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ClientRecord {
    /// How often the clients have started. Publishers use new producers each time, because they
    /// cannot repeat the messages that were in flight.
    start_count: usize,
    pub publishers: Vec<PublisherSummary>,
    pub subscribers: BTreeMap<usize, SubscriberState>,
    pub counters: PublishCounters,
}

pub(crate) struct Clients {
    workload: Arc<Workload>,
    /// The publishers of this machine's earlier processes.
    earlier_record: ClientRecord,
    publisher_states: Vec<Arc<Mutex<PublisherState>>>,
    subscriber_states: BTreeMap<usize, Arc<Mutex<SubscriberState>>>,
    /// Each of these three moves to a task when the load starts.
    publishers: Vec<Publisher>,
    subscribers: Vec<Subscriber>,
    liar_clients: Vec<Client>,
}

impl Clients {
    /// Connects the clients whose home node is in `home_nodes`, each with its own connection.
    /// Subscribers continue from their cursors in `record`.
    pub(crate) async fn connect(
        workload: &Arc<Workload>,
        layout: &ClusterLayout,
        home_nodes: &[usize],
        record: ClientRecord,
    ) -> Result<Self> {
        let mut clients = Self {
            workload: workload.clone(),
            earlier_record: record,
            publisher_states: Vec::new(),
            subscriber_states: BTreeMap::new(),
            publishers: Vec::new(),
            subscribers: Vec::new(),
            liar_clients: Vec::new(),
        };
        clients.connect_subscribers(layout, home_nodes).await?;
        let first_producer = clients.earlier_record.start_count * workload.publishers.len();
        clients.earlier_record.start_count += 1;
        let specs = workload.publishers.iter().zip(first_producer as u32..);
        for (spec, producer) in specs.filter(|(spec, _)| home_nodes.contains(&spec.home_node)) {
            let client = connect_client(layout.firm_profile_path(&spec.firm)).await?;
            let subscriber = clients.subscriber_states[&spec.home_node].clone();
            let publisher = Publisher::new(workload, producer, client, subscriber)?;
            clients.publisher_states.push(publisher.state.clone());
            clients.publishers.push(publisher);
        }
        for &node in home_nodes.iter().filter(|&&node| !workload.scenario.is_honest(node)) {
            let profile_path = layout.node_profile_path(NodeId(node as u16));
            clients.liar_clients.push(connect_client(profile_path).await?);
        }
        Ok(clients)
    }

    /// Starts one task per client. A task fails only with an error that no retry can cure.
    pub(crate) fn spawn_tasks(&mut self, tasks: &mut JoinSet<Result<()>>, clock: Clock) {
        for subscriber in self.subscribers.drain(..) {
            tasks.spawn(subscriber.read_stream(clock));
        }
        for mut publisher in self.publishers.drain(..) {
            if self.earlier_record.start_count > 1 {
                publisher.schedule.skip_until(clock.now());
            }
            tasks.spawn(publisher.publish_schedule(clock));
        }
        for client in self.liar_clients.drain(..) {
            tasks.spawn(liar_load::publish_unrecorded(client, self.workload.clone(), clock));
        }
    }

    /// Returns once every publisher here has all its receipts, and every subscriber here has the
    /// last message of every publisher of the run.
    pub(crate) async fn wait_until_drained(&self, clock: Clock) -> Result<()> {
        let scenario = &self.workload.scenario;
        let expected_count = self.workload.count_active_publishers();
        clock.wait_until(scenario.load.get_duration()).await;
        loop {
            sleep(DRAIN_POLL_INTERVAL).await;
            let incomplete_subscribers: Vec<_> = (self.subscriber_states.iter())
                .filter(|(_, state)| state.lock().finished_publishers.len() < expected_count)
                .map(|(index, _)| index)
                .collect();
            let publishers = self.publisher_states.iter();
            let unfinished_count =
                publishers.clone().filter(|state| !state.lock().is_finished).count();
            if unfinished_count == 0 && incomplete_subscribers.is_empty() {
                return Ok(());
            }
            let drain_start = (publishers.map(|state| state.lock().last_offer_time))
                .fold(scenario.get_schedule_duration(), Duration::max);
            ensure!(
                clock.now() < drain_start + scenario.drain_timeout,
                "drain_timeout ({:?}) expired: {unfinished_count} publishers lack receipts, and \
                 subscribers {incomplete_subscribers:?} lack messages",
                scenario.drain_timeout,
            );
        }
    }

    /// `is_final` says that the tasks have stopped.
    pub(crate) fn create_record(&self, is_final: bool) -> ClientRecord {
        let mut record = self.earlier_record.clone();
        for state in self.publisher_states.iter().map(|state| state.lock()) {
            let mut summary = state.recorder.create_summary();
            summary.is_incomplete = !is_final;
            record.publishers.push(summary);
            record.counters.merge(&state.get_counters());
        }
        let states = self.subscriber_states.iter();
        record.subscribers = states.map(|(&index, state)| (index, state.lock().clone())).collect();
        record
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
            let client = connect_client(profile_path).await?;
            let config = NodeConfig::load(layout.node_config_path(NodeId(node as u16)))?;
            let mut consumers = apply_node_settings(scenario, &config)?.consumers;
            // Only the node's own subscriber commits for the consumers of `node_settings`.
            consumers.retain(|_| index == node);
            consumers.insert(spec.format_consumer_name());
            self.subscribers.push(Subscriber { spec: spec.clone(), client, consumers, state });
        }
        Ok(())
    }
}

pub(crate) async fn connect_client(profile_path: PathBuf) -> Result<Client> {
    let result = Client::connect(&profile_path).await;
    result.with_context(|| format!("cannot connect with profile {}", profile_path.display()))
}
