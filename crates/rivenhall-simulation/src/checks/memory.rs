//! P7: the replica's buffers stay within bounds that depend only on the configuration.

use rivenhall_protocol::Status;

use crate::world::World;

pub(super) fn check_memory(world: &World, status: &Status) {
    let (node, limits) = (status.node, world.committee.limits());
    let check_bound = |name: &str, value: usize, bound: usize| {
        assert!(value <= bound, "P7: {name} of node {node} is {value}; the bound is {bound}");
    };
    // The submission that crosses the limit is accepted. It has at most 32 messages.
    let submission_bytes = 32 * (limits.max_payload_bytes + 1024);
    let max_queued_bytes = world.config.settings.max_queued_bytes + submission_bytes;
    check_bound("queued_bytes", status.queued_bytes, max_queued_bytes);
    for member in &status.members {
        let pending_count = (member.stored_height.0 - member.delivered_height.0) as usize;
        // S5 exempts 8 opening batches.
        check_bound(
            "a chain's pending_count",
            pending_count,
            limits.window_batches + limits.window_batches.max(8),
        );
    }
}
