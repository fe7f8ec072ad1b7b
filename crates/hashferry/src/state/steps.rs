//! Steps, and the safe points after them.

use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64;

use super::found::{FOUND_REGION, saved_inputs};
use super::freed::{FREED_REGION, saved_last_values};
use super::moving::{agreed, check_one_rank_can_tell, serialised};
use super::part::borrowed;
use super::place::Bookmark;
use super::{Found, PLACE_REGION, Rebuilds, Section};
use crate::commit::Occasion;
use crate::error::require;
use crate::limits::AUTOMATIC_RADIX;
use crate::{Error, Layer, Result, Saved, World};

impl World {
    /// Runs `step` for each number below `count`, with a safe point after each. All ranks must call it.
    ///
    /// A safe point saves all [declared](crate::Declared) state, the layers and the solver's place. A resumed program
    /// runs from its top and skips the steps that are done, so it needs no logic for that. Steps may hold further steps.
    ///
    /// Code *between* steps, which is any that further steps follow at its level, runs again on resuming. It may run
    /// no round, its changes to declared state are undone, and it sees that state as it was at the commit. So whatever
    /// is worked out from state that later steps change must be the result of a [`once`](Self::once).
    pub fn steps(&mut self, count: u64, mut step: impl FnMut(&mut Self, u64) -> Result<()>) -> Result<()> {
        self.run_section(Section::Steps(count), &mut |world, number| step(world, number).map(|()| true))?;
        Section::end(self, Vec::new()).map(drop)
    }

    /// Like [`steps`](Self::steps), until `step` returns false, which it must do on all ranks at once.
    pub fn steps_while(&mut self, mut step: impl FnMut(&mut Self, u64) -> Result<bool>) -> Result<()> {
        self.run_section(Section::Steps(u64::MAX), &mut step)?;
        Section::end(self, Vec::new()).map(drop)
    }

    /// Like [`steps_while`](Self::steps_while), for a call that works on `values`. If `check` refuses those before the
    /// first step, nothing changes. A resumed run that skips the call gets the same refusal, and so goes the same way.
    #[doc(hidden)]
    pub fn checked_steps<T>(
        &mut self,
        mut values: T,
        check: impl Fn(&T) -> Result<()>,
        mut step: impl FnMut(&mut Self, &mut T, u64) -> Result<bool>,
    ) -> Result<()> {
        let mut refusal = Vec::new();
        self.run_section(Section::Steps(u64::MAX), &mut |world, number| match (number == 0).then(|| check(&values)) {
            Some(Err(error)) => {
                refusal = error.to_string().into_bytes();
                Ok(false)
            }
            _ => step(world, &mut values, number),
        })?;
        let refusal = Section::end(self, refusal)?;
        require!(refusal.is_empty(), "{}", String::from_utf8_lossy(&refusal));
        Ok(())
    }

    /// A single [step](Self::steps). A resumed run that skips it gets its saved result. All ranks must call it.
    ///
    /// The job can change its P only if the result is the same on all ranks.
    pub fn once<T: Serialize + DeserializeOwned>(&mut self, step: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        self.run_once(Section::Once, step)
    }

    /// A [`once`](Self::once) that retains layers. Those belong to one P, so after a resize it runs again, on the
    /// state that has moved. So it must change no declared state, and follow only from state that later
    /// steps leave alone, such as keys.
    pub fn build<T: Serialize + DeserializeOwned>(&mut self, step: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        self.run_once(Section::Build, step)
    }

    /// Commits the declared state, and returns once that is durable everywhere. All ranks must call it, between steps.
    pub fn checkpoint(&mut self) -> Result<()> {
        self.run_once(Section::Commit, |_| Ok(()))
    }

    fn run_once<T: Serialize + DeserializeOwned>(
        &mut self,
        section: Section,
        step: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let unfit =
            |error: postcard::Error| Error::Usage(format!("a step's result cannot be saved and read back: {error}"));
        let (mut step, mut bytes) = (Some(step), Vec::new());
        self.run_section(section, &mut |world, _| {
            bytes = postcard::to_stdvec(&step.take().expect("it has one step")(world)?).map_err(unfit)?;
            Ok(false)
        })?;
        // A result takes the same way in every run, so a type that cannot be read back fails in the first.
        postcard::from_bytes(&Section::end(self, bytes)?).map_err(unfit)
    }

    fn run_section(&mut self, section: Section, step: &mut dyn FnMut(&mut Self, u64) -> Result<bool>) -> Result<()> {
        section.begin(self)?;
        while let Some(number) = Section::next_step(self)? {
            if !self.all_or_fail("a step", |world| step(world, number))? {
                break;
            }
        }
        Ok(())
    }

    /// For a binding: how a resize is to compare the results of steps between ranks.
    #[doc(hidden)]
    pub fn compare_results_by(&mut self, digest: fn(&[u8]) -> u64) {
        self.state.digest_of_result = Some(digest);
    }

