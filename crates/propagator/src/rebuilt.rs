//! A build that is made again, as after a resize, is held against its stored counts. No result may mix two sets of pairs unmarked.

use hashferry_core::engine::require;
use hashferry_core::{Result, World, engine};

use super::{Algebra, Propagator, Summary};

impl<A: Algebra> Propagator<A> {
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
                "warning: the build has {pairs} pairs, and that of the folder's evaluations had {}, so {outcome}",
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
