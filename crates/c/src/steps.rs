//! Steps that resume by themselves.

use std::ffi::c_void;

use hashferry::{Result, Section, World};

use crate::foreign::array_mut;
use crate::status::{hf_status, require};
use crate::world::{enter, hf_world};

/// Begins a loop of at most `count` steps. Collective. Call `hf_next_step` before each, and then `hf_end_steps`.
///
/// A safe point follows each step, and saves all declared state, the layers and the solver's place. A resumed program
/// runs from its top and skips what is done. Steps nest, and rounds may be run only within them.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_begin_steps(world: *mut hf_world, count: u64) -> hf_status {
    enter(world, |state| state.exchange(|world| Section::Steps(count).begin(world)))
}

/// A failure gives `None`, and is kept for the call that ends the section.
unsafe fn next_step(world: *mut hf_world, before: impl FnOnce(&mut World) -> Result<()>) -> Option<u64> {
    let mut step = None;
    enter(world, |state| {
        state.is_out_of_step = true;
        step = state.exchange(|world| before(world).and_then(|()| Section::next_step(world)))?;
        Ok(())
    });
    step
}

/// Whether the loop has another step to run. If so, `step` gets its number, unless it is NULL. Collective. A failure
/// gives false, and `hf_end_steps` returns it.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_next_step(world: *mut hf_world, step: *mut u64) -> bool {
    let number = next_step(world, |_| Ok(()));
    if let (Some(number), false) = (number, step.is_null()) {
        step.write_unaligned(number);
    }
    number.is_some()
}

/// Ends the loop, which all ranks may also leave early. Collective.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_end_steps(world: *mut hf_world) -> hf_status {
    hf_end_once(world, std::ptr::null_mut(), 0)
}

/// Begins a single step, and returns whether it has yet to be run. Collective. Either way, call `hf_end_once`, which
/// also returns any failure.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_begin_once(world: *mut hf_world) -> bool {
    next_step(world, |world| Section::Once.begin(world)).is_some()
}

/// Like `hf_begin_once`, for a step that retains layers and is run again after a resize. It must change no declared
/// state, and follow only from state that later steps leave alone.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_begin_build(world: *mut hf_world) -> bool {
    next_step(world, |world| Section::Build.begin(world)).is_some()
}

/// Ends a single step. Collective. `result` is saved if the step was run, and filled in if it was skipped.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_end_once(world: *mut hf_world, result: *mut c_void, bytes: usize) -> hf_status {
    enter(world, |state| {
        let result = array_mut(result.cast::<u8>(), bytes, "result")?;
        state.exchange(|world| {
            let saved = Section::end(world, result.to_vec())?;
            require!(saved.len() == bytes, "the step's saved result has {} bytes, not {bytes}", saved.len());
            result.copy_from_slice(&saved);
            Ok(())
        })
    })
}

/// Commits the declared state, and returns once that is durable everywhere. Collective, and between steps.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_checkpoint(world: *mut hf_world) -> hf_status {
    enter(world, |state| state.exchange(World::checkpoint))
}
