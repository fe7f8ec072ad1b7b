//! The terms that a rank holds with their keys. They have no index and no order, and stay wherever their last class was.

use std::ops::Range;

use hashferry_core::{Budget, Buffer, Result, Save, World, prefetch};
use hashferry_packed::batch::Gfni;
use hashferry_packed::folded::Keys;
use hashferry_packed::unaligned::write;
use hashferry_packed::ways::Fork;

use super::first_order::FirstOrder;
use super::lens::Numbers;
use super::listed::{Batch, Front, Listed, Picked};
use super::live::Cosines;
use super::row::{self, Form, SETTLED_TAG, VALUE_BYTES};
use super::sheets::{Pile, Sheets};
use crate::limits::{BATCH, MOST_PLAIN_WORDS};

pub const FORM: &str = "form of terms";
pub const LARGEST_SINE: &str = "largest sine";
pub const RECENT_SINES: &str = "recent sines";

/// While a sweep copies rows, it fetches those that lie so far ahead.
const AHEAD_BYTES: usize = 16 << 10;

/// Trotter steps of up to so many stages never lower the sine by which rows are quiet.
const RECENT_SWEEPS: u32 = 8;

pub struct Terms {
    pub words: usize,
    pub keys: Keys,
    pub sheets: Sheets,
    /// The numbers that a term has.
    form: Form,
    /// The bytes that a tag loses as it arrives in this stage.
    pub implied_tag_bytes: usize,
    /// The terms that have been added since the gaps were last closed.
    made: Pile,
    /// Likewise those that are still due the last stage's cosines.
    due: Pile,
    /// That by which rows are [quiet](Form::QUIET). The last sweep has met no larger.
    pub largest_sine: f64,
    /// The last few sweeps, and the largest that they have met.
    pub recent_sines: (u32, f64),
    /// The most of a path that any gate of the circuit hands on, once there are first orders.
    pub largest_share: Option<f64>,
    gfni: Option<Gfni>,
    budget: Budget,
}

/// A term that is to be added.
pub struct NewTerm<'a> {
    pub key: &'a [u64],
    pub numbers: Numbers,
    pub visit: u64,
}

impl Terms {
    pub fn new(budget: &Budget, words: usize, form: Form) -> Self {
        Self::of_form(
            budget,
            words,
            if Fork::FoldedRows.take(words > MOST_PLAIN_WORDS) { form.with(Form::FOLDED) } else { form },
        )
    }

    pub fn of_form(budget: &Budget, words: usize, form: Form) -> Self {
        let keys = if form.has(Form::FOLDED) { Keys::folded(words) } else { Keys::plain(words) };
        let sheets = Sheets::new(budget, Form::ALL.head_bytes() + keys.most_bytes());
        Self {
            words,
            keys,
            implied_tag_bytes: 0,
            sheets,
            form,
            made: Pile::EMPTY,
            due: Pile::EMPTY,
            largest_sine: 0.0,
            recent_sines: (0, 0.0),
            largest_share: None,
            gfni: Gfni::detect(),
            budget: budget.clone(),
        }
    }

    pub fn restore(world: &mut World, words: usize) -> Result<Self> {
        let form = world.restore::<Form>(FORM)?.first().copied().unwrap_or(Form::BARE);
        let mut terms = Self::of_form(world.budget(), words, form);
        terms.largest_sine = world.restore_value(LARGEST_SINE)?.unwrap_or_default();
        terms.recent_sines = world.saved().optional_value(RECENT_SINES)?.unwrap_or_default();
        terms.sheets.restore(world).map(|()| terms)
    }

