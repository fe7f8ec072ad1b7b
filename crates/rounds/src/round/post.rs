//! Posts: every rank sends every other a lane of bytes, with no route and no work for each record.
//!
//! The caller writes its lanes straight into the outgoing frame, and reads those that arrive where they land. A lane's
//! segment starts with a number: zero before its bytes, or else the size of a [late](super::late) lane. Late lanes, and
//! the lane that stays, lie behind the frame.
//!
//! Two posts may be unfinished, each in a pair of buffers of its own. Only one travels at a time, since the second could
//! not end before the first in any case.

use hashferry_router::wire::{MAX_NUMBER_BYTES, Riders, take_number};

use super::late::{self, Windows};
use super::route::Lane;
use super::segments::{Arrived, Carrier, FrameWriter, Landing, News, malformed};
use super::{Mover, Rounds};
use crate::error::require;
use crate::limits::{MAX_POST_BYTES, MAX_RIDERS, post_quota_bytes, post_window_bytes};
use crate::link::{Label, Purpose};
use crate::{Buffer, Plain, Result};

/// What a rank gives for a post beside its lanes.
#[derive(Clone, Copy, Debug, Default)]
pub struct PostOptions<'a> {
    /// All ranks learn whether any has more.
    pub has_more: bool,
    /// Most bytes stay within runs of so many ranks. Their lanes then take no more exchanges than even ones do, and a rank
    /// may be sent up to four posts' worth more at once.
    pub nearby: u32,
    /// A lane of up to this size leaves at once, even if it is over twice an even share. A longer one then waits until its
    /// owner has room. The caller must know that no rank is flooded by those that do not wait.
    pub prompt_bytes: usize,
    /// All ranks learn the sum of each, which wraps around. All must give as many.
    pub sums: &'a [u64],
    /// They likewise learn the largest of each of these.
    pub maxima: &'a [u64],
}

/// One post of this rank.
pub(super) struct Pass {
    /// Which [pair of buffers](Mover::post_buffers) it has.
    pair: usize,
    label: Label,
    riders: Riders,
    frame_bytes: usize,
    /// The late lanes, with their sizes as counts. They follow the frame in this order, and then the lane that stays.
    late: Vec<Lane>,
    frees_frame: bool,
    /// Once its frame has left, and the others' have come.
    landing: Option<Landing>,
}

/// A post whose lanes are being written. Nothing is sent if it is dropped.
#[must_use = "the other ranks wait until it is sent"]
pub struct Post<'a> {
    rounds: &'a mut Rounds,
    pass: Pass,
}

/// What a post has brought. No further round can begin until it has been [read](Self::read).
#[must_use = "the post is unfinished until it is read"]
pub struct Delivery<'a> {
    rounds: &'a mut Rounds,
    pass: Pass,
    landing: Landing,
    /// Until it has been read: the post that was begun after it, if any was.
    later: Option<Vec<Pass>>,
}

impl Rounds {
    /// Lays out a round in which this rank has `sizes[r]` bytes for each rank `r`, and replaces each with its lane's offset.
    pub fn post(&mut self, sizes: &mut [u32], options: PostOptions<'_>) -> Result<Post<'_>> {
        let (rank, size, PostOptions { has_more, nearby, prompt_bytes, sums, maxima }) =
            (self.rank(), self.size(), options);
        require!(
            sizes.len() == size as usize,
            "a post has {} sizes, but needs one for each of {size} ranks",
            sizes.len()
        );
        let (bytes, lanes) = sizes.iter().fold((0, 0), |(bytes, lanes), &lane_bytes| {
            (bytes + lane_bytes as usize, lanes + usize::from(lane_bytes > 0))
        });
        require!(bytes <= MAX_POST_BYTES, "a post has {bytes} bytes, and may have {MAX_POST_BYTES}; send it in parts");
        require!(sums.len() + maxima.len() <= MAX_RIDERS, "a post may carry {MAX_RIDERS} sums and maxima");
        require!(self.posts.len() < 2, "rank {rank} has begun two posts, and must finish one before the next");
        // This makes a suspended replay fail, in place of finding its values gone.
        self.links.exchanges += 1;
        if self.posts.is_empty() {
            self.links.check_nothing_is_lent()?;
        }

        let [near, far] = [nearby.clamp(1, size), size].map(|ranks| post_quota_bytes(bytes, ranks).max(prompt_bytes));
        let quota = |owner: u32| if owner.abs_diff(rank) < nearby { near } else { far };
        let staying_bytes = std::mem::take(&mut sizes[rank as usize]) as usize;
        let all = (0..).zip(&*sizes).map(|(rank, &bytes)| Lane::new(rank, bytes as usize));
        let late: Vec<Lane> = all.filter(|lane| lane.count > 0 && lane.count > quota(lane.rank)).collect();
        let news = News {
            has_more_passes: has_more.into(),
            has_late_lanes: (!late.is_empty()).into(),
            load: bytes as u32,
            windows: 0,
        };
        let pair = self.posts.first().map_or(0, |first| 1 - first.pair);
        let [outgoing, ..] = self.mover.post_buffers(pair);
        outgoing.clear();
        let most_bytes = bytes + lanes + MAX_NUMBER_BYTES * late.len();
        let mut writer = FrameWriter::with_riders(outgoing, (news, &[sums, maxima]), lanes, most_bytes)?;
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
        let (label, riders) = (Label::default(), Riders { sums: sums.len() as u16, maxima: maxima.len() as u16 });
        let pass = Pass { pair, label, riders, frame_bytes, late, frees_frame: false, landing: None };
        Ok(Post { rounds: self, pass })
    }

    /// Waits for the older of the posts that have been [begun](Post::begin).
    pub fn finish_post(&mut self) -> Result<Delivery<'_>> {
        let mut later = std::mem::take(&mut self.posts);
        require!(!later.is_empty(), "rank {} has no post to finish", self.rank());
        let mut pass = later.remove(0);
        self.land(&mut pass)?;
        let landing = pass.landing.take().expect("it has landed");
        Ok(Delivery { rounds: self, pass, landing, later: Some(later) })
    }

