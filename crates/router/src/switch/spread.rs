//! The spread: a sparse exchange of all ranks with all.
//!
//! Once its ranks have posted, a router sends one *parcel* to each neighbour of the grid's first hop, and once it has
//! all of those, likewise for the next. A parcel holds [bundles](super::bundle), which relays pass on whole. Nobody ends a
//! spread before all have posted, so a neighbour is at most one spread ahead.
//!
//! Parcels and results are cut into parts. Only a parcel's last part waits for its hop: the others leave while ranks still
//! post, and are relayed as they come. What has been dealt out is freed as the rest is. So a router holds one copy of its
//! ranks' traffic, and what its links have yet to take. A large bundle of a lent frame is not copied: it stays in its
//! rank's box, as the tail of a part. Parts that would crowd a relay wait for their [turns](super::turns).

use std::collections::{BTreeMap, VecDeque};
use std::io;

use hashferry_control::trace::LegKind;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::bundle::{BUNDLE_FRONT_BYTES, Bundle, Slice};
use super::choice::Choice;
use super::outcome::Outcome;
use super::turns::Turns;
use super::{Outlets, Record, defaults};
use crate::limits::{BULKY_BYTES, BUNDLE_BYTES, EMPTIED_PARTS, PARCEL_PART_BYTES, unasked_bytes};
use crate::placement::RouterStage;
use crate::shared::{Loan, Stretch};
use crate::wire::{FRAME_HEADER_BYTES, HEAD_BYTES, Head, Kind, Maxima, Segments, Terms, malformed, take};

/// The start of a rank's frame.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Preface {
    terms: Terms,
    bytes: u64,
    maxima: Maxima,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Witness {
    terms: Terms,
    rank: u32,
}

/// The start of each part of a parcel, of which the last counts. A rank's word may reach a router by several ways, so only extremes can be gathered.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Extremes {
    least: Witness,
    most: Witness,
    maxima: Maxima,
    /// What the ranks of one router have posted.
    router_bytes: u32,
}

const PARCEL_FRONT_BYTES: usize = HEAD_BYTES + size_of::<Extremes>();

/// One rank's part in the spread under way.
#[derive(Default)]
struct Post {
    /// Once that much has come.
    terms: Option<Terms>,
    /// The bytes of a preface or a short segment that is not yet whole.
    partial: Vec<u8>,
    /// The rank from which the next gap counts.
    next_rank: usize,
    /// In a long segment, which is for the rank before that.
    next_slice: Option<Slice>,
    is_whole: bool,
    /// Where the rank would like its result.
    room: Option<Stretch>,
}

/// What one neighbour has sent in one hop.
#[derive(Default)]
struct Inbound {
    link: usize,
    parts: VecDeque<Record>,
    whole_parcels: u8,
}

struct Hop {
    stage: RouterStage,
    inbound: Vec<Inbound>,
}

/// The parcels that are being made for one hop.
struct Packing {
    /// The open part of each, by digit. The first stays here.
    parts: Vec<Vec<u8>>,
    /// All of their parts so far, and by digit those that have left unasked.
    packed_bytes: usize,
    unasked_bytes: Vec<usize>,
}

pub(super) struct Spread {
    posts: Vec<Post>,
    posted: usize,
    /// The hops of each grid.
    grids: [Vec<Hop>; 2],
    choice: Choice,
    /// The grid of the spread under way.
    grid: usize,
    /// The hops whose parcels have been sent.
    sent_hops: usize,
    /// By hop. There is one even if there are no hops.
    packings: Vec<Packing>,
    /// While it relays: the last parts that it has emptied. Freed, those from other rails would go back to their heaps.
    emptied: VecDeque<Vec<u8>>,
    pub turns: Turns,
    /// Those for the next spread, each with its link.
    early_asks: Vec<(usize, Head)>,
    /// Parts for this router's own ranks that the last hop does not bring.
    arrived: Vec<Record>,
    extremes: Option<Extremes>,
    /// It wraps around.
    finished: u32,
    /// The word of the rank that has left after the fewest spreads.
    departure: Option<Head>,
}

