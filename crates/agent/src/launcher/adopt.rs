//! An agent for ranks that another launcher, such as `mpirun`, has started. [`Adoption`] tells how it is briefed.
//!
//! It starts and restarts no rank. At the first fault it writes the culprit to the state folder and to standard
//! error, tells the ranks, and exits.

use std::io::{self, Write};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::os::unix::net::UnixStream;
use std::os::unix::process::parent_id;

use hashferry_control::{Adoption, AgentAddress, PROTOCOL_VERSION, wire};
use rustix::process::{Signal, getpid, kill_process};
use rustix::thread::{CpuSet, sched_setaffinity};

use super::run_site::run_site;
use super::{Barrier, DefaultFolder};
use crate::agent::Listeners;
use crate::bounds::{LOCK_PATIENCE, open_files_needed};
use crate::net::{choose_interfaces, listen, own_ips, resolve};
use crate::ranks::RankListener;
use crate::site::Site;
use crate::stderr::{say, say_error};
use crate::{DiskWatch, Error, ErrorKind, Event, Inputs, Launch, Pace, folder, lock, mailbox, system, write_whole};

/// Returns an exit status.
pub fn serve(mut socket: UnixStream) -> io::Result<u8> {
    let (site, listeners) = match open(&socket) {
        Ok((site, listeners, agent_address)) => {
            socket.write_all(&wire::encode(&Ok::<_, String>(agent_address)))?;
            (site, listeners)
        }
        Err(error) => return socket.write_all(&wire::encode(&Err::<AgentAddress, _>(error.to_string()))).map(|()| 2),
    };
    // If another machine's agent did not start, the ranks say so.
    let Ok(addresses) = wire::receive::<Vec<SocketAddr>>(&socket) else { return Ok(2) };
    if let Err(error) = super::last_resort::arm(site.launch.timeout).and_then(|()| end_if_joining_fails(socket)) {
        let error = system::blame("an agent cannot start", &error, ErrorKind::Failed);
        say_error(site.machine, &error, None);
        return Ok(error.exit_status());
    }
    Ok(run(Site { addresses: addresses.into_iter().map(Some).collect(), ..site }, listeners))
}

fn open(socket: &UnixStream) -> io::Result<(Site, Listeners, AgentAddress)> {
    let version: u32 = wire::receive(socket)?;
    if version != PROTOCOL_VERSION {
        return Err(io::Error::other(format!("its library speaks protocol {version}, its agent {PROTOCOL_VERSION}")));
    }
    let adoption: Adoption = wire::receive(socket)?;
    leave_the_ranks_core();
    let ranks = adoption.machine_of.iter().filter(|machine| **machine == adoption.machine).count();
    system::make_room_for_files(open_files_needed(ranks as u32));
    let launch = launch(&adoption).map_err(|error| io::Error::other(error.message))?;
    if launch.needs_default_folder() {
        if adoption.hosts.len() > 1 {
            return Err(io::Error::other("a job on several machines needs the setting dir, or else no_commit"));
        }
        DefaultFolder::check_is_not_barred(&launch).map_err(io::Error::other)?;
    }
    choose_interfaces(&launch.interfaces)?;
    let dir = launch.dir.as_deref().filter(|_| launch.pace != Pace::Never);
    let _watch = DiskWatch::over(dir, launch.timeout);
    dir.map(|dir| folder::check_job(dir, launch.identity)).transpose()?;
    // The launch takes this lock later, when the ranks could no longer be told why it failed.
    match (dir, adoption.hosts.len() as u16) {
        (Some(dir), 1) => drop(lock::whole(dir)?),
        (Some(dir), machines) => drop(lock::parts(dir, adoption.machine, machines)?),
        (None, _) => {}
    }

    let listener = listen((own_address(&adoption)?, 0).into())?;
    let Adoption { settings, secret, hosts, machine_of, machine, .. } = adoption;
    let rank_listener = RankListener::open(&Site::rank_listener_key(&secret, machine))?;
    let agent_address =
        AgentAddress { address: listener.local_addr()?, agent: rank_listener.name, token: rank_listener.token };
    let alone = Site::alone(launch);
    let memory_bytes = alone.memory_bytes / u64::from(settings.machines.unwrap_or(1).max(1));
    let site = Site { machine, hosts: hosts.into(), secret, memory_bytes, placed: Some(machine_of), ..alone };
    Ok((site, Listeners { agents: vec![listener], ranks: Some(rank_listener.socket) }, agent_address))
}

