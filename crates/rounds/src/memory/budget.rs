//! The account.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use bytesize::ByteSize;
use hashferry_control::mapping::return_freed_memory;

use super::idle::Idle;
use super::process::Resident;
use super::shelved::Shelved;
use super::{code, peak};
use crate::limits::{LATER_CODE_BYTES, SHED_CODE_STEP_BYTES, STARTING_CODE_BYTES};
use crate::{Error, Result};

/// A process's memory account. Clones share it.
#[derive(Clone, Debug)]
pub struct Budget(Arc<Account>);

#[derive(Debug, Default)]
struct Account {
    limit_bytes: u64,
    used_bytes: AtomicU64,
    peak_bytes: AtomicU64,
    /// The charge at which the resident size was last read.
    read_at_bytes: AtomicU64,
    /// The charge at which unused code was last shed.
    shed_at_bytes: AtomicU64,
    first_refusal: OnceLock<String>,
    shelved: Shelved,
    idle: Idle,
}

impl Budget {
    /// An empty account.
    pub fn new(limit_bytes: u64) -> Self {
        Self(Arc::new(Account { limit_bytes, ..Account::default() }))
    }

    /// An account that refuses nothing.
    pub fn unlimited() -> Self {
        Self::new(u64::MAX)
    }

    /// The most that may be charged.
    pub fn limit_bytes(&self) -> u64 {
        self.0.limit_bytes
    }

    /// What is charged now.
    pub fn used_bytes(&self) -> u64 {
        self.0.used_bytes.load(Relaxed)
    }

    /// The most that was ever charged.
    pub fn peak_bytes(&self) -> u64 {
        self.0.peak_bytes.load(Relaxed)
    }

    /// Charges for memory that the solver allocates itself, until the reservation is dropped.
    pub fn reserve(&self, bytes: u64) -> Result<Reservation> {
        let mut reservation = self.empty("the solver's own memory");
        reservation.resize(bytes)?;
        Ok(reservation)
    }

    /// What the process holds, and the most that it has held. Besides here, its exact size is read whenever memory is
    /// freed at a new high of the account, since the kernel's own peak can hide half of a small rank.
    #[doc(hidden)]
    pub fn resident(&self) -> io::Result<Resident> {
        peak::read()
    }

    /// Fails if the process holds more than the limit, even once its heap and its shelves have made room.
    #[doc(hidden)]
    pub fn check_resident_size(&self) -> Result<()> {
        let mut resident_bytes = self.resident()?.now_bytes;
        if resident_bytes > self.room_bytes() / 16 * 15 && self.idle_bytes() > 0 {
            self.free_idle_pages();
            resident_bytes = self.resident()?.now_bytes;
        }
        // The holes in a heap are resident, and in nobody's account. A solver with room to spare is left to reuse them.
        if resident_bytes > self.held_bytes().max(self.room_bytes() / 16 * 15) {
            return_freed_memory();
            resident_bytes = self.resident()?.now_bytes;
        }
        if self.make_room_beside(resident_bytes) {
            resident_bytes = self.resident()?.now_bytes;
        }
        if resident_bytes <= self.limit_bytes() {
            return Ok(());
        }
        Err(self.blame_disk().unwrap_or_else(|| self.refuse("memory that the solver did not reserve", resident_bytes)))
    }

    /// Sheds the code of the process's start. Returns its size, with room for the code that it may yet map.
    #[doc(hidden)]
    pub fn size_at_joining(&self) -> io::Result<u64> {
        let shed_bytes = code::trim();
        peak::note(shed_bytes);
        let resident = self.resident()?;
        self.shed_code();
        // Code that is mapped in blocks may all come back.
        let gone_bytes = shed_bytes.saturating_sub(resident.file_bytes);
        let later_bytes = if code::builds_up() {
            gone_bytes + LATER_CODE_BYTES
        } else {
            gone_bytes.saturating_sub(STARTING_CODE_BYTES).max(LATER_CODE_BYTES)
        };
        Ok(resident.now_bytes + later_bytes.saturating_sub(code::saved_by_order_bytes()))
    }

    /// Sheds unused code, on a kernel where it builds up. The peak is read first, so that it hides nothing.
    #[doc(hidden)]
    pub fn shed_code(&self) {
        if code::builds_up() {
            self.shed_code_now();
        }
    }

