//! A *parcel* is a kept group, packed for its way to the rank that will replay it.
//!
//! | part | bits |
//! | --- | --- |
//! | head | the bytes of its paths, its visits and its pairs |
//! | each pair | its gate and its ends, and any tag. Visits are numbered as pairs first name them |
//! | middle | the widths of its links, waits and slots, and the rank that it wishes for |
//! | each visit | whether it has a link, a user, and one on another rank than that; then its link, and the user's slot, wait and rank |
//! | paths | from the next byte on, one for each pair that names two new visits |
//! | key | packed |
//!
//! Between machines a byte costs more than all of the work on a visit, so nothing is rounded up to whole bytes.

use std::hint::select_unpredictable;

use hashferry_core::{Buffer, Error, Result};
use hashferry_packed::bits::{self, Reader, SLACK, Writer, copy_at_least, low_bits, width_of};
use hashferry_packed::forest::Pair;
use hashferry_packed::{key, unaligned};
use multiversion::multiversion;
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes};

use super::draft::{Draft, KeptPair};
use super::requests::{User, rank_bits};
use super::wish::{Wish, Wisher};
use crate::limits::{STAGE_GATES, TAG_BITS, block_pairs};
use crate::plan::paths;
use crate::record::Ids;

const GATE_BITS: u32 = STAGE_GATES.ilog2();
const WIDTH_BITS: u32 = 6;

/// The most that is written or read at once. A user takes more only in a circuit of over 65,536 stages.
const WORD_BITS: u32 = 56;

/// The widest link, wait and slot.
const MOST_WIDTHS: [u32; 3] = [48, 24, 32];

/// The number of the paths' bytes is so much wider than that of the visits, of which two at least share a path.
const PATH_BYTES_BITS: u32 = GATE_BITS - 1;

/// What the two ends of a parcel's way both know.
#[derive(Clone, Copy)]
pub struct Context {
    pub stage: usize,
    /// The stage that stands for the value.
    pub last: usize,
    pub ids: Ids,
    /// A solver's kernel will be called for the pairs, which have tags.
    pub is_called: bool,
}

/// What is kept of one group of a recorded block.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Kept {
    pub first_pair: u32,
    pub pairs: u32,
    pub visits: u32,
}

pub struct Group<'a> {
    pub root: u32,
    pub kept: Kept,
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
    /// For each kept pair, the next of its group.
    pub nexts: &'a [u32],
    /// For each visit, its place in its group. It is the largest number until a pair has named it.
    pub places: &'a mut [u32],
    /// Scratch for a group's visits, and for half as many, each with room for one more.
    pub order: &'a mut [u32],
    pub openers: &'a mut [u32],
}

impl Members<'_> {
    /// Lists a group's visits in their order, and its openers. Returns how many of those it has.
    ///
    /// `show` is given each pair: the places of its ends, a 1 for each that has been in a pair before, and its gate.
    #[inline(always)]
    pub fn walk(&mut self, group: &Group<'_>, mut show: impl FnMut([u32; 2], [u32; 2], u32)) -> usize {
        let (pairs, nexts) = (self.pairs, &self.nexts[..self.pairs.len()]);
        let (places, order, openers) = (&mut *self.places, &mut *self.order, &mut *self.openers);
        let (mut number, mut named, mut opened) = (group.kept.first_pair as usize, 0, 0);
        // A group of stage 0 has no pair.
        order[0] = group.root;
        for _ in 0..group.kept.pairs {
            let (Pair { from, to, gate }, mut ends, named_before) = (pairs[number], [0; 2], named);
            for (end, visit) in ends.iter_mut().zip([from, to]) {
                let place = places[visit as usize];
                (*end, order[named as usize]) = (place.min(named), visit);
                (places[visit as usize], named) = (*end, named + (place >> 31));
            }
            show(ends, ends.map(|end| u32::from(end < named_before)), gate);
            openers[opened] = from;
            (number, opened) = (nexts[number] as usize, opened + (named - named_before) as usize / 2);
        }
        opened
    }
}

