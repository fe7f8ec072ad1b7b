//! Looks at the file of each call while its thread waits, and logs what is new.

use std::collections::{HashMap, HashSet};
use std::ffi::OsString;
use std::fs::{self, File};
use std::hash::{BuildHasher, Hash};
use std::io::{self, Read};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use hashferry_control::{Hint, Stamp};
use hashferry_protocol::CodeKind;
use rustix::fs::{Access, Mode, OFlags, access};

use super::calls::{Call, OldBytes, Target};
use super::log::{Named, Seen, Use, What, Writer};
use super::whose::{
    Owners, is_code, is_draft, is_installed, is_of_python_or_hashferry, library_name, sources_of, starts_like_code,
};
use crate::identity::Digest;
use crate::identity::hashing::{is_unsettled, patiently, shorten, shows_absence};
use crate::system::ptrace::{self, Stop};

/// A larger file is not hashed here, since each rank of a host would do that.
pub const HASHED_BYTES: u64 = 4 << 20;

/// So much of a file in a cache is read, to tell code from data.
const START_BYTES: u64 = 512;

/// When so many files are known, all are forgotten, and are logged again at their next use.
const MOST_KNOWN: usize = 1 << 14;

pub struct Recorder {
    log: Writer,
    owners: Owners,
    /// The number of each thread's program. That of an agent, which a rank starts inside MPI, is `None`.
    programs: HashMap<u32, Option<u32>>,
    programs_run: u32,
    /// What was last logged of each file, or found of a folder. Both sides are hashed.
    known: HashMap<u64, u64>,
    /// The folders in which Python has sought an `__init__`, as it does only for a package.
    packages: HashSet<PathBuf>,
    /// The thread that waits, and its program.
    thread: u32,
    program: u32,
}

impl Recorder {
    pub fn new(pid: u32, log: Writer, owners: Owners) -> Self {
        let programs = [(pid, Some(0))].into();
        Self {
            log,
            owners,
            programs,
            programs_run: 0,
            known: HashMap::new(),
            packages: HashSet::new(),
            thread: pid,
            program: 0,
        }
    }

    /// Fails only if the log cannot be written.
    pub fn note(&mut self, thread: u32, stop: Stop) -> io::Result<()> {
        if matches!(stop, Stop::Ended) {
            self.programs.remove(&thread);
            return Ok(());
        }
        // A new thread may stop before its parent has told of it.
        let inherited = || self.programs.get(&ptrace::origin_of(thread)?).copied();
        let mut program = self.programs.get(&thread).copied().or_else(inherited).unwrap_or(Some(self.programs_run));
        if matches!(stop, Stop::Exec) {
            self.programs_run += 1;
            program = program.and(Some(self.programs_run));
        }
        self.programs.insert(thread, program);
        let call = match (stop, program) {
            (Stop::Started(child), _) => {
                self.programs.entry(child).or_insert(program);
                return Ok(());
            }
            (_, None) => return Ok(()),
            // No call names the interpreter of a script.
            (Stop::Exec, _) => Target::behind(format!("/proc/{thread}/exe").into()).map(|file| Some(Call::Run(file))),
            _ => Call::of(thread),
        };
        (self.thread, self.program) = (thread, program.unwrap_or_default());
        let what = match call {
            Ok(call) => call.and_then(|call| self.look_into(call)),
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied && self.is_new(self.program, "hidden") => {
                Some(What::Failed(None, libc::EPERM))
            }
            // The thread has been killed, or its call is about to fail.
            Err(_) => None,
        };
        what.map_or(Ok(()), |what| self.log.add(self.program, what))
    }

