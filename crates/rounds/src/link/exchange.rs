//! One exchange: frames out of one buffer, and frames into another.
//!
//! Only the frames that the exchange names are read. One that is early stays in its ring or at the router, which holds
//! its sender back. An exchange ends only when its frames have left the process, so the solver may then block anywhere
//! without blocking a partner.
//!
//! A second exchange may [follow](Links::follow) before the first is complete. It sends from the same buffer, and
//! receives into another.

use std::ops::Range;

use hashferry_router::Port;
use hashferry_router::wire::{EVERYONE, Riders, SheafLane};

use super::frame::{HEADER_BYTES, Header, Transfer};
use super::wait::Patience;
use super::{Label, Links, sheaves};
use crate::limits::MAX_LANES;
use crate::memory::Buffer;
use crate::vector::prefetch_address;
use crate::{Error, Result};

/// A number of frames each way.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Counts {
    pub sends: usize,
    pub receives: usize,
}

/// The incoming buffers of an exchange, and of one that follows it.
pub(super) struct Inboxes<'a> {
    first: &'a mut Buffer<u8>,
    first_receives: usize,
    second: Option<&'a mut Buffer<u8>>,
}

impl Inboxes<'_> {
    pub fn of(&mut self, receive: usize) -> &mut Buffer<u8> {
        self.second.as_deref_mut().filter(|_| receive >= self.first_receives).unwrap_or(self.first)
    }
}

impl Links {
    /// Starts to describe an exchange.
    pub fn begin(&mut self, label: Label) {
        (self.label, self.routed.is_giving, self.routed.awaits_all_loans) = (label, false, false);
        (self.started, self.due, self.first_wish, self.routed.next, self.sheaf_lanes) = Default::default();
        self.exchanges += 1;
        self.sends.clear();
        self.receives.clear();
    }

    /// Describes a spread of a frame in the outgoing buffer. The incoming one must be empty.
    pub fn begin_spread(&mut self, label: Label, riders: Riders, frame: Range<usize>) {
        self.begin(label);
        self.routed.riders = riders;
        self.port.tally().show_peak(self.router_share.budget().peak_bytes());
        self.send(EVERYONE, frame);
        self.receive_unsized(EVERYONE);
    }

    /// Adds a piece of the outgoing buffer to the frame for `partner`.
    pub fn send(&mut self, partner: u32, piece: Range<usize>) {
        add_piece(&mut self.sends, &mut self.sheaf_lanes, &self.port, partner, piece);
    }

    /// Adds a piece of the incoming buffer to the frame from `partner`.
    pub fn receive(&mut self, partner: u32, piece: Range<usize>) {
        add_piece(&mut self.receives, &mut self.sheaf_lanes, &self.port, partner, piece);
    }

    /// Adds a whole frame, also if `partner` is sent others.
    pub fn send_frame(&mut self, partner: u32, payload: Range<usize>) {
        self.sends.push(Transfer::new(&self.port, partner, Some(payload)));
    }

