//! What an engine needs of the core, beyond a solver's calls.
//!
//! An *engine* runs rounds, retains layers and saves state on a solver's behalf. The propagator and the tapes are engines,
//! and use only what is public here and on [`World`], so your own can do all that they do.
//!
//! | to | use |
//! | --- | --- |
//! | refuse a call, or do work that must not be left half done | [`require!`], [`all_or_fail`], [`steps_after_check`], [`fetch_without_change`] |
//! | have ranks that differ in its options refused | [`World::expect_alike`] |
//! | learn its room, and say how its size stands | [`admission`], [`admission_mut`], [`all_have_margin`], [`show_building`] |
//! | send bytes in [posts](World::post), and have values follow them | [`post_with`], [`finish_post`], [`landing_buffer`], [`PostedRoute`], [`put_number`], [`age_posts`], [`trim_posts`], [`hand`] |
//! | keep lists of its own in a layer | [`retain_with_notes`], [`prepare_replay`], [`incomplete_layers`], [`drop_layers`] |
//! | own the job's safe points | [`own_safe_points`], [`safe_point`], [`cheap_safe_point`], [`commit`], [`commits`], [`commits_mut`], [`ORIGIN_REGION`], [`save_work`], [`is_too_dear_to_save`], [`saved_for_first`] |
//! | be saved beside the solver's own state | [`within`], [`forgo_journal`] |
//! | keep its bulk on disk when memory is short | [`Shelf`], [`Charges`], [`pack_layer`], [`replay_packed_layer`] |
//! | save less | [`Seal`] for arrays that no longer change, [`Spare`] for work that a restart can do without |
//! | resume sooner | [`LazyArray`] |
//! | go to another P | [`read_old_ranks`], [`OldArray`], [`OldShelf`], [`cannot_move`], [`spares_old_commit`], [`rest_on_old_commit`] |
//! | tell the user | [`notify`], [`show_step`] |

use std::ops::Range;

pub use hashferry_control::{Step, Task};
pub use hashferry_rounds::{interleaved, versioned_elements};
pub use hashferry_router::wire::{number_bytes, put_number, take_number};

pub use crate::admission::Admission;
pub use crate::agent::Writer;
use crate::commit::Occasion;
pub use crate::commit::{Commits, LazyArray, ORIGIN_REGION, REHEARSAL_FILES, Spare};
#[doc(inline)]
pub use crate::error::require;
pub use crate::layer::{
    Blocks, Cursor, Incomplete, IncompleteLayers, NotedReplay, Notes, SharedIncomplete, consecutive,
};
pub use crate::layer::{LayerSizes, OpposedLayers};
pub use crate::limits::{BLOCK, GROUP_RANKS, HUGE_FROM_START_BYTES};
pub use crate::memory::{Charges, KeptPages, Seal};
pub use crate::round::PostedRoute;
pub use crate::shelf::{OldArray, OldShelf, Shelf, ShelfReader, Shelving, SolverShelf};
pub use crate::state::{cannot_move, fetch_without_change, read_old_ranks, steps_after_check};
pub use crate::vector::bounds;
pub use crate::world::packed_layers::{
    has_part_in, pack_layer, replay_opposed_layers, replay_packed_layer, show_packed_layers,
};
use crate::{
    Buffer, Delivery, Direction, Ends, Layer, Plain, Post, PostOptions, Result, Route, Save, Saved, Value, World,
};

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

/// Whether the last round came from a journal of `396046d6` or earlier, which fits only that release's rounds.
pub fn follows_old_journal(world: &World) -> bool {
    world.rounds.follows_old_journal()
}

/// Like [`post`](World::post), with sums and maxima that ride on it, and a say in which lanes leave at once.
pub fn post_with<'a>(world: &'a mut World, sizes: &mut [u32], options: PostOptions<'_>) -> Result<Post<'a>> {
    world.rounds.post(sizes, options)
}

/// Waits for the older of the posts that this rank has [begun](Post::begin). All ranks must begin and finish in the same order.
pub fn finish_post(world: &mut World) -> Result<Delivery<'_>> {
    world.rounds.finish_post()
}

/// An empty buffer in whose memory posts can [land](Post::land_in) at any P. A rank can have about twenty.
pub fn landing_buffer<T: Plain>(world: &World) -> Buffer<T> {
    world.rounds.links.within_reach(Buffer::new(world.budget()))
}

/// Frees the memory of posts that none has used since the last call.
pub fn age_posts(world: &mut World) {
    world.rounds.age_posts();
}

/// Frees all of it.
pub fn trim_posts(world: &mut World) {
    world.rounds.trim_posts();
}

/// Whether every rank has room to go on beside what it holds now. All ranks must call it.
pub fn all_have_margin(world: &mut World) -> Result<bool> {
    let bytes = world.budget().used_bytes().max(
        world
            .budget()
            .resident()?
            .now_bytes
            .saturating_sub(world.budget().borrowed_bytes() + world.budget().idle_bytes()),
    );
    crate::commit::all_have_margin(&mut world.rounds, &world.admission, bytes)
}

/// Runs `work`, which must succeed for the world to go on. Check arguments before it.
pub fn all_or_fail<T>(world: &mut World, what: &'static str, work: impl FnOnce(&mut World) -> Result<T>) -> Result<T> {
    world.all_or_fail(what, work)
}

/// Like [`World::release_scratch`], and also frees what is kept for the replays of retained layers. There must be none.
pub fn release_all_scratch(world: &mut World) {
    world.release_scratch();
    world.rounds.links.release_frames();
    world.layers.replays.release(world.rounds.rank(), &world.rounds.budget);
}

