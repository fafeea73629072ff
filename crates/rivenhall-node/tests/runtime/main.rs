//! Tests of the runtime with in-process nodes on loopback ports.

mod bootstrap;
mod cluster;
mod configuration;
mod connection;
mod datagrams;
mod handshake;
mod lifecycle;
mod mock_peer;
mod provision;
mod recovery;
mod reload;
