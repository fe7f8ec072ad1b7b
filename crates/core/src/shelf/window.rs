//! Buffers for the volumes that a reader will come to next, which the disk fills [directly](super::direct).
//!
//! A page that goes through the kernel's cache is allocated, charged, copied and freed at each reading, which takes a core a
//! second for each gigabyte. The buffers only borrow their room. Without it, or after any failure, the cache serves as
//! before. See `journal/direct-reads.md`.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};

use rustix::fs::Advice;
use rustix::param::page_size;

use super::direct::DirectReads;
use super::file::{advise, window_bytes};
use super::stock::Stock;
use crate::memory::{Borrower, Claim};
use crate::{Budget, Buffer};

pub struct Window {
    /// There are none once they have been refused.
    reads: Option<DirectReads>,
    spare: Vec<Buffer<u8>>,
    /// Those that are spare, and those that the disk is filling.
    buffers: usize,
    buffer_bytes: usize,
    claim: Claim,
    own_account: Budget,
}

/// A window that its reader and the budget can both reach.
pub struct SharedWindow(Mutex<Window>);

impl SharedWindow {
    pub fn new(stock: &Stock) -> Arc<Self> {
        // Each piece of a volume is read in whole pages.
        let buffer_bytes = (stock.largest_bytes() as usize / 16 * 17).next_multiple_of(page_size()) + 2 * page_size();
        Arc::new_cyclic(|me: &Weak<Self>| {
            let claim = Claim::new(stock.budget(), stock.name, Some(me.clone() as Weak<dyn Borrower>));
            let (reads, own_account) = (DirectReads::new(), Budget::unlimited());
            Self(Mutex::new(Window { reads, spare: Vec::new(), buffers: 0, buffer_bytes, claim, own_account }))
        })
    }

    pub fn lock(&self) -> MutexGuard<'_, Window> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Borrower for SharedWindow {
    fn give_back(&self, bytes: u64) {
        if let Ok(mut window) = self.0.try_lock() {
            let kept = window.buffers.saturating_sub((bytes as usize).div_ceil(window.buffer_bytes));
            window.shrink_to(kept);
        }
    }

    fn idle_bytes(&self) -> u64 {
        0
    }
}

impl Window {
    pub fn is_open(&self) -> bool {
        self.buffers > 0
    }

    /// Takes the buffers that there is room for, even from volumes. So no stock may be locked.
    pub fn open(&mut self) {
        let (budget, bytes) = (self.claim.budget().clone(), self.buffer_bytes as u64);
        while self.reads.is_some()
            && (self.buffers as u64) < (window_bytes(&budget) / bytes).max(1)
            && budget.make_room_to_lend(bytes)
            && let Ok(buffer) = Buffer::zeroed(&self.own_account, self.buffer_bytes)
        {
            self.spare.push(buffer);
            self.set_count(self.buffers + 1);
        }
    }

    pub fn shrink_to(&mut self, buffers: usize) {
        if self.buffers > buffers {
            self.keep_only(|_| false);
            self.spare.truncate(buffers);
            self.set_count(self.spare.len());
        }
    }

    fn set_count(&mut self, buffers: usize) {
        let old = std::mem::replace(&mut self.buffers, buffers);
        self.claim.add_resident((buffers as i64 - old as i64) * self.buffer_bytes as i64);
    }

    fn give_up(&mut self) {
        (self.reads, self.spare) = (None, Vec::new());
        self.set_count(0);
    }

    /// Frees the buffers of other volumes.
    pub fn keep_only(&mut self, is_wanted: impl Fn(usize) -> bool) {
        while let Some(reads) = &mut self.reads
            && let Some(volume) = { reads.volumes().find(|&volume| !is_wanted(volume)) }
        {
            match reads.finish(volume) {
                Some((buffer, _)) => self.spare.push(buffer),
                None => self.give_up(),
            }
        }
    }

    /// Has the disk start on a volume, unless it has done so. Returns whether there was a buffer for it.
    pub fn order(&mut self, stock: &mut Stock, volume: usize) -> bool {
        let Some(reads) = &mut self.reads else { return false };
        if reads.volumes().any(|other| other == volume) {
            return true;
        }
        let (Some(buffer), mut is_allowed) = (self.spare.pop(), true) else { return false };
        reads.begin(volume, buffer);
        stock.each_piece(volume, &mut |file, piece| {
            // It may still be cached from a time when there was room.
            advise(file, piece.clone(), Advice::DontNeed);
            is_allowed &= reads.add(file, piece);
        });
        if !is_allowed {
            self.give_up();
        }
        is_allowed
    }

    /// If a volume of this length has been ordered and comes whole, trades its buffer for the reader's. Returns where it
    /// starts there.
    pub fn take(&mut self, volume: usize, len: usize, room: &mut Buffer<u8>) -> Option<usize> {
        let (mut buffer, bytes) = self.reads.as_mut()?.finish(volume)?;
        if bytes.len() == len {
            std::mem::swap(&mut buffer, room);
        }
        // The reader's first is too short.
        if buffer.len() == self.buffer_bytes {
            self.spare.push(buffer)
        } else {
            self.set_count(self.buffers - 1)
        }
        (bytes.len() == len).then_some(bytes.start)
    }
}
