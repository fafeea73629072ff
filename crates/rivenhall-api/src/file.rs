//! Reading and writing users' TOML files, and the error that names a file.

use std::fmt::Display;
use std::path::{Path, PathBuf};
use std::{fs, io};

use serde::Serialize;
use serde::de::DeserializeOwned;

/// A failure to use a file. The message contains the path and the cause.
#[derive(Debug, thiserror::Error)]
pub enum FileError {
    #[error("cannot read {path}: {cause}")]
    Read { path: PathBuf, cause: io::Error },
    #[error("cannot write {path}: {cause}")]
    Write { path: PathBuf, cause: io::Error },
    #[error("{path} is invalid: {reason}")]
    Invalid { path: PathBuf, reason: String },
}

impl FileError {
    pub fn new_invalid(path: &Path, reason: impl Display) -> Self {
        Self::Invalid { path: path.to_owned(), reason: reason.to_string().trim_end().to_owned() }
    }
}

/// Reads the TOML file at `path`.
pub fn load_toml<T: DeserializeOwned>(path: impl AsRef<Path>) -> Result<T, FileError> {
    let path = path.as_ref();
    toml::from_str(&read_text(path)?).map_err(|error| FileError::new_invalid(path, error))
}

/// Writes `value` to `path` as TOML, replacing an existing file.
pub fn save_toml(path: impl AsRef<Path>, value: &impl Serialize) -> Result<(), FileError> {
    let path = path.as_ref();
    toml::to_string(value)
        .map_err(io::Error::other)
        .and_then(|text| fs::write(path, text))
        .map_err(|cause| FileError::Write { path: path.to_owned(), cause })
}

/// Resolves `path`, which was read from `containing_file`, relative to that file's directory.
pub fn resolve_path(containing_file: &Path, path: &Path) -> PathBuf {
    containing_file.with_file_name("").join(path)
}

/// Reads a UTF-8 file without its byte-order mark.
pub fn read_text(path: &Path) -> Result<String, FileError> {
    fs::read_to_string(path)
        .map(|text| text.trim_start_matches('\u{feff}').to_owned())
        .map_err(|cause| FileError::Read { path: path.to_owned(), cause })
}
