//! The spread: a sparse exchange of all ranks with all.
//!
//! Once its ranks have posted, a router sends one *parcel* to each neighbour of the grid's first hop, and once it has
//! all of those, likewise for the next. A parcel holds *bundles*: the segments that one rank has for the ranks of one
//! router, behind that rank's number, the rank from which the first gap counts, and their length. Relays pass bundles
//! on whole. Nobody ends a spread before all have posted, so a neighbour is at most one spread ahead.

use std::collections::VecDeque;
use std::io;

use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes};

use super::{Outlets, defaults};
use crate::GridStage;
use crate::limits::MOST_RESERVED_BYTES;
use crate::wire::{
    HEAD_BYTES, Head, Kind, Maxima, SegmentWriter, Segments, TERMS_BYTES, malformed, put_number, take_number,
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

/// The start of a parcel. A rank's word may reach a router by several ways, so only extremes can be gathered.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Extremes {
    least: Witness,
    most: Witness,
    maxima: Maxima,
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
    /// Its frame, until that is whole.
    partial: Vec<u8>,
    /// From then on.
    terms: Option<[u8; TERMS_BYTES]>,
}

/// The parcels that one hop brings.
struct Hop {
    stage: GridStage,
    /// Each with its link.
    inbound: Vec<(usize, VecDeque<Vec<u8>>)>,
}

pub(super) struct Spread {
    posts: Vec<Post>,
    posted: usize,
    hops: Vec<Hop>,
    /// The hops whose parcels have been sent.
    sent_hops: usize,
    /// The next hop's parcels, by digit. The first stays here.
    parcels: Vec<Vec<u8>>,
    extremes: Option<Extremes>,
    /// It wraps around.
    finished: u32,
    /// The word of the rank that has left after the fewest spreads.
    departure: Option<Head>,
}

impl Spread {
    pub fn new(outlets: &Outlets, stages: Vec<GridStage>) -> Self {
        let inbound = |stage: GridStage, digit| (outlets.link_to(stage.source(digit)), VecDeque::new());
        let hop =
            |stage: GridStage| Hop { stage, inbound: (1..stage.radix).map(|digit| inbound(stage, digit)).collect() };
        Self {
            posts: defaults(outlets.ranks.len()),
            posted: 0,
            hops: stages.into_iter().map(hop).collect(),
            sent_hops: 0,
            parcels: Vec::new(),
            extremes: None,
            finished: 0,
            departure: None,
        }
    }

    /// Takes the next part of a rank's frame, which lacks `missing` bytes.
    pub fn post(&mut self, outlets: &mut Outlets, port: usize, part: &[u8], missing: usize) -> io::Result<()> {
        let post = &mut self.posts[port];
        if post.terms.is_some() {
            return Err(malformed());
        }
        let mut whole = std::mem::take(&mut post.partial);
        if part.len() < missing || !whole.is_empty() {
            whole.reserve_exact(if whole.is_empty() { missing.min(MOST_RESERVED_BYTES) } else { 0 });
            whole.extend_from_slice(part);
        }
        if part.len() < missing {
            post.partial = whole;
            return Ok(());
        }
        let frame = if whole.is_empty() { part } else { &whole };
        let (Preface { terms, maxima, .. }, segments) = Preface::read_from_prefix(frame).map_err(|_| malformed())?;
        post.terms = Some(terms);
        let witness = Witness { terms, rank: outlets.ranks[port] };
        self.note(Extremes { least: witness, most: witness, maxima });
        if self.posted == 0 {
            self.open_parcels(0, segments.len().saturating_mul(self.posts.len()));
        }
        self.posted += 1;
        self.bundle(outlets, witness.rank, segments)?;
        self.report_departure(outlets, port);
        self.advance(outlets)
    }

