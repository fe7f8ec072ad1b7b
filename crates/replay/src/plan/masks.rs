//! Finds which gates scale each visit of a block, in its own stage and in those that it waits through.
//!
//! It needs no key but each group's root's, since masks are linear: a visit's differs from its root's by those of the
//! shifts on its *path*, the gates that lead from there.

use std::ops::Deref;
use std::sync::Arc;

use hashferry_core::{Budget, Buffer, Result};
use hashferry_packed::key;
use hashferry_packed::linear::WordMap;
use hashferry_packed::tables::{Join, Tables};

use super::turns::{Course, TurnCache, Turns, Wanted};
use crate::limits::STAGE_GATES;
use crate::room::Rooms;
use crate::window::Window;

/// Keys by word: the first word of each, then the second, and so on.
pub struct Planes {
    words: usize,
    len: usize,
    planes: Buffer<u64>,
}

impl Planes {
    pub fn new(budget: &Budget, words: usize) -> Self {
        Self { words, len: 0, planes: Buffer::new(budget) }
    }

    pub fn list<'a>(&'a mut self, rooms: &mut Rooms<'a>) {
        rooms.push(&mut self.planes);
    }

    /// The keys are then undefined.
    #[inline(always)]
    pub fn resize(&mut self, len: usize) -> Result<()> {
        self.len = len;
        self.planes.set_len(len * self.words)
    }

    /// Takes keys that lie back to back, and returns their bytes.
    #[inline(always)]
    pub fn unpack(&mut self, packed: &[u8]) -> usize {
        let (planes, len, mut at) = (&mut self.planes[..], self.len, 0);
        for place in 0..len {
            at += key::each_word(&packed[at..], self.words, |word, bits| planes[word * len + place] = bits);
        }
        at
    }

    /// Takes the shifts of some of a stage's gates, and 0 for the others.
    pub fn set_shifts(&mut self, window: &Window, gates: u64) -> Result<()> {
        self.resize(window.len())?;
        self.planes.fill(0);
        for (gate, shift) in window.shifts().enumerate().filter(|(gate, _)| gates >> gate & 1 != 0) {
            shift.0.iter().for_each(|&(word, bits)| self.planes[word * self.len + gate] = bits);
        }
        Ok(())
    }

    pub fn pack(&self, bytes: &mut Buffer<u8>) -> Result<()> {
        let mut key = vec![0; self.words];
        (0..self.len).try_for_each(|place| {
            self.copy_key(place, &mut key);
            key::append(&key, bytes)
        })
    }

    fn copy_key(&self, place: usize, key: &mut [u64]) {
        key.iter_mut().zip(self.planes[place..].iter().step_by(self.len)).for_each(|(word, &bits)| *word = bits);
    }
}

/// From keys and paths to the masks of up to 64 tests.
pub struct Masker {
    /// The stage or the leg whose tests those are, if they are one's.
    stage: usize,
    /// For each word that is tested. Any beyond the first `tested` are spare.
    words: Vec<(usize, WordMap)>,
    tested: usize,
    /// What a path changes in a mask, if any changes anything.
    pub(super) changes: WordMap,
    pub has_changes: bool,
}

impl Masker {
    /// What one takes for each word that it tests, and once more beside those.
    pub const WORD_BYTES: usize = size_of::<(usize, WordMap)>();

    pub fn empty() -> Self {
        Self { stage: usize::MAX, words: Vec::new(), tested: 0, changes: WordMap::empty(), has_changes: false }
    }

    /// Takes each word that is tested, with the tests of each of its bits.
    pub fn set_tests(&mut self, columns: &[(usize, [u64; 64])]) {
        self.words.reserve_exact(columns.len().saturating_sub(self.words.len()));
        self.words.resize_with(self.words.len().max(columns.len()), || (0, WordMap::empty()));
        for ((word, map), (tested, columns)) in self.words.iter_mut().zip(columns) {
            *word = *tested;
            map.set(columns);
        }
        self.tested = columns.len();
    }

    /// Then takes the shifts of the gates that paths have.
    pub fn set_shifts(&mut self, shifts: &Planes) {
        let mut changes = [0; STAGE_GATES];
        self.of_keys(shifts, &mut changes[..shifts.len]);
        self.has_changes = changes != [0; STAGE_GATES];
        if self.has_changes {
            self.changes.set(&changes);
        }
    }

    /// Sets the masks of the first keys.
    #[inline(always)]
    pub(super) fn of_keys(&self, keys: &Planes, masks: &mut [u64]) {
        masks.fill(0);
        for (word, map) in &self.words[..self.tested] {
            map.add(&keys.planes[word * keys.len..][..masks.len()], masks);
        }
    }
}

/// From keys and paths to masks in one stage, and from those to the joined entries of their gates.
pub struct Lookup<J: Join> {
    pub turns: Arc<Turns>,
    masker: Box<Masker>,
    pub entries: Tables<J>,
    /// If it is a [leg's](super::legs): its first stage that is waited through, and the gates from there to each later one.
    first_stage: usize,
    passed: Vec<u64>,
}

impl<J: Join> Deref for Lookup<J> {
    type Target = Masker;

    #[inline(always)]
    fn deref(&self) -> &Masker {
        &self.masker
    }
}

