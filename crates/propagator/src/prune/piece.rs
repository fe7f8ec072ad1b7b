//! Between the record and the plan: kept visits and pairs, in a form that can be sent.

use hashferry_core::{Budget, Buffer, Combine, Records, Result, World, first_hash};
use hashferry_packed::forest::Pair;
use hashferry_packed::key;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use super::requests::User;
use crate::limits::block_visits;
use crate::window::Window;

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C, packed(4))]
pub struct KeptVisit {
    /// The id of the term's visit before, or 0. In stage 0, the bits of its coefficient.
    pub earlier: u64,
    pub user: User,
    /// The gates that lead to its key from another, and the number of that.
    pub path: u64,
    pub key: u32,
}

/// What is kept of one recorded block.
#[derive(Clone, Copy)]
pub struct Piece<'a> {
    pub visits: &'a [KeptVisit],
    /// In order of gates.
    pub pairs: &'a [Pair],
    /// Packed.
    pub keys: &'a [u8],
}

/// The pieces that become one block of the plan, numbered as one.
pub struct Draft {
    pub words: usize,
    pub visits: Buffer<KeptVisit>,
    pub pairs: Buffer<Pair>,
    pub keys: Buffer<u8>,
    pub key_starts: Buffer<u32>,
}

impl Draft {
    pub fn new(budget: &Budget, words: usize) -> Self {
        let (keys, key_starts) = (Buffer::new(budget), Buffer::new(budget));
        Self { words, visits: Buffer::new(budget), pairs: Buffer::new(budget), keys, key_starts }
    }

    pub fn clear(&mut self) {
        self.visits.clear();
        self.pairs.clear();
        self.keys.clear();
        self.key_starts.clear();
    }

    /// Whether a piece of so many visits still goes into this block.
    pub fn has_room(&self, visits: usize) -> bool {
        self.visits.is_empty() || self.visits.len() + visits <= block_visits(self.words)
    }

    pub fn as_piece(&self) -> Piece<'_> {
        Piece { visits: &self.visits, pairs: &self.pairs, keys: &self.keys }
    }

    pub fn append(&mut self, piece: Piece<'_>) -> Result<()> {
        let (first, first_key, mut at) = (self.visits.len() as u32, self.key_starts.len() as u32, self.keys.len());
        for (to, &visit) in self.visits.extend_by(piece.visits.len())?.iter_mut().zip(piece.visits) {
            *to = KeptVisit { key: first_key + visit.key, ..visit };
        }
        for (to, pair) in self.pairs.extend_by(piece.pairs.len())?.iter_mut().zip(piece.pairs) {
            *to = Pair { from: first + pair.from, to: first + pair.to, gate: pair.gate };
        }
        self.keys.extend_from_slice(piece.keys)?;
        while at < self.keys.len() {
            self.key_starts.push(at as u32)?;
            at += key::length(&self.keys[at..], self.words);
        }
        Ok(())
    }

    /// The bytes from a packed key on.
    #[inline(always)]
    pub fn packed_key(&self, number: u32) -> &[u8] {
        &self.keys[self.key_starts[number as usize] as usize..]
    }

    #[inline(always)]
    pub fn copy_key(&self, visit: u32, window: &Window, key: &mut [u64]) {
        let visit = self.visits[visit as usize];
        key::unpack(self.packed_key(visit.key), key);
        window.walk(key, visit.path);
    }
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
