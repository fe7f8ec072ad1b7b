//! Moving several passes of one hop each, with two in flight.
//!
//! Frames leave from where their values were gathered. They land in two buffers that take turns, so one pass is
//! scattered while the next travels, and both stay in the cache.
//!
//! A pass is small for a network, where it would cost a packet for every partner. So small frames that go through
//! routers leave early, in batches, and wait at their receiver's. A batch is smaller than a rank's credit, so only
//! frames of earlier passes can hold it up, and it cannot deadlock.

use std::ops::Range;

use hashferry_router::MAX_WAITING_LOANS;

use super::mover::each_remote;
use super::route::{Lane, Pass};
use super::{Direction, Route, ValueKind};
use crate::limits::{EARLY_FRAME_BYTES, MAX_LANES};
use crate::link::Links;
use crate::memory::Buffer;
use crate::{Result, prefetch};

/// The next pass for which something is to be done, and where its values start.
#[derive(Clone, Copy)]
pub(super) struct Position {
    pub pass: usize,
    pub offset: usize,
}

pub(crate) struct Stream {
    pub passes: Range<usize>,
    pub direction: Direction,
    /// If the passes take turns in two slots of these sizes, and do not lie back to back.
    pub slot_bytes: Option<[usize; 2]>,
    kind: ValueKind,
    unposted: Position,
    /// For frames that go through routers.
    unsent: Position,
}

/// A pass, as one direction sees it.
struct Sides<'a> {
    to: &'a [Lane],
    from: &'a [Lane],
    merges: &'a [u32],
    staying_bytes: usize,
    leaving_bytes: usize,
    arriving_bytes: usize,
    /// Where `to` and `from` start, in the values that leave and in those that arrive.
    starts: [usize; 2],
}

impl Sides<'_> {
    fn frame_bytes(&self) -> usize {
        Links::frame_bytes(self.to.len(), self.leaving_bytes - self.staying_bytes)
    }

    fn is_small(&self) -> bool {
        self.frame_bytes() <= self.to.len() * EARLY_FRAME_BYTES
    }
}

impl Stream {
    /// The stream of the passes from `first` on, if at least two can form one.
    pub(super) fn new(route: &Route, first: Position, direction: Direction, kind: ValueKind) -> Option<Self> {
        let fits = |pass: &&Pass| {
            let mut hops = route.hops_of(pass);
            hops.len() <= 1
                && hops.all(|hop| hop.way.spreads() == 0 && hop.outbound.len() + hop.inbound.len() <= 2 * MAX_LANES)
        };
        let passes = &route.passes[first.pass..];
        let count = if passes[0].hops.is_empty() { 0 } else { passes.iter().take_while(fits).count() };
        let stream = Self {
            passes: first.pass..first.pass + count,
            direction,
            slot_bytes: None,
            kind,
            unposted: first,
            unsent: first,
        };
        (direction != Direction::Both && count > 1).then_some(stream)
    }

    /// Lets each pass be gathered just before it leaves, so that its values never leave the cache. Not if this stream is only
    /// a part of the route, or if most of its passes would leave early.
    pub(super) fn by_turns(self, links: &Links, route: &Route) -> Option<Self> {
        let all = self.passes.clone().map(|pass| self.sides(route, pass));
        let early = all.clone().filter(|sides| {
            sides.is_small() && sides.to.iter().any(|lane| lane.rank != links.rank && links.is_routed(lane.rank))
        });
        let is_best = self.passes.end == route.passes.len() && 2 * early.count() <= self.passes.len();
        let largest = |slot| all.clone().skip(slot).step_by(2).fold(0, |most, sides| sides.leaving_bytes.max(most));
        let slot_bytes = Some([0, 1].map(largest));
        is_best.then_some(Self { slot_bytes, ..self })
    }

    /// Where the values of the next pass to be posted belong.
    pub(super) fn next_place(&self, route: &Route) -> Range<usize> {
        let Position { pass, offset } = self.unposted;
        offset..offset + self.sides(route, pass).leaving_bytes
    }

    fn after(&self, Position { pass, offset }: Position, sides: &Sides<'_>) -> Position {
        Position {
            pass: pass + 1,
            offset: self.slot_bytes.map_or(offset + sides.leaving_bytes, |[first, _]| first - offset),
        }
    }

