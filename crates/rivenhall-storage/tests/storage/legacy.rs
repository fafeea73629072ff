//! Clusters that start from the logs of a release without tokens (U1), and so can hold copies (D3).

use std::ops::RangeInclusive;
use std::sync::{Arc, LazyLock};

use rivenhall_protocol::{
    BatchBuilder, BatchKind, Committee, Delivery, HeaderFields, LogIndex, Member, Message,
    MessageId, NodeId, Outline, Position, ProducerRun, Record, VerifiedBatch,
};
use rivenhall_storage::{StoreOptions, open_store};

use crate::cluster::{COMMITTEE, Cluster, SUBJECT, create_key, create_payload, format_file_system};
use crate::random_history::{certify_batch, create_delivery};

/// The members and limits of [`COMMITTEE`].
pub(crate) static LEGACY_COMMITTEE: LazyLock<Arc<Committee>> = LazyLock::new(|| {
    let members = COMMITTEE.node_ids().map(|node| Member {
        firm: COMMITTEE.firm_name(node).into(),
        public_key: COMMITTEE.public_key(node),
    });
    Arc::new(Committee::new_legacy(members.collect(), COMMITTEE.limits().clone()).unwrap())
});

/// Consecutive numbers of one producer, which only the log of `sender` holds. The batch has no
/// dependency, so it is concurrent with every other chain.
#[derive(Clone)]
pub(crate) struct LegacyBatch {
    pub(crate) sender: NodeId,
    pub(crate) producer: &'static str,
    pub(crate) numbers: RangeInclusive<u64>,
    pub(crate) create_payload: fn(u64) -> Vec<u8>,
    /// Otherwise it has no certificate.
    pub(crate) is_delivered: bool,
}

impl LegacyBatch {
    pub(crate) fn new(sender: u16, numbers: RangeInclusive<u64>) -> Self {
        Self {
            sender: NodeId(sender),
            producer: "payments",
            numbers,
            create_payload,
            is_delivered: true,
        }
    }

    /// The same batches on the three chains of the first firm. A message's sequence equals its number.
    pub(crate) fn list_copies(ranges: impl IntoIterator<Item = RangeInclusive<u64>>) -> Vec<Self> {
        let list_copies =
            |numbers: RangeInclusive<_>| [0, 1, 2].map(|it| Self::new(it, numbers.clone()));
        ranges.into_iter().flat_map(list_copies).collect()
    }

    fn sign(&self, parent: Option<&VerifiedBatch>) -> VerifiedBatch {
        let (committee, mut builder) = (&*LEGACY_COMMITTEE, BatchBuilder::default());
        for number in self.numbers.clone() {
            let message = Message {
                producer: self.producer,
                producer_sequence: number,
                subject: SUBJECT,
                requires: Vec::new().into(),
                payload: &(self.create_payload)(number),
            };
            builder.push(committee.firm_name(self.sender), &message);
        }
        let (parent, dependencies) =
            (parent.map(|it| it.header()), Position::zeroed(committee.size()));
        let fields = HeaderFields::new_child(committee, self.sender, parent, dependencies);
        let fields = HeaderFields { kind: BatchKind::Legacy, ..fields };
        builder.sign(fields, committee, &create_key(self.sender)).verify(committee).unwrap()
    }

    /// Its records, which start at `index`.
    fn create_records(&self, batch: &Arc<VerifiedBatch>, index: LogIndex) -> Vec<Record> {
        let mut records = vec![Record::Batch(batch.clone())];
        if self.is_delivered {
            let complete_run =
                |run| ProducerRun { previous_number: self.numbers.start() - 1, ..run };
            let producers = Outline::from_batch(batch).runs.into_iter().map(complete_run).collect();
            records.push(Record::Certificate(certify_batch(batch, &LEGACY_COMMITTEE)));
            records.push(Record::Delivery(Delivery { producers, ..create_delivery(batch, index) }));
        }
        records
    }
}

impl Cluster {
    /// A cluster at its first start after the upgrade. `published` covers `batches`.
    pub(crate) fn with_legacy_batches(
        get_options: impl Fn(NodeId) -> StoreOptions,
        batches: &[LegacyBatch],
    ) -> Self {
        let mut last_ids = Vec::new();
        let file_systems = Vec::from_iter(LEGACY_COMMITTEE.node_ids().map(|node| {
            let file_system = format_file_system(&LEGACY_COMMITTEE, node);
            let (directory, committee) = (Arc::new(file_system.clone()), LEGACY_COMMITTEE.clone());
            let mut writer = open_store(directory, committee, node, get_options(node)).unwrap().1;
            let (mut parent, mut index) = (None, 1);
            for legacy in batches.iter().filter(|it| it.sender == node) {
                let batch = Arc::new(legacy.sign(parent.as_deref()));
                let records = legacy.create_records(&batch, LogIndex(index));
                let group = Vec::from_iter((index..).map(LogIndex).zip(records));
                index += group.len() as u64;
                writer.commit(group).unwrap();
                last_ids.push(MessageId { sender: node, sequence: batch.header().last_sequence() });
                parent = Some(batch);
            }
            file_system
        }));
        let mut cluster = Self::start(LEGACY_COMMITTEE.clone(), file_systems, get_options);
        cluster.published.extend(last_ids);
        cluster
    }
}
