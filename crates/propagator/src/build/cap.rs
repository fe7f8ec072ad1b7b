//! Holds a propagation afresh to a number of terms. See `journal/max-terms.md`.
//!
//! The rule goes gate by gate, by a *count* that is never under the number of terms and falls only when they are thinned out.
//! So a stage can run first, and be judged by what each of its gates has added. One that goes too far is undone.

use hashferry_core::engine::require;
use hashferry_core::{Result, World};
use hashferry_packed::folded::Keys;
use serde::{Deserialize, Serialize};

use super::listed::Batch;
use super::losses::Losses;
use super::{Build, Setting, Threshold, row};
use crate::Algebra;
use crate::limits::{STAGE_GATES, capped_rows};

/// Raised cut-offs are the floats that end in so many zero bits, of which an octave has 16.
const GRID_SHIFT: u32 = 48;

/// The cut-offs that one pass over the terms tries.
const STEPS: usize = 256;

/// What all ranks know.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Cap {
    max_terms: u64,
    count: u64,
    pub highest_count: u64,
    pub cut_off: f64,
    pub thinnings: u64,
    /// Since the last of those.
    gates_passed: usize,
    pause: Option<Pause>,
}

/// A gate before which stages end.
#[derive(Clone, Copy, Serialize, Deserialize)]
enum Pause {
    /// It would take the count too high.
    Full(usize),
    /// Some rank had no room for a longer stage, or one would probably be undone.
    Crowded(usize),
}

/// What a stage adds to the count on one rank.
pub struct Additions {
    by_gate: Vec<u64>,
    /// With more, the rank gives the stage up.
    pub most_rows: usize,
}

impl Additions {
    pub const NONE: Self = Self { by_gate: Vec::new(), most_rows: usize::MAX };

    /// Takes a finished block's gates and their new terms.
    pub fn add(&mut self, new_terms: &[(usize, u64)]) {
        new_terms.iter().for_each(|&(gate, count)| self.by_gate[gate] += count);
    }
}

/// The pairs, yet to be turned, that make a term. Whether a partner of the size of `dust` has a row depends on rounding
/// and on where stages end, so it counts as new in any case.
#[inline(never)]
pub fn new_terms(values: &[f64], partners: &[u32], dust: f64) -> u64 {
    let bar = Threshold::with_margin(dust);
    partners.iter().filter(|&&partner| values[partner as usize].abs() <= bar).count() as u64
}

/// The cut-off so many steps up the grid.
fn raised(cut_off: f64, steps: usize) -> f64 {
    let bits = ((cut_off.to_bits() >> GRID_SHIFT) + steps as u64) << GRID_SHIFT;
    f64::from_bits(bits.min(f64::INFINITY.to_bits())).max(cut_off)
}

/// The fewest steps by which a cut-off must rise to remove each of some terms, up to [`STEPS`]. The constant always stays.
fn steps_to_remove(batch: &Batch<'_>, keys: Keys, cut_off: f64) -> impl Iterator<Item = usize> {
    batch.values.iter().zip(batch.lengths).map(move |(value, &length)| {
        match value.abs() / Threshold::with_margin(1.0) {
            size if size > 0.0 && length as usize == keys.least_bytes() => STEPS,
            size if size > cut_off => {
                STEPS.min(1 + (((size.to_bits() - 1) >> GRID_SHIFT) - (cut_off.to_bits() >> GRID_SHIFT)) as usize)
            }
            _ => 0,
        }
    })
}

impl Cap {
    /// Before the first gate, if the threshold has `max_terms`.
    pub fn new(Setting { circuit, threshold, .. }: Setting<'_>) -> Result<Option<Self>> {
        let Some(max_terms) = threshold.max_terms() else { return Ok(None) };
        let count = circuit.term_count() as u64;
        require!(count <= max_terms, "the observable has {count} terms, and max_terms is {max_terms}");
        Ok(Some(Self {
            max_terms,
            count,
            highest_count: count,
            cut_off: threshold.least(),
            thinnings: 0,
            gates_passed: 0,
            pause: None,
        }))
    }

    /// For a stage of so many gates. One gate cannot be shortened, and at most doubles the rows that have arrived.
    pub fn begin_stage(&self, world: &World, gates: usize, words: usize) -> Additions {
        let most_rows = if gates == 1 { usize::MAX } else { capped_rows(self.max_terms, world.size(), words) as usize };
        Additions { by_gate: vec![0; gates], most_rows }
    }