/// Appends a group's parcel, and returns its wish.
#[inline(always)]
pub fn pack(
    group: &Group<'_>,
    members: &mut Members<'_>,
    context: Context,
    (wisher, luck): (&mut Wisher, u64),
    bytes: &mut Buffer<u8>,
) -> Result<Wish> {
    let [visits, pairs] = [group.kept.visits, group.kept.pairs].map(u64::from);
    let (count_bits, end_bits) = (width_of(visits | pairs), width_of(visits - 1));
    let (start, mut opened, mut wish) = (bytes.len(), 0, Wish::new_zeroed());
    bits::append(
        bytes,
        (160 + 160 * visits + u64::from(GATE_BITS + TAG_BITS + 2 * end_bits) * pairs) as usize,
        #[inline(always)]
        |writer| {
            writer.put(count_bits.into(), WIDTH_BITS + count_bits + PATH_BYTES_BITS);
            put_long(writer, pairs << count_bits | visits, 2 * count_bits);
            opened = members.walk(
                group,
                #[inline(always)]
                |ends, _, gate| {
                    let ends = u64::from(ends[1]) << end_bits | u64::from(ends[0]);
                    writer.put(ends << GATE_BITS | u64::from(gate) & low_bits(GATE_BITS), GATE_BITS + 2 * end_bits);
                    if context.is_called {
                        writer.put((gate >> GATE_BITS).into(), TAG_BITS);
                    }
                },
            );
            let (order, users) = (&members.order[..visits as usize], members.users);
            wish = wisher.wish(order.iter().map(|&visit| users[visit as usize]), context, luck);
            put_visits(writer, order, (members.earlier, users), (context, wish.rank));
        },
    )?;
    let paths_start = bytes.len();
    paths::append(members.openers[..opened].iter().map(|&visit| members.paths[visit as usize]), bytes)?;
    let (key_start, (key, length)) = (bytes.len(), group.key);
    bytes.extend_by(length + SLACK)?;
    let all = &mut bytes[..];
    let head = u64::from_le_bytes(unaligned::read(all, start)) | ((key_start - paths_start) as u64) << WIDTH_BITS;
    unaligned::write(all, start, head.to_le_bytes());
    copy_at_least(key, &mut all[key_start..], length);
    bytes.truncate(key_start + length);
    Ok(wish)
}

