//! D3: a read between two cursors shows exactly the instructions of which the end covers a copy and
//! the start none, each once and after its dependencies, on every node.

mod generations;

use std::collections::BTreeSet;
use std::ops::{ControlFlow, Range};
use std::sync::Arc;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rivenhall_protocol::{Cursor, LogIndex, MaintenanceRequest, NodeId, Record};
use rivenhall_storage::{
    ArchiveOptions, Archiver, DeliveredBatch, Maintainer, MemoryArchive, MemoryFileSystem,
    StorageError, StoreOptions, StoreReader, StoreWriter, Subscription, format_store, open_store,
};

use crate::archive::OPTIONS;
use crate::fixture::{Group, SMALL_OPTIONS, create_id, read_from_cursor, read_visible_ids};
use crate::random_history::{COMMITTEE, Instruction, RandomHistory, SentBatch, compute_position};

/// `HISTORY_SEEDS=FIRST..END` selects others, for a longer run.
fn list_seeds() -> Range<u64> {
    let seeds = std::env::var("HISTORY_SEEDS").unwrap_or("0..200".to_owned());
    let (first, end) = seeds.split_once("..").expect("HISTORY_SEEDS is FIRST..END");
    first.parse().unwrap()..end.parse().unwrap()
}

pub(crate) fn create_store(node: NodeId, options: StoreOptions) -> (StoreWriter, StoreReader) {
    let file_system = Arc::new(MemoryFileSystem::new());
    format_store(file_system.clone(), &COMMITTEE, node, [0; 32]).unwrap();
    let (_, writer, reader) = open_store(file_system, COMMITTEE.clone(), node, options).unwrap();
    (writer, reader)
}

/// Node 0 reads from its cache, and node 1 from its log and sometimes from unsynced records (B11).
/// The others have deleted part of their logs, and have archives.
fn store_history(history: &RandomHistory, node: NodeId) -> StoreReader {
    let options = match node.0 {
        0 => StoreOptions::default(),
        _ => OPTIONS,
    };
    let ((mut writer, reader), groups) = (create_store(node, options), history.create_groups(node));
    if node.0 == 1 && history.batches.len().is_multiple_of(2) {
        let (committed, unsynced) = groups.split_at(groups.len() / 2);
        committed.iter().for_each(|group| writer.commit(group.clone()).unwrap());
        let ids = history.list_deliveries(node).into_iter().map(|it| it.0).collect();
        reader.show_unsynced(unsynced.concat());
        reader.show_unsynced(vec![(LogIndex(u64::MAX), Record::Confirmation(ids))]);
        return reader.to_live();
    }
    groups.iter().for_each(|group| writer.commit(group.clone()).unwrap());
    if node.0 < 2 {
        return reader;
    }
    let options = ArchiveOptions {
        chunk_bytes: 4 << 10,
        flush_interval: Duration::ZERO,
        ..ArchiveOptions::default()
    };
    let mut archiver =
        Archiver::new(&reader, Arc::new(MemoryArchive::default()), Default::default(), options)
            .unwrap();
    for seconds in 0..20 {
        archiver.run_step(Duration::from_secs(seconds)).unwrap();
    }
    delete_log_prefix(&reader, &groups, 4 * node.index());
    assert_ne!(reader.get_floor_cursor(), Cursor::default());
    reader
}

/// Deletes the segments within the first `group_count` groups of `log`.
fn delete_log_prefix(reader: &StoreReader, log: &[Group], group_count: usize) {
    let stable = compute_position(&log[..group_count]);
    let request = MaintenanceRequest {
        last_index: log.concat().last().unwrap().0,
        released: stable.clone(),
        archived: Some(stable.clone()),
        stable,
        ..MaintenanceRequest::default()
    };
    let mut maintainer = Maintainer::new(reader).unwrap();
    (0..20).for_each(|_| drop(maintainer.run_step(&request, 1).unwrap()));
}

/// A subscriber's cursor. It may omit the latest hidden copies, as those of release 7fc9b6a do.
fn choose_subscriber_cursor(history: &RandomHistory, random: &mut StdRng) -> Cursor {
    let deliveries = history.list_deliveries(NodeId(random.random_range(0..5)));
    let count = random.random_range(0..=deliveries.len());
    let (complete_count, mut shown) = (random.random_range(0..=count), BTreeSet::new());
    let passed = deliveries[..count].iter().enumerate();
    let covered = passed.filter(|(index, it)| shown.insert(it.1) || *index < complete_count);
    covered.map(|(_, it)| it.0).collect()
}

