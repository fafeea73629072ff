//! The blocking [`ArchiveBackend`] over an asynchronous object store.

use std::fs::{self, Permissions};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use bytes::Bytes;
use object_store::{Error, ObjectStore, ObjectStoreExt, PutMode};
use rivenhall_storage::{ArchiveBackend, ArchiveOptions};
use tokio::runtime::Handle;
use tokio_util::sync::CancellationToken;

use super::transfers::TransferLimit;

/// Bounds a call to a directory, such as a stalled NFS mount. An HTTP request times out earlier.
const CALL_TIMEOUT: Duration = Duration::from_secs(120);

/// Must not be called from an asynchronous task. Clients and peers have separate limits on their
/// calls, so that neither can delay the other or an upload.
pub(super) struct ObjectStoreBackend {
    store: Box<dyn ObjectStore>,
    /// That of a `file://` archive.
    directory: Option<PathBuf>,
    runtime: Handle,
    stop_token: CancellationToken,
    uploads: TransferLimit,
    downloads: TransferLimit,
}

impl ObjectStoreBackend {
    pub(super) fn new(
        store: Box<dyn ObjectStore>,
        directory: Option<PathBuf>,
        runtime: Handle,
        stop_token: CancellationToken,
    ) -> Self {
        let [uploads, downloads] =
            [(); 2].map(|()| TransferLimit::new(ArchiveOptions::default().part_bytes));
        Self { store, directory, runtime, stop_token, uploads, downloads }
    }

    fn run_call<T, E: Into<io::Error>>(
        &self,
        call: impl Future<Output = Result<T, E>>,
    ) -> io::Result<T> {
        self.run_until_stopped(apply_timeout(call))
    }

    fn run_until_stopped<T>(&self, calls: impl Future<Output = io::Result<T>>) -> io::Result<T> {
        (self.runtime.block_on(self.stop_token.run_until_cancelled(calls)))
            .unwrap_or_else(|| Err(io::Error::other("the node is stopping")))
    }
}

async fn apply_timeout<T, E: Into<io::Error>>(
    call: impl Future<Output = Result<T, E>>,
) -> io::Result<T> {
    tokio::time::timeout(CALL_TIMEOUT, call).await?.map_err(Into::into)
}

impl ArchiveBackend for ObjectStoreBackend {
    fn get_objects(&self, keys: &[&str]) -> io::Result<Vec<Option<Bytes>>> {
        let get_object = async |key: &str| match self.store.get(&key.into()).await {
            Ok(response) => response.bytes().await.map(Some),
            Err(Error::NotFound { .. }) => Ok(None),
            Err(error) => Err(error),
        };
        self.run_until_stopped(self.downloads.run_transfers(keys.iter().map(async |key| {
            let content = apply_timeout(get_object(key)).await?;
            let size_bytes = content.as_ref().map_or(0, Bytes::len);
            Ok((content, size_bytes))
        })))
    }

    fn has_object(&self, key: &str) -> io::Result<bool> {
        // In a directory, `head` opens the file.
        if let Some(path) = self.directory.as_ref().map(|directory| directory.join(key)) {
            return self.run_call(self.runtime.spawn_blocking(move || path.try_exists()))?;
        }
        self.run_call(async {
            match self.store.head(&key.into()).await {
                Err(Error::NotFound { .. }) => Ok(false),
                result => result.map(|_| true),
            }
        })
    }

    fn put_objects(&self, objects: &[(String, Bytes)]) -> io::Result<()> {
        let put_object = async |(key, content): &(String, Bytes)| {
            apply_timeout(self.store.put(&key.as_str().into(), content.clone().into())).await?;
            Ok(((), content.len()))
        };
        self.run_until_stopped(self.uploads.run_transfers(objects.iter().map(put_object)))?;
        // The first writes are the ID and the public committee file, so this precedes every payload.
        let name = objects.first().and_then(|(key, _)| key.split('/').next());
        let Some(path) = self.directory.as_ref().zip(name).map(|it| it.0.join(it.1)) else {
            return Ok(());
        };
        self.run_call(self.runtime.spawn_blocking(move || restrict_directory(&path)))?
    }

    fn create_object(&self, key: &str, content: Bytes) -> io::Result<()> {
        self.run_call(async {
            match self.store.put_opts(&key.into(), content.into(), PutMode::Create.into()).await {
                Ok(_) | Err(Error::AlreadyExists { .. }) => Ok(()),
                Err(error) => Err(error),
            }
        })
    }

    fn list_directory(&self, directory: &str) -> io::Result<Vec<String>> {
        let listing = self.run_call(self.store.list_with_delimiter(Some(&directory.into())))?;
        let objects = listing.objects.iter().map(|object| &object.location);
        let paths = listing.common_prefixes.iter().chain(objects);
        Ok(paths.filter_map(|path| path.filename().map(str::to_owned)).collect())
    }
}

/// `object_store` creates files and directories that every user can read.
fn restrict_directory(path: &Path) -> io::Result<()> {
    if fs::metadata(path)?.permissions().mode() & 0o007 != 0 {
        fs::set_permissions(path, Permissions::from_mode(0o700))?;
    }
    Ok(())
}
