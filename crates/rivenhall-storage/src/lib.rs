//! Rivenhall's segmented log, checkpoints and readers.
//!
//! The crate is synchronous and has no clock or randomness, so a node and a simulation
//! run the same code. [`open_store`] recovers a data directory and returns its one
//! [`StoreWriter`] and a [`StoreReader`] that any number of threads can share. A [`Maintainer`]
//! does all other file work in the background.
//!
//! `docs/design/storage.md` has an overview. `directory` lists the files, `envelope` and `segment`
//! specify their formats, and `recovery` has the cases of a start.

mod archive;
mod cache;
mod catalog;
mod checkpoint;
mod commit_schedule;
mod damage;
mod directory;
mod envelope;
mod error;
mod file_system;
mod history;
mod identity;
mod index;
mod lookup_table;
mod loss;
mod maintenance;
mod manifest;
mod mirror;
mod number_search;
mod pending_sync;
mod reader;
mod recent_batches;
mod recovery;
mod scan;
mod segment;
mod shards;
mod store;
mod summary;
mod sync_mark;
mod tail_copies;
mod unsynced;
mod writer;

#[cfg(feature = "simulation")]
pub use archive::MemoryArchive;
pub use archive::{ArchiveBackend, ArchiveContext, ArchiveOptions, Archiver};
pub use commit_schedule::{CommitSchedule, SyncTimes};
#[cfg(feature = "simulation")]
pub use envelope::update_checksums;
pub use error::{Damage, StorageError};
pub use file_system::{File, FileSystem, OsFileSystem};
#[cfg(feature = "simulation")]
pub use file_system::{MemoryFileSystem, UnsyncedChange};
pub use identity::Salt;
pub use loss::prepare_store;
pub use maintenance::{Maintainer, compute_min_volume_bytes, divide_budget};
pub use pending_sync::{FinishedSync, PendingSync};
pub use reader::{
    BatchVisitor, DeliveredBatch, FoundMessage, StoreReader, StoredBatch, Subscription,
};
pub use store::{StoreOptions, format_store, is_unformatted, open_store};
pub use writer::StoreWriter;
