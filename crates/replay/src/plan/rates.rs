//! Channels multiply as their rates add. So however many scale a term between two pairs, a plan needs one sum of the fixed
//! rates, and one of the scales of each parameter. See `journal/noise.md`.
//!
//! For each such *kind* of rates, a block has a column with an entry for each end, another for its outputs, the number of its
//! entries, and a float for each. That is the sum or, for the fixed rates, the factor itself. A column is empty if all of its
//! sums are 0.

use hashferry_core::Result;

use super::counts::DistinctAngles;
use crate::Circuit;
use crate::limits::{MOST_KINDS_OF_RATES, WHOLE_PARAMETERS};

/// The parameter of some rates, unless they are fixed.
pub type Kind = Option<u32>;

/// Those whose sums the plan stores. There are none if they are too many, if slopes are not summed by parameter, or if
/// the rates are so few that [counts](super::counts) will do. Channels are then cosines like any other.
pub fn stored_kinds(circuit: &Circuit) -> Result<Vec<Kind>> {
    let mut kinds = Vec::new();
    if !circuit.has_noise() || DistinctAngles::among(circuit, &|_| true)?.is_some() {
        return Ok(kinds);
    }
    circuit.each_gate(0..circuit.gate_count(), |gate| {
        let kind = gate.angle.parameter().map(|(index, _)| index);
        if gate.angle.is_rate() && kinds.len() <= MOST_KINDS_OF_RATES && !kinds.contains(&kind) {
            kinds.push(kind);
        }
    })?;
    let has_sums = circuit.parameters() <= WHOLE_PARAMETERS || kinds == [None];
    Ok(if has_sums && kinds.len() <= MOST_KINDS_OF_RATES { kinds } else { Vec::new() })
}

/// `exp(-2 rate)` to about a unit in the last place, but no less than 1e-307. It has no branch and no fused operation, so
/// loops of it become vector code that gives the same bits on every processor.
#[inline(always)]
pub fn factor(rate: f64) -> f64 {
    /// Adding this rounds a float to a whole number, which its lowest bits then hold.
    const ROUNDER: f64 = (3u64 << 51) as f64;
    /// The logarithm of 2 in two parts, of which the first has exact multiples.
    const LN_2: [f64; 2] = [0.693_147_180_369_123_8, 1.908_214_929_270_587_7e-10];
    const INVERSE_FACTORIALS: [f64; 14] = {
        let (mut all, mut order, mut factorial) = ([1.0; 14], 2, 1.0);
        while order < all.len() {
            factorial *= order as f64;
            all[order] = 1.0 / factorial;
            order += 1;
        }
        all
    };
    let exponent = (-2.0 * rate).clamp(-707.0, 710.0);
    let rounded = exponent * std::f64::consts::LOG2_E + ROUNDER;
    let rest = (exponent - (rounded - ROUNDER) * LN_2[0]) - (rounded - ROUNDER) * LN_2[1];
    let series = INVERSE_FACTORIALS[..13].iter().rev().fold(INVERSE_FACTORIALS[13], |sum, term| sum * rest + term);
    series * f64::from_bits(rounded.to_bits().wrapping_add(1023) << 52)
}

#[test]
fn a_factor_is_the_exponential() {
    for rate in (-3500..3500).flat_map(|step| [0.1007, 1e-4, 1e-12].map(|size| f64::from(step) * size)) {
        assert!((factor(rate) / libm::exp(-2.0 * rate) - 1.0).abs() <= f64::EPSILON, "{rate}");
    }
    assert!(factor(0.0) == 1.0 && factor(f64::INFINITY) < 1e-300 && factor(-400.0) == f64::INFINITY);
}
