//! An array whose pieces are dealt out to the ranks in turn. All ranks make the same calls.

use std::ops::Range;

use hashferry_core::{Buffer, Element, Prediction, Result, Saved, World, engine};

/// The numbers of a point or of the results that are read, held or sent together: 16 KiB.
pub const DEALT_NUMBERS: usize = 2048;

const PIECE: u64 = DEALT_NUMBERS as u64;

/// Which of `ranks` holds an element, and at which place.
fn locate(index: u64, ranks: u32) -> (u32, u64) {
    let (piece, ranks) = (index / PIECE, u64::from(ranks));
    ((piece % ranks) as u32, piece / ranks * PIECE + index % PIECE)
}

/// The most that one of `ranks` charges for an array of `len` elements.
pub fn most_bytes<T>(len: u64, ranks: u32) -> u64 {
    Prediction::grown(share(len, 0, ranks).saturating_mul(size_of::<T>() as u64))
        .saturating_add(Prediction::page_ends_bytes(1))
}

/// How many of `len` elements a rank holds. Rank 0 has the most.
pub fn share(len: u64, rank: u32, ranks: u32) -> u64 {
    let turn = PIECE * u64::from(ranks);
    len / turn * PIECE + (len % turn).saturating_sub(PIECE * u64::from(rank)).min(PIECE)
}

/// Cuts a range where the holder changes.
pub fn pieces(Range { start, end }: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    (start / PIECE..end.div_ceil(PIECE))
        .map(move |piece| start.max(piece * PIECE)..end.min((piece + 1) * PIECE))
        .filter(|piece| !piece.is_empty())
}

/// An array of which each rank holds every P-th piece.
pub struct Dealt<T> {
    /// This rank's pieces, back to back.
    pub own: Buffer<T>,
    len: u64,
    rank: u32,
    ranks: u32,
}

impl<T: Element> Dealt<T> {
    /// An empty one.
    pub fn new(world: &World) -> Self {
        Self { own: Buffer::new(world.budget()), len: 0, rank: world.rank(), ranks: world.size() }
    }

    /// One of which every rank has a copy.
    pub fn whole(world: &World) -> Self {
        Self { rank: 0, ranks: 1, ..Self::new(world) }
    }

    /// From the last commit, at this P or at another. If that lacks `name`, rank 0 may have all of it as `gathered`.
    pub fn restore(world: &mut World, name: &str, gathered: &str) -> Result<Self> {
        let (mut dealt, mut lens) = (Self::new(world), [0; 2]);
        let old_ranks = match world.inherited_size() {
            Some(_) => world.inherited_ranks(),
            None if world.is_resumed() => vec![world.rank()],
            None => return Ok(dealt),
        };
        for rank in old_ranks {
            let mut saved = stored(world, rank)?;
            lens[0] += if saved.has(name)? { saved.len::<T>(name)? } else { 0 };
            lens[1] += if rank == 0 && saved.has(gathered)? { saved.len::<T>(gathered)? } else { 0 };
        }
        world.all_reduce(&mut lens, |a, b| a + b)?;
        let (name, len, holders) = match lens {
            [0, len] => (gathered, len, 1),
            [len, _] => (name, len, world.inherited_size().unwrap_or(world.size())),
        };
        dealt.resize(len)?;
        for piece in pieces(0..len) {
            let (holder, place) = locate(piece.start, holders);
            let (heir, mut elements) = (holder % world.size(), Vec::new());
            if heir == world.rank() {
                elements = vec![T::new_zeroed(); piece.clone().count()];
                stored(world, holder)?.read_into(name, place, &mut elements)?;
            }
            dealt.take(world, piece, Some(heir), &elements)?;
        }
        Ok(dealt)
    }

    /// The elements of all ranks together.
    #[expect(clippy::len_without_is_empty, reason = "nothing asks")]
    pub fn len(&self) -> u64 {
        self.len
    }

    /// New elements are 0.
    pub fn resize(&mut self, len: u64) -> Result<()> {
        self.len = len;
        self.own.resize(share(len, self.rank, self.ranks) as usize, T::new_zeroed())
    }

    /// Nothing, unless this rank holds the element.
    pub fn get_mut(&mut self, index: u64) -> Option<&mut T> {
        self.places(&(index..index + 1)).map(|places| &mut self.own[places.start])
    }

    /// One of the [`pieces`], on the rank `to` or else on all. It is empty on the others.
    pub fn fetch(&self, world: &mut World, piece: Range<u64>, to: Option<u32>) -> Result<Vec<T>> {
        let (holder, own) = (self.holder(piece.start), self.own_part(&piece));
        let is_wanted = to.is_none_or(|to| to == world.rank());
        let mut elements = if is_wanted { own.to_vec() } else { Vec::new() };
        elements.resize(if is_wanted { piece.count() } else { 0 }, T::new_zeroed());
        match (holder, to) {
            (None, _) => {}
            (Some(holder), None) => world.broadcast(holder, &mut elements)?,
            (Some(holder), Some(to)) => engine::hand(world, holder, own, to, &mut elements)?,
        }
        Ok(elements)
    }

