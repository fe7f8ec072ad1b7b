//! Deals the old ranks' records out to more ranks. What results is a record as those could have made it, so the pruning and
//! any later resize need know nothing of this. See `journal/resizing-a-build.md`.
//!
//! Each of the first ranks reads the record of the old rank with its number, and sends its strings to their *heirs*. A pass
//! goes no further than the first stage that some rank cannot finish. The heirs number the visits that they have got, and
//! enter them in the [directories](super::renumbering). All links lead to earlier stages, so they can then get their new ids.

use std::ops::Range;

use hashferry_core::engine::{self, OldShelf};
use hashferry_core::{Buffer, Result, World};
use hashferry_packed::bits::{load, low_bits};
use hashferry_packed::posting::{self, malformed};
use multiversion::multiversion;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::renumbering::Arrival;
use super::{BLOCKS, Ids, OUTLINE, ROWS, Record, Renumbering, Stage};
use crate::limits::STRING_BYTES;
use crate::links::{self, Links, OldAnswers};
use crate::plan::outline::Outline;

/// About what an answer adds to a block.
const ANSWER_BYTES: u64 = 3;

/// The ranks that get the pieces of an old rank's work, in turn. At each turn, no two old ranks have the same.
pub struct Heirs {
    next: u32,
    old_size: u32,
    size: u32,
}

impl Heirs {
    pub fn new(world: &World, old_size: u32) -> Self {
        Self { next: world.rank(), old_size, size: world.size() }
    }

    pub fn next(&mut self) -> u32 {
        let later = (self.next + self.old_size) % self.size;
        std::mem::replace(&mut self.next, later)
    }
}

/// It comes before a string on its way, whose blocks have their answers among their links.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Header {
    /// A stage is known by it.
    end_gate: u32,
    string: u32,
    /// The old number of its first visit.
    start: u32,
    visits: u32,
    bytes: u32,
}

/// Takes a block off the front of a string. Appends its links, and returns its visits and all that comes before those links.
#[inline(always)]
fn take_block<'a>(string: &mut &'a [u8], end_gate: u32, earlier: &mut Buffer<u64>) -> Result<(usize, &'a [u8])> {
    let (length, visits) = ((load(string, 0) & low_bits(48)) as usize, load(string, 6) as u32 as usize);
    // In stage 0, the coefficients stand in place of the links.
    let head = string.split_off(..length + if end_gate == 0 { visits * size_of::<f64>() } else { 0 });
    let head = head.filter(|head| !head.is_empty()).ok_or_else(malformed)?;
    if end_gate > 0 {
        links::take_known(string, earlier.extend_by(visits)?);
    }
    Ok((visits, head))
}

/// What is left to read of an old rank's record.
struct OldRecord {
    /// From `row` on. Each is cut down as it is read.
    rows: Buffer<Stage>,
    row: usize,
    blocks: OldShelf,
    answers: OldAnswers,
    heirs: Heirs,
    earlier: Buffer<u64>,
    /// The strings of the pass with their headers, and the heir and the place of each.
    pass: Buffer<u8>,
    pieces: Vec<(u32, Range<usize>)>,
}

impl OldRecord {
    /// The first stage that this rank could not finish in a pass of so many bytes.
    fn horizon(&self, pass_bytes: usize) -> u32 {
        let mut bytes = 0;
        let is_too_far = |row: &&Stage| {
            bytes += self.blocks.bytes_of(row.strings()) + ANSWER_BYTES * row.questions;
            bytes > pass_bytes as u64
        };
        self.rows[self.row..].iter().find(is_too_far).map_or(u32::MAX, |row| row.end_gate)
    }

    /// Reads the stages before the horizon, and as much of that one as fits.
    fn read(&mut self, horizon: u32, pass_bytes: usize) -> Result<()> {
        self.pass.clear();
        self.pieces.clear();
        while let Some(row) = self.rows.get(self.row)
            && (row.end_gate < horizon || (row.end_gate == horizon && self.pass.len() < pass_bytes))
        {
            read_string(self)?;
        }
        Ok(())
    }
}

