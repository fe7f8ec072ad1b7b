//! Posts: every rank sends every other a lane of bytes, with no route and no work for each record.
//!
//! The caller writes its lanes straight into the outgoing frame, and reads those that arrive where they land. A lane's
//! segment starts with a number: zero before its bytes, or else the size of a [late](super::late) lane. Late lanes, and
//! the lane that stays, lie behind the frame.

use hashferry_router::wire::{MAX_NUMBER_BYTES, take_number};

use super::late::{self, Windows};
use super::route::Lane;
use super::segments::{Arrived, Carrier, FrameWriter, News, malformed};
use super::{Mover, Rounds};
use crate::error::require;
use crate::limits::{MAX_POST_BYTES, post_quota_bytes, post_window_bytes};
use crate::link::{Label, Purpose};
use crate::{Buffer, Plain, Result};

/// A post whose lanes are being written. Nothing is sent if it is dropped.
#[must_use = "the other ranks wait until it is sent"]
pub struct Post<'a> {
    rounds: &'a mut Rounds,
    frame_bytes: usize,
    /// The late lanes, with their sizes as counts. They follow the frame in this order, and then the lane that stays.
    late: Vec<Lane>,
    frees_frame: bool,
}

impl Rounds {
    /// Starts a round in which this rank has `sizes[r]` bytes for each rank `r`. Most may be for the `nearby` ranks around it.
    pub fn post(&mut self, sizes: &mut [u32], has_more: bool, nearby: u32) -> Result<Post<'_>> {
        let (rank, size) = (self.rank(), self.size());
        let bytes = sizes.iter().map(|&lane_bytes| lane_bytes as usize).sum();
        let [near, far] = [nearby.clamp(1, size), size].map(|ranks| post_quota_bytes(bytes, ranks));
        self.post_within(sizes, has_more, &|owner| if owner.abs_diff(rank) < nearby { near } else { far })
    }

    /// The same, given the most that may leave at once for each rank. A longer lane waits until that rank admits it.
    pub fn post_within(&mut self, sizes: &mut [u32], has_more: bool, quota: &dyn Fn(u32) -> usize) -> Result<Post<'_>> {
        let (rank, size) = (self.rank(), self.size());
        require!(
            sizes.len() == size as usize,
            "a post has {} sizes, but needs one for each of {size} ranks",
            sizes.len()
        );
        let (bytes, lanes) = sizes.iter().fold((0, 0), |(bytes, lanes), &lane_bytes| {
            (bytes + lane_bytes as usize, lanes + usize::from(lane_bytes > 0))
        });
        require!(bytes <= MAX_POST_BYTES, "a post has {bytes} bytes, and may have {MAX_POST_BYTES}; send it in parts");
        // This makes a suspended replay fail, in place of finding its values gone.
        self.links.exchanges += 1;
        self.links.check_nothing_is_lent()?;

        let staying_bytes = std::mem::take(&mut sizes[rank as usize]) as usize;
        let all = (0..).zip(&*sizes).map(|(rank, &bytes)| Lane::new(rank, bytes as usize));
        let late: Vec<Lane> = all.filter(|lane| lane.count > 0 && lane.count > quota(lane.rank)).collect();
        let news = News {
            has_more_passes: has_more.into(),
            has_late_lanes: (!late.is_empty()).into(),
            load: bytes as u32,
            windows: 0,
        };
        let outgoing = &mut self.mover.outgoing;
        outgoing.clear();
        let mut writer = FrameWriter::new(outgoing, news, lanes, bytes + lanes + MAX_NUMBER_BYTES * late.len())?;
        for (owner, entry) in (0..).zip(&mut *sizes).filter(|(_, bytes)| **bytes > 0) {
            let bytes = *entry as usize;
            let (announced, sent) = if bytes > quota(owner) { (bytes, 0) } else { (0, bytes) };
            *entry = writer.reserve(owner, &[announced], sent) as u32;
        }
        let frame_bytes = writer.finish().end;
        for lane in late.iter().chain([&Lane::new(rank, staying_bytes)]) {
            sizes[lane.rank as usize] = outgoing.len() as u32;
            outgoing.extend_by(lane.count)?;
        }
        Ok(Post { rounds: self, frame_bytes, late, frees_frame: false })
    }

    /// Frees the memory of posts that none has used since the last call.
    pub fn age_posts(&mut self) {
        self.empty_posts(Buffer::age);
    }

    /// Frees all of it.
    pub fn trim_posts(&mut self) {
        self.empty_posts(Buffer::trim);
    }

    fn empty_posts(&mut self, free: fn(&mut Buffer<u8>)) {
        self.links.exchanges += 1;
        let Mover { outgoing, incoming, ahead, behind, .. } = &mut self.mover;
        for buffer in [outgoing, incoming, ahead, behind] {
            buffer.clear();
            free(buffer);
        }
    }
}

