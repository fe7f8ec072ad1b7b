//! What all ranks learn of each other in a spread. It gathers from hop to hop, at the end of each hop message.

use std::io;

use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::placement::RouterStage;
use crate::wire::{Maxima, Riders, Terms, malformed};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub(super) struct Witness {
    pub terms: Terms,
    pub rank: u32,
}

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Extremes {
    least: Witness,
    most: Witness,
    maxima: Maxima,
    /// What the ranks of one router have posted.
    router_bytes: u32,
}

#[derive(Clone)]
pub(super) struct News {
    extremes: Extremes,
    maxima: Vec<u64>,
    /// Unless the machines are a power of two, a word reaches a router by several ways, and must count only once. So only
    /// distances up to the greatest count. `sums` is over those whose digits so far are at most that one's, and this is
    /// over those whose digits are less.
    nearer_sums: Vec<u64>,
    sums: Vec<u64>,
}

impl News {
    /// `front` is what comes before the segments of the rank's frame.
    pub fn of_rank((rank, terms): (u32, Terms), riders: Riders, front: &[u8], frame_bytes: usize) -> Self {
        let (witness, router_bytes) = (Witness { terms, rank }, frame_bytes.try_into().unwrap_or(u32::MAX));
        let (maxima, mut rest) = Maxima::read_from_prefix(front).expect("the caller has checked its length");
        let [sums, further] = [riders.sums, riders.maxima].map(|count| take_words(&mut rest, count));
        let extremes = Extremes { least: witness, most: witness, maxima, router_bytes };
        Self { extremes, maxima: further, nearer_sums: vec![0; sums.len()], sums }
    }

    /// Adds that of another rank of the same router.
    pub fn join(&mut self, other: &Self) {
        let router_bytes = self.extremes.router_bytes.saturating_add(other.extremes.router_bytes);
        self.add(other);
        self.extremes.router_bytes = router_bytes;
    }

    /// What it counts for once it has crossed a hop by a digit.
    pub fn across(mut self, stage: &RouterStage, digit: u32) -> Self {
        if stage.is_first {
            self.nearer_sums.fill(0);
        }
        match digit.cmp(&stage.greatest_digit()) {
            std::cmp::Ordering::Less => self.nearer_sums.clone_from(&self.sums),
            std::cmp::Ordering::Equal => {}
            std::cmp::Ordering::Greater => self.sums.clone_from(&self.nearer_sums),
        }
        self
    }

    /// Ranks that differ in their riders also differ in their terms, and will use none of this.
    pub fn add(&mut self, other: &Self) {
        let (known, heard) = (&mut self.extremes, other.extremes);
        (known.least, known.most) = (known.least.min(heard.least), known.most.max(heard.most));
        known.maxima = std::array::from_fn(|at| known.maxima[at].max(heard.maxima[at]));
        known.router_bytes = known.router_bytes.max(heard.router_bytes);
        self.maxima.iter_mut().zip(&other.maxima).for_each(|(mine, theirs)| *mine = (*mine).max(*theirs));
        for (mine, theirs) in [(&mut self.sums, &other.sums), (&mut self.nearer_sums, &other.nearer_sums)] {
            mine.iter_mut().zip(theirs).for_each(|(mine, theirs)| *mine = mine.wrapping_add(*theirs));
        }
    }

    /// The body of the record that ends a hop message.
    pub fn to_bytes(&self) -> Vec<u8> {
        let riders = Riders { sums: self.sums.len() as u16, maxima: self.maxima.len() as u16 };
        let [sums, nearer_sums, maxima] = [&self.sums, &self.nearer_sums, &self.maxima].map(|words| words.as_bytes());
        [self.extremes.as_bytes(), riders.as_bytes(), sums, nearer_sums, maxima].concat()
    }

    pub fn read(bytes: &[u8]) -> io::Result<Self> {
        let (extremes, rest) = Extremes::read_from_prefix(bytes).map_err(|_| malformed())?;
        let (riders, mut rest) = Riders::read_from_prefix(rest).map_err(|_| malformed())?;
        let counts = [riders.sums, riders.sums, riders.maxima];
        if rest.len() != counts.iter().map(|&count| size_of::<u64>() * usize::from(count)).sum() {
            return Err(malformed());
        }
        let [sums, nearer_sums, maxima] = counts.map(|count| take_words(&mut rest, count));
        Ok(Self { extremes, maxima, nearer_sums, sums })
    }

    /// The most that the ranks of one router have posted.
    pub fn router_bytes(&self) -> u32 {
        self.extremes.router_bytes
    }

    /// A rank whose terms are not these, if there is any.
    pub fn witness_for(&self, terms: &Terms) -> Witness {
        if *terms == self.extremes.least.terms { self.extremes.most } else { self.extremes.least }
    }

    /// What comes before the segments of a result.
    pub fn front(&self) -> Vec<u8> {
        [self.extremes.maxima.as_bytes(), self.sums.as_bytes(), self.maxima.as_bytes()].concat()
    }
}

fn take_words(bytes: &mut &[u8], count: u16) -> Vec<u64> {
    let words = crate::wire::take(bytes, size_of::<u64>() * usize::from(count)).as_chunks().0;
    words.iter().map(|word| u64::from_ne_bytes(*word)).collect()
}
