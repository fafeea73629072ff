//! Publishes the firm's signed encryption key, which is a file beside the node's clients file.

use std::path::{Path, PathBuf};
use std::time::Duration;

use rivenhall_api::{FileError, load_toml};
use rivenhall_protocol::EncryptionKey;

use crate::engine::EngineHandle;

pub(crate) const PUBLIC_KEY_FILE: &str = "encryption.toml";

/// Polling also publishes the key once a change of the committee makes its signature valid.
const POLL_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) async fn follow_key_file(clients_path: PathBuf, firm: String, engine: EngineHandle) {
    let (path, mut last_error) = (clients_path.with_file_name(PUBLIC_KEY_FILE), None);
    loop {
        let error = publish_key(&path, &firm, &engine).await.err().map(|error| error.to_string());
        if let Some(error) = error.as_ref().filter(|_| error != last_error) {
            tracing::warn!("the firm's encryption key is not published: {error}");
        }
        last_error = error;
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

async fn publish_key(path: &Path, firm: &str, engine: &EngineHandle) -> Result<(), FileError> {
    let owned_path = path.to_owned();
    let load_key = move || owned_path.exists().then(|| load_toml::<EncryptionKey>(owned_path));
    let Ok(Some(key)) = tokio::task::spawn_blocking(load_key).await else { return Ok(()) };
    let key = key?;
    if key.firm != firm {
        let reason = format!("it has firm = {:?}; expected {firm:?}", key.firm);
        return Err(FileError::new_invalid(path, reason));
    }
    let version = key.version;
    // A node that is stopping reads the file at its next start.
    match engine.publish_encryption_key(key).await.unwrap_or(Ok(false)) {
        Ok(true) => tracing::debug!(version, "published the firm's encryption key"),
        Ok(false) => {}
        Err(error) => {
            let reason = format!("{error}; run `rivenhall keygen encryption`");
            return Err(FileError::new_invalid(path, reason));
        }
    }
    Ok(())
}
