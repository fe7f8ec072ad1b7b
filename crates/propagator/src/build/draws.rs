//! A sample of the contributions that a propagation drops, for its [estimate](crate::estimate).
//!
//! Their sizes are laid end to end, and one is drawn wherever a *spacing* ends. So each is drawn with the chance of its size
//! over the spacing, and a whole row or run of terms is passed over with one subtraction. They come in the order in which
//! losses are added up, so the sample repeats to the bit at one P. No draw changes a term.

use std::sync::{Mutex, MutexGuard};

use hashferry_core::{Reservation, Result, Save, Saved, World, engine};
use hashferry_packed::bits::set_bits;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::losses::sum_by_lanes;
use super::repeats::Repeats;
use super::rotations::Rotations;
use super::saving::{DRAWS, REPEATS};
use super::terms::Terms;
use super::{Build, Setting};
use crate::Algebra;
use crate::estimate::ProductStates;
use crate::limits::STAGE_GATES;
use crate::state::{common_value, old_ranks_have};

/// In cut-offs.
const SPACING: f64 = 8.0;

/// The draws of highest priority, over all ranks, are audited.
pub const AUDITED: usize = 64;

/// The code of the draws and of the audit, which a prediction's constant does not cover. A debug build has the most.
const CODE_BYTES: u64 = 512 << 10;

/// The active terms that are passed over together.
const RUN: usize = 16;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Draw {
    /// It exceeds any number with the chance of the contribution's size over that.
    pub priority: f64,
    pub lost: f64,
    pub gate: usize,
}

/// What a rank has drawn so far, in the circuit's unit.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Sample {
    /// The draws' sum in the product state, and that of their squares.
    pub leak: f64,
    pub squares: f64,
    /// The observable's expectation in that state, not in the unit. It is known from the first stage on.
    pub product_value: Option<f64>,
    /// It is finer than [`SPACING`] where the audit would otherwise have too few draws.
    spacing: f64,
    /// What is left of it.
    room: f64,
    random: u64,
    /// One more than are audited, and the keys that they would have gone to.
    highest: Vec<Draw>,
    keys: Vec<u64>,
    /// The least priority among those, once there are so many.
    bar: f64,
    /// It has a region of its own.
    #[serde(skip)]
    pub repeats: Repeats,
}

impl Sample {
    /// There is none if it lacks its repeats, as those of release 0.3.0 do. It would then vouch for what it has not seen.
    pub fn read(saved: &mut Saved<'_>) -> Result<Option<Self>> {
        let both = saved.optional_value::<Self>(DRAWS)?.zip(saved.optional_value(REPEATS)?);
        Ok(both.map(|(sample, repeats)| Self { repeats, ..sample }))
    }

    pub fn save(&self, save: &mut Save<'_>) {
        save.value(DRAWS, self).value(REPEATS, &self.repeats);
    }

    pub fn audited(&self) -> impl Iterator<Item = (Draw, &[u64])> {
        self.highest.iter().copied().zip(self.keys.chunks((self.keys.len() / self.highest.len().max(1)).max(1)))
    }

    /// Whether contributions of this size in all have no draw among them. They are then behind.
    #[inline(always)]
    fn passes(&mut self, size: f64) -> bool {
        let passes = size <= self.room;
        self.room -= if passes { size } else { 0.0 };
        passes
    }

    /// Over 0, and up to 1.
    fn uniform(&mut self) -> f64 {
        self.random = xxh3_64_with_seed(b"draw", self.random);
        ((self.random >> 11) + 1) as f64 / (1u64 << 53) as f64
    }

    fn keep_for_audit(&mut self, draw: Draw, key: &[u64], widest_spacing: f64) {
        match self.highest.iter().position(|other| other.priority == self.bar) {
            Some(place) => {
                self.highest[place] = draw;
                self.keys[place * key.len()..][..key.len()].copy_from_slice(key);
            }
            None => {
                self.highest.push(draw);
                self.keys.extend_from_slice(key);
            }
        }
        if self.highest.len() > AUDITED {
            self.bar = self.highest.iter().fold(f64::INFINITY, |least, draw| least.min(draw.priority));
        }
        if self.spacing != self.bar.min(widest_spacing) {
            self.spacing = self.bar.min(widest_spacing);
            self.room = self.spacing * self.uniform();
        }
    }
}

/// Some gates, and the number of the first.
type Stage<'a> = (&'a Rotations, usize);

