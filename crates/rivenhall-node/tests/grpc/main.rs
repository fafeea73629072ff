//! The client API of in-process nodes, through the generated gRPC client.

mod backpressure;
mod cluster;
mod confirmation;
mod connection;
mod copies;
mod filters;
mod interceptor;
mod invalid_input;
mod permissions;
mod publish;
mod sessions;
mod shutdown;
mod stalled_archive;
mod stored_encoding;
mod streams;
mod subscribe;
mod unix_socket;
