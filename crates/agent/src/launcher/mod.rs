//! The side of a launch that faces the user: its folder, signals, requests and events, around one agent or several.

mod adopt;
mod child;
mod hosts;
mod last_resort;
mod supervisor;

use std::io;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::Path;
use std::sync::mpsc::Receiver;

pub use adopt::say_error;
pub use child::serve_child;
use hashferry_control::MAX_PROCESSES;
use socket2::{Domain, Socket, Type};
use supervisor::Supervisor;

use crate::agent::{Listeners, Site};
use crate::bounds::open_files_needed;
use crate::{Error, ErrorKind, Event, Launch, Outcome, Pace, Placement, default_parent_dir, folder, system};

/// Runs a job to its end, restarts included, and calls `events` on this thread meanwhile.
///
/// `requests` feeds rank 0 until its sender is dropped. Of several hosts, all or none must give one. Only machine 0's
/// is read, so the job waits for that machine whenever rank 0 needs a request.
/// This handles the process's [`stop_signals`](crate::stop_signals). If the process is stuck after one of them, during
/// this call or later, it exits with 75.
pub fn run(
    launch: Launch,
    requests: Option<Receiver<Vec<u8>>>,
    mut events: impl FnMut(Event),
) -> Result<Outcome, Error> {
    if launch.command.is_empty() || !(1..=MAX_PROCESSES).contains(&launch.processes) || launch.timeout.is_zero() {
        return Err(Error::new(
            ErrorKind::Usage,
            format!("a launch needs a program, a timeout, and 1 to {MAX_PROCESSES} processes"),
        ));
    }
    system::make_room_for_files(open_files_needed(match &launch.placement {
        Placement::OneMachine => launch.processes,
        // An agent takes its launcher no more files than two ranks would.
        Placement::Machines { count, .. } => 2 * u32::from(*count),
        Placement::Hosts(hosts) => launch.processes.div_ceil(hosts.names.len().max(1) as u32),
    }));
    last_resort::arm(launch.timeout).map_err(usage)?;
    let mut site = Site { takes_requests: requests.is_some(), ..Site::alone(launch) };
    let dir = site.launch.dir.as_deref().filter(|_| site.launch.pace != Pace::Never);
    let is_resuming = dir.map(|dir| folder::check_job(dir, site.launch.identity)).transpose().map_err(usage)?;
    let listeners = match site.launch.placement.clone() {
        Placement::OneMachine => vec![Listeners::default()],
        Placement::Machines { count, .. } => act_as_machines(&mut site, count).map_err(usage)?,
        Placement::Hosts(hosts) => {
            vec![hosts::join(&mut site, hosts, is_resuming == Some(true), &mut events).map_err(usage)?]
        }
    };
    run_site(site, listeners, requests, &mut events)
}

fn usage(error: io::Error) -> Error {
    Error::new(ErrorKind::Usage, error.to_string())
}

/// Gives the agents a folder for as long as they run. There is one for each of `listeners`.
fn run_site(
    mut site: Site,
    listeners: Vec<Listeners>,
    requests: Option<Receiver<Vec<u8>>>,
    events: &mut dyn FnMut(Event),
) -> Result<Outcome, Error> {
    let temporary = match (site.launch.pace, &site.launch.dir) {
        (Pace::Never, _) | (_, Some(_)) => None,
        (_, None) => Some(temporary_folder(&default_parent_dir())?),
    };
    site.dir = temporary.as_ref().map(|dir| dir.path().into()).or(site
        .launch
        .dir
        .clone()
        .filter(|_| site.launch.pace != Pace::Never));
    let dir = site.dir.clone();
    // Where other hosts may see the same folder, each locks only its own part.
    let is_ours_alone = site.hosts.len() == listeners.len();
    let _lock = dir.as_deref().filter(|_| is_ours_alone).map(crate::lock::whole).transpose().map_err(usage)?;

    let mut has_committed = false;
    let mut events = |event: Event| {
        has_committed |= matches!(event, Event::Committed { .. });
        events(event);
    };
    let verdict = Supervisor::run(site, listeners, requests, &mut events);
    verdict.map(|outcome| *outcome).map_err(|error| {
        let is_refusal = matches!(error.kind, ErrorKind::Usage | ErrorKind::Budget) && !has_committed;
        let _ = temporary.filter(|_| !is_refusal).map(tempfile::TempDir::keep);
        Error { dir: dir.filter(|_| !is_refusal), ..error }
    })
}

fn temporary_folder(parent: &Path) -> Result<tempfile::TempDir, Error> {
    let private = std::os::unix::fs::PermissionsExt::from_mode(0o700);
    let made = tempfile::Builder::new().prefix("hashferry-").permissions(private).tempdir_in(parent);
    made.map_err(|error| {
        Error::new(ErrorKind::Usage, format!("cannot make a state folder in {}: {error}", parent.display()))
    })
}

/// Gives each machine a loopback address of its own, so that they can be cut apart like real ones.
fn act_as_machines(site: &mut Site, count: u16) -> io::Result<Vec<Listeners>> {
    if count == 0 {
        return Err(io::Error::other("a launch needs at least one machine"));
    }
    let address =
        |machine: u16| SocketAddr::from((Ipv4Addr::from_bits(Ipv4Addr::LOCALHOST.to_bits() + u32::from(machine)), 0));
    let listeners = (0..count).map(|machine| listen(address(machine))).collect::<io::Result<Vec<_>>>()?;
    site.hosts = (0..count).map(|machine| format!("machine-{machine}")).collect();
    site.addresses = listeners.iter().map(|listener| listener.local_addr().map(Some)).collect::<io::Result<_>>()?;
    Ok(listeners.into_iter().map(|listener| Listeners { agents: Some(listener), ranks: None }).collect())
}

fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let open = || {
        let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
        socket.set_reuse_address(true)?;
        socket.bind(&address.into())?;
        // The kernel cuts this down to its own limit.
        socket.listen(i32::MAX).map(|()| socket.into())
    };
    open().map_err(|error: io::Error| io::Error::new(error.kind(), format!("cannot listen on {address}: {error}")))
}
