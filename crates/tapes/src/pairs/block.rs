//! Taking one block of visits through its stage, with the solver's kernel.

use std::ops::Range;

use hashferry_core::{Budget, Buffer, Result, Value};
use hashferry_packed::key;

use super::plan::{Link, Plan, Stage};
use super::{Idle, PairKernel, Pairs};

/// In place of a layer: the visit's value is that before its first pair.
const UNPAIRED: u32 = u32::MAX;

pub(super) struct Block<'a> {
    /// Among those of the stage.
    pub visits: Range<usize>,
    first_layer: u32,
    levels: &'a [u32],
    links: &'a [Link],
    untils: &'a [u32],
    /// Empty if the tape has no idle terms.
    packed_keys: &'a [u8],
    words: usize,
}

impl<'a> Block<'a> {
    /// Visits each block of a stage.
    pub fn each(
        plan: &'a Plan,
        Stage { start, end, first_layer }: Stage,
        words: usize,
        mut visit: impl FnMut(Self) -> Result<()>,
    ) -> Result<()> {
        let (mut levels, mut links) = (&plan.levels[start.level..], &plan.links[start.link..]);
        let (mut first, mut key_byte) = (0, start.key_byte);
        for size in &plan.blocks[start.block..end.block] {
            let (visits, packed_keys) = (first..first + size.visits as usize, &plan.keys[key_byte..]);
            let levels = levels.split_off(..size.levels as usize).expect("the plan has its levels");
            let links = links.split_off(..levels.iter().sum::<u32>() as usize).expect("the plan has its links");
            let untils = &plan.untils[start.visit..][visits.clone()];
            (first, key_byte) = (visits.end, key_byte + size.key_bytes as usize);
            visit(Self { visits, first_layer: first_layer as u32, levels, links, untils, packed_keys, words })?;
        }
        Ok(())
    }
}

/// The arrays that one block is worked on in.
pub(super) struct Bench<V> {
    keys: Buffer<u64>,
    /// For each visit, the layer that its value stands before.
    reached: Buffer<u32>,
    /// The runs of idle layers so far, each with its visit and the value before it, and where those of each level start.
    runs: [Buffer<u32>; 3],
    before_runs: Buffer<V>,
    first_runs: Buffer<usize>,
    /// The values before each link.
    before_links: Buffer<[V; 2]>,
    /// The arguments of one call.
    call_keys: Buffer<u64>,
    call_numbers: [Buffer<u32>; 2],
    call_values: Buffer<V>,
}

impl<V: Value> Bench<V> {
    pub fn new(budget: &Budget) -> Self {
        let list = || Buffer::new(budget);
        Self {
            keys: Buffer::new(budget),
            reached: list(),
            runs: [list(), list(), list()],
            before_runs: Buffer::new(budget),
            first_runs: Buffer::new(budget),
            before_links: Buffer::new(budget),
            call_keys: Buffer::new(budget),
            call_numbers: [list(), list()],
            call_values: Buffer::new(budget),
        }
    }

    pub fn forward(&mut self, block: &Block<'_>, values: &mut [V], kernel: &mut dyn PairKernel<V>) -> Result<()> {
        let last_runs = self.through_levels(block, values, kernel)?;
        self.on_runs(block, last_runs, values, |terms, _, values| kernel.idle(terms, values))
    }

    /// Replaces the adjoints after the block with those before it. It leaves `values` meaningless.
    pub fn backward(
        &mut self,
        block: &Block<'_>,
        values: &mut [V],
        adjoints: &mut [V],
        sums: &mut [f64],
        kernel: &mut dyn PairKernel<V>,
    ) -> Result<()> {
        let (mut runs, mut end) = (self.through_levels(block, values, kernel)?, block.links.len());
        for level in (0..=block.levels.len()).rev() {
            self.on_runs(block, runs.clone(), adjoints, |terms, before, after| {
                kernel.idle_back(terms, before, after, sums)
            })?;
            let Some(level) = level.checked_sub(1) else { break };
            let links = end - block.levels[level] as usize..end;
            (end, runs) = (links.start, self.first_runs[level]..runs.start);
            self.on_links(block, links, adjoints, |pairs, before, after| kernel.turn_back(pairs, before, after, sums))?;
        }
        Ok(())
    }

