//! Logs what the kernel has answered to a thread's call, if that is new, while the thread waits.

use std::collections::{HashMap, HashSet};
use std::ffi::{OsStr, c_int};
use std::fs::{self, File};
use std::hash::{BuildHasher, Hash};
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard};

use hashferry_control::Hint;
use hashferry_protocol::CodeKind;

use super::calls::{Call, Form, only_reads};
use super::changes::Plan;
use super::log::{Seen, Use, What, Writer};
use super::python::Pythons;
use super::target::{Target, is_outside_too};
use super::whose::{Owners, is_installers, is_of_python_or_hashferry, library_name, sources_of};
use crate::identity::facts::Facts;
use crate::identity::hashing::{is_unsettled, patiently, shorten, shows_absence};
use crate::identity::names::{PASSED_THROUGH, names_in};
use crate::identity::{Digest, lock};
use crate::system::container::{is_contained, own_link};

/// A larger file is not hashed here, since each rank of a host would do that.
pub const HASHED_BYTES: u64 = 4 << 20;

/// When so many files are known, all are forgotten, and are logged again at their next use.
const MOST_KNOWN: usize = 1 << 14;

/// These programs list a whole project to see what has changed in it, as when a solver asks for its own version.
const WALKERS: [&str; 5] = ["git", "make", "gmake", "cmake", "ninja"];

/// A program that has this open serves files to others.
const FUSE: &str = "/dev/fuse";

pub struct Recorder {
    log: Mutex<Writer>,
    pub(super) owners: Owners,
    knowledge: Mutex<Knowledge>,
}

/// Nobody touches a file while this is locked.
#[derive(Default)]
pub(super) struct Knowledge {
    /// What was last logged of each file, or found of a folder. Both sides are hashed.
    pub known: HashMap<u64, u64>,
    pub pythons: Pythons,
    /// The path by which each real folder was last opened, and whether that was relative.
    folders: HashMap<PathBuf, (PathBuf, bool)>,
    /// The programs of the agents that ranks start inside MPI.
    pub agents: HashSet<u32>,
    /// The programs that serve files, each with whether it is in a container.
    pub servers: HashMap<u32, bool>,
    pub solvers: HashSet<u32>,
    walkers: HashSet<u32>,
}

/// It becomes known when it is dropped.
pub(super) struct News<'a> {
    knowledge: &'a Mutex<Knowledge>,
    key: u64,
    value: u64,
}

impl Drop for News<'_> {
    fn drop(&mut self) {
        let known = &mut lock(self.knowledge).known;
        if known.len() >= MOST_KNOWN {
            known.clear();
        }
        known.insert(self.key, self.value);
    }
}

/// A call that the kernel is yet to answer.
pub struct Unanswered {
    call: Call,
    plan: Option<Plan>,
}

impl Unanswered {
    pub fn question(call: Call) -> Self {
        Self { call, plan: None }
    }
}

impl Recorder {
    pub fn new(log: Writer, owners: Owners) -> Self {
        Self { log: log.into(), owners, knowledge: Mutex::default() }
    }

    pub fn is_agent(&self, program: u32) -> bool {
        lock(&self.knowledge).agents.contains(&program)
    }

    /// A look on behalf of a file server could wait for that very server, unless only its container has the mount.
    pub fn is_followed(&self, program: u32) -> bool {
        !self.is_agent(program) && lock(&self.knowledge).servers.get(&program) != Some(&false)
    }
}

/// A thread that waits.
pub struct Caller<'a> {
    pub recorder: &'a Recorder,
    pub thread: u32,
    pub program: u32,
}

