//! Shelves: a solver's own bulk, which goes to the disk when the budget is short.

use std::any::type_name;
use std::ffi::{c_char, c_void};

use hashferry::engine::SolverShelf;

use crate::foreign::{array, array_mut, free, one, one_mut, out, out_handle, text};
use crate::kept::Kept;
use crate::status::{hf_status, require};
use crate::value::{hf_type, with_type};
use crate::world::{enter, hf_world};

/// A rank's list of arrays that never change, numbered from 0. They stay in memory while the budget has room, and
/// otherwise lie in the state folder. P cannot change while it holds an array.
pub struct hf_shelf {
    pub(crate) kept: Kept<SolverShelf>,
    element_bytes: usize,
}

unsafe fn make(
    world: *mut hf_world,
    name: Option<*const c_char>,
    code: hf_type,
    shelf: *mut *mut hf_shelf,
) -> hf_status {
    enter(world, |state| {
        let (handle, name) = (out_handle(shelf, "shelf")?, name.map(|name| text(name, "name")).transpose()?);
        let (element, element_bytes) = with_type!(code, V => Ok((type_name::<V>(), size_of::<V>())))?;
        if name.is_some() {
            state.hand_type_on(None)?;
        }
        let kept = state.exchange(|world| {
            let empty = SolverShelf::new(world, element);
            Kept::new(world, name, empty)
        })?;
        *handle = Box::into_raw(Box::new(hf_shelf { kept, element_bytes }));
        Ok(())
    })
}

/// Declares an empty shelf of arrays of `type`. Collective. It is saved until it is freed, and opens only within a step.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_shelf_declare(
    world: *mut hf_world,
    name: *const c_char,
    r#type: hf_type,
    shelf: *mut *mut hf_shelf,
) -> hf_status {
    make(world, Some(name), r#type, shelf)
}

/// An empty shelf for a solver with its own safe points, which names it there as a region of `HF_SHELF`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_shelf_new(world: *mut hf_world, r#type: hf_type, shelf: *mut *mut hf_shelf) -> hf_status {
    make(world, None, r#type, shelf)
}

/// Gives such a shelf the arrays that were saved under `name`, or none in a new job. Call it once for a name, before the
/// first safe point. The arrays stay on the disk until they are read.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_shelf_restore(
    world: *mut hf_world,
    name: *const c_char,
    shelf: *mut hf_shelf,
) -> hf_status {
    enter(world, |state| {
        let shelf = one_mut(shelf, "shelf")?.kept.undeclared_mut("shelf")?;
        let name = text(name, "name")?;
        state.check_region(name, None)?;
        shelf.restore(name, &mut state.idle()?.saved())
    })
}

/// Adds a copy of an array of `count` elements, which may be 0.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_shelf_append(
    world: *mut hf_world,
    shelf: *mut hf_shelf,
    data: *const c_void,
    count: usize,
) -> hf_status {
    enter(world, |_| {
        let shelf = one_mut(shelf, "shelf")?;
        let data = array(data.cast(), count.saturating_mul(shelf.element_bytes), "data")?;
        shelf.kept.change(|shelf| shelf.append(data))
    })
}

/// Gives the number of arrays.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_shelf_arrays(
    world: *mut hf_world,
    shelf: *const hf_shelf,
    arrays: *mut usize,
) -> hf_status {
    enter(world, |_| {
        out(arrays, "arrays")?.write(one(shelf, "shelf")?.kept.look(|shelf| Ok(shelf.len()))?);
        Ok(())
    })
}

/// Gives the number of elements of one array. It reads no disk.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_shelf_count(
    world: *mut hf_world,
    shelf: *const hf_shelf,
    number: usize,
    count: *mut usize,
) -> hf_status {
    enter(world, |_| {
        let shelf = one(shelf, "shelf")?;
        out(count, "count")?.write(shelf.kept.look(|shelf| shelf.bytes_of(number))? / shelf.element_bytes);
        Ok(())
    })
}

/// Copies an array, which must have `count` elements. The disk reads ahead in the direction from the last array that was
/// read to this one.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_shelf_read(
    world: *mut hf_world,
    shelf: *const hf_shelf,
    number: usize,
    into: *mut c_void,
    count: usize,
) -> hf_status {
    enter(world, |_| {
        let handle = one(shelf, "shelf")?;
        handle.kept.look(|shelf| {
            let bytes = shelf.bytes_of(number)?;
            let elements = bytes / handle.element_bytes;
            require!(count == elements, "array {number} of the shelf has {elements} elements, not {count}");
            shelf.read(number, array_mut(into.cast(), bytes, "into")?)
        })
    })
}

/// Keeps the first so many arrays, and frees the memory and the disk of the rest.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_shelf_truncate(world: *mut hf_world, shelf: *mut hf_shelf, arrays: usize) -> hf_status {
    enter(world, |_| one_mut(shelf, "shelf")?.kept.change(|shelf| shelf.truncate(arrays)))
}

/// Frees a shelf, or NULL.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_shelf_free(shelf: *mut hf_shelf) {
    free(shelf);
}
