//! The node's view of its own health, sampled once a second.
//!
//! `/metrics` and the dashboard read the latest sample, so their requests never reach the engine.

mod condition_log;
mod conditions;
mod expiry;
mod forecast;
mod history;
mod retention_conditions;
mod status;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use parking_lot::Mutex;
use rivenhall_api::StatusReport;
use rivenhall_protocol::{Ballot, Committee, Digest, DisseminationStatus, NodeId, SharedCommittee};
use rivenhall_storage::StoreReader;
use serde::Serialize;
use tokio::sync::watch;
use tokio::time::{MissedTickBehavior, interval};

use self::condition_log::{ConditionLog, Event};
use self::conditions::{Advice, list_causes, list_conditions};
use self::forecast::Forecast;
use self::history::History;
pub(crate) use self::history::Point;
use crate::engine::{EngineHandle, EngineStopped};
use crate::peer::MemberVersions;
use crate::permissions::ClientName;
use crate::trust::SharedTrust;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

/// The parts of a node that the monitor and the client API read.
#[derive(Clone)]
pub(crate) struct NodeContext {
    pub(crate) committee: SharedCommittee,
    pub(crate) node: NodeId,
    pub(crate) engine: EngineHandle,
    pub(crate) store: StoreReader,
    pub(crate) trust: SharedTrust,
    pub(crate) versions: Arc<MemberVersions>,
}

pub(crate) struct Monitor {
    pub(crate) context: NodeContext,
    history: Mutex<History>,
    forecast: Mutex<Forecast>,
    sample: watch::Sender<Option<Arc<Sample>>>,
    /// The changed settings that the last reload could not apply.
    pub(crate) keys_awaiting_restart: Mutex<BTreeSet<String>>,
    /// Why the changed certificates or client list are not in use.
    pub(crate) reload_error: Mutex<Option<String>>,
}

#[derive(Serialize)]
pub(crate) struct Sample {
    pub(crate) status: StatusReport,
    pub(crate) consumers: Vec<ConsumerLag>,
    proposals: Vec<ProposalSummary>,
    #[serde(skip)]
    pub(crate) client_expiries: Vec<(ClientName, SystemTime)>,
    #[serde(skip)]
    pub(crate) dissemination: DisseminationStatus,
    /// Everything that needs an operator, without the symptoms of another entry.
    conditions: Vec<Advice>,
    /// The rates and latencies of the last half minute.
    recent: Option<Point>,
    #[serde(skip)]
    pub(crate) taken_at: Instant,
}

#[derive(Serialize)]
pub(crate) struct ConsumerLag {
    pub(crate) name: String,
    pub(crate) lag_message_count: u64,
    abandoned: bool,
}

#[derive(Serialize)]
struct ProposalSummary {
    digest: Digest,
    approved: bool,
    missing_firms: Vec<String>,
}

impl ProposalSummary {
    fn new(ballot: &Ballot, committee: &Committee) -> Self {
        Self {
            digest: ballot.proposal.compute_digest(),
            approved: ballot.is_complete(committee),
            missing_firms: ballot
                .list_missing_firms(committee)
                .into_iter()
                .map(Into::into)
                .collect(),
        }
    }
}

impl Monitor {
    pub(crate) fn new(context: NodeContext) -> Arc<Self> {
        let history = History::new(context.committee.size()).into();
        Arc::new(Self {
            context,
            history,
            forecast: Mutex::default(),
            sample: watch::Sender::default(),
            keys_awaiting_restart: Mutex::default(),
            reload_error: Mutex::default(),
        })
    }

    pub(crate) async fn run(self: Arc<Self>) {
        let (mut timer, mut log) = (interval(SAMPLE_INTERVAL), ConditionLog::default());
        timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            timer.tick().await;
            // If the engine has stopped, the supervisor is about to stop this task.
            let _ = self.update_sample(&mut log).await;
        }
    }

    /// Waits only for the node's first sample.
    pub(crate) async fn get_sample(&self) -> Arc<Sample> {
        let _ = self.sample.subscribe().wait_for(Option::is_some).await;
        self.sample.borrow().clone().expect("the sender outlives the wait")
    }

    /// The plotted values of the last ten minutes, oldest first.
    pub(crate) fn list_points(&self) -> Vec<Point> {
        self.history.lock().list_points()
    }

    async fn update_sample(&self, log: &mut ConditionLog) -> Result<(), EngineStopped> {
        let NodeContext { committee, node, engine, store, .. } = &self.context;
        let diagnoses = engine.diagnose_members().await?;
        let (now, delivered) = (Instant::now(), store.get_delivered_cursor());
        self.history.lock().append_sample(now, *node, diagnoses, &delivered, &engine.metrics);
        let retention = engine.get_status().await?.retention;
        self.forecast.lock().append_sample(now, retention);
        let status = StatusReport::new(self.get_status().await?, committee)
            .expect("the node encodes valid cursors and digests");
        let conditions = list_conditions(&status);
        log.update_conditions(now, &conditions).iter().for_each(Event::write_line);
        let consumers = (engine.list_consumers().await?.consumers.into_iter())
            .map(|(name, state)| ConsumerLag {
                name: name.into(),
                lag_message_count: state.cursor.count_uncovered(&delivered),
                abandoned: state.abandoned_at.is_some(),
            })
            .collect();
        let conditions = list_causes(&conditions);
        let recent = self.history.lock().compute_average();
        let dissemination = engine.get_dissemination_status().await?;
        let client_expiries = self.context.trust.list_client_expiries();
        let sample = Sample {
            status,
            consumers,
            proposals: engine.map_ballots(ProposalSummary::new).await?,
            client_expiries,
            dissemination,
            conditions,
            recent,
            taken_at: now,
        };
        self.sample.send_replace(Some(sample.into()));
        Ok(())
    }
}
