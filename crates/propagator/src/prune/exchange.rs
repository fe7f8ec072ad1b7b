//! The one round of a stage. It takes requests to earlier visits, and tells later inputs where their values come from.
//!
//! A lane has the number of its slots, the slot of each output that it will carry in a replay, and then its requests.

use hashferry_core::engine::PostedRoute;
use hashferry_core::{Budget, Buffer, Error, Result, Route, World};
use zerocopy::{FromBytes, IntoBytes};

use super::requests::{Request, Requests};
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
    (exits, targets): (&Exits, &mut Buffer<u32>),
    (requests, waiting): (&mut Requests, &mut Waiting),
) -> Result<Route> {
    let (mut route, mut cursors, rank) = (PostedRoute::new(world), vec![0u32; world.size() as usize], world.rank());
    targets.clear();
    for pass in 0.. {
        let (owners, slots) = (share(&exits.ranks, pass), share(&exits.slots, pass));
        let (asked, questions) = (share(&requests.ranks, pass), share(&requests.requests, pass));
        route.start_pass(owners);
        let vote = route.vote();
        cursors.fill(0);
        asked.iter().for_each(|&rank| cursors[rank as usize] += size_of::<Request>() as u32);
        route.lanes().for_each(|(rank, count)| cursors[rank] += 4 * count as u32);
        let ranks: Vec<u32> = (0..).zip(&cursors).filter(|(_, bytes)| **bytes > 0).map(|(rank, _)| rank).collect();
        ranks.iter().for_each(|&rank| cursors[rank as usize] += 4);

        let has_more = exits.ranks.len().max(requests.len()) > (pass + 1) * PostedRoute::PASS_ENTRIES;
        let mut post = world.post(&mut cursors, has_more)?;
        let frame = post.frame();
        deal(frame, &mut cursors, ranks.into_iter().zip(std::iter::repeat(0u32)));
        for (rank, count) in route.lanes() {
            frame[cursors[rank] as usize - 4..][..4].copy_from_slice((count as u32).as_bytes());
        }
        deal(frame, &mut cursors, owners.iter().copied().zip(slots.iter().copied()));
        deal(frame, &mut cursors, asked.iter().copied().zip(questions.iter().copied()));

        let (first, staying) = (targets.len(), route.staying());
        targets.extend_by(staying)?;
        let (has_more, most) = post.send_with_most(vote, |source, lane| {
            let (slots, requests) =
                read(lane).ok_or_else(|| Error::Malformed(format!("rank {source} sent a malformed lane")))?;
            if source == rank {
                targets[first..][..staying].as_mut_bytes().copy_from_slice(slots);
            } else {
                route.arrive(source, slots.len() / 4);
                targets.extend_by(slots.len() / 4)?.as_mut_bytes().copy_from_slice(slots);
            }
            waiting.add(requests)
        })?;
        route.end_pass(world, most)?;
        if !has_more {
            break;
        }
    }
    requests.clear();
    Ok(route.finish())
}

/// What goes in one pass.
fn share<T>(all: &[T], pass: usize) -> &[T] {
    all.chunks(PostedRoute::PASS_ENTRIES).nth(pass).unwrap_or_default()
}

/// Writes each item at the cursor of its rank.
#[inline(always)]
fn deal<T: hashferry_core::Plain>(frame: &mut [u8], cursors: &mut [u32], items: impl Iterator<Item = (u32, T)>) {
    for (rank, item) in items {
        let at = cursors[rank as usize] as usize;
        cursors[rank as usize] += size_of::<T>() as u32;
        frame[at..at + size_of::<T>()].copy_from_slice(item.as_bytes());
    }
}

/// The bytes of a lane's slots, and its requests.
fn read(lane: &[u8]) -> Option<(&[u8], &[Request])> {
    let (count, rest) = u32::read_from_prefix(lane).ok()?;
    let (slots, requests) = rest.split_at_checked(4 * count as usize)?;
    Some((slots, <[Request]>::ref_from_bytes(requests).ok()?))
}

#[cfg(test)]
proptest::proptest! {
    #![proptest_config(proptest::prelude::ProptestConfig {
        rng_seed: proptest::test_runner::RngSeed::Fixed(4),
        ..Default::default()
    })]

    #[test]
    fn a_lane_is_refused_or_used_up(count in 0..12u32, rest in proptest::collection::vec(0..=255u8, 0..60)) {
        let is_whole = rest.len().checked_sub(4 * count as usize).is_some_and(|left| left % size_of::<Request>() == 0);
        let lane = [count.as_bytes(), &rest].concat();
        let parts = read(&lane).map(|(slots, requests)| [slots, requests.as_bytes()].concat());
        assert_eq!(parts, is_whole.then_some(rest));
    }
}
