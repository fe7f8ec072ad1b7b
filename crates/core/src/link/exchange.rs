//! One exchange: frames out of one buffer, and frames into another.
//!
//! Only the frames that the exchange names are read. One that is early stays in its ring or at the router, which holds
//! its sender back. An exchange ends only when its frames have left the process, so the solver may then block anywhere
//! without blocking a partner.

use std::ops::Range;

use hashferry_router::{Port, credit_bytes};

use super::frame::{HEADER_BYTES, Header, Transfer};
use super::wait::Patience;
use super::{Label, Links};
use crate::limits::MAX_LANES;
use crate::memory::Buffer;
use crate::vector::prefetch_address;
use crate::{Error, Result};

impl Links {
    /// Starts to describe an exchange.
    pub fn begin(&mut self, label: Label) {
        (self.label, self.is_started) = (label, false);
        self.exchanges += 1;
        self.sends.clear();
        self.receives.clear();
    }

    /// Adds a piece of the outgoing buffer to the frame for `partner`.
    pub fn send(&mut self, partner: u32, piece: Range<usize>) {
        add_piece(&mut self.sends, &self.port, partner, piece);
    }

    /// Adds a piece of the incoming buffer to the frame from `partner`.
    pub fn receive(&mut self, partner: u32, piece: Range<usize>) {
        add_piece(&mut self.receives, &self.port, partner, piece);
    }

    /// Expects a frame of any size, which is appended to the incoming buffer.
    pub fn receive_unsized(&mut self, partner: u32) {
        self.receives.push(Transfer::new(&self.port, partner, None));
    }

    /// Where each frame of a completed exchange landed, in the order in which they were named.
    pub fn received(&self) -> impl Iterator<Item = (u32, Range<usize>)> + Clone {
        self.receives.iter().map(|transfer| (transfer.partner, transfer.pieces[0].clone()))
    }

    /// Whether frames for a partner go through routers.
    pub fn is_routed(&self, partner: u32) -> bool {
        self.port.ring_to(partner) == self.port.router_ring()
    }

    /// What frames take of a rank's credit.
    pub fn frame_bytes(frames: usize, payload_bytes: usize) -> usize {
        frames * HEADER_BYTES + payload_bytes
    }

    /// Frames that leave before their exchange must take less than this. A journal knows an exchange by its frames.
    pub fn early_bytes(&self) -> usize {
        let is_journaled = self.journal.is_replaying() || self.journal.recorded().is_some();
        if is_journaled { 0 } else { credit_bytes(self.size) as usize }
    }

    /// Describes an exchange of routed frames of the next ones, which then [leave them out](Self::drop_routed_sends).
    pub fn begin_early(&mut self, label: Label, frames: Vec<(u32, Range<usize>)>) {
        self.begin(label);
        self.sends.extend(frames.into_iter().map(|(partner, piece)| Transfer::new(&self.port, partner, Some(piece))));
    }

    pub fn drop_routed_sends(&mut self) {
        self.sends.retain(|transfer| transfer.ring != self.port.router_ring());
    }

    /// Sends what can be sent at once.
    pub fn start(&mut self, outgoing: &[u8]) {
        if !self.is_replaying() && self.write(outgoing) {
            self.port.wake_others();
        }
    }

    /// Blocks until every frame has left, and every frame has arrived.
    pub fn complete(&mut self, outgoing: &[u8], incoming: &mut Buffer<u8>) -> Result<()> {
        if self.sends.is_empty() && self.receives.is_empty() {
            return Ok(());
        }
        if self.is_replaying() {
            return self.replay(outgoing, incoming);
        }
        self.messages += self.sends.len() as u64;
        let mut patience = Patience::default();
        self.trace_begin();
        loop {
            let moved = self.write(outgoing) | self.read(incoming)?;
            if moved {
                self.trace_progress();
                self.port.wake_others();
            }
            if self.routed.is_idle() && self.sends.iter().chain(&self.receives).all(Transfer::is_done) {
                break;
            }
            self.wait(&mut patience, moved)?;
        }
        self.end_wait(&mut patience);
        self.record(outgoing, incoming);
        if self.tracer.is_some() { self.trace_end() } else { Ok(()) }
    }

