//! Asking this host's agent to leave its job.
//!
//! The agent listens on an abstract socket that is named after its folder. To call is to ask, and the one reply says how
//! that went. So nothing is left behind for a later launch to find, and no other host can ask.
//!
//! Any user can take an abstract name, or call one. So the name has a random end, which a caller reads from the
//! kernel's list, and each side checks who the other is.

use std::collections::BTreeSet;
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use hashferry_control::{random_bytes, wire};
use hashferry_protocol::Farewell;
use hashferry_store::{Folder, RealDisk};
use rustix::net::sockopt::socket_peercred;
use socket2::{Domain, SockAddr, Socket, Type};

use crate::site::Site;
use crate::{DiskWatch, Error, ErrorKind};

/// The calls that can wait at the socket. The agent takes them all at each beat, in a few milliseconds.
const MAX_WAITING_CALLS: i32 = 1024;

/// How long a caller tries sockets at which so many wait.
const CALL_PATIENCE: Duration = Duration::from_secs(10);

/// The kernel's list can miss a socket while others come and go, so it is read so many times.
const LISTINGS: usize = 5;

/// Has the job in `dir` go on without this host. Returns once the others hold two copies of its ranks, and carry them.
pub fn drain(dir: &Path) -> Result<(), Error> {
    let usage = |message: String| Error::new(ErrorKind::Usage, message);
    let machines = Folder::machines_in(&RealDisk, dir).map_err(|error| usage(error.to_string()))?;
    let folders: Vec<_> = machines.into_iter().map(|machine| Folder::path_of(dir, machine)).collect();
    let agent = find_agent(&folders)
        .map_err(|error| Error::new(ErrorKind::Failed, format!("this host's agent cannot be called: {error}")))?;
    let agent =
        agent.ok_or_else(|| usage(format!("this host has no part in a job of several hosts in {}", dir.display())))?;
    let why = match wire::receive::<Farewell>(&agent) {
        Ok(Ok(())) => return Ok(()),
        Ok(Err(why)) => format!("the job cannot do without this host: {why}"),
        Err(_) => "this host's agent has ended before the others had taken over".into(),
    };
    Err(Error::new(ErrorKind::Failed, why))
}

/// Calls the agent that has one of these folders, if that runs on this host.
fn find_agent(folders: &[PathBuf]) -> io::Result<Option<UnixStream>> {
    let stems: Vec<_> = folders.iter().filter_map(|folder| stem_and_owner(folder).ok()).collect();
    let began = Instant::now();
    for listings in (1..).take_while(|listings| *listings <= LISTINGS || began.elapsed() < CALL_PATIENCE) {
        let listing = std::fs::read("/proc/self/net/unix")?;
        let listing = String::from_utf8_lossy(&listing);
        let names: BTreeSet<_> = listing.lines().filter_map(|line| Some(line.split_once(" @")?.1)).collect();
        let mut is_any_full = false;
        for name in names {
            // An agent of 396046d6 has no random end, and answers in the same way.
            let Some((_, owner)) = stems.iter().find(|(stem, _)| format!("{name}-").starts_with(stem)) else {
                continue;
            };
            match call(name, listings > LISTINGS) {
                Ok(agent) if socket_peercred(&agent)?.uid.as_raw() == *owner => return Ok(Some(agent)),
                other => is_any_full |= other.is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock),
            }
        }
        if listings >= LISTINGS && !is_any_full {
            return Ok(None);
        }
    }
    Err(io::Error::other("too many other calls wait at a socket of its name"))
}

/// How the name of a folder's socket starts, and the only user who is believed there.
fn stem_and_owner(folder: &Path) -> io::Result<(String, u32)> {
    folder.metadata().map(|folder| (format!("hashferry-drain-{}-{}-", folder.dev(), folder.ino()), folder.uid()))
}

fn socket_for(name: &str) -> io::Result<(Socket, SockAddr)> {
    Ok((Socket::new(Domain::UNIX, Type::STREAM.nonblocking(), None)?, SockAddr::unix(format!("\0{name}"))?))
}

