//! The pairs of a solver that keeps its own index, pruned and replayed as the propagator's are.

use std::ffi::c_char;

use hashferry::{Built, Layer, Pairing, Result, World, Worths};

use crate::circuit::hf_circuit;
use crate::foreign::{array, array_mut, free, one, one_mut, optional_array, out, out_handle, present, text};
use crate::kept::Kept;
use crate::layer::hf_layer;
use crate::status::{hf_status, require};
use crate::world::{State, enter, hf_world};

/// Prunes and replays the pairs of a solver that keeps its own index, arrays and safe points. It is given a retained layer
/// for each rotation of a circuit, and then gives the value and the gradient at any point. No call passes a safe point. P
/// cannot change once it has a layer.
pub struct hf_pairing {
    pub(crate) kept: Kept<Pairing>,
    world: *const hf_world,
    words: usize,
    parameters: usize,
}

impl hf_pairing {
    /// A refusal of the arguments leaves the world usable.
    fn call(&mut self, state: &mut State, call: impl FnOnce(&mut Pairing, &mut World) -> Result<()>) -> Result<()> {
        state.exchange_unless_refused(|world| self.kept.change(|pairing| call(pairing, world)))
    }
}

unsafe fn of_world<'a>(world: *mut hf_world, pairing: *mut hf_pairing) -> Result<&'a mut hf_pairing> {
    let pairing = one_mut(pairing, "pairing")?;
    require!(std::ptr::eq(pairing.world, world), "the pairing belongs to another world");
    Ok(pairing)
}

unsafe fn make(
    world: *mut hf_world,
    name: Option<*const c_char>,
    circuit: *mut hf_circuit,
    pairing: *mut *mut hf_pairing,
) -> hf_status {
    enter(world, |state| {
        let (handle, circuit) = (out_handle(pairing, "pairing")?, one_mut(circuit, "circuit")?);
        let name = name.map(|name| text(name, "name")).transpose()?;
        circuit.writer()?;
        if name.is_some() {
            state.hand_type_on(None)?;
        }
        *handle = Box::into_raw(Box::new(state.exchange(|own_world| {
            let empty = Pairing::new(own_world, present(circuit.writer.take(), "circuit")?)?;
            let (words, parameters) = (empty.words(), empty.parameters());
            Kept::new(own_world, name, empty).map(|kept| hf_pairing { kept, world, words, parameters })
        })?));
        Ok(())
    })
}

/// A pairing for a solver with its own safe points, which names it there as a region of `HF_PAIRING`. Collective. It empties
/// the circuit, which must still be freed.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_pairing_new(
    world: *mut hf_world,
    circuit: *mut hf_circuit,
    pairing: *mut *mut hf_pairing,
) -> hf_status {
    make(world, None, circuit, pairing)
}

/// The same as declared state, which is saved until it is freed, and opens only within a step.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_pairing_declare(
    world: *mut hf_world,
    name: *const c_char,
    circuit: *mut hf_circuit,
    pairing: *mut *mut hf_pairing,
) -> hf_status {
    make(world, Some(name), circuit, pairing)
}

/// Gives one from `hf_pairing_new` what was saved under `name`, which is nothing in a new job. Collective. Call it once,
/// before the first safe point.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_pairing_restore(
    world: *mut hf_world,
    name: *const c_char,
    pairing: *mut hf_pairing,
) -> hf_status {
    enter(world, |state| {
        let (name, pairing) = (text(name, "name")?, of_world(world, pairing)?.kept.undeclared_mut("pairing")?);
        state.exchange(|world| pairing.restore(name, world))
    })
}

/// Gives how many layers it has taken, and whether it is finished. Either may be NULL.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_pairing_progress(
    world: *mut hf_world,
    pairing: *const hf_pairing,
    layers: *mut u64,
    is_finished: *mut bool,
) -> hf_status {
    enter(world, |_| {
        let found = one(pairing, "pairing")?.kept.look(|pairing| Ok((pairing.layers(), pairing.is_finished())))?;
        if !layers.is_null() {
            out(layers, "layers")?.write(found.0);
        }
        if !is_finished.is_null() {
            out(is_finished, "is_finished")?.write(found.1);
        }
        Ok(())
    })
}

