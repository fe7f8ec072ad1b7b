//! Finds the root and the path of each visit of a block, and from those its [masks](super::masks).
//!
//! A pair hands both on from one end to the other. So only *openers* need them stored: the pairs that are the first of both
//! of their visits. A gate's pairs are in this order, which takes the branches out of the loops:
//!
//! | is the first pair of its first end | and of its second |
//! | --- | --- |
//! | yes | yes |
//! | no | yes |
//! | yes | no |
//! | no | no |

use std::cell::Cell;
use std::ops::Range;

use hashferry_core::{Budget, Buffer, Result};
use hashferry_packed::picked::Picked;
use multiversion::multiversion;
use wide::u64x2;

use super::block::{Block, Front, ends_of};
use super::masks::{Masker, Planes};
use super::paths;
use crate::room::{Room, Rooms};
use crate::window::before;

pub struct Groups {
    /// For each visit.
    roots: Buffer<u32>,
    paths: Buffer<u64>,
    /// For each root.
    keys: Planes,
    /// The openers' paths, and then the roots' masks.
    words: Buffer<u64>,
}

/// Each run's gate, and its pairs of the first three kinds.
#[inline(always)]
fn kinds(block: &Block) -> impl Iterator<Item = (usize, [Range<usize>; 3])> {
    block.runs().zip(block.scaling[1].as_chunks().0).map(|((gate, Range { start, .. }), &[both, second, first])| {
        let ends = [both, both + second, both + second + first].map(|count| start + count as usize);
        (gate, [start..ends[0], ends[0]..ends[1], ends[1]..ends[2]])
    })
}

impl Groups {
    pub fn new(budget: &Budget, words: usize) -> Self {
        let keys = Planes::new(budget, words);
        Self { roots: Buffer::new(budget), paths: Buffer::new(budget), keys, words: Buffer::new(budget) }
    }

