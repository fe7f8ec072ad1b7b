//! Tells the hosts of a finished job that the one which prints the result has done so. Until then they keep their copies.

use std::collections::BTreeSet;
use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, poll};

use crate::agent::Listeners;
use crate::bounds::FAREWELL;
use crate::site::Site;

#[derive(Debug)]
pub(super) struct Delivery {
    machine: u16,
    addresses: Vec<Option<SocketAddr>>,
    /// Those of this host's agent, which has ended by the time that they are used.
    listeners: Vec<TcpListener>,
    /// Only a host of this launch can say it.
    word: blake3::Hash,
}

impl Delivery {
    pub fn new(site: &Site, listeners: &[Listeners], launch_name: &str) -> io::Result<Self> {
        Ok(Self {
            machine: site.machine,
            addresses: site.addresses.clone(),
            listeners: listeners
                .iter()
                .flat_map(|own| &own.agents)
                .map(TcpListener::try_clone)
                .collect::<io::Result<_>>()?,
            word: site.secret.prove(&[b"delivered", &site.terms(), launch_name.as_bytes()]).into(),
        })
    }

    /// Answers the hosts that ask, until all have or none has for a while.
    pub fn announce(&self) {
        let (mut told, mut deadline) = (BTreeSet::from([self.machine]), Instant::now() + 2 * FAREWELL);
        while told.len() < self.addresses.len()
            && let Some(left) = deadline.checked_duration_since(Instant::now())
        {
            let mut callers: Vec<_> =
                self.listeners.iter().map(|listener| PollFd::new(listener, PollFlags::IN)).collect();
            let _ = poll(&mut callers, left.try_into().ok().as_ref());
            for machine in self.listeners.iter().flat_map(|listener| self.answer(listener)) {
                if usize::from(machine) < self.addresses.len() && told.insert(machine) {
                    deadline = Instant::now() + 2 * FAREWELL;
                }
            }
        }
    }

    fn answer(&self, listener: &TcpListener) -> io::Result<u16> {
        listener.set_nonblocking(true)?;
        let (mut stream, mut machine) = (listener.accept()?.0, [0; 2]);
        stream.set_read_timeout(Some(FAREWELL / 4))?;
        stream.read_exact(&mut machine)?;
        stream.write_all(self.word.as_bytes()).map(|()| u16::from_le_bytes(machine))
    }

    /// Whether that host says in time that it has printed the result.
    pub fn is_announced_by(&self, printer: u16, timeout: Duration) -> bool {
        let (began, Some(address)) = (Instant::now(), self.addresses[usize::from(printer)]) else { return false };
        while let Some(left) = timeout.checked_sub(began.elapsed()) {
            match self.ask(address, left) {
                Ok(word) if word == self.word => return true,
                Err(error) if error.kind() == io::ErrorKind::ConnectionRefused => break,
                // Its agent may have taken the call.
                _ => std::thread::sleep(FAREWELL / 20),
            }
        }
        false
    }

    fn ask(&self, address: SocketAddr, patience: Duration) -> io::Result<blake3::Hash> {
        let (mut stream, mut word) = (TcpStream::connect_timeout(&address, patience)?, [0; 32]);
        stream.set_read_timeout(Some(patience))?;
        stream.write_all(&self.machine.to_le_bytes())?;
        stream.read_exact(&mut word).map(|()| word.into())
    }
}
