//! A firm's certificate authority, and the node and client certificates that it issues.

use rcgen::ExtendedKeyUsagePurpose::{self, ClientAuth, ServerAuth};
use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, Error, IsCa, KeyPair,
    KeyUsagePurpose, PKCS_ECDSA_P256_SHA256,
};
use rivenhall_api::tls::{get_client_tls_name, get_node_tls_name};
use rivenhall_protocol::NodeId;

/// A certificate and its ECDSA P-256 private key, which every gRPC implementation supports.
pub(super) struct Credentials {
    pub(super) certificate_pem: String,
    pub(super) key_pem: String,
}

pub(super) struct FirmAuthority {
    issuer: CertifiedIssuer<'static, KeyPair>,
}

impl FirmAuthority {
    pub(super) fn generate(firm: &str) -> Result<Self, Error> {
        Self::from_key(firm, KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?)
    }

    pub(super) fn from_key(firm: &str, key: KeyPair) -> Result<Self, Error> {
        let mut params = CertificateParams::default();
        params.distinguished_name.push(DnType::CommonName, format!("Rivenhall CA of {firm}"));
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
        Ok(Self { issuer: CertifiedIssuer::self_signed(params, key)? })
    }

    pub(super) fn export_credentials(&self) -> Credentials {
        Credentials {
            certificate_pem: self.issuer.pem(),
            key_pem: self.issuer.key().serialize_pem(),
        }
    }

    /// A node both accepts and dials connections.
    pub(super) fn issue_node_credentials(&self, node: NodeId) -> Result<Credentials, Error> {
        self.issue_credentials(get_node_tls_name(node), vec![ServerAuth, ClientAuth])
    }

    pub(super) fn issue_client_credentials(&self, client_name: &str) -> Result<Credentials, Error> {
        self.issue_credentials(get_client_tls_name(client_name), vec![ClientAuth])
    }

    fn issue_credentials(
        &self,
        dns_name: String,
        purposes: Vec<ExtendedKeyUsagePurpose>,
    ) -> Result<Credentials, Error> {
        let mut params = CertificateParams::new([dns_name.clone()])?;
        params.distinguished_name.push(DnType::CommonName, dns_name);
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages = purposes;
        params.use_authority_key_identifier_extension = true;
        let key = KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?;
        let certificate_pem = params.signed_by(&key, &self.issuer)?.pem();
        Ok(Credentials { certificate_pem, key_pem: key.serialize_pem() })
    }
}
