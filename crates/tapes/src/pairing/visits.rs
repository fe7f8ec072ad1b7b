//! A stage's visits, as the ranks of their terms read them from the layers and send them off.
//!
//! A visit travels as its key, the id of its term's visit before, and the mask of the gates at which it is a pair's *first*
//! term. The second is that key XOR the gate's shift, so no pair is sent. Any tags of those pairs follow.

use hashferry_core::engine::require;
use hashferry_core::{Budget, Buffer, Records, Result, World, owner, prefetch};
use hashferry_packed::bits::set_bits;
use hashferry_replay::classes::GOLDEN_TURN;
use zerocopy::IntoBytes;

use super::cut::Cutter;
use super::latest::{ID_BITS, Latest, SlotKeys};
use super::mistake::Mistake;

const PREFETCHED_SLOTS: usize = 12;

/// Shows this rank's ends of the pairs of one of a stage's gates, as runs of slots and of their *marks*. A mark is twice its
/// pair's tag, plus 1 for a second term.
pub type ReadEnds<'a> = &'a mut dyn FnMut(&World, usize, &mut dyn FnMut(&[u32], &[u32])) -> Result<()>;

/// Some slots, numbered in ascending order.
struct SlotSet {
    bits: Buffer<u64>,
    /// For each word of those, the slots before it.
    before: Buffer<u32>,
}

impl SlotSet {
    fn slots(&self) -> impl Iterator<Item = u32> {
        self.bits
            .iter()
            .zip((0..).step_by(64))
            .flat_map(|(&bits, first)| set_bits(bits).map(move |bit| first + bit as u32))
    }

    #[inline(always)]
    fn number(&self, slot: u32) -> usize {
        let word = slot as usize / 64;
        (self.before[word] + (self.bits[word] & !(u64::MAX << (slot % 64))).count_ones()) as usize
    }
}

pub struct Visits {
    set: SlotSet,
    /// By visit: its mask of gates, and its class.
    firsts: Buffer<u64>,
    classes: Buffer<u32>,
    /// If pairs have tags: all of them, and where each visit's start.
    tags: Buffer<u16>,
    first_tags: Option<Buffer<u32>>,
    /// The slots in order of their passes, and where each pass ends.
    by_pass: Buffer<u32>,
    pass_ends: Vec<usize>,
}

/// The visits that a rank sends in one pass.
pub struct Outgoing {
    classes: Buffer<u32>,
    bytes: Buffer<u8>,
    /// If they have tags.
    lengths: Buffer<u32>,
}

impl Outgoing {
    pub fn new(budget: &Budget) -> Self {
        Self { classes: Buffer::new(budget), bytes: Buffer::new(budget), lengths: Buffer::new(budget) }
    }
}

/// A class's rank goes by its highest bits, so its pass and its pile go by this.
#[inline(always)]
fn stirred(class: u32) -> u32 {
    (class ^ class >> 16).wrapping_mul(GOLDEN_TURN)
}

impl Visits {
    /// Those of the first so many gates, among so many slots.
    pub fn read(
        world: &World,
        ends: ReadEnds<'_>,
        [gates, slots]: [usize; 2],
        has_tags: bool,
    ) -> Result<Result<Self, Mistake>> {
        let budget = world.budget();
        let mut bits = Buffer::<u64>::zeroed(budget, slots.div_ceil(64))?;
        for gate in 0..gates {
            ends(world, gate, &mut |slots, _| {
                slots.iter().for_each(|&slot| bits[slot as usize / 64] |= 1 << (slot % 64))
            })?;
        }
        let (mut before, mut count) = (Buffer::collect(budget, bits.iter().map(|bits| bits.count_ones()))?, 0);
        before.iter_mut().for_each(|own| count += std::mem::replace(own, count));
        let (set, mut firsts) = (SlotSet { bits, before }, Buffer::<u64>::zeroed(budget, count as usize)?);
        let mut twice = 0;
        for gate in 0..gates {
            ends(world, gate, &mut |slots, marks| {
                for (&slot, mark) in slots.iter().zip(marks) {
                    let (own, bit) = (&mut firsts[set.number(slot)], u64::from(!mark & 1) << gate);
                    (twice, *own) = (twice | *own & bit, *own | bit);
                }
            })?;
        }
        if twice != 0 {
            return Ok(Err(Mistake::PairedTwice { gate: twice.trailing_zeros() as usize }));
        }
        let (classes, tags, by_pass) = (Buffer::new(budget), Buffer::new(budget), Buffer::new(budget));
        let mut visits = Self { set, firsts, classes, tags, first_tags: None, by_pass, pass_ends: Vec::new() };
        if has_tags {
            visits.read_tags(world, ends, gates)?;
        }
        Ok(Ok(visits))
    }

