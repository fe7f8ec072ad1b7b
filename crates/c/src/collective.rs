//! Reductions and broadcasts.

use std::ffi::c_void;

use hashferry::{Value, World};

use crate::foreign::array_mut;
use crate::status::{hf_status, require};
use crate::value::{hf_type, with_type};
use crate::world::{enter, hf_world};

/// How a reduction combines two numbers.
pub type hf_operation = u32;
/// Their sum.
pub const HF_SUM: hf_operation = 1;
/// The smaller. A NaN loses to any number.
pub const HF_MIN: hf_operation = 2;
/// The larger. A NaN loses to any number.
pub const HF_MAX: hf_operation = 3;

/// Combines all ranks' values, element by element, in a fixed order. Every rank gets the same bits. Collective.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_all_reduce(
    world: *mut hf_world,
    operation: hf_operation,
    r#type: hf_type,
    values: *mut c_void,
    count: usize,
) -> hf_status {
    enter(world, |state| {
        require!((HF_SUM..=HF_MAX).contains(&operation), "{operation} is not an hf_operation");
        with_type!(r#type, V => {
            let values = array_mut(values.cast::<V>(), count, "values")?;
            let combine = |operation, mine: V, theirs: V| match operation {
                HF_SUM => sum(mine, theirs),
                HF_MIN => mine.min(theirs),
                _ => mine.max(theirs),
            };
            state.exchange(|world| world.all_reduce_with(values, operation, combine))
        })
    })
}

fn sum<V: Value>(mut mine: V, theirs: V) -> V {
    mine.combine(theirs);
    mine
}

/// Gives every rank the bytes of rank `root`. Collective.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_broadcast(world: *mut hf_world, root: u32, data: *mut c_void, bytes: usize) -> hf_status {
    enter(world, |state| {
        require!(root < state.world.size(), "there is no rank {root} among {}", state.world.size());
        let data = array_mut(data.cast::<u8>(), bytes, "data")?;
        state.exchange(|world| world.broadcast(root, data))
    })
}

/// Returns once every rank has called it.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_barrier(world: *mut hf_world) -> hf_status {
    enter(world, |state| state.exchange(World::barrier))
}