fn choose_arbitrary_cursor(history: &RandomHistory, random: &mut StdRng) -> Cursor {
    let (deliveries, count) = (history.list_deliveries(NodeId(0)), random.random_range(0..6));
    deliveries.sample(random, count).map(|it| it.0).collect()
}

/// A subscriber that checks each message against the naive model.
#[derive(Clone)]
struct CheckedRead<'a> {
    history: &'a RandomHistory,
    cursor: Cursor,
    end: Cursor,
    unshown: BTreeSet<Instruction>,
}

impl<'a> CheckedRead<'a> {
    fn new(history: &'a RandomHistory, cursor: Cursor, end: Cursor) -> Self {
        println!("read from {cursor:?} until {end:?}");
        let list_covered = |cursor: &Cursor| {
            let messages = history.batches.iter().flat_map(|it| &it.messages);
            BTreeSet::from_iter(messages.filter(|it| cursor.covers(it.0)).map(|it| it.1))
        };
        Self { history, unshown: &list_covered(&end) - &list_covered(&cursor), cursor, end }
    }

    /// Returns false if `instruction` is not to be shown, or depends on one that still is.
    fn try_show(&mut self, batch: &SentBatch, instruction: Instruction) -> bool {
        let dependencies = &batch.batch.header().dependencies;
        let past = self
            .history
            .batches
            .iter()
            .filter(|it| it.batch.header().height <= dependencies[it.batch.header().sender]);
        self.unshown.remove(&instruction)
            && past.flat_map(|it| &it.messages).all(|it| !self.unshown.contains(&it.1))
            && (self.history.list_requirements(instruction).into_iter())
                .all(|required| !self.unshown.iter().any(|it| it.is_up_to(required)))
    }

    /// Whether the remaining batches have any valid order.
    fn has_order(mut self) -> bool {
        for batch in self.history.batches.iter().cycle().take(self.history.batches.len().pow(2)) {
            let (mut next, first_id) = (self.clone(), batch.messages[0].0);
            let is_next = first_id.sequence.0 <= self.cursor.get(first_id.sender).0 + 1;
            let mut covered = batch.messages.iter().filter(|it| self.end.covers(it.0));
            if is_next
                && covered.all(|&(id, instruction)| {
                    next.cursor.advance(id);
                    !next.unshown.contains(&instruction) || next.try_show(batch, instruction)
                })
            {
                self = next;
            }
        }
        self.unshown.is_empty()
    }

    /// Reads like one response, which may end inside a batch. Returns whether it had a batch.
    fn read_response(
        &mut self,
        subscription: &mut Subscription,
        random: &mut StdRng,
    ) -> Result<bool, StorageError> {
        let (history, start) = (self.history, self.cursor.clone());
        let mut visit = |delivered: DeliveredBatch| {
            let header = delivered.batch.header();
            let batch = history.batches.iter().find(|it| it.batch.header() == header).unwrap();
            for (index, _) in delivered.visible_messages() {
                let (id, instruction) = batch.messages[index];
                assert!(self.end.covers(id) && !self.cursor.covers(id), "{id} is out of range");
                assert!(self.try_show(batch, instruction), "{id} is repeated or out of order");
                self.cursor.advance(id);
                if random.random_bool(0.2) {
                    return ControlFlow::Break(id.sequence);
                }
            }
            self.cursor.advance(delivered.last_id());
            ControlFlow::Continue(())
        };
        subscription.visit_cached_batches(&mut visit);
        subscription.visit_batches(&mut visit)?;
        Ok(self.cursor != start)
    }

    fn read_available(
        &mut self,
        subscription: &mut Subscription,
        reader: &StoreReader,
        random: &mut StdRng,
    ) -> Result<(), StorageError> {
        while subscription.get_awaited_id(&reader.get_delivered_cursor()).is_none()
            && self.read_response(subscription, random)?
        {}
        Ok(())
    }

    /// Reads from an empty store after each commit of one of `groups`.
    fn follow_log(
        &mut self,
        node: NodeId,
        groups: Vec<Group>,
        random: &mut StdRng,
    ) -> Result<(), StorageError> {
        let (mut writer, reader) = create_store(node, StoreOptions::default());
        let mut subscription = reader.subscribe_until(Cursor::default(), Some(&self.end))?.unwrap();
        for group in groups {
            writer.commit(group).unwrap();
            self.read_available(&mut subscription, &reader, random)?;
        }
        assert_eq!(self.unshown, BTreeSet::new(), "the read has stalled");
        Ok(())
    }

