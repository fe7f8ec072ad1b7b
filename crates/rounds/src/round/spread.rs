//! Open rounds in one hop: every record goes straight to its owner, by whatever way the routers choose.
//!
//! A lane within the quota travels at once, so even traffic takes one spread for each pass. A larger lane is
//! [late](super::late). All of it follows from the data and P.

use hashferry_router::wire::{MAX_NUMBER_BYTES, number_bytes, put_number, take_number};

use super::ballot::Ballot;
use super::build::{BuildScratch, Receiver};
use super::late::{self, Windows};
use super::route::Lane;
use super::segments::{Arrived, Carrier, FrameWriter, News, malformed};
use super::{Records, Rounds, Route};
use crate::limits::{PASS_UNITS, UNIT_BYTES, WINDOW_UNITS, quota_units, units};
use crate::link::Label;
use crate::memory::Buffer;
use crate::{Result, owner};

/// A pass's records, and where each owner's lie in the frame that is being written.
struct Dealer<'a> {
    records: Records<'a>,
    rank: u32,
    size: u32,
    /// By owner. Between frames, the bytes of its lane.
    cursors: &'a mut [usize],
}

/// A cursor of a lane that is not in the frame.
const ABSENT: usize = usize::MAX;

impl Dealer<'_> {
    /// Sets each lane's cursor to its bytes. A record takes its tag or its length with it.
    fn measure(&mut self, lanes: &[Lane]) {
        let each = self.records.width.map_or(0, |width| width + self.records.marks.map_or(0, |_| 4));
        lanes.iter().for_each(|lane| self.cursors[lane.rank as usize] = lane.count * each);
        for (&hash, &length) in self.records.hashes.iter().zip(self.records.lengths().unwrap_or_default()) {
            self.cursors[owner(hash, self.size) as usize] += number_bytes(length as usize) + length as usize;
        }
    }

    fn is_late(&self, lane: &Lane) -> bool {
        lane.rank != self.rank && lane_units(lane.count, self.cursors[lane.rank as usize]) > quota_units(self.size)
    }

    /// Copies each record to its lane's cursor.
    fn deal(&mut self, frame: &mut [u8]) {
        match self.records.width {
            Some(4) => self.deal_fixed::<4>(4, frame),
            Some(8) => self.deal_fixed::<8>(8, frame),
            Some(12) => self.deal_fixed::<12>(12, frame),
            Some(width) => self.deal_fixed::<0>(width, frame),
            None => self.deal_ragged(frame),
        }
    }

    /// A `WIDTH` of 0 stands for any other.
    fn deal_fixed<const WIDTH: usize>(&mut self, width: usize, frame: &mut [u8]) {
        let (width, Records { hashes, bytes, marks, .. }) = (if WIDTH > 0 { WIDTH } else { width }, self.records);
        for (index, &hash) in hashes.iter().enumerate() {
            let cursor = &mut self.cursors[owner(hash, self.size) as usize];
            if *cursor != ABSENT {
                if let Some(tags) = marks {
                    frame[*cursor..][..4].copy_from_slice(&tags[index].to_ne_bytes());
                    *cursor += 4;
                }
                frame[*cursor..][..width].copy_from_slice(&bytes[index * width..][..width]);
                *cursor += width;
            }
        }
    }

    fn deal_ragged(&mut self, frame: &mut [u8]) {
        let mut bytes = self.records.bytes;
        for (&hash, &length) in self.records.hashes.iter().zip(self.records.lengths().unwrap_or_default()) {
            let record = bytes.split_off(..length as usize).expect("the lengths were checked");
            let cursor = &mut self.cursors[owner(hash, self.size) as usize];
            if *cursor != ABSENT {
                put_number(record.len(), |byte| (frame[*cursor], *cursor) = (byte, *cursor + 1));
                frame[*cursor..][..record.len()].copy_from_slice(record);
                *cursor += record.len();
            }
        }
    }

    /// Writes a pass's first frame, and after it the lane that stays. Returns where the frame ends.
    ///
    /// A segment has its count and whether it is late, and then its size or its bytes.
    fn offer(&mut self, lanes: &[Lane], mut news: News, frame: &mut Buffer<u8>) -> Result<usize> {
        self.measure(lanes);
        let mut bytes = 0;
        for lane in lanes {
            news.has_late_lanes |= u32::from(self.is_late(lane));
            bytes += 3 + if self.is_late(lane) { MAX_NUMBER_BYTES } else { self.cursors[lane.rank as usize] };
        }
        frame.clear();
        let (mut writer, mut staying_bytes) = (FrameWriter::new(frame, news, lanes.len(), bytes)?, 0);
        for lane in lanes {
            let (is_late, cursor) = (self.is_late(lane), &mut self.cursors[lane.rank as usize]);
            let code = 2 * lane.count + usize::from(is_late);
            if lane.rank == self.rank {
                staying_bytes = *cursor;
            } else if is_late {
                writer.reserve(lane.rank, &[code, std::mem::replace(cursor, ABSENT)], 0);
            } else {
                *cursor = writer.reserve(lane.rank, &[code], *cursor);
            }
        }
        let end = writer.finish().end;
        self.cursors[self.rank as usize] = end;
        frame.extend_by(staying_bytes)?;
        self.deal(frame);
        Ok(end)
    }

    /// Writes the frame of the late lanes of one window.
    fn follow_up(&mut self, lanes: &[Lane], window: u32, frame: &mut Buffer<u8>) -> Result<()> {
        self.measure(lanes);
        let mut bytes = 0;
        for lane in lanes {
            let (is_due, cursor) = (lane.window == window && self.is_late(lane), &mut self.cursors[lane.rank as usize]);
            if is_due { bytes += *cursor } else { *cursor = ABSENT }
        }
        frame.clear();
        let mut writer = FrameWriter::new(frame, News::default(), lanes.len(), bytes)?;
        for lane in lanes {
            let cursor = &mut self.cursors[lane.rank as usize];
            if *cursor != ABSENT {
                *cursor = writer.reserve(lane.rank, &[], *cursor);
            }
        }
        writer.finish();
        if bytes > 0 {
            self.deal(frame);
        }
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

/// Lists the inbound lanes, each late one with the window that has room for it. Returns the late ones, and the number
/// of windows.
fn admit(mut offers: Arrived<'_>, lanes: &mut Vec<Lane>) -> Result<(Vec<Lane>, u32)> {
    let (mut late, mut windows) = (Vec::new(), Windows::new(WINDOW_UNITS));
    for (rank, bytes) in &mut offers {
        let Offer { count, body } = Offer::read(bytes)?;
        let lane = Lane { rank, window: body.err().map_or(0, |bytes| windows.admit(lane_units(count, bytes))), count };
        lanes.push(lane);
        late.extend(body.is_err().then_some(lane));
    }
    offers.expect_end().map(|()| (late, windows.count))
}

impl Rounds {
    pub(super) fn spread_round(&mut self, label: Label, mut rest: Records<'_>, receive: Receiver<'_>) -> Result<Route> {
        let (mut route, mut ballot) = (self.open_route(label), Ballot::new(&self.links));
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
            if !self.spread_pass(label, own, !later.is_empty(), (&mut route, &mut ballot), receive)? {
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
        (route, ballot): (&mut Route, &mut Ballot),
        receive: Receiver<'_>,
    ) -> Result<bool> {
        let Self { links, mover, build: BuildScratch { held, by_owner, .. }, .. } = self;
        let (rank, size, lanes_from) = (links.rank, links.size, route.lanes.len());
        route.places.reserve_exact(records.len());
        route.places.extend(records.hashes.iter().map(|&hash| owner(hash, size)));
        let ways = route.sort_by_owner(size);
        by_owner.set_len(size as usize)?;
        let mut dealer = Dealer { records, rank, size, cursors: by_owner };

        let load = ballot.vote(&route.lanes[lanes_from..], records.len());
        let news = News { has_more_passes: has_more.into(), load, ..News::default() };
        let end = dealer.offer(&route.lanes[lanes_from..], news, &mut mover.outgoing)?;
        let (news, offers) = Carrier::Spread.exchange(links, label, &mover.outgoing[..end], &mut mover.incoming)?;
        let staying = route.lanes.get(lanes_from).filter(|lane| lane.rank == rank).map_or(0, |lane| lane.count);
        held.clear();
        held.pass_on(staying, &mover.outgoing[end..], &records, receive)?;
        route.lanes.reserve_exact(offers.clone().count());
        let (awaited, mut windows) = admit(offers.clone(), &mut route.lanes)?;
        let (outbound, inbound) = route.lanes[lanes_from..].split_at_mut(ways);
        if news.has_late_lanes != 0 {
            let lanes = (&awaited[..], &mut outbound[usize::from(staying > 0)..]);
            let buffers = [&mut mover.outgoing, &mut mover.ahead];
            windows = late::grant(links, (label, Carrier::Spread), News { windows, ..news }, lanes, buffers)?;
        }

        let mut arriving = inbound.iter().zip(offers).peekable();
        for window in 0..windows.max(1) {
            let mut late = Arrived::none();
            if windows > 0 {
                dealer.follow_up(outbound, window, &mut mover.outgoing)?;
                late = Carrier::Spread.exchange(links, label, &mover.outgoing, &mut mover.ahead)?.1;
            }
            while let Some((lane, (_, bytes))) = arriving.next_if(|(lane, _)| lane.window <= window) {
                let body = Offer::read(bytes)?.body.or_else(|_| late.expect(lane.rank))?;
                held.pass_on(lane.count, body, &records, receive)?;
            }
            late.expect_end()?;
        }
        held.hand_to(receive, &records)?;
        ballot.count(inbound);
        route.claim_wide_hop(ways, ballot.outcome(news.load, windows));
        route.end_pass(records.len(), false)?;
        Ok(news.has_more_passes != 0)
    }
}
