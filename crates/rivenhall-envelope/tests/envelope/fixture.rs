//! Five firms with fixed keys.

use rivenhall_envelope::{Context, Envelope, EnvelopeError, Keyring, Session};
use rivenhall_protocol::{Committee, EncryptionKey, Limits, Member, SigningKey};

pub(crate) const CONTEXT: Context =
    Context { firm: "firm-0", producer: "desk", producer_sequence: 7, subject: "trade.fx" };

pub(crate) struct Fixture {
    pub(crate) committee: Committee,
    /// By the index of the firm.
    pub(crate) keys: Vec<EncryptionKey>,
    pub(crate) keyrings: Vec<Keyring>,
}

pub(crate) fn create_private_key(index: u8) -> [u8; 32] {
    [0x10 + index; 32]
}

impl Fixture {
    pub(crate) fn new() -> Self {
        let (mut members, mut signers, mut keys, mut keyrings) = (vec![], vec![], vec![], vec![]);
        for index in 0..5 {
            let (firm, mut keyring) = (format!("firm-{index}"), Keyring::default());
            let signer = SigningKey::from_seed([0x20 + index; 32]);
            let public_key = keyring.insert_key(&create_private_key(index));
            let version = 1_800_000_000 + u64::from(index);
            let signature =
                signer.sign(&EncryptionKey::build_signed_bytes(&firm, version, &public_key));
            let node_key = SigningKey::from_seed([index; 32]).public_key();
            members.push(Member { firm: firm.clone(), public_key: node_key });
            signers.push((firm.clone(), signer.public_key()));
            keys.push(EncryptionKey { firm, version, public_key, signature });
            keyrings.push(keyring);
        }
        let committee = Committee::new(members, Limits::default()).unwrap();
        let committee = committee.with_governance_keys(signers.into_iter().collect()).unwrap();
        Self { committee, keys, keyrings }
    }

    /// `None` if the firm with the index `reader` is no reader.
    pub(crate) fn open_session(
        &self,
        envelope: &Envelope,
        sender: &str,
        reader: usize,
    ) -> Result<Option<Session>, EnvelopeError> {
        let readers = envelope.header.verify_readers(sender, &self.committee)?;
        readers.open_session(&self.keys[reader].firm, &self.keyrings[reader])
    }
}
