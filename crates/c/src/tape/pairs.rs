//! Tapes of layers that turn pairs of terms into each other.

use std::ffi::{c_char, c_int, c_void};
use std::ops::Deref;

use hashferry::{
    Asks, Budget, Buffer, Idle, Layer, PairCounts, PairKernel, PairOptions, PairTape, Pairs, Plain, Result, Source,
    Terms, Value, World,
};

use super::{Resolve, hf_resolve, resolver};
use crate::foreign::{array, free, one, optional_array, out, out_handle, present, text};
use crate::layer::hf_layer;
use crate::owner::hf_linear_hash;
use crate::status::{guard, hf_status, returned};
use crate::value::hf_type;
use crate::world::{State, enter, hf_world};

/// The terms of one rank that ask for their partners in a layer.
#[repr(C)]
pub struct hf_asks {
    /// The layer's generator, which is the same on all ranks. A term's partner is its key XOR this.
    pub shift: *const u64,
    /// How many.
    pub count: usize,
    /// Their slots, each at most once.
    pub slots: *const u32,
    /// Their own keys, back to back. They are read before `resolve` is called.
    pub keys: *const u64,
    /// A number below 65536 for each pair, as seen from the term that asks, or NULL for all 0.
    pub tags: *const u32,
}

/// An array that a tape asks for within its own steps, where it may come from declared state.
#[derive(Clone, Copy)]
#[repr(C)]
pub struct hf_source {
    /// Gives its items and their number. They must lie there until it is called again, or the tape's call returns. It
    /// may be called in every step, and in a resumed run not at all.
    pub open: Option<unsafe extern "C" fn(context: *mut c_void, data: *mut *const c_void, count: *mut usize) -> c_int>,
    /// Passed to it.
    pub context: *mut c_void,
}

/// An `hf_source` whose items have `width` elements each.
struct Argument<'a> {
    source: hf_source,
    name: &'static str,
    width: usize,
    /// Pays for a copy, if the items may not stay as they are.
    copy: Option<&'a Budget>,
}

impl hf_source {
    fn named(self, name: &'static str) -> Result<Argument<'static>> {
        present(self.open, name).map(|_| Argument { source: self, name, width: 1, copy: None })
    }
}

impl<T: Plain> Source<T> for Argument<'_> {
    fn open(&self) -> Result<Box<dyn Deref<Target = [T]> + '_>> {
        let (open, mut data, mut count) = (present(self.source.open, self.name)?, std::ptr::null(), 0);
        // SAFETY: the caller of the tape has vouched for the source.
        let items = unsafe {
            returned(open(self.source.context, &raw mut data, &raw mut count), self.name)?;
            array(data.cast::<T>(), count.saturating_mul(self.width), self.name)?
        };
        Ok(match self.copy {
            Some(budget) => Box::new(Buffer::collect(budget, items.iter().copied())?),
            None => Box::new(items),
        })
    }
}

/// Some pairs, no two of which share a term. Each has two values, of which the first is that of a term that asked.
#[repr(C)]
pub struct hf_pairs {
    /// How many.
    pub count: usize,
    /// The layer of each.
    pub layers: *const u32,
    /// The tag that its first term gave it.
    pub tags: *const u32,
}

/// Some terms, each with a run of layers that do not pair it.
#[repr(C)]
pub struct hf_idle {
    /// How many.
    pub count: usize,
    /// Their keys, back to back.
    pub keys: *const u64,
    /// The first layer of each run.
    pub from: *const u32,
    /// The layer after its last.
    pub until: *const u32,
}

