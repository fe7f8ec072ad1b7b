//! The pairs of a solver that keeps its own index, with a kernel of its own.

use std::ffi::{c_char, c_void};

use hashferry::{Buffer, Direction, KernelOptions, KernelPairing, Layer, Part, Result, Value, World};

use super::pairs::{hf_pair_kernel, hf_pair_results};
use crate::foreign::{array, free, one, one_mut, out, out_handle, text};
use crate::kept::Kept;
use crate::layer::hf_layer;
use crate::limits::MAX_KEY_WORDS;
use crate::status::{hf_status, require};
use crate::value::hf_type;
use crate::world::{enter, hf_world};

/// Like an `hf_pairing`, for layers whose arithmetic is an `hf_pair_kernel`. Start it, add each layer, finish it, and then
/// run passes. No call passes a safe point.
pub struct hf_kernel_pairing {
    pub(crate) pairing: Box<dyn AnyPairing>,
    words: usize,
}

/// A call that is the same for any type of value.
pub(crate) enum Call<'a> {
    Start(&'a [u32]),
    Add(Layer, &'a [u64]),
    Finish(&'a [u32]),
}

/// A pass's arguments. One that goes backward has its number of sums.
pub(crate) struct Pass<'a> {
    values: (*const c_void, usize),
    sums: Option<usize>,
    kernel: &'a hf_pair_kernel,
}

pub(crate) trait AnyPairing {
    fn undeclared(&self) -> Result<&dyn Part>;
    fn restore(&mut self, name: &str, world: &mut World) -> Result<()>;
    fn build(&mut self, world: &mut World, call: Call<'_>, keys: &[u64]) -> Result<()>;
    unsafe fn pass(&mut self, world: &mut World, pass: Pass<'_>) -> Result<bool>;
    /// Its layers, and whether it is started and finished.
    fn progress(&self) -> Result<(u64, bool, bool)>;
    fn results(&self) -> Result<hf_pair_results>;
}

const KIND: &str = "kernel_pairing";

impl<V: Value + Send + Sync> AnyPairing for Kept<KernelPairing<V>> {
    fn undeclared(&self) -> Result<&dyn Part> {
        Ok(Kept::undeclared(self, KIND)?)
    }

    fn restore(&mut self, name: &str, world: &mut World) -> Result<()> {
        self.undeclared_mut(KIND)?.restore(name, world)
    }

    fn build(&mut self, world: &mut World, call: Call<'_>, keys: &[u64]) -> Result<()> {
        self.change(|pairing| match call {
            Call::Start(inputs) => pairing.start(world, keys, inputs),
            Call::Add(layer, shift) => pairing.add(world, layer, shift, keys),
            Call::Finish(outputs) => pairing.finish(world, keys, outputs),
        })
    }

    unsafe fn pass(
        &mut self,
        world: &mut World,
        Pass { values: (data, count), sums, mut kernel }: Pass<'_>,
    ) -> Result<bool> {
        self.change(|pairing| {
            let direction = if sums.is_some() { Direction::Backward } else { Direction::Forward };
            // They may be the pairing's own results, which the pass replaces.
            let values = if pairing.pass_under_way() == Some(direction) {
                &[]
            } else {
                array(data.cast::<V>(), count, "values")?
            };
            let values = Buffer::collect(world.budget(), values.iter().copied())?;
            match sums {
                Some(sums) => pairing.backward_some(world, &values, sums, &mut kernel),
                None => pairing.forward_some(world, &values, &mut kernel),
            }
        })
    }

    fn progress(&self) -> Result<(u64, bool, bool)> {
        self.look(|pairing| Ok((pairing.layers(), pairing.is_started(), pairing.is_finished())))
    }

    fn results(&self) -> Result<hf_pair_results> {
        self.look(|own| Ok(hf_pair_results::new(own.counts(), [own.outputs(), own.input_adjoints()], own.sums())))
    }
}

/// Makes an empty one, for keys of so many `words`. Collective. Values are as for `hf_add_tape_declare`. With
/// `has_idle_terms`, layers also change terms that they do not pair.
///
/// With a `name` it is declared state. With NULL, name it at each safe point as a region of `HF_KERNEL_PAIRING`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_kernel_pairing_new(
    world: *mut hf_world,
    name: *const c_char,
    r#type: hf_type,
    width: usize,
    words: usize,
    has_idle_terms: bool,
    pairing: *mut *mut hf_kernel_pairing,
) -> hf_status {
    enter(world, |state| {
        let (handle, name) =
            (out_handle(pairing, "pairing")?, (!name.is_null()).then(|| text(name, "name")).transpose()?);
        require!((1..=MAX_KEY_WORDS).contains(&words), "a key has from 1 to {MAX_KEY_WORDS} words, not {words}");
        let options = KernelOptions { has_idle_terms, ..KernelOptions::new(words) };
        let pairing = with_value!(r#type, width, V => state.exchange(|world| {
            let empty = KernelPairing::<V>::new(world, options)?;
            Ok(Box::new(Kept::new(world, name, empty)?) as Box<dyn AnyPairing>)
        }))?;
        *handle = Box::into_raw(Box::new(hf_kernel_pairing { pairing, words }));
        Ok(())
    })
}

