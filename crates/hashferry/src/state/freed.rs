//! What steps left in variables that have since been freed. A resumed run skips those steps, and still reads that.

use serde::{Deserialize, Serialize};

use super::common::common;
use super::moving::{read_old_ranks, serialised};
use crate::{Result, Saved, World};

pub(super) const FREED_REGION: &str = "the solver's freed variables";

/// A variable as it was when the last section of its life ended.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct LastValue {
    pub name: String,
    /// Where it was declared, which tells it from others of its name.
    pub place: String,
    /// The steps that were under way there.
    pub depth: usize,
    pub copy: Vec<u8>,
}

/// Those of the commit. After a resize, they are those that all old ranks had alike. All ranks must call it.
pub(super) fn saved_last_values(world: &mut World) -> Result<Vec<LastValue>> {
    let read = |saved: &mut Saved<'_>| Ok(saved.optional_value::<Vec<LastValue>>(FREED_REGION)?.unwrap_or_default());
    if world.inherited_size().is_none() {
        return read(&mut world.saved());
    }
    let (lists, mut shared) = (read_old_ranks(world, read)?, Vec::new());
    let mut count = [lists.iter().map(|(_, list)| list.len() as u64).max().unwrap_or(0)];
    world.all_reduce(&mut count, u64::max)?;
    for index in 0..count[0] as usize {
        let values = lists.iter().map(|(_, list)| list.get(index).cloned());
        shared.extend(common(world, values, serialised)?.flatten());
    }
    Ok(shared)
}