    /// Moves between `readers` at random.
    fn read_to_end(
        &mut self,
        readers: &[StoreReader],
        random: &mut StdRng,
    ) -> Result<(), StorageError> {
        while !self.cursor.includes(&self.end) {
            let reader = readers.choose(random).unwrap();
            let mut subscription =
                reader.subscribe_until(self.cursor.clone(), Some(&self.end))?.unwrap();
            assert!(self.read_response(&mut subscription, random)?, "the read has stalled");
            while random.random_bool(0.7) && self.read_response(&mut subscription, random)? {}
        }
        assert_eq!(self.unshown, BTreeSet::new());
        Ok(())
    }
}

fn check_histories(check: impl Fn(&RandomHistory, &mut StdRng)) {
    check_seeds(list_seeds(), check);
}

fn check_seeds(seeds: impl Iterator<Item = u64>, check: impl Fn(&RandomHistory, &mut StdRng)) {
    for seed in seeds {
        println!("seed {seed}");
        let random = &mut StdRng::seed_from_u64(seed);
        let liar = random.random_bool(0.5).then(|| NodeId(random.random_range(0..5)));
        check(&RandomHistory::generate(random, liar), random);
    }
}

#[test]
fn d3_read_between_subscriber_cursors_shows_each_instruction_once_in_causal_order() {
    check_histories(|history, random| {
        let readers = Vec::from_iter(COMMITTEE.node_ids().map(|it| store_history(history, it)));
        for index in 0..40 {
            let [start, end] = [(); 2].map(|()| choose_subscriber_cursor(history, random));
            let start = if index % 2 == 0 { Cursor::default() } else { start };
            CheckedRead::new(history, start, end).read_to_end(&readers, random).unwrap();
        }
    });
}

#[test]
fn d3_read_between_arbitrary_cursors_fails_only_if_no_causal_order_exists() {
    // With seed 1492, the start covers number 2 of a producer, and only the end covers number 1.
    check_seeds(list_seeds().chain([1492]), |history, random| {
        let readers = Vec::from_iter(COMMITTEE.node_ids().map(|it| store_history(history, it)));
        for _ in 0..40 {
            let [start, end] = [(); 2].map(|()| choose_arbitrary_cursor(history, random));
            let mut read = CheckedRead::new(history, start, end);
            match read.read_to_end(&readers, random) {
                Err(StorageError::CyclicEnd) => assert!(!read.has_order()),
                result => result.unwrap(),
            }
        }
    });
}

#[test]
fn d3_read_keeps_the_causal_order_while_the_node_is_still_delivering_its_end() {
    check_histories(|history, random| {
        for index in 0..20 {
            let end = match index {
                0 => (0..5).map(|sender| create_id(sender, u64::MAX)).collect(),
                _ => choose_subscriber_cursor(history, random),
            };
            let node = NodeId(random.random_range(0..5));
            let mut read = CheckedRead::new(history, Cursor::default(), end);
            read.follow_log(node, history.create_groups(node), random).unwrap();
        }
    });
}

#[test]
fn b9_reads_keep_the_causal_order_while_the_node_confirms_ahead_of_its_log_order() {
    check_histories(|history, random| {
        let everything: Cursor = (0..5).map(|sender| create_id(sender, u64::MAX)).collect();
        for _ in 0..5 {
            let node = NodeId(random.random_range(0..5));
            let groups = history.create_confirmed_groups(node, random);
            let end = choose_subscriber_cursor(history, random);
            let mut bounded_read = CheckedRead::new(history, Cursor::default(), end);
            bounded_read.follow_log(node, groups.clone(), random).unwrap();

            let options = *[SMALL_OPTIONS, StoreOptions::default()].choose(random).unwrap();
            let (mut writer, reader) = create_store(node, options);
            let start = choose_subscriber_cursor(history, random);
            let start = if random.random_bool(0.5) { Cursor::default() } else { start };
            let (mut read, mut subscription) =
                (CheckedRead::new(history, start, everything.clone()), None);
            for group in groups {
                writer.commit(group).unwrap();
                subscription = (subscription.filter(|_| random.random_bool(0.8)))
                    .or_else(|| reader.subscribe(read.cursor.clone()).unwrap());
                if let Some(subscription) = subscription.as_mut().filter(|_| random.random()) {
                    read.read_available(subscription, &reader, random).unwrap();
                    assert_eq!(read.cursor, reader.get_delivered_cursor());
                }
            }
            read.read_available(&mut subscription.unwrap(), &reader, random).unwrap();
            assert_eq!(read.unshown, BTreeSet::new());
        }
    });
}