/// What layers do to values. Calls come on any rank and in any order that the pairs allow, and may be repeated, so each
/// result must follow from its own arguments alone. A function that is never needed may be NULL.
#[repr(C)]
pub struct hf_pair_kernel {
    /// Replaces the two values of each pair with those after its layer.
    pub turn: Option<unsafe extern "C" fn(context: *mut c_void, pairs: *const hf_pairs, values: *mut c_void) -> c_int>,
    /// Takes each term's value through its run of layers. A value of 0 must stay 0.
    pub idle: Option<unsafe extern "C" fn(context: *mut c_void, terms: *const hf_idle, values: *mut c_void) -> c_int>,
    /// Replaces the adjoints after `turn` with those before it, and adds to any of the sums.
    pub turn_back: Option<
        unsafe extern "C" fn(
            context: *mut c_void,
            pairs: *const hf_pairs,
            before: *const c_void,
            adjoints: *mut c_void,
            sums: *mut f64,
        ) -> c_int,
    >,
    /// The same for `idle`.
    pub idle_back: Option<
        unsafe extern "C" fn(
            context: *mut c_void,
            terms: *const hf_idle,
            before: *const c_void,
            adjoints: *mut c_void,
            sums: *mut f64,
        ) -> c_int,
    >,
    /// What each of them gets.
    pub context: *mut c_void,
}

/// What a tape of pairs holds. The pointers are dead once the step ends, or a call takes the tape and a world.
#[repr(C)]
pub struct hf_pair_results {
    /// The pairs that all ranks recorded. It is 0 until the tape is compiled, as are the next two.
    pub pairs: u64,
    /// Those that can reach an output.
    pub kept_pairs: u64,
    /// The stages of a pass, each of which takes an exchange at most.
    pub stages: u64,
    /// The length of `outputs`.
    pub output_count: usize,
    /// The value of each output after the last forward pass.
    pub outputs: *const c_void,
    /// The length of `sums`.
    pub sum_count: usize,
    /// The kernel's sums over all ranks, after the last backward pass.
    pub sums: *const f64,
    /// The length of `input_adjoints`, which is 0 unless the last pass went backward.
    pub input_count: usize,
    /// The adjoint of each input.
    pub input_adjoints: *const c_void,
}

impl hf_pair_results {
    pub(super) fn new<V>(counts: PairCounts, [outputs, inputs]: [&[V]; 2], sums: &[f64]) -> Self {
        Self {
            pairs: counts.pairs,
            kept_pairs: counts.kept_pairs,
            stages: counts.stages,
            output_count: outputs.len(),
            outputs: outputs.as_ptr().cast(),
            sum_count: sums.len(),
            sums: sums.as_ptr(),
            input_count: inputs.len(),
            input_adjoints: inputs.as_ptr().cast(),
        }
    }
}

/// Layers that each pair some terms with their keys XOR a generator, and replace the two values of each pair. A pass
/// takes one exchange for each stage of many layers. It is saved until it is freed.
pub struct hf_pair_tape {
    tape: Box<dyn AnyTape>,
    words: usize,
}

impl From<Pairs<'_>> for hf_pairs {
    fn from(Pairs { layers, tags }: Pairs<'_>) -> Self {
        Self { count: layers.len(), layers: layers.as_ptr(), tags: tags.as_ptr() }
    }
}

impl From<Idle<'_>> for hf_idle {
    fn from(Idle { keys, from, until }: Idle<'_>) -> Self {
        Self { count: from.len(), keys: keys.as_ptr(), from: from.as_ptr(), until: until.as_ptr() }
    }
}

/// Calls one of a kernel's functions.
macro_rules! call {
    ($kernel:ident.$name:ident($($argument:expr),+)) => {{
        let function = present($kernel.$name, stringify!($name))?;
        // SAFETY: the caller of the pass has vouched for the kernel.
        returned(unsafe { function($kernel.context, $($argument),+) }, stringify!($name))
    }};
}

impl<V> PairKernel<V> for &hf_pair_kernel {
    fn turn(&mut self, pairs: Pairs<'_>, values: &mut [[V; 2]]) -> Result<()> {
        call!(self.turn(&pairs.into(), values.as_mut_ptr().cast()))
    }

