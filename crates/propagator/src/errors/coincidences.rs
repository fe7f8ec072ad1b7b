//! Whether terms are likely to cancel at a point, so that a build there lacks slopes under any cut-off.
//! See `journal/slopes-where-terms-cancel.md`.

use std::f64::consts::{FRAC_PI_2, FRAC_PI_4};

use hashferry_core::{Buffer, Result, World};
use xxhash_rust::xxh3::xxh3_64;
use zerocopy::IntoBytes;

use crate::limits::STAGE_GATES;
use crate::{Circuit, Gate, Point};

/// Angles are compared in steps of so many radians.
const GRAIN: f64 = 1e-4;

/// Each remembers one angle on one bit, so an angle is compared with about a thousand gates before it.
const CELLS: usize = 4096;

/// In place of a parameter.
const FIXED: u32 = u32::MAX;

/// Whether a parameter gives a gate a rate of 0, a cosine of 0 or an eighth of a turn, or the angle that a gate on the same bit has
/// from elsewhere, but for its sign and for quarter turns. It involves no other rank.
pub fn has_coincidence(world: &World, circuit: &Circuit, point: &Point<'_>) -> Result<bool> {
    // A hash of an angle and a bit, and the parameter of the last gate that had both.
    let (mut cells, mut has_any) = (Buffer::<[u32; 2]>::zeroed(world.budget(), CELLS)?, false);
    for first in (0..circuit.gate_count()).step_by(STAGE_GATES) {
        let radians = point.radians();
        circuit.each_gate(first..circuit.gate_count().min(first + STAGE_GATES), |Gate { shift, test, angle }| {
            let owner = angle.parameter().filter(|&(_, scale)| scale != 0.0).map_or(FIXED, |(index, _)| index);
            let (size, is_varied) = (radians(*angle), owner != FIXED);
            if angle.is_rate() {
                has_any |= is_varied && size == 0.0;
                return;
            }
            let past = (size - FRAC_PI_2 * (size / FRAC_PI_2).round()).abs();
            has_any |= is_varied && (libm::cos(size).abs() < GRAIN || FRAC_PI_4 - past < GRAIN);
            // The slope floor sees to a sine of 0.
            for bit in shift.iter().chain(test).filter(|_| past >= GRAIN) {
                let hash = xxh3_64([(past / GRAIN).round() as u32, *bit].as_bytes());
                let mark = (hash >> 32) as u32 | 1;
                let [other_mark, other] = std::mem::replace(&mut cells[hash as usize % CELLS], [mark, owner]);
                has_any |= other_mark == mark && other != owner;
            }
        })?;
    }
    Ok(has_any)
}
