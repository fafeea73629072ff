//! Writes provisioned files durably, with their final mode and never partially.

use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

use rustix::fs::{Mode, OFlags, XattrFlags, fsetxattr, getxattr};
use rustix::io::Errno;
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
    // Both may be links to one file.
    let resolve_path = |path: &Path| path.canonicalize().unwrap_or_else(|_| path.to_owned());
    if resolve_path(&paths.key) == resolve_path(&paths.certificate) {
        let text = format!("{}{}", credentials.certificate_pem, credentials.key_pem);
        return write_file(&paths.key, &text, PRIVATE_MODE);
    }
    // Two files cannot be replaced atomically, so the key file has both keys in between.
    let previous_keys = fs::read_to_string(&paths.key).unwrap_or_default();
    let keys = format!("{}\n{}", previous_keys.trim_end(), credentials.key_pem);
    write_file(&paths.key, &keys, PRIVATE_MODE)?;
    write_file(&paths.certificate, &credentials.certificate_pem, PUBLIC_MODE)?;
    write_file(&paths.key, &credentials.key_pem, PRIVATE_MODE)
}

pub(super) fn write_toml(path: &Path, value: &impl Serialize, mode: u32) -> Result<()> {
    let text = toml::to_string(value).map_err(io::Error::other);
    let text = text.map_err(|error| NodeError::from_io("write", path, error))?;
    // A running node takes a file of 0 bytes for a partly written one.
    write_file(path, if text.is_empty() { "\n" } else { &text }, mode)
}

pub(super) fn write_file(path: &Path, text: &str, mode: u32) -> Result<()> {
    let write = || -> io::Result<()> {
        let previous = fs::metadata(path).ok();
        // Others may read the target of a symbolic link.
        let path =
            &previous.as_ref().map_or(Ok(path.to_owned()), |it| resolve_links(path, it.uid()))?;
        let directory = path.with_file_name(".");
        let mut file = (tempfile::Builder::new().permissions(Permissions::from_mode(mode)))
            .tempfile_in(&directory)?;
        // The service's user must still be able to read a key that root has renewed.
        let is_replaceable =
            previous.map_or(Ok(true), |it| copy_access(path, &it, file.as_file()))?;
        let content = if is_replaceable {
            file.write_all(text.as_bytes())?;
            file.as_file()
        } else {
            &overwrite_file(path, text)?
        };
        content.sync_data()?;
        if is_replaceable {
            file.persist(path)?;
        }
        File::open(directory)?.sync_all()
    };
    write().map_err(|error| NodeError::from_io("write", path, error))
}

/// Returns false if this user may not give `destination` the owner or the group of `source`.
fn copy_access(source: &Path, metadata: &fs::Metadata, destination: &File) -> io::Result<bool> {
    // The owner may not be a member of a group that has no rights of its own.
    let has_group_rights = (metadata.mode() >> 3 ^ metadata.mode()) & 0o7 != 0;
    match fchown(destination, Some(metadata.uid()), has_group_rights.then(|| metadata.gid())) {
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => return Ok(false),
        result => result?,
    }
    destination.set_permissions(metadata.permissions())?;
    copy_access_control_list(source, destination)?;
    Ok(true)
}

/// For a file whose owner or group this user cannot give to a new one. The content changes in one
/// write of allocated bytes; PEM and TOML ignore the newlines that pad it before and after that.
fn overwrite_file(path: &Path, text: &str) -> io::Result<File> {
    let flags = OFlags::WRONLY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let file = File::from(rustix::fs::open(path, flags, Mode::empty())?);
    let previous_length = file.metadata()?.len() as usize;
    let padded_length = previous_length.max(text.len());
    file.write_all_at(&vec![b'\n'; padded_length - previous_length], previous_length as u64)?;
    let mut content = text.as_bytes().to_vec();
    content.resize(padded_length, b'\n');
    file.write_all_at(&content, 0)?;
    file.set_len(text.len() as u64)?;
    Ok(file)
}

