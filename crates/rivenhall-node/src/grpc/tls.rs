//! Authentication of clients: a certificate from the node's own firm that `clients.toml` lists.

use std::sync::Arc;

use rivenhall_api::CLEARTEXT_PROTOCOL;
use rivenhall_api::tls::{
    create_config_builder, create_crypto_provider, find_client_name, get_client_tls_name,
};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::server::danger::ClientCertVerifier;
use rustls::{RootCertStore, ServerConfig};
use tokio_rustls::TlsAcceptor;

use super::authorization::{Caller, DenialLog};
use super::verifier_cache::CachingVerifier;
use crate::certificate::SerialNumber;
use crate::permissions::{ClientName, ClientsFile};

#[derive(Debug, thiserror::Error)]
pub(super) enum AuthenticationError {
    #[error(transparent)]
    Tls(#[from] rustls::Error),
    #[error(
        "the certificate is not a client certificate; use one with the DNS name {}",
        get_client_tls_name("NAME")
    )]
    NotClient,
    #[error(
        "the certificate of client {name} with serial number {serial} is revoked, or the node has \
         not reloaded the clients.toml that lists it"
    )]
    Unlisted { name: ClientName, serial: SerialNumber },
}

pub(crate) struct ClientTls {
    pub(super) tcp_acceptor: TlsAcceptor,
    pub(super) unix_acceptor: TlsAcceptor,
    verifier: Arc<dyn ClientCertVerifier>,
    pub(crate) clients: ClientsFile,
    denial_log: Arc<DenialLog>,
}

impl ClientTls {
    pub(crate) fn new(
        firm_roots: RootCertStore,
        clients: ClientsFile,
        chain: Vec<CertificateDer<'static>>,
        key: PrivateKeyDer<'static>,
    ) -> Result<Self, rustls::Error> {
        let verifier = WebPkiClientVerifier::builder_with_provider(
            firm_roots.into(),
            create_crypto_provider(),
        )
        .build()
        .map_err(|error| rustls::Error::General(error.to_string()))?;
        let verifier = Arc::new(CachingVerifier::new(verifier));
        let mut config = create_config_builder(ServerConfig::builder_with_provider)
            .with_client_cert_verifier(verifier.clone())
            .with_single_cert(chain, key)?;
        config.alpn_protocols = vec![b"h2".to_vec()];
        // A resumed session does not prove that the client still has its private key.
        config.send_tls13_tickets = 0;
        let mut unix_config = config.clone();
        unix_config.alpn_protocols.push(CLEARTEXT_PROTOCOL.to_vec());
        Ok(Self {
            tcp_acceptor: Arc::new(config).into(),
            unix_acceptor: Arc::new(unix_config).into(),
            verifier,
            clients,
            denial_log: Arc::default(),
        })
    }

    /// `chain` comes from a completed handshake, which may predate a reload.
    pub(super) fn authenticate_client(
        &self,
        chain: &[CertificateDer],
    ) -> Result<Caller, AuthenticationError> {
        let (certificate, intermediates) =
            chain.split_first().ok_or(rustls::Error::NoCertificatesPresented)?;
        self.verifier.verify_client_cert(certificate, intermediates, UnixTime::now())?;
        // The firm's CA also issues node certificates.
        let name = find_client_name(certificate).and_then(|name| name.parse().ok());
        let name = name.ok_or(AuthenticationError::NotClient)?;
        let serial = SerialNumber::from_certificate(certificate)?;
        match self.clients.get(&name) {
            Some(entry) if entry.accepts_serial(&serial) => {
                Ok(Caller::new(name, entry, self.denial_log.clone()))
            }
            _ => Err(AuthenticationError::Unlisted { name, serial }),
        }
    }
}
