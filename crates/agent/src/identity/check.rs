//! One host's part of the list in one attempt: what goes on it, and what is refused.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::hash::BuildHasher;
use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::Duration;

use hashferry_control::{Code, CodeKind, Stamp, path_from, wire};

use super::hashing::{Digests, is_newer, patiently, shorten, stamp_of, unix_time};
use super::inputs::{HASH_SEED, Input, Inputs, Role, hash_seed};
use super::place::{Place, SearchPath};
use super::refusals::Refusals;
use super::stdin::{Feed, Taken};
use super::stored::{self, Item};
use super::way::{Renames, has_moved, has_turned, way_to};
use super::{ABSENT, Digest, Entry, Name};
use crate::protocol::{Config, Layout};
use crate::site::Site;
use crate::store::{Annex, Commit, Folder};
use crate::{DiskWatch, Error, ErrorKind, system};

/// What an agent keeps from one attempt to the next.
pub struct Memory {
    /// The commit that the launch has found. A change is accepted against this one only.
    first_commit: OnceLock<Option<Commit>>,
    digests: Mutex<Digests>,
    renames: Mutex<Renames>,
}

impl Memory {
    pub fn new(site: &Site) -> Self {
        // An agent that is started again in mid-launch cannot tell which commit that was.
        let first_commit = if site.has_committed { OnceLock::from(None) } else { OnceLock::new() };
        let _watch = site.launch.inputs.as_ref().map(|_| DiskWatch::over_inputs(site.launch.timeout));
        let renames = Renames::watch(site.launch.inputs.iter().flat_map(|inputs| inputs.way.keys()));
        Self { first_commit, digests: Mutex::default(), renames: renames.into() }
    }
}

/// Its calls come in the order in which they stand here. They may wait for a disk, so the agent's loop makes none but
/// `new`.
pub struct Check {
    inputs: Arc<Inputs>,
    config: Arc<Config>,
    accepts_changes: bool,
    is_takeover: bool,
    ranks: Vec<u32>,
    /// The Unix time before which no rank ran.
    began: Duration,
    working_folder: PathBuf,
    folder: Folder,
    memory: Arc<Memory>,
    feed: Option<Arc<Feed>>,
    committed_stdin: OnceLock<Taken>,
    /// The whole list of the commit, from all hosts. It is set before the ranks are welcomed.
    pub committed: OnceLock<HashMap<Name, Digest>>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// This host's list, which only grows, and where each name stands on it.
    items: Vec<Item>,
    positions: HashMap<Name, usize>,
    /// Those that the leader is yet to be offered.
    news: Vec<Entry>,
    /// How many items the cuts up to each safe point hold.
    saved: BTreeMap<u64, usize>,
    /// The commit whose list is being replaced, and this host's part of that list.
    accepted: Option<Commit>,
    replaced: HashMap<Name, Digest>,
    /// Of listing all but code, which the first rank to speak brings about.
    inputs_verdict: Option<Result<(), Error>>,
    /// The files that are listed by their paths, and those of them that must not change while the ranks run.
    listed: HashSet<Stamp>,
    watched: Vec<Input>,
    /// Those in memory, where a write through a map may set no time.
    unstamped: HashMap<Stamp, Digest>,
    /// The code that some rank has reported.
    loaded: HashMap<Name, Stamp>,
    /// Those that the ranks have joined with, each with a process that has it.
    search_paths: HashMap<SearchPath, u32>,
    saved_stdin: Option<Taken>,
    ready_ranks: usize,
    done_ranks: usize,
}

impl State {
    fn add(&mut self, entry: Entry, place: Option<Place>) {
        if self.digest(&entry.name) == Some(&entry.digest) {
            // Code may have moved since the commit.
            let position = self.positions[&entry.name];
            self.items[position] = Item::Entry(entry, place);
        } else {
            self.positions.insert(entry.name.clone(), self.items.len());
            self.news.push(entry.clone());
            self.items.push(Item::Entry(entry, place));
        }
    }

    fn digest(&self, name: &Name) -> Option<&Digest> {
        let Item::Entry(entry, _) = &self.items[*self.positions.get(name)?] else { return None };
        Some(&entry.digest)
    }
}

