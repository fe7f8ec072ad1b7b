//! Moving values along a route, with no keys.
//!
//! Backward is forward with the sides swapped: a hop collects where it dealt, and copies where it added.

use std::mem;
use std::ops::Range;
use std::time::Instant;

use hashferry_router::wire::Riders;
use zerocopy::IntoBytes;

use super::route::{Hop, Lane, Pass, Way};
use super::segments::{self, Carrier, FrameWriter, News};
use super::sort::Lanes;
use super::stream::{Position, Stream};
use super::{Rounds, Route, Value, ValueKind};
use crate::Result;
use crate::error::require;
use crate::limits::{LOCAL_WORK_TIME, MAX_LANES};
use crate::link::{Label, Links, Purpose};
use crate::memory::{Budget, Buffer};

/// Which way values travel.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    /// From sources to targets. The values of combined entries are added.
    Forward,
    /// From targets to sources. Every one of several combined entries gets their target's value.
    Backward,
    /// Both at once, so that each end of an entry gets the other's value. Partners exchange one frame.
    Both,
}

impl Direction {
    pub(crate) fn is_forward(self) -> bool {
        self != Self::Backward
    }

    pub(crate) fn is_backward(self) -> bool {
        self != Self::Forward
    }

    fn purpose(self) -> Purpose {
        match self {
            Self::Forward => Purpose::Forward,
            Self::Backward => Purpose::Backward,
            Self::Both => Purpose::Both,
        }
    }
}

/// The buffers of a move. They are swapped wherever that saves a copy.
pub(crate) struct Mover {
    /// The values on their way forward, in the order of the entries between two hops.
    pub ahead: Buffer<u8>,
    /// The same for values on their way back.
    pub behind: Buffer<u8>,
    /// The frames that go out. Between exchanges it is free for other use.
    pub outgoing: Buffer<u8>,
    pub(super) incoming: Buffer<u8>,
    /// The values of all passes, forward and backward, when there are several.
    pub(super) waiting: [Buffer<u8>; 2],
    kind: ValueKind,
    direction: Direction,
    round: u64,
    layer: u64,
    /// The values are flags that come back only to be compared.
    pub(super) is_check: bool,
    /// What this rank says in a spread, and then what it has heard.
    pub(super) news: News,
    /// Where the frame of each of a hop's spreads lies.
    windows: Vec<Range<usize>>,
    /// The passes with which the move has started, if they are several.
    stream: Option<Stream>,
    /// When that was.
    started: Option<Instant>,
    /// The solver did local work during the last such move, so it may again.
    expects_local_work: bool,
}

type Deliver<'a> = &'a mut dyn FnMut(&mut Mover, &Pass) -> Result<()>;

/// Writes a pass's values to some bytes of a buffer. On the way forward, it may use the other buffer as scratch.
type Fill<'a> = &'a mut dyn FnMut(&Pass, &mut Buffer<u8>, Range<usize>, &mut Buffer<u8>) -> Result<()>;

impl Mover {
    pub fn new(budget: &Budget, links: &Links) -> Self {
        let buffer = || links.frame_buffer(budget);
        Self {
            ahead: buffer(),
            behind: buffer(),
            outgoing: buffer(),
            incoming: buffer(),
            waiting: [buffer(), buffer()],
            kind: ValueKind::of::<u8>(1),
            direction: Direction::Forward,
            round: 0,
            layer: 0,
            is_check: false,
            news: News::default(),
            windows: Vec::new(),
            stream: None,
            started: None,
            expects_local_work: false,
        }
    }

    /// Sizes `ahead` and `behind` for the caller to fill. `ahead` takes each pass's values in its [`Lanes`].
    pub fn prepare(
        &mut self,
        route: &Route,
        direction: Direction,
        kind: ValueKind,
        round: u64,
        layer: u64,
    ) -> Result<()> {
        self.describe(direction, kind, round, layer);
        self.make_room(route)
    }

