//! Steps that resume by themselves.

use std::cell::Cell;
use std::ffi::{CString, OsStr, c_char, c_void};
use std::os::unix::ffi::OsStrExt;

use hashferry::{Result, Single, World, digest_of_bytes};

use crate::foreign::{array, array_mut, optional_text, out, present};
use crate::status::{HF_OK, hf_status, outcome_of, require};
use crate::world::{enter, hf_world};

/// What a step returns, on all ranks at once, to end its loop. It is no number that a failure would give.
pub const HF_STOP: hf_status = 0x5354_4F50;

/// The `bytes` of a single step whose result has no fixed size. Its `result` is then an `hf_bytes`.
pub const HF_ANY_SIZE: usize = 0xFFFF_FFFF_FFFF_FFFF;

/// A result of any size. The step points it at bytes that outlast the step's return. Its caller gets a copy, which lasts
/// until that thread's next step.
#[repr(C)]
pub struct hf_bytes {
    /// They have no alignment.
    pub data: *const c_void,
    /// Their number.
    pub bytes: usize,
}

thread_local! {
    /// What the last `hf_bytes` that was handed over points to.
    static LAST_RESULT: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

/// A step of a loop. It returns `HF_OK` or `HF_STOP`. Anything else, such as the status of a failed call, ends the
/// attempt. `result` is zeroed room for the loop's result, which counts only with `HF_STOP`.
pub type hf_step = Option<unsafe extern "C" fn(context: *mut c_void, number: u64, result: *mut c_void) -> hf_status>;

/// A single step. It fills in `result`, which starts as zeros, and returns `HF_OK`. Anything else ends the attempt.
pub type hf_single_step = Option<unsafe extern "C" fn(context: *mut c_void, result: *mut c_void) -> hf_status>;

/// No type is aligned to more than a page.
const MOST_ALIGNMENT_BYTES: usize = 4096;

/// A step writes its result here, so that the caller's own gets the saved bytes and no others, in every run.
struct Room {
    padded: Vec<u8>,
    /// Where the aligned room starts in that.
    start: usize,
    result: *mut u8,
    bytes: usize,
}

impl Room {
    unsafe fn new(result: *mut c_void, bytes: usize) -> Result<Self> {
        array(result.cast::<u8>(), bytes, "result")?;
        // A type's alignment is at most its size.
        let alignment = (1 << bytes.max(1).ilog2()).min(MOST_ALIGNMENT_BYTES);
        let padded = vec![0u8; bytes + alignment - 1];
        Ok(Self { start: padded.as_ptr().addr().wrapping_neg() % alignment, padded, result: result.cast(), bytes })
    }

    fn zeroed(&mut self) -> *mut c_void {
        if self.bytes == 0 {
            return std::ptr::null_mut();
        }
        let room = &mut self.padded[self.start..][..self.bytes];
        room.fill(0);
        room.as_mut_ptr().cast()
    }

    fn to_bytes(&self) -> Vec<u8> {
        self.padded[self.start..][..self.bytes].to_vec()
    }

    unsafe fn hand_over(&self, saved: &[u8]) -> Result<()> {
        // A port drops a result that differed between the ranks, and its old folders still have that.
        if self.bytes == 0 {
            return Ok(());
        }
        require!(saved.len() == self.bytes, "the step's saved result has {} bytes, not {}", saved.len(), self.bytes);
        array_mut(self.result, self.bytes, "result").map(|result| result.copy_from_slice(saved))
    }
}

/// Calls `step` for each number below `count`, or until it returns `HF_STOP`. Collective. Only a stop fills in the
/// `bytes` of `result`, which must be the same on all ranks. Name their type with `hf_name_type` just before.
///
/// A safe point follows each step, and saves all declared state, the layers and the solver's place. A resumed program
/// runs from its top, skips what is done, and gets the saved results. A step either opens declared state and runs
/// rounds, or holds further steps. Unlike other callbacks, it may make any call on the world but `hf_finish`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_steps(
    world: *mut hf_world,
    count: u64,
    step: hf_step,
    context: *mut c_void,
    result: *mut c_void,
    bytes: usize,
) -> hf_status {
    enter(world, |call| {
        let (step, mut room) = (present(step, "step")?, Room::new(result, bytes)?);
        call.section(bytes > 0, |world, call| {
            let end = world.encoded_steps(count, digest_of_bytes, |world, number| {
                let mut status = HF_OK;
                call.lend(world, || {
                    outcome_of(|| {
                        status = step(context, number, room.zeroed());
                        if status == HF_STOP { HF_OK } else { status }
                    })
                })?;
                Ok((status == HF_STOP).then(|| room.to_bytes()))
            })?;
            let saved = if bytes == 0 { None } else { end.value()? };
            saved.map_or(Ok(()), |saved| room.hand_over(&saved))
        })
    })
}

