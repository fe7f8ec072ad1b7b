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
const LEAST_CHUNK: usize = 32;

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
hashferry_core::engine::versioned_elements!(Entry);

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

impl Shape {
    /// The entries of a chunk, as a power of two. A bucket that is full has 64 or 128 chunks.
    #[inline(always)]
    fn chunk_bits(self) -> u32 {
        (self.visits_bits - 7).max(LEAST_CHUNK.ilog2())
    }

    /// Fetches the start of the chunk whose entries end at a place. The processor sees to the rest.
    #[inline(always)]
    fn prefetch_chunk(self, pool: &[Entry], nexts: &[u32], end: u32) {
        let chunk = (end as usize).wrapping_sub(1) >> self.chunk_bits();
        prefetch(nexts, chunk);
        (0..LEAST_CHUNK).step_by(6).for_each(|entry| prefetch(pool, chunk << self.chunk_bits() | entry));
    }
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

    pub fn add(&mut self, mut requests: &[Request]) -> Result<()> {
        let (shape, bits, chunk_bits) = (self.shape, self.shape.visits_bits, self.shape.chunk_bits());
        loop {
            let (pool, tops) = (&mut self.pool[..], &mut self.tops[..]);
            let (nexts, free) = (&mut self.nexts[..], &mut self.shape.free);
            while let [request, rest @ ..] = requests {
                let Some(top) = tops.get_mut((request.visit >> bits) as usize) else {
                    return Err(Error::Malformed("a request names no visit".into()));
                };
                if *top & ((1 << chunk_bits) - 1) == 0 {
                    let Some(chunk) = (*free as usize >> chunk_bits).checked_sub(1) else { break };
                    (*free, nexts[chunk], *top) = (nexts[chunk], *top, (chunk << chunk_bits) as u32);
                    shape.prefetch_chunk(pool, nexts, *free);
                }
                let entry = Entry { visit: request.visit as u16, user: request.user };
                (pool[*top as usize], *top, requests) = (entry, *top + 1, rest);
            }
            if requests.is_empty() {
                return Ok(());
            }
            self.pool.extend_by(1 << chunk_bits)?;
            self.nexts.push(0)?;
            self.shape.free = self.pool.len() as u32;
        }
    }

    /// Appends the users of the first visits, up to the end of their bucket, and takes those visits off the range. Those of
    /// all visits past the range have been taken.
    pub fn take(&mut self, visits: &mut Range<usize>, users: &mut Buffer<User>) -> Result<()> {
        let (shape, bits, chunk_bits) = (self.shape, self.shape.visits_bits, self.shape.chunk_bits());
        // The first bucket also has the last visits of the stages before. Those go back a chunk at a time, since no budget
        // counts this list.
        let mut earlier = Vec::new();
        let (first, bucket) = (visits.start, visits.start >> bits);
        visits.start = visits.end.min((bucket + 1) << bits);
        let users = users.extend_by(visits.start - first)?;
        users.fill(User::NOBODY);
        let (mut top, high_bits) = (std::mem::take(&mut self.tops[bucket]), bucket << bits & !0xFFFF);
        while top > 0 {
            let (chunk, pool, nexts) = ((top as usize - 1) >> chunk_bits, &self.pool[..], &mut self.nexts[..]);
            let next = std::mem::replace(&mut nexts[chunk], self.shape.free);
            shape.prefetch_chunk(pool, nexts, nexts[(next as usize).saturating_sub(1) >> chunk_bits]);
            for &Entry { visit, user } in &pool[chunk << chunk_bits..top as usize] {
                let visit = high_bits | usize::from(visit);
                match users.get_mut(visit.wrapping_sub(first)) {
                    Some(place) => *place = user,
                    None => earlier.push(Request { visit: visit as u32, user }),
                }
            }
            (self.shape.free, top) = (((chunk + 1) << chunk_bits) as u32, next);
            if !earlier.is_empty() {
                self.add(&earlier)?;
                earlier.clear();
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
            waiting.add(&requests).unwrap();
            let mut untaken = left - visits..left;
            users.clear();
            while !untaken.is_empty() {
                waiting.take(&mut untaken, &mut users).unwrap();
            }
            left -= visits;
            assert!(users[..] == expected[left..][..visits]);
        }
    }
}
