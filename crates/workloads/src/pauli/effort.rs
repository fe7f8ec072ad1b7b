//! How a build's work is spread over its layers. Pilots measure it, so that the time left can allow for it.

use serde::{Deserialize, Serialize};

use super::limits::EFFORT_PARTS;

/// The work in each of some equal parts of the layers, in any unit. The default takes all layers to be alike.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Effort([f32; EFFORT_PARTS]);

impl Effort {
    /// Counts some work in one of so many layers.
    pub(super) fn add(&mut self, layer: usize, layers: usize, work: f64) {
        self.0[layer * EFFORT_PARTS / layers] += work as f32;
    }

    /// Combines two efforts, part by part.
    pub(super) fn zip(self, other: Self, combine: impl Fn(f64, f64) -> f64) -> Self {
        Self(std::array::from_fn(|part| combine(self.0[part].into(), other.0[part].into()) as f32))
    }

    /// Scaled so that it is this share of the whole, with the rest spread evenly.
    pub(super) fn blended(self, share: f64) -> Self {
        let (total, share) = ((self.total() as f32).max(f32::MIN_POSITIVE), share as f32);
        Self(self.0.map(|work| share * work / total + (1.0 - share) / EFFORT_PARTS as f32))
    }

    fn total(&self) -> f64 {
        self.0.iter().copied().map(f64::from).sum()
    }

    /// The share of the work that is in the first `done` of so many layers.
    pub(super) fn share(&self, done: usize, layers: usize) -> f64 {
        let (even, total) = (done as f64 / layers as f64, self.total());
        let covered = |part: usize| (even * EFFORT_PARTS as f64 - part as f64).clamp(0.0, 1.0);
        let work: f64 = self.0.iter().enumerate().map(|(part, &work)| covered(part) * f64::from(work)).sum();
        if total > 0.0 { work / total } else { even }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_share_follows_the_work_and_is_even_without_any() {
        let mut effort = Effort::default();
        assert_eq!(effort.share(80, 320), 0.25);
        (0..160).for_each(|layer| effort.add(layer, 320, 3.0));
        assert_eq!([0, 80, 160, 320].map(|done| effort.share(done, 320)), [0.0, 0.5, 1.0, 1.0]);
        assert_eq!([0, 160, 320].map(|done| effort.blended(0.5).share(done, 320)), [0.0, 0.75, 1.0]);
    }
}
