//! Between the record and the plan: the kept groups that become one block.

use hashferry_core::{Budget, Buffer};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::requests::User;

/// What a visit takes, with its path.
pub const VISIT_BYTES: usize = 28;

#[derive(Clone, Copy, Debug, PartialEq, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct KeptPair {
    pub ends: [u32; 2],
    /// Four times its gate, plus 1 if its first end has been in a pair before, and 2 if its second has. Any tag lies above.
    pub class: u32,
}

/// The visits of all its groups are numbered as one, as their pairs first name them.
pub struct Draft {
    pub words: usize,
    /// For each visit: the id of the term's visit before, or 0. In stage 0, the bits of its coefficient.
    pub earlier: Buffer<u64>,
    pub users: Buffer<User>,
    pub groups: Buffer<u32>,
    /// Those of each group are in order of gates.
    pub pairs: Buffer<KeptPair>,
    /// The first end of each pair that names two new visits, and the packed paths from their groups' keys.
    pub openers: Buffer<u32>,
    pub paths: Buffer<u8>,
    /// A packed key for each group.
    pub keys: Buffer<u8>,
    pub key_starts: Buffer<u32>,
}

impl Draft {
    pub fn new(budget: &Budget, words: usize) -> Self {
        let ([groups, openers, key_starts], [paths, keys]) =
            ([(); 3].map(|()| Buffer::new(budget)), [(); 2].map(|()| Buffer::new(budget)));
        let (earlier, users, pairs) = (Buffer::new(budget), Buffer::new(budget), Buffer::new(budget));
        Self { words, earlier, users, groups, pairs, openers, paths, keys, key_starts }
    }

    pub fn clear(&mut self) {
        self.earlier.clear();
        self.users.clear();
        self.pairs.clear();
        [&mut self.groups, &mut self.openers, &mut self.key_starts].into_iter().for_each(Buffer::clear);
        [&mut self.paths, &mut self.keys].into_iter().for_each(Buffer::clear);
    }

    pub fn release(&mut self) {
        self.earlier.release();
        self.users.release();
        self.pairs.release();
        [&mut self.groups, &mut self.openers, &mut self.key_starts].into_iter().for_each(Buffer::release);
        [&mut self.paths, &mut self.keys].into_iter().for_each(Buffer::release);
    }

    /// The bytes from a packed key on.
    #[inline(always)]
    pub fn packed_key(&self, number: u32) -> &[u8] {
        &self.keys[self.key_starts[number as usize] as usize..]
    }
}