    /// Any range, on all ranks.
    pub fn read(&self, world: &mut World, range: Range<u64>) -> Result<Vec<T>> {
        let mut elements = Vec::with_capacity((range.end - range.start) as usize);
        pieces(range).try_for_each(|piece| self.fetch(world, piece, None).map(|some| elements.extend(some)))?;
        Ok(elements)
    }

    /// The index of the first element that is wanted, on all ranks.
    pub fn position(&self, world: &mut World, is_wanted: impl Fn(&T) -> bool) -> Result<Option<u64>> {
        let index = |place: u64| (place / PIECE * u64::from(self.ranks) + u64::from(self.rank)) * PIECE + place % PIECE;
        let mut first = [self.own.iter().position(is_wanted).map_or(self.len, |place| index(place as u64))];
        world.all_reduce(&mut first, u64::min)?;
        Ok((first[0] < self.len).then_some(first[0]))
    }

    /// Appends elements that all ranks have.
    pub fn extend(&mut self, elements: &[T]) -> Result<()> {
        let first = self.len;
        self.resize(first + elements.len() as u64)?;
        for (&element, index) in elements.iter().zip(first..) {
            self.get_mut(index).into_iter().for_each(|own| *own = element);
        }
        Ok(())
    }

    /// Appends some of another's elements.
    pub fn extend_from(&mut self, world: &mut World, other: &Self, range: Range<u64>) -> Result<()> {
        let first = self.len;
        self.resize(first + (range.end - range.start))?;
        for target in pieces(first..self.len) {
            for source in pieces(target.start - first + range.start..target.end - first + range.start) {
                let piece = source.start - range.start + first..source.end - range.start + first;
                self.take(world, piece, other.holder(source.start), other.own_part(&source))?;
            }
        }
        Ok(())
    }

    /// Sets a piece to the elements that the rank `from` has, or else that all have.
    fn take(&mut self, world: &mut World, piece: Range<u64>, from: Option<u32>, elements: &[T]) -> Result<()> {
        let (to, places) = (locate(piece.start, self.ranks).0, self.places(&piece).unwrap_or_default());
        engine::hand(world, from.unwrap_or(to), elements, to, &mut self.own[places])
    }

    /// There is none if every rank has all.
    fn holder(&self, index: u64) -> Option<u32> {
        (self.ranks > 1).then(|| locate(index, self.ranks).0)
    }

    fn places(&self, piece: &Range<u64>) -> Option<Range<usize>> {
        let (holder, place) = locate(piece.start, self.ranks);
        (holder == self.rank).then(|| place as usize..(place + piece.end - piece.start) as usize)
    }

    fn own_part(&self, piece: &Range<u64>) -> &[T] {
        &self.own[self.places(piece).unwrap_or_default()]
    }
}

/// This rank's regions, or after a resize those of an old rank whose heir it is.
fn stored(world: &mut World, rank: u32) -> Result<Saved<'_>> {
    if world.inherited_size().is_some() { world.inherited(rank) } else { Ok(world.saved()) }
}

#[cfg(test)]
mod tests {
    use hashferry_core::local;

    use super::*;

    #[test]
    fn elements_keep_their_order_through_copies_and_are_held_once() {
        let len = 7 * PIECE + 5;
        for ranks in [1, 2, 3, 9] {
            let held = local::run(ranks, |world| {
                let (mut whole, mut first, mut second) = (Dealt::whole(world), Dealt::new(world), Dealt::new(world));
                whole.extend(&Vec::from_iter(0..len))?;
                first.extend_from(world, &whole, 3..len)?;
                for range in [0..1, 1..1, 1..PIECE + 9, PIECE + 9..len - 3] {
                    second.extend_from(world, &first, range)?;
                }
                for to in [None, Some(ranks - 1)] {
                    let fetched = pieces(10..len - 3).map(|piece| second.fetch(world, piece, to));
                    let fetched = fetched.collect::<Result<Vec<_>>>()?.concat();
                    let end = if to.is_none_or(|to| to == world.rank()) { len } else { 13 };
                    assert!(fetched.into_iter().eq(13..end));
                }
                assert_eq!(second.position(world, |&element| element > 5 * PIECE)?, Some(5 * PIECE - 2));
                assert_eq!(second.position(world, |&element| element == 1)?, None);
                Ok(second.own.len() as u64)
            });
            let held = held.unwrap();
            assert_eq!((held.iter().sum::<u64>(), held.iter().max()), (len - 3, held.first()));
        }
    }
}
