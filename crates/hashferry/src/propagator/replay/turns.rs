//! The stages' gates at the points of one replay.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::Result;
use crate::propagator::data::key::KeyMap;
use crate::propagator::data::tables::{Lanes, Product, Tables, Xor};
use crate::propagator::limits::{NEGLIGIBLE_IN_REPLAY, STAGE_GATES};
use crate::propagator::plan::Plan;
use crate::propagator::window::Window;
use crate::propagator::{Angle, Circuit};

/// Rounds what is negligible to 0, before it can turn into a slow denormal.
#[inline(always)]
pub fn rounded<const L: usize>(lanes: Lanes<L>) -> Lanes<L> {
    lanes.map(|number| if number.abs() < NEGLIGIBLE_IN_REPLAY { 0.0 } else { number })
}

/// For each gate, the sum of value times adjoint over the terms that it only scales. That product, the *flow*, is the
/// same all the way from one pair of a term to its next, so nothing is ever divided by a cosine but its own sine.
pub type Flows<const L: usize> = [Lanes<L>; STAGE_GATES];

/// A stage's gates. Each has a sine and a cosine for each point.
pub struct Turns {
    window: Window,
    sines: Vec<f64>,
    cosines: Vec<f64>,
    pub has_parameters: bool,
}

impl Turns {
    fn new(window: Window, points: &[f64], lanes: usize) -> Self {
        let [mut sines, mut cosines] = [(); 2].map(|()| vec![0.0; window.len() * lanes]);
        let parameters = points.len() / lanes;
        for lane in 0..lanes {
            let point = &points[lane * parameters..][..parameters];
            for (gate, turn) in window.turns(|angle| angle.at(point)).enumerate() {
                (sines[gate * lanes + lane], cosines[gate * lanes + lane]) =
                    window.angles[gate].quarter_turns().unwrap_or(turn);
            }
        }
        let has_parameters = window.angles.iter().any(|angle| matches!(angle, Angle::Parameter { .. }));
        Self { window, sines, cosines, has_parameters }
    }

    #[inline(always)]
    pub fn sin_cos<const L: usize>(&self, gate: usize) -> (Lanes<L>, Lanes<L>) {
        (self.sines.as_chunks().0[gate], self.cosines.as_chunks().0[gate])
    }

    /// From a mask to the product of its cosines.
    #[inline(always)]
    pub fn products<const L: usize>(&self) -> Tables<Product<L>> {
        Tables::new(self.cosines.as_chunks().0.iter().copied())
    }

    /// Makes `map` give a key's mask here, and returns how a path through the stage `from` changes that.
    #[inline(always)]
    pub fn masks(&self, from: &Self, map: &mut KeyMap<1>) -> Tables<Xor> {
        map.clear();
        self.window.add_masks(map, 0);
        Tables::new(from.window.shifts().map(|shift| map.of_bits(shift)[0]))
    }

    /// Adds to the gradient what the gates' pairs and flows contribute.
    #[inline(always)]
    pub fn add_slopes<const L: usize>(&self, of_pairs: Option<&Flows<L>>, flows: &Flows<L>, gradient: &mut [Lanes<L>]) {
        for (gate, &angle) in self.window.angles.iter().enumerate() {
            if let Angle::Parameter { index, scale } = angle {
                let ((sin, cos), sum) = (self.sin_cos::<L>(gate), &mut gradient[index as usize]);
                let of_pairs = of_pairs.map_or([0.0; L], |slopes| slopes[gate]);
                (0..L)
                    .for_each(|lane| sum[lane] += scale * (of_pairs[lane] - sin[lane] / cos[lane] * flows[gate][lane]));
            }
        }
    }

    fn memory_bytes(&self) -> u64 {
        self.window.memory_bytes() + 16 * self.sines.len() as u64 + 128
    }
}

/// Keeps as many stages' turns as there is room for, since terms that wait need them again and again.
pub struct TurnCache {
    kept: BTreeMap<usize, Arc<Turns>>,
    room_bytes: u64,
}

/// All that a replay reads.
#[derive(Clone, Copy)]
pub struct Course<'a> {
    pub circuit: &'a Circuit,
    pub plan: &'a Plan,
    pub points: &'a [f64],
    pub lanes: usize,
}

impl TurnCache {
    pub fn new(room_bytes: u64) -> Self {
        Self { kept: BTreeMap::new(), room_bytes }
    }

    pub fn get(&mut self, course: Course<'_>, stage: usize) -> Result<Arc<Turns>> {
        if let Some(turns) = self.kept.get(&stage) {
            return Ok(turns.clone());
        }
        let window = Window::load(course.circuit, course.plan.stage(stage).gates())?;
        let turns = Arc::new(Turns::new(window, course.points, course.lanes));
        if let Some(left) = self.room_bytes.checked_sub(turns.memory_bytes()) {
            self.room_bytes = left;
            self.kept.insert(stage, turns.clone());
        }
        Ok(turns)
    }
}