    pub fn take_parcel(&mut self, outlets: &mut Outlets, link: usize, parcel: Vec<u8>) -> io::Result<()> {
        let hop = self.hops.get_mut(Head::of(&parcel).number as usize);
        match hop.and_then(|hop| hop.inbound.iter_mut().find(|(from, _)| *from == link)) {
            Some((_, waiting)) if waiting.len() < 2 && parcel.len() >= PARCEL_FRONT_BYTES => waiting.push_back(parcel),
            _ => return Err(malformed()),
        }
        self.advance(outlets)
    }

    fn note(&mut self, other: Extremes) {
        let known = self.extremes.get_or_insert(other);
        (known.least, known.most) = (known.least.min(other.least), known.most.max(other.most));
        known.maxima = std::array::from_fn(|at| known.maxima[at].max(other.maxima[at]));
    }

    /// Readies the parcels of a hop, which will hold about so many bytes in all.
    fn open_parcels(&mut self, hop: usize, bytes: usize) {
        let ways = self.hops.get(hop).map_or(1, |hop| hop.stage.radix as usize);
        self.parcels = (0..ways).map(|_| with_front(PARCEL_FRONT_BYTES, bytes / ways)).collect();
    }

    #[inline]
    fn parcel_toward(&mut self, router: u32) -> &mut Vec<u8> {
        &mut self.parcels[self.hops.get(self.sent_hops).map_or(0, |hop| hop.stage.digit(router)) as usize]
    }

    /// Cuts a rank's segments into bundles wherever their router changes.
    fn bundle(&mut self, outlets: &Outlets, source: u32, bytes: &[u8]) -> io::Result<()> {
        let router_of = &outlets.placement.router_of;
        let mut rest = Segments::new(bytes, outlets.placement.ranks());
        let mut ahead = rest;
        let mut next = ahead.next();
        while let Some((rank, _)) = next {
            let (mut segments, router) = (rest, router_of[rank as usize]);
            while next.is_some_and(|(rank, _)| router_of[rank as usize] == router) {
                rest = ahead;
                next = ahead.next();
            }
            segments.rest = &segments.rest[..segments.rest.len() - rest.rest.len()];
            Bundle { source, segments }.write(self.parcel_toward(router));
        }
        if rest.rest.is_empty() { Ok(()) } else { Err(malformed()) }
    }

    fn advance(&mut self, outlets: &mut Outlets) -> io::Result<()> {
        if self.posted < self.posts.len() {
            return Ok(());
        }
        loop {
            let mut held = Vec::new();
            if let Some(last) = self.sent_hops.checked_sub(1) {
                if self.hops[last].inbound.iter().any(|(_, waiting)| waiting.is_empty()) {
                    return Ok(());
                }
                held.extend(self.hops[last].inbound.iter_mut().filter_map(|(_, waiting)| waiting.pop_front()));
                for parcel in &held {
                    self.note(Extremes::read_from_prefix(&parcel[HEAD_BYTES..]).expect("its length was checked").0);
                }
            }
            let is_first = self.sent_hops == 0;
            if self.sent_hops == self.hops.len() {
                held.append(&mut self.parcels);
                return self.deliver(outlets, &held);
            }
            if !is_first {
                held.append(&mut self.parcels);
                self.relay(outlets, held)?;
            }
            self.send_parcels(outlets);
        }
    }

    fn relay(&mut self, outlets: &Outlets, held: Vec<Vec<u8>>) -> io::Result<()> {
        self.open_parcels(self.sent_hops, held.iter().map(Vec::len).sum());
        for parcel in held {
            let mut bytes = &parcel[PARCEL_FRONT_BYTES..];
            while !bytes.is_empty() {
                let start = bytes;
                let mut bundle = Bundle::read(&mut bytes, outlets.placement.ranks()).ok_or_else(malformed)?;
                let (rank, _) = bundle.segments.next().ok_or_else(malformed)?;
                let onward = self.parcel_toward(outlets.placement.router_of[rank as usize]);
                onward.extend_from_slice(&start[..start.len() - bytes.len()]);
            }
        }
        Ok(())
    }

