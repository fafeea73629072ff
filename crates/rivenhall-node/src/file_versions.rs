//! Detects changes to the files that a node reloads without a signal.
//!
//! It polls, because a change notification follows neither a swapped symbolic link, with which
//! Kubernetes updates a volume, nor a write on a network file system.

use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::Duration;

use crate::config::NodeConfig;

pub(crate) const FILE_POLL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, PartialEq, Eq)]
struct FileVersion {
    device: u64,
    inode: u64,
    size_bytes: u64,
    /// Seconds and nanoseconds. Unlike the modification time, no copy preserves it.
    changed_at: (i64, i64),
}

/// `None` for a file that is missing or inaccessible.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct FileVersions(Vec<(PathBuf, Option<FileVersion>)>);

impl FileVersions {
    /// `node.toml` is not among the files: a truncated one can be valid, and remove a consumer.
    pub(crate) async fn read(config: &NodeConfig) -> Self {
        let NodeConfig { committee, clients, tls, .. } = config;
        let mut versions = Vec::new();
        for path in [committee, clients, &tls.certificate, &tls.key] {
            let version = tokio::fs::metadata(path).await.ok().map(|metadata| FileVersion {
                device: metadata.dev(),
                inode: metadata.ino(),
                size_bytes: metadata.len(),
                changed_at: (metadata.ctime(), metadata.ctime_nsec()),
            });
            versions.push((path.clone(), version));
        }
        Self(versions)
    }

    /// A file that has been truncated to nothing since `previous`, as at the start of a rewrite.
    pub(crate) fn find_emptied_file(&self, previous: &Self) -> Option<&PathBuf> {
        let mut changed = self.0.iter().filter(|entry| !previous.0.contains(entry));
        let is_empty = |version: &FileVersion| version.size_bytes == 0;
        changed.find(|(_, version)| version.as_ref().is_some_and(is_empty)).map(|(path, _)| path)
    }
}
