//! The factors of a block's noise, from its [sums of rates](crate::plan::rates).

use std::ops::Range;

use hashferry_core::{Budget, Buffer, Result};
use hashferry_packed::columns::Column;
use hashferry_packed::picked::Picked;
use hashferry_packed::rounding::add_compensated;
use hashferry_packed::tables::{PerPoint, zip};
use multiversion::multiversion;

use super::rotate::ByEnd;
use super::slopes::Slopes;
use super::two::{Two, rounded, times};
use crate::limits::{MOST_GAIN_OF_NEGLIGIBLE, NEGLIGIBLE_IN_REPLAY};
use crate::plan::rates::{Kind, factor};
use crate::room::{Room, Rooms};
use crate::{Angle, Circuit, Point};

/// What a block has of one kind of rates.
struct Sums {
    kind: Kind,
    /// The parameter at each point.
    values: Vec<f64>,
    /// Those of the ends and of the outputs. Either may be empty.
    entries: [Buffer<u32>; 2],
    numbers: Buffer<f64>,
}

/// It does nothing, and holds nothing, for a plan that stores no rates.
pub struct Damping {
    sums: Vec<Sums>,
    of_entries: Buffer<f64>,
    /// Those of the ends and of the outputs, over all kinds. Either may be empty.
    factors: [Buffer<f64>; 2],
    least: Vec<f64>,
}

impl Damping {
    pub fn new(budget: &Budget, kinds: &[Kind]) -> Self {
        let sums = |&kind| {
            let entries = [(); 2].map(|()| Buffer::new(budget));
            Sums { kind, values: vec![0.0], entries, numbers: Buffer::new(budget) }
        };
        let [of_entries, of_ends, of_outputs] = [(); 3].map(|()| Buffer::new(budget));
        Self {
            sums: kinds.iter().map(sums).collect(),
            of_entries,
            factors: [of_ends, of_outputs],
            least: vec![NEGLIGIBLE_IN_REPLAY],
        }
    }

    pub fn move_to(&mut self, circuit: &Circuit, points: &[Point<'_>]) -> Result<()> {
        let least = |point| Ok(f64::from(circuit.gain(point)? < MOST_GAIN_OF_NEGLIGIBLE) * NEGLIGIBLE_IN_REPLAY);
        self.least = points.iter().map(least).collect::<Result<_>>()?;
        for Sums { kind, values, .. } in &mut self.sums {
            let angle = kind.map_or(Angle::Rate(1.0), |index| Angle::RateParameter { index, scale: 1.0 });
            *values = points.iter().map(|point| point.radians()(angle)).collect();
        }
        Ok(())
    }

    /// The size under which each point's numbers become 0. None do where negative rates could make them count again.
    pub fn least<const L: usize>(&self) -> PerPoint<L> {
        *self.least.first_chunk().expect("it was moved to the points")
    }

    pub fn list<'a>(&'a mut self, rooms: &mut Rooms<'a>) {
        for Sums { entries: [of_ends, of_outputs], numbers, .. } in &mut self.sums {
            rooms.extend::<[&mut dyn Room; _]>([of_ends, of_outputs, numbers]);
        }
        let [of_ends, of_outputs] = &mut self.factors;
        rooms.extend::<[&mut dyn Room; _]>([of_ends, of_outputs, &mut self.of_entries]);
    }

    /// What one point takes, while no pass has had more.
    pub fn lane_bytes(&self) -> u64 {
        self.factors.iter().chain([&self.of_entries]).map(Buffer::charged_bytes).sum()
    }

    /// Moves on to the block that has these rates.
    #[inline(always)]
    pub fn load<const L: usize>(&mut self, rates: &[u8]) -> Result<()> {
        if self.sums.is_empty() { Ok(()) } else { load::<L>(self, rates) }
    }

    /// Multiplies the factors of some pairs' ends by their cosines, which count from the first of those pairs.
    #[inline(always)]
    pub fn join<const L: usize>(&mut self, pairs: &Range<usize>, cosines: &impl ByEnd<L>) {
        if !self.factors[0].is_empty() {
            let factors = &mut self.factors[0].as_chunks_mut::<L>().0.as_chunks_mut().0[pairs.clone()];
            factors
                .iter_mut()
                .zip(cosines.of(0..pairs.len()))
                .for_each(|(own, cosines)| *own = (Two(*own) * Two(cosines)).0);
        }
    }

    /// Those of some pairs' ends, unless no end has noise.
    #[inline(always)]
    pub fn of_ends<const L: usize>(&self, pairs: &Range<usize>) -> Option<&[PerPoint<L>]> {
        (!self.factors[0].is_empty()).then(|| &self.factors[0].as_chunks().0[2 * pairs.start..])
    }

