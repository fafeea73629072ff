use std::path::Path;

use rivenhall_api::{Connector, Profile, resolve_path};
use rivenhall_protocol::NodeId;

use crate::fixture::{Fixture, assert_error};

#[test]
fn files_may_have_crlf_a_byte_order_mark_and_empty_lines() {
    let fixture = Fixture::new();
    for file_name in ["committee.toml", "client.toml", "client.crt", "client.key"] {
        fixture
            .rewrite_file(file_name, |text| format!("\u{feff}{}", text.replace('\n', "\r\n\r\n")));
    }
    let connector = Connector::load(fixture.get_path("client.toml")).unwrap();
    assert_eq!(connector.committee().digest(), fixture.committee.committee().unwrap().digest());
    assert_eq!(connector.endpoints(), fixture.profile.endpoints);
    assert_eq!(connector.firm(), "firm-0");
}

#[test]
fn paths_are_relative_to_the_containing_file() {
    for (file, path, expected) in [
        ("client.toml", "a.key", "a.key"),
        ("firm/client.toml", "../a.key", "firm/../a.key"),
        ("firm/client.toml", "/keys/a.key", "/keys/a.key"),
    ] {
        assert_eq!(resolve_path(Path::new(file), Path::new(path)), Path::new(expected));
    }
}

#[test]
fn invalid_profile_is_rejected_with_its_cause() {
    let check = |modify: fn(&mut Profile), expected_parts: &[&str]| {
        let mut fixture = Fixture::new();
        modify(&mut fixture.profile);
        fixture.save_files();
        assert_error(Connector::load(fixture.get_path("client.toml")), expected_parts);
    };
    check(|profile| profile.endpoints.clear(), &["client.toml", "endpoints is empty"]);
    check(
        |profile| profile.endpoints[1].address = "host".into(),
        &["address of node 1", "\"host\""],
    );
    check(|profile| profile.endpoints[1].address = "unix:".into(), &["node 1", "socket path"]);
    check(
        |profile| profile.endpoints[1].set_socket_path(Path::new(&"a".repeat(105))),
        &["107 bytes"],
    );
    check(|profile| profile.endpoints[1].address = "[::1]:8000".into(), &["two [[endpoints]]"]);
    check(|profile| profile.endpoints[1].node = NodeId(0), &["two [[endpoints]]", "node = 0"]);
    check(|profile| profile.endpoints[1].node = NodeId(4), &["node 4", "nodes 0 to 3"]);
    check(|profile| profile.endpoints[1].node = NodeId(2), &["\"firm-1\"", "\"firm-0\""]);
    check(|profile| profile.committee = "absent.toml".into(), &["cannot read", "absent.toml"]);
    check(
        |profile| profile.certificate = "client.key".into(),
        &["client.key", "expected a certificate"],
    );
    check(|profile| profile.key = "client.crt".into(), &["client.crt", "private key"]);
    check(|profile| profile.key = "other.key".into(), &["other.key", "client.crt"]);
}
