//! What steps left in variables that have since been freed. A resumed run skips those steps, and still reads that.

use std::collections::HashMap;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::common::common;
use super::moving::{check_one_rank_can_tell, read_old_ranks, serialised};
use crate::{Result, Saved, World};

pub(super) const FREED_REGION: &str = "the solver's freed variables";

/// A variable as it was when the last section of its life ended.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct LastValue {
    pub name: String,
    /// Where it was declared, which tells it from others of its name. Those of one place are listed in order.
    pub place: String,
    /// The steps that were under way there.
    pub depth: usize,
    /// It is empty for a part of any kind in whose life no section has ended.
    pub copy: Vec<u8>,
    /// After a resize: the old ranks are not known to have held it alike.
    #[serde(skip)]
    pub is_lost: bool,
}

/// Those of the commit. All ranks must call it.
pub(super) fn saved_last_values(world: &mut World) -> Result<Vec<LastValue>> {
    let read = |saved: &mut Saved<'_>| Ok(saved.optional_value::<Vec<LastValue>>(FREED_REGION)?.unwrap_or_default());
    if world.inherited_size().is_none() {
        return read(&mut world.saved());
    }
    let lists = read_old_ranks(world, read)?;
    let mut values = world.broadcast_value(&lists.first().map(|(_, list)| list.clone()))?.unwrap_or_default();
    let digest = world.state.digest_of_result.unwrap_or(xxh3_64);
    let form = |copy: &Option<Vec<u8>>| serialised(&copy.as_deref().map(digest));
    let mut counts = HashMap::<_, usize>::new();
    for value in &mut values {
        let count = counts.entry((value.name.clone(), value.place.clone())).or_default();
        let is_it = |one: &&LastValue| one.name == value.name && one.place == value.place;
        let copies = lists.iter().map(|(_, list)| list.iter().filter(is_it).nth(*count).map(|one| one.copy.clone()));
        value.is_lost = !value.copy.is_empty()
            && (common(world, copies, form)?.is_none() || check_one_rank_can_tell(world, &value.name).is_err());
        *count += 1;
    }
    Ok(values)
}
