//! A rank's share of the terms that are 0: each one's latest visit under its fingerprint, and no key.
//!
//! It is a hash table of [`Buckets`] that grows in place and in small steps. Most only give each bucket more slots, which reads no term.
//! See `journal/table-of-zeros.md`.

mod resizing;
mod saving;

use hashferry_core::{Buffer, Result, World, prefetch};
use multiversion::multiversion;

pub use self::resizing::OldZeros;
use self::saving::History;
use super::buckets::{Buckets, Choice, Fields, MOST_SLOTS, Shape};
use super::notice::{Delivered, Filing, Packing};

/// The notices that are looked up together, which hides the latency of memory.
pub const LOOKUPS: usize = 128;

/// The table grows when so many of 100 slots are taken, until at most so many are.
const FULL_PERCENT: usize = 95;
const GROWN_PERCENT: usize = 91;

/// A table with fewer slots doubles, since it will soon grow again and weighs little.
const FEW_SLOTS: usize = 2048;

/// A pass over the whole table fetches so far ahead.
const BYTES_AHEAD: usize = 4096;

pub struct Zeros {
    shape: Shape,
    filed: usize,
    /// Some slots have no filing, since their terms have come back to life.
    taken: usize,
    bytes: Buffer<u8>,
    history: History,
}

/// Some of a batch's notices, by their numbers.
struct List {
    numbers: [u8; LOOKUPS],
    len: usize,
}

impl List {
    const EMPTY: Self = Self { numbers: [0; LOOKUPS], len: 0 };

    #[inline(always)]
    fn push_if(&mut self, is_wanted: bool, number: usize) {
        self.numbers[self.len % LOOKUPS] = number as u8;
        self.len += usize::from(is_wanted);
    }

    #[inline(always)]
    fn iter(&self) -> impl Iterator<Item = usize> {
        self.numbers[..self.len].iter().map(|&number| usize::from(number) % LOOKUPS)
    }
}

impl Zeros {
    pub fn new(world: &World) -> Result<Self> {
        Ok(Self {
            shape: Shape::default(),
            filed: 0,
            taken: 0,
            bytes: Buffer::new(world.budget()),
            history: History::new(world)?,
        })
    }

    pub fn len(&self) -> usize {
        self.filed
    }

    /// Some are [`Filing::NONE`].
    pub fn filings(&self) -> impl Iterator<Item = Filing> {
        let (shape, bytes) = (&self.shape, &self.bytes[..]);
        (0..shape.buckets).flat_map(move |bucket| {
            prefetch_bucket(bytes, shape.start(bucket) + BYTES_AHEAD);
            (0..shape.head(bytes, bucket).len()).map(move |slot| shape.filing(bytes, shape.bit(bucket, slot)))
        })
    }

    /// Has a notice's first bucket brought into the cache, while the next are unpacked.
    #[inline(always)]
    pub fn fetch(&self, notice: &Delivered) {
        self.shape.prefetch_tags(&self.bytes, self.shape.first(notice.hash).bucket);
    }

    /// Applies the first `count` notices, which are of different terms. Returns the filing that each term had before.
    pub fn apply(
        &mut self,
        packing: Packing,
        notices: &[Delivered; LOOKUPS],
        count: usize,
    ) -> Result<[Filing; LOOKUPS]> {
        self.make_room(packing, count)?;
        let mut earlier = [Filing::NONE; LOOKUPS];
        let new = look_up(&self.shape, &mut self.bytes, (notices, count), &mut earlier);
        self.filed += notices[..count].iter().filter(|notice| notice.filing != Filing::NONE).count();
        self.filed -= earlier.iter().filter(|&&filing| filing != Filing::NONE).count();
        let terms = Vec::from_iter(new.iter().map(|number| notices[number]));
        self.taken += new.len;
        self.add(&terms).map(|()| earlier)
    }

    /// For so many more terms, and for this packing's fields.
    #[inline(always)]
    fn make_room(&mut self, packing: Packing, count: usize) -> Result<()> {
        if 100 * (self.taken + count) > FULL_PERCENT * self.shape.all_slots() {
            let slots = (100 * (self.taken + count)).div_ceil(GROWN_PERCENT);
            return self.grow(Fields::of(packing), slots.max(FEW_SLOTS.min(2 * slots)));
        }
        if Fields::of(packing) == self.shape.fields { Ok(()) } else { self.grow(Fields::of(packing), 0) }
    }

