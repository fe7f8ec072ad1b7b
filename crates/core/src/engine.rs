//! What an engine needs of the core, beyond a solver's calls.
//!
//! An *engine* runs rounds, retains layers and saves state on a solver's behalf. The propagator and the tapes are engines,
//! and use only what is public here and on [`World`], so your own can do all that they do.

use std::ops::Range;

pub use hashferry_router::wire::{number_bytes, put_number, take_number};

pub use crate::admission::Admission;
pub use crate::commit::{Commits, ORIGIN_REGION, Spare};
#[doc(inline)]
pub use crate::error::require;
pub use crate::limits::{BLOCK, GROUP_RANKS};
pub use crate::memory::Seal;
pub use crate::round::PostedRoute;
pub use crate::state::{cannot_move, read_old_ranks};
pub use crate::vector::bounds;
use crate::{Plain, Result, Save, Saved, World};

/// The room that this rank has, and the verdict on the job's size.
pub fn admission(world: &World) -> &Admission {
    &world.admission
}

/// The same, to tell it how the work stands.
pub fn admission_mut(world: &mut World) -> &mut Admission {
    &mut world.admission
}

/// Where this rank stands with its commits.
pub fn commits(world: &World) -> &Commits {
    &world.commits
}

/// The same, to claim or forget what was saved.
pub fn commits_mut(world: &mut World) -> &mut Commits {
    &mut world.commits
}

/// Makes the next cut an image, since the rounds since the last one could not be repeated from a journal.
pub fn abandon_journal(world: &mut World) {
    world.links.journal.abandon();
}

/// Frees the memory of posts that none has used since the last call.
pub fn age_posts(world: &mut World) {
    world.age_posts();
}

/// Frees all of it.
pub fn trim_posts(world: &mut World) {
    world.trim_posts();
}

/// Whether every rank has room to go on beside what it holds now. All ranks must call it.
pub fn all_have_margin(world: &mut World) -> Result<bool> {
    world.all_have_margin()
}

/// Runs `work`, which must succeed for the world to go on. Check arguments before it.
pub fn all_or_fail<T>(world: &mut World, what: &'static str, work: impl FnOnce(&mut World) -> Result<T>) -> Result<T> {
    world.all_or_fail(what, work)
}

/// Goes on from the image in another way than the journal recorded. All ranks must call it.
pub fn discard_journal(world: &mut World) {
    world.discard_journal();
}

/// Frees the layers in some ascending ranges of handles.
pub fn drop_layers(world: &mut World, handles: impl IntoIterator<Item = Range<u64>>) {
    world.drop_layers(handles);
}

/// Copies what rank `from` has in `sent` to `into` on rank `to`. Other ranks may call it, and do nothing.
pub fn hand<T: Plain>(world: &mut World, from: u32, sent: &[T], to: u32, into: &mut [T]) -> Result<()> {
    world.hand(from, sent, to, into)
}

/// Whether the state of a safe point has yet to be saved, and would cost over a tenth of the run. All ranks must
/// call it.
pub fn is_too_dear_to_save(world: &mut World, safe_point: u64) -> Result<bool> {
    world.is_too_dear_to_save(safe_point)
}

/// Puts rank 0's sentence into the job's log.
pub fn notify(world: &mut World, notice: &str) -> Result<()> {
    world.notify(notice)
}

/// Tells the user, once, that a resize has left the old commit in place.
pub fn report_old_commit_stays(world: &mut World) -> Result<()> {
    world.report_old_commit_stays()
}

/// Like [`commit`](World::commit), but provisional if the job was resized and may not fit.
pub fn save_work<'a>(world: &mut World, save: impl FnOnce(&mut Save<'a>)) -> Result<()> {
    world.save_work(save)
}

/// For a part of the library that a solver may make many times. Only the first of its `kind`, made before the
/// first safe point, carries on from the commit.
pub fn saved_for_first<'a>(world: &'a mut World, kind: &'static str) -> Saved<'a> {
    world.saved_for_first(kind)
}

/// While this is so, no cut is ordered that would take the room on the disk which later commits need.
pub fn show_building(world: &World, is_building: bool) {
    world.show_building(is_building);
}

/// Whether cuts are provisional, because the job was resized and may not fit at the new P. All ranks have the same
/// answer.
pub fn spares_old_commit(world: &World) -> bool {
    world.spares_old_commit()
}

/// Like [`steps_while`](World::steps_while). The first step gets what `check` returns, and if that is a refusal,
/// nothing changes. A resumed run that skips the call gets the same refusal, and so goes the same way.
pub fn steps_after_check<T>(
    world: &mut World,
    check: impl Fn() -> Result<T>,
    step: impl FnMut(&mut World, Option<T>) -> Result<bool>,
) -> Result<()> {
    world.steps_after_check(check, step)
}
