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
        let get_name = |index| format!("firm-{index}");
        let create_signer = |index: u8| SigningKey::from_seed([0x20 + index; 32]);
        let create_member = |index| Member {
            firm: get_name(index),
            public_key: SigningKey::from_seed([index; 32]).public_key(),
        };
        let committee = Committee::new((0..5).map(create_member).collect(), Limits::default());
        let signers = (0..5).map(|index| (get_name(index), create_signer(index).public_key()));
        let committee = committee.unwrap().with_governance_keys(signers.collect()).unwrap();
        let create_keys = |index| {
            let (firm, mut keyring) = (get_name(index), Keyring::default());
            let public_key = keyring.insert_key(&create_private_key(index));
            let version = 1_800_000_000 + u64::from(index);
            let bytes = EncryptionKey::build_signed_bytes(
                committee.genesis_digest(),
                &firm,
                version,
                &public_key,
            );
            (
                EncryptionKey {
                    firm,
                    version,
                    public_key,
                    signature: create_signer(index).sign(&bytes),
                },
                keyring,
            )
        };
        let (keys, keyrings) = (0..5).map(create_keys).unzip();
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
