//! Listing the code that ranks report.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::hash::BuildHasher;
use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use hashferry_control::{Code, CodeKind, Stamp, path_from};

use super::choice::{Start, Surprise};
use super::{Check, State};
use crate::identity::hashing::is_newer;
use crate::identity::inputs::Role;
use crate::identity::place::{Place, SearchPath, is_installed};
use crate::identity::way::has_turned;
use crate::identity::{ABSENT, Entry, Name, PRESENT};
use crate::{Error, system};

/// What one rank has reported.
#[derive(Default)]
pub struct RankCode {
    /// The names under which it has loaded code, each with its path. A host may have hundreds of ranks with thousands
    /// of modules each, so both are hashed.
    paths: HashMap<u64, u64>,
    /// The names that it has looked for, hashed too. Only the first outcome counts.
    sought: HashSet<u64>,
    pub(super) search_path: SearchPath,
    pub(super) has_joined: bool,
    /// When the solver itself began, after any wrapper.
    pub(super) started: Option<Duration>,
    /// The libraries that it has started with, until it joins.
    linked: Vec<(String, PathBuf)>,
    /// Those of the user's libraries, until then too.
    pub(super) folders: BTreeSet<PathBuf>,
    /// Each with the refusal that it brings, unless it is the solver's own choice.
    pub(super) surprises: Vec<(Surprise, Error)>,
    pub(super) start: Option<Start>,
    /// Known from its join on.
    pub(super) number: Option<u32>,
    /// The job's own scripts that it has run without writing them, until they are judged.
    pub(super) inherited_scripts: Vec<PathBuf>,
}

impl RankCode {
    /// Whether the name has been given to another path. If it is free, this path takes it.
    fn is_taken(&mut self, name: &Name, path: &Path) -> bool {
        let (name, path) = (self.paths.hasher().hash_one(name), self.paths.hasher().hash_one(path.as_os_str()));
        *self.paths.entry(name).or_insert(path) != path
    }
}

impl Check {
    /// Takes a rank's report. `rank` has the files of its earlier ones. Returns what is new for the leader.
    pub fn note_code(&self, pid: u32, rank: &mut RankCode, code: Vec<Code>) -> Result<Vec<Entry>, Error> {
        let (started, state) = (system::start_time(pid).unwrap_or(self.began), &mut *self.state());
        self.list_inputs_once(state)?;
        for code in &code {
            let path = self.shorten(code.path.as_ref());
            match code.kind {
                CodeKind::SearchFolder => rank.search_path.0.push(path.into()),
                CodeKind::Start => rank.started = code.stamp.ok().map(|stamp| stamp.changed),
                CodeKind::NoLibrary => self.list_outcome(state, rank, CodeKind::Library, &code.name, false)?,
                CodeKind::NoModule => self.list_outcome(state, rank, CodeKind::Module, &code.name, false)?,
                _ if self.inputs.is_output(path) => state.mark(Name::Excused(path.into())),
                CodeKind::Script if self.is_own_work(state, code) => rank.inherited_scripts.push(path.into()),
                _ => self.note_file(state, (pid, started), rank, code)?,
            }
        }
        self.judge_surprises(state, rank)?;
        self.check_inherited_scripts(state, rank)?;
        Ok(self.news(state))
    }

    /// A file that the job has written is its data, though it runs that. One that it had run before stays code.
    fn is_own_work(&self, state: &mut State, code: &Code) -> bool {
        let path = self.shorten(code.path.as_ref());
        !code.stamp.is_ok_and(|stamp| state.code.contains_key(&stamp))
            && self.is_made_by_rank(state, path)
            && state.items.iter().all(|item| item.path().is_none_or(|listed| listed != path))
    }

