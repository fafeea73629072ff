//! Replicates the firms' encryption keys (E1), and collects attestations for clients' nonces (E2).
//!
//! A node without keys and without such clients sends nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use super::outbox::Outbox;
use crate::crypto::{Digest, SigningKey};
use crate::key_directory::proof::{DirectoryProof, KeyAttestation, KeyQuery};
use crate::key_directory::{DirectoryError, EncryptionKey, collect_versions};
use crate::state::DurableState;
use crate::state::record::Record;
use crate::types::ids::NodeId;
use crate::wire::PeerMessage;
use crate::wire::directory_message::DirectoryMessage;
use crate::wire::governance_message::GovernanceMessage;

/// How often one peer gets a summary. It repairs the loss of a frame.
const SUMMARY_INTERVAL: Duration = Duration::from_secs(2);
/// Above the longest round trip.
const QUERY_INTERVAL: Duration = Duration::from_millis(500);
/// A round without a quorum of attestations ends after this many queries.
const MAX_QUERY_COUNT: u32 = 6;
const MAX_NONCES: usize = 1024;
/// R3: each message and each key that needs verification charges its peer this long. So a liar gets
/// under 1% of the engine's time, and adds at most 100 records a second.
const OPERATION_COST: Duration = Duration::from_millis(10);
/// A peer's messages are dropped while it is charged further ahead than this.
const MAX_CHARGE: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Default)]
pub(super) struct KeyExchange {
    /// By peer, the time up to which it is charged.
    charges: BTreeMap<NodeId, Duration>,
    /// `None` while there is no key.
    summary_timeout: Option<Duration>,
    summary_count: usize,
    /// For the next round. An attestation must be later than the nonce that it answers.
    waiting_nonces: Vec<Digest>,
    round: Option<Round>,
    pub(super) proof: Option<DirectoryProof>,
}

#[derive(Clone, Debug)]
struct Round {
    nonces: Vec<Digest>,
    query: KeyQuery,
    query_digest: Digest,
    epoch: u64,
    attestations: BTreeMap<NodeId, KeyAttestation>,
    query_count: u32,
    timeout: Duration,
}

impl KeyExchange {
    pub(super) fn insert_nonce(&mut self, nonce: Digest) {
        if self.waiting_nonces.len() < MAX_NONCES {
            self.waiting_nonces.push(nonce);
        }
    }

    /// `signing_key` is `None` while this node checks or recovers its disk.
    pub(super) fn handle_message(
        &mut self,
        now: Duration,
        peer: NodeId,
        message: &DirectoryMessage,
        signing_key: Option<&SigningKey>,
        state: &mut DurableState,
        outbox: &mut Outbox,
    ) {
        let charge = self.charges.entry(peer).or_default();
        if *charge > now + MAX_CHARGE {
            return;
        }
        *charge = now.max(*charge) + OPERATION_COST;
        match message {
            DirectoryMessage::Summary(digest) => {
                let (directory, committee) = (state.key_directory(), state.committee());
                if *digest != directory.compute_digest(committee) {
                    let versions = directory.list_versions(committee);
                    let query = KeyQuery { versions, nonce_digest: None };
                    send_message(peer, DirectoryMessage::Query(query), outbox);
                }
            }
            DirectoryMessage::Query(query) => {
                let (keys, attestation) = answer_query(query, signing_key, state);
                if !keys.is_empty() || attestation.is_some() {
                    send_message(peer, DirectoryMessage::Keys(keys, attestation), outbox);
                }
            }
            DirectoryMessage::Keys(keys, attestation) => {
                // A key of another epoch may fail without any fault of the peer.
                for key in keys.iter().take(state.committee().size()) {
                    if store_key(key, state, outbox) != Ok(false) {
                        *charge += OPERATION_COST;
                    }
                }
                if let Some((round, attestation)) = self.round.as_mut().zip(attestation.as_ref()) {
                    round.insert_attestation(attestation, state);
                }
            }
        }
    }

    pub(super) fn advance(
        &mut self,
        now: Duration,
        signing_key: Option<&SigningKey>,
        state: &DurableState,
        outbox: &mut Outbox,
    ) {
        self.advance_summaries(now, state, outbox);
        let committee = state.committee();
        if let Some(round) = self.round.take_if(|round| round.epoch != committee.epoch()) {
            round.nonces.into_iter().for_each(|nonce| self.insert_nonce(nonce));
        }
        if let Some(round) = self.round.take_if(|it| it.attestations.len() >= committee.quorum()) {
            self.proof = Some(DirectoryProof {
                nonces: round.nonces,
                versions: round.query.versions,
                keys: state.key_directory().list_keys(committee).cloned().collect(),
                attestations: round.attestations.into_values().collect(),
            });
        }
        self.round.take_if(|round| round.timeout <= now && round.query_count == MAX_QUERY_COUNT);
        if self.round.is_none() && !self.waiting_nonces.is_empty() {
            self.round = Some(Round::new(now, std::mem::take(&mut self.waiting_nonces), state));
        }
        if let Some(round) = self.round.as_mut().filter(|round| round.timeout <= now) {
            round.send_queries(now, signing_key, state, outbox);
        }
    }

