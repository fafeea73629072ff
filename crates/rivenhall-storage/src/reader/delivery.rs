//! The batch and the proof of a delivery, from the log, the archive (G3) or a patch (S1).

use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use rivenhall_protocol::{
    Batch, BatchId, Certificate, Committee, Delivery, Digest, DuplicateRun, Encoded, LogIndex,
    NodeId, Outline, Patch, Quorum, Record, SignedHeader, TokenTransfers, VerifiedBatch,
    load_ack_proofs,
};

use super::{StoreReader, StoredBatch};
use crate::archive::{Archive, Chunk};
use crate::error::{Result, StorageError};
use crate::scan::decode_record;
use crate::segment::Extent;
use crate::summary::ChainProgress;

/// A read that meets damage without a patch fails, and has the batch fetched again.
pub(crate) struct StoredDelivery<'a> {
    reader: &'a StoreReader,
    delivery: Arc<Delivery>,
    /// `None` if the delivery's indexes refer to the log.
    chunk: Option<(&'a Archive, Arc<Chunk>)>,
    /// Maintenance must not wait for the archive.
    may_read_archive: bool,
}

impl StoreReader {
    /// Reads the batch of `delivery`, which must be from the log.
    pub fn load_delivered_batch(&self, delivery: Arc<Delivery>) -> Result<StoredBatch> {
        self.open_delivery(delivery).load_stored_batch()
    }

    /// `delivery` must be from the log.
    pub(crate) fn open_delivery(&self, delivery: Arc<Delivery>) -> StoredDelivery<'_> {
        self.open_delivery_in(None, delivery)
    }

    pub(crate) fn open_delivery_in(
        &self,
        chunk: Option<Arc<Chunk>>,
        delivery: Arc<Delivery>,
    ) -> StoredDelivery<'_> {
        StoredDelivery {
            reader: self,
            delivery,
            chunk: self.store.get_archive().ok().zip(chunk),
            may_read_archive: false,
        }
    }

    /// Like [`Self::find_delivery`], but may wait for the archive.
    pub(crate) fn locate_delivery(
        &self,
        chain: NodeId,
        is_reached: impl Fn(ChainProgress) -> bool,
    ) -> Result<Option<StoredDelivery<'_>>> {
        match self.find_delivery(chain, &is_reached) {
            Ok(Some(delivery)) if !delivery.is_skip() => {
                Ok(Some(StoredDelivery { may_read_archive: true, ..self.open_delivery(delivery) }))
            }
            Ok(Some(_)) | Err(StorageError::Deleted) => {
                self.locate_archived(chain, is_reached).map(Some)
            }
            result => result.map(|_| None),
        }
    }

    pub(crate) fn locate_archived(
        &self,
        chain: NodeId,
        is_reached: impl Fn(ChainProgress) -> bool,
    ) -> Result<StoredDelivery<'_>> {
        let (chunk, delivery) = self.get_archive()?.find_delivery(chain, is_reached)?;
        Ok(self.open_delivery_in(Some(chunk), delivery))
    }

    /// Returns `None` unless the archive holds the batch and its certificate intact.
    pub(crate) fn read_archived_patch(&self, id: BatchId) -> Result<Option<Patch>> {
        if !self.store.archive.get().is_some_and(|archive| archive.may_hold(id)) {
            return Ok(None);
        }
        self.get_archive()?.find_intact_copy(self, id)
    }

    /// Reads a committed record from the disk, never from a cache.
    pub(crate) fn read_encoded(&self, index: LogIndex, extent: Extent) -> Result<Encoded> {
        match self.get_unsynced_batch(index) {
            Some(batch) => Ok(Record::Batch(batch).encode()),
            None => Ok(self.read_stored(index, extent)?.1),
        }
    }
}