    /// The first half of [`prepare`](Self::prepare).
    pub fn describe(&mut self, direction: Direction, kind: ValueKind, round: u64, layer: u64) {
        (self.kind, self.direction, self.round, self.layer) = (kind, direction, round, layer);
        (self.is_check, self.news, self.stream) = (false, News::default(), None);
    }

    /// Gives the move that was described the larger buffer for its waiting values. Moves that each go one way then need only one.
    pub fn take_larger_buffer(&mut self) {
        let own = usize::from(!self.direction.is_forward());
        if self.waiting[own].charged_bytes() < self.waiting[1 - own].charged_bytes() {
            self.waiting.swap(0, 1);
        }
    }

    /// The second half.
    pub fn make_room(&mut self, route: &Route) -> Result<()> {
        let (direction, kind) = (self.direction, self.kind);
        if route.passes.len() > 1 {
            // Only these two buffers ever hold a whole large layer, or all six would grow as large in turn.
            self.swap_waiting();
        }
        self.ahead.set_len(if direction.is_forward() { route.sent() * kind.bytes } else { 0 })?;
        self.behind.set_len(if direction.is_backward() { route.arrived() * kind.bytes } else { 0 })
    }

    /// Sends the first frames, without waiting for any.
    pub fn start(&mut self, links: &mut Links, route: &Route) -> Result<()> {
        let Some(first) = route.passes.first() else { return Ok(()) };
        if route.passes.len() > 1 {
            self.swap_waiting();
            self.stream = self.begin_stream(links, route, 0, [0, 0])?;
            if self.stream.is_some() {
                links.let_router_start();
                self.started = Some(Instant::now());
                return Ok(());
            }
            self.load(first, [0, 0])?;
        }
        if let Some((hop, direction)) = steps(first, self.direction).next() {
            self.depart(links, route.hop(hop), direction, hop == first.hops.start)?;
            links.start(&self.outgoing, self.landing_buffer(route.hop(hop), direction));
            links.let_router_start();
        }
        Ok(())
    }

    /// Completes the move. After each pass, `deliver` finds its values in `ahead`, and in their [`Lanes`] in `behind`.
    pub fn finish(&mut self, links: &mut Links, route: &Route, deliver: Deliver<'_>) -> Result<()> {
        if let Some(started) = self.started.take() {
            self.expects_local_work = started.elapsed() >= LOCAL_WORK_TIME;
        }
        let (mut number, mut loaded) = (0, [0, 0]);
        while let Some(pass) = route.passes.get(number) {
            let has_departed = number == 0;
            let stream =
                if has_departed { self.stream.take() } else { self.begin_stream(links, route, number, loaded)? };
            let end = stream.as_ref().map_or(number + 1, |stream| stream.passes.end);
            match stream {
                Some(stream) => self.finish_stream(links, route, stream, deliver)?,
                None => {
                    if !has_departed {
                        self.load(pass, loaded)?;
                    }
                    self.finish_pass(links, route, pass, usize::from(has_departed))?;
                    deliver(self, pass)?;
                }
            }
            let add = |[sent, arrived]: [usize; 2], pass: &Pass| [sent + pass.sent, arrived + pass.arrived];
            (loaded, number) = (route.passes[number..end].iter().fold(loaded, add), end);
        }
        links.leave_round();
        Ok(())
    }

    fn finish_pass(&mut self, links: &mut Links, route: &Route, pass: &Pass, departed_steps: usize) -> Result<()> {
        for (step, (hop, direction)) in steps(pass, self.direction).enumerate() {
            let is_at_source = hop == pass.hops.start;
            if step >= departed_steps {
                self.depart(links, route.hop(hop), direction, is_at_source)?;
            }
            self.arrive(links, route.hop(hop), direction, is_at_source)?;
        }
        Ok(())
    }

    fn swap_waiting(&mut self) {
        mem::swap(&mut self.ahead, &mut self.waiting[0]);
        mem::swap(&mut self.behind, &mut self.waiting[1]);
    }

