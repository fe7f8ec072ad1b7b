//! A step that writes the solver's own files, which a machine that was taken over cannot then change.

use std::cell::OnceCell;
use std::ffi::{OsStr, OsString};
use std::fs::{self, File};
use std::io::{self, ErrorKind, Read};
use std::path::{Path, PathBuf};

use hashferry_control::Hint;
use xxhash_rust::xxh3::xxh3_64;

use super::SEE_PORTING;
use super::place::Section;
use super::resume::allow_for_new_write;
use super::section::{SectionRun, pass_with_state};
use crate::commit::Occasion;
use crate::drafts::{MARK, TAKEN_START, list};
use crate::error::require;
use crate::{Drafts, Error, Result, World};

/// A disk that refuses so many bytes is full.
const PROBE_BYTES: u64 = 128 << 10;
const MOST_REMOVALS: u32 = 100;

impl World {
    /// A [`once`](Self::once) that writes a file. All ranks must call it, with one path or each with its own.
    ///
    /// It waits for a commit, and gives `step` the path of a draft. A rank that has something to write makes a file
    /// there. That is synced and renamed to `path`, and so is any other file that the step made beside it. So `path` is
    /// always whole, shows only committed state, and cannot be set back by a machine that wakes after it was taken over.
    /// The step may start no section.
    pub fn write(&mut self, path: impl AsRef<Path>, step: impl FnOnce(&mut Self, &Path) -> Result<()>) -> Result<()> {
        allow_for_new_write(self)?;
        let (writing, mut step) = (&OnceCell::new(), Some(step));
        let open = |world: &mut Self| {
            require!(
                world.state.place.build_depth() == 0,
                "a `build` cannot write a file, since it runs again after a resize"
            );
            if !world.state.place.is_catching_up() {
                require!(
                    !world.state.place.is_before_checkpoint(),
                    "the commit lacks this `write`, and was made at a later checkpoint; put the `write` behind that, \
                     and {SEE_PORTING}"
                );
                let _ = writing.set(Writing::open(world, path.as_ref())?);
            }
            Ok(())
        };
        let fill = move |world: &mut Self, _| {
            let writing = writing.get().expect("a step that runs has been prepared");
            world.state.gate.is_new_step.raise();
            let filled = step.take().expect("it has one step")(world, &writing.draft());
            let has_draft = filled.and_then(|()| sync(&writing.draft())).map_err(|error| writing.blame(error))?;
            // A journal would repeat this step without its commit.
            world.rounds.links.journal.abandon();
            writing.install(world, has_draft).map(|()| Some(Vec::new()))
        };
        SectionRun { world: self, section: Section::Once, digest: &|_| 0 }.run_prepared(open, fill).map(drop)
    }
}

struct Writing {
    drafts: Drafts,
    folder: PathBuf,
    name: OsString,
}

impl Writing {
    fn open(world: &mut World, path: &Path) -> Result<Self> {
        let (folder, name) = locate(path).map_err(|error| Drafts::unwritable(path, &error))?;
        std::path::absolute(path).into_iter().chain([folder.join(&name)]).for_each(|file| Hint::Writes(file).give());
        // Jobs that write other files into one folder must leave each other's drafts alone.
        let prefix = format!("{MARK}-{:016x}-", world.broadcast_value(&xxh3_64(name.as_encoded_bytes()))?);
        // Each attempt makes this commit anew, since it shows that no later attempt began before the drafts were made.
        let commit = |world: &mut World| {
            // A rehearsal that stopped here would never get past it.
            let rehearsal = world.commits.rehearsal.take();
            let outcome = pass_with_state(world, Occasion::Awaited);
            world.commits.rehearsal = rehearsal;
            outcome
        };
        let drafts = Drafts::open_around(world, &folder, &prefix, commit)?;
        world.barrier()?;
        Ok(Self { drafts, folder, name })
    }

    fn draft(&self) -> PathBuf {
        self.drafts.path().join(&self.name)
    }

    /// The names of all that the step has made.
    fn names(&self) -> io::Result<Vec<OsString>> {
        let taken = format!("{TAKEN_START}{MARK}");
        let mut names = list(self.drafts.path(), |name| !name.as_encoded_bytes().starts_with(taken.as_bytes()))?;
        let mark = names.iter().position(|name| name == MARK).ok_or(ErrorKind::NotFound)?;
        names.swap_remove(mark);
        Ok(names)
    }

