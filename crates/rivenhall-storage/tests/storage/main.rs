//! Tests of the store through its public API, on records that real replicas produce.

mod archive;
mod bounded_reads;
mod budget;
mod clock_steps;
mod cluster;
mod compaction_work;
mod damage;
mod deletion;
mod direct_io;
mod directory;
mod disk_loss;
mod file_damage;
mod fixture;
mod lookups;
mod memory_file_system;
mod power_loss;
mod random_history;
mod refetch;
mod shards;
mod shares;
mod snapshot_offers;
mod snapshots;
mod subscriptions;
mod sync_failure;
mod syncs;
mod writer;
