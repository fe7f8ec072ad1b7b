//! What a build and its evaluations are known by.

use hashferry_core::{Result, World};

use super::earlier::Names;
use super::{Algebra, Point, Propagator, log};

impl<A: Algebra> Propagator<A> {
    /// That of the build which the program has come to.
    pub(super) fn digest(&self) -> u64 {
        log::digest(self.threshold.digest() ^ self.circuit.digest(), &self.point)
    }

    /// Must follow each change of the point, the circuit or the floor.
    pub(super) fn name_build(&mut self) -> Result<()> {
        self.threshold.find_slope_floor(&self.circuit, &self.point)?;
        let (circuit, threshold, point) = (&self.circuit, self.threshold, &self.point);
        let names = if self.has_earlier_rules() { Names::of(circuit, threshold, point)? } else { Names::default() };
        self.earlier_names = names.with_undivided(circuit, threshold, point);
        Ok(())
    }

    /// Whether the latest build is that one, under any rules.
    pub(super) fn is_at_latest_build(&self) -> bool {
        self.state.progress.build == self.digest() || self.earlier_names.has_build(self.state.progress.build)
    }

    /// What is stored under the first of its names that has anything.
    pub(super) fn find_by_name<T>(&self, find: impl FnMut(u64) -> Result<Option<T>>) -> Result<Option<T>> {
        [self.digest()].into_iter().chain(self.earlier_names.iter()).map(find).find_map(Result::transpose).transpose()
    }

    /// The number of the log's next entry, if that is of this point and this build. Otherwise the rest of the log is dropped.
    pub(super) fn recall(&mut self, world: &mut World, point: &Point<'_>) -> Result<Option<usize>> {
        let Some(stored) = self.state.log.next_digest(world)? else { return Ok(None) };
        let build = self.digest();
        if self.earlier_names.has_evaluation(stored, point) {
            self.state.log.mark_next_as_earlier();
            self.warn_of_earlier_rules(world)?;
        } else if stored != log::digest(build, point) {
            return self.state.log.drop_rest().map(|()| None);
        }
        if self.state.log.latest_build != Some(build) {
            self.state.log.enter_build(build);
        }
        Ok(Some(self.state.log.take_next()))
    }
}