/// Refuses a link with which another user would make this one overwrite a third party's file.
fn resolve_links(path: &Path, target_user_id: u32) -> io::Result<PathBuf> {
    let metadata = path.symlink_metadata()?;
    if !metadata.is_symlink() {
        return Ok(path.to_owned());
    }
    if ![0, rustix::process::geteuid().as_raw(), target_user_id].contains(&metadata.uid()) {
        return Err(io::Error::other(format!(
            "it is a symbolic link of user {} to a file of user {target_user_id}",
            metadata.uid()
        )));
    }
    resolve_links(&path.with_file_name(path.read_link()?), target_user_id)
}

/// With such a list, the group bits of the mode are its mask, and not the rights of the group.
fn copy_access_control_list(source: &Path, destination: &File) -> io::Result<()> {
    const ATTRIBUTE_NAME: &str = "system.posix_acl_access";
    let mut list = vec![0; 64 << 10];
    match getxattr(source, ATTRIBUTE_NAME, &mut list) {
        Err(Errno::NODATA | Errno::NOTSUP) => Ok(()),
        length => {
            Ok(fsetxattr(destination, ATTRIBUTE_NAME, &list[..length?], XattrFlags::empty())?)
        }
    }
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
    fn replaced_file_keeps_its_access_control_list() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("node.key");
        write_file(&path, "old", PRIVATE_MODE).unwrap();
        // The version, and then the rights, tag and ID of the owner, a user, the group, the mask
        // and others.
        let words = [2, 0x6_0001, !0, 0x4_0002, 4242, 0x04, !0, 0x4_0010, !0, 0x20, !0];
        let expected = words.map(u32::to_le_bytes).concat();
        let (name, mut list) = ("system.posix_acl_access", [0; 44]);
        rustix::fs::setxattr(&path, name, &expected, rustix::fs::XattrFlags::empty()).unwrap();
        write_file(&path, "new", PRIVATE_MODE).unwrap();
        rustix::fs::getxattr(&path, name, &mut list).unwrap();
        assert_eq!(list.as_slice(), expected);
    }

    #[test]
    fn owner_replaces_a_file_of_a_group_that_it_is_not_in() {
        // Only root can prepare such a file.
        if !rustix::process::geteuid().is_root() {
            return;
        }
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("node.key");
        write_file(&path, "old", PRIVATE_MODE).unwrap();
        fs::set_permissions(&path, Permissions::from_mode(0o640)).unwrap();
        for path in [directory.path(), &path] {
            std::os::unix::fs::chown(path, Some(4242), Some(4243)).unwrap();
        }
        let write_as_owner = move || {
            rustix::thread::set_thread_uid(rustix::process::Uid::from_raw(4242)).unwrap();
            for text in ["longer", "new"] {
                write_file(&path, text, PRIVATE_MODE).unwrap();
                let access = fs::metadata(&path).map(|it| (it.gid(), it.mode() & 0o777)).unwrap();
                assert_eq!((access, &*fs::read_to_string(&path).unwrap()), ((4243, 0o640), text));
            }
        };
        std::thread::spawn(write_as_owner).join().unwrap();
    }

    #[test]
    fn link_is_followed_only_if_its_owner_could_write_the_target() {
        let directory = tempfile::tempdir().unwrap();
        let [path, link] = ["other", "node.crt"].map(|name| directory.path().join(name));
        write_file(&path, "old", PRIVATE_MODE).unwrap();
        std::os::unix::fs::symlink("other", &link).unwrap();
        // Only root can give the link to another user.
        let is_foreign = std::os::unix::fs::lchown(&link, Some(4242), None).is_ok();
        assert_eq!(write_file(&link, "new", PUBLIC_MODE).is_err(), is_foreign);
        assert_eq!(fs::read_to_string(&path).unwrap() == "old", is_foreign);
    }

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
