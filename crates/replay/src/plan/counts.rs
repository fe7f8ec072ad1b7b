//! In a circuit of few distinct angles, any product of cosines is known by how many it has of each angle.
//!
//! Those *counts* share one word. A stage has few different ones, so each is stored once, as an entry of its table.

use hashferry_core::{Budget, Buffer, Result};
use hashferry_packed::bits::{low_bits, width_of};
use hashferry_packed::columns;

use crate::limits::{MOST_DISTINCT_ANGLES, STAGE_GATES};
use crate::{Angle, Circuit};

/// A circuit's angles, up to their signs, and any rates whose sums are not stored.
pub struct DistinctAngles {
    pub angles: Vec<Angle>,
    /// The bit at which each one's count starts, and that at which the last ends.
    starts: Vec<u32>,
}

/// An angle without its sign, and whether that is negative. A rate keeps its sign.
fn split(angle: Angle) -> (Angle, bool) {
    match angle {
        Angle::Fixed(angle) => (Angle::Fixed(angle.abs()), angle < 0.0),
        Angle::Parameter { index, scale } => (Angle::Parameter { index, scale: scale.abs() }, scale < 0.0),
        Angle::Rate(_) | Angle::RateParameter { .. } => (angle, false),
    }
}

impl DistinctAngles {
    /// Unless there are too many, or their counts might not fit a word.
    pub fn of(circuit: &Circuit) -> Result<Option<Self>> {
        let counts_rates = super::rates::stored_kinds(circuit)?.is_empty();
        Self::among(circuit, &|angle| counts_rates || !angle.is_rate())
    }

    /// The same for some of its gates.
    pub fn among(circuit: &Circuit, is_counted: &dyn Fn(Angle) -> bool) -> Result<Option<Self>> {
        let (mut angles, mut gates) = (Vec::new(), [0; MOST_DISTINCT_ANGLES]);
        for first in (0..circuit.gate_count()).step_by(STAGE_GATES) {
            for angle in circuit.angles(first..circuit.gate_count().min(first + STAGE_GATES))? {
                if !is_counted(angle) {
                    continue;
                }
                let angle = split(angle).0;
                if !angles.contains(&angle) {
                    angles.push(angle);
                }
                let Some((_, gates)) = angles.iter().zip(&mut gates).find(|(known, _)| **known == angle) else {
                    return Ok(None);
                };
                *gates += 1;
            }
        }
        let mut starts = vec![0];
        (0..angles.len()).for_each(|angle| starts.push(starts[angle] + width_of(gates[angle])));
        Ok((starts[angles.len()] <= u64::BITS).then_some(Self { angles, starts }))
    }

    /// Which of them a gate has, and whether it turns the other way. A [blank](crate::window::Window::blank) gate gets any.
    pub fn find(&self, angle: Angle) -> (usize, bool) {
        let (angle, is_negative) = split(angle);
        (self.angles.iter().position(|&known| known == angle).unwrap_or(0), is_negative)
    }

    /// The counts of one gate's cosine.
    pub fn counts(&self, angle: Angle) -> u64 {
        1 << self.starts[self.find(angle).0]
    }
}

/// Numbers counts in the order in which they first come.
pub struct Dictionary {
    entries: Buffer<u64>,
    /// A hash table of entries plus 1, which is so empty that the first place is nearly always right.
    places: Buffer<u32>,
}

const PLACES_PER_ENTRY: usize = 8;

impl Dictionary {
    pub fn new(budget: &Budget) -> Self {
        Self { entries: Buffer::new(budget), places: Buffer::new(budget) }
    }

    #[inline(always)]
    fn first_place(places: &[u32], counts: u64) -> usize {
        ((counts ^ counts >> 32).wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 32) as usize & (places.len() - 1)
    }

    /// The place that has these counts, or would have them.
    fn place(places: &[u32], entries: &[u64], counts: u64) -> usize {
        let mut place = Self::first_place(places, counts);
        while entries.get((places[place] as usize).wrapping_sub(1)).is_some_and(|&entry| entry != counts) {
            place = (place + 1) & (places.len() - 1);
        }
        place
    }

    /// Sets the entry of each of `all_counts`.
    #[inline(always)]
    pub fn look_up(&mut self, all_counts: &[u64], numbers: &mut [u32]) -> Result<()> {
        self.make_room()?;
        let mut rest = all_counts.iter().zip(numbers.iter_mut());
        loop {
            let (places, entries) = (&self.places[..], &self.entries[..]);
            let missed = rest.find_map(|(&counts, number)| {
                *number = places[Self::first_place(places, counts)].wrapping_sub(1);
                (entries.get(*number as usize) != Some(&counts)).then_some((counts, number))
            });
            let Some((counts, number)) = missed else { return Ok(()) };
            let place = Self::place(places, entries, counts);
            *number = match places[place] {
                0 => self.insert(place, counts)?,
                entry => entry - 1,
            };
        }
    }

    #[cold]
    fn insert(&mut self, place: usize, counts: u64) -> Result<u32> {
        self.entries.push(counts)?;
        self.places[place] = self.entries.len() as u32;
        self.make_room()?;
        Ok(self.entries.len() as u32 - 1)
    }

    fn make_room(&mut self) -> Result<()> {
        if PLACES_PER_ENTRY * self.entries.len() >= self.places.len() {
            let places = 1024.max(2 * self.places.len());
            self.places.clear();
            self.places.resize(places, 0)?;
            for (&counts, entry) in self.entries.iter().zip(1..) {
                let place = Self::place(&self.places, &self.entries, counts);
                self.places[place] = entry;
            }
        }
        Ok(())
    }

    /// Appends a column for each angle, and starts afresh.
    pub fn pack(&mut self, distinct: &DistinctAngles, bytes: &mut Buffer<u8>) -> Result<()> {
        for field in distinct.starts.windows(2) {
            let count = |counts: u64| (counts >> field[0] & low_bits(field[1] - field[0])) as u32;
            self.places.iter_mut().zip(self.entries.iter()).for_each(|(number, &counts)| *number = count(counts));
            columns::append(bytes, &self.places[..self.entries.len()])?;
        }
        self.clear();
        Ok(())
    }

    pub fn entries(&self) -> &[u64] {
        &self.entries
    }

    pub fn clear(&mut self) {
        self.entries.clear();
        self.places.clear();
    }
}
