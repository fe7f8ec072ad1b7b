//! Runs a stage's blocks, each in the cache.
//!
//! Between two pairs a term is only scaled. So a block first finds one factor for each end of a pair and for each
//! output, and then rotates. The backward pass does that again from the stage's inputs, which are all that the forward
//! pass leaves.

use std::ops::Range;

use hashferry_core::{Budget, Buffer, Result};
use hashferry_packed::tables::{Lanes, zip};
use multiversion::multiversion;

use super::slopes::Slopes;
use crate::limits::NEGLIGIBLE_IN_REPLAY;
use crate::limits::SWOLLEN_FLOW_BYTES;
use crate::plan::Contents;
use crate::plan::block::Block;
use crate::plan::turns::Turns;

#[inline(always)]
pub fn times<const L: usize>(a: Lanes<L>, b: Lanes<L>) -> Lanes<L> {
    zip(a, b, |a, b| a * b)
}

#[inline(always)]
pub fn plus<const L: usize>(a: Lanes<L>, b: Lanes<L>) -> Lanes<L> {
    zip(a, b, |a, b| a + b)
}

#[inline(always)]
fn minus<const L: usize>(a: Lanes<L>, b: Lanes<L>) -> Lanes<L> {
    zip(a, b, |a, b| a - b)
}

/// Rounds what is negligible to 0, before it can turn into a slow denormal.
#[inline(always)]
pub fn rounded<const L: usize>(lanes: Lanes<L>) -> Lanes<L> {
    zip(lanes, lanes, |number, _| if number.abs() < NEGLIGIBLE_IN_REPLAY { 0.0 } else { number })
}

/// The products of cosines in one stage's blocks.
pub trait Factors<const L: usize> {
    /// Moves on to a block. `keys` are those that it was packed with.
    fn find(&mut self, block: &Block, keys: &[u8]) -> Result<()>;

    /// Those of both ends of some pairs, since each end's pair before.
    fn of_pairs(
        &self,
        block: &Block,
        pairs: Range<usize>,
    ) -> impl DoubleEndedIterator<Item = [Lanes<L>; 2]> + ExactSizeIterator;

    /// Those of some outputs, from each one's last pair until it is next used.
    fn of_outputs(&self, block: &Block, visits: Range<usize>) -> impl Iterator<Item = Lanes<L>>;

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

    /// Leaves each visit's value after its last pair and, if asked to, each end's before its pair. Returns how many
    /// inputs it took.
    #[inline(always)]
    fn rotate<const L: usize>(
        &mut self,
        turns: &Turns,
        factors: &impl Factors<L>,
        inputs: &[Lanes<L>],
        keeps: bool,
    ) -> usize {
        let (block, values, mut taken) = (&self.block, self.numbers.as_chunks_mut::<L>().0, 0);
        values.fill([0.0; L]);
        for span in block.spans() {
            values[span.fed.clone()].copy_from_slice(&inputs[taken..][..span.fed.len()]);
            taken += span.fed.len();
        }
        let kept = self.flows.as_chunks_mut::<L>().0.as_chunks_mut::<2>().0;
        for (gate, run) in block.runs() {
            let (sin, cos) = turns.sin_cos::<L>(gate);
            let pairs = block.pairs()[run.clone()].iter().zip(&mut kept[run.clone()]);
            for ((&[from, to], kept), factors) in pairs.zip(factors.of_pairs(block, run)) {
                let a = rounded(times(values[from as usize], factors[0]));
                let b = rounded(times(values[to as usize], factors[1]));
                if keeps {
                    *kept = [a, b];
                }
                values[from as usize] = minus(times(cos, a), times(sin, b));
                values[to as usize] = plus(times(cos, b), times(sin, a));
            }
        }
        taken
    }

    /// Takes the adjoints from after each visit's last pair to before its first, and sets the flows of the ends.
    #[inline(always)]
    fn rotate_back<const L: usize>(&mut self, turns: &Turns, factors: &impl Factors<L>, gradient: &mut Slopes<'_, L>) {
        let (block, adjoints) = (&self.block, self.numbers.as_chunks_mut::<L>().0);
        let flows = self.flows.as_chunks_mut::<L>().0.as_chunks_mut::<2>().0;
        for (gate, run) in block.runs().rev() {
            let ((sin, cos), mut slope) = (turns.sin_cos::<L>(gate), [0.0; L]);
            let pairs = block.pairs()[run.clone()].iter().zip(&mut flows[run.clone()]);
            for ((&[from, to], flows), factors) in pairs.zip(factors.of_pairs(block, run)).rev() {
                let ([a, b], later) = (*flows, [adjoints[from as usize], adjoints[to as usize]]);
                let of_a = plus(times(cos, later[0]), times(sin, later[1]));
                let of_b = minus(times(cos, later[1]), times(sin, later[0]));
                slope = plus(slope, minus(times(of_b, a), times(of_a, b)));
                *flows = [times(a, of_a), times(b, of_b)];
                adjoints[from as usize] = rounded(times(of_a, factors[0]));
                adjoints[to as usize] = rounded(times(of_b, factors[1]));
            }
            gradient.add(turns, gate, slope);
        }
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
        let sent = scratch.block.waiting_past(0).visits;
        let Some(gradient) = &mut gradient else {
            let taken = scratch.rotate(turns, factors, inputs, false);
            inputs = &mut inputs[taken..];
            let (block, values) = (&scratch.block, scratch.numbers.as_chunks_mut::<L>().0);
            for (value, factor) in values.iter_mut().zip(factors.of_outputs(block, 0..sent)) {
                *value = rounded(times(*value, factor));
            }
            for span in block.spans().take_while(|span| span.stage > 0) {
                let outputs = outputs[usize::from(span.stage < last)].split_off_mut(..span.leaving.len());
                outputs.expect("the outputs were counted").copy_from_slice(&values[span.leaving]);
                let (slots, later) = (&block.slots[span.slots], &mut later[span.first_slot..]);
                slots.iter().zip(&values[span.staying]).for_each(|(&slot, &value)| later[slot as usize] = value);
            }
            continue;
        };

        scratch.rotate(turns, factors, inputs, true);
        let (block, numbers) = (&scratch.block, scratch.numbers.as_chunks_mut::<L>().0);
        let flows = &mut scratch.flows.as_chunks_mut::<L>().0[block.ends.len()..];
        for span in block.spans().take_while(|span| span.stage > 0) {
            let outputs = outputs[usize::from(span.stage < last)].split_off_mut(..span.leaving.len());
            flows[span.leaving].copy_from_slice(outputs.expect("the outputs were counted"));
            let (slots, later) = (&block.slots[span.slots], &later[span.first_slot..]);
            slots.iter().zip(&mut flows[span.staying]).for_each(|(&slot, adjoint)| *adjoint = later[slot as usize]);
        }
        for ((number, flow), factor) in numbers.iter_mut().zip(flows).zip(factors.of_outputs(block, 0..sent)) {
            (*flow, *number) = (times(rounded(times(*number, factor)), *flow), rounded(times(*flow, factor)));
        }
        numbers[sent..].fill([0.0; L]);
        scratch.rotate_back(turns, factors, gradient);
        let (block, adjoints) = (&scratch.block, scratch.numbers.as_chunks::<L>().0);
        factors.add_slopes(block, &scratch.flows.as_chunks().0[..block.ends.len() + sent], gradient)?;
        for span in block.spans() {
            let own;
            (own, inputs) = inputs.split_at_mut(span.fed.len());
            own.copy_from_slice(&adjoints[span.fed]);
        }
    }
    Ok(())
}
