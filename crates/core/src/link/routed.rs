//! The frames of an exchange that share the ring to the router, where each goes behind a head.

use hashferry_router::wire::{EVERYONE, HEAD_BYTES, Head, Kind};
use zerocopy::IntoBytes;

use super::Links;
use crate::memory::Buffer;
use crate::{Error, Result};

#[derive(Default)]
pub(super) struct Routed {
    /// Heads that are yet to be written, from `written` on. All wishes go first, or two senders could block each other.
    heads: Vec<Head>,
    written: usize,
    /// The sends that remain, last first, by their places in the exchange. The last has had its head queued.
    sends: Vec<usize>,
    /// The receives that remain.
    receives: usize,
    /// The record that is being read, with the bytes that it still lacks.
    record: Head,
}

impl Routed {
    pub fn is_writing(&self) -> bool {
        !self.heads.is_empty() || !self.sends.is_empty()
    }

    pub fn is_idle(&self) -> bool {
        !self.is_writing() && self.receives == 0
    }
}

impl Links {
    pub(super) fn plan_routed(&mut self) {
        let (routed, ring) = (&mut self.routed, self.port.router_ring());
        for (transfer, number) in self.receives.iter().zip(0..).filter(|(transfer, _)| transfer.ring == ring) {
            routed.receives += 1;
            if transfer.partner != EVERYONE {
                routed.heads.push(Head::new(Kind::Want, transfer.partner, self.rank, number, 0));
            }
        }
        routed.sends.extend((0..self.sends.len()).rev().filter(|&index| self.sends[index].ring == ring));
        self.announce_next_send();
    }

    fn announce_next_send(&mut self) {
        let next = self.routed.sends.last().map(|&index| &self.sends[index]);
        self.routed.heads.extend(next.map(|send| Head::new(Kind::Frame, self.rank, send.partner, 0, send.bytes())));
    }

    pub(super) fn write_routed(&mut self, outgoing: &[u8]) -> bool {
        let mut moved = false;
        while self.routed.is_writing() {
            let Routed { heads, written, sends, .. } = &mut self.routed;
            let count = self.port.write(self.port.router_ring(), &[&heads.as_bytes()[*written..]]);
            (*written, moved) = (*written + count, moved | (count > 0));
            if *written < heads.as_bytes().len() {
                break;
            }
            heads.clear();
            *written = 0;
            let Some(&index) = sends.last() else { break };
            moved |= self.sends[index].write(&mut self.port, outgoing);
            if !self.sends[index].is_done() {
                break;
            }
            sends.pop();
            self.announce_next_send();
        }
        moved
    }

    pub(super) fn read_routed(&mut self, incoming: &mut Buffer<u8>) -> Result<bool> {
        let (ring, mut moved) = (self.port.router_ring(), false);
        while self.routed.receives > 0 {
            if self.routed.record.bytes == 0 {
                if self.port.available(ring) < HEAD_BYTES {
                    break;
                }
                moved |= self.port.read(ring, &mut [self.routed.record.as_mut_bytes()], HEAD_BYTES) > 0;
            }
            let Head { from, number, bytes, .. } = self.routed.record;
            if self.routed.record.kind() == Some(Kind::Gone) {
                return Err(self.lost(from));
            }
            if self.receives.get(number as usize).is_none_or(|transfer| transfer.ring != ring || transfer.is_done()) {
                return Err(Error::Malformed(format!("rank {from} sent more than its frame")));
            }
            let count = self.read_frame(number as usize, from, bytes as usize, incoming)?;
            if count == 0 {
                break;
            }
            self.routed.record.bytes -= count as u64;
            self.routed.receives -= usize::from(self.receives[number as usize].is_done());
            moved = true;
        }
        Ok(moved)
    }
}
