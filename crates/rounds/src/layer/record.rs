//! One rank's part of one layer, as a string of bits.
//!
//! It holds the route, then any notes, then the source and target lists. A hop stores the ranks of its lanes, a
//! digit for each entry if it has several lanes, and the lengths of the lanes that come in. The lengths of those that
//! go out, and all offsets, are derived. The same record serves both directions.
//!
//! A wide hop is marked by more lanes than any other can have. It stores each entry's owner, and for each lane that
//! comes in, the gap to its rank and its length.

use zerocopy::IntoBytes;

use super::bits::{BitReader, BitWriter, width_of};
use super::block::{Block, read_block, write_block};
use super::list::{EndList, write_list};
use super::{Ends, Notes};
use crate::limits::{BLOCK, MAX_LANES, PASS_UNITS};
use crate::memory::Buffer;
use crate::round::Route;
use crate::round::route::{Hop, Lane, Way};
use crate::vector::bounds;
use crate::{Error, Result};

pub(super) fn write(
    bytes: &mut Buffer<u8>,
    size: u32,
    route: &Route,
    Notes { lists: notes, extra_slots }: Notes<'_>,
    sources: Ends<'_>,
    targets: Ends<'_>,
) -> Result<()> {
    let to = &mut BitWriter::new(bytes);
    to.put_count(route.passes.len())?;
    for pass in &route.passes {
        to.put(pass.direct.into(), 1)?;
        to.put_count(pass.sent)?;
        to.put_count(pass.hops.len())?;
        route.hops_of(pass).try_for_each(|hop| write_hop(to, hop, route.rank, size))?;
    }
    let notes = &notes[..notes.iter().rposition(|note| !note.is_empty()).map_or(0, |last| last + 1)];
    to.put_count(notes.len())?;
    for note in notes {
        to.put_count(note.len())?;
        write_list(to, note)?;
    }
    if !notes.is_empty() {
        to.put_count(extra_slots.len())?;
        EndList::write(to, extra_slots, &[])?;
    }
    EndList::write(to, sources.slots, sources.tags)?;
    EndList::write(to, targets.slots, targets.tags)?;
    to.aligned().map(drop)
}

fn rank_bits(size: u32) -> u32 {
    width_of(u64::from(size) - 1)
}

fn digit_bits(ways: usize, merged: usize) -> u32 {
    width_of((ways + usize::from(merged > 0)).saturating_sub(1) as u64)
}

/// Digits are stored four to a number, which leaves a quarter as many to unpack.
fn write_digits(to: &mut BitWriter<'_>, digits: &[u8], bits: u32) -> Result<()> {
    digits.chunks(4 * BLOCK).try_for_each(|digits| {
        let mut room: Block = [0; BLOCK];
        room.as_mut_bytes()[..digits.len()].copy_from_slice(digits);
        let block = &mut room[..digits.len().div_ceil(4)];
        for four in &mut *block {
            *four = (0..4).fold(0, |packed, at| packed | (u32::from_le(*four) >> (8 * at) & 0xFF) << (bits * at));
        }
        write_block(to, block)
    })
}

fn read_digits(from: &mut BitReader<'_>, count: usize, bits: u32, digits: &mut Vec<u8>) -> Result<()> {
    let end = digits.len() + count;
    reserve(digits, count)?;
    read_blocks(from, count.div_ceil(4), |block| {
        spread(block, bits);
        let bytes = block.as_bytes();
        digits.extend(&bytes[..bytes.len().min(end - digits.len())]);
    })
}

#[multiversion::multiversion(targets("x86_64+avx2"))]
fn spread(fours: &mut [u32], bits: u32) {
    let mask = (1 << bits) - 1;
    for four in fours {
        *four = (0..4).fold(0, |bytes: u32, at| bytes | (*four << ((8 - bits) * at)) & mask << (8 * at)).to_le();
    }
}

fn write_wide_hop(to: &mut BitWriter<'_>, hop: Hop<'_>) -> Result<()> {
    to.put(0, 1)?;
    to.put_count(MAX_LANES)?;
    to.put_count(hop.way.spreads() as usize)?;
    let mut owners = Vec::with_capacity(hop.places.len());
    hop.outbound.iter().for_each(|lane| owners.resize(owners.len() + lane.count, lane.rank));
    for places in hop.places.chunks(BLOCK) {
        let mut block = [0; BLOCK];
        block.iter_mut().zip(places).for_each(|(owner, &place)| *owner = owners[place as usize]);
        write_block(to, &block[..places.len()])?;
    }
    to.put_count(hop.inbound.len())?;
    let mut next_rank = 0;
    for lane in hop.inbound {
        to.put_count((lane.rank - std::mem::replace(&mut next_rank, lane.rank + 1)) as usize)?;
        to.put_count(lane.count - 1)?;
    }
    let mut in_windows = hop.outbound.iter().chain(hop.inbound).filter(|_| hop.way.spreads() > 1);
    in_windows.try_for_each(|lane| to.put_count(lane.window as usize))
}

