//! One member's application, which builds a ledger from the subscription of one node only.

use std::time::Duration;

use anyhow::{Context, Result};
use rivenhall_api::decode_cursor;
use rivenhall_client::{Client, Consumer, DeliveredMessage, SubscribeOptions, Subscriber};
use rivenhall_node::provision::ClusterLayout;
use rivenhall_protocol::{ConsumerName, NodeId};
use tokio::time::timeout;

use super::instruction::DeliveredInstruction;
use super::ledger::Ledger;
use super::progress::Progress;

/// A hidden copy advances the cursor without ending a read, so a drain checks the cursor this often.
const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(20);

pub(super) struct Member {
    pub(super) node: NodeId,
    pub(super) client: Client,
    pub(super) ledger: Ledger,
    subscriber: Subscriber,
    consumer: Consumer,
}

impl Member {
    pub(super) async fn connect(layout: &ClusterLayout, node: NodeId) -> Result<Self> {
        let client = Client::connect(layout.node_profile_path(node)).await?;
        // The member of the crashed node waits for the restart.
        let options = SubscribeOptions { timeout: Duration::MAX, ..SubscribeOptions::default() };
        let consumer = client.open_consumer(ConsumerName::default(), options.timeout).await?;
        let subscriber = client.subscribe(options)?;
        Ok(Self { node, client, ledger: Ledger::default(), subscriber, consumer })
    }

    /// Applies instructions until the ledger has as many as the workload.
    pub(super) async fn apply_workload(&mut self, progress: &Progress) -> Result<()> {
        while self.count_applied() < progress.instruction_count() {
            self.apply_next_batch().await?;
            progress.set_applied(self.node, self.count_applied());
        }
        Ok(())
    }

    /// Reads up to the end of what the node has delivered, so that a duplicate after the last
    /// instruction is detected too.
    pub(super) async fn drain_subscription(&mut self) -> Result<()> {
        let delivered = decode_cursor(&self.client.get_status().await?.delivered)?;
        while !self.subscriber.cursor().includes(&delivered) {
            timeout(DRAIN_POLL_INTERVAL, self.apply_next_batch()).await.unwrap_or(Ok(()))?;
        }
        Ok(())
    }

    pub(super) async fn read_message(&mut self) -> Result<DeliveredMessage> {
        Ok(self.subscriber.read_message().await?)
    }

    fn count_applied(&self) -> u64 {
        self.ledger.fingerprints().len() as u64
    }

    async fn apply_next_batch(&mut self) -> Result<()> {
        for message in self.subscriber.read_batch().await? {
            DeliveredInstruction::decode(&message)
                .and_then(|delivered| self.ledger.apply_instruction(delivered))
                .with_context(|| format!("message {} at node {}", message.id(), self.node))?;
        }
        // The node keeps every instruction until this commit.
        Ok(self.consumer.commit(self.subscriber.cursor())?)
    }
}
