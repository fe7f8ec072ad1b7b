//! The live terms of a build that records nothing, which are all that it has.

use super::classes::{Classes, LAST_MASK};
use super::directory::Directory;
use super::home::{Home, SETTLED, Sweep};
use super::rotations::Rotations;
use super::{Build, Setting};
use crate::Result;
use crate::propagator::Algebra;
use crate::propagator::data::bits::{from_five, to_five};
use crate::propagator::data::key;
use crate::propagator::limits::BATCH;

/// One rank's share of an operator. Each term is on one rank, and no coefficient is 0.
#[derive(Clone, Copy)]
pub struct OwnTerms<'a>(&'a Home);

impl OwnTerms<'_> {
    /// Visits all of them, a batch at a time: the keys back to back, and their coefficients.
    pub fn each_batch(self, mut visit: impl FnMut(&[u64], &[f64]) -> Result<()>) -> Result<()> {
        let Home { directory, live_terms, live_values, .. } = self.0;
        let batch = (BATCH / directory.words).max(1);
        let mut keys = vec![0; batch * directory.words];
        for (terms, values) in live_terms.chunks(batch).zip(live_values.chunks(batch)) {
            for (key, &term) in keys.chunks_exact_mut(directory.words).zip(terms) {
                key::unpack(Directory::key_in(&directory.entries, from_five(term) as usize), key);
            }
            visit(&keys[..terms.len() * directory.words], values)?;
        }
        Ok(())
    }

    pub(in crate::propagator) fn coefficients(&self) -> &[f64] {
        &self.0.live_values
    }
}

impl Build {
    /// Applies the last stage's cosines, which the next stage would have done.
    pub fn settle(&mut self, setting: Setting<'_>) -> Result<OwnTerms<'_>> {
        let (last, next) = (self.take_owed(setting)?, Rotations::default());
        let maps = &mut self.scratch.sweep_maps;
        maps.clear();
        last.window.tests.add_to(maps, LAST_MASK);
        let classes = Classes::new(&next, setting.circuit.words(), 0, maps);
        let sweep = Sweep { maps, last: &last, next: &next, classes: &classes, threshold: setting.threshold };
        self.home.sweep(&sweep, &mut self.scratch.acted)?;
        Ok(OwnTerms(&self.home))
    }

    /// Rounds to 0 the coefficients under `negligible`, but for those that add to the value. Each gate that acts on a
    /// term shrinks it, so without this a long circuit's stages would mostly sweep terms that can no longer matter.
    pub fn drop_faded_terms(&mut self, negligible: f64, algebra: &mut dyn Algebra) -> Result<()> {
        let Home { directory, live_terms, live_values, .. } = &mut self.home;
        let (batch, mut next) = ((BATCH / directory.words).max(1), 0);
        let (mut places, mut keys, mut worths) = (Vec::new(), Vec::new(), Vec::new());
        loop {
            let faded = live_values[next..].iter().zip(next..).filter(|(value, _)| value.abs() < negligible);
            places.clear();
            places.extend(faded.map(|(_, place)| place).take(batch));
            let Some(last) = places.last() else { return Ok(()) };
            next = last + 1;
            keys.resize(places.len() * directory.words, 0);
            for (key, &place) in keys.chunks_exact_mut(directory.words).zip(&places) {
                let term = from_five(live_terms[place]) & !SETTLED;
                key::unpack(Directory::key_in(&directory.entries, term as usize), key);
            }
            worths.resize(places.len(), 0.0);
            algebra.worth(&keys, &mut worths)?;
            for (&place, _) in places.iter().zip(&worths).filter(|(_, worth)| **worth == 0.0) {
                live_values[place] = 0.0;
            }
        }
    }

    /// Makes the terms, once settled, those that another circuit's first gate meets.
    pub fn count_gates_anew(&mut self) {
        self.record.stages.truncate(1);
    }

    /// Over all ranks.
    pub fn pairs(&self) -> u64 {
        self.position.pairs
    }
}

impl Home {
    /// Just after a sweep, frees the terms that are 0, if they are a third of all. It overwrites their visits.
    pub fn drop_dead_terms(&mut self) {
        if 2 * self.directory.terms <= 3 * self.live_terms.len() {
            return;
        }
        let live = &mut self.live_terms[..];
        for (place, &term) in live.iter().enumerate() {
            self.directory.visit(from_five(term) as usize, place as u64);
        }
        // A dead term's visit may be any number, but no live one points back at it.
        self.directory.retain(|term, place, moved| {
            let own = live.get_mut(place as usize).filter(|own| from_five(**own) == term as u64);
            own.map(|own| *own = to_five(moved as u64)).is_some()
        });
    }
}