/// Takes over the layer with the pairs of the circuit's next rotation. Collective. The layer can still be replayed until
/// the next call. It has each pair once. The end whose tag is odd gains the sine times its partner, and the end whose tag
/// is even loses that. `keys` are those of all `slots`, back to back. No term may ever change its slot.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_pairing_add(
    world: *mut hf_world,
    pairing: *mut hf_pairing,
    layer: hf_layer,
    keys: *const u64,
    slots: usize,
) -> hf_status {
    enter(world, |state| {
        let handle = of_world(world, pairing)?;
        let keys = array(keys, slots.saturating_mul(handle.words), "keys")?;
        handle.call(state, |pairing, world| pairing.add(world, Layer(layer), keys))
    })
}

/// The terms of one rank that count toward the value, which is the sum of their coefficients times their worths.
#[repr(C)]
pub struct hf_worths {
    /// How many. Leave out those that are worth 0, since whatever only feeds them is then skipped.
    pub count: usize,
    /// Their slots, each at most once.
    pub slots: *const u32,
    /// The worth of each.
    pub worths: *const f64,
}

/// What the solver's own arithmetic has found.
#[repr(C)]
pub struct hf_built {
    /// The point of the build.
    pub point: *const f64,
    /// The coefficient in each slot after the last gate.
    pub values: *const f64,
}

/// Ends the build, once each rotation has its layer. Collective. Nothing needs the solver's keys, index or values after
/// it. Unless `built` is NULL on all ranks, the first evaluation fails if the value at that point is not the solver's own,
/// as when a sign, a test or an angle was described wrongly.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_pairing_finish(
    world: *mut hf_world,
    pairing: *mut hf_pairing,
    keys: *const u64,
    slots: usize,
    worths: *const hf_worths,
    built: *const hf_built,
) -> hf_status {
    enter(world, |state| {
        let (handle, given) = (of_world(world, pairing)?, one(worths, "worths")?);
        let keys = array(keys, slots.saturating_mul(handle.words), "keys")?;
        let worths = Worths {
            slots: array(given.slots, given.count, "slots")?,
            worths: array(given.worths, given.count, "worths")?,
        };
        let built = match optional_array(built, 1, "built")? {
            Some([built]) => Some(Built {
                point: array(built.point, handle.parameters, "point")?,
                values: array(built.values, slots, "values")?,
            }),
            _ => None,
        };
        handle.call(state, |pairing, world| pairing.finish(world, keys, worths, built))
    })
}

/// Does one stage's work toward the answer at a point. Collective. Call it until it sets `is_done`, with a safe point between
/// the calls. Every rank then has the value and, unless that is NULL, the gradient. The first point takes the pruning too.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_pairing_evaluate_some(
    world: *mut hf_world,
    pairing: *mut hf_pairing,
    point: *const f64,
    value: *mut f64,
    gradient: *mut f64,
    is_done: *mut bool,
) -> hf_status {
    enter(world, |state| {
        let (handle, mut answer) = (of_world(world, pairing)?, None);
        let (point, is_done) = (array(point, handle.parameters, "point")?, out(is_done, "is_done")?);
        out(value, "value").and(optional_array(gradient, handle.parameters, "gradient"))?;
        handle.call(state, |pairing, world| pairing.evaluate_some(world, point).map(|found| answer = found))?;
        is_done.write(answer.is_some());
        // Writing only now lets the results overlap the point.
        let Some(answer) = answer else { return Ok(()) };
        out(value, "value")?.write(answer.value);
        if !gradient.is_null() {
            array_mut(gradient, handle.parameters, "gradient")?.copy_from_slice(&answer.gradient);
        }
        Ok(())
    })
}

/// Frees a pairing, or NULL.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_pairing_free(pairing: *mut hf_pairing) {
    free(pairing);
}
