//! Carries out the passes with which this machine catches up behind a running job.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use hashferry_protocol::{Brought, PassEnd, Wants};
use hashferry_store::Epoch;

use super::Agent;
use crate::agent::disk_thread::disk_sharers;
use crate::agent::input::Input;
use crate::net::Stocking;

const ROOM_BESIDE_STOCK_BYTES: u64 = 256 << 10;

impl Agent<'_> {
    #[inline(never)]
    pub(super) fn begin_pass(&mut self, number: u64, epoch: Epoch, wants: Wants) {
        let (life, inbox) = (self.endpoint.me.life, self.fixtures.inbox.clone());
        let (free_bytes, sharers) = (self.fixtures.free_bytes.clone(), disk_sharers(&self.fixtures.site));
        let store = self.attempt.as_ref().and_then(|attempt| attempt.store.as_ref()).map(Arc::downgrade);
        // A member leaves its own ranks the room to write everything anew. Any other machine leaves some for its ledger.
        let room_bytes = move || match store.as_ref().and_then(|store| store.upgrade()) {
            Some(store) => (free_bytes.load(Relaxed) / sharers).saturating_sub(store.live_bytes()),
            None => (free_bytes.load(Relaxed) / sharers).saturating_sub(ROOM_BESIDE_STOCK_BYTES),
        };
        let stocking = self.pass.insert(Stocking::new(self.endpoint.clone(), self.config.beat(), self.config.timeout));
        let pass = (self.disk_thread.stock.begin_pass(epoch), epoch, wants);
        let tell = move |result| inbox.send(Input::Passed { life, number, result });
        if stocking.make_pass(pass, room_bytes, tell).is_err() {
            self.node.passed(number, PassEnd::Broken, self.born.elapsed());
        }
    }

    pub(super) fn end_pass(&mut self, number: u64, result: io::Result<Brought>, now: Duration) {
        let end = match &result {
            Ok(brought) => PassEnd::Whole(*brought),
            Err(error) => PassEnd::by(error, self.node.standing()),
        };
        self.node.passed(number, end, now);
        // A member's commits will show whether its disk has failed. Any other machine would fail the attempt that it joins.
        if let Err(error) = result
            && end == PassEnd::Unstored
            && self.attempt.is_none()
        {
            self.suffer(&error, self.config.machine);
        }
    }
}
