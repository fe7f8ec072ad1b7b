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

/// Requests that are yet to be sent.
pub struct Requests {
    ids: Ids,
    /// For each, the rank that it goes to.
    pub ranks: Buffer<u32>,
    pub requests: Buffer<Request>,
}

impl Requests {
    pub fn new(world: &World) -> Self {
        Self { ids: Ids::of(world), ranks: Buffer::new(world.budget()), requests: Buffer::new(world.budget()) }
    }

    pub fn push(&mut self, visit_id: u64, user: User) -> Result<()> {
        self.extend([(visit_id, user)].into_iter())
    }

    #[inline(always)]
    pub fn extend(&mut self, new: impl ExactSizeIterator<Item = (u64, User)>) -> Result<()> {
        let (ranks, requests, ids) = (self.ranks.extend_by(new.len())?, self.requests.extend_by(new.len())?, self.ids);
        for ((visit_id, user), (to, request)) in new.zip(ranks.iter_mut().zip(requests)) {
            let (rank, visit) = ids.split(visit_id);
            (*to, *request) = (rank, Request { visit: visit as u32, user });
        }
        Ok(())
    }

    pub fn len(&self) -> usize {
        self.ranks.len()
    }

    pub fn clear(&mut self) {
        self.ranks.clear();
        self.requests.clear();
    }
}
