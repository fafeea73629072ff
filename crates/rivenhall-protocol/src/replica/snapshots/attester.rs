//! Serves peers' requests for chunks, at a bounded cost whatever they ask for.
//!
//! Each peer has one waiting request, one query runs at a time, and a pause as long as the query
//! follows it. So liars take at most half a core. The peer that has cost the least is served first,
//! so expensive requests delay mostly their own sender.

use std::collections::BTreeMap;
use std::time::Duration;

use super::send_message;
use crate::replica::outbox::Outbox;
use crate::types::ids::NodeId;
use crate::types::output::Output;
use crate::types::query::Query;
use crate::wire::snapshot_message::{Attestation, ChunkId, SnapshotMessage};

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Request {
    pub(super) peer: NodeId,
    pub(super) chunk: ChunkId,
    pub(super) is_body_needed: bool,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Attester {
    requests: BTreeMap<NodeId, Request>,
    /// The total duration of each peer's queries.
    service_times: BTreeMap<NodeId, Duration>,
    /// With its start time.
    running: Option<(Request, Duration)>,
    resume_at: Duration,
}

impl Attester {
    pub(super) fn handle_request(&mut self, request: Request) {
        if self.running.as_ref().is_none_or(|(running, _)| *running != request) {
            self.requests.insert(request.peer, request);
        }
    }

    pub(super) fn handle_answer(
        &mut self,
        now: Duration,
        attestation: Option<Attestation>,
        outbox: &mut Outbox,
    ) {
        let Some((request, started_at)) = self.running.take() else { return };
        *self.service_times.entry(request.peer).or_default() += now - started_at;
        self.resume_at = now + (now - started_at);
        if let Some(mut attestation) = attestation {
            attestation.body.take_if(|_| !request.is_body_needed);
            send_message(request.peer, SnapshotMessage::Attestation(attestation), outbox);
        }
    }

    pub(super) fn get_timeout(&self) -> Option<Duration> {
        (self.running.is_none() && !self.requests.is_empty()).then_some(self.resume_at)
    }

    pub(super) fn advance(&mut self, now: Duration, outbox: &mut Outbox) {
        if self.get_timeout().is_some_and(|timeout| timeout <= now)
            && let Some(&peer) =
                self.requests.keys().min_by_key(|peer| self.service_times.get(peer))
            && let Some(request) = self.requests.remove(&peer)
        {
            outbox.push_output(Output::Query(Query::Attest(request.chunk.clone())));
            self.running = Some((request, now));
        }
    }
}
