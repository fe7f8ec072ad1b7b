//! Lets a host keep its folder when the list of hosts gives it another number.
//!
//! Nothing in a folder names its machine, and recovery fetches whatever a machine lacks. So it is enough that each
//! folder is counted once, which a rename ensures, and that no leftover is counted in place of a newer one.

use std::path::Path;
use std::sync::Arc;
use std::{fs, io};

use rustix::fs::{CWD, RenameFlags, renameat_with};

use crate::lock::{self, LockedFile};
use crate::site::Site;
use crate::store::{Commit, Disk, Folder, Job, Ledger, RealDisk, at, is_store_file};
use crate::{Error, ErrorKind};

/// Holds the name under which the folder's host was last listed.
const HOST: &str = "host";

/// Each launch that failed in another order leaves a folder with no history. More than these are other hosts'.
const MOST_UNUSED: usize = 32;

/// The job's folder, if it may be this host's alone.
fn local_dir(site: &Site) -> Option<&Path> {
    site.dir.as_deref().filter(|_| site.hosts.len() > 1 && !site.launch.shared_storage && !site.shares_launcher())
}

fn folder_of(site: &Site, dir: &Path, machine: u16) -> Folder {
    Folder::new(Arc::new(RealDisk), dir, machine, site.launch.identity)
}

/// Hold it until the machine's folder is locked. Hosts may all see the folder that a launch on one has left.
pub fn take_turn(site: &Site) -> Option<LockedFile> {
    let dir = local_dir(site)?;
    LockedFile::take_turn(dir, !folder_of(site, dir, site.machine).has_history().ok()?)
}

/// If its host has this machine's folder under another number, renames that, and returns what to tell.
pub fn reclaim_folder(site: &Site, has_turn: bool) -> io::Result<Option<String>> {
    let Some(dir) = local_dir(site) else { return Ok(None) };
    let folder = |machine| folder_of(site, dir, machine);
    let (own, name) = (folder(site.machine), &site.hosts[usize::from(site.machine)]);
    if !dir.try_exists().map_err(at(dir))? {
        return Ok(None);
    }
    if own.has_history()? {
        return exchange_leftover(site, dir);
    }
    // A folder that is passed over for an error would count as lost, so every error ends the launch.
    let (present, most) = (own.visible_machines()?, site.hosts.iter().filter(|host| *host == name).count());
    let mut used = Vec::new();
    for &machine in present.iter().take(most + MOST_UNUSED) {
        let is_of_this_job = || match Ledger::read(&folder(machine), &mut Vec::new()) {
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => Ok(false),
            read => read.map(|_| true),
        };
        if used.len() <= most && folder(machine).has_history()? && is_of_this_job()? {
            used.push(machine);
        }
    }
    // With more folders than this host has machines, others see them too.
    if used.len() > most || present.len() > most + MOST_UNUSED {
        return Ok(None);
    }
    for machine in used {
        let (stray, listed) = (folder(machine).path, site.hosts.get(usize::from(machine)));
        // Hosts may have exchanged their names. Where they do share the disk, it is all one which of them takes it.
        let is_free = || has_turn && lock::is_local_disk(dir) && !lock::is_any_held(std::slice::from_ref(&stray));
        if listed == Some(name) || (listed.is_some() && listed == last_host(&stray)?.as_ref() && !is_free()) {
            continue;
        }
        match lock::parts(dir, machine, u16::MAX) {
            Err(error) if lock::is_in_use(&error) => continue,
            lock => drop(lock?),
        }
        drop(lock::parts(dir, site.machine, u16::MAX)?);
        // What a launch left that never got as far as a promise. Any other file makes the rename fail.
        let is_left_over =
            |name: &String| !name.starts_with("data-") && name.split(".new").next().is_some_and(is_store_file);
        own.list()?.into_iter().filter(is_left_over).try_for_each(|name| own.remove(&name))?;
        match fs::rename(&stray, &own.path) {
            // Another machine of this host was quicker.
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            Err(error) => return Err(at(&own.path)(error)),
            Ok(()) => {
                note_host(site)();
                return Ok(Some(tell_renaming(&stray, &own.path)));
            }
        }
    }
    Ok(None)
}

fn tell_renaming(old: &Path, new: &Path) -> String {
    format!("{} is now {}, as the hosts are in another order", old.display(), new.display())
}

