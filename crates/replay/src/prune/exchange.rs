//! The one round of a stage. It takes requests to earlier visits, and tells later inputs where their values come from.

use hashferry_core::engine::{PostedRoute, post_with};
use hashferry_core::{Budget, Buffer, Error, PostOptions, Result, Route, World};
use zerocopy::IntoBytes;

use super::lane::{Counts, Inputs, LaneWriter, RequestLane, Widths};
use super::pressure::Pressures;
use super::requests::{Request, Requests, User};
use super::waiting::Waiting;
use crate::limits::BATCH;

/// What a rank sends in a pass, besides the heads of its lanes. Slots take a third at most, and requests fill the rest.
const PASS_BYTES: usize = PostedRoute::PASS_ENTRIES * size_of::<Request>();

/// The outputs of a stage that other ranks need.
pub struct Exits {
    /// For each, the rank and the slot of the input that it becomes.
    pub ranks: Buffer<u32>,
    pub slots: Buffer<u32>,
}

impl Exits {
    pub fn new(budget: &Budget) -> Self {
        Self { ranks: Buffer::new(budget), slots: Buffer::new(budget) }
    }

    pub fn release(&mut self) {
        self.ranks.release();
        self.slots.release();
    }

    pub fn set_len(&mut self, len: usize) -> Result<()> {
        self.ranks.set_len(len).and_then(|()| self.slots.set_len(len))
    }
}

/// Sends all requests, and hands those that arrive to `waiting`. Returns the route of the exits, and sets `targets` to
/// the slots at its end. The lanes also bring the ranks' pressures, for which this one gives its [report](Pressures::report).
/// All ranks must call it.
pub fn run(
    world: &mut World,
    stage: usize,
    (exits, targets): (&Exits, &mut Buffer<u32>),
    (requests, waiting): (&mut Requests, &mut Waiting),
    (pressures, [inputs, drawn_bytes]): (&mut Pressures, [u64; 2]),
) -> Result<Route> {
    let (mut route, mut cursors) = (PostedRoute::new(world), vec![0u32; world.size() as usize]);
    let Requests { ids, first_slot, own, others } = &*requests;
    let mut inputs_left = Inputs { first_slot: *first_slot, ranks: &own.ranks, visits: &own.requests };
    let (widths, mut rest) = (Widths::of(&exits.slots, inputs_left), 0..0);
    let mut batch = [Request { visit: 0, user: User::NOBODY }; BATCH];
    targets.clear();
    let report = pressures.report(inputs, drawn_bytes);
    for pass in 0.. {
        let (owners, slots) = (share(&exits.ranks, pass), share(&exits.slots, pass));
        let room = PASS_BYTES - slots.len() * widths.slot_bytes;
        let inputs = inputs_left.split_off(room / widths.own_bytes);
        let room = room - inputs.visits.len() * widths.own_bytes;
        rest = rest.end..others.ranks.len().min(rest.end + room / size_of::<Request>());
        route.start_pass(owners);
        let (sums, maxima) = (&report.sums, &[route.vote().into(), report.drawn_bytes]);
        let heads = size_lanes(&route, [inputs.ranks, &others.ranks[rest.clone()]], widths, &mut cursors);

        let has_more = !share(&exits.ranks, pass + 1).is_empty()
            || !inputs_left.visits.is_empty()
            || rest.end < others.ranks.len();
        // A rank is sent no more than a request for each of its visits, and a slot for each of its inputs.
        let options = PostOptions { has_more, prompt_bytes: usize::MAX, sums, maxima, ..PostOptions::default() };
        let mut post = post_with(world, &mut cursors, options)?;
        let mut writer = LaneWriter { widths, frame: post.frame(), cursors: &mut cursors };
        heads.into_iter().for_each(|(rank, counts)| writer.head(rank, report.byte, counts));
        writer.slots(owners, slots);
        writer.own(inputs);
        rest.clone().for_each(|other| writer.put(others.ranks[other], others.requests[other].as_bytes()));

        let mut delivery = post.exchange()?;
        let (has_more, most) = (delivery.has_more(), delivery.maxima()[0] as u32);
        pressures.survey(report, delivery.sums(), delivery.maxima()[1]);
        pressures.hear(report, ids.rank, report.byte);
        delivery.read(|source, lane| {
            let lane = RequestLane::read(lane)
                .ok_or_else(|| Error::Malformed(format!("rank {source} sent a malformed lane")))?;
            pressures.hear(report, source, lane.report);
            let slots = lane.slots();
            route.arrive(source, slots.len());
            targets.extend_by(slots.len())?.iter_mut().zip(slots).for_each(|(target, slot)| *target = slot);
            let (mut own, ids, stage) = (lane.own(), *ids, stage);
            while let count @ 1.. = own.len().min(BATCH) {
                for (request, (visit, slot)) in batch[..count].iter_mut().zip(&mut own) {
                    *request = Request { visit, user: User::on(source, stage, slot.into(), ids) };
                }
                waiting.add(&batch[..count])?;
            }
            waiting.add(lane.others)
        })?;
        route.end_pass(world, most)?;
        if !has_more {
            break;
        }
    }
    requests.clear();
    Ok(route.finish())
}

/// Sets the bytes of each rank's lane, given the ranks of the stage's own requests and of the others. Returns the rank and the
/// two numbers of each lane that is not empty.
fn size_lanes(
    route: &PostedRoute,
    [own, others]: [&[u32]; 2],
    widths: Widths,
    sizes: &mut [u32],
) -> Vec<(u32, Counts)> {
    // Until the numbers are known, a size is twice the own requests, plus 1 if the lane has anything else.
    sizes.fill(0);
    route
        .lanes()
        .map(|(rank, _)| rank)
        .chain(others.iter().map(|&rank| rank as usize))
        .for_each(|rank| sizes[rank] = 1);
    own.iter().for_each(|&rank| sizes[rank as usize] += 2);
    let mut heads = Vec::with_capacity(sizes.iter().filter(|&&size| size > 0).count());
    heads.extend(
        (0..)
            .zip(&*sizes)
            .filter(|(_, size)| **size > 0)
            .map(|(rank, size)| (rank, Counts { slots: 0, own: size / 2 })),
    );
    sizes.fill(0);
    route.lanes().for_each(|(rank, slots)| sizes[rank] = slots as u32);
    for (rank, counts) in &mut heads {
        counts.slots = sizes[*rank as usize];
        sizes[*rank as usize] = widths.bytes(*counts) as u32;
    }
    others.iter().for_each(|&rank| sizes[rank as usize] += size_of::<Request>() as u32);
    heads
}

/// What goes in one pass.
fn share<T>(all: &[T], pass: usize) -> &[T] {
    all.chunks(PostedRoute::PASS_ENTRIES).nth(pass).unwrap_or_default()
}
