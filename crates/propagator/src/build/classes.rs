//! Which rank takes each term through a stage: that of its [class](classes), or its home.

use hashferry_core::{Budget, Result, owner};
use hashferry_packed::bits::set_bits;
use hashferry_packed::key::KeyMaps;
use hashferry_replay::classes::{self, GOLDEN_TURN};
pub use hashferry_replay::classes::{COSET, MASK};

use super::homes::Homes;
use super::mapper::Columns;
use super::rotations::Rotations;

/// The map that [`classes`] leaves free gives the gates that acted on a key in the last stage.
pub const LAST_MASK: usize = 0;

/// Which of so many buckets a class falls into, by all of its bits. Its rank and its pile each go by only a few.
#[inline(always)]
pub fn bucket(class: u32, buckets: usize) -> usize {
    owner(class.wrapping_mul(GOLDEN_TURN), buckets as u32) as usize
}

/// That of a key's home, which lies above the hash of its coset.
#[inline(always)]
pub fn mark(coset: u64) -> u8 {
    (coset >> u32::BITS) as u8
}

pub struct Classes {
    pub plain: classes::Classes,
    /// While zeros have any.
    pub homes: Option<Homes>,
    /// Whether a class goes to its home, if it has one.
    pub go_home: bool,
    /// It has none if one of these gates acts on it.
    leading_away: u64,
}

impl Classes {
    pub fn new(budget: &Budget) -> Result<Self> {
        Ok(Self { plain: classes::Classes::new(budget)?, homes: None, go_home: false, leading_away: 0 })
    }

    /// Sets the maps for cosets and coordinates, given that for masks. `stage` is the stage's number.
    pub fn move_to(&mut self, rotations: &Rotations, words: usize, stage: u64, maps: &mut KeyMaps) -> Result<()> {
        let (window, pairing) = (&rotations.window, rotations.pairing());
        let sets = self.plain.move_to(window, pairing, (words, stage), maps)?;
        let Some(homes) = &self.homes else { return Ok(()) };
        self.leading_away = set_bits(pairing)
            .filter(|&gate| !homes.are_blind_to(window.shift(gate)))
            .fold(0, |all, gate| all | sets[gate]);
        maps.add(COSET, homes.marks().map(|(bit, mark)| (bit, u64::from(mark) << u32::BITS)))
    }

    /// Sets the hash of each row's class, whose lowest bit is 0.
    #[inline(always)]
    pub fn hash(&self, images: &Columns, classes: &mut [u32]) {
        self.plain.hash(images, classes);
        let Some(homes) = self.homes.as_ref().filter(|_| self.go_home) else { return };
        for ((class, &coset), mask) in classes.iter_mut().zip(&images.0[COSET]).zip(&images.0[MASK]) {
            let replaced = if mask & self.leading_away == 0 { !(u32::MAX >> homes.bits) } else { 0 };
            *class ^= (*class ^ u32::from(mark(coset)) << (u32::BITS - u8::BITS)) & replaced;
        }
    }
}
