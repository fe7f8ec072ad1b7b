//! Waiting for an exchange's rings.

use hashferry_control::Wait;
use hashferry_router::Reasons;
use hashferry_router::wire::EVERYONE;

use super::Links;
use super::frame::Transfer;
use crate::limits::{HOLD_CHECK, POLL_TIME, crowded_yields};
use crate::{Error, Result};

/// Looks at the rings between two system calls, while polling.
const LOOKS_PER_CALL: u32 = 256;

/// How long one exchange has gone without progress.
#[derive(Default)]
pub(super) struct Patience {
    looks: u32,
    /// This rank has said what it waits for.
    is_armed: bool,
    /// It will then yield to its router, and not sleep.
    is_yielding: bool,
    /// A partner that had left before the last look at the rings.
    departed: Option<u32>,
    /// The board shows a wait.
    shown: bool,
}

impl Links {
    /// Returns when it is worth trying the rings again.
    pub(super) fn wait(&mut self, patience: &mut Patience, moved: bool) -> Result<()> {
        if moved {
            self.steps += 1;
            self.disarm(patience);
            self.polling.restart();
            (patience.looks, patience.departed) = (0, None);
            return Ok(());
        }
        if std::mem::take(&mut patience.is_yielding) {
            if self.yield_core() {
                self.disarm(patience)
            } else {
                self.arm(patience)
            }
            return Ok(());
        }
        if patience.is_armed {
            return self.sleep(patience);
        }
        patience.looks += 1;
        // A router needs a core too, so a rank that waits for one yields at every look.
        if self.own_core && self.routed.is_idle() && !patience.looks.is_multiple_of(LOOKS_PER_CALL) {
            std::hint::spin_loop();
        } else {
            self.yield_or_arm(patience);
        }
        Ok(())
    }

    /// A router that polls on this rank's core would not see its frames until the solver's turn there is over.
    pub fn let_router_start(&mut self) {
        if self.own_core && self.port.is_unread(self.port.router_ring()) {
            self.yield_core();
            self.polling.restart();
        }
    }

    /// Returns false if it is time to sleep instead.
    fn yield_core(&mut self) -> bool {
        let tally = self.port.tally();
        let goes_on = self.polling.yield_beside(POLL_TIME, || tally.router_time());
        tally.show_polling(goes_on && self.own_core);
        goes_on
    }

    #[inline(never)]
    fn yield_or_arm(&mut self, patience: &mut Patience) {
        let takes_turns = self.own_core || patience.looks <= crowded_yields(self.port.ring_count());
        patience.is_yielding = self.own_core && !self.routed.is_idle();
        if !(takes_turns && self.routed.is_idle() && self.yield_core()) {
            self.arm(patience);
        }
    }

    fn arm(&self, patience: &mut Patience) {
        let is_writing = self.routed.is_writing() || pending(&self.sends).next().is_some();
        let has_all_frames = pending(&self.receives[..self.due().receives]).next().is_none();
        let reasons = Reasons::DATA | Reasons::ROOM.only_if(is_writing) | Reasons::RETURN.only_if(has_all_frames);
        self.want_frames();
        self.port.arm(reasons | Reasons::YIELDING.only_if(patience.is_yielding));
        patience.is_armed = true;
    }

    fn sleep(&mut self, patience: &mut Patience) -> Result<()> {
        let router = self.port.router_ring();
        if self.port.has_left(router) {
            let stopped = || Error::Aborted(format!("rank {}'s router has stopped", self.rank));
            return Err(self.supervisor.as_ref().map_or_else(stopped, |supervisor| supervisor.verdict()));
        }
        if let Some(partner) = patience.departed {
            return Err(self.lost(partner));
        }
        let mut all_pending = pending(&self.receives).chain(pending(&self.sends));
        patience.departed = all_pending.find(|one| self.port.has_left(one.ring)).map(|one| one.partner);
        drop(all_pending);
        if patience.departed.is_none() {
            self.show_wait(patience);
            if let (false, Some(supervisor)) = (self.port.sleep(HOLD_CHECK), &self.supervisor) {
                supervisor.check()?;
            }
            self.disarm(patience);
        }
        Ok(())
    }

    pub(super) fn end_wait(&mut self, patience: &mut Patience) {
        self.steps += 1;
        self.disarm(patience);
        self.polling.restart();
        if let (true, Some(supervisor)) = (patience.shown, &self.supervisor) {
            supervisor.show_wait(Wait::Busy, self.steps);
        }
    }

    fn disarm(&self, patience: &mut Patience) {
        patience.is_yielding = false;
        if std::mem::take(&mut patience.is_armed) {
            self.port.arm(Reasons::NONE);
        }
    }

    fn show_wait(&self, patience: &mut Patience) {
        let Some(supervisor) = &self.supervisor else { return };
        let first =
            |transfers| pending(transfers).next().map(|one| if one.lanes.is_empty() { one.partner } else { EVERYONE });
        let wait = match (first(&self.receives[..self.due().receives]), first(&self.sends)) {
            (Some(EVERYONE), _) => Wait::Everyone,
            (Some(partner), _) => Wait::Receive(partner),
            // Only the router knows whose credit holds up the frames that it has taken.
            (None, _) if self.has_loans() || self.routed.is_writing() => Wait::Send(self.port.tally().last_partner()),
            (None, Some(partner)) => Wait::Send(partner),
            (None, None) => Wait::Busy,
        };
        supervisor.show_wait(wait, self.steps);
        patience.shown = true;
    }
}

fn pending(transfers: &[Transfer]) -> impl Iterator<Item = &Transfer> {
    transfers.iter().filter(|transfer| !transfer.is_done())
}
