//! The code that ranks have really loaded, whatever their command looked like.
//!
//! The kernel shows a rank's program and shared libraries. An interpreter's binding lists its modules in a file that
//! the rank keeps open, as a name, a path and a stamp for each, all ended by zero bytes. A library that it opens
//! is listed with no name.

use std::collections::{BTreeMap, HashSet, btree_map};
use std::ffi::{OsStr, OsString};
use std::fs::{self, File};
use std::io::Read;
use std::ops::Deref;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use serde::{Deserialize, Serialize};

use super::carried::Mismatch;
use super::content::{Content, Stamp};
use super::failure::noted;
use super::libraries::{LibraryNames, from_here, is_users};
use crate::system;

/// Part of the name of that file.
const MODULE_LIST: &str = "hashferry-modules";
const PROGRAM: &str = "the ranks' program";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CodeFile {
    pub path: OsString,
    pub content: Content,
    pub maker: Maker,
}

/// Who writes a file of code, as far as its times have shown.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Maker {
    User,
    /// It was written after the ranks had started. Each host makes its own.
    Job,
    /// And once more while they ran, so a change says nothing.
    JobAgain,
}

/// By a name that does not depend on where a host keeps the file.
pub type CodeFiles = BTreeMap<OsString, CodeFile>;

/// The path of a file that a rank has loaded.
#[derive(Clone, Debug, PartialEq)]
pub struct LoadedPath {
    path: PathBuf,
    /// For a module, its size, its times and perhaps its fingerprint when it was imported. If nothing saw the import,
    /// they are of a later time, and a question mark follows.
    stamp: Vec<u8>,
}

impl LoadedPath {
    fn new(path: &Path) -> Self {
        Self { path: path.to_owned(), stamp: Vec::new() }
    }

    /// What the rank runs, if that is the user's and has been written since its import.
    fn bygone_content(&self, since: SystemTime) -> Option<Content> {
        let now = Stamp::of(&self.path)?;
        let then = now.as_listed(&self.stamp).filter(|then| !then.is_same_data(now) && !then.is_after(since))?;
        let has_same_bytes = |now: &Content| Some(now.fingerprint()) == self.listed_digest();
        let rewritten = self.listed_digest().and_then(|_| Content::read(&self.path, &mut { then.bytes }));
        Some(rewritten.filter(has_same_bytes).map_or(Content::bygone(then), |content| content.as_of(then)))
    }

    /// Whether it was written `since` the ranks started, and nothing shows if that was before its import or after.
    fn is_in_doubt(&self, since: SystemTime) -> bool {
        let listed = || Stamp::of(&self.path)?.as_listed(&self.stamp);
        self.stamp.ends_with(b" ?") && listed().is_some_and(|then| then.is_after(since))
    }

    fn listed_digest(&self) -> Option<u64> {
        std::str::from_utf8(&self.stamp).ok()?.split(' ').nth(3)?.parse().ok()
    }
}

impl Deref for LoadedPath {
    type Target = Path;

    fn deref(&self) -> &Path {
        &self.path
    }
}

/// What one rank has loaded, as far as it has been asked.
#[derive(Default)]
pub struct Loader {
    pid: u32,
    process: PathBuf,
    modules: Option<File>,
    /// The start of an entry that the rank is still writing.
    rest: Vec<u8>,
    /// What its maps have shown, and the files that have been handed on.
    mapped: HashSet<PathBuf>,
    inodes: HashSet<(u64, u64)>,
    names: LibraryNames,
    library_bytes: Option<u64>,
}

impl Loader {
    pub fn of(pid: u32) -> Self {
        let process = PathBuf::from(format!("/proc/{pid}"));
        Self {
            modules: find_list(&process).and_then(|link| noted(&link, File::open(&link))),
            pid,
            process,
            ..Self::default()
        }
    }

    /// Whether it has more or less code mapped than at the last call. Its maps take far longer to read.
    pub fn has_code_size_changed(&mut self) -> bool {
        let now = system::library_bytes(self.pid);
        std::mem::replace(&mut self.library_bytes, now) != now || now.is_none()
    }