    pub fn save<'a>(&'a self, save: &mut Save<'a>) {
        save.value(LARGEST_SINE, &self.largest_sine).value(RECENT_SINES, &self.recent_sines);
        self.sheets.save(save.rewrite(FORM, std::slice::from_ref(&self.form)));
    }

    #[inline(always)]
    pub fn form(&self) -> Form {
        self.form
    }

    /// That of the rows in the piles of this stage.
    #[inline(always)]
    pub fn arrived_form(&self) -> Form {
        self.form.with_tag_less(self.implied_tag_bytes)
    }

    #[inline(always)]
    pub fn visit(&self, place: usize) -> u64 {
        row::visit(&self.sheets.bytes, place, self.form)
    }

    #[inline(always)]
    pub fn has_first_orders(&self) -> bool {
        self.form.has(Form::FIRST_ORDER)
    }

    /// Before a sweep. After a stretch of weak gates more rows count as quiet, though a strong one must then look at them all.
    pub fn meet_sine(&mut self, sine: f64) {
        let (sweeps, largest) = (self.recent_sines.0 + 1, self.recent_sines.1.max(sine));
        self.recent_sines = if sweeps < RECENT_SWEEPS { (sweeps, largest) } else { (0, 0.0) };
        let has_fallen = sweeps >= RECENT_SWEEPS && 4.0 * largest < self.largest_sine;
        self.largest_sine = if has_fallen { 2.0 * largest } else { self.largest_sine.max(sine) };
    }

    /// Gives every term a first order of 0.
    pub fn add_first_orders(&mut self) {
        (self.form, self.made) = (self.form.with(Form::FIRST_ORDER), Pile::EMPTY);
    }

    pub fn len(&self) -> usize {
        self.sheets.rows()
    }

    #[inline(always)]
    pub fn whole(&self, sheet: usize) -> Front {
        Front { sheet, rows: self.sheets.labels[sheet].rows.into() }
    }

    /// All sheets that have rows.
    pub fn fronts(&self) -> impl Iterator<Item = Front> + Clone {
        (0..self.sheets.labels.len()).map(|sheet| self.whole(sheet)).filter(|front| front.rows > 0)
    }

    /// Adds a term, with its value after the last stage.
    pub fn push(&mut self, key: &[u64], value: f64, visit: u64) -> Result<()> {
        self.add(
            NewTerm { key, numbers: Numbers { value, first_order: FirstOrder::default() }, visit },
            Cosines::Applied,
        )
    }

    #[inline(never)]
    fn add(&mut self, term: NewTerm<'_>, cosines: Cosines) -> Result<()> {
        match cosines {
            Cosines::Applied => self.extend([term]),
            Cosines::Due => self.extend_pile(self.due, self.form, [term]).map(|pile| self.due = pile),
        }
    }

    #[inline(always)]
    pub fn extend<'a>(&mut self, terms: impl IntoIterator<Item = NewTerm<'a>>) -> Result<()> {
        self.made = self.extend_pile(self.made, self.form.with(Form::SETTLED), terms)?;
        Ok(())
    }

    /// Adds a term that has no visit, with its value before the last stage.
    pub fn push_due(&mut self, key: &[u64], value: f64) -> Result<()> {
        let numbers = Numbers { value, first_order: FirstOrder::default() };
        self.add(NewTerm { key, numbers, visit: 0 }, Cosines::Due)
    }

    #[inline(always)]
    fn extend_pile<'a>(
        &mut self,
        mut pile: Pile,
        form: Form,
        terms: impl IntoIterator<Item = NewTerm<'a>>,
    ) -> Result<Pile> {
        let keys = self.keys;
        let (gfni, mut bytes, head_bytes) = (self.gfni, &mut self.sheets.bytes[..], form.head_bytes());
        for NewTerm { key, numbers, visit } in terms {
            if !pile.has_room(head_bytes + keys.most_bytes()) && !pile.has_room(head_bytes + keys.packed_length(key)) {
                pile = self.sheets.add_sheet(pile, form)?;
                bytes = &mut self.sheets.bytes[..];
            }
            let place = pile.next() + head_bytes;
            numbers.write(bytes, place, form, visit);
            let packed = &mut bytes[place..];
            pile.add(
                head_bytes + if let Some(gfni) = gfni { gfni.pack(keys, key, packed) } else { keys.pack(key, packed) },
            );
        }
        self.sheets.label_top(pile);
        Ok(pile)
    }

    /// Sets the keys of some rows, back to back.
    #[inline(always)]
    pub fn unpack(&self, places: impl Iterator<Item = usize>, keys: &mut [u64]) {
        let bytes = &self.sheets.bytes[..];
        for (key, place) in keys.chunks_exact_mut(self.words).zip(places) {
            match self.gfni {
                Some(gfni) => gfni.unpack(self.keys, &bytes[place..], key),
                None => self.keys.unpack(&bytes[place..], key),
            }
        }
    }

    /// Copies some rows to a pile, with the numbers that the batch has for them, and with tags if their form has any.
    #[inline(always)]
    pub fn copy(
        &mut self,
        batch: &Batch<'_>,
        picked: &Picked,
        tags: &[u32; BATCH],
        pile: &mut Pile,
        form: Form,
    ) -> Result<()> {
        let (mut entries, head_bytes, mut starts) = (picked.entries(), form.head_bytes(), [0; BATCH]);
        let copied_bytes = VALUE_BYTES + form.visit_bytes();
        while let Some(&first) = entries.first() {
            if !pile.has_room(head_bytes + batch.lengths[usize::from(first)] as usize) {
                *pile = self.sheets.add_sheet(*pile, form)?;
            }
            let (bytes, start) = (&mut self.sheets.bytes[..], pile.next());
            let (count, used) = fill(
                bytes,
                (batch, tags),
                entries,
                start..start + pile.room(),
                [head_bytes, copied_bytes],
                &mut starts,
            );
            pile.add_all(count, used);
            let copied = entries.split_off(..count).expect("it has copied no more");
            let rows = || copied.iter().zip(&starts).map(|(&entry, &own)| (usize::from(entry), start + own as usize));
            if form.has(Form::FIRST_ORDER) {
                rows().for_each(|(entry, start)| {
                    row::set_first_order(bytes, start + head_bytes, form, batch.first_orders[entry])
                });
            }
        }
        Ok(())
    }

    /// Drops the terms that have been added since the gaps were last closed.
    pub fn drop_made(&mut self) {
        self.sheets.free_pile(std::mem::replace(&mut self.made, Pile::EMPTY));
    }

    /// See [`Sheets::close_gaps`].
    pub fn close_gaps(&mut self) {
        (self.made, self.due) = (Pile::EMPTY, Pile::EMPTY);
        self.sheets.close_gaps();
    }

    /// `rename` sets a key's image, and says whether the value changes its sign. The rows must be settled, with no first orders.
    pub fn rename(&mut self, rename: &dyn Fn(&[u64], &mut [u64]) -> bool) -> Result<()> {
        self.rewrite(self.form, Cosines::Applied, rename)
    }

    /// Gives all visits one more byte. `cosines` says whether any row may be due the last stage's.
    pub fn lengthen_visits(&mut self, cosines: Cosines) -> Result<()> {
        self.rewrite(self.form.with_longer_visit(), cosines, &|key, image| {
            image.copy_from_slice(key);
            false
        })
    }

    fn rewrite(&mut self, form: Form, cosines: Cosines, rename: &dyn Fn(&[u64], &mut [u64]) -> bool) -> Result<()> {
        let ([mut key, mut image], mut listed) = ([(); 2].map(|()| vec![0; self.words]), Listed::new(&self.budget));
        self.close_gaps();
        let old = std::mem::replace(&mut self.form, form);
        for sheet in 0..self.sheets.labels.len() {
            listed.truncate(0);
            listed.add_group(self, &mut std::iter::once(self.whole(sheet)))?;
            let batch = listed.batch(0..listed.len());
            for (entry, &place) in batch.places.iter().enumerate() {
                self.keys.unpack(&self.sheets.bytes[place..], &mut key);
                let (mut numbers, visit) = (Numbers::of(&batch, entry), row::visit(&self.sheets.bytes, place, old));
                numbers.value *= if rename(&key, &mut image) { -1.0 } else { 1.0 };
                let is_due = cosines == Cosines::Due && batch.tags[entry] & u32::from(SETTLED_TAG) == 0;
                self.add(
                    NewTerm { key: &image, numbers, visit },
                    if is_due { Cosines::Due } else { Cosines::Applied },
                )?;
            }
            self.sheets.free(sheet);
        }
        self.close_gaps();
        Ok(())
    }

    /// Visits all rows, a few sheets at a time.
    pub fn each_group(&self, mut visit: impl FnMut(&mut Listed) -> Result<()>) -> Result<()> {
        let (mut listed, mut fronts) = (Listed::new(&self.budget), self.fronts());
        while listed.add_group(self, &mut fronts)? {
            visit(&mut listed)?;
            listed.truncate(0);
        }
        Ok(())
    }

    /// Visits the terms whose values are wanted, at most `batch` at a time: their keys back to back, and their places.
    pub fn each_batch(
        &self,
        batch: usize,
        is_wanted: impl Fn(f64) -> bool,
        mut visit: impl FnMut(&[u64], &[usize]) -> Result<()>,
    ) -> Result<()> {
        let (mut keys, mut places) = (Buffer::new(&self.budget), Vec::new());
        let mut flush = |places: &[usize]| {
            keys.set_len(places.len() * self.words)?;
            unpack_all(self, places, &mut keys);
            visit(&keys, places)
        };
        self.each_group(|listed| {
            let rows = listed.places.iter().zip(listed.values.iter());
            places.extend(rows.filter(|(_, value)| is_wanted(**value)).map(|(&place, _)| place));
            places.chunks_exact(batch).try_for_each(&mut flush)?;
            places.drain(..places.len() / batch * batch);
            Ok(())
        })?;
        places.chunks(batch).try_for_each(flush)
    }
}