    fn advance_summaries(&mut self, now: Duration, state: &DurableState, outbox: &mut Outbox) {
        let next_timeout = now + SUMMARY_INTERVAL;
        if state.key_directory().is_empty()
            || now < *self.summary_timeout.get_or_insert(next_timeout)
        {
            return;
        }
        self.summary_timeout = Some(next_timeout);
        self.summary_count += 1;
        let node_count = state.committee().size();
        let offset = 1 + self.summary_count % (node_count - 1);
        send_summary(NodeId(((state.node().index() + offset) % node_count) as u16), state, outbox);
    }

    pub(super) fn get_timeout(&self) -> Option<Duration> {
        self.summary_timeout.into_iter().chain(self.round.as_ref().map(|it| it.timeout)).min()
    }
}

impl Round {
    fn new(now: Duration, nonces: Vec<Digest>, state: &DurableState) -> Self {
        let query = KeyQuery::new(state.key_directory().list_versions(state.committee()), &nonces);
        Self {
            nonces,
            query_digest: query.compute_digest(),
            query,
            epoch: state.committee().epoch(),
            attestations: BTreeMap::new(),
            query_count: 0,
            timeout: now,
        }
    }

    fn send_queries(
        &mut self,
        now: Duration,
        signing_key: Option<&SigningKey>,
        state: &DurableState,
        outbox: &mut Outbox,
    ) {
        (self.query_count, self.timeout) = (self.query_count + 1, now + QUERY_INTERVAL);
        for voter in state.committee().voter_ids() {
            if voter == state.node() {
                let attestation = answer_query(&self.query, signing_key, state).1;
                self.attestations.extend(attestation.map(|it| (voter, it)));
            } else if !self.attestations.contains_key(&voter) {
                send_message(voter, DirectoryMessage::Query(self.query.clone()), outbox);
            }
        }
    }

    /// A liar may attest a version that does not exist, and no client would accept that proof.
    fn insert_attestation(&mut self, attestation: &KeyAttestation, state: &DurableState) {
        let has_version = |(firm, version): (&String, &u64)| {
            state.key_directory().has_version(firm, *version, state.committee())
        };
        if (attestation.query_digest, attestation.epoch) == (self.query_digest, self.epoch)
            && attestation.newer_versions.iter().all(has_version)
        {
            self.attestations.insert(attestation.signer, attestation.clone());
        }
    }
}

/// The keys that `query` lacks, and this node's attestation if it requests one.
fn answer_query(
    query: &KeyQuery,
    signing_key: Option<&SigningKey>,
    state: &DurableState,
) -> (Vec<EncryptionKey>, Option<KeyAttestation>) {
    let is_newer = |key: &&EncryptionKey| query.versions.get(&key.firm) < Some(&key.version);
    let keys = state.key_directory().list_keys(state.committee()).filter(is_newer);
    let keys = Vec::from_iter(keys.cloned());
    let signing_key = signing_key.filter(|_| query.nonce_digest.is_some() && state.is_voter());
    let attestation = signing_key.map(|signing_key| {
        let versions = collect_versions(keys.iter());
        KeyAttestation::new((state.node(), signing_key), query, versions, state.committee())
    });
    (keys, attestation)
}

/// E1: returns whether `key` is new.
fn store_key(
    key: &EncryptionKey,
    state: &mut DurableState,
    outbox: &mut Outbox,
) -> Result<bool, DirectoryError> {
    if state.key_directory().has_version(&key.firm, key.version, state.committee()) {
        return Ok(false);
    }
    key.verify(state.committee())?;
    outbox.append_record(state, Record::EncryptionKey(key.clone().into()));
    Ok(true)
}

pub(super) fn publish_key(
    key: &EncryptionKey,
    state: &mut DurableState,
    outbox: &mut Outbox,
) -> Result<bool, DirectoryError> {
    let is_new = store_key(key, state, outbox)?;
    for peer in state.committee().node_ids().filter(|&peer| is_new && peer != state.node()) {
        send_message(peer, DirectoryMessage::Keys(vec![key.clone()], None), outbox);
    }
    Ok(is_new)
}

pub(super) fn send_summary(peer: NodeId, state: &DurableState, outbox: &mut Outbox) {
    if !state.key_directory().is_empty() {
        let digest = state.key_directory().compute_digest(state.committee());
        send_message(peer, DirectoryMessage::Summary(digest), outbox);
    }
}

/// An attestation is an upper bound on this node's versions, which no crash makes false.
fn send_message(peer: NodeId, message: DirectoryMessage, outbox: &mut Outbox) {
    let message = GovernanceMessage::Directory(message);
    outbox.send_immediately(peer, PeerMessage::Governance(message.into()));
}
