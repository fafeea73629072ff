//! A producer's own Publish stream, or its session on a connection that it shares.

use std::sync::Arc;

use futures::StreamExt;
use futures::channel::mpsc;
use rivenhall_api::proto::{PublishRequest, PublishResponse};
use rivenhall_api::{GrpcClient, PROGRESS_REPORTS_KEY};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tonic::metadata::MetadataValue;
use tonic::{Request, Response, Status, Streaming};

use crate::multiplexer::Session;
use crate::pool::Connection;

/// A stream that the node has accepted. Nothing is sent before that, so a node that is paused or
/// belongs to another committee cannot make an outcome unknown.
pub(super) struct PublishStream {
    pub(super) client: GrpcClient,
    /// With one slot, messages accumulate in the window while the connection is busy, and then
    /// leave in one request. That batches under load without any timer.
    pub(super) request_slot: Arc<Semaphore>,
    pub(super) transport: Transport,
}

pub(super) enum Transport {
    Stream {
        /// Bounded by [`PublishStream::request_slot`].
        requests: mpsc::UnboundedSender<(PublishRequest, OwnedSemaphorePermit)>,
        responses: Box<Streaming<PublishResponse>>,
    },
    Session(Session),
}

impl PublishStream {
    pub(super) async fn open(connection: Connection) -> Result<Response<Self>, Status> {
        let Connection { mut client, input, multiplexer, is_shared } = connection;
        let transport = if is_shared {
            Transport::Session(multiplexer.open_session(client.clone(), input).await?)
        } else {
            let (requests, receiver) = mpsc::unbounded();
            let mut request = Request::new(receiver.map(|(request, _permit)| request));
            request.metadata_mut().insert(PROGRESS_REPORTS_KEY, MetadataValue::from_static("1"));
            let responses = Box::pin(client.publish(request)).await?.into_inner().into();
            Transport::Stream { requests, responses }
        };
        Ok(Response::new(Self { client, request_slot: Semaphore::new(1).into(), transport }))
    }
}

impl Transport {
    /// Returns false if the stream has ended, and the next response is its error.
    pub(super) fn is_writable(&self) -> bool {
        match self {
            Self::Stream { requests, .. } => !requests.is_closed(),
            Self::Session(session) => session.is_writable(),
        }
    }

    pub(super) fn send_request(&mut self, request: PublishRequest, slot: OwnedSemaphorePermit) {
        match self {
            Self::Stream { requests, .. } => drop(requests.unbounded_send((request, slot))),
            Self::Session(session) => session.send_request(request, slot),
        }
    }

    /// Cancel-safe.
    pub(super) async fn receive_response(&mut self) -> Result<Option<PublishResponse>, Status> {
        match self {
            Self::Stream { responses, .. } => responses.message().await,
            Self::Session(session) => session.receive_response().await,
        }
    }

    pub(super) fn may_stay_idle(&self) -> bool {
        match self {
            Self::Stream { .. } => true,
            Self::Session(session) => session.may_stay_idle(),
        }
    }
}
