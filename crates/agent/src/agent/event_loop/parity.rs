//! Carries out the exchanges in which this machine makes parity.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use hashferry_store::{Epoch, Exchange, Job, is_disk_error};

use super::Agent;
use crate::Event;
use crate::agent::input::Input;
use crate::bounds::NICENESS_FOR_PARITY;

impl Agent<'_> {
    pub(super) fn begin_exchange(&mut self, epoch: Epoch, number: u64, machines: Vec<u16>, exchange: Arc<Exchange>) {
        let (inbox, cores) = (self.fixtures.inbox.clone(), self.fixtures.site.cores.parallelism);
        let Some(attempt) = self.attempt_of(epoch) else { return };
        // With only a rank's share of a core, parity would be minutes old once it is whole.
        if attempt.crew.ranks().len() > cores {
            attempt.crew.give_way(NICENESS_FOR_PARITY);
        }
        let tell = move |result| inbox.send(Input::Exchanged(epoch, number, result));
        if attempt.parity.exchange((number, machines), exchange, tell).is_err() {
            self.node.exchanged(epoch, number, false);
        }
    }

    pub(super) fn end_exchange(&mut self, epoch: Epoch, number: u64, result: io::Result<(u64, Duration)>) {
        let Some(attempt) = self.attempt_of(epoch) else { return };
        match &result {
            Ok((bytes, time)) => attempt.copier.shipper.count(*bytes, *time),
            // The save itself is damaged, or the next one would fail too.
            Err(error) if is_disk_error(error) => self.suffer_in_attempt(error, self.config.machine),
            // The others of its set hang up when one fails, and need not all say so.
            Err(error) if matches!(error.kind(), io::ErrorKind::WouldBlock | io::ErrorKind::TimedOut) => {
                let host = self.config.host(self.config.machine);
                self.tell(Event::Notice(format!("warning: on {host}, a link for parity has stalled; trying again")));
            }
            Err(_) => {}
        }
        self.node.exchanged(epoch, number, result.is_ok());
    }

    /// Parity is the one thing in the folder that the job can do without.
    pub(super) fn free_parity_if_crowded(&mut self) {
        if let Some(attempt) = &mut self.attempt
            && std::mem::take(&mut attempt.is_parity_in_the_way)
        {
            self.disk_thread.send(attempt.epoch, Job::GiveUpCovers, None);
        }
    }
}