    /// Sheds a rank's code on any kernel, when a phase has ended whose code the next one does not run. The pages that the
    /// phase has freed in the heap go too.
    // `scripts/order-code.py` tells the phases apart by this call.
    #[inline(never)]
    pub fn shed_finished_code(&self) {
        if self.resident().is_ok() {
            return_freed_memory();
        }
        self.shed_code_now();
    }

    fn shed_code_now(&self) {
        if code::is_trimmed() && self.resident().is_ok() {
            code::shed();
        }
    }

    fn shed_code_before_growing(&self) {
        let (used_bytes, shed_at_bytes) = (self.used_bytes(), self.0.shed_at_bytes.load(Relaxed));
        if used_bytes.saturating_sub(shed_at_bytes) > SHED_CODE_STEP_BYTES.max(shed_at_bytes / 32) {
            self.0.shed_at_bytes.store(used_bytes, Relaxed);
            self.shed_code();
        }
    }

    pub(super) fn shelved(&self) -> &Shelved {
        &self.0.shelved
    }

    pub(super) fn idle(&self) -> &Idle {
        &self.0.idle
    }

    fn read_before_freeing(&self) {
        let (used_bytes, read_at_bytes) = (self.held_bytes(), self.0.read_at_bytes.load(Relaxed));
        if used_bytes > read_at_bytes + read_at_bytes / 128 {
            self.0.read_at_bytes.store(used_bytes, Relaxed);
            // A reading that fails here fails again, and is reported, when the statistics are taken.
            let _ = self.resident();
        }
    }

    /// A reservation of no bytes yet, which a refusal names by `purpose`.
    pub fn empty(&self, purpose: &'static str) -> Reservation {
        Reservation { budget: self.clone(), purpose, bytes: 0 }
    }

    /// The first charge that was refused, which explains a solver that gives up without saying why.
    #[doc(hidden)]
    pub fn first_refusal(&self) -> Option<&String> {
        self.0.first_refusal.get()
    }

    #[cold]
    pub(crate) fn refuse(&self, purpose: &str, need_bytes: u64) -> Error {
        let message = format!(
            "out of budget: {purpose} would bring this process to {}, and its budget is {}; \
             run the same command with a larger --memory to carry on from its last commit, if it has one",
            ByteSize(need_bytes),
            ByteSize(self.limit_bytes()),
        );
        self.0.first_refusal.get_or_init(|| message.clone());
        Error::Budget(message)
    }
}

/// Bytes charged to a [`Budget`] for as long as this lives.
#[derive(Debug)]
pub struct Reservation {
    budget: Budget,
    purpose: &'static str,
    bytes: u64,
}

impl Reservation {
    /// What is charged.
    #[inline]
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Charges more or less. Less always succeeds.
    pub fn resize(&mut self, bytes: u64) -> Result<()> {
        let account = &self.budget.0;
        if let Some(more) = bytes.checked_sub(self.bytes) {
            let grown = |used: u64| used.checked_add(more).filter(|&total| total <= account.limit_bytes);
            match account.used_bytes.fetch_update(Relaxed, Relaxed, grown) {
                Ok(before) => account.peak_bytes.fetch_max(before + more, Relaxed),
                Err(used) => return Err(self.budget.refuse(self.purpose, used.saturating_add(more))),
            };
            self.bytes = bytes;
            self.budget.make_room().inspect_err(|_| self.lower_to(bytes - more))?;
            self.budget.keep_under_peak();
            self.budget.shed_code_before_growing();
        }
        self.lower_to(bytes);
        Ok(())
    }

    /// Charges for memory that is held already, whatever the limit.
    #[doc(hidden)]
    pub fn insist_on(&mut self, more_bytes: u64) {
        self.budget.0.used_bytes.fetch_add(more_bytes, Relaxed);
        self.bytes += more_bytes;
    }

    pub(crate) fn lower_to(&mut self, bytes: u64) {
        if bytes < self.bytes {
            self.budget.read_before_freeing();
            self.budget.0.used_bytes.fetch_sub(self.bytes - bytes, Relaxed);
            self.bytes = bytes;
        }
    }

    pub(crate) fn purpose(&self) -> &'static str {
        self.purpose
    }

    pub(crate) fn budget(&self) -> &Budget {
        &self.budget
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.lower_to(0);
    }
}
