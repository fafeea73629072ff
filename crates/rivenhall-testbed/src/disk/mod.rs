//! Disk faults, and other operations on a node's flat data directory.

mod emulator;
mod seccomp;
#[cfg(test)]
mod tests;
mod undo;

use std::{
    fs, io,
    path::{Path, PathBuf},
};

pub(crate) use self::emulator::DiskEmulator;

pub(crate) fn remove_files(directory: &Path) -> io::Result<()> {
    list_files(directory)?.iter().try_for_each(fs::remove_file)
}

/// Makes `target` a copy of `source`.
pub(crate) fn replace_files(source: &Path, target: &Path) -> io::Result<()> {
    fs::create_dir_all(target)?;
    remove_files(target)?;
    for entry in fs::read_dir(source)? {
        let name = entry?.file_name();
        fs::copy(source.join(&name), target.join(&name))?;
    }
    Ok(())
}

/// A file that is removed during the call does not count.
pub(crate) fn measure_size_bytes(directory: &Path) -> io::Result<u64> {
    Ok(list_files(directory)?.iter().flat_map(fs::metadata).map(|metadata| metadata.len()).sum())
}

fn list_files(directory: &Path) -> io::Result<Vec<PathBuf>> {
    fs::read_dir(directory)?.map(|entry| Ok(entry?.path())).collect()
}
