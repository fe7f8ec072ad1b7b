//! Running one section: the rules at the edges of its steps, and the safe points after them.

use hashferry_control::{Sizing, ToAgent};

use super::part::mark;
use super::place::Section;
use super::rebuild::{INPUTS_REGION, Inputs, RESIZE_REGION, prepare_rebuild};
use super::resume::{arrive, arrive_before_checkpoints, use_state};
use super::types::{FIELDS_REGION, PartType, ResultType, TYPES_REGION, Types};
use super::{LoopEnd, PLACE_REGION, PUBLISHED_REGION, ROUTED_REGION, SEE_PORTING, STEPS_REGION, State, cannot_move};
use crate::agent::Agent;
use crate::commit::{Comparison, Occasion, meet_for_commit};
use crate::error::require;
use crate::layers::Layers;
use crate::limits::AUTOMATIC_RADIX;
use crate::round::Rounds;
use crate::{Layer, Result, World};

/// It returns the section's result, if it is the last.
type Step<'a> = &'a mut dyn FnMut(&mut World, u64) -> Result<Option<Vec<u8>>>;

/// What a section's results are compared by.
type Digest<'a> = &'a dyn Fn(&[u8]) -> u64;

/// One section, as the solver runs or skips it.
pub(super) struct SectionRun<'a> {
    pub world: &'a mut World,
    pub section: Section,
    pub digest: Digest<'a>,
}

impl SectionRun<'_> {
    /// Returns the section's result, which is the saved one if it is skipped.
    pub fn run(self, step: impl FnMut(&mut World, u64) -> Result<Option<Vec<u8>>>) -> Result<Vec<u8>> {
        self.run_prepared(|_| Ok(()), step)
    }

    /// Calls `prepare` once the section has begun, and before its first step.
    pub fn run_prepared(
        self,
        prepare: impl FnOnce(&mut World) -> Result<()>,
        mut step: impl FnMut(&mut World, u64) -> Result<Option<Vec<u8>>>,
    ) -> Result<Vec<u8>> {
        let Self { world, section, digest } = self;
        let result_type = ResultType::named(&world.state.next_type);
        world.state.next_type.clear();
        let (fields_of, defined) = (world.state.next_fields.take(), std::mem::take(&mut world.state.next_definition));
        let result_type = |result: &[u8]| result_type.with_fields(fields_of.map_or(defined, |of| of(result)));
        use_state(world)?;
        world.all_or_fail("a step", |world| {
            let mut run = SectionRun { world, section, digest };
            run.begin()?;
            prepare(run.world)?;
            let State { place, parts, only_read, .. } = &mut run.world.state;
            let only_reads = place.running_build().is_some() || place.is_before_checkpoint();
            if only_reads {
                only_read.push((place.depth(), parts.digests(place.depth())?));
            }
            let result = run.run_steps(&mut step)?;
            // Under earlier releases, a closure could take a part with it, so their commits lack that.
            drop(step);
            let (_, inputs) = run.world.state.only_read.pop_if(|_| only_reads).unwrap_or_default();
            run.world.state.parts.check_are_unchanged(&inputs)?;
            run.end(result, result_type, Inputs::Digests(inputs))
        })
    }

    fn begin(&mut self) -> Result<()> {
        let World { state, rounds, layers, .. } = self.world;
        state.gate.is_open.set(false);
        state.check_is_between_steps(rounds, layers)?;
        state.parts.forget_freed(state.place.depth())?;
        state.parts.drop_layers_of_freed(&mut layers.arena);
        require!(
            !state.gate.is_new_step.get(),
            "a step that writes a file or is marked as new cannot start a section; {SEE_PORTING}"
        );
        if let Section::Steps(count) = self.section {
            state.expect_shared(rounds, "", count);
        }
        if self.section == Section::Once {
            arrive_before_checkpoints(self.world)?;
        }
        let World { state: State { place, published_before_build, .. }, layers, commits, .. } = self.world;
        let was_catching_up = place.is_catching_up();
        if self.section == Section::Build && !was_catching_up && place.build_depth() == 0 {
            *published_before_build = Some(commits.result_bytes());
        }
        let old_first_layer = place.begin(self.section, layers.next().0)?.map(Layer);
        match (place.is_catching_up(), old_first_layer) {
            (true, Some(first)) => prepare_rebuild(self.world, first),
            (false, restarted_build) if was_catching_up => arrive(self.world, restarted_build),
            _ => Ok(()),
        }
    }

    fn run_steps(&mut self, step: Step<'_>) -> Result<Vec<u8>> {
        let world = &mut *self.world;
        while let Some(number) = world.state.place.begin_step() {
            world.state.open_step(&world.rounds, &world.layers);
            let outcome = step(world, number);
            let World { state, rounds, layers, .. } = world;
            let result = state.close_step(rounds, outcome)?;
            state.parts.drop_layers_of_freed(&mut layers.arena);
            let has_safe_point = state.place.end_step(result.is_some())?;
            if let Some(result) = result {
                if state.place.running_build().is_none() {
                    state.expect_shared(rounds, "", (self.digest)(&result));
                }
                return Ok(result);
            }
            if has_safe_point {
                pass_with_state(world, Occasion::Ordinary)?;
            }
        }
        Ok(LoopEnd::RanOut.encode())
    }

    fn end(self, result: Vec<u8>, result_type: impl Fn(&[u8]) -> ResultType, inputs: Inputs) -> Result<Vec<u8>> {
        let Self { world, digest, .. } = self;
        let World { state, rounds, layers, .. } = world;
        // The step's closure may have taken a part with it.
        state.parts.forget_freed(state.place.depth())?;
        state.parts.drop_layers_of_freed(&mut layers.arena);
        let (was_catching_up, mut built) = (state.place.is_catching_up(), Default::default());
        if let Some(first_layer) = state.place.running_build() {
            built = (layers.count_sources(rounds, Layer(first_layer))?, inputs);
        }
        state.compare_shared_parts(rounds)?;
        if !state.place.have_old_ranks_agreed(digest) {
            return Err(cannot_move("the result of a step", "it differs between the ranks"));
        }
        // Earlier releases made commits without comparing.
        if let Some(digest) = state.place.skipped_shared_result().map(digest) {
            rounds.links.note_choice(digest);
        }
        let (result, safe_point) = state.place.end(result, layers.next().0, built)?;
        state.place.take_result_as(result_type(&result))?;
        if was_catching_up && !state.place.is_catching_up() {
            arrive(world, None)?;
        }
        world.state.mark_between_steps(&world.rounds, &world.layers);
        match safe_point {
            Some(Section::Commit) if !world.state.place.is_catching_up() => pass_with_state(world, Occasion::Awaited)?,
            Some(_) => pass_with_state(world, Occasion::Ordinary)?,
            None => {}
        }
        Ok(result)
    }
}

