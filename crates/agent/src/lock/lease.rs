//! A lock that needs nothing of a file system but files.
//!
//! A launch puts a claim in the folder, an empty file that names its process, and touches it every beat. Only then does
//! it look for other claims, so of two launches at least one sees the other. A claim is void if its process is known to
//! be gone, or if it stays untouched for a whole lease. No two hosts' clocks are compared.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::time::{Duration, Instant, SystemTime};

use hashferry_control::random_bytes;

use super::file::{LOCK, in_use};
use crate::bounds::{LEASE, LEASE_BEAT, LOCK_PATIENCE};
use crate::store::at;
use crate::{Error, ErrorKind, mailbox, system};

const PREFIX: &str = "held-by+";

pub struct Lease {
    claims: Vec<PathBuf>,
    _keeps_it_beating: Sender<()>,
}

impl Lease {
    pub fn take(own: &Path, inherited: &[PathBuf], unheld: &[PathBuf]) -> io::Result<Self> {
        let held: Vec<_> = [own.to_owned()].into_iter().chain(inherited.iter().cloned()).collect();
        let claims = held.iter().map(|folder| claim_in(folder)).collect::<io::Result<Vec<_>>>()?;
        let (beating, dropped) = channel();
        let lease = Self { claims: claims.clone(), _keeps_it_beating: beating };
        claims.iter().try_for_each(|claim| File::create_new(claim).map(drop).map_err(at(claim)))?;
        mailbox::spawn("lease", move || {
            let lasts = |time| dropped.recv_timeout(time) == Err(RecvTimeoutError::Timeout);
            while lasts(LEASE_BEAT) {
                let mut results = claims.iter().map(|claim| touch(claim));
                let is_missing = results.next().is_some_and(|own| own.is_err_and(|error| is_gone(&error)));
                results.for_each(drop);
                // If the whole folder is being removed, the agent notices and refills it.
                if is_missing && lasts(LEASE_BEAT / 10) && claims[0].with_file_name(LOCK).exists() {
                    stand_down(&claims[0]);
                }
            }
        })?;

        let mut rivals = claims_in(&[held, unheld.to_vec()].concat())?;
        rivals.retain(|rival| !lease.claims.contains(&rival.path));
        if let Some(rival) = find_living(&mut rivals, LOCK_PATIENCE, LEASE) {
            return Err(in_use(rival.path.parent().unwrap_or(own), &format!(", on {}", rival.field(HOST))));
        }
        rivals.iter().for_each(|void| drop(fs::remove_file(&void.path)));
        Ok(lease)
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        self.claims.iter().for_each(|claim| drop(fs::remove_file(claim)));
    }
}

pub fn is_any_held(folders: &[PathBuf]) -> bool {
    claims_in(folders).is_ok_and(|mut claims| find_living(&mut claims, Duration::ZERO, 3 * LEASE_BEAT).is_some())
}

fn touch(claim: &Path) -> io::Result<()> {
    File::options().write(true).open(claim)?.set_modified(SystemTime::now())
}

fn is_gone(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::StaleNetworkFileHandle)
}

/// This process was held up for a whole lease, and another launch has taken the folder. It must write nothing more.
fn stand_down(claim: &Path) -> ! {
    let folder = claim.parent().unwrap_or(claim).display();
    let error = Error::new(ErrorKind::Resumable, format!("another launch took {folder} while this one was held up"));
    let _ = writeln!(io::stderr(), "hashferry: {error}");
    signal_hook::low_level::exit(error.exit_status().into())
}

// The fields of a claim's name.
const HOST: usize = 1;
const PROCESS_TABLE: usize = 2;
const PID: usize = 3;
const BIRTH: usize = 4;
const FOLDER: usize = 5;

fn claim_in(folder: &Path) -> io::Result<PathBuf> {
    let host = rustix::system::uname().nodename().to_string_lossy().replace(['+', '/'], "-");
    let (table, pid, nonce) = (process_table(), std::process::id(), u32::from_le_bytes(random_bytes()));
    let (birth, inode) = (system::birth(pid).unwrap_or(0), folder.metadata().map_err(at(folder))?.ino());
    Ok(folder.join(format!("{PREFIX}{host}+{}+{pid}+{birth}+{inode}+{nonce}", table.unwrap_or_default())))
}

/// Names the boot and the namespace within which this process's id means something.
fn process_table() -> Option<String> {
    let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    Some(format!("{}-{}", boot.trim(), fs::metadata("/proc/self/ns/pid").ok()?.ino()))
}

struct Claim {
    path: PathBuf,
    first_seen: Option<SystemTime>,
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

    fn look(&mut self, own_table: Option<&str>) -> Sign {
        // NFS asks its server only when a file is opened.
        let modified = match File::open(&self.path).and_then(|file| file.metadata()?.modified()) {
            Ok(modified) => modified,
            Err(error) if is_gone(&error) => return Sign::Void,
            Err(_) => return Sign::None,
        };
        if own_table == Some(self.field(PROCESS_TABLE)) {
            let birth = self.field(PID).parse().ok().and_then(system::birth);
            if birth.is_none() || birth != self.field(BIRTH).parse().ok() {
                return Sign::Void;
            }
            // A copy of a folder has the claims of the original.
            let inode = self.path.parent().and_then(|folder| folder.metadata().ok()).map(|folder| folder.ino());
            if inode == self.field(FOLDER).parse().ok() {
                return Sign::Living;
            }
        }
        if *self.first_seen.get_or_insert(modified) == modified { Sign::None } else { Sign::Living }
    }
}

fn claims_in(folders: &[PathBuf]) -> io::Result<Vec<Claim>> {
    let mut claims = Vec::new();
    for folder in folders {
        for entry in fs::read_dir(folder).map_err(at(folder))?.flatten() {
            if entry.file_name().as_encoded_bytes().starts_with(PREFIX.as_bytes()) {
                claims.push(Claim { path: entry.path(), first_seen: None });
            }
        }
    }
    Ok(claims)
}

/// Watches all the claims at once, for at most `silence`. One that lives gets `patience` to end.
fn find_living(claims: &mut [Claim], patience: Duration, silence: Duration) -> Option<&Claim> {
    let (began, table) = (Instant::now(), process_table());
    loop {
        let waited = began.elapsed();
        let signs: Vec<_> = claims.iter_mut().map(|claim| claim.look(table.as_deref())).collect();
        match signs.iter().position(|sign| *sign == Sign::Living) {
            Some(living) if waited >= patience => return Some(&claims[living]),
            None if waited >= silence || !signs.contains(&Sign::None) => return None,
            _ => std::thread::sleep(LEASE_BEAT / 10),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn take(folder: &Path) -> io::Result<Lease> {
        Lease::take(folder, &[], &[])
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
            let rival = scope.spawn(|| (is_any_held(&folders), take(folder.path()).err()));
            while !rival.is_finished() {
                touch(&claim).unwrap();
                std::thread::sleep(LEASE_BEAT / 4);
            }
            let (is_held, refusal) = rival.join().unwrap();
            assert!(is_held && refusal.unwrap().to_string().ends_with("in use by another launch, on far"));
        });
        assert_eq!(claims_in(&folders).unwrap().len(), 1, "the refused launch leaves no claim");
        let began = Instant::now();
        let _lease = take(folder.path()).unwrap();
        assert!(began.elapsed() >= LEASE && !claim.exists());
    }

    #[test]
    fn a_lease_beats_for_other_hosts_to_see() {
        let folder = tempfile::tempdir().unwrap();
        let _lease = take(folder.path()).unwrap();
        let claim = &mut claims_in(&[folder.path().into()]).unwrap()[0];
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
