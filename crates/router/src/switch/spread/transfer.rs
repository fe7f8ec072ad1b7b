//! One spread at one router, from when all of its ranks have posted.
//!
//! The router reads its ranks' frames in *pieces*, each with the segments of all frames for some range of ranks. A piece
//! mostly goes to one target, and is read only once that is [ready](super::ways). So it goes straight to one socket.
//!
//! A small spread needs no word of readiness, and costs one message to each neighbour. A router that finds the spread
//! *large* tells its neighbours when it is ready, which also shows them that they must do the same.

use std::io;
use std::ops::Range;

use hashferry_control::trace::LegKind;

#[cfg(test)]
use super::Bug;
use super::bundle::Bundle;
use super::frame::{Cursor, Frame};
use super::hop::Hop;
use super::inbox::Inbox;
use super::news::News;
use super::ways::{Digits, Ways};
use crate::limits::{Allowance, BURST_BYTES, MARKS};
use crate::placement::RouterStage;
use crate::shared::Stretch;
use crate::switch::{Outlets, Record};
use crate::wire::{HEAD_BYTES, Kind, malformed, ranks_per_mark};

/// What all transfers over one grid have in common.
pub(super) struct Plan {
    hops: Vec<Hop>,
    /// The marks of each piece, and the digits that it may take. They start behind this machine's own ranks, so that
    /// machines do not all send to the same one.
    pieces: Vec<(Range<usize>, Digits)>,
}

impl Plan {
    pub fn new(outlets: &Outlets, stages: Vec<RouterStage>) -> Self {
        let (placement, mut pieces) = (&*outlets.placement, Vec::<(Range<usize>, Digits)>::new());
        let step = ranks_per_mark(placement.ranks());
        for (mark, routers) in placement.router_of.chunks(step).enumerate() {
            let digit = |router: &u32| stages.first().map_or(0, |stage| stage.digit(*router));
            let digits = routers.iter().map(digit).fold(0, |digits, digit| digits | 1 << digit);
            match pieces.last_mut() {
                Some((marks, last)) if *last == digits => marks.end += 1,
                _ => pieces.push((mark..mark + 1, digits)),
            }
        }
        pieces.last_mut().expect("a job has a rank").0.end = MARKS;
        let own_rank = placement.routers[(outlets.router - outlets.router % placement.rails) as usize].first_rank;
        let before = pieces.partition_point(|(marks, _)| marks.start <= own_rank as usize / step);
        pieces.rotate_left(before);
        Self {
            hops: stages.into_iter().zip(0..).map(|(stage, number)| Hop::new(outlets, stage, number)).collect(),
            pieces,
        }
    }
}

struct Piece {
    marks: Range<usize>,
    digits: Digits,
    bytes: usize,
    /// It may be read.
    is_admitted: bool,
    /// Once that has begun: the port whose frame is next, and how far that has been read.
    place: Option<(usize, Cursor)>,
}

fn each_digit(mut digits: Digits) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let digit = digits.trailing_zeros() as usize;
        digits.checked_sub(1).map(|lower| digits &= lower).map(|()| digit)
    })
}

fn digits_of<'a>(pieces: impl IntoIterator<Item = &'a Piece>) -> Digits {
    pieces.into_iter().fold(0, |digits, piece| digits | piece.digits)
}

/// The digits that are likely to get more than may leave before their targets are ready.
fn heavy_digits(pieces: &[Piece], hops: &[Hop]) -> Digits {
    let mut loads = [0; Digits::BITS as usize];
    for piece in pieces {
        each_digit(piece.digits).for_each(|digit| loads[digit] += piece.bytes / piece.digits.count_ones() as usize);
    }
    // With no later hop, what stays is dealt out at once.
    let leaving = loads.into_iter().enumerate().skip(usize::from(hops.len() <= 1));
    let heavy = leaving.filter(|(_, load)| hops.first().is_some_and(|hop| *load > hop.early_bytes));
    heavy.fold(0, |digits, (digit, _)| digits | 1 << digit)
}

pub(super) struct Transfer {
    /// By port.
    frames: Vec<Frame>,
    /// Those that have not been read to their end.
    pieces: Vec<Piece>,
    pub ways: Ways,
    /// The hops that are over, and what they have brought.
    hops_over: usize,
    news: News,
    is_large: bool,
    /// The first rank of the router whose hop message has last ended.
    last_rank: Option<u32>,
}