    pub fn list<'a>(&'a mut self, rooms: &mut Rooms<'a>) {
        self.keys.list(rooms);
        rooms.extend::<[&mut dyn Room; _]>([&mut self.roots, &mut self.paths, &mut self.words]);
    }

    /// For a block with keys.
    #[inline(always)]
    pub fn make_room(&mut self, block: &Block) -> Result<()> {
        self.roots.set_len(block.visits())?;
        self.paths.set_len(block.visits())?;
        self.keys.resize(block.roots())?;
        self.words.set_len(block.scaling[0].len().max(block.roots()))
    }

    /// Finds each visit's root and path, given the first end and the root of each opener, and their packed paths. Returns
    /// whether those are enough.
    #[inline(always)]
    pub fn find(
        &mut self,
        block: &Block,
        openers: impl ExactSizeIterator<Item = (u32, u32)>,
        packed: &[u8],
    ) -> Result<bool> {
        self.roots.set_len(block.visits())?;
        self.paths.set_len(block.visits())?;
        self.words.set_len(openers.len())?;
        let are_enough = paths::unpack(packed, &mut self.words);
        let (roots, paths) = (&mut self.roots[..], &mut self.paths[..]);
        for ((visit, root), &path) in openers.zip(self.words.iter()) {
            (roots[visit as usize], paths[visit as usize]) = (root, path);
        }
        self.hand_on(block);
        Ok(are_enough)
    }

    /// Gives a block the roots of its openers, and appends their paths to its keys. Returns the gates of those, which may have
    /// no pair that is kept.
    #[inline(always)]
    pub fn store(&mut self, block: &mut Block, keys: &mut Buffer<u8>) -> Result<u64> {
        let runs = Vec::from_iter(kinds(block).map(|(_, [openers, ..])| openers));
        let (roots, paths) = (&self.roots[..], &self.paths[..]);
        block.scaling[0].clear();
        self.words.clear();
        for run in runs {
            let stored = block.scaling[0].extend_by(run.len())?.iter_mut().zip(self.words.extend_by(run.len())?);
            for ((root, path), &[visit, _]) in stored.zip(&block.ends.as_chunks().0[run]) {
                (*root, *path) = (roots[visit as usize], paths[visit as usize]);
            }
        }
        paths::append(self.words.iter().copied(), keys)?;
        Ok(self.words.iter().fold(0, |gates, path| gates | path))
    }

    /// Finds each visit's root and path from what was [stored](Self::store).
    #[inline(always)]
    pub fn load(&mut self, block: &Block, keys: &[u8]) -> Result<()> {
        self.make_room(block)?;
        let (key_bytes, mut stored_roots) = (self.keys.unpack(keys), &block.scaling[0][..]);
        assert!(paths::unpack(&keys[key_bytes..], &mut self.words[..stored_roots.len()]), "each opener has a path");
        let (roots, mut stored_paths) = (&mut self.roots[..], &self.words[..]);
        let (paths, pairs) = (&mut self.paths[..roots.len()], block.pairs());
        for (_, [openers, ..]) in kinds(block) {
            for ((&[visit, _], &root), &path) in pairs[openers.clone()].iter().zip(stored_roots).zip(stored_paths) {
                (roots[visit as usize], paths[visit as usize]) = (root, path);
            }
            (stored_roots, stored_paths) = (&stored_roots[openers.len()..], &stored_paths[openers.len()..]);
        }
        self.hand_on(block);
        self.words.set_len(block.roots())
    }

    /// Takes the roots and the paths from the openers' first ends to all other visits.
    #[inline(never)]
    fn hand_on(&mut self, block: &Block) {
        let (roots, pairs) = (&mut self.roots[..], block.pairs());
        let paths = &mut self.paths[..roots.len()];
        // The visits of stage 0 are groups of their own.
        if pairs.is_empty() {
            roots.iter_mut().zip(0..).for_each(|(root, number)| *root = number);
            paths.fill(0);
        }
        for (gate, [openers, second_new, first_new]) in kinds(block) {
            let mut hand_on = |old: u32, new: u32| {
                (roots[new as usize], paths[new as usize]) = (roots[old as usize], paths[old as usize] ^ 1 << gate);
            };
            pairs[openers.start..second_new.end].iter().for_each(|&[old, new]| hand_on(old, new));
            pairs[first_new].iter().for_each(|&[new, old]| hand_on(old, new));
        }
    }

    /// For each visit.
    #[inline(always)]
    pub fn roots(&self) -> &[u32] {
        &self.roots
    }

    #[inline(always)]
    pub fn path(&self, visit: usize) -> u64 {
        self.paths[visit]
    }

    /// After [`find`](Self::find), this makes it ready to find masks.
    #[inline(always)]
    pub fn take_keys(&mut self, block: &Block, keys: &[u8]) -> Result<()> {
        self.keys.resize(block.roots())?;
        self.keys.unpack(keys);
        self.words.set_len(block.roots())
    }

    /// Sets the masks of the first roots.
    #[inline(always)]
    pub fn find_root_masks(&self, masker: &Masker, masks: &mut [u64]) {
        masker.of_keys(&self.keys, masks);
    }

    /// Sets the masks of the first visits.
    #[inline(always)]
    pub fn find_masks(&mut self, masker: &Masker, front: Front, masks: &mut [u64]) {
        let root_masks = &mut self.words[..front.roots];
        masker.of_keys(&self.keys, root_masks);
        let of_roots = Picked::new(&self.roots[..masks.len()], root_masks);
        masks.iter_mut().zip(of_roots.iter()).for_each(|(mask, &of_root)| *mask = of_root);
        if masker.has_changes {
            masker.changes.add(&self.paths[..front.visits], masks);
        }
    }

    /// Sets the masks of the cosines that are due in the block's own stage: before each end, and then after each
    /// visit's last.
    #[inline(always)]
    pub fn find_due(&mut self, masker: &Masker, block: &Block, masks: &mut [u64]) {
        let (due, masks) = masks.split_at_mut(block.ends.len());
        self.find_all_masks(masker, masks);
        let masks = Picked::cells(&block.ends, masks);
        for (gate, run) in block.runs() {
            take_due(gate, &masks, run, due.as_chunks_mut().0);
        }
    }

    /// Sets the mask of each visit of the block.
    #[inline(always)]
    pub fn find_all_masks(&mut self, masker: &Masker, masks: &mut [u64]) {
        self.find_masks(masker, Front { visits: masks.len(), roots: self.words.len() }, masks);
    }
}

/// Moves the cosines that are due before some pairs of one gate from their visits' masks to their ends. One that both ends
/// have is not due yet, since it commutes with the rotation.
#[multiversion(targets("x86_64+avx2"))]
#[inline(never)]
pub fn take_due<'a>(gate: usize, masks: &Picked<'a, Cell<u64>>, pairs: Range<usize>, due: &mut [[u64; 2]]) {
    let (before, others) = (u64x2::splat(before(gate)), u64x2::splat(!(1 << gate)));
    for ([from, to], due) in masks.chunks(ends_of(&pairs)).zip(&mut due[pairs]) {
        let both = u64x2::from([from.get(), to.get()]);
        let lone = (both ^ u64x2::from([to.get(), from.get()])) & before;
        let rest = (both & (others ^ lone)).to_array();
        from.set(rest[0]);
        to.set(rest[1]);
        *due = (both & lone).to_array();
    }
}
