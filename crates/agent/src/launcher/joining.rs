//! Finds a job's present hosts, and this host's place among them, before its launch.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::channel;
use std::time::{Duration, Instant};

use hashferry_protocol::{Application, Decision, HostList, Ident};

use super::run_site::usage;
use crate::bounds::{MAX_CLIENT_CALLS, REFUSAL_PATIENCE};
use crate::clients::ask_host;
use crate::net::{ANY_MACHINE, Endpoint, FailedCalls, Purpose, own_ips, resolve, resolve_all};
use crate::site::Site;
use crate::{DiskWatch, Error, ErrorKind, Hosts, Launch, Placement, stored_hosts};

/// Puts the job's present list in the launch, and returns that, if it is not the one that the launch was given.
///
/// With an `application`, the given hosts are only called, until the job has a place for this one. Without, the list is
/// the one in the folder, if that has come of the given one. `tell` gets what the user should know meanwhile.
pub fn settle_hosts(
    launch: &mut Launch,
    takes_requests: bool,
    application: Option<Application>,
    mut tell: impl FnMut(String),
) -> Result<Option<HostList>, Error> {
    let Placement::Hosts(mut hosts) = launch.placement.clone() else { return Ok(None) };
    let find_stored = |is_wanted: &dyn Fn(&HostList) -> bool| {
        let _watch = DiskWatch::over_folder(launch);
        stored_hosts::latest(launch.dir.as_deref()?, is_wanted)
    };
    let list = match application {
        Some(application) => {
            let (site, name) = (Site { takes_requests, ..Site::alone(launch.clone()) }, application.name.clone());
            let stored = find_stored(&|list| list.place_of(&name).is_some());
            let list;
            (list, launch.is_joiner) = apply(&site, &hosts, application, stored, tell)?;
            hosts.machine = list.place_of(&name).expect("a list that places a host has its name");
            // Whoever leads decides for the whole job, and nobody has asked this host to vouch for anything.
            if launch.is_joiner && launch.token.is_none() {
                (launch.accept_loss, launch.take_over) = (false, false);
            }
            list
        }
        None if is_list_meant(launch) => return Ok(None),
        None => {
            let given = HostList {
                names: hosts.names.clone().into(),
                arrangement: launch.arrangement.clone(),
                ..HostList::default()
            };
            let Some(list) = find_stored(&|list| list.has_been(given.digest())) else { return Ok(None) };
            if let Some(error) = list.refusal_of(&hosts.names[usize::from(hosts.machine)], hosts.machine) {
                return Err(error);
            }
            if list.names != given.names {
                tell(format!(
                    "hosts have joined since this list was given, so the job goes on with its present {}. To use the \
                     given list, remove {} from each machine's folder",
                    list.names.len(),
                    stored_hosts::HOSTS
                ));
            }
            list
        }
    };
    hosts.names = list.all_names().cloned().collect();
    (launch.placement, launch.arrangement, launch.changes) =
        (Placement::Hosts(hosts), list.arrangement.clone(), list.changes.clone());
    Ok(Some(list))
}

/// Whether the given hosts are the user's choice for this launch, and not those of an old command.
fn is_list_meant(launch: &Launch) -> bool {
    let is_to_be_resized = || {
        let _watch = DiskWatch::over_folder(launch);
        launch
            .dir
            .as_deref()
            .and_then(crate::committed_size)
            .is_some_and(|(processes, _)| processes != launch.processes)
    };
    (launch.is_allotted && launch.shared_storage) || (launch.resize && is_to_be_resized())
}

/// No place should go to a name that does not lead here.
fn check_own_name(name: &str, hosts: &Hosts, timeout: Duration) -> io::Result<()> {
    if hosts.listen.is_some() {
        return Ok(());
    }
    let others = resolve_all(hosts.names.iter().take(MAX_CLIENT_CALLS).cloned().collect(), timeout);
    own_ips(name, &resolve(name)?, others.into_iter().flatten().map(|ips| ips[0])).map(drop)
}

/// Calls the hosts in turn. Returns the list that has this one, and whether its place is new.
fn apply(
    site: &Site,
    hosts: &Hosts,
    application: Application,
    stored: Option<HostList>,
    mut tell: impl FnMut(String),
) -> Result<(HostList, bool), Error> {
    let (Launch { timeout, max_restarts, .. }, name, port) = (site.launch.clone(), &application.name, hosts.port);
    check_own_name(name, hosts, timeout).map_err(usage)?;
    let known = stored.iter().flat_map(|list| list.names.iter()).chain(&hosts.names);
    let contacts = Vec::from_iter(known.filter(|contact| *contact != name).cloned());
    let me = Ident { machine: ANY_MACHINE, life: 0 };
    let endpoint = Arc::new(Endpoint::of_client(me, site.terms(), hosts.secret.clone()));
    // After a power cut, every host may have been launched with --join.
    let patience = if stored.is_some() { timeout.min(REFUSAL_PATIENCE) } else { timeout };
    let ((sender, answers), began, pause) = (channel(), Instant::now(), site.config().beat() / 2);
    let (mut failed, mut last_answer, mut hindrance, mut open_calls) = (FailedCalls::default(), None, None, 0);
    let mut no_job = None;
    for contact in contacts.iter().cycle() {
        if open_calls < MAX_CLIENT_CALLS {
            let (endpoint, contact, application, sender) =
                (endpoint.clone(), contact.clone(), application.clone(), sender.clone());
            let call = move || {
                drop(sender.send(ask_host(&endpoint, (&contact, port), Purpose::Join, Some(&application), patience)))
            };
            open_calls += usize::from(crate::mailbox::spawn("joining", call).is_ok());
        }
        std::thread::sleep(pause);
        for (address, answer) in answers.try_iter() {
            open_calls -= 1;
            match answer {
                Ok(Decision::Placed(list)) if list.is_sound() && list.place_of(name).is_some() => {
                    return Ok((Arc::unwrap_or_clone(list), last_answer.is_some()));
                }
                Ok(Decision::Placed(_)) => {}
                Ok(Decision::NoJob(why)) => no_job = Some(why),
                Ok(Decision::Refused(why)) => {
                    return Err(Error::new(ErrorKind::Usage, format!("{name} cannot join: {why}")));
                }
                Ok(Decision::Pending(why)) => {
                    (last_answer, failed) = (Some(Instant::now()), FailedCalls::default());
                    if let Some(why) = why.filter(|why| hindrance.as_ref() != Some(why)) {
                        tell(format!("{name} waits for a place: {}", hindrance.insert(why)));
                    }
                }
                Err(error) => {
                    failed.note_call(&address);
                    address.iter().for_each(|address| failed.note_error(*address, &error));
                }
            }
        }
        if last_answer.unwrap_or(began).elapsed() >= patience {
            break;
        }
        if began.elapsed() >= timeout.saturating_mul(max_restarts.saturating_add(1)) && last_answer.is_some() {
            let why = hindrance.unwrap_or_else(|| "the job has not settled which of its hosts are there".into());
            return Err(Error::new(ErrorKind::Resumable, format!("giving up waiting for a place: {why}")));
        }
    }
    let calls = if failed.count > 0 { format!(". It was called {failed}") } else { String::new() };
    let calls = no_job.map_or(calls, |why| format!(". One host says: {why}"));
    let why = format!(
        "--join needs the --hosts, --port and secret of a running job, and none has answered for {timeout:?}{calls}"
    );
    stored.map(|list| (list, false)).ok_or_else(|| Error::new(ErrorKind::Resumable, why))
}
