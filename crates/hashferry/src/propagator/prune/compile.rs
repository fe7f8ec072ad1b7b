//! Writes a stage's pieces into the plan, gives its inputs their slots, and lists where its outputs go.

use multiversion::multiversion;

use super::piece::{Piece, Pieces, Requests, User};
use crate::propagator::Algebra;
use crate::propagator::data::forest::Pair;
use crate::propagator::data::key;
use crate::propagator::limits::{BLOCK_VISITS, STAGE_GATES};
use crate::propagator::plan::{LAST_ROOT_SEGMENT, Plan, PlannedVisit, Segment};
use crate::propagator::record::Ids;
use crate::propagator::window::Window;
use crate::{Budget, Buffer, Result};

/// The stage that is compiled, and where the results go.
pub struct Target<'a> {
    pub stage: usize,
    /// The stage that stands for the value.
    pub last: usize,
    pub window: &'a Window,
    pub ids: Ids,
    pub plan: &'a mut Plan,
    pub inputs: &'a mut u64,
    pub requests: &'a mut Requests,
    pub algebra: &'a mut dyn Algebra,
}

pub struct Compiler {
    words: usize,
    /// For each output that a stage needs, in the order of segments: a hash that its rank owns, and its slot there.
    pub hashes: Buffer<u32>,
    pub slots: Buffer<u32>,
    /// For each stage, its segment, or its outputs and roots while they are counted. It is all 0 between stages.
    segment_of: Buffer<[u32; 2]>,
    visits: Buffer<PlannedVisit>,
    pairs: Buffer<Pair>,
    sorted_pairs: Buffer<Pair>,
    keys: Buffer<u8>,
    paths: Buffer<u64>,
    valued_keys: Buffer<u64>,
}

impl Compiler {
    pub fn new(budget: &Budget, words: usize) -> Self {
        Self {
            words,
            hashes: Buffer::new(budget),
            slots: Buffer::new(budget),
            segment_of: Buffer::new(budget),
            visits: Buffer::new(budget),
            pairs: Buffer::new(budget),
            sorted_pairs: Buffer::new(budget),
            keys: Buffer::new(budget),
            paths: Buffer::new(budget),
            valued_keys: Buffer::new(budget),
        }
    }

    /// Returns the place among the stage's outputs of the first that a stage needs.
    pub fn compile(&mut self, pieces: &Pieces, target: &mut Target<'_>) -> Result<usize> {
        let segments = self.find_segments(pieces, target.last)?;
        let outputs_for = |stages: std::ops::Range<usize>| -> usize {
            segments.iter().filter(|one| stages.contains(&(one.stage as usize))).map(|one| one.visits as usize).sum()
        };
        self.hashes.set_len(outputs_for(1..target.last))?;
        self.slots.set_len(self.hashes.len())?;
        if !segments.is_empty() {
            target.plan.push_segments(&segments)?;
            compile(self, pieces, &segments, target)?;
            self.find_worths(target)?;
        }
        segments.iter().for_each(|segment| self.segment_of[segment.stage as usize] = [0; 2]);
        Ok(outputs_for(target.last..target.last + 1))
    }

    fn find_segments(&mut self, pieces: &Pieces, last: usize) -> Result<Vec<Segment>> {
        self.segment_of.resize(last + 1, [0; 2])?;
        let (counts, mut stages) = (&mut self.segment_of[..], Vec::new());
        for piece in pieces.iter() {
            // Going backward, a root ends its group.
            let mut furthest = 0;
            for visit in piece.visits.iter().rev() {
                let (stage, is_root) = (visit.user.stage(), visit.step == 0);
                if counts[stage][0] == 0 {
                    stages.push(stage);
                }
                counts[stage][0] += 1;
                furthest = furthest.max(stage);
                counts[furthest][1] += u32::from(is_root);
                furthest *= usize::from(!is_root);
            }
        }
        stages.sort_unstable_by(|a, b| b.cmp(a));
        let mut segments: Vec<Segment> = Vec::new();
        for (stage, number) in stages.into_iter().zip(0..) {
            let [visits, roots] = std::mem::replace(&mut counts[stage], [number, 0]);
            segments.push(Segment { stage: stage as u32, visits, roots: 0 });
            segments[number.min(LAST_ROOT_SEGMENT) as usize].roots += roots;
        }
        Ok(segments)
    }

