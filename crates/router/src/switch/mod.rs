//! What a router does, without sockets, shared memory or a clock: bytes go in, and bytes come out.

mod choice;
mod frames;
mod outgoing;
mod queue;
#[cfg(test)]
mod simulation;
mod spread;

use std::borrow::Cow;
use std::io;
use std::sync::Arc;

use hashferry_control::seal::ChunkReader;
use hashferry_control::trace::LegKind;

use self::frames::Frames;
use self::outgoing::Outgoing;
pub(crate) use self::queue::Queue;
use self::spread::Spread;
use crate::wire::{EVERYONE, Head, HeadReader, Kind, RecordReader, malformed, take};
use crate::{Legs, Placement};

/// The ways out of a router.
pub(crate) struct Outlets {
    placement: Arc<Placement>,
    pub router: u32,
    /// By port, ascending.
    pub ranks: Vec<u32>,
    /// By link, ascending.
    pub neighbours: Vec<u32>,
    pub to_ranks: Vec<Queue>,
    pub to_links: Vec<Outgoing>,
    /// The link that leads toward each router.
    next_links: Vec<u16>,
    /// Records for this router itself, which are yet to be looked at.
    arrived: Vec<Vec<u8>>,
    /// Some record for a link gains nothing by waiting for others.
    pub is_urgent: bool,
    pub legs: Option<Arc<Legs>>,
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

    fn link_to(&self, neighbour: u32) -> usize {
        self.neighbours.binary_search(&neighbour).expect("the grid names only neighbours")
    }

    /// Passes a record on toward a router.
    fn forward(&mut self, router: u32, record: Vec<u8>) {
        if router == self.router {
            self.arrived.push(record);
        } else {
            self.to_links[usize::from(self.next_links[router as usize])].push(record);
        }
    }
}

/// How far a rank's stream has been read.
#[derive(Default)]
struct Intake {
    head: HeadReader,
    /// The frame that is under way, with the bytes that it still lacks.
    frame: Option<Head>,
    presence: Presence,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Presence {
    #[default]
    Here,
    /// Some of what it wrote has not been read.
    Leaving,
    Gone,
}

pub(crate) struct Switch {
    pub outlets: Outlets,
    intakes: Vec<Intake>,
    /// By link. There is none within a machine.
    chunk_readers: Vec<Option<ChunkReader>>,
    readers: Vec<RecordReader>,
    frames: Frames,
    spread: Spread,
}

impl Switch {
    pub fn new(placement: Arc<Placement>, router: u32, credit_bytes: u32) -> Self {
        let served = (0..).zip(&placement.router_of).filter(|(_, server)| **server == router);
        let (ranks, neighbours): (Vec<u32>, _) = (served.map(|(rank, _)| rank).collect(), placement.neighbours(router));
        let grids = placement.grids(router);
        let next_link = |goal: u32| {
            let steps = grids[0].iter().map(|stage| stage.target(stage.digit(goal)));
            let next = [goal].into_iter().chain(steps).find(|next| neighbours.binary_search(next).is_ok());
            next.and_then(|next| neighbours.binary_search(&next).ok()).unwrap_or(0) as u16
        };
        let mut outlets = Outlets {
            next_links: (0..placement.routers.len() as u32).map(next_link).collect(),
            to_ranks: defaults(ranks.len()),
            to_links: defaults(neighbours.len()),
            arrived: Vec::new(),
            is_urgent: false,
            legs: None,
            placement,
            router,
            ranks,
            neighbours,
        };
        let mut chunk_readers = defaults(outlets.neighbours.len());
        for (link, reader) in chunk_readers.iter_mut().enumerate() {
            if outlets.machine_over(link).is_some() {
                (outlets.to_links[link], *reader) = (Outgoing::sealed(), Some(ChunkReader::default()));
            }
        }
        Self {
            chunk_readers,
            intakes: defaults(outlets.ranks.len()),
            readers: defaults(outlets.neighbours.len()),
            frames: Frames::new(&outlets, credit_bytes),
            spread: Spread::new(&outlets, grids),
            outlets,
        }
    }

