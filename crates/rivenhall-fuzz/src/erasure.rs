//! The targets for the two erasure codes: a block's datagrams, and a range's shards.

use std::collections::BTreeSet;
use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use rivenhall_protocol::*;

use crate::node::COMMITTEE;
use crate::sample::SAMPLE;
use crate::targets::{Seeds, decode_frame, encode_seeds};

/// A range's proof, and its shards by holder.
static CODEWORD: LazyLock<(Arc<VerifiedProof>, Vec<Shard>)> = LazyLock::new(|| {
    let decode_range = |frame: &Bytes| match PeerMessage::decode(frame.clone(), &COMMITTEE) {
        Ok(PeerMessage::RangeResponse(RangeResponse::Whole(range))) => Some(range.to_range()),
        _ => None,
    };
    let range = SAMPLE.frames.iter().find_map(|sent| decode_range(&sent.frame)).unwrap();
    let compute_shard =
        |holder| range.compute_shard(holder, ShardVerificationMode::MerklePath, &COMMITTEE);
    let shards = COMMITTEE.node_ids().map(compute_shard).collect();
    (range.proof.verify(&COMMITTEE).unwrap().into(), shards)
});

/// `input` has the packet numbers and plaintexts of one connection.
pub(crate) fn decode_datagrams(input: &[u8]) -> Option<()> {
    let (mut decoder, mut result) = (BlockDecoder::default(), None);
    for (number, plaintext) in postcard::from_bytes::<Vec<(u64, Bytes)>>(input).ok()? {
        let (packet, mut encoded) = (Packet::decode(plaintext)?, Vec::new());
        packet.encode(&mut encoded);
        assert_eq!(Packet::decode(encoded.into()).unwrap(), packet);
        let Packet::Fragment { layout, index, bytes } = packet else { continue };
        let block_number = number.wrapping_sub(index.into());
        if let Some(block) = decoder.insert_fragment(block_number, layout, index, bytes).ok()? {
            assert_eq!(block.len(), layout.size_bytes as usize);
            let mut frames = block.get(size_of::<u32>()..)?;
            while !frames.is_empty() {
                result = decode_frame(Bytes::copy_from_slice(split_block_frame(&mut frames)?));
            }
        }
    }
    result
}

/// Each frame as a block whose first fragment is lost.
pub(crate) fn list_datagram_seeds() -> Seeds {
    encode_seeds(SAMPLE.frames.iter().map(|sent| {
        let mut block = [&(sent.frame.len() as u64).to_be_bytes(), &sent.frame[..]].concat();
        let layout = BlockLayout::new(block.len(), BlockLayout::MIN_FRAGMENT_LIMIT_BYTES, 0.01);
        layout.append_parity(&mut block);
        let fragments =
            (0..).zip(block.chunks(layout.fragment_bytes()).map(Bytes::copy_from_slice));
        let packets = fragments.map(|(index, bytes)| Packet::Fragment { layout, index, bytes });
        let packets = packets.chain([
            Packet::Probe { token: 1, fragment_bytes: 20, has_loss: true },
            Packet::Report { token: 1, probe_number: 2, received_count: 3 },
        ]);
        Vec::from_iter(packets.enumerate().skip(1).map(|(number, packet)| {
            let mut plaintext = Vec::new();
            packet.encode(&mut plaintext);
            (number, plaintext)
        }))
    }))
}

/// The holder of a right shard is never accused, and the right shards that a correction quorum
/// leaves suffice beside f wrong ones.
pub(crate) fn rebuild_range(input: &[u8]) -> Option<()> {
    let (proof, codeword) = &*CODEWORD;
    let (mut shards, mut holders) =
        (postcard::from_bytes::<Vec<Shard>>(input).ok()?, BTreeSet::new());
    shards.retain(|shard| {
        PeerMessage::decode(encode_shard(shard, None).to_frame(), &COMMITTEE).is_ok()
            && holders.insert(shard.holder)
    });
    shards.get(COMMITTEE.shard_threshold() - 1)?;
    let is_wrong = |shard: &&Shard| shard.data != codeword[shard.holder.index()].data;
    let liars = Vec::from_iter(shards.iter().filter(is_wrong).map(|shard| shard.holder));
    let min_right_count =
        COMMITTEE.shard_threshold() + compute_correction_quorum(&COMMITTEE) - COMMITTEE.quorum();
    let is_correctable =
        liars.len() <= COMMITTEE.max_faulty() && shards.len() - liars.len() >= min_right_count;
    let outcome = Rebuild::new(proof.clone(), shards).run(&COMMITTEE);
    assert!(outcome.liars.iter().all(|liar| liars.contains(liar)));
    assert!(outcome.range.is_some() || !is_correctable);
    outcome.range.map(drop)
}

/// With and without paths, and with the first f shards wrong.
pub(crate) fn list_rebuild_seeds() -> Seeds {
    let cases = (5..=COMMITTEE.size()).flat_map(|count| [(count, false), (count, true)]);
    encode_seeds(cases.map(|(shard_count, has_paths)| {
        let mut shards = CODEWORD.1[..shard_count].to_vec();
        for index in 0..COMMITTEE.max_faulty() {
            shards[index].data = shards[index + 1].data.clone();
        }
        shards.iter_mut().filter(|_| !has_paths).for_each(|shard| shard.path.clear());
        shards
    }))
}
