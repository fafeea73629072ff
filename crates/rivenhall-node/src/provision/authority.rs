//! A firm's certificate authority, and the node and client certificates that it issues.

use std::time::SystemTime;

use rcgen::ExtendedKeyUsagePurpose::{self, ClientAuth, ServerAuth};
use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, Error, IsCa, KeyPair,
    KeyUsagePurpose, PKCS_ECDSA_P256_SHA256,
};
use rivenhall_api::tls::{get_client_tls_name, get_node_tls_name};
use rivenhall_protocol::NodeId;
use rustls::RootCertStore;

use crate::certificate::SerialNumber;
use crate::permissions::ClientName;

/// A certificate and its ECDSA P-256 private key, which every gRPC implementation supports.
pub(super) struct Credentials {
    pub(super) certificate_pem: String,
    pub(super) key_pem: String,
    pub(super) serial: SerialNumber,
}

pub(super) struct FirmAuthority {
    issuer: CertifiedIssuer<'static, KeyPair>,
}

impl FirmAuthority {
    pub(super) fn generate(firm: &str) -> Result<Self, Error> {
        Self::from_key(firm, KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?)
    }

    pub(super) fn from_pem(firm: &str, key_pem: &str) -> Result<Self, Error> {
        Self::from_key(firm, KeyPair::from_pem(key_pem)?)
    }

    /// The certificate does not expire: it is trusted for as long as the committee file lists it.
    fn from_key(firm: &str, key: KeyPair) -> Result<Self, Error> {
        let mut params = CertificateParams::default();
        params.distinguished_name.push(DnType::CommonName, format!("Rivenhall CA of {firm}"));
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
        Ok(Self { issuer: CertifiedIssuer::self_signed(params, key)? })
    }

    pub(super) fn is_trusted_by(&self, store: &RootCertStore) -> bool {
        let public_key = self.issuer.key().public_key_raw();
        store.roots.iter().any(|root| root.subject_public_key_info.ends_with(public_key))
    }

    pub(super) fn export_certificate(&self) -> String {
        self.issuer.pem()
    }

    pub(super) fn export_key(&self) -> String {
        self.issuer.key().serialize_pem()
    }

    /// A node both accepts and dials connections.
    pub(super) fn issue_node_credentials(
        &self,
        node: NodeId,
        expires_at: SystemTime,
    ) -> Result<Credentials, Error> {
        self.issue_credentials(get_node_tls_name(node), vec![ServerAuth, ClientAuth], expires_at)
    }

    pub(super) fn issue_client_credentials(
        &self,
        name: &ClientName,
        expires_at: SystemTime,
    ) -> Result<Credentials, Error> {
        self.issue_credentials(get_client_tls_name(name.as_str()), vec![ClientAuth], expires_at)
    }

    /// The validity starts in the distant past, so that no clock skew can reject a new certificate.
    fn issue_credentials(
        &self,
        dns_name: String,
        purposes: Vec<ExtendedKeyUsagePurpose>,
        expires_at: SystemTime,
    ) -> Result<Credentials, Error> {
        let mut params = CertificateParams::new([dns_name.clone()])?;
        params.distinguished_name.push(DnType::CommonName, dns_name);
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages = purposes;
        params.not_after = expires_at.into();
        params.use_authority_key_identifier_extension = true;
        let key = KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?;
        let certificate = params.signed_by(&key, &self.issuer)?;
        let serial = SerialNumber::from_certificate(certificate.der())
            .map_err(|_| Error::CouldNotParseCertificate)?;
        Ok(Credentials { certificate_pem: certificate.pem(), key_pem: key.serialize_pem(), serial })
    }
}
