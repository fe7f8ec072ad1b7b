//! The stages' gates at the points of one replay.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::Result;
use crate::propagator::data::bits::set_bits;
use crate::propagator::data::tables::{Lanes, Product, Tables, zip};
use crate::propagator::limits::{NEGLIGIBLE_IN_REPLAY, STAGE_GATES};
use crate::propagator::plan::Plan;
use crate::propagator::window::{Tests, Window};
use crate::propagator::{Angle, Circuit};

/// Rounds what is negligible to 0, before it can turn into a slow denormal.
#[inline(always)]
pub fn rounded<const L: usize>(lanes: Lanes<L>) -> Lanes<L> {
    zip(lanes, lanes, |number, _| if number.abs() < NEGLIGIBLE_IN_REPLAY { 0.0 } else { number })
}

/// A number for each gate and each point.
pub type ByGate<const L: usize> = [Lanes<L>; STAGE_GATES];

/// All that a replay reads.
#[derive(Clone, Copy)]
pub struct Course<'a> {
    pub circuit: &'a Circuit,
    pub plan: &'a Plan,
    pub points: &'a [f64],
    pub lanes: usize,
}

/// A stage's gates, with a sine for each at each point.
pub struct Turns {
    pub window: Window,
    sines: Vec<f64>,
    pub cosines: Arc<Cosines>,
}

/// What a stage does to the terms that it acts on and does not pair.
///
/// A cosine's slope is minus its tangent times the *flow*: a term's value times its adjoint. That is the same all the
/// way from one pair of the term to its next, and has the cosine as a factor, so it is as exact at Clifford angles.
pub struct Cosines {
    pub tests: Tests,
    cosines: Vec<f64>,
    /// The gates that have a parameter. For each gate, its parameter, and the slope of a flow of 1 at each point.
    pub varied: u64,
    parameters: Vec<u32>,
    slopes: Vec<f64>,
}

impl Turns {
    pub fn load(course: Course<'_>, stage: usize) -> Result<Self> {
        let mut window = Window::load(course.circuit, course.plan.stage(stage).gates())?;
        let (lanes, tests) = (course.lanes, std::mem::take(&mut window.tests));
        let [mut sines, mut cosines, mut slopes] = [(); 3].map(|()| vec![0.0; window.len() * lanes]);
        let (mut varied, mut parameters) = (0, vec![0; window.len()]);
        for lane in 0..lanes {
            let point = &course.points[lane * course.circuit.parameters()..];
            for (gate, turn) in window.turns(|angle| angle.at(point)).enumerate() {
                let (angle, at) = (window.angles[gate], gate * lanes + lane);
                (sines[at], cosines[at]) = angle.quarter_turns().unwrap_or(turn);
                if let Angle::Parameter { index, scale } = angle {
                    (varied, parameters[gate], slopes[at]) = (varied | 1 << gate, index, -scale * turn.0 / turn.1);
                }
            }
        }
        Ok(Self { window, sines, cosines: Arc::new(Cosines { tests, cosines, varied, parameters, slopes }) })
    }

    #[inline(always)]
    pub fn sin_cos<const L: usize>(&self, gate: usize) -> (Lanes<L>, Lanes<L>) {
        (self.sines.as_chunks().0[gate], self.cosines.cosines.as_chunks().0[gate])
    }

    /// Adds to the gradient the slopes of the gates' pairs, by their angles.
    pub fn add_slopes<const L: usize>(&self, slopes: &ByGate<L>, gradient: &mut [Lanes<L>]) {
        for (&angle, &slope) in self.window.angles.iter().zip(slopes) {
            if let Angle::Parameter { index, scale } = angle {
                gradient[index as usize] = zip(gradient[index as usize], slope, |sum, slope| sum + scale * slope);
            }
        }
    }
}

impl Cosines {
    /// From a mask to the product of its cosines.
    #[inline(always)]
    pub fn products<const L: usize>(&self) -> Tables<Product<L>> {
        Tables::new(self.cosines.as_chunks().0)
    }

    /// Adds to the gradient the slopes of the flows through each gate.
    #[inline(always)]
    pub fn add_slopes<const L: usize>(&self, flows: &ByGate<L>, gradient: &mut [Lanes<L>]) {
        for gate in set_bits(self.varied) {
            let slope = zip(flows[gate], self.slopes.as_chunks().0[gate], |flow, slope| flow * slope);
            let sum = &mut gradient[self.parameters[gate] as usize];
            *sum = zip(*sum, slope, |sum, slope| sum + slope);
        }
    }

    fn memory_bytes(&self) -> u64 {
        self.tests.memory_bytes() + (16 * self.cosines.len() + 4 * self.parameters.len() + 256) as u64
    }
}

/// Keeps as many stages' cosines as there is room for, since outputs that wait need them again and again.
pub struct CosineCache {
    kept: BTreeMap<usize, Arc<Cosines>>,
    room_bytes: u64,
}

impl CosineCache {
    pub fn new(room_bytes: u64) -> Self {
        Self { kept: BTreeMap::new(), room_bytes }
    }

    pub fn get(&mut self, course: Course<'_>, stage: usize) -> Result<Arc<Cosines>> {
        if let Some(cosines) = self.kept.get(&stage) {
            return Ok(cosines.clone());
        }
        let cosines = Turns::load(course, stage)?.cosines;
        if let Some(left) = self.room_bytes.checked_sub(cosines.memory_bytes()) {
            self.room_bytes = left;
            self.kept.insert(stage, cosines.clone());
        }
        Ok(cosines)
    }
}