impl Caller<'_> {
    /// It has begun to run a program, whose calls cannot be read if there is an error.
    pub fn note_program(&self, error: Option<io::Error>) -> Option<Unanswered> {
        if error.is_some_and(|error| error.raw_os_error() == Some(libc::ENOEXEC)) {
            self.log(What::Failed(None, libc::ENOEXEC));
        }
        // No call names the interpreter of a script.
        if let Some(file) = self.decoded(Target::behind(self.thread, "exe")) {
            self.knowledge().pythons.note_file(self.program, &file.path, "python");
            self.knowledge()
                .walkers
                .extend(WALKERS.iter().any(|name| file.path.ends_with(name)).then_some(self.program));
            self.with(&file, self.read(&file, Use::Run));
        }
        let mut descriptors = fs::read_dir(format!("/proc/{}/fd", self.thread)).into_iter().flatten().flatten();
        if descriptors.any(|link| link.path().read_link().is_ok_and(|file| file == Path::new(FUSE))) {
            self.note_server();
        }
        None
    }

    /// Returns the call if its answer is needed.
    pub fn note_call(&self, call: Call) -> Option<Unanswered> {
        match call.form {
            // A script's name is gone once the call has succeeded.
            Form::Run(at) => self.decoded(call.target(at)).map(|file| self.with(&file, self.read(&file, Use::Run)))?,
            // The answer may overwrite the path.
            Form::ReadLink(at) => self.decoded(call.target(at)).map(|link| self.with(&link, self.read_link(&link)))?,
            Form::List => {
                let link = format!("fd/{}", call.arguments[0] as c_int);
                self.list_open_folder(self.decoded(Target::behind(self.thread, &link))?);
            }
            _ => return Some(Unanswered { call, plan: self.plan(&call) }),
        }
        None
    }

    pub fn note_answer(&self, Unanswered { call, plan }: Unanswered, result: i64) -> Option<Unanswered> {
        let is_absent = [libc::ENOENT, libc::ENOTDIR].contains(&(-result as c_int));
        if let Form::Look(at, _) = call.form {
            let target = self.decoded(call.target(at))?;
            match Hint::in_path(&target.path) {
                Some(hint) => self.take_hint(hint),
                None if result >= 0 || is_absent => self.with(&target, self.look(&target, is_absent)),
                None => {}
            }
        } else if let Some((target, flags)) = self.decoded(call.opening()).flatten() {
            let opened = (result >= 0).then(|| target.opened_as(result));
            if opened.is_some() && target.path == Path::new(FUSE) {
                self.note_server();
            }
            let outcome = match &opened {
                Some(folder) if flags & libc::O_DIRECTORY != 0 => self.note_folder(folder),
                None if flags & libc::O_DIRECTORY != 0 && is_absent => self.list_unless_told(&target),
                _ if flags & libc::O_PATH != 0 => self.look(&target, is_absent),
                _ if only_reads(flags) && !self.is_server() && sources_of(&target.path).is_some() => {
                    self.import(&target)
                }
                Some(file) if only_reads(flags) => self.read(file, Use::Read),
                Some(file) => return self.finish_opening(file, flags, plan),
                None if is_absent => self.look(&target, true),
                None => Ok(()),
            };
            self.with(opened.as_ref().unwrap_or(&target), outcome);
        }
        self.finish(plan, result >= 0)
    }

    /// `None` if the thread has been killed, or if its call is a faulty one.
    pub(super) fn decoded<T>(&self, part: io::Result<T>) -> Option<T> {
        let is_hidden = part.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::PermissionDenied);
        if is_hidden && let Some(_news) = self.is_new(self.program, "hidden") {
            self.log(What::Failed(None, libc::EPERM));
        }
        part.ok()
    }

    /// Logs a look that has failed, unless that only shows that the file or the thread is gone.
    pub(super) fn with(&self, target: &Target, outcome: io::Result<()>) {
        let Err(error) = outcome else { return };
        let number = error.raw_os_error().unwrap_or(libc::EIO);
        // Python's cache stands for its source.
        let sources = sources_of(&target.path).unwrap_or_else(|| vec![target.path.clone()]);
        // A mount that the rank has made may be closed to all outside its container. What its server opens is an input.
        let is_denied = target.is_open() && error.kind() == io::ErrorKind::PermissionDenied;
        let is_barred = is_denied && self.knowledge().servers.is_empty();
        let is_gone = (shows_absence(&error) && !is_barred) || number == libc::ESRCH;
        if !is_gone && sources.iter().any(|path| self.owners().may_be_users(path)) {
            self.log(What::Failed(Some(target.path.clone().into()), number));
        }
    }

    /// A solver that serves files itself cannot be watched.
    pub(super) fn note_server(&self) {
        let is_contained = is_contained(self.thread);
        self.knowledge().servers.insert(self.program, is_contained);
        if self.knowledge().solvers.contains(&self.program) {
            self.log(What::Failed(None, libc::EDEADLK));
        }
    }

    /// Only the files that it opens or changes count, since any other look might lead through its mount.
    pub(super) fn is_server(&self) -> bool {
        self.knowledge().servers.contains_key(&self.program)
    }

    /// Only the kernel's answer shows an absence. A call such as `access` does not give the size.
    pub(super) fn look(&self, target: &Target, is_absent: bool) -> io::Result<()> {
        self.knowledge().pythons.note_look(self.program, &target.path);
        if !self.counts_looks_at(&target.path) {
            return Ok(());
        }
        let bytes = match if is_absent { None } else { target.file()? } {
            Some(file) if !file.is_file() => return Ok(()),
            file => file.map(|file| file.stamp.bytes),
        };
        let first = self.is_new((self.program, "look", &target.path), bytes);
        let is_again = first.is_none();
        if let Some(_news) = first.or_else(|| self.is_new((self.program, "again", &target.path), bytes)) {
            let real = target.real_path().or_else(|_| target.real_name()).unwrap_or_else(|_| target.path.clone());
            if self.owners().may_be_users(&real) {
                self.log(What::Looked { file: target.placed(real), bytes, is_again });
            }
        }
        Ok(())
    }

    pub(super) fn counts_looks_at(&self, path: &Path) -> bool {
        !self.is_server() && !is_installers(path) && !self.owners().is_tools_data(path) && self.is_users(path)
    }

    fn note_folder(&self, folder: &Target) -> io::Result<()> {
        let (real, folders) = (folder.real_path()?, &mut self.knowledge().folders);
        if folders.len() >= MOST_KNOWN {
            // Those that no link leads to only tell that a copy of the project has its own.
            folders.retain(|real, (path, _)| real != path);
        }
        folders.insert(real, (folder.path.clone(), folder.is_relative));
        Ok(())
    }

    fn list_open_folder(&self, mut folder: Target) {
        if let Some(opened) = self.knowledge().folders.get(&folder.path) {
            (folder.path, folder.is_relative) = opened.clone();
        }
        self.with(&folder, self.list_unless_told(&folder));
    }

    /// Python lists the folders that it imports from, so it tells what its own listings are for.
    fn list_unless_told(&self, folder: &Target) -> io::Result<()> {
        let real = folder.real_path().unwrap_or_else(|_| folder.path.clone());
        let has_told = self.knowledge().pythons.has_told_of(self.program, self.thread, &real);
        let pattern = if self.knowledge().walkers.contains(&self.program) { PASSED_THROUGH } else { "*" };
        if has_told { Ok(()) } else { self.list(folder, pattern.as_ref()) }
    }

    pub(super) fn list(&self, folder: &Target, pattern: &OsStr) -> io::Result<()> {
        if !self.counts_looks_at(&folder.path.join("*")) {
            return Ok(());
        }
        let (stamp, path) = (folder.file()?.map(|folder| folder.stamp), folder.path.join(pattern));
        let real = folder.real_path().unwrap_or_else(|_| folder.path.clone()).join(pattern);
        if self.owners().may_be_users(&real)
            && let Some(_news) = self.is_new((self.program, "list", &path), stamp)
        {
            let mut listing = folder.placed(real);
            listing.path = path.into();
            self.log(What::Listed(listing, patiently(|| names_in(&folder.reach(), pattern))?));
        }
        Ok(())
    }

    fn read_link(&self, link: &Target) -> io::Result<()> {
        // `realpath` tries each step of a path. A link in the root, such as `/scratch`, is the machine's.
        if link.path.iter().count() <= 2 || !self.counts_looks_at(&link.path) {
            return Ok(());
        }
        let (text, real) = (patiently(|| link.reach_name().read_link())?, link.real_name()?);
        if self.owners().may_be_users(&real)
            && let Some(_news) = self.is_new((self.program, "link", &link.path), text)
        {
            self.log(What::ReadLink(link.placed(real)));
        }
        Ok(())
    }

    pub(super) fn read(&self, target: &Target, how: Use) -> io::Result<()> {
        self.knowledge().pythons.note_file(self.program, &target.path, "libpython3");
        if how != Use::Run && self.owners().is_tools_data(&target.path) && !is_program(target)? {
            return self.pass_over(target);
        }
        let real = match target.real_path() {
            Err(error) if shows_absence(&error) => return self.look(target, true),
            real => real?,
        };
        let module = self.knowledge().pythons.module_at(&target.path, how);
        if self.is_users(&real) {
            return self.see(target, real, how, module);
        }
        match (module, library_name(&target.path)) {
            (Some(name), _) if !name.contains('.') => self.miss(CodeKind::Module, name),
            (None, Some(name)) if self.owners().is_systems(&real) => self.miss(CodeKind::Library, name),
            _ => {}
        }
        self.pass_over(target)
    }

    pub(super) fn miss(&self, kind: CodeKind, name: String) {
        if let Some(_news) = self.is_new((self.program, kind, &name), ()) {
            self.log(What::Missed(kind, name));
        }
    }

    pub(super) fn see(&self, target: &Target, mut real: PathBuf, how: Use, module: Option<String>) -> io::Result<()> {
        let cached = patiently(|| Facts::at(&target.reach()))?;
        // A server's paths may start from a root that is gone.
        if !cached.is_file() || (self.is_server() && !is_outside_too(&real, cached)) {
            return Ok(());
        }
        // NFS may answer a plain `stat` from its cache.
        let file = patiently(|| File::open(target.reach()))?;
        let Facts { links, stamp, .. } = patiently(|| Facts::of(&file))?;
        let is_unsettled = is_unsettled(stamp);
        // The thread reads it all the same if it has lost its name since the open.
        let lost_name = real.to_str().and_then(|real| real.strip_suffix(" (deleted)")).map(PathBuf::from);
        let mut named = target.clone();
        if ["/proc", "/sys"].iter().any(|folder| target.path.starts_with(folder)) {
            (named.path, named.is_relative) = (real.clone(), false);
        }
        match lost_name {
            Some(name) if named.path != real => real = name,
            _ if links == 0 => return Ok(()),
            _ => {}
        }
        let news = self.is_new((self.program, how, &named.path), (stamp, is_unsettled));
        if news.is_some() || is_unsettled {
            let digest = digest_of(&own_link(&file), stamp.bytes)?;
            self.log(What::Read(Seen { file: named.named(real), how, module, stamp, links, digest, is_unsettled }));
        }
        Ok(())
    }

    pub(super) fn is_users(&self, path: &Path) -> bool {
        self.owners().may_be_users(path) && !is_of_python_or_hashferry(path, |sign| self.has(sign))
    }

    pub(super) fn may_be_script(&self, path: &Path) -> bool {
        self.owners().may_be_script(path) && !is_of_python_or_hashferry(path, |sign| self.has(sign))
    }

    fn has(&self, sign: PathBuf) -> bool {
        let key = self.knowledge().known.hasher().hash_one(("sign", &sign));
        let known = self.knowledge().known.get(&key).copied();
        let known = known.or(self.is_server().then_some(0));
        1 == known.unwrap_or_else(|| {
            let is_there =
                Target::new(self.thread, libc::AT_FDCWD, &sign).is_ok_and(|sign| Facts::at(&sign.reach()).is_ok());
            *self.knowledge().known.entry(key).or_insert(is_there.into())
        })
    }

    /// Keep what it returns until the news is logged. Until then it is new to other threads too, which must not go on.
    pub(super) fn is_new(&self, key: impl Hash, value: impl Hash) -> Option<News<'_>> {
        let known = &self.knowledge().known;
        let [key, value] = [known.hasher().hash_one(key), known.hasher().hash_one(value)];
        (known.get(&key) != Some(&value)).then(|| News { knowledge: &self.recorder.knowledge, key, value })
    }

    /// A tracer that cannot log ends, and all that it traces with it.
    pub(super) fn log(&self, what: What) {
        if lock(&self.recorder.log).add(self.program, what).is_err() {
            std::process::exit(1);
        }
    }

    pub(super) fn knowledge(&self) -> MutexGuard<'_, Knowledge> {
        lock(&self.recorder.knowledge)
    }

    pub(super) fn owners(&self) -> &Owners {
        &self.recorder.owners
    }
}

/// Whether it starts as the files do that the kernel runs.
fn is_program(target: &Target) -> io::Result<bool> {
    if !target.file()?.is_some_and(|file| file.is_file()) {
        return Ok(false);
    }
    let start = patiently(|| {
        let mut start = Vec::new();
        File::open(target.reach())?.take(4).read_to_end(&mut start).map(|_| start)
    })?;
    Ok(start.starts_with(b"\x7fELF") || start.starts_with(b"#!"))
}

/// `None` for a large file.
pub(super) fn digest_of(path: &Path, bytes: u64) -> io::Result<Option<Digest>> {
    let hash = || Ok(shorten(blake3::Hasher::new().update_reader(File::open(path)?)?.finalize()));
    (bytes <= HASHED_BYTES).then(|| patiently(hash)).transpose()
}
