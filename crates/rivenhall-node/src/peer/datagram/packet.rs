//! The encryption of a [`Packet`].
//!
//! The sender's ID (`u32`) and a packet number (`u64`) are in the clear, big-endian, and form the
//! nonce. The rest is encrypted, with a key for each direction that is exported from the TLS connection.

use aws_lc_rs::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use bytes::{Buf, BufMut, Bytes};
use rivenhall_protocol::{NodeId, Packet};
use tokio_rustls::TlsStream;

use crate::peer::tls::PeerStream;

const EXPORTER_LABEL: &[u8] = b"EXPERIMENTAL rivenhall datagram";
const TAG_BYTES: usize = 16;
/// What a datagram adds to its fragment.
pub(super) const OVERHEAD_BYTES: usize = NONCE_LEN + Packet::HEADER_BYTES + TAG_BYTES;

/// The index of the node that `datagram` claims to come from.
pub(super) fn read_sender_index(mut datagram: &[u8]) -> Option<usize> {
    Some(datagram.try_get_u32().ok()? as usize)
}

/// One direction of one connection. Unlike AES-GCM, ChaCha20-Poly1305 needs no key update however
/// long that lasts (RFC 9001, section 6.6).
pub(super) struct PacketKey {
    sender: NodeId,
    key: LessSafeKey,
}

impl PacketKey {
    pub(super) fn export(stream: &PeerStream, sender: NodeId) -> Self {
        let context = Some(&sender.0.to_be_bytes()[..]);
        let secret = match stream {
            TlsStream::Client(stream) => {
                stream.get_ref().1.export_keying_material([0; 32], EXPORTER_LABEL, context)
            }
            TlsStream::Server(stream) => {
                stream.get_ref().1.export_keying_material([0; 32], EXPORTER_LABEL, context)
            }
        };
        Self::new(sender, secret.expect("the handshake is complete"))
    }

    fn new(sender: NodeId, secret: [u8; 32]) -> Self {
        let key = UnboundKey::new(&CHACHA20_POLY1305, &secret).expect("the key has 32 bytes");
        Self { sender, key: LessSafeKey::new(key) }
    }

    /// Replaces the content of `datagram`. No two calls may have the same `number`.
    pub(super) fn seal_packet(&self, number: u64, packet: &Packet, datagram: &mut Vec<u8>) {
        datagram.clear();
        datagram.put_u32(self.sender.0.into());
        datagram.put_u64(number);
        packet.encode(datagram);
        let (header, content) = datagram.split_first_chunk_mut().expect("the header is written");
        let nonce = Nonce::assume_unique_for_key(*header);
        let tag = self.key.seal_in_place_separate_tag(nonce, Aad::empty(), content);
        datagram.put_slice(tag.expect("a datagram is below the cipher's size limit").as_ref());
    }

    /// Returns the packet number and the plaintext, if `datagram` is authentic.
    pub(super) fn open_packet(&self, mut datagram: Vec<u8>) -> Option<(u64, Bytes)> {
        let (&mut header, content) = datagram.split_first_chunk_mut()?;
        let nonce = Nonce::assume_unique_for_key(header);
        let size_bytes = self.key.open_in_place(nonce, Aad::empty(), content).ok()?.len();
        let [_, _, _, _, number @ ..] = header;
        let plaintext = Bytes::from(datagram).slice(NONCE_LEN..NONCE_LEN + size_bytes);
        Some((u64::from_be_bytes(number), plaintext))
    }
}

#[cfg(test)]
mod tests {
    use rivenhall_protocol::BlockLayout;

    use super::*;

    #[test]
    fn only_an_unchanged_datagram_opens_and_only_with_its_key() {
        let [key, other_key] = [1, 2].map(|seed| PacketKey::new(NodeId(3), [seed; 32]));
        let (layout, bytes) = (BlockLayout::new(8, 1400, 0.0), Bytes::from_static(b"transfer"));
        for (packet, size_bytes) in [
            (Packet::Fragment { layout, index: 1, bytes }, OVERHEAD_BYTES + 8),
            (Packet::Probe { token: 6, fragment_bytes: 80, has_loss: true }, OVERHEAD_BYTES + 80),
            (Packet::Report { token: 6, probe_number: 5, received_count: 4 }, 53),
        ] {
            let mut datagram = Vec::new();
            key.seal_packet(7, &packet, &mut datagram);
            assert_eq!((read_sender_index(&datagram), datagram.len()), (Some(3), size_bytes));
            assert!(!datagram.windows(8).any(|window| window == b"transfer"));
            assert_eq!(other_key.open_packet(datagram.clone()), None);
            for index in 0..datagram.len() {
                let mut changed = datagram.clone();
                changed[index] ^= 1;
                assert_eq!(key.open_packet(changed), None);
                assert_eq!(key.open_packet(datagram[..index].to_vec()), None);
            }
            let (number, plaintext) = key.open_packet(datagram).unwrap();
            assert_eq!(Packet::decode(plaintext.slice(..Packet::HEADER_BYTES - 1)), None);
            assert_eq!((number, Packet::decode(plaintext)), (7, Some(packet)));
        }
    }
}