    fn read_tags(&mut self, world: &World, ends: ReadEnds<'_>, gates: usize) -> Result<()> {
        let (mut starts, mut count) =
            (Buffer::collect(world.budget(), self.firsts.iter().map(|mask| mask.count_ones()))?, 0);
        starts.iter_mut().for_each(|own| count += std::mem::replace(own, count));
        self.tags.set_len(count as usize)?;
        for gate in 0..gates {
            ends(world, gate, &mut |slots, marks| {
                for (&slot, mark) in slots.iter().zip(marks).filter(|(_, mark)| mark.is_multiple_of(2)) {
                    let visit = self.set.number(slot);
                    let earlier = (self.firsts[visit] & !(u64::MAX << gate)).count_ones();
                    self.tags[(starts[visit] + earlier) as usize] = (mark / 2) as u16;
                }
            })?;
        }
        self.first_tags = Some(starts);
        Ok(())
    }

    /// Finds their classes, and deals those out to so many passes. Without tests, any gate may pair any of them.
    pub fn classify(
        &mut self,
        (cutter, keys): (&mut Cutter, SlotKeys<'_>),
        passes: u32,
        have_tests: bool,
    ) -> Result<Result<(), Mistake>> {
        self.classes.set_len(self.firsts.len())?;
        let (mut nexts, mut visits) = (vec![0; passes as usize], self.classes.iter_mut().zip(self.firsts.iter()));
        let mut mistake = None;
        cutter.each_class(self.set.slots(), keys, |slot, class, acting| {
            let (own, firsts) = visits.next().expect("the slots were counted");
            *own = class;
            nexts[owner(stirred(class), passes) as usize] += 1;
            if have_tests && firsts & !acting != 0 {
                mistake = Some(Mistake::NotActedOn { slot, gate: (firsts & !acting).trailing_zeros() as usize });
            }
        });
        let mut end = 0;
        nexts.iter_mut().for_each(|next| end += std::mem::replace(next, end));
        self.by_pass.set_len(end)?;
        for (slot, &class) in self.set.slots().zip(self.classes.iter()) {
            let next = &mut nexts[owner(stirred(class), passes) as usize];
            (self.by_pass[*next], *next) = (slot, *next + 1);
        }
        self.pass_ends = nexts;
        Ok(mistake.map_or(Ok(()), Err))
    }

    pub fn slots_of(&self, pass: usize) -> &[u32] {
        &self.by_pass[pass.checked_sub(1).map_or(0, |earlier| self.pass_ends[earlier])..self.pass_ends[pass]]
    }

    pub fn pack<'a>(
        &self,
        pass: usize,
        (latest, keys): (&Latest, SlotKeys<'_>),
        Outgoing { classes, bytes, lengths }: &'a mut Outgoing,
    ) -> Result<Records<'a>> {
        let slots = self.slots_of(pass);
        classes.set_len(slots.len())?;
        bytes.clear();
        lengths.clear();
        for (place, (&slot, class)) in slots.iter().zip(classes.iter_mut()).enumerate() {
            // The slots of a pass lie far apart.
            if let Some(&later) = slots.get(place + PREFETCHED_SLOTS) {
                prefetch(keys.all, later as usize * keys.words);
                prefetch(&latest.0, later as usize);
                prefetch(&self.firsts, self.set.number(later));
                prefetch(&self.classes, self.set.number(later));
            }
            let (visit, start) = (self.set.number(slot), bytes.len());
            *class = self.classes[visit];
            let pile_hash = stirred(stirred(*class)) >> 16;
            let head = [latest.get(slot, keys)? | u64::from(pile_hash) << ID_BITS, self.firsts[visit]];
            let room = bytes.extend_by(8 * (keys.words + 2))?.as_chunks_mut().0;
            room.iter_mut().zip(keys.of(slot).iter().chain(&head)).for_each(|(room, word)| *room = word.to_ne_bytes());
            if let Some(starts) = &self.first_tags {
                bytes.extend_from_slice(
                    self.tags[starts[visit] as usize..][..head[1].count_ones() as usize].as_bytes(),
                )?;
                lengths.push((bytes.len() - start) as u32)?;
            }
        }
        require!(bytes.len() <= u32::MAX as usize, "a stage has too many visits for one rank; use more processes");
        Ok(match self.first_tags {
            Some(_) => Records::ragged(classes, bytes, lengths),
            None => Records::fixed(classes, bytes, 8 * (keys.words + 2)),
        })
    }
}