    /// Runs all links, and the idle layers between them. Returns the runs from the last links on, which it only notes.
    fn through_levels(
        &mut self,
        block: &Block<'_>,
        values: &mut [V],
        kernel: &mut dyn PairKernel<V>,
    ) -> Result<Range<usize>> {
        self.start(block)?;
        let (mut first, has_keys) = (0, !block.packed_keys.is_empty());
        for &count in block.levels {
            let (links, first_run) = (first..first + count as usize, self.before_runs.len());
            first = links.end;
            self.first_runs.push(first_run)?;
            if has_keys {
                let layer = |link: &Link| block.first_layer + u32::from(link.layer);
                let ends =
                    block.links[links.clone()].iter().flat_map(|link| link.visits.map(|visit| (visit, layer(link))));
                let runs = self.note_runs(2 * links.len(), ends, values)?;
                self.on_runs(block, runs, values, |terms, _, values| kernel.idle(terms, values))?;
            }
            self.on_links(block, links, values, |pairs, before, values| {
                before.copy_from_slice(values);
                kernel.turn(pairs, values)
            })?;
        }
        self.note_runs(values.len(), (0..).zip(block.untils.iter().copied()).filter(|_| has_keys), values)
    }

    fn start(&mut self, block: &Block<'_>) -> Result<()> {
        self.keys.set_len(if block.packed_keys.is_empty() { 0 } else { block.visits.len() * block.words })?;
        self.keys.chunks_mut(block.words).fold(0, |at, key| at + key::unpack(&block.packed_keys[at..], key));
        self.reached.clear();
        // Only the inputs have no links.
        self.reached.resize(block.visits.len(), if block.links.is_empty() { 0 } else { UNPAIRED })?;
        self.before_runs.clear();
        self.first_runs.clear();
        self.before_links.set_len(block.links.len())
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
        block: &Block<'_>,
        runs: Range<usize>,
        numbers: &mut [V],
        call: impl FnOnce(Idle<'_>, &[V], &mut [V]) -> Result<()>,
    ) -> Result<()> {
        if runs.is_empty() {
            return Ok(());
        }
        let ([visits, from, until], words) = (self.runs.each_ref().map(|list| &list[runs.clone()]), block.words);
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

    /// Lends `call` the values before some links, and their visits' elements of `numbers`.
    fn on_links(
        &mut self,
        block: &Block<'_>,
        range: Range<usize>,
        numbers: &mut [V],
        call: impl FnOnce(Pairs<'_>, &mut [[V; 2]], &mut [[V; 2]]) -> Result<()>,
    ) -> Result<()> {
        let links = &block.links[range.clone()];
        self.call_numbers.iter_mut().try_for_each(|list| list.set_len(links.len()))?;
        self.call_values.set_len(2 * links.len())?;
        let ([layers, tags], lent) =
            (self.call_numbers.each_mut().map(|list| &mut list[..]), self.call_values.as_chunks_mut().0);
        for (link, ((layer, tag), pair)) in links.iter().zip(layers.iter_mut().zip(&mut *tags).zip(&mut *lent)) {
            (*layer, *tag) = (block.first_layer + u32::from(link.layer), link.tag.into());
            *pair = link.visits.map(|visit| numbers[visit as usize]);
        }
        call(Pairs { layers, tags }, &mut self.before_links[range], lent)?;
        for (Link { visits: [first, second], .. }, pair) in links.iter().zip(lent) {
            [numbers[*first as usize], numbers[*second as usize]] = *pair;
        }
        Ok(())
    }
}