    fn note_file(
        &self,
        state: &mut State,
        (pid, started): (u32, Duration),
        rank: &mut RankCode,
        code: &Code,
    ) -> Result<(), Error> {
        let (path, stamp) = (self.shorten(code.path.as_ref()), self.stamp_as_loaded(code)?);
        let (is_named, kind) = (state.listed.contains(&stamp), code.kind);
        // What a package loads of its own parts is up to the package.
        if matches!(kind, CodeKind::Library | CodeKind::Module) && !(is_installed(path) && code.name.contains('.')) {
            self.note_found(state, rank, code, stamp)?;
        }
        let is_at_start = !rank.has_joined && !is_installed(path) && !self.may_be_mpis(pid, code);
        if is_at_start && kind == CodeKind::Library {
            rank.linked.push((code.name.clone(), path.into()));
            rank.folders.extend(Path::new(&code.path).parent().map(Into::into));
        }

        let name = self.name_of(state, rank, code);
        if state.loaded.insert(name.clone(), stamp) == Some(stamp) && !is_newer(stamp, started) {
            return Ok(());
        }
        // The working folder may lie below one that the user cannot search.
        let from_here = path_from(&self.working_folder, code.path.as_ref());
        let path =
            if self.stamp_of(path)?.is_none() && self.stamp_of(&from_here)?.is_some() { &from_here } else { path };
        // In a container, the same path may lead to another file.
        let is_in_container = self.stamp_of(path)? != Some(stamp);
        let reach = |path: &Path| self.reach(is_in_container.then_some(pid), path);
        let is_as_loaded = is_named
            || !(is_newer(stamp, started) || self.look(path, || has_turned(code.path.as_ref(), started, reach))?);
        let digest = self.digest(&reach(path), stamp)?.filter(|_| is_as_loaded);
        let digest = digest.ok_or_else(|| self.refuse().unknown_code(path))?;
        let searched = self.look(path, || rank.search_path.end_of(path, reach))?;
        if kind != CodeKind::Library && !is_installed(path) && !state.code.contains_key(&stamp) {
            // An interpreter names many variables, and comes before its search path.
            let is_interpreter = kind == CodeKind::Program && code.name.starts_with("python");
            state.sources.extend((!is_interpreter || !rank.search_path.0.is_empty()).then(|| reach(path)));
        }
        self.watch_code(state, path, is_in_container.then_some(pid), stamp, digest);

        // No step can have loaded it, so the commit's ranks would have had it too.
        // Lists without outsets lack some scripts of children, and the originals of copies.
        let would_be_known = self.has_reports() && !(kind == CodeKind::Script && state.committed_outsets.is_empty());
        if !is_named && !self.is_known(state, &name) {
            if kind == CodeKind::Program && self.is_resuming() {
                return Err(self.refuse().added(&name));
            } else if kind == CodeKind::Script && self.may_be_edited_unlisted(state, path, stamp) {
                return Err(self.refuse().unlisted_script(path));
            } else if is_at_start && would_be_known {
                let surprise = Surprise::Added(self.working_folder.join(&code.path), stamp);
                rank.surprises.push((surprise, self.refuse().other_code(format_args!("{name} is new to the job"))));
            }
        }
        let (entry, place) = (Entry { name, digest }, Place { path: path.into(), is_in_container, searched });
        if is_named && self.has_namesake(path, stamp) {
            return self.list_namesake(state, entry, path);
        }
        self.list(state, entry, Some(place))
    }

    /// Lists without reports have no scripts, so only its time can show that one is what the finished steps have run.
    /// Packages are installed anew for an upgrade.
    fn may_be_edited_unlisted(&self, state: &State, path: &Path, stamp: Stamp) -> bool {
        self.is_resuming()
            && !self.has_reports()
            && !is_installed(path)
            && state.committed_at.is_some_and(|time| is_newer(stamp, time))
    }

    fn stamp_as_loaded(&self, code: &Code) -> Result<Stamp, Error> {
        let path = self.shorten(code.path.as_ref());
        if Path::new(&code.path).is_relative() && self.stamp_of(path)? != code.stamp.ok() {
            return Err(self.refuse().relative_code(path));
        }
        code.stamp.map_err(|number| match io::Error::from_raw_os_error(number) {
            error if error.kind() == io::ErrorKind::NotFound => self.refuse().unknown_code(path),
            error => self.refuse().unreadable(path, &error),
        })
    }

    /// One rank may load two files of one name. The second goes by its path from then on.
    fn name_of(&self, state: &State, rank: &mut RankCode, Code { kind, name, path, .. }: &Code) -> Name {
        let path = self.shorten(path.as_ref());
        let (name, by_path) =
            (Name::Code(*kind, name.clone()), Name::Code(*kind, Path::new(".").join(path).display().to_string()));
        // No name has led to such a script, and others may share its file's. But a solver may lie elsewhere on each host.
        let has_no_name =
            *kind == CodeKind::Script && !rank.search_path.covers(path) && (path.is_relative() || rank.has_joined);
        if has_no_name || self.is_known(state, &by_path) || rank.is_taken(&name, path) { by_path } else { name }
    }

    fn is_known(&self, state: &State, name: &Name) -> bool {
        self.committed().contains_key(name) || state.unloaded.contains_key(name) || state.namesakes.contains_key(name)
    }