/// Frees the layers in some ascending ranges of handles.
pub fn drop_layers(world: &mut World, handles: impl IntoIterator<Item = Range<u64>>) {
    // The commit holds the outcome of this drop, and the layers of later steps with it.
    if !world.state.is_repeating_code_between_steps(&world.commits) {
        world.layers.arena.drop_ranges(handles);
    }
}

/// Copies what rank `from` has in `sent` to `into` on rank `to`. Other ranks may call it, and do nothing.
pub fn hand<T: Plain>(world: &mut World, from: u32, sent: &[T], to: u32, into: &mut [T]) -> Result<()> {
    world.rounds.hand(from, sent, to, into)
}

/// Whether the state of a safe point has yet to be saved, and would cost over a tenth of the run. All ranks must
/// call it.
pub fn is_too_dear_to_save(world: &mut World, safe_point: u64) -> Result<bool> {
    world.commits.is_too_dear_to_save(&mut world.rounds, safe_point)
}

/// Puts rank 0's sentence into the job's log.
pub fn notify(world: &mut World, notice: &str) -> Result<()> {
    world.commits.notify(notice)
}

/// Hands the launcher rank 0's part of the answer so far, in the solver's own form.
pub fn report_interim(world: &mut World, part: Vec<u8>) -> Result<()> {
    world.admission.tell_sizing(hashferry_control::Sizing::Interim(part))
}

/// Whether a resize has left the old commit in place and whole, so that an engine with nothing new need not commit. The
/// user is then told so, once. All ranks must call it.
pub fn rest_on_old_commit(world: &mut World) -> Result<bool> {
    let stays = world.commits.check_old_commit(&mut world.rounds)?;
    if stays { world.commits.report_old_commit_stays().map(|()| true) } else { Ok(false) }
}

/// From now on the solver's own safe points are refused, since a cut at one would drop the engine's regions. `engine` is
/// for the message, such as "a propagator". All ranks must call it.
///
/// Every cut of such a job is an image. So the engine need not repeat its rounds, and a later version may send other bytes.
pub fn own_safe_points(world: &mut World, engine: &'static str) {
    world.rounds.discard_journal();
    world.commits.owner = Some(engine);
}

/// For an engine that leaves the safe points to the solver, and need not repeat its rounds: from now on every cut is an image.
/// A journal that is being repeated is given up, and its work is done again. All ranks must call it.
pub fn forgo_journal(world: &mut World) {
    world.rounds.discard_journal();
    world.commits.forgoes_journal = true;
}

/// Lets `restore` read the regions that were saved [within](Save::within) a scope, by their short names.
pub fn within<T>(world: &mut World, scope: &str, restore: impl FnOnce(&mut World) -> T) -> T {
    let outer = world.commits.scope.len();
    world.commits.scope.push_str(scope);
    let restored = restore(world);
    world.commits.scope.truncate(outer);
    restored
}

/// [`World::safe_point`], for the engine that [owns them](own_safe_points).
pub fn safe_point<'a>(world: &mut World, save: impl FnOnce(&mut Save<'a>)) -> Result<()> {
    world.pass_with_regions(Occasion::Ordinary, save)
}

/// Likewise [`World::cheap_safe_point`].
pub fn cheap_safe_point<'a>(world: &mut World, save: impl FnOnce(&mut Save<'a>)) -> Result<()> {
    world.pass_with_regions(Occasion::Cheap, save)
}

/// Likewise [`World::commit`].
pub fn commit<'a>(world: &mut World, save: impl FnOnce(&mut Save<'a>)) -> Result<()> {
    world.pass_with_regions(Occasion::Awaited, save)
}

/// Like [`commit`], but provisional if the job was resized and may not fit.
pub fn save_work<'a>(world: &mut World, save: impl FnOnce(&mut Save<'a>)) -> Result<()> {
    world.commits.is_saving_work = true;
    let saved = commit(world, save);
    world.commits.is_saving_work = false;
    saved
}

/// For a part of the library that a solver may make many times. Only the first of its `kind`, made before the
/// first safe point, carries on from the commit.
pub fn saved_for_first<'a>(world: &'a mut World, kind: &'static str) -> Saved<'a> {
    world.commits.saved_for_first(kind)
}

/// Like [`World::show_progress`], and tells the display what a propagator is at.
pub fn show_step(world: &World, keys: u64, [work_done, work_total]: [u64; 2], step: Step) {
    world.agent.iter().for_each(|agent| agent.board_entry.show_progress(keys, work_done, work_total, Some(step)));
}

/// While this is so, no cut is ordered that would take the room on the disk which later commits need.
pub fn show_building(world: &World, is_building: bool) {
    world.agent.iter().for_each(|agent| agent.board_entry.show_building(is_building));
}

/// Whether cuts are provisional, because the job was resized and may not fit at the new P. All ranks have the same
/// answer.
pub fn spares_old_commit(world: &World) -> bool {
    world.commits.has_old_commit && world.admission.may_not_fit()
}

/// Like [`World::retain`], with lists for whoever replays the layer. If any has an entry, only [`prepare_replay`] opens it.
pub fn retain_with_notes(
    world: &mut World,
    route: &Route,
    sources: Ends<'_>,
    targets: Ends<'_>,
    notes: Notes<'_>,
) -> Result<Layer> {
    world.layers.retain(&mut world.rounds, route, [sources, targets], notes)
}

/// Unpacks a layer and its notes, to replay it with `width` values for each entry. All ranks must call it.
pub fn prepare_replay<V: Value>(
    world: &mut World,
    layer: Layer,
    direction: Direction,
    width: usize,
) -> Result<NotedReplay<'_, V>> {
    world.prepare_replay(layer, direction, width).map(NotedReplay::new)
}

/// The layers whose builders still hold sends. Commits keep the list.
pub fn incomplete_layers(world: &mut World) -> &mut IncompleteLayers {
    &mut world.layers.incomplete
}
