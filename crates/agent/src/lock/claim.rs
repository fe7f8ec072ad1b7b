//! The file by which a launch shows that it holds a folder. Its name tells of the process.
//!
//! A claim is void if its process is known to be gone, or if it stays untouched for a whole lease. No two hosts' clocks
//! are compared.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use hashferry_store::{Disk, RealDisk, at};
use rustix::fs::{Timespec, Timestamps, UTIME_NOW, futimens};

use super::file::in_use;
use crate::bounds::{LEASE, LEASE_BEAT, LOCK_PATIENCE};
use crate::{DiskWatch, system};

const PREFIX: &str = "held-by+";

/// Refuses if any claim but our `own` lives, and else removes them, with their launches' drafts and bins. Returns whether
/// any of those may still wake. `is_local` says that the caller holds the folders with `flock` on a local disk.
pub fn clear(folders: &[PathBuf], own: &[PathBuf], is_local: bool) -> io::Result<bool> {
    let mut rivals = claims_in(folders, is_local)?;
    // Whoever holds no claim may be about to lose the race for the folder, and must leave this host's agents alone.
    rivals.retain(|rival| !(own.contains(&rival.path) || own.is_empty() && rival.is_outlocked));
    refuse_living(&mut rivals)?;
    rivals.iter().try_for_each(|void| remove(&void.path).and_then(|()| void.remove_drafts()))?;
    let table = process_table();
    Ok(rivals.iter().any(|void| !void.is_known_dead(table.as_deref())))
}

/// Turns a void claim into the new one `own`, which takes no room. Returns whether there was one.
pub fn reuse_void(own: &Path, is_local: bool) -> io::Result<bool> {
    let mut rivals = claims_in(&[own.parent().unwrap_or(own).into()], is_local)?;
    refuse_living(&mut rivals)?;
    let Some(void) = rivals.iter().find(|void| fs::rename(&void.path, own).is_ok()) else { return Ok(false) };
    void.remove_drafts().map(|()| true)
}

fn refuse_living(rivals: &mut [Claim]) -> io::Result<()> {
    let living = find_living(rivals, LOCK_PATIENCE, LEASE);
    living.map_or(Ok(()), |rival| Err(in_use(rival.folder(), &format!(", on {}", rival.field(HOST)))))
}

fn remove(path: &Path) -> io::Result<()> {
    let removed = if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) };
    removed.or_else(|error| if is_gone(&error) { Ok(()) } else { Err(at(path)(error)) })
}

pub fn may_be_in(folder: &Path) -> bool {
    claims_in(&[folder.into()], false).map_or(true, |claims| !claims.is_empty())
}

/// Whether the folder shows the claim of the lock with this mark.
pub fn has_mark(folder: &Path, mark: u32) -> bool {
    claims_in(&[folder.into()], false)
        .is_ok_and(|claims| claims.iter().any(|claim| claim.field(NONCE).parse() == Ok(mark)))
}

/// Whether there are claims, and none is touched or removed for as long as a living one would be.
pub fn are_all_frozen(folders: &[PathBuf]) -> bool {
    let look = || {
        let touched = |claim: Claim| File::open(claim.path).and_then(|file| file.metadata()?.modified()).ok();
        claims_in(folders, false).unwrap_or_default().into_iter().map(touched).collect::<Vec<_>>()
    };
    let (first, began) = (look(), Instant::now());
    while !first.is_empty() && look() == first {
        if began.elapsed() >= 3 * LEASE_BEAT {
            return true;
        }
        std::thread::sleep(LEASE_BEAT / 10);
    }
    false
}

pub fn is_any_alive(folders: &[PathBuf], is_local: bool) -> bool {
    let mut claims = claims_in(folders, is_local).unwrap_or_default();
    find_living(&mut claims, Duration::ZERO, 3 * LEASE_BEAT).is_some()
}

