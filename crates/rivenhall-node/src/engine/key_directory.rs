//! The engine's requests for the firms' encryption keys.

use std::collections::HashMap;
use std::sync::Arc;

use rivenhall_protocol::{Digest, DirectoryError, DirectoryProof, EncryptionKey, Replica};
use tokio::sync::oneshot;

use super::handle::{EngineHandle, EngineStopped, Request};

type ProofReply = oneshot::Sender<Arc<DirectoryProof>>;

pub(super) enum DirectoryRequest {
    Publish(Box<EncryptionKey>, oneshot::Sender<Result<bool, DirectoryError>>),
    Prove(Digest, ProofReply),
}

impl EngineHandle {
    /// Returns whether the key is new.
    pub(crate) async fn publish_encryption_key(
        &self,
        key: EncryptionKey,
    ) -> Result<Result<bool, DirectoryError>, EngineStopped> {
        let create_request = |reply| DirectoryRequest::Publish(key.into(), reply);
        self.call_engine(|reply| Request::Directory(create_request(reply))).await
    }

    /// Never returns without a quorum, so the caller needs a timeout.
    pub(crate) async fn prove_directory(
        &self,
        nonce: Digest,
    ) -> Result<Arc<DirectoryProof>, EngineStopped> {
        self.call_engine(|reply| Request::Directory(DirectoryRequest::Prove(nonce, reply))).await
    }
}

/// By nonce. Replies are sent without a check, because a caller may have been cancelled.
#[derive(Default)]
pub(super) struct PendingProofs(HashMap<Digest, ProofReply>);

impl PendingProofs {
    pub(super) fn handle_request(&mut self, request: DirectoryRequest, replica: &mut Replica) {
        match request {
            DirectoryRequest::Publish(key, reply) => {
                let _ = reply.send(replica.publish_encryption_key(&key));
            }
            DirectoryRequest::Prove(nonce, reply) => {
                self.0.retain(|_, reply| !reply.is_closed());
                self.0.insert(nonce, reply);
                replica.request_directory_proof(nonce);
            }
        }
    }

    pub(super) fn send_proofs(&mut self, replica: &mut Replica) {
        if let Some(proof) = replica.poll_directory_proof().map(Arc::new) {
            for reply in proof.nonces.iter().filter_map(|nonce| self.0.remove(nonce)) {
                let _ = reply.send(proof.clone());
            }
        }
    }
}
