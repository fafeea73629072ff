//! P7: the replica's buffers stay within bounds that depend only on the configuration.

use rivenhall_protocol::{Replica, Status};

use crate::world::World;

const MAX_ACKS_PER_SIGNER: usize = 256;
/// S5 exempts these from the window.
const MAX_OPENING_COUNT: usize = 8;

pub(super) fn check_memory(world: &World, replica: &Replica, status: &Status) {
    let (node, limits) = (status.node, world.committee.max_limits());
    let check_bound = |name: &str, value: usize, bound: usize| {
        assert!(value <= bound, "P7: {name} of node {node} is {value}; the bound is {bound}");
    };
    // A limit in bytes admits the item that crosses it. A submission has at most 32 messages.
    let submission_bytes = 32 * (limits.max_payload_bytes + 1024);
    let max_queued_bytes = world.config.settings.max_queued_bytes + submission_bytes;
    check_bound("queued_bytes", status.queued_bytes, max_queued_bytes);
    let max_pending_count = limits.window_batches + limits.window_batches.max(MAX_OPENING_COUNT);
    let max_pending_bytes = 2 * world.committee.get_max_window_bytes() + limits.max_batch_bytes;
    for usage in replica
        .durable_state()
        .committee()
        .node_ids()
        .map(|member| replica.status_view().get_buffer_usage(member))
    {
        check_bound("pending_count", usage.pending_count, max_pending_count);
        check_bound("pending_bytes", usage.pending_bytes, max_pending_bytes);
        check_bound(
            "resident_bytes",
            usage.resident_bytes,
            2 * limits.window_bytes + limits.max_batch_bytes,
        );
        check_bound("reordered_count", usage.reordered_count, 2 * max_pending_count);
        check_bound("ack_count", usage.ack_count, MAX_ACKS_PER_SIGNER);
    }
}
