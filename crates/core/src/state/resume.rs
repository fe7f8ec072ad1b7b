//! Finding the place of the commit, and arriving there.

use super::moving::{agreed, serialised};
use super::place::{Bookmark, Section};
use super::rebuild::{INPUTS_REGION, saved_inputs};
use super::steps::lacks_result;
use super::{PLACE_REGION, Rebuilds, SEE_PORTING, read_old_ranks};
use crate::error::require;
use crate::{Error, Layer, Result, Saved, World};

/// A commit's place, and whether an earlier release made it.
type Goal = (Bookmark, bool);

fn read_goal(saved: &mut Saved<'_>) -> Result<Goal> {
    let foreign = || Error::Input("the commit was made by a program with its own safe points".to_owned());
    Ok((saved.value(PLACE_REGION)?.ok_or_else(foreign)?, !saved.has(INPUTS_REGION)?))
}

impl World {
    /// On first use, finds the place that the solver must catch up with.
    pub(super) fn use_state(&mut self) -> Result<()> {
        self.links.check_nothing_has_failed()?;
        if self.state.is_used {
            return Ok(());
        }
        require!(!self.commits.is_under_way, "a solver that has its own safe points cannot also have steps");
        self.state.is_used = true;
        self.alarm().into_iter().for_each(|alarm| _ = self.state.gate.alarm.set(alarm));
        self.all_or_fail("reading the commit", Self::head_for_commit)
    }

    fn head_for_commit(&mut self) -> Result<()> {
        let mut bookmark;
        let is_resized = self.inherited_size().is_some();
        if is_resized {
            let form = |(bookmark, ..): &Goal| serialised(&bookmark.clone().without_results());
            (bookmark, self.state.lacks_new_steps) = agreed(self, PLACE_REGION, read_goal, form)?;
            read_old_ranks(self, |old| read_goal(old).map(|(other, ..)| bookmark.note_other_results(other)))?;
            self.state.rebuilds = Some(Rebuilds::new(self)?);
        } else if self.is_resumed() {
            (bookmark, self.state.lacks_new_steps) = read_goal(&mut self.saved())?;
            bookmark.set_build_inputs(saved_inputs(&mut self.saved())?);
        } else {
            return Ok(());
        }
        (self.state.expected_parts, self.state.unread_parts) = (bookmark.parts.clone(), bookmark.parts.clone());
        self.state.lacks_layers = is_resized && bookmark.has_layers_outside_builds;
        self.state.place.head_for(bookmark, is_resized);
        Ok(())
    }

    /// Whether the solver is skipping steps, and the commit holds the work of later ones.
    pub(crate) fn is_repeating_code_between_steps(&self) -> bool {
        match self.state.is_used {
            true => self.state.place.is_skipping() && self.state.place.checkpoints_to_go().is_none(),
            false => self.saved_bytes(PLACE_REGION) > 0,
        }
    }

    /// Has the next single step skipped, if the commit lies beyond it and was made before it was a step.
    pub(super) fn allow_for_new_step(&mut self, has_result: bool) -> Result<()> {
        self.use_state()?;
        if !self.state.lacks_new_steps || !self.state.place.is_skipping() {
            return Ok(());
        }
        self.all_or_fail("a step", |world| match has_result {
            // It runs on the commit's state, and any change before those checkpoints is refused.
            true if world.state.place.checkpoints_to_go().is_some() => Ok(()),
            true => Err(lacks_result("a new step")),
            false => world.state.place.add_finished_step(),
        })
    }

    /// Earlier releases had no `write`. It takes the place of code between steps, or else of a `once`.
    pub(super) fn allow_for_new_write(&mut self) -> Result<()> {
        self.use_state()?;
        if self.state.lacks_new_steps && self.state.place.next_of_commit() == Some(Section::Once) {
            return self.all_or_fail("a step", |_| {
                Err(Error::Input(format!(
                    "the commit was made by an earlier release, and has a single step here that may or may not be this \
                     `write`; the folder is unchanged. Finish the job without `write`, and {SEE_PORTING}"
                )))
            });
        }
        self.allow_for_new_step(false)
    }

    /// Arrives if only checkpoints lie between here and the commit. A program that has been ported may have put a step
    /// before them, or may have none.
    pub(super) fn arrive_before_checkpoints(&mut self) -> Result<()> {
        if self.state.place.stop_before_checkpoints() { self.arrive(None) } else { Ok(()) }
    }

    /// Readies the state, at the place of the commit or at the start of the build that it cut short.
    pub(super) fn arrive(&mut self, restarted_build: Option<Layer>) -> Result<()> {
        let parts = format!("{:?}", self.state.expected_parts);
        self.check_has_parts_of_commit(restarted_build.is_some())?;
        self.finish_rebuilds(restarted_build)?;
        // If a port is wrong to call a variable shared, that shows before a commit replaces the earlier release's.
        if self.state.lacks_new_steps {
            self.barrier()?;
        }
        let layers = match (self.commits.has_moved_layers, self.arena.handles().clone().into_live().next()) {
            (true, _) => ", and the layers",
            (_, Some(_)) => "; the layers were built again",
            _ => "",
        };
        self.report_kept(&format!("the solver's place, {}, and its state {parts}{layers}", self.state.place))
    }
}