    /// On first use, finds the place that the solver must catch up with.
    pub(super) fn use_state(&mut self) -> Result<()> {
        self.links.check_nothing_has_failed()?;
        if self.state.is_used {
            return Ok(());
        }
        require!(!self.commits.is_under_way, "a solver that has its own safe points cannot also have steps");
        self.state.is_used = true;
        self.all_or_fail("reading the commit", Self::read_bookmark)
    }

    fn read_bookmark(&mut self) -> Result<()> {
        const RESULT: &str = "the result of a step";
        let read = |saved: &mut Saved<'_>| {
            let foreign = || Error::Input("the commit was made by a program with its own safe points".to_owned());
            saved.value::<Bookmark>(PLACE_REGION)?.ok_or_else(foreign)
        };
        let (is_resized, digest) = (self.inherited_size().is_some(), self.state.digest_of_result.unwrap_or(xxh3_64));
        let form = |bookmark: &Bookmark| serialised(&bookmark.clone().with_digests_for_results(digest));
        let bookmark = match (is_resized, self.is_resumed()) {
            (true, _) => agreed(self, RESULT, |old| Ok(read(old)?.without_results_of_builds()), form)?,
            (_, true) => read(&mut self.saved())?.with_build_inputs(saved_inputs(&mut self.saved())?),
            _ => return Ok(()),
        };
        if bookmark.has_results() {
            check_one_rank_can_tell(self, RESULT)?;
        }
        self.state.expected_parts = bookmark.parts.clone();
        self.state.expected_freed = saved_last_values(self)?;
        self.state.lacks_layers = is_resized && bookmark.has_layers_outside_builds;
        self.state.place.head_for(bookmark, is_resized);
        self.state.rebuilds = is_resized.then(|| Rebuilds::new(self)).transpose()?;
        Ok(())
    }

    /// Whether the solver is on its way to the place of its commit, and not in a build that runs again.
    pub(crate) fn is_repeating_code_between_steps(&self) -> bool {
        match self.state.is_used {
            true => self.state.is_catching_up() && !self.state.place.is_rebuilding(),
            false => self.saved_bytes(PLACE_REGION) > 0,
        }
    }

    /// The stretch between steps begins here.
    pub(crate) fn mark_between_steps(&mut self) {
        (self.state.between_since, self.state.shown_layers) = (self.counters(), None);
    }

    /// Runs rounds that move state, which do not count as the solver's. A table and each of its columns move in rounds
    /// of their own and must arrive in one order, so the solver's radix does not apply.
    pub(super) fn apart_from_steps(&mut self, work: impl FnOnce(&mut Self) -> Result<()>) -> Result<()> {
        self.check_no_round_between_steps()?;
        let radix = std::mem::replace(&mut self.radix, AUTOMATIC_RADIX);
        let outcome = work(self);
        self.radix = radix;
        self.mark_between_steps();
        outcome
    }

    pub(crate) fn check_has_arrived(&self) -> Result<()> {
        self.state.place.check_has_arrived()
    }

    fn counters(&self) -> (u64, u64) {
        (self.round, self.arena.handles().next().0 - 1)
    }

    pub(super) fn check_no_round_between_steps(&self) -> Result<()> {
        require!(
            self.state.between_since == self.counters(),
            "a round was run or retained between steps, where a resumed job would repeat it; make that a step, with `once`"
        );
        Ok(())
    }

    fn check_build_changed_nothing(&mut self) -> Result<Vec<Found>> {
        let before = self.state.builds.pop().unwrap_or_default();
        for one in self.state.parts.list() {
            let (name, digest) = (&one.name, one.digest()?);
            require!(
                before.iter().all(|found| found.name != *name || found.digest == digest),
                "a `build` has changed {name:?}, which it would do again after a resize; use `once` for that"
            );
        }
        Ok(before)
    }

    fn begin_section(&mut self, section: Section) -> Result<()> {
        self.check_no_round_between_steps()?;
        let was_catching_up = self.state.is_catching_up();
        let old_first_layer = self.state.place.begin(section, self.arena.handles().next().0)?.map(Layer);
        match (self.state.is_catching_up(), old_first_layer) {
            (true, Some(first)) => self.prepare_rebuild(first)?,
            (false, None) if was_catching_up && matches!(section, Section::Steps(_)) => {
                self.state.is_about_to_arrive = true
            }
            (false, restarted_build) if was_catching_up => self.arrive(restarted_build)?,
            _ => {}
        }
        self.mark_between_steps();
        if self.state.place.running_build().is_some() {
            let inputs = self.find_inputs()?;
            self.state.builds.push(inputs);
        }
        Ok(())
    }

    /// Code before a loop's first step, or after its last, is between steps too.
    fn leave_edge_of_section(&mut self) -> Result<()> {
        if self.state.place.is_at_edge_of_section() {
            self.check_no_round_between_steps()?;
        }
        if std::mem::take(&mut self.state.is_about_to_arrive) { self.arrive(None) } else { Ok(()) }
    }

    fn next_step(&mut self) -> Result<Option<u64>> {
        self.leave_edge_of_section()?;
        let has_safe_point = self.state.place.end_step()?;
        self.state.parts.check_none_outlives_its_step(self.state.place.depth())?;
        self.state.parts.sweep(self.state.place.depth())?;
        if has_safe_point {
            self.pass_with_state(Occasion::Ordinary)?;
        }
        self.mark_between_steps();
        Ok(self.state.place.begin_step())
    }

    fn end_section(&mut self, result: Vec<u8>, has_copied_variables: bool) -> Result<Vec<u8>> {
        self.leave_edge_of_section()?;
        let (was_catching_up, mut built) = (self.state.is_catching_up(), Default::default());
        if let Some(first_layer) = self.state.place.running_build() {
            let inputs = self.check_build_changed_nothing()?;
            built = (self.count_sources(Layer(first_layer))?, inputs);
        }
        let was_rebuilding = self.state.place.is_rebuilding();
        let (result, safe_point) = self.state.place.end(result, self.arena.handles().next().0, built)?;
        self.state.parts.check_none_outlives_its_step(self.state.place.depth())?;
        self.state.parts.sweep(self.state.place.depth())?;
        self.mark_between_steps();
        if was_rebuilding && !self.state.place.is_rebuilding() {
            self.end_rebuild()?;
        }
        if was_catching_up {
            self.state.parts.rewind_freed()?;
        } else if !has_copied_variables {
            self.state.parts.copy_variables(self.state.place.depth());
        }
        if was_catching_up && !self.state.is_catching_up() {
            self.arrive(None)?;
            self.mark_between_steps();
        }
        match safe_point {
            Some(Section::Commit) => self.pass_with_state(Occasion::Awaited)?,
            Some(_) => self.pass_with_state(Occasion::Ordinary)?,
            None => {}
        }
        Ok(result)
    }

    /// Readies the state, at the place of the commit or at the start of the build that it cut short.
    fn arrive(&mut self, restarted_build: Option<Layer>) -> Result<()> {
        self.state.shown_layers = None;
        let parts = format!("{:?}", self.state.expected_parts);
        self.settle_parts(restarted_build.is_some())?;
        self.finish_rebuilds(restarted_build)?;
        self.infer_inputs_of_earlier_release()?;
        // Builds that are under way are held to the state as it now is.
        let inputs = if self.state.builds.is_empty() { Vec::new() } else { self.find_inputs()? };
        self.state.builds.fill(inputs);
        let layers = match (self.commits.has_moved_layers, self.layers().next()) {
            (true, _) => ", and the layers",
            (_, Some(_)) => "; the layers were built again",
            _ => "",
        };
        self.report_kept(&format!("the solver's place, {}, and its state {parts}{layers}", self.state.place))
    }

    fn pass_with_state(&mut self, occasion: Occasion) -> Result<()> {
        let parts: Vec<_> = self.state.parts.live().map(|(name, part)| (name.to_owned(), part)).collect();
        // A borrow that is still held must fail wherever it is, and not only where a cut falls.
        let guards = parts.iter().map(|(name, part)| borrowed(name, part.try_read())).collect::<Result<Vec<_>>>()?;
        self.pass(occasion, |world, save| {
            let names = parts.iter().map(|(name, _)| name.clone()).collect();
            let layers = world.layers().map(|layer| layer.0);
            save.value(PLACE_REGION, &world.state.place.bookmark(names, layers));
            save.value(FOUND_REGION, &world.state.place.build_inputs().cloned().collect::<Vec<_>>());
            save.value(FREED_REGION, &world.state.parts.freed);
            parts.iter().zip(&guards).for_each(|((name, _), part)| part.save(name, save));
        })
    }
}

