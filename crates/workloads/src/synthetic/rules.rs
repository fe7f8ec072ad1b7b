//! What the job's definition says: who sends, to whom, and with what weight.

use std::ops::Range;

use hashferry::{Buffer, LinearHash, Result, Targets};
use multiversion::multiversion;

use crate::job::{Pattern, SyntheticJob};

/// Phases count modulo this.
pub(super) const TURN: u64 = 1 << 32;

/// The keys that go through several loops together, and stay in the first-level cache meanwhile.
pub(super) const CACHED_KEYS: usize = 512;

/// What each draw is for.
#[derive(Clone, Copy)]
pub(super) enum Tag {
    Phase = 1,
    WindowStart,
    WindowWidth,
    Shift,
    Destination,
    Reach,
    Initial,
    Weight,
    Readout,
    AdjointReadout,
}

#[inline(always)]
pub(super) fn mix(x: u64) -> u64 {
    let x = x.wrapping_add(0x9E37_79B9_7F4A_7C15);
    let x = (x ^ x >> 30).wrapping_mul(0xBF58_476D_1CE4_E5B9);
    let x = (x ^ x >> 27).wrapping_mul(0x94D0_49BB_1331_11EB);
    x ^ x >> 31
}

/// The draws of one tag.
#[derive(Clone, Copy)]
pub(super) struct Draw(u64);

impl Draw {
    #[inline(always)]
    pub fn at(self, a: u64, b: u64) -> u64 {
        mix(mix(self.0.wrapping_add(a)).wrapping_add(b))
    }

    /// Draws for many keys. One long chain of multiplications would leave the processor idle, so each mix has a loop.
    pub fn at_each(self, keys: &[u64], b: u64, draws: &mut [u64]) {
        self.at_each_tagged(keys, b, &[], draws);
    }

    /// Like [`at_each`](Self::at_each), with each key's tag added to `b`, if there are tags.
    #[inline]
    pub fn at_each_tagged(self, keys: &[u64], b: u64, tags: &[u32], draws: &mut [u64]) {
        mix_twice(self.0, keys, b, tags, draws);
    }

    #[inline(always)]
    pub fn phase(self, key: u64) -> u32 {
        self.at(key, 0) as u32
    }
}

#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
fn mix_twice(seed: u64, keys: &[u64], b: u64, tags: &[u32], draws: &mut [u64]) {
    let draws = &mut draws[..keys.len()];
    draws.iter_mut().zip(keys).for_each(|(draw, &key)| *draw = mix(seed.wrapping_add(key)).wrapping_add(b));
    if tags.is_empty() {
        draws.iter_mut().for_each(|draw| *draw = mix(*draw));
    } else {
        draws.iter_mut().zip(tags).for_each(|(draw, &tag)| *draw = mix(draw.wrapping_add(tag.into())));
    }
}

pub(super) fn targets(job: &SyntheticJob) -> Targets {
    match job.pattern {
        Pattern::Xor => Targets::Shifted,
        Pattern::Uniform => Targets::Spread,
        Pattern::Zipf => Targets::Hot,
    }
}

pub(super) struct Rules {
    pub job: SyntheticJob,
    key_bits: u32,
    /// For `xor`, the linear hash of every value of each byte of a key.
    byte_hashes: Vec<[u32; 256]>,
}

impl Rules {
    pub fn new(job: &SyntheticJob) -> Self {
        let key_bits = u64::BITS - (job.terms - 1).leading_zeros();
        let mut byte_hashes = Vec::new();
        if job.pattern == Pattern::Xor {
            // The keys fill whole subspaces of the low bits, and only part of the top bit's half.
            let linear = LinearHash::spreading(64, 0, || (0..key_bits.saturating_sub(1)).map(|bit| [1 << bit]));
            let table = |byte: u32| std::array::from_fn(|value| linear.hash(&[(value as u64) << (8 * byte)]));
            byte_hashes.extend((0..key_bits.div_ceil(8)).map(table));
        }
        Self { job: *job, key_bits, byte_hashes }
    }

    pub fn draw(&self, tag: Tag) -> Draw {
        Draw(mix(self.job.seed.wrapping_add(tag as u64)))
    }

    /// Sets `hashes` to the owner hashes of `keys`.
    pub fn hash_all(&self, keys: &[u64], hashes: &mut Buffer<u32>) -> Result<()> {
        hashes.set_len(keys.len())?;
        match self.job.pattern {
            Pattern::Xor => hashes.iter_mut().zip(keys).for_each(|(hash, &key)| *hash = self.linear_hash(key)),
            _ => mixing_hashes(keys, hashes),
        }
        Ok(())
    }

    #[inline]
    pub fn linear_hash(&self, key: u64) -> u32 {
        self.byte_hashes.iter().zip(key.to_le_bytes()).fold(0, |hash, (table, byte)| hash ^ table[usize::from(byte)])
    }

