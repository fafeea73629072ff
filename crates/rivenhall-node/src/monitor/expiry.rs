//! Warnings about the TLS certificates of the node and its clients.

use std::time::{Duration, SystemTime};

use crate::trust::SharedTrust;

const EXPIRY_WARNING_PERIOD: Duration = Duration::from_secs(30 * 24 * 3600);

pub(super) fn list_expiry_warnings(trust: &SharedTrust) -> impl Iterator<Item = String> {
    let node_warning = describe_expiry(trust.get_current().expires_at)
        .map(|expiry| format!("tls.certificate {expiry}; run `rivenhall tls renew`"));
    node_warning.into_iter().chain(describe_client_expiry(trust))
}

/// Names only the earliest, since a firm often issues hundreds of certificates together.
fn describe_client_expiry(trust: &SharedTrust) -> Option<String> {
    let (client, expires_at) = trust.list_client_expiries().into_iter().min_by_key(|it| it.1)?;
    let expiry = describe_expiry(expires_at)?;
    Some(format!(
        "the certificate of client {client} {expiry}; run `rivenhall client renew`, \
         and give the client its new files"
    ))
}

fn describe_expiry(expires_at: SystemTime) -> Option<String> {
    let verb = match expires_at.duration_since(SystemTime::now()) {
        Ok(remaining) if remaining > EXPIRY_WARNING_PERIOD => return None,
        Ok(_) => "expires",
        Err(_) => "expired",
    };
    Some(format!("{verb} at {}", humantime::format_rfc3339_seconds(expires_at)))
}
