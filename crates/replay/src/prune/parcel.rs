//! A *parcel* is a kept group, packed for its way to the rank that will replay it.
//!
//! | part | bits |
//! | --- | --- |
//! | head | its visits and pairs, the widths of its links, waits and slots, and the rank that it wishes for |
//! | each visit | whether it has a link, a user, and one on another rank than that; then its link, and the user's slot, wait and rank |
//! | each pair | its gate and its ends; a path, if neither end has been in a pair yet |
//! | key | packed, from the next byte on |
//!
//! Between machines a byte costs more than all of the work on a visit, so nothing is rounded up to whole bytes.

use std::hint::select_unpredictable;

use hashferry_core::{Buffer, Error, Result};
use hashferry_packed::bits::{self, Reader, SLACK, Writer, copy_at_least, low_bits, set_bits, width_of};
use hashferry_packed::forest::Pair;
use hashferry_packed::key;
use multiversion::multiversion;

use super::draft::{Draft, KeptVisit};
use super::requests::{User, rank_bits};
use crate::limits::{BLOCK_PAIRS_PER_VISIT, STAGE_GATES};
use crate::record::Ids;

const GATE_BITS: u32 = STAGE_GATES.ilog2();
const WIDTH_BITS: u32 = 6;

/// The most that is written or read at once. A user takes more only in a circuit of over 65,536 stages.
const WORD_BITS: u32 = 56;

/// The widest link, wait and slot.
const MOST_WIDTHS: [u32; 3] = [48, 24, 32];

/// In place of a visit's key, until a pair has named it.
const UNNAMED: u32 = u32::MAX;

/// What the two ends of a parcel's way both know.
#[derive(Clone, Copy)]
pub struct Context {
    pub stage: usize,
    /// The stage that stands for the value.
    pub last: usize,
    pub ids: Ids,
}

/// What is kept of one group of a recorded block.
pub struct Group<'a> {
    /// Its visits and its pairs, by their numbers in the block.
    pub visits: &'a [u32],
    pub pairs: &'a [u32],
    /// The bytes from its root's packed key on, and the length of that.
    pub key: (&'a [u8], usize),
}

/// The block that groups are taken from.
pub struct Members<'a> {
    pub earlier: &'a [u64],
    pub users: &'a [User],
    /// From the roots.
    pub paths: &'a [u64],
    pub pairs: &'a [Pair],
    /// Scratch for each visit: twice its place in its group, plus 1 once a pair has named it.
    pub places: &'a mut [u32],
}

