//! What an account knows of its rank's shelves.
//!
//! With no disk, their bytes are charged like any others. With a disk they are not. Those that stay in memory have then
//! only *borrowed* their room, and go to the disk as soon as a charge needs it. So what a rank charges never depends on
//! its budget.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Mutex, OnceLock, Weak};

use bytesize::ByteSize;

use super::{Budget, Reservation};
use crate::limits::{UNCHARGED_BYTES, UNCHARGED_PARTS, UNLENT_PARTS};
use crate::{Error, Result};

/// Holds memory that the budget has only lent.
pub trait Borrower: Send + Sync {
    /// Gives back so many bytes or more, as far as it can.
    fn give_back(&self, bytes: u64);

    /// What it holds only to spare the disk a read.
    fn idle_bytes(&self) -> u64;
}

#[derive(Debug, Default)]
pub(super) struct Shelved {
    /// What the machine has for this rank, if an agent has said.
    share_bytes: OnceLock<u64>,
    all_bytes: AtomicU64,
    charged_bytes: AtomicU64,
    borrowed_bytes: AtomicU64,
    most_bytes: AtomicU64,
    /// The most that the process was seen to hold beyond what is charged and borrowed.
    unreserved_bytes: AtomicU64,
    /// What is charged for memory that the rank's router holds, and the most that ever was.
    elsewhere_bytes: AtomicU64,
    most_elsewhere_bytes: AtomicU64,
    peak_without_bytes: AtomicU64,
    peak_with_bytes: AtomicU64,
    borrowers: Mutex<Vec<Weak<dyn Borrower>>>,
    /// Why a shelf could not use its disk.
    disk_fault: OnceLock<String>,
}

/// What an account would show in either kind of launch, whichever this one is.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Charges {
    /// If its shelves have a disk.
    pub with_disk_bytes: u64,
    /// If they have none, and so are charged.
    pub without_disk_bytes: u64,
}

impl Charges {
    /// Changes both alike.
    pub fn map(self, change: impl Fn(u64) -> u64) -> Self {
        Self { with_disk_bytes: change(self.with_disk_bytes), without_disk_bytes: change(self.without_disk_bytes) }
    }

    /// The larger of each.
    pub fn max(self, other: Self) -> Self {
        Self {
            with_disk_bytes: self.with_disk_bytes.max(other.with_disk_bytes),
            without_disk_bytes: self.without_disk_bytes.max(other.without_disk_bytes),
        }
    }
}

/// The least room in which shelves may take a process so far beyond a need. A need has its own margin for what is not
/// charged.
pub(super) fn room_to_borrow(need_bytes: u64, more_bytes: u64) -> u64 {
    let spare_bytes = more_bytes + more_bytes.div_ceil(UNLENT_PARTS - 1);
    need_bytes.saturating_add(spare_bytes + spare_bytes.div_ceil(UNCHARGED_PARTS - 1))
}

impl Budget {
    /// What shelves hold in memory without a charge, because nothing else needs the room.
    pub fn borrowed_bytes(&self) -> u64 {
        self.shelved().borrowed_bytes.load(Relaxed)
    }

    #[doc(hidden)]
    pub fn shelved_bytes(&self) -> u64 {
        self.shelved().all_bytes.load(Relaxed)
    }

    #[doc(hidden)]
    pub fn most_shelved_bytes(&self) -> u64 {
        self.shelved().most_bytes.load(Relaxed)
    }

    #[doc(hidden)]
    pub fn charges(&self) -> Charges {
        let with_disk_bytes = self.used_bytes().saturating_sub(self.shelved().charged_bytes.load(Relaxed));
        Charges { with_disk_bytes, without_disk_bytes: with_disk_bytes.saturating_add(self.shelved_bytes()) }
    }

    #[doc(hidden)]
    pub fn peak_charges(&self) -> Charges {
        let Shelved { peak_without_bytes, peak_with_bytes, .. } = self.shelved();
        Charges { with_disk_bytes: peak_without_bytes.load(Relaxed), without_disk_bytes: peak_with_bytes.load(Relaxed) }
    }