impl StoredDelivery<'_> {
    /// D3: adds the links that other sources have for the same batch.
    pub(super) fn add_links(&mut self, runs: Vec<DuplicateRun>) {
        let duplicates = &mut Arc::make_mut(&mut self.delivery).duplicates;
        duplicates.extend(runs);
        duplicates.sort_unstable_by_key(|run| (run.first_sequence, run.original, run.count));
        duplicates.dedup();
    }

    pub(crate) fn load_batch(&self) -> Result<Arc<VerifiedBatch>> {
        let result = match self.chunk {
            None => self.reader.load_batch(self.batch),
            Some(_) => self.load_record(self.batch).and_then(|record| match record {
                Record::Batch(batch) => self.authenticate_batch(batch),
                _ => Err(StorageError::from_record(self.batch, "expected a batch")),
            }),
        };
        let result = self.retry_in_archive(result, Self::load_batch);
        self.apply_patch(result, |patch| patch.batch().clone())
    }

    /// A legacy chunk may have been altered before it got a MAC, so its batch needs a certificate.
    fn authenticate_batch(&self, batch: Arc<VerifiedBatch>) -> Result<Arc<VerifiedBatch>> {
        match &self.chunk {
            Some((archive, chunk)) if chunk.is_legacy => (self.certify_batch(batch.clone())?)
                .map(|_| batch)
                .ok_or_else(|| archive.describe_damage(chunk.number())),
            _ => Ok(batch),
        }
    }

    /// Returns `None` unless the proof certifies the batch.
    pub(crate) fn create_patch(&self) -> Result<Option<Patch>> {
        self.certify_batch(self.load_batch()?)
    }

    fn certify_batch(&self, batch: Arc<VerifiedBatch>) -> Result<Option<Patch>> {
        let certificate = self.load_proof()?.verify(self.committee()).ok();
        Ok(certificate.and_then(|certificate| Patch::new(batch, Arc::new(certificate))))
    }

    /// Reads through the caches. Only a body from the archive is verified again.
    pub(super) fn load_stored_batch(&self) -> Result<StoredBatch> {
        if self.chunk.is_some() {
            return self.load_batch().map(StoredBatch::Cached);
        }
        if let Some(batch) = self.reader.get_cached_batch(self.batch) {
            return Ok(StoredBatch::Cached(batch));
        }
        let cache = &self.reader.store.replayed_batches;
        if let Some(batch) = cache.get(self.batch) {
            return Ok(StoredBatch::Replayed(batch));
        }
        let batch = Arc::new(match self.load_raw_batch() {
            Err(error) if error.is_damage() => self.load_archived_patch(error)?.batch().to_batch(),
            result => result?,
        });
        cache.insert(self.batch, batch.clone());
        Ok(StoredBatch::Replayed(batch))
    }

    /// Neither decodes nor hashes the body.
    pub(crate) fn load_raw_batch(&self) -> Result<Batch> {
        let result =
            self.retry_in_archive(self.read_batch(self.batch, Extent::Whole), Self::load_raw_batch);
        self.apply_patch(result, |it| it.batch().to_batch())
    }

    pub(crate) fn load_signed_header(&self) -> Result<SignedHeader> {
        let result = self.read_batch(self.batch, Extent::Metadata).map(|batch| batch.header);
        let result = self.retry_in_archive(result, Self::load_signed_header);
        self.apply_patch(result, |patch| patch.batch().signed_header().clone())
    }

    /// The header and the messages' fingerprints. Reads the body only if those are not logged.
    pub(crate) fn load_fingerprints(&self) -> Result<(SignedHeader, Arc<[Digest]>)> {
        if (self.chunk.is_some() || self.reader.get_cached_batch(self.batch).is_none())
            && let Ok(record) = self.read_encoded(self.batch, Extent::Metadata)
            && let Ok((header, fingerprints)) = Record::decode_batch_metadata(&record.metadata)
            && fingerprints.len() == self.message_count as usize
        {
            return Ok((header, fingerprints.into()));
        }
        let batch = self.load_batch()?;
        Ok((batch.signed_header().clone(), batch.fingerprints().into()))
    }

    /// It has fingerprints only if a sibling can have a copy (D3), so that every node builds the same one.
    pub(crate) fn load_outline(&self) -> Result<(SignedHeader, Outline)> {
        let (header, outline) = (self.load_signed_header()?, Outline::new(self));
        if !header.is_legacy() || self.reader.store.committee.get_firm_of(self.chain).len() == 1 {
            return Ok((header, outline));
        }
        let outline = outline.with_fingerprints(&header, self.load_fingerprints()?.1);
        Ok((header, outline))
    }

    /// O3: empty unless the batch is a control batch.
    pub(crate) fn load_transfers(&self) -> Result<TokenTransfers> {
        Ok(self.load_batch()?.token_transfers().cloned().unwrap_or_default())
    }

    /// The certificate whose first header is that of the batch.
    pub(crate) fn load_proof(&self) -> Result<Certificate> {
        let result = self.load_record(self.proof).and_then(|record| match record {
            Record::Quorum(quorum) => Ok(self.assemble_certificates(&[quorum])?.remove(0)),
            Record::Certificate(certificate) => Ok(Certificate::clone(&certificate)),
            _ => Err(StorageError::from_record(self.proof, "expected a quorum or a certificate")),
        });
        let result = self.retry_in_archive(result, Self::load_proof);
        Ok(self
            .apply_patch(result, |it| Certificate::clone(it.certificate()))?
            .start_at(self.height))
    }

    /// Below the retention floor, the log may keep a delivery for longer than its records.
    fn retry_in_archive<T>(
        &self,
        result: Result<T>,
        load: impl FnOnce(&Self) -> Result<T>,
    ) -> Result<T> {
        match result {
            Err(StorageError::Deleted) if self.may_read_archive => {
                load(&self.reader.locate_archived(self.chain, |it| it.height >= self.height)?)
            }
            result => result,
        }
    }

    /// Replaces the `result` of reading the delivery's records if they are damaged.
    pub(crate) fn apply_patch<T>(
        &self,
        result: Result<T>,
        read_patch: impl FnOnce(Patch) -> T,
    ) -> Result<T> {
        let error = match result {
            Err(error) if error.is_damage() => error,
            result => return result,
        };
        let (store, id) = (&self.reader.store, BatchId::from(&**self));
        let (patch, damage) = match self.chunk {
            None => (store.read_patch(id)?, &store.damage),
            Some((archive, _)) => (archive.read_patch(id)?, &archive.damage),
        };
        if let Some(patch) = patch {
            return Ok(read_patch(patch));
        }
        damage.insert(self, &error);
        if self.may_read_archive {
            self.load_archived_patch(error).map(read_patch)
        } else {
            Err(error)
        }
    }

    /// Reads a batch that is damaged in the log. Fails with `error` if the archive lacks it too.
    fn load_archived_patch(&self, error: StorageError) -> Result<Patch> {
        let archive = self.reader.store.archive.get();
        if !archive.is_some_and(|archive| archive.is_patching_log.load(Ordering::Relaxed)) {
            return Err(error);
        }
        self.reader.read_archived_patch(BatchId::from(&**self))?.ok_or(error)
    }

    pub(super) fn committee(&self) -> &Committee {
        &self.reader.store.committee
    }

    /// `quorums` are in the same log or chunk as this delivery.
    pub(crate) fn assemble_certificates(&self, quorums: &[Quorum]) -> Result<Vec<Certificate>> {
        let load_record = |index| self.load_record(index);
        let acks =
            load_ack_proofs(quorums, self.committee(), load_record, StorageError::from_record)?;
        let load_header = |&index: &_| Ok(self.read_batch(index, Extent::Metadata)?.header.content);
        let assemble_certificate = |(quorum, acks): (&Quorum, _)| {
            let headers = quorum.batches.iter().map(load_header).collect::<Result<_>>()?;
            Ok(Certificate { headers, acks })
        };
        quorums.iter().zip(acks).map(assemble_certificate).collect()
    }

    fn read_batch(&self, index: LogIndex, extent: Extent) -> Result<Batch> {
        match self.chunk {
            None => self.reader.load_raw_batch(index, extent),
            Some(_) => decode_raw_batch(index, self.read_encoded(index, extent)?),
        }
    }

    fn load_record(&self, index: LogIndex) -> Result<Record> {
        decode_record(index, self.read_encoded(index, Extent::Whole)?, self.committee())
    }

    pub(super) fn read_encoded(&self, index: LogIndex, extent: Extent) -> Result<Encoded> {
        match &self.chunk {
            None => self.reader.read_encoded(index, extent),
            Some((archive, chunk)) => {
                archive.read_record(chunk, BatchId::from(&**self), index, |record| {
                    index != self.batch || self.is_own_batch(record, extent)
                })
            }
        }
    }

    /// For a certificate, a chunk holds a header even if the body was damaged in the log.
    fn is_own_batch(&self, record: &Encoded, extent: Extent) -> bool {
        Record::decode_header(&record.metadata).is_ok_and(|header| {
            (header.sender, header.height, header.first_sequence, header.message_count)
                == (self.chain, self.height, self.first_sequence, self.message_count)
                && (extent == Extent::Metadata
                    || record.payload.len() == header.body_bytes as usize)
        })
    }
}

impl Deref for StoredDelivery<'_> {
    type Target = Delivery;

    fn deref(&self) -> &Delivery {
        &self.delivery
    }
}

pub(super) fn decode_raw_batch(index: LogIndex, record: Encoded) -> Result<Batch> {
    let header = Record::decode_signed_header(&record.metadata)
        .map_err(|fault| StorageError::from_record(index, fault))?;
    Ok(Batch { header, body: record.payload })
}