impl Section {
    /// Begins it. Call [`next_step`](Self::next_step) before each step, and then [`end`](Self::end).
    pub fn begin(self, world: &mut World) -> Result<()> {
        world.use_state()?;
        world.all_or_fail("a step", |world| world.begin_section(self))
    }

    /// Ends the step under way in the innermost section, and returns the number of the next, if it has one to run.
    pub fn next_step(world: &mut World) -> Result<Option<u64>> {
        world.use_state()?;
        world.all_or_fail("a step", World::next_step)
    }

    /// Ends the innermost section, even within a step. Returns `result`, or the saved one if the section was skipped.
    pub fn end(world: &mut World, result: Vec<u8>) -> Result<Vec<u8>> {
        world.use_state()?;
        world.all_or_fail("a step", |world| world.end_section(result, false))
    }

    /// For a binding whose loops may end some time after their `break`, which has left the innermost `steps` under way.
    /// A resumed run repeats the code that follows it, so that must find the variables as they are now.
    #[doc(hidden)]
    pub fn note_break(world: &mut World, steps: usize) {
        if !world.state.is_catching_up() {
            world.state.parts.copy_variables(world.state.place.depth().saturating_sub(steps));
        }
    }

    /// Like [`end`](Self::end), after [`note_break`](Self::note_break).
    #[doc(hidden)]
    pub fn end_after_break(world: &mut World) -> Result<Vec<u8>> {
        world.use_state()?;
        world.all_or_fail("a step", |world| world.end_section(Vec::new(), true))
    }
}
