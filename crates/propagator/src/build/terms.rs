//! The terms that a rank holds with their keys. They have no index, and stay wherever their last class was.
//!
//! Rows are sorted into *bins* by their length. So a sweep's loops are all as long as the one before, and a row that
//! leaves just trades places with its bin's last.

use hashferry_core::engine::require;
use hashferry_core::{Budget, Buffer, Result, Save, World};
use hashferry_packed::key;

use super::first_order::FirstOrder;
use super::row::{self, HEAD_BYTES, SETTLED};

/// Keys with up to so many bytes that are not 0 have a bin for each count. Longer ones are filled up by an eighth at most.
const EXACT_BINS: usize = 64;

/// Rows are renamed in pieces of this size, after each of which their room is freed.
const RENAMED_BYTES: usize = 64 << 10;

/// A bin's number, and that of a row there.
#[derive(Clone, Copy)]
pub struct Place {
    pub bin: u8,
    pub row: u32,
}

/// The bin for keys with so many bytes that are not 0.
#[inline(always)]
fn bin_for(bytes: usize) -> usize {
    if bytes <= EXACT_BINS {
        return bytes;
    }
    let step = (bytes - 1).ilog2() as usize - 3;
    EXACT_BINS + 8 * (step - 3) + ((bytes - 1) >> step) - 7
}

/// The most such bytes that a bin's keys have.
#[inline(always)]
fn most_bytes_in(bin: usize) -> usize {
    bin.checked_sub(EXACT_BINS + 1).map_or(bin, |past| (9 + past % 8) << (3 + past / 8))
}

pub struct Bin {
    pub bytes: Buffer<u8>,
    pub row_bytes: usize,
    /// Those that are about to leave lie past these, until the bin is trimmed.
    pub rows: usize,
}

impl Bin {
    /// The bytes from a row on.
    #[inline(always)]
    pub fn from(&self, row: u32) -> &[u8] {
        &self.bytes[row as usize * self.row_bytes..]
    }

    #[inline(always)]
    pub fn row_mut(&mut self, row: u32) -> &mut [u8] {
        &mut self.bytes[row as usize * self.row_bytes..][..self.row_bytes]
    }

    /// Adds a row at the end, with `spare` more bytes that the caller must [trim](Self::trim).
    #[inline(always)]
    fn append(&mut self, spare: usize) -> Result<&mut [u8]> {
        require!(self.rows < u32::MAX as usize, "a process holds under 2^32 terms of one length; use more processes");
        let bytes = self.bytes.extend_by(self.row_bytes + spare)?;
        self.rows += 1;
        Ok(bytes)
    }

    #[inline(always)]
    pub fn trim(&mut self) {
        self.bytes.truncate(self.rows * self.row_bytes);
    }
}

pub struct Terms {
    pub words: usize,
    /// Where a row's key starts.
    pub key_at: usize,
    pub bins: Vec<Bin>,
    budget: Budget,
}

impl Terms {
    pub fn new(budget: &Budget, words: usize, has_first_orders: bool) -> Self {
        let key_at = HEAD_BYTES + usize::from(has_first_orders) * FirstOrder::BYTES;
        Self { words, key_at, bins: Vec::new(), budget: budget.clone() }
    }

    pub fn restore(world: &mut World, words: usize) -> Result<Self> {
        let (has_first_orders, bins): (bool, Vec<u8>) = world.restore_value("bins of terms")?.unwrap_or_default();
        let mut terms = Self::new(world.budget(), words, has_first_orders);
        for number in bins {
            let bin = terms.bin(number.into());
            bin.bytes = world.restore(&format!("terms of bin {number}"))?;
            bin.rows = bin.bytes.len() / bin.row_bytes;
        }
        Ok(terms)
    }

