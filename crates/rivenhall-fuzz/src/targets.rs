//! The fuzz targets. Each fails by a panic, in the code under test or in a check of its result.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rivenhall_protocol::*;
use rivenhall_storage::MemoryFileSystem;
use serde::Serialize;

use crate::draft::{Draft, Signer};
use crate::erasure::*;
use crate::files::*;
use crate::node::{COMMITTEE, Node, list_peers};
use crate::sample::{LIAR, RECEIVER, SAMPLE};

/// Long enough for a few steps to reach the timeouts of repair and recovery.
pub(crate) const STEP_DURATION: Duration = Duration::from_millis(400);

pub(crate) type Seeds = BTreeSet<Vec<u8>>;

pub struct Target {
    pub name: &'static str,
    /// Returns `None` if the input is rejected.
    pub run_input: fn(&[u8]) -> Option<()>,
    pub list_seeds: fn() -> Seeds,
}

pub const TARGETS: &[Target] = &[
    Target {
        name: "peer_frame",
        run_input: |input| decode_frame(Bytes::copy_from_slice(input)),
        list_seeds: || SAMPLE.frames.iter().map(|sent| sent.frame.to_vec()).collect(),
    },
    Target {
        name: "signed_frame",
        run_input: |input| {
            decode_frame(Signer { only_node: None }.sign_frame(postcard::from_bytes(input).ok()?)?)
        },
        list_seeds: || encode_seeds(SAMPLE.frames.iter().map(|it| Draft::from_frame(&it.frame))),
    },
    Target { name: "compact_acks", run_input: decode_compact_acks, list_seeds: list_ack_seeds },
    Target { name: "datagrams", run_input: decode_datagrams, list_seeds: list_datagram_seeds },
    Target { name: "rebuild", run_input: rebuild_range, list_seeds: list_rebuild_seeds },
    Target { name: "replica", run_input: run_replica, list_seeds: list_replica_seeds },
    Target {
        name: "log_record",
        run_input: decode_record,
        list_seeds: || {
            let records = SAMPLE.records.iter().map(Record::encode);
            encode_seeds(records.map(|record| (record.metadata, record.payload)))
        },
    },
    Target {
        name: "checkpoint",
        run_input: decode_checkpoint,
        list_seeds: || SAMPLE.checkpoints.iter().cloned().collect(),
    },
    Target {
        name: "store_file",
        run_input: open_damaged_store,
        list_seeds: || list_file_seeds(&SAMPLE.disk, &[""]),
    },
    Target { name: "shard_file", run_input: read_shard_file, list_seeds: list_shard_seeds },
    Target { name: "outline_file", run_input: read_outline_file, list_seeds: list_outline_seeds },
    Target {
        name: "archive_object",
        run_input: read_archive_object,
        list_seeds: list_archive_seeds,
    },
    Target {
        name: "cursor",
        run_input: parse_text,
        list_seeds: || {
            let token = SAMPLE.reader.get_delivered_cursor().to_token(&COMMITTEE);
            [&token, "0:17", "firm-1/orders/1", "settlement.*.>"].map(Vec::from).into()
        },
    },
    Target {
        name: "certificate",
        run_input: |input| verify_certificate(MessageCertificate::decode(input).ok()?),
        list_seeds: || list_certificates().map(|certificate| certificate.encode()).collect(),
    },
    Target {
        name: "certificate_json",
        run_input: |input| verify_certificate(serde_json::from_slice(input).ok()?),
        list_seeds: || list_certificates().map(|it| serde_json::to_vec(&it).unwrap()).collect(),
    },
    Target {
        name: "evidence_json",
        run_input: verify_evidence,
        list_seeds: || {
            let proof = EquivocationProof::new(SAMPLE.evidence.clone(), &COMMITTEE);
            [serde_json::to_vec(&proof).unwrap()].into()
        },
    },
];

pub(crate) fn encode_seeds(values: impl Iterator<Item = impl Serialize>) -> Seeds {
    values.map(|value| postcard::to_stdvec(&value).unwrap()).collect()
}

/// What a node forwards must decode at its peers.
pub(crate) fn decode_frame(frame: Bytes) -> Option<()> {
    let forwarded = PeerMessage::decode(frame, &COMMITTEE).ok()?.encode();
    assert_eq!(PeerMessage::decode(forwarded.to_frame(), &COMMITTEE).unwrap().encode(), forwarded);
    Some(())
}

