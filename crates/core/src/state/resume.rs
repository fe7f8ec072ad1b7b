//! Finding the place of the commit, and arriving there.

use serde::{Deserialize, Serialize};

use super::moving::{agreed, serialised};
use super::place::{Bookmark, Section};
use super::reading::{names_of_all_old_ranks, read_all_back};
use super::rebuild::{INPUTS_REGION, RESIZE_REGION, UnfinishedResize, saved_inputs};
use super::steps::lacks_result;
use super::types::{FIELDS_REGION, TYPES_REGION, Types};
use super::{PLACE_REGION, PUBLISHED_REGION, ROUTED_REGION, Rebuilds, SEE_PORTING, STEPS_REGION, State};
use crate::commit::{Commits, Fields};
use crate::error::require;
use crate::{Error, Layer, Result, Saved, World};

/// What a commit says of the solver's steps.
#[derive(Serialize, Deserialize)]
struct Goal {
    bookmark: Bookmark,
    lacks_new_steps: bool,
    steps_ended: u64,
    published_before_build: Option<u64>,
    types: Types,
    result_fields: Vec<Fields>,
    routed_tables: Vec<String>,
}

fn read_goal(saved: &mut Saved<'_>) -> Result<Goal> {
    let foreign = || Error::Input("the commit was made by a program with its own safe points".to_owned());
    Ok(Goal {
        bookmark: saved.value(PLACE_REGION)?.ok_or_else(foreign)?,
        lacks_new_steps: !saved.has(INPUTS_REGION)?,
        steps_ended: saved.optional_value(STEPS_REGION)?.unwrap_or(0),
        published_before_build: saved.optional_value(PUBLISHED_REGION)?,
        types: saved.optional_value(TYPES_REGION)?.unwrap_or_default(),
        result_fields: saved.optional_value(FIELDS_REGION)?.unwrap_or_default(),
        routed_tables: saved.optional_value(ROUTED_REGION)?.unwrap_or_default(),
    })
}

/// A user sets it to 1 to vouch that a port has marked all its new steps, and moved none.
const TRUST_PORT: &str = "HASHFERRY_TRUST_PORT";

/// Such a commit names no steps, and each wrong port makes the same calls as some sound one.
fn check_port_is_vouched_for() -> Result<()> {
    if std::env::var_os(TRUST_PORT).is_some_and(|value| value == "1") {
        return Ok(());
    }
    Err(Error::Input(format!(
        "the commit was made by 30f970d or an earlier release, and does not name its steps, so one that the port has \
         moved or has not marked as new would run twice or not at all. The folder is unchanged. Check the port, and \
         launch with {TRUST_PORT}=1 until the job has made a commit; {SEE_PORTING}"
    )))
}

impl State {
    /// Whether the solver is skipping steps, and the commit holds the work of later ones.
    pub(crate) fn is_repeating_code_between_steps(&self, commits: &Commits) -> bool {
        match self.is_used {
            true => self.place.is_skipping() && self.place.checkpoints_to_go().is_none(),
            false => commits.saved_bytes(PLACE_REGION) > 0,
        }
    }

    /// Whether the old ranks had steps, and the solver has yet to come to its first. It involves no other rank.
    fn awaits_inherited_steps(&self, commits: &mut Commits) -> Result<bool> {
        let old_rank = commits.inherited_ranks().first().copied().filter(|_| !self.is_used && !commits.is_under_way);
        old_rank.map_or(Ok(false), |rank| commits.inherited(rank)?.has(PLACE_REGION))
    }

    /// Whether the commit that the solver is catching up with holds what it published here the first time.
    pub(crate) fn has_published_here(&self, commits: &mut Commits) -> Result<bool> {
        // An edit or a port may have added the call just before the commit's checkpoint.
        Ok(self.is_rebuilding()
            || (self.place.is_catching_up() && !self.lacks_new_steps && commits.has_earlier_result())
            || self.is_repeating_code_between_steps(commits)
            || self.awaits_inherited_steps(commits)?)
    }
}

/// On first use, finds the place that the solver must catch up with.
pub(super) fn use_state(world: &mut World) -> Result<()> {
    world.rounds.links.check_nothing_has_failed()?;
    if world.state.is_used {
        return Ok(());
    }
    require!(!world.commits.is_under_way, "a solver that has its own safe points cannot also have steps");
    (world.state.is_used, world.commits.has_steps) = (true, true);
    world.alarm().into_iter().for_each(|alarm| _ = world.state.gate.alarm.set(alarm));
    world.all_or_fail("reading the commit", head_for_commit)
}

