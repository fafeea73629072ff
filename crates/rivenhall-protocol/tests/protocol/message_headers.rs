//! A message's headers and its batch's timestamp.

use rivenhall_protocol::{
    Batch, Cursor, HeaderFields, Headers, Message, MessageCertificate, PeerFault, Sequence,
};

use crate::harness::{Fixture, Node, ToFrame, create_message};

fn create_batch(fixture: &Fixture, headers: &Headers, payload: &str) -> Batch {
    let message = Message { headers: headers.as_borrowed(), ..create_message("p", 1, payload) };
    fixture.draft_first(1).add_message(message).sign()
}

#[test]
fn fingerprint_covers_every_key_and_value_but_not_their_order() {
    let compute_fingerprint = |pairs: &[(&str, &str)]| {
        let headers = Headers::from_pairs(pairs.iter().copied()).unwrap();
        Message { headers: headers.as_borrowed(), ..create_message("p", 1, "a") }
            .compute_fingerprint("firm-0")
    };
    let sets: [&[_]; 5] =
        [&[], &[("a", "")], &[("a", "bc")], &[("ab", "c")], &[("a", "bc"), ("d", "é")]];
    let fingerprints = std::collections::BTreeSet::from(sets.map(compute_fingerprint));
    assert_eq!(fingerprints.len(), sets.len());
    assert_eq!(compute_fingerprint(&[("d", "é"), ("a", "bc")]), compute_fingerprint(sets[4]));
}

#[test]
fn headers_beyond_a_limit_are_refused() {
    let create_pairs = |count| Vec::from_iter((0..count).map(|it| (format!("k{it}"), "".into())));
    let create_pair = |key: &str, value_bytes| vec![(key.to_owned(), "v".repeat(value_bytes))];
    for pairs in [create_pairs(32), create_pair("k", 8188), create_pair(&"k".repeat(255), 0)] {
        assert_eq!(Headers::from_pairs(pairs.clone()).unwrap().iter().count(), pairs.len());
    }
    for (pairs, expected) in [
        (create_pairs(33), "header count"),
        (create_pair("k", 8189), "header size"),
        (create_pair("k", 1 << 16), "header size"),
        (create_pair(&"k".repeat(256), 0), "visible ASCII"),
        (create_pair("", 1), "visible ASCII"),
        (create_pair("a b", 1), "visible ASCII"),
        (create_pair("a=b", 1), "visible ASCII"),
        (create_pair("rivenhall-envelope", 1), "reserved"),
        ([create_pair("k", 1), create_pair("k", 2)].concat(), "repeated"),
    ] {
        let error = Headers::from_pairs(pairs).unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn b3_headers_count_toward_the_payload_limit() {
    let (fixture, headers) =
        (Fixture::with_byte_window(), Headers::from_pairs([("key", "value")]).unwrap());
    let free_bytes = fixture.committee.limits().max_payload_bytes - headers.size_bytes();
    let decode = |size| create_batch(&fixture, &headers, &"a".repeat(size)).decode_frame(&fixture);
    assert!(decode(free_bytes).is_ok());
    assert!(matches!(decode(free_bytes + 1), Err(PeerFault::Message(_))));
}

#[test]
fn b3_headers_have_one_encoding() {
    let fixture = Fixture::new();
    let batch = create_batch(&fixture, &Headers::from_pairs([("a", "x"), ("b", "y")]).unwrap(), "");
    let original = b"\x0a\0\x01a\x01\0x\x01b\x01\0y";
    let offset = batch.body.windows(original.len()).position(|it| it == original).unwrap();
    for (replacement, expected) in [
        (b"\x0a\0\x01b\x01\0y\x01a\x01\0x", "out of order"),
        (b"\x0a\0\x01a\x01\0x\x01a\x01\0y", "repeated"),
        (b"\x0a\0\x01a\x01\0x\x01b\x01\0\xff", "a pair does not decode"),
        (b"\x0a\0\x01a\x01\0x\x01b\0\0y", "a pair does not decode"),
        // No headers despite the flag, and the remaining bytes as the payload.
        (b"\0\0\x0a\0\0\0abcdef", "a message does not decode"),
    ] {
        let mut body = batch.body.to_vec();
        body[offset..][..original.len()].copy_from_slice(replacement);
        let result = Batch { body: body.into(), ..batch.clone() }.verify(&fixture.committee);
        let fault = result.unwrap_err().to_string();
        assert!(fault.contains(expected), "{fault}");
    }
}

#[test]
fn certificate_proves_the_headers_in_both_encodings() {
    let fixture = Fixture::new();
    let headers = Headers::from_pairs([("trace", "7")]).unwrap();
    let headers = headers.with_reserved("rivenhall-test", "1").unwrap();
    assert_eq!(Vec::from_iter(headers.iter()), [("trace", "7")]);
    let batch = create_batch(&fixture, &headers, "a");
    let proof = fixture.sign_certificate(std::slice::from_ref(&batch), 0..3);
    let batch = batch.verify(&fixture.committee).unwrap();
    let certificate =
        MessageCertificate::prove_messages(&fixture.committee, &batch, Sequence(1), proof).next();
    let certificate = certificate.unwrap();
    assert_eq!((&certificate.headers, certificate.verify(&fixture.committee)), (&headers, Ok(())));
    assert_eq!(MessageCertificate::decode(&certificate.encode()).unwrap(), certificate);

    let json = serde_json::to_string(&certificate).unwrap();
    let parse = |json: &str| serde_json::from_str::<MessageCertificate>(json);
    assert_eq!(parse(&json).unwrap(), certificate);
    assert!(parse(&json.replace(r#""trace":"7""#, r#""trace":"8","trace":"7""#)).is_err());
    for headers in [Headers::default(), Headers::from_pairs([("trace", "7")]).unwrap()] {
        let tampered = MessageCertificate { headers, ..certificate.clone() };
        assert!(tampered.verify(&fixture.committee).is_err());
    }
}

#[test]
fn b3_timestamp_does_not_decrease_within_a_chain() {
    let fixture = Fixture::new();
    let parent = fixture.draft_first(1).edit_header(|it| it.timestamp_unix_ms = 5000).sign();
    let create_child = |unix_ms| {
        fixture.draft_child(&parent).edit_header(|it| it.timestamp_unix_ms = unix_ms).sign()
    };
    for (unix_ms, is_acked) in [(0, false), (4999, false), (5000, true), (5001, true)] {
        let (mut node, child) = (Node::new(&fixture, 0), create_child(unix_ms));
        node.receive_batches([&parent, &child]);
        assert_eq!(node.get_acked_tip(1) == child.header.tip(), is_acked, "{unix_ms}");
    }
    assert!(create_child(HeaderFields::MAX_TIMESTAMP_UNIX_MS + 1).decode_frame(&fixture).is_err());
}

#[test]
fn sender_keeps_its_timestamp_when_its_clock_steps_back() {
    let mut node = Node::new(&Fixture::new(), 0);
    for (number, unix_ms) in [(1, 5000), (2, 4000), (3, 6000), (4, u64::MAX)] {
        node.replica.handle_wall_clock(node.now, unix_ms);
        node.submit_messages(1, &[create_message("p", number, "a")], Cursor::default());
    }
    let batches = node.list_sent_batches(None);
    let mut timestamps = Vec::from_iter(batches.iter().map(|it| it.header.timestamp_unix_ms));
    timestamps.dedup();
    assert_eq!(timestamps, [5000, 6000, HeaderFields::MAX_TIMESTAMP_UNIX_MS]);
}