impl State {
    fn open_step(&mut self, rounds: &Rounds, layers: &Layers) {
        self.mark_between_steps(rounds, layers);
        // A step that is entered on the way to the commit is known to start a section.
        if !self.place.is_skipping() {
            self.gate.is_before_checkpoint.set(self.place.is_before_checkpoint());
            self.gate.open(self.place.build_depth());
        }
    }

    /// Checks what a step has left, and hands its outcome on.
    fn close_step<T>(&mut self, rounds: &mut Rounds, outcome: Result<T>) -> Result<T> {
        self.gate.is_open.set(false);
        self.gate.is_new_step.set(false);
        let result = outcome?;
        rounds.links.check_no_round_is_unfinished()?;
        self.parts.forget_freed(self.place.depth())?;
        self.steps_ended += 1;
        if self.gate.was_passed.take() {
            self.close_parts(rounds)?;
        }
        self.parts.check_none_outlives_its_step(self.place.depth()).map(|()| result)
    }

    /// Puts a value that all ranks must have after this step into the digest that every frame carries. So no rank waits
    /// for another here, and none takes a frame from one that differs.
    pub(super) fn expect_shared(&self, rounds: &mut Rounds, name: &str, digest: u64) {
        rounds.links.note_shared(name, mark(name, digest, self.steps_ended));
    }

    /// A cut must pass every check that would otherwise come after it, since a resumed run may not make that. All ranks
    /// must call it.
    pub(crate) fn check_before_cut(
        &self,
        rounds: &mut Rounds,
        agent: Option<&Agent>,
        occasion: Occasion,
        comparison: Comparison,
    ) -> Result<()> {
        // The commit that opens a `write` may lie where this attempt began.
        if self.steps_ended > self.steps_of_commit || self.place.is_catching_up() {
            agent.iter().try_for_each(|agent| agent.tell_if_first(&ToAgent::HasSteps))?;
        }
        self.only_read.iter().try_for_each(|(_, found)| self.parts.check_are_unchanged(found))?;
        // Ranks that await a commit have compared all, and met.
        if !self.is_used || occasion == Occasion::Awaited {
            return Ok(());
        }
        match (comparison, agent) {
            (Comparison::ByAgents { safe_point }, Some(agent)) => {
                agent.tell(&ToAgent::Sizing(Sizing::Alike { safe_point, digest: rounds.links.history() }), &[])
            }
            _ => meet_for_commit(rounds),
        }
    }

