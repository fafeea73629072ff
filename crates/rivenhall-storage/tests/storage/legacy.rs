//! Clusters that start from the logs of a release without tokens (U1), and so can hold copies (D3).

use std::collections::BTreeMap;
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

/// Consecutive numbers of one producer. The batch has no dependency, so it is concurrent with every
/// other chain.
#[derive(Clone)]
pub(crate) struct LegacyBatch {
    pub(crate) sender: NodeId,
    pub(crate) producer: &'static str,
    pub(crate) numbers: RangeInclusive<u64>,
    pub(crate) create_payload: fn(u64) -> Vec<u8>,
    /// Only the logs of these nodes and of `sender` hold it. They must hold none of its copies.
    pub(crate) deliverers: Vec<u16>,
}

impl LegacyBatch {
    pub(crate) fn new(sender: u16, numbers: RangeInclusive<u64>) -> Self {
        Self {
            sender: NodeId(sender),
            producer: "payments",
            numbers,
            create_payload,
            deliverers: vec![sender],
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
                headers: Default::default(),
            };
            builder.push(committee.firm_name(self.sender), &message);
        }
        let (parent, dependencies) =
            (parent.map(|it| it.header()), Position::zeroed(committee.size()));
        let fields = HeaderFields::new_child(committee, self.sender, parent, dependencies);
        let fields = HeaderFields { kind: BatchKind::Legacy, ..fields };
        builder.sign(fields, committee, &create_key(self.sender)).verify(committee).unwrap()
    }

    /// Its records in the log of `node`, which start at `index`.
    fn create_records(
        &self,
        batch: &Arc<VerifiedBatch>,
        node: NodeId,
        index: LogIndex,
    ) -> Vec<Record> {
        let mut records = vec![Record::Batch(batch.clone())];
        if self.deliverers.contains(&node.0) {
            let is_own_firm = LEGACY_COMMITTEE.get_firm_of(node).contains(&self.sender);
            let complete_run =
                |run| ProducerRun { previous_number: self.numbers.start() - 1, ..run };
            let producers = Outline::from_batch(batch).runs.into_iter().map(complete_run).collect();
            records.push(Record::Certificate(certify_batch(batch, &LEGACY_COMMITTEE)));
            records.push(Record::Delivery(Delivery {
                producers,
                is_own_firm,
                ..create_delivery(batch, index)
            }));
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
        let (mut last_ids, mut logs) = (Vec::new(), vec![Vec::new(); LEGACY_COMMITTEE.size()]);
        let file_systems = Vec::from_iter(LEGACY_COMMITTEE.node_ids().map(|node| {
            let file_system = format_file_system(&LEGACY_COMMITTEE, node);
            let (directory, committee) = (Arc::new(file_system.clone()), LEGACY_COMMITTEE.clone());
            let mut writer = open_store(directory, committee, node, get_options(node)).unwrap().1;
            let (mut parents, mut index) = (BTreeMap::<_, Arc<_>>::new(), 1);
            for legacy in
                batches.iter().filter(|it| it.sender == node || it.deliverers.contains(&node.0))
            {
                let batch = Arc::new(legacy.sign(parents.get(&legacy.sender).map(Arc::as_ref)));
                let records = legacy.create_records(&batch, node, LogIndex(index));
                let group = Vec::from_iter((index..).map(LogIndex).zip(records));
                index += group.len() as u64;
                writer.commit(group.clone()).unwrap();
                logs[node.index()].push(group);
                last_ids.push(MessageId {
                    sender: legacy.sender,
                    sequence: batch.header().last_sequence(),
                });
                parents.insert(legacy.sender, batch);
            }
            file_system
        }));
        let mut cluster = Self::start(LEGACY_COMMITTEE.clone(), file_systems, get_options);
        cluster.published.extend(last_ids);
        cluster.nodes.iter_mut().zip(logs).for_each(|(node, groups)| node.groups = groups);
        cluster
    }
}
