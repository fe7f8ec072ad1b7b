//! The files that a launch names, as it finds them before any rank has started.

use std::collections::{HashMap, HashSet};
use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileTypeExt;
use std::path::{Path, PathBuf, absolute};
use std::time::Duration;
use std::{fs, io};

use hashferry_control::{Listing, Stamp};
use rustix::fs::{Access, access};
use serde::{Deserialize, Serialize};

use super::hashing::{KERNEL_TICK, is_recent, patiently, shows_absence, stamp_of, tick_of, unix_time};
use super::way::{own_stamp, way_to};
use super::words;
use crate::{DiskWatch, Error, ErrorKind, system};

/// Python writes this beside the modules that it imports.
pub const BYTECODE: &str = "__pycache__";

/// The variable that fixes the order of Python's sets of strings.
pub const HASH_SEED: &str = "PYTHONHASHSEED";

/// The value that ranks get.
pub fn hash_seed() -> String {
    std::env::var(HASH_SEED).ok().filter(|seed| !seed.is_empty()).unwrap_or_else(|| "0".into())
}

/// Why a file is on the list.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Role {
    HostInput,
    Input,
    Command,
    Argument,
    /// It stands in an argument, and is a pipe. Only one that the job has made itself may be.
    Pipe,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Input {
    pub role: Role,
    /// A `PathBuf` would not serialise unless it is UTF-8.
    pub path: OsString,
    /// `None` if there is no such file.
    pub stamp: Option<Stamp>,
}

/// An input folder in which the job makes files.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WrittenFolder {
    pub path: OsString,
    pub files: HashSet<OsString>,
    /// Only if the job can make nothing there but Python's cache.
    pub stamp: Option<Stamp>,
    pub has_cache: bool,
}

/// What a launch of a user's solver knows of the job's list before any rank runs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Inputs {
    pub(crate) listing: Listing,
    pub(super) files: Vec<Input>,
    /// Their stamps show a file that is added.
    pub(super) folders: Vec<Input>,
    pub(super) written_folders: Vec<WrittenFolder>,
    /// The folders and links on the way to each file, if the ranks are not traced.
    pub(super) way: HashMap<OsString, Stamp>,
    /// The command's, unless its ranks run already.
    pub(super) arguments: Vec<OsString>,
    /// The launch's state folder, its output and its log, which are no part of an input folder.
    own_files: Vec<OsString>,
    first_stream: usize,
    /// Those of them that are files in one, by their paths through it.
    pub(super) logs: Vec<OsString>,
    /// Why this launcher does not get the standard input that the user gave, if it does not.
    pub withheld_stdin: Option<String>,
    /// The user says that these are all the job's inputs, so its ranks are not traced.
    pub(super) are_all_named: bool,
    /// A Unix time.
    pub(super) found_at: Duration,
}

impl Inputs {
    /// Looks at the files, and reads none. There is no `program` if the ranks run already.
    pub fn find(
        program: Option<&OsStr>,
        arguments: &[OsString],
        listing: Listing,
        state_folder: Option<&Path>,
    ) -> Result<Self, Error> {
        let (files, folders, written_folders, way) = Default::default();
        let split = program.map_or(Vec::new(), |_| arguments.to_vec());
        let mut pipes = words::parts(&split, Path::new(""));
        pipes.retain(|part| fs::metadata(part).is_ok_and(|file| file.file_type().is_fifo()));
        let mut inputs = Self {
            listing: listing.clone(),
            files,
            folders,
            written_folders,
            way,
            arguments: split,
            own_files: state_folder
                .map(PathBuf::from)
                .into_iter()
                .chain(["/proc/self/fd/1", "/proc/self/fd/2"].into_iter().flat_map(fs::canonicalize))
                .map(Into::into)
                .collect(),
            first_stream: state_folder.iter().len(),
            logs: Vec::new(),
            withheld_stdin: None,
            are_all_named: false,
            found_at: unix_time(),
        };
        let named = [
            (Role::HostInput, listing.host_inputs),
            (Role::Input, listing.inputs),
            (Role::Command, program.and_then(find_program).into_iter().map(OsString::from).collect()),
            (Role::Argument, arguments.iter().flat_map(|argument| words::whole_paths(argument)).collect()),
            (Role::Pipe, pipes.into_iter().collect()),
        ];
        for (role, paths) in named {
            paths.iter().try_for_each(|path| inputs.add(role, path.as_ref()))?;
        }
        // A host's own file may be an argument too, perhaps by another path.
        let own = inputs.files.iter().filter(|file| file.role == Role::HostInput);
        let (own, mut paths): (HashSet<_>, _) = (own.filter_map(|file| file.stamp).collect(), HashSet::new());
        inputs.files.retain(|file| {
            let is_repeat = file.role != Role::Command && !paths.insert(file.path.clone());
            !is_repeat && (file.role == Role::HostInput || file.stamp.is_none_or(|stamp| !own.contains(&stamp)))
        });
        if super::are_inputs_named() {
            inputs.take_for_all()?;
        }
        inputs.let_clocks_tick();
        Ok(inputs)
    }