    /// Scales the outputs' values, or their adjoints.
    #[inline(always)]
    pub fn scale_outputs<const L: usize>(&self, numbers: &mut [PerPoint<L>]) {
        let least = self.least();
        for (number, &factor) in numbers.iter_mut().zip(self.factors[1].as_chunks().0) {
            *number = rounded(times(*number, factor), least);
        }
    }

    /// Adds the slopes of the rates, given the flows of some pairs' ends and then, after the last pairs, of the outputs.
    #[inline(always)]
    pub fn add_slopes<const L: usize>(
        &self,
        pairs: &Range<usize>,
        flows: &[PerPoint<L>],
        gradient: &mut Slopes<'_, L>,
    ) {
        for Sums { kind, entries: [ends, outputs], numbers, .. } in &self.sums {
            let (Some(index), (of_ends, of_outputs)) = (*kind, flows.split_at(2 * pairs.len())) else { continue };
            let ends = ends.get(2 * pairs.start..).unwrap_or_default();
            let slope = zip(weigh(of_ends, ends, numbers), weigh(of_outputs, outputs, numbers), |a, b| -2.0 * (a + b));
            add_compensated(&mut gradient.sums[index as usize], &mut gradient.lost[index as usize], slope);
        }
    }
}

#[multiversion(targets("x86_64+avx512f+avx512vl+avx512dq", "x86_64+avx2"))]
#[inline(never)]
fn load<const L: usize>(damping: &mut Damping, mut rates: &[u8]) -> Result<()> {
    damping.factors.iter_mut().for_each(Buffer::clear);
    let (is_alone, least) = (damping.sums.len() == 1, damping.least::<L>());
    let round =
        |factors: &mut Buffer<f64>| factors.as_chunks_mut().0.iter_mut().for_each(|own| *own = rounded(*own, least));
    for Sums { kind, values, entries, numbers } in &mut damping.sums {
        entries.iter_mut().try_for_each(|entries| Column::take(&mut rates).unpack(entries))?;
        let (&count, rest) = rates.split_first_chunk().expect("the entries were counted");
        numbers.set_len(u32::from_ne_bytes(count) as usize)?;
        numbers.iter_mut().zip(rest.as_chunks().0).for_each(|(number, &bytes)| *number = f64::from_ne_bytes(bytes));
        rates = &rest[size_of_val(&numbers[..])..];

        damping.of_entries.set_len(numbers.len() * L)?;
        let values = *values.first_chunk::<L>().expect("it was moved to the points");
        for (own, &number) in damping.of_entries.as_chunks_mut().0.iter_mut().zip(numbers.iter()) {
            *own = times(values, [number; L]);
        }
        for own in damping.of_entries.iter_mut() {
            *own = if kind.is_some() { factor(*own) } else { *own };
        }
        // Another kind may undo this one.
        if is_alone {
            round(&mut damping.of_entries);
        }
        for (factors, entries) in damping.factors.iter_mut().zip(entries) {
            let picked = Picked::new(entries, damping.of_entries.as_chunks::<L>().0);
            if factors.is_empty() {
                factors.set_len(entries.len() * L)?;
                factors.as_chunks_mut().0.iter_mut().zip(picked.iter()).for_each(|(all, &own)| *all = own);
            } else {
                factors.as_chunks_mut().0.iter_mut().zip(picked.iter()).for_each(|(all, &own)| *all = times(*all, own));
            }
        }
    }
    damping.factors.iter_mut().filter(|_| !is_alone).for_each(round);
    Ok(())
}

/// The sum of the flows, each times the number of its entry. Those that have none count as 0.
#[inline(never)]
fn weigh<const L: usize>(flows: &[PerPoint<L>], entries: &[u32], numbers: &[f64]) -> PerPoint<L> {
    // Four sums hide the latency of an addition.
    let (mut sums, count) = ([[0.0; L]; 4], flows.len().min(entries.len()));
    let ((flows, last_flows), (entries, last_entries)) =
        (flows[..count].as_chunks::<4>(), entries[..count].as_chunks::<4>());
    let mut add = |flows: &[PerPoint<L>], entries: &[u32]| {
        for (sum, (&flow, &entry)) in sums.iter_mut().zip(flows.iter().zip(entries)) {
            *sum = zip(*sum, times(flow, [numbers[entry as usize]; L]), |sum, more| sum + more);
        }
    };
    flows.iter().zip(entries).for_each(|(flows, entries)| add(flows, entries));
    add(last_flows, last_entries);
    sums.into_iter().fold([0.0; L], |all, sum| zip(all, sum, |all, sum| all + sum))
}
