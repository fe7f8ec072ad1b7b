//! The disk as the holder of a lease sees it: once it has lost its folder, nothing that it does there counts.
//!
//! A process can be suspended between any two calls, so a check alone is not enough. Each change is safe however late
//! it lands:
//!
//! | change | why |
//! | --- | --- |
//! | appending to the index or to a data file | Bytes that a successor relies on never change, and it makes files of its own. |
//! | replacing a file | The draft has this launch's name, and is made before the check. A successor removes it. |
//! | writing the ledger in place | It is opened before the check. A successor puts a new file in its place. |
//! | removing or shortening a data file | Only what the stored index does not name goes, through an open descriptor. |
//! | removing a file of an inherited folder | It is first moved into a bin, which is made and removed like a draft. |

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex, MutexGuard};
use std::{fs, io};

use hashferry_store::{Disk, DiskFile, LEDGER, RealDisk};
use rustix::fs::{AtFlags, unlinkat};

use super::lease::Tenure;

pub struct FencedDisk {
    tenure: Arc<Tenure>,
    /// The ledgers that no earlier launch can have open.
    renewed: Mutex<BTreeSet<PathBuf>>,
}

impl FencedDisk {
    pub fn new(tenure: Arc<Tenure>) -> Self {
        Self { tenure, renewed: Mutex::default() }
    }

    fn check_beside(&self, file: &Path) -> io::Result<()> {
        self.tenure.check(file.parent().unwrap_or(file))
    }

    fn renewed(&self) -> MutexGuard<'_, BTreeSet<PathBuf>> {
        self.renewed.lock().expect("no thread panics while it holds the set")
    }

    /// Where a file may be moved for as long as its folder is this launch's, and no longer.
    fn place_in_bin(&self, file: &Path) -> io::Result<PathBuf> {
        let bin = self.tenure.bin_in(file.parent().unwrap_or(file));
        fs::create_dir(&bin).or_else(|error| if bin.is_dir() { Ok(()) } else { Err(error) })?;
        self.check_beside(file).inspect_err(|_| drop(fs::remove_dir(&bin)))?;
        Ok(bin.join("file"))
    }

    /// Puts a copy of a ledger in its place, the first time that it is to be written.
    fn renew(&self, path: &Path) -> io::Result<()> {
        if !self.tenure.may_have_old_writer.load(SeqCst) || self.renewed().contains(path) {
            return Ok(());
        }
        let (bytes, draft) = (fs::read(path)?, path.with_file_name(self.draft_name(LEDGER)));
        let copy = self.create(&draft)?;
        copy.write_at(&bytes, 0)?;
        copy.sync()?;
        self.rename(&draft, path)?;
        // Until it is written again, a renamed ledger looks like one from a backup.
        copy.write_at(&bytes, 0)?;
        RealDisk.sync_folder(path.parent().unwrap_or(path))
    }
}

impl Disk for FencedDisk {
    fn list(&self, folder: &Path) -> io::Result<Vec<String>> {
        RealDisk.list(folder)
    }

    fn create(&self, path: &Path) -> io::Result<Box<dyn DiskFile>> {
        self.check_beside(path)?;
        RealDisk.create(path).inspect(|_| self.tenure.note_new_file(path))
    }

    fn create_new(&self, path: &Path) -> io::Result<Box<dyn DiskFile>> {
        self.check_beside(path)?;
        RealDisk.create_new(path).inspect(|_| self.tenure.note_new_file(path))
    }

    fn open(&self, path: &Path, writable: bool) -> io::Result<Box<dyn DiskFile>> {
        if writable && path.ends_with(LEDGER) {
            self.renew(path)?;
        }
        let file = RealDisk.open(path, writable)?;
        if writable {
            self.check_beside(path)?;
        }
        Ok(file)
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.check_beside(to)?;
        RealDisk.rename(from, to)?;
        self.tenure.note_new_file(to);
        // A ledger that was replaced whole, as one with a bad sector is, need not be read again.
        if to.ends_with(LEDGER) {
            self.renewed().insert(to.into());
        }
        Ok(())
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        if let Ok(name) = path.strip_prefix(&self.tenure.path) {
            self.check_beside(path)?;
            return Ok(unlinkat(&self.tenure.folder, name, AtFlags::empty())?);
        }
        let binned = self.place_in_bin(path)?;
        RealDisk.rename(path, &binned).and_then(|()| RealDisk.remove(&binned))
    }

