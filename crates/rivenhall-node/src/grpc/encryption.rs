//! The call with which a sender gets the firms' encryption keys.

use std::time::Duration;

use rivenhall_api::proto;
use rivenhall_protocol::{Digest, EncryptionKey};
use tonic::Status;

use super::service::NodeService;

/// Below the 3 s that the clients wait for each node.
const PROOF_TIMEOUT: Duration = Duration::from_millis(2500);

pub(super) async fn get_encryption_keys(
    service: &NodeService,
    request: proto::GetEncryptionKeysRequest,
) -> Result<proto::GetEncryptionKeysResponse, Status> {
    let nonce = request.nonce[..].try_into().map(Digest).map_err(|_| {
        Status::invalid_argument(format!("nonce has {} bytes; expected 32", request.nonce.len()))
    })?;
    let proof = tokio::time::timeout(PROOF_TIMEOUT, service.engine.prove_directory(nonce)).await;
    let proof = proof.map_err(|_| {
        let cause = format!("no quorum has attested the encryption keys within {PROOF_TIMEOUT:?}");
        Status::unavailable(cause)
    })??;
    let encode_key = |key: &EncryptionKey| proto::EncryptionKey {
        firm: key.firm.clone(),
        version: key.version,
        public_key: key.public_key.to_vec().into(),
        signature: key.signature.0.to_vec().into(),
    };
    Ok(proto::GetEncryptionKeysResponse {
        keys: proof.keys.iter().map(encode_key).collect(),
        proof: proof.encode().into(),
        epoch: EncryptionKey::find_signing_epoch(&proof.keys, &service.committee),
    })
}
