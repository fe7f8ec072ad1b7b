//! Runs a stage's blocks, each in the cache.
//!
//! Between two pairs a term is only scaled, by the cosines in a mask. So a block first finds the mask before each end
//! of a pair and after each visit's last, then all of their products at once, and then rotates. The backward pass does
//! that again from the stage's inputs, which are all that the forward pass leaves.

use multiversion::multiversion;

use super::masks::{MaskMap, Planes};
use super::outputs::Outputs;
use super::turns::{ByGate, Turns, rounded};
use crate::propagator::data::tables::{Lanes, Product, Tables, Xor, sum_by_gate, zip};
use crate::propagator::limits::STAGE_GATES;
use crate::propagator::plan::{Blocks, PlannedBlock};
use crate::propagator::window::{after, before};
use crate::{Budget, Buffer, Result};

/// A block, unpacked.
pub struct Block {
    /// For each visit: its place among the outputs, its path, and its root within the block.
    places: Buffer<u32>,
    paths: Buffer<u64>,
    roots: Buffer<u32>,
    /// The visits that have inputs.
    fed: Buffer<u32>,
    /// For each root: its segment and then its place among the stage's, its key, and its mask.
    root_places: Buffer<u32>,
    root_keys: Planes,
    root_masks: Buffer<u64>,
    pairs: Buffer<[u32; 2]>,
    /// For each visit and then each end: the cosines that are due, their product, and the number that it gives.
    masks: Buffer<u64>,
    factors: Buffer<f64>,
    scaled: Buffer<f64>,
    /// For each visit.
    numbers: Buffer<f64>,
}

/// A stage at `L` points.
pub struct Stage<'a, const L: usize> {
    pub blocks: Blocks<'a>,
    pub turns: &'a Turns,
    pub map: &'a mut MaskMap,
    /// The slots from the stage's first on.
    pub inputs: &'a mut [Lanes<L>],
}

struct Lookups<'a, const L: usize> {
    map: &'a MaskMap,
    changes: Option<Tables<Xor>>,
    products: Tables<Product<L>>,
}

impl Block {
    pub fn new(budget: &Budget, words: usize) -> Self {
        Self {
            places: Buffer::new(budget),
            paths: Buffer::new(budget),
            roots: Buffer::new(budget),
            fed: Buffer::new(budget),
            root_places: Buffer::new(budget),
            root_keys: Planes::new(budget, words),
            root_masks: Buffer::new(budget),
            pairs: Buffer::new(budget),
            masks: Buffer::new(budget),
            factors: Buffer::new(budget),
            scaled: Buffer::new(budget),
            numbers: Buffer::new(budget),
        }
    }

    #[inline(always)]
    pub fn resize(&mut self, [visits, roots, pairs]: [usize; 3], lanes: usize) -> Result<()> {
        self.places.set_len(visits)?;
        self.paths.set_len(visits)?;
        self.roots.set_len(visits)?;
        self.fed.set_len(visits + 1)?;
        self.root_places.set_len(roots + 1)?;
        self.root_keys.resize(roots)?;
        self.root_masks.set_len(roots)?;
        self.pairs.set_len(pairs)?;
        self.masks.set_len(visits + 2 * pairs)?;
        self.factors.set_len(self.masks.len() * lanes)?;
        self.scaled.set_len(self.masks.len() * lanes)?;
        self.numbers.set_len(visits * lanes)
    }

    /// `next_places` has the next place in each segment.
    #[inline(always)]
    fn unpack_visits(&mut self, mut planned: PlannedBlock<'_>, next_places: &mut [u32], lanes: usize) -> Result<()> {
        self.resize([planned.visits, planned.roots, planned.pairs], lanes)?;
        let (paths, fed, root_places) = (&mut self.paths[..], &mut self.fed[..], &mut self.root_places[..]);
        let (mut root_count, mut fed_count) = (0, 0);
        for (number, (place, root)) in self.places.iter_mut().zip(self.roots.iter_mut()).enumerate() {
            let visit = planned.next_visit();
            let path = paths[number - visit.back as usize] ^ 1 << visit.gate;
            paths[number] = std::hint::select_unpredictable(visit.back == 0, 0, path);
            root_places[root_count as usize] = visit.gate.into();
            root_count += u32::from(visit.back == 0);
            *root = root_count - 1;
            fed[fed_count] = number as u32;
            fed_count += usize::from(visit.has_input);
            let next = &mut next_places[visit.segment as usize];
            *place = *next;
            *next += 1;
        }
        self.fed.truncate(fed_count);
        self.root_places.truncate(planned.roots);
        Ok(())
    }