fn head_for_commit(world: &mut World) -> Result<()> {
    let mut goal;
    let is_resized = world.inherited_size().is_some();
    if is_resized {
        goal = agreed(world, PLACE_REGION, read_goal, |goal| serialised(&goal.bookmark.clone().bare()))?;
        let mut has_result = vec![0; goal.bookmark.results_of_builds().len()];
        goal.bookmark.parts = names_of_all_old_ranks(world, |old| {
            let mut other = read_goal(old)?.bookmark;
            has_result.iter_mut().zip(other.results_of_builds()).for_each(|(any, own)| *any |= u8::from(own));
            goal.bookmark.note_other_results(&mut other);
            Ok(other.parts)
        })?;
        let rebuilds = Rebuilds::new(world)?;
        world.all_reduce(&mut has_result, u8::max)?;
        goal.bookmark.note_spent_builds(&has_result, |handle| rebuilds.handles.has(Layer(handle)));
        world.state.rebuilds = Some(rebuilds);
    } else if world.is_resumed() {
        goal = read_goal(&mut world.saved())?;
        goal.bookmark.set_build_inputs(saved_inputs(&mut world.saved())?);
        world.state.unfinished_resize = world.saved().optional_value(RESIZE_REGION)?;
    } else {
        return Ok(());
    }
    let Goal {
        mut bookmark,
        lacks_new_steps,
        steps_ended,
        published_before_build,
        types,
        result_fields,
        routed_tables,
    } = goal;
    if lacks_new_steps {
        check_port_is_vouched_for()?;
    }
    world.state.published_before_build = published_before_build;
    bookmark.set_result_types(types.results, result_fields);
    (world.state.saved_types, world.state.routed_tables) = (types.parts, routed_tables);
    (world.state.lacks_new_steps, world.state.steps_of_commit) = (lacks_new_steps, steps_ended);
    (world.state.expected_parts, world.state.undeclared_parts) = (bookmark.parts.clone(), bookmark.parts.clone());
    world.state.lacks_layers = is_resized && bookmark.has_layers_outside_builds;
    world.state.place.head_for(bookmark, is_resized);
    Ok(())
}

/// Has the next single step skipped, if the commit lies beyond it and was made before it was a step.
pub(super) fn allow_for_new_step(world: &mut World, has_result: bool) -> Result<()> {
    use_state(world)?;
    if !world.state.lacks_new_steps || !world.state.place.is_skipping() {
        return Ok(());
    }
    world.all_or_fail("a step", |world| match has_result {
        // It runs on the commit's state, and any change before those checkpoints is refused.
        true if world.state.place.checkpoints_to_go().is_some() => Ok(()),
        true => Err(lacks_result("a new step")),
        false => world.state.place.add_finished_step(),
    })
}

/// Earlier releases had no `write`. It takes the place of code between steps, or else of a `once`.
pub(super) fn allow_for_new_write(world: &mut World) -> Result<()> {
    use_state(world)?;
    if world.state.lacks_new_steps && world.state.place.next_of_commit() == Some(Section::Once) {
        return world.all_or_fail("a step", |_| {
            Err(Error::Input(format!(
                "the commit was made by an earlier release, and has a single step here that may or may not be this \
                 `write`; the folder is unchanged. Finish the job without `write`, and {SEE_PORTING}"
            )))
        });
    }
    allow_for_new_step(world, false)
}

/// Arrives if only checkpoints lie between here and the commit. A program that has been ported may have put a step
/// before them, or may have none.
pub(super) fn arrive_before_checkpoints(world: &mut World) -> Result<()> {
    if world.state.place.stop_before_checkpoints() { arrive(world, None) } else { Ok(()) }
}

/// Heads for the old P's commit, from a cut on the way there.
fn go_on_resizing(world: &mut World, resize: UnfinishedResize) -> Result<()> {
    let State { parts, expected_parts, .. } = &world.state;
    parts.live().for_each(|part| part.access.is_stale.set(!expected_parts.contains(&part.access.name)));
    world.commits.take_up_old_ranks()?;
    head_for_commit(world)?;
    world.state.place.take_up(resize.way);
    world.state.undeclared_parts = resize.undeclared_parts;
    world.state.gate.has_shown_too_few_layers.set(resize.has_shown_too_few_layers);
    Ok(())
}

/// Readies the state, at the place of the commit or at the start of the build that it cut short.
pub(super) fn arrive(world: &mut World, restarted_build: Option<Layer>) -> Result<()> {
    let parts = format!("{:?}", world.state.expected_parts);
    world.state.steps_ended = world.state.steps_of_commit;
    read_all_back(world, restarted_build.is_some())?;
    world.state.finish_rebuilds(&mut world.rounds, &mut world.layers.arena, restarted_build)?;
    restarted_build
        .and(world.state.published_before_build)
        .map(|from| world.commits.withdraw_result(from))
        .transpose()?;
    world.state.unfinished_resize.take().map(|resize| go_on_resizing(world, resize)).transpose()?;
    let State { only_read, parts: live, .. } = &mut world.state;
    only_read.iter_mut().try_for_each(|(depth, found)| live.digests(*depth).map(|digests| *found = digests))?;
    if world.state.place.is_catching_up() {
        return Ok(());
    }
    let layers = match (world.commits.has_moved_layers, world.layers.live().next()) {
        (true, _) => ", and the layers",
        (_, Some(_)) => "; the layers were built again",
        _ => "",
    };
    world.report_kept(&format!("the solver's place, {}, and its state {parts}{layers}", world.state.place))
}
