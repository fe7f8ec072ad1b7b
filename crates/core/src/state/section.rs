//! Running one section: the rules at the edges of its steps, and the safe points after them.

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::part::Compared;
use super::place::Section;
use super::rebuild::{INPUTS_REGION, Inputs};
use super::{LoopEnd, PLACE_REGION, SEE_PORTING, State, cannot_move};
use crate::commit::Occasion;
use crate::error::require;
use crate::limits::AUTOMATIC_RADIX;
use crate::{Layer, Result, World};

/// It returns the section's result, if it is the last.
type Step<'a> = &'a mut dyn FnMut(&mut World, u64) -> Result<Option<Vec<u8>>>;

/// What a section's results are compared by.
type Digest<'a> = &'a dyn Fn(&[u8]) -> u64;

impl World {
    /// Returns the section's result, which is the saved one if it is skipped.
    pub(super) fn run_section(
        &mut self,
        section: Section,
        digest: Digest<'_>,
        step: impl FnMut(&mut Self, u64) -> Result<Option<Vec<u8>>>,
    ) -> Result<Vec<u8>> {
        self.run_prepared_section(section, digest, |_| Ok(()), step)
    }

    /// Calls `prepare` once the section has begun, and before its first step.
    pub(super) fn run_prepared_section(
        &mut self,
        section: Section,
        digest: Digest<'_>,
        prepare: impl FnOnce(&mut Self) -> Result<()>,
        mut step: impl FnMut(&mut Self, u64) -> Result<Option<Vec<u8>>>,
    ) -> Result<Vec<u8>> {
        self.use_state()?;
        self.all_or_fail("a step", |world| {
            world.begin_section(section)?;
            prepare(world)?;
            let place = &world.state.place;
            let only_reads = place.running_build().is_some() || place.is_before_checkpoint();
            let inputs = if only_reads { world.digest_parts()? } else { Vec::new() };
            let result = world.run_steps(digest, &mut step)?;
            // Under earlier releases, a closure could take a part with it, so their commits lack that.
            drop(step);
            world.check_is_unchanged(&inputs)?;
            world.end_section(result, digest, Inputs::Digests(inputs))
        })
    }

    fn begin_section(&mut self, section: Section) -> Result<()> {
        self.state.gate.is_open.set(false);
        self.check_is_between_steps()?;
        self.state.parts.forget_freed(self.state.place.depth())?;
        require!(
            !self.state.gate.is_new_step.get(),
            "a step that writes a file or is marked as new cannot start a section; {SEE_PORTING}"
        );
        if section == Section::Once {
            self.arrive_before_checkpoints()?;
        }
        let was_catching_up = self.state.place.is_catching_up();
        let old_first_layer = self.state.place.begin(section, self.arena.handles().next().0)?.map(Layer);
        match (self.state.place.is_catching_up(), old_first_layer) {
            (true, Some(first)) => self.prepare_rebuild(first),
            (false, restarted_build) if was_catching_up => self.arrive(restarted_build),
            _ => Ok(()),
        }
    }

    fn run_steps(&mut self, digest: Digest<'_>, step: Step<'_>) -> Result<Vec<u8>> {
        while let Some(number) = self.state.place.begin_step() {
            let result = self.run_step(number, step)?;
            let has_safe_point = self.state.place.end_step()?;
            if let Some(result) = result {
                if self.state.place.running_build().is_none() {
                    self.expect_shared("", digest(&result));
                }
                return Ok(result);
            }
            if has_safe_point {
                self.pass_with_state(Occasion::Ordinary)?;
            }
        }
        Ok(LoopEnd::RanOut.encode())
    }

    fn run_step(&mut self, number: u64, step: Step<'_>) -> Result<Option<Vec<u8>>> {
        self.mark_between_steps();
        let State { gate, place, .. } = &self.state;
        // A step that is entered on the way to the commit is known to start a section.
        if !place.is_skipping() {
            gate.is_before_checkpoint.set(place.is_before_checkpoint());
            gate.open(place.build_depth());
        }
        let result = step(self, number);
        self.state.gate.is_open.set(false);
        self.state.gate.is_new_step.set(false);
        let result = result?;
        self.links.check_no_round_is_unfinished()?;
        self.state.parts.forget_freed(self.state.place.depth())?;
        self.state.steps_ended += 1;
        if self.state.gate.was_passed.take() {
            self.close_parts()?;
        }
        if self.state.steps_ended.is_power_of_two() {
            self.compare_shared_parts(Compared::All)?;
        }
        self.state.parts.check_none_outlives_its_step(self.state.place.depth()).map(|()| result)
    }