    /// Has [`peak_charges`](Self::peak_charges) count on from `peak`, or from what is charged now if that is more.
    #[doc(hidden)]
    pub fn restart_peak_charges(&self, peak: Charges) {
        let peak = peak.max(self.charges());
        self.shelved().peak_without_bytes.store(peak.with_disk_bytes, Relaxed);
        self.shelved().peak_with_bytes.store(peak.without_disk_bytes, Relaxed);
    }

    #[doc(hidden)]
    pub fn note_share(&self, bytes: u64) {
        self.shelved().share_bytes.get_or_init(|| bytes);
    }

    #[doc(hidden)]
    pub fn note_disk_fault(&self, fault: String) {
        self.shelved().disk_fault.get_or_init(|| fault);
    }

    /// The limit, or the rank's share of its machine if that is less.
    #[doc(hidden)]
    pub fn room_bytes(&self) -> u64 {
        self.limit_bytes().min(self.shelved().share_bytes.get().copied().unwrap_or(u64::MAX))
    }

    /// What the charges and the borrowed bytes may come to together.
    pub(super) fn ceiling_bytes(&self) -> u64 {
        let room_bytes = self.room_bytes();
        let uncharged_bytes = self.shelved().unreserved_bytes.load(Relaxed).max(UNCHARGED_BYTES);
        let sure_bytes = (room_bytes - room_bytes / UNCHARGED_PARTS).saturating_sub(uncharged_bytes);
        (sure_bytes - sure_bytes.saturating_sub(self.peak_bytes()) / UNLENT_PARTS).saturating_sub(self.withheld_bytes())
    }

    pub(crate) fn note_held_elsewhere(&self, bytes: u64) {
        self.shelved().elsewhere_bytes.store(bytes, Relaxed);
        self.shelved().most_elsewhere_bytes.fetch_max(bytes, Relaxed);
    }

    /// What is no longer charged and still cannot be borrowed, since a router keeps the memory that it has once needed.
    pub fn withheld_bytes(&self) -> u64 {
        self.shelved().most_elsewhere_bytes.load(Relaxed).saturating_sub(self.shelved().elsewhere_bytes.load(Relaxed))
    }

    pub(super) fn held_bytes(&self) -> u64 {
        self.used_bytes().saturating_add(self.borrowed_bytes())
    }

    #[doc(hidden)]
    pub fn can_lend(&self, bytes: u64) -> bool {
        self.held_bytes().saturating_add(bytes) <= self.ceiling_bytes()
    }

    /// Like [`can_lend`](Self::can_lend), but takes back what lies idle, if that is enough.
    #[doc(hidden)]
    pub fn make_room_to_lend(&self, bytes: u64) -> bool {
        let lacking_bytes = || self.held_bytes().saturating_add(bytes).saturating_sub(self.ceiling_bytes());
        let borrowers = self.shelved().borrowers.lock().expect("no holder panics").clone();
        let idle = borrowers.iter().filter_map(Weak::upgrade).filter(|borrower| borrower.idle_bytes() > 0);
        if idle.clone().map(|borrower| borrower.idle_bytes()).sum::<u64>() >= lacking_bytes() {
            idle.for_each(|borrower| borrower.give_back(lacking_bytes()));
        }
        self.can_lend(bytes)
    }

    /// Whether all that the shelves have would fit in memory too.
    #[doc(hidden)]
    pub fn has_room_for_shelves(&self) -> bool {
        self.can_lend(self.shelved_bytes().saturating_sub(self.borrowed_bytes()))
    }

    /// Takes note of the process's real size. Returns whether the shelves had to give something back for it.
    pub(super) fn make_room_beside(&self, resident_bytes: u64) -> bool {
        self.shelved()
            .unreserved_bytes
            .fetch_max(resident_bytes.saturating_sub(self.held_bytes() + self.idle_bytes()), Relaxed);
        self.take_back()
    }

