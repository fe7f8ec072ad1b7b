//! The user's word that a job on one host is new, so that no other hosts can have joined it.
//!
//! A command of its own gives that word. An option would stay in the job's command, and say the same after a lost disk.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use hashferry_store::{Folder, RealDisk, at};

use crate::folder::{folder_error, ledger_of};
use crate::{Error, ErrorKind, Launch, Placement};

/// It lies in the job's folder until the job has started there.
const NEW: &str = "new";

/// Lets the next launch in this folder start a job on one host, or go on from a copy there, though others could join it.
pub fn init(dir: &Path) -> Result<(), Error> {
    let _lock = crate::lock::whole(dir).map_err(|error| folder_error(&error))?;
    let ledger = ledger_of(&Folder::new(Arc::new(RealDisk), dir, 0, [0; 32]));
    if ledger.is_some_and(|ledger| ledger.record.is_some() && !ledger.is_copy()) {
        let message = format!("{} holds a job already, which its usual command resumes", dir.display());
        return Err(Error::new(ErrorKind::Usage, message));
    }
    let put = || -> io::Result<()> {
        let mut file = File::create(dir.join(NEW))?;
        file.write_all(name_of(&file)?.as_bytes()).and_then(|()| file.sync_all())?;
        File::open(dir)?.sync_all()
    };
    put().map_err(|error| folder_error(&at(dir)(error)))
}

/// Whether hosts may have joined this one, and have the job on disks of their own.
pub fn may_have_grown(launch: &Launch, dir: &Path) -> bool {
    let is_lone = matches!(&launch.placement, Placement::Hosts(hosts) if hosts.names.len() == 1);
    let is_new = || File::open(dir.join(NEW)).and_then(|file| Ok(name_of(&file)? == io::read_to_string(&file)?));
    is_lone && !launch.shared_storage && !is_new().unwrap_or(false)
}

/// The file holds this, so that a backup of it says nothing.
fn name_of(file: &File) -> io::Result<String> {
    let found = file.metadata()?;
    let birth = found.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok()).unwrap_or_default();
    Ok(format!("{} {}", found.ino(), birth.as_nanos()))
}

/// Call it once the job has a record in the folder.
pub fn use_up(dir: &Path) {
    let _ = fs::remove_file(dir.join(NEW));
}