/// Appends a group's parcel.
#[inline(always)]
pub fn pack(
    group: &Group<'_>,
    members: &mut Members<'_>,
    (Context { stage, ids, .. }, wished): (Context, u32),
    bytes: &mut Buffer<u8>,
) -> Result<()> {
    let Members { earlier, users, paths, pairs, ref mut places } = *members;
    let fields = |visit: u32| {
        let user = users[visit as usize];
        [earlier[visit as usize], user.stage().saturating_sub(stage + 1) as u64, user.input(ids).1.into()]
    };
    let all = group.visits.iter().map(|&visit| fields(visit)).fold([0; 3], |a, b| [0, 1, 2].map(|at| a[at] | b[at]));
    let widths @ [link_bits, wait_bits, slot_bits] =
        [if stage == 0 { 0 } else { all[0] }, all[1], all[2]].map(width_of);
    let (counts, rank_bits) = ([group.visits.len(), group.pairs.len()].map(|count| count as u64), rank_bits(ids));
    let (count_bits, end_bits) = (width_of(counts[0] | counts[1]), width_of(counts[0] - 1));
    // Room is charged, so that of a large group is counted closely.
    let path_gates = match group.visits.len() {
        few @ ..64 => few * STAGE_GATES,
        _ => group.visits.iter().map(|&visit| paths[visit as usize].count_ones() as usize).sum(),
    };
    let most_bits = 128 + 160 * group.visits.len() + (7 + 2 * end_bits as usize) * group.pairs.len() + 7 * path_gates;
    bits::append(
        bytes,
        most_bits,
        #[inline(always)]
        |writer| {
            writer.put(u64::from(count_bits) | counts[0] << WIDTH_BITS, WIDTH_BITS + count_bits);
            writer.put(counts[1], count_bits);
            let head = widths.iter().rfold(u64::from(wished), |head, &width| head << WIDTH_BITS | u64::from(width));
            writer.put(head, 3 * WIDTH_BITS + rank_bits);
            for (&visit, place) in group.visits.iter().zip(0..) {
                let ([link, wait, slot], user) = (fields(visit), users[visit as usize]);
                let other = u64::from(select_unpredictable(user == User::NOBODY, 0, user.input(ids).0 ^ wished));
                let flags = [link != 0, user != User::NOBODY, other != 0].map(u32::from);
                let [link_bits, user_bits] = bits_present(flags, [link_bits, wait_bits + slot_bits, rank_bits]);
                writer.put(
                    (link & low_bits(link_bits)) << 3 | u64::from(flags[0] | flags[1] << 1 | flags[2] << 2),
                    3 + link_bits,
                );
                put_long(writer, (other << wait_bits | wait) << slot_bits | slot, user_bits);
                if stage == 0 {
                    put_long(writer, link, u64::BITS);
                }
                places[visit as usize] = 2 * place;
            }
            for &number in group.pairs {
                let Pair { from, to, gate } = pairs[number as usize];
                let [of_from, of_to] = [places[from as usize], places[to as usize]];
                (places[from as usize], places[to as usize]) = (of_from | 1, of_to | 1);
                let ends = u64::from(of_to / 2) << end_bits | u64::from(of_from / 2);
                writer.put(ends << GATE_BITS | u64::from(gate), GATE_BITS + 2 * end_bits);
                if (of_from | of_to) & 1 == 0 {
                    put_path(writer, paths[from as usize]);
                }
            }
        },
    )?;
    append_key(group.key, bytes)
}

/// Those of a visit's link and of its user, given its three flags and the widths that they stand for.
#[inline(always)]
fn bits_present(flags: [u32; 3], widths: [u32; 3]) -> [u32; 2] {
    [flags[0] * widths[0], flags[1] * widths[1] + flags[2] * widths[2]]
}

#[inline(always)]
fn put_long(writer: &mut Writer<'_>, number: u64, width: u32) {
    if width <= WORD_BITS {
        return writer.put(number, width);
    }
    writer.put(number & low_bits(WORD_BITS), WORD_BITS);
    writer.put(number >> WORD_BITS, width - WORD_BITS);
}

#[inline(always)]
fn take_long(reader: &mut Reader<'_>, width: u32) -> u64 {
    if width <= WORD_BITS {
        reader.take(width)
    } else {
        reader.take(WORD_BITS) | reader.take(width - WORD_BITS) << WORD_BITS
    }
}

#[inline(always)]
fn put_path(writer: &mut Writer<'_>, path: u64) {
    set_bits(path).for_each(|gate| writer.put_optional(true, gate as u64, GATE_BITS));
    writer.put(0, 1);
}

#[inline(always)]
fn take_path(reader: &mut Reader<'_>) -> u64 {
    let mut path = 0;
    while let (true, gate) = reader.take_optional(GATE_BITS) {
        path |= 1 << gate;
    }
    path
}

#[inline(always)]
fn append_key((key, length): (&[u8], usize), bytes: &mut Buffer<u8>) -> Result<()> {
    let start = bytes.len();
    copy_at_least(key, bytes.extend_by(length + SLACK)?, length);
    bytes.truncate(start + length);
    Ok(())
}

