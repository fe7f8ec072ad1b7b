//! Decides when second copies travel. Cuts go at once. Deposits go ahead of their cut, in batches with rests between them.

use std::io::{self, Write};
use std::sync::{Condvar, Mutex, PoisonError};
use std::time::{Duration, Instant};

use hashferry_control::SAVING_AHEAD_AGE;
use hashferry_store::{Backlog, Kind, Parcel};

use super::waits::locked;
use crate::bounds::{DEPOSIT_BATCH_BYTES, REST_PER_DEPOSIT_BATCH};

#[derive(Default)]
pub struct Shipper {
    state: Mutex<State>,
    has_work: Condvar,
}

#[derive(Default)]
struct State {
    backlog: Backlog,
    totals: Totals,
    is_closed: bool,
}

#[derive(Clone, Copy, Default)]
pub struct Totals {
    /// What has been sent ahead of any cut, and how long that took.
    pub early_bytes: u64,
    pub early_time: Duration,
    /// How long all the rest took.
    pub time: Duration,
    /// Those of the deposits that had not left when their cut came.
    pub late_bytes: u64,
}

impl State {
    fn is_pressing(&self) -> bool {
        self.is_closed || self.backlog.is_urgent()
    }

    fn has_work(&self) -> bool {
        self.is_pressing() || self.backlog.early_bytes() >= DEPOSIT_BATCH_BYTES
    }
}

impl Shipper {
    pub fn push(&self, parcel: Parcel) {
        let mut state = locked(&self.state);
        state.backlog.push(parcel);
        if state.has_work() {
            self.has_work.notify_one();
        }
    }

    pub fn close(&self) {
        locked(&self.state).is_closed = true;
        self.has_work.notify_one();
    }

    pub fn totals(&self) -> Totals {
        locked(&self.state).totals
    }

    /// Those of the deposits that a cut would have to wait for.
    pub fn waiting_bytes(&self) -> u64 {
        locked(&self.state).backlog.early_bytes()
    }

    /// Sends until it is closed.
    pub fn run(&self, mut to: impl Write) -> io::Result<()> {
        let (mut buffer, mut rested) = (Vec::new(), Instant::now() + SAVING_AHEAD_AGE);
        while self.await_work(rested) {
            let (mut early_bytes, mut early_time) = (0, Duration::ZERO);
            let is_batch = !locked(&self.state).backlog.is_urgent();
            while let Some((parcel, is_urgent)) = self.pop(is_batch && early_bytes < DEPOSIT_BATCH_BYTES) {
                let began = Instant::now();
                parcel.send(&mut to, &mut buffer)?;
                if is_urgent {
                    let totals = &mut locked(&self.state).totals;
                    totals.time += began.elapsed();
                    totals.late_bytes += if parcel.kind == Kind::Cut { 0 } else { parcel.bytes() };
                } else {
                    (early_bytes, early_time) = (early_bytes + parcel.bytes(), early_time + began.elapsed());
                }
            }
            to.flush()?;
            let totals = &mut locked(&self.state).totals;
            (totals.early_bytes, totals.early_time) =
                (totals.early_bytes + early_bytes, totals.early_time + early_time);
            rested = rested.max(Instant::now() + REST_PER_DEPOSIT_BATCH * early_time);
        }
        Ok(())
    }

    /// Returns false once it is closed.
    fn await_work(&self, rested: Instant) -> bool {
        let rest = rested.saturating_duration_since(Instant::now());
        let state = self.has_work.wait_timeout_while(locked(&self.state), rest, |state| !state.is_pressing());
        let state =
            self.has_work.wait_while(state.unwrap_or_else(PoisonError::into_inner).0, |state| !state.has_work());
        state.is_ok_and(|state| !state.is_closed)
    }

    /// The next parcel, and whether a commit waits for it.
    fn pop(&self, may_be_early: bool) -> Option<(Parcel, bool)> {
        let backlog = &mut locked(&self.state).backlog;
        let is_urgent = backlog.is_urgent();
        (is_urgent || may_be_early).then(|| backlog.pop()).flatten().map(|parcel| (parcel, is_urgent))
    }
}
