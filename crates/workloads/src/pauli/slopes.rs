//! The part of the gradient that comes from gates which only scale a term.
//!
//! Between two pairs a term is only scaled, so the product of its value and its adjoint, its *flow*, stays the same.
//! The derivative by the angle of any gate that scaled it there is `-tan θ` times that flow. The flow has that gate's
//! cosine as a factor and is never a difference, so the product keeps its precision however large the tangent is.

use super::lanes::{Lanes, Masks, Span, Sum, Tables};
use super::limits::LANES;
use super::window::{Rotations, Window};
use crate::job::Angle;

/// Eight sums side by side, whatever the width of the processor's vectors.
pub type Sums = [f64; 8];

/// The gates of a window that share a parameter.
struct Class {
    parameter: u32,
    gates: u64,
    /// What its sum is to be multiplied by: first the one, and then the other, since their product may overflow.
    factors: [f64; 2],
    /// Its tables, which give the sum of the weights of the gates in a mask. None if all gates weigh the same.
    tables: Option<Span>,
}

/// A window's flows, each weighted by the derivative of the gates that it passed, and summed by parameter.
#[derive(Default)]
pub struct Slopes {
    classes: Vec<Class>,
    tables: Tables<Sum>,
    /// For each class.
    pub sums: Vec<Sums>,
}

impl Slopes {
    pub fn new(window: &Window, rotations: &Rotations, most_wide_tables: usize) -> Self {
        let (mut slopes, mut factors) = (Self::default(), [[0.0; 2]; 64]);
        for (gate, angle) in window.gates.angles.iter().enumerate() {
            let &Angle::Parameter { index, scale } = angle else { continue };
            let (sin, cos) = rotations.sin_cos(gate);
            factors[gate] = [-sin / cos * scale.signum(), scale.abs()];
            match slopes.classes.iter_mut().rfind(|class| class.parameter == index) {
                Some(class) => class.gates |= 1 << gate,
                None => slopes.classes.push(Class {
                    parameter: index,
                    gates: 1 << gate,
                    factors: factors[gate],
                    tables: None,
                }),
            }
        }
        for class in &mut slopes.classes {
            let gates = class.gates;
            let members = || (0..64).filter(|gate| gates >> gate & 1 != 0).map(|gate| factors[gate]);
            if gates.is_power_of_two() || members().all(|factors| factors == class.factors) {
                continue;
            }
            let unit = members().fold(f64::MIN_POSITIVE, |largest, [_, scale]| largest.max(scale));
            let weight = |gate: usize| factors[gate][0] * (factors[gate][1] / unit);
            (class.factors, class.tables) = ([1.0, unit], Some(slopes.tables.add(gates, weight)));
        }
        slopes.tables.widen(most_wide_tables);
        slopes.sums = vec![Sums::default(); slopes.classes.len()];
        slopes
    }

    /// Counts each flow toward every gate in its mask.
    #[inline(always)]
    pub fn add(&mut self, masks: &Masks, flows: &Lanes<f64>) {
        for (class, sums) in self.classes.iter().zip(&mut self.sums).filter(|(class, _)| class.gates & masks.used != 0)
        {
            let members = class.gates;
            if members.is_power_of_two() {
                add_shares(sums, |lane| if masks[lane] & members != 0 { flows[lane] } else { 0.0 });
            } else if let Some(span) = class.tables {
                let mut weights = [0.0; LANES];
                self.tables.join(span, masks, &mut weights);
                add_shares(sums, |lane| flows[lane] * weights[lane]);
            } else {
                add_shares(sums, |lane| flows[lane] * f64::from((masks[lane] & members).count_ones() as i32));
            }
        }
    }

    /// Each parameter, and what the window adds to the derivative by it.
    pub fn totals(&self) -> impl Iterator<Item = (usize, f64)> {
        self.classes.iter().zip(&self.sums).map(|(class, sums)| {
            (class.parameter as usize, sums.iter().sum::<f64>() * class.factors[0] * class.factors[1])
        })
    }
}

#[inline(always)]
fn add_shares(into: &mut Sums, share: impl Fn(usize) -> f64) {
    let mut sums = *into;
    for first in (0..LANES).step_by(8) {
        sums = std::array::from_fn(|lane| sums[lane] + share(first + lane));
    }
    *into = sums;
}