    pub fn save<'a>(&'a self, save: &mut Save<'a>) {
        let used = || self.bins.iter().zip(0u8..).filter(|(bin, _)| bin.rows > 0);
        save.value("bins of terms", &(self.has_first_orders(), Vec::from_iter(used().map(|(_, number)| number))));
        for (bin, number) in used() {
            save.rewrite(&format!("terms of bin {number}"), &bin.bytes);
        }
    }

    #[inline(always)]
    pub fn has_first_orders(&self) -> bool {
        self.key_at > HEAD_BYTES
    }

    pub fn len(&self) -> usize {
        self.bins.iter().map(|bin| bin.rows).sum()
    }

    /// The bytes from a row on.
    #[inline(always)]
    pub fn from(&self, place: Place) -> &[u8] {
        self.bins[usize::from(place.bin)].from(place.row)
    }

    #[inline(always)]
    pub fn row_mut(&mut self, place: Place) -> &mut [u8] {
        self.bins[usize::from(place.bin)].row_mut(place.row)
    }

    #[inline(always)]
    fn bin(&mut self, number: usize) -> &mut Bin {
        if number >= self.bins.len() {
            self.add_bins(number);
        }
        &mut self.bins[number]
    }

    #[cold]
    fn add_bins(&mut self, last: usize) {
        for number in self.bins.len()..=last {
            let row_bytes = self.key_at + self.words + most_bytes_in(number);
            self.bins.push(Bin { bytes: Buffer::new(&self.budget), row_bytes, rows: 0 });
        }
    }

    /// Adds a term at the end of its bin, with its value after the last stage.
    #[inline(always)]
    pub fn push(&mut self, key: &[u64], value: f64, first_order: FirstOrder, visit: u64) -> Result<Place> {
        let (key_at, has_first_orders) = (self.key_at, self.has_first_orders());
        let number = bin_for(key::packed_length(key) - key.len());
        let bin = self.bin(number);
        let (row_bytes, row) = (bin.row_bytes, bin.append(key::most_bytes(key.len()))?);
        row::set(row, value, visit | SETTLED);
        if has_first_orders {
            row::set_first_order(row, first_order);
        }
        let end = key_at + key::pack(key, &mut row[key_at..]);
        if end < row_bytes {
            row[end..row_bytes].fill(0);
        }
        bin.trim();
        Ok(Place { bin: number as u8, row: bin.rows as u32 - 1 })
    }

    /// The length of the row at the front of some bytes.
    #[inline(always)]
    pub fn row_bytes(&self, bytes: &[u8]) -> Option<usize> {
        let bin = bin_for(key::length(bytes.get(self.key_at..)?, self.words) - self.words);
        Some(self.key_at + self.words + most_bytes_in(bin))
    }

    /// Adds the row at the front of some bytes, and takes it off them.
    #[inline(always)]
    pub fn take_in(&mut self, bytes: &mut &[u8]) -> Result<Place> {
        let number = bin_for(key::length(&bytes[self.key_at..], self.words) - self.words);
        let bin = self.bin(number);
        row::copy(bytes.split_off(..bin.row_bytes).expect("the row is whole"), bin.append(0)?);
        Ok(Place { bin: number as u8, row: bin.rows as u32 - 1 })
    }

    /// How many rows each bin has.
    pub fn ends(&self) -> Vec<usize> {
        self.bins.iter().map(|bin| bin.rows).collect()
    }

    /// Drops the terms that were added since the bins had these [`ends`](Self::ends).
    pub fn truncate(&mut self, ends: &[usize]) {
        for (number, bin) in self.bins.iter_mut().enumerate() {
            bin.rows = ends.get(number).copied().unwrap_or(0);
            bin.trim();
        }
    }

    /// Frees the room of the rows that have left.
    pub fn free_spare(&mut self) {
        self.bins.iter_mut().for_each(|bin| bin.bytes.trim());
    }

    pub fn age(&mut self) {
        self.bins.iter_mut().for_each(|bin| bin.bytes.age());
    }

    /// Gives every row a first order of 0.
    pub fn add_first_orders(&mut self) -> Result<()> {
        self.key_at += FirstOrder::BYTES;
        for bin in &mut self.bins {
            let (old, new) = (bin.row_bytes, bin.row_bytes + FirstOrder::BYTES);
            bin.row_bytes = new;
            bin.bytes.set_len(bin.rows * new)?;
            let bytes = &mut bin.bytes[..];
            for row in (0..bin.rows).rev() {
                bytes.copy_within(row * old + HEAD_BYTES..(row + 1) * old, row * new + self.key_at);
                bytes.copy_within(row * old..row * old + HEAD_BYTES, row * new);
                row::set_first_order(&mut bytes[row * new..], FirstOrder::default());
            }
        }
        Ok(())
    }

    /// `rename` sets a key's image, and says whether the value changes its sign. The rows must be settled, with no first orders.
    pub fn rename(&mut self, rename: &dyn Fn(&[u64], &mut [u64]) -> bool) -> Result<()> {
        let [mut key, mut image] = [(); 2].map(|()| vec![0; self.words]);
        for mut bin in std::mem::take(&mut self.bins) {
            while bin.rows > 0 {
                let first = bin.rows.saturating_sub(RENAMED_BYTES.div_ceil(bin.row_bytes));
                for row in (first..bin.rows).map(|row| bin.from(row as u32)) {
                    key::unpack(&row[self.key_at..], &mut key);
                    let value = if rename(&key, &mut image) { -row::value(row) } else { row::value(row) };
                    self.push(&image, value, FirstOrder::default(), 0)?;
                }
                bin.rows = first;
                bin.trim();
                bin.bytes.trim();
            }
        }
        Ok(())
    }

    /// The bytes from each row on.
    pub fn iter(&self) -> impl Iterator<Item = &[u8]> {
        self.bins.iter().flat_map(|bin| (0..bin.rows as u32).map(|row| bin.from(row)))
    }

    /// Visits some terms, at most `batch` at a time: their keys back to back, and their rows.
    pub fn each_batch<'a>(
        &self,
        mut all: impl Iterator<Item = &'a [u8]>,
        batch: usize,
        mut visit: impl FnMut(&[u64], &[&[u8]]) -> Result<()>,
    ) -> Result<()> {
        let (mut keys, mut rows) = (Buffer::zeroed(&self.budget, batch.min(self.len()) * self.words)?, Vec::new());
        loop {
            rows.clear();
            for (key, row) in keys.chunks_exact_mut(self.words).zip(&mut all) {
                key::unpack(&row[self.key_at..], key);
                rows.push(row);
            }
            if rows.is_empty() {
                return Ok(());
            }
            visit(&keys[..rows.len() * self.words], &rows)?;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    #[test]
    fn each_length_has_the_first_bin_that_holds_it() {
        for bytes in (1..5000).chain([1 << 20, (1 << 20) + 1, 1 << 29]) {
            let bin = bin_for(bytes);
            assert!(most_bytes_in(bin - 1) < bytes && bytes <= most_bytes_in(bin) && bin < 256, "{bytes}");
            assert!(8 * most_bytes_in(bin) <= 9 * bytes);
        }
    }

    fn contents(terms: &Terms) -> BTreeMap<u64, Vec<u64>> {
        let mut found = BTreeMap::new();
        let mut note = |key: &[u64], row: &[u8]| {
            assert_eq!(row::value(row), row::visit(row) as f64);
            assert!(found.insert(row::visit(row), key.to_vec()).is_none());
        };
        let visit = |keys: &[u64], rows: &[&[u8]]| {
            keys.chunks(terms.words).zip(rows).for_each(|(key, row)| note(key, row));
            Ok(())
        };
        terms.each_batch(terms.iter(), 7, visit).unwrap();
        found
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), cases: 128, ..Default::default() })]

        #[test]
        fn terms_survive_moves_and_first_orders(
            words in prop_oneof![1..4usize, Just(12)],
            drawn in vec((any::<u64>(), 0..64u32, 0..3u8), 0..200),
        ) {
            let budget = Budget::unlimited();
            let (mut terms, mut expected) = (Terms::new(&budget, words, false), BTreeMap::new());
            for (&(bits, shift, _), visit) in drawn.iter().zip(1..) {
                expected.insert(visit, vec![bits >> shift; words]);
                terms.push(&expected[&visit], visit as f64, FirstOrder::default(), visit).unwrap();
            }
            let mut sent = Vec::new();
            for bin in &mut terms.bins {
                for number in (0..bin.rows as u32).rev() {
                    let visit = row::visit(bin.from(number));
                    match drawn[visit as usize - 1].2 {
                        0 => continue,
                        1 => sent.extend_from_slice(bin.row_mut(number)),
                        _ => drop(expected.remove(&visit)),
                    }
                    bin.rows -= 1;
                    row::swap(&mut bin.bytes, [number as usize, bin.rows].map(|row| row * bin.row_bytes), bin.row_bytes);
                }
                bin.trim();
            }
            let mut rest = &sent[..];
            while !rest.is_empty() {
                terms.take_in(&mut rest).unwrap();
            }
            prop_assert_eq!((terms.len(), &contents(&terms)), (expected.len(), &expected));
            terms.add_first_orders().unwrap();
            prop_assert!(terms.iter().all(|row| row::first_order(row) == FirstOrder::default()));
            prop_assert_eq!(contents(&terms), expected);
        }
    }
}
