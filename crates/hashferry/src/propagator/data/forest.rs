//! Groups: the sets of visits that a stage's pairs join.

use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use crate::{Budget, Buffer, Result};

/// Two visits that a gate rotates into each other: `to` gains the sine times `from`, which loses the sine times `to`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub struct Pair {
    pub from: u32,
    pub to: u32,
    /// Within the stage.
    pub gate: u32,
}

/// Finds each visit's root, the first of its group, and its *path*: the gates whose shifts lead from the root's key
/// to its own.
pub struct Forest {
    pub roots: Buffer<u32>,
    pub paths: Buffer<u64>,
}

impl Forest {
    pub fn new(budget: &Budget) -> Self {
        Self { roots: Buffer::new(budget), paths: Buffer::new(budget) }
    }

    pub fn grow(&mut self, visits: usize, pairs: &[Pair]) -> Result<()> {
        self.roots.set_len(visits)?;
        self.paths.set_len(visits)?;
        let (parents, paths) = (&mut self.roots[..], &mut self.paths[..]);
        parents.iter_mut().zip(0..).for_each(|(parent, visit)| *parent = visit);
        paths.fill(0);
        for pair in pairs {
            let (from, to) = (climb(parents, paths, pair.from), climb(parents, paths, pair.to));
            if from != to {
                let later = from.max(to) as usize;
                paths[later] = paths[pair.from as usize] ^ paths[pair.to as usize] ^ 1 << pair.gate;
                parents[later] = from.min(to);
            }
        }
        // A parent comes before its child, so it is done by then.
        for visit in 0..visits {
            let parent = parents[visit] as usize;
            (parents[visit], paths[visit]) = (parents[parent], paths[visit] ^ paths[parent]);
        }
        Ok(())
    }
}

/// Makes a visit the child of its root, and returns that.
#[inline(always)]
fn climb(parents: &mut [u32], paths: &mut [u64], visit: u32) -> u32 {
    let visit = visit as usize;
    loop {
        let parent = parents[visit] as usize;
        if parents[parent] as usize == parent {
            return parent as u32;
        }
        (parents[visit], paths[visit]) = (parents[parent], paths[visit] ^ paths[parent]);
    }
}
