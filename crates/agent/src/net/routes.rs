//! The links between this machine's routers and those of others. They go through the agents' one port.

use std::collections::BTreeMap;
use std::io;
use std::net::TcpStream;
use std::sync::{Arc, Weak};
use std::time::Duration;

use hashferry_router::{Call, Routers, SILENT_BEATS};
use hashferry_store::Epoch;

use super::waits::Wait;
use super::{Endpoint, Purpose};
use crate::bounds::{IDLE_BEATS_PER_ROUTER_BEAT, LEAST_CALLS_PER_CALLER, MAX_ROUTE_CALLERS};
use crate::mailbox;

pub struct Routes {
    endpoint: Arc<Endpoint>,
    routers: Arc<Routers>,
    /// For the machines that do not acknowledge what is sent to them, and for those that send nothing.
    waits: [BTreeMap<u16, Arc<Wait>>; 2],
    /// For how many beats in a row the job has had nothing to do.
    idle_beats: u64,
    /// For how many it has been busy.
    busy_beats: u32,
}

impl Routes {
    pub fn new(endpoint: Arc<Endpoint>, routers: Arc<Routers>) -> Self {
        Self { endpoint, routers, waits: Default::default(), idle_beats: 0, busy_beats: 0 }
    }

    /// Opens links in the background. One that cannot be opened is reported like a cut.
    pub fn call(&self, calls: &[Call], epoch: Epoch, beat: Duration) -> io::Result<()> {
        calls.chunks(calls.len().div_ceil(MAX_ROUTE_CALLERS).max(LEAST_CALLS_PER_CALLER)).try_for_each(|calls| {
            let (calls, endpoint, routers) = (calls.to_vec(), self.endpoint.clone(), Arc::downgrade(&self.routers));
            mailbox::spawn("routes", move || {
                _ = calls.into_iter().try_for_each(|call| make(call, &endpoint, &routers, epoch, beat))
            })
        })
    }

    /// Takes a link that another machine has opened.
    pub fn answer(&self, place: u16, router: u32, machine: u16, stream: TcpStream) {
        // If this fails, the link closes and its caller says so.
        let _ = self.routers.attach(place, router, machine, stream);
    }

    /// Call it once a beat, if that is known.
    pub fn note_idle(&mut self, is_idle: bool) {
        self.idle_beats = if is_idle { self.idle_beats + 1 } else { 0 };
    }

    /// Call it once a beat. Heartbeats may pass where the ranks' frames do not.
    pub fn look(&mut self) {
        self.busy_beats = if self.idle_beats == 0 { self.busy_beats.saturating_add(1) } else { 0 };
        if !self.idle_beats.is_multiple_of(IDLE_BEATS_PER_ROUTER_BEAT) && self.waits.iter().all(BTreeMap::is_empty) {
            return;
        }
        let (unacknowledged, mut silent) = (self.routers.unacknowledged(), self.routers.beat());
        // The other routers of an idle job beat as seldom.
        silent.retain(|_| self.busy_beats > SILENT_BEATS + 1);
        let troubles = [
            (unacknowledged, "an acknowledgement of its ranks' frames", 0),
            (silent, "anything on a link between their routers", SILENT_BEATS),
        ];
        for (waits, (machines, what, beats)) in self.waits.iter_mut().zip(troubles) {
            let mut earlier = std::mem::take(waits);
            for machine in machines {
                let new = || self.endpoint.waits.watch_begun(machine, what, beats);
                waits.entry(machine).or_insert_with(|| earlier.remove(&machine).unwrap_or_else(new));
            }
            earlier.values().for_each(|wait| wait.end());
        }
    }
}

/// `None` once the attempt is over.
fn make(call: Call, endpoint: &Endpoint, routers: &Weak<Routers>, epoch: Epoch, beat: Duration) -> Option<()> {
    let purpose = Purpose::Route { epoch, from_router: call.router, to_place: call.other_place };
    let stream = endpoint.reach(call.other_machine, purpose, beat).ok()?;
    routers.upgrade()?.attach(call.place, call.other_router, call.other_machine, stream).ok()
}
