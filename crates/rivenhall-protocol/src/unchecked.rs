//! Verified types without a verification, for a simulator whose nodes have no store to load proofs from.

use std::sync::Arc;

use crate::{
    Certificate, RangeProof, VerifiedAck, VerifiedBatch, VerifiedCertificate, VerifiedProof,
    VerifiedRange,
};

/// A certificate of `batches`, which must not be empty. Its only proof is a placeholder from `ack`.
pub fn create_certificate(
    batches: &[Arc<VerifiedBatch>],
    ack: &VerifiedAck,
) -> VerifiedCertificate {
    let headers = Vec::from_iter(batches.iter().map(|batch| batch.header().clone()));
    let (statement, tip) = (ack.statement.clone(), headers[headers.len() - 1].tip());
    let acks = vec![crate::AckProof { statement, tip, path: Vec::new() }];
    VerifiedCertificate(Certificate { headers, acks })
}

/// `batches` must be a whole range.
pub fn create_range(batches: Vec<Arc<VerifiedBatch>>, ack: &VerifiedAck) -> VerifiedRange {
    let certificate = create_certificate(&batches[batches.len() - 1..], ack).into_inner();
    let proof = VerifiedProof(RangeProof { certificate, signatures: Vec::new() });
    VerifiedRange { batches, proof }
}