    fn look_into(&mut self, call: Call) -> Option<What> {
        let (target, outcome) = match &call {
            Call::Look(target) => match Hint::in_path(&target.path) {
                Some(hint) => return self.take_hint(hint),
                None => (target, self.look(target)),
            },
            Call::Read(target) => (target, self.read_or_import(target)),
            Call::Run(target) => (target, self.read(target, Use::Run)),
            Call::Update(target, may_be_new) => (target, self.update(target, *may_be_new)),
            Call::Write(target, old_bytes) => (target, self.write(target, *old_bytes)),
            Call::Move(from, to) => (to, self.rename(from, to)),
            Call::Link(target) if target.reach.symlink_metadata().is_ok_and(|old| !old.is_symlink()) => return None,
            Call::Link(target) => (target, self.new_name(target).map(|real| real.map(What::Linked))),
        };
        outcome.unwrap_or_else(|error| {
            let number = error.raw_os_error().unwrap_or(libc::EIO);
            // Python's cache stands for its source.
            let sources = sources_of(&target.path).unwrap_or_else(|| vec![target.path.clone()]);
            let is_users = sources.iter().any(|path| self.owners.may_be_users(path));
            let counts = !shows_absence(&error) && number != libc::ESRCH && is_users;
            counts.then(|| What::Failed(Some(target.path.clone().into()), number))
        })
    }

    fn take_hint(&mut self, hint: Hint) -> Option<What> {
        match hint {
            Hint::Joins => {
                // An earlier job's agent may have freed what this one needs.
                self.known = HashMap::new();
                Some(What::Joins)
            }
            Hint::Searches(folder) => Some(What::Searches(folder.into())),
            Hint::Writes(path) => {
                let real = Target::new(self.thread, libc::AT_FDCWD, &path).and_then(|target| real_name(&target));
                Some(What::Wrote(real.unwrap_or(path).into(), None))
            }
            Hint::Misses(name) => self.miss(CodeKind::Module, name),
            Hint::IsAgent => self.programs.insert(self.thread, None).and(None),
        }
    }

    fn miss(&mut self, kind: CodeKind, name: String) -> Option<What> {
        self.is_new((self.program, kind, &name), ()).then_some(What::Missed(kind, name))
    }

    /// `None` unless Python would import it.
    fn module_at(&self, path: &Path, how: Use) -> Option<String> {
        let (stem, end) = path.file_name()?.to_str()?.split_once('.')?;
        let is_extension = (end.starts_with("cpython-") || end.starts_with("abi3")) && end.ends_with(".so");
        let packages = path.ancestors().skip(1).take_while(|folder| self.packages.contains(*folder));
        let mut names: Vec<_> = packages.filter_map(|folder| folder.file_name()?.to_str()).collect();
        names.reverse();
        names.extend((stem != "__init__" || names.is_empty()).then_some(stem));
        (how == Use::Import || is_extension).then(|| names.join("."))
    }