/// Copies rows into some room until it is full, and lists where they start there. Of each head, only the last bytes are
/// copied, and any before them start with the tag. Returns the number of rows, and what they take.
#[multiversion::multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
fn fill<'a>(
    bytes: &mut [u8],
    rows: (&Batch<'a>, &[u32; BATCH]),
    entries: &[u8],
    room: Range<usize>,
    head: [usize; 2],
    starts: &mut [u32; BATCH],
) -> (usize, usize) {
    let (batch, tags) = rows;
    let (places, lengths, values) =
        (batch.places, &batch.lengths[..batch.places.len()], &batch.values[..batch.places.len()]);
    let mut fill = std::convert::identity(
        #[inline(always)]
        |head_bytes: usize, copied_bytes: usize| {
            let mut next = room.start;
            for (count, (&entry, start)) in entries.iter().zip(&mut *starts).enumerate() {
                let (from, length, to) =
                    (places[usize::from(entry)], lengths[usize::from(entry)] as usize, next + head_bytes);
                if to + length > room.end {
                    return (count, next - room.start);
                }
                prefetch(bytes, from + AHEAD_BYTES);
                if head_bytes > copied_bytes {
                    write(bytes, next, tags[usize::from(entry)].to_le_bytes());
                }
                if head_bytes > copied_bytes + row::TAG_BYTES {
                    *start = (next - room.start) as u32;
                }
                row::copy_within(bytes, from.wrapping_sub(copied_bytes), to - copied_bytes, copied_bytes + length);
                row::set_value(bytes, to, values[usize::from(entry)]);
                next = to + length;
            }
            (entries.len(), next - room.start)
        },
    );
    // With constant sizes the loop keeps all that it needs in registers. These are a value, with or without a short visit and a tag.
    match head {
        [8, _] => fill(8, 8),
        [11, _] => fill(11, 8),
        [12, _] => fill(12, 12),
        [15, _] => fill(15, 12),
        [head_bytes, copied_bytes] => fill(head_bytes, copied_bytes),
    }
}

