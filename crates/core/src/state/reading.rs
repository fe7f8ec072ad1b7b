//! Reading the parts back.
//!
//! That waits until the solver has arrived, or a build runs again. A part that is declared on the way may be freed
//! before the commit, and its name be given to another.

use super::part::AnyPart;
use super::section::with_own_rounds;
use super::{cannot_move, read_old_ranks};
use crate::error::require;
use crate::{Error, Fields, Result, Saved, World};

/// Those of rank 0's names for which `is_here` holds on all ranks. All ranks must call it.
fn common_names(world: &mut World, names: Vec<String>, is_here: impl Fn(&String) -> bool) -> Result<Vec<String>> {
    let names = world.broadcast_value(&names)?;
    let mut flags = Vec::from_iter(names.iter().map(|name| u8::from(is_here(name))));
    world.all_reduce(&mut flags, u8::min)?;
    Ok(names.into_iter().zip(flags).filter_map(|(name, flag)| (flag == 1).then_some(name)).collect())
}

/// The names of the parts that all old ranks have saved. Their garbage collectors may have freed different ones.
pub(super) fn names_of_all_old_ranks(
    world: &mut World,
    read_names: impl FnMut(&mut Saved<'_>) -> Result<Vec<String>>,
) -> Result<Vec<String>> {
    let lists = read_old_ranks(world, read_names)?;
    let first = lists.first().map(|(_, names)| names.clone()).unwrap_or_default();
    common_names(world, first, |name| lists.iter().all(|(_, names)| names.contains(name)))
}

/// The parts that live on all ranks and whose names the commit has, in one order. All ranks must call it.
pub(super) fn common_parts(world: &mut World) -> Result<Vec<AnyPart>> {
    let mut names = Vec::from_iter(world.state.parts.live().map(|part| part.access.name.clone()));
    names.retain(|name| world.state.expected_parts.contains(name));
    let common = common_names(world, names.clone(), |name| names.contains(name))?;
    Ok(common.iter().filter_map(|name| world.state.parts.live().find(|part| part.access.name == *name)).collect())
}

/// Checks that the solver has the parts of the commit, and reads them. A build that starts again has yet to declare its own.
pub(super) fn read_all_back(world: &mut World, restarts_build: bool) -> Result<()> {
    let (common, is_resized) = (common_parts(world)?, world.inherited_size().is_some());
    let expected = match is_resized {
        true => common.iter().map(|part| part.access.name.clone()).collect(),
        false => world.state.expected_parts.clone(),
    };
    // The steps that were skipped may have set off a garbage collector.
    world.state.free_garbage(&|name| expected.iter().all(|other| other != name))?;
    let (saved, unsaved): (Vec<_>, Vec<_>) =
        world.state.parts.live().partition(|part| expected.contains(&part.access.name));
    if let Some(part) = unsaved.first().filter(|_| world.state.unfinished_resize.is_none()) {
        let name = &part.access.name;
        return Err(match is_resized {
            true => cannot_move(&format!("{name:?}"), "it was never saved, or only some ranks have it"),
            false => Error::Usage(format!(
                "{name:?} was never saved: the commit has {expected:?}. If a step has let go of a handle to it, do that \
                 between the steps, since a resumed job skips them"
            )),
        });
    }
    if let Some(name) = world.state.undeclared_parts.first() {
        require!(
            restarts_build,
            "the commit has {name:?}, which was not declared again; declare it outside the steps that are skipped"
        );
    }
    let parts = if is_resized { common.clone() } else { saved };
    for part in &parts {
        if !part.read()?.resumes_together() || common.iter().any(|other| other.access.name == part.access.name) {
            read_back(world, part)?;
        }
    }
    // Earlier releases made commits without comparing.
    common.iter().try_for_each(|part| world.state.compare_new_part(&mut world.rounds, part))
}

/// After a resize, all ranks must call it.
pub(super) fn read_back(world: &mut World, held: &AnyPart) -> Result<()> {
    if held.access.was_read_back.get() {
        return Ok(());
    }
    held.access.was_read_back.raise();
    let (name, mut part) = (&held.access.name, held.write()?);
    let saved = world.state.saved_types.iter().find(|saved| saved.name == *name).cloned();
    saved.iter().try_for_each(|saved| saved.check_is_that_of(held))?;
    // Before the C++ header named types, it saved signed bytes as unsigned.
    world.commits.has_bytes_without_sign =
        !held.access.type_name.is_empty() && saved.as_ref().is_none_or(|saved| saved.type_name.is_empty());
    let may_be_unrouted = held.access.is_table() && !world.state.routed_tables.contains(name);
    held.access.has_unrouted_keys.set(may_be_unrouted && world.size() == 1 && world.saved_bytes(name) > 0);
    if let Some(old_size) = world.inherited_size() {
        let has_keys = |world: &mut World| {
            let lengths = read_old_ranks(world, |old| old.len::<u64>(name))?;
            world.rounds.is_so_on_any_rank(lengths.iter().any(|(_, len)| *len > 0))
        };
        if old_size == 1 && may_be_unrouted && has_keys(world)? && !held.access.is_owned.get() {
            let reason = "`insert` or an earlier release has filled it, and on one rank nothing tells whether other ranks \
                          than their owners need its keys (if none does, declare it as `owned`, and give --accept-changes)";
            return Err(cannot_move(&format!("{name:?}"), reason));
        }
        if held.access.fields != Fields::UNKNOWN {
            read_old_ranks(world, |old| old.check_fields(name, held.access.fields))?;
        }
        return with_own_rounds(world, |world| part.inherit(name, world));
    }
    world.saved().check_fields(name, held.access.fields)?;
    part.resume(name, world)?;
    require!(
        saved.is_none_or(|saved| saved.placement == part.placement()) || part.is_placed_rightly(world),
        "{name:?} was saved under another owner hash, and lies at the wrong ranks for this one; declare it with the old \
         hash and seed, or use a new folder"
    );
    Ok(())
}