    /// Waits until a post that has been begun no longer travels.
    fn land(&mut self, pass: &mut Pass) -> Result<()> {
        if pass.landing.is_none() {
            let (carrier, [outgoing, incoming, ..]) =
                (Carrier::of_posts(self.size()), self.mover.post_buffers(pass.pair));
            pass.landing =
                Some(carrier.complete(&mut self.links, pass.riders, &outgoing[..pass.frame_bytes], incoming)?);
            if pass.frees_frame {
                outgoing.give_up_first(pass.frame_bytes);
            }
        }
        Ok(())
    }

    /// Trades the memory in which a post lands for the caller's, if the routers can reach that as well as its own.
    fn trade_room<T: Plain>(&mut self, pair: usize, room: &mut Buffer<T>) {
        let (is_spread, [_, incoming, ..]) =
            (Carrier::of_posts(self.size()) == Carrier::Spread, self.mover.post_buffers(pair));
        if is_spread && room.box_span().is_some() != incoming.box_span().is_some() {
            room.discard();
            incoming.discard();
        } else {
            incoming.trade(room);
        }
    }

    /// Frees the memory of posts that none has used since the last call.
    pub fn age_posts(&mut self) {
        self.empty_posts(Buffer::age);
    }

    /// Frees all of it, but for those that are unfinished.
    pub fn trim_posts(&mut self) {
        self.empty_posts(Buffer::trim);
    }

    fn empty_posts(&mut self, free: fn(&mut Buffer<u8>)) {
        self.links.exchanges += 1;
        let Mover { outgoing, incoming, waiting: [second_out, second_in], ahead, behind, .. } = &mut self.mover;
        for (pair, buffers) in [[outgoing, incoming], [second_out, second_in], [ahead, behind]].into_iter().enumerate()
        {
            for buffer in buffers.into_iter().filter(|_| self.posts.iter().all(|pass| pass.pair != pair)) {
                buffer.clear();
                free(buffer);
            }
        }
    }
}

impl Mover {
    /// The outgoing and the incoming buffer of one of two posts, and then those for late lanes.
    fn post_buffers(&mut self, pair: usize) -> [&mut Buffer<u8>; 4] {
        let Self { outgoing, incoming, waiting: [second_out, second_in], ahead, behind, .. } = self;
        if pair == 0 { [outgoing, incoming, behind, ahead] } else { [second_out, second_in, behind, ahead] }
    }
}

impl<'a> Post<'a> {
    /// The buffer that holds the lanes, at any alignment. Write every byte of each lane, and none between them.
    pub fn frame(&mut self) -> &mut [u8] {
        let [outgoing, ..] = self.rounds.mover.post_buffers(self.pass.pair);
        outgoing
    }

    /// Has the frame's pages returned before any lane is shown, since reading those may take memory. The next post faults
    /// them in again.
    pub fn free_when_sent(&mut self) {
        self.pass.frees_frame = true;
    }

    /// Lets the lanes land in memory that the caller has to spare. `room` is left empty, and gets its memory back from
    /// [`Delivery::return_room`]. Unless routers can reach that memory, it is freed instead.
    pub fn land_in<T: Plain>(&mut self, room: &mut Buffer<T>) {
        self.rounds.trade_room(self.pass.pair, room);
    }

    /// Sets it on its way, once the post before it has arrived. Until it is finished, a rank may compute and begin one more
    /// post, but no other round.
    pub fn begin(self) -> Result<()> {
        self.depart().map(drop)
    }

