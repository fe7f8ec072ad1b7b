//! A solver's pairs, with arithmetic of its own.

use std::ops::Range;

use hashferry_circuit::limits::{MOST_GATES, STAGE_GATES};
use hashferry_circuit::window::Window;
use hashferry_circuit::{Circuit, CircuitWriter};
use hashferry_core::engine::{self, require};
use hashferry_core::{Budget, Buffer, Direction, Error, Layer, Part, Reservation, Result, Save, Saved, Value, World};
use hashferry_replay::{Called, Port, Rules};
use serde::{Deserialize, Serialize};
use zerocopy::IntoBytes;

use super::filing::{Unfiled, check_slots};
use super::kernel::PairKernel;
use super::latest::SlotKeys;
use super::limits::BLOCK_TERMS;
use super::passes::{Passes, Position};
use super::visits::ReadEnds;
use super::work::{Work, saved_head, scope, show_ends};
use crate::check_was_empty;
use crate::reel::Reel;

/// What all layers of a [`KernelPairing`] have in common. It must be the same on all ranks.
#[derive(Clone, Copy, Debug)]
pub struct KernelOptions {
    /// Of a key.
    pub words: usize,
    /// Layers also change terms that they do not pair. The plan then keeps keys, and [`PairKernel::idle`] is called.
    pub has_idle_terms: bool,
    /// The terms that go through a stage together. The default fits the cache; more make for fewer, larger calls.
    pub block_terms: u32,
}

impl KernelOptions {
    /// The defaults, with idle terms.
    pub fn new(words: usize) -> Self {
        Self { words, has_idle_terms: true, block_terms: BLOCK_TERMS }
    }
}

/// The sizes of pairs that have been pruned, over all ranks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PairCounts {
    /// The pairs that were recorded.
    pub pairs: u64,
    /// Those that can reach an output.
    pub kept_pairs: u64,
    /// The stages of a pass, each of which takes an exchange at most.
    pub stages: u64,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct KernelHead {
    /// The words of a key, and whether the plan has keys.
    pub form: (usize, bool),
    /// How many layers it was given. Those that are yet to be filed are retained.
    pub layers: u32,
    pub reel: Reel,
    /// Until the pruning ends, the kept pairs are only this rank's.
    pub counts: PairCounts,
    /// The lengths of this rank's lists of inputs and outputs.
    pub ends: [usize; 2],
}

/// Like a [`Pairing`](super::Pairing), for layers that replace the two values of each pair by a [kernel](PairKernel) of the solver's.
///
/// [`start`](Self::start) it, [`add`](Self::add) each layer, and [`finish`](Self::finish) it. Then run passes
/// [forward](Self::forward_some) and [backward](Self::backward_some). No call passes a safe point, and all ranks must make each.
pub struct KernelPairing<V> {
    pub(super) options: KernelOptions,
    budget: Budget,
    pub(super) head: KernelHead,
    /// Of each layer, until the pruning ends.
    pub(super) shifts: Buffer<u64>,
    /// Those as the pruning reads them.
    circuit: Option<(Circuit, Reservation)>,
    pub(super) work: Work,
    pub(super) passes: Passes<V>,
}

/// Gates of which only the shifts are known.
fn circuit_of(shifts: &[u64], words: usize) -> Result<Circuit> {
    let mut writer = CircuitWriter::new(words, 0);
    shifts.chunks(words).try_for_each(|shift| writer.bare_gate(shift)).map(|()| writer.finish())
}

impl<V: Value> KernelPairing<V> {
    /// With no layers.
    pub fn new(world: &mut World, options: KernelOptions) -> Result<Self> {
        require!(options.words > 0, "a key has at least one word");
        world.expect_alike([options.words, options.has_idle_terms.into()].as_bytes());
        Ok(Self::empty(world.budget(), options))
    }

    pub(super) fn empty(budget: &Budget, options: KernelOptions) -> Self {
        Self {
            options,
            budget: budget.clone(),
            head: KernelHead { form: (options.words, options.has_idle_terms), ..KernelHead::default() },
            shifts: Buffer::new(budget),
            circuit: None,
            work: Work::Unstarted,
            passes: Passes::new(budget, options.words, options.has_idle_terms),
        }
    }

