//! Replaying a layer: gather at one end, move, and scatter at the other.

use std::marker::PhantomData;
use std::ops::Range;

use zerocopy::IntoBytes;

use super::cursor::{Blocks, Cursor};
use super::list::EndList;
use super::{Entries, Layer, record};
use crate::error::require;
use crate::limits::BLOCK;
use crate::memory::{Budget, Reservation};
use crate::round::{Direction, Route, Value, ValueKind};
use crate::{Result, World};

/// The layer that is being replayed, unpacked as far as it needs to be.
pub(crate) struct ReplayScratch {
    route: Route,
    notes: Vec<Vec<u32>>,
    notes_charge: Reservation,
    /// For the sources and the targets.
    blocks: [Blocks; 2],
    /// The narrowest value that any layer has carried, which is the fair size to weigh metadata against.
    pub least_value_bytes: Option<usize>,
}

impl ReplayScratch {
    pub fn new(rank: u32, budget: &Budget) -> Self {
        Self {
            route: Route::new(rank, budget),
            notes: Vec::new(),
            notes_charge: budget.empty("a wave's held writes"),
            blocks: [Blocks::new(), Blocks::new()],
            least_value_bytes: None,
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
        super::check_is_no_wave(layer, replay.notes())?;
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
        self.expect_same_type::<V>();
        Ok(Replay { world: self, unfinished, value: PhantomData })
    }

    fn unpack(&mut self, layer: Layer, direction: Direction, kind: ValueKind, width: usize) -> Result<Unfinished> {
        require!(width > 0, "a value needs a width of at least 1");
        self.arena.check_has(layer).inspect_err(|_| self.state.note_look())?;
        let (round, size) = (self.next_round()?, self.size());
        let ReplayScratch { route, notes, notes_charge, least_value_bytes, .. } = &mut self.replay;
        self.arena.go_to(layer);
        let lists = record::read(self.arena.record(layer)?, size, route, notes)?;
        let notes_bytes = notes.iter().map(|list| (size_of::<u32>() * list.capacity()) as u64).sum();
        if notes_bytes != notes_charge.bytes() {
            notes_charge.resize(notes_bytes)?;
        }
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
    pub(crate) fn extra_slots<'a>(&'a self, first: usize, blocks: &'a mut Blocks) -> Result<Cursor<'a>> {
        let (record, list) = (self.world.arena.record(self.unfinished.layer)?, self.unfinished.lists[2]);
        let rest = list.blocks(record).nth(first / BLOCK).unwrap_or_default();
        let mut cursor = Cursor::new(record, rest, 0, blocks);
        cursor.take(first % BLOCK, |_, _| {});
        Ok(cursor)
    }

    pub(crate) fn gather(self, gather: Visitor<'_, V>) -> Result<Self> {
        self.gather_in_order(false, gather)
    }

    /// Like `gather`, with the targets from the last run to the first if `is_reversed`.
    pub(crate) fn gather_in_order(self, is_reversed: bool, gather: Visitor<'_, V>) -> Result<Self> {
        let Unfinished { layer, lists: [sources, targets, _], width, targets_from } = self.unfinished;
        let World { arena, mover, links, replay, .. } = &mut *self.world;
        let ReplayScratch { route, notes, blocks: [blocks, _], .. } = replay;
        if route.passes.is_empty() {
            links.leave_round();
            return Ok(self);
        }
        let (record, bytes) = (arena.record(layer)?, width * size_of::<V>());
        if !mover.ahead.is_empty() {
            let (mut cursor, mut rest) = (Cursor::new(record, sources, 0, blocks), mover.ahead.view_mut::<V>());
            for pass in &route.passes {
                let room = rest.split_off_mut(..pass.sent * width).expect("sized for the route");
                let Some(mut lanes) = route.source_lanes(pass, bytes) else {
                    cursor.take(pass.sent, |entries, run| gather(entries, &mut room[widen(run, width)], notes));
                    continue;
                };
                // Each run is dealt while it is in the first-level cache.
                mover.outgoing.set_len(BLOCK.min(pass.sent) * bytes)?;
                cursor.take(pass.sent, |entries, run| {
                    let values = &mut mover.outgoing.view_mut::<V>()[..run.len() * width];
                    gather(entries, values, notes);
                    lanes.deal(values.as_bytes(), room.as_mut_bytes());
                });
            }
        }
        if !mover.behind.is_empty() {
            let (mut cursor, values) = (Cursor::new(record, targets, 0, blocks), mover.behind.view_mut::<V>());
            let mut gather_part = |part: EndList, first: usize| {
                (cursor.list, cursor.position) = (part, targets_from + first);
                let room = &mut values[first * width..];
                cursor.take(part.remaining, |entries, run| gather(entries, &mut room[widen(run, width)], notes));
            };
            if is_reversed {
                let blocks: Vec<_> = targets.blocks(record).collect();
                for (index, mut block) in blocks.into_iter().enumerate().rev() {
                    block.remaining = block.remaining.min(BLOCK);
                    gather_part(block, index * BLOCK);
                }
            } else {
                gather_part(targets, 0);
            }
        }
        mover.start(links, route)?;
        Ok(self)
    }

    pub(crate) fn scatter(&mut self, scatter: Visitor<'_, V>) -> Result<()> {
        let Unfinished { layer, lists: [sources, targets, _], width, targets_from } = self.unfinished;
        let World { arena, mover, links, replay, .. } = &mut *self.world;
        let ReplayScratch { route, notes, blocks: [source_blocks, target_blocks], .. } = replay;
        if route.passes.is_empty() {
            return Ok(());
        }
        let (record, bytes) = (arena.record(layer)?, width * size_of::<V>());
        let mut sources = Cursor::new(record, sources, 0, source_blocks);
        let mut targets = Cursor::new(record, targets, targets_from, target_blocks);
        mover.finish(links, route, &mut |mover, pass| {
            let mut hand_out = |cursor: &mut Cursor<'_>, values: &mut [V]| {
                cursor
                    .take(values.len() / width, |entries, run| scatter(entries, &mut values[widen(run, width)], notes));
            };
            match (!mover.behind.is_empty()).then(|| route.source_lanes(pass, bytes)).flatten() {
                None => hand_out(&mut sources, mover.behind.view_mut()),
                Some(mut lanes) => {
                    let end = sources.position + pass.sent;
                    while sources.position < end {
                        let count = (end - sources.position).min(BLOCK - sources.position % BLOCK);
                        mover.outgoing.set_len(count * bytes)?;
                        lanes.collect(&mut mover.outgoing, &mover.behind);
                        hand_out(&mut sources, mover.outgoing.view_mut());
                    }
                }
            }
            hand_out(&mut targets, mover.ahead.view_mut());
            Ok(())
        })
    }
}

/// The elements of a run of values.
#[inline(always)]
fn widen(run: Range<usize>, width: usize) -> Range<usize> {
    run.start * width..run.end * width
}
