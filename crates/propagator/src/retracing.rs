//! A resumed program asks again for the builds that later ones have replaced. It gets what they gave, and they are not made.

use hashferry_core::{Result, World, engine};

use super::{Algebra, Phase, Propagator, Size, Summary};

#[derive(Default)]
pub struct Retracing {
    is_off: bool,
    /// Digests of builds: the last that was passed over, and the last whose size was stored.
    skipped: Option<u64>,
    measured: Option<u64>,
}

impl<A: Algebra> Propagator<A> {
    /// For a solver that does not repeat its calls when it resumes, such as one that serves requests. Its calls of
    /// [`build`](Self::build) and [`measure`](Self::measure) then always make the build.
    pub fn never_retrace(&mut self) {
        self.retracing.is_off = true;
    }

    /// The summary of a build that an earlier attempt has made, and that no evaluation needs yet.
    pub(super) fn retraced_summary(&mut self, world: &mut World) -> Result<Option<Summary>> {
        let summary = match self.known_summary() {
            _ if self.retracing.is_off => None,
            Some(summary) => {
                let has_later_work = self.state.log.ahead() > 0 || self.latest_part().is_some();
                (matches!(self.state.phase, Phase::Unbuilt) && has_later_work).then_some(summary)
            }
            None if self.is_at_latest_build() => None,
            None => self.find_by_name(|name| self.state.summaries.recall_restored(world, name))?,
        };
        Ok(summary.inspect(|_| self.skip_build()))
    }

    /// What an earlier attempt at this P has measured of a build that is no longer the latest.
    pub(super) fn retraced_size(&mut self, world: &mut World) -> Result<Option<Size>> {
        if self.retracing.is_off || self.is_at_latest_build() {
            return Ok(None);
        }
        Ok(self.find_by_name(|name| self.state.summaries.recall_size(world, name))?.inspect(|_| self.skip_build()))
    }

    pub(super) fn store_size(&mut self, world: &mut World, size: Size) -> Result<()> {
        let build = self.digest();
        if self.retracing.is_off || self.retracing.measured.replace(build) == Some(build) {
            return Ok(());
        }
        engine::all_or_fail(world, "a build", |_| self.state.summaries.push_size(build, size))
    }

    /// Making it dropped the terms of earlier propagations, so the next must not go on from them.
    fn skip_build(&mut self) {
        let build = Some(self.digest());
        if std::mem::replace(&mut self.retracing.skipped, build) != build && self.state.log.latest_build != build {
            self.state.afresh.drop_own_terms();
        }
    }
}
