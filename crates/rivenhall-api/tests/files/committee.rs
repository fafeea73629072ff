use rivenhall_api::CommitteeFile;
use rivenhall_protocol::{Limits, NodeId};

use crate::fixture::{Fixture, assert_error, generate_credentials};

#[test]
fn nodes_may_be_listed_in_any_order() {
    let mut fixture = Fixture::new();
    let expected = fixture.committee.clone();
    fixture.committee.nodes.reverse();
    fixture.save_files();
    assert_eq!(CommitteeFile::load(fixture.get_path("committee.toml")).unwrap(), expected);
}

#[test]
fn limits_are_optional() {
    let fixture = Fixture::new();
    fixture.rewrite_file("committee.toml", |text| text[text.find("[[firms]]").unwrap()..].into());
    let file = CommitteeFile::load(fixture.get_path("committee.toml")).unwrap();
    assert_eq!(file.limits, Limits::default());
}

#[test]
fn digest_ignores_addresses_regions_and_certificates() {
    let mut file = Fixture::new().committee;
    let digest = file.committee().unwrap().digest();
    file.nodes[0].peer_address = "localhost:9000".into();
    file.nodes[0].region = "other".into();
    file.firms[0].ca_certificate = generate_credentials().cert.pem();
    assert_eq!(file.committee().unwrap().digest(), digest);
    file.limits.max_payload_bytes -= 1;
    assert_ne!(file.committee().unwrap().digest(), digest);
}

#[test]
fn firm_may_list_several_indented_certificates() {
    let mut firm = Fixture::new().committee.firms.remove(0);
    firm.ca_certificate += &generate_credentials().cert.pem();
    firm.ca_certificate = firm.ca_certificate.replace('\n', "\r\n    ");
    assert_eq!(firm.parse_root_store().unwrap().len(), 2);
}

#[test]
fn inconsistent_committee_is_rejected_with_its_cause() {
    const NOT_DER: &str = "-----BEGIN CERTIFICATE-----\nAAAA\n-----END CERTIFICATE-----";
    let check = |modify: fn(&mut CommitteeFile), expected: &str| {
        let mut fixture = Fixture::new();
        modify(&mut fixture.committee);
        fixture.save_files();
        let result = CommitteeFile::load(fixture.get_path("committee.toml"));
        assert_error(result, &["committee.toml", expected]);
    };
    check(|file| file.nodes[3].public_key = file.nodes[1].public_key, "of nodes 1 and 3");
    check(|file| file.nodes[3].public_key.0 = [0; 32], "not a usable Ed25519 key");
    check(|file| file.nodes[3].id = NodeId(1), "two [[nodes]] entries have id = 1");
    check(|file| file.nodes[2].id = NodeId(9), "entry with id = 2");
    check(|file| file.nodes.truncate(3), "has 3 nodes");
    check(|file| file.nodes[2].firm = "firm-9".into(), "node 2 has firm = \"firm-9\"");
    check(|file| file.nodes[2].region = " ".into(), "node 2 has an empty region");
    check(
        |file| file.nodes[2].peer_address = "LOCALHOST:7000".into(),
        "nodes 0 and 2 have the same peer_address",
    );
    check(
        |file| file.firms.push(file.firms[0].clone()),
        "two [[firms]] entries have name = \"firm-0\"",
    );
    check(
        |file| file.nodes.iter_mut().for_each(|node| node.firm = "firm-0".into()),
        "\"firm-1\" has no node",
    );
    check(
        |file| file.firms[1].ca_certificate = "ca.crt".into(),
        "ca_certificate of firm \"firm-1\"",
    );
    check(|file| file.firms[1].ca_certificate = NOT_DER.into(), "malformed DER");
    check(
        |file| file.firms[1].ca_certificate = file.firms[0].ca_certificate.clone(),
        "same key in ca_certificate",
    );
    check(|file| file.limits.window_batches = 0, "window_batches");
}

#[test]
fn malformed_address_is_rejected() {
    let mut file = Fixture::new().committee;
    for address in [
        "",
        "host",
        "host:",
        ":1",
        "host:0",
        "host:65536",
        "a@host:1",
        "tcp://host:1",
        "a b:1",
        "::1:7000",
    ] {
        file.nodes[2].peer_address = address.into();
        assert_error(file.committee(), &["peer_address of node 2", address, "HOST:PORT"]);
    }
}

#[test]
fn malformed_text_is_rejected_with_its_line() {
    for (original, replacement, expected) in [
        ("[limits]", "epoch = 1\n[limits]", "unknown field `epoch`"),
        ("window_bytes", "window_size", "unknown field `window_size`"),
        ("region", "zone", "unknown field `zone`"),
        ("name =", "title =", "unknown field `title`"),
        ("id = 1", "id = 1\nid = 1", "duplicate key"),
        ("public_key = \"", "public_key = \"zz", "public_key"),
    ] {
        let fixture = Fixture::new();
        fixture.rewrite_file("committee.toml", |text| text.replacen(original, replacement, 1));
        assert_error(CommitteeFile::load(fixture.get_path("committee.toml")), &["line", expected]);
    }
}
