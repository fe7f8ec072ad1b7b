//! Tapes of layers that only add.

use std::ffi::{c_char, c_int, c_void};

use hashferry::{
    AddOptions, AddTape, Buffer, Cells, Direction, Element, Entries, Error, Replicated, Result, Sends, Targets, Value,
    World,
};

use super::{Resolve, hf_resolve, resolver};
use crate::array::hf_array;
use crate::foreign::{array, free, one, out_handle, text};
use crate::limits::MAX_KEY_WORDS;
use crate::replay::{HF_BACKWARD, HF_FORWARD, hf_direction, hf_entries};
use crate::status::{escape_on_error, hf_status, require, returned};
use crate::value::hf_type;
use crate::world::{enter, hf_world};

/// Where the sends of a layer go.
pub type hf_targets = u32;
/// Anywhere.
pub const HF_SPREAD: hf_targets = 0;
/// Often to the same few keys, so that they are worth combining.
pub const HF_HOT: hf_targets = 1;
/// Each to its own key XOR the layer's generator, under an `hf_linear_hash`.
pub const HF_SHIFTED: hf_targets = 2;

/// What all layers of an `hf_add_tape` have in common. It is the same on all ranks.
#[repr(C)]
pub struct hf_add_options {
    /// The words of a key.
    pub words: usize,
    /// `HF_SPREAD`, `HF_HOT` or `HF_SHIFTED`.
    pub targets: hf_targets,
    /// Each send has a tag. Otherwise its tag is the number of its layer.
    pub has_tags: bool,
    /// No layer depends on keys that an earlier one has added to the index. Keys are then looked up a wave at a time,
    /// which saves two exchanges a layer while recording.
    pub has_fixed_index: bool,
}

/// One rank's part of a layer.
#[repr(C)]
pub struct hf_sends {
    /// How many.
    pub count: usize,
    /// The slot of each sender.
    pub slots: *const u32,
    /// The key of each target, back to back.
    pub keys: *const u64,
    /// The owner hash of each target.
    pub hashes: *const u32,
    /// A number for each send, if the tape has tags.
    pub tags: *const u32,
    /// With `HF_SHIFTED`, the hash of the layer's generator.
    pub shift: u32,
}

/// Sets each of `to` to a linear function of its `from`, for a run of sends. Going backward, `from` is the value of the
/// target, and `to` is added to the sender. The two arrays do not overlap.
pub type hf_weigh = Option<
    unsafe extern "C" fn(
        context: *mut c_void,
        senders: *const hf_entries,
        from: *const c_void,
        to: *mut c_void,
    ) -> c_int,
>;

/// Layers in which each send adds a linear function of its slot, as that was before the layer, to its target. Many
/// sparse layers share one exchange. It is saved until it is freed.
pub struct hf_add_tape {
    tape: Box<dyn AnyTape>,
    options: AddOptions,
}

/// A replay's arguments.
struct Pass<'a> {
    direction: Direction,
    values: &'a hf_array,
    weigh: hf_weigh,
    context: *mut c_void,
}

/// A tape's value, and the elements of the arrays that can hold it.
trait Elements: Value + Send + Sync {
    type Element: Element + Send + Sync;
    type Signed: Element + Send + Sync;
}

macro_rules! elements {
    ($($value:ty: $signed:ty),+) => {
        $(impl Elements for $value {
            type Element = Self;
            type Signed = $signed;
        })+
    };
}
elements!(f64: f64, f32: f32, u64: i64, u32: i32);

impl<E: Elements, const N: usize> Elements for [E; N]
where
    Self: Value,
{
    type Element = E::Element;
    type Signed = E::Signed;
}

