//! Where a stage ends. It is as long as its classes allow, which only trying shows, so each stage learns from the last.

use hashferry_packed::bits::set_bits;
use hashferry_packed::key::KeyMaps;
use hashferry_packed::wide::Draw;
use hashferry_replay::classes::{link, links};
use serde::{Deserialize, Serialize};

use super::rotations::Rotations;
use super::work::Bounds;
use crate::limits::STAGE_GATES;
use crate::window::Shift;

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
    /// Gates whose shifts span only so many dimensions cannot make a class too large, so a stage takes them in any case.
    safe_dimensions: u32,
    /// Up to so many, whose pairs cannot be too many either.
    safe_gates: usize,
    /// The dimensions are never raised past this. A stage can still fail by two classes with one tag.
    most_safe_dimensions: u32,
}

impl Reach {
    pub const FULL: Self = Self {
        most: Extent { gates: STAGE_GATES, linked: STAGE_GATES },
        pause: 0,
        safe_dimensions: 0,
        safe_gates: 0,
        most_safe_dimensions: u64::BITS,
    };
    const PAUSE: usize = 2;

    /// The gates that the next stage takes of those whose masks `maps` gives.
    pub fn length(self, rotations: &Rotations, maps: &KeyMaps) -> usize {
        let (links, mut sets) = (links(&rotations.window, rotations.pairing(), maps), [0; STAGE_GATES]);
        let most = self.most.gates.min(links.len());
        let tried = (0..most).find(|&gate| link(&mut sets, gate, links[gate]) > self.most.linked).unwrap_or(most);
        tried.max(self.safe_length(rotations))
    }

    fn safe_length(self, rotations: &Rotations) -> usize {
        // Shifts whose hashes are independent are so too, and the reverse is all but certain.
        let (draw, mut basis) = (Draw { seed: 0, origin: 1, shift: 0, width: 63 }, Vec::<u64>::new());
        let is_safe = |&(gate, shift): &(usize, Shift<'_>)| {
            let bits = shift.0.iter().flat_map(|&(word, bits)| set_bits(bits).map(move |bit| 64 * word + bit));
            let rest = basis.iter().fold(draw.of_bits(bits), |rest, known| rest.min(rest ^ known));
            basis.extend((rest != 0 && rotations.can_pair(gate)).then_some(rest));
            basis.len() <= self.safe_dimensions as usize
        };
        rotations.window.shifts().enumerate().take(self.safe_gates).take_while(is_safe).count()
    }

    /// After a stage had to be given up. A second failure in a row cuts both limits, so all end at one gate.
    pub fn shorten(&mut self, stage: Extent, rotations: &Rotations) {
        if self.safe_length(rotations) >= stage.gates {
            self.safe_dimensions = self.safe_dimensions.saturating_sub(1);
            self.most_safe_dimensions = self.safe_dimensions;
        }
        let stage = self.tried(stage);
        let (is_again, blames_links) = (self.pause == Self::PAUSE, Self::blames_links(stage));
        if blames_links || is_again && stage.linked > 1 {
            self.most.linked = stage.linked * 3 / 4;
        }
        if !blames_links || is_again {
            self.most.gates = (stage.gates * 5 / 8).max(1);
        }
        self.pause = Self::PAUSE;
    }

    /// After a stage whose largest class had so many terms.
    pub fn adapt(&mut self, stage: Extent, largest: u64, bounds: Bounds) {
        let limit = bounds.aimed_terms;
        self.pause = self.pause.saturating_sub(1);
        self.safe_dimensions = limit.ilog2().min(self.most_safe_dimensions);
        self.safe_gates = (bounds.pairs >> self.safe_dimensions).saturating_mul(2);
        if bounds.is_one_class && self.pause == 0 {
            self.most = Self::FULL.most;
        } else if 8 * largest > 7 * limit {
            let stage = self.tried(stage);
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
    pub fn at_best(mut self, stage: Extent, bounds: Bounds) -> Self {
        self.adapt(stage, 0, bounds);
        self
    }

    /// A stage that was safe may have gone past the limits.
    fn tried(self, stage: Extent) -> Extent {
        Extent { gates: stage.gates.min(self.most.gates), linked: stage.linked.min(self.most.linked) }
    }

    fn blames_links(stage: Extent) -> bool {
        stage.linked > 1 && 4 * stage.linked >= stage.gates
    }
}

#[cfg(test)]
mod tests {
    use hashferry_core::Budget;

    use super::super::threshold::Threshold;
    use super::*;
    use crate::window::Window;
    use crate::{Angle, CircuitWriter};

    #[test]
    fn a_stage_takes_all_gates_that_cannot_overfill_a_class_and_still_shrinks_to_one() {
        // Each shift comes three times, and the last is the sum of two earlier ones.
        let mut writer = CircuitWriter::new(1, 0);
        writer.term_of_words(&[1 << 63], 1.0).unwrap();
        for shift in (0..36).map(|gate| 1 << (gate / 3)).chain([0b101, 1 << 12]) {
            writer.gate_of_words(&[shift], &[1 << 63], Angle::Fixed(0.5)).unwrap();
        }
        let (circuit, maps) = (writer.finish(), KeyMaps::new(&Budget::unlimited(), 1).unwrap());
        let first = |gates| {
            Rotations::new(Window::load(&circuit, 0..gates).unwrap(), &Vec::new().into(), Threshold::new(Some(0.1)))
        };
        let mut reach = Reach { most: Extent { gates: 2, linked: 2 }, ..Reach::FULL };
        reach.adapt(
            reach.most,
            4096,
            Bounds {
                class_terms: 5120,
                aimed_terms: 5120,
                block_terms: 512,
                pairs: usize::MAX,
                is_lean: false,
                is_one_class: false,
            },
        );
        assert_eq!(reach.length(&first(38), &maps), 37);
        let is_down_to_one = (0..20).any(|_| {
            let gates = reach.length(&first(38), &maps);
            reach.shorten(Extent { gates, linked: 1 }, &first(gates));
            gates == 1
        });
        assert!(is_down_to_one);
    }
}
