//! The side of a launch that faces the user: its folder, signals, requests and events, around one agent or several.

mod adopt;
mod agent_process;
mod barrier;
mod bookmark;
mod child;
mod default_folder;
mod founding;
mod hosts;
mod inbox;
mod joining;
mod last_resort;
mod refusal;
mod run_site;
mod signpost;
mod supervisor;

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::mpsc::Receiver;

pub use agent_process::serve_child;
pub use barrier::Barrier;
pub use default_folder::DefaultFolder;
pub use founding::init;
use hashferry_control::MAX_PROCESSES;
pub use joining::settle_hosts;
pub use last_resort::exit_on_early_signals;
pub use refusal::tell_refusal;
use run_site::{run_site, usage};

use crate::agent::Listeners;
use crate::bounds::open_files_needed;
use crate::folder::folder_error;
use crate::net::{choose_interfaces, listen};
use crate::site::Site;
use crate::{DiskWatch, Error, ErrorKind, Event, Inquirer, Launch, Outcome, Pace, Placement, folder, identity, system};

/// Runs a job to its end, restarts included, and calls `events` on this thread meanwhile. Beside the outcome comes
/// the folder that it has made, if the launch named none.
///
/// `requests` feeds rank 0 until its sender is dropped. Of several hosts, all or none must give one. Machine 0's is
/// read, and another's only after [`Event::Reading`]. A launch with an [`Entrance`](crate::Entrance) gives none.
/// This handles the process's [`stop_signals`](crate::stop_signals). If the process is stuck after one of them, during
/// this call or later, it exits with 75.
pub fn run(
    launch: Launch,
    requests: Option<Receiver<Vec<u8>>>,
    mut events: impl FnMut(Event),
) -> Result<(Outcome, Option<DefaultFolder>), Error> {
    if launch.command.is_empty() || !(1..=MAX_PROCESSES).contains(&launch.processes) || launch.timeout.is_zero() {
        return Err(Error::new(
            ErrorKind::Usage,
            format!("a launch needs a program, a timeout, and 1 to {MAX_PROCESSES} processes"),
        ));
    }
    if matches!(launch.placement, Placement::Hosts(_)) && launch.needs_default_folder() {
        let why = "a job on several hosts needs --dir, since no host could tell alone whether it resumes. If each \
                   host has a job of its own, say --machines 1";
        return Err(Error::new(ErrorKind::Usage, why));
    }
    make_room_for_files(&launch);
    launch.trusts_group.then(crate::lock::trust_group);
    last_resort::arm(launch.timeout).map_err(|error| system::blame("cannot start", &error, ErrorKind::Failed))?;
    if launch.inputs.is_some() {
        identity::keep_stdin()
            .map_err(|error| system::blame("cannot keep standard input", &error, ErrorKind::Failed))?;
    }
    let mut site = Site { takes_requests: requests.is_some() || launch.entrance.is_some(), ..Site::alone(launch) };
    let dir = site.launch.dir.as_deref().filter(|_| site.launch.pace != Pace::Never);
    let watch = DiskWatch::over(dir, site.launch.timeout);
    let is_resuming = dir.map(|dir| folder::check_job(dir, site.launch.identity)).transpose();
    let is_resuming = is_resuming.map_err(|error| folder_error(&error))?;
    site.may_have_grown = dir.is_some_and(|dir| founding::may_have_grown(&site.launch, dir));
    drop(watch);
    let listeners = match site.launch.placement.clone() {
        Placement::OneMachine if site.launch.entrance.is_none() && site.launch.inquirer.is_none() => {
            vec![Listeners::default()]
        }
        Placement::OneMachine => listen_on_loopback(&mut site, 1).map_err(usage)?,
        Placement::Machines { count, .. } => act_as_machines(&mut site, count).map_err(usage)?,
        Placement::Hosts(hosts) => {
            choose_interfaces(&site.launch.interfaces).map_err(usage)?;
            let has_run = is_resuming == Some(true) || site.launch.changes.count > 0;
            vec![hosts::join(&mut site, hosts, has_run, &mut events).map_err(usage)?]
        }
    };
    if let Some(inquirer) = &site.launch.inquirer {
        let addresses = listeners.iter().filter_map(|own| own.agents.first()?.local_addr().ok());
        let _ = inquirer.set(Inquirer::at(addresses, site.secret.clone()));
    }
    site.network().map(Event::Notice).into_iter().for_each(&mut events);
    system::shed_last_stage();
    let ended = run_site(site, listeners, requests, &mut events);
    system::shed_last_stage();
    ended
}

/// Gives each machine a loopback address of its own, so that they can be cut apart like real ones.
fn act_as_machines(site: &mut Site, count: u16) -> io::Result<Vec<Listeners>> {
    if count == 0 {
        return Err(io::Error::other("a launch needs at least one machine"));
    }
    site.hosts = (0..count).map(|machine| format!("machine-{machine}")).collect();
    listen_on_loopback(site, count)
}

fn listen_on_loopback(site: &mut Site, count: u16) -> io::Result<Vec<Listeners>> {
    let port = site.launch.entrance.as_ref().map_or(0, |entrance| entrance.port);
    site.launch.entrance.iter().for_each(|entrance| site.secret = entrance.secret.clone());
    let address = |machine: u16| {
        SocketAddr::from((Ipv4Addr::from_bits(Ipv4Addr::LOCALHOST.to_bits() + u32::from(machine)), port))
    };
    let listeners = (0..count).map(|machine| listen(address(machine))).collect::<io::Result<Vec<_>>>()?;
    site.addresses = listeners.iter().map(|listener| listener.local_addr().map(Some)).collect::<io::Result<_>>()?;
    Ok(listeners.into_iter().map(|listener| Listeners { agents: vec![listener], ranks: None }).collect())
}

/// Part of [`run`]. A caller that starts threads first saves tens of milliseconds by calling it before them.
pub fn make_room_for_files(launch: &Launch) {
    system::make_room_for_files(open_files_needed(match &launch.placement {
        Placement::OneMachine => launch.processes,
        // An agent takes its launcher no more files than two ranks would.
        Placement::Machines { count, .. } => 2 * u32::from(*count),
        Placement::Hosts(hosts) => launch.processes.div_ceil(hosts.names.len().max(1) as u32),
    }));
}