impl Transfer {
    pub fn new(
        outlets: &Outlets,
        (plan, allowance): (&Plan, Allowance),
        number: u32,
        posts: impl Iterator<Item = (Frame, Option<Stretch>)>,
    ) -> Self {
        outlets.end_leg(None);
        let ranks = outlets.placement.ranks();
        let inbox = |frame: &Frame, room| {
            Inbox::new(room, frame.riders.front_bytes(), allowance.staged_bytes(outlets.ranks.len()), ranks)
        };
        let (inboxes, frames): (_, Vec<_>) = posts.map(|(frame, room)| (inbox(&frame, room), frame)).unzip();
        let mut news = frames[0].news.clone();
        frames[1..].iter().for_each(|frame| news.join(&frame.news));
        let mut hops = plan.hops.clone();
        hops.iter_mut().for_each(|hop| hop.begin(number, allowance.early_bytes / plan.hops.len()));

        let piece = |(marks, digits): (Range<usize>, Digits)| {
            let bytes = frames.iter().map(|frame| frame.cursor(&marks).unread_bytes()).sum();
            Piece { marks, digits: if bytes > 0 { digits } else { 0 }, bytes, is_admitted: false, place: None }
        };
        let mut pieces: Vec<_> = plan.pieces.iter().cloned().map(piece).collect();
        let heavy = heavy_digits(&pieces, &hops);
        pieces.iter_mut().for_each(|piece| piece.is_admitted = piece.digits & heavy == 0);
        let ways = Ways { hops, inboxes, allowance, open_bytes: 0 };
        Self { frames, pieces, ways, hops_over: 0, news, is_large: heavy != 0, last_rank: None }
    }

    /// Takes a record of this spread from another router.
    pub fn take(&mut self, outlets: &mut Outlets, link: usize, record: &Record) -> io::Result<()> {
        let (head, mut body) = (record.head(), &record.front[HEAD_BYTES..]);
        let (index, hops) = (head.number as usize, self.ways.hops.len());
        let hop = self.ways.hops.get_mut(index).ok_or_else(malformed)?;
        let peer = hop.peer_at(link).ok_or_else(malformed)?;
        match head.kind() {
            Some(Kind::Ready) => (hop.peers[peer].is_ready, self.is_large) = (true, true),
            Some(Kind::EndOfHopMessage) => {
                hop.hear_end(peer, body)?;
                // Its ranks have posted.
                hop.peers[peer].is_ready |= index + 1 == hops;
                self.last_rank = (index == self.hops_over).then(|| outlets.first_rank_over(link)).or(self.last_rank);
            }
            _ if hop.peers[peer].is_heard => return Err(malformed()),
            _ => {
                while !body.is_empty() {
                    let bundle = Bundle::read(&mut body, outlets.placement.ranks()).ok_or_else(malformed)?;
                    self.ways.pack(outlets, index + 1, bundle.router(&outlets.placement)?, &bundle)?;
                }
                self.ways.make_room(outlets);
            }
        }
        Ok(())
    }

    /// Returns whether it has done anything.
    pub fn advance(&mut self, outlets: &mut Outlets, buffer: &mut [u8]) -> io::Result<bool> {
        self.admit_pieces();
        Ok(self.read_piece(outlets, buffer)? | self.end_hop_messages(outlets) | self.tell_peers(outlets))
    }

    /// Lets those pieces be read whose targets are ready.
    fn admit_pieces(&mut self) {
        if self.pieces.iter().any(|piece| !piece.is_admitted) {
            let ready = self.ways.first_digits(|peer| peer.is_ready) | Digits::from(self.ways.is_ready(0));
            self.pieces.iter_mut().for_each(|piece| piece.is_admitted |= piece.digits & !ready == 0);
        }
    }

    /// The piece to read on in. Its sockets have taken all that they were given. Small ones are joined, which takes far fewer
    /// system calls.
    fn choose_piece(&mut self, outlets: &Outlets) -> Option<usize> {
        let full = self.ways.first_digits(|peer| outlets.backlog_bytes[peer.link] > 0);
        let may_read = |piece: &Piece| piece.is_admitted && piece.digits & full == 0;
        let index = self.pieces.iter().position(may_read).filter(|_| !self.ways.is_backed_up(outlets, 0))?;
        while let [piece, next, ..] = &mut self.pieces[index..]
            && piece.place.is_none()
            && next.place.is_none()
            && may_read(next)
            && piece.marks.end == next.marks.start
            && piece.bytes + next.bytes <= self.ways.allowance.open_bytes / 2
        {
            (piece.marks.end, piece.digits, piece.bytes) =
                (next.marks.end, piece.digits | next.digits, piece.bytes + next.bytes);
            self.pieces.remove(index + 1);
        }
        Some(index)
    }