    fn look(&mut self, target: &Target) -> io::Result<Option<What>> {
        if target.path.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(b"__init__.")) {
            self.packages.extend(target.path.parent().map(Into::into));
        }
        if is_installed(&target.path) || self.owners.is_tools_data(&target.path) || !self.is_users(&target.path) {
            return Ok(None);
        }
        let bytes = match file_at(&target.reach)? {
            Some(file) if !file.is_file() => return Ok(None),
            file => file.map_or(0, |file| file.len()),
        };
        if !self.is_new((self.program, "look", &target.path), bytes) {
            return Ok(None);
        }
        let real = real_path(&target.reach).or_else(|_| real_name(target)).unwrap_or_else(|_| target.path.clone());
        Ok(self.owners.may_be_users(&real).then(|| What::Looked { file: named(target, real), bytes }))
    }

    /// Python seeks a module's cache before it reads the source, and then may not read that at all.
    fn read_or_import(&mut self, target: &Target) -> io::Result<Option<What>> {
        let Some(sources) = sources_of(&target.path) else { return self.read(target, Use::Read) };
        let beside = |source: &Path| Some(target.reach.parent()?.with_file_name(source.file_name()?));
        for path in sources {
            let source = match beside(&path)
                .filter(|_| target.path.parent().is_some_and(|cache| cache.ends_with("__pycache__")))
            {
                Some(reach) => Target { path, reach, ..*target },
                None => Target::new(self.thread, libc::AT_FDCWD, &path)?,
            };
            if file_at(&source.reach)?.is_some() {
                return self.read(&source, Use::Import);
            }
        }
        self.read(target, Use::Read)
    }

    fn read(&mut self, target: &Target, how: Use) -> io::Result<Option<What>> {
        // Any other path may be a link to a file of the user's.
        if ["/proc", "/sys"].iter().any(|folder| target.path.starts_with(folder))
            || (how != Use::Run && self.owners.is_tools_data(&target.path) && !self.is_cached_code(target)?)
        {
            return Ok(None);
        }
        let real = match patiently(|| real_path(&target.reach)) {
            Err(error) if shows_absence(&error) => return self.look(target),
            real => real?,
        };
        let module = self.module_at(&target.path, how);
        if !self.is_users(&real) {
            return Ok(match (module, library_name(&target.path)) {
                (Some(name), _) if !name.contains('.') => self.miss(CodeKind::Module, name),
                (None, Some(name)) if self.owners.is_systems(&real) => self.miss(CodeKind::Library, name),
                _ => None,
            });
        }
        if !patiently(|| target.reach.metadata())?.is_file() {
            return Ok(None);
        }
        // NFS may answer a plain `stat` from its cache.
        let file = patiently(|| File::open(&target.reach))?;
        let metadata = patiently(|| file.metadata())?;
        let (links, stamp) = (metadata.nlink(), Stamp::from(metadata));
        let is_unsettled = is_unsettled(stamp);
        if links == 0 || !(self.is_new((self.program, how, &target.path), (stamp, is_unsettled)) || is_unsettled) {
            return Ok(None);
        }
        let digest = digest_of(&own_link(&file), stamp.bytes)?;
        Ok(Some(What::Read(Seen { file: named(target, real), how, module, stamp, links, digest, is_unsettled })))
    }

    /// Python's tools read the text in `.git` too, which changes with each commit.
    fn is_cached_code(&self, target: &Target) -> io::Result<bool> {
        if target.path.iter().any(|folder| folder == ".git")
            || !file_at(&target.reach)?.is_some_and(|file| file.is_file())
        {
            return Ok(false);
        }
        let start = patiently(|| {
            let mut start = Vec::new();
            File::open(&target.reach)?.take(START_BYTES).read_to_end(&mut start).map(|_| start)
        })?;
        let is_python =
            |program: PathBuf| program.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(b"python"));
        Ok(starts_like_code(&start, || fs::read_link(format!("/proc/{}/exe", self.thread)).is_ok_and(is_python)))
    }

    /// Fortran opens every file so. Processes also share memory that way, which is no input.
    fn update(&mut self, target: &Target, may_be_new: bool) -> io::Result<Option<What>> {
        match file_at(&target.reach)? {
            Some(file) if file.len() > 0 && !target.path.starts_with("/dev/shm") => self.read(target, Use::Update),
            None if !may_be_new => self.look(target),
            _ => self.write(target, OldBytes::Drops),
        }
    }

    /// It is logged before it happens, so a call that is sure to fail must not be.
    fn write(&mut self, target: &Target, old_bytes: OldBytes) -> io::Result<Option<What>> {
        if !self.owners.may_be_users(&target.path) {
            return Ok(None);
        }
        let may_write = || old_bytes != OldBytes::Fails && access(&target.reach, Access::WRITE_OK).is_ok();
        let (real, bytes) = match file_at(&target.reach)? {
            Some(file) if file.is_file() && may_write() => (real_path(&target.reach)?, Some(file.len())),
            Some(_) => return Ok(None),
            None => match self.new_name(target)? {
                Some(real) => (real.into(), None),
                None => return Ok(None),
            },
        };
        let kept = bytes.filter(|_| old_bytes == OldBytes::Keeps && is_code(&real));
        Ok(Some(What::Wrote(real.into(), kept.and_then(|bytes| digest_of(&target.reach, bytes).ok()?))))
    }

    fn rename(&mut self, from: &Target, to: &Target) -> io::Result<Option<What>> {
        let Some(new) = self.new_name(to)? else { return Ok(None) };
        let kind = from.reach.symlink_metadata()?.file_type();
        if kind.is_symlink() {
            return Ok(Some(What::Linked(new)));
        }
        let has_name = !from.reach.metadata().is_ok_and(|file| file.nlink() == 0) && !is_draft(&from.path);
        let old = has_name.then(|| real_name(from)).transpose()?;
        let ends = if kind.is_dir() { files_in(&from.reach) } else { vec![PathBuf::new()] };
        let join = |start: &Path, end: &PathBuf| OsString::from(PathBuf::from_iter(start.join(end).components()));
        let paths = |end| (old.as_deref().map(|old| join(old, end)), join(new.as_ref(), end));
        Ok(Some(What::Moved(ends.iter().map(paths).collect())))
    }

    /// The real path of a name that a call is about to make, if that is the user's and can be made.
    fn new_name(&mut self, target: &Target) -> io::Result<Option<OsString>> {
        if !self.owners.may_be_users(&target.path) {
            return Ok(None);
        }
        if access(target.reach.with_file_name("."), Access::WRITE_OK).is_err() {
            return Ok(None);
        }
        let real = real_name(target)?;
        // Python writes its cache under a name that ends in a number, and renames that.
        Ok((!real.to_string_lossy().contains(".pyc")).then(|| real.into()))
    }

    fn is_users(&mut self, path: &Path) -> bool {
        self.owners.may_be_users(path) && !is_of_python_or_hashferry(path, |sign| self.has(sign))
    }

    fn has(&mut self, sign: PathBuf) -> bool {
        let (key, thread) = (self.known.hasher().hash_one(("sign", &sign)), self.thread);
        let is_there = || Target::new(thread, libc::AT_FDCWD, &sign).is_ok_and(|sign| sign.reach.exists()).into();
        *self.known.entry(key).or_insert_with(is_there) == 1
    }

    fn is_new(&mut self, key: impl Hash, value: impl Hash) -> bool {
        if self.known.len() >= MOST_KNOWN {
            self.known.clear();
        }
        let [key, value] = [self.known.hasher().hash_one(key), self.known.hasher().hash_one(value)];
        self.known.insert(key, value) != Some(value)
    }
}