    /// The modules that it has listed since the last call, and the libraries that it has listed or now has mapped.
    pub fn new_code(&mut self, reads_maps: bool, recorded: &CodeFiles) -> Vec<(OsString, LoadedPath)> {
        let maps = reads_maps.then(|| self.process.join("maps"));
        let maps = maps.and_then(|path| noted(&path, fs::read(&path))).unwrap_or_default();
        if let Some(mut list) = self.modules.as_ref() {
            noted(MODULE_LIST.as_ref(), list.read_to_end(&mut self.rest));
        }
        let listed = take_entries(&mut self.rest).into_iter().filter(|(_, path)| self.is_seen_alike(path));
        let (mut libraries, mut files): (Vec<_>, Vec<_>) = listed.partition(|(name, _)| name.is_empty());
        if self.mapped.is_empty() && reads_maps {
            let program = self.process.join("exe").read_link().ok().filter(|path| self.is_seen_alike(path));
            files.splice(..0, program.map(|path| (PROGRAM.into(), LoadedPath::new(&path))));
        }
        for path in executable_files(&maps) {
            if !self.mapped.contains(path) && self.mapped.insert(path.into()) && self.is_seen_alike(path) {
                libraries.push((OsString::new(), LoadedPath::new(path)));
            }
        }
        // An extension module is listed before it is mapped.
        self.inodes.extend(files.iter().filter_map(|(_, path)| Some(Stamp::of(path)?.inode)));
        let libraries = libraries.into_iter().map(|(_, path)| path).filter(|path| is_users(path));
        let libraries = libraries.filter(|path| Stamp::of(path).is_some_and(|file| self.inodes.insert(file.inode)));
        let libraries = libraries.collect();
        files.extend(self.names.give(libraries, recorded));
        files
    }

    /// In a container, the same path may lead to another file. A rank that has ended cannot be asked.
    fn is_seen_alike(&self, path: &Path) -> bool {
        let inside = Stamp::of(&self.process.join("root").join(path.strip_prefix("/").unwrap_or(path)));
        Stamp::of(path).is_some_and(|outside| inside.is_none_or(|inside| inside.inode == outside.inode))
    }
}

fn is_list(link: &Path) -> bool {
    link.read_link().is_ok_and(|file| file.to_string_lossy().contains(MODULE_LIST))
}

fn find_list(process: &Path) -> Option<PathBuf> {
    noted(process, fs::read_dir(process.join("fd")))?.flatten().map(|link| link.path()).find(|link| is_list(link))
}

/// The files of the lines of `/proc/PID/maps` that may be run.
fn executable_files(maps: &[u8]) -> impl Iterator<Item = &Path> {
    maps.split(|byte| *byte == b'\n').filter_map(|line| {
        let is_executable = line.split(|byte| *byte == b' ').nth(1)?.contains(&b'x');
        is_executable.then_some(Path::new(OsStr::from_bytes(&line[line.iter().position(|byte| *byte == b'/')?..])))
    })
}

fn take_entries(bytes: &mut Vec<u8>) -> Vec<(OsString, LoadedPath)> {
    let fields: Vec<_> =
        bytes.split_inclusive(|byte| *byte == 0).filter_map(|field| field.strip_suffix(&[0])).collect();
    let triples = fields.chunks_exact(3);
    let taken_bytes = triples.clone().flatten().map(|field| field.len() + 1).sum::<usize>();
    let text = |field: &[u8]| OsStr::from_bytes(field).to_owned();
    let entry = |one: &[&[u8]]| (text(one[0]), LoadedPath { path: text(one[1]).into(), stamp: one[2].into() });
    let entries = triples.map(entry).collect();
    bytes.drain(..taken_bytes);
    entries
}

/// A job's code now, and as its commits were made with.
#[derive(Default)]
pub struct Code {
    /// What this launch's ranks have loaded.
    pub loaded: CodeFiles,
    pub recorded: CodeFiles,
    /// The recorded files that they have not loaded, or not yet, as they are now.
    pub others: CodeFiles,
    /// The names that earlier attempts of this launch have loaded.
    earlier: HashSet<OsString>,
}

impl Code {
    pub fn new(recorded: CodeFiles) -> Self {
        Self { recorded, ..Self::default() }
    }

    /// Begins an attempt. A module that is imported late may still have changed.
    pub fn look_again(&mut self) {
        let refreshed = |(name, file): (&OsString, &CodeFile)| {
            let known = self.loaded.get(name).or(self.others.get(name)).unwrap_or(file);
            Some((name.clone(), CodeFile { content: known.content.refreshed(known.path.as_ref())?, ..known.clone() }))
        };
        self.others = self.recorded.iter().filter_map(refreshed).collect();
        self.earlier.extend(std::mem::take(&mut self.loaded).into_keys());
    }

