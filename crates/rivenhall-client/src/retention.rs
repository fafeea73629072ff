//! An operator's decisions about who holds retention. Each applies to every node of the profile,
//! tries each once, and returns one result per node.

use futures::future::join_all;
use rivenhall_api::GrpcClient;
use rivenhall_api::proto::SetAbandonedRequest;
use rivenhall_api::proto::set_abandoned_request::Holder;
use rivenhall_protocol::{ConsumerName, NodeId};

use crate::{Client, Error};

type NodeResults = Vec<(NodeId, Result<(), Error>)>;

impl Client {
    /// While `node` is abandoned, the other nodes delete data that it has not delivered.
    pub async fn set_node_abandoned(&self, node: NodeId, is_abandoned: bool) -> NodeResults {
        self.set_abandoned(Holder::Node(node.0.into()), is_abandoned).await
    }

    /// Lets the nodes delete what the consumer has not committed, until it has caught up.
    pub async fn abandon_consumer(&self, name: ConsumerName) -> NodeResults {
        self.set_abandoned(Holder::Consumer(name.into()), true).await
    }

    async fn set_abandoned(&self, holder: Holder, abandoned: bool) -> NodeResults {
        let mut selectors = self.select_each_node();
        if selectors.len() > 1 {
            selectors.retain(|selector| Holder::Node(selector.endpoint().node.0.into()) != holder);
        }
        let call = &move |mut connection: GrpcClient| {
            let request = SetAbandonedRequest { holder: Some(holder.clone()), abandoned };
            async move { connection.set_abandoned(request).await }
        };
        join_all(selectors.into_iter().map(|mut selector| async move {
            (selector.endpoint().node, selector.call_without_failover(call).await.map(drop))
        }))
        .await
    }
}
