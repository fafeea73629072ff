//! The verified keys of all firms, and one cached session for each list of readers.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::{RngExt, rand_core::UnwrapErr, rngs::SysRng};
use rivenhall_api::{GrpcClient, proto};
use rivenhall_envelope::{MAX_READERS, Session};
use rivenhall_protocol::{
    Committee, Digest, DirectoryError, DirectoryProof, EncryptionKey, Headers, InvalidInput, NodeId,
};
use tokio::time::Instant;

use crate::pool::Role;
use crate::selector::compute_deadline;
use crate::{Client, Error, FailureReason};

/// No message is encrypted to a key that a quorum knew to be replaced this long ago.
const MAX_KEY_AGE: Duration = Duration::from_secs(60);
/// From this age on the keys are fetched in the background, so that a busy producer never waits.
const KEY_REFRESH_AGE: Duration = Duration::from_secs(10);
/// Limits the messages that one leaked session key decrypts.
const MAX_SESSION_AGE: Duration = Duration::from_mins(10);
/// About 5 MB with three readers each.
const MAX_SESSIONS: usize = 4096;

#[derive(Default)]
pub(crate) struct Encryptor {
    cache: Mutex<SessionCache>,
    /// Held during a fetch.
    fetch_lock: Arc<tokio::sync::Mutex<()>>,
}

#[derive(Default)]
struct SessionCache {
    /// When the fetch of `keys` began.
    fetch_time: Option<Instant>,
    /// The epoch whose governance keys have signed `keys`.
    epoch: u64,
    keys: BTreeMap<String, EncryptionKey>,
    /// By the readers as the application lists them.
    sessions: HashMap<Vec<String>, Arc<SenderSession>>,
}

pub(crate) struct SenderSession {
    pub(crate) session: Session,
    /// Sorted, and with this firm.
    pub(crate) readers: Vec<String>,
    /// Only the one that marks a private message.
    pub(crate) headers: Headers,
    creation_time: Instant,
}

impl Client {
    /// The newest encryption key of each firm that has one, as a quorum attests during this call.
    pub async fn get_encryption_keys(
        &self,
        timeout: Duration,
    ) -> Result<BTreeMap<String, EncryptionKey>, Error> {
        self.update_keys(Instant::now(), timeout).await?;
        Ok(self.encryptor.cache.lock().keys.clone())
    }

    /// The session for `readers` and this firm. A reader is refused only by keys that are newer than
    /// this call. Cancel-safe.
    pub(crate) async fn get_session(
        &self,
        readers: &[String],
        timeout: Duration,
    ) -> Result<Arc<SenderSession>, FailureReason> {
        let now = Instant::now();
        {
            let mut cache = self.encryptor.cache.lock();
            let age = cache.fetch_time.map_or(Duration::MAX, |time| now - time);
            if age < MAX_KEY_AGE
                && cache.epoch == self.committee().epoch()
                && let Ok(session) = cache.get_session(now, self, readers)
            {
                if age >= KEY_REFRESH_AGE {
                    self.start_refresh();
                }
                return Ok(session);
            }
        }
        // A task, so that a caller that is not polled for a while does not hold the lock.
        let client = self.clone();
        let update = tokio::spawn(async move { client.update_keys(now, timeout).await });
        update.await.map_err(|_| Error::Shutdown)?.map_err(|error| match error.is_temporary() {
            true => FailureReason::Timeout { timeout, cause: Arc::new(error.into()) },
            false => error.into(),
        })?;
        Ok(self.encryptor.cache.lock().get_session(now, self, readers)?)
    }

    fn start_refresh(&self) {
        if let Ok(guard) = self.encryptor.fetch_lock.clone().try_lock_owned() {
            let client = self.clone();
            tokio::spawn(async move {
                // At `MAX_KEY_AGE`, a publish fetches them itself and reports the error.
                if client.fetch_keys(Instant::now() + KEY_REFRESH_AGE).await.is_err() {
                    tokio::time::sleep(Duration::from_secs(1)).await;
                }
                drop(guard);
            });
        }
    }

    /// Fetches the keys, unless another fetch that began after `min_time` has done so.
    async fn update_keys(&self, min_time: Instant, timeout: Duration) -> Result<(), Error> {
        let deadline = compute_deadline(min_time, timeout);
        let guard = tokio::time::timeout_at(deadline, self.encryptor.fetch_lock.lock()).await;
        let _guard = guard.map_err(|_| {
            Error::Unavailable("no node has proved that the encryption keys are current".into())
        })?;
        if self.encryptor.cache.lock().fetch_time.is_some_and(|time| time >= min_time) {
            return Ok(());
        }
        self.fetch_keys(deadline).await
    }