    /// The table must lack them.
    fn add(&mut self, terms: &[Delivered]) -> Result<()> {
        let left_over = add(&self.shape, &mut self.bytes, terms, 0);
        self.make_room_for(left_over)?;
        self.history.note_terms(self.shape.fields, terms)
    }

    fn grow(&mut self, fields: Fields, slots: usize) -> Result<()> {
        self.reshape(fields, slots, Vec::new())?;
        self.history.note_growth(fields, slots, self.bytes.len())
    }

    /// Takes out the terms of its last bucket. After that it is good only for more of this.
    pub fn pop_bucket(&mut self, packing: Packing, mut take: impl FnMut(Delivered) -> Result<()>) -> Result<()> {
        let bucket = (self.bytes.len() / self.shape.bucket_bytes - 1) as u32;
        let (table, mut terms) =
            (Buckets { shape: &self.shape, bytes: &mut self.bytes }, [Delivered::default(); MOST_SLOTS]);
        let terms = table.terms(bucket, Fields::of(packing), &mut terms);
        self.bytes.truncate(self.shape.bytes_of(bucket));
        terms
            .iter()
            .filter(|term| term.filing != Filing::NONE)
            .inspect(|_| self.filed -= 1)
            .try_for_each(|&term| take(term))
    }

    pub fn free_spare(&mut self) {
        self.bytes.shrink_to_fit();
    }

    /// Only hashes that are far from even leave any.
    fn make_room_for(&mut self, left_over: Vec<Delivered>) -> Result<()> {
        if left_over.is_empty() {
            return Ok(());
        }
        self.reshape(self.shape.fields, self.shape.all_slots() + 1, left_over)
    }

    /// It never shrinks. The terms that wait are added.
    #[cold]
    fn reshape(&mut self, fields: Fields, slots: usize, mut waiting: Vec<Delivered>) -> Result<()> {
        let (old, shape) = (self.shape, Shape::new(fields, slots.max(self.shape.all_slots())));
        self.bytes.set_len(shape.bytes_of(shape.buckets))?;
        self.shape = shape;
        if (old.fields, old.buckets) == (shape.fields, shape.buckets) && waiting.is_empty() {
            widen([&old, &shape], old.buckets, &mut self.bytes);
            return Ok(());
        }
        self.history.end();
        rehash(&old, &shape, &mut self.bytes, &mut waiting);
        self.make_room_for(waiting)
    }
}

/// Changes the filings of the terms that the table has. Returns the notices that file others.
#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
fn look_up(
    shape: &Shape,
    bytes: &mut [u8],
    batch: (&[Delivered; LOOKUPS], usize),
    earlier: &mut [Filing; LOOKUPS],
) -> List {
    let ((notices, count), mut table) = (batch, Buckets { shape, bytes });
    let (mut choices, mut bits) = ([Choice::default(); LOOKUPS], [0; LOOKUPS]);
    choices.iter_mut().zip(&notices[..count]).for_each(|(choice, notice)| *choice = shape.first(notice.hash));
    let (mut sought, mut new) = (List { numbers: std::array::from_fn(|number| number as u8), len: count }, List::EMPTY);
    while sought.len > 0 {
        // Each takes two dependent reads of far memory, so all make the first before any makes the second.
        let [mut tagged, mut lacking] = [List::EMPTY; 2];
        for number in sought.iter() {
            let (slots, next) = table.matching(choices[number]);
            bits[number] = shape.bit(choices[number].bucket, (slots | next).trailing_zeros() as usize);
            tagged.push_if(slots != 0, number);
            lacking.push_if(slots == 0, number);
        }
        sought.iter().for_each(|number| table.prefetch_body(bits[number]));
        for number in tagged.iter() {
            let notice = &notices[number];
            match table
                .exchange(bits[number], notice)
                .or_else(|| Buckets { shape, bytes: table.bytes }.exchange_in(choices[number], notice))
            {
                Some(filing) => earlier[number] = filing,
                None => lacking.push_if(true, number),
            }
        }
        sought = List::EMPTY;
        for number in lacking.iter() {
            let goes_on = table.head(choices[number].bucket).may_have_turned_away(choices[number].tag);
            choices[number] = shape.other(choices[number]);
            sought.push_if(goes_on, number);
            new.push_if(!goes_on & (notices[number].filing != Filing::NONE), number);
        }
        sought.iter().for_each(|number| shape.prefetch_tags(table.bytes, choices[number].bucket));
    }
    new
}

