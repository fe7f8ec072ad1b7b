//! What a build shows of its own accuracy.

use hashferry_core::{Result, World};
use serde::{Deserialize, Serialize};

use super::MOST_LEFT_OUT;
use crate::Algebra;
use crate::build::{Build, Setting};
use crate::plan::Plan;

/// All ranks have the same once the build has ended.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Findings {
    /// Whether *keep* has refused a key.
    pub has_refused: bool,
    /// Nothing was truncated, for any point.
    pub is_exact: bool,
    pub kept: Option<f64>,
    /// The sum of the sizes of all that it left out, unless that is too much to say anything. It bounds the value's error
    /// at the build's own point.
    pub left_out: Option<f64>,
    /// What an evaluation reads, over all ranks. It stands for an evaluation's time.
    pub plan_bytes: Option<u64>,
}

impl Findings {
    /// Call after each stage. A rank that has left out far more than its share stops counting, and the sum is then unknown.
    pub fn watch_leaks(world: &World, build: &mut Build, setting: Setting<'_>) -> Result<()> {
        let Some(left_out) = build.left_out(setting) else { return Ok(()) };
        if left_out > MOST_LEFT_OUT * setting.circuit.norms()?.one / f64::from(world.size()).sqrt() {
            build.stop_counting_leaks();
        }
        Ok(())
    }

    /// Call when the build has passed all gates.
    pub fn note_terms(&mut self, world: &mut World, build: &mut Build, setting: Setting<'_>) -> Result<()> {
        let norms = setting.circuit.norms()?;
        let (norm, has_coefficients) = (norms.two, !setting.threshold.only_marks());
        let squares = if has_coefficients && norm > 0.0 { build.squares(setting, norm)? } else { 0.0 };
        // Noise shrinks the terms too, and costs no accuracy.
        let has_noise = setting.circuit.has_noise();
        let squares = if has_noise { build.truncated_squares(setting, norm) } else { squares };
        let mut sums = [squares, f64::from(self.has_refused), build.left_out(setting).unwrap_or(f64::INFINITY)];
        world.all_reduce(&mut sums, |a, b| a + b)?;
        self.has_refused = sums[1] > 0.0;
        self.left_out = (sums[2] < MOST_LEFT_OUT * norms.one).then_some(sums[2]);
        self.is_exact = norm == 0.0 || !(self.has_refused || setting.threshold.has_cut_off());
        self.kept = match has_coefficients {
            _ if self.is_exact => Some(1.0),
            true if has_noise => Some((1.0 - sums[0]).max(0.0)),
            true => Some(sums[0].min(1.0)),
            false => (!self.has_refused).then_some(1.0),
        };
        Ok(())
    }

    pub fn note_plan(&mut self, world: &mut World, plan: &Plan) -> Result<()> {
        let mut bytes = [plan.bytes() + (size_of::<f64>() * (plan.inputs() + plan.worths.len())) as u64];
        world.all_reduce(&mut bytes, |a, b| a + b)?;
        self.plan_bytes = Some(bytes[0]);
        Ok(())
    }

    /// The same algebra, whose refusals are noted here.
    pub fn watch<'a>(&'a mut self, algebra: &'a mut dyn Algebra) -> impl Algebra + 'a {
        Watched { algebra, has_refused: &mut self.has_refused }
    }
}

struct Watched<'a> {
    algebra: &'a mut dyn Algebra,
    has_refused: &'a mut bool,
}

impl Watched<'_> {
    fn note(&mut self, is_kept: &[bool]) {
        *self.has_refused = *self.has_refused || !is_kept.iter().fold(true, |all, &one| all & one);
    }
}

impl Algebra for Watched<'_> {
    fn signs(&mut self, shift: &[u64], keys: &[u64], is_negative: &mut [bool]) -> Result<()> {
        self.algebra.signs(shift, keys, is_negative)
    }

    fn keep(&mut self, keys: &[u64], is_kept: &mut [bool]) -> Result<()> {
        self.algebra.keep(keys, is_kept).map(|()| self.note(is_kept))
    }

    fn keep_in_block(&mut self, keys: &[u64], is_kept: &mut [bool]) -> Result<()> {
        self.algebra.keep_in_block(keys, is_kept).map(|()| self.note(is_kept))
    }

    fn may_rest(&mut self, keys: &[u64], may_rest: &mut [bool]) -> Result<()> {
        self.algebra.may_rest(keys, may_rest).map(|()| self.note(may_rest))
    }

    fn worth(&mut self, keys: &[u64], worths: &mut [f64]) -> Result<()> {
        self.algebra.worth(keys, worths)
    }

    fn block_terms(&self) -> usize {
        self.algebra.block_terms()
    }
}