    /// Reads until there is something to write.
    fn read_piece(&mut self, outlets: &mut Outlets, buffer: &mut [u8]) -> io::Result<bool> {
        let Some(index) = self.choose_piece(outlets) else { return Ok(false) };
        let Self { frames, pieces, ways, .. } = self;
        let (Piece { marks, place, .. }, placement) = (&mut pieces[index], outlets.placement.clone());
        let ((port, cursor), mut read_bytes) = (place.get_or_insert_with(|| (0, frames[0].cursor(marks))), 0);
        let was_urgent = std::mem::take(&mut outlets.is_urgent);
        while *port < frames.len() && read_bytes < BURST_BYTES && !outlets.is_urgent {
            if cursor.unread_bytes() > 0 {
                let pack = |router, bundle: &Bundle<'_>| ways.pack(outlets, 0, router, bundle);
                read_bytes += frames[*port].read(cursor, buffer, &placement, pack)?;
                ways.make_room(outlets);
            }
            if cursor.unread_bytes() == 0 {
                *port += 1;
                frames.get(*port).into_iter().for_each(|frame| *cursor = frame.cursor(marks));
            }
        }
        outlets.is_urgent |= was_urgent;
        if *port == frames.len() {
            pieces.remove(index);
        }
        Ok(true)
    }

    /// Ends each hop message to which nothing more can be added, and which may leave.
    fn end_hop_messages(&mut self, outlets: &mut Outlets) -> bool {
        let (hops, mut has_moved) = (self.ways.hops.len(), false);
        let unread = digits_of(&self.pieces);
        while let index = self.hops_over
            && index < hops
        {
            let mut news = None;
            for at in 0..self.ways.hops[index].peers.len() {
                let hop @ Hop { peers, .. } = &self.ways.hops[index];
                if peers[at].is_sent || unread >> peers[at].target_digit & 1 == 1 {
                    continue;
                }
                if !peers[at].is_ready && peers[at].bytes > hop.early_bytes {
                    self.is_large = true;
                    continue;
                }
                self.ways.flush(outlets, index, at);
                let hop = &mut self.ways.hops[index];
                hop.end(outlets, at, news.get_or_insert_with(|| self.news.to_bytes()));
                hop.peers[at].is_told |= index + 1 == hops;
                has_moved = true;
            }
            let hop = &self.ways.hops[index];
            if unread != 0 || hop.peers.iter().any(|peer| !peer.is_sent || !peer.is_heard) {
                break;
            }
            (self.news, self.hops_over) = (hop.news_after(self.news.clone()), index + 1);
            let last_rank = self.last_rank.take().unwrap_or(outlets.ranks[0]);
            outlets.end_leg(Some(LegKind::Hop { number: self.hops_over as u32, last_rank }));
            if self.hops_over < hops {
                outlets.end_leg(Some(LegKind::Sorting));
            }
        }
        has_moved
    }

    /// In a large spread, tells the sources that have yet to end their hop messages, and the targets whose word it lacks.
    fn tell_peers(&mut self, outlets: &mut Outlets) -> bool {
        let (admitted, mut has_told) = (digits_of(self.pieces.iter().filter(|piece| piece.is_admitted)), false);
        for index in (self.hops_over..self.ways.hops.len()).rev().filter(|_| self.is_large) {
            let is_ready = self.ways.is_ready(index);
            #[cfg(test)]
            let is_ready = is_ready || outlets.bug == Some(Bug::HastyRelay);
            let hop = &mut self.ways.hops[index];
            for at in (0..hop.peers.len()).filter(|_| is_ready) {
                let peer = &hop.peers[at];
                let is_awaited = !peer.is_ready && !peer.is_sent;
                #[cfg(test)]
                let is_awaited = is_awaited && outlets.bug != Some(Bug::SilentSender);
                // The word then shares a message with the first of the hop message, or is implied by its end.
                let can_wait = index == 0
                    && peer.target_digit > 0
                    && peer.is_ready
                    && admitted >> peer.target_digit & 1 == 1
                    && outlets.to_links[peer.link].bytes() == 0;
                if !peer.is_told && (is_awaited || !peer.is_heard) && !can_wait {
                    hop.tell(outlets, at);
                    has_told = true;
                }
            }
        }
        has_told
    }

    pub fn is_over(&self) -> bool {
        digits_of(&self.pieces) == 0 && self.hops_over == self.ways.hops.len()
    }

    /// Hands the ranks their results. Returns the most that the ranks of any router have posted.
    pub fn deliver(self, outlets: &mut Outlets) -> io::Result<u32> {
        let front = self.news.front();
        for (port, (inbox, frame)) in self.ways.inboxes.into_iter().zip(&self.frames).enumerate() {
            let result = inbox.finish(outlets.ranks[port], self.news.witness_for(&frame.terms), &front)?;
            outlets.to_ranks[port].push(result);
        }
        outlets.end_leg(Some(LegKind::Sorting));
        Ok(self.news.router_bytes())
    }

    /// A link that leads toward a rank which has not posted, if there is one. Readiness depends on later hops only, and
    /// the end of a hop message on readiness and on earlier hops. So following such links never leads in a circle.
    pub fn awaited_link(&self) -> Option<usize> {
        let peers = || self.ways.hops.iter().flat_map(|hop| &hop.peers);
        let unready = peers().rfind(|peer| self.is_large && !peer.is_ready && !peer.is_sent);
        unready.or_else(|| peers().find(|peer| !peer.is_heard)).map(|peer| peer.link)
    }
}