    fn idle(&mut self, terms: Idle<'_>, values: &mut [V]) -> Result<()> {
        call!(self.idle(&terms.into(), values.as_mut_ptr().cast()))
    }

    fn turn_back(&mut self, pairs: Pairs<'_>, before: &[[V; 2]], after: &mut [[V; 2]], sums: &mut [f64]) -> Result<()> {
        call!(self.turn_back(&pairs.into(), before.as_ptr().cast(), after.as_mut_ptr().cast(), sums.as_mut_ptr()))
    }

    fn idle_back(&mut self, terms: Idle<'_>, before: &[V], after: &mut [V], sums: &mut [f64]) -> Result<()> {
        call!(self.idle_back(&terms.into(), before.as_ptr().cast(), after.as_mut_ptr().cast(), sums.as_mut_ptr()))
    }
}

/// A pass's arguments. One that goes backward has its number of sums.
struct Pass<'a> {
    values: hf_source,
    sums: Option<usize>,
    kernel: &'a hf_pair_kernel,
}

trait AnyTape {
    fn record(&self, world: &mut World, asks: Asks<'_>, resolve: Resolve<'_>) -> Result<Layer>;
    fn compile(&self, world: &mut World, terms: Terms<'_, Argument<'_>, Argument<'_>, Argument<'_>>) -> Result<()>;
    unsafe fn pass(&self, state: &mut State, pass: Pass<'_>) -> Result<()>;
    fn results(&self) -> Result<hf_pair_results>;
    fn clear(&self, world: &mut World) -> Result<()>;
}

impl<V: Value + Send + Sync> AnyTape for PairTape<V> {
    fn record(&self, world: &mut World, asks: Asks<'_>, resolve: Resolve<'_>) -> Result<Layer> {
        self.record(world, asks, resolve)
    }

    fn compile(&self, world: &mut World, terms: Terms<'_, Argument<'_>, Argument<'_>, Argument<'_>>) -> Result<()> {
        self.compile(world, terms)
    }

    unsafe fn pass(&self, state: &mut State, mut pass: Pass<'_>) -> Result<()> {
        // They may be the tape's own results, which the pass replaces.
        let budget = state.world.budget().clone();
        let values = Argument { copy: Some(&budget), ..pass.values.named("values")? };
        state.exchange_unless_refused(|world| match pass.sums {
            Some(sums) => self.backward(world, &values, sums, &mut pass.kernel),
            None => self.forward(world, &values, &mut pass.kernel),
        })
    }

    fn results(&self) -> Result<hf_pair_results> {
        let tape = self.try_read()?;
        Ok(hf_pair_results::new(tape.counts(), [tape.outputs(), tape.input_adjoints()], tape.sums()))
    }

    fn clear(&self, world: &mut World) -> Result<()> {
        self.try_write().map(|mut tape| tape.clear(world))
    }
}

/// Declares an empty tape, for terms that `hash` gives their owners. Collective. Values are as for
/// `hf_add_tape_declare`. With `has_idle_terms`, layers also change terms that they do not pair, so the tape keeps keys.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_pair_tape_declare(
    world: *mut hf_world,
    name: *const c_char,
    r#type: hf_type,
    width: usize,
    hash: *const hf_linear_hash,
    has_idle_terms: bool,
    tape: *mut *mut hf_pair_tape,
) -> hf_status {
    enter(world, |state| {
        let (handle, name, hf_linear_hash(hash)) = (out_handle(tape, "tape")?, text(name, "name")?, one(hash, "hash")?);
        let options = PairOptions { has_idle_terms, ..PairOptions::new(hash.clone()) };
        let tape = with_value!(r#type, width, V => {
            state.exchange(|world| Ok(Box::new(PairTape::<V>::declare(world, name, options)?) as Box<dyn AnyTape>))
        })?;
        *handle = Box::into_raw(Box::new(hf_pair_tape { tape, words: hash.columns().len() / 64 }));
        Ok(())
    })
}