    /// Takes the user's word that the job has no other inputs.
    pub fn take_for_all(&mut self) -> Result<(), Error> {
        self.are_all_named = true;
        let present =
            self.files.iter().filter(|file| file.stamp.is_some() && !words::is_descriptor(file.path.as_ref()));
        for step in present.flat_map(|file| way_to(file.path.as_ref())) {
            DiskWatch::note_life();
            let stamp =
                own_stamp(&step).map_err(|error| Error::new(ErrorKind::Resumable, failed_look(&step, &error)))?;
            self.way.extend(stamp.map(|stamp| (step.into(), stamp)));
        }
        Ok(())
    }

    /// A write within the same tick as the last one would leave a file's times as they are. Some disks keep only seconds.
    fn let_clocks_tick(&self) {
        let stamps = self.files.iter().chain(&self.folders).filter_map(|file| file.stamp);
        let ticks = stamps.filter(|stamp| is_recent(*stamp)).map(tick_of);
        for _ in 0..ticks.max().unwrap_or_default().as_millis() / KERNEL_TICK.as_millis() {
            std::thread::sleep(KERNEL_TICK);
            DiskWatch::note_life();
        }
    }

    fn add(&mut self, role: Role, path: &Path) -> Result<(), Error> {
        DiskWatch::note_life();
        let failed = |error| Error::new(ErrorKind::Resumable, failed_look(path, &error));
        let refusal = |why| Err(Error::new(ErrorKind::Usage, format!("the input {} {why}", path.display())));
        let is_explicit = matches!(role, Role::Input | Role::HostInput);
        if self.is_output(path) {
            let is_named = self.listing.inputs.iter().chain(&self.listing.host_inputs).any(|input| input == path);
            return if is_named { refusal("is among the outputs too") } else { Ok(()) };
        }
        let input = |stamp| Input { role, path: path.into(), stamp };
        match patiently(|| path.metadata()) {
            Ok(file) if file.is_file() => {
                self.files.push(input(stamp_of(path).map_err(failed)?));
                if role != Role::Command {
                    system::clean_pages(path, file.len());
                }
            }
            Ok(file) if file.is_dir() && is_explicit => {
                let has_cache = stamp_of(&path.join(BYTECODE)).map_err(failed)?.is_some();
                let (stamp, files) = (stamp_of(path).map_err(failed)?, self.files_in(path).map_err(failed)?);
                let own = self.own_files.iter().filter_map(|own| Some(path.join(Path::new(own).file_name()?)));
                let logs: Vec<_> = own.filter(|log| self.is_own_file(log) && log.is_file()).collect();
                self.logs.extend(logs.into_iter().map(OsString::from));
                let has_output =
                    self.listing.outputs.iter().chain(&self.own_files).any(|output| lies_in(output.as_ref(), path));
                if has_output || files.iter().any(|file| file.as_bytes().ends_with(b".py")) {
                    self.written_folders.push(WrittenFolder {
                        path: path.into(),
                        files: files.iter().cloned().collect(),
                        stamp: stamp.filter(|_| !has_output),
                        has_cache,
                    });
                } else {
                    self.folders.push(input(stamp));
                }
                files.iter().try_for_each(|file| self.add(role, file.as_ref()))?;
            }
            Err(error) if !shows_absence(&error) => return Err(failed(error)),
            _ if role == Role::Input => return refusal("is not there, or is neither a file nor a folder"),
            Ok(file)
                if file.file_type().is_fifo() && !self.arguments.is_empty() && !system::is_open_for_writing(path) =>
            {
                if words::is_descriptor(path) {
                    return Err(unrepeatable(path));
                }
                self.files.push(Input { role: Role::Pipe, ..input(None) });
            }
            _ if role == Role::Pipe => {}
            _ => self.files.push(input(None)),
        }
        Ok(())
    }

