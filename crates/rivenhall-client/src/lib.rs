//! Rivenhall's producer and subscriber, with retry and failover among the nodes of one firm.
//!
//! A [`Client`] creates [`Producer`]s and [`Subscriber`]s. Every publish ends in one of three
//! [`Outcome`]s. All handles are owned, `Send` and free of lifetimes, and need a Tokio runtime.
//!
//! ```no_run
//! use rivenhall_client::{Client, ProducerOptions, Publication, SubscribeOptions};
//!
//! # async fn run() -> Result<(), Box<dyn std::error::Error>> {
//! let client = Client::connect("cluster/firm-0/client.toml").await?;
//! let producer = client.create_producer(ProducerOptions::default())?;
//! let pending = producer.publish(Publication::new("settlement.order", "pay 100")).await;
//! let receipt = pending.await.into_result()?.receipt;
//!
//! let mut subscriber = client.subscribe(SubscribeOptions::default())?;
//! while subscriber.read_message().await?.fingerprint() != receipt.fingerprint {}
//! # Ok(())
//! # }
//! ```

mod certificate;
mod client;
mod consumer;
mod error;
mod freshness;
mod governance;
mod lookups;
mod multiplexer;
mod observed;
mod outcome;
mod pool;
mod privacy;
mod producer;
mod publication;
mod retention;
mod selector;
mod subscriber;

pub use bytes::Bytes;
pub use certificate::{InvalidCertificate, VerifiedCertificate};
pub use client::Client;
pub use consumer::Consumer;
pub use error::Error;
pub use lookups::NodeTime;
pub use outcome::{Certified, Failure, FailureReason, Outcome, PendingOutcome, PublishError};
pub use privacy::Access;
pub use producer::{Producer, ProducerCounters, ProducerOptions};
pub use publication::Publication;
pub use rivenhall_api::Profile;
pub use rivenhall_api::proto::{ConsumerStatus, GetStatusResponse as NodeStatus, RefusalReason};
pub use rivenhall_envelope::{DisclosedCertificate, DisclosedContent, EnvelopeError};
pub use rivenhall_protocol::{
    Committee, ConsumerName, Cursor, Digest, EncryptionKey, EquivocationProof, Headers,
    InvalidInput, MessageCertificate, MessageId, MessageKey, NodeId, ProducerName, Receipt,
    Requirement, Sequence, SubjectPattern,
};
pub use subscriber::{DeliveredMessage, SubscribeOptions, Subscriber};

/// Compiles the example in the manual.
#[cfg(doctest)]
#[doc = include_str!("../../../docs/usage/client.md")]
struct Manual;
