//! A lock that needs nothing of a file system but files.
//!
//! A launch puts a [`claim`](super::claim) in the folder and touches it every beat. Only then does it look for other
//! claims, so of two launches at least one sees the other. It removes those that are void before it reads anything.
//! So a launch whose claim is still there knows that no successor has yet looked at the folder.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Instant;

use hashferry_control::random_bytes;
use hashferry_store::{DiskFile, LEDGER, at, is_full};

use super::claim::{self, is_gone};
use super::file::LOCK;
use crate::bounds::LEASE_BEAT;
use crate::disk_watch::exit_to_resume;
use crate::mailbox;

pub struct Lease {
    pub tenure: Arc<Tenure>,
    /// The disk had no room for a new claim.
    pub is_cramped: bool,
    _keeps_it_beating: Sender<()>,
}

/// What shows that a folder is still this launch's.
pub struct Tenure {
    pub path: PathBuf,
    pub folder: File,
    /// Sets this launch's names apart from any other's.
    pub nonce: u32,
    /// A launch that has lost the folder may still have its files open.
    pub may_have_old_writer: AtomicBool,
    /// In this folder, and then in those that it inherits.
    claims: Vec<PathBuf>,
    lock: Option<File>,
    /// The last that this launch has found or made.
    ledger: Mutex<Option<File>>,
    is_over: AtomicBool,
    /// A claim has stayed unreadable for a whole beat, and has not been touched since.
    is_failing: AtomicBool,
}

impl Lease {
    /// Nobody may hold a lease on the `unheld` folders either. `is_local` says that `flock` keeps out all of this host.
    pub fn take(own: &Path, inherited: &[PathBuf], unheld: &[PathBuf], is_local: bool) -> io::Result<Self> {
        let (held, nonce) = ([&[own.to_owned()], inherited].concat(), u32::from_le_bytes(random_bytes()));
        let tenure = Arc::new(Tenure {
            path: own.into(),
            folder: File::open(own).map_err(at(own))?,
            nonce,
            may_have_old_writer: (!is_local).into(),
            claims: held.iter().map(|folder| claim::name_in(folder, nonce, is_local)).collect::<io::Result<_>>()?,
            lock: File::open(own.join(LOCK)).ok(),
            ledger: Mutex::default(),
            is_over: false.into(),
            is_failing: false.into(),
        });
        let (beating, dropped) = channel();
        let mut lease = Self { tenure: tenure.clone(), is_cramped: false, _keeps_it_beating: beating };
        for claim in &tenure.claims {
            match File::create_new(claim) {
                Err(error) if is_full(&error) && claim::reuse_void(claim, is_local)? => {
                    lease.is_cramped = true;
                    // Only an agent's own folder is itself under `flock`.
                    tenure.may_have_old_writer.fetch_or(*claim != tenure.claims[0], SeqCst);
                }
                made => made.map(drop).map_err(at(claim))?,
            }
        }
        // A claim that cannot beat would let others in.
        claim::touch(&tenure.claims[0]).map_err(at(&tenure.claims[0]))?;
        mailbox::spawn("lease", move || {
            while dropped.recv_timeout(LEASE_BEAT) == Err(RecvTimeoutError::Timeout) {
                if tenure.claims.iter().filter(|claim| claim::touch(claim).is_err()).count() > 0 {
                    let _ = tenure.check(&tenure.path);
                } else {
                    tenure.is_failing.store(false, SeqCst);
                }
            }
        })?;
        let has_broken_any = claim::clear(&[&held, unheld].concat(), &lease.tenure.claims, is_local)?;
        lease.tenure.may_have_old_writer.fetch_or(has_broken_any, SeqCst);
        lease.tenure.note_new_file(&own.join(LEDGER));
        // Their files go just after a commit, when the disk is fullest, and a bin takes a block.
        inherited.iter().for_each(|folder| drop(fs::create_dir(lease.tenure.bin_in(folder))));
        Ok(lease)
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        self.tenure.is_over.store(true, SeqCst);
        self.tenure.claims[1..].iter().filter_map(|claim| claim.parent()).for_each(|folder| self.tenure.let_go(folder));
        drop(fs::remove_file(&self.tenure.claims[0]));
    }
}

