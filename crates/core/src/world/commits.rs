//! The calls of a solver that marks its own safe points, and reads its own regions back.

use std::time::Instant;

use serde::de::DeserializeOwned;

use crate::commit::{Occasion, Onward, SafePoint};
use crate::error::require;
use crate::layers::Layers;
use crate::state::State;
use crate::{Buffer, Element, Error, Result, Save, Saved, World};

impl World {
    /// Marks a place from which the solver can resume, in a solver that keeps its place itself and has no
    /// [`steps`](Self::steps). All ranks must pass the same safe points.
    ///
    /// `save` names all that the solver needs to go on. It runs if a commit cuts here, a few times a second to learn
    /// what a cut would cost, and after a [`commit`](Self::commit) for as long as it [keeps](Save::keep) something.
    /// Otherwise this costs a few nanoseconds. The rank waits for a commit only if it has run for 9.5 s past the last one.
    pub fn safe_point<'a>(&mut self, save: impl FnOnce(&mut Save<'a>)) -> Result<()> {
        self.pass_own(Occasion::Ordinary, save)
    }

    /// A [`safe_point`](Self::safe_point) at which the state is small, so that commits prefer it.
    ///
    /// Under `--commit-every` the next cut is an image, so a resize keeps all that came before this point.
    pub fn cheap_safe_point<'a>(&mut self, save: impl FnOnce(&mut Save<'a>)) -> Result<()> {
        self.pass_own(Occasion::Cheap, save)
    }

    /// Commits here, and returns once that is durable everywhere. All ranks must call it.
    pub fn commit<'a>(&mut self, save: impl FnOnce(&mut Save<'a>)) -> Result<()> {
        self.pass_own(Occasion::Awaited, save)
    }

    /// Whether commits are on. Without them, nothing is saved or restored.
    pub fn commits(&self) -> bool {
        self.commits.enabled
    }

    /// Whether the last commit outlives a successful run, so that what it holds may be used again.
    pub fn folder_is_kept(&self) -> bool {
        self.commits.folder_is_kept
    }

    fn pass_own<'a>(&mut self, occasion: Occasion, save: impl FnOnce(&mut Save<'a>)) -> Result<()> {
        if let Some(engine) = self.commits.owner {
            return Err(Error::Usage(format!(
                "a solver with {engine} cannot have safe points of its own, since a commit holds only what one safe \
                 point names; leave them out, and let a resumed job run from its top"
            )));
        }
        if !self.state.is_used {
            // Only one rank finds this out, so it cannot go on without the others.
            self.all_or_fail("a safe point", |world| world.commits.check_all_lines_have_keys())?;
        }
        self.pass_with_regions(occasion, save)
    }

    pub(crate) fn pass_with_regions<'a>(&mut self, occasion: Occasion, save: impl FnOnce(&mut Save<'a>)) -> Result<()> {
        require!(!self.state.is_used, "a solver with steps or declared state cannot have safe points of its own");
        self.pass(occasion, |_, _, regions| save(regions))
    }

    pub(crate) fn pass<'a>(
        &mut self,
        occasion: Occasion,
        save: impl FnOnce(&State, &Layers, &mut Save<'a>),
    ) -> Result<()> {
        // The call may have come before the first step.
        if self.commits.has_used_keys() {
            self.all_or_fail("a safe point", |world| world.check_may_use_keys())?;
        }
        let Self { commits, rounds, layers, admission, state, agent, .. } = self;
        let check =
            &|rounds: &mut _, comparison| state.check_before_cut(rounds, agent.as_deref(), occasion, comparison);
        let mut point = SafePoint { commits, rounds, layers, admission, occasion, check, now: Instant::now() };
        match point.pass(&|| state.describe_place(), |layers, regions| save(state, layers, regions))? {
            Onward::GoOn => Ok(()),
            // All is then forgotten that the commit lacks.
            Onward::Exit => self.leave().map(|()| std::process::exit(0)),
        }
    }

    /// Whether this attempt carries on from a commit.
    ///
    /// Under `--commit-every` the regions may be from an earlier safe point. The rounds from there to the commit then
    /// run again, on the frames that they received before.
    pub fn is_resumed(&self) -> bool {
        self.commits.is_resumed()
    }

    /// This rank's regions. There are none in a new job.
    pub fn saved(&mut self) -> Saved<'_> {
        self.commits.saved()
    }

    /// Short for [`Saved::array`].
    pub fn restore<T: Element>(&mut self, name: &str) -> Result<Buffer<T>> {
        self.saved().array(name)
    }

    /// Short for [`Saved::read_into`].
    pub fn restore_into<T: Element>(&mut self, name: &str, first: u64, into: &mut [T]) -> Result<()> {
        self.saved().read_into(name, first, into)
    }

    /// Short for [`Saved::value`].
    pub fn restore_value<T: DeserializeOwned>(&mut self, name: &str) -> Result<Option<T>> {
        self.saved().value(name)
    }

    /// The length in bytes of a region as it was last stored, or 0.
    pub fn saved_bytes(&self, name: &str) -> u64 {
        self.commits.saved_bytes(name)
    }

    /// Whether the next safe point may [keep](crate::Save::keep) a region. Any is allowed if commits are off.
    pub fn can_keep(&self, name: &str) -> bool {
        self.commits.can_keep(name)
    }

    /// Drops the commit's layers, and the rounds that its journal would repeat. It is for a solver that cannot use what
    /// an earlier version of itself has built. All ranks must call it, before any round.
    pub fn discard_saved_work(&mut self) {
        self.layers.arena.drop_ranges(std::iter::once(1..self.commits.end_of_restored_layers));
        self.rounds.discard_journal();
    }

    /// Adds to the job's result, on a new line. Call it on rank 0.
    ///
    /// With steps or a propagator, the result has each call once, wherever the job was resumed. A solver with safe points
    /// of its own may call it only after the last of them, and takes [`publish_as`](Self::publish_as) before that.
    pub fn publish(&mut self, result: &[u8]) -> Result<()> {
        if self.state.has_published_here(&mut self.commits)? {
            return Ok(());
        }
        self.commits.publish(result, self.state.may_repeat_code())
    }

    /// Gives the result a line under a key, in a solver that has safe points of its own. Call it on rank 0.
    ///
    /// The same key replaces that line where it stands. Later commits hold it, so a resumed solver may publish it again or not.
    pub fn publish_as(&mut self, key: &str, line: &[u8]) -> Result<()> {
        self.check_may_use_keys().and_then(|()| self.commits.publish_as(key, line))
    }

    fn check_may_use_keys(&self) -> Result<()> {
        require!(
            !self.state.is_used && self.commits.owner.is_none(),
            "a solver with steps or a propagator publishes without keys, since each of its calls counts once"
        );
        Ok(())
    }
}