fn read_wide_hop(from: &mut BitReader<'_>, entries: usize, size: u32, route: &mut Route) -> Result<usize> {
    let (rank, lanes_from, places_from, spreads) =
        (route.rank, route.lanes.len(), route.places.len(), from.get_count());
    check(entries <= PASS_UNITS && spreads <= size as usize)?;
    reserve(&mut route.places, entries)?;
    read_blocks(from, entries, |block| route.places.extend(&*block))?;
    check(bounds(&route.places[places_from..]).1 < size)?;
    let (ways, arriving, mut next_rank) = (route.sort_by_owner(size), from.get_count(), 0);
    check(arriving < size as usize)?;
    reserve(&mut route.lanes, arriving)?;
    for _ in 0..arriving {
        let (source, count) = (next_rank + from.get_count(), from.get_count() + 1);
        check(source < size as usize && source != rank as usize && count <= PASS_UNITS)?;
        route.lanes.push(Lane::new(source as u32, count));
        next_rank = source + 1;
    }
    for lane in route.lanes[lanes_from..].iter_mut().filter(|_| spreads > 1) {
        lane.window = from.get_count().min(spreads - 1) as u32;
    }
    let way = if spreads == 0 { Way::Pairwise } else { Way::Spread(spreads as u32) };
    Ok(route.claim_hop(ways, way).entries_after(rank))
}

fn write_hop(to: &mut BitWriter<'_>, hop: Hop<'_>, rank: u32, size: u32) -> Result<()> {
    // A lone lane is the same as a narrow hop's, which takes fewer bits.
    let is_lone = hop.way == Way::Pairwise && hop.outbound.len() + hop.inbound.len() == 1;
    if hop.way != Way::Narrow && !is_lone {
        return write_wide_hop(to, hop);
    }
    let stays = hop.staying(rank) > 0;
    let leaving = &hop.outbound[usize::from(stays)..];
    to.put(stays.into(), 1)?;
    to.put_count(leaving.len())?;
    leaving.iter().try_for_each(|lane| to.put(lane.rank.into(), rank_bits(size)))?;
    to.put_count(hop.inbound.len())?;
    for lane in hop.inbound {
        to.put(lane.rank.into(), rank_bits(size))?;
        to.put_count(lane.count - 1)?;
    }
    to.put_count(hop.merges.len())?;
    write_list(to, hop.merges)?;
    write_digits(to, hop.digits, digit_bits(hop.outbound.len(), hop.merges.len()))
}

/// Unpacks the route and the notes, and finds the source, target and extra lists. An empty record is an empty layer.
pub(super) fn read(bytes: &[u8], size: u32, route: &mut Route, notes: &mut Vec<Vec<u32>>) -> Result<[EndList; 3]> {
    route.clear();
    notes.iter_mut().for_each(Vec::clear);
    if bytes.is_empty() {
        return Ok(Default::default());
    }
    let from = &mut BitReader::new(bytes, 0);
    for _ in 0..from.get_count() {
        let (direct, sent) = (from.get(1) == 1, from.get_count());
        let mut entries = sent;
        for _ in 0..from.get_count() {
            entries = read_hop(from, entries, size, route)?;
        }
        check(!from.is_overrun() && sent <= u32::MAX as usize)?;
        route.end_pass(sent, direct)?;
    }
    let note_count = from.get_count();
    for index in 0..note_count {
        notes.resize_with(notes.len().max(index + 1), Vec::new);
        read_list(from, &mut notes[index])?;
    }
    let extra_count = if note_count > 0 { from.get_count() } else { 0 };
    let [extra, sources, targets] =
        [extra_count, route.sent(), route.arrived()].map(|count| EndList::locate(from, count));
    check(!from.is_overrun()).map(|()| [sources, targets, extra])
}

/// Returns the number of entries after the hop.
fn read_hop(from: &mut BitReader<'_>, entries: usize, size: u32, route: &mut Route) -> Result<usize> {
    let (rank, lanes_from) = (route.rank, route.lanes.len());
    let (stays, leaving) = (from.get(1) as usize, from.get_count());
    if leaving == MAX_LANES {
        return read_wide_hop(from, entries, size, route);
    }
    check(stays + leaving < MAX_LANES)?;
    route.lanes.extend((0..stays).map(|_| Lane::new(rank, entries)));
    route.lanes.extend((0..leaving).map(|_| Lane::new(from.get(rank_bits(size)) as u32, entries)));
    let (ways, arriving) = (stays + leaving, from.get_count());
    check(arriving <= MAX_LANES)?;
    route.lanes.extend((0..arriving).map(|_| Lane::new(from.get(rank_bits(size)) as u32, from.get_count() + 1)));
    check(route.lanes[lanes_from + stays..].iter().all(|lane| lane.rank < size && lane.rank != rank))?;

    let merges_from = route.merges.len();
    read_list(from, &mut route.merges)?;
    let merged = route.merges.len() - merges_from;
    if ways > 1 || merged > 0 {
        read_digits(from, entries, digit_bits(ways, merged), &mut route.digits)?;
        let counts = route.count_digits(ways + 1);
        route.lanes[lanes_from..][..ways].iter_mut().zip(&counts).for_each(|(lane, &count)| lane.count = count);
        check(counts[ways] == merged)?;
    }
    let hop = route.claim_hop(ways, Way::Narrow);
    let dealt = hop.entries_before() - merged;
    check(!from.is_overrun() && dealt + merged == entries && hop.outbound.iter().all(|lane| lane.count > 0))?;
    check(merged == 0 || (bounds(hop.merges).1 as usize) < dealt)?;
    Ok(hop.entries_after(rank))
}