    /// Shows `receive` each lane for this rank that is not empty, whole and with its source, in order of source.
    /// Returns whether any rank has more.
    pub fn send(self, receive: impl FnMut(u32, &[u8]) -> Result<()>) -> Result<bool> {
        let mut delivery = self.exchange()?;
        delivery.read(receive).map(|()| delivery.has_more())
    }

    /// Like [`send`](Self::send), but the lanes [land in](Self::land_in) memory that the caller has to spare.
    pub fn send_into<T: Plain>(
        mut self,
        room: &mut Buffer<T>,
        receive: impl FnMut(u32, &[u8]) -> Result<()>,
    ) -> Result<bool> {
        self.land_in(room);
        let mut delivery = self.exchange()?;
        let has_more = delivery.read(receive).map(|()| delivery.has_more());
        delivery.return_room(room);
        has_more
    }

    /// Begins it, and waits for it. No other may be unfinished.
    pub fn exchange(self) -> Result<Delivery<'a>> {
        require!(
            self.rounds.posts.is_empty(),
            "rank {} must first finish the post that it has begun",
            self.rounds.rank()
        );
        self.depart()?.finish_post()
    }

    fn depart(self) -> Result<&'a mut Rounds> {
        let (Self { rounds, mut pass }, mut posts) = (self, Vec::new());
        std::mem::swap(&mut posts, &mut rounds.posts);
        if let Some(earlier) = posts.first_mut() {
            rounds.land(earlier)?;
            rounds.links.leave_round();
        }
        pass.label = Label::new(rounds.next_round()?, Purpose::Post, pass.riders.number().into(), 0);
        let (links, [outgoing, incoming, ..]) = (&mut rounds.links, rounds.mover.post_buffers(pass.pair));
        let frame = &outgoing[..pass.frame_bytes];
        Carrier::of_posts(links.size).describe(links, (pass.label, pass.riders), frame)?;
        incoming.clear();
        links.start(frame, incoming);
        links.let_router_start();
        posts.push(pass);
        rounds.posts = posts;
        Ok(rounds)
    }
}

impl Delivery<'_> {
    /// Whether any rank has more.
    pub fn has_more(&self) -> bool {
        self.landing.news.has_more_passes != 0
    }

    /// Those of all ranks' [`sums`](PostOptions::sums).
    pub fn sums(&self) -> &[u64] {
        &self.landing.riders[..self.pass.riders.sums.into()]
    }

    /// The largest of their [`maxima`](PostOptions::maxima).
    pub fn maxima(&self) -> &[u64] {
        &self.landing.riders[self.pass.riders.sums.into()..]
    }

    /// Shows `receive` each lane for this rank that is not empty, whole and with its source, in order of source. All ranks
    /// must call it, once.
    pub fn read(&mut self, mut receive: impl FnMut(u32, &[u8]) -> Result<()>) -> Result<()> {
        require!(self.later.is_some(), "rank {} has read this post before", self.rounds.rank());
        let (news, mut later) = (self.landing.news, self.later.take().unwrap_or_default());
        if news.has_late_lanes != 0 {
            later.iter_mut().try_for_each(|pass| self.rounds.land(pass))?;
        }
        let (Rounds { links, mover, posts, .. }, Pass { pair, label, frame_bytes, late, .. }) =
            (&mut *self.rounds, &mut self.pass);
        let [outgoing, incoming, behind, ahead] = mover.post_buffers(*pair);
        let (rank, carrier, label) = (links.rank, Carrier::of_posts(links.size), *label);
        let mut offers = std::mem::take(&mut self.landing.segments).read(incoming, links.size);
        let (late_bytes, mut staying) = outgoing[*frame_bytes..].split_at(late.iter().map(|lane| lane.count).sum());

        let (mut awaited, mut windows) = (Vec::new(), 0);
        if news.has_late_lanes != 0 {
            let own_windows;
            (awaited, own_windows) = admit(offers.clone(), post_window_bytes(news.load as usize))?;
            let news = News { windows: own_windows, ..news };
            windows = late::grant(links, (label, carrier), news, (&awaited, late), [behind, ahead])?;
        }
        let (mut awaited, mut offer) = (awaited.iter().peekable(), offers.next());
        for window in 0..windows.max(1) {
            let mut arrived = Arrived::none();
            if windows > 0 {
                write_window(late, late_bytes, window, behind)?;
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
        offer.map_or(Ok(()), |_| Err(malformed()))?;
        if !staying.is_empty() {
            receive(rank, staying)?;
        }
        if later.is_empty() {
            links.leave_round();
        }
        *posts = later;
        Ok(())
    }

    /// Gives back what [`Post::land_in`] has taken.
    pub fn return_room<T: Plain>(self, room: &mut Buffer<T>) {
        self.rounds.trade_room(self.pass.pair, room);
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
