//! The factors of a plan with counts. A stage works out those of its table's entries, and its blocks look them up.

use hashferry_core::{Budget, Buffer, Result};
use hashferry_packed::columns::Column;
use hashferry_packed::picked::Picked;
use hashferry_packed::rounding::square_precisely;
use hashferry_packed::tables::{PerPoint, zip};

use super::block::{self, Factors, Scratch, Stage};
use super::rotate::ByEnd;
use super::slopes::Slopes;
use super::two::{Two, rounded, times};
use crate::limits::{MOST_DISTINCT_ANGLES, stretch_pairs};
use crate::plan::block::Block;
use crate::plan::rates::factor;
use crate::plan::turns::Turns;
use crate::room::{Room, Rooms};
use crate::window::Tests;
use crate::{Angle, Point};

/// The entries of a stage's ends, or of its outputs.
struct Entries {
    factors: Buffer<f64>,
    /// The same without the rates, for the losses. It stays empty if there are no rates.
    cosines: Buffer<f64>,
    /// For each two angles, each entry's counts.
    counts: Buffer<[f64; 2]>,
    /// The angles that some entry has.
    used: u64,
}

impl Entries {
    #[inline(always)]
    fn cosines<const L: usize>(&self) -> &[PerPoint<L>] {
        (if self.cosines.is_empty() { &self.factors } else { &self.cosines }).as_chunks().0
    }

    #[cold]
    fn damp<const L: usize>(&mut self, rates: &[PerPoint<L>], least: PerPoint<L>) {
        let len = self.factors.len() / L;
        for (place, own) in self.factors.iter_mut().enumerate() {
            let count = |angle: usize| self.counts[angle / 2 * len + place / L][angle % 2];
            let rate = rates.iter().enumerate().map(|(angle, rates)| count(angle) * rates[place % L]).sum();
            [*own] = rounded([*own * factor(rate)], [least[place % L]]);
        }
    }
}

pub struct Counted {
    pub angles: Vec<Angle>,
    entries: [Entries; 2],
    column: Buffer<u32>,
}

impl Counted {
    pub fn new(budget: &Budget, angles: Vec<Angle>) -> Self {
        let entries = [(); 2].map(|()| Entries {
            factors: Buffer::new(budget),
            cosines: Buffer::new(budget),
            counts: Buffer::new(budget),
            used: 0,
        });
        Self { angles, entries, column: Buffer::new(budget) }
    }

    pub fn list<'a>(&'a mut self, rooms: &mut Rooms<'a>) {
        for Entries { factors, cosines, counts, .. } in &mut self.entries {
            rooms.extend::<[&mut dyn Room; _]>([factors, cosines, counts]);
        }
        rooms.push(&mut self.column);
    }

    /// Reserves what a stage's table takes at one point.
    pub fn make_room(&mut self, table: &[u8]) -> Result<()> {
        let cosines = [[1.0]; MOST_DISTINCT_ANGLES];
        self.load_without_rates(table, cosines, [0.0])?;
        self.load(table, &cosines[..self.angles.len()], [0.0])
    }

    /// What one point takes, while no pass has had more.
    pub fn lane_bytes(&self) -> u64 {
        self.entries.iter().map(|entries| entries.factors.charged_bytes() + entries.cosines.charged_bytes()).sum()
    }

    /// Sets the entries' `cosines`, if there are rates. It spoils their factors.
    fn load_without_rates<const L: usize>(
        &mut self,
        table: &[u8],
        mut cosines: [PerPoint<L>; MOST_DISTINCT_ANGLES],
        least: PerPoint<L>,
    ) -> Result<()> {
        if !self.angles.iter().any(|angle| angle.is_rate()) {
            return Ok(());
        }
        cosines.iter_mut().zip(&self.angles).filter(|(_, angle)| angle.is_rate()).for_each(|(own, _)| *own = [1.0; L]);
        self.load(table, &cosines[..self.angles.len()], least)?;
        self.entries.iter_mut().try_for_each(|Entries { factors, cosines, .. }| {
            cosines.clear();
            cosines.extend_from_slice(factors)
        })
    }

    fn load<const L: usize>(&mut self, mut table: &[u8], cosines: &[PerPoint<L>], least: PerPoint<L>) -> Result<()> {
        for entries in &mut self.entries {
            entries.factors.clear();
            entries.counts.clear();
            entries.used = 0;
            for (angle, &cosine) in cosines.iter().enumerate() {
                let (column, mut power, mut rest) = (Column::take(&mut table), cosine, [0.0; L]);
                column.unpack(&mut self.column)?;
                entries.factors.resize(column.len * L, 1.0)?;
                entries.counts.resize((angle / 2 + 1) * column.len, [0.0; 2])?;
                let counts = entries.counts[angle / 2 * column.len..].iter_mut();
                counts.zip(self.column.iter()).for_each(|(counts, &number)| counts[angle % 2] = number.into());
                entries.used |= u64::from(column.width > 0) << angle;
                for bit in 0..column.width {
                    let choices = [[1.0; L], power];
                    for (factor, &count) in entries.factors.as_chunks_mut().0.iter_mut().zip(self.column.iter()) {
                        *factor = rounded(times(*factor, choices[(count >> bit & 1) as usize]), least);
                    }
                    square_precisely(&mut power, &mut rest);
                    (power, rest) = (rounded(power, least), rounded(rest, least));
                }
            }
            if cosines.is_empty() {
                entries.factors.resize(L, 1.0)?;
            }
        }
        Ok(())
    }

    /// Each angle's rate, at the points where one is negative. All else is 0.
    fn opposed_rates<const L: usize>(&self, points: &[Point<'_>]) -> [PerPoint<L>; MOST_DISTINCT_ANGLES] {
        let mut rates = [[0.0; L]; MOST_DISTINCT_ANGLES];
        for (lane, point) in points.iter().enumerate() {
            let own = || self.angles.iter().map(|&angle| if angle.is_rate() { point.radians()(angle) } else { 0.0 });
            if own().any(|rate| rate < 0.0) {
                rates.iter_mut().zip(own()).for_each(|(rates, rate)| rates[lane] = rate);
            }
        }
        rates
    }

    pub fn run<const L: usize>(
        &mut self,
        scratch: &mut Scratch,
        stage: Stage<'_, L>,
        points: &[Point<'_>],
    ) -> Result<()> {
        let turns = Turns::new(self.angles.clone(), Tests::default(), points);
        // A power of one rate may be negligible where another undoes it, so such rates are added up first.
        let rates = self.opposed_rates::<L>(points);
        let mut cosines = [[1.0; L]; MOST_DISTINCT_ANGLES];
        for ((own, &cosine), &rate) in cosines.iter_mut().zip(turns.cosines()).zip(&rates) {
            *own = zip(cosine, rate, |cosine, rate| if rate == 0.0 { cosine } else { 1.0 });
        }
        let least = scratch.damping.least();
        if stage.work.losses.is_some() {
            self.load_without_rates(stage.contents.table, cosines, least)?;
        }
        self.load::<L>(stage.contents.table, &cosines[..self.angles.len()], least)?;
        if rates != [[0.0; L]; MOST_DISTINCT_ANGLES] {
            self.entries.iter_mut().for_each(|entries| entries.damp(&rates[..self.angles.len()], least));
        }
        block::run(scratch, stage, &turns, &mut Loaded { entries: &self.entries, turns: &turns })
    }
}

struct Loaded<'a> {
    entries: &'a [Entries; 2],
    turns: &'a Turns,
}

