//! The state folder of a launch on one host that was given none.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use hashferry_store::at;

use super::bookmark::Bookmark;
use super::signpost::{self, Signpost};
use super::{Barrier, last_resort};
use crate::folder::folder_error;
use crate::{DiskWatch, Error, ErrorKind, Launch, default_parent_dir};

const PREFIX: &str = "hashferry-";
const PRIVATE: u32 = 0o700;

/// Dropping it removes the folder, so hold it until the job's result has been delivered.
#[derive(Debug)]
pub struct DefaultFolder {
    path: PathBuf,
    is_kept: bool,
    /// After which a disk that hangs is named.
    timeout: Duration,
    bookmark: Option<Bookmark>,
    /// A launch of the same command was stopped in it.
    pub(super) was_found: bool,
}

impl DefaultFolder {
    pub(super) fn find_or_make(launch: &Launch) -> Result<Self, Error> {
        let timeout = launch.timeout;
        let _watch = DiskWatch::over(Some("the temporary folder".as_ref()), timeout);
        let (parent, bookmark) = (default_parent_dir(), Bookmark::name(launch));
        if let Some(found) = bookmark.as_ref().and_then(|name| Self::find(&parent, name, timeout)) {
            // One that has never grown lacks another folder's steps, just as a new start would.
            let checked = if Barrier::is_any_in(&found.path) { Ok(()) } else { Self::check_is_not_barred(launch) };
            if let Err(error) = checked {
                found.keep_for_next_launch();
                return Err(error);
            }
            return Ok(found);
        }
        Self::check_is_not_barred(launch)?;
        let private = PermissionsExt::from_mode(PRIVATE);
        let made =
            tempfile::Builder::new().prefix(PREFIX).permissions(private).tempdir_in(&parent).map_err(|error| {
                let message = format!("cannot make a state folder in {}: {error}", parent.display());
                folder_error(&io::Error::new(error.kind(), message))
            })?;
        let path = made.keep();
        let bookmark = bookmark.and_then(|name| Bookmark::put_in(&path, &name));
        Ok(Self { path, is_kept: false, timeout, bookmark, was_found: false })
    }

    pub(super) fn check_is_not_barred(launch: &Launch) -> Result<(), Error> {
        let Some(key) = launch.barred_by else { return Ok(()) };
        let message = if let Some(dir) = own_folders(&default_parent_dir()).find(|dir| Barrier::stands_in(dir, &key)) {
            format!(
                "this job was stopped in {0}, with work that a new start would lack. To go on from there, give \
                 --dir {0}. To start anew, remove that folder, or give another --dir",
                dir.display()
            )
        } else if let Some(Signpost { path, host, dir }) = signpost::find(&key) {
            format!(
                "this job was stopped on {host} in {0}, with work that a new start would lack. To go on from there, give \
                 --dir {0}. To start anew, remove {1}, or give another --dir",
                dir.display(),
                path.display()
            )
        } else {
            return Ok(());
        };
        Err(Error::new(ErrorKind::Usage, message))
    }

    fn find(parent: &Path, bookmark: &str, timeout: Duration) -> Option<Self> {
        own_folders(parent).find_map(|path| {
            let bookmark = Some(Bookmark::find_in(&path, bookmark)?);
            Some(Self { path, is_kept: false, timeout, bookmark, was_found: true })
        })
    }

    /// Call before a running job's folder gets state that its command does not stand for.
    pub fn forget_command(dir: &Path) -> io::Result<()> {
        remove_marks(dir, Bookmark::is_name).map_err(at(dir))
    }

    /// A folder that the user has named is theirs from then on: no other launch finds it or removes it.
    pub(super) fn hand_over(dir: &Path) {
        let _ = Self::forget_command(dir);
    }

    /// Call once its job has finished. A launch that was refused or stopped has left its work as unfinished as it was.
    pub(super) fn lift_barrier(dir: &Path, timeout: Duration) {
        let _watch = DiskWatch::over(Some(dir), timeout);
        let _ = remove_marks(dir, Barrier::is_name);
    }

    /// Notes that a kept folder of one host holds nothing but the work of this job, which was refused.
    pub fn note_refusal(dir: &Path, job: &[u8; 32], timeout: Duration) {
        let _watch = DiskWatch::over(Some(dir), timeout);
        Bookmark::put_in(dir, &Bookmark::name_of_refused(job));
    }

    /// Call once the job's whole result has been delivered. Removes the folders of its refusals, and returns their names.
    pub fn remove_refused(job: &[u8; 32], timeout: Duration) -> Vec<PathBuf> {
        let _watch = DiskWatch::over(Some("the temporary folder".as_ref()), timeout);
        let (parent, name) = (default_parent_dir(), Bookmark::name_of_refused(job));
        let remove_next = || {
            let folder = Self::find(&parent, &name, timeout)?;
            // The user may be naming it with `--dir` just now.
            let lock = crate::lock::whole(&folder.path).ok().filter(|_| folder.path.join(&name).exists());
            if lock.is_none() {
                folder.keep_for_next_launch();
                return None;
            }
            let path = folder.path.clone();
            drop(folder);
            Some(path).filter(|path| !path.exists())
        };
        std::iter::from_fn(remove_next).collect()
    }

    /// Removes a default folder, and what leads to it.
    pub fn remove(dir: &Path) {
        // What a kill leaves of the folder must neither be resumed nor bar a launch.
        let _ = remove_marks(dir, |name| Bookmark::is_name(name) || Barrier::is_name(name));
        let _ = fs::remove_dir_all(dir);
    }

    pub(super) fn path(&self) -> &Path {
        &self.path
    }

    /// Leaves the folder for the user, who must be told its name.
    pub fn keep(mut self) -> PathBuf {
        self.bookmark.take().into_iter().for_each(Bookmark::remove);
        self.keep_for_next_launch()
    }

    /// The same, but an equal command will go on in it.
    pub(super) fn keep_for_next_launch(mut self) -> PathBuf {
        self.is_kept = true;
        self.path.clone()
    }
}

impl Drop for DefaultFolder {
    fn drop(&mut self) {
        last_resort::note_folder(None);
        if !self.is_kept {
            let _watch = DiskWatch::over(Some(&self.path), self.timeout);
            // An open file would keep a folder on NFS.
            self.bookmark.take().into_iter().for_each(Bookmark::remove);
            Self::remove(&self.path);
        }
    }
}

/// This user's default folders, by their names.
fn own_folders(parent: &Path) -> impl Iterator<Item = PathBuf> {
    let names = fs::read_dir(parent).into_iter().flatten().flatten().map(|entry| entry.file_name());
    let names = BTreeSet::from_iter(names.filter(|name| name.as_encoded_bytes().starts_with(PREFIX.as_bytes())));
    names.into_iter().map(|name| parent.join(name)).filter(|path| {
        path.symlink_metadata().is_ok_and(|found| found.is_dir() && found.uid() == rustix::process::geteuid().as_raw())
    })
}

fn remove_marks(dir: &Path, is_mark: impl Fn(&[u8]) -> bool) -> io::Result<()> {
    for entry in fs::read_dir(dir)? {
        let entry = entry?;
        if is_mark(entry.file_name().as_encoded_bytes()) {
            Barrier::take_down_signpost(&entry.path());
            fs::remove_file(entry.path())?;
            File::open(dir)?.sync_all()?;
        }
    }
    Ok(())
}