    /// Expects a whole frame, also if `partner` sends others.
    pub fn receive_frame(&mut self, partner: u32, payload: Range<usize>) {
        self.receives.push(Transfer::new(&self.port, partner, Some(payload)));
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

    /// Frames that leave before their exchange must take less than this.
    pub fn credit_bytes(&self) -> usize {
        self.port.credit_bytes() as usize
    }

    /// Lets the routers keep early frames of this round in the places of those that they have sent, if `outgoing` lies in
    /// a box. Up to [`MAX_WAITING_LOANS`](hashferry_router::MAX_WAITING_LOANS) frames may then leave early.
    pub fn give(&mut self, outgoing: &[u8]) {
        self.routed.is_giving = self.port.boxes().is_some_and(|boxes| boxes.span_from(outgoing.as_ptr()).is_some());
    }

    /// Makes an exchange wait for the loans of one that follows it too, since those are only counted. Its own part of the
    /// outgoing buffer is then free once it is complete.
    pub(crate) fn await_all_loans(&mut self) {
        self.routed.awaits_all_loans = true;
    }

    pub(crate) fn is_giving(&self) -> bool {
        self.routed.is_giving
    }

    /// The frames from here on belong to a second exchange with the same label. The first must have been started.
    pub fn follow(&mut self) {
        self.due = Some(self.counts());
    }

    /// Sends what can be sent at once. Neither buffer may change until the exchange is complete.
    pub fn start(&mut self, outgoing: &[u8], incoming: &Buffer<u8>) {
        if !self.is_replaying() {
            self.plan(outgoing, incoming);
            if self.write(outgoing) {
                self.port.wake_others();
            }
        }
    }

    /// Blocks until every frame has left, and every frame has arrived.
    pub fn complete(&mut self, outgoing: &[u8], incoming: &mut Buffer<u8>) -> Result<()> {
        if self.counts() == Counts::default() {
            return Ok(());
        }
        if self.is_replaying() {
            return self.replay(outgoing, incoming);
        }
        self.plan(outgoing, incoming);
        self.run(outgoing, Inboxes { first: incoming, first_receives: self.receives.len(), second: None })?;
        self.record(outgoing, incoming);
        Ok(())
    }

    /// Completes an exchange that has been started, and is in no journal. If another follows, that one is the first from
    /// then on, and the outgoing buffer is still in use.
    pub fn complete_first(&mut self, outgoing: &[u8], [first, second]: [&mut Buffer<u8>; 2]) -> Result<()> {
        let Counts { sends, receives } = self.due();
        self.run(outgoing, Inboxes { first, first_receives: receives, second: Some(second) })?;
        self.sends.drain(..sends);
        self.receives.drain(..receives);
        (self.started, self.due, self.first_wish) =
            (self.counts(), None, self.first_wish.wrapping_add(receives as u32));
        self.routed.forget_first(Counts { sends, receives });
        Ok(())
    }

    fn counts(&self) -> Counts {
        Counts { sends: self.sends.len(), receives: self.receives.len() }
    }

    /// The frames of the first exchange.
    pub(super) fn due(&self) -> Counts {
        self.due.unwrap_or(self.counts())
    }

    /// Prepares the frames that have been added since the last call.
    fn plan(&mut self, outgoing: &[u8], incoming: &Buffer<u8>) {
        let (first, label) = (self.started, self.label.with_marks(self.shared.bits));
        if first != self.counts() {
            for transfer in &mut self.sends[first.sends..] {
                transfer.header =
                    Header { label, history: self.history, payload_bytes: transfer.payload_bytes() as u64 };
            }
            self.plan_routed(first, outgoing, incoming);
            self.started = self.counts();
        }
    }

    fn run(&mut self, outgoing: &[u8], mut inboxes: Inboxes<'_>) -> Result<()> {
        let (due, mut patience) = (self.due(), Patience::default());
        self.messages += self.sends[..due.sends].iter().map(|send| send.lanes.len().max(1) as u64).sum::<u64>();
        self.trace_begin();
        loop {
            let moved = self.write(outgoing) | self.read(&mut inboxes)?;
            if moved {
                self.trace_progress();
                self.port.wake_others();
            }
            let mut frames = self.receives[..due.receives].iter().chain(&self.sends[..due.sends]);
            if (self.due.is_some() || !self.routed.is_busy()) && !self.awaits_loans() && frames.all(Transfer::is_done) {
                break;
            }
            self.wait(&mut patience, moved)?;
        }
        self.let_router_start();
        self.end_wait(&mut patience);
        if self.due.is_none() {
            self.end_lending();
        }
        if self.tracer.is_some() && due != Counts::default() { self.trace_end() } else { Ok(()) }
    }

    fn write(&mut self, outgoing: &[u8]) -> bool {
        if self.port.ring_count() == 1 {
            return self.write_routed(outgoing);
        }
        // A bit for each ring on which no later frame may move.
        let (mut moved, mut taken) =
            (self.routed.is_writing() && self.write_routed(outgoing), 1u64 << self.port.router_ring());
        for transfer in &mut self.sends {
            if taken >> transfer.ring & 1 == 0 && !transfer.is_done() {
                moved |= transfer.write(&mut self.port, outgoing);
                taken |= u64::from(!transfer.is_done()) << transfer.ring;
            }
        }
        moved
    }

    fn read(&mut self, inboxes: &mut Inboxes<'_>) -> Result<bool> {
        if self.port.ring_count() == 1 {
            return self.read_routed(inboxes);
        }
        let router = self.port.router_ring();
        for transfer in self.receives.iter().filter(|transfer| transfer.ring != router && transfer.moved == 0) {
            let bytes = if transfer.sized { transfer.bytes() } else { usize::MAX };
            self.port.prefetch(transfer.ring, bytes, prefetch_address);
        }
        let (mut moved, mut taken) = (self.routed.is_busy() && self.read_routed(inboxes)?, 1u64 << router);
        for index in 0..self.receives.len() {
            let transfer @ &Transfer { ring, partner, .. } = &self.receives[index];
            if taken >> ring & 1 == 0 && !transfer.is_done() {
                if self.port.available(ring) > 0 {
                    moved |= self.read_frame(index, partner, usize::MAX, inboxes.of(index))? > 0;
                }
                taken |= u64::from(!self.receives[index].is_done()) << ring;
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
        self.check_header(index, sender)?;
        let transfer = &mut self.receives[index];
        if transfer.sized {
            return Ok(count);
        }
        let bytes = transfer.header.payload_bytes;
        let start = match self.routed.room_start {
            Some(start) => start.saturating_add(self.port.tally().claim(bytes, u64::MAX).unwrap_or(u64::MAX) as usize),
            None => incoming.len(),
        };
        transfer.place(start, bytes, incoming)?;
        // The payload usually came with the header.
        Ok(count + transfer.read(&mut self.port, incoming, most - count))
    }

    #[inline]
    pub(super) fn check_header(&mut self, index: usize, sender: u32) -> Result<()> {
        let transfer = &self.receives[index];
        let Header { label, history, payload_bytes } = transfer.header;
        let (label, marks) = label.split_marks();
        if label != self.label || (transfer.sized && payload_bytes != transfer.payload_bytes() as u64) {
            let expected_bytes = transfer.payload_bytes();
            return Err(self.out_of_step(sender, label, payload_bytes, expected_bytes));
        }
        if history == self.history { Ok(()) } else { Err(self.diverged(sender, marks)) }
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
fn add_piece(
    transfers: &mut Vec<Transfer>,
    lanes: &mut Option<Vec<SheafLane>>,
    port: &Port,
    partner: u32,
    piece: Range<usize>,
) {
    if let Some(lanes) = lanes {
        return sheaves::bind(transfers, lanes, port, partner, piece);
    }
    match transfers.iter_mut().take(MAX_LANES).find(|transfer| transfer.partner == partner) {
        Some(transfer) => transfer.pieces[1] = piece,
        None => transfers.push(Transfer::new(port, partner, Some(piece))),
    }
}
