//! End-to-end tests of the `rivenhall` binary, against real node processes on loopback ports.

mod archive;
mod audit;
mod capacity;
mod certificate;
mod cluster;
mod committee;
mod consumer;
mod cursor;
mod damage;
mod demo;
mod deployment;
mod dev;
mod evidence;
mod freshness;
mod governance;
mod host;
mod lookups;
mod monitoring;
mod node;
mod pkcs11;
mod privacy;
mod process;
mod publish;
mod reload;
mod retention;
mod retirement;
mod runbook;
mod script;
mod settle;
mod slow_disk;
#[path = "../../../rivenhall-client/tests/client/slow_proxy.rs"]
mod slow_proxy;
mod snapshots;
mod status;
mod streams;
mod subscribe;
#[path = "../../../rivenhall-storage/tests/storage/sync_failure.rs"]
mod sync_failure;
mod syncs;
mod takeover;
mod upgrade;
