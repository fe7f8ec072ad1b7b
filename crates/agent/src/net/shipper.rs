//! Sends the second copies of cuts, in order, and times that.

use std::collections::VecDeque;
use std::io::{self, Write};
use std::sync::{Condvar, Mutex};
use std::time::{Duration, Instant};

use hashferry_store::Shipment;

use super::waits::locked;

#[derive(Default)]
pub struct Shipper {
    state: Mutex<State>,
    has_work: Condvar,
}

#[derive(Default)]
struct State {
    shipments: VecDeque<Shipment>,
    sent_bytes: u64,
    time: Duration,
    is_closed: bool,
}

impl Shipper {
    pub fn push(&self, shipment: Shipment) {
        locked(&self.state).shipments.push_back(shipment);
        self.has_work.notify_one();
    }

    pub fn close(&self) {
        locked(&self.state).is_closed = true;
        self.has_work.notify_one();
    }

    /// Adds to the totals. Parity stands in for second copies, and counts like them.
    pub fn count(&self, bytes: u64, time: Duration) {
        let mut state = locked(&self.state);
        state.sent_bytes += bytes;
        state.time += time;
    }

    /// The bytes that have been sent, and how long that took.
    pub fn totals(&self) -> (u64, Duration) {
        let state = locked(&self.state);
        (state.sent_bytes, state.time)
    }

    /// Sends until it is closed.
    pub fn run(&self, mut to: impl Write) -> io::Result<()> {
        let mut buffer = Vec::new();
        while let Some(shipment) = self.next() {
            let began = Instant::now();
            shipment.send(&mut to, &mut buffer)?;
            self.count(shipment.bytes(), began.elapsed());
            if locked(&self.state).shipments.is_empty() {
                to.flush()?;
            }
        }
        Ok(())
    }

    /// `None` once it is closed.
    fn next(&self) -> Option<Shipment> {
        let is_idle = |state: &mut State| !state.is_closed && state.shipments.is_empty();
        self.has_work
            .wait_while(locked(&self.state), is_idle)
            .ok()
            .filter(|state| !state.is_closed)?
            .shipments
            .pop_front()
    }
}
