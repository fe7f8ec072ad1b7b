//! What replays follow: each stage's kept visits and pairs, in blocks of whole groups. It never changes once it is made.
//!
//! A visit has an *input* unless its stage makes the term, and an *output* if a later stage or the value needs it.
//! Inputs have slots in one array, in the order of their visits. A stage's outputs are sorted into *segments* by the
//! stage that they are for, the last first, and a retained round takes them to their slots.
//!
//! A stage's bytes are its segments and then its blocks. A block is its sizes, its pairs for each gate, its visits, its
//! pairs, and the keys of its roots. Each visit but a root names an earlier one, and the gate that leads from there.

use std::ops::Range;

use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::data::bits::{self, Reader, low_bits, set_bits, width_of};
use super::data::forest::Pair;
use super::limits::STAGE_GATES;
use crate::{Buffer, Layer, Result, Save, World};

#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct PlannedStage {
    pub first_gate: u32,
    pub end_gate: u32,
    /// Its bytes, which are none if this rank has no part in it.
    pub start: u64,
    pub end: u64,
    pub first_input: u64,
    pub first_worth: u64,
    /// A layer's handle, or one of the two below.
    pub exit: u64,
}

/// No rank has a visit in the stage.
pub const NO_EXIT: u64 = 0;
/// The stage and all after it are on rank 0. The slots of its outputs follow its bytes, in 4 bytes each.
pub const LOCAL_EXIT: u64 = u64::MAX;

impl PlannedStage {
    pub fn gates(&self) -> Range<usize> {
        self.first_gate as usize..self.end_gate as usize
    }

    pub fn layer(&self) -> Option<Layer> {
        (![NO_EXIT, LOCAL_EXIT].contains(&self.exit)).then_some(Layer(self.exit))
    }
}

/// The visits whose outputs are for one stage. The value counts as a stage after the last, and no output as stage 0.
#[derive(Clone, Copy)]
pub struct Segment {
    pub stage: u32,
    pub visits: u32,
    /// The roots whose groups have no output in an earlier segment. All from [`LAST_ROOT_SEGMENT`] on count for that.
    pub roots: u32,
}

/// A root has 6 bits for its segment.
pub const LAST_ROOT_SEGMENT: u32 = 63;

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct PlannedVisit {
    /// How far back its parent is, which is 0 for a root.
    pub back: u32,
    /// The gate that leads from there, or a root's segment.
    pub gate: u16,
    pub has_input: u16,
    pub segment: u32,
}

pub struct Plan {
    /// The last first, as they are pruned.
    pub stages: Buffer<PlannedStage>,
    pub bytes: Buffer<u8>,
    /// For each output that is for the value.
    pub worths: Buffer<f64>,
    /// The inputs of stage 0.
    pub seeds: Buffer<f64>,
}

impl Plan {
    pub fn new(world: &World) -> Self {
        let budget = world.budget();
        let (worths, seeds) = (Buffer::new(budget), Buffer::new(budget));
        Self { stages: Buffer::new(budget), bytes: Buffer::new(budget), worths, seeds }
    }

    pub fn restore(world: &mut World) -> Result<Self> {
        Ok(Self {
            stages: world.restore("planned stages")?,
            bytes: world.restore("planned blocks")?,
            worths: world.restore("planned worths")?,
            seeds: world.restore("planned seeds")?,
        })
    }

