//! What an authenticated client may do: the permission of each call, and the checks of its fields.
//!
//! An unsalted hash confirms a guessed payload. A fingerprint, a certificate or a digest therefore
//! needs the same permission as the messages that it covers.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use rivenhall_api::proto::Method;
use rivenhall_protocol::{
    Headers, Message, MessageCertificate, MessageId, ProducerName, SubjectPattern,
};
use tonic::{Extensions, Status};

use crate::log_limiter::LogLimiter;
use crate::permissions::{ClientEntry, ClientName};

#[derive(Debug, thiserror::Error)]
#[error("client {client} may not {action}; see its `{key}` in the node's clients.toml")]
pub(super) struct PermissionDenied {
    client: ClientName,
    action: String,
    key: &'static str,
}

impl From<PermissionDenied> for Status {
    fn from(error: PermissionDenied) -> Self {
        Self::permission_denied(error.to_string())
    }
}

type Result<T = ()> = std::result::Result<T, PermissionDenied>;

/// Has a rate limit per client and permission, so that one client's retries hide no other denial.
#[derive(Default)]
pub(super) struct DenialLog(Mutex<BTreeMap<(ClientName, &'static str), LogLimiter>>);

impl DenialLog {
    fn log_denial(&self, PermissionDenied { client, action, key }: &PermissionDenied) {
        let admission =
            self.0.lock().entry((client.clone(), key)).or_default().admit_line(Instant::now());
        if let Some(suppressed_count) = admission {
            // `action` contains the client's text, which a string field escapes.
            tracing::warn!(%client, action, key, suppressed_count, "permission denied");
        }
    }
}

/// The client of one connection. The connection is closed if this changes.
pub(super) struct Caller {
    pub(super) name: ClientName,
    permissions: ClientEntry,
    denial_log: Arc<DenialLog>,
}

impl PartialEq for Caller {
    fn eq(&self, other: &Self) -> bool {
        self.name == other.name && self.permissions == other.permissions
    }
}

impl Caller {
    pub(super) fn new(name: ClientName, entry: &ClientEntry, denial_log: Arc<DenialLog>) -> Self {
        // The client's other certificates do not concern this connection.
        Self {
            name,
            permissions: ClientEntry { serials: Vec::new(), any_serial: false, ..entry.clone() },
            denial_log,
        }
    }

    pub(super) fn from_extensions(extensions: &Extensions) -> Arc<Self> {
        extensions.get::<Arc<Self>>().expect("every call has a caller").clone()
    }

    /// `Method` is generated from the schema, so a new RPC does not compile without an entry here.
    pub(super) fn check_method(&self, method: Method) -> Result {
        let ClientEntry { publish, subscribe, consumers, admin, .. } = &self.permissions;
        let (is_allowed, key) = match method {
            // These disclose nothing about any message, and clients need the status for failover.
            Method::GetStatus
            | Method::GetEncryptionKeys
            | Method::GetEvidence
            | Method::GetProducer
            | Method::GetGovernance => return Ok(()),
            Method::Publish | Method::PublishSessions => (!publish.is_empty(), "publish"),
            Method::Subscribe | Method::FindCursor => (!subscribe.is_empty(), "subscribe"),
            Method::GetCertificate | Method::GetMessage => {
                (!subscribe.is_empty() || !publish.is_empty(), "subscribe")
            }
            Method::CommitCursor => (!consumers.is_empty(), "consumers"),
            Method::ListConsumers => (!consumers.is_empty() || *admin, "consumers"),
            Method::SetAbandoned | Method::Settle | Method::SubmitApprovals => (*admin, "admin"),
        };
        self.require_permission(is_allowed, key, format_args!("call {method:?}"))
    }

    pub(super) fn is_admin(&self) -> bool {
        self.permissions.admin
    }

    pub(super) fn check_producer(&self, producer: &ProducerName) -> Result {
        let is_allowed = self.may_use_producer(producer);
        self.require_permission(is_allowed, "producers", format_args!("use producer {producer}"))
    }

    pub(super) fn check_consumer(&self, consumer: &str) -> Result {
        let is_allowed = self.may_use_consumer(consumer);
        self.require_permission(is_allowed, "consumers", format_args!("use consumer {consumer}"))
    }

    pub(super) fn check_publish(&self, subject: &str) -> Result {
        let is_allowed = self.may_publish(subject);
        // The subject's length is not validated yet.
        self.require_permission(is_allowed, "publish", format_args!("publish to {subject:.255}"))
    }

    /// Returns the filter of a subscription, in which no pattern means every subject. A pattern
    /// that is too wide is refused, since narrowing it would hide messages without notice.
    pub(super) fn resolve_filter(
        &self,
        requested: Vec<SubjectPattern>,
    ) -> Result<Vec<SubjectPattern>> {
        if requested.is_empty() {
            let any_subject = SubjectPattern::new_any();
            if !self.may_subscribe(&any_subject) && !self.permissions.subscribe.is_empty() {
                return Ok(self.permissions.subscribe.clone());
            }
            self.check_subscribe(&any_subject)?;
        }
        requested.iter().try_for_each(|pattern| self.check_subscribe(pattern))?;
        Ok(requested)
    }

    /// The client must be able to read the message, or to publish it through a node of `own_firm`:
    /// a producer's name is unique only within its firm. The error does not name the subject.
    pub(super) fn check_certificate(
        &self,
        certificate: &MessageCertificate,
        own_firm: &str,
    ) -> Result {
        let MessageCertificate { id, firm, subject, producer, .. } = certificate;
        self.check_lookup(*id, subject, producer, firm == own_firm)
    }

    /// The client must be able to read the message. If that is private, it is enough that the client
    /// may publish it, because a retry decrypts the original in order to compare it.
    pub(super) fn check_message(
        &self,
        id: MessageId,
        message: &Message,
        is_own_firm: bool,
    ) -> Result {
        let is_private = message.headers.get(Headers::ENVELOPE_KEY).is_some();
        self.check_lookup(id, message.subject, message.producer, is_own_firm && is_private)
    }

    fn check_lookup(
        &self,
        id: MessageId,
        subject: &str,
        producer: &str,
        is_open_to_publisher: bool,
    ) -> Result {
        let may_read = self.permissions.subscribe.iter().any(|pattern| pattern.matches(subject));
        let may_publish = is_open_to_publisher
            && self.may_publish(subject)
            && producer.parse().is_ok_and(|producer| self.may_use_producer(&producer));
        self.require_permission(
            may_read || may_publish,
            "subscribe",
            format_args!("read message {id}"),
        )
    }

    fn check_subscribe(&self, requested: &SubjectPattern) -> Result {
        let is_allowed = self.may_subscribe(requested);
        self.require_permission(
            is_allowed,
            "subscribe",
            format_args!("read the subjects {requested}"),
        )
    }

    pub(super) fn may_use_consumer(&self, consumer: &str) -> bool {
        self.permissions.consumers.iter().any(|pattern| pattern.matches(consumer))
    }

    /// Subscribers see the names of unnamed producers, so such a name states its owner. Any other
    /// client could use up the producer's numbers, or test guesses of its payloads as retries.
    fn may_use_producer(&self, producer: &ProducerName) -> bool {
        producer.get_owner() == Some(self.name.as_str())
            || self.permissions.producers.iter().any(|pattern| pattern.matches(producer.as_str()))
    }

    fn may_publish(&self, subject: &str) -> bool {
        self.permissions.publish.iter().any(|pattern| pattern.matches(subject))
    }

    fn may_subscribe(&self, requested: &SubjectPattern) -> bool {
        self.permissions.subscribe.iter().any(|pattern| pattern.covers(requested))
    }

    /// Logs a denial, so call it only for a request that then fails.
    fn require_permission(
        &self,
        is_allowed: bool,
        key: &'static str,
        action: impl Display,
    ) -> Result {
        if is_allowed {
            return Ok(());
        }
        let denial =
            PermissionDenied { client: self.name.clone(), action: action.to_string(), key };
        self.denial_log.log_denial(&denial);
        Err(denial)
    }
}
