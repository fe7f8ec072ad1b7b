//! What earlier releases called a build. Their results are stored under those names.

use hashferry_core::Result;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::build::{Threshold, largest_written};
use crate::{Circuit, Point, log};

/// Release 0.1.0 named neither its one build nor its evaluations.
pub const UNNAMED: u64 = 0;

/// Those of the build that a program has come to. There are none in a folder that was begun under today's rules.
#[derive(Default)]
pub struct Names(Vec<u64>);

impl Names {
    pub fn of(circuit: &Circuit, threshold: Threshold, point: &Point<'_>) -> Result<Self> {
        // Release 94b79f1 took its default slope floor from the terms as they were written. Those before had none, and
        // only the default stands for that.
        let of_94b79f1 = threshold.digest_of_cut_offs(Some(largest_written(circuit)?));
        let of_752b25e = if threshold.has_given_floor() { of_94b79f1 } else { threshold.digest_of_cut_offs(None) };
        let cut_offs = [of_94b79f1, of_752b25e, xxh3_64_with_seed(b"rules of 0.1.0", of_752b25e)];
        Ok(Self(cut_offs.map(|digest| log::digest(digest ^ circuit.digest(), point)).to_vec()))
    }

    /// Adds that of release 396046d6, which took no finer cut-off for a large scale.
    pub fn with_undivided(mut self, circuit: &Circuit, threshold: Threshold, point: &Point<'_>) -> Self {
        let name = |_| log::digest(threshold.digest_under(None) ^ circuit.digest(), point);
        self.0.extend(threshold.finer_for_slopes().map(name));
        self
    }

    pub fn iter(&self) -> impl Iterator<Item = u64> {
        self.0.iter().copied()
    }

    pub fn has_build(&self, stored: u64) -> bool {
        self.iter().any(|name| [name, UNNAMED].contains(&stored))
    }

    pub fn has_evaluation(&self, stored: u64, point: &Point<'_>) -> bool {
        self.iter().any(|name| [log::digest(name, point), UNNAMED].contains(&stored))
    }
}