/// It is behind a lock only so that a stage's blocks, which share their gates, can add to it.
pub struct Draws(Mutex<Drawing>);

pub struct Drawing {
    pub sample: Sample,
    /// The sample before the latest stage's blocks, which may be undone.
    before_blocks: Sample,
    states: ProductStates,
    /// The gates whose cosines the rows are due, and the number of the first gate after them.
    owed: Rotations,
    next_gate: usize,
    per_unit: f64,
    widest_spacing: f64,
    /// Room for a key, its partner, and their difference.
    key: Vec<u64>,
    partner: Vec<u64>,
    shift: Vec<u64>,
    _samples_and_code: Reservation,
}

impl Draws {
    pub fn new(world: &World, words: usize, sample: Sample) -> Result<Box<Self>> {
        let sample_bytes = (AUDITED + 1) * (size_of::<Draw>() + 8 * words) + Repeats::BYTES;
        Ok(Box::new(Self(Mutex::new(Drawing {
            before_blocks: Sample::default(),
            sample,
            states: ProductStates::new(world.budget()),
            owed: Rotations::default(),
            next_gate: 0,
            per_unit: 1.0,
            widest_spacing: 0.0,
            key: vec![0; words],
            partner: vec![0; words],
            shift: vec![0; words],
            _samples_and_code: world.budget().reserve(CODE_BYTES + 4 * sample_bytes as u64)?,
        }))))
    }

    pub fn lock(&self) -> MutexGuard<'_, Drawing> {
        self.0.lock().expect("a rank has one thread")
    }
}

impl Drawing {
    pub fn begin_blocks(&mut self) {
        self.before_blocks.clone_from(&self.sample);
    }

    pub fn undo_blocks(&mut self) {
        self.sample.clone_from(&self.before_blocks);
    }

    /// Draws from what some rows leak at the gates that they are due. Each has a place, a value, a mask and that sum.
    pub fn among_rows(
        &mut self,
        terms: &Terms,
        (places, values): (&[usize], &[f64]),
        (masks, leaks): (&[u64], &[f64]),
        algebra: &mut dyn Algebra,
    ) -> Result<()> {
        let (owed, mut key) = (std::mem::take(&mut self.owed), std::mem::take(&mut self.key));
        for (entry, &leak) in leaks.iter().enumerate() {
            if !self.sample.passes(leak) {
                terms.unpack([places[entry]].into_iter(), &mut key);
                self.follow((&owed, self.next_gate - owed.turns.len()), (&key, values[entry]), masks[entry], algebra)?;
            }
        }
        (self.owed, self.key) = (owed, key);
        Ok(())
    }

    /// The same for a sleeper, at the next stage's gates before the one that wakes it.
    pub fn of_sleeper(
        &mut self,
        next: &Rotations,
        term: (&[u64], f64),
        (mask, leak): (u64, f64),
        algebra: &mut dyn Algebra,
    ) -> Result<()> {
        if self.sample.passes(leak) { Ok(()) } else { self.follow((next, self.next_gate), term, mask, algebra) }
    }

    /// The same for the active terms that one of those gates has left without a pair, before it scales them.
    #[inline(always)]
    pub fn among_active(
        &mut self,
        (next, gate): (&Rotations, usize),
        (keys, values, masks): (&[u64], &[f64], &[u64]),
        algebra: &mut dyn Algebra,
    ) -> Result<()> {
        let (share, words) = (next.turns[gate].0.abs() * self.per_unit, self.shift.len());
        for (first, (values, masks)) in (0..).step_by(RUN).zip(values.chunks(RUN).zip(masks.chunks(RUN))) {
            let mut leaks = [0.0; RUN];
            for ((leak, value), mask) in leaks.iter_mut().zip(values).zip(masks) {
                *leak = if mask >> gate & 1 == 0 { 0.0 } else { value.abs() * share };
            }
            if self.sample.passes(sum_by_lanes(&leaks)) {
                continue;
            }
            for (place, (&value, leak)) in (first..).zip(values.iter().zip(leaks)) {
                if !self.sample.passes(leak) {
                    let lost = value * self.per_unit * next.turns[gate].0;
                    self.draw((next, self.next_gate), gate, (&keys[place * words..][..words], lost), algebra)?;
                }
            }
        }
        Ok(())
    }

