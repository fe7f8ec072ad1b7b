//! Open rounds in one hop: every record goes straight to its owner, by whatever way the routers choose.
//!
//! A lane within the quota travels at once, so even traffic takes one spread for each pass. A larger lane is *late*:
//! its sender only announces it, and its owner answers with the *window* in which it has room for it. So what a rank or
//! its router holds is bounded in bytes, however wide or skewed the records, and all of it follows from the data and P.

use std::ops::Range;

use hashferry_router::wire::{MAX_NUMBER_BYTES, Segments, number_bytes, put_number, take_number};
use zerocopy::IntoBytes;

use super::build::{BuildScratch, Receiver};
use super::route::{Lane, Way};
use super::segments::{self, FrameWriter, News, malformed};
use super::{Records, Route, sort};
use crate::limits::{PASS_UNITS, UNIT_BYTES, WINDOW_UNITS, quota_units, units};
use crate::link::Label;
use crate::memory::Buffer;
use crate::{Result, World, owner};

/// A pass's records, in the order of their lanes.
struct Sorted<'a> {
    records: Records<'a>,
    /// The record at each place.
    order: &'a [u32],
    /// Where each record starts, if they are ragged.
    starts: &'a [u64],
    quota_units: usize,
}

/// An outbound lane, with its places and the size of its marks and records.
struct Load {
    lane: Lane,
    places: Range<usize>,
    bytes: usize,
    is_late: bool,
}

impl Sorted<'_> {
    fn loads(&self, lanes: &[Lane]) -> impl Iterator<Item = Load> {
        lanes.iter().scan(0, |end, &lane| {
            let places = std::mem::replace(end, *end + lane.count)..*end;
            let bytes = match self.records.lengths() {
                Some(lengths) => {
                    let lengths = self.order[places.clone()].iter().map(|&at| lengths[at as usize] as usize);
                    lengths.map(|length| number_bytes(length) + length).sum()
                }
                None => self.records.bytes_of(0..lane.count) + self.records.marks.map_or(0, |_| 4 * lane.count),
            };
            Some(Load { lane, places, bytes, is_late: lane_units(lane.count, bytes) > self.quota_units })
        })
    }

    /// Writes a lane's tags and then its records, or each ragged record behind its length.
    #[inline]
    fn write(&self, load: &Load, mut room: &mut [u8]) {
        const SIZED: &str = "sized for the lane";
        let order = &self.order[load.places.clone()];
        let Some(width) = self.records.width else {
            return order.iter().map(|&at| at as usize).for_each(|at| {
                let record = &self.records.bytes[self.starts[at] as usize..self.starts[at + 1] as usize];
                put_number(record.len(), |byte| *room.split_off_first_mut().expect(SIZED) = byte);
                room.split_off_mut(..record.len()).expect(SIZED).copy_from_slice(record);
            });
        };
        if let Some(tags) = self.records.marks {
            sort::gather(room.split_off_mut(..4 * order.len()).expect(SIZED), 4, order, tags.as_bytes());
        }
        sort::gather(room, width, order, self.records.bytes);
    }

    /// The first frame of a pass. A segment has its count and whether it is late, and then its size or its bytes.
    fn offer(&self, lanes: &[Lane], rank: u32, has_more: bool, frame: &mut Buffer<u8>) -> Result<()> {
        let leaving = || self.loads(lanes).filter(|load| load.lane.rank != rank);
        let mut news = News { has_more_passes: has_more.into(), lanes: lanes.len() as u32, ..News::default() };
        let mut bytes = 0;
        for load in leaving() {
            news.has_late_lanes |= u32::from(load.is_late);
            bytes += 3 + if load.is_late { MAX_NUMBER_BYTES } else { load.bytes };
        }
        frame.clear();
        let mut writer = FrameWriter::new(frame, news, lanes.len(), bytes)?;
        for load in leaving() {
            let (mut front, mut length) = ([0; 2 * MAX_NUMBER_BYTES], 0);
            for number in
                [2 * load.lane.count + usize::from(load.is_late)].into_iter().chain(load.is_late.then_some(load.bytes))
            {
                put_number(number, |byte| (front[length], length) = (byte, length + 1));
            }
            let room = writer.segment(load.lane.rank, length + if load.is_late { 0 } else { load.bytes });
            room.iter_mut().zip(&front[..length]).for_each(|(to, from)| *to = *from);
            if !load.is_late {
                self.write(&load, &mut room[length..]);
            }
        }
        writer.finish();
        Ok(())
    }

    /// The frame of the late lanes of one window.
    fn follow_up(&self, lanes: &[Lane], rank: u32, window: u32, frame: &mut Buffer<u8>) -> Result<()> {
        let due =
            || self.loads(lanes).filter(|load| load.is_late && load.lane.window == window && load.lane.rank != rank);
        frame.clear();
        let mut writer = FrameWriter::new(frame, News::default(), lanes.len(), due().map(|load| load.bytes).sum())?;
        due().for_each(|load| self.write(&load, writer.segment(load.lane.rank, load.bytes)));
        writer.finish();
        Ok(())
    }
}

fn lane_units(count: usize, bytes: usize) -> usize {
    count.max(bytes / UNIT_BYTES)
}

/// A segment of a pass's first frame.
struct Offer<'a> {
    count: usize,
    /// Its marks and records, or their size if it is late.
    body: Result<&'a [u8], usize>,
}

