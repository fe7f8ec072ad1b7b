//! Who a shift can pair a rank with, and which shifts get direct links.

use serde::{Deserialize, Serialize};

use crate::limits::DIRECT_SHIFTS;
use crate::owner::{first_hash, owner};

/// The owners of `hash ^ shift` over all hashes that `rank` owns, ascending. The relation is mutual.
pub(super) fn partners(rank: u32, size: u32, shift: u32) -> Vec<u32> {
    let (mut start, end) = (first_hash(rank, size), first_hash(rank + 1, size));
    let mut partners = Vec::new();
    // XOR maps an aligned block of hashes onto another such block.
    while start < end {
        let span = 1u64 << start.trailing_zeros().min((end - start).ilog2());
        let image = (start ^ u64::from(shift)) & !(span - 1);
        partners.extend(owner(image as u32, size)..=owner((image + span - 1) as u32, size));
        start += span;
    }
    partners.sort_unstable();
    partners.dedup();
    partners
}

/// The first shifts of a job, up to a cap. Every rank sees the same sequence, so all agree without a word.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DirectShifts {
    /// Sorted. Shifts with the same leading bits lead to the same few ranks, and count as one.
    leading_bits: Vec<u32>,
}

impl DirectShifts {
    /// Whether a shift is among them. It joins them if there is room.
    pub fn admit(&mut self, shift: u32, size: u32) -> bool {
        let leading = owner(shift, size.next_power_of_two());
        match self.leading_bits.binary_search(&leading) {
            Ok(_) => true,
            Err(_) if self.leading_bits.len() == DIRECT_SHIFTS => false,
            Err(at) => {
                self.leading_bits.insert(at, leading);
                true
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { cases: 4096, rng_seed: RngSeed::Fixed(2), ..Default::default() })]

        #[test]
        fn partners_are_few_mutual_and_complete(size in 1u32..20_000, hash: u32, shift: u32) {
            let rank = owner(hash, size);
            let found = partners(rank, size, shift);
            prop_assert!(found.contains(&owner(hash ^ shift, size)));
            prop_assert!(found.len() <= if size.is_power_of_two() { 1 } else { 6 }, "{} partners", found.len());
            prop_assert!(found.iter().all(|&other| partners(other, size, shift).contains(&rank)));
        }
    }
}