/// Records the next layer, with each pair once, whichever of its terms asked. Collective, and within a step.
///
/// Until the tape is compiled, `layer` can be replayed with `HF_BOTH`, which gives each term its partner's value. There,
/// a pair's first term has twice the pair's tag, and its second has one more.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_pair_tape_record(
    world: *mut hf_world,
    tape: *mut hf_pair_tape,
    asks: *const hf_asks,
    resolve: hf_resolve,
    context: *mut c_void,
    layer: *mut hf_layer,
) -> hf_status {
    enter(world, |state| {
        let (&hf_pair_tape { ref tape, words }, layer) = (one(tape, "tape")?, out(layer, "layer")?);
        let &hf_asks { shift, count, slots, keys, tags } = one(asks, "asks")?;
        let _readable = state.world.keep_readable(&[shift.addr(), slots.addr(), keys.addr(), tags.addr()]);
        let asks = Asks {
            shift: array(shift, words, "shift")?,
            slots: array(slots, count, "slots")?,
            keys: array(keys, count.saturating_mul(words), "keys")?,
            tags: optional_array(tags, count, "tags")?.unwrap_or_default(),
        };
        let mut resolve = resolver(resolve, context, words)?;
        layer.write(state.exchange(|world| tape.record(world, asks, &mut resolve))?.0);
        Ok(())
    })
}

/// Ends the recording, drops what cannot reach an output, and cuts stages, in steps of its own. Collective. `keys` are
/// those of all slots. `inputs` are the slots that have a value before the first layer, where all others start as 0, and
/// `outputs` those whose values are wanted after the last. Passes need none of these, so they may then be freed.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_pair_tape_compile(
    world: *mut hf_world,
    tape: *mut hf_pair_tape,
    keys: hf_source,
    inputs: hf_source,
    outputs: hf_source,
) -> hf_status {
    enter(world, |state| {
        let hf_pair_tape { tape, words } = one(tape, "tape")?;
        let keys = Argument { width: *words, ..keys.named("keys")? };
        let terms = Terms { keys: &keys, inputs: &inputs.named("inputs")?, outputs: &outputs.named("outputs")? };
        state.exchange(|world| tape.compile(world, terms))
    })
}

/// Takes a value for each input to the outputs, in steps of its own. Collective.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_pair_tape_forward(
    world: *mut hf_world,
    tape: *mut hf_pair_tape,
    values: hf_source,
    kernel: *const hf_pair_kernel,
) -> hf_status {
    enter(world, |state| {
        one(tape, "tape")?.tape.pass(state, Pass { values, sums: None, kernel: one(kernel, "kernel")? })
    })
}

/// Follows a forward pass back from the adjoint of each output, in steps of its own. Collective. The kernel adds to so
/// many `sums`, such as the slope for each parameter.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_pair_tape_backward(
    world: *mut hf_world,
    tape: *mut hf_pair_tape,
    values: hf_source,
    sums: usize,
    kernel: *const hf_pair_kernel,
) -> hf_status {
    enter(world, |state| {
        one(tape, "tape")?.tape.pass(state, Pass { values, sums: Some(sums), kernel: one(kernel, "kernel")? })
    })
}

/// Reads the tape's sizes, and what its last passes gave, within a step.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_pair_tape_results(tape: *const hf_pair_tape, results: *mut hf_pair_results) -> hf_status {
    guard(|| {
        out(results, "results")?.write(one(tape, "tape")?.tape.results()?);
        Ok(())
    })
}

/// Forgets all layers, so that others can be recorded. Collective, and within a step.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_pair_tape_clear(world: *mut hf_world, tape: *mut hf_pair_tape) -> hf_status {
    enter(world, |state| one(tape, "tape")?.tape.clear(state.idle()?))
}

/// Frees a tape, or NULL. Until it is compiled, its layers stay.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_pair_tape_free(tape: *mut hf_pair_tape) {
    free(tape);
}
