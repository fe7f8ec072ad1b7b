//! What a router does, without sockets, rings or a clock: bytes go in, and bytes come out.

mod frames;
mod grants;
mod incoming;
mod intake;
mod landing;
mod mail;
mod outgoing;
mod parking;
mod pieces;
mod queue;
mod record;
mod sheaves;
#[cfg(test)]
mod simulation;
mod sparse;
mod spread;

use std::io;
use std::sync::Arc;

use hashferry_control::trace::LegKind;

use self::frames::Frames;
use self::incoming::Incoming;
use self::intake::Intake;
pub(crate) use self::outgoing::Outgoing;
pub(crate) use self::queue::Queue;
pub(crate) use self::record::Record;
use self::sheaves::Sheaves;
use self::spread::Spread;
use crate::limits::{Allowance, Credit};
use crate::shared::Lender;
use crate::wire::{Head, Kind, Sheaf, malformed};
use crate::{Legs, Placement};

/// The ways out of a router.
pub(crate) struct Outlets {
    placement: Arc<Placement>,
    pub router: u32,
    /// By port, ascending.
    pub ranks: Vec<u32>,
    /// By link, ascending.
    pub neighbours: Vec<u32>,
    /// By port.
    lenders: Vec<Lender>,
    sheaves: Vec<Sheaves>,
    pub to_ranks: Vec<Queue>,
    pub to_links: Vec<Queue>,
    /// By link: what its socket has had no room for. It is kept up to date while a spread is under way.
    pub backlog_bytes: Vec<usize>,
    /// The same for the parts that the machine's other routers have yet to take.
    pub handed_bytes: usize,
    /// The link that leads toward each router.
    next_links: Vec<u16>,
    /// Records for this router itself, which are yet to be looked at.
    arrived: Vec<Record>,
    /// Some record for a link gains nothing by waiting for others.
    pub is_urgent: bool,
    pub legs: Option<Arc<Legs>>,
    #[cfg(test)]
    bug: Option<spread::Bug>,
}

impl Outlets {
    fn end_leg(&self, kind: Option<LegKind>) {
        self.legs.iter().for_each(|legs| legs.end(kind));
    }

    fn router_of(&self, rank: u32) -> io::Result<u32> {
        self.placement.router_of.get(rank as usize).copied().ok_or_else(malformed)
    }

    /// The port of a rank that this router serves.
    #[inline]
    fn port_of(&self, rank: u32) -> Option<usize> {
        let guess = rank.wrapping_sub(self.ranks[0]) as usize;
        if self.ranks.get(guess) == Some(&rank) { Some(guess) } else { self.ranks.binary_search(&rank).ok() }
    }

    /// The rank that stands for the router at a link's other end.
    pub fn first_rank_over(&self, link: usize) -> u32 {
        self.placement.routers[self.neighbours[link] as usize].first_rank
    }

    /// The machine at a link's other end, unless that is this one.
    pub fn machine_over(&self, link: usize) -> Option<u16> {
        let [here, there] = [self.router, self.neighbours[link]].map(|router| self.placement.routers[router as usize]);
        (here.machine != there.machine).then_some(there.machine)
    }

    /// The rail at a link's other end, if that is on this machine.
    pub fn rail_over(&self, link: usize) -> Option<usize> {
        self.machine_over(link).is_none().then(|| self.placement.routers[self.neighbours[link] as usize].rail.into())
    }

    /// For a record that another rail of this machine would pass on to another machine: the link of this rail that
    /// leads to the same one.
    pub fn parallel_link(&self, head: Head) -> Option<usize> {
        let (goal, rails) = (self.router_of(head.to).ok().filter(|_| !head.is_hop_message())?, self.placement.rails);
        let parallel = goal - goal % rails + self.router % rails;
        (parallel != self.router).then(|| self.next_links[parallel as usize].into())
    }

    pub fn link_to(&self, neighbour: u32) -> usize {
        self.neighbours.binary_search(&neighbour).expect("the grid names only neighbours")
    }