/// Each ack that a node accepts from one stream must arrive unchanged through another.
fn decode_compact_acks(input: &[u8]) -> Option<()> {
    let [mut incoming, mut receiver] = [(); 2].map(|()| AckDecoder::new(&COMMITTEE));
    let mut outgoing = AckEncoder::new(&COMMITTEE);
    for frame in postcard::from_bytes::<Vec<&[u8]>>(input).ok()? {
        let ack = verify_ack(UnverifiedMessage::Ack(incoming.decode_ack(frame).ok()?))?;
        assert_eq!(receiver.decode_ack(&outgoing.encode_ack(&ack).metadata).unwrap(), **ack);
    }
    Some(())
}

fn verify_ack(message: UnverifiedMessage) -> Option<Arc<VerifiedAck>> {
    let message = PeerMessage::decode_bundle([message], &COMMITTEE).ok()?.pop()?;
    if let PeerMessage::Ack(ack) = message { Some(ack) } else { None }
}

fn list_ack_seeds() -> Seeds {
    let messages = SAMPLE.frames.iter().map(|sent| UnverifiedMessage::Frame(sent.frame.clone()));
    let acks = Vec::from_iter(messages.filter_map(verify_ack));
    encode_seeds(acks.chunks(8).map(|stream| {
        let mut encoder = AckEncoder::new(&COMMITTEE);
        Vec::from_iter(stream.iter().map(|ack| encoder.encode_ack(ack).metadata))
    }))
}

fn decode_record(input: &[u8]) -> Option<()> {
    let (metadata, payload) = postcard::from_bytes(input).ok()?;
    let encoded = Record::decode(Encoded { metadata, payload }, &COMMITTEE).ok()?.encode();
    assert_eq!(Record::decode(encoded.clone(), &COMMITTEE).unwrap().encode(), encoded);
    Some(())
}

fn decode_checkpoint(input: &[u8]) -> Option<()> {
    let encoded = DurableState::decode(input, COMMITTEE.clone()).ok()?.encode();
    assert_eq!(DurableState::decode(&encoded, COMMITTEE.clone()).unwrap().encode(), encoded);
    Some(())
}

/// One liar's frames must neither halt a node nor leave a log that replays to another state.
fn run_replica(input: &[u8]) -> Option<()> {
    let (is_disk_empty, mut input) = postcard::take_from_bytes(input).ok()?;
    let disk = if is_disk_empty { MemoryFileSystem::new() } else { SAMPLE.disk.copy_disk() };
    let mut node = Node::start(RECEIVER, disk).unwrap();
    for peer in list_peers(RECEIVER) {
        let response = RecoveryMessage::Response { nonce: 0, statements: Arc::default() };
        node.receive_frame(peer, PeerMessage::Recovery(response).encode().to_frame());
    }
    let mut is_accepted = false;
    while let Ok((draft, remainder)) = postcard::take_from_bytes(input) {
        input = remainder;
        let frame = Signer { only_node: Some(LIAR) }.sign_frame(draft);
        is_accepted |= frame.is_some_and(|frame| node.receive_frame(LIAR, frame));
        node.run_step(STEP_DURATION).unwrap();
    }
    node.run_step(STEP_DURATION).unwrap();
    assert_ne!(node.replica.phase(), Phase::Halted);
    let list_chains = |node: &Node| {
        let members = node.replica.status_view().get_status().members.into_iter();
        Vec::from_iter(members.map(|it| (it.stored_height, it.acked_height, it.delivered_height)))
    };
    assert_eq!(list_chains(&Node::start(RECEIVER, node.disk.clone()).unwrap()), list_chains(&node));
    is_accepted.then_some(())
}

/// Each frame of the liar alone, and each prefix of them.
fn list_replica_seeds() -> Seeds {
    let frames = SAMPLE.frames.iter().filter(|it| it.sender == LIAR && it.is_sent_to(RECEIVER));
    let drafts: Vec<_> =
        frames.map(|sent| postcard::to_stdvec(&Draft::from_frame(&sent.frame)).unwrap()).collect();
    let ranges = (0..drafts.len()).flat_map(|index| [index..=index, 0..=index]);
    let inputs = ranges.map(|range| drafts[range].concat());
    inputs
        .flat_map(|input| [0, 1].map(|is_disk_empty| [&[is_disk_empty], &*input].concat()))
        .collect()
}