    fn write(&mut self, outgoing: &[u8]) -> bool {
        if !std::mem::replace(&mut self.is_started, true) {
            for transfer in &mut self.sends {
                let payload_bytes = transfer.payload_bytes() as u64;
                let label = self.label.with_marks(self.shared.bits);
                transfer.header = Header { label, history: self.history, payload_bytes };
            }
            self.plan_routed();
        }
        let (mut moved, router) = (self.write_routed(outgoing), self.port.router_ring());
        for transfer in self.sends.iter_mut().filter(|transfer| transfer.ring != router && !transfer.is_done()) {
            moved |= transfer.write(&mut self.port, outgoing);
        }
        moved
    }

    fn read(&mut self, incoming: &mut Buffer<u8>) -> Result<bool> {
        let router = self.port.router_ring();
        for transfer in self.receives.iter().filter(|transfer| transfer.ring != router && transfer.moved == 0) {
            let bytes = if transfer.sized { transfer.bytes() } else { usize::MAX };
            self.port.prefetch(transfer.ring, bytes, prefetch_address);
        }
        let mut moved = self.read_routed(incoming)?;
        for index in 0..self.receives.len() {
            let transfer = &self.receives[index];
            if transfer.ring != router && !transfer.is_done() && self.port.available(transfer.ring) > 0 {
                moved |= self.read_frame(index, transfer.partner, usize::MAX, incoming)? > 0;
            }
        }
        Ok(moved)
    }

    /// Reads up to `most` bytes of a frame, and checks its header, which is `sender`'s. Returns how many it has read.
    pub(super) fn read_frame(
        &mut self,
        index: usize,
        sender: u32,
        most: usize,
        incoming: &mut Buffer<u8>,
    ) -> Result<usize> {
        let transfer = &mut self.receives[index];
        let lacked_header = transfer.moved < HEADER_BYTES;
        let count = transfer.read(&mut self.port, incoming, most);
        if !lacked_header || transfer.moved < HEADER_BYTES {
            return Ok(count);
        }
        let Header { label, history, payload_bytes } = transfer.header;
        let (label, marks) = label.split_marks();
        if label != self.label || (transfer.sized && payload_bytes != transfer.payload_bytes() as u64) {
            let expected_bytes = transfer.payload_bytes();
            return Err(self.out_of_step(sender, label, payload_bytes, expected_bytes));
        }
        if history != self.history {
            return Err(self.diverged(sender, marks));
        }
        if transfer.sized {
            return Ok(count);
        }
        transfer.place(payload_bytes, incoming)?;
        // The payload usually came with the header.
        Ok(count + transfer.read(&mut self.port, incoming, most - count))
    }

    #[cold]
    pub(super) fn lost(&mut self, partner: u32) -> Error {
        let detail = "it has left the job".to_owned();
        self.fail(Error::PartnerLost { rank: self.rank, partner, round: self.label.round, detail })
    }

    #[cold]
    fn diverged(&mut self, partner: u32, marks: u32) -> Error {
        let (rank, mine, names) = (self.rank, self.label, self.shared.differing(marks).join(" and "));
        if !names.is_empty() {
            return self.fail(Error::Usage(format!(
                "rank {rank} and rank {partner} are both {mine}, but differ in the shared variable {names}; \
                 one that may differ is a `sum` or a rank's `own`"
            )));
        }
        self.fail(Error::Usage(format!(
            "rank {rank} and rank {partner} are both {mine}, but have used different types of value or different \
             operations, shapes or hashes, or have not retained, joined or followed the same routes in the same order, \
             or set the same radix, or differ in a shared variable or in the result of a step"
        )))
    }

    #[cold]
    fn out_of_step(&mut self, partner: u32, theirs: Label, sent_bytes: u64, expected_bytes: usize) -> Error {
        let (rank, mine) = (self.rank, self.label);
        self.fail(Error::Usage(if theirs == mine {
            format!("rank {partner} sent {sent_bytes} bytes where rank {rank} expects {expected_bytes}, {mine}")
        } else {
            format!("the ranks are out of step: rank {rank} is {mine}, but rank {partner} is {theirs}")
        }))
    }

    /// Tells the supervisor, if there is one, and returns its verdict in place of the error.
    pub fn fail(&mut self, error: Error) -> Error {
        match &self.supervisor {
            Some(supervisor) => supervisor.fail(error),
            None => error,
        }
    }
}

/// Only a frame that goes both ways has two pieces, and those have few partners.
fn add_piece(transfers: &mut Vec<Transfer>, port: &Port, partner: u32, piece: Range<usize>) {
    match transfers.iter_mut().take(MAX_LANES).find(|transfer| transfer.partner == partner) {
        Some(transfer) => transfer.pieces[1] = piece,
        None => transfers.push(Transfer::new(port, partner, Some(piece))),
    }
}
