//! Writes provisioned files durably, with their final mode and never partially.

use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

use serde::Serialize;

use super::authority::Credentials;
use crate::config::TlsFiles;
use crate::error::{NodeError, Result};

pub(super) const PRIVATE_MODE: u32 = 0o600;
pub(super) const PUBLIC_MODE: u32 = 0o644;
const DIRECTORY_MODE: u32 = 0o700;

pub(super) fn get_credential_paths(stem: impl Into<PathBuf>) -> TlsFiles {
    let stem = stem.into();
    TlsFiles { certificate: stem.with_extension("crt"), key: stem.with_extension("key") }
}

pub(super) fn write_credentials(paths: &TlsFiles, credentials: &Credentials) -> Result<()> {
    if paths.key == paths.certificate {
        let text = format!("{}{}", credentials.certificate_pem, credentials.key_pem);
        return write_file(&paths.key, &text, PRIVATE_MODE);
    }
    write_file(&paths.key, &credentials.key_pem, PRIVATE_MODE)?;
    write_file(&paths.certificate, &credentials.certificate_pem, PUBLIC_MODE)
}

pub(super) fn write_toml(path: &Path, value: &impl Serialize, mode: u32) -> Result<()> {
    let text = toml::to_string(value).map_err(io::Error::other);
    write_file(path, &text.map_err(|error| NodeError::from_io("write", path, error))?, mode)
}

pub(super) fn write_file(path: &Path, text: &str, mode: u32) -> Result<()> {
    let write = || -> io::Result<()> {
        let previous = fs::metadata(path).ok();
        // Others may read the target of a symbolic link.
        let path = if previous.is_some() { &fs::canonicalize(path)? } else { path };
        let directory = path.with_file_name(".");
        let mut file = (tempfile::Builder::new().permissions(Permissions::from_mode(mode)))
            .tempfile_in(&directory)?;
        // The service's user must still be able to read a key that root has renewed.
        if let Some(previous) = previous {
            // The owner may not be a member of a group that has no rights of its own.
            let has_group_rights = (previous.mode() >> 3 ^ previous.mode()) & 0o7 != 0;
            fchown(&file, Some(previous.uid()), has_group_rights.then(|| previous.gid()))?;
            file.as_file().set_permissions(previous.permissions())?;
        }
        file.write_all(text.as_bytes())?;
        let content = file.as_file();
        content.sync_data()?;
        file.persist(path)?;
        File::open(directory)?.sync_all()
    };
    write().map_err(|error| NodeError::from_io("write", path, error))
}

/// Creates a directory that only its owner can enter, unless it exists.
pub(super) fn create_private_directory(path: &Path) -> Result<()> {
    let result = fs::DirBuilder::new().recursive(true).mode(DIRECTORY_MODE).create(path);
    result.map_err(|error| NodeError::from_io("create", path, error))
}

/// Like [`create_private_directory`], and fails if the directory could already hold a key.
pub(super) fn create_empty_directory(path: &Path) -> Result<()> {
    if path.read_dir().is_ok_and(|mut entries| entries.next().is_some()) {
        return Err(NodeError::AlreadyExists(path.to_owned()));
    }
    create_private_directory(path)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replaced_file_keeps_its_group_its_mode_and_the_link_to_it() {
        let directory = tempfile::tempdir().unwrap();
        let [path, link] = ["node.key", "link.key"].map(|name| directory.path().join(name));
        write_file(&path, "old", PRIVATE_MODE).unwrap();
        std::os::unix::fs::symlink(&path, &link).unwrap();
        fs::set_permissions(&path, Permissions::from_mode(0o640)).unwrap();
        if rustix::process::geteuid().is_root() {
            std::os::unix::fs::chown(&path, None, Some(4242)).unwrap();
        }
        let read_access = || fs::metadata(&path).map(|it| (it.gid(), it.mode())).unwrap();
        let expected = read_access();
        for (target, text) in [(&path, "new"), (&link, "newer")] {
            write_file(target, text, PRIVATE_MODE).unwrap();
            assert_eq!((read_access(), &*fs::read_to_string(&path).unwrap()), (expected, text));
        }
    }
}
