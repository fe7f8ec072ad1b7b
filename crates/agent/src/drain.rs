//! Asking this host's agent to leave its job.
//!
//! The agent listens on an abstract socket that is named after its folder. To call is to ask, and the one reply says how
//! that went. So nothing is left behind for a later launch to find, and no other host can ask.

use std::io::{self, Write};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::{SocketAddr, UnixListener, UnixStream};
use std::path::Path;

use hashferry_control::wire;
use hashferry_protocol::Farewell;
use hashferry_store::{Folder, RealDisk};
use rustix::net::sockopt::socket_peercred;

use crate::site::Site;
use crate::{DiskWatch, Error, ErrorKind};

/// Has the job in `dir` go on without this host. Returns once the others hold two copies of its ranks, and carry them.
pub fn drain(dir: &Path) -> Result<(), Error> {
    let usage = |message: String| Error::new(ErrorKind::Usage, message);
    let machines = Folder::machines_in(&RealDisk, dir).map_err(|error| usage(error.to_string()))?;
    let agent = machines.into_iter().find_map(|machine| call(&Folder::path_of(dir, machine)).ok()?);
    let agent =
        agent.ok_or_else(|| usage(format!("this host has no part in a job of several hosts in {}", dir.display())))?;
    let why = match wire::receive::<Farewell>(&agent) {
        Ok(Ok(())) => return Ok(()),
        Ok(Err(why)) => format!("the job cannot do without this host: {why}"),
        Err(_) => "this host's agent has ended before the others had taken over".into(),
    };
    Err(Error::new(ErrorKind::Failed, why))
}

/// Any user can take an abstract name, so only the folder's owner is believed.
fn call(folder: &Path) -> io::Result<Option<UnixStream>> {
    let agent = UnixStream::connect_addr(&address(folder)?)?;
    Ok((socket_peercred(&agent)?.uid.as_raw() == folder.metadata()?.uid()).then_some(agent))
}

fn address(folder: &Path) -> io::Result<SocketAddr> {
    let folder = folder.metadata()?;
    SocketAddr::from_abstract_name(format!("hashferry-drain-{}-{}", folder.dev(), folder.ino()))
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
        let socket = UnixListener::bind_addr(&address(&Folder::path_of(dir, site.machine)).ok()?).ok()?;
        socket.set_nonblocking(true).ok()?;
        Some(Self { socket, callers: Vec::new() })
    }

    /// Whether this user or root has called since the last look.
    pub fn has_news(&mut self) -> bool {
        let may_ask = |caller: &UnixStream| {
            socket_peercred(caller).is_ok_and(|caller| caller.uid.is_root() || caller.uid == rustix::process::geteuid())
        };
        let caller = self.socket.accept().ok().map(|(caller, _)| caller).filter(may_ask);
        caller.map(|caller| self.callers.push(caller)).is_some()
    }

    pub fn reply(&mut self, farewell: &Farewell) {
        self.callers.drain(..).for_each(|mut caller| drop(caller.write_all(&wire::encode(farewell))));
    }
}
