//! The requests that join the stages: an input asks its term's visit before for the value.

use hashferry_core::{Buffer, Result, World};
use hashferry_packed::bits::{low_bits, width_of};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use crate::record::Ids;

const INPUT_BITS: u32 = 40;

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
        Self((stage as u64) << INPUT_BITS | slot << rank_bits(ids) | u64::from(rank))
    }

    #[inline(always)]
    pub fn stage(self) -> usize {
        (self.0 >> INPUT_BITS) as usize
    }

    /// Its rank and its slot.
    #[inline(always)]
    pub fn input(self, ids: Ids) -> (u32, u32) {
        ((self.0 & low_bits(rank_bits(ids))) as u32, ((self.0 & low_bits(INPUT_BITS)) >> rank_bits(ids)) as u32)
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

    pub fn clear(&mut self) {
        self.own.ranks.clear();
        self.own.requests.clear();
        self.others.ranks.clear();
        self.others.requests.clear();
    }
}