impl Post<'_> {
    /// The buffer that holds the lanes, at any alignment. Write every byte of each lane, and none between them.
    pub fn frame(&mut self) -> &mut [u8] {
        &mut self.rounds.mover.outgoing
    }

    /// Has the frame's pages returned before any lane is shown, since reading those may take memory. The next post faults
    /// them in again.
    pub fn free_when_sent(&mut self) {
        self.frees_frame = true;
    }

    /// Like [`send`](Self::send), but the lanes land in memory that the caller has to spare, which is left empty.
    pub fn send_into<T: Plain>(
        mut self,
        room: &mut Buffer<T>,
        receive: impl FnMut(u32, &[u8]) -> Result<()>,
    ) -> Result<bool> {
        self.rounds.mover.incoming.trade(room);
        let has_more = self.deliver(receive).map(|news| news.has_more_passes != 0);
        self.rounds.mover.incoming.trade(room);
        has_more
    }

    /// Shows `receive` each lane for this rank that is not empty, whole and with its source, in order of source.
    /// Returns whether any rank has more.
    pub fn send(mut self, receive: impl FnMut(u32, &[u8]) -> Result<()>) -> Result<bool> {
        self.deliver(receive).map(|news| news.has_more_passes != 0)
    }

    /// Like [`send`](Self::send), and also returns the largest `number` of any rank.
    pub fn send_with_most(mut self, number: u32, receive: impl FnMut(u32, &[u8]) -> Result<()>) -> Result<(bool, u32)> {
        // No window is granted yet, so their place is free.
        self.frame()[std::mem::offset_of!(News, windows)..][..4].copy_from_slice(&number.to_ne_bytes());
        self.deliver(receive).map(|news| (news.has_more_passes != 0, news.windows))
    }

    fn deliver(&mut self, mut receive: impl FnMut(u32, &[u8]) -> Result<()>) -> Result<News> {
        let (rounds, frame_bytes, mut late) = (&mut *self.rounds, self.frame_bytes, std::mem::take(&mut self.late));
        let label = Label::new(rounds.next_round()?, Purpose::Post, 0, 0);
        let Rounds { links, mover: Mover { outgoing, incoming, ahead, behind, .. }, .. } = rounds;
        let (rank, carrier) = (links.rank, Carrier::of_posts(links.size));
        let (news, mut offers) = carrier.exchange(links, label, &outgoing[..frame_bytes], incoming)?;
        if self.frees_frame {
            outgoing.give_up_first(frame_bytes);
        }
        let (late_bytes, mut staying) = outgoing[frame_bytes..].split_at(late.iter().map(|lane| lane.count).sum());

        let (mut awaited, mut windows) = (Vec::new(), 0);
        if news.has_late_lanes != 0 {
            let own_windows;
            (awaited, own_windows) = admit(offers.clone(), post_window_bytes(news.load as usize))?;
            let news = News { windows: own_windows, ..news };
            windows = late::grant(links, (label, carrier), news, (&awaited, &mut late), [behind, ahead])?;
        }
        let (mut awaited, mut offer) = (awaited.iter().peekable(), offers.next());
        for window in 0..windows.max(1) {
            let mut arrived = Arrived::none();
            if windows > 0 {
                write_window(&late, late_bytes, window, behind)?;
                arrived = carrier.exchange(links, label, behind, ahead)?.1;
            }
            while let Some((source, mut bytes)) = offer {
                if take_number(&mut bytes).ok_or_else(malformed)? > 0 {
                    let Some(lane) = awaited.next_if(|lane| lane.window == window) else { break };
                    bytes =
                        arrived.expect(source).ok().filter(|bytes| bytes.len() == lane.count).ok_or_else(malformed)?;
                }
                if source > rank && !staying.is_empty() {
                    receive(rank, std::mem::take(&mut staying))?;
                }
                receive(source, bytes)?;
                offer = offers.next();
            }
            arrived.expect_end()?;
        }
        offer.map_or_else(|| offers.expect_end(), |_| Err(malformed()))?;
        if !staying.is_empty() {
            receive(rank, staying)?;
        }
        links.leave_round();
        Ok(news)
    }
}

/// The late lanes among the offers, each with its window, and the number of windows.
fn admit(offers: Arrived<'_>, window_bytes: usize) -> Result<(Vec<Lane>, u32)> {
    let (mut lanes, mut windows) = (Vec::new(), Windows::new(window_bytes));
    for (rank, mut offer) in offers {
        let count = take_number(&mut offer).ok_or_else(malformed)?;
        lanes.extend((count > 0).then(|| Lane { rank, window: windows.admit(count), count }));
    }
    Ok((lanes, windows.count))
}

/// Writes the frame of the late lanes of one window. `bytes` holds those of all.
fn write_window(late: &[Lane], mut bytes: &[u8], window: u32, frame: &mut Buffer<u8>) -> Result<()> {
    let due_bytes = late.iter().filter(|lane| lane.window == window).map(|lane| lane.count).sum();
    frame.clear();
    let mut writer = FrameWriter::new(frame, News::default(), late.len(), due_bytes)?;
    for lane in late {
        let own = bytes.split_off(..lane.count).expect("the lanes lie back to back");
        if lane.window == window {
            writer.add(lane.rank, own);
        }
    }
    writer.finish();
    Ok(())
}
