//! Table lookups for a block of terms at once: the workload's only hand-written vector code.
//!
//! Each lookup has a version for the processors on which it is fastest, and all versions give the same bits.
#![allow(unsafe_code)]

#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(target_arch = "x86_64")]
mod avx512;
mod factors;
mod linear;

pub use self::factors::{Masks, Product, Span, Sum, Tables};
pub use self::linear::LinearMap;
use super::limits::LANES;

/// One value for each term of a block.
pub type Lanes<T> = [T; LANES];

/// Fills lanes from the front, and the rest with zeros.
#[inline(always)]
pub fn lanes<T: Copy + Default>(items: impl Iterator<Item = T>) -> Lanes<T> {
    let mut lanes = [T::default(); LANES];
    lanes.iter_mut().zip(items).for_each(|(lane, item)| *lane = item);
    lanes
}

/// One half of a word of a key, counting the low half of each word first.
#[inline(always)]
pub fn half(words: &[u64], at: usize) -> u32 {
    let halves: &[[u32; 2]] = zerocopy::transmute_ref!(words);
    halves.as_flattened()[at ^ usize::from(cfg!(target_endian = "big"))]
}
