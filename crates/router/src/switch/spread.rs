//! The spread: a sparse exchange of all ranks with all.
//!
//! Once its ranks have posted, a router sends one *parcel* to each neighbour of the grid's first hop, and once it has
//! all of those, likewise for the next. A parcel holds *bundles*: the segments that one rank has for the ranks of one
//! router, behind that rank's number, the rank from which the first gap counts, and their length. Relays pass bundles
//! on whole. Nobody ends a spread before all have posted, so a neighbour is at most one spread ahead.
//!
//! Parcels and results are cut into parts. A large parcel then leaves while ranks still post, and what has been dealt
//! out is freed as the rest is, so a router holds little more than one copy of its ranks' traffic.

use std::collections::VecDeque;
use std::io;

use hashferry_control::trace::LegKind;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::choice::Choice;
use super::{Outlets, defaults};
use crate::GridStage;
use crate::limits::{PARCEL_PART_BYTES, RESULT_PART_BYTES};
use crate::wire::{
    HEAD_BYTES, Head, Kind, MAX_NUMBER_BYTES, Maxima, SegmentWriter, Segments, TERMS_BYTES, malformed, put_number,
    take_number,
};

/// The start of a rank's frame.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Preface {
    terms: [u8; TERMS_BYTES],
    bytes: u64,
    maxima: Maxima,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Witness {
    terms: [u8; TERMS_BYTES],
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
const RESULT_FRONT_BYTES: usize = HEAD_BYTES + size_of::<Preface>();

struct Bundle<'a> {
    source: u32,
    segments: Segments<'a>,
}

impl<'a> Bundle<'a> {
    #[inline]
    fn write(&self, to: &mut Vec<u8>) {
        for number in [self.source as usize, self.segments.next_rank, self.segments.rest.len()] {
            put_number(number, |byte| to.push(byte));
        }
        to.extend_from_slice(self.segments.rest);
    }

    #[inline]
    fn read(bytes: &mut &'a [u8], ranks: u32) -> Option<Self> {
        let source = take_number(bytes).filter(|&source| source < ranks as usize)? as u32;
        let (next_rank, length) = (take_number(bytes)?, take_number(bytes)?);
        let mut segments = Segments::new(bytes.split_off(..length)?, ranks);
        segments.next_rank = next_rank;
        Some(Self { source, segments })
    }
}

/// One rank's part in the spread under way.
#[derive(Default)]
struct Post {
    /// Once that much has come.
    terms: Option<[u8; TERMS_BYTES]>,
    /// The bytes of a preface or a segment that is not yet whole.
    partial: Vec<u8>,
    /// The rank from which the next gap counts.
    next_rank: usize,
    is_whole: bool,
}

/// What one neighbour has sent in one hop.
#[derive(Default)]
struct Inbound {
    link: usize,
    parts: VecDeque<Vec<u8>>,
    whole_parcels: u8,
}

struct Hop {
    stage: GridStage,
    inbound: Vec<Inbound>,
}

/// A rank's result, of which the last part is being written.
#[derive(Default)]
struct Outcome {
    full_parts: Vec<Vec<u8>>,
    part: Vec<u8>,
    writer: SegmentWriter,
    last_source: Option<u32>,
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
    /// The open part of each of the next hop's parcels, by digit. The first stays here.
    parts: Vec<Vec<u8>>,
    /// The full parts of that first one.
    staying: Vec<Vec<u8>>,
    extremes: Option<Extremes>,
    /// It wraps around.
    finished: u32,
    /// The word of the rank that has left after the fewest spreads.
    departure: Option<Head>,
}

impl Spread {
    pub fn new(outlets: &Outlets, grids: [Vec<GridStage>; 2]) -> Self {
        let inbound =
            |stage: GridStage, digit| Inbound { link: outlets.link_to(stage.source(digit)), ..Inbound::default() };
        let hop =
            |stage: GridStage| Hop { stage, inbound: (1..stage.radix).map(|digit| inbound(stage, digit)).collect() };
        let choice = Choice::new(&grids);
        Self {
            posts: defaults(outlets.ranks.len()),
            posted: 0,
            parts: defaults(grids.iter().flatten().map(|stage| stage.radix as usize).max().unwrap_or(1)),
            grids: grids.map(|stages| stages.into_iter().map(hop).collect()),
            grid: choice.grid(),
            choice,
            sent_hops: 0,
            staying: Vec::new(),
            extremes: None,
            finished: 0,
            departure: None,
        }
    }

