//! O3: a second instance continues a producer on a sibling, while the first one's stream stays open
//! and lags. After each receipt of the second, the first sends other content up to that number.

use std::ops::RangeInclusive;
use std::time::Duration;

use rand::RngExt;
use rand::seq::{IteratorRandom, SliceRandom};
use rivenhall_protocol::{
    Cursor, Message, ProducerName, SessionEvent, SessionId, SubmissionBuilder,
};

use crate::checks;
use crate::process::ProcessId;
use crate::random::{Draw, MILLISECOND, SECOND};
use crate::world::{World, trace};

const SUBJECT: &str = "orders";
const LAST_NUMBER: u64 = 4;
const OLD_STREAM_DURATION: Duration = Duration::from_secs(4);

type Stream = (ProcessId, SessionId);

pub(crate) struct Takeover {
    name: ProducerName,
    old_stream: Stream,
    /// The highest number that `old_stream` has submitted.
    old_number: u64,
    new_process: ProcessId,
    new_session: Option<SessionId>,
}

pub(super) fn start_takeover(world: &mut World) -> Option<()> {
    let nodes = Vec::from_iter(world.list_honest_voters().map(|machine| machine.node));
    let firm = world.committee.get_firm_of(nodes.into_iter().choose(&mut world.random)?);
    let siblings = world.list_honest_voters().filter(|machine| firm.contains(&machine.node));
    let mut processes = Vec::from_iter(siblings.filter_map(|machine| machine.process_id()));
    processes.shuffle(&mut world.random);
    let &[old_process, new_process] = processes.first_chunk()?;
    let (index, old_stream) =
        (world.takeovers.len(), (old_process, SessionId(world.random.random())));
    let name = format!("takeover-{index}").parse().expect("the name is valid");
    world.takeovers.push(Takeover {
        name,
        old_stream,
        old_number: 1,
        new_process,
        new_session: None,
    });
    submit_numbers(world, index, old_stream, 1..=1);
    close_stream(world, old_stream, OLD_STREAM_DURATION);
    Some(())
}

pub(super) fn handle_session_event(world: &mut World, stream: Stream, event: SessionEvent) {
    let SessionEvent::Certified(receipts) = event else { return };
    let Some(index) = world.takeovers.iter().position(|it| {
        it.old_stream == stream || (it.new_process, it.new_session) == (stream.0, Some(stream.1))
    }) else {
        return;
    };
    for receipt in receipts {
        let Takeover { ref name, old_stream, old_number, .. } = world.takeovers[index];
        let number = receipt.producer_sequence;
        checks::record_receipt(world, stream.0.machine, name.clone(), &receipt);
        if stream != old_stream && number > old_number {
            world.coverage.count("O3: old stream sends a number that has a receipt");
            world.takeovers[index].old_number = number;
            submit_numbers(world, index, old_stream, old_number + 1..=number);
        } else if number == 1 && !world.is_healed() {
            // The first node learns late of the sibling's request, takeover and messages.
            let arrival_at = world.now + world.random.random_range(Duration::ZERO..SECOND);
            for links in &mut world.network.links {
                let link = &mut links[old_stream.0.machine];
                link.last_arrival_at = link.last_arrival_at.max(arrival_at);
            }
            open_new_stream(world, index, 2);
        }
    }
}

/// The new instance sends each number on a new stream, without waiting for the previous receipt.
fn open_new_stream(world: &mut World, index: usize, number: u64) {
    let stream = (world.takeovers[index].new_process, SessionId(world.random.random()));
    world.takeovers[index].new_session = Some(stream.1);
    submit_numbers(world, index, stream, number..=number);
    if number == LAST_NUMBER {
        return close_stream(world, stream, OLD_STREAM_DURATION);
    }
    let duration = world.random.draw_duration(20 * MILLISECOND..=2 * SECOND);
    close_stream(world, stream, duration);
    world.schedule(duration, move |world| open_new_stream(world, index, number + 1));
}

fn close_stream(world: &mut World, (process, session): Stream, delay: Duration) {
    world.schedule_task(process, delay, move |world| {
        world.pass_input(process, |replica, _| replica.close_session(session));
    });
}

/// The payload is the session's ID, so that no two streams send equal content.
fn submit_numbers(world: &mut World, index: usize, stream: Stream, numbers: RangeInclusive<u64>) {
    let ((process, session), name) = (stream, world.takeovers[index].name.clone());
    let (node, payload) = (world.machines[process.machine].node, session.0.to_le_bytes());
    let (first_number, after) = (*numbers.start(), Cursor::default());
    let committee = world.committee.clone();
    let mut builder =
        SubmissionBuilder::new(&committee, node, name.clone(), first_number, after, SECOND)
            .expect("the cursor is valid");
    trace!(world, "takeover {index} submits {numbers:?} to machine {}", process.machine);
    for number in numbers {
        builder.push(SUBJECT, Vec::new(), &payload).expect("the message is valid");
        let message = Message {
            producer: name.as_str(),
            producer_sequence: number,
            subject: SUBJECT,
            requires: [].as_slice().into(),
            payload: &payload,
            headers: Default::default(),
        };
        let fingerprint = message.compute_fingerprint(world.committee.firm_name(node));
        world.history.after_cursors.insert(fingerprint, Cursor::default());
        checks::record_submission(world, process.machine, &name, number, fingerprint);
    }
    let submission = builder.finish().expect("`numbers` is not empty");
    world.schedule_task(process, Duration::ZERO, move |world| {
        world.pass_input(process, |replica, _| replica.handle_submission(session, submission));
    });
}
