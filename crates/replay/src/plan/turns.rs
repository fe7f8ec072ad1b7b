//! The stages' gates at the points of one replay.

use std::sync::Arc;

use hashferry_core::{Budget, Reservation, Result};
use hashferry_packed::tables::{PerPoint, Tables, Xor};
use hashferry_packed::ways::Fork;

use super::legs::Legs;
use super::masks::Masker;
use super::{Outputs, Stages};
use crate::limits::{STAGE_GATES, WINDOW_BYTES_PER_WAIT, WINDOW_CACHE_BYTES};
use crate::window::{Tests, Window};
use crate::{Angle, Circuit, Point};

/// What a stage's turns take beside their tests, and what each of its gates adds.
const TURNS_BYTES: usize = 288;
const GATE_BYTES: usize = 32;

/// A number for each gate and each point.
pub type ByGate<const L: usize> = [PerPoint<L>; STAGE_GATES];

/// Some gates, with a sine and a cosine for each at each point.
///
/// A cosine's slope is minus its tangent times the *flow*: a term's value times its adjoint. That is the same all the
/// way from one pair of the term to its next, and has the cosine as a factor, so it is as exact at Clifford angles.
#[derive(Default)]
pub struct Turns {
    /// Without its shifts.
    pub window: Window,
    sines: Vec<f64>,
    cosines: Vec<f64>,
    /// The gates that have a parameter.
    pub varied: u64,
    /// Its number in the circuit, if they are a stage's and come from the cache.
    pub first_gate: usize,
}

impl Turns {
    pub fn new(angles: Vec<Angle>, tests: Tests, points: &[Point<'_>]) -> Self {
        let mut turns = Self::default();
        (turns.window.angles, turns.window.tests) = (angles, tests);
        turns.move_to(points);
        turns
    }

    fn move_to(&mut self, points: &[Point<'_>]) {
        let (window, lanes) = (&self.window, points.len());
        [self.sines, self.cosines] = [(); 2].map(|()| vec![0.0; window.len() * lanes]);
        for (lane, point) in points.iter().enumerate() {
            for (gate, turn) in window.turns(point.radians()).enumerate() {
                let (angle, at) = (window.angles[gate], gate * lanes + lane);
                (self.sines[at], self.cosines[at]) = angle.quarter_turns().unwrap_or(turn);
                self.varied |= u64::from(angle.parameter().is_some()) << gate;
            }
        }
    }

    #[inline(always)]
    pub fn cosines<const L: usize>(&self) -> &[PerPoint<L>] {
        self.cosines.as_chunks().0
    }

    #[inline(always)]
    pub fn sin_cos<const L: usize>(&self, gate: usize) -> (PerPoint<L>, PerPoint<L>) {
        (self.sines.as_chunks().0[gate], self.cosines()[gate])
    }

    /// Whether none of the gates acts on any term.
    #[inline(always)]
    pub fn is_blank(&self) -> bool {
        self.window.tests.columns().is_empty()
    }

    /// At one point. Each further point adds less than half.
    fn memory_bytes(&self) -> u64 {
        self.window.tests.memory_bytes() + (GATE_BYTES * self.window.len() + TURNS_BYTES) as u64
    }
}

/// Where the stages' turns come from.
#[derive(Clone, Copy)]
pub struct Course<'a> {
    pub circuit: &'a Circuit,
    /// The earliest may be missing.
    pub stages: &'a Stages,
    /// The stage that stands for the value.
    pub last: usize,
    /// The compiler has none.
    pub points: &'a [Point<'a>],
}

/// Which of a stage's gates are wanted. The others are [blank](Window::blank).
#[derive(Clone, Copy)]
pub enum Wanted {
    All,
    Rotations,
    Channels,
}

impl Wanted {
    /// The turns of those gates.
    pub fn of(self, angles: Vec<Angle>, tests: Tests, points: &[Point<'_>]) -> Turns {
        let mut window = Window::default();
        (window.angles, window.tests) = (angles, tests);
        window.blank(match self {
            Self::All => 0,
            Self::Rotations => window.channels(),
            Self::Channels => (0..window.len()).fold(window.channels(), |mask, gate| mask ^ 1 << gate),
        });
        // Most stages of a noisy circuit have no rotation, and then take little room.
        if window.tests.columns().is_empty() {
            window.angles = Vec::new();
        }
        Turns::new(window.angles, window.tests, points)
    }
}

/// Keeps as many stages' turns as there is room for, since outputs that wait need them again and again.
pub struct TurnCache {
    /// It must be set before the first stage is read.
    pub wanted: Wanted,
    /// If there are any, their numbers follow those of the stages.
    pub legs: Option<Legs>,
    /// In order of stages.
    kept: Vec<(usize, Arc<Turns>)>,
    kept_bytes: u64,
    room_bytes: u64,
    /// How often a stage needs a later one.
    waits: u64,
    /// The stages that may keep their tables from one block to the next.
    pub near_stages: usize,
    /// Their maskers, between stages. They need be no more than the most stages from an output to its user.
    maskers: Vec<Option<Box<Masker>>>,
    reach: usize,
    /// What those tables take.
    other_bytes: u64,
    charge: Reservation,
}

impl TurnCache {
    pub fn new(budget: &Budget) -> Self {
        let charge = budget.empty("the gates that terms wait through");
        Self {
            wanted: Wanted::All,
            legs: None,
            kept: Vec::new(),
            kept_bytes: 0,
            room_bytes: 0,
            waits: 0,
            near_stages: 0,
            maskers: Vec::new(),
            reach: 1,
            other_bytes: 0,
            charge,
        }
    }

