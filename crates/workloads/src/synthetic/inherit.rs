//! Carrying on at another P.
//!
//! Finished evaluations are kept. A layer is built in one round and split in three, and the keys are quicker to load
//! than to read back, so all else is done again, in no more memory than a new job takes.

use hashferry::{Result, World};

use super::number::Number;
use super::{Progress, Solver};

impl<N: Number> Solver<N> {
    pub(super) fn inherit(&mut self, world: &mut World) -> Result<()> {
        let mut old = self.progress;
        if world.rank() == 0 {
            old = world.restore_inherited_value(0, "progress")?.unwrap_or(old);
            self.results = world.restore_inherited(0, "results")?;
        }
        let (old, all): (Progress, _) = (world.broadcast_value(&old)?, self.rules.job.evaluations);
        if old.evaluations == all && all > 0 {
            self.progress = old;
            return world.report_kept("the finished job's results");
        }
        self.progress.evaluations = old.evaluations;
        world.report_kept(&format!("{} of {all} evaluations; the layers are built again", old.evaluations))
    }
}
