//! The fields of a TLS certificate that rustls does not expose: its serial number, expiry and usage.

use std::fmt;
use std::time::SystemTime;

use rivenhall_api::tls::create_crypto_provider;
use rivenhall_protocol::InvalidInput;
use rustls::client::verify_server_cert_signed_by_trust_anchor;
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::{CertificateError, Error, RootCertStore};
use serde::{Deserialize, Serialize};
use x509_cert::der::Decode;
use x509_cert::ext::pkix::KeyUsage;
use x509_cert::{Certificate, TbsCertificate};

/// Lower-case hexadecimal digits without leading zeros.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct SerialNumber(String);

impl SerialNumber {
    pub(crate) fn from_certificate(certificate: &CertificateDer) -> Result<Self, Error> {
        Ok(Self::from_digits(&hex::encode(
            parse_certificate(certificate)?.serial_number.as_bytes(),
        )))
    }

    fn from_digits(digits: &str) -> Self {
        Self(digits.trim_start_matches('0').to_lowercase())
    }
}

/// Accepts both forms that OpenSSL prints.
impl TryFrom<String> for SerialNumber {
    type Error = InvalidInput;

    fn try_from(text: String) -> Result<Self, InvalidInput> {
        let serial = Self::from_digits(&text.replace(':', ""));
        if serial.0.is_empty() || !serial.0.bytes().all(|byte| byte.is_ascii_hexdigit()) {
            let rule = "expected hexadecimal digits, as `openssl x509 -noout -serial` prints them";
            return Err(InvalidInput::new("serial number", text, rule));
        }
        Ok(serial)
    }
}

impl fmt::Display for SerialNumber {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// The earliest `notAfter` in `chain`.
pub(crate) fn get_expiry_time(chain: &[CertificateDer]) -> Result<SystemTime, Error> {
    let certificates = chain.iter().map(parse_certificate).collect::<Result<Vec<_>, _>>()?;
    let times = certificates.iter().map(|fields| fields.validity.not_after.to_system_time());
    times.min().ok_or(Error::NoCertificatesPresented)
}

/// Checks that the peers and clients that dial a node accept `chain` from it.
pub(crate) fn verify_server_usage(
    chain: &[CertificateDer],
    roots: &RootCertStore,
) -> Result<(), Error> {
    let (end_entity, intermediates) = chain.split_first().ok_or(Error::NoCertificatesPresented)?;
    verify_server_cert_signed_by_trust_anchor(
        &end_entity.try_into()?,
        roots,
        intermediates,
        UnixTime::now(),
        create_crypto_provider().signature_verification_algorithms.all,
    )?;
    // rustls ignores this extension, but RFC 8446 requires the bit and other clients enforce it.
    match parse_certificate(end_entity)?.get::<KeyUsage>() {
        Ok(Some((_, usage))) if !usage.digital_signature() => {
            Err(CertificateError::InvalidPurpose.into())
        }
        _ => Ok(()),
    }
}

fn parse_certificate(certificate: &CertificateDer) -> Result<TbsCertificate, Error> {
    let certificate =
        Certificate::from_der(certificate).map_err(|_| CertificateError::BadEncoding)?;
    Ok(certificate.tbs_certificate)
}
