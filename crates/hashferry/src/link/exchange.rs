//! One exchange: frames out of one buffer, and frames into another.
//!
//! Only the links that the exchange names are read. Data that is early stays in the kernel or in the ring, which
//! holds its sender back, so no link needs a buffer of its own. An exchange ends only when its frames have left the
//! process, so the solver may then block anywhere without blocking a partner.

use std::io::{self, IoSlice, IoSliceMut};
use std::ops::Range;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::fence;

use xxhash_rust::xxh3::xxh3_64_with_seed;
use zerocopy::IntoBytes;

use super::frame::{HEADER_BYTES, Header, Transfer};
use super::stream::Link;
use super::wait::Patience;
use super::{Label, Links, find};
use crate::memory::Buffer;
use crate::{Error, Result};

impl Links {
    /// Starts to describe an exchange.
    pub fn begin(&mut self, label: Label) {
        self.label = label;
        self.exchanges += 1;
        self.sends.clear();
        self.receives.clear();
    }

    /// Adds a piece of the outgoing buffer to the frame for `partner`.
    pub fn send(&mut self, partner: u32, piece: Range<usize>) {
        add_piece(&mut self.sends, partner, piece);
    }

    /// Adds a piece of the incoming buffer to the frame from `partner`.
    pub fn receive(&mut self, partner: u32, piece: Range<usize>) {
        add_piece(&mut self.receives, partner, piece);
    }

    /// Expects a frame of any size, which is appended to the incoming buffer.
    pub fn receive_unsized(&mut self, partner: u32) {
        self.receives.push(Transfer::new(partner, None));
    }

    /// Where each frame of a completed exchange landed, in the order in which they were named.
    pub fn received(&self) -> impl Iterator<Item = (u32, Range<usize>)> + Clone {
        self.receives.iter().map(|transfer| (transfer.partner, transfer.pieces[0].clone()))
    }

    /// Sends what can be sent at once.
    pub fn start(&mut self, outgoing: &[u8]) -> Result<()> {
        if !self.is_replaying() && self.write(outgoing)? {
            self.wake_partners();
        }
        Ok(())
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
        // With several partners, one poll is cheaper than a failed read of each.
        let read_at_once = self.receives.len() == 1;
        self.receives.iter_mut().for_each(|transfer| transfer.ready = read_at_once);
        let mut patience = Patience::default();
        loop {
            let moved = self.write(outgoing)? | self.read(incoming)?;
            if moved {
                self.wake_partners();
            }
            if self.sends.iter().chain(&self.receives).all(Transfer::is_done) {
                break;
            }
            self.wait(&mut patience, moved)?;
        }
        self.end_wait(&mut patience);
        self.record(outgoing, incoming);
        Ok(())
    }

    fn write(&mut self, outgoing: &[u8]) -> Result<bool> {
        let mut moved = false;
        for transfer in self.sends.iter_mut().filter(|transfer| !transfer.is_done()) {
            let Some(link) = find(&mut self.open, transfer.partner) else { continue };
            if transfer.ready || link.ring.is_some() {
                let payload_bytes = transfer.payload_bytes() as u64;
                transfer.header = Header { label: self.label, history: self.history, payload_bytes };
                let [header, first, second] = transfer.remaining();
                let pieces = [&transfer.header.as_bytes()[header], &outgoing[first], &outgoing[second]];
                match link.write(&pieces.map(IoSlice::new)) {
                    Ok(bytes) => moved |= advance(transfer, bytes),
                    Err(error) => {
                        let partner = transfer.partner;
                        return Err(self.lost(partner, &error));
                    }
                }
            }
        }
        Ok(moved)
    }

    /// A fence waits for every write before it, so one for all rings lets their cache misses overlap.
    fn wake_partners(&mut self) {
        if self.has_rings() {
            fence(SeqCst);
            for transfer in self.sends.iter().chain(&self.receives) {
                find(&mut self.open, transfer.partner).into_iter().for_each(Link::wake);
            }
        }
    }

    fn prefetch_rings(&mut self) {
        for transfer in self.receives.iter().filter(|transfer| transfer.moved == 0) {
            if let Some(ring) = find(&mut self.open, transfer.partner).and_then(|link| link.ring.as_ref()) {
                ring.prefetch(if transfer.sized { HEADER_BYTES + transfer.payload_bytes() } else { usize::MAX });
            }
        }
    }

