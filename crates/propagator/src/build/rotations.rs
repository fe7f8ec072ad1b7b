//! A stage's gates as the build applies them.

use hashferry_packed::bits::set_bits;

use super::first_order::FirstOrder;
use super::threshold::Threshold;
use crate::window::Window;
use crate::{Angle, Point};

/// The sizes of the sines by which a term asks.
#[derive(Clone, Copy, Default)]
pub struct Sines {
    raised: f64,
    plain: f64,
    /// Some sine is not 0, and the threshold [lets zeros ask](Threshold::lets_zeros_ask).
    all_ask: bool,
}

impl Sines {
    /// Those by which a term may ask if it can first [grow](Rotations::growth) so many times.
    #[inline(always)]
    pub fn after_growth(self, growth: f64) -> Self {
        Self { raised: self.raised * growth, plain: self.plain * growth, ..self }
    }

    #[inline(always)]
    pub fn let_value_ask(self, value: f64, least: f64) -> bool {
        (self.raised * value.abs() > least) | self.all_ask
    }

    /// The same rule as a sine and a bar: a value asks if its size times the first exceeds the second.
    #[inline(always)]
    pub fn for_values(self, least: f64) -> (f64, f64) {
        (self.raised, if self.all_ask { -1.0 } else { least })
    }

    /// A term asks if this exceeds that bar.
    #[inline(always)]
    pub fn most_handed(self, value: f64, first_order: FirstOrder) -> f64 {
        (self.raised * value.abs()).max(self.plain * first_order.size())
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
    zeros_ask: bool,
}

impl Rotations {
    pub fn new(window: Window, point: &Point<'_>, threshold: Threshold) -> Self {
        let radians = point.radians();
        let mut turns: Vec<_> = match threshold.has_cut_off() || threshold.is_afresh {
            true => window.turns(&radians).collect(),
            false => window.angles.iter().map(|angle| (f64::from(!angle.is_rate()), 1.0)).collect(),
        };
        // A term that a quarter turn empties must come to exactly 0. A recorded build is for other points too.
        let zeros_ask = threshold.lets_zeros_ask();
        for (turn, &angle) in turns.iter_mut().zip(&window.angles).filter(|(_, angle)| !angle.is_rate()) {
            let exact = if threshold.is_afresh { Angle::Fixed(radians(angle)) } else { angle }.quarter_turns();
            *turn = exact.filter(|&(_, cos)| cos != 0.0 || !threshold.has_heavy_term || zeros_ask).unwrap_or(*turn);
        }
        let floor = threshold.slope_floor.value();
        let raise = |(&angle, &(sin, _))| FirstOrder::of_gate(angle, sin, floor);
        let raises = window.angles.iter().zip(&turns).map(raise).collect();
        if threshold.only_marks() {
            turns.iter_mut().for_each(|(sin, cos)| (*sin, *cos) = (f64::from(*sin != 0.0), f64::from(*cos != 0.0)));
        }
        Self { window, turns, raises, zeros_ask }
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
            all_ask: largest.all_ask || self.zeros_ask && self.can_pair(gate),
        })
    }

    /// Parts some gates into a few sets, from the largest sines down. Those of a set are about alike, but for the last.
    pub fn by_sines(&self, mut gates: u64) -> impl Iterator<Item = u64> {
        const MOST_SETS: usize = 8;
        const LEAST_RATIO: f64 = 0.87;
        (1..=MOST_SETS).map_while(move |number| {
            let least = if number < MOST_SETS { LEAST_RATIO * self.largest_sines(set_bits(gates)).raised } else { 0.0 };
            let rest = set_bits(gates).fold(0, |rest, gate| rest | u64::from(self.raised_sine(gate) < least) << gate);
            Some(std::mem::replace(&mut gates, rest) & !rest).filter(|&set| set != 0)
        })
    }

    pub fn cosines(&self) -> impl ExactSizeIterator<Item = [f64; 1]> {
        self.turns.iter().map(|&(_, cos)| [cos])
    }

    /// The most by which they can enlarge a term that they do not pair. Only a channel with a negative rate does that.
    pub fn growth(&self) -> f64 {
        // Products of cosines are taken in other orders too, and so round otherwise.
        self.turns.iter().filter(|turn| turn.1 > 1.0).map(|turn| turn.1 * (1.0 + 4.0 * f64::EPSILON)).product()
    }

    /// Whether a gate can make a pair.
    pub fn can_pair(&self, gate: usize) -> bool {
        self.raised_sine(gate) != 0.0
    }

    /// The mask of those that can.
    pub fn pairing(&self) -> u64 {
        (0..self.window.len()).fold(0, |mask, gate| mask | u64::from(self.can_pair(gate)) << gate)
    }
}
