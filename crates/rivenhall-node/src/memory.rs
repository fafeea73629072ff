//! Divides `memory_limit`: every cache and queue that can shrink does so by one factor, until the sum
//! of all limits fits (`journal/decisions/orchestrator.md`).

use bytesize::ByteSize;
use rivenhall_protocol::{InvalidInput, MemoryScale};
use rivenhall_storage::StoreOptions;

use crate::config::NodeConfig;
use crate::grpc;

/// The idle process (44 MiB), unsynced records (32), shards before their write (36) and acks (16).
const BASE_BYTES: usize = 128 << 20;
/// A peer's acks, its frames that wait for the engine, and one batch that has arrived out of order.
const BYTES_PER_NODE: usize = 6 << 20;
/// Its caches and one upload.
const ARCHIVE_BYTES: usize = 132 << 20;

/// The settings on which a node's memory depends.
pub struct MemoryDemand {
    pub node_count: usize,
    pub batch_cache_bytes: usize,
    pub has_archive: bool,
}

impl MemoryDemand {
    /// The sum of all limits, which only hostile clients and peers reach together.
    pub fn sum_bytes(&self, scale: MemoryScale) -> u64 {
        let batch_cache_bytes = self.batch_cache_bytes;
        let options = StoreOptions { batch_cache_bytes, ..StoreOptions::default() };
        let sizes = [
            BASE_BYTES,
            BYTES_PER_NODE * self.node_count,
            ARCHIVE_BYTES * usize::from(self.has_archive),
            options.scale_caches(scale).sum_cache_bytes(),
            scale.sum_replica_bytes(),
            grpc::sum_memory_bytes(scale),
        ];
        sizes.iter().sum::<usize>() as u64
    }

    fn find_scale(&self, limit: ByteSize) -> Result<MemoryScale, InvalidInput> {
        MemoryScale::iter_descending().find(|&scale| self.sum_bytes(scale) <= limit.0).ok_or_else(
            || {
                let min_mib = self.sum_bytes(MemoryScale::MIN).div_ceil(1 << 20);
                let rule = format!("expected at least {min_mib}MiB with {} nodes", self.node_count);
                InvalidInput::new("memory_limit", limit, rule)
            },
        )
    }
}

pub(crate) fn compute_memory_scale(
    config: &NodeConfig,
    node_count: usize,
) -> Result<MemoryScale, InvalidInput> {
    let batch_cache_bytes = config.storage.batch_cache.0 as usize;
    let demand =
        MemoryDemand { node_count, batch_cache_bytes, has_archive: config.archive.is_some() };
    config.memory_limit.map_or(Ok(MemoryScale::default()), |limit| demand.find_scale(limit))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn scale_is_the_largest_that_fits_and_never_above_the_default() {
        let find_percent = |(node_count, has_archive, limit_mib)| {
            let demand = MemoryDemand { node_count, batch_cache_bytes: 128 << 20, has_archive };
            demand.find_scale(ByteSize::mib(limit_mib)).ok().map(|scale| scale.apply(100))
        };
        let small = [(4, false, 256), (4, false, 512), (4, true, 512), (4, false, 1024)];
        assert_eq!(small.map(find_percent), [None, Some(26), None, Some(70)]);
        let large = [(64, false, 512), (64, false, 1024), (64, true, 2048), (64, true, 1 << 20)];
        assert_eq!(large.map(find_percent), [None, Some(40), Some(100), Some(100)]);
    }
}
