//! From a mask to the joined entries of its gates, with one lookup for each byte and no branch that depends on it.

use hashferry_core::{Budget, Buffer, Plain, Result};
use zerocopy::IntoBytes;

use crate::tables::{Join, Or, Product, Tables};

/// Multiplies the gates' numbers.
pub type Cosines = ByByte<Product<1>>;
/// Unites the gates' sets.
pub type Unions = ByByte<Or>;

/// A table for each byte of a mask.
pub struct ByByte<J: Join> {
    nibbles: Box<Tables<J>>,
    tables: Buffer<[J::Entry; 256]>,
    gates: usize,
}

impl<J: Join<Entry: Plain>> ByByte<J> {
    /// With no gates.
    pub fn new(budget: &Budget) -> Result<Self> {
        Ok(Self { nibbles: Box::new(Tables::empty()), tables: Buffer::zeroed(budget, 8)?, gates: 0 })
    }

    /// From the entries of up to 64 gates. A mask must have no others.
    pub fn set(&mut self, entries: impl ExactSizeIterator<Item = J::Entry>) {
        self.gates = entries.len();
        let mut all = [J::NEUTRAL; 64];
        all.iter_mut().zip(entries).for_each(|(own, entry)| *own = entry);
        self.nibbles.set(&all);
        for (byte, table) in self.tables.iter_mut().enumerate() {
            let ([lows, highs], is_used) = (self.nibbles.of_byte(byte), 8 * byte < self.gates);
            for (entries, &high) in table.as_chunks_mut().0.iter_mut().zip(if is_used { highs } else { &highs[..1] }) {
                *entries = lows.map(|low| J::join(low, high));
            }
        }
    }

    /// Sets the joined entries of many masks. A product's last bit may differ from that of [`lookup`](Self::lookup), but
    /// not between processors.
    #[inline(always)]
    pub fn of_all(&self, masks: &[u64], joined: &mut [J::Entry]) {
        joined.fill(J::NEUTRAL);
        if self.gates > 0 && !self.nibbles.join_by_vectors(masks, joined, None) {
            self.join_by_bytes(masks, joined);
        }
    }

    #[inline(always)]
    fn join_by_bytes(&self, masks: &[u64], joined: &mut [J::Entry]) {
        // A byte that is read by itself takes half the instructions of one that is cut from its word.
        let (tables, all) = (self.tables(), joined.iter_mut().zip(masks.as_bytes().as_chunks().0));
        let up_to = |bytes: usize, mask: &[u8; 8]| {
            let byte = |place: usize| mask[if cfg!(target_endian = "big") { 7 - place } else { place }];
            let entry = |place: usize| tables[place][usize::from(byte(place))];
            (1..bytes).map(entry).fold(entry(0), J::join)
        };
        match self.gates {
            ..=16 => all.for_each(|(joined, mask)| *joined = up_to(2, mask)),
            17..=32 => all.for_each(|(joined, mask)| *joined = up_to(4, mask)),
            _ => all.for_each(|(joined, mask)| *joined = up_to(8, mask)),
        }
    }

    /// Gives the joined entries of one mask.
    #[inline(always)]
    pub fn lookup(&self) -> impl Fn(u64) -> J::Entry + Copy {
        let (tables, gates) = (self.tables(), self.gates);
        #[inline(always)]
        move |mask| Self::join(tables, gates, |byte| (mask >> (8 * byte)) as u8)
    }

    #[inline(always)]
    fn tables(&self) -> &[[J::Entry; 256]; 8] {
        self.tables.first_chunk().expect("a table for each byte")
    }

    #[inline(always)]
    fn join(tables: &[[J::Entry; 256]; 8], gates: usize, byte: impl Fn(usize) -> u8) -> J::Entry {
        let entry = |place: usize| tables[place][usize::from(byte(place))];
        let two = |first: usize| J::join(entry(first), entry(first + 1));
        match gates {
            ..=16 => two(0),
            17..=32 => J::join(two(0), two(2)),
            _ => J::join(J::join(two(0), two(2)), J::join(two(4), two(6))),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::bits::mix;

    #[test]
    fn lookups_by_byte_give_the_bits_that_vectors_do() {
        let mut cosines = Cosines::new(&Budget::unlimited()).unwrap();
        for gates in (1..=64).rev() {
            cosines.set((0..gates).map(|gate| [f64::from(gate + gates).cos()]));
            let masks = Vec::from_iter((0..150).map(|row| mix(row) >> (64 - gates)));
            let [mut together, mut by_bytes] = [[[1.0]; 150]; 2];
            cosines.of_all(&masks, &mut together);
            cosines.join_by_bytes(&masks, &mut by_bytes);
            assert_eq!(together, by_bytes);
            assert!(
                masks.iter().zip(together).all(|(&mask, [own])| (own / cosines.lookup()(mask)[0] - 1.0).abs() < 1e-14)
            );
        }
    }
}