    /// E2. A proof of another epoch is a temporary error, since the client or its node may lag, and is
    /// retried until `deadline`. Two consecutive rounds of invalid proofs from all nodes are final.
    async fn fetch_keys(&self, deadline: Instant) -> Result<(), Error> {
        let mut selector = self.create_selector(Role::Unary, None)?;
        let mut invalid_proof_count = 0;
        loop {
            let (fetch_time, nonce) = (Instant::now(), Digest(UnwrapErr(SysRng).random()));
            let call = move |mut connection: GrpcClient| async move {
                let request = proto::GetEncryptionKeysRequest { nonce: nonce.0.to_vec().into() };
                connection.get_encryption_keys(request).await
            };
            let response = selector.call_until(deadline, call).await?;
            let node = selector.endpoint().node;
            let verify = || async {
                let (encoding, committee) = (response.proof.clone(), self.committee().clone());
                let verification = tokio::task::spawn_blocking(move || {
                    let keys = verify_proof(node, &encoding, nonce, &committee)?;
                    Ok((committee.epoch(), keys))
                });
                verification.await.map_err(|_| Error::Shutdown)?
            };
            let error = match self.verify_with_history(node, verify).await {
                Ok((epoch, keys)) => {
                    self.encryptor.cache.lock().replace_keys(fetch_time, epoch, keys);
                    return Ok(());
                }
                Err(error) => error,
            };
            invalid_proof_count = if error.is_temporary() { 0 } else { invalid_proof_count + 1 };
            if invalid_proof_count == 2 * selector.node_count()
                || (error.is_temporary() && Instant::now() >= deadline)
            {
                return Err(error);
            }
            tracing::warn!(%error, "fetching the encryption keys again");
            selector.skip_node(Duration::from_millis(250));
        }
    }
}

/// Fails with a temporary error if the proof from `node` is not of the epoch of `committee`.
fn verify_proof(
    node: NodeId,
    encoding: &[u8],
    nonce: Digest,
    committee: &Committee,
) -> Result<BTreeMap<String, EncryptionKey>, Error> {
    let create_error = |cause: DirectoryError| Error::new_invalid_response(node, cause);
    let proof = DirectoryProof::decode(encoding).map_err(create_error)?;
    let expected_epoch = committee.epoch();
    if let Some(attestation) = proof.attestations.iter().find(|it| it.epoch != expected_epoch) {
        return Err(Error::Unavailable(format!(
            "node {node} sent a key attestation of epoch {}; expected epoch {expected_epoch}",
            attestation.epoch
        )));
    }
    proof.verify(nonce, committee).map_err(create_error)
}

impl SessionCache {
    fn replace_keys(&mut self, time: Instant, epoch: u64, keys: BTreeMap<String, EncryptionKey>) {
        let is_current =
            |firm: &String| self.epoch == epoch && self.keys.get(firm) == keys.get(firm);
        self.sessions.retain(|_, session| session.readers.iter().all(is_current));
        (self.fetch_time, self.epoch, self.keys) = (Some(time), epoch, keys);
    }

    fn get_session(
        &mut self,
        now: Instant,
        client: &Client,
        readers: &[String],
    ) -> Result<Arc<SenderSession>, InvalidInput> {
        let is_young = |it: &&Arc<SenderSession>| now - it.creation_time < MAX_SESSION_AGE;
        if let Some(session) = self.sessions.get(readers).filter(is_young) {
            return Ok(session.clone());
        }
        let committee = client.committee().get_committee(self.epoch).expect("it was verified");
        let session = Arc::new(self.create_session(now, client.firm(), readers, committee)?);
        if self.sessions.len() >= MAX_SESSIONS {
            self.sessions.clear();
        }
        self.sessions.insert(readers.to_vec(), session.clone());
        Ok(session)
    }

    fn create_session(
        &self,
        now: Instant,
        sender: &str,
        readers: &[String],
        committee: &Committee,
    ) -> Result<SenderSession, InvalidInput> {
        let firms = BTreeSet::from_iter(readers.iter().map(String::as_str).chain([sender]));
        if firms.len() > MAX_READERS {
            let rule = format!("the limit is {MAX_READERS} firms, with the sender's own");
            return Err(InvalidInput::new("readers count", firms.len(), rule));
        }
        let get_key = |&firm: &&str| {
            let rule = match self.keys.get(firm) {
                _ if !committee.get_firm_nodes(firm).iter().any(|&it| committee.is_member(it)) => {
                    "the committee has no such firm; `rivenhall committee keys` lists the firms"
                }
                Some(key) => return Ok(key.clone()),
                None => {
                    "it has published no encryption key; it must run `rivenhall keygen encryption`"
                }
            };
            Err(InvalidInput::new("reader", firm, rule))
        };
        let keys = firms.iter().map(get_key).collect::<Result<Vec<_>, _>>()?;
        let epoch = EncryptionKey::find_signing_epoch(&keys, committee).to_string();
        Ok(SenderSession {
            session: Session::generate(sender, &keys).map_err(|error| {
                InvalidInput::new("readers", readers.join(","), error.to_string())
            })?,
            readers: keys.into_iter().map(|key| key.firm).collect(),
            headers: Headers::default().with_reserved(Headers::ENVELOPE_KEY, &epoch)?,
            creation_time: now,
        })
    }
}
