//! A channel on which reading a buffered response counts as input. hyper postpones its PING at each
//! such read, so the silence of the socket then says nothing about the node.

use std::task::{Context, Poll};

use futures::future::BoxFuture;
use http_body_util::BodyExt;
use tonic::body::Body;
use tonic::codegen::http::{Request, Response};
use tonic::transport::{Channel, Error};
use tower::Service;

use crate::InputMonitor;

#[derive(Clone, Debug)]
pub struct MonitoredChannel {
    pub(crate) channel: Channel,
    pub(crate) monitor: InputMonitor,
}

impl Service<Request<Body>> for MonitoredChannel {
    type Response = Response<Body>;
    type Error = Error;
    type Future = BoxFuture<'static, Result<Response<Body>, Error>>;

    fn poll_ready(&mut self, context: &mut Context<'_>) -> Poll<Result<(), Error>> {
        self.channel.poll_ready(context)
    }

    fn call(&mut self, request: Request<Body>) -> Self::Future {
        let (response, monitor) = (self.channel.call(request), self.monitor.clone());
        let record_frame = move |frame| {
            monitor.record_input(0);
            frame
        };
        Box::pin(async { Ok(response.await?.map(|body| Body::new(body.map_frame(record_frame)))) })
    }
}
