//! The one round of a stage. It takes requests to earlier visits, and tells later inputs where their values come from.
//!
//! A lane has the numbers of its slots and of the stage's own requests, the slot of each output that it will carry in a replay,
//! those requests, and then the others.

use hashferry_core::engine::{PostedRoute, number_bytes, post_at_once, put_number, take_number};
use hashferry_core::{Budget, Buffer, Error, Result, Route, World};
use zerocopy::{FromBytes, IntoBytes};

use super::requests::{OwnRequest, Request, Requests, User};
use super::waiting::Waiting;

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

    pub fn set_len(&mut self, len: usize) -> Result<()> {
        self.ranks.set_len(len).and_then(|()| self.slots.set_len(len))
    }
}

/// Sends all requests, and hands those that arrive to `waiting`. Returns the route of the exits, and sets `targets` to
/// the slots at its end. All ranks must call it.
pub fn run(
    world: &mut World,
    stage: usize,
    (exits, targets): (&Exits, &mut Buffer<u32>),
    (requests, waiting): (&mut Requests, &mut Waiting),
) -> Result<Route> {
    let (mut route, mut cursors) = (PostedRoute::new(world), vec![0u32; world.size() as usize]);
    targets.clear();
    for pass in 0.. {
        let (owners, slots) = (share(&exits.ranks, pass), share(&exits.slots, pass));
        let (Requests { ids, own, others }, first) = (&*requests, pass * PostedRoute::PASS_ENTRIES);
        // The others follow the stage's own requests.
        let [start, end] = [first, first + PostedRoute::PASS_ENTRIES].map(|end| end.min(requests.len()));
        let own_count = own.ranks.len();
        let (some, rest) =
            (start.min(own_count)..end.min(own_count), start.saturating_sub(own_count)..end.saturating_sub(own_count));
        route.start_pass(owners);
        let vote = route.vote();
        let heads = size_lanes(&route, [&own.ranks[some.clone()], &others.ranks[rest.clone()]], &mut cursors);

        let has_more = exits.ranks.len().max(requests.len()) > first + PostedRoute::PASS_ENTRIES;
        // A rank is sent no more than a request for each of its visits, and a slot for each of its inputs.
        let mut post = post_at_once(world, &mut cursors, has_more)?;
        let frame = post.frame();
        for (rank, counts) in heads {
            for count in counts {
                put_number(count as usize, |byte| deal(frame, &mut cursors, &[rank], &[byte]));
            }
        }
        deal(frame, &mut cursors, owners, slots);
        deal(frame, &mut cursors, &own.ranks[some.clone()], &own.requests[some]);
        deal(frame, &mut cursors, &others.ranks[rest.clone()], &others.requests[rest]);

        let (has_more, most) = post.send_with_most(vote, |source, lane| {
            let (slots, own, others) =
                read(lane).ok_or_else(|| Error::Malformed(format!("rank {source} sent a malformed lane")))?;
            route.arrive(source, slots.len() / 4);
            targets.extend_by(slots.len() / 4)?.as_mut_bytes().copy_from_slice(slots);
            waiting.add(own, |OwnRequest { visit, slot }| Request {
                visit,
                user: User::on(source, stage, slot.into(), *ids),
            })?;
            waiting.add(others, |request| request)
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
fn size_lanes(route: &PostedRoute, [own, others]: [&[u32]; 2], sizes: &mut [u32]) -> Vec<(u32, [u32; 2])> {
    // Until the numbers are known, a size is twice the own requests, plus 1 if the lane has anything else.
    sizes.fill(0);
    route
        .lanes()
        .map(|(rank, _)| rank)
        .chain(others.iter().map(|&rank| rank as usize))
        .for_each(|rank| sizes[rank] = 1);
    own.iter().for_each(|&rank| sizes[rank as usize] += 2);
    let mut heads = Vec::with_capacity(sizes.iter().filter(|&&size| size > 0).count());
    heads.extend((0..).zip(&*sizes).filter(|(_, size)| **size > 0).map(|(rank, size)| (rank, [0, size / 2])));
    sizes.fill(0);
    route.lanes().for_each(|(rank, slots)| sizes[rank] = slots as u32);
    for (rank, [slots, own]) in &mut heads {
        *slots = sizes[*rank as usize];
        let bytes = |count: u32, each: usize| (number_bytes(count as usize) + count as usize * each) as u32;
        sizes[*rank as usize] = bytes(*slots, size_of::<u32>()) + bytes(*own, size_of::<OwnRequest>());
    }
    others.iter().for_each(|&rank| sizes[rank as usize] += size_of::<Request>() as u32);
    heads
}

/// What goes in one pass.
fn share<T>(all: &[T], pass: usize) -> &[T] {
    all.chunks(PostedRoute::PASS_ENTRIES).nth(pass).unwrap_or_default()
}

/// Writes each item at the cursor of its rank.
#[inline(always)]
fn deal<T: hashferry_core::Plain>(frame: &mut [u8], cursors: &mut [u32], ranks: &[u32], items: &[T]) {
    for (&rank, item) in ranks.iter().zip(items) {
        let at = cursors[rank as usize] as usize;
        cursors[rank as usize] += size_of::<T>() as u32;
        frame[at..at + size_of::<T>()].copy_from_slice(item.as_bytes());
    }
}

/// The bytes of a lane's slots, and its requests.
fn read(mut lane: &[u8]) -> Option<(&[u8], &[OwnRequest], &[Request])> {
    let (slots, own) = (take_number(&mut lane)?, take_number(&mut lane)?);
    let (slots, requests) = lane.split_at_checked(slots.checked_mul(4)?)?;
    let (own, others) = <[OwnRequest]>::ref_from_prefix_with_elems(requests, own).ok()?;
    Some((slots, own, <[Request]>::ref_from_bytes(others).ok()?))
}

#[cfg(test)]
proptest::proptest! {
    #![proptest_config(proptest::prelude::ProptestConfig {
        rng_seed: proptest::test_runner::RngSeed::Fixed(4),
        ..Default::default()
    })]

    #[test]
    fn a_lane_is_refused_or_used_up(slots in 0..8u8, own in 0..4u8, rest in proptest::collection::vec(0..=255u8, 0..80)) {
        let is_whole = rest.len().checked_sub((4 * slots + 8 * own).into()).is_some_and(|left| left % size_of::<Request>() == 0);
        let join = |lane: &[u8]| read(lane).map(|(slots, own, others)| [slots, own.as_bytes(), others.as_bytes()].concat());
        assert!(join(&rest).is_none_or(|parts| rest.ends_with(&parts)));
        assert_eq!(join(&[&[slots, own], &rest[..]].concat()), is_whole.then_some(rest));
    }
}
