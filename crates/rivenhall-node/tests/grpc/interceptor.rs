//! A node that does not receive some of its peers' messages.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};

use rivenhall_node::testing::Cluster;
use rivenhall_node::{Node, PeerInterceptor};
use rivenhall_protocol::{Encoded, NodeId, PeerMessage};
use tokio::sync::mpsc;

pub(crate) struct MessageFilter {
    is_dropped: fn(&PeerMessage) -> bool,
    is_disabled: AtomicBool,
    connections: Mutex<BTreeMap<NodeId, mpsc::Sender<Encoded>>>,
}

impl MessageFilter {
    /// Starts `node`, which drops the incoming messages that pass `is_dropped`.
    pub(crate) async fn start_node(
        cluster: &Cluster,
        node: u16,
        is_dropped: fn(&PeerMessage) -> bool,
    ) -> (Node, Arc<Self>) {
        let filter =
            Arc::new(Self { is_dropped, is_disabled: false.into(), connections: Mutex::default() });
        let start = Node::start_with_interceptor(cluster.load_config(node), Some(filter.clone()));
        (start.await.unwrap(), filter)
    }

    pub(crate) fn stop_dropping(&self) {
        self.is_disabled.store(true, Ordering::Relaxed);
    }
}

impl PeerInterceptor for MessageFilter {
    fn open_connection(&self, peer: NodeId) -> mpsc::Receiver<Encoded> {
        let (sender, receiver) = mpsc::channel(4096);
        self.connections.lock().unwrap().insert(peer, sender);
        receiver
    }

    fn filter_incoming(&self, _: NodeId, message: PeerMessage) -> Option<PeerMessage> {
        let is_passed = self.is_disabled.load(Ordering::Relaxed) || !(self.is_dropped)(&message);
        is_passed.then_some(message)
    }

    fn handle_outgoing(&self, peer: NodeId, frame: &Encoded) {
        if let Some(sender) = self.connections.lock().unwrap().get(&peer) {
            let _ = sender.try_send(frame.clone());
        }
    }
}
