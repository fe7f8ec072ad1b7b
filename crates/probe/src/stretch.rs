//! A *stretch* is a run of gates whose pairs are all local. Owners come from a linear hash that is 0 on each of its shifts.

use std::ops::Range;

use hashferry_circuit::Circuit;
use hashferry_circuit::limits::{STAGE_GATES, fewer_if_wide};
use hashferry_circuit::window::Window;
use hashferry_core::{Direction, Error, LinearHash, Result, World, owner};
use hashferry_packed::span::{BasisVector, highest_bit, make_blind};
use zerocopy::{FromBytes, IntoBytes};

use super::allowance::{Allowance, seat};
use super::beam::Beam;
use super::table::{Row, Table, hash, rows_of};

/// The independent shifts of a stretch of narrow keys.
const MOST_SHIFTS: usize = 256;

/// A stretch ends before two terms' chance of having to share a rank is over one in so many times the ranks. The ranks'
/// shares then differ by about a third.
const SPREAD: usize = 8;

/// The keys that all ranks are shown to find that out.
pub fn sample_len(ranks: u32, words: usize) -> usize {
    fewer_if_wide(48.max(8 * ranks.isqrt() as usize), words).max(16)
}

/// Writes this rank's keys into a sample that is all 0.
pub fn sample(table: &Table, seat: u32, ranks: u32, sample: &mut [u64]) {
    let places = sample.chunks_exact_mut(table.words).skip(seat as usize).step_by(ranks as usize);
    let stride = (table.len() / places.len().max(1)).max(1);
    let rows = table.numbers().skip(stride / 2).step_by(stride);
    places.zip(rows).for_each(|(place, row)| place.copy_from_slice(table.key(row)));
}

/// Cuts some gates into runs of 64, in the order in which they are passed.
pub fn windows(gates: Range<usize>, way: Direction) -> impl Iterator<Item = Range<usize>> {
    (0..gates.len()).step_by(STAGE_GATES).map(move |done| {
        let len = STAGE_GATES.min(gates.len() - done);
        let start = if way == Direction::Forward { gates.start + done } else { gates.end - done - len };
        start..start + len
    })
}

/// How many of the next gates make a stretch, and its hash.
pub fn choose(
    circuit: &Circuit,
    (gates, way): (Range<usize>, Direction),
    sample: &[u64],
    ranks: u32,
) -> Result<(usize, LinearHash)> {
    let words = circuit.words();
    let mut keys =
        Vec::from_iter(sample.chunks(words).filter(|key| key.iter().any(|&word| word != 0)).flatten().copied());
    let mut classes = Vec::from_iter(keys.chunks(words).map(hash));
    let most_alike = classes.len() * classes.len() / (2 * SPREAD * ranks as usize);
    let (mut basis, mut count) = (Vec::new(), 0);
    'gates: for some in windows(gates, way) {
        let window = Window::load(circuit, some)?;
        for step in 0..window.len() {
            let mut shift = vec![0; words];
            window.shift(if way == Direction::Forward { step } else { window.len() - 1 - step }).add_to(&mut shift);
            if let Some(new) = BasisVector::beyond(&basis, (shift, 0), highest_bit) {
                let mut has_changed = false;
                for (key, class) in keys.chunks_mut(words).zip(&mut classes) {
                    if new.reduce(key) {
                        (*class, has_changed) = (hash(key), true);
                    }
                }
                let is_full = basis.len() == fewer_if_wide(MOST_SHIFTS, words).max(STAGE_GATES);
                if count > 0 && (is_full || (has_changed && alike_pairs(&classes) > most_alike)) {
                    break 'gates;
                }
                basis.push(new);
            }
            count += 1;
        }
    }
    let mut columns = Vec::from_iter((0..64 * words as u64).map(|bit| hash(&[bit, 0]) as u32));
    make_blind(&mut columns, &basis);
    Ok((count, LinearHash::from_columns(columns)))
}

fn alike_pairs(classes: &[u64]) -> usize {
    let mut sorted = classes.to_vec();
    sorted.sort_unstable();
    sorted.chunk_by(|a, b| a == b).map(|alike| alike.len() * (alike.len() - 1) / 2).sum()
}

/// Sends each term to its owner under a stretch's hash, or with none to the first seat. All ranks must call it.
pub fn deal(world: &mut World, beam: &mut Beam, classes: Option<&LinearHash>, allowance: Allowance) -> Result<()> {
    let (words, rank) = (beam.table.words, world.rank());
    let (bytes, blocks) = (Table::sent_bytes(words), beam.table.blocks());
    let owner_of = |key: &[u64]| classes.map_or(0, |one| owner(hash(&[one.hash(key).into()]) as u32, allowance.ranks));
    (0..blocks).for_each(|block| beam.marks[block][0] = beam.table.used(block));
    let (mut block, mut leaving, mut lanes) = (0, Vec::new(), vec![0; world.size() as usize]);
    loop {
        lanes.fill(0);
        while block < blocks && leaving.len() < allowance.post_rows(words) {
            let Some(row) = rows_of(block, beam.marks[block][0]).next() else {
                block += 1;
                continue;
            };
            beam.marks[block][0] ^= 1 << (row % 64);
            let owner = seat(world, owner_of(beam.table.key(row)));
            if owner != rank {
                leaving.push((row as u32, owner));
                lanes[owner as usize] += bytes as u32;
            }
        }
        let mut post = world.post(&mut lanes, block < blocks)?;
        let frame = post.frame();
        for (row, owner) in leaving.drain(..).map(|(row, owner)| (row as usize, owner as usize)) {
            let (numbers, key) = frame[lanes[owner] as usize..][..bytes].split_at_mut(size_of::<Row>());
            numbers.copy_from_slice(beam.table.rows[row].as_bytes());
            key.copy_from_slice(beam.table.key(row).as_bytes());
            lanes[owner] += bytes as u32;
            beam.table.remove(row / 64, 1 << (row % 64));
        }
        if !post.send(|source, lane| receive(beam, source, lane))? {
            return Ok(());
        }
    }
}

fn receive(beam: &mut Beam, source: u32, lane: &[u8]) -> Result<()> {
    let terms = lane.chunks_exact(Table::sent_bytes(beam.table.words));
    if !terms.remainder().is_empty() {
        return Err(Error::Malformed(format!("rank {source} sent part of a probe's term")));
    }
    for (row, key) in terms.flat_map(Row::read_from_prefix) {
        // Others have yet to leave, so the limit can wait.
        if beam.table.len() == beam.table.rows.len() {
            beam.make_room();
        }
        beam.table.push(key, row);
    }
    Ok(())
}