#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
fn read_string(old: &mut OldRecord) -> Result<()> {
    let (row, start) = (&mut old.rows[old.row], old.pass.len());
    let (mut string, mut visits, mut questions) = (old.blocks.string(row.first_string as usize)?, 0, 0);
    old.pass.extend_by(size_of::<Header>())?;
    while !string.is_empty() {
        let block = string;
        old.earlier.clear();
        let (own_visits, head) = take_block(&mut string, row.end_gate, &mut old.earlier)?;
        visits += own_visits as u32;
        if row.questions == 0 {
            old.pass.extend_from_slice(&block[..block.len() - string.len()])?;
        } else {
            questions += old.answers.fill(&mut old.earlier)?;
            old.pass.extend_from_slice(head)?;
            links::pack_known(&old.earlier, &mut old.pass)?;
        }
    }
    let bytes = (old.pass.len() - start - size_of::<Header>()) as u32;
    let header =
        Header { end_gate: row.end_gate, string: row.first_string, start: row.first_visit as u32, visits, bytes };
    old.pass[start..][..size_of::<Header>()].copy_from_slice(header.as_bytes());
    old.pieces.push((old.heirs.next(), start..old.pass.len()));
    (row.first_string, row.first_visit) = (row.first_string + 1, row.first_visit + u64::from(visits));
    row.questions = row.questions.checked_sub(questions).ok_or_else(malformed)?;
    old.row += usize::from(row.strings().is_empty());
    Ok(())
}

/// A string that has come, with its old rank and its place.
type Piece = (Header, u32, Range<usize>);

/// Lists the strings of a lane that lies at `start`.
fn list_pieces(mut lane: &[u8], source: u32, mut start: usize, pieces: &mut Vec<Piece>) -> Option<()> {
    while !lane.is_empty() {
        let (header, rest) = Header::read_from_prefix(lane).ok()?;
        let place = start + size_of::<Header>()..start + size_of::<Header>() + header.bytes as usize;
        (lane, start) = (rest.get(place.len()..)?, place.end);
        pieces.push((header, source, place));
    }
    Some(())
}

/// A new rank's record, while it gets its strings.
struct NewRecord {
    record: Record,
    outline: Outline,
    /// The visits of the stage that has not ended, and all that have been numbered.
    open_visits: u64,
    numbered: u64,
    /// The links of a few strings.
    earlier: Buffer<u64>,
}

impl NewRecord {
    /// All ranks must call it.
    fn open(world: &mut World) -> Result<Self> {
        let budget = world.budget().clone();
        let mut marks = engine::commits_mut(world).own_old_rank()?.array_or_empty::<u8>(OUTLINE)?;
        let stages = world.broadcast_value(&marks.len())?;
        marks.set_len(stages)?;
        world.broadcast(0, &mut marks)?;
        let (record, outline) = (Record::new(world), Outline::from_bytes(&budget, marks)?);
        Ok(Self { record, outline, open_visits: 0, numbered: 0, earlier: Buffer::new(&budget) })
    }

    /// They must be in the order in which they will be kept.
    fn number(&mut self, pieces: &[Piece], ids: Ids) -> Vec<Arrival> {
        let number = |&(Header { string, start, visits, .. }, old_rank, _): &Piece| {
            self.numbered += u64::from(visits);
            Arrival { old_rank, string, start, visits, id: ids.own(self.numbered - u64::from(visits)) }
        };
        pieces.iter().map(number).collect()
    }

    /// Adds them with their new links. All ranks must call it.
    fn keep(
        &mut self,
        world: &mut World,
        mut pieces: &[Piece],
        arrived: &[u8],
        renumbering: &mut Renumbering,
    ) -> Result<()> {
        let mut blocks = Vec::new();
        loop {
            self.earlier.clear();
            while self.earlier.len() < renumbering.most_ids
                && let Some((header, _, place)) = pieces.split_off_first()
            {
                let mut string = &arrived[place.clone()];
                while !string.is_empty() {
                    blocks.push((header.end_gate, take_block(&mut string, header.end_gate, &mut self.earlier)?));
                }
            }
            let (goes_on, mut first) = (renumbering.translate(world, &mut self.earlier, !pieces.is_empty())?, 0);
            for (end_gate, (visits, head)) in blocks.drain(..) {
                self.end_stages_before(end_gate)?;
                self.record.blocks.seal_from(STRING_BYTES)?;
                self.record.blocks.open().extend_from_slice(head)?;
                self.open_visits += visits as u64;
                if end_gate > 0 {
                    push_links(&mut self.record, &self.earlier[first..first + visits])?;
                    first += visits;
                }
            }
            if !goes_on {
                return Ok(());
            }
        }
    }

