//! A block of the plan: whole groups, few enough to stay in the cache.
//!
//! Its visits are sorted into *parts* by the stage that uses their outputs, the last first. So the outputs that wait through
//! any one stage are the first. A part has four kinds of visits, in this order, so that values come and go in long runs:
//!
//! | has an input | its output stays in the rank |
//! | --- | --- |
//! | no | no |
//! | yes | no |
//! | yes | yes |
//! | no | yes |

use std::ops::Range;

use hashferry_core::{Budget, Buffer, Result};
use hashferry_packed::columns::{self, Column};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, transmute, transmute_mut, transmute_ref};

use crate::room::{Room, Rooms};

const COLUMNS: usize = 6;

/// A part counts its slots from a multiple of this, which takes about as many bits as its other numbers.
const PAGE_SLOTS: u32 = 2048;

type PartNumbers = [u32; size_of::<Part>() / size_of::<u32>()];

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub struct Part {
    /// That uses its outputs. The value counts as a stage after the last, and no output as stage 0.
    pub stage: u32,
    /// The visits and the roots of the front that it ends.
    pub end: u32,
    pub roots: u32,
    /// The visits before those that have inputs, and those.
    pub made_first: u32,
    pub fed: u32,
    /// The visits whose outputs stay, and the page that their slots count from.
    pub staying: u32,
    pub page: u32,
}

impl Part {
    #[inline(always)]
    fn all(numbers: &[u32]) -> &[Self] {
        let parts: &[PartNumbers] = numbers.as_chunks().0;
        transmute_ref!(parts)
    }

    #[inline(always)]
    pub fn all_mut(numbers: &mut [u32]) -> &mut [Self] {
        let parts: &mut [PartNumbers] = numbers.as_chunks_mut().0;
        transmute_mut!(parts)
    }
}

/// A part's places among the block's visits.
pub struct Span {
    pub stage: usize,
    /// Those with inputs, and the places of these among the block's.
    pub fed: Range<usize>,
    pub inputs: Range<usize>,
    /// Those whose outputs go to other ranks, to the value or nowhere.
    pub leaving: Range<usize>,
    pub staying: Range<usize>,
    /// Where the slots of those lie among the block's.
    pub slots: Range<usize>,
}

/// The first visits of a block, and the first roots, which are enough for those.
#[derive(Clone, Copy, Default)]
pub struct Front {
    pub visits: usize,
    pub roots: usize,
}

#[inline(always)]
pub fn ends_of(pairs: &Range<usize>) -> Range<usize> {
    2 * pairs.start..2 * pairs.end
}

/// A block, unpacked.
pub struct Block {
    /// The numbers of each [`Part`].
    pub parts: Buffer<u32>,
    /// For each run of pairs of one gate: that gate or its distinct angle, and where it ends.
    pub runs: Buffer<u32>,
    /// The visit at each end. Pair `p` goes from end `2p` to end `2p + 1`.
    pub ends: Buffer<u32>,
    /// With keys: the root of each [opener](super::groups), and how many of each run's pairs are of the first three kinds.
    /// With counts: the entry of each end, and of each output.
    pub scaling: [Buffer<u32>; 2],
    /// Those of the outputs that stay. They are packed less their parts' pages.
    pub slots: Buffer<u32>,
}

impl Block {
    pub fn new(budget: &Budget) -> Self {
        let [parts, runs, ends, first, second, slots] = [(); COLUMNS].map(|()| Buffer::new(budget));
        Self { parts, runs, ends, scaling: [first, second], slots }
    }

    #[inline(always)]
    fn columns(&mut self) -> [&mut Buffer<u32>; COLUMNS] {
        let [first, second] = &mut self.scaling;
        [&mut self.parts, &mut self.runs, &mut self.ends, first, second, &mut self.slots]
    }

