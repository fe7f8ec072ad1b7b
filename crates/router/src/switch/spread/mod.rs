//! The spread: a sparse exchange of all ranks with all.
//!
//! A rank's frame stays in its box, and so does its result. Once all of its ranks have posted, a router begins the
//! [transfer]. It sends one *hop message* to each neighbour of each hop of a grid, in small parts. A part holds
//! [bundles](bundle), which relays pass on whole. Nobody ends a spread before all have posted, so a neighbour is at most
//! one spread ahead.

mod bundle;
mod choice;
mod frame;
mod hop;
mod inbox;
mod news;
mod transfer;
mod ways;

use std::io;

use self::choice::Choice;
pub(super) use self::frame::Frame;
use self::transfer::{Plan, Transfer};
use super::{Outlets, Record, defaults};
use crate::limits::Allowance;
use crate::placement::RouterStage;
use crate::shared::Stretch;
use crate::wire::{Head, Kind, malformed};

/// Mistakes that the simulation must notice.
#[cfg(test)]
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Bug {
    /// A relay says that it is ready before its own targets have.
    HastyRelay,
    /// A router with much to send does not tell its targets so.
    SilentSender,
    /// A relay reads on, whatever its links have yet to take.
    GreedyRelay,
}

/// What one rank has handed over for the next transfer.
#[derive(Default)]
struct Handover {
    frame: Option<Frame>,
    /// Where the rank would like its result.
    room: Option<Stretch>,
}

pub(super) struct Spread {
    plans: [Plan; 2],
    choice: Choice,
    pub allowance: Allowance,
    room_bytes: u64,
    /// The spreads that have ended. It wraps around.
    number: u32,
    handovers: Vec<Handover>,
    /// What has come for the next transfer, each with its link. Senders keep it [small](Allowance::early_bytes).
    early: Vec<(usize, Record)>,
    transfer: Option<Transfer>,
    /// The word of the rank that has left after the fewest spreads.
    departure: Option<Head>,
}

impl Spread {
    pub fn new(outlets: &Outlets, grids: [Vec<RouterStage>; 2], room_bytes: u64) -> Self {
        Self {
            choice: Choice::new(&grids),
            plans: grids.map(|stages| Plan::new(outlets, stages)),
            allowance: Allowance::fitted(&outlets.placement, 0, room_bytes),
            room_bytes,
            number: 0,
            handovers: defaults(outlets.ranks.len()),
            early: Vec::new(),
            transfer: None,
            departure: None,
        }
    }

    /// Notes where a rank would like the result of the spread that it is about to post.
    pub fn offer(&mut self, port: usize, room: Stretch) {
        self.handovers[port].room = Some(room);
    }

    pub fn post(&mut self, outlets: &mut Outlets, port: usize, frame: Frame) -> io::Result<()> {
        if self.has_posted(port) {
            return Err(malformed());
        }
        self.handovers[port].frame = Some(frame);
        self.report_departure(outlets, port);
        if self.handovers.iter().any(|one| one.frame.is_none()) {
            return Ok(());
        }
        // The simulation has one of its own.
        if !cfg!(test) {
            let rank_bytes = outlets.lenders.iter().map(|lender| lender.tally().peak_bytes()).min();
            self.allowance = Allowance::fitted(&outlets.placement, rank_bytes.unwrap_or(0), self.room_bytes);
        }
        let handovers = self.handovers.iter_mut().map(std::mem::take).filter_map(|one| Some((one.frame?, one.room)));
        let transfer = self.transfer.insert(Transfer::new(
            outlets,
            (&self.plans[self.choice.grid()], self.allowance),
            self.number,
            handovers,
        ));
        std::mem::take(&mut self.early).into_iter().try_for_each(|(link, record)| transfer.take(outlets, link, &record))
    }

    /// Takes a record that another router has sent for a spread.
    pub fn take(&mut self, outlets: &mut Outlets, link: usize, record: Record) -> io::Result<()> {
        let head = record.head();
        let spreads_ahead = head.from.wrapping_sub(self.number) as i32;
        match (spreads_ahead, &mut self.transfer) {
            (0, Some(transfer)) => return transfer.take(outlets, link, &record),
            (0, None) | (1, Some(_)) => self.early.push((link, record)),
            // It has crossed the end of a hop message that did not need it.
            (..0, _) if head.kind() == Some(Kind::Ready) => {}
            _ => return Err(malformed()),
        }
        Ok(())
    }

    /// Takes the next steps of the transfer, up to about one write's worth. Returns whether there were any.
    pub fn advance(&mut self, outlets: &mut Outlets, buffer: &mut Vec<u8>) -> io::Result<bool> {
        let Some(transfer) = &mut self.transfer else { return Ok(false) };
        buffer.resize(self.allowance.read_bytes, 0);
        let has_moved = transfer.advance(outlets, buffer)?;
        let Some(transfer) = self.transfer.take_if(|transfer| transfer.is_over()) else { return Ok(has_moved) };
        self.choice.note(transfer.deliver(outlets)?);
        self.number = self.number.wrapping_add(1);
        Ok(true)
    }

    pub fn is_under_way(&self) -> bool {
        self.transfer.is_some()
    }

    /// Whether there is room for what a link may bring.
    pub fn may_read(&self, outlets: &Outlets, link: usize) -> bool {
        self.transfer.as_ref().is_none_or(|transfer| transfer.ways.may_read(outlets, link))
    }

    fn has_posted(&self, port: usize) -> bool {
        self.transfer.is_some() || self.handovers[port].frame.is_some()
    }

    pub fn posted_by(&self, port: usize) -> u32 {
        self.number.wrapping_add(self.has_posted(port).into())
    }

    pub fn mourn(&mut self, outlets: &mut Outlets, departure: Head) {
        let spreads_to_go = |gone: Head| gone.number.wrapping_sub(self.number) as i32;
        if self.departure.is_none_or(|earlier| spreads_to_go(departure) < spreads_to_go(earlier)) {
            self.departure = Some(departure);
            (0..self.handovers.len()).for_each(|port| self.report_departure(outlets, port));
        }
    }

    /// Tells a rank that has posted if the spread can never end.
    fn report_departure(&self, outlets: &mut Outlets, port: usize) {
        if let Some(departure) = self.departure.filter(|gone| gone.number == self.number)
            && self.has_posted(port)
        {
            outlets.to_ranks[port].push(departure);
        }
    }

    pub fn awaited(&self, outlets: &Outlets) -> u32 {
        match &self.transfer {
            Some(transfer) => transfer.awaited_link().map_or(outlets.ranks[0], |link| outlets.first_rank_over(link)),
            None => outlets.ranks[self.handovers.iter().position(|one| one.frame.is_none()).unwrap_or(0)],
        }
    }

    /// What it holds of the ranks' traffic.
    #[cfg(test)]
    pub fn held_bytes(&self) -> usize {
        let early_bytes: usize = self.early.iter().map(|(_, record)| record.bytes()).sum();
        early_bytes + self.transfer.as_ref().map_or(0, |transfer| transfer.ways.held_bytes())
    }
}
