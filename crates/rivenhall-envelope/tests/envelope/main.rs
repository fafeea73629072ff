//! The envelope against a lying sender and a curious firm, and its test vectors.

mod fixture;

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use proptest::prelude::*;
use proptest::sample::Index;
use proptest::test_runner::RngSeed;
use rivenhall_envelope::{Context, Envelope, EnvelopeError, Keyring, MessageKey, Session};
use serde_json::{Value, json};

use self::fixture::{CONTEXT, Fixture, create_private_key};

const READER_COUNT: usize = 3;
const WRAP_BYTES: usize = 80;

impl Fixture {
    /// For firm-0 to firm-2.
    fn create_session(&self, key_byte: u8) -> Session {
        Session::from_key(&[key_byte; 32], "firm-0", &self.keys[..READER_COUNT]).unwrap()
    }

    fn read_message(
        &self,
        bytes: &[u8],
        context: Context,
        reader: usize,
    ) -> Result<Option<Vec<u8>>, EnvelopeError> {
        let envelope = Envelope::parse(bytes)?;
        let session = self.open_session(&envelope, context.firm, reader)?;
        session
            .map(|it| envelope.decrypt(&it.derive_message_key(&envelope, context), context))
            .transpose()
    }

    #[track_caller]
    fn expect_rejection(&self, bytes: &[u8], context: Context, expected: &EnvelopeError) {
        for reader in 0..READER_COUNT {
            assert_eq!(self.read_message(bytes, context, reader).as_ref(), Err(expected));
        }
    }
}

#[test]
fn only_the_readers_get_the_plaintext() {
    let fixture = Fixture::new();
    for plaintext in [&b""[..], b"buy 100", &[7; 100_000]] {
        let session = fixture.create_session(1);
        let bytes = session.encrypt(&[2; 16], CONTEXT, plaintext);
        assert_eq!(bytes.len(), plaintext.len() + session.get_overhead_bytes());
        for reader in 0..5 {
            let expected = (reader < READER_COUNT).then(|| plaintext.to_vec());
            assert_eq!(fixture.read_message(&bytes, CONTEXT, reader), Ok(expected));
        }
    }
}

#[test]
fn wrap_of_another_session_key_for_one_reader_is_rejected_by_all() {
    let fixture = Fixture::new();
    let [session, other] = [1, 2].map(|key_byte| fixture.create_session(key_byte));
    let header_bytes = session.header().as_bytes().len();
    for victim in 0..READER_COUNT {
        let mut bytes = session.encrypt(&[2; 16], CONTEXT, b"buy 100");
        let start = header_bytes - (READER_COUNT - victim) * WRAP_BYTES;
        let range = start..start + WRAP_BYTES;
        bytes[range.clone()].copy_from_slice(&other.header().as_bytes()[range]);
        fixture.expect_rejection(&bytes, CONTEXT, &EnvelopeError::Wraps);
    }
}

#[test]
fn reader_that_is_listed_with_a_key_that_it_has_not_signed_is_rejected_by_all() {
    let fixture = Fixture::new();
    let mut keys = fixture.keys[..READER_COUNT].to_vec();
    keys[2].public_key = fixture.keys[4].public_key;
    let bytes = Session::generate("firm-0", &keys).unwrap().encrypt(&[2; 16], CONTEXT, b"buy 100");
    let cause = rivenhall_protocol::DirectoryError::KeySignature("firm-2".into());
    fixture.expect_rejection(&bytes, CONTEXT, &cause.into());
}

#[test]
fn ciphertext_is_bound_to_its_firm_producer_number_and_subject() {
    let fixture = Fixture::new();
    let bytes = fixture.create_session(1).encrypt(&[2; 16], CONTEXT, b"buy 100");
    fixture.expect_rejection(&bytes, Context { firm: "firm-1", ..CONTEXT }, &EnvelopeError::Wraps);
    for context in [
        Context { producer: "other", ..CONTEXT },
        Context { producer_sequence: 8, ..CONTEXT },
        Context { subject: "trade.bond", ..CONTEXT },
    ] {
        fixture.expect_rejection(&bytes, context, &EnvelopeError::MessageKey);
    }
}

#[test]
fn message_key_decrypts_one_message_and_is_the_only_key_to_it() {
    let session = Fixture::new().create_session(1);
    let next_context = Context { producer_sequence: 8, ..CONTEXT };
    let [first, second] = [CONTEXT, next_context].map(|it| session.encrypt(&[2; 16], it, &[0; 32]));
    let [envelope, next_envelope] = [&first, &second].map(|it| Envelope::parse(it).unwrap());
    let key = session.derive_message_key(&envelope, CONTEXT);
    assert_eq!(envelope.decrypt(&key, CONTEXT), Ok(vec![0; 32]));
    assert_eq!(envelope.decrypt(&key, next_context), Err(EnvelopeError::Ciphertext));
    assert_eq!(next_envelope.decrypt(&key, next_context), Err(EnvelopeError::MessageKey));
    // Equal plaintexts share nothing after the header and the nonce.
    let offset = session.header().as_bytes().len() + 16;
    assert!(first[offset..].chunks(16).zip(second[offset..].chunks(16)).all(|(a, b)| a != b));

    // A ciphertext that is authentic under another key than the committed one.
    let other_key = MessageKey([9; 32]);
    let cipher = LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &other_key.0).unwrap());
    let aad = Aad::from(b"\x06firm-0\x04desk\x07\0\0\0\0\0\0\0\x08trade.fx");
    let mut ciphertext = b"sell 100".to_vec();
    cipher.seal_in_place_append_tag(Nonce::from(&[0; 12]), aad, &mut ciphertext).unwrap();
    let forged = [&first[..offset + 32], &ciphertext].concat();
    let result = Envelope::parse(&forged).unwrap().decrypt(&other_key, CONTEXT);
    assert_eq!(result, Err(EnvelopeError::MessageKey));
}

