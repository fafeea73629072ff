//! Two pushed copies per region, from which the other hosts pull within a credit. A slow host
//! announces late, so it is seldom asked.

use std::{mem, thread::sleep, time::Duration};

use anyhow::Result;

use super::{
    Schedule,
    link::{Link, READ_BYTES},
    log::Log,
};

const TICK_US: u64 = 5_000;
const DRAIN_US: u64 = 5_000_000;
/// Requested frames per neighbor. It must cover the round trip of a host whose ticks are late.
const CREDIT: usize = 96;
const RETRY_TIMEOUT_US: u64 = 60_000;
/// One repeated request is allowed per this many frames.
const RETRY_COST: usize = 20;
const MAX_RETRY_BUDGET: usize = 200 * RETRY_COST;
/// The payloads are windows of one array, which exceeds the processor's caches.
const PAYLOAD_OFFSET_COUNT: usize = 63 << 20;

/// A message has a tag and a frame ID. With the last two tags, the frame follows.
const HEADER_BYTES: usize = 5;
const HAVE: u8 = 0;
const REQUEST: u8 = 1;
const RESPONSE: u8 = 2;
const PUSH: u8 = 3;

#[derive(Clone, Copy, Default)]
struct Frame {
    is_stored: bool,
    /// Of the newest request. A frame that will be pushed counts as requested when it is announced.
    request_time_us: Option<u64>,
}

struct Exchange<'a> {
    schedule: &'a Schedule,
    frames: Vec<Frame>,
    payloads: &'a [u8],
    retry_budget: usize,
}

pub(super) fn exchange_frames(
    schedule: &Schedule,
    links: &mut [Link],
    log: &mut Log,
) -> Result<()> {
    let (payloads, mut input) = (vec![1; PAYLOAD_OFFSET_COUNT + READ_BYTES], vec![0; READ_BYTES]);
    let frames = vec![Frame::default(); schedule.frame_count];
    let mut exchange = Exchange { schedule, frames, payloads: &payloads, retry_budget: 0 };
    let mut own_ids =
        (schedule.own_index..schedule.frame_count).step_by(schedule.host_count).peekable();
    while schedule.get_time_us() < schedule.get_send_time_us(schedule.frame_count) + DRAIN_US {
        let is_due = |id: &usize| schedule.get_send_time_us(*id) < schedule.get_time_us();
        let mut arrived_ids: Vec<_> = std::iter::from_fn(|| own_ids.next_if(is_due)).collect();
        let mut is_behind = false;
        for link in links.iter_mut() {
            let input = link.read_input(&mut input);
            is_behind |= input.len() == READ_BYTES;
            exchange.handle_input(link, input, &mut arrived_ids);
        }
        for id in arrived_ids {
            if !mem::replace(&mut exchange.frames[id].is_stored, true) {
                exchange.forward_frame(id, links);
                log.append_frame(id, exchange.get_payload(id))?;
            }
        }
        let now_us = schedule.get_time_us();
        let tick = now_us / TICK_US;
        let mut order: Vec<_> = (0..links.len()).collect();
        order.rotate_left(tick as usize % links.len());
        order.sort_by_key(|&index| links[index].requested_count);
        for index in order {
            exchange.request_frames(&mut links[index], now_us);
            links[index].send_output();
        }
        if tick.is_multiple_of(2) {
            log.commit_frames()?;
        }
        if !is_behind {
            sleep(Duration::from_micros(TICK_US - schedule.get_time_us() % TICK_US));
        }
    }
    Ok(())
}

fn append_message(link: &mut Link, tag: u8, id: usize, body: &[u8]) {
    link.output.push(tag);
    link.output.extend((id as u32).to_le_bytes());
    link.output.extend(body);
}

impl<'a> Exchange<'a> {
    fn get_payload(&self, id: usize) -> &'a [u8] {
        let frame_bytes = self.schedule.frame_bytes;
        &self.payloads[id * frame_bytes % PAYLOAD_OFFSET_COUNT..][..frame_bytes]
    }

    /// The two ranks that a frame is pushed to in every region. The second changes with each frame.
    fn get_pushed_ranks(&self, id: usize) -> [usize; 2] {
        let Schedule { host_count, region_size, .. } = *self.schedule;
        let rank = id % region_size;
        [rank, (rank + 1 + id / host_count % (region_size - 1)) % region_size]
    }

    fn is_pushed_here(&self, id: usize) -> bool {
        self.get_pushed_ranks(id).contains(&self.schedule.get_rank(self.schedule.own_index))
    }

    fn handle_input(&self, link: &mut Link, mut input: &[u8], arrived_ids: &mut Vec<usize>) {
        while let Some(&[tag, id @ ..]) = input.first_chunk::<HEADER_BYTES>() {
            let body_bytes = if tag >= RESPONSE { self.schedule.frame_bytes } else { 0 };
            if input.split_off(..HEADER_BYTES + body_bytes).is_none() {
                break;
            }
            let id = u32::from_le_bytes(id) as usize;
            match tag {
                HAVE => link.announced_ids.push_back(id),
                REQUEST => append_message(link, RESPONSE, id, self.get_payload(id)),
                _ => arrived_ids.push(id),
            }
            link.requested_count -= usize::from(tag == RESPONSE);
        }
        link.partial_input = input.to_vec();
    }

    /// The sender and one host of its region push to the other regions. The rest only announce.
    fn forward_frame(&mut self, id: usize, links: &mut [Link]) {
        self.retry_budget = (self.retry_budget + 1).min(MAX_RETRY_BUDGET);
        let (schedule, sender) = (self.schedule, id % self.schedule.host_count);
        let is_source = schedule.is_in_own_region(sender) && self.is_pushed_here(id);
        for link in links {
            let is_neighbor = schedule.is_in_own_region(link.host);
            let is_second_source = sender == schedule.own_index
                && schedule.get_rank(link.host) == self.get_pushed_ranks(id)[1];
            if is_second_source || (is_source && !is_neighbor) {
                append_message(link, PUSH, id, self.get_payload(id));
            } else if is_neighbor {
                append_message(link, HAVE, id, &[]);
            }
        }
    }

    fn request_frames(&mut self, link: &mut Link, now_us: u64) {
        let mut announced_ids = mem::take(&mut link.announced_ids);
        announced_ids.retain(|&id| {
            if self.is_pushed_here(id) {
                self.frames[id].request_time_us.get_or_insert(now_us);
            }
            let frame = &mut self.frames[id];
            let can_retry =
                |time_us| now_us > time_us + RETRY_TIMEOUT_US && self.retry_budget >= RETRY_COST;
            let can_request =
                link.requested_count < CREDIT && frame.request_time_us.is_none_or(can_retry);
            if frame.is_stored || !can_request {
                return !frame.is_stored;
            }
            self.retry_budget -= frame.request_time_us.replace(now_us).map_or(0, |_| RETRY_COST);
            link.requested_count += 1;
            append_message(link, REQUEST, id, &[]);
            false
        });
        link.announced_ids = announced_ids;
    }
}
