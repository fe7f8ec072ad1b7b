//! Taking one block of a plan through its stage, with the solver's kernel.

use std::ops::Range;

use hashferry_circuit::limits::STAGE_GATES;
use hashferry_core::{Budget, Buffer, Result, Value};
use hashferry_packed::key;
use hashferry_replay::plan::block::Block;

use super::kernel::{Idle, PairKernel, Pairs};

/// In place of a layer: the visit has no input, so it is 0 until its first pair.
const UNPAIRED: u32 = u32::MAX;

/// A block, whose runs are levels.
pub struct Piece<'a> {
    pub block: &'a Block,
    /// The bytes from its visits' keys on, if layers have idle terms.
    pub keys: Option<&'a [u8]>,
    /// Of its stage.
    pub first_layer: u32,
    /// The first layer of a later stage.
    pub layer_of: &'a dyn Fn(usize) -> u32,
}

impl Piece<'_> {
    /// The layer and the tag of each of some pairs.
    fn labels(&self, pairs: Range<usize>) -> impl Iterator<Item = [u32; 2]> {
        self.block.scaling[0][pairs]
            .iter()
            .map(|both| [self.first_layer + both % STAGE_GATES as u32, both / STAGE_GATES as u32])
    }
}

/// The arrays that one block is worked on in.
pub struct Bench<V> {
    /// By visit.
    values: Buffer<V>,
    adjoints: Buffer<V>,
    levels: Levels<V>,
}

struct Levels<V> {
    words: usize,
    keys: Buffer<u64>,
    /// For each visit, the layer that its value stands before.
    reached: Buffer<u32>,
    /// The runs of idle layers so far, each with its visit and the value before it, and where those of each level start.
    runs: [Buffer<u32>; 3],
    before_runs: Buffer<V>,
    first_runs: Buffer<usize>,
    /// The values before each pair.
    before_pairs: Buffer<[V; 2]>,
    /// The arguments of one call.
    call_keys: Buffer<u64>,
    call_numbers: [Buffer<u32>; 2],
    call_values: Buffer<V>,
}

impl<V: Value> Bench<V> {
    pub fn new(budget: &Budget, words: usize) -> Self {
        let list = || Buffer::new(budget);
        let levels = Levels {
            words,
            keys: Buffer::new(budget),
            reached: list(),
            runs: [list(), list(), list()],
            before_runs: Buffer::new(budget),
            first_runs: Buffer::new(budget),
            before_pairs: Buffer::new(budget),
            call_keys: Buffer::new(budget),
            call_numbers: [list(), list()],
            call_values: Buffer::new(budget),
        };
        Self { values: Buffer::new(budget), adjoints: Buffer::new(budget), levels }
    }

    /// Shows `hand_on` the value that each visit has at the start of the stage that next needs it.
    pub fn forward(
        &mut self,
        piece: &Piece<'_>,
        inputs: &[V],
        hand_on: impl FnOnce(&mut [V]),
        kernel: &mut dyn PairKernel<V>,
    ) -> Result<()> {
        let last_runs = self.levels.run(piece, inputs, &mut self.values, kernel)?;
        self.levels.on_runs(last_runs, &mut self.values, |terms, _, values| kernel.idle(terms, values))?;
        hand_on(&mut self.values);
        Ok(())
    }

    /// Replaces the inputs with their adjoints. `fetch` sets those of the outputs.
    pub fn backward(
        &mut self,
        piece: &Piece<'_>,
        inputs: &mut [V],
        fetch: impl FnOnce(&mut [V]),
        sums: &mut [f64],
        kernel: &mut dyn PairKernel<V>,
    ) -> Result<()> {
        let Self { values, adjoints, levels } = self;
        let mut runs = levels.run(piece, inputs, values, kernel)?;
        adjoints.clear();
        adjoints.resize(values.len(), V::new_zeroed())?;
        fetch(adjoints);
        let mut earlier = piece.block.runs().rev();
        loop {
            levels
                .on_runs(runs.clone(), adjoints, |terms, before, after| kernel.idle_back(terms, before, after, sums))?;
            let Some((level, pairs)) = earlier.next() else { break };
            runs = levels.first_runs[level]..runs.start;
            levels.on_pairs(piece, pairs, adjoints, |pairs, before, after| {
                kernel.turn_back(pairs, before, after, sums)
            })?;
        }
        piece.block.spans().for_each(|span| inputs[span.inputs].copy_from_slice(&adjoints[span.fed]));
        Ok(())
    }
}