    /// A name has led to this file.
    fn note_found(&self, state: &mut State, rank: &mut RankCode, code: &Code, stamp: Stamp) -> Result<(), Error> {
        let Err(refusal) = self.list_outcome(state, rank, code.kind, &code.name, true) else { return Ok(()) };
        let (path, origin) = (self.shorten(code.path.as_ref()), Name::Origin(CodeKind::Module, code.name.clone()));
        if code.kind != CodeKind::Module || self.committed().get(&origin) != Some(&ABSENT) {
            return Err(refusal);
        }
        let depth = code.name.split('.').count() + usize::from(path.ends_with("__init__.py"));
        let is_off_path =
            rank.has_joined && rank.search_path.0.iter().all(|folder| path.ancestors().nth(depth) != Some(folder));
        let is_explained = is_off_path || self.is_known(state, &Name::Code(code.kind, code.name.clone()));
        rank.surprises.push((Surprise::Found { path: self.working_folder.join(path), stamp, is_explained }, refusal));
        Ok(())
    }

    /// Lists whether a name has led to code of the user's.
    fn list_outcome(
        &self,
        state: &mut State,
        rank: &mut RankCode,
        kind: CodeKind,
        name: &str,
        is_users: bool,
    ) -> Result<(), Error> {
        let (code, name) = (Name::Code(kind, name.into()), Name::Origin(kind, name.into()));
        if !rank.sought.insert(rank.sought.hasher().hash_one(&name)) {
            return Ok(());
        }
        // An earlier list, or an accepted one, may have only the code itself.
        if !is_users && self.is_resuming() && !self.committed().contains_key(&name) && self.is_known(state, &code) {
            return Err(self.refuse().changed(format_args!("{name} has changed")));
        }
        self.list(state, Entry { name, digest: if is_users { PRESENT } else { ABSENT } }, None)
    }

    /// MPI loads other libraries on other hosts and networks. It preloads none.
    fn may_be_mpis(&self, pid: u32, code: &Code) -> bool {
        self.config.placed.is_some()
            && code.kind == CodeKind::Library
            && !system::variable_of(pid, "LD_PRELOAD").is_some_and(|list| list.to_string_lossy().contains(&code.name))
    }

    /// Whether the launch names several files that ranks could load under this one's name.
    fn has_namesake(&self, path: &Path, stamp: Stamp) -> bool {
        let names = if path.ends_with("__init__.py") { 2 } else { 1 };
        let is_namesake = |other: &Path| other.iter().rev().take(names).eq(path.iter().rev().take(names));
        self.inputs.files.iter().any(|file| match file.stamp == Some(stamp) {
            true => file.role == Role::HostInput,
            false => file.stamp.is_some() && is_namesake(file.path.as_ref()),
        })
    }

    /// Ranks may then differ, but each must load one that the commit has.
    fn list_namesake(&self, state: &mut State, Entry { name, digest }: Entry, path: &Path) -> Result<(), Error> {
        let old: Vec<_> = state.namesakes.get(&name).into_iter().flatten().chain(self.committed().get(&name)).collect();
        if !old.is_empty() && !old.contains(&&digest) {
            return Err(self.refuse().changed(format_args!("{name} is now {}", path.display())));
        }
        if let Name::Code(kind, name) = name {
            state.add(Entry { name: Name::Namesake(kind, name, digest), digest }, None);
        }
        Ok(())
    }

    /// Rank 0 must start with all the libraries that it started with before.
    pub(super) fn note_linked(&self, state: &mut State, RankCode { linked, surprises, .. }: &mut RankCode) {
        for name in self.committed().keys() {
            if let Name::Linked(old, path) = name
                && !self.inputs.is_output(path.as_ref())
                && linked.iter().all(|(name, _)| name != old)
            {
                let refusal = match self.stamp_of(path.as_ref()) {
                    Ok(None) if self.is_takeover => {
                        self.gone(&Place { path: path.clone(), is_in_container: false, searched: None })
                    }
                    _ => self.refuse().other_code(format_args!("{name} is no longer loaded at the start")),
                };
                surprises.push((Surprise::Dropped, refusal));
            }
        }
        linked.iter().for_each(|(name, path)| state.mark(Name::Linked(name.clone(), path.into())));
    }

    /// The agent's path for a rank's, if that is in the container of this process.
    pub(super) fn reach(&self, container: Option<u32>, path: &Path) -> PathBuf {
        let Some(pid) = container else { return path.into() };
        Path::new(&format!("/proc/{pid}/root")).iter().chain(self.working_folder.join(path).iter().skip(1)).collect()
    }
}
