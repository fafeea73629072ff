//! Lies in takeovers (O4 to O7): the liar supersedes the chains of its honest siblings.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rand::RngExt;
use rand::seq::IteratorRandom;
use rivenhall_protocol::{
    Ack, AckProof, Announcement, Header, HeaderFields, Height, Message, NodeId, Opening, Position,
    SignedAnnouncement, Tip, TipStatus, VerifiedBatch,
};

use super::Behavior;
use super::acks::sign_own_reply;
use super::chain::sign_batch;
use super::context::Context;
use super::recovery::send_announcement;

/// From far below the peers' limit on announcements to above the siblings' timeout.
const INTERVAL_RANGE_MS: std::ops::Range<u64> = 100..3000;
/// Of all chains of the firm together.
const MAX_HEADER_COUNT: usize = 256;

struct Attempt {
    announcement: SignedAnnouncement,
    behavior: Behavior,
    /// Each node's first report, which has its lowest tip.
    reports: BTreeMap<NodeId, AckProof>,
}

#[derive(Default)]
pub(super) struct TakeoverForger {
    attempt: Option<Attempt>,
    next_attempt_at: Duration,
    /// The possible parents of a handover, oldest first.
    headers: VecDeque<Header>,
}

impl TakeoverForger {
    pub(super) fn handle_peer_batch(&mut self, batch: &VerifiedBatch, context: &Context) {
        if context.committee.get_firm_of(context.node).contains(&batch.header().sender) {
            self.record_header(batch.header());
        }
    }

    fn record_header(&mut self, header: &Header) {
        if self.headers.len() == MAX_HEADER_COUNT {
            self.headers.pop_front();
        }
        self.headers.push_back(header.clone());
    }

    pub(super) fn handle_peer_ack(&mut self, ack: &Ack, context: &mut Context) {
        if context.now() >= self.next_attempt_at {
            self.attempt = Attempt::start(ack, context);
            let interval_ms =
                self.attempt.as_ref().map_or(0, |_| context.rng.random_range(INTERVAL_RANGE_MS));
            self.next_attempt_at = context.now() + Duration::from_millis(interval_ms);
        }
        let Some(attempt) = &mut self.attempt else { return };
        let Announcement { node: chain, incarnation, .. } = **attempt.announcement;
        if ack.get_entry(chain).status != TipStatus::new_superseded(incarnation) {
            return;
        }
        attempt.reports.entry(ack.signer()).or_insert_with(|| ack.prove_tip(chain));
        let quorum = context.committee.quorum();
        if let Some(mut attempt) = self.attempt.take_if(|it| it.reports.len() + 1 == quorum) {
            let own_report = sign_own_reply(ack, Tip::default(), context).prove_tip(chain);
            attempt.reports.insert(context.node, own_report);
            self.send_handover(attempt, context);
        }
    }

    fn send_handover(&mut self, attempt: Attempt, context: &mut Context) {
        let Attempt { announcement, behavior, reports } = attempt;
        let tip = reports.values().map(|ack| ack.tip).max().unwrap_or_default();
        let parent = self.headers.iter().find(|header| header.tip() == tip);
        if parent.is_none() && tip.height > Height(0) {
            return;
        }
        let (committee, key) = (context.committee.clone(), context.key.clone());
        let dependencies =
            parent.map_or(Position::zeroed(committee.size()), |it| it.dependencies.clone());
        let mut fields =
            HeaderFields::new_child(&committee, announcement.node, parent, dependencies);
        let acks = reports.into_values().collect();
        let opening =
            Opening { announcement, parent_incarnation: tip.incarnation, acks, evidence: None };
        let variant = match behavior {
            Behavior::RepeatTakeovers => context.rng.random_range(0..6),
            _ => 0,
        };
        match variant {
            1 => return,
            2 => fields.dependencies[context.node] = Height(u64::MAX),
            _ => {}
        }
        let handover = opening.sign(fields.clone(), &committee, &key);
        self.record_header(&handover.header);
        fields.producer_expiry_unix_ms = fields.producer_expiry_unix_ms.saturating_add(1);
        let second =
            (behavior == Behavior::ForkHandover).then(|| opening.sign(fields, &committee, &key));
        for peer in context.peer_ids() {
            let batch = second.as_ref().filter(|_| context.is_victim(peer)).unwrap_or(&handover);
            context.send_batch(peer, batch);
        }
        if variant == 3 {
            send_message_as_sibling(&handover.header, context);
        }
    }
}

impl Attempt {
    fn start(ack: &Ack, context: &mut Context) -> Option<Self> {
        let committee = context.committee.clone();
        let firm = committee.get_firm_of(context.node).iter().copied();
        let siblings = Vec::from_iter(firm.filter(|&node| context.is_honest(node)));
        siblings.first()?;
        let mut behaviors = [Behavior::RepeatTakeovers, Behavior::ForkHandover].into_iter();
        let behavior = behaviors.find(|&it| context.draw_lie(it, 0.5))?;
        let chain = siblings.into_iter().choose(&mut context.rng)?;
        let known = ack.get_entry(chain).writer_incarnation();
        let incarnation = known.create_for_writer(context.node, context.rng.random())?;
        let content = Announcement::new(committee.epoch(), chain, incarnation);
        let announcement = SignedAnnouncement::new(content, &committee, &context.key);
        for peer in context.peer_ids() {
            if context.rng.random_bool(0.9) {
                send_announcement(peer, &announcement, context);
            }
        }
        Some(Self { announcement, behavior, reports: BTreeMap::new() })
    }
}

/// O5: a child of `handover` with a message, which would get the honest sibling's ID.
fn send_message_as_sibling(handover: &Header, context: &mut Context) {
    let dependencies = handover.dependencies.clone();
    let fields =
        HeaderFields::new_child(&context.committee, handover.sender, Some(handover), dependencies);
    let message = Message {
        producer: &format!("liar-{}", handover.incarnation),
        producer_sequence: 1,
        subject: "liar",
        requires: Vec::new().into(),
        payload: &[],
        headers: Default::default(),
    };
    let batch = sign_batch(fields, &[message], 0, context);
    context.peer_ids().for_each(|peer| context.send_batch(peer, &batch));
}
