//! Runs a stage's blocks, each in the cache.
//!
//! Between two pairs a term is only scaled. So a block first finds one factor for each end of a pair and for each
//! output, and then rotates. The backward pass does that again from the stage's inputs, which are all that the forward
//! pass leaves.

use hashferry_core::{Budget, Buffer, Result};
use hashferry_packed::tables::Lanes;
use multiversion::multiversion;

use super::rotate::{self, ByEnd, Pairs};
use super::slopes::Slopes;
use super::two::{rounded, times};
use crate::limits::SWOLLEN_FLOW_BYTES;
use crate::plan::Contents;
use crate::plan::block::Block;
use crate::plan::turns::Turns;

/// The products of cosines in one stage's blocks.
pub trait Factors<const L: usize> {
    /// Moves on to a block. `keys` are those that it was packed with.
    fn find(&mut self, block: &Block, keys: &[u8]) -> Result<()>;

    /// Those of the ends, since each one's pair before.
    fn of_ends<'a>(&'a self, block: &'a Block) -> impl ByEnd<L>;

    /// Those of the outputs, from each one's last pair until it is next used.
    fn of_outputs<'a>(&'a self, block: &'a Block) -> impl Iterator<Item = Lanes<L>>;

    /// Adds the slopes of the cosines, given the flow of each end and then of each output.
    fn add_slopes(&mut self, block: &Block, flows: &[Lanes<L>], gradient: &mut Slopes<'_, L>) -> Result<()>;
}

pub struct Scratch {
    pub block: Block,
    /// For each visit: its value or its adjoint.
    numbers: Buffer<f64>,
    /// For each end and then each output. Until an end's flow is known, it has the value before the pair.
    flows: Buffer<f64>,
}

impl Scratch {
    pub fn new(budget: &Budget) -> Self {
        Self { block: Block::new(budget), numbers: Buffer::new(budget), flows: Buffer::new(budget) }
    }

    #[inline(always)]
    pub fn make_room(&mut self, lanes: usize) -> Result<()> {
        self.numbers.set_len(self.block.visits() * lanes)?;
        self.flows.set_len((self.block.ends.len() + self.block.visits()) * lanes)
    }

    /// Returns the pages of a block far larger than usual, which only a large class makes.
    pub fn rest_if_swollen(&mut self, lanes: usize) {
        if self.flows.charged_bytes() > lanes as u64 * SWOLLEN_FLOW_BYTES {
            self.flows.rest();
        }
    }

    /// What one point takes, while no pass has had more.
    pub fn lane_bytes(&self) -> u64 {
        self.numbers.charged_bytes() + self.flows.charged_bytes()
    }
}

/// A stage at `L` points.
pub struct Stage<'a, const L: usize> {
    pub contents: Contents<'a>,
    /// The slots from the stage's first on.
    pub inputs: &'a mut [Lanes<L>],
    /// Those of the later stages.
    pub later: &'a mut [Lanes<L>],
    /// Those for the value, and those that leave the rank.
    pub outputs: [&'a mut [Lanes<L>]; 2],
    /// The stage that stands for the value.
    pub last: usize,
    /// There is one on the way back.
    pub gradient: Option<Slopes<'a, L>>,
}

/// Sets the outputs from the inputs or, given the adjoints of the outputs, replaces the inputs with theirs.
#[multiversion(targets("x86_64+avx512f+avx512vl+avx512dq+bmi1+bmi2+popcnt", "x86_64+avx2+bmi1+bmi2+popcnt"))]
pub fn run<'a, const L: usize, F: Factors<L>>(
    scratch: &mut Scratch,
    stage: Stage<'a, L>,
    turns: &Turns,
    factors: &mut F,
) -> Result<()> {
    let Stage { mut contents, mut inputs, later, mut outputs, last, mut gradient } = stage;
    while let Some(packed) = contents.blocks.next()? {
        scratch.block.unpack(&packed)?;
        scratch.make_room(L)?;
        factors.find(&scratch.block, packed.keys)?;
        let (block, sent) = (&scratch.block, scratch.block.waiting_past(0).visits);
        let (numbers, flows) = (scratch.numbers.as_chunks_mut::<L>().0, scratch.flows.as_chunks_mut::<L>().0);
        let own = inputs.split_off_mut(..block.spans().map(|span| span.fed.len()).sum()).expect("each has a slot");
        numbers.fill([0.0; L]);
        block.spans().for_each(|span| numbers[span.fed].copy_from_slice(&own[span.inputs]));
        rotate::forward(Pairs { block, turns, factors: factors.of_ends(block) }, numbers, flows, later);
        let Some(gradient) = &mut gradient else {
            for (value, factor) in numbers[..sent].iter_mut().zip(factors.of_outputs(block)) {
                *value = rounded(times(*value, factor));
            }
            for span in block.spans().take_while(|span| span.stage > 0) {
                let outputs = outputs[usize::from(span.stage < last)].split_off_mut(..span.leaving.len());
                outputs.expect("the outputs were counted").copy_from_slice(&numbers[span.leaving]);
                block.slots[span.slots]
                    .iter()
                    .zip(&numbers[span.staying])
                    .for_each(|(&slot, &value)| later[slot as usize] = value);
            }
            continue;
        };
        let adjoints = &mut flows[block.ends.len()..];
        for span in block.spans().take_while(|span| span.stage > 0) {
            let outputs = outputs[usize::from(span.stage < last)].split_off_mut(..span.leaving.len());
            adjoints[span.leaving].copy_from_slice(outputs.expect("the outputs were counted"));
            block.slots[span.slots]
                .iter()
                .zip(&mut adjoints[span.staying])
                .for_each(|(&slot, adjoint)| *adjoint = later[slot as usize]);
        }
        for ((number, flow), factor) in numbers[..sent].iter_mut().zip(adjoints).zip(factors.of_outputs(block)) {
            (*flow, *number) = (times(rounded(times(*number, factor)), *flow), rounded(times(*flow, factor)));
        }
        numbers[sent..].fill([0.0; L]);
        rotate::backward(Pairs { block, turns, factors: factors.of_ends(block) }, numbers, flows, Some(gradient));
        factors.add_slopes(block, &flows[..block.ends.len() + sent], gradient)?;
        block.spans().for_each(|span| own[span.inputs].copy_from_slice(&numbers[span.fed]));
    }
    Ok(())
}
