//! How a solver's files get into their folder, which may be one for all hosts or one for each.
//!
//! Each writing has a folder of drafts of its own, and changes the files' folder only by renames into and out of
//! that. It first takes away the drafts of all earlier writings, so the renames of a machine that was taken over fail.
//! One that makes its drafts only after that gets no commit or roll call to follow them, and so never renames. Whoever
//! vouches for files that are already in place takes the drafts away too.

use std::ffi::{OsStr, OsString};
use std::fs::{self, DirBuilder, File};
use std::hash::{BuildHasher, RandomState};
use std::io::{self, ErrorKind};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use hashferry_control::{ToAgent, ToRank};

use crate::{Error, Result, World};

const DRAFTS_END: &str = ".unfinished";

/// Starts the names of what has been taken away, while that lies among the drafts.
pub(crate) const TAKEN_START: &str = ".old-";

/// Lies among the drafts, and shows that they have a keeper. A woken rank's code may make their folder again after it was
/// taken away, but not this.
pub(crate) const MARK: &str = ".hashferry";

/// One writing's folder of drafts. It is for solvers that keep their own place; others have [`World::write`].
///
/// All ranks must make each call that takes the world.
pub struct Drafts {
    folder: PathBuf,
    path: PathBuf,
    /// Of the ranks that see one folder, the one that made the drafts' folder. It tidies up for all of them.
    is_keeper: bool,
}

impl Drafts {
    /// Makes them in `folder`, and ends the earlier writings there that had this `prefix` to their name.
    pub fn open(world: &mut World, folder: &Path, prefix: &str) -> Result<Self> {
        Self::open_around(world, folder, prefix, |_| Ok(()))
    }

    /// Calls `between` once the drafts' folder is there, and before anything else is changed.
    pub(crate) fn open_around(
        world: &mut World,
        folder: &Path,
        prefix: &str,
        between: impl FnOnce(&mut World) -> Result<()>,
    ) -> Result<Self> {
        let token = world.broadcast_value(&RandomState::new().hash_one(std::time::SystemTime::now()))?;
        let path = folder.join(format!("{prefix}{token:016x}{DRAFTS_END}"));
        Self::make_folder(folder)?;
        let is_keeper = match DirBuilder::new().mode(0o700).create(&path) {
            Err(error) if error.kind() != ErrorKind::AlreadyExists => return Err(Self::unwritable(folder, &error)),
            made => made.is_ok(),
        };
        let drafts = Self { folder: folder.into(), path, is_keeper };
        drafts.keep(|| File::create(drafts.path.join(MARK)).map(drop))?;
        let mut earlier = Vec::new();
        drafts.keep(|| list_drafts(folder, prefix).map(|names| earlier = names))?;
        earlier.retain(|name| drafts.path.file_name() != Some(name));
        // The others may have reached the first barrier before this machine froze. They reach the second only after the
        // listing, so the attempt had not ended then, and no drafts that were listed are of a later one.
        world.barrier()?;
        between(world)?;
        if let Some(agent) = world.agent.as_ref().filter(|_| world.rank() == 0 && !world.commits()) {
            agent.tell(&ToAgent::CallRoll, &[]).and_then(|()| agent.expect(&ToRank::Current))?;
        }
        // A file server that is sent a `mkdir` twice may tell every rank that another has made the folder.
        drafts.check_mark()?;
        world.barrier()?;
        drafts.keep(|| drafts.remove(&earlier))?;
        Ok(drafts)
    }

    /// Makes every earlier writing unable to change the folder. It writes nothing if none is left.
    pub fn end_earlier(world: &mut World, folder: &Path, prefix: &str) -> Result<()> {
        let mut may_be_any = [u8::from(!list_drafts(folder, prefix).is_ok_and(|names| names.is_empty()))];
        world.all_reduce(&mut may_be_any, u8::max)?;
        if may_be_any == [0] { Ok(()) } else { Self::open(world, folder, prefix)?.close(world) }
    }