    /// The values that a stream sends, the buffer from which a pass is delivered, and that for the pass after it.
    fn stream_buffers(&mut self) -> [&mut Buffer<u8>; 3] {
        match self.direction {
            Direction::Forward => [&mut self.waiting[0], &mut self.ahead, &mut self.outgoing],
            _ => [&mut self.waiting[1], &mut self.behind, &mut self.incoming],
        }
    }

    /// Starts the passes from number `pass` on as a [`Stream`], if they can be one. A journal knows an exchange by its
    /// frames, so it needs them one pass at a time.
    fn begin_stream(
        &mut self,
        links: &mut Links,
        route: &Route,
        pass: usize,
        loaded: [usize; 2],
    ) -> Result<Option<Stream>> {
        let first = Position { pass, offset: loaded[usize::from(!self.direction.is_forward())] * self.kind.bytes };
        let stream = (!links.is_journaled()).then(|| Stream::new(route, first, self.direction, self.kind));
        let Some(mut stream) = stream.flatten() else { return Ok(None) };
        links.begin(self.label());
        if pass == 0 && self.expects_local_work {
            links.give(self.stream_buffers()[0]);
        }
        let [values, current, next] = self.stream_buffers();
        [current, next].into_iter().try_for_each(|inbox| stream.post(links, route, values, inbox))?;
        Ok(Some(stream))
    }

    fn finish_stream(
        &mut self,
        links: &mut Links,
        route: &Route,
        mut stream: Stream,
        deliver: Deliver<'_>,
    ) -> Result<()> {
        self.clear_unused_side();
        for pass in &route.passes[stream.passes.clone()] {
            let [values, current, next] = self.stream_buffers();
            links.complete_first(values, [current, next])?;
            deliver(self, pass)?;
            let [values, current, next] = self.stream_buffers();
            mem::swap(current, next);
            stream.post(links, route, values, next)?;
        }
        Ok(())
    }

    /// The stream of a whole route whose passes can be [gathered by turns](Stream::by_turns), if they can.
    pub fn stream_by_turns(&self, links: &Links, route: &Route) -> Option<Stream> {
        let first = (!links.is_journaled() && !route.passes.is_empty()).then_some(Position { pass: 0, offset: 0 })?;
        Stream::new(route, first, self.direction, self.kind)?.by_turns(links, route)
    }

    /// Carries out the whole move of such a stream. It needs no room to be made.
    pub fn move_by_turns(
        &mut self,
        (links, route, mut stream): (&mut Links, &Route, Stream),
        fill: Fill<'_>,
        deliver: Deliver<'_>,
    ) -> Result<()> {
        self.clear_unused_side();
        self.stream_buffers()[0].set_len(stream.slot_bytes.iter().flatten().sum())?;
        links.begin(self.label());
        links.await_all_loans();
        for number in 0..=route.passes.len() {
            if let Some(pass) = route.passes.get(number) {
                let values = &mut self.waiting[usize::from(!self.direction.is_forward())];
                fill(pass, values, stream.next_place(route), &mut self.incoming)?;
                let [values, _, next] = self.stream_buffers();
                stream.post(links, route, values, next)?;
            }
            if let Some(last) = number.checked_sub(1) {
                let [values, current, next] = self.stream_buffers();
                links.complete_first(values, [current, next])?;
                deliver(self, &route.passes[last])?;
            }
            let [_, current, next] = self.stream_buffers();
            mem::swap(current, next);
        }
        links.leave_round();
        Ok(())
    }

    /// Takes up one of several passes. `loaded` counts the values of those before it, on each side.
    fn load(&mut self, pass: &Pass, loaded: [usize; 2]) -> Result<()> {
        let bytes = self.kind.bytes;
        let sides = [(&mut self.ahead, pass.sent), (&mut self.behind, pass.arrived)];
        for (((values, count), waiting), loaded) in sides.into_iter().zip(&self.waiting).zip(loaded) {
            values.clear();
            if !waiting.is_empty() {
                values.extend_from_slice(&waiting[loaded * bytes..][..count * bytes])?;
            }
        }
        Ok(())
    }

