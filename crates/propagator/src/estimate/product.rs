//! A guess at each string's expectation before each gate: a Bloch vector for each site, taken through the circuit.
//!
//! Each gate is applied exactly, and correlations are then forgotten. The state meets the last gate first, so the vectors
//! are worked out for one segment of the gates at a time, and again from the start for the next.

use std::ops::Range;

use hashferry_core::{Budget, Buffer, Result};
use hashferry_packed::bits::set_bits;
use hashferry_packed::key::flip;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::limits::STAGE_GATES;
use crate::{Algebra, Angle, Circuit, Gate, Point};

const WORD_SITES: usize = 32;
const FIRST_BITS: u64 = 0x5555_5555_5555_5555;

/// A circuit has so many segments, unless that would make them shorter than this.
const SEGMENTS: usize = 32;
const LEAST_SEGMENT_GATES: usize = 1024;

/// A smaller expectation is taken for 0, which ends most products early.
const NEGLIGIBLE: f64 = 1e-12;

/// A site's vector, once the state has passed a gate.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Change {
    gate: u32,
    /// The place of the site's change before this one.
    earlier: u32,
    /// The expectations of the keys 1, 2 and 3 on the site.
    spin: [f32; 3],
}

pub struct ProductStates {
    segment: Range<usize>,
    /// Each site's vector as the state enters the segment, and then the changes within it.
    changes: Buffer<Change>,
    /// For each site, the place of its last change that may still be asked for.
    latest: Buffer<u32>,
    /// No earlier gate is asked about any more.
    first: usize,
}

impl ProductStates {
    pub fn new(budget: &Budget) -> Self {
        Self { segment: 0..0, changes: Buffer::new(budget), latest: Buffer::new(budget), first: 0 }
    }

