//! Tapes of layers that turn pairs of terms into each other.
//!
//! A *stage* is a run of layers whose pairs are all local under an owner hash of its own. A *visit* is a term in a
//! stage that pairs it. Values cross the network only from one visit of a term to its next.
//!
//! | step | modules | leaves |
//! | --- | --- | --- |
//! | record each pair once | `record` | a retained layer for each of the solver's |
//! | drop what cannot reach an output | `prune` | the `draft` |
//! | cut stages, from the last to the first, and send each its visits | `cut`, `compile` | the `plan` |
//! | run the solver's `kernel` | `replay`, `block` | |

mod block;
mod compile;
mod cut;
mod draft;
mod kernel;
mod limits;
mod plan;
mod prune;
mod record;
mod replay;

use std::ops::Deref;

use hashferry_core::{
    Budget, Buffer, Declared, Layer, LinearHash, Part, Result, Save, Saved, Source, Value, World, engine,
};
use serde::{Deserialize, Serialize};

use self::draft::Draft;
pub use self::kernel::{Idle, PairKernel, Pairs};
use hashferry_core::engine::require;

use self::limits::BLOCK_TERMS;
use self::plan::Plan;
use self::replay::Replay;
use super::check_was_empty;
use super::reel::Reel;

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

    fn words(&self) -> usize {
        self.hash.columns().len() / 64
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

/// The sizes of a compiled tape, over all ranks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PairCounts {
    /// The pairs that were recorded.
    pub pairs: u64,
    /// Those that can reach an output.
    pub kept_pairs: u64,
    /// The exchanges of a pass.
    pub stages: u64,
}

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
    options: PairOptions,
    budget: Budget,
    head: Head,
    draft: Draft,
    plan: Plan,
    replay: Replay<V>,
}

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
enum Phase {
    #[default]
    Recording,
    Pruning,
    /// With the layers that are in no stage yet, and the layers with pairs of the stage after them.
    Cutting {
        layers: u32,
        last_length: usize,
    },
    Compiled,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Head {
    /// The words of a key, and whether the plan has keys.
    form: (usize, bool),
    phase: Phase,
    layers: u32,
    /// The recorded layers that are yet to be pruned, and then the stages' exchanges.
    retained: Reel,
    /// The slots that this rank's terms must have.
    slots: u32,
    /// Until pruning ends, only this rank's.
    counts: PairCounts,
    /// The lengths of this rank's lists of inputs and outputs.
    ends: [usize; 2],
    /// A tape from a commit without this region keeps the owners that it had, since its journal may have rounds to them.
    #[serde(skip)]
    is_salted: bool,
}

impl<V: Value> Pairings<V> {
    fn new(budget: &Budget, options: PairOptions) -> Self {
        Self {
            head: Head { form: (options.words(), options.has_idle_terms), is_salted: true, ..Head::default() },
            draft: Draft::new(budget),
            plan: Plan::new(budget),
            replay: Replay::new(budget),
            budget: budget.clone(),
            options,
        }
    }

    /// The sizes, which are all 0 until the tape is compiled.
    pub fn counts(&self) -> PairCounts {
        if self.head.phase == Phase::Compiled { self.head.counts } else { PairCounts::default() }
    }

    /// The value of each [output](Terms::outputs) after the last forward pass.
    pub fn outputs(&self) -> &[V] {
        &self.replay.outputs
    }

    /// The kernel's sums over all ranks, after the last backward pass.
    pub fn sums(&self) -> &[f64] {
        &self.replay.sums
    }

    /// The adjoint of each [input](Terms::inputs), from the end of a backward pass until the next pass.
    pub fn input_adjoints(&self) -> &[V] {
        self.replay.input_adjoints(self.head.ends[0])
    }

    /// Forgets all layers, so that others can be recorded. All ranks must call it.
    pub fn clear(&mut self, world: &mut World) {
        self.head.retained.truncate(world, 0);
        let is_salted = self.head.is_salted;
        *self = Self::new(&self.budget, self.options.clone());
        self.head.is_salted = is_salted;
    }
}

impl<V: Value + Send + Sync> Part for Pairings<V> {
    fn save<'a>(&'a self, name: &str, save: &mut Save<'a>) {
        self.draft.save(name, save.value(name, &self.head).value(&format!("{name} is salted"), &self.head.is_salted));
        self.plan.save(name, save);
        self.replay.save(name, save);
    }

    fn restore(&mut self, name: &str, saved: &mut Saved<'_>) -> Result<()> {
        let head = saved.value::<Head>(name)?.filter(|head| head.form == self.head.form);
        self.head =
            head.ok_or_else(|| hashferry_core::Error::Usage(format!("{name:?} was saved with other options")))?;
        self.head.is_salted = saved.optional_value(&format!("{name} is salted"))?.unwrap_or(false);
        self.draft.restore(name, saved)?;
        self.plan.restore(name, saved)?;
        self.replay.restore(name, saved)
    }

    fn inherit(&mut self, name: &str, world: &mut World) -> Result<()> {
        check_was_empty(world, name, |head: Head| head.layers)
    }

    /// Until it is compiled, the solver has their handles too.
    fn own_layers(&self) -> Option<Vec<std::ops::Range<u64>>> {
        Some(if self.head.phase == Phase::Recording { Vec::new() } else { self.head.retained.handles() })
    }

    fn form(&self) -> u64 {
        self.placement() << 1 | u64::from(self.options.has_idle_terms)
    }

    fn placement(&self) -> u64 {
        hashferry_core::mixing_hash(zerocopy::IntoBytes::as_bytes(self.options.hash.columns())).into()
    }

    fn is_placed_rightly(&self, world: &World) -> bool {
        self.head.layers == 0 || world.size() == 1
    }
}

impl<V: Value + Send + Sync> PairTape<V> {
    /// Declares an empty tape. All ranks must call it.
    pub fn declare(world: &mut World, name: &str, options: PairOptions) -> Result<Self> {
        let bits = options.hash.columns().len();
        require!(bits > 0 && bits.is_multiple_of(64), "the hash has {bits} columns, which are not whole words");
        world.expect_alike(zerocopy::IntoBytes::as_bytes(options.hash.columns()));
        let tape = Pairings::new(world.budget(), options);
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
        let Pairings { options, head, draft, .. } = &mut *self.try_write()?;
        record::check(head, asks)?;
        engine::all_or_fail(world, "a tape's recording", |world| {
            record::record(world, &options.hash, head, draft, asks, &mut resolve)
        })
    }

    /// Ends the recording, prunes, and cuts stages, in steps of its own. All ranks must call it.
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
            let Pairings { options, head, draft, plan, .. } = &mut *self.try_write()?;
            compile::step(world, options, head, draft, plan, terms)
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
        self.pass(world, 0, inputs, |tape, world, inputs| tape.step_forward(world, inputs, kernel))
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
        self.pass(world, 1, adjoints, |tape, world, adjoints| tape.step_backward(world, adjoints, sums, kernel))
    }

    /// Only the first step gets the values for the `end` at which the pass starts.
    fn pass(
        &self,
        world: &mut World,
        end: usize,
        values: &(impl Source<V> + ?Sized),
        mut step: impl FnMut(&mut Pairings<V>, &mut World, &[V]) -> Result<bool>,
    ) -> Result<()> {
        let check =
            || values.open().and_then(|values| self.try_read()?.check_count(end, values.len()).map(|()| values));
        engine::steps_after_check(world, check, |world, values| {
            step(&mut *self.try_write()?, world, values.as_ref().map_or(&[], |values| values))
        })
    }
}
