//! Sorts a block's visits into segments, by the stages that use them.

use hashferry_core::{Budget, Buffer, Result};
use zerocopy::{FromBytes, Immutable, IntoBytes};

/// The visits whose outputs are for one stage.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Segment {
    pub stage: u32,
    visits: u32,
}

const VACANT: Segment = Segment { stage: u32::MAX, visits: 0 };

/// One page of them.
const LEAST_PLACES: usize = 512;

/// A hash table from stages to their segments. A circuit may have far more stages than one of them feeds.
pub struct SegmentMap {
    /// In place of its visits, each has its number once all are counted.
    places: Buffer<Segment>,
}

impl SegmentMap {
    pub fn new(budget: &Budget) -> Self {
        Self { places: Buffer::new(budget) }
    }

    /// Moves on to a block, given the stage that uses each visit. Returns its segments, the last first.
    pub fn find<I: Iterator<Item = usize>>(&mut self, stages: impl Fn() -> I) -> Result<Vec<Segment>> {
        let mut places = LEAST_PLACES;
        while !self.count(stages(), places)? {
            places *= 4;
        }
        let mut segments: Vec<Segment> = self.places.iter().copied().filter(|segment| segment.visits > 0).collect();
        segments.sort_unstable_by_key(|segment| std::cmp::Reverse(segment.stage));
        for (segment, number) in segments.iter().zip(0..) {
            let place = place(&self.places, segment.stage);
            self.places[place].visits = number;
        }
        Ok(segments)
    }

    /// From a stage that some visit has as its user to the number of its segment.
    #[inline(always)]
    pub fn numbers(&self) -> impl Fn(usize) -> u32 {
        let places = &self.places[..];
        move |stage| places[place(places, stage as u32)].visits
    }

    /// Counts the visits of each stage, unless that fills over half of so many places.
    fn count(&mut self, stages: impl Iterator<Item = usize>, places: usize) -> Result<bool> {
        self.places.clear();
        self.places.resize(places, VACANT)?;
        let (table, mut used) = (&mut self.places[..], 0);
        for stage in stages {
            let first = &mut table[stage & (places - 1)];
            if first.stage == stage as u32 {
                first.visits += 1;
                continue;
            }
            let segment = &mut table[place(table, stage as u32)];
            used += usize::from(segment.visits == 0);
            *segment = Segment { stage: stage as u32, visits: segment.visits + 1 };
            if 2 * used > places {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

/// The place that has a stage, or would have it. Stages in a row never collide.
#[inline(always)]
fn place(places: &[Segment], stage: u32) -> usize {
    let mut place = stage as usize & (places.len() - 1);
    while places[place].stage != stage && places[place].stage != VACANT.stage {
        place = (place + 1) & (places.len() - 1);
    }
    place
}
