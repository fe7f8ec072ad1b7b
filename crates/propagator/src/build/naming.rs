//! What a build is known by, which includes its [`Rules`].

use hashferry_core::{Result, World};

use super::Rules;
use crate::{Algebra, Point, Propagator, build_digest, log};

impl<A: Algebra> Propagator<A> {
    /// Whether the folder keeps an earlier release's rules of truncation. A new job may then have other sizes.
    pub fn has_earlier_rules(&self) -> bool {
        self.state.afresh.rules != Rules::Current || self.threshold.rules != Rules::Current
    }

    /// What a coefficient afresh must exceed to count as larger than `size`, so that a tie does not.
    pub fn with_margin(&self, size: f64) -> f64 {
        self.fresh_threshold().with_margin(size)
    }

    /// Must follow each change of the point, the circuit or the floor.
    pub(crate) fn name_build(&mut self) -> Result<()> {
        if self.threshold.has_cut_off() {
            self.threshold.slope_floor =
                self.threshold.slope_floor.at(&self.circuit, &self.point, self.threshold.least())?;
        }
        let digests = Rules::NEWEST_FIRST.map(|rules| self.digest_under(rules));
        let find = |known: u64| digests.iter().position(|&digest| digest == known);
        let known = self.state.log.latest_build.and_then(find).or_else(|| find(self.state.progress.build));
        self.threshold.rules = known.map_or(self.state.afresh.rules, |place| Rules::NEWEST_FIRST[place]);
        Ok(())
    }

    /// The evaluations of release 0.1.0 name no build. They are of the first that the program names.
    pub(crate) fn claim_unnamed_evaluations(&mut self, world: &mut World) -> Result<()> {
        if self.state.log.next_digest(world)? == Some(log::UNNAMED) {
            self.threshold.rules = Rules::Of0_1_0;
            self.state.log.enter_build(self.digest());
        }
        Ok(())
    }

    /// The number of the log's next entry, if that is of this point and this build. Otherwise the rest of the log is dropped.
    ///
    /// The first entry of a build sets the rules for all that is yet to be evaluated with it.
    pub(crate) fn recall(&mut self, world: &mut World, point: &Point<'_>) -> Result<Option<usize>> {
        let Some(stored) = self.state.log.next_digest(world)? else { return Ok(None) };
        let is_of = |rules: &Rules| stored == log::UNNAMED || stored == log::digest(self.digest_under(*rules), point);
        let Some(rules) = [self.threshold.rules].into_iter().chain(Rules::NEWEST_FIRST).find(is_of) else {
            return self.state.log.drop_rest().map(|()| None);
        };
        if self.state.log.latest_build != Some(self.digest()) {
            self.threshold.rules = rules;
            self.state.log.enter_build(self.digest());
        }
        Ok(Some(self.state.log.take_next()))
    }

    fn digest_under(&self, rules: Rules) -> u64 {
        let mut threshold = self.threshold;
        threshold.rules = rules;
        build_digest(&self.circuit, threshold, &self.point)
    }
}