    fn end_stages_before(&mut self, end_gate: u32) -> Result<()> {
        for stage in self.record.stages.len()..self.outline.len() {
            let entry = self.outline.get(stage);
            let gates = entry.gates_before as usize..(entry.gates_before + entry.gates) as usize;
            if gates.end >= end_gate as usize {
                break;
            }
            self.record.end_stage(gates, [std::mem::take(&mut self.open_visits), entry.is_flagged.into()])?;
        }
        Ok(())
    }

    fn finish(mut self) -> Result<Record> {
        self.end_stages_before(u32::MAX).map(|()| self.record)
    }
}

#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
fn push_links(record: &mut Record, earlier: &[u64]) -> Result<()> {
    record.push_links(earlier, 0)
}

impl Record {
    /// The old ranks' stages without any block, for a build that records nothing. All ranks must call it.
    pub fn inherit_stages(world: &mut World) -> Result<Self> {
        NewRecord::open(world)?.finish()
    }

    /// This rank's share of the old ranks' records. `late` has the answers that its old rank had yet to get. A rank sends about so
    /// many bytes in a pass. All ranks must call it.
    pub fn inherit(world: &mut World, old_size: u32, late: Links, pass_bytes: usize) -> Result<(Self, Renumbering)> {
        let (budget, mut new) = (world.budget().clone(), NewRecord::open(world)?);
        let mut saved = engine::commits_mut(world).own_old_rank()?;
        let (rows, blocks) = (saved.array_or_empty::<Stage>(ROWS)?, saved.old_shelf(BLOCKS)?);
        let sizes = [blocks.len() as u64, rows.last().map_or(0, |row| row.first_visit + row.visits)];
        let mut renumbering = Renumbering::new(world, old_size, sizes, pass_bytes)?;
        let (answers, heirs) = (OldAnswers::open(world, late)?, Heirs::new(world, old_size));
        let (earlier, pass, mut arrived) = (Buffer::new(&budget), Buffer::new(&budget), Buffer::new(&budget));
        let mut old = OldRecord { rows, row: 0, blocks, answers, heirs, earlier, pass, pieces: Vec::new() };
        let mut horizon = 0;
        loop {
            old.read(horizon, pass_bytes)?;
            let (strings, mut pieces) =
                (old.pieces.iter().map(|(heir, at)| (*heir, &old.pass[at.clone()])), Vec::new());
            arrived.clear();
            posting::send(world, strings, posting::even(false), |source, lane| {
                list_pieces(lane, source, arrived.len(), &mut pieces).ok_or_else(malformed)?;
                arrived.extend_from_slice(lane)
            })?;
            pieces.sort_by_key(|(header, ..)| header.end_gate);
            let arrivals = new.number(&pieces, Ids::of(world));
            let next_horizon = !renumbering.enter(world, &arrivals, (!old.horizon(pass_bytes)).into())? as u32;
            new.keep(world, &pieces, &arrived, &mut renumbering)?;
            if std::mem::replace(&mut horizon, next_horizon) == u32::MAX {
                break;
            }
        }
        let mut largest = [Ids::of(world).own(new.numbered)];
        world.all_reduce(&mut largest, u64::max)?;
        renumbering.largest_id = largest[0];
        Ok((new.finish()?, renumbering))
    }
}

#[cfg(test)]
proptest::proptest! {
    #![proptest_config(proptest::prelude::ProptestConfig {
        rng_seed: proptest::test_runner::RngSeed::Fixed(4),
        ..Default::default()
    })]

    #[test]
    fn a_lane_is_split_into_whole_strings_or_refused(
        lane in proptest::collection::vec(proptest::prop_oneof![12 => 0u8..1, 1 => 0u8..9, 1 => 0u8..=255], 0..70),
    ) {
        let mut pieces = Vec::new();
        let is_whole = list_pieces(&lane, 0, 0, &mut pieces).is_some();
        let bytes: usize = pieces.iter().map(|(.., place)| size_of::<Header>() + lane[place.clone()].len()).sum();
        assert_eq!(is_whole, bytes == lane.len());
    }

    #[test]
    fn heirs_get_even_shares(old_size in 1..40u32, more in 1..90u32, turns in 1..200u32) {
        let (size, mut pieces) = (old_size + more, vec![0; (old_size + more) as usize]);
        for rank in 0..old_size {
            let mut heirs = Heirs { next: rank, old_size, size };
            (0..turns).for_each(|_| pieces[heirs.next() as usize] += 1);
        }
        assert!(pieces.iter().all(|&own: &u32| own.abs_diff(old_size * turns / size) <= 1));
    }
}