vectorized! {
    fn unpack_all(terms: &Terms, places: &[usize], keys: &mut [u64]) {
        terms.unpack(places.iter().copied(), keys);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::super::undo::UndoLog;
    use super::*;

    /// By visit: the key, the value and the size of the first order.
    fn contents(terms: &Terms) -> BTreeMap<u64, (Vec<u64>, f64, f64)> {
        let mut found = BTreeMap::new();
        let visit = |listed: &mut Listed| {
            let batch = listed.batch(0..listed.len());
            for (entry, &place) in batch.places.iter().enumerate() {
                let (mut key, Numbers { value, first_order }) = (vec![0; terms.words], Numbers::of(&batch, entry));
                terms.unpack([place].into_iter(), &mut key);
                assert_eq!(terms.keys.packed_length(&key), batch.lengths[entry] as usize);
                assert!(found.insert(terms.visit(place), (key, value, first_order.size())).is_none());
            }
            Ok(())
        };
        terms.each_group(visit).unwrap();
        assert_eq!(found.len(), terms.len());
        found
    }

    /// Copies the rows that are wanted to a pile with tags, and frees all others.
    fn move_all(terms: &mut Terms, is_wanted: impl Fn(f64) -> bool) {
        let (mut listed, mut pile) = (Listed::new(&terms.budget), Pile::EMPTY);
        terms.close_gaps();
        for sheet in 0..terms.sheets.labels.len() {
            listed.truncate(0);
            listed.add_group(terms, &mut [terms.whole(sheet)].into_iter()).unwrap();
            let batch = listed.batch(0..listed.len());
            let picked = Picked::new(batch.values.iter().map(|&value| is_wanted(value)));
            terms.copy(&batch, &picked, &[0; BATCH], &mut pile, terms.form.with(Form::TAG)).unwrap();
            terms.sheets.free(sheet);
        }
        terms.sheets.label_top(pile);
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), cases: 64, ..Default::default() })]

        #[test]
        fn terms_survive_moves_in_little_room_and_a_stage_that_is_undone(
            words in prop_oneof![1..10usize, Just(40)],
            (has_first_orders, uses_vectors) in any::<(bool, bool)>(),
            drawn in vec((any::<u64>(), 0..64u32), 0..3000),
        ) {
            let world = hashferry_core::local::worlds(1, Default::default()).unwrap().remove(0);
            let (mut terms, mut expected) = (Terms::new(world.budget(), words, Form::VISIT), BTreeMap::new());
            terms.gfni = terms.gfni.filter(|_| uses_vectors);
            for (&(bits, shift), visit) in drawn.iter().zip(1..) {
                let key = Vec::from_iter((0..words as u32).map(|word| (bits >> shift).rotate_left(8 * word)));
                terms.push(&key, visit as f64, visit).unwrap();
                expected.insert(visit, (key, visit as f64, 0.0));
            }
            let sheets = terms.sheets.labels.len();
            move_all(&mut terms, |value| value % 4.0 != 0.0);
            expected.retain(|visit, _| visit % 4 != 0);
            prop_assert!(terms.sheets.labels.len() <= sheets + 2);
            if has_first_orders {
                terms.add_first_orders();
                move_all(&mut terms, |_| true);
            }
            prop_assert_eq!(&contents(&terms), &expected);

            let (mut log, mut places) = (UndoLog::new(&world), Vec::new());
            terms.each_batch(9, |value| value % 3.0 == 0.0, |_, own| { places.extend(own); Ok(()) }).unwrap();
            places.sort_by_key(|place: &usize| place % 5);
            places.chunks(100).for_each(|places| log.note(&mut terms, places.iter().copied()).unwrap());
            let other = Numbers { value: -1.0, first_order: zerocopy::transmute!([0.5f64; 2]) };
            for &place in &places {
                other.write(&mut terms.sheets.bytes, place, terms.form, 0);
                terms.push(&vec![7; words], 1.0, 0).unwrap();
            }
            terms.drop_made();
            log.undo(&mut terms).unwrap();
            terms.close_gaps();
            prop_assert!(terms.sheets.labels.iter().all(|label| label.rows > 0));
            prop_assert_eq!(contents(&terms), expected);
        }
    }
}
