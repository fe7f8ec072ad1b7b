//! Turns some pieces into one block with keys.

use super::piece::{KeptVisit, Piece};
use super::segments::SegmentMap;
use crate::propagator::data::key;
use crate::propagator::limits::STAGE_GATES;
use crate::propagator::plan::block::Block;
use crate::{Budget, Buffer, Result};

const NONE: u32 = u32::MAX;

pub struct Arranger {
    words: usize,
    pub block: Block,
    /// The block's visits, and the packed keys of its roots.
    pub visits: Buffer<KeptVisit>,
    pub keys: Buffer<u8>,
    /// For each visit in the order of the pieces: its place in the block, and the end that leads to it.
    places: Buffer<u32>,
    ends: Buffer<u32>,
    /// For each visit of the block, its group in the order of the pieces.
    groups: Buffer<u32>,
    /// For each group: its piece, where its key is there, and its root's place in the block.
    roots: Buffer<[u32; 3]>,
    /// For each segment, the visits with inputs and those without, and then where the next of each go.
    next_places: Buffer<u32>,
}

impl Arranger {
    pub fn new(budget: &Budget, words: usize) -> Self {
        let [places, ends, groups, next_places] = [(); 4].map(|()| Buffer::new(budget));
        let (visits, keys, roots) = (Buffer::new(budget), Buffer::new(budget), Buffer::new(budget));
        Self { words, block: Block::new(budget), visits, keys, places, ends, groups, roots, next_places }
    }

    /// There are so many `segments`. All visits of stage 0 have inputs.
    #[inline(always)]
    pub fn arrange(&mut self, pieces: &[Piece<'_>], map: &SegmentMap, segments: usize, stage: usize) -> Result<()> {
        self.find_parts(pieces, map, segments, stage)?;
        self.place_visits(pieces)?;
        self.order_roots(pieces)?;
        self.place_pairs(pieces)
    }

    /// Leaves in `places` which of `next_places` each visit takes.
    #[inline(always)]
    fn find_parts(&mut self, pieces: &[Piece<'_>], map: &SegmentMap, segments: usize, stage: usize) -> Result<()> {
        self.next_places.clear();
        self.next_places.resize(2 * segments, 0)?;
        self.places.clear();
        let (counts, segment_of, mut roots) = (&mut self.next_places[..], map.numbers(), 0);
        for piece in pieces {
            for (kind, visit) in self.places.extend_by(piece.visits.len())?.iter_mut().zip(piece.visits) {
                *kind = 2 * segment_of(visit.user.stage()) + u32::from((stage != 0) & (visit.earlier == 0));
                counts[*kind as usize] += 1;
                roots += usize::from(visit.step == 0);
            }
        }
        self.roots.set_len(roots + 1)?;
        self.block.parts.clear();
        let mut end = 0;
        for (counts, segment) in counts.as_chunks_mut().0.iter_mut().zip(0..).filter(|(counts, _)| **counts != [0; 2]) {
            let [fed, made] = std::mem::replace(counts, [end, end + counts[0]]);
            end += fed + made;
            self.block.parts.extend_from_slice(&[segment, fed, end, 0])?;
        }
        Ok(())
    }

    #[inline(always)]
    fn place_visits(&mut self, pieces: &[Piece<'_>]) -> Result<()> {
        self.visits.set_len(self.places.len())?;
        self.groups.set_len(self.places.len())?;
        let (visits, groups, roots) = (&mut self.visits[..], &mut self.groups[..], &mut self.roots[..]);
        let (next_places, mut places, mut count) = (&mut self.next_places[..], self.places.iter_mut(), 0);
        for (piece, number) in pieces.iter().zip(0..) {
            let (first, mut at) = (count, 0);
            for (&visit, place) in piece.visits.iter().zip(&mut places) {
                let next = &mut next_places[*place as usize];
                (*place, *next) = (*next, *next + 1);
                roots[count][2] = *place;
                count += usize::from(visit.step == 0);
                (visits[*place as usize], groups[*place as usize]) = (visit, count as u32 - 1);
            }
            for root in &mut roots[first..count] {
                (root[0], root[1]) = (number, at as u32);
                at += key::length(&piece.keys[at..], self.words);
            }
        }
        self.roots.truncate(count);
        Ok(())
    }

    /// Lists the roots in the order in which the visits need them, so that the first visits need only the first.
    #[inline(always)]
    fn order_roots(&mut self, pieces: &[Piece<'_>]) -> Result<()> {
        let (order, mut count, mut start) = (&mut self.block.scaling[0], 0, 0);
        order.set_len(self.roots.len() + 1)?;
        self.ends.clear();
        self.ends.resize(self.roots.len(), 1)?;
        let (listed, is_new) = (&mut order[..], &mut self.ends[..]);
        for [_, _, end, roots] in self.block.parts.as_chunks_mut().0 {
            for &group in &self.groups[start..*end as usize] {
                listed[count] = group;
                count += std::mem::take(&mut is_new[group as usize]) as usize;
            }
            (*roots, start) = (count as u32, *end as usize);
        }
        order.truncate(count);
        self.keys.clear();
        for root in order.iter_mut() {
            let [piece, at, place] = self.roots[*root as usize];
            let key = &pieces[piece as usize].keys[at as usize..];
            self.keys.extend_from_slice(&key[..key::length(key, self.words)])?;
            *root = place;
        }
        Ok(())
    }

    /// Sorts the pairs by their gates, and lists the end that leads to each visit from its parent.
    #[inline(always)]
    fn place_pairs(&mut self, pieces: &[Piece<'_>]) -> Result<()> {
        let (mut next_pairs, mut end, block) = ([0; STAGE_GATES], 0, &mut self.block);
        for run in pieces.iter().flat_map(|piece| piece.pairs.chunk_by(|a, b| a.gate == b.gate)) {
            next_pairs[run[0].gate as usize] += run.len() as u32;
        }
        block.runs.clear();
        for (next, gate) in next_pairs.iter_mut().zip(0..).filter(|(count, _)| **count > 0) {
            end += std::mem::replace(next, end);
            block.runs.extend_from_slice(&[gate, end])?;
        }
        block.ends.set_len(2 * end as usize)?;
        self.ends.clear();
        self.ends.resize(self.places.len(), NONE)?;
        let (pairs, mut first) = (block.ends.as_chunks_mut().0, 0);
        for piece in pieces {
            let visits = piece.visits;
            let (places, ends) = (&self.places[first..][..visits.len()], &mut self.ends[first..][..visits.len()]);
            for pair in piece.pairs {
                let next = &mut next_pairs[pair.gate as usize % STAGE_GATES];
                pairs[*next as usize] = [places[pair.from as usize], places[pair.to as usize]];
                let (child, back) = (pair.from.max(pair.to) as usize, pair.from.abs_diff(pair.to));
                let leads = visits[child].step >> 6 == back;
                let end = 2 * *next + u32::from(pair.to > pair.from);
                ends[child] = std::hint::select_unpredictable(leads, end, ends[child]);
                *next += 1;
            }
            first += visits.len();
        }
        let (tree, mut count) = (&mut block.scaling[1], 0);
        tree.set_len(self.ends.len())?;
        let listed = &mut tree[..];
        for &end in self.ends.iter() {
            listed[count] = end;
            count += usize::from(end != NONE);
        }
        tree.truncate(count);
        Ok(())
    }
}
