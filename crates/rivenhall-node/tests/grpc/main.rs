//! The client API of in-process nodes, through the generated gRPC client.

mod backpressure;
mod cluster;
mod connection;
mod filters;
mod invalid_input;
mod permissions;
mod publish;
mod shutdown;
mod stalled_archive;
mod streams;
mod subscribe;
