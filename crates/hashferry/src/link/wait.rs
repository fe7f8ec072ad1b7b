//! Waiting for an exchange's links, while also serving the listeners and the agent.

use std::time::{Duration, Instant};

use hashferry_control::Wait;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::Errno;

use super::frame::Transfer;
use super::{Links, find};
use crate::Result;
use crate::limits::POLL_TIME;

/// Looks at the rings between two system calls, while polling.
const LOOKS_PER_CALL: u32 = 256;

/// How long one exchange has gone without progress.
#[derive(Default)]
pub(super) struct Patience {
    looks: u32,
    idle_since: Option<Instant>,
    /// The rings have been told that this rank will sleep.
    announced: bool,
    /// The board shows a wait.
    shown: bool,
}

impl Links {
    /// Returns when it is worth trying the links again.
    pub(super) fn wait(&mut self, patience: &mut Patience, moved: bool) -> Result<()> {
        if moved {
            self.steps += 1;
            self.announce_sleep(patience, false);
            (patience.looks, patience.idle_since) = (0, None);
            return Ok(());
        }
        let (mut only_rings, mut must_dial) = (true, false);
        for transfer in self.sends.iter().chain(&self.receives).filter(|transfer| !transfer.is_done()) {
            match find(&mut self.open, transfer.partner) {
                Some(link) => only_rings &= link.ring.is_some(),
                None => (only_rings, must_dial) = (false, self.doorway.want(transfer.partner) | must_dial),
            }
        }
        if must_dial {
            return self.serve_doorway();
        }
        if !self.own_core || patience.announced {
            self.show_wait(patience);
            self.poll(None)?;
            self.announce_sleep(patience, false);
            return Ok(());
        }
        patience.looks += 1;
        if only_rings && !patience.looks.is_multiple_of(LOOKS_PER_CALL) {
            std::hint::spin_loop();
            return Ok(());
        }
        self.poll_or_give_up(patience)
    }

    /// Looks at the sockets once, unless it is time to sleep.
    #[inline(never)]
    fn poll_or_give_up(&mut self, patience: &mut Patience) -> Result<()> {
        let now = Instant::now();
        if now - *patience.idle_since.get_or_insert(now) > POLL_TIME || self.crowding.forbids_polling(now) {
            self.announce_sleep(patience, true);
        } else if !self.poll(Some(Duration::ZERO))? {
            // The core is ours only as far as this job knows.
            std::thread::yield_now();
            self.crowding.note_yield(now, Instant::now());
        }
        Ok(())
    }

    pub(super) fn end_wait(&mut self, patience: &mut Patience) {
        self.steps += 1;
        self.announce_sleep(patience, false);
        if let (true, Some(agent)) = (patience.shown, &self.agent) {
            agent.post.show_wait(Wait::Busy, self.steps);
        }
    }

    fn announce_sleep(&mut self, patience: &mut Patience, asleep: bool) {
        if std::mem::replace(&mut patience.announced, asleep) == asleep {
            return;
        }
        for transfer in self.sends.iter().chain(&self.receives).filter(|transfer| !asleep || !transfer.is_done()) {
            if let Some(ring) = find(&mut self.open, transfer.partner).and_then(|link| link.ring.as_ref()) {
                ring.set_asleep(asleep);
            }
        }
    }

    fn show_wait(&mut self, patience: &mut Patience) {
        let Some(agent) = &self.agent else { return };
        let pending = |transfers: &[Transfer]| transfers.iter().find(|one| !one.is_done()).map(|one| one.partner);
        let wait = match (pending(&self.receives), pending(&self.sends)) {
            (Some(partner), _) | (None, Some(partner)) if find(&mut self.open, partner).is_none() => {
                Wait::Link(partner)
            }
            (Some(partner), _) => Wait::Receive(partner),
            (None, Some(partner)) => Wait::Send(partner),
            (None, None) => Wait::Busy,
        };
        agent.post.show_wait(wait, self.steps);
        patience.shown = true;
    }

    /// Returns whether anything happened.
    fn poll(&mut self, most: Option<Duration>) -> Result<bool> {
        let mut watched = Vec::with_capacity(self.sends.len() + self.receives.len() + 4);
        let mut transfers = Vec::with_capacity(watched.capacity());
        let sends = self.sends.iter_mut().map(|transfer| (transfer, PollFlags::OUT));
        for (transfer, flags) in sends.chain(self.receives.iter_mut().map(|transfer| (transfer, PollFlags::IN))) {
            if let (false, Ok(at)) =
                (transfer.is_done(), self.open.binary_search_by_key(&transfer.partner, |(rank, _)| *rank))
            {
                let link = &self.open[at].1;
                watched.push(PollFd::new(&link.socket, if link.ring.is_some() { PollFlags::IN } else { flags }));
                transfers.push((transfer, at));
            }
        }
        watched.extend(self.agent.as_ref().map(|agent| PollFd::new(agent, PollFlags::IN)));
        let doorway_from = watched.len();
        let pause = self.doorway.watch(&mut watched);
        let timeout = most.or(pause).and_then(|time| time.try_into().ok());
        match poll(&mut watched, timeout.as_ref()) {
            Ok(0) if pause.is_none() => return Ok(false),
            Ok(_) | Err(Errno::INTR) => {}
            Err(errno) => return Err(errno.into()),
        }
        let stirred: Vec<bool> = watched.iter().map(|one| !one.revents().is_empty()).collect();
        let agent_spoke = stirred[transfers.len()..doorway_from].contains(&true);
        for ((transfer, at), _) in transfers.into_iter().zip(&stirred).filter(|(_, stirred)| **stirred) {
            transfer.ready = true;
            if self.open[at].1.ring.is_some() {
                self.open[at].1.clear_wakes();
            }
        }
        if let (true, Some(agent)) = (agent_spoke, &mut self.agent) {
            return Err(agent.verdict());
        }
        if pause.is_some() || stirred[doorway_from..].contains(&true) {
            self.serve_doorway()?;
        }
        Ok(true)
    }

    fn serve_doorway(&mut self) -> Result<()> {
        match self.doorway.serve(&mut self.open) {
            Ok(()) => Ok(()),
            Err((Some(partner), error)) => Err(self.lost(partner, &error)),
            Err((None, error)) => {
                let error = std::io::Error::new(error.kind(), format!("cannot open another link: {error}"));
                Err(self.fail(error.into()))
            }
        }
    }
}