/// Takes parcels off the front of some bytes, until there are none left or the draft has no room for the next. Returns how
/// many bytes it took.
#[multiversion(targets("x86_64+avx2+bmi1+bmi2+lzcnt+popcnt"))]
pub fn unpack(parcels: &[u8], context: Context, most_visits: usize, draft: &mut Draft) -> Result<usize> {
    let mut bytes = parcels;
    while !bytes.is_empty() {
        let mut reader = Reader::new(bytes);
        let count_bits = (reader.take(WIDTH_BITS) as u32).min(32);
        let [visits, pairs] = [(); 2].map(|()| reader.take(count_bits) as usize);
        check(visits > 0 && 3 * visits + 6 * pairs <= 8 * bytes.len())?;
        let size = (draft.visits.len() + visits).max((draft.pairs.len() + pairs) / BLOCK_PAIRS_PER_VISIT);
        if !draft.visits.is_empty() && size > most_visits {
            break;
        }
        let (first, key) = (draft.visits.len() as u32, draft.key_starts.len() as u32);
        let visits = draft.visits.extend_by(visits)?;
        take_visits(&mut reader, context, if pairs == 0 { key } else { UNNAMED }, visits)?;
        take_pairs(&mut reader, (first, key), visits, draft.pairs.extend_by(pairs)?)?;
        let rest = bytes.get(reader.bytes_read()..).unwrap_or_default();
        let length = key::length(rest, draft.words);
        check(length <= rest.len())?;
        draft.key_starts.push(draft.keys.len() as u32)?;
        append_key((rest, length), &mut draft.keys)?;
        bytes = &rest[length..];
    }
    Ok(parcels.len() - bytes.len())
}

#[inline(always)]
fn take_visits(reader: &mut Reader<'_>, context: Context, key: u32, visits: &mut [KeptVisit]) -> Result<()> {
    let Context { stage, last, ids } = context;
    let [link_bits, wait_bits, slot_bits] = MOST_WIDTHS.map(|most| most.min(reader.take(WIDTH_BITS) as u32));
    let (wished, mut is_sound) = (reader.take(rank_bits(ids)), true);
    for visit in visits {
        let word = reader.peek();
        let flags = [0, 1, 2].map(|flag| (word >> flag & 1) as u32);
        let [link_bits, user_bits] = bits_present(flags, [link_bits, wait_bits + slot_bits, rank_bits(ids)]);
        reader.skip(3 + link_bits as usize);
        let (has_user, input) = (flags[1] != 0, take_long(reader, user_bits));
        let earlier = if stage == 0 { take_long(reader, u64::BITS) } else { word >> 3 & low_bits(link_bits) };
        let (wait, rank) =
            (input >> slot_bits & low_bits(wait_bits), (input >> slot_bits >> wait_bits ^ wished) as u32);
        let user_stage = stage + 1 + wait as usize;
        is_sound &= (rank < ids.size) & (user_stage <= last);
        let user = User::on(rank, user_stage, input & low_bits(slot_bits), ids);
        *visit = KeptVisit { earlier, user: select_unpredictable(has_user, user, User::NOBODY), path: 0, key };
    }
    check(is_sound)
}

/// Gives the visits their paths and their `key`. They count from `first` in the draft.
#[inline(always)]
fn take_pairs(
    reader: &mut Reader<'_>,
    (first, key): (u32, u32),
    visits: &mut [KeptVisit],
    pairs: &mut [Pair],
) -> Result<()> {
    let (end_bits, mut named) = (width_of(visits.len() as u64 - 1), 0);
    for pair in &mut *pairs {
        let word = reader.take(GATE_BITS + 2 * end_bits);
        let (gate, ends) = ((word & low_bits(GATE_BITS)) as u32, word >> GATE_BITS);
        let (from, to) = ((ends & low_bits(end_bits)) as usize, (ends >> end_bits) as usize);
        check(from < visits.len() && to < visits.len() && from != to)?;
        let are_new = [visits[from].key == UNNAMED, visits[to].key == UNNAMED];
        let mut path = select_unpredictable(are_new[0], visits[to].path ^ 1 << gate, visits[from].path);
        if are_new[0] & are_new[1] {
            path = take_path(reader);
        }
        (visits[from].path, visits[from].key, visits[to].path, visits[to].key) = (path, key, path ^ 1 << gate, key);
        named += usize::from(are_new[0]) + usize::from(are_new[1]);
        *pair = Pair { from: first + from as u32, to: first + to as u32, gate };
    }
    check(pairs.is_empty() || named == visits.len())
}

