//! Between the record and the plan: the kept groups that become one block.

use hashferry_core::{Budget, Buffer};
use hashferry_packed::forest::Pair;
use hashferry_packed::key;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::requests::User;
use crate::window::Window;

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C, packed(4))]
pub struct KeptVisit {
    /// The id of the term's visit before, or 0. In stage 0, the bits of its coefficient.
    pub earlier: u64,
    pub user: User,
    /// The gates that lead to its key from another, and the number of that.
    pub path: u64,
    pub key: u32,
}

/// The visits of all its groups are numbered as one.
pub struct Draft {
    pub words: usize,
    pub visits: Buffer<KeptVisit>,
    /// Those of each group are in order of gates.
    pub pairs: Buffer<Pair>,
    /// A packed key for each group.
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