    /// But for those that the job makes.
    pub(super) fn files_in(&self, folder: &Path) -> io::Result<Vec<OsString>> {
        let files: Vec<_> = patiently(|| fs::read_dir(folder)?.map(|file| Ok(file?.path())).collect())?;
        Ok(files.into_iter().filter(|file| !self.is_made_by_job(file)).map(Into::into).collect())
    }

    /// Whether its ranks are to be started with a tracer. One that cannot be found is left to fail by itself.
    pub fn wants_tracer(&self) -> bool {
        !self.are_all_named && self.files.iter().any(|file| file.role == Role::Command && file.stamp.is_some())
    }

    /// The real paths of the launch's output and its log, if those are files.
    pub(super) fn streams(&self) -> impl Iterator<Item = &Path> {
        self.own_files[self.first_stream..].iter().map(Path::new)
    }

    /// Whether it stands within an argument, and is not the whole of one.
    pub(super) fn is_part(&self, path: &OsStr) -> bool {
        let is_explicit = || self.files.iter().any(|file| file.path == path);
        let mut whole = self.arguments.iter().flat_map(|argument| words::whole_paths(argument));
        words::mention(&self.arguments, path) && whole.all(|other| other != path) && !is_explicit()
    }

    pub(super) fn is_made_by_job(&self, file: &Path) -> bool {
        file.ends_with(BYTECODE) || self.is_output(file) || self.is_own_file(file)
    }

    fn is_own_file(&self, file: &Path) -> bool {
        self.own_files.iter().map(Path::new).any(|own| own.file_name() == file.file_name() && lies_in(file, own))
    }

    pub(super) fn is_output(&self, path: &Path) -> bool {
        self.listing.outputs.iter().any(|output| lies_in(path, output.as_ref()))
    }
}

pub fn unrepeatable(pipe: &Path) -> Error {
    let message = format!(
        "the input {} is a pipe, which could not be read again after a restart. Give a file, or pipe it into standard \
         input. If the job only writes to it, name it with --output",
        pipe.display()
    );
    Error::new(ErrorKind::Usage, message)
}

pub fn failed_look(path: &Path, error: &io::Error) -> String {
    format!("{} could not be checked for changes: {error}", path.display())
}

/// Neither need exist.
fn lies_in(path: &Path, folder: &Path) -> bool {
    let by = |whole: fn(&Path) -> io::Result<PathBuf>| Some(whole(path).ok()?.starts_with(whole(folder).ok()?));
    by(|path| path.canonicalize()).or_else(|| by(|path| absolute(path))) == Some(true)
}

/// The file that `execvp` would run.
fn find_program(program: &OsStr) -> Option<PathBuf> {
    if program.as_bytes().contains(&b'/') {
        return Some(program.into());
    }
    let folders = std::env::var_os("PATH").unwrap_or_else(|| "/bin:/usr/bin".into());
    let paths = || std::env::split_paths(&folders).map(|folder| folder.join(program));
    let is_program = |path: &Path| {
        access(path, Access::EXEC_OK)?;
        Ok(path.metadata()?.is_file())
    };
    let found = paths().find(|path| patiently(|| is_program(path)).unwrap_or(false));
    // A folder that fails may hold it.
    found.or_else(|| {
        paths().find(|path| access(path, Access::EXEC_OK).is_err_and(|error| !shows_absence(&error.into())))
    })
}