#[inline(always)]
fn put_visits(
    writer: &mut Writer<'_>,
    visits: &[u32],
    (earlier, users): (&[u64], &[User]),
    (Context { stage, ids, .. }, wished): (Context, u32),
) {
    let (users, rank_bits, mut all) = (&users[..earlier.len()], rank_bits(ids), [0; 3]);
    let fields = |visit: u32| {
        let user = users[visit as usize];
        [earlier[visit as usize], user.stage(ids).saturating_sub(stage + 1) as u64, user.input(ids).1.into()]
    };
    for [link, wait, slot] in visits.iter().map(|&visit| fields(visit)) {
        all = [all[0] | link, all[1] | wait, all[2] | slot];
    }
    let [link_bits, wait_bits, slot_bits] =
        [if stage == 0 { 0 } else { width_of(all[0]) }, width_of(all[1]), width_of(all[2])];
    let widths = (slot_bits << WIDTH_BITS | wait_bits) << WIDTH_BITS | link_bits;
    writer.put(u64::from(wished) << (3 * WIDTH_BITS) | u64::from(widths), 3 * WIDTH_BITS + rank_bits);
    for &visit in visits {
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
    }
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

/// Appends the first bytes of a slice.
#[inline(always)]
pub fn append_front(from: &[u8], length: usize, bytes: &mut Buffer<u8>) -> Result<()> {
    let start = bytes.len();
    copy_at_least(from, bytes.extend_by(length + SLACK)?, length);
    bytes.truncate(start + length);
    Ok(())
}

/// Takes parcels off the front of some bytes, until there are none left or the draft has no room for the next. Returns how
/// many bytes it took.
#[multiversion(targets("x86_64+avx2+bmi1+bmi2+lzcnt+popcnt"))]
pub fn unpack(parcels: &[u8], context: Context, most_visits: usize, draft: &mut Draft) -> Result<usize> {
    let (mut bytes, most_pairs) = (parcels, block_pairs(most_visits));
    while !bytes.is_empty() {
        let mut reader = Reader::new(bytes);
        let count_bits = (reader.take(WIDTH_BITS) as u32).min(32);
        let path_bytes = reader.take(count_bits + PATH_BYTES_BITS) as usize;
        let (visits, pairs) = (reader.take(count_bits) as usize, reader.take(count_bits) as usize);
        check((1..=1 << 25).contains(&visits) && 3 * visits + 6 * pairs <= 8 * bytes.len())?;
        let (first, group) = (draft.users.len(), draft.key_starts.len() as u32);
        if first > 0 && (first + visits > most_visits || draft.pairs.len() + pairs > most_pairs) {
            break;
        }
        let named = take_pairs(&mut reader, [visits, pairs], context, draft)?;
        check(if context.stage == 0 { (visits, pairs) == (1, 0) } else { named == visits })?;
        take_visits(&mut reader, context, (visits, group), draft)?;
        let rest = bytes.get(reader.bytes_read()..).unwrap_or_default();
        let key = rest.get(path_bytes..).unwrap_or_default();
        let length = key::length(key, draft.words);
        check(length <= key.len())?;
        append_front(rest, path_bytes, &mut draft.paths)?;
        draft.key_starts.push(draft.keys.len() as u32)?;
        append_front(key, length, &mut draft.keys)?;
        bytes = &key[length..];
    }
    Ok(parcels.len() - bytes.len())
}

#[inline(always)]
fn take_visits(
    reader: &mut Reader<'_>,
    context: Context,
    (visits, number): (usize, u32),
    draft: &mut Draft,
) -> Result<()> {
    let Context { stage, last, ids, .. } = context;
    let middle = reader.take(3 * WIDTH_BITS + rank_bits(ids));
    let width = |at: usize| MOST_WIDTHS[at].min((middle >> (at as u32 * WIDTH_BITS) & low_bits(WIDTH_BITS)) as u32);
    let [link_bits, wait_bits, slot_bits] = [width(0), width(1), width(2)];
    let (wished, mut highest_rank, mut longest_wait) = (middle >> (3 * WIDTH_BITS), 0, 0);
    let (earlier, users) = (draft.earlier.extend_by(visits)?, draft.users.extend_by(visits)?);
    for ((earlier, user), group) in earlier.iter_mut().zip(users).zip(draft.groups.extend_by(visits)?) {
        let word = reader.peek();
        let flags = [word & 1, word >> 1 & 1, word >> 2 & 1].map(|flag| flag as u32);
        let [link_bits, user_bits] = bits_present(flags, [link_bits, wait_bits + slot_bits, rank_bits(ids)]);
        reader.skip(3 + link_bits as usize);
        let input = take_long(reader, user_bits);
        *earlier = if stage == 0 { take_long(reader, u64::BITS) } else { word >> 3 & low_bits(link_bits) };
        let (wait, rank) =
            (input >> slot_bits & low_bits(wait_bits), (input >> slot_bits >> wait_bits ^ wished) as u32);
        (highest_rank, longest_wait) = (highest_rank.max(rank), longest_wait.max(wait));
        let named = User::on(rank, stage + 1 + wait as usize, input & low_bits(slot_bits), ids);
        (*user, *group) = (select_unpredictable(flags[1] != 0, named, User::NOBODY), number);
    }
    check(highest_rank < ids.size && stage + (longest_wait as usize) < last)
}

/// Call it before the group's visits are in the draft. Returns how many of those the pairs name.
#[inline(always)]
fn take_pairs(
    reader: &mut Reader<'_>,
    [visits, pairs]: [usize; 2],
    context: Context,
    draft: &mut Draft,
) -> Result<usize> {
    let (first, end_bits, opened_before) = (draft.users.len() as u32, width_of(visits as u64 - 1), draft.openers.len());
    let (openers, mut named, mut opened) = (draft.openers.extend_by(visits / 2 + 1)?, first, 0);
    for pair in draft.pairs.extend_by(pairs)? {
        let word = reader.take(GATE_BITS + 2 * end_bits);
        let tag = if context.is_called { reader.take(TAG_BITS) } else { 0 };
        let (gate, ends) = ((tag << GATE_BITS | word & low_bits(GATE_BITS)) as u32, word >> GATE_BITS);
        let (from, to) = (first + (ends & low_bits(end_bits)) as u32, first + (ends >> end_bits) as u32);
        let [from_is_old, to_is_old] = [u32::from(from < named), u32::from(to < named)];
        named += 2 - from_is_old - to_is_old;
        check(from != to && from.max(to) < named && opened < openers.len())?;
        openers[opened] = from;
        opened += usize::from(from_is_old | to_is_old == 0);
        *pair = KeptPair { ends: [from, to], class: 4 * gate + from_is_old + 2 * to_is_old };
    }
    draft.openers.truncate(opened_before + opened);
    Ok((named - first) as usize)
}

#[inline(always)]
pub fn check(is_sound: bool) -> Result<()> {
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

    use super::super::unpacked::Drafts;
    use super::*;

    fn context(stage: usize) -> Context {
        Context { stage, last: 1 << 23, ids: Ids::new(5, 70), is_called: false }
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
            let edges = &edges[..stage * edges.len()];
            let pairs = Vec::from_iter(edges.iter().map(|&(from, side)| Pair { from, to: from ^ 1 << side, gate: 59 + side }));
            let (mut visits, mut openers, mut classes) = (vec![7; 1 - stage], Vec::new(), Vec::new());
            for &Pair { from, to, gate } in &pairs {
                let are_old = [from, to].map(|end| visits.contains(&end));
                openers.extend((are_old == [false; 2]).then_some(from));
                classes.push(KeptPair { ends: [from, to], class: 4 * gate + u32::from(are_old[0]) + 2 * u32::from(are_old[1]) });
                visits.extend([from, to].iter().zip(are_old).filter(|end| !end.1).map(|end| *end.0));
            }
            let earlier = Vec::from_iter(fields.iter().map(|field| field.0 >> (field.1 * stage as u32)));
            let users = Vec::from_iter(fields.iter().map(|&(bits, shift, rank, wait)| match wait {
                0 => User::NOBODY,
                _ => User::on(rank, stage + wait.pow(14), !bits >> shift >> 6, context.ids),
            }));
            let (paths, nexts) = (&Vec::from_iter((0..32).map(|visit| visit << 59)), &Vec::from_iter(1..=40));
            let kept = Kept { first_pair: 0, pairs: pairs.len() as u32, visits: visits.len() as u32 };
            let (mut bytes, mut draft) = (Buffer::new(&budget), Draft::new(&budget, 1));
            for luck in [0, u64::MAX] {
                let [places, order, openers] = &mut [[u32::MAX; 33]; 3];
                let mut members = Members { earlier: &earlier, users: &users, paths, pairs: &pairs, nexts, places, order, openers };
                let group = Group { root: 7, kept, key: (&[5, 8, 9, 7], 3) };
                pack(&group, &mut members, context, (&mut Wisher::new(), luck), &mut bytes).unwrap();
            }

            unpack(&bytes[..], context, 64, &mut draft).unwrap();
            prop_assert_eq!((draft.users.len(), &draft.keys[..]), (2 * visits.len(), &[5, 8, 9, 5, 8, 9][..]));
            let mut drafts = Drafts::new(&budget, 1);
            drafts.block_visits = 64;
            for _ in 0..2 {
                let [places, order, openers] = &mut [[u32::MAX; 33]; 3];
                let mut members = Members { earlier: &earlier, users: &users, paths, pairs: &pairs, nexts, places, order, openers };
                drafts.push(&Group { root: 7, kept, key: (&[5, 8, 9, 7], 3) }, &mut members).unwrap();
            }
            let columns = |Draft { earlier, users, groups, pairs, openers, paths, keys, key_starts, .. }: &Draft| {
                let visits = [earlier.as_bytes(), users.as_bytes(), groups.as_bytes(), pairs.as_bytes()];
                [visits, [openers.as_bytes(), paths, keys, key_starts.as_bytes()]].map(|four| four.map(<[u8]>::to_vec))
            };
            prop_assert_eq!(Vec::from_iter(drafts.in_use().iter().map(columns)), [columns(&draft)]);
            let source = |place: u32| visits[place as usize % visits.len()];
            for place in 0..draft.users.len() {
                let (visit, group) = (source(place as u32) as usize, (place / visits.len()) as u32);
                prop_assert!((draft.earlier[place], draft.users[place], draft.groups[place]) == (earlier[visit], users[visit], group));
            }
            let read = draft.pairs.iter().map(|&pair| KeptPair { ends: pair.ends.map(source), ..pair });
            prop_assert_eq!(Vec::from_iter(read), classes.repeat(2));
            prop_assert_eq!(Vec::from_iter(draft.openers.iter().copied().map(source)), openers.repeat(2));
            let mut read = vec![0; draft.openers.len()];
            prop_assert!(paths::unpack(&draft.paths, &mut read));
            prop_assert!(read.iter().eq(openers.repeat(2).iter().map(|&visit| &paths[visit as usize])));

            let length = bytes.len();
            flips.iter().map(|flip| flip.index(8 * length)).for_each(|bit| bytes[bit / 8] ^= 1 << (bit % 8));
            draft.clear();
            if unpack(&bytes[..length + 1 - flips.len()], context, 64, &mut draft).is_ok() {
                let mut ends = draft.pairs.iter().flat_map(|pair| &pair.ends).chain(draft.openers.iter());
                prop_assert!(ends.all(|&end| (end as usize) < draft.users.len()));
                prop_assert!(draft.groups.iter().all(|&group| (group as usize) < draft.key_starts.len()));
                prop_assert!(draft.users.iter().all(|user| user.input(context.ids).0 < 70));
            }
        }
    }
}