    pub fn save<'a>(&'a self, save: &mut Save<'a>) {
        save.append("planned stages", &self.stages)
            .append("planned blocks", &self.bytes)
            .append("planned worths", &self.worths)
            .append("planned seeds", &self.seeds);
    }

    /// A stage of a finished plan.
    pub fn stage(&self, number: usize) -> PlannedStage {
        self.stages[self.stages.len() - 1 - number]
    }

    /// The slots of a finished plan.
    pub fn inputs(&self) -> usize {
        self.stage(0).first_input as usize + self.seeds.len()
    }

    /// The most visits and roots in a stage, and the most visits, roots and pairs in a block.
    pub fn largest(&self) -> ([usize; 2], [usize; 3]) {
        let (mut in_stage, mut in_block) = ([0; 2], [0; 3]);
        let raise = |most: &mut [usize], counts: &[usize]| {
            most.iter_mut().zip(counts).for_each(|(most, &count)| *most = count.max(*most))
        };
        for &stage in self.stages.iter() {
            let mut sums = [0; 2];
            for block in self.open(stage).1 {
                sums = [sums[0] + block.visits, sums[1] + block.roots];
                raise(&mut in_block, &[block.visits, block.roots, block.pairs]);
            }
            raise(&mut in_stage, &sums);
        }
        (in_stage, in_block)
    }

    pub fn push_segments(&mut self, segments: &[Segment]) -> Result<()> {
        let numbers = segments.iter().flat_map(|segment| [segment.stage, segment.visits, segment.roots]);
        bits::append(&mut self.bytes, 32 + 96 * segments.len(), |writer| {
            [segments.len() as u32].into_iter().chain(numbers).for_each(|number| writer.put(number.into(), 32));
        })
    }

    /// `pairs` are in order of gates.
    #[inline(always)]
    pub fn push_block(&mut self, segments: usize, visits: &[PlannedVisit], pairs: &[Pair], keys: &[u8]) -> Result<()> {
        let widths = Widths::new(visits.len(), segments);
        let most_bits = 192 + 32 * STAGE_GATES + visits.len() * widths.visit() as usize + pairs.len() * 56;
        bits::append(&mut self.bytes, most_bits, |writer| {
            let runs = || pairs.chunk_by(|a, b| a.gate == b.gate);
            let gates = runs().fold(0u64, |gates, run| gates | 1 << run[0].gate);
            let roots = visits.iter().filter(|visit| visit.back == 0).count();
            [visits.len(), roots, pairs.len(), keys.len()].into_iter().for_each(|count| writer.put(count as u64, 32));
            [gates & low_bits(32), gates >> 32].into_iter().for_each(|half| writer.put(half, 32));
            runs().for_each(|run| writer.put(run.len() as u64, widths.slot));
            for visit in visits {
                let rest = u64::from(visit.gate) | u64::from(visit.has_input) << 6 | u64::from(visit.segment) << 7;
                writer.put(u64::from(visit.back) | rest << widths.slot, widths.visit());
            }
            pairs
                .iter()
                .for_each(|pair| writer.put(u64::from(pair.from) | u64::from(pair.to) << widths.slot, 2 * widths.slot));
        })?;
        self.bytes.extend_from_slice(keys)
    }

    /// A stage's segments, and its blocks.
    pub fn open(&self, stage: PlannedStage) -> (Vec<Segment>, Blocks<'_>) {
        let mut reader = Reader::new(&self.bytes[stage.start as usize..stage.end as usize]);
        let count = reader.take(32) as usize;
        let segments = (0..count).map(|_| Segment {
            stage: reader.take(32) as u32,
            visits: reader.take(32) as u32,
            roots: reader.take(32) as u32,
        });
        let segments = segments.collect();
        let start = stage.start as usize + if count == 0 { 0 } else { 4 + 12 * count };
        (segments, Blocks { bytes: &self.bytes, places: start..stage.end as usize, segments: count })
    }
}

#[derive(Clone, Copy)]
struct Widths {
    slot: u32,
    segment: u32,
}

impl Widths {
    fn new(visits: usize, segments: usize) -> Self {
        Self { slot: width_of(visits as u64 - 1), segment: width_of(segments as u64 - 1) }
    }

    #[inline(always)]
    fn visit(self) -> u32 {
        self.slot + 7 + self.segment
    }
}

#[derive(Clone)]
pub struct Blocks<'a> {
    bytes: &'a [u8],
    places: Range<usize>,
    segments: usize,
}

impl<'a> Iterator for Blocks<'a> {
    type Item = PlannedBlock<'a>;

    #[inline(always)]
    fn next(&mut self) -> Option<PlannedBlock<'a>> {
        let mut reader = (!self.places.is_empty()).then(|| Reader::new(&self.bytes[self.places.start..]))?;
        let [visits, roots, pairs, key_bytes] = [(); 4].map(|()| reader.take(32) as usize);
        let (gates, widths, counts) =
            (reader.take(32) | reader.take(32) << 32, Widths::new(visits, self.segments), reader);
        reader.skip((gates.count_ones() * widths.slot) as usize);
        let visit_fields = reader;
        reader.skip(visits * widths.visit() as usize);
        let pair_fields = reader;
        reader.skip(pairs * 2 * widths.slot as usize);
        let keys = reader.rest();
        self.places.start = self.bytes.len() - keys.len() + key_bytes;
        Some(PlannedBlock { visits, roots, pairs, keys, gates, widths, counts, visit_fields, pair_fields })
    }
}

#[derive(Clone, Copy)]
pub struct PlannedBlock<'a> {
    pub visits: usize,
    pub roots: usize,
    pub pairs: usize,
    /// The bytes from the keys of its roots on.
    pub keys: &'a [u8],
    gates: u64,
    widths: Widths,
    counts: Reader<'a>,
    visit_fields: Reader<'a>,
    pair_fields: Reader<'a>,
}

impl PlannedBlock<'_> {
    /// Each gate that has pairs, with the places of those.
    #[inline(always)]
    pub fn runs(&self) -> impl Iterator<Item = (usize, Range<usize>)> {
        let (mut counts, mut end) = (self.counts, 0);
        set_bits(self.gates).map(move |gate| {
            let start = end;
            end += counts.take(self.widths.slot) as usize;
            (gate, start..end)
        })
    }

    #[inline(always)]
    pub fn next_visit(&mut self) -> PlannedVisit {
        let field = self.visit_fields.take(self.widths.visit());
        let rest = field >> self.widths.slot;
        let back = (field & low_bits(self.widths.slot)) as u32;
        PlannedVisit { back, gate: rest as u16 & 63, has_input: rest as u16 >> 6 & 1, segment: (rest >> 7) as u32 }
    }

    /// The two visits of the next pair.
    #[inline(always)]
    pub fn next_pair(&mut self) -> [u32; 2] {
        let field = self.pair_fields.take(2 * self.widths.slot);
        [(field & low_bits(self.widths.slot)) as u32, (field >> self.widths.slot) as u32]
    }
}