#[inline(always)]
fn check(is_sound: bool) -> Result<()> {
    if is_sound { Ok(()) } else { Err(malformed()) }
}

#[cold]
fn malformed() -> Error {
    Error::Malformed("a group that was sent to be replayed here does not decode".into())
}

#[cfg(test)]
mod tests {
    use hashferry_core::Budget;
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    fn context(stage: usize) -> Context {
        Context { stage, last: 1 << 23, ids: Ids::new(5, 70) }
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(9), cases: 2000, ..Default::default() })]

        /// The visits are the corners of a cube, and the pairs some of its edges.
        #[test]
        fn a_parcel_reads_back_and_a_damaged_one_is_refused_or_consistent(
            edges in vec((0..32u32, 0..5u32), 1..40),
            fields in vec((any::<u64>(), 26..64u32, 0..70u32, 0..4usize), 32),
            stage in 0..2usize,
            flips in vec(any::<prop::sample::Index>(), 1..4),
        ) {
            let (budget, context) = (Budget::unlimited(), context(stage));
            let pairs = Vec::from_iter(edges.iter().map(|&(from, side)| Pair { from, to: from ^ 1 << side, gate: 59 + side }));
            let visits = Vec::from_iter((0..32).filter(|&visit| pairs.iter().any(|pair| [pair.from, pair.to].contains(&visit))));
            let earlier = Vec::from_iter(fields.iter().map(|field| field.0 >> (field.1 * stage as u32)));
            let users = Vec::from_iter(fields.iter().map(|&(bits, shift, rank, wait)| match wait {
                0 => User::NOBODY,
                _ => User::on(rank, stage + wait.pow(14), !bits >> shift >> 6, context.ids),
            }));
            let paths = Vec::from_iter((0..32).map(|visit| visit << 59));
            let mut members = Members { earlier: &earlier, users: &users, paths: &paths, pairs: &pairs, places: &mut [0; 32] };
            let group = Group { visits: &visits, pairs: &Vec::from_iter(0..pairs.len() as u32), key: (&[5, 8, 9, 7], 3) };
            let (mut bytes, mut draft) = (Buffer::new(&budget), Draft::new(&budget, 1));
            (0..2).for_each(|wished| pack(&group, &mut members, (context, fields[wished].2), &mut bytes).unwrap());

            unpack(&bytes[..], context, 64, &mut draft).unwrap();
            prop_assert_eq!((draft.visits.len(), &draft.keys[..]), (2 * visits.len(), &[5, 8, 9, 5, 8, 9][..]));
            let source = |place: u32| visits[place as usize % visits.len()];
            for (&KeptVisit { earlier: link, user, path, key }, place) in draft.visits.iter().zip(0..) {
                let visit = source(place) as usize;
                prop_assert!((link, user, path, key) == (earlier[visit], users[visit], paths[visit], place / visits.len() as u32));
            }
            let read = draft.pairs.iter().map(|&pair| Pair { from: source(pair.from), to: source(pair.to), ..pair });
            prop_assert_eq!(Vec::from_iter(read), pairs.repeat(2));

            let length = bytes.len();
            flips.iter().map(|flip| flip.index(8 * length)).for_each(|bit| bytes[bit / 8] ^= 1 << (bit % 8));
            draft.clear();
            if unpack(&bytes[..length + 1 - flips.len()], context, 64, &mut draft).is_ok() {
                prop_assert!(draft.pairs.iter().all(|pair| (pair.from.max(pair.to) as usize) < draft.visits.len()));
                prop_assert!(draft.visits.iter().all(|visit| (visit.key as usize) < draft.key_starts.len()));
                prop_assert!(draft.visits.iter().all(|visit| visit.user.input(context.ids).0 < 70));
            }
        }
    }
}