    /// Whether a stage from gate `first` on may stand, which has left this rank so many rows. All ranks must call it.
    pub fn accepts(&mut self, world: &mut World, first: usize, own: &Additions, rows: usize) -> Result<bool> {
        let (gates, mut all) = (own.by_gate.len(), [0; STAGE_GATES + 1]);
        all[..gates].copy_from_slice(&own.by_gate);
        all[STAGE_GATES] = u64::from(rows > own.most_rows);
        world.all_reduce(&mut all, |a, b| a + b)?;
        let mut count = self.count;
        let too_far = all[..gates].iter().position(|more| {
            count += more;
            count > self.max_terms
        });
        self.pause = Some(match (too_far, all[STAGE_GATES] > 0) {
            (None, false) => {
                (self.count, self.highest_count) = (count, self.highest_count.max(count));
                self.gates_passed += gates;
                return Ok(true);
            }
            (Some(gate), false) | (Some(gate @ 0), true) => Pause::Full(first + gate),
            // A rank that gave up has not counted all, so an earlier gate may be the one.
            (_, true) => Pause::Crowded(first + too_far.unwrap_or(gates).min(gates / 2)),
        });
        Ok(false)
    }
}

impl Build {
    /// If the threshold has `max_terms`.
    pub fn cap(&self) -> Option<Cap> {
        self.cap
    }

    /// Thins the terms out if the next gate calls for that. Returns the gate that the next stage must not pass.
    pub(super) fn make_room(
        &mut self,
        world: &mut World,
        setting: Setting<'_>,
        algebra: &mut dyn Algebra,
    ) -> Result<usize> {
        let Some(mut cap) = self.cap else { return Ok(setting.end) };
        match cap.pause.take() {
            Some(Pause::Full(gate) | Pause::Crowded(gate)) if gate > self.gates_done() => {
                return Ok(gate.min(setting.end));
            }
            Some(Pause::Full(_)) => {
                self.settle(setting, algebra)?;
                (cap.cut_off, cap.count) = self.choose_cut_off(world, cap)?;
                self.empty_up_to(cap.cut_off, setting.threshold.per_unit)?;
                cap.thinnings += 1;
                // The next is about as far off as the last was, and all that a stage does past it is wasted.
                let gates = std::mem::take(&mut cap.gates_passed);
                cap.pause = Some(Pause::Crowded(self.gates_done() + gates + gates / 4 + 2));
            }
            _ => {}
        }
        self.cap = Some(cap);
        // A stage looks ahead to the next, which a resumed one has not done. So both must know of the same pause.
        Ok(if let Some(Pause::Crowded(gate)) = cap.pause { gate.min(setting.end) } else { setting.end })
    }

    /// The lowest that leaves three quarters of the count at most, and the terms that it leaves.
    fn choose_cut_off(&self, world: &mut World, cap: Cap) -> Result<(f64, u64)> {
        let Cap { count, mut cut_off, .. } = cap;
        loop {
            let mut removed = [0u64; STEPS + 1];
            self.terms.each_group(|listed| {
                let batch = listed.batch(0..listed.len());
                steps_to_remove(&batch, self.terms.keys, cut_off).for_each(|steps| removed[steps] += 1);
                Ok(())
            })?;
            world.all_reduce(&mut removed, |a, b| a + b)?;
            let left = |steps: usize| removed[steps + 1..].iter().sum::<u64>();
            if let Some(steps) = (0..STEPS).find(|&steps| 4 * left(steps) <= 3 * count) {
                // Many terms may be of one size. A cut-off just under it keeps them, and mostly stops them from asking.
                let fewer = steps.saturating_sub(1);
                let steps = if 2 * left(steps) < count && raised(cut_off, fewer) > cap.cut_off { fewer } else { steps };
                return Ok((raised(cut_off, steps), left(steps)));
            }
            cut_off = raised(cut_off, STEPS - 1);
        }
    }

    /// Sets the settled terms that do not exceed a cut-off to 0. The next sweep drops their rows before any is made.
    fn empty_up_to(&mut self, cut_off: f64, per_unit: f64) -> Result<()> {
        let (terms, listed) = (&mut self.terms, &mut self.scratch.exchange.sweep.listed);
        terms.close_gaps();
        for sheet in 0..terms.sheets.labels.len() {
            listed.truncate(0);
            listed.add_group(terms, &mut std::iter::once(terms.whole(sheet)))?;
            let (batch, mut lost) = (listed.batch(0..listed.len()), Losses::default());
            let rows = batch.places.iter().zip(&*batch.values);
            for ((&place, &value), steps) in rows.zip(steps_to_remove(&batch, terms.keys, cut_off)) {
                let removed = if steps == 0 { value } else { 0.0 };
                row::set_value(&mut terms.sheets.bytes, place, value - removed);
                lost += Losses { squares: (removed * per_unit).powi(2), leaks: removed.abs() * per_unit };
            }
            self.losses += lost;
        }
        Ok(())
    }
}
