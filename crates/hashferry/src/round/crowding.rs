//! The bound on what a rank holds in a round that combines.
//!
//! Equal records cost nothing beyond their sender, so only a pass's different records count. While those stay within
//! the quota of each pair of ranks, no message is needed. A rank that has more for some owner sends nothing in that
//! pass, and says that the round is *crowded*. Before each later pass the ranks add up what would come to every relay
//! and owner, and cut back in proportion where that is too much.

use hashferry_router::GridStage;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Records;
use super::combine::Combiner;
use crate::limits::{UNIT_BYTES, quota_units, units};
use crate::memory::Buffer;
use crate::{Result, World, owner};

/// Shares are counted in fractions of a unit, with this many bits.
const SHARE_BITS: u32 = 16;

impl World {
    /// Whether a pass of these records keeps to the quota. The combiner must have found their twins.
    pub(super) fn is_within_quota(&mut self, records: &Records<'_>) -> Result<bool> {
        let quota = quota_units(self.size());
        if self.size() == 1 || records.len() + records.bytes.len() / UNIT_BYTES <= quota {
            return Ok(true);
        }
        self.count_demand(records)?;
        Ok(self.build.by_owner.iter().all(|&demand| demand <= quota))
    }

    /// How many of these records go into a pass of a crowded round. All ranks must call it.
    pub(super) fn admitted(&mut self, records: &Records<'_>, stages: &[GridStage], pass: u64) -> Result<usize> {
        let size = self.size();
        self.count_demand(records)?;
        let places = |owner: usize| {
            let rows = (0..).step_by(size as usize);
            stages.iter().zip(rows).map(move |(stage, row)| row + stage.holder(owner as u32) as usize)
        };
        let mut loads = Buffer::<u32>::named(&self.budget, "a crowded round");
        loads.resize(stages.len() * size as usize, 0)?;
        for (owner, &demand) in self.build.by_owner.iter().enumerate() {
            // A pass is one record of up to 4 GiB beyond its usual units, so it fits.
            places(owner).for_each(|place| loads[place] += demand as u32);
        }
        self.add_up_within_round(&mut loads)?;

        // A share of less than one record is rounded up as often as it is large, so that wide records get their turn.
        let chance = xxh3_64_with_seed(&self.rank().to_le_bytes(), pass) as u32;
        let room = size as usize * quota_units(size);
        for (owner, share) in self.build.by_owner.iter_mut().enumerate() {
            let load = places(owner).map(|place| loads[place] as usize).fold(room, usize::max);
            *share = ((*share as u128 * room as u128) << SHARE_BITS).div_ceil(load as u128) as usize;
        }
        let mut costs = costs(records, &self.build.combiner, size);
        let first_refused = costs.position(|(owner, cost)| {
            let (share, cost) = (&mut self.build.by_owner[owner], cost << SHARE_BITS);
            let is_refused = cost > 0 && *share <= ((cost as u128 * u128::from(chance)) >> u32::BITS) as usize;
            *share = share.saturating_sub(cost);
            is_refused
        });
        Ok(first_refused.unwrap_or(records.len()))
    }

    /// Leaves the units of each owner's different records in `by_owner`.
    fn count_demand(&mut self, records: &Records<'_>) -> Result<()> {
        let size = self.size();
        self.build.by_owner.clear();
        self.build.by_owner.resize(size as usize, 0)?;
        let demands = &mut self.build.by_owner[..];
        costs(records, &self.build.combiner, size).for_each(|(owner, cost)| demands[owner] += cost);
        Ok(())
    }

    fn add_up_within_round(&mut self, loads: &mut [u32]) -> Result<()> {
        self.links.leave_round();
        let outcome = self.all_reduce(loads, u32::saturating_add);
        self.links.enter_round(self.round).and(outcome)
    }
}

/// Each record's owner, and its units unless it repeats an earlier one.
fn costs<'a>(records: &'a Records<'_>, combiner: &'a Combiner, size: u32) -> impl Iterator<Item = (usize, usize)> + 'a {
    let (each, lengths) = (records.width.map(units), records.marks.unwrap_or_default());
    records.hashes.iter().zip(combiner.twins()).enumerate().map(move |(index, (&hash, &twin))| {
        let cost = each.unwrap_or_else(|| units(lengths[index] as usize));
        (owner(hash, size) as usize, cost * usize::from(twin as usize == index))
    })
}
