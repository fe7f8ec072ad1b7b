//! Carrying on at another P.

use std::ffi::{c_char, c_int, c_void};

use hashferry::{Combine, Home, Layer, RoundKind, Untyped};

use crate::foreign::{array, present, text};
use crate::layer::hf_layer;
use crate::status::{escape_on_error, hf_status, returned};
use crate::world::{enter, hf_world};

/// The old P, if the job was launched with `resize` and has not committed at the new one yet. Otherwise 0.
///
/// The world is then not resumed, so a solver that ignores this starts afresh.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_inherited_size(world: *const hf_world) -> u32 {
    world.as_ref().map_or(0, |world| world.inherited_size)
}

/// Takes the whole of a region. `data` is aligned for any type.
pub type hf_take = Option<unsafe extern "C" fn(context: *mut c_void, data: *const c_void, bytes: usize) -> c_int>;

/// Reads a region of an old rank `r`, on the rank `r % P`, before the first safe point. It must exist.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_restore_inherited(
    world: *mut hf_world,
    old_rank: u32,
    name: *const c_char,
    take: hf_take,
    context: *mut c_void,
) -> hf_status {
    enter(world, |state| {
        let (name, take) = (text(name, "name")?, present(take, "take")?);
        state.check_region(name, Some(old_rank))?;
        let region = state.world.restore_inherited::<Untyped>(old_rank, name)?;
        returned(take(context, region.as_ptr().cast(), region.len()), "take")
    })
}

/// Where a key lives at the new P.
#[repr(C)]
pub struct hf_home {
    /// A hash that its new owner owns.
    pub hash: u32,
    /// Its slot there.
    pub slot: u32,
}

/// The round that made a layer.
#[repr(C)]
#[derive(Default)]
pub struct hf_round_kind {
    /// Whether it was a shift round.
    pub is_shift: bool,
    /// If not, whether it combined.
    pub combine: bool,
    /// If so, its shift.
    pub shift: u32,
}

/// Fills in `kind`, which starts as an open round that does not combine.
pub type hf_describe =
    Option<unsafe extern "C" fn(context: *mut c_void, layer: hf_layer, kind: *mut hf_round_kind) -> c_int>;

/// Retains the old ranks' layers anew, under the same handles, after a resize to more processes. Collective, and
/// before anything else is retained. `homes` is indexed by the slots of the old rank with this rank's number, and is
/// empty on the added ranks. Sources come out in order of slot. `describe` may be NULL.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_split_inherited_layers(
    world: *mut hf_world,
    homes: *const hf_home,
    count: usize,
    describe: hf_describe,
    context: *mut c_void,
) -> hf_status {
    const { assert!(size_of::<hf_home>() == size_of::<Home>()) };
    enter(world, |state| {
        let homes = array(homes.cast::<Home>(), count, "homes")?;
        state.exchange(|world| world.split_inherited_layers(homes, kind_of(describe, context)))
    })
}

pub(crate) unsafe fn kind_of(describe: hf_describe, context: *mut c_void) -> impl Fn(Layer) -> RoundKind {
    move |Layer(layer)| {
        let mut kind = hf_round_kind::default();
        escape_on_error(returned(describe.map_or(0, |describe| describe(context, layer, &raw mut kind)), "describe"));
        match kind {
            hf_round_kind { is_shift: true, shift, .. } => RoundKind::Shift(shift),
            hf_round_kind { combine: true, .. } => RoundKind::Open(Combine::Equal),
            _ => RoundKind::Open(Combine::No),
        }
    }
}