impl<V: Value> Levels<V> {
    /// Runs all pairs, and the idle layers before them. Returns the runs from the last pairs on, which it only notes.
    fn run(
        &mut self,
        piece: &Piece<'_>,
        inputs: &[V],
        values: &mut Buffer<V>,
        kernel: &mut dyn PairKernel<V>,
    ) -> Result<Range<usize>> {
        self.start(piece, inputs, values)?;
        for (_, pairs) in piece.block.runs() {
            self.first_runs.push(self.before_runs.len())?;
            if piece.keys.is_some() {
                let labelled = piece.block.pairs()[pairs.clone()].iter().zip(piece.labels(pairs.clone()));
                let ends = labelled.flat_map(|(visits, [layer, _])| visits.map(|visit| (visit, layer)));
                let runs = self.note_runs(2 * pairs.len(), ends, values)?;
                self.on_runs(runs, values, |terms, _, values| kernel.idle(terms, values))?;
            }
            self.on_pairs(piece, pairs, values, |pairs, before, values| {
                before.copy_from_slice(values);
                kernel.turn(pairs, values)
            })?;
        }
        let outputs = piece.block.spans().take_while(|span| span.stage > 0 && piece.keys.is_some()).flat_map(|span| {
            let until = (piece.layer_of)(span.stage);
            (span.leaving.start..span.staying.end).map(move |visit| (visit as u32, until))
        });
        self.note_runs(values.len(), outputs, values)
    }

    fn start(&mut self, piece: &Piece<'_>, inputs: &[V], values: &mut Buffer<V>) -> Result<()> {
        let (visits, packed) = (piece.block.visits(), piece.keys.unwrap_or_default());
        self.keys.set_len(if piece.keys.is_some() { visits * self.words } else { 0 })?;
        self.keys.chunks_mut(self.words).fold(0, |at, key| at + key::unpack(&packed[at..], key));
        values.clear();
        values.resize(visits, V::new_zeroed())?;
        self.reached.clear();
        self.reached.resize(visits, UNPAIRED)?;
        for span in piece.block.spans() {
            values[span.fed.clone()].copy_from_slice(&inputs[span.inputs]);
            self.reached[span.fed].fill(piece.first_layer);
        }
        self.before_runs.clear();
        self.first_runs.clear();
        self.before_pairs.set_len(piece.block.pairs().len())
    }

    /// Notes the runs that bring some visits up to their layers, and takes those layers as done.
    fn note_runs(&mut self, most: usize, ends: impl Iterator<Item = (u32, u32)>, values: &[V]) -> Result<Range<usize>> {
        let first = self.before_runs.len();
        self.runs.iter_mut().try_for_each(|list| list.set_len(first + most))?;
        self.before_runs.set_len(first + most)?;
        let [visits, froms, untils] = self.runs.each_mut().map(|list| &mut list[..]);
        let (reached, before, mut end) = (&mut self.reached[..], &mut self.before_runs[..], first);
        for (visit, until) in ends {
            let from = std::mem::replace(&mut reached[visit as usize], until + 1);
            (visits[end], froms[end], untils[end], before[end]) = (visit, from, until, values[visit as usize]);
            end += usize::from(from < until);
        }
        self.before_runs.truncate(end);
        Ok(first..end)
    }

    /// Lends `call` the values before some runs, and their visits' elements of `numbers`.
    fn on_runs(
        &mut self,
        runs: Range<usize>,
        numbers: &mut [V],
        call: impl FnOnce(Idle<'_>, &[V], &mut [V]) -> Result<()>,
    ) -> Result<()> {
        if runs.is_empty() {
            return Ok(());
        }
        let ([visits, from, until], words) = (self.runs.each_ref().map(|list| &list[runs.clone()]), self.words);
        self.call_keys.set_len(runs.len() * words)?;
        self.call_values.set_len(runs.len())?;
        let (all_keys, keys, lent) = (&self.keys[..], &mut self.call_keys[..], &mut self.call_values[..]);
        for ((key, number), &visit) in keys.chunks_exact_mut(words).zip(&mut *lent).zip(visits) {
            key.iter_mut().zip(&all_keys[visit as usize * words..]).for_each(|(word, &stored)| *word = stored);
            *number = numbers[visit as usize];
        }
        call(Idle { keys, from, until }, &self.before_runs[runs], lent)?;
        visits.iter().zip(lent).for_each(|(&visit, number)| numbers[visit as usize] = *number);
        Ok(())
    }

    /// Lends `call` the values before some pairs, and their visits' elements of `numbers`.
    fn on_pairs(
        &mut self,
        piece: &Piece<'_>,
        range: Range<usize>,
        numbers: &mut [V],
        call: impl FnOnce(Pairs<'_>, &mut [[V; 2]], &mut [[V; 2]]) -> Result<()>,
    ) -> Result<()> {
        let pairs = &piece.block.pairs()[range.clone()];
        self.call_numbers.iter_mut().try_for_each(|list| list.set_len(pairs.len()))?;
        self.call_values.set_len(2 * pairs.len())?;
        let ([layers, tags], lent) =
            (self.call_numbers.each_mut().map(|list| &mut list[..]), self.call_values.as_chunks_mut().0);
        for (label, (layer, tag)) in piece.labels(range.clone()).zip(layers.iter_mut().zip(&mut *tags)) {
            [*layer, *tag] = label;
        }
        lent.iter_mut().zip(pairs).for_each(|(lent, visits)| *lent = visits.map(|visit| numbers[visit as usize]));
        call(Pairs { layers, tags }, &mut self.before_pairs[range], lent)?;
        for (&[first, second], pair) in pairs.iter().zip(lent) {
            [numbers[first as usize], numbers[second as usize]] = *pair;
        }
        Ok(())
    }
}