    /// What `xor` moves every key by in a layer.
    pub fn shift(&self, layer: u64) -> u64 {
        self.draw(Tag::Shift).at(layer % self.job.shifts, 0) & low_bits(self.key_bits.into())
    }

    /// The first phase that sends in a layer.
    pub fn window_start(&self, layer: u64) -> u64 {
        self.draw(Tag::WindowStart).at(layer, 0) % TURN
    }

    /// How many phases send in a layer.
    pub fn window_width(&self, layer: u64) -> u64 {
        (TURN / self.job.one_in) >> (self.draw(Tag::WindowWidth).at(layer, 0) % (self.job.spread + 1))
    }

    /// The slots whose phases lie in a layer's window. `keys` is in order of phase.
    pub fn senders(&self, keys: &[u64], layer: u64) -> [Range<usize>; 2] {
        let start = self.window_start(layer);
        let end = start + self.window_width(layer);
        let phases = self.draw(Tag::Phase);
        let below = |bound: u64| keys.partition_point(|&key| u64::from(phases.phase(key)) < bound);
        [below(start)..below(end), 0..end.checked_sub(TURN).map_or(0, below)]
    }

    /// Where each key sends in a layer. A destination of `terms` or more means nowhere.
    pub fn destinations(&self, keys: &[u64], layer: u64, destinations: &mut [u64]) {
        let (draw, terms, shift) = (self.draw(Tag::Destination), self.job.terms, self.shift(layer));
        let divisor =
            Divisor::new(if self.job.pattern == Pattern::Zipf { u64::from(self.key_bits) + 1 } else { terms });
        let reaches = &mut [0; CACHED_KEYS];
        for (keys, destinations) in keys.chunks(CACHED_KEYS).zip(destinations.chunks_mut(CACHED_KEYS)) {
            match self.job.pattern {
                Pattern::Xor => {
                    destinations.iter_mut().zip(keys).for_each(|(destination, key)| *destination = key ^ shift)
                }
                Pattern::Uniform => draw_below(keys, layer, draw, divisor, destinations),
                Pattern::Zipf => {
                    draw_below(keys, layer, self.draw(Tag::Reach), divisor, reaches);
                    draw.at_each(keys, layer, destinations);
                    keep_within(reaches, terms, destinations);
                }
            }
        }
    }
}

#[inline(always)]
fn low_bits(count: u64) -> u64 {
    (1 << count) - 1
}

/// A divisor with its reciprocal, since two multiplications are faster than a division.
#[derive(Clone, Copy)]
struct Divisor {
    value: u64,
    reciprocal: u64,
}

impl Divisor {
    fn new(value: u64) -> Self {
        Self { value, reciprocal: u64::MAX / value }
    }

    /// Exact: the quotient is at most one too small.
    #[inline(always)]
    fn remainder(self, dividend: u64) -> u64 {
        let quotient = ((u128::from(dividend) * u128::from(self.reciprocal)) >> 64) as u64;
        let rest = dividend - quotient * self.value;
        rest.min(rest.wrapping_sub(self.value))
    }
}

#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
fn mixing_hashes(keys: &[u64], hashes: &mut [u32]) {
    hashes.iter_mut().zip(keys).for_each(|(hash, &key)| *hash = mixing_hash(key));
}

/// A key's owner hash, unless the pattern is `xor`.
#[inline(always)]
pub(super) fn mixing_hash(key: u64) -> u32 {
    (mix(key) >> 32) as u32
}

/// Sets each number to a key's draw modulo `divisor`.
fn draw_below(keys: &[u64], layer: u64, draw: Draw, divisor: Divisor, numbers: &mut [u64]) {
    draw.at_each(keys, layer, numbers);
    numbers[..keys.len()].iter_mut().for_each(|number| *number = divisor.remainder(*number));
}

/// Turns each draw into a destination with as many bits as its reach.
#[multiversion(targets("x86_64+avx2"))]
fn keep_within(reaches: &[u64], terms: u64, draws: &mut [u64]) {
    for (draw, &reach) in draws.iter_mut().zip(reaches) {
        // This is below twice `terms`.
        let drawn = *draw & low_bits(reach);
        *draw = if drawn < terms { drawn } else { drawn - terms };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn remainders_are_exact_up_to_the_most_terms() {
        let most = crate::job::limits::TERMS;
        let divisors = (1..70).chain((0..2000).map(|index| ((mix(index) % most) >> (index % 40)) + 1)).chain([most]);
        for divisor in divisors {
            let multiples = (0..200).map(|index| mix(index ^ divisor) >> (index % 64)).map(|any| any - any % divisor);
            let near = multiples.flat_map(|at| [at.wrapping_sub(1), at, at.wrapping_add(divisor / 2)]);
            for dividend in near.chain([u64::MAX]) {
                assert_eq!(Divisor::new(divisor).remainder(dividend), dividend % divisor, "{dividend} % {divisor}");
            }
        }
    }
}
