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
use super::ways::Ways;
use crate::limits::{Allowance, BURST_BYTES, MARKS};
use crate::placement::RouterStage;
use crate::shared::Stretch;
use crate::switch::{Outlets, Record};
use crate::wire::{HEAD_BYTES, Kind, malformed, ranks_per_mark};

/// A bit for each digit of the first hop.
type Digits = u64;

/// What all transfers over one grid have in common.
pub(super) struct Plan {
    hops: Vec<Hop>,
    /// The marks of each piece, and the digits that it may take. They start behind this machine's own ranks, so that
    /// machines do not all send to the same one.
    pieces: Vec<(Range<usize>, Digits)>,
    allowance: Allowance,
}

impl Plan {
    pub fn new(outlets: &Outlets, stages: Vec<RouterStage>, allowance: Allowance) -> Self {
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
        let early_bytes = allowance.early_bytes / stages.len().max(1);
        Self {
            hops: stages.into_iter().zip(0..).map(|hop| Hop::new(outlets, hop, early_bytes)).collect(),
            pieces,
            allowance,
        }
    }
}

struct Piece {
    marks: Range<usize>,
    digits: Digits,
    bytes: usize,
    /// Once it may be read: the port whose frame is next, and how far that has been read.
    place: Option<(usize, Cursor)>,
}

pub(super) struct Transfer {
    /// By port.
    frames: Vec<Frame>,
    /// Those that have not been read to their end.
    pieces: Vec<Piece>,
    buffer: Vec<u8>,
    pub ways: Ways,
    /// The hops that are over, and what they have brought.
    hops_over: usize,
    news: News,
    is_large: bool,
    /// The first rank of the router whose parcel has last ended.
    last_rank: Option<u32>,
}

impl Transfer {
    pub fn new(
        outlets: &Outlets,
        plan: &Plan,
        number: u32,
        posts: impl Iterator<Item = (Frame, Option<Stretch>)>,
    ) -> Self {
        outlets.end_leg(None);
        let (allowance, ranks) = (plan.allowance, outlets.placement.ranks());
        let inbox = |frame: &Frame, room| {
            Inbox::new(room, frame.riders.front_bytes(), allowance.staged_bytes(outlets.ranks.len()), ranks)
        };
        let (inboxes, frames): (_, Vec<_>) = posts.map(|(frame, room)| (inbox(&frame, room), frame)).unzip();
        let mut news = frames[0].news.clone();
        frames[1..].iter().for_each(|frame| news.join(&frame.news));
        let mut hops = plan.hops.clone();
        hops.iter_mut().for_each(|hop| hop.names[0] = number);

        let piece = |(marks, digits): (Range<usize>, Digits)| {
            let bytes = frames.iter().map(|frame| frame.cursor(&marks).unread_bytes()).sum();
            Piece { marks, digits, bytes, place: None }
        };
        let mut pieces: Vec<_> = plan.pieces.iter().cloned().map(piece).filter(|piece| piece.bytes > 0).collect();
        let bytes: usize = pieces.iter().map(|piece| piece.bytes).sum();
        // Small frames are read whole, which takes far fewer system calls.
        if (1..=allowance.open_bytes / 2).contains(&bytes) {
            let digits = pieces.iter().fold(0, |digits, piece| digits | piece.digits);
            pieces = vec![Piece { marks: 0..MARKS, digits, bytes, place: Some((0, frames[0].cursor(&(0..MARKS)))) }];
        }
        let (buffer, ways) =
            (vec![0; allowance.read_bytes.min(bytes)], Ways { hops, inboxes, allowance, open_bytes: 0 });
        Self { frames, pieces, buffer, ways, hops_over: 0, news, is_large: false, last_rank: None }
    }

