//! Where a stage ends, and the class of each of its visits. It is as long as leaves no class too large.

use hashferry_circuit::window::Window;
use hashferry_core::{Budget, Buffer, Result, World, owner};
use hashferry_packed::batch::{BATCH, Columns};
use hashferry_packed::key::{self, KeyMaps, MAPS};
use hashferry_packed::ways::Fork;
use hashferry_replay::classes::{Classes, MASK};

use super::latest::SlotKeys;
use super::limits::{SAMPLE_STRIDE, bucket_limit, buckets};

/// In a sample, for a slot that no gate pairs.
pub const UNPAIRED: u8 = u8::MAX;

/// Up to 64 gates that are yet to be filed.
pub struct Candidates<'a> {
    pub window: &'a Window,
    /// The mask of those that have a pair on any rank.
    pub pairing: u64,
    /// Without tests, any of them may act on any term.
    pub have_tests: bool,
    pub stage: usize,
}

/// The first so many gates.
pub fn first_gates(count: usize) -> u64 {
    u64::MAX.checked_shr(64 - count as u32).unwrap_or(0)
}

pub struct Cutter {
    maps: KeyMaps,
    classes: Classes,
    images: Box<Columns>,
    /// The gates of the stage that have pairs.
    pairing: u64,
}

impl Cutter {
    pub fn new(budget: &Budget, words: usize) -> Result<Self> {
        let (maps, classes) = (KeyMaps::new(budget, words)?, Classes::new(budget)?);
        Ok(Self { maps, classes, images: Box::new(Columns::EMPTY), pairing: 0 })
    }

    /// Returns the gates of the next stage, and about how many visits it has on all ranks. `sample` has the first gate that
    /// pairs each sampled slot. All ranks must call it.
    pub fn cut(
        &mut self,
        world: &mut World,
        candidates: &Candidates<'_>,
        (sample, keys): (&[u8], SlotKeys<'_>),
    ) -> Result<(usize, u64)> {
        candidates.window.tests.set_in(&mut self.maps, MASK)?;
        let (mut best, mut too_long, mut length) = ((0, 0), candidates.window.len() + 1, candidates.window.len());
        while best.0 + 1 < too_long {
            self.move_to(candidates, length, keys.words)?;
            let [visits, fullest] = self.survey(world, length, sample, keys)?;
            // The classes of one gate are its pairs.
            if length == 1 || fullest <= bucket_limit(visits / u64::from(buckets(world.size()))) {
                best = (length, visits);
            } else {
                too_long = length;
            }
            length = best.0.midpoint(too_long);
        }
        if Fork::ShortenedFiling.take(best.0 < candidates.window.len()) {
            self.move_to(candidates, best.0, keys.words)?;
        }
        Ok(best)
    }

    fn move_to(&mut self, candidates: &Candidates<'_>, length: usize, words: usize) -> Result<()> {
        self.pairing = candidates.pairing & first_gates(length);
        self.classes.move_to(candidates.window, self.pairing, (words, candidates.stage as u64), &mut self.maps)?;
        if !candidates.have_tests {
            self.classes.take_cosets();
        }
        Ok(())
    }

    /// About how many visits all ranks have, and how many the fullest bucket has.
    fn survey(&mut self, world: &mut World, length: usize, sample: &[u8], keys: SlotKeys<'_>) -> Result<[u64; 2]> {
        let mut loads = Buffer::<u32>::zeroed(world.budget(), buckets(world.size()) as usize)?;
        let slots = (0..).step_by(SAMPLE_STRIDE).zip(sample).filter(|&(_, &gate)| usize::from(gate) < length);
        self.each_class(slots.map(|(slot, _)| slot), keys, |_, class, _| {
            let bucket = owner(class, loads.len() as u32);
            loads[bucket as usize] += 1;
        });
        world.all_reduce(&mut loads, u32::saturating_add)?;
        let visits = || loads.iter().map(|&load| u64::from(load) * SAMPLE_STRIDE as u64);
        Ok([visits().sum(), visits().max().unwrap_or(0)])
    }

    /// Shows each slot with its class in the stage, and with the stage's pairing gates that act on it.
    #[inline(always)]
    pub fn each_class(
        &mut self,
        mut slots: impl Iterator<Item = u32>,
        keys: SlotKeys<'_>,
        mut show: impl FnMut(u32, u32, u64),
    ) {
        let (mut batch, mut classes) = ([0; BATCH], [0; BATCH]);
        loop {
            let count = batch.iter_mut().zip(&mut slots).map(|(place, slot)| *place = slot).count();
            if count == 0 {
                return;
            }
            for (entry, &slot) in batch[..count].iter().enumerate() {
                let of_words =
                    keys.of(slot).iter().enumerate().map(|(word, &bits)| self.maps.of_words(&[(word, bits)]));
                let mut images = of_words.fold([0; MAPS], key::xor);
                // A shift may change whether a gate without pairs acts, and that must not part a class.
                images[MASK] &= self.pairing;
                self.images.0.iter_mut().zip(images).for_each(|(column, image)| column[entry] = image);
            }
            self.classes.hash(&self.images, &mut classes[..count]);
            (0..count).for_each(|entry| show(batch[entry], classes[entry], self.images.0[MASK][entry]));
        }
    }
}