    fn read(&mut self, incoming: &mut Buffer<u8>) -> Result<bool> {
        if self.has_rings() {
            self.prefetch_rings();
        }
        let mut moved = false;
        let mut index = 0;
        while let Some(transfer) = self.receives.get_mut(index) {
            index += 1;
            if transfer.is_done() {
                continue;
            }
            let Some(link) = find(&mut self.open, transfer.partner) else { continue };
            if !transfer.ready && link.ring.is_none() {
                continue;
            }
            let [header, first, second] = transfer.remaining();
            let lacked_header = !header.is_empty();
            let (front, back) = incoming.split_at_mut(second.start);
            let pieces = [&mut transfer.header.as_mut_bytes()[header], &mut front[first], &mut back[..second.len()]];
            let partner = transfer.partner;
            match link.read(&mut pieces.map(IoSliceMut::new)) {
                Ok(bytes) => moved |= advance(transfer, bytes),
                Err(error) => return Err(self.lost(partner, &error)),
            }
            if !lacked_header || transfer.moved < HEADER_BYTES {
                continue;
            }
            let Header { label, history, payload_bytes } = transfer.header;
            if label != self.label || (transfer.sized && payload_bytes != transfer.payload_bytes() as u64) {
                let expected_bytes = transfer.payload_bytes();
                return Err(self.out_of_step(partner, label, payload_bytes, expected_bytes));
            }
            if history != self.history {
                let (rank, mine) = (self.rank, self.label);
                return Err(self.fail(Error::Usage(format!(
                    "rank {rank} and rank {partner} are both {mine}, but have not retained, joined or followed the \
                     same routes in the same order, or set the same radix"
                ))));
            }
            if !transfer.sized {
                place(transfer, payload_bytes, incoming)?;
                // The payload usually came with the header.
                index -= 1;
            }
        }
        Ok(moved)
    }

    #[cold]
    pub(super) fn lost(&mut self, partner: u32, error: &io::Error) -> Error {
        self.fail(Error::PartnerLost { rank: self.rank, partner, round: self.label.round, detail: error.to_string() })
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

    /// Tells the agent, if there is one, and returns its verdict in place of the error.
    pub fn fail(&mut self, error: Error) -> Error {
        match &mut self.agent {
            Some(agent) => agent.fail(error),
            None => error,
        }
    }

    fn is_replaying(&self) -> bool {
        self.journal.is_replaying() && !self.label.is_collective()
    }

    /// Tells one exchange from another, so that a journal is never applied to the wrong one.
    fn signature(&self, outgoing: &[u8]) -> u64 {
        let pieces = self.sends.iter().flat_map(|transfer| transfer.pieces.clone());
        pieces
            .fold(xxh3_64_with_seed(self.label.as_bytes(), 0), |seed, piece| xxh3_64_with_seed(&outgoing[piece], seed))
    }

    fn record(&mut self, outgoing: &[u8], incoming: &[u8]) {
        if self.label.is_collective() {
            return;
        }
        let bytes = 8 + self.receives.iter().map(|transfer| 8 + transfer.payload_bytes()).sum::<usize>();
        if self.journal.admit(bytes) {
            self.journal.write(self.signature(outgoing).as_bytes());
            for transfer in &self.receives {
                self.journal.write((transfer.payload_bytes() as u64).as_bytes());
                transfer.pieces.iter().for_each(|piece| self.journal.write(&incoming[piece.clone()]));
            }
        }
    }

    /// Takes the incoming frames from the journal. The partners have theirs, so nothing is sent.
    fn replay(&mut self, outgoing: &[u8], incoming: &mut Buffer<u8>) -> Result<()> {
        let signature = self.signature(outgoing);
        let agent = self.agent.as_mut().expect("only an agent hands out a journal");
        let mut word = 0u64;
        self.journal.read(agent, word.as_mut_bytes())?;
        if word != signature {
            return Err(Error::Usage(format!(
                "rank {} is {}, and sends something else than before it was resumed; \
                 after a safe point, a solver must run the same rounds with the same data every time",
                self.rank, self.label
            )));
        }
        for transfer in &mut self.receives {
            self.journal.read(agent, word.as_mut_bytes())?;
            if !transfer.sized {
                place(transfer, word, incoming)?;
            }
            for piece in transfer.pieces.clone() {
                self.journal.read(agent, &mut incoming[piece])?;
            }
        }
        Ok(())
    }
}

fn add_piece(transfers: &mut Vec<Transfer>, partner: u32, piece: Range<usize>) {
    match transfers.iter_mut().find(|transfer| transfer.partner == partner) {
        Some(transfer) => transfer.pieces[1] = piece,
        None => transfers.push(Transfer::new(partner, Some(piece))),
    }
}

fn advance(transfer: &mut Transfer, bytes: usize) -> bool {
    transfer.moved += bytes;
    transfer.ready = bytes > 0;
    bytes > 0
}

/// Makes room for a frame at the end of the buffer.
fn place(transfer: &mut Transfer, payload_bytes: u64, incoming: &mut Buffer<u8>) -> Result<()> {
    let start = incoming.len();
    incoming.extend_by(payload_bytes as usize)?;
    transfer.pieces = [start..incoming.len(), incoming.len()..incoming.len()];
    transfer.sized = true;
    Ok(())
}
