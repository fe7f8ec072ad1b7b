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
pub(crate) struct DirectShifts {
    /// Sorted. Shifts with the same leading bits lead to the same few ranks, and count as one.
    leading_bits: Vec<u32>,
}

impl DirectShifts {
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
    use crate::{Direction, Ends, Records, local};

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

    #[test]
    fn shifts_past_the_cap_are_relayed_and_replay_both_ways() {
        for (size, radix) in [(1, 16), (8, 2), (16, 4), (7, 16), (12, 3), (13, 2)] {
            let arrived = local::run(size, |world| {
                world.set_radix(radix)?;
                // No shift of so small a job has these leading bits, so none gets a direct link.
                world.rounds.direct_shifts.leading_bits = (1 << 20..).take(DIRECT_SHIFTS).collect();
                let (rank, mut total) = (world.rank(), 0);
                for shift in (0..12u32).map(|round| round.wrapping_mul(0x9E37_79B9)) {
                    let own = first_hash(rank, size)..first_hash(rank + 1, size);
                    let sent: Vec<u32> = own.step_by(1 << 24).take(10).map(|hash| hash as u32 ^ shift).collect();
                    let mut keys = Vec::<u32>::new();
                    let route = world.shift_round(shift, Records::fixed(&sent, &sent, 1), |new| {
                        keys.extend(new.elements::<u32>());
                        Ok(())
                    })?;
                    assert!(keys.iter().all(|&key| owner(key, size) == rank));
                    let layer = world.retain(&route, Ends::new(&sent), Ends::new(&keys))?;
                    let replay = world.begin(layer, Direction::Both, |ends, out| out.copy_from_slice(ends.slots))?;
                    replay.finish(|ends, values: &[u32]| {
                        assert_eq!(ends.slots, values);
                        total += values.len();
                    })?;
                }
                Ok(total)
            });
            assert_eq!(arrived.unwrap().iter().sum::<usize>(), 2 * 12 * 10 * size as usize, "P = {size}");
        }
    }
}