/// Like `hf_pairing_restore`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_kernel_pairing_restore(
    world: *mut hf_world,
    name: *const c_char,
    pairing: *mut hf_kernel_pairing,
) -> hf_status {
    enter(world, |state| {
        let (name, pairing) = (text(name, "name")?, &mut one_mut(pairing, "pairing")?.pairing);
        pairing.undeclared()?;
        state.exchange(|world| pairing.restore(name, world))
    })
}

/// Gives how many layers it has taken, and whether it is started and finished.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_kernel_pairing_progress(
    world: *mut hf_world,
    pairing: *const hf_kernel_pairing,
    layers: *mut u64,
    is_started: *mut bool,
    is_finished: *mut bool,
) -> hf_status {
    enter(world, |_| {
        let found = one(pairing, "pairing")?.pairing.progress()?;
        out(layers, "layers")?.write(found.0);
        out(is_started, "is_started")?.write(found.1);
        out(is_finished, "is_finished")?.write(found.2);
        Ok(())
    })
}

unsafe fn build<'a>(
    world: *mut hf_world,
    pairing: *mut hf_kernel_pairing,
    (keys, slots): (*const u64, usize),
    call: impl FnOnce(usize) -> Result<Call<'a>>,
) -> hf_status {
    enter(world, |state| {
        let hf_kernel_pairing { pairing, words } = one_mut(pairing, "pairing")?;
        let (keys, call) = (array(keys, slots.saturating_mul(*words), "keys")?, call(*words)?);
        state.exchange_unless_refused(|world| pairing.build(world, call, keys))
    })
}

/// Names the `count` slots that have a value before the first layer, where all others start as 0. Collective. `keys` are
/// those of all `slots`, back to back.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_kernel_pairing_start(
    world: *mut hf_world,
    pairing: *mut hf_kernel_pairing,
    keys: *const u64,
    slots: usize,
    inputs: *const u32,
    count: usize,
) -> hf_status {
    build(world, pairing, (keys, slots), |_| array(inputs, count, "inputs").map(Call::Start))
}

/// Takes over a layer that pairs terms with their keys XOR `shift`. Collective. It can still be replayed until the next call.
/// It has each pair once. A pair's first term has twice the pair's tag, which is below 65536, and its second has one more.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_kernel_pairing_add(
    world: *mut hf_world,
    pairing: *mut hf_kernel_pairing,
    layer: hf_layer,
    shift: *const u64,
    keys: *const u64,
    slots: usize,
) -> hf_status {
    build(world, pairing, (keys, slots), |words| Ok(Call::Add(Layer(layer), array(shift, words, "shift")?)))
}

/// Ends the layers, given the `count` slots whose values are wanted after the last. Collective. Nothing needs the solver's
/// keys or index after it.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_kernel_pairing_finish(
    world: *mut hf_world,
    pairing: *mut hf_kernel_pairing,
    keys: *const u64,
    slots: usize,
    outputs: *const u32,
    count: usize,
) -> hf_status {
    build(world, pairing, (keys, slots), |_| array(outputs, count, "outputs").map(Call::Finish))
}

unsafe fn pass(
    world: *mut hf_world,
    pairing: *mut hf_kernel_pairing,
    (values, sums): ((*const c_void, usize), Option<usize>),
    kernel: *const hf_pair_kernel,
    is_done: *mut bool,
) -> hf_status {
    enter(world, |state| {
        let (pairing, is_done) = (&mut one_mut(pairing, "pairing")?.pairing, out(is_done, "is_done")?);
        let pass = Pass { values, sums, kernel: one(kernel, "kernel")? };
        state.exchange_unless_refused(|world| pairing.pass(world, pass).map(|found| _ = is_done.write(found)))
    })
}

/// Does one stage's work toward the outputs. Collective. Call it until it sets `is_done`, with a safe point between the
/// calls. The first call of a pass reads a value for each of `count` inputs. The first pass takes the pruning too.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_kernel_pairing_forward_some(
    world: *mut hf_world,
    pairing: *mut hf_kernel_pairing,
    inputs: *const c_void,
    count: usize,
    kernel: *const hf_pair_kernel,
    is_done: *mut bool,
) -> hf_status {
    pass(world, pairing, ((inputs, count), None), kernel, is_done)
}

/// Likewise follows the last forward pass back from the adjoint of each output. The kernel adds to so many `sums`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_kernel_pairing_backward_some(
    world: *mut hf_world,
    pairing: *mut hf_kernel_pairing,
    adjoints: *const c_void,
    count: usize,
    sums: usize,
    kernel: *const hf_pair_kernel,
    is_done: *mut bool,
) -> hf_status {
    pass(world, pairing, ((adjoints, count), Some(sums)), kernel, is_done)
}

/// Reads its sizes, and what its last passes gave. The pointers are dead after its next pass or step.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_kernel_pairing_results(
    world: *mut hf_world,
    pairing: *const hf_kernel_pairing,
    results: *mut hf_pair_results,
) -> hf_status {
    enter(world, |_| {
        out(results, "results")?.write(one(pairing, "pairing")?.pairing.results()?);
        Ok(())
    })
}

/// Frees one, or NULL.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_kernel_pairing_free(pairing: *mut hf_kernel_pairing) {
    free(pairing);
}
