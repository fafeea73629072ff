//! Reads an archive's layout, and checks that it is the archive that the node has written to.
//!
//! An unmounted volume, a gateway without its backend and a wrong URL all answer "not found". So a
//! missing object never shortens a known layout; only the operator's `--adopt-archive` does.
//!
//! The node checks the archive at its start, around each upload and once a minute. A new URL needs
//! no adoption while the log holds all that the old one did. An archive from a later epoch needs
//! none either: the node reports it until it has learned that epoch.
//!
//! At a new URL, an adoption or the return of a missing archive, the node verifies the chunks of
//! what its log holds, and releases and deletes nothing meanwhile. It also does so if the newest
//! chunk and one of the eight before it lack their last parts. If a chunk is incomplete, it uploads
//! the log again, which at a new URL needs an adoption if the archive also has older history.

use std::sync::Arc;

use rivenhall_protocol::{Digest, Height, Position};

use super::indexes::ArchiveIdentity;
use super::layout::{Generation, Layout};
use super::layout_file::LayoutFile;
use super::{Archive, ArchiveContext};
use crate::error::{Result, StorageError};
use crate::store::Store;

/// What the data directory says about the archive when the node starts.
pub(super) enum Expectation {
    Layout(Arc<Layout>),
    /// Without a layout file, the log still shows that an archive with chunks covers these heights.
    Heights(Position),
    /// The disk or the archive is new.
    Unknown,
    /// The operator accepts the archive as it is, even if it lacks chunks.
    Adoption,
}

impl Expectation {
    pub(super) fn new(store: &Store, context: &ArchiveContext, saved: Option<&LayoutFile>) -> Self {
        let catalog = store.catalog.read();
        // G5: the heights of a snapshot count as archived, although no chunk holds them.
        let uploaded = context.archived.entries().map(|(chain, height)| {
            (
                chain,
                if height > catalog.progress.get_skipped(chain).height {
                    height
                } else {
                    Height(0)
                },
            )
        });
        let has_uploaded = uploaded.clone().any(|(_, height)| height > Height(0));
        match saved {
            _ if context.is_adopting => Self::Adoption,
            // A node that has run without an archive may get any other one.
            Some(saved) if saved.url == context.url || !context.archived.is_zero() => {
                Self::Layout(saved.layout.clone())
            }
            None if has_uploaded => Self::Heights(Position::from_iter(
                uploaded.map(|(chain, height)| height.min(catalog.retired.get_chain(chain).height)),
            )),
            _ => Self::Unknown,
        }
    }
}

/// Up to which number the newest index of an archive may lack a MAC. Anybody who can write to the
/// archive can remove MACs, so that takes the word of the data directory or of the operator.
pub(super) fn compute_legacy_limit(
    expectation: &Expectation,
    context: &ArchiveContext,
    saved: Option<&LayoutFile>,
) -> u64 {
    let known = saved.filter(|it| it.url == context.url && !it.layout.generations.is_empty());
    match expectation {
        Expectation::Layout(layout) => layout.identity.unauthenticated_count,
        Expectation::Heights(_) => u64::MAX,
        Expectation::Unknown => 0,
        Expectation::Adoption => known.map_or(u64::MAX, |it| it.layout.identity.legacy_count),
    }
}

impl Archive {
    /// Writes nothing, so a reader may call it too.
    pub(super) fn read_layout(&self) -> Result<Layout> {
        let current = self.layout.lock().clone();
        match (current.as_ref(), &self.expectation) {
            (Some(known), _) | (None, Expectation::Layout(known)) => {
                if known.generations.is_empty() {
                    if !self.objects.is_initialized()? {
                        return Err(StorageError::WrongArchive {
                            reason: "it is empty".to_owned(),
                        });
                    }
                    return self.discover_layout(matches!(self.expectation, Expectation::Adoption));
                }
                self.verify_identity(known)?;
                self.extend_layout(Some(known), false)
            }
            (None, Expectation::Heights(heights)) => {
                let layout = self.discover_layout(false)?;
                if layout.generations.is_empty()
                    || !heights.is_within(&layout.compute_end_heights(&self.committee))
                {
                    let reason = "it lacks batches that this node has archived".to_owned();
                    return Err(StorageError::WrongArchive { reason });
                }
                Ok(layout)
            }
            (None, Expectation::Unknown) => self.discover_layout(false),
            (None, Expectation::Adoption) => self.discover_layout(true),
        }
    }

    /// Fails unless the archive still ends with the last chunk that the node knows of.
    pub(super) fn verify_last_index(&self) -> Result<()> {
        match self.verify_identity(&*self.get_layout()?)? {
            Some(lost_number) => {
                self.report_lost_index(lost_number);
                Err(self.describe_mismatch(lost_number))
            }
            None => Ok(()),
        }
    }