    /// Takes the next bytes of a rank's frame, which lacks `missing` bytes.
    pub fn post(&mut self, outlets: &mut Outlets, port: usize, bytes: &[u8], missing: usize) -> io::Result<()> {
        if self.posts[port].is_whole {
            return Err(malformed());
        }
        let mut partial = std::mem::take(&mut self.posts[port].partial);
        let rest = if partial.is_empty() {
            self.take_whole_segments(outlets, port, bytes).to_vec()
        } else {
            partial.extend_from_slice(bytes);
            let rest = self.take_whole_segments(outlets, port, &partial);
            if rest.len() == partial.len() { partial } else { rest.to_vec() }
        };
        if let Some(Extremes { router_bytes, .. }) = &mut self.extremes {
            *router_bytes = router_bytes.saturating_add(bytes.len() as u32);
        }
        let post = &mut self.posts[port];
        if bytes.len() < missing {
            post.partial = rest;
            return Ok(());
        }
        if !rest.is_empty() || post.terms.is_none() {
            return Err(malformed());
        }
        (post.is_whole, self.posted) = (true, self.posted + 1);
        self.report_departure(outlets, port);
        self.advance(outlets, outlets.ranks[0])
    }

    /// Cuts a rank's segments into bundles wherever their router changes. Returns the bytes that are left.
    fn take_whole_segments<'a>(&mut self, outlets: &mut Outlets, port: usize, mut bytes: &'a [u8]) -> &'a [u8] {
        let source = outlets.ranks[port];
        if self.posts[port].terms.is_none() {
            let Ok((Preface { terms, maxima, .. }, segments)) = Preface::read_from_prefix(bytes) else { return bytes };
            let witness = Witness { terms, rank: source };
            self.note(Extremes { least: witness, most: witness, maxima, router_bytes: 0 });
            (self.posts[port].terms, bytes) = (Some(terms), segments);
        }
        let mut rest = Segments::new(bytes, outlets.placement.ranks());
        rest.next_rank = self.posts[port].next_rank;
        let mut ahead = rest;
        let mut next = ahead.next();
        while let Some((rank, _)) = next {
            let router_of = &outlets.placement.router_of;
            let (mut segments, router) = (rest, router_of[rank as usize]);
            while next.is_some_and(|(rank, _)| router_of[rank as usize] == router) {
                rest = ahead;
                next = ahead.next();
            }
            segments.rest = &segments.rest[..segments.rest.len() - rest.rest.len()];
            self.pack(outlets, router, &Bundle { source, segments });
        }
        self.posts[port].next_rank = rest.next_rank;
        rest.rest
    }

    pub fn take_part(&mut self, outlets: &mut Outlets, link: usize, part: Vec<u8>) -> io::Result<()> {
        let head = Head::of(&part);
        let hop = self.grids.get_mut(head.to as usize).and_then(|hops| hops.get_mut(head.number as usize));
        let hop = hop.filter(|_| part.len() >= PARCEL_FRONT_BYTES);
        let inbound = hop.and_then(|hop| hop.inbound.iter_mut().find(|inbound| inbound.link == link));
        let inbound = inbound.filter(|inbound| inbound.whole_parcels < 2).ok_or_else(malformed)?;
        inbound.parts.push_back(part);
        inbound.whole_parcels += u8::from(head.kind() == Some(Kind::LastOfParcel));
        self.advance(outlets, outlets.first_rank_over(link))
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

    /// Adds a bundle to the next hop's parcel toward a router.
    #[inline]
    fn pack(&mut self, outlets: &mut Outlets, router: u32, bundle: &Bundle<'_>) {
        let digit = self.hops().get(self.sent_hops).map_or(0, |hop| hop.stage.digit(router)) as usize;
        let bytes = 3 * MAX_NUMBER_BYTES + bundle.segments.rest.len();
        if self.parts[digit].len() + bytes > self.parts[digit].capacity() {
            if !self.parts[digit].is_empty() {
                self.close_part(outlets, digit, Kind::PartOfParcel);
            }
            self.parts[digit] = with_front(PARCEL_FRONT_BYTES, PARCEL_PART_BYTES.max(PARCEL_FRONT_BYTES + bytes));
        }
        bundle.write(&mut self.parts[digit]);
    }

    fn close_part(&mut self, outlets: &mut Outlets, digit: usize, kind: Kind) {
        let mut part = std::mem::take(&mut self.parts[digit]);
        part.resize(part.len().max(PARCEL_FRONT_BYTES), 0);
        if digit == 0 {
            return self.staying.push(part);
        }
        Head::new(kind, 0, self.grid as u32, self.sent_hops as u32, part.len() - HEAD_BYTES).rewrite(&mut part);
        part[HEAD_BYTES..PARCEL_FRONT_BYTES].copy_from_slice(self.extremes.expect("a rank has posted").as_bytes());
        let link = outlets.link_to(self.hops()[self.sent_hops].stage.target(digit as u32));
        outlets.to_links[link].push(part);
        outlets.is_urgent = true;
    }

    /// Takes every step that the news from the router of `last_rank` allows.
    fn advance(&mut self, outlets: &mut Outlets, mut last_rank: u32) -> io::Result<()> {
        let last_hop = |spread: &Self| spread.sent_hops.checked_sub(1);
        let has_all = |hop: &Hop| hop.inbound.iter().all(|inbound| inbound.whole_parcels > 0);
        while self.posted == self.posts.len() && last_hop(self).is_none_or(|last| has_all(&self.hops()[last])) {
            let last_rank = std::mem::replace(&mut last_rank, outlets.ranks[0]);
            outlets.end_leg(last_hop(self).map(|_| LegKind::Hop { number: self.sent_hops as u32, last_rank }));
            if last_hop(self).is_some() || self.hops().is_empty() {
                let held = self.collect(outlets);
                if self.sent_hops == self.hops().len() {
                    return self.deliver(outlets, held).map(|()| outlets.end_leg(Some(LegKind::Sorting)));
                }
                self.relay(outlets, held)?;
                outlets.end_leg(Some(LegKind::Sorting));
            }
            (1..self.hops()[self.sent_hops].stage.radix)
                .for_each(|digit| self.close_part(outlets, digit as usize, Kind::LastOfParcel));
            self.sent_hops += 1;
        }
        Ok(())
    }

    /// The parts that the last hop has left here or has brought.
    fn collect(&mut self, outlets: &mut Outlets) -> Vec<Vec<u8>> {
        self.close_part(outlets, 0, Kind::LastOfParcel);
        let (mut held, mut heard) = (std::mem::take(&mut self.staying), Vec::new());
        for inbound in self.grids[self.grid][..self.sent_hops].last_mut().into_iter().flat_map(|hop| &mut hop.inbound) {
            let last = inbound.parts.iter().position(|part| Head::of(part).kind() == Some(Kind::LastOfParcel));
            held.extend(inbound.parts.drain(..=last.expect("it has a whole parcel")));
            heard.push(Extremes::read_from_prefix(&held[held.len() - 1][HEAD_BYTES..]).expect("it was checked").0);
            inbound.whole_parcels -= 1;
        }
        heard.into_iter().for_each(|extremes| self.note(extremes));
        held
    }

    fn relay(&mut self, outlets: &mut Outlets, held: Vec<Vec<u8>>) -> io::Result<()> {
        for part in held {
            let mut bytes = &part[PARCEL_FRONT_BYTES..];
            while !bytes.is_empty() {
                let bundle = Bundle::read(&mut bytes, outlets.placement.ranks()).ok_or_else(malformed)?;
                let (rank, _) = { bundle.segments }.next().ok_or_else(malformed)?;
                self.pack(outlets, outlets.placement.router_of[rank as usize], &bundle);
            }
        }
        Ok(())
    }

    /// Deals the segments out to the ranks, in order of source.
    fn deliver(&mut self, outlets: &mut Outlets, mut held: Vec<Vec<u8>>) -> io::Result<()> {
        let (ranks, mut places, mut unread) = (outlets.placement.ranks(), Vec::new(), vec![0u32; held.len()]);
        for (index, part) in held.iter().enumerate() {
            let mut bytes = &part[PARCEL_FRONT_BYTES..];
            while !bytes.is_empty() {
                let start = part.len() - bytes.len();
                places.push((Bundle::read(&mut bytes, ranks).ok_or_else(malformed)?.source, index as u32, start));
                unread[index] += 1;
            }
        }
        places.sort_unstable_by_key(|&(source, ..)| source);
        let share_bytes = held.iter().map(Vec::len).sum::<usize>() / self.posts.len();
        let part_bytes = RESULT_PART_BYTES.min(RESULT_FRONT_BYTES + 2 * share_bytes);
        let open = |_| Outcome { part: with_front(RESULT_FRONT_BYTES, part_bytes), ..Outcome::default() };
        let mut outcomes: Vec<_> = self.posts.iter().map(open).collect();
        for (source, index, start) in places.into_iter().map(|(source, index, start)| (source, index as usize, start)) {
            let mut segments =
                Bundle::read(&mut &held[index][start..], ranks).expect("it has been read before").segments;
            for (rank, bytes) in &mut segments {
                outcomes[outlets.port_of(rank).ok_or_else(malformed)?].add(source, bytes)?;
            }
            if !segments.rest.is_empty() {
                return Err(malformed());
            }
            unread[index] -= 1;
            if unread[index] == 0 {
                held[index] = Vec::new();
            }
        }
        let Extremes { least, most, maxima, router_bytes } = self.extremes.take().expect("a rank has posted");
        self.choice.note(router_bytes);
        self.grid = self.choice.grid();
        for (port, Outcome { full_parts: mut parts, part, .. }) in outcomes.into_iter().enumerate() {
            let is_least = std::mem::take(&mut self.posts[port]).terms == Some(least.terms);
            let Witness { terms, rank } = if is_least { most } else { least };
            parts.push(part);
            let bytes =
                parts.iter().map(|part| part.len() - HEAD_BYTES).sum::<usize>() - std::mem::offset_of!(Preface, maxima);
            let preface = Preface { terms, bytes: bytes as u64, maxima };
            parts[0][HEAD_BYTES..RESULT_FRONT_BYTES].copy_from_slice(preface.as_bytes());
            for mut part in parts {
                Head::new(Kind::Spread, rank, outlets.ranks[port], 0, part.len() - HEAD_BYTES).rewrite(&mut part);
                outlets.to_ranks[port].push(part);
            }
        }
        (self.posted, self.sent_hops, self.finished) = (0, 0, self.finished.wrapping_add(1));
        Ok(())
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
            outlets.to_ranks[port].push(departure.record());
        }
    }

    pub fn awaited(&self, outlets: &Outlets) -> u32 {
        let Some(last) = self.sent_hops.checked_sub(1) else {
            return outlets.ranks[self.posts.iter().position(|post| !post.is_whole).unwrap_or(0)];
        };
        let late = self.hops()[last].inbound.iter().find(|inbound| inbound.whole_parcels == 0);
        late.map_or(outlets.ranks[0], |inbound| outlets.first_rank_over(inbound.link))
    }
}

impl Outcome {
    #[inline]
    fn add(&mut self, source: u32, bytes: &[u8]) -> io::Result<()> {
        if self.last_source.replace(source) == Some(source) {
            return Err(malformed());
        }
        let most_bytes = 2 * MAX_NUMBER_BYTES + bytes.len();
        if self.part.len() + most_bytes > self.part.capacity() {
            let next = with_front(HEAD_BYTES, RESULT_PART_BYTES.max(HEAD_BYTES + most_bytes));
            self.full_parts.push(std::mem::replace(&mut self.part, next));
        }
        self.writer.start(source, bytes.len(), |byte| self.part.push(byte));
        self.part.extend_from_slice(bytes);
        Ok(())
    }
}

/// A record of this capacity, whose front is filled in last.
fn with_front(front_bytes: usize, capacity: usize) -> Vec<u8> {
    let mut record = Vec::with_capacity(capacity);
    record.resize(front_bytes, 0);
    record
}
