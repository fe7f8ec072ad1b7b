//! Which rank takes a class. A hash decides, unless classes are so large that it would load ranks unevenly.

use hashferry_core::owner;
use hashferry_packed::ways::Fork;
use serde::{Deserialize, Serialize};

use super::load::Load;

/// The parts of all classes in which a survey counts rows. With them, a tally is still a small reduction.
pub const PARTS: usize = 256;

/// On more ranks, two large classes would share a part about as often as a rank.
const MOST_RANKS: u32 = 64;

/// A stage with fewer terms takes less time than the reduction that dealing them may cost.
const LEAST_TERMS: u64 = 16 << 10;

/// Parts are dealt out once a hash would give a rank's terms a standard deviation of this share of them.
const MOST_SPREAD: f64 = 0.03;

/// On too many ranks for that, a stage is shortened at this share. The worst of 512 would then have nearly twice the mean.
const LUMPY_SPREAD: f64 = 0.25;

/// A smaller deviation adds under half a MiB to the worst rank, which is not worth more stages.
const LEAST_LUMPY_ROWS: f64 = 2048.0;

#[inline(always)]
pub fn part(class: u32) -> usize {
    (class >> 1) as usize % PARTS
}

/// The square of the share by which a hash would make ranks differ, from how the parts do.
fn unevenness(terms: &[Load; PARTS], stride: usize, processes: u32) -> f64 {
    let all = terms.iter().map(|terms| terms.rows()).sum::<u64>();
    let spread = terms.iter().map(|own| (own.rows() as f64 / all as f64 - 1.0 / PARTS as f64).powi(2)).sum::<f64>();
    // A sample of one row in so many adds some of its own, which no dealing evens out.
    (spread - 2.0 * stride as f64 / all as f64) * f64::from(processes)
}

/// Whether classes are so few and large that only a shorter stage can even them out. `rows` are all that ranks hold.
pub fn is_lumpy(terms: &[Load; PARTS], stride: usize, processes: u32, rows: u64) -> bool {
    let mean = terms.iter().map(|terms| terms.rows()).sum::<u64>() as f64 / f64::from(processes);
    let most = (LUMPY_SPREAD * rows as f64 / f64::from(processes)).max(LEAST_LUMPY_ROWS);
    processes > MOST_RANKS && unevenness(terms, stride, processes) * mean.powi(2) > most.powi(2)
}

/// A rank for each part.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Dealing([[u8; 32]; PARTS / 32]);

impl Dealing {
    /// Gives each part, largest first, to the rank with the fewest terms so far. Ranks take turns at being first.
    pub fn of(terms: &[Load; PARTS], stride: usize, processes: u32, stage: usize) -> Option<Self> {
        let all = terms.iter().map(|terms| terms.rows()).sum::<u64>();
        let is_uneven = unevenness(terms, stride, processes) > MOST_SPREAD.powi(2);
        if Fork::HashedClasses.take(all < LEAST_TERMS || !is_uneven || !(2..=MOST_RANKS).contains(&processes)) {
            return None;
        }
        let (mut parts, mut ranks) = (std::array::from_fn::<_, PARTS, _>(|part| part), [[0; 32]; PARTS / 32]);
        parts.sort_by_key(|&part| std::cmp::Reverse(terms[part].rows()));
        let mut loads = vec![0; processes as usize];
        for part in parts {
            let least = (0..loads.len()).min_by_key(|&rank| loads[rank])?;
            // A part that the sample missed may still have terms.
            loads[least] += terms[part].rows().max(all / PARTS as u64 / 16);
            ranks.as_flattened_mut()[part] = ((least + stage) % loads.len()) as u8;
        }
        Some(Self(ranks))
    }
}

/// Gives a stage's classes their ranks.
#[derive(Clone, Copy)]
pub struct Dealer<'a> {
    pub dealing: Option<&'a Dealing>,
    pub processes: u32,
}

impl Dealer<'_> {
    pub const NO_ROWS: Self = Self { dealing: None, processes: 1 };

    /// Replaces each class with its rank.
    #[inline(always)]
    pub fn set_ranks(self, classes: &mut [u32]) {
        match self.dealing {
            Some(dealing) => {
                classes.iter_mut().for_each(|class| *class = dealing.0.as_flattened()[part(*class)].into())
            }
            None => classes.iter_mut().for_each(|class| *class = owner(*class, self.processes)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn few_large_classes_are_dealt_evenly_and_many_small_ones_are_hashed() {
        let terms = std::array::from_fn(|part| Load::new(if part % 11 == 0 { 3000 } else { 0 }));
        let (dealing, mut loads) = (Dealing::of(&terms, 1, 12, 5), [0; 12]);
        let mut ranks: [u32; PARTS] = std::array::from_fn(|part| 2 * part as u32);
        Dealer { dealing: dealing.as_ref(), processes: 12 }.set_ranks(&mut ranks);
        (0..PARTS).for_each(|part| loads[ranks[part] as usize] += terms[part].rows());
        assert_eq!(loads, [6000; 12]);
        assert!(Dealing::of(&[Load::new(3000); PARTS], 1, 12, 5).is_none());
    }

    #[test]
    fn classes_are_lumpy_only_if_many_ranks_have_a_few_large_ones_each() {
        let is_lumpy_with = |classes: u64, class_rows: u64, processes| {
            let mut terms = [Load::new(0); PARTS];
            let hash = |class: u64| xxhash_rust::xxh3::xxh3_64(&class.to_le_bytes()) as u32;
            (0..classes).for_each(|class| terms[part(hash(class))] += Load::new(class_rows));
            is_lumpy(&terms, 16, processes, classes * class_rows)
        };
        assert!(is_lumpy_with(1024, 4096, 256) && is_lumpy_with(20_000, 4096, 4096));
        assert!(!is_lumpy_with(256, 4096, 64) && !is_lumpy_with(16_384, 4096, 256) && !is_lumpy_with(1024, 256, 256));
        assert!(!is_lumpy_with(0, 0, 256));
    }
}