    /// Phases of a solver may load different files of one name, and a resumed one skips the first phase. So a file keeps
    /// the name that it is recorded under. One that comes `late` does not take a name that this launch has given to
    /// another file, if that is still there.
    pub fn tell_namesakes_apart(&self, files: &mut [(OsString, LoadedPath)], is_late: bool) {
        for (name, loaded) in files {
            let path = from_here(loaded);
            if self.recorded.get(name).is_none_or(|file| file.path == path) {
                continue;
            }
            let is_elsewhere = |other: &CodeFile| Path::new(&other.path).parent() != path.parent();
            if let Some((own, _)) = self.recorded.iter().find(|(_, file)| file.path == path) {
                name.clone_from(own);
            } else if is_late && self.earlier.contains(name) && self.others.get(name).is_some_and(is_elsewhere) {
                *name = path.into();
            }
        }
    }

    /// What has been written `since` the ranks started, the job has generated, unless the record has those bytes as the
    /// user's.
    pub fn add(&mut self, files: Vec<(OsString, LoadedPath)>, since: SystemTime, allowance_bytes: &mut u64) {
        for (name, loaded) in files {
            let (bygone, path) = (loaded.bygone_content(since), from_here(&loaded).to_owned());
            let known = self.others.remove(&name).or_else(|| self.loaded.remove(&name));
            let maker = known.as_ref().map_or(Maker::User, |known| known.maker);
            let content = match known.filter(|known| known.path == path && known.content.is_hashed()) {
                _ if bygone.is_some() && maker == Maker::User => bygone,
                Some(known) => known.content.refreshed(&path),
                None => Content::read(&path, allowance_bytes),
            };
            let Some(content) = content else { continue };
            let content = if loaded.is_in_doubt(since) { Content::unknown(content.stamp) } else { content };
            let is_users = |old: &CodeFile| old.maker == Maker::User && content.change_from(&old.content).is_none();
            let is_generated = content.stamp.is_after(since) && !self.recorded.get(&name).is_some_and(is_users);
            let maker = maker.max(if is_generated { Maker::Job } else { Maker::User });
            self.loaded.insert(name, CodeFile { path: path.into(), content, maker });
        }
    }

    /// What the commits come from, but for the files that each host makes for itself.
    pub fn users(&self) -> CodeFiles {
        let mut files = self.recorded.clone();
        files.extend(self.others.clone().into_iter().chain(self.loaded.clone()));
        files.retain(|_, file| file.maker == Maker::User);
        files
    }

    /// Records the files that only another machine's rank has loaded so far. Returns those that are on record here
    /// too, and differ. Those keep their record, since an annex also names what its machine loaded long ago.
    pub fn inherit(&mut self, files: CodeFiles, is_own_build: impl Fn(&OsStr, Content) -> bool) -> Vec<Mismatch> {
        let mut mismatches = Vec::new();
        for (name, file) in files {
            let is_other = |own: &CodeFile| {
                own.maker == Maker::User
                    && own.content.has_other_bytes(&file.content)
                    && !is_own_build(&name, own.content)
            };
            let btree_map::Entry::Vacant(entry) = self.recorded.entry(name.clone()) else {
                let own = self.loaded.get(&name).or(self.others.get(&name)).filter(|own| is_other(own));
                mismatches.extend(own.map(|own| Mismatch {
                    is_elsewhere: own.path != file.path,
                    may_be_own: true,
                    ..Mismatch::new(&name, own.path.as_ref(), own.content, file.content)
                }));
                continue;
            };
            if !self.loaded.contains_key(&name) {
                let content = file.content.refreshed(file.path.as_ref());
                self.others.extend(content.map(|content| (name.clone(), CodeFile { content, ..file.clone() })));
            }
            let own = self.loaded.get(&name).or(self.others.get(&name));
            let is_alike =
                |own: &&CodeFile| is_own_build(&name, own.content) || !own.content.differs_across_hosts(&file.content);
            entry.insert(own.filter(is_alike).cloned().unwrap_or(file));
        }
        mismatches
    }

    /// Returns whether the job has written a file again that it had generated.
    pub fn note_rewrites(&mut self) -> bool {
        let is_rewritten = |file: &CodeFile| matches!(Stamp::look(file.path.as_ref()), Ok(Some(now)) if !now.is_same_data(file.content.stamp));
        let generated = self.loaded.values_mut().filter(|file| file.maker == Maker::Job && !file.content.is_unknown());
        let rewritten = generated.filter(|file| is_rewritten(file));
        rewritten.map(|file| file.maker = Maker::JobAgain).count() > 0
    }

