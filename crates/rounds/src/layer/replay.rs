//! Replaying a layer: gather at one end, move, and scatter at the other.

use std::marker::PhantomData;
use std::ops::Range;

use zerocopy::IntoBytes;

use super::cursor::{Blocks, Cursor};
use super::list::EndList;
use super::noted::Visitor;
use super::{Entries, Layer, record};
use crate::error::require;
use crate::limits::BLOCK;
use crate::memory::{Budget, Buffer, Reservation};
use crate::round::route::Pass;
use crate::round::{Direction, Lanes, Rounds, Route, Stream, Value, ValueKind};
use crate::{Rank, Result};

/// The layer that is being replayed, unpacked as far as it needs to be.
pub struct Replays {
    route: Route,
    notes: Vec<Vec<u32>>,
    notes_charge: Reservation,
    /// For the sources and the targets. Unboxed, they would be on the stack once for each move of a world.
    pub(super) blocks: [Box<Blocks>; 2],
    /// The narrowest value that any layer has carried, which is the fair size to weigh metadata against.
    least_value_bytes: Option<usize>,
}

impl Replays {
    /// Before the first.
    pub fn new(rank: u32, budget: &Budget) -> Self {
        Self {
            route: Route::new(rank, budget),
            notes: Vec::new(),
            notes_charge: budget.empty("a wave's held writes"),
            blocks: Default::default(),
            least_value_bytes: None,
        }
    }

    /// Frees what the latest layer has left. No replay may be under way.
    pub fn release(&mut self, rank: u32, budget: &Budget) {
        *self = Self { least_value_bytes: self.least_value_bytes, ..Self::new(rank, budget) };
    }

    /// The size of a value, to weigh the layers against.
    pub fn value_bytes(&self) -> usize {
        self.least_value_bytes.unwrap_or(0).max(8)
    }

    pub(super) fn note_kind(&mut self, kind: ValueKind) {
        self.least_value_bytes = Some(kind.bytes.min(self.least_value_bytes.unwrap_or(usize::MAX)));
    }
}

/// A replay whose values have been gathered and are on their way. Do local work, then call [`finish`](Self::finish).
#[must_use = "partners wait until the replay is finished"]
pub struct Replay<'w, V> {
    replays: &'w mut Replays,
    rounds: &'w mut Rounds,
    record: &'w [u8],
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
    pub fn resume(self, world: &mut impl Rank) -> Result<Replay<'_, V>> {
        let rounds = world.as_rounds();
        require!(
            self.position == (rounds.round, rounds.links.exchanges),
            "the world was used before its replay was finished"
        );
        let (rounds, replays, record) = world.as_parts_at(self.unfinished.layer)?;
        Ok(Replay { replays, rounds, record, unfinished: self.unfinished, value: PhantomData })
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

impl Replays {
    /// Unpacks the route and the notes of a layer's record. An engine that keeps the record itself says that it `is_packed`.
    pub fn prepare<'w, V: Value>(
        &'w mut self,
        rounds: &'w mut Rounds,
        (layer, record, is_packed): (Layer, &'w [u8], bool),
        direction: Direction,
        width: usize,
    ) -> Result<Replay<'w, V>> {
        let unfinished =
            self.unpack(rounds, (layer, record, is_packed), direction, ValueKind::of::<V>(width), width)?;
        rounds.expect_same_type::<V>();
        Ok(Replay { replays: self, rounds, record, unfinished, value: PhantomData })
    }

    fn unpack(
        &mut self,
        rounds: &mut Rounds,
        (layer, record, is_packed): (Layer, &[u8], bool),
        direction: Direction,
        kind: ValueKind,
        width: usize,
    ) -> Result<Unfinished> {
        let (round, size) = (rounds.next_round()?, rounds.size());
        self.note_kind(kind);
        let Self { route, notes, notes_charge, .. } = self;
        let lists = record::read(record, size, route, notes)?;
        let notes_bytes = notes.iter().map(|list| (size_of::<u32>() * list.capacity()) as u64).sum();
        if notes_bytes != notes_charge.bytes() {
            notes_charge.resize(notes_bytes)?;
        }
        rounds.mover.describe(direction, kind, round, layer.0);
        if is_packed && direction != Direction::Both {
            rounds.mover.take_larger_buffer();
        }
        Ok(Unfinished {
            layer,
            lists,
            width,
            targets_from: if direction == Direction::Both { route.sent() } else { 0 },
        })
    }
}

