//! Has the store check what it has taken on trust, before the ranks start.

use std::io;

use hashferry_store::Epoch;

use super::Agent;
use crate::agent::input::Input;
use crate::{Event, mailbox};

impl Agent<'_> {
    pub(super) fn begin_check(&mut self, epoch: Epoch) {
        let Some(store) = self.attempt_of(epoch).and_then(|attempt| attempt.store.clone()) else { return };
        let inbox = self.fixtures.inbox.clone();
        if let Err(error) = mailbox::spawn("check", move || inbox.send(Input::Checked(epoch, store.check()))) {
            self.end_check(epoch, Err(&error));
        }
    }

    /// After a failure the attempt ends, and the next one's survey says what is wrong.
    pub(super) fn end_check(&mut self, epoch: Epoch, result: Result<(), &io::Error>) {
        let Some(attempt) = self.attempt_of(epoch) else { return };
        if let Err(error) = result {
            attempt.store.iter().for_each(|store| store.distrust());
            let host = self.config.host(self.config.machine);
            self.tell(Event::Notice(format!("on {host}, {error}; starting again, to look for whole copies")));
        }
        self.node.checked(epoch, result.is_ok());
    }

    /// Like [`Self::suffer`]. But a read that meets damage in unchecked bytes has only been quicker than the check.
    pub(super) fn suffer_in_attempt(&mut self, error: &io::Error, machine: u16) {
        let is_damage = hashferry_store::is_disk_error(error) && error.kind() == io::ErrorKind::InvalidData;
        match self.node.unchecked_attempt().filter(|_| is_damage) {
            Some(epoch) => self.end_check(epoch, Err(error)),
            None => self.suffer(error, machine),
        }
    }
}
