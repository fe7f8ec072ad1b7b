//! A circuit that comes in parts, of which a rank holds one at a time.
//!
//! Each part is cut into stages by itself. So its bits do not depend on whether the parts before it were passed just
//! now, one after the other, or long ago.

use hashferry_core::engine::require;
use hashferry_core::{Result, World, engine};

use super::{PART, Position, start};
use crate::{Algebra, Circuit, Point, Propagator};

type Rename<'a> = &'a dyn Fn(&[u64], &mut [u64]) -> bool;
type Stops<'a> = (usize, &'a [usize]);

impl<A: Algebra> Propagator<A> {
    /// Drops the terms that requests have left, if they fill a rank's budget. No request is left to refuse for them, so
    /// they would stop the job in its last commit. All ranks must call it.
    pub fn end_serving(&mut self, world: &mut World) -> Result<()> {
        if !engine::all_have_margin(world)? {
            self.state.afresh.drop_terms();
            world.release_scratch();
        }
        Ok(())
    }

    /// The name of the latest part that the terms have entered, and whether they have passed it. Commits keep it.
    pub fn latest_part(&self) -> Option<(u64, bool)> {
        let (position, _) = self.state.afresh.run.as_ref().filter(|(position, _)| position.request == PART)?;
        Some((position.circuit, position.passed.is_some()))
    }

    /// Says what holds for the whole circuit whose parts, or whose own gates, are passed next: its [gain](Circuit::gain), and
    /// what `adapt` changes in its algebra. If that or [`keeps_faint_terms`](crate::keeps_faint_terms) differs from
    /// what the terms have had, the parts must start again from the observable.
    pub fn expect_parts(&mut self, gain: f64, adapt: impl FnOnce(&mut A)) {
        self.state.afresh.whole_gain = gain;
        adapt(&mut self.algebra);
    }

    /// Takes the terms through the gates of `part`, which a [sequel](crate::CircuitWriter::sequel) has written.
    ///
    /// The terms are those that the last [circuit](Self::pass_circuit) or part has left, unless `part` has terms of its own.
    /// Those must have the sizes of the propagator's. `name` must tell this part from all others, with the point and
    /// all that came before it: if it is that of the [latest part](Self::latest_part), that one goes on.
    pub fn pass_part(&mut self, world: &mut World, point: &Point<'_>, part: &Circuit, name: u64) -> Result<()> {
        self.pass_part_with_stops(world, point, part, name, (0, &[]))
    }

    /// The same, with values at rising numbers of the part's gates. They follow so many stops of earlier parts.
    #[doc(hidden)]
    pub fn pass_part_with_stops(
        &mut self,
        world: &mut World,
        point: &Point<'_>,
        part: &Circuit,
        name: u64,
        stops: Stops<'_>,
    ) -> Result<()> {
        self.check_and_pass_part(world, point, (part, name, stops), None)
    }

    /// Like [`pass_part`](Self::pass_part), but first gives each term another key. `rename` sets that, and returns whether the
    /// coefficient changes its sign. No two keys may get the same.
    pub fn pass_renamed(
        &mut self,
        world: &mut World,
        point: &Point<'_>,
        part: &Circuit,
        name: u64,
        rename: Rename<'_>,
    ) -> Result<()> {
        self.check_and_pass_part(world, point, (part, name, (0, &[])), Some(rename))
    }

    fn check_and_pass_part(
        &mut self,
        world: &mut World,
        point: &Point<'_>,
        part: (&Circuit, u64, Stops<'_>),
        rename: Option<Rename<'_>>,
    ) -> Result<()> {
        self.check_shape(part.0)?;
        self.ready_to_pass(world, point)?;
        engine::all_or_fail(world, "a propagation", |world| self.pass_checked_part(world, point, part, rename))
    }

    fn pass_checked_part(
        &mut self,
        world: &mut World,
        point: &Point<'_>,
        (part, name, stops): (&Circuit, u64, Stops<'_>),
        rename: Option<Rename<'_>>,
    ) -> Result<()> {
        let _held = world.budget().reserve(part.memory_bytes())?;
        if self.latest_part().is_none_or(|(latest, _)| latest != name) {
            let (threshold, run, mut has_terms) = (self.fresh_threshold(), &mut self.state.afresh.run, false);
            part.each_term(|_, _| {
                has_terms = true;
                Ok(())
            })?;
            if has_terms {
                *run = None;
                *run = Some(start(world, part, point, threshold, self.estimator.mode, &mut self.algebra)?);
            } else {
                require!(run.as_ref().is_some_and(|(at, _)| at.passed.is_some()), "a part follows one that was passed");
                let ledger = &mut run.as_mut().expect("it was checked").0.ledger;
                ledger.turning += part.turning(point)?;
                ledger.add_gain(part.gain(point)?);
            }
            let (position, build) = run.as_mut().expect("it was checked");
            rename.map_or(Ok(()), |rename| build.rename(rename))?;
            build.count_gates_anew();
            build.stop_draws();
            *position =
                Position { request: PART, circuit: name, passed: None, seconds: 0.0, ..std::mem::take(position) };
        }
        self.pass_gates(world, Some(part), point, stops)?;
        self.state.afresh.run.iter_mut().for_each(|(position, _)| position.passed = Some(name));
        Ok(())
    }
}
