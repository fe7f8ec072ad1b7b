//! Between the record and the plan: kept groups in a form that can be sent, and the requests that join the stages.

use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use crate::propagator::data::bits::low_bits;
use crate::propagator::data::forest::Pair;
use crate::propagator::record::Ids;
use crate::{Budget, Buffer, Combine, Records, Result, World, first_hash};

const INPUT_BITS: u32 = 40;

/// Who needs a visit's output: a stage, and the id of an input there. It is 0 if nobody does.
#[derive(Clone, Copy, PartialEq, Eq, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C, packed(4))]
pub struct User(u64);

impl User {
    pub const NOBODY: Self = Self(0);

    #[inline(always)]
    pub fn new(stage: usize, input_id: u64) -> Self {
        Self((stage as u64) << INPUT_BITS | input_id)
    }

    #[inline(always)]
    pub fn stage(self) -> usize {
        (self.0 >> INPUT_BITS) as usize
    }

    #[inline(always)]
    pub fn input_id(self) -> u64 {
        self.0 & low_bits(INPUT_BITS)
    }
}

/// Tells the rank of a visit, by its number there, who needs its output.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub struct Request {
    pub visit: u32,
    pub user: User,
}

/// Requests that are yet to be sent.
pub struct Requests {
    ids: Ids,
    hashes: Buffer<u32>,
    requests: Buffer<Request>,
}

impl Requests {
    pub fn new(world: &World) -> Self {
        Self { ids: Ids::of(world), hashes: Buffer::new(world.budget()), requests: Buffer::new(world.budget()) }
    }

    #[inline(always)]
    pub fn push(&mut self, visit_id: u64, user: User) -> Result<()> {
        let (hash, visit) = self.ids.split(visit_id);
        self.hashes.push(hash)?;
        self.requests.push(Request { visit: visit as u32, user })
    }

    pub fn len(&self) -> usize {
        self.hashes.len()
    }

    /// Appends those that arrive here.
    pub fn send(&mut self, world: &mut World, arrived: &mut Buffer<Request>) -> Result<()> {
        let records = Records::fixed(&self.hashes, &self.requests, 1);
        world.open_round(records, Combine::No, |requests| arrived.extend_from_slice(requests.elements()))?;
        self.hashes.clear();
        self.requests.clear();
        Ok(())
    }
}

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C, packed(4))]
pub struct KeptVisit {
    /// How far back its parent is, above the 6 bits of the gate that leads from there. It is 0 for a root.
    pub step: u32,
    /// The id of the term's visit before, or 0. In stage 0, the bits of its coefficient.
    pub earlier: u64,
    pub user: User,
}

/// Some groups, one after another.
#[derive(Clone, Copy)]
pub struct Piece<'a> {
    pub visits: &'a [KeptVisit],
    /// In order of gates.
    pub pairs: &'a [Pair],
    /// Those of the roots, packed.
    pub keys: &'a [u8],
}

/// Each piece is its three lengths and its three parts, filled up to a multiple of 4 bytes.
pub struct Pieces {
    bytes: Buffer<u8>,
    lengths: Buffer<u32>,
    /// The visits and pairs in them.
    pub size: u64,
}

impl Pieces {
    pub fn new(budget: &Budget) -> Self {
        Self { bytes: Buffer::new(budget), lengths: Buffer::new(budget), size: 0 }
    }

    pub fn clear(&mut self) {
        self.bytes.clear();
        self.lengths.clear();
        self.size = 0;
    }

    pub fn push(&mut self, piece: Piece<'_>) -> Result<()> {
        let (start, lengths) = (self.bytes.len(), [piece.visits.len(), piece.pairs.len(), piece.keys.len()]);
        let lengths = lengths.map(|length| length as u32);
        for part in [lengths.as_bytes(), piece.visits.as_bytes(), piece.pairs.as_bytes(), piece.keys] {
            self.bytes.extend_from_slice(part)?;
        }
        self.bytes.resize(self.bytes.len().next_multiple_of(4), 0)?;
        self.size += (piece.visits.len() + piece.pairs.len()) as u64;
        self.lengths.push((self.bytes.len() - start) as u32)
    }

    pub fn iter(&self) -> impl Iterator<Item = Piece<'_>> {
        let mut rest = &self.bytes[..];
        std::iter::from_fn(move || {
            let ([visits, pairs, keys], parts) = <[u32; 3]>::read_from_prefix(rest).ok()?;
            let (visits, parts) = <[KeptVisit]>::ref_from_prefix_with_elems(parts, visits as usize).ok()?;
            let (pairs, parts) = <[Pair]>::ref_from_prefix_with_elems(parts, pairs as usize).ok()?;
            rest = &parts[(keys as usize).next_multiple_of(4)..];
            Some(Piece { visits, pairs, keys: &parts[..keys as usize] })
        })
    }

    pub fn byte_count(&self) -> u64 {
        self.bytes.len() as u64
    }

    /// Sends them to a rank, and takes those that are sent here in their place. All ranks must call it.
    pub fn send_to(&mut self, world: &mut World, rank: u32) -> Result<()> {
        let hashes = vec![first_hash(rank, world.size()) as u32; self.lengths.len()];
        let mut all = Buffer::new(world.budget());
        let records = Records::ragged(&hashes, &self.bytes, &self.lengths);
        world.open_round(records, Combine::No, |pieces| all.extend_from_slice(pieces.elements()))?;
        self.bytes = all;
        self.size = self.iter().map(|piece| (piece.visits.len() + piece.pairs.len()) as u64).sum();
        Ok(())
    }
}