    fn sides<'a>(&self, route: &'a Route, pass: usize) -> Sides<'a> {
        let (pass, bytes) = (&route.passes[pass], self.kind.bytes);
        let hop = route.hops_of(pass).next();
        let (outbound, inbound, merges) = hop.map(|hop| (hop.outbound, hop.inbound, hop.merges)).unwrap_or_default();
        let staying_bytes = hop.map_or(pass.sent, |hop| hop.staying(route.rank)) * bytes;
        let (sources, targets) = ((outbound, pass.sent * bytes, 0), (inbound, pass.arrived * bytes, staying_bytes));
        let ((to, leaving_bytes, first), (from, arriving_bytes, second), merges) = match self.direction {
            Direction::Forward => (sources, targets, merges),
            _ => (targets, sources, &[][..]),
        };
        Sides { to, from, merges, staying_bytes, leaving_bytes, arriving_bytes, starts: [first, second] }
    }

    /// Sets the next pass on its way, if there is one. `values` has those of all passes, in their lanes.
    pub(super) fn post(
        &mut self,
        links: &mut Links,
        route: &Route,
        values: &mut [u8],
        inbox: &mut Buffer<u8>,
    ) -> Result<()> {
        let (Position { pass, offset }, rank, bytes) = (self.unposted, links.rank, self.kind.bytes);
        if pass == self.passes.end {
            return Ok(());
        }
        if pass > self.passes.start {
            links.follow();
        }
        if self.unsent.pass == pass {
            self.send_routed(links, route, values);
        }
        let sides = self.sides(route, pass);
        each_remote(sides.to, rank, bytes, offset + sides.starts[0], |to, piece| {
            if !links.is_routed(to.rank) {
                links.send_frame(to.rank, piece);
            }
        });
        each_remote(sides.from, rank, bytes, sides.starts[1], |from, piece| links.receive_frame(from.rank, piece));
        inbox.set_len(sides.arriving_bytes)?;
        links.start(values, inbox);
        inbox[..sides.staying_bytes].copy_from_slice(&values[offset..][..sides.staying_bytes]);
        self.unposted = self.after(self.unposted, &sides);
        Ok(())
    }

    /// Adds the routed frames of the next pass, and of those that go with it. A rank that gives its frames sends all.
    fn send_routed(&mut self, links: &mut Links, route: &Route, values: &mut [u8]) {
        let (rank, bytes, first) = (links.rank, self.kind.bytes, self.unsent.pass);
        let (mut frames, mut room_bytes) = (Vec::new(), links.credit_bytes());
        while self.unsent.pass < self.passes.end {
            let (Position { pass, offset }, sides) = (self.unsent, self.sides(route, self.unsent.pass));
            let frame_bytes = sides.frame_bytes();
            let is_small = frame_bytes < room_bytes && sides.is_small() && self.slot_bytes.is_none();
            if links.is_giving() && frames.len() + sides.to.len() > MAX_WAITING_LOANS {
                self.passes.end = pass;
                break;
            } else if !links.is_giving() && !is_small && pass > first {
                break;
            }
            if !sides.merges.is_empty() {
                // Later passes have driven this one from the cache, and merging would fetch it in no order.
                let kept = offset..offset + sides.leaving_bytes - sides.merges.len() * bytes;
                kept.step_by(64).for_each(|line| prefetch(values, line));
                (self.kind.merge)(&mut values[offset..][..sides.leaving_bytes], sides.merges, bytes);
            }
            each_remote(sides.to, rank, bytes, offset + sides.starts[0], |to, piece| {
                frames.extend(links.is_routed(to.rank).then_some((to.rank, piece)));
            });
            room_bytes = if is_small { room_bytes - frame_bytes } else { 0 };
            self.unsent = self.after(self.unsent, &sides);
        }
        if !links.is_giving() {
            // A partner's frames then share their packets. Each rank starts with another partner.
            frames.sort_by_key(|(partner, _)| partner.wrapping_sub(rank));
        }
        frames.into_iter().for_each(|(partner, piece)| links.send_frame(partner, piece));
    }
}
