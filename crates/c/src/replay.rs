//! Replaying a layer, from arrays by slot or through callbacks.

use std::any::Any;
use std::ffi::{c_int, c_void};

use hashferry::{Direction, Entries, Error, Layer, Result, Suspended, Value};

use crate::foreign::{array, array_mut, present};
use crate::layer::hf_layer;
use crate::status::{escape_on_error, hf_status, require, returned};
use crate::value::{elements, hf_type, with_type};
use crate::world::{State, enter, hf_world};

/// Which way a replay's values travel.
pub type hf_direction = u32;
/// From sources to targets. The values of combined entries are added.
pub const HF_FORWARD: hf_direction = 1;
/// From targets to sources.
pub const HF_BACKWARD: hf_direction = 2;
/// Both at once, so that each end of an entry gets the other's value.
pub const HF_BOTH: hf_direction = 3;

/// A run of a layer's entries at one of their ends, a few hundred at most.
#[repr(C)]
pub struct hf_entries {
    /// How many.
    pub count: usize,
    /// Their slots.
    pub slots: *const u32,
    /// Their tags, which are zero if none were retained.
    pub tags: *const u32,
    /// The first one's position. With `HF_BOTH`, the targets are counted after the sources.
    pub first: usize,
}

impl From<Entries<'_>> for hf_entries {
    #[inline]
    fn from(Entries { slots, tags, first, .. }: Entries<'_>) -> Self {
        Self { count: slots.len(), slots: slots.as_ptr(), tags: tags.as_ptr(), first }
    }
}

/// Fills in a value for each of the entries.
pub type hf_gather =
    Option<unsafe extern "C" fn(context: *mut c_void, entries: *const hf_entries, values: *mut c_void) -> c_int>;

/// Takes the value that has arrived for each of the entries.
pub type hf_scatter =
    Option<unsafe extern "C" fn(context: *mut c_void, entries: *const hf_entries, values: *const c_void) -> c_int>;

/// A replay between its two halves.
pub(crate) struct Pending {
    element: hf_type,
    width: usize,
    /// A `Suspended` of that element.
    suspended: Box<dyn Any + Send>,
}

/// What both ways of beginning are told.
#[derive(Clone, Copy)]
struct Request {
    layer: hf_layer,
    direction: hf_direction,
    element: hf_type,
    width: usize,
}