    /// The stretch between steps begins here.
    pub(crate) fn mark_between_steps(&mut self, rounds: &Rounds, layers: &Layers) {
        self.between_since = counters(rounds, layers);
        self.gate.has_shown_layers.set(false);
    }

    /// Refuses whatever has happened in that stretch that a resumed run would not repeat alike.
    pub(super) fn check_is_between_steps(&self, rounds: &Rounds, layers: &Layers) -> Result<()> {
        require!(
            self.between_since == counters(rounds, layers),
            "a round was run or retained between steps, where a resumed job would repeat it; make that a step, with `once`"
        );
        require!(
            !self.gate.was_passed.get(),
            "a step that has opened declared state cannot start a section, since a resumed job would run its start again \
             on later state; put that start in a `once`, and {SEE_PORTING}"
        );
        require!(
            !self.gate.has_shown_layers.get(),
            "the layers or the count of rounds were looked at between steps, where a resumed job would see later ones; \
             put that in a `once`, and {SEE_PORTING}"
        );
        Ok(())
    }
}

/// Passes a safe point that names the place and every part.
pub(super) fn pass_with_state(world: &mut World, occasion: Occasion) -> Result<()> {
    if occasion == Occasion::Awaited {
        world.state.compare_shared_parts(&mut world.rounds)?;
    }
    let parts: Vec<_> = world.state.parts.live().filter(|part| !part.access.is_stale.get()).collect();
    world.commits.needs_old_ranks = world.state.place.is_catching_up();
    let guards = parts.iter().map(|part| part.read()).collect::<Result<Vec<_>>>()?;
    let is_alone = world.size() == 1;
    world.pass(occasion, |state, layers, save| {
        let (place, names) = (&state.place, parts.iter().map(|part| &part.access.name));
        let layers = layers.live().map(|layer| layer.0);
        let bookmark = place.bookmark(names.clone().cloned().collect(), layers);
        save.value(PLACE_REGION, &bookmark).value(STEPS_REGION, &state.steps_ended);
        save.value(INPUTS_REGION, &place.build_inputs().cloned().collect::<Vec<_>>());
        let types = parts.iter().zip(&guards).map(|(held, part)| PartType {
            name: held.access.name.clone(),
            type_name: held.access.type_name.clone(),
            placement: part.placement(),
            _unused: false,
        });
        save.value(TYPES_REGION, &Types { parts: types.collect(), results: place.result_types().collect() });
        save.value(FIELDS_REGION, &Vec::from_iter(place.result_types().map(|result| result.fields)));
        let tables = parts.iter().map(|part| &part.access).filter(|access| is_alone && access.is_table());
        let routed = Vec::from_iter(tables.filter(|table| !table.has_unrouted_keys.get()).map(|table| &table.name));
        if !routed.is_empty() {
            save.value(ROUTED_REGION, &routed);
        }
        let published = state.published_before_build.filter(|_| place.build_depth() > 0);
        published.inspect(|bytes| _ = save.value(PUBLISHED_REGION, bytes));
        state.resize_under_way().inspect(|resize| _ = save.value(RESIZE_REGION, resize));
        names.zip(&guards).for_each(|(name, part)| part.save(name, save));
        parts.iter().for_each(|part| save.note_fields(&part.access.name, part.access.fields));
    })
}

/// Checks that the program has come to its commit, and compares what no frame has followed.
pub(crate) fn finish_steps(world: &mut World) -> Result<()> {
    if !world.state.is_used {
        return Ok(());
    }
    world.rounds.links.check_nothing_has_failed()?;
    arrive_before_checkpoints(world)?;
    world.state.place.check_has_arrived()?;
    world.state.compare_shared_parts(&mut world.rounds)?;
    world.reduce::<u8>(&mut [], u8::max)
}

/// Runs rounds that move state, which do not count as the solver's. A table and each of its columns move in rounds
/// of their own and must arrive in one order, so the solver's radix does not apply.
pub(super) fn with_own_rounds(world: &mut World, work: impl FnOnce(&mut World) -> Result<()>) -> Result<()> {
    let radix = std::mem::replace(&mut world.rounds.radix, AUTOMATIC_RADIX);
    let outcome = work(world);
    world.rounds.radix = radix;
    world.state.mark_between_steps(&world.rounds, &world.layers);
    outcome
}

fn counters(rounds: &Rounds, layers: &Layers) -> (u64, u64) {
    (rounds.round, layers.next().0 - 1)
}
