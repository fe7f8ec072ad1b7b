//! Replaying a layer: gather at one end, move, and scatter at the other.

use std::marker::PhantomData;

use super::list::{Block, EndList};
use super::{Layer, record};
use crate::error::require;
use crate::limits::{BLOCK, CACHED_BYTES};
use crate::memory::Budget;
use crate::round::{Direction, Route, Value, ValueKind};
use crate::{Result, World, prefetch};

/// A run of a layer's entries, at one of their ends.
#[derive(Clone, Copy, Debug)]
pub struct Entries<'a> {
    /// Their slots.
    pub slots: &'a [u32],
    /// Their tags, which are zero if none were retained.
    pub tags: &'a [u32],
    /// The first one's position. With [`Direction::Both`], the targets are counted after the sources.
    pub first: usize,
}

impl Entries<'_> {
    /// No run is longer.
    pub const MAX_LEN: usize = BLOCK;

    /// Copies each entry's `width` values out of an array that is indexed by slot.
    ///
    /// # Panics
    /// If a slot is out of range.
    #[inline]
    pub fn read<V: Value>(&self, width: usize, values: &[V], sent: &mut [V]) {
        self.prefetch(width, values);
        if width == 1 {
            sent.iter_mut().zip(self.slots).for_each(|(sent, &slot)| *sent = values[slot as usize]);
        } else {
            for (sent, &slot) in sent.chunks_exact_mut(width).zip(self.slots) {
                sent.copy_from_slice(&values[slot as usize * width..][..width]);
            }
        }
    }

    /// Adds each entry's `width` values to an array that is indexed by slot.
    ///
    /// # Panics
    /// If a slot is out of range.
    #[inline]
    pub fn add<V: Value>(&self, width: usize, arrived: &[V], values: &mut [V]) {
        self.prefetch(width, values);
        if width == 1 {
            self.slots.iter().zip(arrived).for_each(|(&slot, &value)| values[slot as usize].combine(value));
        } else {
            for (&slot, arrived) in self.slots.iter().zip(arrived.chunks_exact(width)) {
                values[slot as usize * width..][..width]
                    .iter_mut()
                    .zip(arrived)
                    .for_each(|(sum, &part)| sum.combine(part));
            }
        }
    }

    /// Asking for a whole run at once keeps more cache misses in flight than a loop that uses the values would.
    #[inline]
    fn prefetch<V>(&self, width: usize, values: &[V]) {
        if size_of_val(values) > CACHED_BYTES {
            self.slots.iter().for_each(|&slot| prefetch(values, slot as usize * width));
        }
    }

    /// The slots as a range, if they are consecutive. A loop over slices then vectorises.
    #[inline]
    pub fn consecutive(&self) -> Option<std::ops::Range<usize>> {
        let first = *self.slots.first()?;
        let end = first as usize + self.slots.len();
        let offset = |(slot, position): (&u32, u32)| slot.wrapping_sub(position) ^ first;
        let ends_match = self.slots[self.slots.len() - 1] as usize + 1 == end;
        (ends_match && self.slots.iter().zip(0..).map(offset).fold(0, |all, offset| all | offset) == 0)
            .then_some(first as usize..end)
    }
}

/// The layer that is being replayed, unpacked as far as it needs to be.
pub(crate) struct ReplayScratch {
    route: Route,
    notes: Vec<Vec<u32>>,
    /// The narrowest value that any layer has carried, which is the fair size to weigh metadata against.
    pub least_value_bytes: Option<usize>,
}

impl ReplayScratch {
    pub fn new(rank: u32, budget: &Budget) -> Self {
        Self { route: Route::new(rank, budget), notes: Vec::new(), least_value_bytes: None }
    }
}

/// Hands out a list in runs, which end at its blocks and wherever the caller stops.
pub(crate) struct Cursor<'a> {
    record: &'a [u8],
    list: EndList,
    slots: Block,
    tags: Block,
    /// The unpacked entries that have not been handed out.
    unused: std::ops::Range<usize>,
    position: usize,
}

