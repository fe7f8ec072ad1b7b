//! The frames of an exchange that go through the router.
//!
//! A small frame is copied through the ring, behind a head. A large one that lies in a box is *lent*: the ring carries
//! only its place. Likewise a wish offers a place in a box, and the router either fills that or uses the ring.

use hashferry_router::LENT_BYTES;
use hashferry_router::wire::{
    EVERYONE, HEAD_BYTES, Head, Kind, Landed, Lent, LentPost, Riders, SheafLane, Span, TERMS_BYTES, marks,
};
use zerocopy::{FromZeros, IntoBytes};

use super::Links;
use super::exchange::{Counts, Inboxes};
use super::frame::{Header, Transfer};
use crate::memory::Buffer;
use crate::{Error, Result};

/// Heads are written in groups of about this size.
const HEADS_BYTES: usize = 1 << 10;

#[derive(Default)]
pub(super) struct Routed {
    /// Heads and places that are yet to be written, from `written` on.
    heads: Vec<u8>,
    written: usize,
    /// The first of the exchange's frames that have no head yet.
    pub next: Counts,
    /// How many routed ones have none.
    unannounced: Counts,
    /// The last send that has a head is being copied into the ring.
    is_copying: bool,
    /// The receives that remain.
    receives: usize,
    /// The record that is being read, with the bytes that it still lacks.
    record: Head,
    /// The records so far that have ended a frame. It wraps around.
    ended_frames: u32,
    outbox: Option<Span>,
    /// For this exchange, and the one that follows.
    inboxes: [Option<Span>; 2],
    /// Where in the incoming buffer the frames of unknown size start, if the router may place some of them.
    pub room_start: Option<usize>,
    /// The frames that have been lent. It wraps around.
    lent: u32,
    /// The router may be using a box.
    pub is_lending: bool,
    pub is_giving: bool,
    pub awaits_all_loans: bool,
    /// Those of the spread under way.
    pub riders: Riders,
}

impl Routed {
    pub fn is_writing(&self) -> bool {
        !self.heads.is_empty() || self.is_copying || self.unannounced != Counts::default()
    }

    /// Whether something has yet to pass through the ring.
    pub fn is_busy(&self) -> bool {
        self.is_writing() || self.receives > 0
    }

    pub fn is_idle(&self) -> bool {
        !self.is_busy() && !self.is_lending
    }

    /// The first of two exchanges, which had these frames, is over.
    pub fn forget_first(&mut self, Counts { sends, receives }: Counts) {
        self.next.sends = self.next.sends.saturating_sub(sends);
        self.next.receives = self.next.receives.saturating_sub(receives);
        self.inboxes = [self.inboxes[1], None];
    }

    fn push(&mut self, kind: Kind, [from, to, number]: [u32; 3], body: &[u8]) {
        self.heads.extend_from_slice(Head::new(kind, from, to, number, body.len()).as_bytes());
        self.heads.extend_from_slice(body);
    }

    fn push_sheaf(&mut self, kind: Kind, names: [u32; 3], (header, lanes): (Header, &[SheafLane]), payloads: &[u8]) {
        let (terms, count) = (&header.as_bytes()[..TERMS_BYTES], lanes.len() as u16);
        self.push(kind, names, &[terms, count.as_bytes(), lanes.as_bytes(), payloads].concat());
    }
}

impl Links {
    /// Takes on the routed ones of the frames from `first` on.
    pub(super) fn plan_routed(&mut self, first: Counts, outgoing: &[u8], incoming: &Buffer<u8>) {
        let (routed, ring) = (&mut self.routed, self.port.router_ring());
        let [mut sends, mut receives] = [&self.sends[first.sends..], &self.receives[first.receives..]]
            .map(|transfers| transfers.iter().filter(move |transfer| transfer.ring == ring));
        let wishes = receives.clone().count();
        routed.unannounced.sends += sends.clone().count();
        (routed.unannounced.receives, routed.receives) =
            (routed.unannounced.receives + wishes, routed.receives + wishes);
        if routed.unannounced.sends > 0 {
            self.port.tally().show_round(self.label.round);
        }

        let Some(boxes) = self.port.boxes() else { return };
        if sends.any(|send| routed.is_giving || send.payload_bytes() >= LENT_BYTES) {
            routed.outbox = boxes.span_from(outgoing.as_ptr());
        }
        // The router may touch only the pages that the budget has paid for. But it would have to hold what a spread brings
        // beyond those, so that goes into the box as well, and is charged when it has come.
        let is_spread = receives.clone().any(|one| one.partner == EVERYONE);
        let paid_bytes = if is_spread { u64::MAX } else { incoming.charged_bytes() };
        let has_room = receives.clone().any(|one| !one.sized) && paid_bytes >= (incoming.len() + LENT_BYTES) as u64;
        let is_offered = has_room || receives.any(|receive| receive.payload_bytes() >= LENT_BYTES);
        let inbox =
            incoming.box_span().filter(|_| is_offered).map(|all| Span { bytes: all.bytes.min(paid_bytes), ..all });
        routed.inboxes[usize::from(self.due.is_some())] = inbox;
        if has_room && inbox.is_some() {
            routed.room_start = Some(incoming.len());
            self.port.tally().clear_room();
        }
        for span in routed.outbox.into_iter().chain(inbox) {
            routed.is_lending = true;
            boxes.lend(span);
        }
    }