    /// How many it has been given.
    pub fn layers(&self) -> u64 {
        self.head.layers.into()
    }

    /// Whether [`start`](Self::start) has been called.
    pub fn is_started(&self) -> bool {
        !matches!(self.work, Work::Unstarted)
    }

    /// Whether [`finish`](Self::finish) has been called.
    pub fn is_finished(&self) -> bool {
        self.work.check_is_unfinished().is_err()
    }

    /// The direction of the pass that has been begun and is not done, if there is one.
    pub fn pass_under_way(&self) -> Option<Direction> {
        match self.passes.position {
            Position::Forward(_) => Some(Direction::Forward),
            Position::Backward(_) => Some(Direction::Backward),
            _ => None,
        }
    }

    pub(super) fn is_planned(&self) -> bool {
        matches!(self.work, Work::Planned(_))
    }

    /// The sizes, which are all 0 until the pairs have been pruned.
    pub fn counts(&self) -> PairCounts {
        if self.is_planned() { self.head.counts } else { PairCounts::default() }
    }

    /// The value of each output after the last forward pass.
    pub fn outputs(&self) -> &[V] {
        &self.passes.outputs
    }

    /// The kernel's sums over all ranks, after the last backward pass.
    pub fn sums(&self) -> &[f64] {
        &self.passes.sums
    }

    /// The adjoint of each input, from the end of a backward pass until the next pass.
    pub fn input_adjoints(&self) -> &[V] {
        if self.passes.position == Position::AtInputs { &self.passes.inputs } else { &[] }
    }

    /// Forgets all layers, so that others can be given.
    pub fn clear(&mut self, world: &mut World) {
        self.head.reel.truncate(world, 0);
        if self.is_finished() {
            engine::show_packed_layers(world, engine::LayerSizes::default());
        }
        *self = Self::empty(&self.budget, self.options);
    }

    /// Names the slots that have a value before the first layer. All others start as 0. `keys` are those of all slots, back to back.
    pub fn start(&mut self, world: &mut World, keys: &[u64], inputs: &[u32]) -> Result<()> {
        let (keys, rank) = (SlotKeys::new(keys, self.options.words)?, world.rank());
        require!(!self.is_started(), "a pairing is started only once");
        check_slots(world, inputs, keys, "an input")?;
        self.head.ends[0] = inputs.len();
        let seed = |index: usize| (inputs[index], Port { rank, index: index as u32 }.number());
        engine::all_or_fail(world, "a pairing's filing", |world| {
            self.work.filing(world)?.seed(world, keys, inputs.len(), seed)
        })
    }

    /// Takes over a layer, which pairs terms with their keys XOR `shift`. It can still be replayed until the next call.
    ///
    /// It has each pair once. A pair's first term has twice the pair's tag, which is below 2^16, and its second has one more. No term
    /// may ever change its slot.
    pub fn add(&mut self, world: &mut World, layer: Layer, shift: &[u64], keys: &[u64]) -> Result<()> {
        SlotKeys::new(keys, self.options.words)?;
        require!(self.is_started(), "a pairing with a kernel must be started before it is given a layer");
        self.check_takes(shift)?;
        let last = self.head.reel.len().checked_sub(1).map(|last| self.head.reel.get(last));
        require!(Some(layer) > last, "each layer must have been retained after the one before");
        world.expect_alike([layer.as_bytes(), shift.as_bytes()].concat().as_slice());
        engine::all_or_fail(world, "a pairing's filing", |world| {
            if self.unfiled().len() >= STAGE_GATES {
                self.file_stage(world, keys)?;
            }
            self.hold(layer, shift)
        })
    }

    pub(super) fn check_takes(&self, shift: &[u64]) -> Result<()> {
        self.work.check_is_unfinished()?;
        require!((self.head.layers as usize) < MOST_GATES, "there may be at most {MOST_GATES} layers of pairs");
        require!(shift.len() == self.options.words, "a layer's shift needs {} words", self.options.words);
        Ok(())
    }

