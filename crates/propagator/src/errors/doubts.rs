//! The warnings of a build's answers. Each kind is given once for each build, so that none hides another.

use hashferry_core::{Result, World, engine};

use super::{Accuracy, Errors, LEAST_KEPT, MOST_GROWTH, is_stale};
use crate::{Algebra, Point, Propagator};

pub const NOT_CONVERGED: &str = "warning: the value has not converged, so its error has no estimate; truncate less";

#[derive(Clone, Copy)]
pub enum Doubt {
    Unknown,
    /// By its errors, or since it has no estimate.
    Strayed,
    StrayedAtBuild,
    Stale,
    NotConverged,
}

impl Doubt {
    pub const KINDS: usize = Self::NotConverged as usize + 1;
}

impl<A: Algebra> Propagator<A> {
    /// An estimate is no bound, so having one takes none of these away.
    pub(crate) fn warn_of(
        &mut self,
        world: &mut World,
        point: &Point<'_>,
        errors: Option<Errors>,
        growth: Option<f64>,
    ) -> Result<()> {
        let Some(Errors { accuracy, kept, .. }) = errors else { return Ok(()) };
        let doubt = match accuracy {
            Accuracy::Exact | Accuracy::Estimated => return Ok(()),
            _ if is_stale(growth) => Doubt::Stale,
            Accuracy::Strayed if self.is_at_build(point) => Doubt::StrayedAtBuild,
            Accuracy::Strayed => Doubt::Strayed,
            Accuracy::Unknown => Doubt::Unknown,
        };
        self.tell_once_with(world, doubt, kept)
    }

    pub(crate) fn has_told(&self, doubt: Doubt) -> bool {
        self.estimator.told[doubt as usize] == Some(self.digest())
    }

    pub(crate) fn tell_once(&mut self, world: &mut World, doubt: Doubt) -> Result<()> {
        self.tell_once_with(world, doubt, None)
    }

    fn tell_once_with(&mut self, world: &mut World, doubt: Doubt, kept: Option<f64>) -> Result<()> {
        if !self.estimator.warns || self.has_told(doubt) {
            return Ok(());
        }
        self.estimator.told[doubt as usize] = Some(self.digest());
        let text = match (doubt, kept) {
            (Doubt::NotConverged, _) => NOT_CONVERGED.to_owned(),
            (Doubt::Stale, _) => format!(
                "warning: a point has left what the build can answer, since its growth is over {MOST_GROWTH}; build there"
            ),
            (Doubt::Strayed, _) => {
                "warning: a point has left what the build can answer; read its errors, and build there or more finely"
                    .into()
            }
            (Doubt::StrayedAtBuild, _) => {
                "warning: even its own point is beyond what the build can answer; read its errors. \
                 Truncate less, or if slopes are off because terms cancel there, build about 0.05 away"
                    .into()
            }
            (Doubt::Unknown, Some(kept)) if kept < LEAST_KEPT => format!(
                "warning: the accuracy is unknown, since the build has kept {}% of the observable's squared norm; \
                 truncate less",
                (100.0 * kept) as u32
            ),
            (Doubt::Unknown, _) if self.estimator.estimates_builds => {
                "warning: an evaluation's accuracy is unknown, but for \
                 any estimate, which is no bound; a larger error_terms may find one for new points"
                    .into()
            }
            (Doubt::Unknown, _) => {
                "warning: an evaluation's accuracy is unknown; --estimate gives a new job a likely error, \
                 and a larger error_terms may find a bound for new points"
                    .into()
            }
        };
        engine::notify(world, &text)
    }
}
