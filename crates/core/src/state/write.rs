//! A step that writes the solver's own files, which a machine that was taken over cannot then change.

use std::cell::OnceCell;
use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use xxhash_rust::xxh3::xxh3_64;

use super::SEE_PORTING;
use super::place::Section;
use super::resume::allow_for_new_write;
use super::section::{SectionRun, pass_with_state};
use crate::commit::Occasion;
use crate::drafts::{TAKEN_START, list};
use crate::error::require;
use crate::{Drafts, Result, World};

/// Lies among the drafts. A woken rank's code may make their folder again after it was taken away, but not this.
const MARK: &str = ".hashferry";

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
            step.take().expect("it has one step")(world, &writing.draft())?;
            // A journal would repeat this step without its commit.
            world.rounds.links.journal.abandon();
            writing.install(world).map(|()| Some(Vec::new()))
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
        drafts.keep(|| File::create(drafts.path().join(MARK)).map(drop))?;
        world.barrier()?;
        Ok(Self { drafts, folder, name })
    }

    fn draft(&self) -> PathBuf {
        self.drafts.path().join(&self.name)
    }

    fn install(&self, world: &mut World) -> Result<()> {
        // On a network disk, only the host that wrote a file can flush it.
        match File::open(self.draft()).and_then(|draft| draft.sync_all()) {
            Err(error) if error.kind() != ErrorKind::NotFound => return Err(Drafts::unwritable(&self.draft(), &error)),
            _ => world.barrier()?,
        }
        self.drafts.keep(|| {
            let drafts = self.drafts.path();
            fs::remove_file(drafts.join(MARK))?;
            let taken = format!("{TAKEN_START}{MARK}");
            let names = list(drafts, |name| !name.as_encoded_bytes().starts_with(taken.as_bytes()))?;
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
            names.iter().try_for_each(|name| fs::rename(drafts.join(name), self.folder.join(name)))
        })?;
        self.drafts.close(world)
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
