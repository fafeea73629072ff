//! One-line descriptions of records and messages, for the trace.

use std::fmt::Debug;

use rivenhall_protocol::{
    Ack, Announcement, Header, PeerMessage, Position, Record, RecoveryMessage, RecoveryRecord, Tip,
    VerifiedCertificate,
};

const MAX_DESCRIPTION_CHARS: usize = 240;

pub(crate) fn describe_record(record: &Record) -> String {
    match record {
        Record::Batch(batch) => describe_batch(batch.header()),
        Record::Ack(ack) => describe_ack(ack),
        Record::PeerAck(ack) => {
            format!("ack {} of {}", ack.statement.counter, ack.statement.signer)
        }
        Record::Certificate(certificate) => describe_certificate(certificate),
        Record::Quorum(quorum) => format!("quorum {}/{}", quorum.chain, quorum.height),
        Record::Delivery(delivery) => format!("delivery {}/{}", delivery.chain, delivery.height),
        Record::Recovery(RecoveryRecord::Announcement(announcement)) => {
            describe_announcement(announcement)
        }
        Record::Recovery(RecoveryRecord::Adoption(tips)) => {
            format!("adoption of {}", describe_tips(tips))
        }
        Record::Evidence(evidence) => format!("evidence against {}", evidence.sender()),
        other => abbreviate_debug(other),
    }
}

pub(crate) fn describe_message(message: &PeerMessage) -> String {
    match message {
        PeerMessage::Batch(batch) => describe_batch(batch.header()),
        PeerMessage::Ack(ack) => describe_ack(ack),
        PeerMessage::Certificate(certificate) => describe_certificate(certificate),
        PeerMessage::Recovery(RecoveryMessage::Announcement(announcement)) => {
            describe_announcement(announcement)
        }
        PeerMessage::Evidence(evidence) => format!("evidence against {}", evidence.sender()),
        other => abbreviate_debug(other),
    }
}

pub(crate) fn describe_batch(header: &Header) -> String {
    let (sender, tip, count) = (header.sender, describe_tip(&header.tip()), header.message_count);
    let dependencies = describe_heights(&header.dependencies);
    format!("batch {sender}/{tip} ({count} messages, dependencies {dependencies})")
}

pub(crate) fn describe_heights(heights: &Position) -> String {
    format!("{:?}", Vec::from_iter(heights.values().map(|height| height.0)))
}

/// `HEIGHT.ROUND#DIGEST`
pub(crate) fn describe_tip(tip: &Tip) -> String {
    format!("{}.{}#{:.4}", tip.height, tip.incarnation.round(), tip.digest)
}

fn describe_tips(tips: &[Tip]) -> String {
    Vec::from_iter(tips.iter().map(describe_tip)).join(" ")
}

fn describe_announcement(&Announcement { node, incarnation, .. }: &Announcement) -> String {
    format!("announcement of {node}.{} ({incarnation})", incarnation.round())
}

fn describe_ack(ack: &Ack) -> String {
    let (signer, counter) = (ack.signer(), ack.statement.counter);
    let incarnation = ack.statement.incarnations.get_incarnation(signer).round();
    let tips = describe_tips(&Vec::from_iter(ack.tips.iter_tips()));
    let delivered = describe_heights(&ack.progress.delivered);
    let released = describe_heights(&ack.progress.released);
    let (epoch, kind) =
        (ack.statement.epoch, if ack.statement.is_final { "final ack" } else { "ack" });
    format!(
        "{kind} {counter} of {signer}.{incarnation} in epoch {epoch} ({tips}, delivered {delivered}, released {released})"
    )
}

fn describe_certificate(certificate: &VerifiedCertificate) -> String {
    let (first, last) = (certificate.headers[0].height, certificate.certified_height());
    format!("certificate {}/{first}..={last}", certificate.chain())
}

fn abbreviate_debug(value: &impl Debug) -> String {
    format!("{value:?}").chars().take(MAX_DESCRIPTION_CHARS).collect()
}
