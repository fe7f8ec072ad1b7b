//! A stage's gates as the build applies them.

use super::first_order::FirstOrder;
use super::threshold::Threshold;
use crate::propagator::window::Window;
use crate::propagator::{Angle, Point};

/// The sizes of the sines by which a term asks.
#[derive(Clone, Copy, Default)]
pub struct Sines {
    raised: f64,
    plain: f64,
}

impl Sines {
    #[inline(always)]
    pub fn let_value_ask(self, value: f64, least: f64) -> bool {
        self.raised * value.abs() > least
    }

    #[inline(always)]
    pub fn let_first_order_ask(self, first_order: FirstOrder, least: f64) -> bool {
        self.plain * first_order.size() > least
    }
}

#[derive(Default)]
pub struct Rotations {
    pub window: Window,
    /// Each gate's sine and cosine.
    pub turns: Vec<(f64, f64)>,
    /// See [`FirstOrder::of_gate`].
    pub raises: Vec<FirstOrder>,
}

impl Rotations {
    pub fn new(window: Window, point: &Point<'_>, threshold: Threshold, is_recorded: bool) -> Self {
        if threshold.only_marks() {
            let marks = window.angles.iter().map(|angle| angle.quarter_turns().unwrap_or((1.0, 1.0)));
            let turns = marks.map(|(sin, cos)| (sin.abs(), cos.abs())).collect();
            return Self { turns, raises: vec![FirstOrder::default(); window.len()], window };
        }
        let radians = point.radians();
        let mut turns: Vec<_> = window.turns(&radians).collect();
        // Afresh a stage rounds nothing away, so a term that a quarter turn empties must come to exactly 0.
        if !is_recorded && threshold.least() > 0.0 {
            for (turn, angle) in turns.iter_mut().zip(&window.angles) {
                *turn = Angle::Fixed(radians(*angle)).quarter_turns().unwrap_or(*turn);
            }
        }
        let raise = |(&angle, &(sin, _))| FirstOrder::of_gate(angle, sin, threshold.slope_floor.value());
        Self { raises: window.angles.iter().zip(&turns).map(raise).collect(), turns, window }
    }

    pub fn truncate(&mut self, gates: usize) {
        self.window.truncate(gates);
        self.turns.truncate(gates);
        self.raises.truncate(gates);
    }

    pub fn has_small_gate(&self) -> bool {
        self.raises.iter().any(|raise| raise.size() != 0.0)
    }

    /// The size of the sine by which a coefficient asks: the floor, if the gate is small.
    #[inline(always)]
    pub fn raised_sine(&self, gate: usize) -> f64 {
        self.turns[gate].0.abs().max(self.raises[gate].size())
    }

    /// The largest sines by which a coefficient asks at some gates, and by which a first order does.
    pub fn largest_sines(&self, gates: impl Iterator<Item = usize>) -> Sines {
        gates.fold(Sines::default(), |largest, gate| Sines {
            raised: largest.raised.max(self.raised_sine(gate)),
            plain: largest.plain.max(self.turns[gate].0.abs()),
        })
    }

    pub fn cosines(&self) -> impl ExactSizeIterator<Item = [f64; 1]> {
        self.turns.iter().map(|&(_, cos)| [cos])
    }

    /// Whether a gate can make a pair.
    pub fn can_pair(&self, gate: usize) -> bool {
        self.raised_sine(gate) != 0.0
    }
}
