//! Where a stage ends. It is as long as its classes allow, which only trying shows, so each stage learns from the last.

use hashferry_packed::key::KeyMaps;
use serde::{Deserialize, Serialize};

use super::classes::{link, links};
use super::rotations::Rotations;
use crate::limits::STAGE_GATES;

/// A class is told apart from a smaller one down to this many halvings of the limit on classes.
pub const HALVINGS: u32 = 4;

/// For each doubling that its largest class had to spare, a stage gains one gate in so many.
const GATES_PER_GAINED: usize = 12;

/// The gates of a stage, and those of its largest linked set.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Extent {
    pub gates: usize,
    pub linked: usize,
}

/// The most that the next stage may have.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Reach {
    most: Extent,
    /// The stages that must pass before it grows again.
    pause: usize,
}

impl Reach {
    pub const FULL: Self = Self { most: Extent { gates: STAGE_GATES, linked: STAGE_GATES }, pause: 0 };
    const PAUSE: usize = 2;

    /// The gates that the next stage takes of those whose masks `maps` gives.
    pub fn length(self, rotations: &Rotations, maps: &KeyMaps) -> usize {
        let (links, mut sets) = (links(rotations, maps), [0; STAGE_GATES]);
        let most = self.most.gates.min(links.len());
        (0..most).find(|&gate| link(&mut sets, gate, links[gate]) > self.most.linked).unwrap_or(most)
    }

    /// After a stage had to be given up. A second failure in a row cuts both limits, so all end at one gate.
    pub fn shorten(&mut self, stage: Extent) {
        let (is_again, blames_links) = (self.pause == Self::PAUSE, Self::blames_links(stage));
        if blames_links || is_again && stage.linked > 1 {
            self.most.linked = stage.linked * 3 / 4;
        }
        if !blames_links || is_again {
            self.most.gates = (stage.gates * 5 / 8).max(1);
        }
        self.pause = Self::PAUSE;
    }

    /// After a stage whose largest class had so many terms, where it could have had `limit`.
    pub fn adapt(&mut self, stage: Extent, largest: u64, limit: u64) {
        self.pause = self.pause.saturating_sub(1);
        if 8 * largest > 7 * limit {
            match Self::blames_links(stage) {
                true => self.most.linked = stage.linked * 7 / 8,
                false => self.most.gates = (stage.gates * 7 / 8).max(1),
            }
        } else if self.pause == 0 {
            // A gate doubles a class at most, and far less in a long stage. A limit that was not reached was not tried.
            let doublings = (limit / largest.max(1)).ilog2().min(HALVINGS) as usize;
            for (most, had) in [(&mut self.most.gates, stage.gates), (&mut self.most.linked, stage.linked)] {
                if had >= *most {
                    *most = STAGE_GATES.min(*most + (doublings * *most).div_ceil(GATES_PER_GAINED));
                }
            }
        }
    }

    /// The most that [`adapt`](Self::adapt) can make of it.
    pub fn at_best(mut self, stage: Extent) -> Self {
        self.adapt(stage, 0, u64::MAX / 8);
        self
    }

    fn blames_links(stage: Extent) -> bool {
        stage.linked > 1 && 4 * stage.linked >= stage.gates
    }
}