fn named(target: &Target, real: PathBuf) -> Named {
    Named { path: target.path.clone().into(), is_relative: target.is_relative, real: real.into() }
}

/// `None` if there is none. A look that fails, as on a sick file server, does not show that.
fn file_at(reach: &Path) -> io::Result<Option<fs::Metadata>> {
    match patiently(|| reach.metadata()) {
        Err(error) if shows_absence(&error) => Ok(None),
        file => file.map(Some),
    }
}

/// The paths of the first so many, from that folder.
fn files_in(folder: &Path) -> Vec<PathBuf> {
    let (mut files, mut folders) = (Vec::new(), vec![PathBuf::new()]);
    while let Some(inner) = folders.pop() {
        for file in fs::read_dir(folder.join(&inner)).into_iter().flatten().flatten().take(MOST_KNOWN - files.len()) {
            let is_folder = file.file_type().is_ok_and(|kind| kind.is_dir());
            if is_folder { &mut folders } else { &mut files }.push(inner.join(file.file_name()));
        }
    }
    files
}

/// `None` for a large file.
fn digest_of(path: &Path, bytes: u64) -> io::Result<Option<Digest>> {
    let hash = || Ok(shorten(blake3::Hasher::new().update_reader(File::open(path)?)?.finalize()));
    (bytes <= HASHED_BYTES).then(|| patiently(hash)).transpose()
}

fn own_link(file: &impl AsRawFd) -> PathBuf {
    format!("/proc/self/fd/{}", file.as_raw_fd()).into()
}

/// As the thread would spell it, which `canonicalize` does not do for a container.
fn real_path(reach: &Path) -> io::Result<PathBuf> {
    fs::read_link(own_link(&rustix::fs::open(reach, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?))
}

/// The same for a name that may be a link, or not be there.
fn real_name(target: &Target) -> io::Result<PathBuf> {
    let (folder, name) = target.reach.parent().zip(target.reach.file_name()).ok_or(rustix::io::Errno::NOENT)?;
    Ok(real_path(folder)?.join(name))
}
