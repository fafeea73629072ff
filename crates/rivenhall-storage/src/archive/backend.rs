//! The operations that the archive needs of an object store.

use std::io;

use bytes::Bytes;

/// Keys are relative paths. Every call blocks for a bounded time. A write is atomic, and durable
/// when it succeeds; after an error it may still take effect, even later.
pub trait ArchiveBackend: Send + Sync {
    /// Reads concurrently. An entry is `None` if that object does not exist.
    fn get_objects(&self, keys: &[&str]) -> io::Result<Vec<Option<Bytes>>>;
    /// Whether the object exists. A backend whose reads can stall must not read its content.
    fn has_object(&self, key: &str) -> io::Result<bool> {
        Ok(self.get_objects(&[key])?.iter().any(Option::is_some))
    }
    /// Writes concurrently, replacing existing objects.
    fn put_objects(&self, objects: &[(String, Bytes)]) -> io::Result<()>;
    /// Writes the object unless it exists, which is not an error.
    fn create_object(&self, key: &str, content: Bytes) -> io::Result<()>;
    /// The names of the objects and directories directly in `directory`, in any order.
    fn list_directory(&self, directory: &str) -> io::Result<Vec<String>>;
}
