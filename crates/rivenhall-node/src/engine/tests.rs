//! One engine on an in-memory disk. Its peers count as connected and never answer.

use std::sync::Arc;
use std::time::Duration;

use rivenhall_protocol::{
    Ack, BatchBuilder, Committee, Cursor, Fetch, FetchKind, HeaderFields, Height, Limits, Member,
    Message, MessageId, NodeId, PeerMessage, Position, ProducerName, Progress, RecoveryMessage,
    Refusal, RefusalReason, Settings, SigningKey, Status, SubmissionBuilder, Tip, encode_ack,
    encode_batch,
};
use rivenhall_storage::{
    FileSystem, Maintainer, MemoryFileSystem, StoreOptions, format_store, open_store,
};
use tokio::runtime::Builder;
use tokio::sync::Semaphore;

use super::*;
use crate::NodeError;
use crate::supervisor::Supervisor;
use crate::testing::{run_with_timeout, wait_until};

const NODE: NodeId = NodeId(0);

struct Fixture {
    committee: Arc<Committee>,
    disk: Arc<MemoryFileSystem>,
    engine: EngineHandle,
    peer_messages: mpsc::Sender<ReceivedMessage>,
    supervisor: Supervisor,
}

impl Fixture {
    /// The disk is stalled until the returned sender is dropped.
    fn start_stalled() -> (Self, std::sync::mpsc::Sender<()>) {
        let create_key = |index| SigningKey::from_seed([index; 32]);
        let members = (0..4).map(|index| Member {
            firm: format!("firm-{}", index / 2),
            public_key: create_key(index).public_key(),
        });
        let committee = Arc::new(Committee::new(members.collect(), Limits::default()).unwrap());
        let disk = Arc::new(MemoryFileSystem::new());
        format_store(disk.clone(), &committee, NODE, [0; 32]).unwrap();
        let options = StoreOptions {
            segment_bytes: 1 << 20,
            checkpoint_interval_bytes: 1 << 20,
            ..Default::default()
        };
        let (state, writer, store) =
            open_store(disk.clone(), committee.clone(), NODE, options).unwrap();
        let mut replica = Replica::new(state, create_key(0), Settings::default(), 0);
        for peer in (1..4).map(NodeId) {
            let response = RecoveryMessage::Response { nonce: 0, statements: Arc::default() };
            replica.handle_connected(peer);
            replica.handle_message(Duration::ZERO, peer, PeerMessage::Recovery(response));
        }

        let (peer_messages, messages) = mpsc::channel(1);
        let peer_inputs = PeerInputs { events: mpsc::channel(1).1, messages };
        let (maintenance, maintenance_threads) = Maintenance::new(Maintainer::new(&store).unwrap());
        let supervisor = Supervisor::default();
        let log_runtime = Builder::new_current_thread().max_blocking_threads(1).build().unwrap();
        let (stall, stall_receiver) = std::sync::mpsc::channel();
        log_runtime.spawn_blocking(move || stall_receiver.recv());
        let log_runtime = Box::leak(Box::new(log_runtime)).handle().clone();
        let (engine_task, engine) = Engine::new(
            replica,
            writer,
            log_runtime,
            store,
            maintenance,
            peer_inputs,
            supervisor.clone(),
        );
        for thread in maintenance_threads {
            supervisor.spawn_thread("maintenance", || thread.run()).unwrap();
        }
        supervisor.spawn_service("engine", engine_task.run());
        (Self { committee, disk, engine, peer_messages, supervisor }, stall)
    }

    fn start() -> Self {
        Self::start_stalled().0
    }

    async fn submit_message(&self, session: &mut Session, number: u64, after: Cursor) {
        // A named producer would need an answer from the peers (D6).
        let (producer, timeout) =
            (ProducerName::new_unnamed(1, [0; 16]), Duration::from_secs(3600));
        let mut builder =
            SubmissionBuilder::new(&self.committee, NODE, producer, number, after, timeout)
                .unwrap();
        builder.push("order", Vec::new(), &vec![0; 1 << 20]).unwrap();
        session.submit(builder.finish().unwrap()).await.unwrap();
    }

    async fn send_peer_message(&self, message: PeerMessage) {
        let byte_permit = Arc::new(Semaphore::new(1)).try_acquire_owned().unwrap();
        let message =
            ReceivedMessage { peer: NodeId(1), message, expected_at: Instant::now(), byte_permit };
        self.peer_messages.send(message).await.unwrap();
    }

