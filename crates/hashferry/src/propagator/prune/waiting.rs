//! Requests for visits that are yet to be pruned, in buckets of neighbouring visits.
//!
//! A stage reads only its own buckets, and puts a bucket's users in order within the cache. A bucket is a list of
//! chunks from one pool, so memory that one stage has left serves the next.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::requests::{Request, User};
use crate::propagator::data::bits::width_of;
use crate::{Budget, Buffer, Result, Save, World};

const CHUNK: usize = 32;

/// A rank has up to 2^10 buckets, whose tops stay in the cache, unless their visits would be outside this range of bits.
const BUCKETS_BITS: u32 = 10;
const VISITS_BITS: Range<u32> = 11..16;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Shape {
    visits_bits: u32,
    /// The end of the first free chunk, or 0.
    free: u32,
}

pub struct Waiting {
    shape: Shape,
    pool: Buffer<Request>,
    /// For each bucket, where its latest chunk's requests end. It is 0 if it has none.
    tops: Buffer<u32>,
    /// For each chunk, the end of the next in its list, or 0.
    nexts: Buffer<u32>,
    /// Those of the visits from `first` on, as far as their buckets have been emptied.
    users: Buffer<User>,
    first: usize,
    /// How many of them have been taken.
    taken: usize,
}

impl Waiting {
    /// For a rank with so many visits.
    pub fn new(budget: &Budget, visits: u64) -> Result<Self> {
        let visits_bits = width_of(visits).saturating_sub(BUCKETS_BITS).clamp(VISITS_BITS.start, VISITS_BITS.end);
        let tops = Buffer::zeroed(budget, (visits >> visits_bits) as usize + 1)?;
        Ok(Self::of(budget, Shape { visits_bits, free: 0 }, Buffer::new(budget), tops, Buffer::new(budget)))
    }

    fn of(budget: &Budget, shape: Shape, pool: Buffer<Request>, tops: Buffer<u32>, nexts: Buffer<u32>) -> Self {
        Self { shape, pool, tops, nexts, users: Buffer::new(budget), first: 0, taken: 0 }
    }

    pub fn restore(world: &mut World) -> Result<Option<Self>> {
        let Some(shape) = world.saved().optional_value("shape of requests")? else { return Ok(None) };
        let (pool, tops) = (world.restore("waiting requests")?, world.restore("buckets of requests")?);
        let nexts = world.restore("chunks of requests")?;
        Ok(Some(Self::of(world.budget(), shape, pool, tops, nexts)))
    }

    pub fn save<'a>(&'a self, save: &mut Save<'a>) {
        save.value("shape of requests", &self.shape)
            .rewrite("waiting requests", &self.pool)
            .rewrite("buckets of requests", &self.tops)
            .rewrite("chunks of requests", &self.nexts);
    }

    pub fn add(&mut self, mut requests: &[Request]) -> Result<()> {
        let bits = self.shape.visits_bits;
        loop {
            let (pool, tops) = (&mut self.pool[..], &mut self.tops[..]);
            let (chunks, free) = (&mut self.nexts[..], &mut self.shape.free);
            while let [request, rest @ ..] = requests {
                let top = &mut tops[(request.visit >> bits) as usize];
                if (*top as usize).is_multiple_of(CHUNK) {
                    let Some(chunk) = (*free as usize / CHUNK).checked_sub(1) else { break };
                    (*free, chunks[chunk], *top) = (chunks[chunk], *top, (chunk * CHUNK) as u32);
                }
                (pool[*top as usize], *top, requests) = (*request, *top + 1, rest);
            }
            if requests.is_empty() {
                return Ok(());
            }
            self.pool.extend_by(CHUNK)?;
            self.nexts.push(0)?;
            self.shape.free = self.pool.len() as u32;
        }
    }

    /// The stage of each user of a visit from `first` on.
    pub fn stages(&self, first: usize, visits: usize) -> impl Iterator<Item = usize> {
        let bits = self.shape.visits_bits;
        let buckets = if visits == 0 { &[][..] } else { &self.tops[first >> bits..=(first + visits - 1) >> bits] };
        let next = |&top: &u32| Some(self.nexts[(top as usize - 1) / CHUNK]).filter(|&top| top > 0);
        let tops = buckets.iter().filter(|&&top| top > 0).flat_map(move |&top| std::iter::successors(Some(top), next));
        let requests = tops.flat_map(|top| &self.pool[(top as usize - 1) / CHUNK * CHUNK..top as usize]);
        requests.filter(move |request| request.visit as usize >= first).map(|request| request.user.stage())
    }

    /// Moves on to the stage whose visits start here. All later ones have been taken.
    pub fn start(&mut self, first: usize) {
        self.users.clear();
        (self.first, self.taken) = (first, 0);
    }

    /// The users of the stage's next visits.
    pub fn take(&mut self, visits: usize) -> Result<&[User]> {
        while self.users.len() < self.taken + visits {
            self.users.copy_within(self.taken.., 0);
            self.users.truncate(self.users.len() - self.taken);
            self.first += std::mem::take(&mut self.taken);
            self.empty_next_bucket()?;
        }
        self.taken += visits;
        Ok(&self.users[self.taken - visits..self.taken])
    }

    /// Those that [`take`](Self::take) last gave.
    pub fn last_taken(&self, visits: usize) -> &[User] {
        &self.users[self.taken - visits..self.taken]
    }

    fn empty_next_bucket(&mut self) -> Result<()> {
        let (bits, first) = (self.shape.visits_bits, self.first);
        let bucket = (first + self.users.len()) >> bits;
        self.users.resize(((bucket + 1) << bits) - first, User::NOBODY)?;
        let mut top = std::mem::take(&mut self.tops[bucket]) as usize;
        // A stage's first bucket also has the last visits of the stages before it.
        let mut earlier = Vec::new();
        while top > 0 {
            let (chunk, users) = ((top - 1) / CHUNK, &mut self.users[..]);
            let next = std::mem::replace(&mut self.nexts[chunk], self.shape.free) as usize;
            (1..CHUNK).step_by(5).for_each(|back| crate::prefetch(&self.pool, next.wrapping_sub(back)));
            for request in &self.pool[chunk * CHUNK..top] {
                match (request.visit as usize).checked_sub(first) {
                    Some(visit) => users[visit] = request.user,
                    None => earlier.push(*request),
                }
            }
            (self.shape.free, top) = (((chunk + 1) * CHUNK) as u32, next);
            self.add(&earlier)?;
            earlier.clear();
        }
        Ok(())
    }
}