fn launch(Adoption { settings, identity, hosts, machine_of, .. }: &Adoption) -> Result<Launch, Error> {
    let defaults = Launch::new(Vec::new(), machine_of.len() as u32, *identity);
    let timeout = settings.timeout.unwrap_or(defaults.timeout);
    let _watch = DiskWatch::over_inputs(timeout);
    let inputs = Inputs::find(
        None,
        &system::arguments_of(parent_id()),
        settings.listing.clone(),
        settings.dir.as_ref().map(AsRef::as_ref),
    )?;
    // A job on one host stays on loopback.
    let interfaces = settings.interface.iter().filter(|_| hosts.len() > 1 && settings.machines.is_none());
    let token = std::env::var(hashferry_control::env::TAKE_OVER).ok().filter(|token| !token.is_empty());
    Ok(Launch {
        interfaces: interfaces.flat_map(|list| list.split(',')).map(|name| name.trim().to_owned()).collect(),
        dir: settings.dir.clone(),
        barred_by: Some(Barrier::key(identity)),
        memory_bytes: settings.memory_bytes,
        given_bytes: settings.memory_bytes,
        timeout,
        max_restarts: 0,
        pace: if settings.no_commit {
            Pace::Never
        } else {
            Pace::of_commits(settings.commit_every, settings.commit_interval)
        },
        shared_storage: settings.shared_storage,
        tcp_only: settings.tcp_only,
        accept_loss: settings.accept_loss,
        take_over: token.is_some(),
        token,
        resize: settings.resize,
        inputs: Some(inputs.into()),
        accept_changes: settings.accept_changes,
        ..defaults
    })
}

/// A job on one host stays on loopback.
fn own_address(Adoption { settings, hosts, machine, .. }: &Adoption) -> io::Result<IpAddr> {
    if hosts.len() == 1 || settings.machines.is_some() {
        return Ok(Ipv4Addr::from_bits(Ipv4Addr::LOCALHOST.to_bits() + u32::from(*machine)).into());
    }
    let (name, other) = (&hosts[usize::from(*machine)], &hosts[usize::from(*machine == 0)]);
    Ok(own_ips(name, &resolve(name)?, resolve(other).into_iter().flatten())?[0])
}

/// `mpirun` binds each rank to a core, and a child inherits that. The kernel still keeps it within the cgroup's cores.
fn leave_the_ranks_core() {
    let mut all = CpuSet::new();
    (0..CpuSet::MAX_CPU).for_each(|cpu| all.set(cpu));
    let _ = sched_setaffinity(None, &all);
}

/// Once the job runs, the agent ends when any rank has gone. Until then it would wait out the timeout for ranks that
/// are long dead, and keep the next launch out of the folder.
fn end_if_joining_fails(socket: UnixStream) -> io::Result<()> {
    mailbox::spawn("rank", move || {
        if wire::receive::<()>(&socket).is_err() {
            // A verdict that is on its way goes first, and a launch that comes meanwhile still gets the lock.
            std::thread::sleep(LOCK_PATIENCE / 4);
            let _ = kill_process(getpid(), Signal::INT);
        }
    })
}

fn run(site: Site, listeners: Listeners) -> u8 {
    // All agents share the launcher's log.
    let (machine, tells_news) = (site.machine, site.machine == 0);
    let mut events = |event| match event {
        Event::Notice(notice) if tells_news => say(format_args!("{notice}")),
        Event::LocalNotice(notice) => say(format_args!("{notice}")),
        Event::Waiting(culprit) if tells_news => say(format_args!("waiting, because {culprit}")),
        Event::Started { round: round @ 1.. } if tells_news => say(format_args!("resuming after round {round}")),
        _ => {}
    };
    site.network().map(Event::Notice).into_iter().for_each(&mut events);
    match run_site(site, vec![listeners], None, &mut events) {
        Ok((outcome, folder)) => {
            let mut result = outcome.result.filter(|_| tells_news).unwrap_or_default();
            if std::str::from_utf8(&result).is_ok_and(|text| !text.is_empty() && !text.ends_with('\n')) {
                result.push(b'\n');
            }
            let printed = write_whole(io::stdout(), &result).and_then(|()| crate::make_durable(io::stdout()));
            let unprinted = printed.err().map(|error| format!("cannot write the result to standard output: {error}"));
            let Some(message) = unprinted.or(outcome.damage) else { return 0 };
            let error = Error::new(ErrorKind::Failed, message);
            say_error(machine, &error, folder.map(DefaultFolder::keep).as_deref());
            error.exit_status()
        }
        Err(error) => {
            say_error(machine, &error, error.dir.as_deref());
            error.exit_status()
        }
    }
}