impl<const L: usize> Factors<L> for Loaded<'_> {
    fn stretch_pairs(pairs: usize) -> usize {
        stretch_pairs(pairs)
    }

    #[inline(always)]
    fn find(&mut self, _: &Block, _: &[u8]) -> Result<()> {
        Ok(())
    }

    #[inline(always)]
    fn of_ends<'a>(&'a self, block: &'a Block) -> impl ByEnd<L> {
        Picked::new(&block.scaling[0], self.entries[0].factors.as_chunks().0)
    }

    #[inline(always)]
    fn of_outputs<'a>(&'a self, block: &'a Block) -> impl Iterator<Item = PerPoint<L>> {
        Picked::new(&block.scaling[1], self.entries[1].factors.as_chunks().0).iter().copied()
    }

    #[inline(always)]
    fn cosines_of_ends<'a>(&'a self, block: &'a Block) -> impl ByEnd<L> {
        Picked::new(&block.scaling[0], self.entries[0].cosines())
    }

    #[inline(always)]
    fn cosines_of_outputs<'a>(&'a self, block: &'a Block) -> impl ByEnd<L> {
        Picked::new(&block.scaling[1], self.entries[1].cosines())
    }

    #[inline(always)]
    fn add_slopes(&mut self, block: &Block, flows: &[PerPoint<L>], gradient: &mut Slopes<'_, L>) -> Result<()> {
        let (mut sums, flows) = ([[0.0; L]; MOST_DISTINCT_ANGLES], <[_; 2]>::from(flows.split_at(block.ends.len())));
        for ((entries, numbers), flows) in self.entries.iter().zip(&block.scaling).zip(flows) {
            let (len, angles) = (entries.factors.len() / L, entries.used & self.turns.varied);
            for (two, sums) in
                sums.as_chunks_mut().0.iter_mut().enumerate().filter(|(two, _)| angles >> (2 * two) & 3 != 0)
            {
                *sums = (Two(*sums) + weigh(flows, &Picked::new(numbers, &entries.counts[two * len..][..len]))).0;
            }
        }
        gradient.add_flows(self.turns, self.turns.varied, &sums);
        Ok(())
    }
}

/// For two angles, the sum of the flows, each times its count.
#[inline(always)]
fn weigh<const L: usize>(flows: &[PerPoint<L>], counts: &Picked<'_, [f64; 2]>) -> Two<L> {
    let weighed = |flow: PerPoint<L>, &[first, second]: &[f64; 2]| Two([flow; 2]) * Two([[first; L], [second; L]]);
    // Four sums hide the latency of an addition.
    let ((rows, last), mut sums) = (flows.as_chunks::<4>(), [Two::ZERO; 4]);
    for (flows, counts) in rows.iter().zip(counts.chunks::<4>(0..flows.len())) {
        for index in 0..4 {
            sums[index] = sums[index] + weighed(flows[index], counts[index]);
        }
    }
    for (&flow, [counts]) in last.iter().zip(counts.chunks(4 * rows.len()..flows.len())) {
        sums[0] = sums[0] + weighed(flow, counts);
    }
    (sums[0] + sums[1]) + (sums[2] + sums[3])
}
