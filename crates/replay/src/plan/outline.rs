//! All that a rank keeps of a stage in which it has no part. A deep circuit has many of those on each rank.

use hashferry_core::{Budget, Buffer, Result};

use crate::limits::STAGE_GATES;

const FLAG: u8 = 0x80;
const _: () = assert!(STAGE_GATES < FLAG as usize);

/// The stages from one running total to the next.
const STRIDE: usize = 64;

/// A stage, and the totals of those before it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Entry {
    pub gates: u32,
    pub is_flagged: bool,
    pub gates_before: u32,
    pub flags_before: u32,
}

/// A byte for each stage: how many gates it has, and one flag.
pub struct Outline {
    marks: Buffer<u8>,
    /// The gates and the flags up to the end of each whole stride.
    totals: Buffer<[u32; 2]>,
}

impl Outline {
    pub fn new(budget: &Budget) -> Self {
        Self { marks: Buffer::new(budget), totals: Buffer::new(budget) }
    }

    /// From its [`bytes`](Self::bytes).
    pub fn from_bytes(budget: &Budget, marks: Buffer<u8>) -> Result<Self> {
        let mut outline = Self { marks, totals: Buffer::new(budget) };
        outline.add_totals().map(|()| outline)
    }

    pub fn bytes(&self) -> &[u8] {
        &self.marks
    }

    pub fn len(&self) -> usize {
        self.marks.len()
    }

    pub fn push(&mut self, gates: u32, is_flagged: bool) -> Result<()> {
        self.marks.push(gates as u8 | (FLAG * u8::from(is_flagged)))?;
        self.add_totals()
    }

    pub fn truncate(&mut self, len: usize) {
        self.marks.truncate(len);
        self.marks.shrink_to_fit();
        self.totals.truncate(self.len() / STRIDE);
    }

    pub fn get(&self, place: usize) -> Entry {
        let (mark, [gates_before, flags_before]) = (self.marks[place], self.sum_from(place / STRIDE, place));
        Entry { gates: (mark & !FLAG).into(), is_flagged: mark >= FLAG, gates_before, flags_before }
    }

    /// The totals up to `end`, by way of those up to the start of a stride.
    fn sum_from(&self, stride: usize, end: usize) -> [u32; 2] {
        let start = stride.checked_sub(1).map_or([0; 2], |earlier| self.totals[earlier]);
        let add =
            |[gates, flags]: [u32; 2], &mark: &u8| [gates + u32::from(mark & !FLAG), flags + u32::from(mark / FLAG)];
        self.marks[stride * STRIDE..end].iter().fold(start, add)
    }

    fn add_totals(&mut self) -> Result<()> {
        (self.totals.len()..self.len() / STRIDE)
            .try_for_each(|stride| self.totals.push(self.sum_from(stride, (stride + 1) * STRIDE)))
    }
}

#[cfg(test)]
proptest::proptest! {
    #![proptest_config(proptest::prelude::ProptestConfig {
        rng_seed: proptest::test_runner::RngSeed::Fixed(3),
        cases: 64,
        ..Default::default()
    })]

    #[test]
    fn it_gives_back_what_was_pushed_and_not_cut_off(
        steps in proptest::collection::vec(proptest::option::weighted(0.7, (0..=64u32, proptest::bool::ANY)), 0..900),
    ) {
        let (budget, mut entries) = (Budget::unlimited(), Vec::<Entry>::new());
        let mut outline = Outline::new(&budget);
        for step in steps {
            if let Some((gates, is_flagged)) = step {
                let gates_before = entries.iter().map(|entry| entry.gates).sum();
                let flags_before = entries.iter().filter(|entry| entry.is_flagged).count() as u32;
                entries.push(Entry { gates, is_flagged, gates_before, flags_before });
                outline.push(gates, is_flagged).unwrap();
            } else if entries.pop().is_some() {
                outline.truncate(entries.len());
            }
        }
        let bytes = Buffer::collect(&budget, outline.bytes().iter().copied()).unwrap();
        for outline in [Outline::from_bytes(&budget, bytes).unwrap(), outline] {
            assert_eq!(Vec::from_iter((0..outline.len()).map(|place| outline.get(place))), entries);
        }
    }
}