    /// Fails unless the archive is that of `layout`. Returns the number of its last chunk if that
    /// has no readable index.
    fn verify_identity(&self, layout: &Layout) -> Result<Option<u64>> {
        let Some(generation) = layout.generations.last() else { return Ok(None) };
        let number = generation.last_number;
        match self.read_index(number, Some(&layout.identity))? {
            Some(index) if index.header.generation.has_same_end(generation) => Ok(None),
            None if self.objects.read_id()? == Some(layout.identity.id) => Ok(Some(number)),
            _ => Err(self.describe_mismatch(number)),
        }
    }

    /// Reads the layout from the archive alone.
    pub(super) fn discover_layout(&self, may_skip_lost: bool) -> Result<Layout> {
        let mut layout = self.extend_layout(None, may_skip_lost)?;
        if layout.identity.id == Digest::default() {
            layout.identity.id = self.objects.read_id()?.unwrap_or(self.new_id);
        }
        if may_skip_lost {
            layout.generations = self.split_at_lost_chunks(&layout)?;
        }
        Ok(layout)
    }

    /// The generations of `layout`, with a gap in place of the chunks that have no index.
    fn split_at_lost_chunks(&self, layout: &Layout) -> Result<Vec<Generation>> {
        let lost_numbers = self.objects.list_missing_numbers(layout.last_number)?;
        let read_header = |number| {
            let index = self.read_index(number, Some(&layout.identity)).transpose()?;
            Some(index.map(|index| index.header))
        };
        let mut parts = Vec::new();
        for generation in &layout.generations {
            let Generation { first_number, last_number, .. } = *generation;
            let mut start_number = first_number;
            for &end_number in
                lost_numbers.range(first_number..last_number).chain([&(last_number + 1)])
            {
                let numbers = std::mem::replace(&mut start_number, end_number + 1)..end_number;
                let Some(last) = numbers.clone().rev().find_map(read_header).transpose()? else {
                    continue;
                };
                let mut part = last.generation;
                if numbers.start > first_number {
                    let first = numbers.clone().find_map(read_header);
                    let first = first.ok_or_else(|| self.describe_mismatch(numbers.start))??;
                    (part.first_number, part.base) = (first.generation.last_number, first.start);
                }
                parts.push(part);
            }
        }
        Ok(parts)
    }

    /// Adds the chunks after those of `known`, which an interrupted upload or another disk wrote.
    fn extend_layout(&self, known: Option<&Layout>, may_skip_lost: bool) -> Result<Layout> {
        let mut layout = known.cloned().unwrap_or_default();
        let mut identity = known.map(|known| known.identity);
        let last_number = self.objects.find_last_number(layout.last_number)?;
        let (mut generations, mut number) = (Vec::new(), last_number);
        while number > layout.last_number {
            if let Some(index) = self.read_index(number, identity.as_ref())? {
                if identity.is_none() && index.identity.is_none() && number > self.legacy_limit {
                    let [key, _] = self.objects.get_index_keys(number);
                    let reason = format!(
                        "{key} has no MAC, so it is altered unless the node has never used this archive with this release"
                    );
                    return Err(StorageError::WrongArchive { reason });
                }
                let identity = identity.get_or_insert(index.identity.unwrap_or(ArchiveIdentity {
                    id: Digest::default(),
                    legacy_count: number,
                    unauthenticated_count: number,
                }));
                if may_skip_lost {
                    // The operator may have restored legacy indexes from before they got a MAC.
                    identity.unauthenticated_count = identity.legacy_count;
                }
                number = index.header.generation.first_number;
                generations.push(index.header.generation);
            } else if !self.is_skippable(number, may_skip_lost)? {
                return Err(self.describe_mismatch(number));
            }
            number -= 1;
        }
        generations.into_iter().rev().for_each(|generation| layout.add_chunk(generation));
        Ok(Layout { identity: identity.unwrap_or_default(), last_number, ..layout })
    }

    /// Whether the layout may omit chunk `number`, which has no readable index.
    fn is_skippable(&self, number: u64, may_skip_lost: bool) -> Result<bool> {
        let [index_key, copy_key] = self.objects.get_index_keys(number);
        let (has_index, has_copy) =
            (self.objects.check_existence(&index_key)?, self.objects.check_existence(&copy_key)?);
        // The copy is written only after the index is verified, so this was a failed upload.
        Ok(may_skip_lost || (has_index && !has_copy))
    }

    fn describe_mismatch(&self, number: u64) -> StorageError {
        let [key, _] = self.objects.get_index_keys(number);
        StorageError::WrongArchive { reason: format!("{key} is missing or has other content") }
    }
}
