//! The methods behind `Certificate`.

use rivenhall_api::CommitteeFile;
use rivenhall_client::{
    self as client, Client, DisclosedCertificate, MessageKey, VerifiedCertificate,
};
use serde::{Serialize, Serializer};

use crate::call::{Call, Response, decode_request};
use crate::error::{Error, Result};
use crate::values::{ByteSlice, encode_id, encode_requirements};

pub(crate) fn get_certificate(call: &mut Call, request: Vec<u8>) -> Result<Response> {
    let client = call.get_resource::<Client>()?;
    let (key, disclose): (&str, bool) = decode_request(&request)?;
    let key: MessageKey = key.parse()?;
    let certificate = if disclose {
        let message = call.wait_for(&client, client.get_message(key))??;
        let document = call.wait_for(&client, client.disclose_message(&message))??;
        VerifiedCertificate::open(document, client.committee())?
    } else {
        VerifiedCertificate::from_verified(call.wait_for(&client, client.get_certificate(key))??)
    };
    Response::encode(EncodedCertificate(certificate))
}

pub(crate) fn parse_certificate(_: &mut Call, request: Vec<u8>) -> Result<Response> {
    let (json, committee_path): (&str, &str) = decode_request(&request)?;
    let (_, committee) = CommitteeFile::load_with_committee(committee_path)
        .map_err(|error| client::Error::Profile(error.into()))?;
    Response::encode(EncodedCertificate(VerifiedCertificate::from_json(json, &committee)?))
}

/// Takes the JSON of a verified certificate without a disclosure.
pub(crate) fn verify_payload(_: &mut Call, request: Vec<u8>) -> Result<Response> {
    let (json, payload) = decode_request(&request)?;
    let document =
        DisclosedCertificate::from_json(json).map_err(|it| Error::Internal(it.to_string()))?;
    VerifiedCertificate::from_verified(document.certificate).verify_payload(payload)?;
    Response::encode(())
}

/// Java keeps all of a certificate, because its garbage collector does not see native memory.
pub(crate) struct EncodedCertificate(pub(crate) VerifiedCertificate);

impl Serialize for EncodedCertificate {
    fn serialize<S: Serializer>(&self, serializer: S) -> std::result::Result<S::Ok, S::Error> {
        let (certificate, content) = (self.0.certificate(), self.0.content());
        let fields = (
            self.0.to_json(),
            encode_id(certificate.id),
            (&certificate.firm, &certificate.producer, certificate.producer_sequence),
            &certificate.subject,
            encode_requirements(&certificate.requires),
            Vec::from_iter(certificate.headers.iter()),
            certificate.fingerprint.0,
            content.map(|content| ByteSlice(&content.plaintext)),
            content.and_then(|content| content.readers.as_ref()),
        );
        fields.serialize(serializer)
    }
}
