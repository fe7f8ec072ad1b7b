//! Where a rank sums slopes, until they are added up over all ranks.
//!
//! A short gradient has a sum for each parameter on every rank. A long one is dealt out, and a rank has sums only for
//! the gates of one *band* of stages at a time.

use std::ops::Range;

use hashferry_core::Result;
use hashferry_packed::bits::set_bits;
use hashferry_packed::rounding::add_compensated;
use hashferry_packed::tables::{PerPoint, zip};

use crate::Circuit;
use crate::limits::{BAND_GATES, WHOLE_PARAMETERS};
use crate::plan::Plan;
use crate::plan::counts::DistinctAngles;
use crate::plan::turns::Turns;

/// Whether a plan of this circuit can have a second band, at any P.
pub fn may_have_bands(circuit: &Circuit) -> Result<bool> {
    let is_large = circuit.parameters() > WHOLE_PARAMETERS && circuit.gate_count() > BAND_GATES;
    Ok(is_large && DistinctAngles::of(circuit)?.is_none())
}

/// The stages that start within the same [`BAND_GATES`] gates as this one.
pub fn band(plan: &Plan, stage: usize) -> Range<usize> {
    let number = plan.stage(stage).first_gate as usize / BAND_GATES;
    let first_stage = |number: usize| {
        let mut range = 0..plan.stages.len();
        while !range.is_empty() {
            let middle = range.start.midpoint(range.end);
            let is_before = (plan.stage(middle).first_gate as usize) < number * BAND_GATES;
            range = if is_before { middle + 1..range.end } else { range.start..middle };
        }
        range.start
    };
    first_stage(number)..first_stage(number + 1)
}

/// A rank's sums of slopes.
pub struct Slopes<'a, const L: usize> {
    pub sums: &'a mut [PerPoint<L>],
    /// What each has rounded away.
    pub lost: &'a mut [PerPoint<L>],
    /// The gate of the first sum, unless the sums are by parameter. A plan with counts has an angle in place of a gate.
    pub first_gate: Option<usize>,
}

impl<const L: usize> Slopes<'_, L> {
    /// Adds a slope by a gate's angle.
    #[inline(always)]
    pub fn add(&mut self, turns: &Turns, gate: usize, slope: PerPoint<L>) {
        if let Some((index, scale)) = turns.window.angles[gate].parameter() {
            let place = self.first_gate.map_or(index as usize, |first| turns.first_gate - first + gate);
            add_compensated(&mut self.sums[place], &mut self.lost[place], slope.map(|slope| scale * slope));
        }
    }

    /// Adds the slopes of the flows through some gates' cosines.
    #[inline(always)]
    pub fn add_flows(&mut self, turns: &Turns, gates: u64, flows: &[PerPoint<L>]) {
        for gate in set_bits(gates) {
            let (sin, cos) = turns.sin_cos(gate);
            let falls =
                if turns.window.angles[gate].is_rate() { [2.0; L] } else { zip(sin, cos, |sin, cos| sin / cos) };
            self.add(turns, gate, zip(flows[gate], falls, |flow, fall| -flow * fall));
        }
    }
}
