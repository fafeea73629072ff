//! Rivenhall's node runtime: peer transport, gRPC service, HTTP and configuration.

pub mod process;
