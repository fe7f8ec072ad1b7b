//! Safe points, the solver's state at one, and reading it back.

use std::ffi::{c_char, c_int, c_void};

use hashferry::{Element, Result, Save, Untyped, World};

use crate::foreign::{array, array_mut, one, out, text};
use crate::pairing::hf_pairing;
use crate::shelf::hf_shelf;
use crate::status::{escape_on_error, hf_status, require, returned};
use crate::tape::kernel_pairing::hf_kernel_pairing;
use crate::types::Types;
use crate::value::{hf_type, with_type};
use crate::world::{enter, hf_world};

/// What a region is. Use `HF_ARRAY_OF(type)` for numbers, so that they cannot be restored as anything else.
///
/// Whatever it is, a cut finds its changes by the checksums of blocks of 64 KiB, and writes only those that differ.
pub type hf_change = u32;
/// Bytes whose type `hf_name_region` has given.
pub const HF_REWRITTEN: hf_change = 0;
/// The same as `HF_REWRITTEN`.
pub const HF_APPENDED: hf_change = 1;
/// It need not be in memory, since `hf_commit` wrote it and every safe point since has kept it. Any other region is
/// refused. `data` and `bytes` are ignored.
pub const HF_KEPT: hf_change = 2;
/// `data` is an `hf_shelf` from `hf_shelf_new`. `bytes` is ignored.
pub const HF_SHELF: hf_change = 3;
/// `data` is an `hf_pairing` from `hf_pairing_new`. `bytes` is ignored.
pub const HF_PAIRING: hf_change = 4;
/// The same for an `hf_kernel_pairing` with no name.
pub const HF_KERNEL_PAIRING: hf_change = 5;
/// Where `HF_ARRAY_OF` puts the type.
pub const HF_TYPE_SHIFT: u32 = 8;

/// A part of the solver's state. A region that a commit does not name is dropped.
#[repr(C)]
pub struct hf_region {
    /// Any text.
    pub name: *const c_char,
    /// Its contents.
    pub data: *const c_void,
    /// Their size.
    pub bytes: usize,
    /// `HF_ARRAY_OF(type)`, `HF_REWRITTEN`, `HF_KEPT`, `HF_SHELF`, `HF_PAIRING` or `HF_KERNEL_PAIRING`.
    pub change: hf_change,
}

/// Runs just before the regions are read: when a commit is made, a few times a second to price one, at the safe point
/// after an `hf_commit`, and from then on while a region is kept. It may fill them in, so state that has to be
/// serialised first costs nothing at the other safe points. What they point to must outlive the callback.
pub type hf_prepare = Option<unsafe extern "C" fn(context: *mut c_void) -> c_int>;

impl hf_region {
    /// Checks the region, adds it to `save` if there is one, and returns its name.
    unsafe fn add_to<'a>(&self, types: &Types, mut save: Option<&mut Save<'static>>) -> Result<&'a str> {
        let (name, element) = (text(self.name, "name")?, self.change >> HF_TYPE_SHIFT);
        match self.change {
            HF_REWRITTEN | HF_APPENDED => {
                self.add_array::<Untyped>(name, save.as_deref_mut())?;
                let fields = types.of_region(name)?;
                _ = save.map(|save| save.note_fields(name, fields));
            }
            HF_KEPT => _ = save.map(|save| save.keep(name)),
            HF_SHELF => {
                let shelf = one(self.data.cast::<hf_shelf>(), "data")?.kept.undeclared("shelf")?;
                if let Some(save) = save {
                    shelf.save(name, save);
                    save.note_fields(name, types.of_region_if_named(name));
                }
            }
            HF_PAIRING => {
                let pairing = one(self.data.cast::<hf_pairing>(), "data")?.kept.undeclared("pairing")?;
                _ = save.map(|save| pairing.save(name, save));
            }
            HF_KERNEL_PAIRING => {
                let pairing = one(self.data.cast::<hf_kernel_pairing>(), "data")?.pairing.undeclared()?;
                _ = save.map(|save| pairing.save(name, save));
            }
            other => {
                require!(other == element << HF_TYPE_SHIFT, "{other} is not an hf_change");
                with_type!(element, V => self.add_array::<V>(name, save.as_deref_mut()))?;
                _ = save.map(|save| save.note_fields(name, types.of_region_if_named(name)));
            }
        }
        Ok(name)
    }

    unsafe fn add_array<V: Element>(&self, name: &str, save: Option<&mut Save<'static>>) -> Result<()> {
        let bytes = self.bytes;
        require!(
            bytes.is_multiple_of(size_of::<V>()),
            "the {bytes} bytes of the region {name:?} are not whole elements"
        );
        let values = array(self.data.cast::<V>(), bytes / size_of::<V>(), "data")?;
        _ = save.map(|save| save.rewrite(name, values));
        Ok(())
    }
}