fn begin<V: Value + Send>(
    state: &mut State,
    Request { layer, direction, element, width }: Request,
    mut gather: impl FnMut(Entries<'_>, &mut [V]) -> Result<()>,
) -> Result<()> {
    elements::<V>(0, width)?;
    let direction = match direction {
        HF_FORWARD => Direction::Forward,
        HF_BACKWARD => Direction::Backward,
        HF_BOTH => Direction::Both,
        other => return Err(Error::Usage(format!("{other} is not an hf_direction"))),
    };
    let suspended = state.exchange(|world| {
        let gather = |entries: Entries<'_>, values: &mut [V]| escape_on_error(gather(entries, values));
        Ok(world.begin_wide(Layer(layer), direction, width, gather)?.suspend())
    })?;
    state.replay = Some(Pending { element, width, suspended: Box::new(suspended) });
    Ok(())
}

fn pending(state: &State) -> Result<(hf_type, usize)> {
    let pending = state.replay.as_ref().ok_or_else(|| Error::Usage("no replay has begun".into()))?;
    Ok((pending.element, pending.width))
}

fn finish<V: Value>(state: &mut State, mut scatter: impl FnMut(Entries<'_>, &[V]) -> Result<()>) -> Result<()> {
    let suspended = state.replay.take().and_then(|pending| pending.suspended.downcast::<Suspended<V>>().ok());
    let suspended = suspended.expect("the caller has looked up the pending replay's type");
    state.exchange(|world| suspended.resume(world)?.finish(|entries, values| escape_on_error(scatter(entries, values))))
}

/// One vector pass over a run, in place of a panic in the middle of it.
#[inline]
fn check_slots(entries: Entries<'_>, slots: usize) -> Result<()> {
    let Ok(end) = u32::try_from(slots) else { return Ok(()) };
    require!(
        !entries.slots.iter().fold(false, |beyond, &slot| beyond | (slot >= end)),
        "the layer has slot {}, and the array has only {slots} slots",
        entries.slots.iter().max().unwrap_or(&0)
    );
    Ok(())
}

unsafe fn begin_read(state: &mut State, request: Request, from: *const c_void, slots: usize) -> Result<()> {
    with_type!(request.element, V => {
        let values = array(from.cast::<V>(), elements::<V>(slots, request.width)?, "from")?;
        begin(state, request, |entries, sent| {
            check_slots(entries, slots).map(|()| entries.read(request.width, values, sent))
        })
    })
}

unsafe fn finish_add(state: &mut State, to: *mut c_void, slots: usize) -> Result<()> {
    let (element, width) = pending(state)?;
    with_type!(element, V => {
        let values = array_mut(to.cast::<V>(), elements::<V>(slots, width)?, "to")?;
        finish(state, |entries, arrived| check_slots(entries, slots).map(|()| entries.add(width, arrived, values)))
    })
}

/// Replays a layer: each entry reads `from` at the slot of one end, and adds to `to` at the slot of the other. Both
/// arrays have `slots` values. They may be the same, since all reads come first. Collective, but a rank with no part in
/// the layer waits for nobody.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_replay(
    world: *mut hf_world,
    layer: hf_layer,
    direction: hf_direction,
    r#type: hf_type,
    width: usize,
    from: *const c_void,
    to: *mut c_void,
    slots: usize,
) -> hf_status {
    enter(world, |state| {
        with_type!(r#type, V => array(to.cast::<V>(), elements::<V>(slots, width)?, "to").map(drop))?;
        begin_read(state, Request { layer, direction, element: r#type, width }, from, slots)?;
        finish_add(state, to, slots)
    })
}

/// The first half of `hf_replay`. It reads `from`, which may then change, and waits for nobody. Do local work, and
/// then call `hf_replay_add` or `hf_replay_scatter`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_replay_read(
    world: *mut hf_world,
    layer: hf_layer,
    direction: hf_direction,
    r#type: hf_type,
    width: usize,
    from: *const c_void,
    slots: usize,
) -> hf_status {
    enter(world, |state| begin_read(state, Request { layer, direction, element: r#type, width }, from, slots))
}

/// Like `hf_replay_read`, with values that a callback computes, a run at a time.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_replay_gather(
    world: *mut hf_world,
    layer: hf_layer,
    direction: hf_direction,
    r#type: hf_type,
    width: usize,
    gather: hf_gather,
    context: *mut c_void,
) -> hf_status {
    enter(world, |state| {
        let (gather, request) = (present(gather, "gather")?, Request { layer, direction, element: r#type, width });
        with_type!(r#type, V => begin::<V>(state, request, |entries, values| {
            returned(gather(context, &entries.into(), values.as_mut_ptr().cast()), "gather")
        }))
    })
}

/// The second half of a replay. It waits for the values, and adds them to `to`, which has `slots` of them.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_replay_add(world: *mut hf_world, to: *mut c_void, slots: usize) -> hf_status {
    enter(world, |state| finish_add(state, to, slots))
}

/// Like `hf_replay_add`, with a callback that takes the values, a run at a time and in a fixed order.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_replay_scatter(
    world: *mut hf_world,
    scatter: hf_scatter,
    context: *mut c_void,
) -> hf_status {
    enter(world, |state| {
        let scatter = present(scatter, "scatter")?;
        with_type!(pending(state)?.0, V => finish::<V>(state, |entries, values| {
            returned(scatter(context, &entries.into(), values.as_ptr().cast()), "scatter")
        }))
    })
}