unsafe fn run_single(
    world: *mut hf_world,
    single: Single,
    (step, context): (hf_single_step, *mut c_void),
    (result, bytes): (*mut c_void, usize),
) -> hf_status {
    if bytes == HF_ANY_SIZE {
        return run_single_of_any_size(world, single, (step, context), result.cast());
    }
    enter(world, |call| {
        let (step, mut room) = (present(step, "step")?, Room::new(result, bytes)?);
        call.section(bytes > 0, |world, call| {
            let saved = world.encoded_once(single, digest_of_bytes, |world| {
                call.lend(world, || outcome_of(|| step(context, room.zeroed()))).map(|()| room.to_bytes())
            })?;
            room.hand_over(&saved)
        })
    })
}

unsafe fn run_single_of_any_size(
    world: *mut hf_world,
    single: Single,
    (step, context): (hf_single_step, *mut c_void),
    result: *mut hf_bytes,
) -> hf_status {
    enter(world, |call| {
        let (step, _) = (present(step, "step")?, out(result, "result")?);
        let saved = call.section(true, |world, call| {
            world.encoded_once(single, digest_of_bytes, |world| {
                let mut given = hf_bytes { data: std::ptr::null(), bytes: 0 };
                call.lend(world, || outcome_of(|| step(context, (&raw mut given).cast())))?;
                array(given.data.cast(), given.bytes, "data").map(<[u8]>::to_vec)
            })
        })?;
        result.write(hf_bytes { data: saved.as_ptr().cast(), bytes: saved.len() });
        LAST_RESULT.set(saved);
        Ok(())
    })
}

/// A single step. Collective. The `bytes` of its result must be the same on all ranks. They are saved, so `result` gets
/// them also when the step is skipped. Name their type with `hf_name_type` just before.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_once(
    world: *mut hf_world,
    step: hf_single_step,
    context: *mut c_void,
    result: *mut c_void,
    bytes: usize,
) -> hf_status {
    run_single(
        world,
        if bytes > 0 { Single::Once } else { Single::OnceWithoutResult },
        (step, context),
        (result, bytes),
    )
}

/// An `hf_once` that a port has added, and that the folders of earlier releases therefore lack.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_new_once(
    world: *mut hf_world,
    step: hf_single_step,
    context: *mut c_void,
    result: *mut c_void,
    bytes: usize,
) -> hf_status {
    run_single(world, Single::New { has_result: bytes > 0 }, (step, context), (result, bytes))
}

/// Like `hf_once`, for a step that retains layers and is run again after a resize. Its result may differ between ranks.
/// It only reads declared state, and a resize is refused if what it opened has changed since.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_build(
    world: *mut hf_world,
    step: hf_single_step,
    context: *mut c_void,
    result: *mut c_void,
    bytes: usize,
) -> hf_status {
    run_single(world, Single::Build, (step, context), (result, bytes))
}

/// The step of `hf_write`. A rank that has something to write makes a file at the path `draft`, and closes it.
pub type hf_write_step = Option<unsafe extern "C" fn(context: *mut c_void, draft: *const c_char) -> hf_status>;

/// A single step that writes a file. Collective, with one path or each rank with its own. It waits for a commit, calls
/// `step` on every rank, and then renames the draft to `path`. So that file is always whole, and a machine that wakes
/// after it was taken over cannot set it back. The step may hold no further steps.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_write(
    world: *mut hf_world,
    path: *const c_char,
    step: hf_write_step,
    context: *mut c_void,
) -> hf_status {
    enter(world, |call| {
        let (path, step) = (present(optional_text(path), "path")?, present(step, "step")?);
        call.section(false, |world, call| {
            world.write(OsStr::from_bytes(path.to_bytes()), |world, draft| {
                let draft = CString::new(draft.as_os_str().as_bytes()).expect("a path has no NUL");
                call.lend(world, || outcome_of(|| step(context, draft.as_ptr())))
            })
        })
    })
}

/// Commits the declared state, and returns once that is durable everywhere. Collective, and between steps.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_checkpoint(world: *mut hf_world) -> hf_status {
    enter(world, |state| state.exchange(World::checkpoint))
}