    /// Has the shelves give back what is over the ceiling, as far as they can. Returns whether anything was.
    fn take_back(&self) -> bool {
        if self.borrowed_bytes() == 0 || self.can_lend(0) {
            return false;
        }
        let borrowers = self.shelved().borrowers.lock().expect("no holder panics").clone();
        for borrower in borrowers.iter().filter_map(Weak::upgrade) {
            borrower.give_back(self.held_bytes().saturating_sub(self.ceiling_bytes()));
        }
        true
    }

    /// Call after a charge, and before its pages are touched.
    pub(super) fn make_room(&self) -> Result<()> {
        let (shelved, charges) = (self.shelved(), self.charges());
        shelved.peak_without_bytes.fetch_max(charges.with_disk_bytes, Relaxed);
        shelved.peak_with_bytes.fetch_max(charges.without_disk_bytes, Relaxed);
        let is_short = self.take_back() && self.held_bytes() > self.room_bytes();
        is_short.then(|| self.blame_disk()).flatten().map_or(Ok(()), Err)
    }

    /// The error for a lack of memory, if that is taken by bytes which a disk would not take.
    pub(crate) fn blame_disk(&self) -> Option<Error> {
        let fault = self.shelved().disk_fault.get().filter(|_| self.borrowed_bytes() > 0)?;
        let room = ByteSize(self.room_bytes());
        Some(Error::Storage(format!("{fault}; and this process's budget of {room} has no room for it either")))
    }
}

/// One shelf's part of an account.
pub struct Claim {
    /// It stays empty if there is a disk.
    charge: Reservation,
    has_disk: bool,
    all_bytes: u64,
    borrowed_bytes: u64,
}

/// Changes a total by as much as one of its parts changes.
fn change(total: &AtomicU64, old_bytes: u64, new_bytes: u64) -> u64 {
    let step = new_bytes.wrapping_sub(old_bytes);
    total.fetch_add(step, Relaxed).wrapping_add(step)
}

impl Claim {
    /// A shelf with no disk is no borrower.
    pub fn new(budget: &Budget, purpose: &'static str, borrower: Option<Weak<dyn Borrower>>) -> Self {
        let has_disk = borrower.is_some();
        let mut borrowers = budget.shelved().borrowers.lock().expect("no holder panics");
        borrowers.retain(|borrower| borrower.strong_count() > 0);
        borrowers.extend(borrower);
        Self { charge: budget.empty(purpose), has_disk, all_bytes: 0, borrowed_bytes: 0 }
    }

    /// The account that it draws on.
    pub fn budget(&self) -> &Budget {
        self.charge.budget()
    }

    /// Says what the shelf has, in memory or not. Less always succeeds.
    pub fn resize(&mut self, bytes: u64) -> Result<()> {
        let (budget, old_bytes) = (self.budget().clone(), self.all_bytes);
        let Shelved { all_bytes, charged_bytes, most_bytes, .. } = budget.shelved();
        if !self.has_disk {
            change(charged_bytes, old_bytes, bytes);
            self.charge.resize(bytes).inspect_err(|_| _ = change(charged_bytes, bytes, old_bytes))?;
        }
        self.all_bytes = bytes;
        most_bytes.fetch_max(change(all_bytes, old_bytes, bytes), Relaxed);
        if bytes > old_bytes { budget.make_room() } else { Ok(()) }
    }

    /// What it has in memory without a charge.
    pub fn borrowed_bytes(&self) -> u64 {
        self.borrowed_bytes
    }

    /// Says that so much more of it is in memory, or less.
    pub fn add_resident(&mut self, bytes: i64) {
        if self.has_disk {
            let new_bytes = self.borrowed_bytes.wrapping_add_signed(bytes);
            change(&self.budget().shelved().borrowed_bytes, self.borrowed_bytes, new_bytes);
            self.borrowed_bytes = new_bytes;
            self.budget().keep_under_peak();
        }
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.add_resident(-(self.borrowed_bytes as i64));
        let _ = self.resize(0);
    }
}