/// With any content in one file, a store fails or serves only batches that were delivered.
fn open_damaged_store(input: &[u8]) -> Option<()> {
    let mut node = Node::start(RECEIVER, replace_file(&SAMPLE.disk, &[""], input)?).ok()?;
    node.run_step(STEP_DURATION).ok()?;
    let mut subscription = node.reader.subscribe(Cursor::default()).ok()??;
    for delivered in subscription.read_next(usize::MAX).ok()? {
        let is_equal = |record: &Record| {
            matches!(record, Record::Batch(batch)
                if batch.header() == delivered.batch.header() && batch.body() == delivered.batch.body())
        };
        assert!(SAMPLE.records.iter().any(is_equal), "{delivered:?} was never stored");
    }
    Some(())
}

/// Cursors, and the other text that users pass.
fn parse_text(input: &[u8]) -> Option<()> {
    // A token with the right checksum, which a mutation of the text would not have.
    if let Ok(sequences) = postcard::from_bytes::<Cursor>(input)
        && let Ok(cursor) = Cursor::from_token(&sequences.to_token(&COMMITTEE), &COMMITTEE)
    {
        assert!(cursor.entries().eq(sequences.entries()));
        assert!(cursor.entries().all(|id| COMMITTEE.contains(id.sender)));
    }
    let text = str::from_utf8(input).ok()?;
    let is_accepted = Cursor::from_token(text, &COMMITTEE).is_ok()
        | text.parse::<MessageId>().is_ok()
        | text.parse::<Requirement>().is_ok()
        | text.parse::<SubjectPattern>().is_ok()
        | text.parse::<ProducerName>().is_ok()
        | text.parse::<ConsumerName>().is_ok();
    is_accepted.then_some(())
}

/// Without a key, no input can certify other content.
fn verify_certificate(certificate: MessageCertificate) -> Option<()> {
    certificate.verify(&COMMITTEE).ok()?;
    let expected = SAMPLE.reader.get_certificate(certificate.id).unwrap().unwrap();
    assert_eq!(MessageCertificate { batch: expected.batch.clone(), ..certificate }, expected);
    Some(())
}

fn list_certificates() -> impl Iterator<Item = MessageCertificate> {
    let ids: Vec<_> = SAMPLE.reader.get_delivered_cursor().entries().collect();
    ids.into_iter().map(|id| SAMPLE.reader.get_certificate(id).unwrap().unwrap())
}

/// Without a key, no input can accuse another node.
fn verify_evidence(input: &[u8]) -> Option<()> {
    let proof: EquivocationProof = serde_json::from_slice(input).ok()?;
    proof.verify(&COMMITTEE).ok()?;
    assert_eq!((proof.node, proof.firm.as_str()), (LIAR, COMMITTEE.firm_name(LIAR)));
    Some(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_target_accepts_its_seeds() {
        for Target { name, run_input, list_seeds } in TARGETS {
            let seeds = list_seeds();
            assert!(!seeds.is_empty(), "{name} has no seed");
            for seed in seeds {
                assert!(run_input(&seed).is_some(), "{name} rejects the seed {seed:?}");
            }
        }
    }

    #[test]
    fn seeds_include_a_transfer() {
        let has_transfer = |record: &Record| matches!(record, Record::Batch(it) if it.token_transfers().is_some_and(|it| !it.is_empty()));
        assert!(SAMPLE.records.iter().any(has_transfer));
    }

    #[test]
    fn seeds_include_every_kind_of_frame() {
        let tags: BTreeSet<_> = SAMPLE.frames.iter().map(|sent| sent.frame[0]).collect();
        // A known tag alone is a truncated frame.
        let is_known = |&tag: &u8| {
            let fault = PeerMessage::decode(vec![tag].into(), &COMMITTEE).unwrap_err();
            fault == postcard::Error::DeserializeUnexpectedEnd.into()
        };
        assert_eq!(tags, (0..128).filter(is_known).collect());
    }
}
