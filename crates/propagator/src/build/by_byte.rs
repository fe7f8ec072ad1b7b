//! From a mask to the joined entries of its gates, with one lookup for each byte and no branch that depends on it.

use hashferry_core::{Budget, Buffer, Plain, Result};
use hashferry_packed::tables::{Join, Or, Product};

pub type Cosines = ByByte<Product<1>>;
pub type Unions = ByByte<Or>;

pub struct ByByte<J: Join> {
    tables: Buffer<[J::Entry; 256]>,
    gates: usize,
}

impl<J: Join<Entry: Plain>> ByByte<J> {
    pub fn new(budget: &Budget) -> Result<Self> {
        Ok(Self { tables: Buffer::zeroed(budget, 8)?, gates: 0 })
    }

    /// From the entries of up to 64 gates. A mask must have no others.
    pub fn set(&mut self, entries: impl ExactSizeIterator<Item = J::Entry>) {
        self.gates = entries.len();
        let tables = &mut self.tables[..];
        tables.iter_mut().for_each(|table| table[0] = J::NEUTRAL);
        for (gate, entry) in entries.enumerate() {
            let (without, with) = tables[gate / 8].split_at_mut(1 << (gate % 8));
            with.iter_mut().zip(without).for_each(|(with, without)| *with = J::join(*without, entry));
        }
    }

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

impl Cosines {
    /// For masks whose bytes lie in planes.
    #[inline(always)]
    pub fn of_planes<const N: usize>(&self, planes: &[[u8; N]; 8], products: &mut [f64; N]) {
        let tables = self.tables();
        for (row, product) in products.iter_mut().enumerate() {
            [*product] = Self::join(tables, self.gates, |byte| planes[byte][row]);
        }
    }
}
