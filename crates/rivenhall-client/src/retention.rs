//! An operator's decisions about who holds retention. Each applies to every node of the profile,
//! tries each once, and returns one result per node.

use rivenhall_api::GrpcClient;
use rivenhall_api::proto::set_abandoned_request::Holder;
use rivenhall_api::proto::{SetAbandonedRequest, SetAbandonedResponse};
use rivenhall_protocol::{ConsumerName, NodeId};

use crate::{Client, Error};

type NodeResults<T = ()> = Vec<(NodeId, Result<T, Error>)>;

impl Client {
    /// While `node` is abandoned, the other nodes delete data that it has not delivered.
    pub async fn set_node_abandoned(&self, node: NodeId, is_abandoned: bool) -> NodeResults {
        self.set_abandoned(Holder::Node(node.0.into()), is_abandoned, drop).await
    }

    /// Ends the abandonment of `node`. Each result says whether that node of the profile has already
    /// deleted messages that `node` had not released.
    pub async fn reinstate_node(&self, node: NodeId) -> NodeResults<bool> {
        self.set_abandoned(Holder::Node(node.0.into()), false, |it| it.messages_deleted).await
    }

    /// Lets the nodes delete what the consumer has not committed, until it has caught up.
    pub async fn abandon_consumer(&self, name: ConsumerName) -> NodeResults {
        self.set_abandoned(Holder::Consumer(name.into()), true, drop).await
    }

    async fn set_abandoned<T>(
        &self,
        holder: Holder,
        abandoned: bool,
        convert_response: fn(SetAbandonedResponse) -> T,
    ) -> NodeResults<T> {
        let mut selectors = self.select_each_node();
        if selectors.len() > 1 {
            selectors.retain(|selector| Holder::Node(selector.endpoint().node.0.into()) != holder);
        }
        let call = &move |mut connection: GrpcClient| {
            let request = SetAbandonedRequest { holder: Some(holder.clone()), abandoned };
            async move { connection.set_abandoned(request).await }
        };
        let results = self.call_selected_nodes(selectors, call).await.into_iter();
        results.map(|(node, result)| (node, result.map(convert_response))).collect()
    }
}
