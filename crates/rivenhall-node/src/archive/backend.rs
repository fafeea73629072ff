//! The blocking [`ArchiveBackend`] over an asynchronous object store.

use std::fs::{self, Permissions};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use object_store::{Error, ObjectStore, ObjectStoreExt, PutMode};
use rivenhall_storage::ArchiveBackend;
use tokio::runtime::Handle;
use tokio_util::sync::CancellationToken;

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
}

impl ObjectStoreBackend {
    pub(super) fn new(
        store: Box<dyn ObjectStore>,
        directory: Option<PathBuf>,
        runtime: Handle,
        stop_token: CancellationToken,
    ) -> Self {
        Self { store, directory, runtime, stop_token }
    }

    fn run_call<T, E>(&self, call: impl Future<Output = Result<T, E>>) -> io::Result<T>
    where
        io::Error: From<E>,
    {
        let call = async {
            match tokio::time::timeout(CALL_TIMEOUT, call).await {
                Ok(result) => Ok(result?),
                Err(error) => Err(io::Error::new(io::ErrorKind::TimedOut, error)),
            }
        };
        (self.runtime.block_on(self.stop_token.run_until_cancelled(call)))
            .unwrap_or_else(|| Err(io::Error::other("the node is stopping")))
    }
}

impl ArchiveBackend for ObjectStoreBackend {
    fn get_objects(&self, keys: &[&str]) -> io::Result<Vec<Option<Bytes>>> {
        let get_object = async |&key: &&str| match self.store.get(&key.into()).await {
            Ok(response) => response.bytes().await.map(Some),
            Err(Error::NotFound { .. }) => Ok(None),
            Err(error) => Err(error),
        };
        self.run_call(try_join_all(keys.iter().map(get_object)))
    }

    fn put_objects(&self, objects: &[(String, Bytes)]) -> io::Result<()> {
        let put_object = async |(key, content): &(String, Bytes)| {
            self.store.put(&key.as_str().into(), content.clone().into()).await
        };
        self.run_call(try_join_all(objects.iter().map(put_object)))?;
        // The first write is the public committee file, so this precedes every payload.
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
