//! The clients of one machine: its share of the publishers and subscribers, reduced to a
//! serializable summary. They use only client profiles and know nothing of processes or faults.

mod generator;
mod publisher;
mod schedule;
mod subscriber;
#[cfg(test)]
mod tests;
mod workload;

use std::{
    ops::Range,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use parking_lot::Mutex;
use rivenhall_client::Client;
use rivenhall_node::provision::ClusterLayout;
use rivenhall_protocol::NodeId;
use serde::{Deserialize, Serialize};
use tokio::{task::JoinSet, time::sleep};
use tokio_util::sync::CancellationToken;

pub(crate) use self::{publisher::PublishCounters, workload::Workload};
use self::{
    publisher::Publisher,
    subscriber::{Subscriber, SubscriberState},
};
use crate::{
    checker::{PublisherSummary, SubscriberSummary},
    clock::{Clock, TimerLag},
    scenario::Scenario,
};

/// The resolution of a run's duration: 0.1% of a 10 s run.
const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// How long subscribers keep reading after their last expected message, to record a trailing
/// duplicate. It exceeds one delivery across the most distant regions.
const LINGER_TIME: Duration = Duration::from_millis(500);

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct ClientSummary {
    pub publishers: Vec<PublisherSummary>,
    pub subscribers: Vec<SubscriberSummary>,
    pub counters: PublishCounters,
    /// From the start of the load until all messages were complete, or the clients gave up.
    pub duration: Duration,
    pub timer_lag: TimerLag,
    /// Why the clients could not finish.
    pub errors: Vec<String>,
}

impl ClientSummary {
    fn add_publisher(&mut self, publisher: Publisher) {
        self.publishers.push(publisher.finish(&mut self.counters));
    }
}

pub(crate) struct Clients {
    workload: Arc<Workload>,
    publishers: Vec<Publisher>,
    subscribers: Vec<Subscriber>,
}

impl Clients {
    /// Connects the clients whose home node is in `home_nodes`, each with its own connection.
    pub(crate) async fn connect(
        workload: Arc<Workload>,
        layout: &ClusterLayout,
        home_nodes: Range<usize>,
    ) -> Result<Self> {
        let Workload { scenario, checker_plan, .. } = &*workload;
        let mut subscribers = Vec::new();
        let specs = workload.subscribers.iter().enumerate();
        for (index, spec) in specs.filter(|(_, spec)| home_nodes.contains(&spec.home_node)) {
            let node = spec.home_node;
            let nodes = match spec.roaming_interval {
                Some(_) => scenario.topology.get_firm_nodes(scenario.topology.get_firm(node)),
                None => node..node + 1,
            };
            // A node's own subscriber checks that node, so it fails over only if it never returns.
            let profile_path = if nodes.len() > 1 || scenario.stopped_nodes.contains(&node) {
                layout.firm_profile_path(&checker_plan.node_firms[node])
            } else {
                layout.node_profile_path(NodeId(node as u16))
            };
            subscribers.push(Subscriber {
                index,
                client: connect_client(profile_path).await?,
                state: Arc::new(Mutex::new(SubscriberState::new(checker_plan, index))),
                nodes,
                roaming_interval: spec.roaming_interval.unwrap_or(Duration::MAX),
            });
        }

        let mut publishers = Vec::new();
        let specs = workload.publishers.iter().enumerate();
        for (index, spec) in specs.filter(|(_, spec)| home_nodes.contains(&spec.home_node)) {
            let client = connect_client(layout.firm_profile_path(&spec.firm)).await?;
            let subscriber = subscribers[spec.home_node - home_nodes.start].state.clone();
            publishers.push(Publisher::new(&workload, index, &client, subscriber)?);
        }
        Ok(Self { workload, publishers, subscribers })
    }

    /// Offers the load and drains. The scenario fixes the number of messages, so a machine knows
    /// that it is done without asking the others. If `abort` completes, the run ends with its error.
    pub(crate) async fn run_load(
        self,
        clock: Clock,
        abort: impl Future<Output = anyhow::Error>,
    ) -> ClientSummary {
        let mut tasks = ClientTasks::spawn(self.publishers, self.subscribers, clock);
        let timer_lag = tokio::spawn(TimerLag::measure_until(tasks.cancellation.child_token()));
        let result = tokio::select! {
            error = abort => Err(error),
            result = tasks.wait_until_drained(&self.workload.scenario, clock) => result,
        };
        tasks.summary.errors.extend(result.err().map(|error| format!("{error:#}")));
        let summary = tasks.stop_all().await;
        ClientSummary { timer_lag: timer_lag.await.expect("the timer task panicked"), ..summary }
    }
}

async fn connect_client(profile_path: PathBuf) -> Result<Client> {
    let result = Client::connect(&profile_path).await;
    result.with_context(|| format!("cannot connect with profile {}", profile_path.display()))
}

/// One task per client.
#[derive(Default)]
struct ClientTasks {
    publishers: JoinSet<Publisher>,
    /// Each returns its error, or `None` if it was cancelled.
    subscribers: JoinSet<Option<String>>,
    subscriber_states: Vec<(usize, Arc<Mutex<SubscriberState>>)>,
    last_offer_time_us: Arc<AtomicU64>,
    cancellation: CancellationToken,
    summary: ClientSummary,
}

impl ClientTasks {
    fn spawn(publishers: Vec<Publisher>, subscribers: Vec<Subscriber>, clock: Clock) -> Self {
        let mut tasks = Self::default();
        for subscriber in subscribers {
            let cancellation = tasks.cancellation.child_token();
            tasks.subscriber_states.push((subscriber.index, subscriber.state.clone()));
            tasks.subscribers.spawn(async move {
                let error = cancellation.run_until_cancelled(subscriber.read_stream(clock)).await?;
                Some(format!("subscriber {}: {:#}", subscriber.index, anyhow::Error::new(error)))
            });
        }
        for mut publisher in publishers {
            let cancellation = tasks.cancellation.child_token();
            let last_offer_time_us = tasks.last_offer_time_us.clone();
            tasks.publishers.spawn(async move {
                let load = publisher.publish_schedule(clock, &last_offer_time_us);
                cancellation.run_until_cancelled(load).await;
                publisher
            });
        }
        tasks
    }

    async fn wait_until_drained(&mut self, scenario: &Scenario, clock: Clock) -> Result<()> {
        let expected_count = scenario.load.count_messages();
        let schedule_duration = scenario.get_schedule_duration();
        loop {
            sleep(DRAIN_POLL_INTERVAL).await;
            self.summary.duration = clock.now();
            while let Some(publisher) = self.publishers.try_join_next() {
                self.summary.add_publisher(publisher?);
            }
            if let Some(error) = self.subscribers.try_join_next().transpose()?.flatten() {
                bail!(error);
            }
            let incomplete_subscribers: Vec<_> = (self.subscriber_states.iter())
                .filter(|(_, state)| state.lock().received_count < expected_count)
                .map(|(index, _)| index)
                .collect();
            if self.publishers.is_empty() && incomplete_subscribers.is_empty() {
                clock.wait_until(clock.now().max(schedule_duration) + LINGER_TIME).await;
                return Ok(());
            }

            let last_offer_time_us = self.last_offer_time_us.load(Ordering::Relaxed);
            let drain_start = Duration::from_micros(last_offer_time_us).max(schedule_duration);
            ensure!(
                clock.now() < drain_start + scenario.drain_timeout,
                "drain_timeout ({:?}) expired: {} publishers lack receipts, and subscribers \
                 {incomplete_subscribers:?} lack messages",
                scenario.drain_timeout,
                self.publishers.len()
            );
        }
    }

    async fn stop_all(self) -> ClientSummary {
        let mut summary = self.summary;
        self.cancellation.cancel();
        for publisher in self.publishers.join_all().await {
            summary.add_publisher(publisher);
        }
        summary.errors.extend(self.subscribers.join_all().await.into_iter().flatten());
        for (_, state) in self.subscriber_states {
            summary.subscribers.push(state.lock().recorder.create_summary());
        }
        summary
    }
}
