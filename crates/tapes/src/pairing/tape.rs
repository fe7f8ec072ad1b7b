//! A [`KernelPairing`] as declared state, which finds its pairs and runs its own steps.

use std::ops::Deref;

use hashferry_core::engine::require;
use hashferry_core::{Buffer, Declared, Layer, LinearHash, Part, Result, Save, Saved, Source, Value, World, engine};

use super::asks;
use super::called::{KernelOptions, KernelPairing, PairCounts};
use super::earlier::{self, Earlier};
use super::filing::check_slots;
use super::kernel::PairKernel;
use super::latest::SlotKeys;
use super::limits::BLOCK_TERMS;
use crate::check_was_empty;

/// What all layers of a [`PairTape`] have in common. It must be the same on all ranks.
#[derive(Clone, Debug)]
pub struct PairOptions {
    /// The solver's owner hash, with a column for each bit of a key's words.
    pub hash: LinearHash,
    /// Layers also change terms that they do not pair. The tape then keeps keys, and calls [`PairKernel::idle`].
    pub has_idle_terms: bool,
    /// The terms that go through a stage together. The default fits the cache; more make for fewer, larger calls.
    pub block_terms: u32,
}

impl PairOptions {
    /// The defaults, with idle terms.
    pub fn new(hash: LinearHash) -> Self {
        Self { hash, has_idle_terms: true, block_terms: BLOCK_TERMS }
    }
}

/// The terms of one rank that ask for their partners in a layer.
#[derive(Clone, Copy, Debug, Default)]
pub struct Asks<'a> {
    /// The layer's generator, which is the same on all ranks. A term's partner is its key XOR this.
    pub shift: &'a [u64],
    /// Their slots, each at most once.
    pub slots: &'a [u32],
    /// Their own keys, back to back.
    pub keys: &'a [u64],
    /// A number below 2^16 for each pair, as seen from the term that asks, or none for all 0.
    pub tags: &'a [u32],
}

/// One rank's terms, once all layers are recorded. Each list is a [`Source`], such as [`Keys`](hashferry_core::Keys).
#[derive(Debug)]
pub struct Terms<'a, K: ?Sized = [u64], I: ?Sized = [u32], O: ?Sized = [u32]> {
    /// The keys of all slots, back to back.
    pub keys: &'a K,
    /// The slots that have a value before the first layer. All others start as 0.
    pub inputs: &'a I,
    /// The slots whose values are wanted after the last.
    pub outputs: &'a O,
}

impl<K: ?Sized, I: ?Sized, O: ?Sized> Clone for Terms<'_, K, I, O> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<K: ?Sized, I: ?Sized, O: ?Sized> Copy for Terms<'_, K, I, O> {}

/// Layers that each pair some terms with their keys XOR a generator, and replace the two values of each pair.
///
/// A pass takes one exchange for each *stage* of many layers, and skips whatever cannot reach an output.
#[derive(Clone)]
pub struct PairTape<V>(Declared<Pairings<V>>);

impl<V> Deref for PairTape<V> {
    type Target = Declared<Pairings<V>>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

/// What a [`PairTape`] holds.
pub struct Pairings<V> {
    hash: LinearHash,
    pairing: KernelPairing<V>,
    /// A byte for each slot, which is 0 between two layers.
    flags: Buffer<u8>,
    /// What an earlier release was compiling, from the resume until the next step.
    earlier: Option<Box<Earlier>>,
}

impl<V: Value> Pairings<V> {
    /// The sizes, which are all 0 until the tape is compiled.
    pub fn counts(&self) -> PairCounts {
        self.pairing.counts()
    }

    /// The value of each [output](Terms::outputs) after the last forward pass.
    pub fn outputs(&self) -> &[V] {
        self.pairing.outputs()
    }

    /// The kernel's sums over all ranks, after the last backward pass.
    pub fn sums(&self) -> &[f64] {
        self.pairing.sums()
    }

    /// The adjoint of each [input](Terms::inputs), from the end of a backward pass until the next pass.
    pub fn input_adjoints(&self) -> &[V] {
        self.pairing.input_adjoints()
    }

