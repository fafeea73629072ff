//! The names in TLS certificates, and loading certificates and keys.
//!
//! Each firm has its own certificate authority. The DNS name in a certificate gives the role of its
//! holder and is never resolved, so addresses can change without new certificates.

use std::path::Path;
use std::sync::Arc;

use rivenhall_protocol::NodeId;
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::sign::CertifiedKey;
use rustls::{ConfigBuilder, ConfigSide, WantsVerifier};

use crate::file::{FileError, read_text};

const CLIENT_NAME_SUFFIX: &str = ".client.rivenhall";

/// Returns the cryptography library of every TLS connection.
pub fn create_crypto_provider() -> Arc<CryptoProvider> {
    aws_lc_rs::default_provider().into()
}

/// Starts a TLS 1.3 configuration with `builder_with_provider` of a client or a server.
pub fn create_config_builder<Side: ConfigSide>(
    builder_with_provider: fn(Arc<CryptoProvider>) -> ConfigBuilder<Side, rustls::WantsVersions>,
) -> ConfigBuilder<Side, WantsVerifier> {
    builder_with_provider(create_crypto_provider())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("aws-lc-rs supports TLS 1.3")
}

/// Returns the DNS name in the certificate of `node`.
pub fn get_node_tls_name(node: NodeId) -> String {
    format!("node-{}.rivenhall", node.0)
}

/// Returns [`get_node_tls_name`] in the form that rustls verifies.
pub fn get_node_server_name(node: NodeId) -> ServerName<'static> {
    ServerName::try_from(get_node_tls_name(node)).expect("node-N.rivenhall is a DNS name")
}

/// Returns the DNS name in the certificate of the client `client_name`.
pub fn get_client_tls_name(client_name: &str) -> String {
    format!("{client_name}{CLIENT_NAME_SUFFIX}")
}

/// Returns the client that `certificate` names, if any. It does not verify the certificate.
pub fn find_client_name(certificate: &CertificateDer<'_>) -> Option<String> {
    find_dns_name(certificate, |name| name.strip_suffix(CLIENT_NAME_SUFFIX).map(str::to_owned))
}

/// Returns the first node that `certificate` names, if any. It does not verify the certificate.
pub fn find_node_id(certificate: &CertificateDer<'_>) -> Option<NodeId> {
    find_dns_name(certificate, |name| {
        name.strip_prefix("node-")?.strip_suffix(".rivenhall")?.parse().ok().map(NodeId)
    })
}

fn find_dns_name<T>(
    certificate: &CertificateDer<'_>,
    parse_name: impl Fn(&str) -> Option<T>,
) -> Option<T> {
    let certificate = webpki::EndEntityCert::try_from(certificate).ok()?;
    certificate.valid_dns_names().find_map(|name| parse_name(&name.to_ascii_lowercase()))
}

/// Reads a PEM file with a certificate and, after it, any intermediate certificates.
pub fn load_certificate_chain(path: &Path) -> Result<Vec<CertificateDer<'static>>, FileError> {
    parse_certificates(&read_text(path)?).map_err(|error| {
        FileError::new_invalid(path, format_args!("expected a certificate in PEM format: {error}"))
    })
}

/// Reads a PEM file with an unencrypted private key.
pub fn load_private_key(path: &Path) -> Result<PrivateKeyDer<'static>, FileError> {
    PrivateKeyDer::from_pem_slice(read_text(path)?.as_bytes()).map_err(|error| {
        let reason = format!("expected an unencrypted private key in PEM format: {error}");
        FileError::new_invalid(path, reason)
    })
}

/// Like [`load_private_key`], and prefers the key of `chain`. An interrupted renewal leaves several.
pub fn load_matching_key(
    path: &Path,
    chain: &[CertificateDer<'static>],
) -> Result<PrivateKeyDer<'static>, FileError> {
    let (text, provider) = (read_text(path)?, create_crypto_provider());
    let mut keys = PrivateKeyDer::pem_slice_iter(text.as_bytes()).map_while(Result::ok);
    keys.find(|key| CertifiedKey::from_der(chain.to_vec(), key.clone_key(), &provider).is_ok())
        .map_or_else(|| load_private_key(path), Ok)
}

/// Parses one or more PEM certificates.
pub(crate) fn parse_certificates(text: &str) -> Result<Vec<CertificateDer<'static>>, pem::Error> {
    let certificates: Vec<_> =
        CertificateDer::pem_slice_iter(text.as_bytes()).collect::<Result<_, _>>()?;
    if certificates.is_empty() { Err(pem::Error::NoItemsFound) } else { Ok(certificates) }
}