impl Spread {
    pub fn new(outlets: &Outlets, grids: [Vec<RouterStage>; 2]) -> Self {
        let inbound =
            |stage: RouterStage, digit| Inbound { link: outlets.link_to(stage.source(digit)), ..Inbound::default() };
        let hop = |stage: RouterStage| Hop {
            stage,
            inbound: (1..stage.radix()).map(|digit| inbound(stage, digit)).collect(),
        };
        let choice = Choice::new(&grids);
        let radix = grids.iter().flatten().map(|stage| stage.radix() as usize).max().unwrap_or(1);
        let packing = || Packing { parts: defaults(radix), packed_bytes: 0, unasked_bytes: defaults(radix) };
        Self {
            posts: defaults(outlets.ranks.len()),
            posted: 0,
            packings: std::iter::repeat_with(packing).take(grids.iter().map(Vec::len).fold(1, usize::max)).collect(),
            grids: grids.map(|stages| stages.into_iter().map(hop).collect()),
            grid: choice.grid(),
            choice,
            sent_hops: 0,
            emptied: VecDeque::new(),
            turns: Turns::default(),
            early_asks: Vec::new(),
            arrived: Vec::new(),
            extremes: None,
            finished: 0,
            departure: None,
        }
    }

    /// Takes the next bytes of a rank's frame, which lacks `missing` bytes.
    pub fn post(&mut self, outlets: &mut Outlets, port: usize, mut bytes: &[u8], missing: usize) -> io::Result<()> {
        if self.posts[port].is_whole {
            return Err(malformed());
        }
        let (count, mut partial) = (bytes.len(), std::mem::take(&mut self.posts[port].partial));
        while !partial.is_empty() && !bytes.is_empty() {
            partial.extend_from_slice(take(&mut bytes, BUNDLE_BYTES));
            let rest_bytes = self.take_posted(outlets, port, &partial).len();
            partial.drain(..partial.len() - rest_bytes);
        }
        partial.extend_from_slice(self.take_posted(outlets, port, bytes));
        self.count(count);
        if count < missing {
            self.posts[port].partial = partial;
            return Ok(());
        }
        self.end_post(outlets, port, &partial)
    }

    /// Takes a whole frame whose payload stays in the rank's box.
    pub fn post_lent(
        &mut self,
        outlets: &mut Outlets,
        port: usize,
        header: &[u8; FRAME_HEADER_BYTES],
        payload: &Loan,
    ) -> io::Result<()> {
        let (maxima, segments) = Maxima::read_from_prefix(&payload.bytes).map_err(|_| malformed())?;
        if self.posts[port].is_whole {
            return Err(malformed());
        }
        self.begin_post(outlets, port, *header.first_chunk().expect("it starts with the terms"), maxima);
        let rest = self.pack_segments(outlets, port, segments, Some(payload));
        self.count(header.len() + payload.bytes.len());
        self.end_post(outlets, port, rest)
    }

    /// Notes where a rank would like the result of the spread that it is about to post.
    pub fn offer(&mut self, port: usize, room: Stretch) {
        self.posts[port].room = Some(room);
    }

    fn begin_post(&mut self, outlets: &Outlets, port: usize, terms: Terms, maxima: Maxima) {
        let witness = Witness { terms, rank: outlets.ranks[port] };
        self.note(Extremes { least: witness, most: witness, maxima, router_bytes: 0 });
        self.posts[port].terms = Some(terms);
    }

    fn count(&mut self, posted_bytes: usize) {
        if let Some(Extremes { router_bytes, .. }) = &mut self.extremes {
            *router_bytes = router_bytes.saturating_add(posted_bytes as u32);
        }
    }