    /// Forgets all layers, so that others can be recorded. All ranks must call it.
    pub fn clear(&mut self, world: &mut World) {
        self.pairing.clear(world);
        self.flags.release();
    }

    /// Takes the compilation one step further, and returns whether any is left.
    fn compile_some(&mut self, world: &mut World, terms: Terms<'_>) -> Result<bool> {
        let (Self { pairing, flags, earlier, .. }, Terms { keys, inputs, outputs }) = (self, terms);
        require!(!pairing.is_planned(), "the tape is compiled already");
        if let Some(earlier) = earlier.take() {
            earlier.convert(pairing, world, Some(terms))?;
        } else if !pairing.is_started() {
            flags.release();
            world.release_scratch();
            check_slots(world, outputs, SlotKeys::new(keys, pairing.options.words)?, "an output")?;
            pairing.start(world, keys, inputs)?;
        } else if pairing.is_finished() {
            pairing.prune_stage(world)?;
        } else if pairing.unfiled().is_empty() {
            pairing.finish(world, keys, outputs)?;
        } else {
            pairing.file_stage(world, keys)?;
        }
        Ok(!pairing.is_planned())
    }
}

impl<V: Value + Send + Sync> Part for Pairings<V> {
    fn save<'a>(&'a self, name: &str, save: &mut Save<'a>) {
        match self.earlier {
            // The next step converts it. Until then it is asked only for a digest, and a cut would be refused.
            Some(_) => _ = save.keep(name),
            None => self.pairing.save(name, save),
        }
    }

    fn restore(&mut self, name: &str, _: &mut Saved<'_>) -> Result<()> {
        Err(super::needs_world(name))
    }

    fn resumes_together(&self) -> bool {
        true
    }

    fn resume(&mut self, name: &str, world: &mut World) -> Result<()> {
        if !earlier::has_tape(&mut world.saved(), name)? {
            return self.pairing.restore(name, world);
        }
        earlier::restore(&mut self.pairing, name, world).map(|left| self.earlier = left.map(Box::new))
    }

    fn inherit(&mut self, name: &str, world: &mut World) -> Result<()> {
        let found = engine::read_old_ranks(world, |old| earlier::has_tape(old, name))?;
        let mut is_earlier = [u8::from(found.iter().any(|&(_, is_earlier)| is_earlier))];
        world.all_reduce(&mut is_earlier, u8::max)?;
        match is_earlier {
            [0] => self.pairing.restore(name, world),
            _ => check_was_empty(world, name, |old| Ok(old.value(name)?.is_some_and(earlier::Head::holds_work))),
        }
    }

    /// Until it is compiled, the solver has their handles too.
    fn own_layers(&self) -> Option<Vec<std::ops::Range<u64>>> {
        if self.pairing.is_started() { self.pairing.own_layers() } else { Some(Vec::new()) }
    }

    fn form(&self) -> u64 {
        self.placement() << 1 | u64::from(self.pairing.options.has_idle_terms)
    }

    fn placement(&self) -> u64 {
        hashferry_core::mixing_hash(zerocopy::IntoBytes::as_bytes(self.hash.columns())).into()
    }

    fn is_placed_rightly(&self, world: &World) -> bool {
        self.pairing.layers() == 0 || world.size() == 1
    }
}

impl<V: Value + Send + Sync> PairTape<V> {
    /// Declares an empty tape. All ranks must call it.
    pub fn declare(world: &mut World, name: &str, options: PairOptions) -> Result<Self> {
        let PairOptions { hash, has_idle_terms, block_terms } = options;
        let bits = hash.columns().len();
        require!(bits > 0 && bits.is_multiple_of(64), "the hash has {bits} columns, which are not whole words");
        world.expect_alike(zerocopy::IntoBytes::as_bytes(hash.columns()));
        let pairing =
            KernelPairing::empty(world.budget(), KernelOptions { words: bits / 64, has_idle_terms, block_terms });
        let tape = Pairings { hash, pairing, flags: Buffer::named(world.budget(), "a tape"), earlier: None };
        Declared::new(world, name, tape).map(Self)
    }

