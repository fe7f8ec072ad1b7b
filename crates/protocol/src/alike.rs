//! What ranks must have alike at a cut. The leader compares it, so that they need not wait for each other there.

use serde::{Deserialize, Serialize};

/// More than can be ordered and not yet proposed.
const KEPT_DIGESTS: usize = 8;

/// The digests that a machine's ranks have given for their last cuts, by safe point.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CutDigests(Vec<(u64, u64)>);

impl CutDigests {
    /// Takes one rank's. Two that differ are enough for a cut.
    pub fn note(&mut self, safe_point: u64, digest: u64) {
        if self.at(safe_point).count() < 2
            && let Err(place) = self.0.binary_search(&(safe_point, digest))
        {
            self.0.insert(place, (safe_point, digest));
            self.0.drain(..self.0.len().saturating_sub(KEPT_DIGESTS));
        }
    }

    pub(crate) fn agree<'a>(machines: impl Iterator<Item = &'a Self>, safe_point: u64) -> bool {
        let mut digests = machines.flat_map(|machine| machine.at(safe_point));
        digests.next().is_none_or(|first| digests.all(|digest| digest == first))
    }

    fn at(&self, safe_point: u64) -> impl Iterator<Item = u64> {
        self.0.iter().filter(move |(at, _)| *at == safe_point).map(|(_, digest)| *digest)
    }
}

#[test]
fn a_difference_shows_within_a_machine_and_between_two() {
    let [mut first, mut second] = [CutDigests::default(), CutDigests::default()];
    for rank in 0..100 {
        [(1, 7), (2, 7), (3, rank)].into_iter().for_each(|(safe_point, digest)| first.note(safe_point, digest));
        [(1, 7), (2, 8)].into_iter().for_each(|(safe_point, digest)| second.note(safe_point, digest));
    }
    assert_eq!([1, 2, 3].map(|at| CutDigests::agree([&first, &second].into_iter(), at)), [true, false, false]);
}
