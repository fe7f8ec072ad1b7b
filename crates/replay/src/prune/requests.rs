//! The requests that join the stages: an input asks its term's visit before for the value.

use hashferry_core::engine::require;
use hashferry_core::{Buffer, Result, World};
use hashferry_packed::bits::{low_bits, width_of};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use crate::record::Ids;

/// The bits of a [`User`] below its stage. From 1,024 ranks to 16,384 they grow, so that a slot keeps 30.
#[inline(always)]
fn input_bits(ids: Ids) -> u32 {
    (30 + rank_bits(ids)).clamp(40, 44)
}

/// Refuses a stage, or so many inputs on one rank, that a [`User`] could not name them.
pub fn check_room(stage: usize, inputs: u64, ids: Ids) -> Result<()> {
    let (stage_bits, slot_bits) = (u64::BITS - input_bits(ids), u32::BITS.min(input_bits(ids) - rank_bits(ids)));
    require!(stage >> stage_bits == 0, "a build on so many processes has under 2^{stage_bits} stages");
    require!(inputs >> slot_bits == 0, "each of {} processes has under 2^{slot_bits} inputs in a replay", ids.size);
    Ok(())
}

/// Who needs a visit's output: a stage, and the slot and the rank of an input there. It is 0 if nobody does.
#[derive(Clone, Copy, PartialEq, Eq, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C, packed(4))]
pub struct User(u64);

#[inline(always)]
pub fn rank_bits(ids: Ids) -> u32 {
    width_of(u64::from(ids.size) - 1)
}

impl User {
    pub const NOBODY: Self = Self(0);

    /// The input with this slot on this rank.
    #[inline(always)]
    pub fn new(stage: usize, slot: u64, ids: Ids) -> Self {
        Self::on(ids.rank, stage, slot, ids)
    }

    /// The same on any rank.
    #[inline(always)]
    pub fn on(rank: u32, stage: usize, slot: u64, ids: Ids) -> Self {
        Self((stage as u64) << input_bits(ids) | slot << rank_bits(ids) | u64::from(rank))
    }

    #[inline(always)]
    pub fn stage(self, ids: Ids) -> usize {
        (self.0 >> input_bits(ids)) as usize
    }

    /// Its rank and its slot.
    #[inline(always)]
    pub fn input(self, ids: Ids) -> (u32, u32) {
        ((self.0 & low_bits(rank_bits(ids))) as u32, ((self.0 & low_bits(input_bits(ids))) >> rank_bits(ids)) as u32)
    }
}

/// Tells the rank of a visit, by its number there, who needs its output.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C, packed)]
pub struct Request {
    pub visit: u32,
    pub user: User,
}

/// Requests, each with the rank that it goes to.
pub struct Addressed<T> {
    pub ranks: Buffer<u32>,
    pub requests: Buffer<T>,
}

/// Requests that are yet to be sent.
pub struct Requests {
    pub ids: Ids,
    /// The inputs of the stage at hand have the slots from this one on, and each asks one of the `own` visits.
    pub first_slot: u32,
    pub own: Addressed<u32>,
    /// Those of the value, and those that visits with no kept pair hand on.
    pub others: Addressed<Request>,
}

impl Requests {
    pub fn new(world: &World) -> Self {
        let budget = world.budget();
        Self {
            ids: Ids::of(world),
            first_slot: 0,
            own: Addressed { ranks: Buffer::new(budget), requests: Buffer::new(budget) },
            others: Addressed { ranks: Buffer::new(budget), requests: Buffer::new(budget) },
        }
    }

    pub fn push(&mut self, visit_id: u64, user: User) -> Result<()> {
        let (rank, visit) = self.ids.split(visit_id);
        self.others.ranks.push(rank)?;
        self.others.requests.push(Request { visit: visit as u32, user })
    }

    /// Asks some visits, by their ids, for the inputs from a slot on. Those follow the last that were asked for.
    #[inline(always)]
    pub fn ask_for_inputs(&mut self, first_slot: u32, visit_ids: impl ExactSizeIterator<Item = u64>) -> Result<()> {
        self.first_slot = first_slot - self.own.ranks.len() as u32;
        let (Addressed { ranks, requests }, ids) = (&mut self.own, self.ids);
        let (ranks, requests) = (ranks.extend_by(visit_ids.len())?, requests.extend_by(visit_ids.len())?);
        for (visit_id, (to, request)) in visit_ids.zip(ranks.iter_mut().zip(requests)) {
            let (rank, visit) = ids.split(visit_id);
            (*to, *request) = (rank, visit as u32);
        }
        Ok(())
    }

    pub fn len(&self) -> usize {
        self.own.ranks.len() + self.others.ranks.len()
    }

    pub fn release(&mut self) {
        [&mut self.own.ranks, &mut self.own.requests, &mut self.others.ranks].into_iter().for_each(Buffer::release);
        self.others.requests.release();
    }

    pub fn clear(&mut self) {
        self.own.ranks.clear();
        self.own.requests.clear();
        self.others.ranks.clear();
        self.others.requests.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_user_is_kept_whole_or_refused() {
        for (processes, stage_bits, slot_bits) in [(1, 24, 32), (1024, 24, 30), (4096, 22, 30), (16_384, 20, 30)] {
            let (ids, stage, slot) = (Ids::new(processes - 1, processes), (1 << stage_bits) - 2, low_bits(slot_bits));
            let user = User::new(stage, slot, ids);
            assert_eq!((user.stage(ids), user.input(ids)), (stage, (ids.rank, slot as u32)));
            assert!(check_room(stage, slot, ids).is_ok());
            assert!(check_room(stage + 2, slot, ids).is_err() && check_room(stage, slot + 1, ids).is_err());
        }
    }
}