    /// Counts the later stages that the outputs of one wait through.
    pub fn expect_waits(&mut self, stage: usize, outputs: Outputs) {
        self.waits += u64::from(outputs.furthest).saturating_sub(stage as u64 + 1);
        self.reach = self.reach.max((outputs.furthest as usize).saturating_sub(stage));
    }

    /// Reserves room for the last so many stages at one point, in proportion to the bytes that the cache serves.
    pub fn make_room(&mut self, circuit: &Circuit, stages: usize, served_bytes: u64) -> Result<()> {
        let tests_bytes = circuit.words() * size_of::<(usize, [u64; 64])>();
        let all_bytes = stages * (TURNS_BYTES + tests_bytes) + GATE_BYTES * circuit.gate_count();
        let waits_bytes = (WINDOW_BYTES_PER_WAIT * self.waits).min(all_bytes as u64);
        let room_bytes = (WINDOW_CACHE_BYTES + served_bytes / 4).max(waits_bytes);
        // Legs take no more than their stages do.
        let most_bytes = (256 * circuit.gate_count()).min(all_bytes << u32::from(self.legs.is_some()));
        let room_bytes = room_bytes.min(most_bytes as u64);
        let table_bytes = ((circuit.words() + 2) * Masker::WORD_BYTES) as u64;
        self.room_bytes = self.room_bytes.max(room_bytes);
        self.near_stages = stages.min((served_bytes / 8 / table_bytes) as usize);
        self.other_bytes = self.near_stages as u64 * table_bytes;
        self.widen(1)
    }

    /// What each point after the first takes.
    pub fn lane_bytes(&self) -> u64 {
        self.room_bytes / 2 + (self.near_stages * size_of::<Tables<Xor>>()) as u64
    }

    /// Reserves room for so many points.
    pub fn widen(&mut self, lanes: usize) -> Result<()> {
        self.charge.resize(self.room_bytes + self.other_bytes + (lanes as u64 - 1) * self.lane_bytes())
    }

    pub fn move_to(&mut self, points: &[Point<'_>]) {
        for (_, turns) in &mut self.kept {
            Arc::get_mut(turns).expect("no stage is under way").move_to(points);
        }
    }

    /// Where that of a stage is left. Stages that are far apart share a place.
    pub(super) fn spare_masker(&mut self, stage: usize) -> &mut Option<Box<Masker>> {
        let places = self.near_stages.clamp(1, self.reach);
        self.maskers.resize_with(places, || None);
        &mut self.maskers[stage % places]
    }

    pub fn is_known_blank(&self, stage: usize) -> bool {
        self.kept.binary_search_by_key(&stage, |kept| kept.0).is_ok_and(|place| self.kept[place].1.is_blank())
    }

    pub fn get(&mut self, course: Course<'_>, stage: usize) -> Result<Arc<Turns>> {
        let place = match self.kept.binary_search_by_key(&stage, |kept| kept.0) {
            Ok(place) => return Ok(self.kept[place].1.clone()),
            Err(place) => place,
        };
        let gates = |stage: usize| course.stages.get(course.last - 1 - stage).gates();
        let (first_gate, window) = match self.legs.as_ref().zip(stage.checked_sub(course.last)) {
            None => (gates(stage).start, Window::load(course.circuit, gates(stage))?),
            Some((legs, leg)) => {
                let all = gates(legs.stages(leg).start).start..gates(legs.stages(leg).end - 1).end;
                (all.start, Window::load_some(course.circuit, all, |angle| !angle.is_rate())?)
            }
        };
        let turns = Arc::new(Turns { first_gate, ..self.wanted.of(window.angles, window.tests, course.points) });
        if Fork::RoomForWindow.take(self.kept_bytes + turns.memory_bytes() <= self.room_bytes) {
            self.kept_bytes += turns.memory_bytes();
            self.kept.insert(place, (stage, turns.clone()));
        }
        Ok(turns)
    }
}