    /// Takes what a rank has written, as far as its credit goes. Returns how many bytes that was.
    pub fn read_rank(&mut self, port: usize, offered: &[u8]) -> io::Result<usize> {
        let (mut bytes, Self { outlets, intakes, frames, spread, .. }) = (offered, &mut *self);
        let intake = &mut intakes[port];
        while !bytes.is_empty() {
            let Some(frame) = &mut intake.frame else {
                let Some(head) = intake.head.take(&mut bytes) else { break };
                match head.kind() {
                    Some(Kind::Want) => frames.want(outlets, port, head)?,
                    Some(Kind::Frame) if head.bytes > 0 => intake.frame = Some(head),
                    _ => return Err(malformed()),
                }
                continue;
            };
            let part = &bytes[..bytes.len().min(frame.bytes as usize)];
            let taken = match frame.to {
                EVERYONE => spread.post(outlets, port, part, frame.bytes as usize).map(|()| part.len()),
                to => frames.send(outlets, port, to, part, frame.bytes as usize),
            }?;
            if taken == 0 {
                break;
            }
            frame.bytes -= take(&mut bytes, taken).len() as u64;
            intake.frame.take_if(|frame| frame.bytes == 0);
        }
        self.settle().map(|()| offered.len() - bytes.len())
    }

    /// Takes what has come over a link. Returns whether that was more than beats.
    pub fn read_link(&mut self, link: usize, mut bytes: &[u8]) -> io::Result<bool> {
        let (mut reader, mut has_news) = (std::mem::take(&mut self.readers[link]), false);
        while !bytes.is_empty() {
            let sound = match &mut self.chunk_readers[link] {
                Some(chunks) => chunks.take(&mut bytes)?,
                None => Some(std::mem::take(&mut bytes).into()),
            };
            // On a slow link, a part of a chunk is all that shows that the ranks are not in a deadlock.
            has_news |= sound.as_ref().is_none_or(|sound| !sound.is_empty());
            reader.take_all(sound.unwrap_or(Cow::Borrowed(&[])), |record| self.take_record(link, record))?;
        }
        self.readers[link] = reader;
        Ok(has_news)
    }

    fn take_record(&mut self, link: usize, record: Vec<u8>) -> io::Result<()> {
        let head = Head::of(&record);
        if matches!(head.kind(), Some(Kind::PartOfParcel | Kind::LastOfParcel)) {
            return self.spread.take_part(&mut self.outlets, link, record);
        }
        self.outlets.forward(self.outlets.router_of(head.to)?, record);
        self.settle()
    }

    /// Offers a rank's bytes to `write` until that takes no more. Returns whether it took any.
    pub fn write_rank(&mut self, port: usize, mut write: impl FnMut(&[u8]) -> usize) -> io::Result<bool> {
        let mut has_moved = false;
        while let Some(count) = self.outlets.to_ranks[port].front().map(&mut write).filter(|&count| count > 0) {
            has_moved = true;
            if let Some(record) = self.outlets.to_ranks[port].advance_front(count) {
                self.frames.note_taken(&mut self.outlets, Head::of(&record));
            }
        }
        self.settle().map(|()| has_moved)
    }

    /// A rank has left. Once its ring is drained, whoever still needs it is told. Returns whether this was news.
    pub fn note_departure(&mut self, port: usize, is_drained: bool) -> io::Result<bool> {
        let presence = if is_drained { Presence::Gone } else { Presence::Leaving };
        if std::mem::replace(&mut self.intakes[port].presence, presence) == presence {
            return Ok(false);
        }
        self.frames.discard(&mut self.outlets, port);
        if is_drained {
            let (rank, spreads) = (self.outlets.ranks[port], self.spread.posted_by(port));
            for router in 0..self.outlets.placement.routers.len() {
                let to = self.outlets.placement.routers[router].first_rank;
                self.outlets.forward(router as u32, Head::new(Kind::Gone, rank, to, spreads, 0).record());
            }
        }
        self.settle().map(|()| true)
    }

    /// A rank that the spread under way is waiting for, or else the first rank of a router that it is waiting for.
    pub fn awaited(&self) -> u32 {
        self.spread.awaited(&self.outlets)
    }

    fn settle(&mut self) -> io::Result<()> {
        while !self.outlets.arrived.is_empty() {
            for record in std::mem::take(&mut self.outlets.arrived) {
                let (head, outlets) = (Head::of(&record), &mut self.outlets);
                let port = outlets.port_of(head.to).ok_or_else(malformed)?;
                match head.kind() {
                    Some(Kind::Piece | Kind::LastPiece) => {
                        self.frames.receive(outlets, port, record, self.intakes[port].presence != Presence::Here)?
                    }
                    Some(Kind::Credit) => self.frames.repay(port, head)?,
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