    /// Tells the router how many frames the exchange lacks, so that it wakes this rank once for all of them.
    pub(super) fn want_frames(&self) {
        let is_counted =
            |one: &&Transfer| one.ring == self.port.router_ring() && one.partner != EVERYONE && one.lanes.is_empty();
        let lacking = self.receives[..self.due().receives].iter().filter(is_counted).filter(|one| !one.is_done());
        self.port.tally().want_frames(self.routed.ended_frames.wrapping_add(lacking.count() as u32));
    }

    /// Whether some lent frame has not come back.
    pub(super) fn has_loans(&self) -> bool {
        self.routed.is_lending && self.port.tally().returned() != self.routed.lent
    }

    /// Whether the exchange must wait for that.
    pub(super) fn awaits_loans(&self) -> bool {
        (self.due.is_none() || self.routed.awaits_all_loans) && self.has_loans()
    }

    /// For when all frames have arrived, and all loans are back.
    pub(super) fn end_lending(&mut self) {
        let routed = &mut self.routed;
        if let Some(boxes) = self.port.boxes().filter(|_| std::mem::take(&mut routed.is_lending)) {
            (routed.outbox, routed.inboxes, routed.room_start) = Default::default();
            boxes.end_loans();
        }
    }

    pub(super) fn write_routed(&mut self, outgoing: &[u8]) -> bool {
        let mut moved = false;
        while self.routed.is_writing() {
            let Routed { heads, written, is_copying, next, .. } = &mut self.routed;
            let count = self.port.write(self.port.router_ring(), &[&heads[*written..]]);
            (*written, moved) = (*written + count, moved | (count > 0));
            if *written < heads.len() {
                break;
            }
            heads.clear();
            *written = 0;
            if *is_copying {
                let send = &mut self.sends[next.sends - 1];
                moved |= send.write(&mut self.port, outgoing);
                if !send.is_done() {
                    break;
                }
                *is_copying = false;
            }
            // Wishes go first, or two senders could block each other.
            while self.routed.heads.len() < HEADS_BYTES && (self.announce_wish() || self.announce_send(outgoing)) {}
        }
        moved
    }

    /// Returns false if there is none.
    fn announce_wish(&mut self) -> bool {
        let (routed, ring) = (&mut self.routed, self.port.router_ring());
        if routed.unannounced.receives == 0 {
            return false;
        }
        let index = (routed.next.receives..).find(|&at| self.receives[at].ring == ring).expect("one was counted");
        (routed.next.receives, routed.unannounced.receives) = (index + 1, routed.unannounced.receives - 1);
        let receive = &self.receives[index];
        let names = [receive.partner, self.rank, self.first_wish.wrapping_add(index as u32)];
        let inbox = routed.inboxes[usize::from(self.due.is_some_and(|due| index >= due.receives))];
        match (inbox, routed.room_start) {
            _ if !receive.lanes.is_empty() => {
                let header =
                    Header { label: self.label.with_marks(self.shared.bits), history: self.history, payload_bytes: 0 };
                routed.push_sheaf(Kind::WantSheaf, names, (header, lanes_of(receive, &self.sheaf_lanes)), &[]);
            }
            (Some(inbox), _) if receive.payload_bytes() >= LENT_BYTES => {
                routed.push(Kind::WantAt, names, receive.place_in(inbox).as_bytes());
            }
            (Some(inbox), Some(start)) if !receive.sized => {
                routed.push(Kind::WantWithin, names, inbox.part(&(start..inbox.bytes as usize)).as_bytes());
            }
            _ if receive.partner == EVERYONE => {}
            _ => routed.push(Kind::Want, names, &[]),
        }
        true
    }

