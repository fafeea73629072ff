//! A valid committee file and profile, which each test modifies.

use std::fs;
use std::path::PathBuf;

use rcgen::{CertifiedKey, KeyPair};
use rivenhall_api::{CommitteeFile, FirmEntry, NodeEndpoint, NodeEntry, Profile};
use rivenhall_protocol::{Limits, NodeId, SigningKey};
use tempfile::TempDir;

pub(crate) struct Fixture {
    pub(crate) committee: CommitteeFile,
    pub(crate) profile: Profile,
    directory: TempDir,
}

impl Fixture {
    /// Two firms with two nodes each, and a client of the first.
    pub(crate) fn new() -> Self {
        let firms = (0..2).map(|index| FirmEntry {
            governance_key: None,
            name: format!("firm-{index}"),
            ca_certificate: generate_credentials().cert.pem(),
        });
        let nodes = (0..4).map(|id| NodeEntry {
            id: NodeId(id),
            firm: format!("firm-{}", id / 2),
            region: "local".into(),
            peer_address: format!("localhost:700{id}"),
            public_key: SigningKey::from_seed([id as u8; 32]).public_key(),
        });
        let endpoints =
            (0..2).map(|id| NodeEndpoint { node: NodeId(id), address: format!("[::1]:800{id}") });
        let fixture = Self {
            committee: CommitteeFile {
                format: Some(rivenhall_protocol::Committee::FORMAT),
                history: Default::default(),
                limits: Limits::default(),
                firms: firms.collect(),
                nodes: nodes.collect(),
            },
            profile: Profile {
                encryption_keys: None,
                committee: "committee.toml".into(),
                certificate: "client.crt".into(),
                key: "client.key".into(),
                endpoints: endpoints.collect(),
            },
            directory: TempDir::new().unwrap(),
        };
        for name in ["client", "other"] {
            let CertifiedKey { cert, signing_key } = generate_credentials();
            fs::write(fixture.get_path(&format!("{name}.crt")), cert.pem()).unwrap();
            fs::write(fixture.get_path(&format!("{name}.key")), signing_key.serialize_pem())
                .unwrap();
        }
        fixture.save_files();
        fixture
    }

    pub(crate) fn get_path(&self, file_name: &str) -> PathBuf {
        self.directory.path().join(file_name)
    }

    pub(crate) fn save_files(&self) {
        self.committee.save(self.get_path("committee.toml")).unwrap();
        self.profile.save(self.get_path("client.toml")).unwrap();
    }

    pub(crate) fn rewrite_file(&self, file_name: &str, rewrite: impl FnOnce(&str) -> String) {
        let path = self.get_path(file_name);
        fs::write(&path, rewrite(&fs::read_to_string(&path).unwrap())).unwrap();
    }
}

pub(crate) fn generate_credentials() -> CertifiedKey<KeyPair> {
    rcgen::generate_simple_self_signed(["test.client.rivenhall".to_owned()]).unwrap()
}

#[track_caller]
pub(crate) fn assert_error<T>(result: Result<T, impl ToString>, expected_parts: &[&str]) {
    let Err(error) = result else { panic!("expected an error with {expected_parts:?}") };
    let text = error.to_string();
    assert!(expected_parts.iter().all(|part| text.contains(part)), "{expected_parts:?}: {text}");
}