    /// Tells the outputs what they need in order to wait.
    #[inline(always)]
    fn describe(&mut self, planned: &PlannedBlock<'_>, next_roots: &mut [u32], outputs: &mut Outputs) {
        let root_places = &mut self.root_places[..];
        for place in &mut *root_places {
            let next = &mut next_roots[*place as usize];
            (*place, *next) = (*next, *next + 1);
        }
        outputs.root_keys.unpack(planned.keys, root_places.iter().map(|&place| place as usize));
        let (paths, roots) = (&mut outputs.paths[..], &mut outputs.roots[..]);
        for ((&place, &path), &root) in self.places.iter().zip(self.paths.iter()).zip(self.roots.iter()) {
            (paths[place as usize], roots[place as usize]) = (path, root_places[root as usize]);
        }
    }

    #[inline(always)]
    fn find_factors<const L: usize>(&mut self, planned: &PlannedBlock<'_>, by: &Lookups<'_, L>) {
        let (root_masks, (masks, due)) = (&mut self.root_masks[..], self.masks.split_at_mut(planned.visits));
        self.root_keys.unpack(planned.keys, 0..planned.roots);
        by.map.apply(&self.root_keys, root_masks);
        masks.iter_mut().zip(self.roots.iter()).for_each(|(mask, &root)| *mask = root_masks[root as usize]);
        if let Some(changes) = &by.changes {
            changes.join(&self.paths, masks);
        }
        let (pairs, due, mut fields) = (&mut self.pairs[..], due.as_chunks_mut::<2>().0, *planned);
        for (gate, run) in planned.runs() {
            for (pair, due) in pairs[run.clone()].iter_mut().zip(&mut due[run]) {
                *pair = fields.next_pair();
                for side in 0..2 {
                    let mask = &mut masks[pair[side] as usize];
                    (due[side], *mask) = (*mask & before(gate), *mask & after(gate));
                }
            }
        }
        self.factors.fill(1.0);
        by.products.join(&self.masks, self.factors.as_chunks_mut().0);
    }

    /// Leaves each visit's value after its last pair and, if asked to, each end's before its pair.
    #[inline(always)]
    fn rotate<const L: usize>(&mut self, planned: &PlannedBlock<'_>, turns: &Turns, inputs: &[Lanes<L>], keeps: bool) {
        self.numbers.fill(0.0);
        let (values, pairs) = (self.numbers.as_chunks_mut::<L>().0, &self.pairs[..]);
        self.fed.iter().zip(inputs).for_each(|(&visit, &input)| values[visit as usize] = input);
        let factors = self.factors.as_chunks::<L>().0[planned.visits..].as_chunks::<2>().0;
        let scaled = self.scaled.as_chunks_mut::<L>().0[planned.visits..].as_chunks_mut::<2>().0;
        for (gate, run) in planned.runs() {
            let (sin, cos) = turns.sin_cos::<L>(gate);
            for ((&[from, to], factors), scaled) in
                pairs[run.clone()].iter().zip(&factors[run.clone()]).zip(&mut scaled[run])
            {
                let a = rounded(times(values[from as usize], factors[0]));
                let b = rounded(times(values[to as usize], factors[1]));
                if keeps {
                    *scaled = [a, b];
                }
                values[from as usize] = zip(times(cos, a), times(sin, b), |x, y| x - y);
                values[to as usize] = zip(times(cos, b), times(sin, a), |x, y| x + y);
            }
        }
    }

    /// Takes adjoints from the outputs and leaves flows there. Turns `scaled` into flows, and `numbers` into adjoints.
    #[inline(always)]
    fn rotate_back<const L: usize>(
        &mut self,
        planned: &PlannedBlock<'_>,
        turns: &Turns,
        outputs: &mut [Lanes<L>],
        slopes: &mut ByGate<L>,
    ) {
        let (numbers, pairs) = (self.numbers.as_chunks_mut::<L>().0, &self.pairs[..]);
        let (last_factors, factors) = self.factors.as_chunks::<L>().0.split_at(planned.visits);
        let (last_flows, scaled) = self.scaled.as_chunks_mut::<L>().0.split_at_mut(planned.visits);
        for (((number, &factor), flow), &place) in
            numbers.iter_mut().zip(last_factors).zip(last_flows).zip(self.places.iter())
        {
            let output = &mut outputs[place as usize];
            *flow = times(rounded(times(*number, factor)), *output);
            (*number, *output) = (rounded(times(*output, factor)), *flow);
        }
        let (factors, scaled) = (factors.as_chunks::<2>().0, scaled.as_chunks_mut::<2>().0);
        let (mut runs, mut count) = ([(0, 0, 0); STAGE_GATES], 0);
        for (run, (gate, places)) in runs.iter_mut().zip(planned.runs()) {
            (*run, count) = ((gate, places.start, places.end), count + 1);
        }
        for &(gate, start, end) in runs[..count].iter().rev() {
            let ((sin, cos), mut slope) = (turns.sin_cos::<L>(gate), slopes[gate]);
            for ((&[from, to], factors), scaled) in
                pairs[start..end].iter().zip(&factors[start..end]).zip(&mut scaled[start..end])
            {
                let ([a, b], later) = (*scaled, [numbers[from as usize], numbers[to as usize]]);
                let of_a = zip(times(cos, later[0]), times(sin, later[1]), |x, y| x + y);
                let of_b = zip(times(cos, later[1]), times(sin, later[0]), |x, y| x - y);
                slope = zip(slope, zip(times(of_b, a), times(of_a, b), |x, y| x - y), |x, y| x + y);
                *scaled = [times(a, of_a), times(b, of_b)];
                numbers[from as usize] = rounded(times(of_a, factors[0]));
                numbers[to as usize] = rounded(times(of_b, factors[1]));
            }
            slopes[gate] = slope;
        }
    }
}