/// Where files are mapped to another owner, setting a time may be refused, though a write is not.
pub fn touch(claim: &Path) -> io::Result<()> {
    let (file, now) = (File::options().write(true).open(claim)?, Timespec { tv_sec: 0, tv_nsec: UTIME_NOW });
    futimens(&file, &Timestamps { last_access: now, last_modification: now }).or_else(|_| file.write_all_at(b"\n", 0))
}

pub fn is_gone(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::StaleNetworkFileHandle)
}

// The fields of a claim's name.
const HOST: usize = 1;
const PROCESS_TABLE: usize = 2;
const PID: usize = 3;
const BIRTH: usize = 4;
const FOLDER: usize = 5;
const NONCE: usize = 6;
/// Its holder has the folder on a local disk, and under `flock`.
const LOCAL: usize = 7;

pub fn name_in(folder: &Path, nonce: u32, is_local: bool) -> io::Result<PathBuf> {
    let host = rustix::system::uname().nodename().to_string_lossy().replace(['+', '/'], "-");
    let (table, pid) = (process_table().unwrap_or_default(), std::process::id());
    let local = if is_local { "+local" } else { "" };
    let (birth, inode) = (system::birth(pid).unwrap_or(0), folder.metadata().map_err(at(folder))?.ino());
    Ok(folder.join(format!("{PREFIX}{host}+{table}+{pid}+{birth}+{inode}+{nonce}{local}")))
}

/// Names the boot and the namespace within which this process's id means something.
fn process_table() -> Option<String> {
    let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    Some(format!("{}-{}", boot.trim(), fs::metadata("/proc/self/ns/pid").ok()?.ino()))
}

struct Claim {
    path: PathBuf,
    first_seen: Option<SystemTime>,
    /// If its holder lived, `flock` would have shown it. So no launch waits for a lease after a power cut.
    is_outlocked: bool,
}

/// What one look at a claim shows.
#[derive(PartialEq)]
enum Sign {
    Void,
    Living,
    None,
}

impl Claim {
    fn field(&self, index: usize) -> &str {
        self.path.file_name().and_then(|name| name.to_str()?.split('+').nth(index)).unwrap_or_default()
    }

    fn folder(&self) -> &Path {
        self.path.parent().unwrap_or(&self.path)
    }

    fn remove_drafts(&self) -> io::Result<()> {
        let (folder, ending) = (self.folder(), format!(".new-{}", self.field(NONCE)));
        let names = RealDisk.list(folder).map_err(at(folder))?;
        names.iter().filter(|name| name.ends_with(&ending)).try_for_each(|name| remove(&folder.join(name)))
    }

    fn is_known_dead(&self, own_table: Option<&str>) -> bool {
        let birth = || self.field(PID).parse().ok().and_then(system::birth);
        own_table == Some(self.field(PROCESS_TABLE))
            && birth().is_none_or(|birth| Ok(birth) != self.field(BIRTH).parse())
    }

    fn look(&mut self, own_table: Option<&str>) -> Sign {
        if self.is_outlocked || self.is_known_dead(own_table) {
            return Sign::Void;
        }
        // NFS asks its server only when a file is opened.
        let modified = match File::open(&self.path).and_then(|file| file.metadata()?.modified()) {
            Ok(modified) => modified,
            Err(error) if is_gone(&error) => return Sign::Void,
            Err(_) => return Sign::None,
        };
        // A copy of a folder has the claims of the original.
        let inode = self.folder().metadata().ok().map(|folder| folder.ino());
        if own_table == Some(self.field(PROCESS_TABLE)) && inode == self.field(FOLDER).parse().ok() {
            return Sign::Living;
        }
        if *self.first_seen.get_or_insert(modified) == modified { Sign::None } else { Sign::Living }
    }
}

fn claims_in(folders: &[PathBuf], is_local: bool) -> io::Result<Vec<Claim>> {
    let mut claims = Vec::new();
    for folder in folders {
        for name in RealDisk.list(folder).map_err(at(folder))?.iter().filter(|name| name.starts_with(PREFIX)) {
            let claim = Claim { path: folder.join(name), first_seen: None, is_outlocked: false };
            claims.push(Claim { is_outlocked: is_local && claim.field(LOCAL) == "local", ..claim });
        }
        DiskWatch::note_life();
    }
    Ok(claims)
}

