//! Verifies a client's certificate chain at most once a second. A connection checks it three times
//! at its start, and all processes of an application present the same one after a failover.

use std::collections::HashSet;
use std::sync::Arc;

use parking_lot::Mutex;
use rustls::client::danger::HandshakeSignatureValid;
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{DigitallySignedStruct, DistinguishedName, Error, SignatureScheme};

/// Gives the same results as `inner`, whose arguments are the whole key of the cache.
#[derive(Debug)]
pub(super) struct CachingVerifier {
    inner: Arc<dyn ClientCertVerifier>,
    /// The certificates without intermediates that are valid in one second.
    valid: Mutex<(u64, HashSet<Vec<u8>>)>,
}

impl CachingVerifier {
    pub(super) fn new(inner: Arc<dyn ClientCertVerifier>) -> Self {
        Self { inner, valid: Mutex::default() }
    }
}

impl ClientCertVerifier for CachingVerifier {
    fn verify_client_cert(
        &self,
        certificate: &CertificateDer,
        intermediates: &[CertificateDer],
        now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        // A client chooses how many bytes of intermediates it sends.
        if !intermediates.is_empty() {
            return self.inner.verify_client_cert(certificate, intermediates, now);
        }
        let (unix_seconds, certificates) = &mut *self.valid.lock();
        if std::mem::replace(unix_seconds, now.as_secs()) != now.as_secs() {
            certificates.clear();
        }
        if !certificates.contains(&certificate[..]) {
            self.inner.verify_client_cert(certificate, &[], now)?;
            certificates.insert(certificate.to_vec());
        }
        Ok(ClientCertVerified::assertion())
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        self.inner.root_hint_subjects()
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.inner.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.inner.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.inner.supported_verify_schemes()
    }
}
