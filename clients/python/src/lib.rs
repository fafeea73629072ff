//! `rivenhall._native`: the Rust client as Python classes.
//!
//! A method that can wait returns an [`operation::Operation`], which the Python package either
//! blocks on or awaits. `rivenhall/_native.pyi` has the types.

mod certificate;
mod client;
mod consumer;
mod cursor;
mod error;
mod ids;
mod operation;
mod producer;
mod runtime;
mod subscriber;

#[pyo3::pymodule]
mod _native {
    use tracing_subscriber::filter::{EnvFilter, LevelFilter};

    #[pymodule_export]
    use crate::{
        certificate::Certificate,
        client::{Client, NodeStatus, ProducerStatus},
        consumer::{Consumer, ConsumerStatus},
        cursor::Cursor,
        ids::{MessageId, Requirement},
        operation::{Operation, WakeQueue},
        producer::{PendingReceipt, Producer, ProducerCounters, Receipt},
        subscriber::{Message, Subscriber},
    };

    /// Logs to standard error, because `logging` would need the GIL on the runtime's threads.
    #[pymodule_init]
    fn initialize_logging() {
        let filter = EnvFilter::builder()
            .with_env_var("RIVENHALL_LOG")
            .with_default_directive(LevelFilter::WARN.into())
            .from_env_lossy();
        let subscriber = tracing_subscriber::fmt().with_env_filter(filter);
        let _ = subscriber.with_writer(std::io::stderr).with_ansi(false).try_init();
    }
}
