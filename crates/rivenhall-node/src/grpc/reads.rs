//! Clients' reads of the store, which wait for the disk or the archive on a blocking thread.
//!
//! A read holds only a permit of the device that it waits for. An archive that does not answer
//! therefore delays no read of the log, and neither delays a response that needs no read.

use std::ops::ControlFlow;
use std::time::{Duration, Instant};

use futures::future::OptionFuture;
use rivenhall_storage::{BatchVisitor, DeliveredBatch, StorageError, StoreReader};
use tokio::time::timeout;
use tonic::Status;
use tracing::error;

use super::quota::Permit;
use super::responses::ResponseSender;
use super::retention::create_deleted_status;
use super::service::NodeService;

/// After this wait for earlier reads of the archive, another node is likely to answer sooner.
const ARCHIVE_QUEUE_TIMEOUT: Duration = Duration::from_secs(10);

/// A client leaves a node that stays silent, which discards its read. After a read that takes this
/// long, a subscription reports that the node is not ready, so that its client prefers a sibling.
const MAX_READ_TIME: Duration = Duration::from_millis(250);

/// Returns a function that tells whether [`MAX_READ_TIME`] has passed since this call.
pub(super) fn start_read_timer() -> impl Fn() -> bool {
    let started_at = Instant::now();
    move || started_at.elapsed() >= MAX_READ_TIME
}

/// Ends the read with the first batch after [`MAX_READ_TIME`].
pub(super) fn limit_read_time(mut visit: impl BatchVisitor) -> impl BatchVisitor {
    let is_slow = start_read_timer();
    move |batch: DeliveredBatch| {
        let last_sequence = batch.last_sequence;
        visit(batch)?;
        if is_slow() { ControlFlow::Break(last_sequence) } else { ControlFlow::Continue(()) }
    }
}

pub(super) trait Read<T>:
    FnMut(&StoreReader) -> Result<T, StorageError> + Send + 'static
{
}

impl<T, F: FnMut(&StoreReader) -> Result<T, StorageError> + Send + 'static> Read<T> for F {}

/// Runs `read`, and repeats it with access to the archive if it needs that. The permit stands for
/// the result's memory, so keep it until the response has a reservation.
pub(super) async fn read_store<T: Send + 'static>(
    service: &NodeService,
    responses: &ResponseSender,
    read: impl Read<T>,
) -> Result<(T, Permit), Status> {
    read_filtered(service, responses, false, read).await
}

/// Like [`read_store`]. If `has_filter`, the read of the log is one of the client's few filtered reads.
pub(super) async fn read_filtered<T: Send + 'static>(
    service: &NodeService,
    responses: &ResponseSender,
    has_filter: bool,
    read: impl Read<T>,
) -> Result<(T, Permit), Status> {
    responses.wait_for_slot().await;
    let read = read_any_medium(service, responses, has_filter, read);
    let result = responses.task.prioritize(read).await?;
    result.map_err(|error| match error {
        StorageError::Deleted => create_deleted_status(service),
        StorageError::CyclicEnd => Status::invalid_argument(error.to_string()),
        error => {
            error!(%error, "cannot read the log for a client");
            Status::unavailable(format!("the node cannot read its log; use another node: {error}"))
        }
    })
}

async fn read_any_medium<T: Send + 'static>(
    service: &NodeService,
    responses: &ResponseSender,
    has_filter: bool,
    read: impl Read<T>,
) -> Result<Result<(T, Permit), StorageError>, Status> {
    let filter_permit =
        OptionFuture::from(has_filter.then(|| responses.client.filtered_reads.acquire())).await;
    let permit = responses.get_share().log_reads.acquire(1).await;
    let (mut result, read) = run_read(service, service.store.to_local(), permit, read).await?;
    drop(filter_permit);
    if let Err(StorageError::NotLocal) = result
        && let Ok(permit) =
            timeout(ARCHIVE_QUEUE_TIMEOUT, responses.client.archive_reads.acquire(1)).await
    {
        (result, _) = run_read(service, service.store.clone(), permit, read).await?;
    }
    Ok(result)
}

/// The thread owns `permit`, because it continues after its call is cancelled.
async fn run_read<T: Send + 'static, R: Read<T>>(
    service: &NodeService,
    store: StoreReader,
    permit: Permit,
    mut read: R,
) -> Result<(Result<(T, Permit), StorageError>, R), Status> {
    let run = move || (read(&store).map(|value| (value, permit)), read);
    service
        .supervisor
        .spawn_blocking(run)
        .await
        .map_err(|error| Status::internal(error.to_string()))
}