    fn end_section(&mut self, result: Vec<u8>, digest: Digest<'_>, inputs: Inputs) -> Result<Vec<u8>> {
        let (was_catching_up, mut built) = (self.state.place.is_catching_up(), Default::default());
        if let Some(first_layer) = self.state.place.running_build() {
            built = (self.count_sources(Layer(first_layer))?, inputs);
        }
        self.compare_shared_parts(Compared::AfterSection { depth: self.state.place.depth() })?;
        if !self.state.place.have_old_ranks_agreed(digest) {
            return Err(cannot_move("the result of a step", "it differs between the ranks"));
        }
        let (result, safe_point) = self.state.place.end(result, self.arena.handles().next().0, built)?;
        if was_catching_up && !self.state.place.is_catching_up() {
            self.arrive(None)?;
        }
        self.mark_between_steps();
        match safe_point {
            Some(Section::Commit) => self.pass_with_state(Occasion::Awaited)?,
            Some(_) => self.pass_with_state(Occasion::Ordinary)?,
            None => {}
        }
        Ok(result)
    }

    pub(super) fn pass_with_state(&mut self, occasion: Occasion) -> Result<()> {
        let parts: Vec<_> = self.state.parts.live().collect();
        let guards = parts.iter().map(|part| part.read()).collect::<Result<Vec<_>>>()?;
        self.pass(occasion, |world, save| {
            let (place, names) = (&world.state.place, parts.iter().map(|part| &part.access.name));
            let layers = world.arena.handles().clone().into_live().map(|layer| layer.0);
            let bookmark = place.bookmark(names.clone().cloned().collect(), layers);
            save.value(PLACE_REGION, &bookmark);
            save.value(INPUTS_REGION, &place.build_inputs().cloned().collect::<Vec<_>>());
            names.zip(&guards).for_each(|(name, part)| part.save(name, save));
        })
    }

    /// Puts a value that all ranks must have after this step into the digest that every frame carries. So no rank waits
    /// for another here, and none takes a frame from one that differs.
    pub(super) fn expect_shared(&mut self, name: &str, digest: u64) {
        let seed = xxh3_64_with_seed(&digest.to_le_bytes(), self.state.steps_ended);
        self.links.note_shared(name, xxh3_64_with_seed(name.as_bytes(), seed));
    }

    /// Checks that the program has come to its commit, and compares what no frame has followed.
    pub(crate) fn finish_steps(&mut self) -> Result<()> {
        if !self.state.is_used {
            return Ok(());
        }
        self.links.check_nothing_has_failed()?;
        self.arrive_before_checkpoints()?;
        self.state.place.check_has_arrived()?;
        self.compare_shared_parts(Compared::All)?;
        self.reduce::<u8>(&mut [], u8::max)
    }

    /// The stretch between steps begins here.
    pub(crate) fn mark_between_steps(&mut self) {
        self.state.between_since = self.counters();
        self.state.gate.has_shown_layers.set(false);
    }

    /// Refuses whatever has happened in that stretch that a resumed run would not repeat alike.
    pub(super) fn check_is_between_steps(&self) -> Result<()> {
        require!(
            self.state.between_since == self.counters(),
            "a round was run or retained between steps, where a resumed job would repeat it; make that a step, with `once`"
        );
        require!(
            !self.state.gate.was_passed.get(),
            "a step that has opened declared state cannot start a section, since a resumed job would run its start again \
             on later state; put that start in a `once`, and {SEE_PORTING}"
        );
        require!(
            !self.state.gate.has_shown_layers.get(),
            "the layers or the count of rounds were looked at between steps, where a resumed job would see later ones; \
             put that in a `once`, and {SEE_PORTING}"
        );
        Ok(())
    }

    /// Runs rounds that move state, which do not count as the solver's. A table and each of its columns move in rounds
    /// of their own and must arrive in one order, so the solver's radix does not apply.
    pub(super) fn apart_from_steps(&mut self, work: impl FnOnce(&mut Self) -> Result<()>) -> Result<()> {
        self.check_is_between_steps()?;
        let radix = std::mem::replace(&mut self.radix, AUTOMATIC_RADIX);
        let outcome = work(self);
        self.radix = radix;
        self.mark_between_steps();
        outcome
    }

    fn counters(&self) -> (u64, u64) {
        (self.round, self.arena.handles().next().0 - 1)
    }
}
