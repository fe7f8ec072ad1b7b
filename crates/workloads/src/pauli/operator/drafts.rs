//! How the operator's files get into their folder, which may be one for all hosts or one for each.
//!
//! Each writing has a folder of drafts of its own, and changes the operator's folder only by renames into and out of
//! that. It first takes away the drafts of all earlier writings, so the renames of a machine that was taken over fail.
//! One that makes its drafts only after that has no commit to follow them, and so never renames.

use std::ffi::OsString;
use std::fs::{self, File};
use std::hash::{BuildHasher, RandomState};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use hashferry::{Error, Result, World};

use super::PREFIX;

const DRAFT_END: &str = ".unfinished";

/// A folder that can never be written is the job's mistake. Anything else, such as a full disk, may pass.
pub fn unwritable(path: &Path, error: &io::Error) -> Error {
    let message = format!("cannot write the operator to {}: {error}", path.display());
    match error.kind() {
        ErrorKind::PermissionDenied | ErrorKind::NotADirectory | ErrorKind::AlreadyExists => Error::Input(message),
        ErrorKind::InvalidFilename | ErrorKind::InvalidInput => Error::Input(message),
        ErrorKind::NotFound => Error::Storage(format!("{message}; was it removed, or does another job write there?")),
        _ => Error::Storage(message),
    }
}

fn sync(folder: &Path) -> io::Result<()> {
    File::open(folder)?.sync_all()
}

/// Makes the folder, and syncs the entries that lead to it.
pub fn make_folder(folder: &Path) -> Result<()> {
    let make = || {
        let folder = std::path::absolute(folder)?;
        let missing = folder.ancestors().take_while(|folder| !folder.exists()).count();
        fs::create_dir_all(&folder)?;
        folder.ancestors().skip(1).take(missing).try_for_each(sync)
    };
    make().map_err(|error| match error.kind() {
        ErrorKind::ReadOnlyFilesystem | ErrorKind::NotFound => {
            Error::Input(format!("cannot make the operator's folder {}: {error}", folder.display()))
        }
        _ => unwritable(folder, &error),
    })
}

pub struct Drafts {
    folder: PathBuf,
    path: PathBuf,
    /// That of this rank's file.
    name: String,
    /// Of the ranks that see one folder, the one that made the drafts' folder. It tidies up for all of them.
    is_keeper: bool,
}

impl Drafts {
    /// All ranks must call it.
    pub fn open(world: &mut World, folder: &Path, name: &str) -> Result<Self> {
        let token = world.broadcast_value(&RandomState::new().hash_one(std::time::SystemTime::now()))?;
        let path = folder.join(format!("{PREFIX}{token:016x}{DRAFT_END}"));
        make_folder(folder)?;
        let is_keeper = match fs::create_dir(&path) {
            Err(error) if error.kind() != ErrorKind::AlreadyExists => return Err(unwritable(folder, &error)),
            made => made.is_ok(),
        };
        let drafts = Self { folder: folder.into(), path, name: name.into(), is_keeper };
        let mut earlier = Vec::new();
        drafts.keep(|| drafts.list(|name| name.ends_with(DRAFT_END)).map(|names| earlier = names))?;
        // An attempt that has ended gets no further, so the drafts that were listed are not of a later one.
        world.barrier()?;
        drafts.keep(|| drafts.remove(&earlier))?;
        Ok(drafts)
    }

    pub fn own_path(&self) -> PathBuf {
        self.path.join(&self.name)
    }

    /// The old files all go before a new one comes, so that no crash leaves some of each.
    pub fn install(&self, world: &mut World) -> Result<()> {
        self.keep(|| self.remove(&self.list(is_operator_file)?).and_then(|()| sync(&self.folder)))?;
        world.barrier()?;
        let path = self.folder.join(&self.name);
        fs::rename(self.own_path(), &path).map_err(|error| unwritable(&path, &error))?;
        world.barrier()?;
        self.keep(|| {
            // The next writing removes what this cannot.
            let _ = fs::remove_dir_all(&self.path);
            sync(&self.folder)
        })?;
        world.barrier()
    }

    fn keep(&self, work: impl FnOnce() -> io::Result<()>) -> Result<()> {
        if self.is_keeper { work().map_err(|error| unwritable(&self.folder, &error)) } else { Ok(()) }
    }

    fn list(&self, is_wanted: impl Fn(&str) -> bool) -> io::Result<Vec<OsString>> {
        let mut names = Vec::new();
        for entry in fs::read_dir(&self.folder)? {
            let name = entry?.file_name();
            let rest = name.to_str().and_then(|name| name.strip_prefix(PREFIX));
            if rest.is_some_and(&is_wanted) && self.path.file_name() != Some(&name) {
                names.push(name);
            }
        }
        Ok(names)
    }

    fn remove(&self, names: &[OsString]) -> io::Result<()> {
        for name in names {
            let mut taken = self.path.join("old-").into_os_string();
            taken.push(name);
            match fs::rename(self.folder.join(name), &taken) {
                Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
                // What is left goes with the drafts' folder.
                _ => _ = fs::remove_file(&taken).or_else(|_| fs::remove_dir_all(&taken)),
            }
        }
        Ok(())
    }
}

/// The folder stays, since a rank that missed it would blame that, and not what made this one give up.
impl Drop for Drafts {
    fn drop(&mut self) {
        let _ = fs::remove_file(self.own_path());
    }
}

/// Whether the rest of a name is `RANK-of-P.npy`.
fn is_operator_file(rest: &str) -> bool {
    let numbers = rest.strip_suffix(".npy").and_then(|numbers| numbers.split_once("-of-"));
    numbers.is_some_and(|(rank, size)| rank.parse::<u32>().is_ok() && size.parse::<u32>().is_ok())
}
