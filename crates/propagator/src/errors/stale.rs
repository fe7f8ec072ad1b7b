//! Whether a build still suits a point, by the *growth* of what its plan loses: the root of the point's
//! [losses](hashferry_replay::Losses) over those at the build's own. See `journal/noticing-a-stale-build.md`.

use hashferry_core::Result;
use hashferry_replay::Measure;

use super::{ErrorMode, finite};
use crate::{Algebra, Point, Propagator};

/// A point whose [growth](crate::Evaluation::growth) is larger has [strayed](super::Accuracy::Strayed).
pub const MOST_GROWTH: f64 = 3.0;

/// Each cosine that a cut-off leaves without a pair loses less than it. So a scaling that loses so many cut-offs is most likely pruning's.
const LEAST_SET_ASIDE: f64 = 3.0;

/// What *keep* refuses may be of any size, so the bar is then this share of the squares that were dropped. Most refusals lie under
/// it. Under a higher one, pruning's losses would hide the growth of the rest.
const REFUSED_SHARE: f64 = 0.01;

/// A plan that loses less than this share of what its build dropped does not show what is missing.
const BLIND_SHARE: f64 = 0.01;

/// Shares of the observable's squared norm, and of its 1-norm, that may be rounding alone.
const ROUNDING_OF_KEPT: f64 = 1e-12;
const ROUNDING: f64 = 1e-14;

/// A gate whose sine times its cosine is smaller may have left terms empty that other points fill.
const NEARLY_CLIFFORD: f64 = 1e-6;

/// Whether a growth says that its point has strayed.
pub fn is_stale(growth: Option<f64>) -> bool {
    growth.is_some_and(|growth| growth > MOST_GROWTH)
}

/// How a build's points get their growth.
#[derive(Clone, Copy)]
pub(super) enum Sight {
    /// A build at any other point would have the same pairs, so they get none.
    Needless,
    /// The losses say nothing, so all but the build's own point have strayed.
    Blind,
    /// Against this loss.
    Baseline(f64),
}

impl<A: Algebra> Propagator<A> {
    /// How the next pass is to add up its losses, if they are wanted.
    pub(crate) fn next_measure(&self) -> Result<Option<Measure>> {
        if !self.gives_growth() || self.threshold.only_marks() {
            return Ok(None);
        }
        let (dropped, norms) = (self.dropped_squares()?, self.circuit.norms()?);
        let refused = if self.state.findings.has_refused { REFUSED_SHARE * dropped } else { 0.0 };
        let bar = refused.max(LEAST_SET_ASIDE.powi(2) * self.least_loss());
        let rounding = 2.0
            * f64::EPSILON
            * self.circuit.gate_count() as f64
            * (norms.two.hypot(norms.constant) / self.circuit.unit()).powi(2);
        Ok(Some(Measure {
            bar: self.ready().1.replay.losses.baseline().is_none().then_some(bar),
            by_norms: !self.circuit.has_noise() && rounding < BLIND_SHARE.powi(2) * dropped,
        }))
    }

    /// Call when the pass of these points has ended. It involves no other rank.
    pub(crate) fn add_growths(&mut self, points: &[Point<'_>]) -> Result<()> {
        if !self.gives_growth() {
            return Ok(());
        }
        let sight = match self.estimator.sight {
            Some((build, sight)) if build == self.digest() => sight,
            _ => self.find_sight()?,
        };
        self.estimator.sight = Some((self.digest(), sight));
        for (lane, point) in points.iter().enumerate() {
            let growth = match sight {
                Sight::Needless => return Ok(()),
                Sight::Blind if self.has_moved_to(point)? => f64::MAX,
                Sight::Blind => 1.0,
                Sight::Baseline(baseline) => {
                    let loss = self.ready().1.replay.losses.of_points().expect("the pass has measured them")[lane];
                    let [loss, baseline] = [loss, baseline].map(|loss| finite(loss).max(self.least_loss()));
                    finite((loss / baseline).sqrt())
                }
            };
            self.ready_mut().2.results.growths.extend(&[growth])?;
        }
        Ok(())
    }

    /// The first gate of each stage, and this rank's [crowding](hashferry_replay::Losses::crowding), after an evaluation. A test
    /// needs them to find the same scalings.
    #[doc(hidden)]
    pub fn stages_and_crowding(&self) -> (Vec<usize>, f64) {
        let (plan, pass) = self.ready();
        ((0..plan.stages.len()).map(|stage| plan.stage(stage).gates().start).collect(), pass.replay.losses.crowding())
    }

    /// Whether a point may need other pairs than the build's. More noise only shrinks terms, so it needs none.
    pub(super) fn has_moved_to(&self, point: &Point<'_>) -> Result<bool> {
        Ok(!self.is_at_build(point) && !self.circuit.only_adds_noise(point, &self.point)?)
    }

    pub(crate) fn is_at_build(&self, point: &Point<'_>) -> bool {
        point.hash(0) == self.point.hash(0)
    }

    fn gives_growth(&self) -> bool {
        self.estimator.mode != ErrorMode::Off && self.threshold.has_cut_off() && self.circuit.parameters() > 0
    }

    fn find_sight(&self) -> Result<Sight> {
        let from_clifford = || self.circuit.distance_from_clifford(&self.point);
        // A cut-off of 0 leaves out only the pairs of terms that are empty.
        if self.threshold.only_marks() {
            return Ok(if from_clifford()? == 0.0 { Sight::Blind } else { Sight::Needless });
        }
        let baseline = self.ready().1.replay.losses.baseline().expect("a pass has found it");
        if baseline > BLIND_SHARE.powi(2) * self.dropped_squares()? {
            return Ok(Sight::Baseline(baseline));
        }
        let (findings, norms) = (self.state.findings, self.circuit.norms()?);
        let dropped_nothing =
            !findings.has_refused && findings.left_out.is_some_and(|size| size <= ROUNDING * norms.one);
        let has_all_pairs = findings.is_exact || (dropped_nothing && from_clifford()? > NEARLY_CLIFFORD);
        Ok(if has_all_pairs { Sight::Baseline(baseline) } else { Sight::Blind })
    }

    /// What truncation took at the build, in the unit of losses.
    fn dropped_squares(&self) -> Result<f64> {
        let share = (1.0 - self.state.findings.kept.unwrap_or(1.0) - ROUNDING_OF_KEPT).max(0.0);
        Ok(share * (self.circuit.norms()?.two / self.circuit.unit()).powi(2))
    }

    /// A build at any point may lose this much in one gate, so smaller losses count as this.
    fn least_loss(&self) -> f64 {
        finite((self.threshold.least() / self.circuit.unit()).max(ROUNDING).powi(2))
    }
}
