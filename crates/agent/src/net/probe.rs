//! Times round trips over a chosen interface, where the agents' own links do not go.

use std::io::{self, Write};
use std::net::TcpStream;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use super::waits::locked;
use super::{Endpoint, Purpose};
use crate::{mailbox, system};

#[derive(Clone, Copy)]
pub struct RoundTrip {
    pub partner: u16,
    /// How long the ping and its echo were in the network.
    pub took: Duration,
}

/// One connection to one machine. Its thread ends when this is dropped.
pub struct Probe {
    pings: SyncSender<()>,
    findings: Arc<Mutex<Findings>>,
}

#[derive(Default)]
struct Findings {
    round_trips: Vec<RoundTrip>,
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
                system::stamp_arrivals(&stream);
                while let Ok(Ok(took)) = due.recv().map(|()| round_trip(&stream, timeout)) {
                    let mut findings = locked(&findings);
                    findings.round_trips.extend(took.map(|took| RoundTrip { partner: machine, took }));
                    findings.sent_and_resent = system::sent_and_resent(&stream);
                }
            }
        };
        mailbox::spawn("probe", work).map(|()| probe)
    }

    /// The other end. Its caller calls again if it has been idle for too long.
    pub fn answer(stream: TcpStream, timeout: Duration) -> io::Result<()> {
        stream.set_read_timeout(Some(timeout))?;
        system::stamp_arrivals(&stream);
        mailbox::spawn("echo", move || while echo(&stream).is_ok() {})
    }

    /// Does nothing while the last is under way.
    pub fn ping(&self) {
        let _ = self.pings.try_send(());
    }

    pub fn take_round_trips(&self) -> Vec<RoundTrip> {
        std::mem::take(&mut locked(&self.findings).round_trips)
    }

    pub fn sent_and_resent(&self) -> [u32; 2] {
        locked(&self.findings).sent_and_resent
    }
}

/// Fills the buffer, and returns when its end arrived.
fn read(stream: &TcpStream, buffer: &mut [u8]) -> io::Result<Option<Duration>> {
    match system::read_stamped(stream, buffer)? {
        (0, _) => Err(io::ErrorKind::UnexpectedEof.into()),
        (count, _) if count < buffer.len() => read(stream, &mut buffer[count..]),
        (_, arrived) => Ok(arrived),
    }
}

/// Answers a ping with the nanoseconds for which it has lain on this host. If that is unknown, it voids the trip.
fn echo(mut stream: &TcpStream) -> io::Result<()> {
    let held = read(stream, &mut [0])?.map(|arrived| system::wall_time().saturating_sub(arrived));
    stream.write_all(&held.map_or(u64::MAX, |held| held.as_nanos() as u64).to_le_bytes())
}

/// Without the time for which either end waits for a core.
fn round_trip(mut stream: &TcpStream, timeout: Duration) -> io::Result<Option<Duration>> {
    stream.set_read_timeout(Some(timeout))?;
    let (sent, mut held) = (system::wall_time(), [0; 8]);
    stream.write_all(&[0])?;
    let arrived = read(stream, &mut held)?;
    Ok(arrived.and_then(|arrived| arrived.checked_sub(sent + Duration::from_nanos(u64::from_le_bytes(held)))))
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;
    use std::time::Instant;

    use super::*;

    #[test]
    fn a_round_trip_leaves_out_the_time_for_which_the_ping_lay_unread() {
        let (listener, pause) = (TcpListener::bind("127.0.0.1:0").unwrap(), Duration::from_millis(100));
        let near = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let far = listener.accept().unwrap().0;
        [&near, &far].into_iter().for_each(system::stamp_arrivals);
        std::thread::spawn(move || {
            while far.peek(&mut [0]).is_ok_and(|count| count > 0) {
                std::thread::sleep(pause);
                echo(&far).unwrap();
            }
        });
        // The kernel takes a moment to begin stamping.
        let trip = |_| {
            let began = Instant::now();
            Some((round_trip(&near, 600 * pause).unwrap()?, began.elapsed()))
        };
        let (took, elapsed) = (0..600).find_map(trip).unwrap();
        assert!(took + pause <= elapsed, "{took:?} of {elapsed:?}");
    }
}