    pub fn list<'a>(&'a mut self, rooms: &mut Rooms<'a>) {
        rooms.extend(self.columns().map(|column| column as &mut dyn Room));
    }

    pub fn release(&mut self) {
        self.columns().into_iter().for_each(Buffer::release);
    }

    /// `keys` are those of the roots, packed. `rates` are its [sums](super::rates) of those.
    #[inline(always)]
    pub fn pack(&mut self, keys: &[u8], rates: &[u8], bytes: &mut Buffer<u8>) -> Result<()> {
        for column in self.columns() {
            columns::append_by_rounds(bytes, column)?;
        }
        bytes.extend_from_slice(&(keys.len() as u64 | (rates.len() as u64) << 32).to_ne_bytes())?;
        bytes.extend_from_slice(rates)?;
        bytes.extend_from_slice(keys)
    }

    #[inline(always)]
    pub fn unpack(&mut self, packed: &PackedBlock<'_>) -> Result<()> {
        for (numbers, column) in self.columns().into_iter().zip(packed.columns) {
            column.unpack(numbers)?;
        }
        self.cut_runs(packed);
        let mut slots = &mut self.slots[..];
        for part in Part::all(&self.parts) {
            let own = slots.split_off_mut(..part.staying as usize).expect("each has a slot");
            own.iter_mut().for_each(|slot| *slot += part.page * PAGE_SLOTS);
        }
        Ok(())
    }

    /// Unpacks just the pairs of a [stretch](PackedBlock::stretch), in place of those of another.
    #[inline(never)]
    pub fn unpack_pairs(&mut self, stretch: &PackedBlock<'_>) -> Result<()> {
        let [_, runs, ends, entries, ..] = stretch.columns;
        runs.unpack(&mut self.runs)?;
        ends.unpack(&mut self.ends)?;
        self.cut_runs(stretch);
        entries.unpack(&mut self.scaling[0])
    }

    #[inline(always)]
    fn cut_runs(&mut self, stretch: &PackedBlock<'_>) {
        let pairs = self.pairs().len() as u32;
        self.runs
            .as_chunks_mut()
            .0
            .iter_mut()
            .for_each(|[_, end]| *end = end.saturating_sub(stretch.first_pair as u32).min(pairs));
    }

    /// Gives each column its length, or a little more, and unpacks only the parts.
    pub fn make_room(&mut self, packed: &PackedBlock<'_>) -> Result<()> {
        self.columns().into_iter().zip(packed.columns).try_for_each(|(numbers, column)| column.make_room(numbers))?;
        packed.columns[0].unpack(&mut self.parts)
    }

    #[inline(always)]
    pub fn push_part(&mut self, part: Part) -> Result<()> {
        let numbers: PartNumbers = transmute!(part);
        self.parts.extend_from_slice(&numbers)
    }

    /// Takes the slots of the outputs that stay, given that of each visit's.
    #[inline(always)]
    pub fn set_slots(&mut self, slot_of: impl Fn(usize) -> u32) -> Result<()> {
        self.slots.clear();
        for part in Part::all_mut(&mut self.parts) {
            let slots = self.slots.extend_by(part.staying as usize)?;
            slots.iter_mut().zip((part.end - part.staying) as usize..).for_each(|(slot, visit)| *slot = slot_of(visit));
            part.page = slots.iter().copied().min().unwrap_or(0) / PAGE_SLOTS;
            slots.iter_mut().for_each(|slot| *slot -= part.page * PAGE_SLOTS);
        }
        Ok(())
    }

    #[inline(always)]
    pub fn spans(&self) -> impl Iterator<Item = Span> {
        Part::all(&self.parts).iter().scan([0; 3], |starts, part| {
            let [end, fed, staying] = [part.end, part.fed, part.staying].map(|count| count as usize);
            let [start, input, slot] = std::mem::replace(starts, [end, starts[1] + fed, starts[2] + staying]);
            let first_fed = start + part.made_first as usize;
            Some(Span {
                stage: part.stage as usize,
                fed: first_fed..first_fed + fed,
                inputs: input..input + fed,
                leaving: start..end - staying,
                staying: end - staying..end,
                slots: slot..slot + staying,
            })
        })
    }

    #[inline(always)]
    pub fn visits(&self) -> usize {
        Part::all(&self.parts).last().map_or(0, |part| part.end as usize)
    }

    #[inline(always)]
    pub fn roots(&self) -> usize {
        Part::all(&self.parts).last().map_or(0, |part| part.roots as usize)
    }

    /// The last stage that uses any of its outputs.
    #[inline(always)]
    pub fn furthest(&self) -> usize {
        Part::all(&self.parts).first().map_or(0, |part| part.stage as usize)
    }

    /// Each run's gate or distinct angle, and its pairs.
    #[inline(always)]
    pub fn runs(&self) -> impl DoubleEndedIterator<Item = (usize, Range<usize>)> {
        let runs = self.runs.as_chunks::<2>().0;
        (0..runs.len()).map(|run| {
            let start = run.checked_sub(1).map_or(0, |earlier| runs[earlier][1]);
            (runs[run][0] as usize, start as usize..runs[run][1] as usize)
        })
    }

    #[inline(always)]
    pub fn pairs(&self) -> &[[u32; 2]] {
        self.ends.as_chunks().0
    }

    /// The visits with outputs for stages after this one.
    #[inline(always)]
    pub fn waiting_past(&self, stage: usize) -> Front {
        let parts = Part::all(&self.parts);
        let front = |part: &Part| Front { visits: part.end as usize, roots: part.roots as usize };
        parts[..parts.partition_point(|part| part.stage as usize > stage)].last().map(front).unwrap_or_default()
    }

    /// The stages after this one that some output waits through, in runs that the same visits wait through, the nearest first.
    #[inline(always)]
    pub fn fronts(&self, stage: usize) -> impl DoubleEndedIterator<Item = (Range<usize>, Front)> {
        let parts = Part::all(&self.parts);
        (0..parts.partition_point(|part| part.stage as usize > stage + 1)).rev().map(move |place| {
            let (part, nearer) = (parts[place], parts.get(place + 1).map_or(0, |nearer| nearer.stage as usize));
            (
                nearer.max(stage + 1)..part.stage as usize,
                Front { visits: part.end as usize, roots: part.roots as usize },
            )
        })
    }

    /// The stages after this one that some output waits through, each with the visits that do.
    #[inline(always)]
    pub fn waits(&self, stage: usize) -> impl DoubleEndedIterator<Item = (usize, Front)> {
        self.fronts(stage).flat_map(|(stages, front)| stages.map(move |later| (later, front)))
    }
}

