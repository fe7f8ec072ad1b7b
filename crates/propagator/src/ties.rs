//! Earlier releases left ties with the cut-off to rounding, and their engines did not all round as this one does.
//!
//! No result may mix two ways of settling them. So a build that is made again is held against its stored counts, and one of an
//! earlier release is made again before any new propagation stands beside it.

use hashferry_core::engine::require;
use hashferry_core::{Result, World, engine};

use super::{Algebra, Phase, Propagator, Summary};

impl<A: Algebra> Propagator<A> {
    /// For a solver that will hold propagations against evaluations. If an earlier release has made the folder's build, the next
    /// [`build`](Self::build) makes it again. Otherwise the first new propagation does, by when stored results may have been given.
    pub fn distrust_earlier_build(&mut self, world: &mut World) {
        // One that is still finding its pairs was begun by this release.
        if self.has_earlier_ties() && !matches!(self.state.phase, Phase::Building(_)) {
            self.drop_phase(world);
        }
    }

    /// Comes before a new propagation.
    pub(super) fn renew_earlier_build(&mut self, world: &mut World) -> Result<()> {
        if !self.has_earlier_ties() || self.known_summary().is_none() {
            return Ok(());
        }
        self.distrust_earlier_build(world);
        self.build_now(world).map(drop)
    }

    fn has_earlier_ties(&self) -> bool {
        self.state.has_earlier_build && self.threshold.has_cut_off()
    }

    /// If a build that was made again has other pairs, the stored evaluations go, and the propagations that stood beside them.
    pub(super) fn check_against_earlier_build(&mut self, world: &mut World, earlier: Summary) -> Result<()> {
        let Some(Summary { terms, pairs, .. }) = self.state.progress.summary else { return Ok(()) };
        if (terms, pairs) == (earlier.terms, earlier.pairs) || !self.threshold.has_cut_off() {
            return Ok(());
        }
        let (dropped, were_given) = self.state.log.drop_build(self.digest())?;
        self.has_stale_results |= were_given | self.state.afresh.drop_results()?;
        let outcome = if dropped > 0 { format!("{dropped} of them are made again") } else { "values differ".into() };
        engine::notify(
            world,
            &format!(
                "warning: the build has {pairs} pairs, and that of the folder's evaluations had {}, so {outcome}; \
             earlier releases left ties with min_coefficient to rounding",
                earlier.pairs
            ),
        )
    }

    /// Ends a program that holds such results, once its next launch can go on without them.
    pub(super) fn refuse_stale_results(&mut self, world: &mut World) -> Result<()> {
        if self.has_stale_results {
            self.commit(world)?;
        }
        require!(
            !self.has_stale_results,
            "this program has been given stored results with other pairs than the build now has; launch it again to make them anew"
        );
        Ok(())
    }
}
