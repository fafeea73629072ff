//! Private messages: `sender` has the readers' keys and this firm's sessions, and `reader` verifies
//! and decrypts what any firm has sent. The envelope itself is in `rivenhall-envelope`.

mod reader;
mod sender;

use rivenhall_envelope::DisclosedCertificate;

pub use self::reader::Access;
pub(crate) use self::reader::{Decryptor, PrivateContent};
pub(crate) use self::sender::{Encryptor, SenderSession};
use crate::{Client, DeliveredMessage, Error};

impl Client {
    /// Returns the certificate of `message` with its payload. For a private message, that is the
    /// envelope and the key of this one message, with which an auditor can decrypt no other.
    pub async fn disclose_message(
        &self,
        message: &DeliveredMessage,
    ) -> Result<DisclosedCertificate, Error> {
        let (id, access) = (message.id(), message.access());
        if !access.is_readable() {
            return Err(Error::Rejected(format!("cannot disclose message {id}: {access}")));
        }
        let (certificate, payload) = (self.get_certificate(id).await?, message.certified_payload());
        let message_key = message.private.as_ref().and_then(|content| content.message_key);
        let disclosed = DisclosedCertificate::new(certificate, payload, message_key);
        disclosed.open(self.committee()).map_err(|error| {
            Error::Rejected(format!("message {id} does not match its certificate: {error}"))
        })?;
        Ok(disclosed)
    }
}