fn read_list(from: &mut BitReader<'_>, values: &mut Vec<u32>) -> Result<()> {
    let count = from.get_count();
    reserve(values, count)?;
    read_blocks(from, count, |block| values.extend(&*block))
}

/// A damaged count must not end the process.
fn reserve<T>(values: &mut Vec<T>, count: usize) -> Result<()> {
    values.try_reserve_exact(count).map_err(|_| malformed())
}

fn read_blocks(from: &mut BitReader<'_>, count: usize, mut take: impl FnMut(&mut [u32])) -> Result<()> {
    if count == 0 {
        return check(!from.is_overrun());
    }
    let mut room = [0; BLOCK];
    for first in (0..count).step_by(BLOCK) {
        let block = &mut room[..BLOCK.min(count - first)];
        from.prefetch(block.len());
        read_block(from, block);
        check(!from.is_overrun())?;
        take(block);
    }
    Ok(())
}

/// The share of a record's bits that belongs to the `local` entries, which never leave the process.
pub(super) fn local_bits(bytes: &[u8], route: &Route, [sources, targets, _]: [EndList; 3], local: usize) -> f64 {
    let share = |bits: usize, entries: usize| bits as f64 * (local as f64 / entries.max(1) as f64).min(1.0);
    let most_held = |pass| route.hops_of(pass).map(|hop| hop.entries_before().max(hop.entries_after(route.rank))).max();
    share(sources.position, route.passes.iter().map(|pass| most_held(pass).unwrap_or(pass.sent)).sum())
        + share(targets.position - sources.position, sources.remaining)
        + share(8 * bytes.len() - targets.position, targets.remaining)
}

fn check(is_sound: bool) -> Result<()> {
    if is_sound { Ok(()) } else { Err(malformed()) }
}

pub(super) fn malformed() -> Error {
    Error::Malformed("a stored layer does not decode".to_owned())
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;
    use crate::Budget;

    fn sample() -> Route {
        let mut route = Route::new(2, &Budget::unlimited());
        route.digits.extend([0, 1, 2, 1, 2]);
        route.merges.extend([1, 0]);
        route.push_hop(&[Lane::new(2, 1), Lane::new(5, 2)], &[Lane::new(6, 3)]);
        route.push_hop(&[Lane::new(0, 4)], &[Lane::new(1, 2)]);
        route.end_pass(5, false).unwrap();
        route.places.extend([6, 2, 0, 6]);
        let ways = route.sort_by_owner(7);
        route.lanes.extend([Lane::new(1, 2), Lane { window: 1, ..Lane::new(5, 1) }]);
        route.claim_wide_hop(ways, Way::Spread(2));
        route.end_pass(4, false).unwrap();
        route
    }

    fn packed(route: &Route) -> Vec<u8> {
        let mut bytes = Buffer::new(&Budget::unlimited());
        write(
            &mut bytes,
            7,
            route,
            Notes { lists: &[&[], &[9, 4]], extra_slots: &[8] },
            Ends::new(&[3, 4, 5, 6, 7, 0, 1, 2, 9]),
            Ends::new(&[70, 1, 2, 2, 5, 8]),
        )
        .unwrap();
        bytes.to_vec()
    }

    #[test]
    fn a_record_reads_back() {
        let (route, mut read_back, mut notes) = (sample(), Route::new(2, &Budget::unlimited()), Vec::new());
        read(&packed(&route), 7, &mut read_back, &mut notes).unwrap();
        assert_eq!(read_back.passes, route.passes);
        assert!(route.passes.iter().all(|pass| read_back.hops_of(pass).eq(route.hops_of(pass))));
        assert_eq!(notes, [vec![], vec![9, 4]]);
    }

    proptest! {
        #![proptest_config(ProptestConfig { cases: 20_000, rng_seed: RngSeed::Fixed(5), ..Default::default() })]

        #[test]
        fn a_damaged_record_is_refused_or_consistent(flips in prop::collection::vec(any::<prop::sample::Index>(), 1..6)) {
            let mut bytes = packed(&sample());
            for bit in flips.iter().map(|flip| flip.index(8 * bytes.len())).collect::<Vec<_>>() {
                bytes[bit / 8] ^= 1 << (bit % 8);
            }
            let mut route = Route::new(2, &Budget::unlimited());
            if read(&bytes, 7, &mut route, &mut Vec::new()).is_ok() {
                for pass in &route.passes {
                    let end = route.hops_of(pass).try_fold(pass.sent, |entries, hop| {
                        (hop.entries_before() == entries).then(|| hop.entries_after(2))
                    });
                    prop_assert_eq!(end, Some(pass.arrived));
                }
            }
        }
    }
}
