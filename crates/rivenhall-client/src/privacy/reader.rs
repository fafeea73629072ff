//! Decides what this firm gets of a private message. Public-key operations run once per session.

use std::collections::HashMap;
use std::fmt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use rivenhall_api::{FileError, read_text};
use rivenhall_envelope::{
    Context, Envelope, EnvelopeError, Keyring, MessageKey, Session, SessionHeader,
};
use rivenhall_protocol::{Committee, EncryptionKey};
use tokio::time::{Instant, sleep};

use crate::selector::compute_deadline;
use crate::{Client, DeliveredMessage};

/// Per sending firm, so that no firm evicts another's. It holds 5,000 sessions with three readers.
const MAX_CACHED_HEADER_BYTES: usize = 4 << 20;
/// While a key is missing, its file is read again at most this often.
const RELOAD_INTERVAL: Duration = Duration::from_millis(200);
const EPOCH_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Whether this client can read a message's payload.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Access {
    /// Every firm can.
    Public,
    /// Every firm in `readers` gets this same plaintext.
    Decrypted,
    /// The message is private to other firms.
    NotReader,
    /// This firm is a reader, but the profile's `encryption_keys` lack its key. The other readers may
    /// have acted on the message, so add the key and read it again.
    MissingKey,
    /// The sender has lied, and no reader gets a plaintext.
    Rejected(EnvelopeError),
}

impl Access {
    pub fn is_readable(&self) -> bool {
        matches!(self, Self::Public | Self::Decrypted)
    }

    pub fn get_rejection(&self) -> Option<&EnvelopeError> {
        if let Self::Rejected(cause) = self { Some(cause) } else { None }
    }

    /// A stable name for logs and scripts.
    pub fn code(&self) -> &'static str {
        match self {
            Self::Public => "public",
            Self::Decrypted => "decrypted",
            Self::NotReader => "not_reader",
            Self::MissingKey => "missing_key",
            Self::Rejected(_) => "rejected",
        }
    }
}

impl fmt::Display for Access {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Public => "it is public",
            Self::Decrypted => "it is decrypted",
            Self::NotReader => "this firm is not among its readers",
            Self::MissingKey => {
                "its key is not in the file that encryption_keys names in the profile"
            }
            Self::Rejected(cause) => return write!(formatter, "it is rejected: {cause}"),
        })
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct PrivateContent {
    pub(crate) access: Access,
    pub(crate) readers: Arc<[String]>,
    pub(crate) payload: Bytes,
    pub(crate) message_key: Option<MessageKey>,
}

impl PrivateContent {
    fn new_unreadable(access: Access, readers: Arc<[String]>) -> Self {
        Self { access, readers, payload: Bytes::new(), message_key: None }
    }
}

pub(crate) struct Decryptor {
    firm: String,
    keyring_path: Option<PathBuf>,
    keyring: Mutex<Arc<Keyring>>,
    /// By sending firm.
    sessions: Mutex<HashMap<String, SessionCache>>,
}

#[derive(Default)]
struct SessionCache {
    by_header: HashMap<Box<[u8]>, Arc<CheckedSession>>,
    header_bytes: usize,
}

/// The result for one session header, under the governance keys of one epoch.
struct CheckedSession {
    header: Box<[u8]>,
    sender: String,
    epoch: u64,
    /// As the sender has listed them. Empty if the list is malformed.
    readers: Arc<[String]>,
    session: Result<Session, Access>,
    /// When to try a missing key again.
    expiry_time: Option<Instant>,
}

impl CheckedSession {
    fn is_valid_for(&self, header: SessionHeader, sender: &str, epoch: u64) -> bool {
        (&*self.header, &*self.sender, self.epoch) == (header.as_bytes(), sender, epoch)
            && self.expiry_time.is_none_or(|time| Instant::now() < time)
    }

    fn decrypt_envelope(&self, envelope: &Envelope, context: Context) -> PrivateContent {
        let result = self.session.as_ref().map_err(Access::clone).and_then(|session| {
            let key = session.derive_message_key(envelope, context);
            Ok((key, envelope.decrypt(&key, context).map_err(Access::Rejected)?))
        });
        match result {
            Ok((key, plaintext)) => PrivateContent {
                access: Access::Decrypted,
                readers: self.readers.clone(),
                payload: plaintext.into(),
                message_key: Some(key),
            },
            Err(access) => PrivateContent::new_unreadable(access, self.readers.clone()),
        }
    }
}

impl Decryptor {
    pub(crate) fn load(firm: &str, keyring_path: Option<&Path>) -> Result<Self, FileError> {
        let keyring = keyring_path.map(load_keyring).transpose()?.unwrap_or_default();
        Ok(Self {
            firm: firm.to_owned(),
            keyring_path: keyring_path.map(Path::to_owned),
            keyring: Mutex::new(keyring.into()),
            sessions: Mutex::default(),
        })
    }

    fn find_session(&self, header: SessionHeader, sender: &str) -> Option<Arc<CheckedSession>> {
        self.sessions.lock().get(sender)?.by_header.get(header.as_bytes()).cloned()
    }

