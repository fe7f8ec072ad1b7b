//! The segments of a spread's result, which lie in the order of their arrival and are read in order of source.
//!
//! Each starts with its gap and its length, as in a rank's own frame, but gaps count modulo P. One that wraps around
//! starts a new *run*. The reader merges the runs, and copies nothing. So what a rank sees does not depend on timing.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;

use crate::limits::BOX_BYTES;
use crate::wire::{put_number, take_number};

const OFFSET_BITS: u32 = 40;

const _: () = assert!(BOX_BYTES <= 1 << OFFSET_BITS);

/// Writes what comes before each segment's bytes.
pub(crate) struct RunWriter {
    ranks: usize,
    next_rank: usize,
}

impl RunWriter {
    pub fn new(ranks: u32) -> Self {
        Self { ranks: ranks as usize, next_rank: 0 }
    }

    #[inline(always)]
    pub fn start(&mut self, source: u32, bytes: usize, mut put: impl FnMut(u8)) {
        let source = source as usize;
        put_number(source + if source < self.next_rank { self.ranks } else { 0 } - self.next_rank, &mut put);
        put_number(bytes, put);
        self.next_rank = source + 1;
    }
}

/// Where each run of a result goes on: its next source, above the offset of that segment's length.
#[derive(Clone, Default)]
pub struct Runs(BinaryHeap<Reverse<u64>>);

impl Runs {
    /// Those of a job of so many ranks. `None` if the segments are damaged.
    pub fn find(all: &[u8], ranks: u32) -> Option<Self> {
        let (mut starts, mut rest, mut next_rank, ranks) = (Vec::new(), all, 0usize, ranks as usize);
        while !rest.is_empty() {
            let beyond = next_rank.checked_add(take_number(&mut rest)?).filter(|&rank| rank < next_rank + ranks)?;
            let source = if beyond < ranks { beyond } else { beyond - ranks };
            if next_rank == 0 || beyond >= ranks {
                starts.push(place(source, all.len() - rest.len()));
            }
            let length = take_number(&mut rest)?;
            (rest, next_rank) = (rest.get(length..)?, source + 1);
        }
        Some(Self(starts.into()))
    }

    /// Reads the very bytes in which they were found.
    pub fn merge(self, all: &[u8], ranks: u32) -> Merged<'_> {
        Merged { runs: self, all, ranks: ranks as usize }
    }
}

fn place(source: usize, offset: usize) -> Reverse<u64> {
    Reverse((source as u64) << OFFSET_BITS | offset as u64)
}

/// Each source and its bytes, ascending.
#[derive(Clone)]
pub struct Merged<'a> {
    runs: Runs,
    all: &'a [u8],
    ranks: usize,
}

impl<'a> Iterator for Merged<'a> {
    type Item = (u32, &'a [u8]);

    #[inline(always)]
    fn next(&mut self) -> Option<Self::Item> {
        let mut run = self.runs.0.peek_mut()?;
        let (source, offset) = ((run.0 >> OFFSET_BITS) as usize, (run.0 & ((1 << OFFSET_BITS) - 1)) as usize);
        let mut rest = self.all.get(offset..)?;
        let length = take_number(&mut rest)?;
        let bytes = rest.split_off(..length)?;
        match take_number(&mut rest).map(|gap| source + 1 + gap).filter(|&next| next < self.ranks) {
            Some(next) => *run = place(next, self.all.len() - rest.len()),
            None => drop(PeekMut::pop(run)),
        }
        Some((source as u32, bytes))
    }
}

#[cfg(test)]
mod tests {
    use fastrand::Rng;

    use super::*;

    /// Some segments in order of source, and a result that has them in any order.
    fn draw(rng: &mut Rng, ranks: u32) -> (Vec<(u32, Vec<u8>)>, Vec<u8>) {
        let mut sources = Vec::from_iter(0..ranks);
        sources.retain(|_| rng.u8(..3) > 0);
        let segments = Vec::from_iter(sources.iter().map(|&source| (source, vec![rng.u8(..); rng.usize(..200)])));
        let mut groups = Vec::from_iter(segments.chunks(rng.usize(1..20)));
        rng.shuffle(&mut groups);
        let (mut writer, mut all) = (RunWriter::new(ranks), Vec::new());
        for (source, bytes) in groups.concat() {
            writer.start(source, bytes.len(), |byte| all.push(byte));
            all.extend(bytes);
        }
        (segments, all)
    }

    #[test]
    fn segments_are_read_in_order_of_source_however_they_came() {
        let mut rng = Rng::with_seed(1);
        for ranks in 1..400 {
            let (segments, all) = draw(&mut rng, ranks);
            let merged = Runs::find(&all, ranks).unwrap().merge(&all, ranks);
            assert_eq!(Vec::from_iter(merged.map(|(source, bytes)| (source, bytes.to_vec()))), segments);
        }
    }

    #[test]
    fn a_damaged_result_is_refused_or_names_only_ranks_of_the_job() {
        let mut rng = Rng::with_seed(2);
        for ranks in (1..40).cycle().take(20_000) {
            let (_, mut all) = draw(&mut rng, ranks);
            all.truncate(rng.usize(..600));
            all.iter_mut().for_each(|byte| *byte = if rng.u8(..20) == 0 { rng.u8(..) } else { *byte });
            let sources = Runs::find(&all, ranks).into_iter().flat_map(|runs| runs.merge(&all, ranks));
            let sources = Vec::from_iter(sources.map(|(source, _)| source));
            assert!(sources.is_sorted() && sources.iter().all(|&source| source < ranks));
        }
    }
}