/// `None` if the array does not have elements of type `E`.
fn replay_over<E: Element + Send + Sync, V: Elements>(
    tape: &AddTape<V>,
    world: &mut World,
    &Pass { direction, values, .. }: &Pass<'_>,
    weigh: impl FnMut(Entries<'_>, &[V], &mut [V]),
) -> Option<Result<()>> {
    if let Some(column) = values.part::<Cells<E>>() {
        let (given, needed) = (column.width(), size_of::<V>() / size_of::<E>());
        if given != needed {
            return Some(Err(Error::Usage(format!("`values` has the width {given}, and the tape {needed}"))));
        }
        Some(tape.replay_viewed(world, direction, column, weigh))
    } else if let Some(array) = values.part::<Buffer<E>>() {
        Some(tape.replay_viewed(world, direction, array, weigh))
    } else {
        values.part::<Replicated<E>>().map(|variable| tape.replay_viewed(world, direction, variable, weigh))
    }
}

trait AnyTape {
    fn record(&self, world: &mut World, sends: Sends<'_>, resolve: Resolve<'_>) -> Result<()>;
    fn finish(&self, world: &mut World, resolve: Resolve<'_>) -> Result<()>;
    unsafe fn replay(&self, world: &mut World, pass: Pass<'_>) -> Result<()>;
    fn clear(&self, world: &mut World) -> Result<()>;
}

impl<V: Elements> AnyTape for AddTape<V> {
    fn record(&self, world: &mut World, sends: Sends<'_>, resolve: Resolve<'_>) -> Result<()> {
        self.record(world, sends, resolve)
    }

    fn finish(&self, world: &mut World, resolve: Resolve<'_>) -> Result<()> {
        self.finish(world, resolve)
    }

    unsafe fn replay(&self, world: &mut World, pass: Pass<'_>) -> Result<()> {
        let weigh = |senders: Entries<'_>, from: &[V], to: &mut [V]| match pass.weigh {
            Some(weigh) => {
                let code = weigh(pass.context, &senders.into(), from.as_ptr().cast(), to.as_mut_ptr().cast());
                escape_on_error(returned(code, "weigh"));
            }
            None => to.copy_from_slice(from),
        };
        replay_over::<V::Element, V>(self, world, &pass, weigh)
            .or_else(|| replay_over::<V::Signed, V>(self, world, &pass, weigh))
            .unwrap_or_else(|| Err(Error::Usage("`values` has another hf_type than the tape".into())))
    }

    fn clear(&self, world: &mut World) -> Result<()> {
        self.try_write()?.clear(world)
    }
}

/// Declares an empty tape. Collective. A value is one number of 4 or 8 bytes, 2 floats, or 2, 4 or 8 doubles.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_add_tape_declare(
    world: *mut hf_world,
    name: *const c_char,
    r#type: hf_type,
    width: usize,
    options: *const hf_add_options,
    tape: *mut *mut hf_add_tape,
) -> hf_status {
    enter(world, |state| {
        let (handle, name) = (out_handle(tape, "tape")?, text(name, "name")?);
        let &hf_add_options { words, targets, has_tags, has_fixed_index } = one(options, "options")?;
        require!((1..=MAX_KEY_WORDS).contains(&words), "a key has from 1 to {MAX_KEY_WORDS} words, not {words}");
        let targets = match targets {
            HF_SPREAD => Targets::Spread,
            HF_HOT => Targets::Hot,
            HF_SHIFTED => Targets::Shifted,
            other => return Err(Error::Usage(format!("{other} is not an hf_targets"))),
        };
        let options = AddOptions { words, targets, has_tags, has_fixed_index, schedule: None };
        let tape = with_value!(r#type, width, V => {
            state.exchange(|world| Ok(Box::new(AddTape::<V>::declare(world, name, options)?) as Box<dyn AnyTape>))
        })?;
        *handle = Box::into_raw(Box::new(hf_add_tape { tape, options }));
        Ok(())
    })
}

/// Records the next layer. Collective, and within a step.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_add_tape_record(
    world: *mut hf_world,
    tape: *mut hf_add_tape,
    sends: *const hf_sends,
    resolve: hf_resolve,
    context: *mut c_void,
) -> hf_status {
    enter(world, |state| {
        let (hf_add_tape { tape, options }, &hf_sends { count, slots, keys, hashes, tags, shift }) =
            (one(tape, "tape")?, one(sends, "sends")?);
        let _readable = state.world.keep_readable(&[slots.addr(), keys.addr(), hashes.addr(), tags.addr()]);
        let sends = Sends {
            slots: array(slots, count, "slots")?,
            keys: array(keys, count.saturating_mul(options.words), "keys")?,
            hashes: array(hashes, count, "hashes")?,
            tags: array(tags, if options.has_tags { count } else { 0 }, "tags")?,
            shift,
        };
        let mut resolve = resolver(resolve, context, options.words)?;
        state.exchange(|world| tape.record(world, sends, &mut resolve))
    })
}

/// Ends the recording, in steps of its own. Collective. More layers may be recorded later.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_add_tape_finish(
    world: *mut hf_world,
    tape: *mut hf_add_tape,
    resolve: hf_resolve,
    context: *mut c_void,
) -> hf_status {
    enter(world, |state| {
        let hf_add_tape { tape, options } = one(tape, "tape")?;
        let mut resolve = resolver(resolve, context, options.words)?;
        state.exchange(|world| tape.finish(world, &mut resolve))
    })
}

/// Takes the values of a saved array, by slot, through all layers, in steps of its own. Collective. If `weigh` is NULL,
/// every weight is 1. It may open any other declared state.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_add_tape_replay(
    world: *mut hf_world,
    tape: *mut hf_add_tape,
    direction: hf_direction,
    values: *mut hf_array,
    weigh: hf_weigh,
    context: *mut c_void,
) -> hf_status {
    enter(world, |state| {
        let (tape, values) = (&one(tape, "tape")?.tape, one(values, "values")?);
        require!([HF_FORWARD, HF_BACKWARD].contains(&direction), "a tape replays with HF_FORWARD or HF_BACKWARD");
        let direction = if direction == HF_FORWARD { Direction::Forward } else { Direction::Backward };
        state.exchange_unless_refused(|world| tape.replay(world, Pass { direction, values, weigh, context }))
    })
}

/// Forgets all layers. Collective, and within a step.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_add_tape_clear(world: *mut hf_world, tape: *mut hf_add_tape) -> hf_status {
    enter(world, |state| one(tape, "tape")?.tape.clear(state.idle()?))
}

/// Frees a tape, or NULL. Its layers go when a step next begins or ends.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_add_tape_free(tape: *mut hf_add_tape) {
    free(tape);
}