/// Watches all the claims at once, for at most `silence`. One that lives gets `patience` to end.
fn find_living(claims: &mut [Claim], patience: Duration, silence: Duration) -> Option<&Claim> {
    let (began, table) = (Instant::now(), process_table());
    loop {
        let waited = began.elapsed();
        let signs: Vec<_> = claims.iter_mut().map(|claim| claim.look(table.as_deref())).collect();
        DiskWatch::note_life();
        match signs.iter().position(|sign| *sign == Sign::Living) {
            Some(living) if waited >= patience => return Some(&claims[living]),
            None if waited >= silence || !signs.contains(&Sign::None) => return None,
            _ => std::thread::sleep(LEASE_BEAT / 10),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::lease::Lease;
    use super::*;

    fn take(folder: &Path) -> io::Result<Lease> {
        Lease::take(folder, &[], &[], false)
    }

    fn claim_from_afar(folder: &Path) -> PathBuf {
        let claim = folder.join(format!("{PREFIX}far+another-boot+1+1+1+1"));
        File::create(&claim).map(|_| claim).unwrap()
    }

    #[test]
    fn a_claim_from_another_host_holds_for_as_long_as_it_is_touched() {
        let folder = tempfile::tempdir().unwrap();
        let (claim, folders) = (claim_from_afar(folder.path()), [folder.path().to_owned()]);
        std::thread::scope(|scope| {
            let rival = scope.spawn(|| (is_any_alive(&folders, false), take(folder.path()).err()));
            while !rival.is_finished() {
                touch(&claim).unwrap();
                std::thread::sleep(LEASE_BEAT / 4);
            }
            let (is_held, refusal) = rival.join().unwrap();
            assert!(is_held && refusal.unwrap().to_string().ends_with("in use by another launch, on far"));
        });
        assert_eq!(claims_in(&folders, false).unwrap().len(), 1, "the refused launch leaves no claim");
        let began = Instant::now();
        let _lease = take(folder.path()).unwrap();
        assert!(began.elapsed() >= LEASE && !claim.exists());
    }

    #[test]
    fn the_file_server_and_its_clients_see_each_others_claims() {
        for is_first_local in [true, false] {
            let dir = tempfile::tempdir().unwrap();
            let folder = dir.path().join("machine-0");
            fs::create_dir(&folder).unwrap();
            // A client's `flock` does not reach the server.
            let (server, client) = (|| crate::lock::parts(dir.path(), 0, 1), || take(&folder));
            let refusal = match is_first_local {
                true => (server().unwrap(), client().err()).1,
                false => (client().unwrap(), server().err()).1,
            };
            assert!(refusal.unwrap().to_string().contains("in use by another launch"));
        }
    }

    #[test]
    fn a_lease_beats_for_other_hosts_to_see() {
        let folder = tempfile::tempdir().unwrap();
        let _lease = take(folder.path()).unwrap();
        let claim = &mut claims_in(&[folder.path().into()], false).unwrap()[0];
        let began = Instant::now();
        while claim.look(None) != Sign::Living {
            assert!(began.elapsed() < LEASE);
            std::thread::sleep(LEASE_BEAT / 10);
        }
    }

    #[test]
    fn launches_that_come_together_never_both_win() {
        let folder = tempfile::tempdir().unwrap();
        let leases: Vec<_> = std::thread::scope(|scope| {
            let launches: Vec<_> = (0..8).map(|_| scope.spawn(|| take(folder.path()))).collect();
            launches.into_iter().filter_map(|launch| launch.join().unwrap().ok()).collect()
        });
        assert!(leases.len() <= 1);
        drop(leases);
        take(folder.path()).unwrap();
    }
}
