//! Propagates a few dropped strings by themselves. They may add up in a state that no product state resembles.

use hashferry_core::{Result, World, engine};
use hashferry_probe::TermProbe;

use crate::build::{AUDITED, Sample};
use crate::{Algebra, Circuit, Point};

/// What each string may grow to.
const MOST_TERMS: usize = 256;

/// A string is only a sample of many, so it has this cut-off. But it must follow steps as small as the one that dropped it, and
/// takes this share of that sine if that is less.
const CUT_OFF: f64 = 0.01;
const SINE_SHARE: f64 = 0.25;

/// So many standard errors of the sum are put down to chance.
const CHANCE: f64 = 2.0;

/// The size of the error that they show.
#[derive(Clone, Copy)]
pub struct Audit {
    pub whole: f64,
    pub beyond_chance: f64,
}

/// Each rank takes its own strings. All ranks must call it.
pub fn run(
    world: &mut World,
    (circuit, point): (&Circuit, &Point<'_>),
    sample: &Sample,
    algebra: &mut dyn Algebra,
) -> Result<Audit> {
    let mut priorities = [highest(sample.audited().map(|(draw, _)| draw.priority))];
    world.all_reduce(&mut priorities, |a, b| highest(a.into_iter().chain(b)))?;
    // Each draw above the first that is left out stands for that much, or for itself.
    let bar = priorities[0][AUDITED];
    let mut sums = engine::all_or_fail(world, "an audit", |world| {
        let (mut probe, mut sums) = (TermProbe::of_strings(world, circuit.words(), MOST_TERMS)?, [0.0; 2]);
        for (draw, key) in sample.audited().filter(|(draw, _)| draw.priority > bar) {
            let weight = bar.max(draw.lost.abs());
            let sine = libm::sin(point.radians()(circuit.angles(draw.gate..draw.gate + 1)?[0])).abs();
            let start = (draw.gate + 1, CUT_OFF.min(SINE_SHARE * sine));
            let seen = weight.copysign(draw.lost) * probe.value_from(start, (circuit, point), key, algebra)?;
            sums = [sums[0] + seen, sums[1] + seen * seen * (1.0 - draw.lost.abs() / weight)];
        }
        Ok(sums)
    })?;
    world.all_reduce(&mut sums, |a, b| a + b)?;
    let [whole, chance] = [sums[0].abs(), CHANCE * sums[1].sqrt()].map(|size| circuit.unit() * size);
    Ok(Audit { whole, beyond_chance: (whole - chance).max(0.0) })
}

/// Falling, and filled up with zeros.
fn highest(priorities: impl Iterator<Item = f64>) -> [f64; AUDITED + 1] {
    let mut all = Vec::from_iter(priorities);
    all.sort_unstable_by(|a, b| b.total_cmp(a));
    std::array::from_fn(|place| all.get(place).copied().unwrap_or(0.0))
}