    /// Takes a layer, and files none.
    pub(super) fn hold(&mut self, layer: Layer, shift: &[u64]) -> Result<()> {
        self.shifts.extend_from_slice(shift)?;
        self.head.reel.push(layer);
        self.head.layers += 1;
        Ok(())
    }

    /// The layers that are yet to be filed.
    pub(super) fn unfiled(&self) -> Range<usize> {
        (if let Work::Filing(filing) = &self.work { filing.gates() } else { 0 })..self.head.layers as usize
    }

    pub(super) fn file_stage(&mut self, world: &mut World, keys: &[u64]) -> Result<()> {
        let (layers, mut open) =
            (Vec::from_iter(self.unfiled().take(STAGE_GATES).map(|layer| self.head.reel.get(layer as u64))), None);
        self.file_ends(
            world,
            layers.len(),
            &mut |world, gate, show| show_ends(world, layers[gate], &mut open, show),
            keys,
        )?;
        let filed = self.unfiled().start as u64;
        self.head.reel.drop_before(world, filed);
        Ok(())
    }

    /// Files a stage of up to so many of the next layers, wherever their ends lie.
    pub(super) fn file_ends(&mut self, world: &mut World, most: usize, ends: ReadEnds<'_>, keys: &[u64]) -> Result<()> {
        let (first, words) = (self.unfiled().start, self.options.words);
        let window = &Window::load(&circuit_of(&self.shifts[first * words..][..most * words], words)?, 0..most)?;
        let unfiled = Unfiled { window, ends, is_called: true, layer_of: &|gate| (first + gate) as u64 };
        self.head.counts.pairs +=
            self.work.filing(world)?.file_stage(world, unfiled, SlotKeys::new(keys, words)?)?.pairs;
        Ok(())
    }

    /// Ends the layers, given the slots whose values are wanted after the last. Nothing needs the solver's keys or index after this.
    pub fn finish(&mut self, world: &mut World, keys: &[u64], outputs: &[u32]) -> Result<()> {
        let slot_keys = SlotKeys::new(keys, self.options.words)?;
        require!(self.is_started(), "a pairing with a kernel must be started before it is finished");
        self.work.check_is_unfinished()?;
        check_slots(world, outputs, slot_keys, "an output")?;
        engine::all_or_fail(world, "a pairing's filing", |world| {
            while !self.unfiled().is_empty() {
                self.file_stage(world, keys)?;
            }
            self.head.ends[1] = outputs.len();
            self.work.end_filing(world, slot_keys, outputs)
        })
    }

    pub(super) fn prune_stage(&mut self, world: &mut World) -> Result<()> {
        let (circuit, _) = match &mut self.circuit {
            Some(circuit) => circuit,
            None => {
                let circuit = circuit_of(&self.shifts, self.options.words)?;
                let charge = self.budget.reserve(circuit.memory_bytes())?;
                self.circuit.insert((circuit, charge))
            }
        };
        let (KernelOptions { has_idle_terms: has_keys, block_terms, .. }, counts) =
            (self.options, &mut self.head.counts);
        let called = Called { has_keys, block_visits: block_terms.max(1) as usize, kept_pairs: &mut counts.kept_pairs };
        let Some(plan) = self.work.prune_stage(world, circuit, Rules::Called(called))? else { return Ok(()) };
        world.all_reduce(std::slice::from_mut(&mut counts.kept_pairs), u64::wrapping_add)?;
        (counts.stages, self.circuit) = (plan.stages.len() as u64, None);
        self.shifts.release();
        self.passes.connect(world, &plan, self.head.ends)?;
        self.work = Work::Planned(Box::new(plan));
        Ok(())
    }

    /// Refuses a wrong number of values for the inputs, which are end 0, or for the outputs.
    pub(super) fn check_count(&self, kind: &str, end: usize, count: usize) -> Result<()> {
        let (needed, name) = (self.head.ends[end], ["inputs", "outputs"][end]);
        require!(!self.is_finished() || count == needed, "the {kind} has {needed} {name} here, not {count}");
        Ok(())
    }