    /// Records the next layer, with each pair once, whichever of its terms asked. All ranks must call it, within a step.
    ///
    /// `resolve` appends the slot of each partner that is asked for here, as [`Keys::insert`](hashferry_core::Keys::insert) does.
    ///
    /// Until the tape is compiled, the layer that it returns can be [replayed](World::begin) with
    /// [`Direction::Both`](hashferry_core::Direction::Both), which gives each term its partner's value. There, the pair's first
    /// term has twice the pair's tag, and its second has one more.
    pub fn record(
        &self,
        world: &mut World,
        asks: Asks<'_>,
        mut resolve: impl FnMut(&[u64], &mut Buffer<u32>) -> Result<()>,
    ) -> Result<Layer> {
        let Pairings { hash, pairing, flags, .. } = &mut *self.try_write()?;
        require!(!pairing.is_started(), "a tape cannot record once it is compiled; clear it first");
        asks::check(asks, pairing.options.words).and_then(|()| pairing.check_takes(asks.shift))?;
        engine::all_or_fail(world, "a tape's recording", |world| {
            let layer = asks::pair_up(world, hash, flags, asks, &mut resolve)?;
            pairing.hold(layer, asks.shift).map(|()| layer)
        })
    }

    /// Ends the recording, cuts stages, and prunes them, in steps of its own. All ranks must call it.
    ///
    /// Passes need none of the solver's keys or slots, so it may then free them.
    pub fn compile<K, I, O>(&self, world: &mut World, terms: Terms<'_, K, I, O>) -> Result<()>
    where
        K: Source<u64> + ?Sized,
        I: Source<u32> + ?Sized,
        O: Source<u32> + ?Sized,
    {
        // No step in between can change the slots, and a closure may take long to work them out.
        let mut ends = None;
        world.steps_while(|world, _| {
            let copy = |slots: &[u32]| Buffer::collect(world.budget(), slots.iter().copied());
            let (inputs, outputs) = match &mut ends {
                Some(ends) => ends,
                None => ends.insert(engine::fetch_without_change(world, || {
                    Ok((copy(&terms.inputs.open()?)?, copy(&terms.outputs.open()?)?))
                })?),
            };
            let keys = terms.keys.open()?;
            let terms = Terms { keys: &keys[..], inputs: &inputs[..], outputs: &outputs[..] };
            self.try_write()?.compile_some(world, terms)
        })
    }

    /// Takes a value for each [input](Terms::inputs) to the [outputs](Pairings::outputs), in steps of its own. All
    /// ranks must call it.
    ///
    /// `inputs` is opened in the first of those steps.
    pub fn forward(
        &self,
        world: &mut World,
        inputs: &(impl Source<V> + ?Sized),
        kernel: &mut dyn PairKernel<V>,
    ) -> Result<()> {
        self.pass(world, 0, inputs, |pairing, world, inputs| {
            require!(pairing.is_planned(), "a tape must be compiled before it is replayed");
            pairing.forward_some(world, inputs, kernel)
        })
    }

    /// Follows a forward pass back from the adjoint of each output, in steps of its own. All ranks must call it.
    ///
    /// The kernel adds to so many [sums](Pairings::sums), such as the slope for each parameter.
    pub fn backward(
        &self,
        world: &mut World,
        adjoints: &(impl Source<V> + ?Sized),
        sums: usize,
        kernel: &mut dyn PairKernel<V>,
    ) -> Result<()> {
        self.pass(world, 1, adjoints, |pairing, world, adjoints| pairing.backward_some(world, adjoints, sums, kernel))
    }

    /// Only the first step gets the values for the `end` at which the pass starts. A step returns whether the pass is done.
    fn pass(
        &self,
        world: &mut World,
        end: usize,
        values: &(impl Source<V> + ?Sized),
        mut step: impl FnMut(&mut KernelPairing<V>, &mut World, &[V]) -> Result<bool>,
    ) -> Result<()> {
        let check = || {
            values
                .open()
                .and_then(|values| self.try_read()?.pairing.check_count("tape", end, values.len()).map(|()| values))
        };
        engine::steps_after_check(world, check, |world, values| {
            step(&mut self.try_write()?.pairing, world, values.as_ref().map_or(&[], |values| values))
                .map(|is_done| !is_done)
        })
    }
}