    /// Takes a term through some gates that do not pair it.
    fn follow(
        &mut self,
        stage: Stage<'_>,
        (key, value): (&[u64], f64),
        mask: u64,
        algebra: &mut dyn Algebra,
    ) -> Result<()> {
        let mut value = value * self.per_unit;
        for gate in set_bits(mask) {
            let (sin, cos) = stage.0.turns[gate];
            if !self.sample.passes((value * sin).abs()) {
                self.draw(stage, gate, (key, value * sin), algebra)?;
            }
            value *= cos;
        }
        Ok(())
    }

    #[inline(never)]
    fn draw(
        &mut self,
        (rotations, first): Stage<'_>,
        gate: usize,
        (key, lost): (&[u64], f64),
        algebra: &mut dyn Algebra,
    ) -> Result<()> {
        let (sample, shift) = (&mut self.sample, rotations.window.shift(gate));
        if !lost.is_finite() {
            sample.squares = f64::INFINITY;
            return Ok(());
        }
        let weight = sample.spacing.max(lost.abs());
        sample.room += weight - lost.abs();
        self.partner.copy_from_slice(key);
        shift.add_to(&mut self.partner);
        sample.repeats.add(&self.partner, weight);
        let (seen, priority) = (self.states.expectation(&self.partner, first + gate), weight / sample.uniform());
        if seen == 0.0 && priority <= sample.bar {
            return Ok(());
        }
        let mut is_negative = [false];
        self.shift.fill(0);
        shift.add_to(&mut self.shift);
        algebra.signs(&self.shift, key, &mut is_negative)?;
        let lost = if is_negative[0] { -lost } else { lost };
        sample.leak += weight.copysign(lost) * seen;
        // Under a finer spacing, they still count as they would under the usual one.
        sample.squares += weight * weight.max(self.widest_spacing) * seen * seen;
        if priority > sample.bar {
            sample.keep_for_audit(Draw { priority, lost, gate: first + gate }, &self.partner, self.widest_spacing);
        }
        Ok(())
    }
}

impl Build {
    /// Has it draw from what it drops. It must record nothing, and must not have passed a gate.
    pub fn start_draws(&mut self, world: &World) -> Result<()> {
        let sample = Sample { random: world.rank().into(), ..Sample::default() };
        Draws::new(world, self.terms.words, sample).map(|draws| self.scratch.lens.draws = Some(draws))
    }

    /// After a resize to more ranks, the first ones have the old ranks' samples. All ranks must call it.
    pub(super) fn inherit_draws(&mut self, world: &mut World) -> Result<()> {
        let Some(Sample { product_value, .. }) = common_value(world, DRAWS)? else { return Ok(()) };
        if old_ranks_have(world, [REPEATS])? == [false] {
            return Ok(());
        }
        let own = Sample::read(&mut engine::commits_mut(world).own_old_rank()?)?;
        let sample = own.unwrap_or(Sample { random: world.rank().into(), product_value, ..Sample::default() });
        Draws::new(world, self.terms.words, sample).map(|draws| self.scratch.lens.draws = Some(draws))
    }

    /// For terms that go on through other gates than those that the product states were made for.
    pub fn stop_draws(&mut self) {
        self.scratch.lens.draws = None;
    }

    /// This rank's, if it has drawn since the first gate.
    pub fn sample(&self) -> Option<Sample> {
        self.drawing().map(|drawing| drawing.sample.clone())
    }

    pub(super) fn drawing(&self) -> Option<MutexGuard<'_, Drawing>> {
        self.scratch.lens.draws.as_deref().map(Draws::lock)
    }

    /// Readies the draws for the cosines that are due, and for the next stage.
    pub(super) fn aim_draws(&self, setting: Setting<'_>, algebra: &mut dyn Algebra) -> Result<()> {
        let Some(mut drawing) = self.drawing() else { return Ok(()) };
        let (threshold, next_gate, owed) = (setting.threshold, self.gates_done(), self.owed(setting)?);
        let gates = next_gate - owed.turns.len()..setting.circuit.gate_count().min(next_gate + STAGE_GATES);
        (drawing.owed, drawing.next_gate, drawing.per_unit) = (owed, next_gate, threshold.per_unit);
        drawing.widest_spacing = SPACING * threshold.least() * threshold.per_unit;
        drawing.states.cover(gates, (setting.circuit, setting.point), algebra)?;
        if drawing.sample.product_value.is_none() {
            drawing.sample.product_value = Some(drawing.states.value(setting.circuit)?);
        }
        Ok(())
    }
}