    /// Lays out a hop's frames. Each buffer holds the forward values first, then the backward ones.
    ///
    /// With `in_lanes`, the values on the sources' side of the hop are in the order of its lanes.
    pub(super) fn depart(
        &mut self,
        links: &mut Links,
        hop: Hop<'_>,
        direction: Direction,
        in_lanes: bool,
    ) -> Result<()> {
        let (rank, bytes) = (links.rank, self.kind.bytes);
        let (dealt_bytes, gathered_bytes) = (hop.entries_before() * bytes, hop.entries_after(rank) * bytes);
        let staying_bytes = hop.staying(rank) * bytes;
        links.begin(self.label());
        let (outbound, inbound) = if hop.way.spreads() > 0 { Default::default() } else { (hop.outbound, hop.inbound) };
        links.charge_for_frames(outbound.len() + inbound.len())?;
        if hop.way == Way::Pairwise && direction != Direction::Both && outbound.len() + inbound.len() > MAX_LANES {
            links.bind_small_frames();
        }
        let (mut outgoing_end, mut incoming_end) = (0, 0);
        if direction.is_forward() {
            if in_lanes || hop.is_in_order() {
                mem::swap(&mut self.outgoing, &mut self.ahead);
            } else {
                self.outgoing.set_len(dealt_bytes)?;
                Lanes::new(hop, bytes).deal(&self.ahead, &mut self.outgoing);
            }
            if !hop.merges.is_empty() {
                (self.kind.merge)(&mut self.outgoing, hop.merges, bytes);
            }
            // The values have left `ahead`, but its memory is still in the cache.
            mem::swap(&mut self.incoming, &mut self.ahead);
            each_remote(outbound, rank, bytes, 0, |to, piece| links.send(to.rank, piece));
            each_remote(inbound, rank, bytes, staying_bytes, |from, piece| links.receive(from.rank, piece));
            self.incoming.set_len(gathered_bytes)?;
            self.incoming[..staying_bytes].copy_from_slice(&self.outgoing[..staying_bytes]);
            (outgoing_end, incoming_end) = (dealt_bytes, gathered_bytes);
        }
        if direction.is_backward() {
            if direction.is_forward() {
                self.outgoing.extend_from_slice(&self.behind)?;
            } else {
                mem::swap(&mut self.outgoing, &mut self.behind);
            }
            each_remote(inbound, rank, bytes, outgoing_end + staying_bytes, |to, piece| links.send(to.rank, piece));
            each_remote(outbound, rank, bytes, incoming_end, |from, piece| links.receive(from.rank, piece));
            self.incoming.set_len(incoming_end + dealt_bytes)?;
            self.incoming[incoming_end..][..staying_bytes]
                .copy_from_slice(&self.outgoing[outgoing_end..][..staying_bytes]);
        }
        if hop.way.spreads() > 0 { self.begin_spreads(links, hop, direction) } else { Ok(()) }
    }

    /// Where the frames of a hop that has departed will arrive.
    fn landing_buffer(&self, hop: Hop<'_>, direction: Direction) -> &Buffer<u8> {
        match direction {
            _ if hop.way.spreads() == 0 => &self.incoming,
            Direction::Backward => &self.behind,
            _ => &self.ahead,
        }
    }

    fn label(&self) -> Label {
        let purpose = if self.is_check { Purpose::Check } else { self.direction.purpose() };
        Label::new(self.round, purpose, self.layer, self.kind.bytes)
    }