#[inline(always)]
fn times<const L: usize>(a: Lanes<L>, b: Lanes<L>) -> Lanes<L> {
    zip(a, b, |a, b| a * b)
}

impl<'a, const L: usize> Lookups<'a, L> {
    #[inline(always)]
    fn new(turns: &Turns, map: &'a mut MaskMap) -> Self {
        Self { changes: map.move_to(&turns.cosines.tests), products: turns.cosines.products(), map }
    }
}

/// Sets the outputs to the values after the stage, and describes them if they are to wait.
#[multiversion(targets("x86_64+avx512f+bmi1+bmi2+popcnt", "x86_64+avx2+bmi1+bmi2+popcnt"))]
pub fn forward<'a, const L: usize>(
    block: &mut Block,
    stage: Stage<'a, L>,
    outputs: &mut Outputs,
    waits: bool,
) -> Result<()> {
    let (lookups, mut next_places, mut inputs) =
        (Lookups::new(stage.turns, stage.map), outputs.starts(|segment| segment.visits), &*stage.inputs);
    let mut next_roots = outputs.starts(|segment| segment.roots);
    for planned in stage.blocks {
        block.unpack_visits(planned, &mut next_places, L)?;
        block.find_factors::<L>(&planned, &lookups);
        block.rotate(&planned, stage.turns, inputs, false);
        inputs = &inputs[block.fed.len()..];
        let (values, factors) = (block.numbers.as_chunks::<L>().0, block.factors.as_chunks::<L>().0);
        let numbers = outputs.numbers.as_chunks_mut::<L>().0;
        for ((&place, &value), &factor) in block.places.iter().zip(values).zip(factors) {
            numbers[place as usize] = rounded(times(value, factor));
        }
        if waits {
            block.describe(&planned, &mut next_roots, outputs);
        }
    }
    Ok(())
}

/// Only describes the outputs.
#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
pub fn describe<'a>(block: &mut Block, blocks: Blocks<'a>, outputs: &mut Outputs) -> Result<()> {
    let (mut next_places, mut next_roots) =
        (outputs.starts(|segment| segment.visits), outputs.starts(|segment| segment.roots));
    for planned in blocks {
        block.unpack_visits(planned, &mut next_places, 1)?;
        block.describe(&planned, &mut next_roots, outputs);
    }
    Ok(())
}

/// Given the adjoints after the stage in the outputs, leaves flows there and adjoints in the inputs.
#[multiversion(targets("x86_64+avx512f+bmi1+bmi2+popcnt", "x86_64+avx2+bmi1+bmi2+popcnt"))]
pub fn backward<'a, const L: usize>(
    block: &mut Block,
    stage: Stage<'a, L>,
    outputs: &mut Outputs,
    gradient: &mut [Lanes<L>],
) -> Result<()> {
    let (lookups, mut next_places, mut inputs) =
        (Lookups::new(stage.turns, stage.map), outputs.starts(|segment| segment.visits), stage.inputs);
    let [mut slopes, mut flows] = [[[0.0; L]; STAGE_GATES]; 2];
    for planned in stage.blocks {
        block.unpack_visits(planned, &mut next_places, L)?;
        block.find_factors::<L>(&planned, &lookups);
        block.rotate(&planned, stage.turns, inputs, true);
        block.rotate_back(&planned, stage.turns, outputs.numbers.as_chunks_mut().0, &mut slopes);
        if stage.turns.cosines.varied != 0 {
            sum_by_gate(&block.masks, block.scaled.as_chunks().0, &mut flows);
        }
        let (adjoints, own) = (block.numbers.as_chunks::<L>().0, inputs.split_off_mut(..block.fed.len()));
        own.into_iter().flatten().zip(block.fed.iter()).for_each(|(input, &visit)| *input = adjoints[visit as usize]);
    }
    stage.turns.add_slopes(&slopes, gradient);
    stage.turns.cosines.add_slopes(&flows, gradient);
    Ok(())
}
