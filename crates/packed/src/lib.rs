//! The forms in which hashferry's engines store and look up keys and small numbers.

#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(target_arch = "x86_64")]
mod avx512;
pub mod batch;
pub mod bits;
pub mod by_byte;
pub mod columns;
pub mod dealt;
pub mod folded;
pub mod forest;
pub mod key;
pub mod linear;
pub mod picked;
pub mod posting;
pub mod rounding;
pub mod span;
#[cfg(target_arch = "x86_64")]
pub mod ssse3;
pub mod tables;
pub mod unaligned;
pub mod ways;
pub mod wide;