/// Returns those that have found no slot. `top` has any first bits that their hashes lack.
#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
fn add(shape: &Shape, bytes: &mut [u8], terms: &[Delivered], top: u64) -> Vec<Delivered> {
    let (mut table, mut seekers, mut left_over) =
        (Buckets { shape, bytes }, Vec::with_capacity(terms.len()), Vec::new());
    for term in terms {
        table.add(term, &mut seekers);
    }
    table.seat(&mut seekers, (0, top), &mut left_over);
    left_over
}

#[inline(always)]
fn prefetch_before(shape: &Shape, bytes: &[u8], bucket: u32) {
    prefetch_bucket(bytes, shape.start(bucket).saturating_sub(BYTES_AHEAD));
}

#[inline(always)]
fn prefetch_bucket(bytes: &[u8], start: usize) {
    (0..8).for_each(|line| prefetch(bytes, start + 64 * line));
}

/// Moves so many buckets apart, for more slots in each.
fn widen([old, new]: [&Shape; 2], buckets: u32, bytes: &mut [u8]) {
    for bucket in (0..buckets).rev() {
        [old, new].into_iter().for_each(|shape| prefetch_before(shape, bytes, bucket));
        bytes.copy_within(old.bodies_at(bucket)..old.start(bucket + 1), new.bodies_at(bucket));
        bytes.copy_within(old.start(bucket)..old.bodies_at(bucket), new.start(bucket));
    }
}

