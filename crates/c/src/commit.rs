//! Safe points, the solver's state at one, and reading it back.

use std::ffi::{c_char, c_int, c_void};

use hashferry::{Result, Save, World};

use crate::foreign::{array, array_mut, out, text};
use crate::status::{escape_on_error, hf_status, require, returned};
use crate::world::{enter, hf_world};

/// How a region has changed since it was last saved.
pub type hf_change = u32;
/// Anywhere.
pub const HF_REWRITTEN: hf_change = 0;
/// It has only grown at its end. Pass all of it; only the new part is written.
pub const HF_APPENDED: hf_change = 1;
/// Not at all. It need not be in memory, and `data` and `bytes` are ignored.
pub const HF_KEPT: hf_change = 2;

/// A part of the solver's state. A region that a commit does not name is dropped.
#[repr(C)]
pub struct hf_region {
    /// Any text.
    pub name: *const c_char,
    /// Its contents.
    pub data: *const c_void,
    /// Their size.
    pub bytes: usize,
    /// `HF_REWRITTEN`, `HF_APPENDED` or `HF_KEPT`.
    pub change: hf_change,
}

/// Runs only when a commit is made, just before the regions are read. It may fill them in, so state that has to be
/// serialised first costs nothing at the other safe points. What they point to must outlive the callback.
pub type hf_prepare = Option<unsafe extern "C" fn(context: *mut c_void) -> c_int>;

impl hf_region {
    unsafe fn read<'a>(&self) -> Result<(&'a str, &'a [u8])> {
        require!(self.change <= HF_KEPT, "{} is not an hf_change", self.change);
        let bytes = if self.change == HF_KEPT { 0 } else { self.bytes };
        Ok((text(self.name, "name")?, array(self.data.cast(), bytes, "data")?))
    }
}

type Saver<'s> = &'s dyn Fn(&mut Save<'static>);

unsafe fn reach(
    world: *mut hf_world,
    (regions, count): (*const hf_region, usize),
    (prepare, context): (hf_prepare, *mut c_void),
    point: fn(&mut World, Saver<'_>) -> Result<()>,
) -> hf_status {
    let save = |save: &mut Save<'static>| {
        prepare.map_or(Ok(()), |prepare| returned(prepare(context), "prepare"))?;
        for region in array(regions, count, "regions")? {
            let (name, bytes) = region.read()?;
            match region.change {
                HF_REWRITTEN => save.rewrite(name, bytes),
                HF_APPENDED => save.append(name, bytes),
                _ => save.keep(name),
            };
        }
        Ok(())
    };
    enter(world, |state| {
        // A bad region shows at once, not at whichever safe point the clock picks for a commit.
        let given = array(regions, count, "regions")?;
        for (index, region) in given.iter().enumerate().filter(|_| prepare.is_none()) {
            let name = region.read()?.0;
            let is_repeat = given[..index].iter().any(|earlier| text(earlier.name, "name").is_ok_and(|it| it == name));
            require!(!is_repeat, "the region {name:?} is saved twice");
        }
        state.exchange(|world| point(world, &|into| escape_on_error(save(into))))
    })
}

/// Marks a place from which the solver can resume, given these regions and its layers. Collective, but it mostly
/// stores nothing, and waits for a commit only after running for 9.5 s past the last one. `prepare` may be NULL.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_safe_point(
    world: *mut hf_world,
    regions: *const hf_region,
    count: usize,
    prepare: hf_prepare,
    context: *mut c_void,
) -> hf_status {
    reach(world, (regions, count), (prepare, context), |world, save| world.safe_point(save))
}

/// A safe point at which the state is small, so that commits prefer it.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_cheap_safe_point(
    world: *mut hf_world,
    regions: *const hf_region,
    count: usize,
    prepare: hf_prepare,
    context: *mut c_void,
) -> hf_status {
    reach(world, (regions, count), (prepare, context), |world, save| world.cheap_safe_point(save))
}

/// Commits here, and returns once that is durable everywhere. Collective.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_commit(
    world: *mut hf_world,
    regions: *const hf_region,
    count: usize,
    prepare: hf_prepare,
    context: *mut c_void,
) -> hf_status {
    reach(world, (regions, count), (prepare, context), |world, save| world.commit(save))
}

/// The size of a region as it was saved. It is 0 if there is none, as in a new job.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_saved_bytes(world: *const hf_world, name: *const c_char, bytes: *mut u64) -> hf_status {
    enter(world, |state| {
        let saved = state.world.saved_bytes(text(name, "name")?);
        out(bytes, "bytes")?.write(saved);
        Ok(())
    })
}

/// Reads `bytes` bytes of a region, from `offset` on. Call it before the first safe point, or later for a region
/// that has only been kept since an `hf_commit`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_restore(
    world: *mut hf_world,
    name: *const c_char,
    offset: u64,
    into: *mut c_void,
    bytes: usize,
) -> hf_status {
    enter(world, |state| {
        let (name, into) = (text(name, "name")?, array_mut(into.cast::<u8>(), bytes, "into")?);
        state.idle()?.restore_into(name, offset, into)
    })
}
