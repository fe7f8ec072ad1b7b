//! The bound on what a rank holds in a round that combines, or whose records are wider than the quota.
//!
//! Equal records that combine cost nothing beyond their sender, so only a pass's different records count. While those
//! stay within the quota of each pair of ranks, no message is needed. A rank that has more for some owner sends nothing
//! in that pass, and says that the round is *crowded*. Before each later pass the ranks add up what would come to every
//! relay and owner, and cut back in proportion where that is too much.

use hashferry_router::GridStage;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::combine::Combiner;
use super::{Combine, Records, Rounds};
use crate::hops::Routing;
use crate::limits::{UNIT_BYTES, quota_units, units};
use crate::memory::Buffer;
use crate::{Result, owner};

/// Shares are counted in fractions of a unit, with this many bits.
const SHARE_BITS: u32 = 16;

/// However the turns fall, a relay or an owner gets no more than so many times its room, and one sender's records.
const MOST_ROOMS: usize = 2;

impl Rounds {
    /// Whether a pass of these records keeps to the quota. If they combine, the combiner must have found their twins.
    pub(super) fn is_within_quota(&mut self, records: &Records<'_>, combine: Combine) -> Result<bool> {
        let (quota, routing) = (quota_units(self.size()), self.links.journal.routing());
        let is_small = records.len() + records.bytes.len() / UNIT_BYTES <= quota;
        if self.size() == 1 || is_small || routing == Routing::Format3 {
            return Ok(true);
        }
        if combine == Combine::No {
            // Its pass ends at the quota, so only the last record for an owner can reach beyond.
            let longest =
                || records.lengths().and_then(|lengths| lengths.iter().max()).map_or(0, |&bytes| bytes as usize);
            return Ok(routing == Routing::Format4 || units(records.width.unwrap_or_else(longest)) <= quota);
        }
        self.count_demand(records, combine)?;
        Ok(self.build.by_owner.iter().all(|&demand| demand <= quota))
    }

    /// How many of these records go into a pass of a crowded round. All ranks must call it.
    pub(super) fn admitted(
        &mut self,
        records: &Records<'_>,
        combine: Combine,
        stages: &[GridStage],
        pass: u64,
    ) -> Result<usize> {
        let size = self.size();
        let room = size as usize * quota_units(size);
        let loads = self.loads(records, combine, stages)?;
        let may_overflow = loads.iter().any(|&load| load as usize > MOST_ROOMS * room);

        // A share of less than one record is rounded up as often as it is large, so that wide records get their turn.
        let chance = xxh3_64_with_seed(&self.rank().to_le_bytes(), pass) as u32;
        for (owner, share) in self.build.by_owner.iter_mut().enumerate() {
            let load = heaviest(&loads, stages, owner).max(room);
            *share = ((*share as u128 * room as u128) << SHARE_BITS).div_ceil(load as u128) as usize;
        }
        let first_refused = costs(records, combine, &self.build.combiner, size).position(|(owner, cost)| {
            let (share, cost) = (&mut self.build.by_owner[owner], cost << SHARE_BITS);
            let is_refused = cost > 0 && *share <= ((cost as u128 * u128::from(chance)) >> u32::BITS) as usize;
            *share = share.saturating_sub(cost);
            is_refused
        });
        let (drawn, _) = records.split_at(first_refused.unwrap_or(records.len()));
        if !may_overflow || self.links.journal.routing() <= Routing::Format4 {
            return Ok(drawn.len());
        }

        // Too many may have drawn the same turn. They then draw again in the next pass.
        drop(loads);
        let mut others = self.loads(&drawn, combine, stages)?;
        // A sender's own records are drawn together, so they must not hold each other back.
        for (owner, &demand) in self.build.by_owner.iter().enumerate() {
            places(stages, size as usize, owner).for_each(|place| others[place] -= demand as u32);
        }
        let first_refused = costs(&drawn, combine, &self.build.combiner, size)
            .position(|(owner, _)| heaviest(&others, stages, owner) > MOST_ROOMS * room);
        Ok(first_refused.unwrap_or(drawn.len()))
    }

    /// The units that each rank would hold after each hop, if all ranks sent their `records`. All ranks must call it.
    fn loads(&mut self, records: &Records<'_>, combine: Combine, stages: &[GridStage]) -> Result<Buffer<u32>> {
        self.count_demand(records, combine)?;
        let mut loads = Buffer::<u32>::named(&self.budget, "a crowded round");
        let size = self.size() as usize;
        loads.resize(stages.len() * size, 0)?;
        for (owner, &demand) in self.build.by_owner.iter().enumerate() {
            // A pass is one record of up to 4 GiB beyond its usual units, so it fits.
            places(stages, size, owner).for_each(|place| loads[place] += demand as u32);
        }
        self.add_up_within_round(&mut loads).map(|()| loads)
    }

    /// Leaves the units of each owner's different records in `by_owner`.
    fn count_demand(&mut self, records: &Records<'_>, combine: Combine) -> Result<()> {
        let size = self.size();
        self.build.by_owner.clear();
        self.build.by_owner.resize(size as usize, 0)?;
        let demands = &mut self.build.by_owner[..];
        costs(records, combine, &self.build.combiner, size).for_each(|(owner, cost)| demands[owner] += cost);
        Ok(())
    }

    fn add_up_within_round(&mut self, loads: &mut [u32]) -> Result<()> {
        self.links.leave_round();
        let outcome = self.all_reduce(loads, u32::saturating_add);
        self.links.enter_round(self.round).and(outcome)
    }
}

/// Where the loads of the ranks on the way to an owner lie.
fn places(stages: &[GridStage], size: usize, owner: usize) -> impl Iterator<Item = usize> {
    stages.iter().zip((0..).step_by(size)).map(move |(stage, row)| row + stage.holder(owner as u32) as usize)
}

/// The largest load on the way to an owner.
fn heaviest(loads: &[u32], stages: &[GridStage], owner: usize) -> usize {
    places(stages, loads.len() / stages.len(), owner).map(|place| loads[place] as usize).max().unwrap_or(0)
}

/// Each record's owner, and its units unless it is combined with an earlier one.
fn costs<'a>(
    records: &'a Records<'_>,
    combine: Combine,
    combiner: &'a Combiner,
    size: u32,
) -> impl Iterator<Item = (usize, usize)> + 'a {
    let (each, lengths) = (records.width.map(units), records.marks.unwrap_or_default());
    let twins = if combine == Combine::Equal { combiner.twins() } else { &[] };
    records.hashes.iter().enumerate().map(move |(index, &hash)| {
        let cost = each.unwrap_or_else(|| units(lengths[index] as usize));
        let is_repeat = twins.get(index).is_some_and(|&twin| twin as usize != index);
        (owner(hash, size) as usize, cost * usize::from(!is_repeat))
    })
}
