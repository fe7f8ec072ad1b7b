//! The state folder of a launch that was given none.

use std::collections::BTreeSet;
use std::fs::{self, DirBuilder};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use hashferry_store::{Folder, at};

use super::bookmark::Bookmark;
use super::delivery::Delivery;
use super::last_resort;
use crate::agent::Listeners;
use crate::site::Site;
use crate::{DiskWatch, Hosts, Placement, default_parent_dir};

const PREFIX: &str = "hashferry-";
const PRIVATE: u32 = 0o700;

/// Dropping it removes the folder, so hold it until the job's result has been delivered.
#[derive(Debug)]
pub struct DefaultFolder {
    path: PathBuf,
    /// All of it, or this host's part where others may share it. `None` once it is kept.
    own: Option<PathBuf>,
    /// After which a disk that hangs is named.
    timeout: Duration,
    bookmark: Option<Bookmark>,
    /// One of several hosts gets its bookmark only as it stops. If it is killed, the others may finish without it.
    later_bookmark: Option<String>,
    /// A launch of the same command was stopped in it.
    pub(super) was_found: bool,
    /// If one host prints the result for all.
    delivery: Option<Delivery>,
}

impl DefaultFolder {
    pub(super) fn find_or_make(site: &Site, listeners: &[Listeners]) -> io::Result<Self> {
        let timeout = site.launch.timeout;
        let _watch = DiskWatch::over(Some("the temporary folder".as_ref()), timeout);
        let parent = default_parent_dir();
        let launch_name = match &site.launch.placement {
            Placement::Hosts(Hosts { launch_name, .. }) => launch_name.as_deref(),
            // Ranks that start their own agents draw a new secret for each launch.
            _ => (site.placed.is_some() && site.hosts.len() > 1).then_some(""),
        };
        let bookmark = Bookmark::name(site);
        let made = match (bookmark.as_ref().and_then(|name| Self::find(&parent, name, timeout)), launch_name) {
            (Some(mut found), _) => {
                found.own = launch_name.map(|_| Folder::path_of(&found.path, site.machine)).or(found.own.take());
                Ok(found)
            }
            (None, Some(launch)) => {
                let name = blake3::Hash::from(site.secret.prove(&[b"folder", &site.terms(), launch.as_bytes()]));
                Self::make_part(parent.join(format!("{PREFIX}{}", &name.to_hex()[..12])), site.machine, timeout)
            }
            (None, None) => Self::make_whole(&parent, timeout),
        };
        let mut folder = made.map_err(|error| {
            io::Error::new(error.kind(), format!("cannot make a state folder in {}: {error}", parent.display()))
        })?;
        if matches!(site.launch.placement, Placement::Hosts(_)) {
            folder.bookmark.take().into_iter().for_each(Bookmark::remove);
            folder.later_bookmark = bookmark;
        } else {
            folder.bookmark = folder.bookmark.take().or_else(|| Bookmark::put_in(&folder.path, &bookmark?));
        }
        folder.delivery = launch_name.and_then(|launch| Delivery::new(site, listeners, launch).ok());
        Ok(folder)
    }

    fn new(path: PathBuf, own: PathBuf, timeout: Duration) -> Self {
        Self { path, own: Some(own), timeout, bookmark: None, later_bookmark: None, was_found: false, delivery: None }
    }

    fn find(parent: &Path, bookmark: &str, timeout: Duration) -> Option<Self> {
        let names = fs::read_dir(parent).ok()?.flatten().map(|entry| entry.file_name());
        // All hosts must pick the same one.
        BTreeSet::from_iter(names.filter(|name| name.as_encoded_bytes().starts_with(PREFIX.as_bytes())))
            .into_iter()
            .map(|name| parent.join(name))
            .find_map(|path| {
                let bookmark = Bookmark::find_in(&path, bookmark)?;
                let mut folder = Self::new(path.clone(), path, timeout);
                (folder.bookmark, folder.was_found) = (Some(bookmark), true);
                Some(folder)
            })
    }

    fn make_whole(parent: &Path, timeout: Duration) -> io::Result<Self> {
        let private = PermissionsExt::from_mode(PRIVATE);
        let path = tempfile::Builder::new().prefix(PREFIX).permissions(private).tempdir_in(parent)?.keep();
        Ok(Self::new(path.clone(), path, timeout))
    }

    /// One command must resume all hosts, so their folders have one name.
    fn make_part(path: PathBuf, machine: u16, timeout: Duration) -> io::Result<Self> {
        let (own, mut builder) = (Folder::path_of(&path, machine), DirBuilder::new());
        builder.mode(PRIVATE).recursive(true).create(&path)?;
        let found = path.symlink_metadata()?;
        if !found.is_dir() || found.uid() != rustix::process::geteuid().as_raw() {
            return Err(io::Error::new(
                io::ErrorKind::PermissionDenied,
                format!("{} is another user's", path.display()),
            ));
        }
        if own.exists() {
            let remedy = "holds an earlier launch of this job: resume it with --dir, or give a new folder there";
            return Err(io::Error::new(io::ErrorKind::AlreadyExists, format!("{} {remedy}", path.display())));
        }
        builder.create(&own).map_err(at(&own)).map(|()| Self::new(path, own, timeout))
    }

    /// Call before a running job's folder gets state that its command does not stand for. That then starts anew.
    pub fn forget_command(dir: &Path) -> io::Result<()> {
        match Bookmark::remove_all_in(dir) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            removed => removed.map_err(at(dir)),
        }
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
                folder.keep_for_next_launch(false);
                return None;
            }
            let path = folder.path.clone();
            drop(folder);
            Some(path).filter(|path| !path.exists())
        };
        std::iter::from_fn(remove_next).collect()
    }

    /// This host's part, if the job's hosts each remove their own.
    pub fn part(&self) -> Option<&Path> {
        self.own.as_deref().filter(|own| *own != self.path)
    }

    pub(super) fn path(&self) -> &Path {
        &self.path
    }

    /// Leaves the folder for the user, who must be told its name.
    pub fn keep(mut self) -> PathBuf {
        self.bookmark.take().into_iter().for_each(Bookmark::remove);
        self.keep_for_next_launch(false)
    }

    /// The same, but an equal command will go on in it. Of several hosts, each must be sure that the others keep theirs.
    pub(super) fn keep_for_next_launch(mut self, all_keep_theirs: bool) -> PathBuf {
        self.later_bookmark
            .iter()
            .filter(|_| all_keep_theirs)
            .for_each(|name| drop(Bookmark::put_in(&self.path, name)));
        self.own = None;
        self.path.clone()
    }

    /// Removes it, once this host has delivered the result, and lets the others remove theirs.
    pub fn release(self) {
        self.delivery.iter().for_each(Delivery::announce);
    }

    /// Removes it if another host says that it has delivered the result. Otherwise it is kept, and this says so.
    pub fn release_after(self, printer: u16) -> Result<(), String> {
        if self.delivery.as_ref().is_some_and(|delivery| delivery.is_announced_by(printer, self.timeout)) {
            return Ok(());
        }
        let dir = self.keep();
        Err(format!("the result may not have been printed, so this host keeps its part of {}", dir.display()))
    }
}

impl Drop for DefaultFolder {
    fn drop(&mut self) {
        last_resort::note_folder(None);
        if let Some(own) = &self.own {
            let _watch = DiskWatch::over(Some(own), self.timeout);
            self.bookmark.take().into_iter().for_each(Bookmark::remove);
            let _ = fs::remove_dir_all(own).and_then(|()| fs::remove_dir(&self.path));
        }
    }
}