impl<V: Value> Replay<'_, V> {
    /// Waits for the values, and hands them to `scatter` with the entries at the receiving end, in a fixed order.
    pub fn finish(mut self, mut scatter: impl FnMut(Entries<'_>, &[V])) -> Result<()> {
        self.scatter(&mut |entries, values, _| scatter(entries, values))
    }

    /// Ends the borrow of the world.
    pub fn suspend(self) -> Suspended<V> {
        let position = (self.rounds.round, self.rounds.links.exchanges);
        Suspended { unfinished: self.unfinished, position, value: PhantomData }
    }

    /// Starts the replay of a layer without notes.
    #[doc(hidden)]
    pub fn begin(self, mut gather: impl FnMut(Entries<'_>, &mut [V])) -> Result<Self> {
        super::check_is_no_wave(self.unfinished.layer, self.notes())?;
        self.gather_in_order(false, &mut |entries, values, _| gather(entries, values))
    }

    pub(crate) fn notes(&self) -> &[Vec<u32>] {
        &self.replays.notes
    }

    pub(crate) fn targets(&self) -> usize {
        self.unfinished.lists[1].remaining
    }

    /// The extra list, from its entry `first` on.
    pub(crate) fn extra_slots<'a>(&'a self, first: usize, blocks: &'a mut Blocks) -> Result<Cursor<'a>> {
        let (record, list) = (self.record, self.unfinished.lists[2]);
        let rest = list.blocks(record).nth(first / BLOCK).unwrap_or_default();
        let mut cursor = Cursor::new(record, rest, 0, blocks);
        cursor.take(first % BLOCK, |_, _| {});
        Ok(cursor)
    }

    /// Sets the values on their way. It takes the targets from the last run to the first if `is_reversed`.
    pub(crate) fn gather_in_order(self, is_reversed: bool, gather: Visitor<'_, V>) -> Result<Self> {
        let Unfinished { lists: [sources, targets, _], width, targets_from, .. } = self.unfinished;
        let (replay, Rounds { mover, links, .. }) = (&mut *self.replays, &mut *self.rounds);
        let Replays { route, notes, blocks: [blocks, _], .. } = replay;
        if route.passes.is_empty() {
            links.leave_round();
            return Ok(self);
        }
        mover.make_room(route)?;
        let (record, bytes) = (self.record, width * size_of::<V>());
        if !mover.ahead.is_empty() {
            let mut sources = End { cursor: Cursor::new(record, sources, 0, blocks), width, notes };
            let mut rest = mover.ahead.view_mut::<V>();
            for pass in &route.passes {
                let room = rest.split_off_mut(..pass.sent * width).expect("sized for the route");
                sources.gather(room, route.source_lanes(pass, bytes), &mut mover.outgoing, gather)?;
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
        let Unfinished { lists: [sources, targets, _], width, targets_from, .. } = self.unfinished;
        let (replay, Rounds { mover, links, .. }) = (&mut *self.replays, &mut *self.rounds);
        let Replays { route, notes, blocks: [source_blocks, target_blocks], .. } = replay;
        if route.passes.is_empty() {
            return Ok(());
        }
        let (record, bytes) = (self.record, width * size_of::<V>());
        let mut sources = End { cursor: Cursor::new(record, sources, 0, source_blocks), width, notes };
        let mut targets = End { cursor: Cursor::new(record, targets, targets_from, target_blocks), width, notes };
        mover.finish(links, route, &mut |mover, pass| {
            if !mover.behind.is_empty() {
                sources.scatter(
                    mover.behind.view_mut(),
                    route.source_lanes(pass, bytes),
                    &mut mover.outgoing,
                    scatter,
                )?;
            }
            targets.visit(mover.ahead.view_mut(), scatter);
            Ok(())
        })
    }

    /// The whole replay of a layer without notes. Where it can, it gathers each pass just before that leaves.
    #[doc(hidden)]
    pub fn run(
        self,
        mut gather: impl FnMut(Entries<'_>, &mut [V]),
        mut scatter: impl FnMut(Entries<'_>, &[V]),
    ) -> Result<()> {
        let Some(stream) = self.rounds.mover.stream_by_turns(&self.rounds.links, &self.replays.route) else {
            return self.begin(gather)?.finish(scatter);
        };
        super::check_is_no_wave(self.unfinished.layer, self.notes())?;
        self.run_by_turns(stream, &mut |entries, values, _| gather(entries, values), &mut |entries, values, _| {
            scatter(entries, values)
        })
    }

    fn run_by_turns(self, stream: Stream, gather: Visitor<'_, V>, scatter: Visitor<'_, V>) -> Result<()> {
        let Unfinished { lists: [sources, targets, _], width, .. } = self.unfinished;
        let (replay, Rounds { mover, links, .. }) = (self.replays, self.rounds);
        let Replays { route, notes, blocks: [source_blocks, target_blocks], .. } = replay;
        let (record, bytes) = (self.record, width * size_of::<V>());
        let sources = End { cursor: Cursor::new(record, sources, 0, source_blocks), width, notes };
        let targets = End { cursor: Cursor::new(record, targets, 0, target_blocks), width, notes };
        let is_forward = stream.direction == Direction::Forward;
        let (mut from, mut to) = if is_forward { (sources, targets) } else { (targets, sources) };
        let lanes = |pass: &Pass, is_source: bool| is_source.then(|| route.source_lanes(pass, bytes)).flatten();
        mover.move_by_turns(
            (links, route, stream),
            &mut |pass, values, place, scratch| {
                let room = &mut values.view_mut()[place.start / size_of::<V>()..place.end / size_of::<V>()];
                from.gather(room, lanes(pass, is_forward), scratch, gather)
            },
            &mut |mover, pass| {
                let values = if is_forward { &mut mover.ahead } else { &mut mover.behind };
                to.scatter(values.view_mut(), lanes(pass, !is_forward), &mut mover.outgoing, scatter)
            },
        )
    }
}

/// A walk along the sources or the targets of a layer.
struct End<'a> {
    cursor: Cursor<'a>,
    width: usize,
    notes: &'a [Vec<u32>],
}

impl End<'_> {
    /// Shows the solver the next entries, with their values.
    fn visit<V: Value>(&mut self, values: &mut [V], visitor: Visitor<'_, V>) {
        let Self { cursor, width, notes } = self;
        cursor.take(values.len() / *width, |entries, run| visitor(entries, &mut values[widen(run, *width)], notes));
    }

    /// Fills the room of one pass, whose values lie in `lanes` if they are not in the order of their entries.
    fn gather<V: Value>(
        &mut self,
        room: &mut [V],
        lanes: Option<Lanes<'_>>,
        scratch: &mut Buffer<u8>,
        gather: Visitor<'_, V>,
    ) -> Result<()> {
        let (width, notes, count) = (self.width, self.notes, room.len() / self.width);
        let Some(mut lanes) = lanes else {
            self.visit(room, gather);
            return Ok(());
        };
        // Each run is dealt while it is in the first-level cache.
        scratch.set_len(BLOCK.min(count) * width * size_of::<V>())?;
        self.cursor.take(count, |entries, run| {
            if let Some(place) = lanes.skip_if_in_one_lane(run.len()) {
                return gather(entries, &mut room[widen(place, width)], notes);
            }
            let values = &mut scratch.view_mut::<V>()[..run.len() * width];
            gather(entries, values, notes);
            lanes.deal(values.as_bytes(), room.as_mut_bytes());
        });
        Ok(())
    }

    /// Hands out the values of one pass, which lie likewise.
    fn scatter<V: Value>(
        &mut self,
        values: &mut [V],
        lanes: Option<Lanes<'_>>,
        scratch: &mut Buffer<u8>,
        scatter: Visitor<'_, V>,
    ) -> Result<()> {
        let Some(mut lanes) = lanes else {
            self.visit(values, scatter);
            return Ok(());
        };
        let end = self.cursor.position + values.len() / self.width;
        while self.cursor.position < end {
            let count = (end - self.cursor.position).min(BLOCK - self.cursor.position % BLOCK);
            scratch.set_len(count * self.width * size_of::<V>())?;
            lanes.collect(scratch, values.as_bytes());
            self.visit(scratch.view_mut(), scatter);
        }
        Ok(())
    }
}

/// The elements of a run of values.
#[inline(always)]
fn widen(run: Range<usize>, width: usize) -> Range<usize> {
    run.start * width..run.end * width
}
