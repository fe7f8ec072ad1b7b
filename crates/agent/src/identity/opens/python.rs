//! What a rank's Python tells its tracer, and what its calls show of its modules.

use std::collections::{HashMap, HashSet};
use std::io;
use std::path::{Path, PathBuf};

use hashferry_control::Hint;
use hashferry_protocol::CodeKind;

use super::log::{Change, Use, What};
use super::recorder::Caller;
use super::target::Target;
use super::whose::sources_of;
use crate::identity::facts::{self, Facts};
use crate::identity::hashing::patiently;

/// `python/startup` takes a text's remainder by this prime.
const PRIME: u64 = (1 << 56) - 5;

#[derive(Default)]
pub struct Pythons {
    /// The programs that are Python, or have it built in.
    programs: HashSet<u32>,
    /// The real folder of each thread's last listing, in those that tell of their listings.
    told: HashMap<u32, HashMap<u32, PathBuf>>,
    /// The folders in which Python has sought an `__init__`, as it does only for a package.
    packages: HashSet<PathBuf>,
    /// The files that it has read, and that did not count, each with its size.
    passed: HashMap<PathBuf, (Target, u64)>,
}

impl Pythons {
    /// A program is Python if it runs or loads a file whose name starts so.
    pub fn note_file(&mut self, program: u32, path: &Path, start: &str) {
        self.programs.extend(has_start(path, start).then_some(program));
    }

    pub fn note_look(&mut self, program: u32, path: &Path) {
        if has_start(path, "__init__.") {
            self.packages.extend(path.parent().map(Into::into));
            self.programs.insert(program);
        }
    }

    /// Until Python tells of a first listing, all are its importer's. Any that it then leaves out is compiled code's.
    pub fn has_told_of(&self, program: u32, thread: u32, folder: &Path) -> bool {
        match self.told.get(&program) {
            Some(folders) => folders.get(&thread).is_some_and(|last| last == folder),
            None => self.programs.contains(&program),
        }
    }

    /// `None` unless Python would import it.
    pub fn module_at(&self, path: &Path, how: Use) -> Option<String> {
        let (stem, end) = path.file_name()?.to_str()?.split_once('.')?;
        let is_extension = (end.starts_with("cpython-") || end.starts_with("abi3")) && end.ends_with(".so");
        let packages = path.ancestors().skip(1).take_while(|folder| self.packages.contains(*folder));
        let mut names: Vec<_> = packages.filter_map(|folder| folder.file_name()?.to_str()).collect();
        names.reverse();
        names.extend((stem != "__init__" || names.is_empty()).then_some(stem));
        (how == Use::Import || is_extension).then(|| names.join("."))
    }
}

fn has_start(path: &Path, start: &str) -> bool {
    path.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(start.as_bytes()))
}

impl Caller<'_> {
    pub(super) fn take_hint(&self, hint: Hint) {
        let at = |path: &Path| Target::new(self.thread, libc::AT_FDCWD, path).ok();
        let tell_of = |folder: &Target| {
            let real = folder.real_path().unwrap_or_else(|_| folder.path.clone());
            self.knowledge().pythons.told.entry(self.program).or_default().insert(self.thread, real);
        };
        match hint {
            Hint::Joins => {
                // An earlier job's agent may have freed what this one needs.
                self.knowledge().known.clear();
                self.knowledge().solvers.insert(self.program);
                self.is_server().then(|| self.note_server());
                self.log(What::Joins);
            }
            Hint::Searches(folder) => self.log(What::Searches(folder.into())),
            Hint::Writes(path) => {
                let real = at(&path).and_then(|target| target.real_name().ok()).unwrap_or(path);
                self.log(What::Did(self.thread, vec![Change::Wrote(real.into())]));
            }
            Hint::Suffix(suffix) => self.log(What::Suffix(suffix)),
            Hint::Runs(path) => at(&path).iter().for_each(|script| self.with(script, self.run_script(script))),
            Hint::Compiles { bytes, remainder } => self.find_script(bytes, remainder),
            Hint::Lists(path) => {
                if let Some((folder, pattern)) = path.parent().and_then(at).zip(path.file_name()) {
                    tell_of(&folder);
                    self.with(&folder, self.list(&folder, pattern));
                }
            }
            Hint::Seeks(folder) => at(&folder).iter().for_each(tell_of),
            Hint::Misses(name) => self.miss(CodeKind::Module, name),
            Hint::IsAgent => drop(self.knowledge().agents.insert(self.program)),
        }
    }

    /// Python seeks a module's cache before it reads the source, and then may not read that at all.
    pub(super) fn import(&self, cache: &Target) -> io::Result<()> {
        for path in sources_of(&cache.path).into_iter().flatten() {
            let is_beside = cache.path.parent().is_some_and(|folder| folder.ends_with("__pycache__"));
            let source = match cache.one_up(path.clone()).filter(|_| is_beside) {
                Some(source) => source,
                None => Target::new(self.thread, libc::AT_FDCWD, &path)?,
            };
            if source.file()?.is_some() {
                return self.read(&source, Use::Import);
            }
        }
        self.read(cache, Use::Read)
    }

    /// Python may yet run a file that has been taken for a tool's or the system's data.
    pub(super) fn pass_over(&self, target: &Target) -> io::Result<()> {
        let is_python = self.knowledge().pythons.programs.contains(&self.program);
        if is_python
            && self.may_be_script(&target.path)
            && let Some(file) = target.file().ok().flatten().filter(Facts::is_file)
        {
            self.knowledge().pythons.passed.insert(target.path.clone(), (target.clone(), file.stamp.bytes));
        }
        Ok(())
    }

    /// Among those files, by its text. Python may have made each line's end shorter.
    fn find_script(&self, bytes: u64, remainder: u64) {
        let add =
            |rest: u64, byte: &u8| if b"\r\n".contains(byte) { rest } else { (rest << 8 | u64::from(*byte)) % PRIME };
        let fits = |(_, size): &&(Target, u64)| bytes > 0 && (bytes..=2 * bytes).contains(size);
        let fitting = Vec::from_iter(self.knowledge().pythons.passed.values().filter(fits).cloned());
        for script in fitting.iter().flat_map(|(old, _)| old.anew(self.thread)) {
            let text = patiently(|| facts::read(&script.reach()));
            let is_it = text.map(|text| text.iter().fold(0, add) == remainder);
            self.with(&script, is_it.and_then(|is_it| if is_it { self.run_script(&script) } else { Ok(()) }));
        }
    }

    /// Python runs it. One that has counted as it was opened is not logged again.
    fn run_script(&self, script: &Target) -> io::Result<()> {
        let real = script.real_path()?;
        let has_counted =
            !self.owners().is_tools_data(&script.path) && sources_of(&script.path).is_none() && self.is_users(&real);
        if has_counted || !self.may_be_script(&real) { Ok(()) } else { self.see(script, real, Use::Read, None) }
    }
}