    /// Passes a record on toward a router.
    fn forward(&mut self, router: u32, record: Record) {
        if router == self.router {
            self.arrived.push(record);
        } else {
            self.to_links[usize::from(self.next_links[router as usize])].push(record);
        }
    }
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Presence {
    #[default]
    Here,
    /// Some of what it wrote has not been read.
    Leaving,
    Gone,
}

/// What a rank has been written.
#[derive(Clone, Copy, Default)]
struct Written {
    /// The frames that have ended. It wraps around.
    frames: u32,
    /// Since it was last considered for waking: anything, and anything that is no part of those frames.
    has_any: bool,
    has_other: bool,
}

pub(crate) struct Switch {
    pub outlets: Outlets,
    intakes: Vec<Intake>,
    presences: Vec<Presence>,
    written: Vec<Written>,
    /// By link.
    from_links: Vec<Incoming>,
    /// Empty between calls.
    arrivals: Vec<Record>,
    frames: Frames,
    spread: Spread,
}

impl Switch {
    /// `lenders` has one for each of the router's ranks. `room_bytes` is the smallest machine's memory for its ranks.
    pub fn new(
        placement: Arc<Placement>,
        router: u32,
        (credit, room_bytes): (Credit, u64),
        lenders: Vec<Lender>,
    ) -> Self {
        let served = (0..).zip(&placement.router_of).filter(|(_, server)| **server == router);
        let (ranks, neighbours): (Vec<u32>, _) = (served.map(|(rank, _)| rank).collect(), placement.neighbours(router));
        let grids = placement.grids(router);
        let next_link = |goal: u32| {
            let steps = grids[0].iter().map(|stage| stage.target(stage.digit(goal)));
            let next = [goal].into_iter().chain(steps).find(|next| neighbours.binary_search(next).is_ok());
            next.and_then(|next| neighbours.binary_search(&next).ok()).unwrap_or(0) as u16
        };
        let outlets = Outlets {
            lenders,
            sheaves: defaults(ranks.len()),
            next_links: (0..placement.routers.len() as u32).map(next_link).collect(),
            to_ranks: defaults(ranks.len()),
            to_links: defaults(neighbours.len()),
            backlog_bytes: defaults(neighbours.len()),
            handed_bytes: 0,
            arrived: Vec::new(),
            is_urgent: false,
            legs: None,
            #[cfg(test)]
            bug: None,
            placement,
            router,
            ranks,
            neighbours,
        };
        Self {
            intakes: defaults(outlets.ranks.len()),
            presences: defaults(outlets.ranks.len()),
            written: defaults(outlets.ranks.len()),
            from_links: defaults(outlets.neighbours.len()),
            arrivals: Vec::new(),
            frames: Frames::new(&outlets, credit),
            spread: Spread::new(&outlets, grids, room_bytes),
            outlets,
        }
    }

    /// Goes on with what a rank has handed over, as far as credit and room now allow. Returns whether anything moved.
    pub fn resume(&mut self, port: usize) -> io::Result<bool> {
        let has_moved = self.send_lent(port)? | self.send_sheaf(port)? | self.frames.park(&mut self.outlets, port)?;
        self.settle().map(|()| has_moved)
    }

    /// Whether to read a link now. If not, it must be asked again once other links have been written.
    pub fn may_read(&self, link: usize) -> bool {
        self.spread.may_read(&self.outlets, link)
    }

    /// Takes what has come over a socket. Returns whether that was more than beats.
    pub fn read_link(&mut self, link: usize, mut bytes: &[u8]) -> io::Result<bool> {
        let (mut arrivals, mut has_news) = (std::mem::take(&mut self.arrivals), false);
        while !bytes.is_empty() {
            has_news |= self.from_links[link].take(&mut bytes, &mut arrivals)?;
            arrivals.drain(..).try_for_each(|record| self.take_record(link, record))?;
        }
        self.arrivals = arrivals;
        Ok(has_news)
    }

    /// Takes a record from the router at a link's other end.
    pub fn take_record(&mut self, link: usize, record: Record) -> io::Result<()> {
        let head = record.head();
        if head.is_hop_message() {
            return self.spread.take(&mut self.outlets, link, record);
        }
        self.outlets.forward(self.outlets.router_of(head.to)?, record);
        self.settle()
    }