    /// Lists the keys of a piece's outputs that are for the value.
    fn list_valued(&mut self, piece: Piece<'_>, target: &mut Target<'_>) -> Result<()> {
        self.paths.set_len(piece.visits.len())?;
        let (mut root_key, mut next_key) = (0, 0);
        for (place, visit) in piece.visits.iter().enumerate() {
            self.paths[place] = match visit.step as usize >> 6 {
                0 => {
                    (root_key, next_key) = (next_key, next_key + key::length(&piece.keys[next_key..], self.words));
                    0
                }
                back => self.paths[place - back] ^ 1 << (visit.step % 64),
            };
            if visit.user.stage() == target.last {
                let key = self.valued_keys.extend_by(self.words)?;
                key::unpack(&piece.keys[root_key..], key);
                target.window.walk(key, self.paths[place]);
            }
        }
        if self.valued_keys.len() >= target.algebra.block_terms() * self.words {
            self.find_worths(target)
        } else {
            Ok(())
        }
    }

    fn find_worths(&mut self, target: &mut Target<'_>) -> Result<()> {
        if !self.valued_keys.is_empty() {
            target
                .algebra
                .worth(&self.valued_keys, target.plan.worths.extend_by(self.valued_keys.len() / self.words)?)?;
            self.valued_keys.clear();
        }
        Ok(())
    }

    #[inline(always)]
    fn write_block(&mut self, segments: usize, plan: &mut Plan) -> Result<()> {
        let mut places = [0; STAGE_GATES];
        self.pairs.chunk_by(|a, b| a.gate == b.gate).for_each(|run| places[run[0].gate as usize] += run.len());
        places.iter_mut().fold(0, |start, place| start + std::mem::replace(place, start));
        self.sorted_pairs.set_len(self.pairs.len())?;
        let sorted = &mut self.sorted_pairs[..];
        for &pair in self.pairs.iter() {
            let place = &mut places[pair.gate as usize % STAGE_GATES];
            sorted[*place] = pair;
            *place += 1;
        }
        plan.push_block(segments, &self.visits, sorted, &self.keys)?;
        self.visits.clear();
        self.pairs.clear();
        self.keys.clear();
        Ok(())
    }
}

#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
fn compile<'a>(compiler: &mut Compiler, pieces: &Pieces, segments: &[Segment], target: &mut Target<'a>) -> Result<()> {
    let is_sent = |stage: usize| (1..target.last).contains(&stage);
    let sent = segments.iter().map(|segment| segment.visits as usize * usize::from(is_sent(segment.stage as usize)));
    let mut places: Vec<usize> = sent.scan(0, |start, count| Some(std::mem::replace(start, *start + count))).collect();
    for piece in pieces.iter() {
        let (first, mut has_valued) = (compiler.visits.len() as u32, false);
        let (segment_of, hashes, slots) = (&compiler.segment_of[..], &mut compiler.hashes[..], &mut compiler.slots[..]);
        for (planned, visit) in compiler.visits.extend_by(piece.visits.len())?.iter_mut().zip(piece.visits) {
            let (stage, has_input) = (visit.user.stage(), target.stage == 0 || visit.earlier != 0);
            let segment = segment_of[stage][0];
            *planned = PlannedVisit {
                back: visit.step >> 6,
                gate: visit.step as u16 % 64,
                has_input: has_input.into(),
                segment,
            };
            if target.stage == 0 {
                target.plan.seeds.push(f64::from_bits(visit.earlier))?;
            } else if has_input {
                target.requests.push(visit.earlier, User::new(target.stage, target.ids.own(*target.inputs)))?;
            }
            *target.inputs += u64::from(has_input);
            has_valued |= stage == target.last;
            if (1..target.last).contains(&stage) {
                let ((hash, slot), place) = (target.ids.split(visit.user.input_id()), &mut places[segment as usize]);
                (hashes[*place], slots[*place]) = (hash, slot as u32);
                *place += 1;
            }
        }
        let mut earliest = LAST_ROOT_SEGMENT;
        for visit in compiler.visits[first as usize..].iter_mut().rev() {
            earliest = earliest.min(visit.segment);
            (visit.gate, earliest) = std::hint::select_unpredictable(
                visit.back == 0,
                (earliest as u16, LAST_ROOT_SEGMENT),
                (visit.gate, earliest),
            );
        }
        for (moved, pair) in compiler.pairs.extend_by(piece.pairs.len())?.iter_mut().zip(piece.pairs) {
            *moved = Pair { from: first + pair.from, to: first + pair.to, gate: pair.gate };
        }
        compiler.keys.extend_from_slice(piece.keys)?;
        if has_valued {
            compiler.list_valued(piece, target)?;
        }
        if compiler.visits.len() >= BLOCK_VISITS {
            compiler.write_block(segments.len(), target.plan)?;
        }
    }
    if compiler.visits.is_empty() { Ok(()) } else { compiler.write_block(segments.len(), target.plan) }
}