    /// Where the drafts go, each under the name that its file is to have.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Puts this rank's synced draft in place. A commit must have been waited for since [`open`](Self::open).
    ///
    /// The old files all go before a new one comes, so that no crash leaves some of each.
    pub fn install(&self, world: &mut World, name: &str, is_old: impl Fn(&str) -> bool) -> Result<()> {
        let is_old = |name: &OsStr| name.to_str().is_some_and(&is_old);
        self.keep(|| self.remove(&list(&self.folder, is_old)?).and_then(|()| Self::sync_folder(&self.folder)))?;
        world.barrier()?;
        let path = self.folder.join(name);
        fs::rename(self.path.join(name), &path).map_err(|error| Self::unwritable(&path, &error))?;
        self.close(world)
    }

    /// Makes a folder, and syncs the entries that lead to it.
    pub fn make_folder(folder: &Path) -> Result<()> {
        let make = || {
            let folder = std::path::absolute(folder)?;
            let missing = folder.ancestors().take_while(|folder| !folder.exists()).count();
            fs::create_dir_all(&folder)?;
            folder.ancestors().skip(1).take(missing).try_for_each(Self::sync_folder)
        };
        make().map_err(|error| match error.kind() {
            ErrorKind::ReadOnlyFilesystem | ErrorKind::NotFound => {
                Error::Input(format!("cannot make the folder {}: {error}", folder.display()))
            }
            _ => Self::unwritable(folder, &error),
        })
    }

    /// Some file systems cannot sync a folder, and need not.
    pub fn sync_folder(folder: &Path) -> io::Result<()> {
        match File::open(folder)?.sync_all() {
            Err(error) if matches!(error.kind(), ErrorKind::InvalidInput | ErrorKind::Unsupported) => Ok(()),
            synced => synced,
        }
    }

    /// A path that can never be written is the job's mistake. Anything else, such as a full disk, may pass.
    pub fn unwritable(path: &Path, error: &io::Error) -> Error {
        use ErrorKind::*;
        let message = format!("cannot write to {}: {error}", path.display());
        match error.kind() {
            PermissionDenied | NotADirectory | IsADirectory | AlreadyExists => Error::Input(message),
            InvalidFilename | InvalidInput | ReadOnlyFilesystem => Error::Input(message),
            NotFound => Error::Storage(format!("{message}; was it removed, or does another job write there?")),
            _ => Error::Storage(message),
        }
    }

    pub(crate) fn close(&self, world: &mut World) -> Result<()> {
        world.barrier()?;
        self.keep(|| {
            // The next writing removes what this cannot.
            let _ = fs::remove_dir_all(&self.path);
            Self::sync_folder(&self.folder)
        })?;
        world.barrier()
    }

    pub(crate) fn check_mark(&self) -> Result<()> {
        fs::metadata(self.path.join(MARK)).map(drop).map_err(|error| Self::unwritable(&self.path, &error))
    }

    /// Does `work` on one of the ranks that see this folder.
    pub(crate) fn keep(&self, work: impl FnOnce() -> io::Result<()>) -> Result<()> {
        if self.is_keeper { work().map_err(|error| Self::unwritable(&self.folder, &error)) } else { Ok(()) }
    }

    fn remove(&self, names: &[OsString]) -> io::Result<()> {
        for name in names {
            let mut taken = self.path.join(TAKEN_START).into_os_string();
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

pub(crate) fn list(folder: &Path, is_wanted: impl Fn(&OsStr) -> bool) -> io::Result<Vec<OsString>> {
    let names = fs::read_dir(folder)?.map(|entry| entry.map(|entry| entry.file_name()));
    names.filter(|name| name.as_deref().map_or(true, &is_wanted)).collect()
}

fn list_drafts(folder: &Path, prefix: &str) -> io::Result<Vec<OsString>> {
    list(folder, |name| {
        name.to_str().and_then(|name| name.strip_prefix(prefix)).is_some_and(|rest| rest.ends_with(DRAFTS_END))
    })
}