    /// Offers a rank's bytes to `write` until that takes no more. Returns whether it took any.
    pub fn write_rank(&mut self, port: usize, mut write: impl FnMut(&[u8]) -> usize) -> io::Result<bool> {
        let mut has_moved = false;
        while let Some(count) = self.outlets.to_ranks[port].front()?.map(&mut write).filter(|&count| count > 0) {
            (self.written[port].has_any, has_moved) = (true, true);
            if let Some(record) = self.outlets.to_ranks[port].advance_front(count) {
                let (head, written) = (record.head(), &mut self.written[port]);
                written.frames = written.frames.wrapping_add(head.ends_frame().into());
                written.has_other |= !head.ends_frame() && !head.is_piece();
                self.frames.note_taken(&mut self.outlets, &record);
            }
        }
        self.settle().map(|()| has_moved)
    }

    /// Whether what a rank has been written is worth waking it for: it is all that the rank waits for, or fills its ring.
    pub fn is_worth_waking(&mut self, port: usize) -> bool {
        let Written { frames, has_any, has_other } = self.written[port];
        self.written[port] = Written { frames, ..Written::default() };
        let is_full = self.outlets.to_ranks[port].bytes() > 0;
        has_other || is_full || (has_any && self.outlets.lenders[port].tally().is_content_with(frames))
    }

    /// A rank has left. Once its ring is drained, whoever still needs it is told. Returns whether this was news.
    #[inline(never)]
    pub fn note_departure(&mut self, port: usize, is_drained: bool) -> io::Result<bool> {
        let is_drained = is_drained && !self.intakes[port].is_waiting_for_credit();
        let presence = if is_drained { Presence::Gone } else { Presence::Leaving };
        if std::mem::replace(&mut self.presences[port], presence) == presence {
            return Ok(false);
        }
        self.frames.discard(&mut self.outlets, port);
        if is_drained {
            let (rank, spreads) = (self.outlets.ranks[port], self.spread.posted_by(port));
            for router in 0..self.outlets.placement.routers.len() {
                let to = self.outlets.placement.routers[router].first_rank;
                self.outlets.forward(router as u32, Head::new(Kind::Gone, rank, to, spreads, 0).into());
            }
        }
        self.settle().map(|()| true)
    }

    /// Goes on with the spread, up to about one write's worth. `buffer` is scratch. Returns whether anything moved.
    pub fn advance_spread(&mut self, buffer: &mut Vec<u8>) -> io::Result<bool> {
        self.spread.advance(&mut self.outlets, buffer)
    }

    /// That of the last spread, and at first the least.
    pub fn allowance(&self) -> Allowance {
        self.spread.allowance
    }

    /// Whether all of this router's ranks have posted, and wait for their results.
    pub fn is_spreading(&self) -> bool {
        self.spread.is_under_way()
    }

    /// A rank that the spread under way is waiting for, or else the first rank of a router that it is waiting for.
    pub fn awaited(&self) -> u32 {
        self.spread.awaited(&self.outlets)
    }

    fn settle(&mut self) -> io::Result<()> {
        while !self.outlets.arrived.is_empty() {
            for record in std::mem::take(&mut self.outlets.arrived) {
                let (head, outlets) = (record.head(), &mut self.outlets);
                let port = outlets.port_of(head.to).ok_or_else(malformed)?;
                match head.kind() {
                    Some(Kind::Piece | Kind::LastPiece) => self.frames.receive(outlets, port, record)?,
                    Some(Kind::Sheaf) => self.frames.receive_sheaf(outlets, head.from, Sheaf::read(&record.front)?)?,
                    Some(Kind::Credit) => self.frames.repay(outlets, port, head)?,
                    Some(Kind::AskCredit) => self.frames.note_ask(outlets, port, head)?,
                    Some(Kind::Grant) => self.frames.grants.take(port, head)?,
                    Some(Kind::Gone) => {
                        self.frames.mourn(outlets, head.from);
                        self.spread.mourn(outlets, head);
                    }
                    _ => return Err(malformed()),
                }
            }
        }
        Ok(())
    }
}

fn defaults<T: Default>(count: usize) -> Vec<T> {
    std::iter::repeat_with(T::default).take(count).collect()
}