/// A skip confirms the earlier batches of its chain, but not their prerequisites.
#[test]
fn b9_read_from_before_a_skip_ends_at_the_first_unconfirmed_delivery() {
    let case_count = std::cell::Cell::new(0);
    check_histories(|history, random| {
        let groups = history.create_confirmed_groups(NodeId(0), random);
        let mut log = groups[..random.random_range(2..groups.len())].to_vec();
        let other_log = history.create_groups(NodeId(1));
        let position = compute_position(&other_log[..random.random_range(0..other_log.len())]);
        log.push(history.create_skip_group(&log, &position));
        let (mut writer, reader) = create_store(NodeId(0), StoreOptions::default());
        log.into_iter().for_each(|group| writer.commit(group).unwrap());
        let everything = (0..5).map(|sender| create_id(sender, u64::MAX)).collect();
        let mut read = CheckedRead::new(history, Cursor::default(), everything);
        if let Ok(Some(mut subscription)) = reader.subscribe(Cursor::default()) {
            let result = read.read_available(&mut subscription, &reader, random);
            assert!(matches!(result, Ok(()) | Err(StorageError::Deleted)), "{result:?}");
            assert!(reader.get_delivered_cursor().includes(&read.cursor));
            case_count
                .update(|count| count + usize::from(read.cursor < reader.get_delivered_cursor()));
        }
    });
    assert!(case_count.get() > 20, "{case_count:?} reads have ended early");
}

#[test]
fn d3_read_without_an_end_for_some_senders_shows_all_their_instructions_in_causal_order() {
    check_histories(|history, random| {
        let mut idle_history = history.clone();
        idle_history.append_cuts();
        let readers =
            Vec::from_iter(COMMITTEE.node_ids().map(|it| store_history(&idle_history, it)));
        for index in 0..20 {
            // A liar can send a copy of what its own earlier message requires, which allows no order.
            let senders = COMMITTEE.node_ids().filter(|&it| history.liar != Some(it));
            let senders = senders.filter(|_| random.random_bool(0.6));
            let end = senders.map(|sender| create_id(sender.0, u64::MAX)).collect();
            let mut read = CheckedRead::new(history, Cursor::default(), end);
            let node = NodeId(random.random_range(0..5));
            let result = if index % 2 == 0 {
                read.follow_log(node, idle_history.create_groups(node), random)
            } else {
                let reader = &readers[node.index()];
                let subscription = reader.subscribe_until(Cursor::default(), Some(&read.end));
                read.read_available(&mut subscription.unwrap().unwrap(), reader, random)
            };
            if matches!(result, Err(StorageError::CyclicEnd)) {
                assert!(!read.has_order());
            } else {
                result.unwrap();
                assert_eq!(read.unshown, BTreeSet::new(), "the read has stalled");
            }
        }
    });
}

#[test]
fn d3_reads_ahead_of_the_node_show_the_same_as_a_read_after_the_whole_cursor_is_delivered() {
    let early_count = std::cell::Cell::new(0);
    check_histories(|history, random| {
        for choose_cursor in [choose_subscriber_cursor, choose_arbitrary_cursor].repeat(3) {
            let (node, start) = (NodeId(random.random_range(0..5)), choose_cursor(history, random));
            let (mut writer, reader) = create_store(node, SMALL_OPTIONS);
            let (mut cursor, mut shown) = (start.clone(), Vec::new());
            for group in history.create_groups(node) {
                writer.commit(group).unwrap();
                let mut subscription = reader.subscribe_ahead(cursor).unwrap().unwrap();
                let ids = read_visible_ids(&mut subscription).unwrap();
                if !reader.get_delivered_cursor().includes(&start) {
                    early_count.update(|count| count + ids.len());
                }
                shown.extend(ids);
                cursor = subscription.cursor().clone();
            }
            assert_eq!(shown, read_from_cursor(&reader, start));
        }
    });
    assert!(early_count.get() > 100, "{early_count:?} messages were shown early");
}
