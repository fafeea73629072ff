//! The committee of all targets, and a replica with an in-memory store.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use bytes::Bytes;
use rivenhall_protocol::{
    Committee, Limits, Member, NodeId, Output, PeerMessage, Record, Replica, Settings, SigningKey,
};
use rivenhall_storage::{
    ArchiveContext, ArchiveOptions, Archiver, Maintainer, MemoryArchive, MemoryFileSystem,
    StorageError, StoreOptions, StoreReader, StoreWriter, open_store, prepare_store,
};

pub(crate) const SALT: [u8; 32] = [0; 32];

/// The smallest size at which a shard is not a whole range. Firms have two nodes, for O1 to O9.
pub(crate) static COMMITTEE: LazyLock<Arc<Committee>> = LazyLock::new(|| {
    let create_member = |node| Member {
        firm: format!("firm-{}", node / 2),
        public_key: get_key(NodeId(node)).public_key(),
    };
    let limits = Limits { window_batches: 3, ..Limits::default() };
    Arc::new(Committee::new((0..7).map(create_member).collect(), limits).unwrap())
});

pub(crate) fn get_key(node: NodeId) -> &'static SigningKey {
    static KEYS: LazyLock<[SigningKey; 7]> =
        LazyLock::new(|| std::array::from_fn(|index| SigningKey::from_seed([index as u8; 32])));
    &KEYS[node.index()]
}

pub(crate) fn list_peers(node: NodeId) -> impl Iterator<Item = NodeId> {
    COMMITTEE.node_ids().filter(move |&peer| peer != node)
}

#[derive(Clone)]
pub(crate) struct SentFrame {
    pub(crate) sender: NodeId,
    /// `None` for a broadcast.
    pub(crate) receiver: Option<NodeId>,
    pub(crate) frame: Bytes,
}

impl SentFrame {
    pub(crate) fn is_sent_to(&self, node: NodeId) -> bool {
        self.sender != node && self.receiver.is_none_or(|receiver| receiver == node)
    }
}

pub(crate) struct Node {
    pub(crate) replica: Replica,
    pub(crate) reader: StoreReader,
    pub(crate) disk: MemoryFileSystem,
    /// Those written since the start.
    pub(crate) records: Vec<Record>,
    writer: StoreWriter,
    maintainer: Maintainer,
    archiver: Option<Archiver>,
    now: Duration,
}

impl Node {
    pub(crate) fn start(id: NodeId, disk: MemoryFileSystem) -> Result<Self, StorageError> {
        Self::start_with(id, disk, StoreOptions::default().disk_budget_bytes, None)
    }

    /// Starts with a budget that a short run fills.
    pub(crate) fn start_deleting(
        id: NodeId,
        disk: MemoryFileSystem,
        archive: Option<MemoryArchive>,
    ) -> Result<Self, StorageError> {
        Self::start_with(id, disk, 128 << 10, archive)
    }

    fn start_with(
        id: NodeId,
        disk: MemoryFileSystem,
        disk_budget_bytes: u64,
        archive: Option<MemoryArchive>,
    ) -> Result<Self, StorageError> {
        let options = StoreOptions {
            disk_budget_bytes,
            segment_bytes: 16 << 10,
            checkpoint_interval_bytes: 16 << 10,
            ..StoreOptions::default()
        };
        let settings = Settings { has_archive: archive.is_some(), ..Settings::default() };
        let files = Arc::new(disk.clone());
        prepare_store(files.clone(), &COMMITTEE, id, [1; 32], false)?;
        let (state, writer, reader) = open_store(files, COMMITTEE.clone(), id, options)?;
        let context = ArchiveContext::new(&state, get_key(id), Bytes::new());
        let mut replica = Replica::new(state, get_key(id).clone(), settings, 0);
        list_peers(id).for_each(|peer| replica.handle_connected(peer));
        let (maintainer, now) = (Maintainer::new(&reader)?, Duration::ZERO);
        replica.handle_maintenance(now, maintainer.create_initial_report()?);
        let options = ArchiveOptions { chunk_bytes: 8 << 10, ..ArchiveOptions::default() };
        let archiver =
            archive.map(|it| Archiver::new(&reader, Arc::new(it), context, options)).transpose()?;
        Ok(Self { replica, reader, disk, records: Vec::new(), writer, maintainer, archiver, now })
    }

    /// Returns whether `frame` decodes.
    pub(crate) fn receive_frame(&mut self, peer: NodeId, frame: Bytes) -> bool {
        let message = PeerMessage::decode(frame, &COMMITTEE);
        message.map(|message| self.replica.handle_message(self.now, peer, message)).is_ok()
    }

    /// Lets `duration` pass, and returns what the node sends.
    pub(crate) fn run_step(&mut self, duration: Duration) -> Result<Vec<SentFrame>, StorageError> {
        self.now += duration;
        let Self { replica, reader, now, .. } = self;
        replica.advance(*now);
        let records: Vec<_> = std::iter::from_fn(|| replica.poll_record()).collect();
        self.records.extend(records.iter().map(|(_, record)| record.clone()));
        self.writer.commit(records)?;
        replica.handle_durable(self.writer.get_durable_index());
        // An error is in the status.
        let _ = self.archiver.as_mut().map(|archiver| archiver.run_step(*now));
        let (sender, mut sent) = (replica.durable_state().node(), Vec::new());
        let mut send_outgoing = |receiver, outgoing| {
            let frames = reader.load_outgoing(outgoing)?.into_iter();
            sent.extend(frames.map(|it| SentFrame { sender, receiver, frame: it.to_frame() }));
            Ok::<_, StorageError>(())
        };
        while let Some(output) = replica.poll_output() {
            match output {
                Output::Send(peer, outgoing) => send_outgoing(Some(peer), outgoing)?,
                Output::Broadcast(outgoing) => send_outgoing(None, outgoing)?,
                Output::Query(query) => replica.handle_answer(*now, reader.answer_query(query)),
                Output::Maintain(request) => {
                    let report = self.maintainer.run_step(&request, now.as_millis() as u64)?;
                    replica.handle_maintenance(*now, report);
                }
                Output::Session(..) | Output::Committed(_) => {}
            }
        }
        Ok(sent)
    }
}