    /// Turns the lanes in `outgoing` into a frame for each spread. The side that the values have left is free for that.
    fn begin_spreads(&mut self, links: &mut Links, hop: Hop<'_>, direction: Direction) -> Result<()> {
        let (label, bytes) = (self.label(), self.kind.bytes);
        let (frames, lanes, start) = match direction {
            Direction::Backward => (&mut self.behind, hop.inbound, hop.staying(links.rank) * bytes),
            _ => (&mut self.ahead, hop.outbound, 0),
        };
        frames.clear();
        self.windows.clear();
        for window in 0..hop.way.spreads() {
            let entries: usize = lanes.iter().filter(|lane| lane.window == window).map(|lane| lane.count).sum();
            let (mut frame, values) =
                (FrameWriter::new(frames, self.news, lanes.len(), entries * bytes)?, &self.outgoing[..]);
            each_remote(lanes, links.rank, bytes, start, |to, piece| {
                if to.window == window {
                    frame.add(to.rank, &values[piece]);
                }
            });
            self.windows.push(frame.finish());
        }
        mem::swap(frames, &mut self.outgoing);
        frames.clear();
        links.begin_spread(label, Riders::default(), self.windows[0].clone());
        Ok(())
    }

    /// Runs the spreads, and puts their segments into the lanes of `incoming`.
    fn complete_spreads(&mut self, links: &mut Links, hop: Hop<'_>, direction: Direction) -> Result<()> {
        let (label, bytes, rank) = (self.label(), self.kind.bytes, links.rank);
        let (frame, lanes, start) = match direction {
            Direction::Backward => (&mut self.behind, hop.outbound, 0),
            _ => (&mut self.ahead, hop.inbound, hop.staying(rank) * bytes),
        };
        for (place, window) in self.windows.iter().zip(0..) {
            if window > 0 {
                links.begin_spread(label, Riders::default(), place.clone());
            }
            let landing = Carrier::Spread.complete(links, Riders::default(), &self.outgoing, frame)?;
            let (news, mut arrived) = (landing.news, landing.segments.read(frame, links.size));
            let (values, mut is_sound) = (&mut self.incoming[..], true);
            each_remote(lanes, rank, bytes, start, |from, piece| {
                match (from.window == window).then(|| arrived.next()) {
                    None => {}
                    Some(Some((source, bytes))) if (source, bytes.len()) == (from.rank, piece.len()) => {
                        values[piece].copy_from_slice(bytes)
                    }
                    Some(_) => is_sound = false,
                }
            });
            if !is_sound {
                return Err(segments::malformed());
            }
            self.news = arrived.expect_end().map(|()| news)?;
        }
        Ok(())
    }

    pub(super) fn arrive(
        &mut self,
        links: &mut Links,
        hop: Hop<'_>,
        direction: Direction,
        in_lanes: bool,
    ) -> Result<()> {
        if hop.way.spreads() > 0 {
            self.complete_spreads(links, hop, direction)?;
        } else {
            links.complete(&self.outgoing, &mut self.incoming)?;
        }
        let bytes = self.kind.bytes;
        let forward_bytes = if direction.is_forward() { hop.entries_after(links.rank) * bytes } else { 0 };
        if direction == Direction::Backward {
            // The frames have gone, but their memory is still in the cache.
            mem::swap(&mut self.behind, &mut self.outgoing);
        }
        if direction.is_backward() {
            let lanes = &self.incoming[forward_bytes..];
            if !in_lanes && !hop.is_in_order() {
                self.behind.set_len(lanes.len())?;
                Lanes::new(hop, bytes).collect(&mut self.behind, lanes);
            } else if direction == Direction::Backward {
                mem::swap(&mut self.behind, &mut self.incoming);
            } else {
                self.behind.clear();
                self.behind.extend_from_slice(lanes)?;
            }
        }
        if direction.is_forward() {
            self.incoming.truncate(forward_bytes);
            mem::swap(&mut self.ahead, &mut self.incoming);
        }
        self.clear_unused_side();
        Ok(())
    }

    /// A swap may have left old values there.
    fn clear_unused_side(&mut self) {
        match self.direction {
            Direction::Forward => self.behind.clear(),
            Direction::Backward => self.ahead.clear(),
            Direction::Both => {}
        }
    }
}

