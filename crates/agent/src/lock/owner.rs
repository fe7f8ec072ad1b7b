//! Refuses a machine's folder that is not the job's to use.
//!
//! Resuming runs on what a folder holds, and a Python solver unpickles it. So nobody else may be able to write there.

use std::fs::{self, Metadata, Permissions};
use std::io;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use hashferry_store::{at, is_store_file};
use rustix::process::{getegid, geteuid};

const GROUP_WRITES: u32 = 0o020;
const OTHERS_WRITE: u32 = 0o002;
const STICKY: u32 = 0o1000;

static TRUSTS_GROUP: AtomicBool = AtomicBool::new(false);

/// Lets this process use folders that their group can write, as a container's platform may make them at each mount.
pub fn trust_group() {
    TRUSTS_GROUP.store(true, Relaxed);
}

/// # Errors
/// `InvalidInput` if another user owns or can write the folder or one of its files, or if it holds files that the job
/// would replace and has not made.
pub fn check(folder: &Path) -> io::Result<()> {
    let refuse = |message: String| Err(io::Error::new(io::ErrorKind::InvalidInput, message));
    let (own, files) = (folder.metadata().map_err(at(folder))?, store_files(folder)?);
    let is_used = files
        .iter()
        .any(|(name, _)| ["lock", "ledger", "index"].contains(&name.as_str()) || name.starts_with("ledger-writes-"));
    let is_foreign = |(name, file): &&(String, Metadata)| file.len() > 0 && !name.starts_with("data-") && !is_used;
    if let Some((name, _)) = files.iter().filter(is_foreign).find(|(name, _)| !is_of_a_job(&folder.join(name))) {
        let path = folder.join(name);
        return refuse(format!("{} is in the way of the job's own file; give another --dir", path.display()));
    }
    let find_fault = |user| {
        let in_files = files.iter().find_map(|(name, file)| Some((folder.join(name), fault(file, user, &own)?)));
        fault(&own, user, &own).map(|fault| (folder.to_owned(), fault)).or(in_files)
    };
    if find_fault(geteuid().as_raw()).is_none() {
        return Ok(());
    }
    // Some file systems show every file under one owner, or with one mode. A new file tells.
    let new = tempfile::Builder::new().prefix("probe-").tempfile_in(folder).and_then(|new| new.as_file().metadata());
    let new = new.map_err(at(folder))?;
    let Some((path, fault)) = find_fault(new.uid()).filter(|_| new.mode() & (GROUP_WRITES | OTHERS_WRITE) == 0) else {
        return Ok(());
    };
    if files.is_empty() && own.uid() == new.uid() {
        let private = Permissions::from_mode(own.mode() & !(GROUP_WRITES | OTHERS_WRITE));
        return fs::set_permissions(folder, private).map_err(at(folder));
    }
    refuse(format!(
        "{} {fault}, who could make the job run code of theirs; give another --dir, or if you trust what it holds, \
         make it yours alone with chown and chmod -R go-w. If only its group can write it, --trust-group allows that",
        path.display()
    ))
}

/// The files in a folder that have a name of the store's.
fn store_files(folder: &Path) -> io::Result<Vec<(String, Metadata)>> {
    let names =
        fs::read_dir(folder).map_err(at(folder))?.flatten().filter_map(|file| file.file_name().into_string().ok());
    let with_metadata = |name: String| folder.join(&name).symlink_metadata().ok().map(|file| (name, file));
    Ok(names.filter(|name| is_store_file(name)).filter_map(with_metadata).collect())
}

/// Whether a file in a folder with no lock, ledger or index is what a purger has left of a job.
fn is_of_a_job(path: &Path) -> bool {
    let is_status = |bytes: Vec<u8>| serde_json::from_slice::<crate::folder::StatusFile>(&bytes).is_ok();
    let status = path.with_file_name(crate::folder::STATUS);
    // A user's file is not likely to lie beside an empty `origin`, or a status that parses.
    path.with_file_name("origin").metadata().is_ok_and(|origin| origin.len() == 0)
        || fs::read(status).is_ok_and(is_status)
}

/// How others than `user` and root could change a file in `folder`, or that folder itself.
fn fault(file: &Metadata, user: u32, folder: &Metadata) -> Option<&'static str> {
    // Many systems give each user a group of their own.
    let is_own_group = file.gid() == getegid().as_raw() && file.gid() == user;
    let writers = if is_own_group || TRUSTS_GROUP.load(Relaxed) { OTHERS_WRITE } else { GROUP_WRITES | OTHERS_WRITE };
    let is_guarded =
        if file.is_dir() { file.mode() & STICKY != 0 } else { file.is_symlink() || folder.mode() & 0o011 == 0 };
    if ![0, user].contains(&file.uid()) {
        Some("belongs to another user")
    } else {
        (file.mode() & writers != 0 && !is_guarded).then_some("can be written by other users")
    }
}

#[test]
#[should_panic = "is in the way"]
fn known_issue_a_folder_that_has_kept_only_its_host_is_the_jobs() {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("host"), "127.0.0.2").unwrap();
    check(folder.path()).unwrap();
}
