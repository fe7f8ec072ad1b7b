//! Runs a launch's agents in its state folder, which it makes and locks.

use std::io;
use std::sync::mpsc::Receiver;

use super::supervisor::Supervisor;
use super::{Barrier, DefaultFolder, founding, last_resort};
use crate::agent::Listeners;
use crate::folder::folder_error;
use crate::site::Site;
use crate::system::is_in_memory;
use crate::{DiskWatch, Error, ErrorKind, Event, Outcome, Pace};

/// Gives the agents a folder for as long as they run. There is one for each of `listeners`.
pub fn run_site(
    mut site: Site,
    listeners: Vec<Listeners>,
    requests: Option<Receiver<Vec<u8>>>,
    events: &mut dyn FnMut(Event),
) -> Result<(Outcome, Option<DefaultFolder>), Error> {
    let temporary =
        site.launch.needs_default_folder().then(|| DefaultFolder::find_or_make(&site.launch)).transpose()?;
    if let Some(folder) = temporary.as_ref().filter(|folder| is_in_memory(folder.path())) {
        events(Event::Notice(format!(
            "no disk was found, so commits are held in memory, in {}, and will not outlast a reboot; give --dir on a disk",
            folder.path().display()
        )));
    }
    let found = temporary.as_ref().filter(|folder| folder.was_found).map(|folder| folder.path().display().to_string());
    found
        .iter()
        .for_each(|path| events(Event::Notice(format!("this command was stopped in {path}, and goes on there"))));
    site.dir = temporary.as_ref().map(|dir| dir.path().into()).or(site
        .launch
        .dir
        .clone()
        .filter(|_| site.launch.pace != Pace::Never));
    let dir = site.dir.clone();
    last_resort::note_folder(dir.clone());
    // Where other hosts may see the same folder, each locks only its own part.
    let is_ours_alone = site.hosts.len() == listeners.len();
    let watch = DiskWatch::over(dir.as_deref(), site.launch.timeout);
    let lock = dir.as_deref().filter(|_| is_ours_alone).map(crate::lock::whole).transpose();
    let _lock = lock.map_err(|error| folder_error(&error))?;
    dir.iter().filter(|_| temporary.is_none()).for_each(|dir| DefaultFolder::hand_over(dir));
    site.shelf_folder = crate::shelf_folder(dir.as_deref().or(site.launch.dir.as_deref()));
    drop(watch);
    dir.iter().for_each(|dir| events(Event::Folder(dir.clone())));

    let (mut has_committed, mut unnamed) = (false, dir.clone().filter(|_| temporary.is_some()));
    // A solver may have read anything, so all that it has committed bars a new start.
    let (key, timeout) = (site.launch.barred_by.filter(|_| site.launch.inputs.is_some()), site.launch.timeout);
    let (to_bar, mut barrier) = (unnamed.clone().zip(key), None);
    let mut unfounded = dir.clone().filter(|_| temporary.is_none() && is_ours_alone);
    let mut events = |event: Event| {
        if let Some(dir) = unfounded.take_if(|_| matches!(event, Event::Started { .. })) {
            let _watch = DiskWatch::over(Some(&dir), timeout);
            founding::use_up(&dir);
        }
        if let (Event::Committed { .. }, Some((dir, key)), None) = (&event, &to_bar, &barrier) {
            let _watch = DiskWatch::over(Some(dir), timeout);
            // If the disk is full for a moment, the next commit tries again.
            barrier = Barrier::put_in(dir, key).ok();
        }
        has_committed |= matches!(event, Event::Committed { .. } | Event::Started { round: 1.. });
        // At the end, this process or its log may be gone.
        if let Some(dir) = unnamed.take_if(|_| has_committed) {
            events(Event::Notice(format!("commits go to {}", dir.display())));
        }
        events(event);
    };
    let verdict = Supervisor::run(site, listeners, requests, &mut events);
    // A solver that has finished, or has failed and will be mended, may start anew.
    if !verdict.as_ref().is_err_and(|error| error.kind == ErrorKind::Resumable) {
        barrier.into_iter().for_each(Barrier::remove);
    }
    let error = match verdict {
        Ok(mut outcome) => {
            // A default folder is about to be removed.
            outcome.damage.take_if(|_| temporary.is_some());
            dir.iter().filter(|_| temporary.is_none()).for_each(|dir| DefaultFolder::lift_barrier(dir, timeout));
            return Ok((*outcome, temporary));
        }
        Err(error) => error,
    };
    let is_refusal = matches!(error.kind, ErrorKind::Usage | ErrorKind::Budget | ErrorKind::Limit) && !has_committed;
    if let Some(folder) = temporary.filter(|folder| !is_refusal || folder.was_found) {
        _ = if error.kind == ErrorKind::Resumable { folder.keep_for_next_launch() } else { folder.keep() };
    }
    Err(Error { dir: dir.filter(|_| !is_refusal || found.is_some()), ..error })
}

pub fn usage(error: io::Error) -> Error {
    Error::new(ErrorKind::Usage, error.to_string())
}