    fn send_parcels(&mut self, outlets: &mut Outlets) {
        let (stage, extremes) = (self.hops[self.sent_hops].stage, self.extremes.expect("a rank has posted"));
        for (mut parcel, digit) in self.parcels.drain(1..).zip(1..) {
            Head::new(Kind::Parcel, 0, 0, self.sent_hops as u32, parcel.len() - HEAD_BYTES).rewrite(&mut parcel);
            parcel[HEAD_BYTES..PARCEL_FRONT_BYTES].copy_from_slice(extremes.as_bytes());
            let link = outlets.link_to(stage.target(digit));
            outlets.to_links[link].push(parcel);
        }
        outlets.is_urgent = true;
        self.sent_hops += 1;
    }

    /// Deals the segments out to the ranks, in order of source.
    fn deliver(&mut self, outlets: &mut Outlets, held: &[Vec<u8>]) -> io::Result<()> {
        let mut bundles = Vec::new();
        for mut bytes in held.iter().map(|parcel| &parcel[PARCEL_FRONT_BYTES..]) {
            while !bytes.is_empty() {
                bundles.push(Bundle::read(&mut bytes, outlets.placement.ranks()).ok_or_else(malformed)?);
            }
        }
        // They come in long ascending runs, which this sort merges.
        bundles.sort_by_key(|bundle| bundle.source);
        let share_bytes = held.iter().map(Vec::len).sum::<usize>() / self.posts.len();
        let open = |_| (with_front(RESULT_FRONT_BYTES, share_bytes), SegmentWriter::default(), None);
        let mut results: Vec<_> = self.posts.iter().map(open).collect();
        for Bundle { source, mut segments } in bundles {
            for (rank, bytes) in &mut segments {
                let (result, writer, last_source) = &mut results[outlets.port_of(rank).ok_or_else(malformed)?];
                if last_source.replace(source) == Some(source) {
                    return Err(malformed());
                }
                writer.start(source, bytes.len(), |byte| result.push(byte));
                result.extend_from_slice(bytes);
            }
            if !segments.rest.is_empty() {
                return Err(malformed());
            }
        }
        let Extremes { least, most, maxima } = self.extremes.take().unwrap_or_else(Extremes::new_zeroed);
        for (port, (mut result, ..)) in results.into_iter().enumerate() {
            let Witness { terms, rank } = if self.posts[port].terms.take() == Some(least.terms) { most } else { least };
            let bytes = (result.len() - RESULT_FRONT_BYTES + size_of::<Maxima>()) as u64;
            Head::new(Kind::Spread, rank, outlets.ranks[port], 0, result.len() - HEAD_BYTES).rewrite(&mut result);
            result[HEAD_BYTES..RESULT_FRONT_BYTES].copy_from_slice(Preface { terms, bytes, maxima }.as_bytes());
            outlets.to_ranks[port].push(result);
        }
        (self.posted, self.sent_hops, self.finished) = (0, 0, self.finished.wrapping_add(1));
        Ok(())
    }

    pub fn posted_by(&self, port: usize) -> u32 {
        self.finished.wrapping_add(self.posts[port].terms.is_some().into())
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
            && self.posts[port].terms.is_some()
        {
            outlets.to_ranks[port].push(departure.record());
        }
    }

    pub fn awaited(&self, outlets: &Outlets) -> u32 {
        let Some(last) = self.sent_hops.checked_sub(1) else {
            return outlets.ranks[self.posts.iter().position(|post| post.terms.is_none()).unwrap_or(0)];
        };
        let late = self.hops[last].inbound.iter().find(|(_, waiting)| waiting.is_empty());
        late.map_or(outlets.ranks[0], |(link, _)| outlets.first_rank_over(*link))
    }
}

/// A record with room for about so many bytes after its front, which is filled in last.
fn with_front(front_bytes: usize, bytes: usize) -> Vec<u8> {
    let mut record = Vec::with_capacity(front_bytes + (bytes + bytes / 4).min(MOST_RESERVED_BYTES));
    record.resize(front_bytes, 0);
    record
}