    fn check_session(
        &self,
        header: SessionHeader,
        sender: &str,
        committee: &Committee,
    ) -> Arc<CheckedSession> {
        let (readers, session) = match header.decode_readers(sender) {
            Ok(keys) => {
                let own_key =
                    keys.iter().find(|key| key.firm == self.firm).ok_or(Access::NotReader);
                let session =
                    own_key.and_then(|key| self.open_session(header, sender, key, committee));
                (keys.into_iter().map(|key| key.firm).collect(), session)
            }
            Err(cause) => (Arc::default(), Err(Access::Rejected(cause))),
        };
        let may_get_key = matches!(session, Err(Access::MissingKey)) && self.keyring_path.is_some();
        let checked = Arc::new(CheckedSession {
            header: header.as_bytes().into(),
            sender: sender.to_owned(),
            epoch: committee.epoch(),
            readers,
            session,
            expiry_time: may_get_key.then(|| Instant::now() + RELOAD_INTERVAL),
        });
        let mut sessions = self.sessions.lock();
        let cache = sessions.entry(sender.to_owned()).or_default();
        if cache.header_bytes > MAX_CACHED_HEADER_BYTES {
            *cache = SessionCache::default();
        }
        cache.header_bytes += checked.header.len().max(512);
        cache.by_header.insert(checked.header.clone(), checked.clone());
        checked
    }

    /// Only a client that can decrypt spends a public-key operation, so a liar slows no other.
    fn open_session(
        &self,
        header: SessionHeader,
        sender: &str,
        own_key: &EncryptionKey,
        committee: &Committee,
    ) -> Result<Session, Access> {
        let path = self.keyring_path.as_ref().ok_or(Access::MissingKey)?;
        let readers = header.verify_readers(sender, committee).map_err(Access::Rejected)?;
        let mut keyring = self.keyring.lock().clone();
        // The firm may have rotated its key since the file was read.
        if !keyring.has_key(&own_key.public_key) {
            match load_keyring(path) {
                Ok(loaded) => {
                    keyring = loaded.into();
                    *self.keyring.lock() = keyring.clone();
                }
                Err(error) => tracing::warn!(%error, "cannot reload the encryption keys"),
            }
        }
        let session = readers.open_session(&self.firm, &keyring).map_err(Access::Rejected)?;
        session.ok_or(Access::MissingKey)
    }
}

fn load_keyring(path: &Path) -> Result<Keyring, FileError> {
    read_text(path)?.parse().map_err(|reason| FileError::new_invalid(path, reason))
}

impl Client {
    /// Decrypts the private ones of `messages`, or records why it cannot. It fails only if no node
    /// proves, within `timeout`, an epoch that one of them names.
    pub(crate) async fn decrypt_messages(
        &self,
        messages: &mut [DeliveredMessage],
        timeout: Duration,
    ) -> Result<(), String> {
        let mut last_session: Option<Arc<CheckedSession>> = None;
        for message in messages.iter_mut().filter(|message| !message.headers().is_empty()) {
            let epoch =
                message.headers().get_envelope_epoch().map_err(|error| error.to_string())?;
            let Some(epoch) = epoch else { continue };
            let mut content = match Envelope::parse(message.certified_payload()) {
                Ok(envelope) => {
                    let (header, sender) = (envelope.header, message.firm());
                    let is_valid =
                        |it: &Arc<CheckedSession>| it.is_valid_for(header, sender, epoch);
                    let cached = (last_session.take().filter(is_valid))
                        .or_else(|| self.decryptor.find_session(header, sender).filter(is_valid));
                    let session = match cached {
                        Some(session) => session,
                        None => {
                            let committee = Box::pin(self.resolve_epoch(epoch, timeout)).await?;
                            self.decryptor.check_session(header, sender, committee)
                        }
                    };
                    let context = Context {
                        firm: sender,
                        producer: message.producer(),
                        producer_sequence: message.producer_sequence(),
                        subject: message.subject(),
                    };
                    last_session.insert(session).decrypt_envelope(&envelope, context)
                }
                Err(cause) => {
                    PrivateContent::new_unreadable(Access::Rejected(cause), Arc::default())
                }
            };
            // Such a profile gets what a plain gRPC client gets. Its program may predate private
            // messages, and take an empty payload for an instruction.
            if self.decryptor.keyring_path.is_none() {
                content.payload = message.certified_payload().clone();
            }
            message.private = Some(content.into());
        }
        Ok(())
    }

    /// E3: a node that has delivered a message has the epoch that it names. So no verdict depends on
    /// which epochs a reader happens to know.
    async fn resolve_epoch(&self, epoch: u64, timeout: Duration) -> Result<&Committee, String> {
        // Checking a session takes up to 14 ms, and a response may start thousands.
        tokio::task::yield_now().await;
        let deadline = compute_deadline(Instant::now(), timeout);
        while self.committee().epoch() < epoch {
            self.update_committee().await;
            if self.committee().epoch() < epoch {
                if deadline <= Instant::now() {
                    return Err(format!("a message names epoch {epoch}, which no node has proved"));
                }
                sleep(EPOCH_POLL_INTERVAL).await;
            }
        }
        Ok(self.committee().get_committee(epoch).expect("a committee has its predecessors"))
    }
}
