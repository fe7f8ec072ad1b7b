//! Groups: the sets of visits that a stage's pairs join.

use hashferry_core::{Budget, Buffer, Result};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

/// About half of the bridges close a cycle, which no branch can predict. So those are sifted out of so many at a time.
const BRIDGES_AT_ONCE: usize = 64;

/// Two visits that a gate rotates into each other: `to` gains the sine times `from`, which loses the sine times `to`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub struct Pair {
    /// The first visit.
    pub from: u32,
    /// The second.
    pub to: u32,
    /// Within the stage.
    pub gate: u32,
}

/// Finds each visit's root, the first of its group, and its *path*: the gates whose shifts lead from the root's key
/// to its own.
///
/// It is quickest if visits are numbered as pairs first name them. Most pairs then only hang a new visit on a tree,
/// which takes no search and no branch.
pub struct Forest {
    /// By visit.
    pub roots: Buffer<u32>,
    /// By visit, with a bit for each gate.
    pub paths: Buffer<u64>,
    /// The pairs that name no new visit.
    bridges: Buffer<u32>,
}

impl Forest {
    /// A forest of no visits.
    pub fn new(budget: &Budget) -> Self {
        Self { roots: Buffer::new(budget), paths: Buffer::new(budget), bridges: Buffer::new(budget) }
    }

    /// Frees its memory.
    pub fn release(&mut self) {
        self.roots.release();
        self.paths.release();
        self.bridges.release();
    }

    /// For other numbers by pair, until the next pairs are joined.
    #[inline]
    pub fn scratch(&mut self) -> &mut Buffer<u32> {
        &mut self.bridges
    }

    /// Finds only the roots.
    #[inline]
    pub fn grow(&mut self, visits: usize, pairs: &[Pair]) -> Result<()> {
        self.join::<false>(visits, pairs).map(|()| self.flatten::<false>())
    }

    /// Finds the roots and the paths.
    #[inline(always)]
    pub fn grow_with_paths(&mut self, visits: usize, pairs: &[Pair]) -> Result<()> {
        self.join::<true>(visits, pairs).map(|()| self.flatten::<true>())
    }

    /// Lists the roots in place of each visit's, which is quicker.
    #[inline(always)]
    pub fn list_roots(&mut self, visits: usize, pairs: &[Pair]) -> Result<&[u32]> {
        self.join::<false>(visits, pairs)?;
        let (parents, mut count) = (&mut self.roots[..visits], 0);
        for visit in 0..visits {
            let is_root = parents[visit] == visit as u32;
            parents[count] = visit as u32;
            count += usize::from(is_root);
        }
        Ok(&parents[..count])
    }

    /// Leaves each visit's parent, which comes before it unless it is a root.
    #[inline(always)]
    fn join<const HAS_PATHS: bool>(&mut self, visits: usize, pairs: &[Pair]) -> Result<()> {
        // A spare visit at the end takes the writes of the pairs that name none.
        self.roots.set_len(visits + 1)?;
        self.paths.set_len(if HAS_PATHS { visits + 1 } else { 0 })?;
        self.bridges.set_len(pairs.len() + 1)?;
        let (parents, paths, bridges) = (&mut self.roots[..], &mut self.paths[..], &mut self.bridges[..]);
        parents.iter_mut().zip(0..).for_each(|(parent, visit)| *parent = visit);
        paths.fill(0);
        let (mut named, mut count) = (0, 0);
        for (&pair, number) in pairs.iter().zip(0..) {
            let (low, high) = (pair.from.min(pair.to) as usize, pair.from.max(pair.to) as usize);
            let is_new = high >= named && low != high;
            let child = std::hint::select_unpredictable(is_new, high, visits);
            parents[child] = parents[low];
            if HAS_PATHS {
                paths[child] = paths[low] ^ 1 << (pair.gate % 64);
            }
            bridges[count] = number;
            (named, count) = (named.max(high + 1), count + usize::from(!is_new));
        }
        for bridges in bridges[..count].chunks_mut(BRIDGES_AT_ONCE) {
            let mut count = 0;
            for place in 0..bridges.len() {
                let (number, above) = (bridges[place], |visit: u32| parents[parents[visit as usize] as usize]);
                bridges[count] = number;
                count += usize::from(above(pairs[number as usize].from) != above(pairs[number as usize].to));
            }
            for pair in bridges[..count].iter().map(|&number| pairs[number as usize]) {
                let (from, from_path) = climb::<HAS_PATHS>(parents, paths, pair.from);
                let (to, to_path) = climb::<HAS_PATHS>(parents, paths, pair.to);
                let later = std::hint::select_unpredictable(from != to, from.max(to), visits);
                parents[later] = from.min(to) as u32;
                if HAS_PATHS {
                    paths[later] = from_path ^ to_path ^ 1 << (pair.gate % 64);
                }
            }
        }
        self.roots.truncate(visits);
        self.paths.truncate(visits);
        Ok(())
    }

    #[inline(always)]
    fn flatten<const HAS_PATHS: bool>(&mut self) {
        let (parents, paths) = (&mut self.roots[..], &mut self.paths[..]);
        // A parent comes before its child, so it is done by then.
        (0..parents.len()).for_each(|visit| skip_parent::<HAS_PATHS>(parents, paths, visit));
    }
}

#[inline(always)]
fn skip_parent<const HAS_PATHS: bool>(parents: &mut [u32], paths: &mut [u64], visit: usize) {
    let parent = parents[visit] as usize;
    parents[visit] = parents[parent];
    if HAS_PATHS {
        paths[visit] ^= paths[parent];
    }
}

/// Makes a visit's parent a child of their root. Returns that, and the visit's path.
#[inline(always)]
fn climb<const HAS_PATHS: bool>(parents: &mut [u32], paths: &mut [u64], visit: u32) -> (usize, u64) {
    let parent = parents[visit as usize] as usize;
    let (mut root, mut path) = (parent, 0);
    loop {
        // Two steps are nearly always enough, and a step at the root does nothing.
        for _ in 0..2 {
            (root, path) = (parents[root] as usize, if HAS_PATHS { path ^ paths[root] } else { 0 });
        }
        if parents[root] as usize == root {
            break;
        }
    }
    parents[parent] = root as u32;
    if HAS_PATHS {
        paths[parent] = path;
        path ^= paths[visit as usize];
    }
    (root, path)
}