    /// Returns whether another head may follow at once.
    fn announce_send(&mut self, outgoing: &[u8]) -> bool {
        let (routed, ring) = (&mut self.routed, self.port.router_ring());
        if routed.unannounced.sends == 0 {
            return false;
        }
        let index = (routed.next.sends..).find(|&at| self.sends[at].ring == ring).expect("one was counted");
        (routed.next.sends, routed.unannounced.sends) = (index + 1, routed.unannounced.sends - 1);
        let send = &mut self.sends[index];
        if !send.lanes.is_empty() {
            let sheaf = (send.header, lanes_of(send, &self.sheaf_lanes));
            routed.push_sheaf(Kind::Sheaf, [self.rank, send.partner, 0], sheaf, &outgoing[send.pieces[0].clone()]);
            send.moved = send.bytes();
        } else if send.partner == EVERYONE {
            let (frame, number) = (&send.pieces[0], routed.riders.number());
            if let Some(outbox) = routed.outbox {
                let marks = marks(&outgoing[frame.start + routed.riders.front_bytes()..frame.end], self.size);
                let post = LentPost { header: zerocopy::transmute!(send.header), payload: outbox.part(frame), marks };
                routed.push(Kind::LendPost, [self.rank, EVERYONE, number], post.as_bytes());
                send.moved = send.bytes();
            } else {
                routed.heads.extend(Head::new(Kind::Post, self.rank, EVERYONE, number, send.bytes()).as_bytes());
                routed.is_copying = true;
            }
        } else if let Some(outbox) = routed.outbox.filter(|_| routed.is_giving || send.payload_bytes() >= LENT_BYTES) {
            let lent = Lent { header: zerocopy::transmute!(send.header), place: send.place_in(outbox) };
            let kind = if routed.is_giving { Kind::Give } else { Kind::Lend };
            routed.push(kind, [self.rank, send.partner, 0], lent.as_bytes());
            (send.moved, routed.lent) = (send.bytes(), routed.lent.wrapping_add(1));
        } else {
            // The last machine of a reduction has its result at once. Its ranks then compute, and its router would hold
            // the frames that all other machines wait for.
            let is_urgent = self.label.is_reduction_or_broadcast().into();
            routed.heads.extend(Head::new(Kind::Frame, self.rank, send.partner, is_urgent, send.bytes()).as_bytes());
            routed.is_copying = true;
        }
        !routed.is_copying
    }

    pub(super) fn read_routed(&mut self, inboxes: &mut Inboxes<'_>) -> Result<bool> {
        let (ring, mut moved) = (self.port.router_ring(), false);
        while self.routed.receives > 0 {
            if self.routed.record.bytes == 0 {
                if self.port.available(ring) < HEAD_BYTES {
                    break;
                }
                moved |= self.port.read(ring, &mut [self.routed.record.as_mut_bytes()], HEAD_BYTES) > 0;
            }
            let record = self.routed.record;
            if record.kind() == Some(Kind::Gone) {
                return Err(self.lost(record.from));
            }
            let index = record.number.wrapping_sub(self.first_wish) as usize;
            if self.receives.get(index).is_none_or(|transfer| transfer.ring != ring || transfer.is_done()) {
                return Err(Error::Malformed(format!("rank {} sent more than its frame", record.from)));
            }
            let count = match record.kind() {
                Some(Kind::Landed) => self.read_landed(index, record.from, inboxes.of(index))?,
                _ => self.read_frame(index, record.from, record.bytes as usize, inboxes.of(index))?,
            };
            if count == 0 {
                break;
            }
            self.routed.record.bytes -= count as u64;
            let has_ended = self.routed.record.bytes == 0 && record.ends_frame();
            self.routed.ended_frames = self.routed.ended_frames.wrapping_add(has_ended.into());
            self.routed.receives -= usize::from(self.receives[index].is_done());
            moved = true;
        }
        Ok(moved)
    }

    /// Reads the word that a frame is in its box, once all of that word is there. Returns how many bytes it has read.
    fn read_landed(&mut self, index: usize, sender: u32, incoming: &mut Buffer<u8>) -> Result<usize> {
        let (ring, mut landed) = (self.port.router_ring(), Landed::new_zeroed());
        if self.port.available(ring) < size_of::<Landed>() {
            return Ok(0);
        }
        let count = self.port.read(ring, &mut [landed.as_mut_bytes()], usize::MAX);
        self.receives[index].header = zerocopy::transmute!(landed.header);
        self.check_header(index, sender)?;
        let transfer = &mut self.receives[index];
        if let Some(start) = self.routed.room_start.filter(|_| !transfer.sized) {
            let paid_bytes = incoming.charged_bytes();
            transfer.place(start + landed.offset as usize, transfer.header.payload_bytes, incoming)?;
            // The router has made these pages. They count as this rank's from now on.
            incoming.map_from(paid_bytes as usize);
        }
        transfer.moved = landed.header.len() + landed.bytes as usize;
        Ok(count)
    }
}

fn lanes_of<'a>(sheaf: &Transfer, all: &'a Option<Vec<SheafLane>>) -> &'a [SheafLane] {
    &all.as_deref().unwrap_or_default()[sheaf.lanes.start as usize..sheaf.lanes.end as usize]
}
