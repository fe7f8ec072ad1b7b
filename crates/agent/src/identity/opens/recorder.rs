//! Looks at the file of each call while its thread waits, and logs what is new.

use std::collections::{HashMap, HashSet, VecDeque};
use std::ffi::{OsStr, OsString};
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
use super::whose::{Owners, is_code, is_draft, is_installed, is_of_python_or_hashferry, library_name, sources_of};
use crate::identity::Digest;
use crate::identity::hashing::{is_unsettled, patiently, shorten, shows_absence};
use crate::system::ptrace::{self, Stop};

/// A larger file is not hashed here, since each rank of a host would do that.
pub const HASHED_BYTES: u64 = 4 << 20;

/// So many of the latest files that Python has read, and that did not count, are held against the texts that it compiles.
const MOST_PASSED: usize = 64;

/// `python/startup` takes a text's remainder by this prime.
const PRIME: u64 = (1 << 56) - 5;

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
    /// The programs that are Python, or have it built in.
    pythons: HashSet<u32>,
    /// Each with its size.
    passed: VecDeque<(Target, u64)>,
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
            pythons: HashSet::new(),
            passed: VecDeque::new(),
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
        let call = match (&stop, program) {
            (&Stop::Started(child), _) => {
                self.programs.entry(child).or_insert(program);
                return Ok(());
            }
            (_, None) => return Ok(()),
            // No call names the interpreter of a script.
            (Stop::Exec, _) => Target::behind(format!("/proc/{thread}/exe").into()).map(|file| Some(Call::Run(file))),
            _ => Call::of(thread),
        };
        (self.thread, self.program) = (thread, program.unwrap_or_default());
        if let Ok(Some(Call::Run(file) | Call::Read(file))) = &call {
            let start = if matches!(stop, Stop::Exec) { "python" } else { "libpython3" };
            let is_python =
                file.path.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(start.as_bytes()));
            self.pythons.extend(is_python.then_some(self.program));
        }
        let names = call.iter().flatten().flat_map(Call::names).collect::<Vec<_>>();
        let what = match call {
            Ok(call) => call.and_then(|call| self.look_into(call)),
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied && self.is_new(self.program, "hidden") => {
                Some(What::Failed(None, libc::EPERM))
            }
            // The thread has been killed, or its call is about to fail.
            Err(_) => None,
        };
        let names = Vec::from_iter(names.iter().filter_map(|name| self.new_name(name).ok()?).map(What::Renamed));
        what.into_iter().chain(names).try_for_each(|what| self.log.add(self.program, what))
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
            Call::ReadLink(target) => (target, self.read_link(target)),
            // Python lists the folders that it imports from, so it tells of its other listings itself.
            Call::List(folder) if !self.pythons.contains(&self.program) => (folder, self.list(folder, "*".as_ref())),
            Call::List(_) | Call::Name(_) => return None,
        };
        outcome.unwrap_or_else(|error| {
            // Python's cache stands for its source.
            let sources = sources_of(&target.path).unwrap_or_else(|| vec![target.path.clone()]);
            failure(target, &error).filter(|_| sources.iter().any(|path| self.owners.may_be_users(path)))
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
            Hint::Suffix(suffix) => Some(What::Suffix(suffix)),
            Hint::Runs(path) => {
                let script = Target::new(self.thread, libc::AT_FDCWD, &path).ok()?;
                self.run_script(&script).unwrap_or_else(|error| failure(&script, &error))
            }
            Hint::Compiles { bytes, remainder } => self.find_script(bytes, remainder),
            Hint::Lists(path) => {
                let folder = Target::new(self.thread, libc::AT_FDCWD, path.parent()?).ok()?;
                self.list(&folder, path.file_name()?).unwrap_or_else(|error| failure(&folder, &error))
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
            self.pythons.insert(self.program);
        }
        if !self.counts_looks_at(&target.path) {
            return Ok(None);
        }
        let bytes = match file_at(&target.reach)? {
            Some(file) if !file.is_file() => return Ok(None),
            file => file.map(|file| file.len()),
        };
        let is_again = !self.is_new((self.program, "look", &target.path), bytes);
        if is_again && !self.is_new((self.program, "again", &target.path), bytes) {
            return Ok(None);
        }
        let real = real_path(&target.reach).or_else(|_| real_name(target)).unwrap_or_else(|_| target.path.clone());
        Ok(self.owners.may_be_users(&real).then(|| What::Looked { file: named(target, real), bytes, is_again }))
    }

    fn counts_looks_at(&mut self, path: &Path) -> bool {
        !is_installed(&path.join("")) && !self.owners.is_tools_data(path) && self.is_users(path)
    }

    fn list(&mut self, folder: &Target, pattern: &OsStr) -> io::Result<Option<What>> {
        if !self.counts_looks_at(&folder.path.join("*")) {
            return Ok(None);
        }
        let (stamp, path) = (file_at(&folder.reach)?.map(Stamp::from), folder.path.join(pattern));
        let real = real_path(&folder.reach).unwrap_or_else(|_| folder.path.clone()).join(pattern);
        let is_new = self.owners.may_be_users(&real) && self.is_new((self.program, "list", &path), stamp);
        Ok(is_new.then(|| What::Listed(named(&Target { path, ..folder.clone() }, real))))
    }

    fn read_link(&mut self, link: &Target) -> io::Result<Option<What>> {
        // `realpath` tries each step of a path. A link in the root, such as `/scratch`, is the machine's.
        if link.path.iter().count() <= 2 || !self.counts_looks_at(&link.path) || !link.reach.is_symlink() {
            return Ok(None);
        }
        let (text, real) = (patiently(|| link.reach.read_link())?, real_name(link)?);
        let is_new = self.owners.may_be_users(&real) && self.is_new((self.program, "link", &link.path), text);
        Ok(is_new.then(|| What::ReadLink(named(link, real))))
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
        if ["/proc", "/sys"].iter().any(|folder| target.path.starts_with(folder)) {
            return Ok(None);
        }
        if how != Use::Run && self.owners.is_tools_data(&target.path) && !is_program(&target.reach)? {
            self.pass_over(target);
            return Ok(None);
        }
        let real = match patiently(|| real_path(&target.reach)) {
            Err(error) if shows_absence(&error) => return self.look(target),
            real => real?,
        };
        let module = self.module_at(&target.path, how);
        if !self.is_users(&real) {
            self.pass_over(target);
            return Ok(match (module, library_name(&target.path)) {
                (Some(name), _) if !name.contains('.') => self.miss(CodeKind::Module, name),
                (None, Some(name)) if self.owners.is_systems(&real) => self.miss(CodeKind::Library, name),
                _ => None,
            });
        }
        self.see(target, real, how, module)
    }

    fn see(&mut self, target: &Target, real: PathBuf, how: Use, module: Option<String>) -> io::Result<Option<What>> {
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

    /// Python may yet run a file that has been taken for a tool's or the system's data.
    fn pass_over(&mut self, target: &Target) {
        if self.pythons.contains(&self.program)
            && self.may_be_script(&target.path)
            && let Some(file) = target.reach.metadata().ok().filter(fs::Metadata::is_file)
        {
            self.passed.truncate(MOST_PASSED - 1);
            self.passed.push_front((target.clone(), file.len()));
        }
    }

    /// Among those files, by its text. Python may have made each line's end shorter.
    fn find_script(&mut self, bytes: u64, remainder: u64) -> Option<What> {
        let add =
            |rest: u64, byte: &u8| if b"\r\n".contains(byte) { rest } else { (rest << 8 | u64::from(*byte)) % PRIME };
        let fitting = self.passed.iter().filter(|(_, size)| bytes > 0 && (bytes..=2 * bytes).contains(size));
        for old in Vec::from_iter(fitting.map(|(old, _)| old.clone())) {
            // The thread may have left its working folder since.
            let script = Target { reach: Target::new(self.thread, libc::AT_FDCWD, &old.path).ok()?.reach, ..old };
            let outcome = match patiently(|| fs::read(&script.reach)) {
                Ok(text) if text.iter().fold(0, add) == remainder => self.run_script(&script),
                other => other.map(|_| None),
            };
            if let Some(what) = outcome.unwrap_or_else(|error| failure(&script, &error)) {
                return Some(what);
            }
        }
        None
    }

    /// Python runs it. One that has counted as it was opened is not logged again.
    fn run_script(&mut self, script: &Target) -> io::Result<Option<What>> {
        let real = patiently(|| real_path(&script.reach))?;
        let has_counted =
            !self.owners.is_tools_data(&script.path) && sources_of(&script.path).is_none() && self.is_users(&real);
        if has_counted || !self.may_be_script(&real) { Ok(None) } else { self.see(script, real, Use::Read, None) }
    }

    /// Fortran opens every file so. Processes also share memory that way, which is no input.
    fn update(&mut self, target: &Target, may_be_new: bool) -> io::Result<Option<What>> {
        match file_at(&target.reach)? {
            Some(_) if target.path.starts_with("/dev/shm") => self.write(target, OldBytes::Drops),
            Some(file) if file.len() > 0 => self.read(target, Use::Update),
            Some(file) if file.is_file() && self.counts_looks_at(&target.path) => {
                let real = real_path(&target.reach)?;
                Ok(self.owners.may_be_users(&real).then(|| What::Blank(named(target, real))))
            }
            None if !may_be_new => self.look(target),
            _ => self.write(target, OldBytes::Drops),
        }
    }

    /// It is logged before it happens, so a call that is sure to fail must not be.
    fn write(&mut self, target: &Target, old_bytes: OldBytes) -> io::Result<Option<What>> {
        if !self.owners.may_be_script(&target.path) {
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
        if !self.owners.may_be_script(&target.path) {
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

    fn may_be_script(&mut self, path: &Path) -> bool {
        self.owners.may_be_script(path) && !is_of_python_or_hashferry(path, |sign| self.has(sign))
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

/// `None` if the error only shows that the file or the thread is gone.
fn failure(target: &Target, error: &io::Error) -> Option<What> {
    let number = error.raw_os_error().unwrap_or(libc::EIO);
    (!shows_absence(error) && number != libc::ESRCH).then(|| What::Failed(Some(target.path.clone().into()), number))
}

/// Whether it starts as the files do that the kernel runs.
fn is_program(reach: &Path) -> io::Result<bool> {
    if !file_at(reach)?.is_some_and(|file| file.is_file()) {
        return Ok(false);
    }
    let start = patiently(|| {
        let mut start = Vec::new();
        File::open(reach)?.take(4).read_to_end(&mut start).map(|_| start)
    })?;
    Ok(start.starts_with(b"\x7fELF") || start.starts_with(b"#!"))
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
