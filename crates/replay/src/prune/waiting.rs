//! Requests for visits that are yet to be pruned, in buckets of neighbouring visits.
//!
//! A stage reads only its own buckets, and puts a bucket's users in order within the cache. A bucket is a list of
//! chunks from one pool, so memory that one stage has left serves the next.

use std::ops::Range;

use hashferry_core::{Budget, Buffer, Error, Result, Save, World, prefetch};
use hashferry_packed::bits::width_of;
use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::requests::{Request, User};

/// Five lines of the cache.
const CHUNK: usize = 32;

/// A rank has up to 2^8 buckets, whose tops stay in the cache, unless their visits would be outside this range of bits.
const BUCKETS_BITS: u32 = 8;
const VISITS_BITS: Range<u32> = 11..16;

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C, packed)]
struct Entry {
    /// The lowest bits of its number.
    visit: u16,
    user: User,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Shape {
    visits_bits: u32,
    /// The end of the first free chunk, or 0.
    free: u32,
}

pub struct Waiting {
    shape: Shape,
    pool: Buffer<Entry>,
    /// For each bucket, where its latest chunk's entries end. It is 0 if it has none.
    tops: Buffer<u32>,
    /// For each chunk, the end of the next in its list, or 0.
    nexts: Buffer<u32>,
}

#[inline(always)]
fn prefetch_chunk(pool: &[Entry], end: u32) {
    (1..CHUNK).step_by(6).for_each(|back| prefetch(pool, (end as usize).next_multiple_of(CHUNK).wrapping_sub(back)));
}

impl Waiting {
    /// For a rank with so many visits.
    pub fn new(budget: &Budget, visits: u64) -> Result<Self> {
        let visits_bits = width_of(visits).saturating_sub(BUCKETS_BITS).clamp(VISITS_BITS.start, VISITS_BITS.end);
        let tops = Buffer::zeroed(budget, (visits >> visits_bits) as usize + 1)?;
        Ok(Self { shape: Shape { visits_bits, free: 0 }, pool: Buffer::new(budget), tops, nexts: Buffer::new(budget) })
    }

    pub fn restore(world: &mut World) -> Result<Option<Self>> {
        let Some(shape) = world.saved().optional_value("shape of requests")? else { return Ok(None) };
        let (pool, tops) = (world.restore("waiting requests")?, world.restore("buckets of requests")?);
        Ok(Some(Self { shape, pool, tops, nexts: world.restore("chunks of requests")? }))
    }

    pub fn save<'a>(&'a self, save: &mut Save<'a>) {
        save.value("shape of requests", &self.shape)
            .rewrite("waiting requests", &self.pool)
            .rewrite("buckets of requests", &self.tops)
            .rewrite("chunks of requests", &self.nexts);
    }

    pub fn add(&mut self, requests: impl IntoIterator<Item = Request>) -> Result<()> {
        let (bits, mut requests) = (self.shape.visits_bits, requests.into_iter());
        let mut next = requests.next();
        loop {
            let (pool, tops) = (&mut self.pool[..], &mut self.tops[..]);
            let (nexts, free) = (&mut self.nexts[..], &mut self.shape.free);
            while let Some(request) = next {
                let Some(top) = tops.get_mut((request.visit >> bits) as usize) else {
                    return Err(Error::Malformed("a request names no visit".into()));
                };
                if (*top as usize).is_multiple_of(CHUNK) {
                    let Some(chunk) = (*free as usize / CHUNK).checked_sub(1) else { break };
                    (*free, nexts[chunk], *top) = (nexts[chunk], *top, (chunk * CHUNK) as u32);
                    prefetch_chunk(pool, *free);
                }
                let entry = Entry { visit: request.visit as u16, user: request.user };
                (pool[*top as usize], *top, next) = (entry, *top + 1, requests.next());
            }
            if next.is_none() {
                return Ok(());
            }
            self.pool.extend_by(CHUNK)?;
            self.nexts.push(0)?;
            self.shape.free = self.pool.len() as u32;
        }
    }

    /// Sets the users of some visits. Those of all later ones have been taken.
    pub fn take(&mut self, visits: Range<usize>, users: &mut Buffer<User>) -> Result<()> {
        users.clear();
        let bits = self.shape.visits_bits;
        // The first bucket also has the last visits of the stages before. Those go back a chunk at a time, since no budget
        // counts this list.
        let mut earlier = Vec::with_capacity(CHUNK);
        while users.len() < visits.len() {
            let bucket = (visits.start + users.len()) >> bits;
            users.resize(visits.end.min((bucket + 1) << bits) - visits.start, User::NOBODY)?;
            let (mut top, high_bits) = (std::mem::take(&mut self.tops[bucket]), bucket << bits & !0xFFFF);
            while top > 0 {
                let (chunk, users) = ((top as usize - 1) / CHUNK, &mut users[..]);
                let next = std::mem::replace(&mut self.nexts[chunk], self.shape.free);
                prefetch_chunk(&self.pool, self.nexts[(next as usize).saturating_sub(1) / CHUNK]);
                for &Entry { visit, user } in &self.pool[chunk * CHUNK..top as usize] {
                    let visit = high_bits | usize::from(visit);
                    match users.get_mut(visit.wrapping_sub(visits.start)) {
                        Some(place) => *place = user,
                        None => earlier.push(Request { visit: visit as u32, user }),
                    }
                }
                (self.shape.free, top) = (((chunk + 1) * CHUNK) as u32, next);
                if !earlier.is_empty() {
                    self.add(earlier.drain(..))?;
                }
            }
        }
        Ok(())
    }
}

#[cfg(test)]
proptest::proptest! {
    #![proptest_config(proptest::prelude::ProptestConfig {
        rng_seed: proptest::test_runner::RngSeed::Fixed(6),
        cases: 48,
        ..Default::default()
    })]

    /// Each stage asks for every so-manyth of the earlier visits that nobody has asked for.
    #[test]
    fn each_visit_gets_the_user_that_asked_for_it(
        stages in proptest::collection::vec((0..30_000usize, 1..40usize), 1..12),
    ) {
        let (budget, mut left) = (Budget::unlimited(), stages.iter().map(|stage| stage.0).sum::<usize>());
        let (mut waiting, mut users) = (Waiting::new(&budget, left as u64).unwrap(), Buffer::new(&budget));
        let mut expected = vec![User::NOBODY; left];
        for (stage, (visits, stride)) in (1..).zip(stages) {
            let mut requests = Vec::new();
            for visit in (0..left).rev().step_by(stride) {
                if expected[visit] == User::NOBODY {
                    expected[visit] = zerocopy::transmute!(stage << 40 | visit as u64);
                    requests.push(Request { visit: visit as u32, user: expected[visit] });
                }
            }
            waiting.add(requests).unwrap();
            waiting.take(left - visits..left, &mut users).unwrap();
            left -= visits;
            assert!(users[..] == expected[left..][..visits]);
        }
    }
}