    /// How it differs from the record, but for what has been generated `since` the ranks started. A file that the
    /// commits have from the user is not the job's to generate.
    pub fn changes(&self, since: SystemTime) -> impl Iterator<Item = String> {
        self.loaded.iter().chain(&self.others).filter_map(move |(name, file)| {
            let is_generated = file.maker == Maker::JobAgain || file.content.stamp.is_after(since);
            let recorded = self.recorded.get(name).filter(|recorded| recorded.maker == Maker::User || !is_generated)?;
            let how = file.content.change_from(&recorded.content)?;
            Some(format!("{} {how}", Path::new(&file.path).display()))
        })
    }

    /// Makes the record say what is there now. Returns whether that is news.
    pub fn record(&mut self, is_afresh: bool) -> bool {
        let old = self.recorded.clone();
        if is_afresh {
            (self.recorded, self.others) = Default::default();
        }
        self.recorded.extend(self.others.clone().into_iter().chain(self.loaded.clone()));
        self.recorded != old
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn entries_are_the_same_wherever_a_read_ends() {
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..500 {
            let bytes: Vec<_> = (0..random.usize(..60)).map(|_| random.u8(..4)).collect();
            let (mut rest, mut entries) = (Vec::new(), Vec::new());
            for piece in bytes.chunks(random.usize(1..10)) {
                rest.extend(piece);
                entries.extend(take_entries(&mut rest));
            }
            assert_eq!(entries.len(), bytes.iter().filter(|byte| **byte == 0).count() / 3);
            assert_eq!(entries, take_entries(&mut bytes.clone()));
        }
    }

    #[test]
    fn the_record_remembers_what_the_job_has_generated() {
        let (file, mut code) = (tempfile::NamedTempFile::new().unwrap(), Code::default());
        let (files, name) = (vec![("kernel".into(), LoadedPath::new(file.path()))], OsStr::new("kernel"));
        code.add(files.clone(), SystemTime::UNIX_EPOCH, &mut 100);
        code.record(true);
        let later = SystemTime::now() + std::time::Duration::from_secs(3600);
        code.look_again();
        code.add(files, later, &mut 100);
        assert_eq!(code.loaded[name].maker, Maker::Job);
        fs::write(&file, "again").unwrap();
        assert!(code.note_rewrites() && code.record(false));
        code.look_again();
        assert_eq!(code.changes(later).count(), 0);
    }

    #[test]
    fn a_module_in_doubt_is_refused_though_it_is_written_once_more() {
        let (file, mut code) = (tempfile::NamedTempFile::new().unwrap(), Code::default());
        let loaded = LoadedPath { path: file.path().to_owned(), stamp: b"0 1 1 ?".into() };
        code.add(vec![("model".into(), loaded)], SystemTime::UNIX_EPOCH, &mut 100);
        fs::write(&file, "again").unwrap();
        assert!(!code.note_rewrites() && code.record(true));
        assert_eq!(code.changes(SystemTime::UNIX_EPOCH).count(), 0);
        code.look_again();
        let later = SystemTime::now() + std::time::Duration::from_secs(3600);
        assert_eq!(code.changes(later).count(), 1);
        code.record(false);
        assert_eq!(code.changes(later).count(), 0);
    }

    #[test]
    fn a_stamp_that_cannot_be_read_says_nothing() {
        let (file, mut random) = (tempfile::NamedTempFile::new().unwrap(), fastrand::Rng::with_seed(1));
        for _ in 0..2000 {
            let stamp: Vec<u8> = (0..random.usize(..60)).map(|_| b"0123456789  -x\xff?"[random.usize(..16)]).collect();
            let has_three_fields = stamp.split(|byte| *byte == b' ').count() >= 3;
            let loaded = LoadedPath { path: file.path().to_owned(), stamp };
            assert!(loaded.bygone_content(SystemTime::now()).is_none() || has_three_fields);
            assert!(!loaded.is_in_doubt(SystemTime::UNIX_EPOCH) || has_three_fields);
        }
    }

    #[test]
    fn only_mapped_code_counts() {
        let maps = b"1-2 r-xp 0 08:01 7    /my libs/a.so\n2-3 r--p 0 08:01 8 /data\n3-4 r-xp 0 00:00 0  [vdso]\n\n";
        assert_eq!(executable_files(maps).collect::<Vec<_>>(), [Path::new("/my libs/a.so")]);
    }
}
