//! Lets a host keep its folder when the list of hosts gives it another number.
//!
//! Nothing in a folder names its machine, and recovery fetches whatever a machine lacks. So it is enough that each
//! folder is counted once, which a rename ensures, and that no leftover is counted in place of a newer one.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, io};

use hashferry_store::{Commit, Disk, Epoch, Folder, Job, LEDGER, Ledger, RealDisk, at, is_store_file};
use rustix::fs::{CWD, RenameFlags, renameat_with};

use crate::lock::{self, LockedFile};
use crate::site::Site;
use crate::{Error, ErrorKind};

/// Holds the name under which the folder's host was last listed.
const HOST: &str = "host";

/// Each launch that failed in another order leaves a folder with no history. More than these are other hosts'.
const MOST_UNUSED: usize = 32;

/// Hosts of one launch start within about this of each other. If the owner is later, it fetches its ranks again.
const OWNERS_GRACE: Duration = Duration::from_secs(1);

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
    let own = folder_of(site, dir, site.machine);
    let may_rename = !own.has_history().ok()?;
    if may_rename && lock::is_local_disk(dir) {
        let present = own.visible_machines().unwrap_or_default();
        let began = Instant::now();
        while present.iter().take(MOST_UNUSED).any(|machine| awaits_owner(site, dir, *machine))
            && began.elapsed() < OWNERS_GRACE
        {
            std::thread::sleep(OWNERS_GRACE / 50);
        }
    }
    LockedFile::take_turn(dir, may_rename)
}

