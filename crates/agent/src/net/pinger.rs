//! Times round trips over a chosen interface, where the agents' own links do not go.

use std::io::{self, Write};
use std::net::TcpStream;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use hashferry_control::seal::{Chain, Damaged, SEAL_BYTES};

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
pub struct Pinger {
    pings: SyncSender<()>,
    findings: Arc<Mutex<Findings>>,
}

#[derive(Default)]
struct Findings {
    round_trips: Vec<RoundTrip>,
    sent_and_resent: [u32; 2],
}

impl Pinger {
    pub fn start(endpoint: Arc<Endpoint>, machine: u16, interface: u16, timeout: Duration) -> io::Result<Self> {
        let ((pings, due), findings) = (sync_channel(0), Arc::<Mutex<Findings>>::default());
        let pinger = Self { pings, findings: findings.clone() };
        let call = move |endpoint: &Endpoint, failures: usize| {
            let named = endpoint.directory.address(machine)?;
            endpoint.ask_for_doors(machine, named, failures, timeout).ok()?;
            let way = endpoint.fabric.ways(machine)?.pick(interface.into(), 0);
            End::new(endpoint.call_over(way, (machine, named), Purpose::Ping, timeout).ok()?, timeout).ok()
        };
        let work = move || {
            for mut end in due.iter().enumerate().filter_map(|(failures, ())| call(&endpoint, failures)) {
                let outcome = due.iter().try_for_each(|()| {
                    let (took, mut findings) = (end.round_trip()?, locked(&findings));
                    findings.round_trips.extend(took.map(|took| RoundTrip { partner: machine, took }));
                    findings.sent_and_resent = system::sent_and_resent(&end.stream);
                    Ok(())
                });
                if outcome.is_err_and(|error| Damaged::caused(&error)) {
                    endpoint.damage.note(machine);
                }
            }
        };
        mailbox::spawn("probe", work).map(|()| pinger)
    }

    /// The other end. Its caller calls again if it has been idle for too long.
    pub fn answer(stream: TcpStream, timeout: Duration) -> io::Result<()> {
        let mut end = End::new(stream, timeout)?;
        mailbox::spawn("echo", move || while end.echo().is_ok() {})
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

/// What an echo says if the time for which its ping lay unread is unknown, which voids the trip.
const UNTIMED: u64 = u64::MAX;

/// The same if its ping was damaged. As in a handshake, it is the caller that reports that.
const DAMAGED: u64 = u64::MAX - 1;

/// One end of a pinger's connection. Each message is a sealed number.
struct End {
    stream: TcpStream,
    sent: Chain,
    received: Chain,
}

impl End {
    fn new(stream: TcpStream, timeout: Duration) -> io::Result<Self> {
        stream.set_read_timeout(Some(timeout))?;
        system::stamp_arrivals(&stream);
        Ok(Self { stream, sent: Chain::default(), received: Chain::default() })
    }

    fn send(&mut self, number: u64) -> io::Result<()> {
        self.stream.write_all(&self.sent.chunk(&number.to_le_bytes()))
    }

    /// With the time at which it arrived.
    fn receive(&mut self) -> io::Result<(u64, Option<Duration>)> {
        let mut chunk = [0; SEAL_BYTES + size_of::<u64>()];
        let arrived = read(&self.stream, &mut chunk)?;
        let (seal, body) = chunk.first_chunk().zip(chunk.last_chunk()).expect("it has room for both");
        let number = u64::from_le_bytes(*body);
        self.received.open(seal)?.check([&body[..]]).map(|()| (number, arrived))
    }

    /// Answers a ping with the nanoseconds for which it has lain on this host.
    fn echo(&mut self) -> io::Result<()> {
        let (_, arrived) =
            self.receive().inspect_err(|error| _ = Damaged::caused(error).then(|| self.send(DAMAGED)))?;
        self.send(arrived.map_or(UNTIMED, |arrived| system::wall_time().saturating_sub(arrived).as_nanos() as u64))
    }

    /// Without the time for which either end waits for a core.
    fn round_trip(&mut self) -> io::Result<Option<Duration>> {
        let sent = system::wall_time();
        match self.send(0).and_then(|()| self.receive())? {
            (DAMAGED, _) => Err(Damaged.into()),
            (held, arrived) => Ok(arrived.and_then(|arrived| arrived.checked_sub(sent + Duration::from_nanos(held)))),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;
    use std::time::Instant;

    use super::*;

    fn ends() -> [End; 2] {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let streams = [TcpStream::connect(listener.local_addr().unwrap()).unwrap(), listener.accept().unwrap().0];
        streams.map(|stream| End::new(stream, Duration::from_secs(60)).unwrap())
    }

    #[test]
    fn the_caller_learns_of_every_flipped_bit_in_a_ping_or_an_echo() {
        let sound = Chain::default().chunk(&[0; 8]);
        for (bit, is_ping) in (0..8 * sound.len()).flat_map(|bit| [(bit, true), (bit, false)]) {
            let ([mut near, mut far], mut chunk) = (ends(), sound.clone());
            chunk[bit / 8] ^= 1 << (bit % 8);
            if is_ping { &near.stream } else { &far.stream }.write_all(&chunk).unwrap();
            assert!(!is_ping || far.echo().is_err());
            assert!(Damaged::caused(&near.round_trip().unwrap_err()), "bit {bit}");
        }
    }

    #[test]
    fn a_round_trip_leaves_out_the_time_for_which_the_ping_lay_unread() {
        let ([mut near, mut far], pause) = (ends(), Duration::from_millis(100));
        std::thread::spawn(move || {
            while far.stream.peek(&mut [0]).is_ok_and(|count| count > 0) {
                std::thread::sleep(pause);
                far.echo().unwrap();
            }
        });
        // The kernel takes a moment to begin stamping.
        let trip = |_| {
            let began = Instant::now();
            Some((near.round_trip().unwrap()?, began.elapsed()))
        };
        let (took, elapsed) = (0..600).find_map(trip).unwrap();
        assert!(took + pause <= elapsed, "{took:?} of {elapsed:?}");
    }
}