impl<'a> Cursor<'a> {
    fn new(record: &'a [u8], list: EndList, position: usize) -> Self {
        Self { record, list, slots: [0; BLOCK], tags: [0; BLOCK], unused: 0..0, position }
    }

    /// Calls `visit` with the next `count` entries, and each run's place among those.
    #[inline]
    pub fn take(&mut self, count: usize, mut visit: impl FnMut(Entries<'_>, std::ops::Range<usize>)) {
        let mut done = 0;
        while done < count {
            if self.unused.is_empty() {
                self.unused = 0..self.list.unpack_block(self.record, &mut self.slots, &mut self.tags);
            }
            let run = self.unused.start..self.unused.end.min(self.unused.start + count - done);
            let entries =
                Entries { slots: &self.slots[run.clone()], tags: &self.tags[run.clone()], first: self.position };
            visit(entries, done..done + run.len());
            (self.unused.start, self.position, done) = (run.end, self.position + run.len(), done + run.len());
        }
    }
}

/// A replay whose values have been gathered and are on their way. Do local work, then call [`finish`](Self::finish).
#[must_use = "partners wait until the replay is finished"]
pub struct Replay<'w, V> {
    world: &'w mut World,
    unfinished: Unfinished,
    value: PhantomData<V>,
}

/// A replay that has let go of its world, for callers that cannot hold a borrow between begin and finish.
#[must_use = "partners wait until the replay is finished"]
pub struct Suspended<V> {
    unfinished: Unfinished,
    /// Where the world stood, since any other exchange takes over the replay's buffers.
    position: (u64, u64),
    value: PhantomData<V>,
}

impl<V> Suspended<V> {
    /// Takes the replay up again, on the world that began it and has done nothing since.
    pub fn resume(self, world: &mut World) -> Result<Replay<'_, V>> {
        require!(
            self.position == (world.round, world.links.exchanges),
            "the world was used before its replay was finished"
        );
        Ok(Replay { world, unfinished: self.unfinished, value: PhantomData })
    }
}

#[derive(Clone, Copy)]
struct Unfinished {
    layer: Layer,
    lists: [EndList; 3],
    width: usize,
    /// The position of the first target.
    targets_from: usize,
}

impl World {
    /// Starts to replay a layer with one value for each entry. All ranks must call it.
    ///
    /// `gather` fills in the values at the sending end, a run at a time, and has seen all of them when this returns.
    /// Only ranks that share entries exchange anything.
    pub fn begin<V: Value>(
        &mut self,
        layer: Layer,
        direction: Direction,
        gather: impl FnMut(Entries<'_>, &mut [V]),
    ) -> Result<Replay<'_, V>> {
        self.begin_wide(layer, direction, 1, gather)
    }

    /// Like [`begin`](Self::begin), with `width` values for each entry.
    pub fn begin_wide<V: Value>(
        &mut self,
        layer: Layer,
        direction: Direction,
        width: usize,
        mut gather: impl FnMut(Entries<'_>, &mut [V]),
    ) -> Result<Replay<'_, V>> {
        let replay = self.prepare_replay::<V>(layer, direction, width)?;
        replay.gather(&mut |entries, values, _| gather(entries, values))
    }

    /// Unpacks a layer's route and notes.
    pub(crate) fn prepare_replay<V: Value>(
        &mut self,
        layer: Layer,
        direction: Direction,
        width: usize,
    ) -> Result<Replay<'_, V>> {
        let unfinished = self.unpack(layer, direction, ValueKind::of::<V>(width), width)?;
        Ok(Replay { world: self, unfinished, value: PhantomData })
    }

    fn unpack(&mut self, layer: Layer, direction: Direction, kind: ValueKind, width: usize) -> Result<Unfinished> {
        require!(width > 0, "a value needs a width of at least 1");
        let (round, size) = (self.next_round(), self.size());
        let ReplayScratch { route, notes, least_value_bytes } = &mut self.replay;
        self.arena.go_to(layer);
        let lists = record::read(self.arena.record(layer)?, size, route, notes)?;
        *least_value_bytes = Some(kind.bytes.min(least_value_bytes.unwrap_or(usize::MAX)));
        self.mover.prepare(route, direction, kind, round, layer.0)?;
        Ok(Unfinished {
            layer,
            lists,
            width,
            targets_from: if direction == Direction::Both { route.sent() } else { 0 },
        })
    }
}