impl<J: Join> Lookup<J> {
    /// Whether all visits of a group that wait through it have one mask.
    #[inline(always)]
    pub fn is_by_root(&self) -> bool {
        !self.has_changes && self.passed.is_empty()
    }

    /// Leaves in the masks of a block's outputs only those of a leg's gates that each waits through.
    #[inline(always)]
    pub fn cut_at_users(&self, block: &super::block::Block, masks: &mut [u64]) {
        let Some(all) = self.passed.last() else { return };
        for span in block.spans().take_while(|span| span.stage > self.first_stage) {
            let passed = self.passed.get(span.stage - self.first_stage - 1).unwrap_or(all);
            masks[span.leaving.start..span.staying.end].iter_mut().for_each(|mask| *mask &= passed);
        }
    }
}

/// The lookups for the blocks of one stage. The nearest stages keep theirs, and the others take turns at one more.
pub struct Lookups<'a, J: Join, F> {
    course: Course<'a>,
    cache: &'a mut TurnCache,
    shifts: &'a Planes,
    stage: usize,
    own: Arc<Turns>,
    near: Vec<Option<Lookup<J>>>,
    set_entries: F,
}

impl<'a, J: Join, F: Fn(&Turns, &mut [J::Entry])> Lookups<'a, J, F> {
    /// `own` and `shifts` are the stage's, and `set_entries` sets the entry of each of some gates.
    pub fn new(
        course: Course<'a>,
        cache: &'a mut TurnCache,
        shifts: &'a Planes,
        (stage, own): (usize, Arc<Turns>),
        set_entries: F,
    ) -> Self {
        let near = Vec::with_capacity((course.last - stage).min(cache.near_stages + 1));
        Self { course, cache, shifts, stage, own, near, set_entries }
    }

    /// How many lookups come before a stage's, and the number under which the cache has its turns.
    #[inline(always)]
    fn locate(&self, stage: usize) -> (usize, usize) {
        match self.cache.legs.as_ref().filter(|_| stage > self.stage) {
            Some(legs) => (1 + legs.leg(stage) - legs.leg(self.stage + 1), self.course.last + legs.leg(stage)),
            None => (stage - self.stage, stage),
        }
    }

    #[inline(always)]
    pub fn turns(&mut self, stage: usize) -> Result<Arc<Turns>> {
        let (place, stage) = self.locate(stage);
        match self.near.get(place) {
            Some(Some(lookup)) if lookup.masker.stage == stage => Ok(lookup.turns.clone()),
            _ if stage == self.stage => Ok(self.own.clone()),
            _ => self.cache.get(self.course, stage),
        }
    }

    /// What they are made from.
    #[inline(always)]
    pub fn sources(&mut self) -> (Course<'a>, &mut TurnCache, &'a Planes) {
        (self.course, self.cache, self.shifts)
    }

    /// Nothing for a stage none of whose gates acts on any term, or whose leg has come with an earlier stage.
    #[inline(always)]
    pub fn unless_blank(&mut self, stage: usize) -> Result<Option<&Lookup<J>>> {
        let is_blank = match self.cache.legs {
            Some(_) => self.locate(stage) == self.locate(stage - 1),
            None => !matches!(self.cache.wanted, Wanted::All) && self.cache.is_known_blank(stage),
        };
        if is_blank { Ok(None) } else { Ok(Some(self.get(stage)?).filter(|lookup| !lookup.turns.is_blank())) }
    }

    #[inline(always)]
    pub fn get(&mut self, stage: usize) -> Result<&Lookup<J>> {
        let (place, number) = self.locate(stage);
        let place = place.min(self.cache.near_stages);
        if !matches!(self.near.get(place), Some(Some(lookup)) if lookup.masker.stage == number) {
            self.make(place, stage, number)?;
        }
        Ok(self.near[place].as_ref().expect("it was made"))
    }

    #[inline(never)]
    fn make(&mut self, place: usize, stage: usize, number: usize) -> Result<()> {
        let (turns, mut entries) = (self.turns(stage)?, [J::NEUTRAL; STAGE_GATES]);
        self.near.resize_with(self.near.len().max(place + 1), || None);
        let lookup = self.near[place].get_or_insert_with(|| {
            let masker = self.cache.spare_masker(number).take().unwrap_or_else(|| Box::new(Masker::empty()));
            Lookup { turns: turns.clone(), masker, entries: Tables::empty(), first_stage: 0, passed: Vec::new() }
        });
        let legs = self.cache.legs.iter().filter(|_| number != stage);
        (lookup.first_stage, lookup.passed) = (stage, legs.flat_map(|legs| legs.masks_from(stage)).collect());
        (self.set_entries)(&turns, &mut entries[..turns.window.len()]);
        lookup.entries.set(&entries);
        if std::mem::replace(&mut lookup.masker.stage, number) != number {
            lookup.masker.set_tests(turns.window.tests.columns());
        }
        lookup.masker.set_shifts(self.shifts);
        lookup.turns = turns;
        Ok(())
    }

    /// Leaves the tests with the cache, since the next stage's outputs wait through much the same stages.
    pub fn put_away(mut self) {
        for lookup in self.near.iter_mut().rev() {
            if let Some(Lookup { masker, .. }) = lookup.take() {
                let spare = self.cache.spare_masker(masker.stage);
                *spare = Some(masker);
            }
        }
    }
}
