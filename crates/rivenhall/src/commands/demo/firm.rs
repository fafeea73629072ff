//! One firm's applications: one publishes its scheduled instructions, and another cancels disputed
//! orders as they are delivered. Both use the firm's profile, so they fail over between its nodes.

use anyhow::{Context, Result};
use futures::{FutureExt, Stream, StreamExt, TryStreamExt, stream};
use rivenhall_client::{Client, ProducerCounters, ProducerOptions, Publication, SubscribeOptions};
use rivenhall_node::provision::ClusterLayout;
use rivenhall_protocol::{ProducerName, Receipt};
use tokio::time::{Instant, sleep_until};

use super::instruction::{DeliveredInstruction, Instruction, InstructionKey, ORDER_SUBJECT};
use super::progress::Progress;
use super::workload::{Workload, is_disputed};

/// About 4 s of the busiest firm's traffic, so that a failover does not delay the schedule.
const MAX_PENDING_INSTRUCTIONS: usize = 4096;

pub(super) struct ProducerReport {
    pub(super) receipts: Vec<(InstructionKey, Receipt)>,
    pub(super) counters: ProducerCounters,
}

pub(super) async fn run_firm(
    layout: &ClusterLayout,
    firm: &str,
    workload: &Workload,
    progress: &Progress,
) -> Result<[ProducerReport; 2]> {
    let client = Client::connect(layout.firm_profile_path(firm)).await?;
    let cancellations = stream_cancellations(&client, workload)?;
    let reports = tokio::try_join!(
        publish_stream(&client, "payments".parse()?, stream_schedule(firm, workload), progress),
        publish_stream(&client, "disputes".parse()?, cancellations, progress),
    );
    Ok(reports.with_context(|| format!("{firm} cannot publish"))?.into())
}

fn stream_schedule(firm: &str, workload: &Workload) -> impl Stream<Item = Result<Publication>> {
    let start_time = Instant::now();
    let schedule = workload.schedule.iter().filter(move |scheduled| scheduled.firm == firm);
    stream::iter(schedule).then(move |scheduled| async move {
        sleep_until(start_time + scheduled.send_offset).await;
        Ok(scheduled.instruction.to_publication())
    })
}

/// Reads every order, and yields a cancellation for each disputed one that pays the client's firm.
fn stream_cancellations(
    client: &Client,
    workload: &Workload,
) -> Result<impl Stream<Item = Result<Publication>>> {
    let subjects = vec![ORDER_SUBJECT.parse()?];
    let subscriber = client.subscribe(SubscribeOptions { subjects, ..Default::default() })?;
    let messages = stream::unfold(subscriber, async |mut subscriber| {
        Some((subscriber.read_message().await, subscriber))
    });
    let orders = messages.take(workload.iter_orders().count()).err_into();
    Ok(orders.try_filter_map(move |message| async move {
        let DeliveredInstruction { key, instruction, .. } = DeliveredInstruction::decode(&message)?;
        Ok(match instruction {
            Instruction::Order(order) if order.payee == client.firm() && is_disputed(&order) => {
                Some(Instruction::Cancellation.to_publication().with_requirement(key))
            }
            _ => None,
        })
    }))
}

/// Publishes with pipelining, and fails unless every instruction is certified.
async fn publish_stream(
    client: &Client,
    name: ProducerName,
    publications: impl Stream<Item = Result<Publication>>,
    progress: &Progress,
) -> Result<ProducerReport> {
    let producer = client.create_producer(ProducerOptions::new_named(name.clone(), 1))?;
    let outcomes = publications
        .and_then(async |publication| Ok(producer.publish(publication).await.map(Ok)))
        .try_buffered(MAX_PENDING_INSTRUCTIONS);
    let receipts = outcomes.and_then(async |outcome| {
        let receipt = outcome.into_result()?.receipt;
        progress.record_certified();
        let (firm, producer_sequence) = (client.firm().to_owned(), receipt.producer_sequence);
        Ok((InstructionKey { firm, producer: name.clone(), producer_sequence }, receipt))
    });
    Ok(ProducerReport {
        receipts: receipts.try_collect().await?,
        counters: producer.get_counters(),
    })
}