type Visitor<'a, V> = &'a mut dyn FnMut(Entries<'_>, &mut [V], &[Vec<u32>]);

impl<V: Value> Replay<'_, V> {
    /// Waits for the values, and hands them to `scatter` with the entries at the receiving end, in a fixed order.
    pub fn finish(mut self, mut scatter: impl FnMut(Entries<'_>, &[V])) -> Result<()> {
        self.scatter(&mut |entries, values, _| scatter(entries, values))
    }

    /// Ends the borrow of the world.
    pub fn suspend(self) -> Suspended<V> {
        let position = (self.world.round, self.world.links.exchanges);
        Suspended { unfinished: self.unfinished, position, value: PhantomData }
    }

    pub(crate) fn notes(&self) -> &[Vec<u32>] {
        &self.world.replay.notes
    }

    pub(crate) fn targets(&self) -> usize {
        self.unfinished.lists[1].remaining
    }

    /// The extra list, from its entry `first` on.
    pub(crate) fn extra_slots(&self, first: usize) -> Result<Cursor<'_>> {
        let (record, list) = (self.world.arena.record(self.unfinished.layer)?, self.unfinished.lists[2]);
        let rest = list.blocks(record).nth(first / BLOCK).unwrap_or_default();
        let mut cursor = Cursor::new(record, rest, 0);
        cursor.take(first % BLOCK, |_, _| {});
        Ok(cursor)
    }

    pub(crate) fn gather(self, gather: Visitor<'_, V>) -> Result<Self> {
        self.gather_in_order(false, gather)
    }

    /// Like `gather`, from the last run to the first if `is_reversed`.
    pub(crate) fn gather_in_order(self, is_reversed: bool, gather: Visitor<'_, V>) -> Result<Self> {
        let Unfinished { layer, lists, width, targets_from } = self.unfinished;
        let World { arena, mover, links, replay, .. } = &mut *self.world;
        let record = arena.record(layer)?;
        for (list, values, position) in [(lists[0], &mut mover.ahead, 0), (lists[1], &mut mover.behind, targets_from)] {
            let values = values.view_mut::<V>();
            if values.is_empty() {
                continue;
            }
            let mut cursor = Cursor::new(record, list, position);
            let mut gather_part = |part: EndList, first: usize| {
                (cursor.list, cursor.position) = (part, position + first);
                cursor.take(part.remaining, |entries, run| {
                    gather(entries, &mut values[(first + run.start) * width..][..run.len() * width], &replay.notes);
                });
            };
            if is_reversed {
                let blocks: Vec<_> = list.blocks(record).collect();
                for (index, mut block) in blocks.into_iter().enumerate().rev() {
                    block.remaining = block.remaining.min(BLOCK);
                    gather_part(block, index * BLOCK);
                }
            } else {
                gather_part(list, 0);
            }
        }
        mover.start(links, &replay.route)?;
        Ok(self)
    }

    pub(crate) fn scatter(&mut self, scatter: Visitor<'_, V>) -> Result<()> {
        let Unfinished { layer, lists, width, targets_from } = self.unfinished;
        let World { arena, mover, links, replay, .. } = &mut *self.world;
        if replay.route.passes.is_empty() {
            return Ok(());
        }
        let record = arena.record(layer)?;
        let mut cursors = [Cursor::new(record, lists[0], 0), Cursor::new(record, lists[1], targets_from)];
        mover.finish(links, &replay.route, &mut |mover| {
            for (cursor, values) in cursors.iter_mut().zip([&mut mover.behind, &mut mover.ahead]) {
                let values = values.view_mut::<V>();
                cursor.take(values.len() / width, |entries, run| {
                    scatter(entries, &mut values[run.start * width..run.end * width], &replay.notes);
                });
            }
        })
    }
}
