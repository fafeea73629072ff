//! The expiry of the certificates that clients use. `clients.toml` has only their serial numbers,
//! so a node learns it from connections.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::SystemTime;

use parking_lot::Mutex;
use rustls::pki_types::CertificateDer;

use crate::certificate::{SerialNumber, get_expiry_time};
use crate::permissions::{ClientName, ClientsFile};

#[derive(PartialEq)]
pub(crate) struct ClientCertificate {
    serial: SerialNumber,
    expires_at: SystemTime,
}

/// Each client's certificates, with that of its newest connection last. That one counts also after
/// the connection has ended, because a client may run only once a day.
#[derive(Default)]
pub(crate) struct ClientCertificates(Mutex<BTreeMap<ClientName, Vec<Arc<ClientCertificate>>>>);

impl ClientCertificates {
    /// The connection that authenticated with `chain` must hold the result while it is open.
    pub(crate) fn record_connection(
        &self,
        client: &ClientName,
        chain: &[CertificateDer],
    ) -> Option<Arc<ClientCertificate>> {
        let serial = SerialNumber::from_certificate(chain.first()?).ok()?;
        let certificate = ClientCertificate { serial, expires_at: get_expiry_time(chain).ok()? };
        let mut clients = self.0.lock();
        let certificates = clients.entry(client.clone()).or_default();
        let index = certificates.iter().position(|known| **known == certificate);
        let certificate = index.map_or(certificate.into(), |index| certificates.remove(index));
        certificates.push(certificate.clone());
        Some(certificate)
    }

    /// Forgets the revoked and replaced certificates, and returns each client's earliest expiry.
    pub(crate) fn collect_expiries(&self, listed: &ClientsFile) -> Vec<(ClientName, SystemTime)> {
        let mut expiries = Vec::new();
        self.0.lock().retain(|client, certificates| {
            // Like an open connection, this reference keeps the certificate.
            let _newest = certificates.last().cloned();
            let is_listed =
                |serial: &_| listed.get(client).is_some_and(|it| it.accepts_serial(serial));
            certificates.retain(|it| Arc::strong_count(it) > 1 && is_listed(&it.serial));
            let earliest = certificates.iter().map(|it| it.expires_at).min();
            expiries.extend(earliest.map(|expires_at| (client.clone(), expires_at)));
            earliest.is_some()
        });
        expiries
    }
}