    fn end_post(&mut self, outlets: &mut Outlets, port: usize, rest: &[u8]) -> io::Result<()> {
        let post = &mut self.posts[port];
        if !rest.is_empty() || post.terms.is_none() || post.next_slice.is_some() {
            return Err(malformed());
        }
        (post.is_whole, self.posted) = (true, self.posted + 1);
        self.report_departure(outlets, port);
        self.advance(outlets, outlets.ranks[0])
    }

    /// Packs what has come through a ring. Returns the bytes that are left, which start a preface or a short segment.
    fn take_posted<'a>(&mut self, outlets: &mut Outlets, port: usize, mut bytes: &'a [u8]) -> &'a [u8] {
        if self.posts[port].terms.is_none() {
            let Ok((Preface { terms, maxima, .. }, segments)) = Preface::read_from_prefix(bytes) else { return bytes };
            self.begin_post(outlets, port, terms, maxima);
            bytes = segments;
        }
        loop {
            self.pack_slices(outlets, port, &mut bytes);
            bytes = self.pack_segments(outlets, port, bytes, None);
            let (mut after, post) = (Segments::new(bytes, outlets.placement.ranks()), &mut self.posts[port]);
            after.next_rank = post.next_rank;
            let Some((_, segment_bytes)) = after.start() else { return bytes };
            if segment_bytes.saturating_add(bytes.len() - after.rest.len()) <= BUNDLE_BYTES {
                return bytes;
            }
            (post.next_slice, post.next_rank) = (Some(Slice { start: 0, segment_bytes }), after.next_rank);
            bytes = after.rest;
        }
    }

    /// Takes what there is of the long segment under way.
    fn pack_slices(&mut self, outlets: &mut Outlets, port: usize, bytes: &mut &[u8]) {
        while let Some(slice) = self.posts[port].next_slice.filter(|_| !bytes.is_empty()) {
            let (owner, most) = (self.posts[port].next_rank - 1, BUNDLE_BYTES.min(slice.segment_bytes - slice.start));
            let mut segments = Segments::new(take(bytes, most), outlets.placement.ranks());
            segments.next_rank = owner;
            let bundle = Bundle { source: outlets.ranks[port], segments, slice: Some(slice), loan: None };
            self.pack(outlets, 0, outlets.placement.router_of[owner], &bundle);
            let start = slice.start + segments.rest.len();
            self.posts[port].next_slice = (start < slice.segment_bytes).then_some(Slice { start, ..slice });
        }
    }

    /// Cuts a rank's segments into bundles wherever their router changes. Unless they are lent, it keeps bundles short,
    /// and stops at a long segment. Returns the bytes that are left.
    fn pack_segments<'a>(
        &mut self,
        outlets: &mut Outlets,
        port: usize,
        bytes: &'a [u8],
        loan: Option<&'a Loan>,
    ) -> &'a [u8] {
        let (source, most_bytes) = (outlets.ranks[port], loan.map_or(BUNDLE_BYTES, |_| usize::MAX));
        let mut rest = Segments::new(bytes, outlets.placement.ranks());
        rest.next_rank = self.posts[port].next_rank;
        let mut ahead = rest;
        let mut next = ahead.next();
        while let Some((rank, _)) = next.filter(|_| rest.rest.len() - ahead.rest.len() <= most_bytes) {
            let router_of = &outlets.placement.router_of;
            let (mut segments, router) = (rest, router_of[rank as usize]);
            while next.is_some_and(|(rank, _)| router_of[rank as usize] == router)
                && segments.rest.len() - ahead.rest.len() <= most_bytes
            {
                rest = ahead;
                next = ahead.next();
            }
            segments.rest = &segments.rest[..segments.rest.len() - rest.rest.len()];
            self.pack(outlets, 0, router, &Bundle { source, segments, slice: None, loan });
        }
        self.posts[port].next_rank = rest.next_rank;
        rest.rest
    }

    pub fn take_part(&mut self, outlets: &mut Outlets, link: usize, part: Record) -> io::Result<()> {
        let head = part.head();
        let is_relayed = head.to as usize == self.grid && (head.number as usize) + 1 < self.hops().len();
        match head.kind() {
            Some(Kind::PartOfParcel) if is_relayed && !self.is_early(link, head) => {
                self.relay(outlets, head.number as usize + 1, part)?;
            }
            Some(Kind::PartOfParcel | Kind::LastOfParcel) => self.keep_part(link, part)?,
            Some(Kind::AskTurn) if self.is_early(link, head) => self.early_asks.push((link, head)),
            _ if !is_relayed => return Err(malformed()),
            Some(Kind::AskTurn) => self.turns.note_ask(link, head),
            Some(Kind::Turn) => self.turns.take_turn(outlets, link, head.number)?,
            _ => self.pass_on(outlets, &part)?,
        }
        self.advance(outlets, outlets.first_rank_over(link))
    }

    /// Whether an ask or a part is for the next spread. Its sender has ended this one, so it has sent its whole parcel.
    fn is_early(&self, link: usize, head: Head) -> bool {
        let mut inbound = self.hops().get(head.number as usize).into_iter().flat_map(|hop| &hop.inbound);
        head.to as usize != self.grid
            || (head.number as usize) + 1 < self.sent_hops
            || inbound.any(|inbound| inbound.link == link && inbound.whole_parcels > 0)
    }

    /// Sends each bundle of a part that has come in its turn along the next hop that leads elsewhere.
    #[cold]
    fn pass_on(&mut self, outlets: &mut Outlets, part: &Record) -> io::Result<()> {
        self.turns.note_arrival(part)?;
        let (mut offset, mut sorted) = (PARCEL_FRONT_BYTES, BTreeMap::new());
        while offset < part.front.len() {
            let bundle = Bundle::read(part, &mut offset, outlets.placement.ranks()).ok_or_else(malformed)?;
            let (router, later) = (bundle.router(outlets)?, part.head().number as usize + 1..self.hops().len());
            let way = later.map(|hop| (hop, self.hops()[hop].stage.digit(router))).find(|(_, digit)| *digit > 0);
            let front = sorted.entry(way).or_insert_with(|| vec![0; PARCEL_FRONT_BYTES]);
            bundle.write_numbers(front, outlets.placement.ranks());
            front.extend_from_slice(bundle.segments.rest);
        }
        for (way, front) in sorted {
            match way {
                Some((hop, digit)) => {
                    let kind = if hop + 1 < self.hops().len() { Kind::PartInTurn } else { Kind::PartOfParcel };
                    self.send_part(outlets, (hop, digit as usize), kind, front.into());
                }
                None => self.arrived.push(front.into()),
            }
        }
        Ok(())
    }

    fn keep_part(&mut self, link: usize, part: Record) -> io::Result<()> {
        let head = part.head();
        let hop = self.grids.get_mut(head.to as usize).and_then(|hops| hops.get_mut(head.number as usize));
        let hop = hop.filter(|_| part.front.len() >= PARCEL_FRONT_BYTES);
        let inbound = hop.and_then(|hop| hop.inbound.iter_mut().find(|inbound| inbound.link == link));
        let inbound = inbound.filter(|inbound| inbound.whole_parcels < 2).ok_or_else(malformed)?;
        inbound.parts.push_back(part);
        inbound.whole_parcels += u8::from(head.kind() == Some(Kind::LastOfParcel));
        Ok(())
    }

    fn hops(&self) -> &[Hop] {
        &self.grids[self.grid]
    }

    fn note(&mut self, other: Extremes) {
        let known = self.extremes.get_or_insert(other);
        (known.least, known.most) = (known.least.min(other.least), known.most.max(other.most));
        known.maxima = std::array::from_fn(|at| known.maxima[at].max(other.maxima[at]));
        known.router_bytes = known.router_bytes.max(other.router_bytes);
    }

    /// Adds a bundle to a hop's parcel toward a router.
    #[inline]
    fn pack(&mut self, outlets: &mut Outlets, hop: usize, router: u32, bundle: &Bundle<'_>) {
        let digit = self.hops().get(hop).map_or(0, |hop| hop.stage.digit(router)) as usize;
        let loan = bundle.loan.filter(|_| bundle.segments.rest.len() >= BULKY_BYTES);
        let (bytes, part) = (BUNDLE_FRONT_BYTES + bundle.segments.rest.len(), &self.packings[hop].parts[digit]);
        if loan.is_none() && part.len() + bytes > part.capacity() {
            if !part.is_empty() {
                self.pass_part(outlets, (hop, digit), None);
            }
            self.packings[hop].parts[digit] = self.new_part(PARCEL_PART_BYTES.max(PARCEL_FRONT_BYTES + bytes));
        }
        let part = &mut self.packings[hop].parts[digit];
        if part.is_empty() {
            part.resize(PARCEL_FRONT_BYTES, 0);
        }
        bundle.write_numbers(part, outlets.placement.ranks());
        match loan {
            Some(loan) => self.pass_part(outlets, (hop, digit), Some(loan.part(bundle.segments.rest))),
            None => part.extend_from_slice(bundle.segments.rest),
        }
    }

    fn new_part(&mut self, bytes: usize) -> Vec<u8> {
        let fitting = self.emptied.iter().position(|part| (bytes..bytes + bytes / 4).contains(&part.capacity()));
        fitting.and_then(|place| self.emptied.remove(place)).unwrap_or_else(|| Vec::with_capacity(bytes))
    }

    fn close_part(&mut self, (hop, digit): (usize, usize), tail: Option<Loan>) -> Record {
        let mut part = Record { front: std::mem::take(&mut self.packings[hop].parts[digit]), tail };
        part.front.resize(part.front.len().max(PARCEL_FRONT_BYTES), 0);
        self.packings[hop].packed_bytes += part.bytes();
        part
    }

    /// Closes a part that is not its parcel's last, and sends it on its way.
    fn pass_part(&mut self, outlets: &mut Outlets, way @ (hop, digit): (usize, usize), tail: Option<Loan>) {
        let part = self.close_part(way, tail);
        match digit {
            0 if hop + 1 >= self.hops().len() => self.arrived.push(part),
            0 => self.relay(outlets, hop + 1, part).expect("this router has packed it"),
            _ if self.may_leave_unasked(outlets, way, &part) => self.send_part(outlets, way, Kind::PartOfParcel, part),
            _ => self.send_part(outlets, way, Kind::PartInTurn, part),
        }
    }

    fn end_parcel(&mut self, outlets: &mut Outlets, way: (usize, usize)) {
        let mut part = self.close_part(way, None);
        if part.bytes() > PARCEL_FRONT_BYTES && !self.may_leave_unasked(outlets, way, &part) {
            self.send_part(outlets, way, Kind::PartInTurn, part);
            part = self.close_part(way, None);
        }
        let extremes = self.extremes.expect("a rank has posted");
        part.front[HEAD_BYTES..PARCEL_FRONT_BYTES].copy_from_slice(extremes.as_bytes());
        self.send_part(outlets, way, Kind::LastOfParcel, part);
    }

    /// It may, and is counted, unless it would crowd a relay. Another router of this machine has the same agent's memory.
    fn may_leave_unasked(&mut self, outlets: &Outlets, (hop, digit): (usize, usize), part: &Record) -> bool {
        let (stage, is_last) = (self.hops()[hop].stage, hop + 1 == self.hops().len());
        let packing = &mut self.packings[hop];
        let may_leave = is_last
            || packing.unasked_bytes[digit] + part.bytes() <= unasked_bytes(packing.packed_bytes, stage.radix())
            || outlets.machine_over(outlets.link_to(stage.target(digit as u32))).is_none();
        packing.unasked_bytes[digit] += if may_leave { part.bytes() } else { 0 };
        may_leave
    }

    fn send_part(&mut self, outlets: &mut Outlets, (hop, digit): (usize, usize), kind: Kind, mut part: Record) {
        Head::new(kind, 0, self.grid as u32, hop as u32, part.bytes() - HEAD_BYTES).rewrite(&mut part.front);
        let link = outlets.link_to(self.hops()[hop].stage.target(digit as u32));
        self.turns.send(outlets, link, part);
    }

    /// Takes every step that the news from the router of `last_rank` allows.
    fn advance(&mut self, outlets: &mut Outlets, mut last_rank: u32) -> io::Result<()> {
        let last_hop = |spread: &Self| spread.sent_hops.checked_sub(1);
        let has_all = |hop: &Hop| hop.inbound.iter().all(|inbound| inbound.whole_parcels > 0);
        while self.posted == self.posts.len() && last_hop(self).is_none_or(|last| has_all(&self.hops()[last])) {
            if self.sent_hops == self.hops().len() && self.turns.waiting_link().is_some() {
                break;
            }
            let last_rank = std::mem::replace(&mut last_rank, outlets.ranks[0]);
            outlets.end_leg(last_hop(self).map(|_| LegKind::Hop { number: self.sent_hops as u32, last_rank }));
            if last_hop(self).is_some() || self.hops().is_empty() {
                let held = self.collect();
                if self.sent_hops == self.hops().len() {
                    return self.deliver(outlets, held).map(|()| outlets.end_leg(Some(LegKind::Sorting)));
                }
                held.into_iter().try_for_each(|part| self.relay(outlets, self.sent_hops, part))?;
                self.emptied.clear();
                outlets.end_leg(Some(LegKind::Sorting));
            }
            (1..self.hops()[self.sent_hops].stage.radix())
                .for_each(|digit| self.end_parcel(outlets, (self.sent_hops, digit as usize)));
            self.sent_hops += 1;
        }
        Ok(())
    }

    /// The parts that the last hop has left here or has brought.
    fn collect(&mut self) -> Vec<Record> {
        let hop = self.sent_hops.saturating_sub(1);
        let (mut held, mut heard) = (vec![self.close_part((hop, 0), None)], Vec::new());
        self.packings[hop].packed_bytes = 0;
        self.packings[hop].unasked_bytes.fill(0);
        for inbound in self.grids[self.grid][..self.sent_hops].last_mut().into_iter().flat_map(|hop| &mut hop.inbound) {
            let last = inbound.parts.iter().position(|part| part.head().kind() == Some(Kind::LastOfParcel));
            held.extend(inbound.parts.drain(..=last.expect("it has a whole parcel")));
            heard
                .push(Extremes::read_from_prefix(&held[held.len() - 1].front[HEAD_BYTES..]).expect("it was checked").0);
            inbound.whole_parcels -= 1;
        }
        heard.into_iter().for_each(|extremes| self.note(extremes));
        held
    }

    /// Packs the bundles of a part for a hop.
    fn relay(&mut self, outlets: &mut Outlets, hop: usize, mut part: Record) -> io::Result<()> {
        let mut offset = PARCEL_FRONT_BYTES;
        while offset < part.front.len() {
            let bundle = Bundle::read(&part, &mut offset, outlets.placement.ranks()).ok_or_else(malformed)?;
            self.pack(outlets, hop, bundle.router(outlets)?, &bundle);
        }
        part.front.clear();
        self.emptied.truncate(EMPTIED_PARTS - 1);
        self.emptied.push_front(part.front);
        Ok(())
    }

    /// Deals the segments out to the ranks, in order of source.
    fn deliver(&mut self, outlets: &mut Outlets, mut held: Vec<Record>) -> io::Result<()> {
        held.append(&mut self.arrived);
        let (ranks, mut places, mut unread) = (outlets.placement.ranks(), Vec::new(), vec![0u32; held.len()]);
        for (index, part) in held.iter().enumerate() {
            let mut offset = PARCEL_FRONT_BYTES;
            while offset < part.front.len() {
                let start = offset;
                let Bundle { source, slice, .. } = Bundle::read(part, &mut offset, ranks).ok_or_else(malformed)?;
                places.push((source, slice.map_or(0, |slice| slice.start), index as u32, start));
                unread[index] += 1;
            }
        }
        places.sort_unstable_by_key(|&(source, slice_start, ..)| (source, slice_start));
        let share_bytes = held.iter().map(Record::bytes).sum::<usize>() / self.posts.len();
        let mut outcomes: Vec<_> =
            self.posts.iter_mut().map(|post| Outcome::new(post.room.take(), share_bytes)).collect();
        for (_, _, index, mut start) in places {
            let index = index as usize;
            let bundle = Bundle::read(&held[index], &mut start, ranks).expect("it has been read before");
            deal(outlets, bundle, &mut outcomes)?;
            unread[index] -= 1;
            if unread[index] == 0 {
                held[index] = Vec::new().into();
            }
        }
        let Extremes { least, most, maxima, router_bytes } = self.extremes.take().expect("a rank has posted");
        self.choice.note(router_bytes);
        self.grid = self.choice.grid();
        for (port, outcome) in outcomes.into_iter().enumerate() {
            let is_least = std::mem::take(&mut self.posts[port]).terms == Some(least.terms);
            let Witness { terms, rank } = if is_least { most } else { least };
            outcome.send([rank, outlets.ranks[port]], terms, maxima, &mut outlets.to_ranks[port])?;
        }
        (self.posted, self.sent_hops, self.finished) = (0, 0, self.finished.wrapping_add(1));
        for (link, ask) in std::mem::take(&mut self.early_asks) {
            self.take_part(outlets, link, ask.into())?;
        }
        Ok(())
    }

    /// The size of each part that a hop has brought, and that waits here.
    #[cfg(test)]
    pub fn held_parts(&self, hop: usize) -> impl Iterator<Item = usize> {
        self.hops()[hop].inbound.iter().flat_map(|inbound| &inbound.parts).map(Record::bytes)
    }

    pub fn posted_by(&self, port: usize) -> u32 {
        self.finished.wrapping_add(self.posts[port].is_whole.into())
    }

    pub fn mourn(&mut self, outlets: &mut Outlets, departure: Head) {
        let spreads_to_go = |gone: Head| gone.number.wrapping_sub(self.finished) as i32;
        if self.departure.is_none_or(|earlier| spreads_to_go(departure) < spreads_to_go(earlier)) {
            self.departure = Some(departure);
            (0..self.posts.len()).for_each(|port| self.report_departure(outlets, port));
        }
    }

    /// Tells a rank that has posted if the spread can never end.
    fn report_departure(&self, outlets: &mut Outlets, port: usize) {
        if let Some(departure) = self.departure.filter(|gone| gone.number == self.finished)
            && self.posts[port].is_whole
        {
            outlets.to_ranks[port].push(departure);
        }
    }

    pub fn awaited(&self, outlets: &Outlets) -> u32 {
        let Some(last) = self.sent_hops.checked_sub(1) else {
            return outlets.ranks[self.posts.iter().position(|post| !post.is_whole).unwrap_or(0)];
        };
        let late = self.hops()[last].inbound.iter().find(|inbound| inbound.whole_parcels == 0);
        let link = late.map(|inbound| inbound.link).or_else(|| self.turns.waiting_link());
        link.map_or(outlets.ranks[0], |link| outlets.first_rank_over(link))
    }
}

/// Adds a bundle's bytes to the results of their ranks.
#[inline]
fn deal(
    outlets: &Outlets,
    Bundle { source, mut segments, slice, .. }: Bundle<'_>,
    outcomes: &mut [Outcome],
) -> io::Result<()> {
    let port_of = |rank| outlets.port_of(rank).ok_or_else(malformed);
    if let Some(slice) = slice {
        return outcomes[port_of(segments.next_rank as u32)?].add(source, slice, segments.rest);
    }
    for (rank, bytes) in &mut segments {
        outcomes[port_of(rank)?].add(source, Slice { start: 0, segment_bytes: bytes.len() }, bytes)?;
    }
    if segments.rest.is_empty() { Ok(()) } else { Err(malformed()) }
}