    /// Takes a record of this spread from another router.
    pub fn take(&mut self, outlets: &mut Outlets, link: usize, record: &Record) -> io::Result<()> {
        let (head, mut body) = (record.head(), &record.front[HEAD_BYTES..]);
        let (index, hops) = (head.number as usize, self.ways.hops.len());
        let hop = self.ways.hops.get_mut(index).ok_or_else(malformed)?;
        let peer = hop.peer_at(link).ok_or_else(malformed)?;
        match head.kind() {
            Some(Kind::Ready) => (hop.peers[peer].is_ready, self.is_large) = (true, true),
            Some(Kind::EndOfParcel) => {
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
    pub fn advance(&mut self, outlets: &mut Outlets) -> io::Result<bool> {
        self.admit_pieces();
        Ok(self.read_piece(outlets)? | self.end_parcels(outlets) | self.tell_peers(outlets))
    }

    /// Lets those pieces be read whose targets are ready, and small ones while there is room for them.
    fn admit_pieces(&mut self) {
        if self.pieces.iter().all(|piece| piece.place.is_some()) {
            return;
        }
        let first = self.ways.hops.first();
        let ready = first.iter().flat_map(|hop| &hop.peers).filter(|peer| peer.is_ready && peer.target_digit > 0);
        let ready = ready.fold(Digits::from(self.ways.is_ready(0)), |digits, peer| digits | 1 << peer.target_digit);
        let early_bytes = first.map_or(usize::MAX, |hop| hop.early_bytes);
        for piece in self.pieces.iter_mut().filter(|piece| piece.place.is_none()) {
            let stays = piece.digits == 1 && self.ways.hops.len() <= 1;
            // Even if its targets are ready, their own pieces are likely to be as large.
            self.is_large |= piece.bytes > early_bytes && !stays;
            let is_small = piece.bytes <= early_bytes / piece.digits.count_ones() as usize;
            if piece.digits & !ready == 0 || is_small {
                piece.place = Some((0, self.frames[0].cursor(&piece.marks)));
            } else {
                self.is_large = true;
            }
        }
    }

    /// Reads on in the first piece whose sockets have taken all that they were given, until there is something to write.
    fn read_piece(&mut self, outlets: &mut Outlets) -> io::Result<bool> {
        let Self { frames, pieces, buffer, ways, .. } = self;
        if pieces.is_empty() || ways.is_backed_up(outlets, 0) {
            return Ok(false);
        }
        let peers = ways.hops.first().into_iter().flat_map(|hop| &hop.peers);
        let full = peers.filter(|peer| outlets.backlog_bytes[peer.link] > 0 && peer.target_digit > 0);
        let full: Digits = full.fold(0, |digits, peer| digits | 1 << peer.target_digit);
        let Some(index) = pieces.iter().position(|piece| piece.place.is_some() && piece.digits & full == 0) else {
            return Ok(false);
        };
        let (Piece { marks, place, .. }, placement) = (&mut pieces[index], outlets.placement.clone());
        let ((port, cursor), mut read_bytes) = (place.as_mut().expect("it was admitted"), 0);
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

    /// Ends each parcel to which nothing more can be added, and which may leave.
    fn end_parcels(&mut self, outlets: &mut Outlets) -> bool {
        let (hops, mut has_moved) = (self.ways.hops.len(), false);
        let unread: Digits = self.pieces.iter().fold(0, |digits, piece| digits | piece.digits);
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

    /// In a large spread, tells the sources that have yet to end their parcels, and the targets whose word it lacks.
    fn tell_peers(&mut self, outlets: &mut Outlets) -> bool {
        let admitted = self.pieces.iter().filter(|piece| piece.place.is_some());
        let (admitted, mut has_told): (Digits, _) = (admitted.fold(0, |digits, piece| digits | piece.digits), false);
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
                // The word then shares a message with the first of the parcel, or is implied by its end.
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
        self.pieces.is_empty() && self.hops_over == self.ways.hops.len()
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
    /// the end of a parcel on readiness and on earlier hops. So following such links never leads in a circle.
    pub fn awaited_link(&self) -> Option<usize> {
        let peers = || self.ways.hops.iter().flat_map(|hop| &hop.peers);
        let unready = peers().rfind(|peer| self.is_large && !peer.is_ready && !peer.is_sent);
        unready.or_else(|| peers().find(|peer| !peer.is_heard)).map(|peer| peer.link)
    }
}