/// From the last old bucket to the first, each term moves up to its new place. One that needs a
/// bucket whose memory is still in use waits for the end.
#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
fn rehash(old: &Shape, shape: &Shape, bytes: &mut [u8], waiting: &mut Vec<Delivered>) {
    let (mut table, mut floor) = (Buckets { shape, bytes }, shape.buckets);
    let (mut terms, mut seekers) = ([Delivered::default(); MOST_SLOTS], Vec::new());
    for bucket in (0..old.buckets).rev() {
        prefetch_before(old, table.bytes, bucket);
        prefetch_before(shape, table.bytes, bucket * (shape.buckets / old.buckets));
        let terms = Buckets { shape: old, bytes: table.bytes }.terms(bucket, shape.fields, &mut terms);
        let freed = old.start(bucket).div_ceil(shape.bucket_bytes) as u32..floor;
        floor = freed.start;
        freed.for_each(|bucket| table.clear(bucket));
        for term in terms {
            if shape.first(term.hash).bucket < floor { waiting.push(*term) } else { table.add(term, &mut seekers) }
        }
        if seekers.len() >= LOOKUPS {
            table.seat(&mut seekers, (floor, 0), waiting);
        }
    }
    (0..floor).for_each(|bucket| table.clear(bucket));
    waiting.drain(..).for_each(|term| table.add(&term, &mut seekers));
    table.seat(&mut seekers, (0, 0), waiting);
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use hashferry_core::{Budget, local};
    use hashferry_packed::bits::mix;

    use super::super::fingerprint::Width;
    use super::*;

    /// With the budget that it charges.
    fn empty() -> (Zeros, Budget) {
        local::run(1, |world| Ok((Zeros::new(world)?, world.budget().clone()))).unwrap().remove(0)
    }

    pub fn apply_all(zeros: &mut Zeros, packing: Packing, notices: &[Delivered]) -> Vec<Filing> {
        let mut earlier = Vec::new();
        for some in notices.chunks(LOOKUPS) {
            let batch = std::array::from_fn(|at| some[at % some.len()]);
            earlier.extend(&zeros.apply(packing, &batch, some.len()).unwrap()[..some.len()]);
        }
        earlier
    }

    /// Some hashes crowd the first bucket or the last. Others differ only in one bit, or only in their rest.
    #[test]
    fn each_notice_gets_the_filing_before_it_as_the_table_grows_and_widens() {
        for (crowd, processes, first_wide) in [(0, 1, 200), (u64::MAX, 5, 0), (0, 65_535, 70), (u64::MAX, 1, 70)] {
            let (mut zeros, mut expected) = (empty().0, BTreeMap::new());
            for stage in 0..150u64 {
                let (largest_visit, width) =
                    (2 << (stage / 5), if stage < first_wide { Width::Narrow } else { Width::Wide });
                let packing = Packing::new(processes, largest_visit, width);
                let terms = BTreeSet::from_iter(
                    (0..(mix(stage) % 2500) >> (stage % 3 * 4)).map(|at| mix(stage << 32 | at) % (500 * stage + 1)),
                );
                let notices = Vec::from_iter(terms.iter().map(|&term| {
                    let (kin, drawn) = (mix(term / 4), mix(term ^ stage << 40));
                    let tail = if width == Width::Wide { mix(term) >> 48 | 1 } else { 0 };
                    Delivered {
                        hash: (if (term / 4).is_multiple_of(50) { kin >> 19 ^ crowd } else { kin })
                            ^ (term & 1) << (kin % 64),
                        rest: (kin >> (64 - packing.rest_bits) ^ term >> 1 & 1) << width.tail_bits() | tail,
                        filing: if drawn >> 62 == 0 {
                            Filing::NONE
                        } else {
                            Filing::new(1 + drawn % largest_visit, drawn >> 63 == 0)
                        },
                    }
                }));
                for ((&term, notice), earlier) in
                    terms.iter().zip(&notices).zip(apply_all(&mut zeros, packing, &notices))
                {
                    assert_eq!(
                        earlier.0,
                        expected.insert(term, notice.filing.0).unwrap_or(0),
                        "{term} in stage {stage}"
                    );
                }
            }
            let [mut found, mut left] =
                [Vec::from_iter(zeros.filings().map(|filing| filing.0)), expected.into_values().collect()];
            for filings in [&mut found, &mut left] {
                filings.retain(|&filing| filing != 0);
                filings.sort_unstable();
            }
            assert!(found == left && zeros.len() == left.len() && left.len() > 20_000, "{}", left.len());
        }
    }

    #[test]
    fn a_term_without_a_tail_takes_that_of_its_next_notice() {
        check_tails(1, 9);
        check_tails(16_384, (1 << 46) - 1);
    }

    fn check_tails(processes: u32, largest_visit: u64) {
        let (mut zeros, [narrow, wide]) =
            (empty().0, [Width::Narrow, Width::Wide].map(|width| Packing::new(processes, largest_visit, width)));
        // With this term before it, the other's body starts within a byte.
        apply_all(&mut zeros, narrow, &[Delivered { hash: 2, rest: 0, filing: Filing::new(largest_visit, true) }]);
        let steps = [(narrow, 0), (wide, 0x8007), (wide, 7), (wide, 0x8007), (wide, 7)].into_iter().zip(1..);
        let earlier = steps.map(|((packing, tail), visit)| {
            let notice =
                Delivered { hash: 1, rest: 1 << packing.width.tail_bits() | tail, filing: Filing::new(visit, false) };
            apply_all(&mut zeros, packing, &[notice])[0].visit()
        });
        assert_eq!(Vec::from_iter(earlier), [0, 1, 0, 2, 3]);
    }

    /// These are a rank's sizes for 91 million terms on 512 processes.
    #[test]
    fn a_filed_term_never_takes_fifteen_bytes() {
        let ((mut zeros, budget), packing) = (empty(), Packing::new(512, 1 << 29, Width::Narrow));
        let notices =
            Vec::from_iter((1..=178_000).map(|term| Delivered { hash: mix(term), rest: 0, filing: Filing(term) }));
        apply_all(&mut zeros, packing, &notices);
        assert!(budget.peak_bytes() < 15 * notices.len() as u64, "{}", budget.peak_bytes());
    }
}