/// Two names would share one stream.
fn check_shelves_differ(regions: &[hf_region]) -> Result<()> {
    let shelves = || {
        regions
            .iter()
            .filter(|region| matches!(region.change, HF_SHELF | HF_PAIRING | HF_KERNEL_PAIRING))
            .map(|region| region.data)
    };
    let has_repeat = shelves().enumerate().any(|(index, shelf)| shelves().take(index).any(|other| other == shelf));
    require!(!has_repeat, "one shelf or pairing is saved under two names");
    Ok(())
}

type Saver<'s> = &'s dyn Fn(&mut Save<'static>);

unsafe fn reach(
    world: *mut hf_world,
    (regions, count): (*const hf_region, usize),
    (prepare, context): (hf_prepare, *mut c_void),
    point: fn(&mut World, Saver<'_>) -> Result<()>,
) -> hf_status {
    let save = |types: &Types, save: &mut Save<'static>| {
        prepare.map_or(Ok(()), |prepare| returned(prepare(context), "prepare"))?;
        let given = array(regions, count, "regions")?;
        check_shelves_differ(given)?;
        given.iter().try_for_each(|region| region.add_to(types, Some(save)).map(drop))
    };
    enter(world, |state| {
        // A bad region shows at once, not at whichever safe point the clock picks for a commit.
        let given = array(regions, count, "regions")?;
        if prepare.is_none() {
            check_shelves_differ(given)?;
        }
        for (index, region) in given.iter().enumerate().filter(|_| prepare.is_none()) {
            let name = region.add_to(&state.types, None)?;
            let is_repeat = given[..index].iter().any(|earlier| text(earlier.name, "name").is_ok_and(|it| it == name));
            require!(!is_repeat, "the region {name:?} is saved twice");
            require!(
                region.change != HF_KEPT || state.world.can_keep(name),
                "the region {name:?} can be kept only if a commit wrote it and every safe point since has kept it"
            );
        }
        let types = std::mem::take(&mut state.types);
        let outcome = state.exchange(|world| point(world, &|into| escape_on_error(save(&types, into))));
        state.types = types;
        outcome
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

/// Whether the commit has such a region, even an empty one. Restoring one that it lacks is an error.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_is_saved(world: *mut hf_world, name: *const c_char, is_saved: *mut bool) -> hf_status {
    enter(world, |state| {
        let (name, is_saved) = (text(name, "name")?, out(is_saved, "is_saved")?);
        is_saved.write(state.idle()?.saved().has(name)?);
        Ok(())
    })
}

/// The size of a region as it was saved. It is 0 if there is none, as in a new job.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_saved_bytes(world: *const hf_world, name: *const c_char, bytes: *mut u64) -> hf_status {
    enter(world, |state| {
        let name = text(name, "name")?;
        if state.world.inherited_size().is_some() {
            // This only notes that the solver may take the region for new.
            let _ = state.world.saved().has(name);
        }
        let saved = state.world.saved_bytes(name);
        out(bytes, "bytes")?.write(saved);
        Ok(())
    })
}

/// Reads `bytes` bytes of a region that `hf_name_region` has named, from `offset` on. Call it before the first safe point, or later for a region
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
        state.check_region(name, None)?;
        state.world.restore_into(name, offset, into)
    })
}

/// Like `hf_restore`, for `count` elements of an `HF_ARRAY_OF(type)` from its element `first` on.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_restore_array(
    world: *mut hf_world,
    name: *const c_char,
    r#type: hf_type,
    first: u64,
    into: *mut c_void,
    count: usize,
) -> hf_status {
    enter(world, |state| {
        let name = text(name, "name")?;
        state.check_region(name, None)?;
        with_type!(r#type, V => state.world.restore_into(name, first, array_mut(into.cast::<V>(), count, "into")?))
    })
}