    /// Readies it for these gates, which start no earlier than the last ones did.
    pub fn cover(
        &mut self,
        gates: Range<usize>,
        (circuit, point): (&Circuit, &Point<'_>),
        algebra: &mut dyn Algebra,
    ) -> Result<()> {
        if gates.end > self.segment.end {
            let (all, sites) = (circuit.gate_count(), WORD_SITES * circuit.words());
            self.segment = gates.start..all.min(gates.end + LEAST_SEGMENT_GATES.max(all / SEGMENTS));
            self.begin(sites, algebra)?;
            let (mut keys, mut news) = (vec![0; 2 * circuit.words()], Vec::new());
            for first in (gates.start..all).step_by(STAGE_GATES).rev() {
                let (some, radians) = (circuit.gates(first..all.min(first + STAGE_GATES))?, point.radians());
                for (place, gate) in some.iter().enumerate().rev() {
                    self.turn(gate, radians(gate.angle), algebra, &mut keys, &mut news)?;
                    news.drain(..).try_for_each(|(site, spin)| self.note(first + place, site, spin))?;
                }
            }
        }
        self.first = gates.start;
        Ok(())
    }

    /// A key's expectation in the state that meets a gate.
    #[inline]
    pub fn expectation(&mut self, key: &[u64], gate: usize) -> f64 {
        let (changes, latest, first) = (&self.changes[..], &mut self.latest[..], self.first);
        product(key, |site| {
            while changes[latest[site] as usize].gate as usize <= first {
                latest[site] = changes[latest[site] as usize].earlier;
            }
            let mut change = &changes[latest[site] as usize];
            while change.gate as usize <= gate {
                change = &changes[change.earlier as usize];
            }
            change.spin
        })
    }

    /// The observable's, after all gates. It must cover the first gate, and must not have been asked about that.
    pub fn value(&self, circuit: &Circuit) -> Result<f64> {
        let mut value = 0.0;
        circuit.each_term(|key, coefficient| {
            value += coefficient * product(key, |site| self.changes[self.latest[site] as usize].spin);
            Ok(())
        })?;
        Ok(value)
    }

    /// Goes back to the state that the algebra's worths stand for.
    fn begin(&mut self, sites: usize, algebra: &mut dyn Algebra) -> Result<()> {
        self.changes.set_len(sites)?;
        self.latest.set_len(sites)?;
        let words = sites / WORD_SITES;
        let (mut keys, mut worths) = (vec![0; 3 * words], [0.0; 3]);
        for site in 0..sites {
            let places = [0, 1, 2].map(|letter| letter * words + site / WORD_SITES);
            (1..).zip(places).for_each(|(letter, place)| keys[place] = letter << (2 * (site % WORD_SITES)));
            algebra.worth(&keys, &mut worths)?;
            places.into_iter().for_each(|place| keys[place] = 0);
            self.changes[site] = Change { gate: u32::MAX, earlier: 0, spin: worths.map(|worth| worth as f32) };
            self.latest[site] = site as u32;
        }
        Ok(())
    }

    /// Lists the sites whose vectors a gate changes, with the new ones. `keys` is room for two.
    fn turn(
        &self,
        gate: &Gate,
        radians: f64,
        algebra: &mut dyn Algebra,
        keys: &mut [u64],
        news: &mut Vec<(usize, [f32; 3])>,
    ) -> Result<()> {
        let (sin, cos) = if gate.angle.is_rate() { Angle::turn_of_rate(radians) } else { libm::sincos(radians) };
        let spin_of = |site: usize| self.changes[self.latest[site] as usize].spin;
        keys.fill(0);
        let (shift, key) = keys.split_at_mut(keys.len() / 2);
        flip(key, &gate.test);
        let tested = Vec::from_iter(letters(key));
        flip(key, &gate.test);
        flip(shift, &gate.shift);
        for (site, test) in tested {
            let (old, word) = (spin_of(site), site / WORD_SITES);
            let mut new = old;
            for letter in (1..4).filter(|letter| (letter & test).count_ones() == 1) {
                let (bits, mut is_negative) = ((letter as u64) << (2 * (site % WORD_SITES)), [false]);
                shift[word] ^= bits;
                let gained = if sin == 0.0 { 0.0 } else { sin * product(shift, spin_of) };
                shift[word] ^= bits;
                if gained != 0.0 {
                    key[word] = bits;
                    algebra.signs(shift, key, &mut is_negative)?;
                    key[word] = 0;
                }
                let sum = cos * f64::from(old[letter - 1]) + if is_negative[0] { -gained } else { gained };
                // Negative rates could take it past any state's.
                new[letter - 1] = if sum.abs() < NEGLIGIBLE { 0.0 } else { sum.clamp(-1.0, 1.0) as f32 };
            }
            news.extend((new != old).then_some((site, new)));
        }
        Ok(())
    }

    fn note(&mut self, gate: usize, site: usize, spin: [f32; 3]) -> Result<()> {
        if gate >= self.segment.end {
            self.changes[site].spin = spin;
            return Ok(());
        }
        let earlier = std::mem::replace(&mut self.latest[site], self.changes.len() as u32);
        self.changes.extend_from_slice(&[Change { gate: gate as u32, earlier, spin }])
    }
}

/// The sites on which a key has bits, and those bits.
#[inline(always)]
fn letters(key: &[u64]) -> impl Iterator<Item = (usize, usize)> {
    key.iter().enumerate().flat_map(|(place, &word)| {
        let of_bit = move |bit: usize| (WORD_SITES * place + bit / 2, (word >> bit & 3) as usize);
        set_bits((word | word >> 1) & FIRST_BITS).map(of_bit)
    })
}

#[inline(always)]
fn product(key: &[u64], mut spin_of: impl FnMut(usize) -> [f32; 3]) -> f64 {
    let times = |product: f64, (site, letter): (usize, usize)| {
        Some(product * f64::from(spin_of(site)[letter - 1])).filter(|product| product.abs() >= NEGLIGIBLE)
    };
    letters(key).try_fold(1.0, times).unwrap_or(0.0)
}