impl Check {
    /// `None` for a job with no list. Call before the ranks start.
    pub fn new(site: &Site, layout: &Layout, folder: Folder, memory: Arc<Memory>) -> io::Result<Option<Self>> {
        let Some(inputs) = site.launch.inputs.clone() else { return Ok(None) };
        let (config, ranks) = (Arc::new(site.config()), layout.ranks_of(site.machine));
        let is_elsewhere = || !site.shares_launcher() && Layout::home(&config).machine_of[0] != site.machine;
        // Another launcher's first rank on this machine has started the agent.
        let first_rank = site.placed.as_ref().map(|_| std::os::unix::process::parent_id());
        Ok(Some(Self {
            accepts_changes: site.launch.accept_changes,
            is_takeover: layout.members.len() < site.hosts.len(),
            began: first_rank.and_then(system::start_time).unwrap_or_else(unix_time),
            working_folder: std::env::current_dir().unwrap_or_default(),
            feed: if ranks.first() == Some(&0) { Feed::start(is_elsewhere())?.map(Arc::new) } else { None },
            committed_stdin: OnceLock::new(),
            committed: OnceLock::new(),
            state: Mutex::default(),
            inputs,
            config,
            ranks,
            folder,
            memory,
        }))
    }

    /// Rank 0's standard input, if that rank runs here.
    pub fn stdin(&self) -> Option<BorrowedFd<'_>> {
        self.feed.as_ref().map(|feed| feed.file.as_fd())
    }

    /// Holds the inputs against the list in this host's folder, so that a refused launch writes nothing. If that is the
    /// whole list, it returns a check that serves only to do the same for the ranks' code.
    pub fn preview(&self, commit: Commit) -> Result<Option<Self>, Error> {
        if self.accepts_changes || self.memory.first_commit.get().is_some() {
            return Ok(None);
        }
        let preview = Self {
            inputs: self.inputs.clone(),
            config: self.config.clone(),
            ranks: self.ranks.clone(),
            working_folder: self.working_folder.clone(),
            folder: self.folder.clone(),
            memory: self.memory.clone(),
            feed: self.feed.clone(),
            committed_stdin: OnceLock::new(),
            committed: OnceLock::new(),
            state: Mutex::default(),
            ..*self
        };
        let annexes = Annex::all_in(&self.folder, commit);
        let is_whole = annexes.len() == commit.processes as usize;
        // Damage is the survey's affair.
        let Ok(entries) = preview.read_list(Some(commit), annexes.iter()) else { return Ok(None) };
        let _ = preview.committed.set(entries?.into_iter().map(|entry| (entry.name, entry.digest)).collect());
        // Any host's part has all inputs but those of other hosts.
        if self.ranks.is_empty() || !(is_whole || self.inputs.listing.host_inputs.is_empty()) {
            return Ok(None);
        }
        preview.list_inputs_once(&mut preview.state())?;
        // Code that no rank here loads is sought only if these ranks hold its entry.
        *preview.state() = State::default();
        let is_ready = is_whole && preview.read_list(Some(commit), self.own(&annexes)).is_ok();
        Ok(is_ready.then_some(preview))
    }

    /// Takes over the part of the commit's list that this host's ranks hold. Returns it, for the leader.
    pub fn inherit(&self, commit: Option<Commit>, annexes: &[Annex]) -> io::Result<Result<Vec<Entry>, Error>> {
        let is_first = *self.memory.first_commit.get_or_init(|| commit) == commit;
        self.state().accepted = commit.filter(|_| self.accepts_changes && is_first);
        self.read_list(commit, self.own(annexes))
    }

    /// After a change of P, an old rank goes to the new one of the same remainder.
    fn own<'a>(&self, annexes: &'a [Annex]) -> impl Iterator<Item = &'a Annex> {
        annexes.iter().filter(|annex| self.ranks.binary_search(&(annex.rank % self.config.processes)).is_ok())
    }

    fn read_list<'a>(
        &self,
        commit: Option<Commit>,
        annexes: impl Iterator<Item = &'a Annex>,
    ) -> io::Result<Result<Vec<Entry>, Error>> {
        let state = &mut *self.state();
        let parts = match commit.and_then(|commit| stored::read_accepted(&self.folder, commit)) {
            Some(items) => vec![Some(items)],
            None => annexes.map(|annex| Ok(stored::decode(&annex.read()?))).collect::<io::Result<_>>()?,
        };
        if state.accepted.is_none() && parts.contains(&None) {
            return Ok(Err(self.refuse().earlier_release()));
        }
        let explicit = self.inputs.files.iter().filter(|file| file.role == Role::Input);
        let explicit: HashSet<_> = explicit.map(|file| &file.path).collect();
        // Of what is said about standard input, the last counts.
        for item in parts.into_iter().flatten().flatten().rev() {
            match item {
                Item::Entry(Entry { name: Name::Input(path), .. }, _) | Item::Entry(_, Some(Place { path, .. }))
                    if self.inputs.is_output(path.as_ref()) => {}
                // An argument that named no file at the first launch stays off the list, whatever is accepted.
                Item::Entry(ref entry @ Entry { name: Name::Input(ref path), digest: ABSENT }, _)
                    if !explicit.contains(path) =>
                {
                    state.add(entry.clone(), None);
                }
                Item::Entry(old, _) if state.accepted.is_some() => _ = state.replaced.insert(old.name, old.digest),
                Item::Stdin(_) if state.accepted.is_some() => {}
                Item::Entry(entry, place) => state.add(entry, place),
                Item::Stdin(taken) => _ = self.committed_stdin.set(taken),
            }
        }
        Ok(Ok(std::mem::take(&mut state.news)))
    }

    /// Takes a rank's report. `names` has the files of its earlier ones. Returns what is new for the leader.
    pub fn note_code(&self, pid: u32, names: &mut RankCode, code: Vec<Code>) -> Result<Vec<Entry>, Error> {
        let (started, state) = (system::start_time(pid).unwrap_or(self.began), &mut *self.state());
        self.list_inputs_once(state)?;
        for Code { kind, name, path, stamp } in code {
            let whole_path = Path::new(&path);
            let path = whole_path.strip_prefix(&self.working_folder).unwrap_or(whole_path);
            if kind == CodeKind::SearchFolder {
                names.search_path.0.push(path.into());
                continue;
            }
            if self.inputs.is_output(path) {
                continue;
            }
            if whole_path.is_relative() && self.stamp_of(path)? != stamp.ok() {
                return Err(self.refuse().relative_code(path));
            }
            let stamp = stamp.map_err(|number| match io::Error::from_raw_os_error(number) {
                error if error.kind() == io::ErrorKind::NotFound => self.refuse().unknown_code(path),
                error => self.refuse().unreadable(path, &error),
            })?;
            if state.listed.contains(&stamp) {
                // A rank does not read its code again, so an edit matters only to the next attempt.
                state
                    .watched
                    .retain(|file| file.stamp != Some(stamp) || matches!(file.role, Role::Input | Role::HostInput));
                continue;
            }
            // One rank may load two files of one name. The second goes by its path from then on.
            let (name, by_path) =
                (Name::Code(kind, name), Name::Code(kind, Path::new(".").join(path).display().to_string()));
            let name =
                if self.committed().contains_key(&by_path) || names.is_taken(&name, path) { by_path } else { name };
            if state.loaded.insert(name.clone(), stamp) == Some(stamp) && !is_newer(stamp, started) {
                continue;
            }
            // The working folder may lie below one that the user cannot search.
            let from_here = path_from(&self.working_folder, whole_path);
            let path =
                if self.stamp_of(path)?.is_none() && self.stamp_of(&from_here)?.is_some() { &from_here } else { path };
            // In a container, the same path may lead to another file.
            let is_in_container = self.stamp_of(path)? != Some(stamp);
            let reach = |path: &Path| self.reach(is_in_container.then_some(pid), path);
            let is_as_loaded = !self.look(path, || has_turned(whole_path, started, reach))?;
            let digest = self.digest(&reach(path), stamp)?.filter(|_| is_as_loaded && !is_newer(stamp, started));
            let digest = digest.ok_or_else(|| self.refuse().unknown_code(path))?;
            let searched = self.look(path, || names.search_path.end_of(path, reach))?;
            self.list(state, Entry { name, digest }, Some(Place { path: path.into(), is_in_container, searched }))?;
        }
        Ok(self.news(state))
    }

    /// A rank has reported all that it has loaded before it joined. Returns what is new for the leader.
    pub fn note_ready(&self, pid: u32, code: &RankCode) -> Result<Vec<Entry>, Error> {
        let state = &mut *self.state();
        self.list_inputs_once(state)?;
        state.ready_ranks += 1;
        state.search_paths.insert(code.search_path.clone(), pid);
        if state.ready_ranks == self.ranks.len() {
            self.check_unloaded_code(state)?;
            if let Some((feed, committed)) = self.feed.as_ref().zip(self.committed_stdin.get().copied()) {
                feed.compare(committed, self.config.timeout).map_err(|why| self.refuse().stdin(why))?;
            }
            self.check_stdin()?;
        }
        Ok(self.news(state))
    }

    /// Names a change that has been accepted, once.
    pub fn take_notice(&self) -> Option<String> {
        let state = &mut *self.state();
        let has_changed = |(name, old): &(&Name, &Digest)| state.digest(name).is_some_and(|new| new != *old);
        let notice = format!("{} has changed; carrying on anyway", state.replaced.iter().find(has_changed)?.0);
        state.replaced.clear();
        Some(notice)
    }

    /// What a rank's cut must add to its annex: all that no cut of this host up to that safe point holds.
    pub fn annex(&self, rank: u32, safe_point: u64, stored_bytes: u64) -> Result<Vec<u8>, Error> {
        let (state, mut annex) =
            (&mut *self.state(), if stored_bytes == 0 { stored::HEADING.into() } else { Vec::new() });
        let saved = state.saved.range(..=safe_point).map(|(_, count)| *count).max().unwrap_or(0);
        if saved < state.items.len() {
            state.items[saved..].iter().for_each(|item| stored::push(&mut annex, item));
            state.saved.insert(safe_point, state.items.len());
        }
        if rank == 0
            && let Some(taken) = self.taken_stdin()?
            && state.saved_stdin.replace(taken) != Some(taken)
        {
            stored::push(&mut annex, &Item::Stdin(taken));
        }
        Ok(annex)
    }

    /// Fails unless all that the ranks have read so far is what the list says. Call before each vote.
    pub fn check_inputs(&self) -> Result<(), Error> {
        let watched = self.state().watched.clone();
        for file in &watched {
            let path = Path::new(&file.path);
            if self.stamp_of(path)? != file.stamp {
                return Err(self.refuse().edited(path));
            }
            let unstamped = file.stamp.and_then(|stamp| Some((stamp, *self.state().unstamped.get(&stamp)?)));
            if let Some((stamp, digest)) = unstamped
                && Digests::default()
                    .of(path, stamp, &self.folder)
                    .map_err(|error| self.refuse().unreadable(path, &error))?
                    != Some(digest)
            {
                return Err(self.refuse().edited(path));
            }
        }
        let mut gains = self.inputs.gains();
        while let Some((folder, gain)) = self.folder.counted(|| gains.next()) {
            if let Some(file) = gain.map_err(|error| self.refuse().unreadable(folder, &error))? {
                return Err(self.refuse().edited(file.as_ref()));
            }
        }
        let renamed = self.memory.renames.lock().expect("nobody panics with it locked").so_far();
        for (step, stamp) in &self.inputs.way {
            if (renamed.contains(step) || self.look(step.as_ref(), || has_moved(step.as_ref(), *stamp))?)
                && let Some(file) = watched.iter().find(|file| way_to(file.path.as_ref()).contains(Path::new(step)))
            {
                return Err(self
                    .refuse()
                    .edited(format!("the way to {}, at {},", file.path.display(), step.display()).as_ref()));
            }
        }
        Ok(())
    }

    /// A rank has finished. Its result may rest on what it has read since the last vote.
    pub fn note_done(&self) -> Result<(), Error> {
        let mut state = self.state();
        state.done_ranks += 1;
        if state.done_ranks < self.ranks.len() {
            return Ok(());
        }
        let taken = self.taken_stdin()?.map(Item::Stdin);
        let accepted =
            state.accepted.map(|commit| (commit, state.items.iter().cloned().chain(taken).collect::<Vec<_>>()));
        drop(state);
        self.check_inputs()?;
        // Without the file, the change must only be accepted again.
        let _ = accepted.map(|(commit, items)| stored::write_accepted(&self.folder, commit, &items));
        Ok(())
    }

    /// Fails if rank 0 has read a standard input that must not count. That may lie behind a rank's own error.
    pub fn check_stdin(&self) -> Result<(), Error> {
        self.taken_stdin().map(drop)
    }

    fn list_inputs_once(&self, state: &mut State) -> Result<(), Error> {
        let verdict = state.inputs_verdict.take().unwrap_or_else(|| self.list_inputs(state));
        state.inputs_verdict.insert(verdict).clone()
    }

    fn list_inputs(&self, state: &mut State) -> Result<(), Error> {
        let mut entries = Vec::new();
        for file in &self.inputs.files {
            entries.extend(self.hash_input(state, file)?);
        }
        state.watched.extend(self.inputs.folders.iter().cloned());
        let (listing, Config { machine, processes, .. }) = (&self.inputs.listing, &*self.config);
        let variables =
            listing.env.iter().filter(|name| *name != HASH_SEED).map(|name| (name.clone(), std::env::var_os(name)));
        for (name, value) in variables.chain([(HASH_SEED.into(), Some(hash_seed().into()))]) {
            let digest = value.map_or(ABSENT, |value| shorten(blake3::hash(value.as_bytes())));
            entries.push(Entry { name: Name::Variable(name), digest });
        }
        let names: HashSet<_> = entries.iter().map(|entry| &entry.name).collect();
        let is_left_out = |(name, digest): &(&Name, &Digest)| match name {
            Name::Code(..) | Name::Ranks { .. } => false,
            Name::Input(_) if **digest == ABSENT => false,
            Name::HostInput { machine: other, .. } if other != machine => false,
            _ => !names.contains(name),
        };
        if let Some((name, _)) = self.committed().iter().find(is_left_out) {
            return Err(self.refuse().changed(format_args!("{name} is gone, or is no longer named")));
        }
        if let Some(name) = names.iter().find(|name| self.is_resuming() && !self.committed().contains_key(name)) {
            return Err(self.refuse().changed(format_args!("{name} is new to the job")));
        }
        if !listing.host_inputs.is_empty() {
            let digest = shorten(blake3::hash(&wire::encode(&self.ranks)));
            entries.push(Entry { name: Name::Ranks { machine: *machine, processes: *processes }, digest });
        }
        entries.into_iter().try_for_each(|entry| self.list(state, entry, None))
    }

    /// `None` for an argument that stays off the list.
    fn hash_input(&self, state: &mut State, file: &Input) -> Result<Option<Entry>, Error> {
        let (path, machine, machines) = (file.path.clone(), self.config.machine, self.config.machines());
        let name = match file.role {
            Role::Command => Name::Command,
            Role::Input | Role::Argument => Name::Input(path),
            Role::HostInput => Name::HostInput { path, machine, machines },
        };
        match (file.role, self.committed().get(&name), file.stamp) {
            (Role::Argument, Some(&ABSENT), _) => return Ok(None),
            (Role::Argument, _, None) if self.is_resuming() => return Ok(None),
            (.., None) => {
                state.watched.extend((file.role == Role::HostInput).then(|| file.clone()));
                return Ok(Some(Entry { name, digest: ABSENT }));
            }
            _ => {}
        }
        let (path, edited) = (Path::new(&file.path), || self.refuse().edited(file.path.as_ref()));
        let is_what_ranks_read = |now: &Stamp| match file.stamp == Some(*now) {
            // Ranks that another launcher has started ran before the launch's look.
            true => self.config.placed.is_none() || !is_newer(*now, self.began),
            // It may have got its old bytes again between two attempts, which the commit's digest will show.
            false => self.is_resuming() && !is_newer(*now, self.began),
        };
        let stamp = self.stamp_of(path)?.filter(is_what_ranks_read).ok_or_else(edited)?;
        let digest = self.digest(path, stamp)?.ok_or_else(edited)?;
        state.listed.insert(stamp);
        if file.role != Role::Command && self.folder.counted(|| system::is_in_memory(path)) {
            state.unstamped.insert(stamp, digest);
        }
        state.watched.push(Input { stamp: Some(stamp), ..file.clone() });
        Ok(Some(Entry { name, digest }))
    }

    fn list(&self, state: &mut State, entry: Entry, place: Option<Place>) -> Result<(), Error> {
        let Entry { name, digest } = &entry;
        let title = || match (&place, self.inputs.files.iter().find(|file| file.role == Role::Command)) {
            (Some(place), _) if !place.is_in_container => place.path.display().to_string(),
            (None, Some(command)) if *name == Name::Command => format!("{name} {}", command.path.display()),
            _ => name.to_string(),
        };
        match (self.committed().get(name), state.digest(name)) {
            (Some(old), _) if old != digest => Err(self.refuse().changed(format_args!("{} has changed", title()))),
            (None, _) if self.is_resuming() && matches!(name, Name::Code(CodeKind::Program, _)) => {
                Err(self.refuse().changed(format_args!("{name} is new to the job")))
            }
            (_, Some(other)) if other != digest => Err(self.refuse().ranks_differ(name)),
            _ => {
                state.add(entry, place);
                Ok(())
            }
        }
    }

    /// A resumed rank skips the steps that loaded some code.
    fn check_unloaded_code(&self, state: &State) -> Result<(), Error> {
        state.items.iter().try_for_each(|item| match item {
            Item::Entry(entry, Some(place)) if !state.loaded.contains_key(&entry.name) => {
                self.find_unloaded(state, entry.digest, place)
            }
            _ => Ok(()),
        })
    }

    /// Looks where the ranks would load it from now, or else where it was.
    fn find_unloaded(&self, state: &State, digest: Digest, place: &Place) -> Result<(), Error> {
        let (old, mut other) = (Path::new(&place.path), None);
        for (search_path, pid) in &state.search_paths {
            let reach = |path: &Path| self.reach(place.is_in_container.then_some(*pid), path);
            let searched = place.searched.as_ref().map(|end| self.look(old, || search_path.find(end.as_ref(), reach)));
            let found = match searched.transpose()?.flatten() {
                None => self.stamp_of(&reach(old))?.map(|stamp| (old.into(), stamp)),
                found => found,
            };
            match found {
                Some((path, stamp)) if self.digest(&reach(&path), stamp)? == Some(digest) => return Ok(()),
                found => other = other.or(found),
            }
        }
        Err(match other {
            Some((path, _)) => self.refuse().changed(format_args!("{} has changed", path.display())),
            // This kind makes the others wait for the host that is away.
            None if self.is_takeover => Error::new(ErrorKind::Limit, format!("a host lacks {}", old.display())),
            None => self.refuse().changed(format_args!("{}, which an earlier step loaded, is gone", old.display())),
        })
    }

    /// The agent's path for a rank's, if that is in the container of this process.
    fn reach(&self, container: Option<u32>, path: &Path) -> PathBuf {
        let Some(pid) = container else { return path.into() };
        Path::new(&format!("/proc/{pid}/root")).iter().chain(self.working_folder.join(path).iter().skip(1)).collect()
    }

    /// The leader hears a host's first list in one piece.
    fn news(&self, state: &mut State) -> Vec<Entry> {
        if state.ready_ranks < self.ranks.len() { Vec::new() } else { std::mem::take(&mut state.news) }
    }

    fn taken_stdin(&self) -> Result<Option<Taken>, Error> {
        let taken = self.feed.as_ref().map(|feed| feed.taken(self.committed_stdin.get().copied()));
        taken.unwrap_or(Ok(None)).map_err(|why| self.refuse().stdin(why))
    }

    fn refuse(&self) -> Refusals<'_> {
        Refusals(&self.config)
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nobody panics with it locked")
    }

    fn committed(&self) -> &HashMap<Name, Digest> {
        self.committed.get().expect("ranks speak only after their welcome")
    }

    /// Whether there is a list to compare with. Every list has this variable.
    fn is_resuming(&self) -> bool {
        self.committed().contains_key(&Name::Variable(HASH_SEED.into()))
    }

    fn stamp_of(&self, path: &Path) -> Result<Option<Stamp>, Error> {
        self.look(path, || stamp_of(path))
    }

    fn look<T>(&self, path: &Path, look: impl FnOnce() -> io::Result<T>) -> Result<T, Error> {
        self.folder.counted(look).map_err(|error| self.refuse().unreadable(path, &error))
    }

    fn digest(&self, path: &Path, stamp: Stamp) -> Result<Option<Digest>, Error> {
        let mut digests = self.memory.digests.lock().expect("nobody panics with it locked");
        match patiently(|| digests.of(path, stamp, &self.folder)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            digest => digest.map_err(|error| self.refuse().unreadable(path, &error)),
        }
    }
}

/// What one rank has reported.
#[derive(Default)]
pub struct RankCode {
    /// The names under which it has loaded code, each with its path. A host may have hundreds of ranks with thousands
    /// of modules each, so both are hashed.
    paths: HashMap<u64, u64>,
    search_path: SearchPath,
}

impl RankCode {
    /// Whether the name has been given to another path. If it is free, this path takes it.
    fn is_taken(&mut self, name: &Name, path: &Path) -> bool {
        let (name, path) = (self.paths.hasher().hash_one(name), self.paths.hasher().hash_one(path.as_os_str()));
        *self.paths.entry(name).or_insert(path) != path
    }
}
