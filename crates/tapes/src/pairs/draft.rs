//! What a term's own rank holds of a tape until it is compiled.

use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::arrays;

/// A term in a pair that was kept.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct End {
    pub slot: u32,
    pub layer: u32,
    /// Twice the pair's tag, and 1 for its second term.
    pub mark: u32,
}

impl End {
    pub fn is_first(&self) -> bool {
        self.mark.is_multiple_of(2)
    }
}

/// Where and when a term's value is next needed.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Use {
    /// A hash of the rank.
    pub hash: u32,
    /// A place in that rank's values.
    pub place: u32,
    pub layer: u32,
}

hashferry_core::engine::versioned_elements!(End, Use);

impl Use {
    pub const NEVER: Self = Self { hash: 0, place: u32::MAX, layer: 0 };

    pub fn is_never(&self) -> bool {
        self.place == u32::MAX
    }
}

arrays! {
    pub struct Draft {
        /// The generator of each layer.
        shifts: u64,
        /// A byte for each slot. It is 0 between two recorded layers, and 1 while pruning if the term is needed.
        flags: u8,
        /// In order of their layers, which is descending until pruning ends.
        ends: End,
        /// The kept pairs of each layer. Until pruning ends, only this rank's.
        pairs: u64,
        /// For each slot, its first use in the stages that are compiled.
        uses: Use,
    }
}