#[test]
fn invalid_list_of_readers_is_refused() {
    let keys = Fixture::new().keys;
    let get_error = |indexes: &[usize]| {
        let readers = Vec::from_iter(indexes.iter().map(|&index| keys[index].clone()));
        Session::generate("firm-0", &readers).unwrap_err().to_string()
    };
    assert!(get_error(&[1, 0]).contains("not sorted") && get_error(&[0, 0]).contains("repeated"));
    assert!(get_error(&[1]).contains("omit the sending firm"));
    assert!(get_error(&[0; 65]).contains("more than 64"));
    // A point of low order would make the wrap's secret public.
    let weak_key = rivenhall_protocol::EncryptionKey { public_key: [0; 32], ..keys[0].clone() };
    let result = Session::generate("firm-0", &[weak_key]);
    assert_eq!(result.unwrap_err(), EnvelopeError::WeakKey("firm-0".into()));
}

#[test]
fn keyring_file_may_have_comments_and_crlf_and_its_errors_omit_the_secret() {
    let (digits, public_key) =
        (hex::encode_upper(create_private_key(0)), Fixture::new().keys[0].public_key);
    let keyring: Keyring = format!("# old\r\n\r\n {digits} # version 1\r\n").parse().unwrap();
    assert!(keyring.has_key(&public_key));
    let error = format!("\n{}", &digits[1..]).parse::<Keyring>().unwrap_err();
    assert_eq!(error, "line 2: expected 64 hexadecimal digits");
}

/// `tests/recipes/test_envelope.py` checks the same file with an implementation of its own.
#[test]
fn vectors_match() {
    let (fixture, nonce, plaintext) = (Fixture::new(), [0x40; 16], b"buy 100 EUR at 1.09");
    let session = fixture.create_session(0x30);
    let bytes = session.encrypt(&nonce, CONTEXT, plaintext);
    let readers = (0..).zip(&fixture.keys[..READER_COUNT]).map(|(index, key)| {
        let mut reader = serde_json::to_value(key).unwrap();
        reader["private_key"] = json!(hex::encode(create_private_key(index)));
        reader["governance_key"] = json!(fixture.committee.governance_keys()[&key.firm]);
        reader
    });
    let actual = json!({
        "genesis_digest": fixture.committee.genesis_digest(),
        "firm": CONTEXT.firm,
        "producer": CONTEXT.producer,
        "producer_sequence": CONTEXT.producer_sequence,
        "subject": CONTEXT.subject,
        "readers": Vec::from_iter(readers),
        "session_key": hex::encode([0x30; 32]),
        "nonce": hex::encode(nonce),
        "plaintext": hex::encode(plaintext),
        "message_key": session.derive_message_key(&Envelope::parse(&bytes).unwrap(), CONTEXT),
        "envelope": hex::encode(&bytes),
    });
    let expected: Value = serde_json::from_str(include_str!("../vectors.json")).unwrap();
    assert!(actual == expected, "the envelope has changed:\n{actual:#}");
}

#[test]
fn every_changed_byte_and_every_truncation_leaves_no_reader_with_a_plaintext() {
    let fixture = Fixture::new();
    let bytes = fixture.create_session(1).encrypt(&[2; 16], CONTEXT, b"buy 100");
    for offset in 0..bytes.len() {
        let mut changed = bytes.clone();
        // X25519 ignores the top bit of a public key.
        changed[offset] ^= 0x80;
        for bytes in [&changed, &bytes[..offset]] {
            let reader = offset % READER_COUNT;
            assert!(fixture.read_message(bytes, CONTEXT, reader).is_err(), "offset {offset}");
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    /// The edits splice in arbitrary bytes, or those of an envelope with another key and plaintext.
    #[test]
    fn readers_of_any_edited_envelope_agree(
        edits in prop::collection::vec((any::<Index>(), 0..200_usize, any::<Option<Vec<u8>>>()), 0..3),
    ) {
        let fixture = Fixture::new();
        let [mut bytes, other] =
            [1, 2].map(|it| fixture.create_session(it).encrypt(&[it; 16], CONTEXT, &[it; 8]));
        for (start, length, replacement) in edits {
            let start = start.index(bytes.len() + 1);
            let range = start..bytes.len().min(start + length);
            let spliced = other.get(range.clone()).unwrap_or_default().to_vec();
            bytes.splice(range, replacement.unwrap_or(spliced));
        }
        let read = |reader| fixture.read_message(&bytes, CONTEXT, reader).ok().flatten();
        prop_assert!((1..READER_COUNT).all(|reader| read(reader) == read(0)));
        prop_assert!(read(0).is_none_or(|it| it == [1; 8] || it == [2; 8]) && read(3).is_none());
    }

    #[test]
    fn parser_accepts_no_arbitrary_bytes(count in 0..4_u8, rest in prop::collection::vec(0..8_u8, 0..900)) {
        let bytes = [&[1, count], &rest[..]].concat();
        prop_assert!(Fixture::new().read_message(&bytes, CONTEXT, 0).is_err());
    }
}
