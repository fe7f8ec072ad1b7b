//! Times round trips over a chosen interface, where the agents' own links do not go.

use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use super::waits::locked;
use super::{Endpoint, Purpose};
use crate::{mailbox, system};

/// One connection to one machine. Its thread ends when this is dropped.
pub struct Probe {
    pings: SyncSender<()>,
    findings: Arc<Mutex<Findings>>,
}

#[derive(Default)]
struct Findings {
    round_trips: Vec<Duration>,
    sent_and_resent: [u32; 2],
}

impl Probe {
    pub fn start(endpoint: Arc<Endpoint>, machine: u16, interface: u16, timeout: Duration) -> io::Result<Self> {
        let ((pings, due), findings) = (sync_channel(0), Arc::<Mutex<Findings>>::default());
        let probe = Self { pings, findings: findings.clone() };
        // A call after a failure asks for the other side's addresses anew. After a whole round it has the same interface.
        let call = move |rounds: usize| {
            let (named, failures) = (endpoint.directory.address(machine)?, rounds * endpoint.fabric.interfaces());
            endpoint.try_once(machine, named, Purpose::Probe { interface }, failures, timeout).ok()
        };
        let work = move || {
            for stream in due.iter().enumerate().filter_map(|(rounds, ())| call(rounds)) {
                while let Ok(Ok(took)) = due.recv().map(|()| round_trip(&stream, timeout)) {
                    let mut findings = locked(&findings);
                    findings.round_trips.push(took);
                    findings.sent_and_resent = system::sent_and_resent(&stream);
                }
            }
        };
        mailbox::spawn("probe", work).map(|()| probe)
    }

    /// The other end. Its caller calls again if it has been idle for too long.
    pub fn answer(stream: TcpStream, timeout: Duration) -> io::Result<()> {
        stream.set_read_timeout(Some(timeout))?;
        mailbox::spawn("echo", move || {
            let mut byte = [0];
            while (&stream).read_exact(&mut byte).and_then(|()| (&stream).write_all(&byte)).is_ok() {}
        })
    }

    /// Does nothing while the last is under way.
    pub fn ping(&self) {
        let _ = self.pings.try_send(());
    }

    pub fn take_round_trips(&self) -> Vec<Duration> {
        std::mem::take(&mut locked(&self.findings).round_trips)
    }

    pub fn sent_and_resent(&self) -> [u32; 2] {
        locked(&self.findings).sent_and_resent
    }
}

/// Without the time for which this thread waits for a core.
fn round_trip(mut stream: &TcpStream, timeout: Duration) -> io::Result<Duration> {
    stream.set_read_timeout(Some(timeout))?;
    let (queued, began) = (system::own_queued_time(), Instant::now());
    stream.write_all(&[0]).and_then(|()| stream.read_exact(&mut [0]))?;
    Ok((began.elapsed() + queued).saturating_sub(system::own_queued_time()))
}