impl<'a> Offer<'a> {
    #[inline]
    fn read(mut bytes: &'a [u8]) -> Result<Self> {
        let code =
            take_number(&mut bytes).filter(|code| (1..=PASS_UNITS).contains(&(code / 2))).ok_or_else(malformed)?;
        let body = if code % 2 == 0 { Ok(bytes) } else { Err(take_number(&mut bytes).ok_or_else(malformed)?) };
        Ok(Self { count: code / 2, body })
    }
}

/// Lists the inbound lanes, each late one with the window that has room for it. Returns the number of windows.
fn admit(mut offers: Segments<'_>, lanes: &mut Vec<Lane>) -> Result<u32> {
    let (mut windows, mut load) = (0, 0usize);
    for (rank, bytes) in &mut offers {
        let (Offer { count, body }, mut window) = (Offer::read(bytes)?, 0);
        if let Err(bytes) = body {
            load = load.saturating_add(lane_units(count, bytes));
            if windows == 0 || load > WINDOW_UNITS {
                (windows, load) = (windows + 1, lane_units(count, bytes));
            }
            window = windows - 1;
        }
        lanes.push(Lane { rank, window, count });
    }
    segments::expect_end(offers).map(|()| windows)
}

impl World {
    pub(super) fn spread_round(&mut self, label: Label, mut rest: Records<'_>, receive: Receiver<'_>) -> Result<Route> {
        let mut route = self.open_route(label)?;
        loop {
            let count = match (rest.width, rest.lengths()) {
                (_, Some(lengths)) => {
                    let before =
                        |total: &mut usize, &length| Some(std::mem::replace(total, *total + units(length as usize)));
                    lengths.iter().scan(0, before).take_while(|&total| total < PASS_UNITS).count()
                }
                (width, None) => rest.len().min((PASS_UNITS / units(width.unwrap_or(0))).max(1)),
            };
            let (own, later) = rest.split_at(count);
            if !self.spread_pass(label, own, !later.is_empty(), &mut route, receive)? {
                self.links.leave_round();
                return Ok(route);
            }
            rest = later;
        }
    }

    /// Returns whether another pass follows.
    fn spread_pass(
        &mut self,
        label: Label,
        records: Records<'_>,
        has_more: bool,
        route: &mut Route,
        receive: Receiver<'_>,
    ) -> Result<bool> {
        let Self { links, mover, build: BuildScratch { held, order, starts, .. }, .. } = self;
        let (rank, size, lanes_from, places_from) = (links.rank, links.size, route.lanes.len(), route.places.len());
        route.places.reserve_exact(records.len());
        route.places.extend(records.hashes.iter().map(|&hash| owner(hash, size)));
        let ways = route.sort_by_owner(size);
        order.set_len(records.len())?;
        let inverse = &mut order[..];
        route.places[places_from..].iter().zip(0..).for_each(|(&place, entry)| inverse[place as usize] = entry);
        records.find_starts(starts)?;
        let sorted = Sorted { records, order, starts, quota_units: quota_units(size) };

        sorted.offer(&route.lanes[lanes_from..], rank, has_more, &mut mover.outgoing)?;
        let (news, offers) = segments::exchange(links, label, &mover.outgoing, &mut mover.incoming)?;
        route.lanes.reserve_exact(offers.count());
        let mut windows = admit(offers, &mut route.lanes)?;
        let (outbound, inbound) = route.lanes[lanes_from..].split_at_mut(ways);
        if news.has_late_lanes != 0 {
            mover.outgoing.clear();
            let mut grants =
                FrameWriter::new(&mut mover.outgoing, News { windows, ..news }, inbound.len(), 4 * inbound.len())?;
            for (lane, (_, bytes)) in inbound.iter().zip(offers) {
                if Offer::read(bytes)?.body.is_err() {
                    grants.segment(lane.rank, 4).copy_from_slice(&lane.window.to_le_bytes());
                }
            }
            grants.finish();
            let (news, mut grants) = segments::exchange(links, label, &mover.outgoing, &mut mover.ahead)?;
            for (owner, window) in &mut grants {
                let leaving = usize::from(outbound.first().is_some_and(|lane| lane.rank == rank));
                let at = outbound[leaving..].binary_search_by_key(&owner, |lane| lane.rank).map_err(|_| malformed())?;
                outbound[leaving + at].window = u32::from_le_bytes(window.try_into().map_err(|_| malformed())?);
            }
            windows = segments::expect_end(grants).map(|()| news.windows)?;
        }

        held.clear();
        if let Some(staying) = sorted.loads(outbound).next().filter(|load| load.lane.rank == rank) {
            mover.outgoing.set_len(staying.bytes)?;
            sorted.write(&staying, &mut mover.outgoing);
            held.append_lane(staying.lane.count, &mover.outgoing, &records)?;
        }
        let mut arriving = inbound.iter().zip(offers).peekable();
        for window in 0..windows.max(1) {
            let mut late = Segments::new(&[], size);
            if windows > 0 {
                sorted.follow_up(outbound, rank, window, &mut mover.outgoing)?;
                late = segments::exchange(links, label, &mover.outgoing, &mut mover.ahead)?.1;
            }
            while let Some((lane, (_, bytes))) = arriving.next_if(|(lane, _)| lane.window <= window) {
                let body = Offer::read(bytes)?.body.or_else(|_| segments::expect(&mut late, lane.rank))?;
                if !held.append_lane(lane.count, body, &records)? {
                    return Err(malformed());
                }
            }
            segments::expect_end(late)?;
            held.hand_to(receive, &records)?;
            held.clear();
        }
        route.claim_wide_hop(ways, Way::of_spread(news.lanes, windows));
        route.end_pass(records.len(), false)?;
        Ok(news.has_more_passes != 0)
    }
}