/// The hops of a pass in the order in which they are taken. With relays, the two directions take turns.
fn steps(pass: &Pass, direction: Direction) -> impl Iterator<Item = (usize, Direction)> + use<> {
    let at_once = direction == Direction::Both && pass.direct;
    let hops = |taken: bool| if taken { pass.hops.clone() } else { 0..0 };
    let first = if at_once { Direction::Both } else { Direction::Forward };
    let backward = hops(direction.is_backward() && !at_once).rev().map(|hop| (hop, Direction::Backward));
    hops(direction.is_forward()).map(move |hop| (hop, first)).chain(backward)
}

pub(super) fn each_remote(
    lanes: &[Lane],
    rank: u32,
    bytes: usize,
    mut at: usize,
    mut visit: impl FnMut(Lane, Range<usize>),
) {
    for lane in lanes {
        let end = at + lane.count * bytes;
        if lane.rank != rank {
            visit(*lane, at..end);
        }
        at = end;
    }
}

impl Rounds {
    /// Sends values along a route.
    pub fn forward<V: Value>(
        &mut self,
        route: &Route,
        width: usize,
        sent: &[V],
        arrived: &mut Buffer<V>,
    ) -> Result<()> {
        let kind = ValueKind::of::<V>(width);
        let round = self.begin_move(route, route.sent(), kind, sent.as_bytes())?;
        self.expect_same_type::<V>();
        arrived.set_len(route.arrived() * width)?;
        self.move_along(route, (Direction::Forward, kind, round), sent.as_bytes(), arrived.as_mut_bytes())
    }

    /// Sends replies back along it.
    pub fn backward<V: Value>(
        &mut self,
        route: &Route,
        width: usize,
        replies: &[V],
        answers: &mut Buffer<V>,
    ) -> Result<()> {
        let kind = ValueKind::of::<V>(width);
        let round = self.begin_move(route, route.arrived(), kind, replies.as_bytes())?;
        self.expect_same_type::<V>();
        answers.set_len(route.sent() * width)?;
        self.move_along(route, (Direction::Backward, kind, round), replies.as_bytes(), answers.as_mut_bytes())
    }

    /// Checks the values, and returns the round's number.
    fn begin_move(&mut self, route: &Route, entries: usize, kind: ValueKind, values: &[u8]) -> Result<u64> {
        route.check_is_whole(self)?;
        let (bytes, given) = (kind.bytes, values.len());
        require!(bytes > 0, "a value needs a width of at least 1");
        require!(entries * bytes == given, "{entries} entries take {bytes} bytes each, not {given} in all");
        self.next_round()
    }

    fn move_along(
        &mut self,
        route: &Route,
        (direction, kind, round): (Direction, ValueKind, u64),
        mut from: &[u8],
        mut to: &mut [u8],
    ) -> Result<()> {
        let bytes = kind.bytes;
        self.links.note_choice(route.origin);
        self.mover.prepare(route, direction, kind, round, 0)?;
        if direction.is_forward() {
            let mut room = &mut self.mover.ahead[..];
            for pass in &route.passes {
                let (values, lanes) = (from.split_off(..pass.sent * bytes), room.split_off_mut(..pass.sent * bytes));
                let (values, lanes) = values.zip(lanes).expect("sized for the route");
                match route.source_lanes(pass, bytes) {
                    Some(mut order) => order.deal(values, lanes),
                    None => lanes.copy_from_slice(values),
                }
            }
        } else {
            self.mover.behind.copy_from_slice(from);
        }
        self.mover.start(&mut self.links, route)?;
        self.mover.finish(&mut self.links, route, &mut |mover, pass| {
            let values = if direction.is_forward() { &mover.ahead } else { &mover.behind };
            let room = to.split_off_mut(..values.len()).expect("sized for the route");
            match route.source_lanes(pass, bytes).filter(|_| direction.is_backward()) {
                Some(mut order) => order.collect(room, values),
                None => room.copy_from_slice(values),
            }
            Ok(())
        })
    }
}