    fn sync_folder(&self, folder: &Path) -> io::Result<()> {
        RealDisk.sync_folder(folder)
    }

    fn sync_parents(&self, folder: &Path) -> io::Result<()> {
        RealDisk.sync_parents(folder)
    }

    fn draft_name(&self, name: &str) -> String {
        format!("{name}.new-{}", self.tenure.nonce)
    }

    fn check_held(&self, folder: &Path) -> io::Result<()> {
        self.tenure.check(folder)
    }

    fn let_go(&self, folder: &Path) {
        self.tenure.let_go(folder);
    }
}

#[cfg(test)]
mod tests {
    use super::super::lease::Lease;
    use super::*;

    fn hold(folder: &Path) -> (Lease, FencedDisk) {
        let lease = Lease::take(folder, &[], &[], true).unwrap();
        let disk = FencedDisk::new(lease.tenure.clone());
        (lease, disk)
    }

    /// Reading it again could meet the bad sector for which it was replaced.
    #[test]
    fn a_ledger_that_this_launch_has_replaced_is_not_copied_again() {
        let folder = tempfile::tempdir().unwrap();
        let (_first, (_second, disk)) = (hold(folder.path()), hold(folder.path()));
        let (ledger, draft) = (folder.path().join(LEDGER), folder.path().join(disk.draft_name(LEDGER)));
        let file = disk.create(&draft).unwrap();
        disk.rename(&draft, &ledger).unwrap();
        disk.open(&ledger, true).unwrap().write_at(b"new", 0).unwrap();
        assert_eq!(file.bytes().unwrap(), 3);
    }

    #[test]
    fn an_heir_that_was_about_to_remove_a_file_cannot_once_its_folder_is_taken() {
        let (own, inherited) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let lease = Lease::take(own.path(), &[inherited.path().into()], &[], true).unwrap();
        let (heir, index) = (FencedDisk::new(lease.tenure.clone()), inherited.path().join("index"));
        let names = || RealDisk.list(inherited.path()).unwrap();
        let before = names();
        fs::write(&index, "old").unwrap();
        heir.remove(&index).unwrap();
        assert_eq!(names(), before);

        let binned = heir.place_in_bin(&index).unwrap();
        let _successor = hold(inherited.path());
        fs::write(&index, "new").unwrap();
        assert!(RealDisk.rename(&index, &binned).is_err() && heir.remove(&index).is_err());
        assert_eq!((fs::read(&index).unwrap(), names().len()), (b"new".to_vec(), 2));
    }

    /// On a full disk no folder can be made.
    #[test]
    fn an_heir_has_its_bin_for_as_long_as_its_lease() {
        let (own, inherited) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let lease = Lease::take(own.path(), &[inherited.path().into()], &[], true).unwrap();
        let (heir, index) = (FencedDisk::new(lease.tenure.clone()), inherited.path().join("index"));
        let bin = inherited.path().join(heir.draft_name("bin"));
        assert!(bin.is_dir());
        fs::write(&index, "old").unwrap();
        heir.remove(&index).unwrap();
        assert!(bin.is_dir());
        drop(lease);
        assert_eq!(fs::read_dir(inherited.path()).unwrap().count(), 0);
    }

    /// The first launch is suspended just after its checks. A claim that says "local" is void at once to another such.
    #[test]
    fn changes_that_were_under_way_do_not_reach_a_successor() {
        let folder = tempfile::tempdir().unwrap();
        let (ledger, index) = (folder.path().join(LEDGER), folder.path().join("index"));
        fs::write(&ledger, "old").unwrap();
        let (_first, old) = hold(folder.path());
        let (open_ledger, draft) = (old.open(&ledger, true).unwrap(), folder.path().join(old.draft_name("index")));
        old.create(&draft).unwrap();

        let (_second, new) = hold(folder.path());
        new.open(&ledger, true).unwrap().write_at(b"new", 0).unwrap();
        new.create(&folder.path().join(new.draft_name("index"))).unwrap();

        open_ledger.write_at(b"bad", 0).unwrap();
        assert_eq!(fs::read(&ledger).unwrap(), b"new");
        assert!(RealDisk.rename(&draft, &index).is_err());
        assert!(old.check_held(folder.path()).is_err() && old.open(&ledger, true).is_err());
        assert!(old.create(&index).is_err() && old.remove(&ledger).is_err());
    }
}
