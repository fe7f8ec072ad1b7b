//! The state folder of a launch that was given none.

use std::fs::{self, DirBuilder};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use hashferry_store::{Folder, at};

use super::last_resort;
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
}

impl DefaultFolder {
    pub(super) fn make(site: &Site) -> io::Result<Self> {
        let timeout = site.launch.timeout;
        let _watch = DiskWatch::over(Some("the temporary folder".as_ref()), timeout);
        let parent = default_parent_dir();
        let launch_name = match &site.launch.placement {
            Placement::Hosts(Hosts { launch_name, .. }) => launch_name.as_deref(),
            // Ranks that start their own agents draw a new secret for each launch.
            _ => (site.placed.is_some() && site.hosts.len() > 1).then_some(""),
        };
        let made = match launch_name {
            Some(launch) => {
                let name = blake3::Hash::from(site.secret.prove(&[b"folder", &site.terms(), launch.as_bytes()]));
                Self::make_part(parent.join(format!("{PREFIX}{}", &name.to_hex()[..12])), site.machine, timeout)
            }
            None => Self::make_whole(&parent, timeout),
        };
        made.map_err(|error| {
            io::Error::new(error.kind(), format!("cannot make a state folder in {}: {error}", parent.display()))
        })
    }

    fn make_whole(parent: &Path, timeout: Duration) -> io::Result<Self> {
        let private = PermissionsExt::from_mode(PRIVATE);
        let path = tempfile::Builder::new().prefix(PREFIX).permissions(private).tempdir_in(parent)?.keep();
        Ok(Self { own: Some(path.clone()), path, timeout })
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
        builder.create(&own).map_err(at(&own)).map(|()| Self { path, own: Some(own), timeout })
    }

    /// This host's part, if the job's hosts each remove their own without asking the others.
    pub fn part(&self) -> Option<&Path> {
        self.own.as_deref().filter(|own| *own != self.path)
    }

    pub(super) fn path(&self) -> &Path {
        &self.path
    }

    /// Leaves the folder for the user, who must be told its name.
    pub fn keep(mut self) -> PathBuf {
        self.own = None;
        self.path.clone()
    }
}

impl Drop for DefaultFolder {
    fn drop(&mut self) {
        last_resort::note_folder(None);
        if let Some(own) = &self.own {
            let _watch = DiskWatch::over(Some(own), self.timeout);
            let _ = fs::remove_dir_all(own).and_then(|()| fs::remove_dir(&self.path));
        }
    }
}
