//! What this node answers to a peer's request.

use crate::state::Chain;
use crate::types::ids::Height;
use crate::types::output::FetchResponse;
use crate::wire::{Fetch, FetchKind};

/// Answers with the part of the requested range that this node has.
pub(crate) fn build_response(
    request: Fetch,
    chain: &Chain,
    max_batch_count: usize,
) -> FetchResponse {
    let last = request.last.min(request.first + (max_batch_count - 1));
    let first_undelivered = request.first.max(chain.delivered_height().next());
    let undelivered = match request.kind {
        FetchKind::Certificate => Vec::new(),
        FetchKind::Batches => (first_undelivered.0..=last.0)
            .map(Height)
            .filter(|&height| !request.is_excluded(height))
            .map_while(|height| Some(chain.get_pending(height)?.index))
            .collect(),
    };
    FetchResponse { request, last_delivered: last.min(chain.delivered_height()), undelivered }
}
