//! Verifies a node's certificate against the authorities of its own firm only.
//!
//! webpki tries every trust anchor with the issuer's name, and stops after 100 signature checks. In
//! a store of all firms' anchors, copies of one firm's name would therefore invalidate its nodes.

use std::collections::HashMap;
use std::sync::Arc;

use rivenhall_api::tls::{create_crypto_provider, find_node_id, get_node_server_name};
use rivenhall_protocol::NodeId;
use rustls::client::danger::HandshakeSignatureValid;
use rustls::client::verify_server_name;
use rustls::crypto::{WebPkiSupportedAlgorithms, verify_tls13_signature};
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::{
    CertificateError, DigitallySignedStruct, DistinguishedName, Error, PeerIncompatible,
    RootCertStore, SignatureScheme,
};

#[derive(Debug)]
pub(super) struct NodeVerifier {
    /// Indexed by node. `None` for a removed one.
    firm_names: Vec<Option<String>>,
    /// By firm name.
    firm_verifiers: HashMap<String, Arc<dyn ClientCertVerifier>>,
    algorithms: WebPkiSupportedAlgorithms,
}

impl NodeVerifier {
    pub(super) fn new(
        firm_names: Vec<Option<String>>,
        firm_roots: HashMap<String, RootCertStore>,
    ) -> Self {
        let provider = create_crypto_provider();
        let create_verifier = |(firm, roots): (String, RootCertStore)| {
            let builder =
                WebPkiClientVerifier::builder_with_provider(roots.into(), provider.clone());
            Some((firm, builder.build().ok()?))
        };
        let firm_verifiers = firm_roots.into_iter().filter_map(create_verifier).collect();
        Self { firm_names, firm_verifiers, algorithms: provider.signature_verification_algorithms }
    }

    pub(super) fn verify_node(
        &self,
        node: NodeId,
        end_entity: &CertificateDer,
        intermediates: &[CertificateDer],
        now: UnixTime,
    ) -> Result<(), Error> {
        let firm = self.firm_names.get(node.index()).ok_or(CertificateError::NotValidForName)?;
        let firm = firm.as_ref().ok_or(CertificateError::Revoked)?;
        let verifier = self.firm_verifiers.get(firm).ok_or(CertificateError::UnknownIssuer)?;
        verifier.verify_client_cert(end_entity, intermediates, now)?;
        verify_server_name(&ParsedCertificate::try_from(end_entity)?, &get_node_server_name(node))
    }
}

impl ClientCertVerifier for NodeVerifier {
    /// The dialer states its ID only after TLS, so the name in its certificate selects the firm.
    fn verify_client_cert(
        &self,
        end_entity: &CertificateDer,
        intermediates: &[CertificateDer],
        now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        let node = find_node_id(end_entity).ok_or(CertificateError::NotValidForName)?;
        self.verify_node(node, end_entity, intermediates, now)?;
        Ok(ClientCertVerified::assertion())
    }

    /// Hints would tell anybody who connects which firms are members.
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Err(PeerIncompatible::Tls12NotOfferedOrEnabled.into())
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls13_signature(message, certificate, signature, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}