impl Tenure {
    /// Through which the files of an inherited folder are removed. It has a draft's name, so a successor removes it.
    pub fn bin_in(&self, folder: &Path) -> PathBuf {
        folder.join(format!("bin.new-{}", self.nonce))
    }

    /// Takes this launch's claim out of an inherited folder, so that a host which joins can have it.
    pub fn let_go(&self, folder: &Path) {
        drop(fs::remove_dir(self.bin_in(folder)));
        let claims = self.claims[1..].iter().filter(|claim| claim.parent() == Some(folder));
        claims.for_each(|claim| drop(fs::remove_file(claim)));
    }

    pub fn note_new_file(&self, path: &Path) {
        if path.ends_with(LEDGER) && path.parent() == Some(&self.path) {
            let ledger = File::open(path).ok();
            *self.ledger.lock().unwrap_or_else(PoisonError::into_inner) = ledger;
        }
    }

    /// Tells a successor from a cleaner. It has a claim, and puts a new ledger in place before it changes anything else.
    fn may_have_successor(&self) -> bool {
        let (path, own) = (self.path.join(LEDGER), self.ledger.lock().unwrap_or_else(PoisonError::into_inner));
        let is_own = || own.as_ref().is_some_and(|own| own.is_at(&path).unwrap_or(false));
        claim::may_be_in(&self.path) || File::open(&path).map_or_else(|error| !is_gone(&error), |_| !is_own())
    }

    /// Succeeds if no other launch has yet been let into `folder`, which is this one or one that it inherits.
    /// If one has, the process ends.
    ///
    /// # Errors
    /// `NotFound` if the folder has been removed, emptied or replaced. The agent then starts afresh.
    pub fn check(&self, folder: &Path) -> io::Result<()> {
        let claim = self.claims.iter().find(|claim| claim.parent() == Some(folder)).unwrap_or(&self.claims[0]);
        let began = Instant::now();
        loop {
            if self.is_over.load(SeqCst) || !self.folder.is_at(&self.path)? {
                break;
            }
            // NFS asks its server only when a file is opened.
            let Err(error) = File::open(claim) else { return Ok(()) };
            let has_lock = || self.lock.as_ref().is_some_and(|lock| lock.is_at(&self.path.join(LOCK)).unwrap_or(true));
            // One failure may be a file server's hiccup, and `rm -r` takes a moment to get to the lock.
            match is_gone(&error) {
                true if !has_lock() => break,
                false if self.is_failing.load(SeqCst) => return Err(error),
                _ if began.elapsed() < LEASE_BEAT => std::thread::sleep(LEASE_BEAT / 20),
                true if self.is_over.load(SeqCst) || *claim != self.claims[0] => break,
                true if !self.may_have_successor() => self.is_over.store(true, SeqCst),
                true => exit_to_resume(&format!("another launch took {} while this one was held up", folder.display())),
                false => self.is_failing.store(true, SeqCst),
            }
        }
        Err(io::Error::new(io::ErrorKind::NotFound, "its folder has been removed or replaced"))
    }
}

#[test]
fn a_disk_that_goes_on_failing_is_waited_for_only_once() {
    let folder = tempfile::tempdir().unwrap();
    let lease = Lease::take(folder.path(), &[], &[], false).unwrap();
    let (claim, link) = (&lease.tenure.claims[0], folder.path().join("loop"));
    std::os::unix::fs::symlink(claim, &link).and_then(|()| fs::rename(&link, claim)).unwrap();
    let wait = || {
        let began = Instant::now();
        lease.tenure.check(folder.path()).map_err(|_| began.elapsed()).unwrap_err()
    };
    assert!((0..5).any(|_| wait() < LEASE_BEAT));
}

#[test]
fn on_a_network_disk_an_inherited_folder_that_is_let_go_can_be_taken() {
    let [own, leftover] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let heir = Lease::take(own.path(), &[leftover.path().into()], &[], false).unwrap();
    heir.tenure.let_go(leftover.path());
    Lease::take(leftover.path(), &[], &[], false).unwrap();
    heir.tenure.check(own.path()).unwrap();
}