    /// Does one stage's work toward the [outputs](Self::outputs), and returns whether they are there. Pass a safe point between calls.
    ///
    /// The first call of a pass reads a value for each input. The first pass takes the pruning too.
    pub fn forward_some(&mut self, world: &mut World, inputs: &[V], kernel: &mut dyn PairKernel<V>) -> Result<bool> {
        require!(self.is_finished(), "a pairing must be finished before it is replayed");
        if !matches!(self.passes.position, Position::Forward(_)) {
            self.check_count("pairing", 0, inputs.len())?;
            self.passes.inputs.clear();
            self.passes.inputs.extend_from_slice(inputs)?;
            (self.passes.position, self.passes.redone) = (Position::Forward(0), None);
        }
        engine::all_or_fail(world, "a pass", |world| {
            let (Work::Planned(plan), Position::Forward(done)) = (&self.work, self.passes.position) else {
                return self.prune_stage(world).map(|()| false);
            };
            let goes_on = self.passes.forward(world, (plan, done), self.head.ends[1], kernel)?;
            self.passes.position = if goes_on { Position::Forward(done + 1) } else { Position::AtOutputs };
            Ok(!goes_on)
        })
    }

    /// Likewise follows the last forward pass back, toward the [sums](Self::sums) and the [inputs' adjoints](Self::input_adjoints).
    ///
    /// The first call reads the adjoint of each output. The kernel adds to so many sums, such as the slope for each parameter.
    pub fn backward_some(
        &mut self,
        world: &mut World,
        adjoints: &[V],
        sums: usize,
        kernel: &mut dyn PairKernel<V>,
    ) -> Result<bool> {
        if !matches!(self.passes.position, Position::Backward(_)) {
            require!(
                self.passes.position == Position::AtOutputs,
                "each backward pass must follow a forward pass of its own"
            );
            self.check_count("pairing", 1, adjoints.len())?;
            self.passes.adjoints.extend_from_slice(adjoints)?;
            self.passes.sums.clear();
            self.passes.sums.resize(sums, 0.0)?;
            self.passes.position = Position::Backward(0);
        }
        let (Work::Planned(plan), Position::Backward(done)) = (&self.work, self.passes.position) else {
            unreachable!("a pass has been made")
        };
        engine::all_or_fail(world, "a pass", |world| {
            if let Some(redone) = self.passes.redone {
                let goes_on = self.passes.forward(world, (plan, redone), self.head.ends[1], kernel)?;
                self.passes.redone = goes_on.then_some(redone + 1);
                return Ok(false);
            }
            let goes_on = self.passes.backward(world, (plan, done), kernel)?;
            self.passes.position = if goes_on { Position::Backward(done + 1) } else { Position::AtInputs };
            Ok(!goes_on)
        })
    }

    /// Adds it to a cut, under one name only.
    pub fn save<'a>(&'a self, name: &str, save: &mut Save<'a>) {
        save.value(name, &self.head).within(&scope(name), |save| {
            self.work.save(save.rewrite("shifts", &self.shifts));
            self.passes.save(save);
        });
    }

    /// Takes up what was saved under this name, which is nothing in a new job. Call it once, before the first safe point.
    pub fn restore(&mut self, name: &str, world: &mut World) -> Result<()> {
        if world.inherited_size().is_some() {
            // A tape holds its layers before it is started.
            return check_was_empty(world, name, |old| {
                Ok(old.value(name)?.is_some_and(|head: KernelHead| head.layers > 0) || Work::was_started(old, name)?)
            });
        }
        let Some(head) = saved_head::<KernelHead>(world, name)? else { return Ok(()) };
        self.take_form(name, head.form)?;
        self.head = head;
        engine::within(world, &scope(name), |world| {
            (self.shifts, self.work) = (world.restore("shifts")?, Work::restore(world, self.options.words)?);
            self.passes.restore(world)
        })
    }

    pub(super) fn take_form(&self, name: &str, form: (usize, bool)) -> Result<()> {
        if form == self.head.form {
            Ok(())
        } else {
            Err(Error::Usage(format!("{name:?} was saved with other options")))
        }
    }
}

impl<V: Value + Send + Sync> Part for KernelPairing<V> {
    part_by_own_calls!();

    fn form(&self) -> u64 {
        (self.options.words as u64) << 1 | u64::from(self.options.has_idle_terms)
    }
}