#[derive(Clone, Copy)]
pub struct PackedBlock<'a> {
    columns: [Column<'a>; COLUMNS],
    first_pair: usize,
    /// The bytes from the keys of its roots on.
    pub keys: &'a [u8],
    pub rates: &'a [u8],
    /// What follows it.
    pub rest: &'a [u8],
}

impl<'a> PackedBlock<'a> {
    /// Takes a block off the front of some bytes.
    #[inline(always)]
    pub fn take(bytes: &mut &'a [u8]) -> Self {
        let columns = [(); COLUMNS].map(|()| Column::take(bytes));
        let (&lengths, rest) = bytes.split_first_chunk().expect("a block has the lengths of its keys and rates");
        let (rates, keys) = rest.split_at((u64::from_ne_bytes(lengths) >> 32) as usize);
        *bytes = &keys[u64::from_ne_bytes(lengths) as u32 as usize..];
        Self { columns, first_pair: 0, keys, rates, rest: bytes }
    }

    #[inline(always)]
    pub fn pairs(&self) -> usize {
        self.columns[2].len / 2
    }

    /// The block with only some of its pairs. Unless those are all, it must have counts.
    #[inline(always)]
    pub fn stretch(mut self, pairs: Range<usize>) -> Self {
        if pairs.len() < self.pairs() {
            self.columns[2..4].iter_mut().for_each(|column| *column = column.part(2 * pairs.start, 2 * pairs.len()));
        }
        Self { first_pair: pairs.start, ..self }
    }
}