    /// Delivers number 1 of each producer, in the first batch of the firm's other node.
    async fn deliver_first_messages(&self, producers: &[ProducerName]) {
        let (committee, mut builder) = (&self.committee, BatchBuilder::default());
        for producer in producers.iter().map(ProducerName::as_str) {
            let requires = Vec::new().into();
            builder.push(
                "firm-0",
                &Message {
                    producer,
                    producer_sequence: 1,
                    subject: "order",
                    requires,
                    payload: &[],
                    headers: Default::default(),
                },
            );
        }
        let heights = Position::zeroed(4);
        let fields = HeaderFields::new_child(committee, NodeId(1), None, heights.clone());
        let batch = builder.sign(fields, committee, &SigningKey::from_seed([1; 32]));
        let tips = vec![Tip::default(), batch.header.tip(), Tip::default(), Tip::default()];
        self.send_peer_message(PeerMessage::Batch(batch.verify(committee).unwrap().into())).await;
        for signer in 1..4 {
            let progress = Progress::new(heights.clone(), heights.clone());
            let key = SigningKey::from_seed([signer; 32]);
            let ack = Ack::sign(
                NodeId(signer.into()),
                1,
                Default::default(),
                tips.clone(),
                progress,
                committee,
                &key,
            );
            self.send_peer_message(
                PeerMessage::decode(encode_ack(&ack).to_frame(), committee).unwrap(),
            )
            .await;
        }
        self.wait_until(|status| status.members[1].delivered_height == Height(1)).await;
    }

    async fn wait_until(&self, condition: impl Fn(Status) -> bool) {
        wait_until(async || condition(self.engine.get_status().await.unwrap())).await;
    }
}

fn create_unsatisfied_cursor() -> Cursor {
    Cursor::from_iter(["1:1".parse::<MessageId>().unwrap()])
}

#[tokio::test]
async fn dropped_session_releases_its_queued_messages() {
    let fixture = Fixture::start();
    let mut session = fixture.engine.open_session();
    fixture.submit_message(&mut session, 1, create_unsatisfied_cursor()).await;
    fixture.wait_until(|status| status.queued_bytes > 0).await;
    drop(session);
    fixture.wait_until(|status| status.queued_bytes == 0).await;
}

#[tokio::test]
async fn backlog_holds_peer_messages_but_not_client_requests() {
    let (fixture, stall) = Fixture::start_stalled();
    // The answers wait for the log, and 8,192 of them are a backlog.
    let request = Fetch::new(FetchKind::Batches, NODE, Height(1), Height(1));
    let byte_share = Arc::new(Semaphore::new(2));
    for _ in 0..10_000 {
        let byte_permit = byte_share.clone().try_acquire_owned().unwrap();
        let message = ReceivedMessage {
            peer: NodeId(1),
            message: PeerMessage::Fetch(request),
            expected_at: Instant::now(),
            byte_permit,
        };
        let _ = fixture.peer_messages.try_send(message);
        fixture.engine.get_status().await.unwrap();
    }
    assert_eq!(fixture.peer_messages.capacity(), 0, "a backlogged engine took a peer message");

    drop(stall);
    fixture.wait_until(|_| fixture.peer_messages.capacity() == 1).await;
}

