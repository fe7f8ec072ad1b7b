//! Vector kernels that take a batch of packed keys through [linear maps](crate::key::KeyMaps). All give the same bits.

#[cfg_attr(not(target_arch = "x86_64"), path = "no_shuffles.rs")]
mod avx2;
#[cfg_attr(not(target_arch = "x86_64"), path = "no_gfni.rs")]
mod gfni;
mod planes;

pub use self::gfni::Gfni;
pub use self::planes::Planes;
use crate::key::{Images, MAPS};

/// Keys that are handled together: enough to hide the latency of memory, and few enough for the stack.
pub const BATCH: usize = 256;

/// For each map, the images of a batch of keys.
#[repr(align(64))]
pub struct Columns(pub [[u64; BATCH]; MAPS]);

impl Columns {
    /// All are 0.
    pub const EMPTY: Self = Self([[0; BATCH]; MAPS]);

    /// Those of one key.
    #[inline(always)]
    pub fn of(&self, entry: usize) -> Images {
        [self.0[0][entry], self.0[1][entry], self.0[2][entry], self.0[3][entry]]
    }
}

/// What one byte of a key adds to each byte of each image, as matrices of 8 x 8 bits.
pub type ByteMatrices = [[u64; 8]; MAPS];
