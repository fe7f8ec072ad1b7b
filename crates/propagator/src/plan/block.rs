//! A block of the plan: whole groups, few enough to stay in the cache.
//!
//! Its visits are sorted into *parts* by their segments, and those with inputs come first in each. So values come and
//! go in long runs, and the outputs that wait through any one stage are the first.

use std::ops::Range;

use hashferry_core::{Budget, Buffer, Result};
use hashferry_packed::columns::{self, Column};

use super::Segment;

const COLUMNS: usize = 5;

pub struct Part {
    pub segment: usize,
    pub visits: Range<usize>,
    /// How many have inputs.
    pub fed: usize,
}

/// The first visits of a block, and the first roots, which are enough for those.
#[derive(Clone, Copy, Default)]
pub struct Front {
    pub visits: usize,
    pub roots: usize,
}

/// A block, unpacked.
pub struct Block {
    /// For each part: its segment, its visits with inputs, and the visits and the roots of the front that it ends.
    pub parts: Buffer<u32>,
    /// For each run of pairs that turn by one angle: its gate or its distinct angle, and where it ends.
    pub runs: Buffer<u32>,
    /// The visit at each end. Pair `p` goes from end `2p` to end `2p + 1`.
    pub ends: Buffer<u32>,
    /// With keys: each root's visit, and an end of every other visit, whose partner's has come before.
    /// With counts: the entry of each end, and of each output.
    pub scaling: [Buffer<u32>; 2],
}

impl Block {
    pub fn new(budget: &Budget) -> Self {
        let [parts, runs, ends, first, second] = [(); COLUMNS].map(|()| Buffer::new(budget));
        Self { parts, runs, ends, scaling: [first, second] }
    }

    #[inline(always)]
    fn columns(&mut self) -> [&mut Buffer<u32>; COLUMNS] {
        let [first, second] = &mut self.scaling;
        [&mut self.parts, &mut self.runs, &mut self.ends, first, second]
    }

    pub fn release(&mut self) {
        self.columns().into_iter().for_each(Buffer::release);
    }

    /// `keys` are those of the roots, packed.
    #[inline(always)]
    pub fn pack(&mut self, keys: &[u8], bytes: &mut Buffer<u8>) -> Result<()> {
        for column in self.columns() {
            columns::append(bytes, column)?;
        }
        bytes.extend_from_slice(&(keys.len() as u64).to_ne_bytes())?;
        bytes.extend_from_slice(keys)
    }

    #[inline(always)]
    pub fn unpack(&mut self, packed: &PackedBlock<'_>) -> Result<()> {
        for (numbers, column) in self.columns().into_iter().zip(packed.columns) {
            column.unpack(numbers)?;
        }
        Ok(())
    }

    /// Gives each column its length, or a little more, and unpacks only the parts.
    pub fn make_room(&mut self, packed: &PackedBlock<'_>) -> Result<()> {
        self.columns().into_iter().zip(packed.columns).try_for_each(|(numbers, column)| column.make_room(numbers))?;
        packed.columns[0].unpack(&mut self.parts)
    }

    #[inline(always)]
    pub fn parts(&self) -> impl Iterator<Item = Part> {
        self.parts.as_chunks().0.iter().scan(0, |start, &[segment, fed, end, _]| {
            let visits = std::mem::replace(start, end as usize)..end as usize;
            Some(Part { segment: segment as usize, visits, fed: fed as usize })
        })
    }

    #[inline(always)]
    pub fn visits(&self) -> usize {
        self.parts.last_chunk().map_or(0, |&[_, _, visits, _]| visits as usize)
    }

    /// Each run's gate or distinct angle, and its pairs.
    #[inline(always)]
    pub fn runs(&self) -> impl DoubleEndedIterator<Item = (usize, Range<usize>)> {
        let runs = self.runs.as_chunks::<2>().0;
        (0..runs.len()).map(|run| {
            let start = run.checked_sub(1).map_or(0, |earlier| runs[earlier][1]);
            (runs[run][0] as usize, start as usize..runs[run][1] as usize)
        })
    }

    #[inline(always)]
    pub fn pairs(&self) -> &[[u32; 2]] {
        self.ends.as_chunks().0
    }

    /// The visits with outputs for stages after this one.
    #[inline(always)]
    pub fn waiting_past(&self, segments: &[Segment], stage: usize) -> Front {
        let parts = self.parts.as_chunks().0;
        let count = parts.partition_point(|&[segment, _, _, _]| segments[segment as usize].stage as usize > stage);
        let front = |&[_, _, visits, roots]: &[u32; 4]| Front { visits: visits as usize, roots: roots as usize };
        parts[..count].last().map(front).unwrap_or_default()
    }

    /// The stages after this one that some output waits through, each with the visits that do.
    #[inline(always)]
    pub fn waits(&self, segments: &[Segment], stage: usize) -> impl Iterator<Item = (usize, Front)> {
        (stage + 1..).map(|later| (later, self.waiting_past(segments, later))).take_while(|(_, front)| front.visits > 0)
    }
}

pub struct PackedBlock<'a> {
    columns: [Column<'a>; COLUMNS],
    /// The bytes from the keys of its roots on.
    pub keys: &'a [u8],
}

/// The blocks in some bytes.
#[derive(Clone)]
pub struct Blocks<'a>(pub &'a [u8]);

impl<'a> Iterator for Blocks<'a> {
    type Item = PackedBlock<'a>;

    #[inline(always)]
    fn next(&mut self) -> Option<PackedBlock<'a>> {
        self.0.first()?;
        let columns = [(); COLUMNS].map(|()| Column::take(&mut self.0));
        let (&key_bytes, keys) = self.0.split_first_chunk()?;
        self.0 = &keys[u64::from_ne_bytes(key_bytes) as usize..];
        Some(PackedBlock { columns, keys })
    }
}