/// The folders of this run that have a later commit than the machine's own, newest first. Where there are many, only
/// the nearest numbers are read.
fn newer_folders(site: &Site, dir: &Path) -> io::Result<Vec<(u16, Ledger)>> {
    let read = |machine| match Ledger::read(&folder_of(site, dir, machine), &mut Vec::new()) {
        Err(error) if matches!(error.kind(), io::ErrorKind::InvalidInput | io::ErrorKind::NotFound) => Ok(None),
        ledger => ledger,
    };
    let mut others = folder_of(site, dir, site.machine).visible_machines()?;
    others.retain(|machine| *machine != site.machine);
    others.sort_by_key(|machine| machine.abs_diff(site.machine));
    let Some(own) = others.first().map(|_| read(site.machine)).transpose()?.flatten() else { return Ok(Vec::new()) };
    let commit = |ledger: &Ledger| ledger.record?.commit;
    let is_of_this_run = |machine: u16, other: &Ledger| match own.tenure.run {
        Some(run) => other.tenure.run == Some(run),
        None if commit(&own).is_some() => true,
        None => {
            last_host(&Folder::path_of(dir, machine)).ok().flatten().as_ref()
                == site.hosts.get(usize::from(site.machine))
        }
    };
    // Another host's folder on a disk that all see need not be readable.
    let ledgers = others.into_iter().take(MOST_UNUSED).filter_map(|machine| Some((machine, read(machine).ok()??)));
    let mut newer: Vec<_> =
        ledgers.filter(|(machine, other)| is_of_this_run(*machine, other) && commit(other) > commit(&own)).collect();
    newer.sort_by_key(|(_, ledger)| std::cmp::Reverse(commit(ledger)));
    Ok(newer)
}

/// The folder of this machine's number may be left from a move, or from a launch on this host alone.
fn exchange_leftover(site: &Site, dir: &Path) -> io::Result<Option<String>> {
    let (own, name) = (Folder::path_of(dir, site.machine), &site.hosts[usize::from(site.machine)]);
    if last_host(&own)?.is_some_and(|last| site.hosts.contains(&last)) {
        return Ok(None);
    }
    for (machine, _) in newer_folders(site, dir)? {
        let stray = Folder::path_of(dir, machine);
        if site.hosts.get(usize::from(machine)) == Some(name) || last_host(&stray)?.as_ref() != Some(name) {
            continue;
        }
        match lock::parts(dir, machine, u16::MAX) {
            Err(error) if lock::is_in_use(&error) => continue,
            lock => drop(lock?),
        }
        drop(lock::parts(dir, site.machine, u16::MAX)?);
        // Where the disk cannot do this, the job refuses to go back.
        let exchanged = renameat_with(CWD, &stray, CWD, &own, RenameFlags::EXCHANGE);
        return Ok(exchanged.ok().map(|()| tell_renaming(&stray, &own)));
    }
    Ok(None)
}

/// A folder beside the machine's own that knows of a reported commit, and that perhaps no machine answers for.
pub struct NewerFolder {
    reported: Commit,
    refusal: Error,
}

impl NewerFolder {
    pub fn beside(site: &Site) -> io::Result<Option<Self>> {
        let Some(dir) = local_dir(site).filter(|_| !site.launch.accept_loss) else { return Ok(None) };
        let known =
            newer_folders(site, dir)?.into_iter().filter_map(|(machine, ledger)| Some((ledger.reported?, machine)));
        Ok(known.max().map(|(reported, machine)| {
            let (newer, own) = (Folder::path_of(dir, machine), Folder::path_of(dir, site.machine));
            let message = format!(
                "on {}, {} holds a later commit (round {}) than the folders that the hosts have taken by their numbers. \
                 List the hosts in their last order, or move away whichever of it and {} is left over",
                site.hosts[usize::from(site.machine)],
                newer.display(),
                reported.round,
                own.display(),
            );
            Self { reported, refusal: Error::new(ErrorKind::Usage, message) }
        }))
    }

    /// Refuses a job of the disk that would lead back behind that commit.
    pub fn refuse(&self, job: &Job) -> Option<Error> {
        let goes_back = match job {
            Job::Survey { commit, .. } => *commit < self.reported,
            Job::Adopt(adoption) => adoption.record.commit.is_none(),
            _ => false,
        };
        goes_back.then(|| self.refusal.clone())
    }
}

fn last_host(folder: &Path) -> io::Result<Option<String>> {
    let path = folder.join(HOST);
    match fs::read(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        name => Ok(Some(String::from_utf8_lossy(&name.map_err(at(&path))?).into_owned())),
    }
}

/// Notes whose folder this is. Without the note, a host might take it that shares the disk and has lost its own.
pub fn note_host(site: &Site) -> impl Fn() + use<> {
    let (path, name) = (
        local_dir(site).map(|dir| Folder::path_of(dir, site.machine).join(HOST)),
        site.hosts[usize::from(site.machine)].clone(),
    );
    move || drop(path.iter().try_for_each(|path| RealDisk.create(path)?.write_at(name.as_bytes(), 0)))
}