fn call(name: &str, may_wait_for_room: bool) -> io::Result<UnixStream> {
    let (socket, address) = socket_for(name)?;
    socket.set_nonblocking(!may_wait_for_room)?;
    socket.set_write_timeout(Some(Duration::from_millis(1)))?;
    socket.connect(&address)?;
    socket.set_nonblocking(false).map(|()| socket.into())
}

/// The agent's end.
pub struct DrainListener {
    socket: UnixListener,
    callers: Vec<UnixStream>,
}

impl DrainListener {
    /// `None` if this host cannot be drained, which stops no job.
    pub fn open(site: &Site) -> Option<Self> {
        let dir = site.dir.as_deref().filter(|_| site.hosts.len() > 1 && !site.shares_launcher())?;
        let _watch = DiskWatch::over(Some(dir), site.launch.timeout);
        Self::at(&Folder::path_of(dir, site.machine)).ok()
    }

    fn at(folder: &Path) -> io::Result<Self> {
        let (stem, _) = stem_and_owner(folder)?;
        let (socket, address) = socket_for(&format!("{stem}{:x}", u128::from_le_bytes(random_bytes())))?;
        socket.bind(&address)?;
        socket.listen(MAX_WAITING_CALLS).map(|()| Self { socket: socket.into(), callers: Vec::new() })
    }

    /// Whether this user or root has called since the last look.
    pub fn has_news(&mut self) -> bool {
        let may_ask = |caller: &UnixStream| {
            socket_peercred(caller).is_ok_and(|caller| caller.uid.is_root() || caller.uid == rustix::process::geteuid())
        };
        let (before, callers) = (self.callers.len(), self.socket.incoming().map_while(Result::ok));
        self.callers.extend(callers.take(MAX_WAITING_CALLS as usize + 1).filter(may_ask));
        self.callers.len() > before
    }

    pub fn reply(&mut self, farewell: &Farewell) {
        self.callers.drain(..).for_each(|mut caller| drop(caller.write_all(&wire::encode(farewell))));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_agent_is_found_though_the_name_of_the_last_has_been_taken() {
        let scratch = tempfile::tempdir().unwrap();
        let folders = [scratch.path().to_owned()];
        assert!(find_agent(&folders).unwrap().is_none());
        // It keeps the name, and refuses calls.
        let last = DrainListener::at(&folders[0]).unwrap();
        socket2::SockRef::from(&last.socket).shutdown(std::net::Shutdown::Both).unwrap();
        let mut listener = DrainListener::at(&folders[0]).unwrap();
        let agent = find_agent(&folders).unwrap().unwrap();
        assert!(listener.has_news());
        listener.reply(&Ok(()));
        assert_eq!(wire::receive::<Farewell>(&agent).unwrap(), Ok(()));
    }

    #[test]
    fn an_agent_of_396046d6_is_found_and_that_of_another_folder_is_not() {
        let scratch = tempfile::tempdir().unwrap();
        let (stem, _) = stem_and_owner(scratch.path()).unwrap();
        for (end, is_found) in [("7", false), ("", true)] {
            let (socket, address) = socket_for(&format!("{}{end}", stem.trim_end_matches('-'))).unwrap();
            socket.bind(&address).and_then(|()| socket.listen(1)).unwrap();
            assert_eq!(find_agent(&[scratch.path().to_owned()]).unwrap().is_some(), is_found);
        }
    }

    #[test]
    fn a_call_behind_many_others_is_taken_at_the_next_look() {
        let scratch = tempfile::tempdir().unwrap();
        let mut listener = DrainListener::at(scratch.path()).unwrap();
        let address = listener.socket.local_addr().unwrap();
        (0..100).for_each(|_| drop(UnixStream::connect_addr(&address).unwrap()));
        assert_eq!((listener.has_news(), listener.callers.len()), (true, 100));
    }
}