    /// A step that has filled the disk is no fault of the solver's, and the drafts must not keep the disk full. Few
    /// libraries pass on why a write has failed, so the disk itself is asked.
    fn blame(&self, error: Error) -> Error {
        let is_full = |error: &io::Error| matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded);
        let mark = self.drafts.path().join(MARK);
        let probe = || {
            let mut file = File::options().append(true).open(&mark)?;
            io::copy(&mut io::repeat(1).take(PROBE_BYTES), &mut file).and_then(|_| file.sync_data())?;
            file.set_len(0)
        };
        let cause = match error {
            Error::Aborted(_) | Error::PartnerLost { .. } => return error,
            Error::Io(cause) if is_full(&cause) => cause,
            _ => match probe() {
                Err(cause) if is_full(&cause) => cause,
                // Another rank may have just made room.
                _ => match self.drafts.check_mark() {
                    Ok(()) => return error,
                    Err(gone) => return Error::Storage(format!("{gone} The step failed with: {error}")),
                },
            },
        };
        let _ = fs::remove_file(&mark);
        // A slower rank may make its draft meanwhile, and be ended before it can remove it.
        let remove = || fs::remove_dir_all(self.drafts.path());
        (0..MOST_REMOVALS).any(|_| !remove().is_err_and(|error| error.kind() == ErrorKind::DirectoryNotEmpty));
        Drafts::unwritable(&self.folder.join(&self.name), &cause)
    }

    /// On a network disk, only the host that wrote a file can flush it. Each rank has done that for its draft, but nothing
    /// tells which host has made a file beside it.
    fn sync_other_files(&self, world: &mut World, has_draft: bool) -> Result<()> {
        let digest = |name: &OsStr| xxh3_64(name.as_encoded_bytes());
        let folder = digest(self.folder.as_os_str());
        let mut sums = [if has_draft { digest(&self.name) } else { 0 }, folder];
        world.all_reduce(&mut sums, u64::wrapping_add)?;
        let is_one_folder = sums[1] == folder.wrapping_mul(world.size().into());
        if !is_one_folder || world.agent.as_ref().is_some_and(|agent| agent.is_first_on_machine) {
            let names = self.names().map_err(|error| Drafts::unwritable(&self.folder, &error))?;
            if names.iter().map(|name| digest(name)).fold(0, u64::wrapping_add) != sums[0] {
                names.iter().try_for_each(|name| sync(&self.drafts.path().join(name)).map(drop))?;
            }
        }
        world.barrier()
    }

    fn install(&self, world: &mut World, has_draft: bool) -> Result<()> {
        self.sync_other_files(world, has_draft)?;
        let mut installed = Vec::new();
        self.drafts.keep(|| {
            let (drafts, names) = (self.drafts.path(), self.names()?);
            fs::remove_file(drafts.join(MARK))?;
            for name in &names {
                let draft = File::open(drafts.join(name))?;
                if !draft.metadata()?.is_file() {
                    return Err(io::Error::new(
                        ErrorKind::InvalidInput,
                        format!("the draft of {name:?} is not a plain file"),
                    ));
                }
                if let Ok(old) = fs::metadata(self.folder.join(name)) {
                    // A file system without permissions may refuse.
                    let _ = draft.set_permissions(old.permissions());
                }
                draft.sync_all()?;
            }
            names.iter().try_for_each(|name| fs::rename(drafts.join(name), self.folder.join(name)))?;
            installed.extend(names.iter().map(|name| self.folder.join(name)));
            let Some(rehearsal) = &world.commits.rehearsal else { return Ok(()) };
            names.iter().try_for_each(|name| rehearsal.note_file(&self.folder.join(name)))
        })?;
        installed.iter().for_each(|path| world.commits.note_written(path));
        self.drafts.close(world)
    }
}

/// Returns whether there is such a file.
fn sync(path: &Path) -> Result<bool> {
    match File::open(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
        file => file.and_then(|file| file.sync_all()).map(|()| true).map_err(|error| Drafts::unwritable(path, &error)),
    }
}

/// The folder and the name of the file that a path leads to.
fn locate(path: &Path) -> io::Result<(PathBuf, OsString)> {
    let no_file = || io::Error::new(ErrorKind::InvalidInput, "it is not a plain file");
    let path = match fs::canonicalize(path) {
        Ok(path) if fs::metadata(&path)?.is_file() => path,
        Ok(_) => return Err(no_file()),
        Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
        Err(_) if path.is_symlink() => return locate(&path.with_file_name(fs::read_link(path)?)),
        Err(_) => std::path::absolute(path)?,
    };
    path.parent().zip(path.file_name()).map(|(folder, name)| (folder.into(), name.into())).ok_or_else(no_file)
}