#[tokio::test]
async fn flooding_peer_exhausts_its_own_share_before_the_log_is_backlogged() {
    let (fixture, stall) = Fixture::start_stalled();
    // Each peer's share is two frames. The flooder's eighth MiB makes the log busy.
    let mut shares = Vec::new();
    for (peer, batch_count) in [(NodeId(1), 9), (NodeId(2), 1)] {
        let (byte_share, mut parent) = (Arc::new(Semaphore::new(2)), None);
        for producer_sequence in 1..=batch_count {
            let (payload, requires) = (&vec![0; 1 << 20], Vec::new().into());
            let message = Message {
                producer: "p",
                producer_sequence,
                subject: "order",
                requires,
                payload,
                headers: Default::default(),
            };
            let mut builder = BatchBuilder::default();
            builder.push(fixture.committee.firm_name(peer), &message);
            let fields = HeaderFields::new_child(
                &fixture.committee,
                peer,
                parent.as_ref(),
                Position::zeroed(4),
            );
            let batch = builder.sign(
                fields,
                &fixture.committee,
                &SigningKey::from_seed([peer.0 as u8; 32]),
            );
            parent = Some(batch.header.content.clone());
            let frame = encode_batch(&batch.header, &batch.body).to_frame();
            let message = PeerMessage::decode(frame, &fixture.committee).unwrap();
            let byte_permit = run_with_timeout(byte_share.clone().acquire_owned()).await.unwrap();
            fixture
                .peer_messages
                .send(ReceivedMessage { peer, message, expected_at: Instant::now(), byte_permit })
                .await
                .unwrap();
        }
        fixture
            .wait_until(|status| status.members[peer.index()].stored_height.0 == batch_count)
            .await;
        shares.push(byte_share);
    }
    let list_free_permits = || Vec::from_iter(shares.iter().map(|share| share.available_permits()));
    assert_eq!(list_free_permits(), [0, 1]);
    drop(stall);
    fixture.wait_until(|_| list_free_permits() == [2, 2]).await;
}

#[tokio::test]
async fn checkpoints_written_under_load_restore_the_state() {
    let fixture = Fixture::start();
    let mut session = fixture.engine.open_session();
    let has_checkpoint = || fixture.disk.list_files().unwrap().concat().contains("checkpoint");
    let mut height = Height(0);
    while height < Height(8) || !has_checkpoint() {
        // A checkpoint waits for its segment to end, so the window must not fill before that.
        tokio::time::sleep(Duration::from_millis(1 << height.0.min(13))).await;
        height = height.next();
        fixture.submit_message(&mut session, height.0, Cursor::default()).await;
        fixture.wait_until(|status| status.members[0].stored_height == height).await;
    }
    fixture.supervisor.shutdown().await.unwrap();

    let (state, ..) =
        open_store(fixture.disk, fixture.committee, NODE, StoreOptions::default()).unwrap();
    let replica = Replica::new(state, SigningKey::from_seed([0; 32]), Settings::default(), 0);
    assert_eq!(replica.status_view().get_status().members[0].stored_height, height);
}

#[tokio::test]
async fn storage_failure_stops_the_engine_and_ends_its_sessions() {
    let (fixture, stall) = Fixture::start_stalled();
    let mut session = fixture.engine.open_session();
    fixture.submit_message(&mut session, 1, Cursor::default()).await;
    fixture.disk.fail_after_operations(0);
    drop(stall);

    assert_eq!(session.next_event().await, None);
    assert!(fixture.engine.get_status().await.is_err());
    assert_eq!(*fixture.engine.watch_ready().borrow(), Readiness::Stopped);
    assert!(matches!(fixture.supervisor.shutdown().await, Err(NodeError::Storage(_))));
}

#[tokio::test]
async fn wall_clock_expires_unnamed_producers() {
    let fixture = Fixture::start();
    let producers = [21, 19].map(|age_minutes| {
        let unix_time = std::time::UNIX_EPOCH.elapsed().unwrap() - Duration::from_mins(age_minutes);
        ProducerName::new_unnamed(unix_time.as_millis() as u64, [7; 16])
    });
    fixture.deliver_first_messages(&producers).await;
    tokio::time::pause();
    tokio::time::advance(Duration::from_mins(2)).await;
    tokio::time::resume();
    // Number 3 is refused in any case, and the reason shows whether the producer has expired.
    let expiry_unix_ms = producers[0].created_unix_ms().unwrap() + 1;
    let reasons = [RefusalReason::ProducerExpired { expiry_unix_ms }, RefusalReason::SequenceGap];
    for (producer, expected) in producers.into_iter().zip(reasons) {
        let (after, timeout) = (Cursor::default(), Duration::ZERO);
        let mut builder =
            SubmissionBuilder::new(&fixture.committee, NODE, producer, 3, after, timeout).unwrap();
        builder.push("order", Vec::new(), &[]).unwrap();
        let mut session = fixture.engine.open_session();
        session.submit(builder.finish().unwrap()).await.unwrap();
        let refusal = Refusal { first_number: 3, next_number: 2, reason: expected };
        assert_eq!(
            run_with_timeout(session.next_event()).await,
            Some(SessionEvent::Refused(refusal))
        );
    }
}