/// The folder bears the name of another host that is listed at its number, and nobody holds it.
fn awaits_owner(site: &Site, dir: &Path, machine: u16) -> bool {
    let (folder, name) = (Folder::path_of(dir, machine), &site.hosts[usize::from(site.machine)]);
    let owner = site.hosts.get(usize::from(machine)).filter(|listed| *listed != name);
    owner.is_some() && owner == last_host(&folder).ok().flatten().as_ref() && !lock::is_any_held(&[folder])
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
    // With more folders than this host has machines, others see them too, or some are left over.
    if used.len() > most || present.len() > most + MOST_UNUSED {
        used = own_among_leftovers(site, dir)?;
    }
    for machine in used {
        let (stray, listed) = (folder(machine).path, site.hosts.get(usize::from(machine)));
        // Hosts may have exchanged their names. Where they do share the disk, the owner has had time to take it.
        let is_free = || has_turn && lock::is_local_disk(dir) && !lock::is_any_held(std::slice::from_ref(&stray));
        if listed == Some(name) || (listed.is_some() && listed == last_host(&stray)?.as_ref() && !is_free()) {
            continue;
        }
        // A launch on one host has ended if the turn could be had, so its folder's lock is worth no wait.
        if has_turn
            && listed.is_some()
            && last_host(&stray)?.is_none()
            && lock::is_any_held(std::slice::from_ref(&stray))
        {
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

fn history_of(ledger: &Ledger) -> Option<(u64, Option<Commit>)> {
    ledger.tenure.history(ledger.record)
}

/// The machine's own ledger, and those of the other folders, by whether their history is later.
struct Neighbourhood {
    own: Ledger,
    /// Newest first. Where there are many folders, only the nearest numbers are read.
    newer: Vec<(u16, Ledger)>,
    older: Vec<(u16, Ledger)>,
}

impl Neighbourhood {
    fn read(site: &Site, dir: &Path) -> io::Result<Self> {
        // Another host's folder on a disk that all see need not be readable.
        let read = |machine| Ledger::read(&folder_of(site, dir, machine), &mut Vec::new()).ok().flatten();
        let mut others = folder_of(site, dir, site.machine).visible_machines()?;
        others.retain(|machine| *machine != site.machine);
        others.sort_by_key(|machine| machine.abs_diff(site.machine));
        let own = others.first().and_then(|_| read(site.machine)).unwrap_or_default();
        let ledgers = others.into_iter().take(MOST_UNUSED).filter_map(|machine| Some((machine, read(machine)?)));
        let (mut newer, older): (Vec<_>, _) = ledgers.partition(|(_, other)| history_of(other) > history_of(&own));
        newer.sort_by_key(|(_, ledger)| std::cmp::Reverse(history_of(ledger)));
        Ok(Self { own, newer, older })
    }

    /// A name binds only once there is history under it.
    fn is_of_another_run(&self, other: &Ledger) -> bool {
        let binds = |run: &Epoch| self.own.tenure.has_history_since(self.own.record, *run);
        self.own.tenure.run.filter(binds).is_some_and(|run| other.tenure.run != Some(run))
    }
}

/// Of several folders, those that bear this host's name and have a later commit than any that does not.
fn own_among_leftovers(site: &Site, dir: &Path) -> io::Result<Vec<u16>> {
    let (mut own, name) = (Vec::new(), &site.hosts[usize::from(site.machine)]);
    for (machine, ledger) in Neighbourhood::read(site, dir)?.newer {
        if last_host(&Folder::path_of(dir, machine))?.as_ref() != Some(name) {
            own.retain(|(_, history)| *history > history_of(&ledger));
            break;
        }
        own.push((machine, history_of(&ledger)));
    }
    Ok(own.into_iter().map(|(machine, _)| machine).collect())
}

/// Whether the ledger of one folder has been put there since that of the `other` was last written.
fn has_come_since(dir: &Path, machine: u16, other: u16) -> bool {
    let [Ok(own), Ok(other)] = [machine, other].map(|it| Folder::path_of(dir, it).join(LEDGER).metadata()) else {
        return false;
    };
    let is_born_since = own.created().ok().zip(other.modified().ok()).is_some_and(|(born, written)| born > written);
    // A file that was overwritten keeps its birth. Its time of change counts, unless something like `chmod -R` has passed.
    let [changed, other_changed] = [&own, &other].map(|file| (file.ctime(), file.ctime_nsec()));
    is_born_since || (changed > other_changed && other_changed == (other.mtime(), other.mtime_nsec()))
}

/// The folder of this machine's number may be left from a move, or from a launch on this host alone.
fn exchange_leftover(site: &Site, dir: &Path) -> io::Result<Option<String>> {
    let (own, name) = (Folder::path_of(dir, site.machine), &site.hosts[usize::from(site.machine)]);
    let (last, folders) = (last_host(&own)?, Neighbourhood::read(site, dir)?);
    // A listed host may be using it on a disk that all see, unless it has lain there since it was copied.
    let is_left_over = |other: &Ledger| {
        last.as_ref().is_none_or(|last| !site.hosts.contains(last)) || (folders.own.is_copy() && !other.is_copy())
    };
    // A backup that has been put here since the job last ran is meant, whichever number it has. If the job would go back
    // to it, the newer folder beside it then ends the launch.
    let is_restored = |(machine, backup): (u16, &Ledger), (beside, original): (u16, &Ledger)| {
        let takes_newest = site.launch.accept_loss && site.launch.token.is_none();
        backup.is_copy() && !original.is_copy() && !takes_newest && has_come_since(dir, machine, beside)
    };
    let own_folder = (site.machine, &folders.own);
    let newer =
        folders.newer.iter().filter(|(it, other)| is_left_over(other) && !is_restored(own_folder, (*it, other)));
    let restored = folders.older.iter().filter(|(it, other)| is_restored((*it, other), own_folder));
    for &(machine, _) in newer.chain(restored).filter(|(_, other)| !folders.is_of_another_run(other)) {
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

/// The folders beside the machine's own that have later commits. Perhaps no machine answers for them.
pub struct NewerFolders {
    folders: Neighbourhood,
    host: String,
    dir: PathBuf,
    machine: u16,
    accepts_loss: bool,
}

impl NewerFolders {
    pub fn beside(site: &Site) -> io::Result<Option<Self>> {
        let Some(dir) = local_dir(site) else { return Ok(None) };
        let (machine, accepts_loss) = (site.machine, site.launch.accept_loss);
        let host = site.hosts[usize::from(machine)].clone();
        Ok(Some(Self { folders: Neighbourhood::read(site, dir)?, host, dir: dir.into(), machine, accepts_loss }))
    }

    /// This host's older folders of the run, such as a backup that a later leftover has displaced. A job that goes back looks there too.
    pub fn set_aside(&self) -> Vec<u16> {
        let is_set_aside = |(machine, other): &&(u16, Ledger)| {
            let path = Folder::path_of(&self.dir, *machine);
            let is_this_hosts = last_host(&path).is_ok_and(|host| host.as_ref() == Some(&self.host));
            is_this_hosts && !self.folders.is_of_another_run(other) && !lock::is_any_held(&[path])
        };
        self.folders.older.iter().filter(is_set_aside).map(|(machine, _)| *machine).collect()
    }

    /// Refuses a job of the disk that would lead back behind a commit which one of them knows to have been reported.
    pub fn refuse(&self, job: &Job) -> Option<Error> {
        let is_left_behind = |other: &Ledger, reported: Commit| match job {
            Job::Survey { commit, .. } => {
                let line = other.lineage.then(Some(reported));
                let is_of_own_run = history_of(&self.folders.own).is_some() && !self.folders.is_of_another_run(other);
                *commit < reported && (is_of_own_run || (line.reaches(*commit) && !line.bypasses(*commit)))
            }
            Job::Adopt(adoption) => {
                let is_built_again =
                    other.tenure.run == Some(adoption.run) && reported.epoch.counter < adoption.rebuilt;
                adoption.record.commit.is_none()
                    && !is_built_again
                    && (self.accepts_loss || other.tenure.run == Some(adoption.run))
            }
            _ => false,
        };
        // The job may go back if the folder's own machine has found it wanting.
        let is_given_up = |machine| self.accepts_loss && lock::is_any_held(&[Folder::path_of(&self.dir, machine)]);
        let (machine, reported) = self.folders.newer.iter().find_map(|(machine, other)| {
            Some((*machine, other.reported.filter(|it| is_left_behind(other, *it) && !is_given_up(*machine))?))
        })?;
        let message = format!(
            "on {}, {} holds a later commit (round {}) than the folders that the hosts have taken by their numbers. List \
             the hosts in their last order, or leave only one folder on each: to go back to a backup, move the later \
             ones away. This host's is {}",
            self.host,
            Folder::path_of(&self.dir, machine).display(),
            reported.round,
            Folder::path_of(&self.dir, self.machine).display(),
        );
        Some(Error::new(ErrorKind::Usage, message))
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

#[test]
fn a_name_without_a_commit_makes_no_folder_a_stranger() {
    let epoch = |counter, id| Epoch { counter, id };
    let ledger = |run, committed| {
        let mut ledger = Ledger::default();
        let commit = Some(Commit { epoch: epoch(committed, 0), safe_point: 1, round: 1, processes: 1 });
        ledger.record = Some(hashferry_store::Record { epoch: run, commit, machines: 2, fingerprint: [0; 32] });
        ledger.tenure.run = Some(run);
        ledger
    };
    let is_stranger =
        |own| Neighbourhood { own, newer: Vec::new(), older: Vec::new() }.is_of_another_run(&ledger(epoch(3, 7), 3));
    assert_eq!([1, 2].map(|committed| is_stranger(ledger(epoch(2, 5), committed))), [false, true]);
}

#[cfg(test)]
mod turns {
    use super::*;
    use crate::Launch;
    use crate::bounds::LOCK_PATIENCE;

    /// The second of two hosts, on a disk with only the first one's folder, which bears this name.
    fn second_host(dir: &Path, name: Option<&str>) -> Site {
        let (hosts, launch) = (vec!["first".into(), "second".into()], Launch::new(Vec::new(), 2, [1; 32]));
        let site = Site { machine: 1, hosts: hosts.into(), dir: Some(dir.into()), ..Site::alone(launch) };
        let folder = folder_of(&site, dir, 0);
        RealDisk::make_folder(&folder.path).unwrap();
        Ledger::default().write(&folder).unwrap();
        name.inspect(|name| fs::write(folder.path.join(HOST), name).unwrap());
        site
    }

    fn takes_the_folder(site: &Site) -> bool {
        let turn = take_turn(site);
        reclaim_folder(site, turn.is_some()).unwrap().is_some()
    }

    #[test]
    fn a_folder_with_a_listed_hosts_name_is_taken_only_once_that_host_has_had_time() {
        for does_owner_come in [true, false] {
            let dir = tempfile::tempdir().unwrap();
            let (site, began) = (second_host(dir.path(), Some("first")), Instant::now());
            let owner = || {
                std::thread::sleep(OWNERS_GRACE / 10);
                does_owner_come.then(|| lock::parts(dir.path(), 0, 2))
            };
            let is_taken = std::thread::scope(|scope| {
                let owner = scope.spawn(owner);
                (takes_the_folder(&site), owner.join()).0
            });
            assert!(!is_taken || began.elapsed() >= OWNERS_GRACE, "{does_owner_come}");
            assert!(is_taken || does_owner_come || !lock::is_local_disk(dir.path()));
        }
    }

    /// Each host would spend that time of its turn, and the last would get none.
    #[test]
    fn no_host_waits_for_the_lock_of_a_folder_that_another_has_just_taken() {
        let dir = tempfile::tempdir().unwrap();
        let (site, _held) = (second_host(dir.path(), None), lock::parts(dir.path(), 0, 2).unwrap());
        let time = |_| {
            let began = Instant::now();
            assert!(!takes_the_folder(&site));
            began.elapsed()
        };
        // A busy machine can delay any one of them.
        assert!((0..5).map(time).min() < Some(LOCK_PATIENCE));
    }
}
