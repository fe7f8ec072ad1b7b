//! One host's part of the list in one attempt: what goes on it, and what is refused.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::hash::BuildHasher;
use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::Duration;

use hashferry_control::{Code, CodeKind, Stamp, wire};

use super::hashing::{Digests, is_newer, shorten, stamp_of, unix_time};
use super::inputs::{HASH_SEED, Input, Inputs, Role, hash_seed};
use super::refusals::Refusals;
use super::stdin::{Feed, Taken};
use super::stored::{self, Item};
use super::way::{has_moved, links_to, way_to};
use super::{ABSENT, Digest, Entry, Name};
use crate::protocol::{Config, Layout};
use crate::site::Site;
use crate::store::{Annex, Commit, Folder};
use crate::{Error, system};

/// What an agent keeps from one attempt to the next.
pub struct Memory {
    /// The commit that the launch has found. A change is accepted against this one only.
    first_commit: OnceLock<Option<Commit>>,
    digests: Mutex<Digests>,
}

impl Memory {
    pub fn new(site: &Site) -> Self {
        // An agent that is started again in mid-launch cannot tell which commit that was.
        let first_commit = if site.has_committed { OnceLock::from(None) } else { OnceLock::new() };
        Self { first_commit, digests: Mutex::default() }
    }
}

/// Its calls come in the order in which they stand here. They may wait for a disk, so the agent's loop makes none but
/// `new`.
pub struct Check {
    inputs: Arc<Inputs>,
    config: Arc<Config>,
    accepts_changes: bool,
    ranks: Vec<u32>,
    /// The Unix time before which no rank ran.
    began: Duration,
    working_folder: PathBuf,
    folder: Folder,
    memory: Arc<Memory>,
    feed: Option<Feed>,
    committed_stdin: OnceLock<Taken>,
    /// The whole list of the commit, from all hosts. It is set before the ranks are welcomed.
    pub committed: OnceLock<HashMap<Name, Digest>>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// This host's list, which only grows, and the digest of each name on it.
    items: Vec<Item>,
    digests: HashMap<Name, Digest>,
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
    /// The code that some rank has reported.
    loaded: HashMap<Name, Stamp>,
    saved_stdin: Option<Taken>,
    ready_ranks: usize,
    done_ranks: usize,
}

impl State {
    fn add(&mut self, entry: Entry, path: Option<&Path>) {
        if self.digests.insert(entry.name.clone(), entry.digest) != Some(entry.digest) {
            self.news.push(entry.clone());
            self.items.push(Item::Entry(entry, path.map(Into::into)));
        }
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
            began: first_rank.and_then(system::start_time).unwrap_or_else(unix_time),
            working_folder: std::env::current_dir().unwrap_or_default(),
            feed: if ranks.first() == Some(&0) { Feed::start(is_elsewhere())? } else { None },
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
        self.feed.as_ref().map(|feed| feed.pipe.as_fd())
    }

    /// Takes over the part of the commit's list that this host's ranks hold. Returns it, for the leader.
    pub fn inherit(&self, commit: Option<Commit>, annexes: &[Annex]) -> io::Result<Result<Vec<Entry>, Error>> {
        let is_first = *self.memory.first_commit.get_or_init(|| commit) == commit;
        let state = &mut *self.state();
        state.accepted = commit.filter(|_| self.accepts_changes && is_first);
        // After a change of P, an old rank goes to the new one of the same remainder.
        let own =
            annexes.iter().filter(|annex| self.ranks.binary_search(&(annex.rank % self.config.processes)).is_ok());
        let parts = match commit.and_then(|commit| stored::read_accepted(&self.folder, commit)) {
            Some(items) => vec![Some(items)],
            None => own.map(|annex| Ok(stored::decode(&annex.read()?))).collect::<io::Result<_>>()?,
        };
        if state.accepted.is_none() && parts.contains(&None) {
            return Ok(Err(self.refuse().earlier_release()));
        }
        let explicit = self.inputs.files.iter().filter(|file| file.role == Role::Input);
        let explicit: HashSet<_> = explicit.map(|file| &file.path).collect();
        // Of what is said about standard input, the last counts.
        for item in parts.into_iter().flatten().flatten().rev() {
            match item {
                Item::Entry(Entry { name: Name::Input(path), .. }, _) | Item::Entry(_, Some(path))
                    if self.inputs.is_output(path.as_ref()) => {}
                // An argument that named no file at the first launch stays off the list, whatever is accepted.
                Item::Entry(ref entry @ Entry { name: Name::Input(ref path), digest: ABSENT }, _)
                    if !explicit.contains(path) =>
                {
                    state.add(entry.clone(), None);
                }
                Item::Entry(old, _) if state.accepted.is_some() => _ = state.replaced.insert(old.name, old.digest),
                Item::Stdin(_) if state.accepted.is_some() => {}
                Item::Entry(entry, path) => state.add(entry, path.as_ref().map(Path::new)),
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
            // So a copy of the project has its own file.
            let path = whole_path.strip_prefix(&self.working_folder).unwrap_or(whole_path);
            if self.inputs.is_output(path) {
                continue;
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
            // In a container, the same path may lead to another file.
            let inside = Path::new(&format!("/proc/{pid}/root")).join(whole_path.strip_prefix("/").unwrap_or(path));
            let outside = (self.stamp_of(path)? == Some(stamp)).then_some(path);
            let links = outside.into_iter().flat_map(links_to);
            let is_as_loaded = self.folder.counted(|| !links.chain([stamp]).any(|stamp| is_newer(stamp, started)));
            let digest = self.digest(outside.unwrap_or(&inside), stamp)?.filter(|_| is_as_loaded);
            let digest = digest.ok_or_else(|| self.refuse().unknown_code(path))?;
            self.list(state, Entry { name, digest }, outside)?;
        }
        Ok(self.news(state))
    }

    /// A rank has reported all that it has loaded before it joined. Returns what is new for the leader.
    pub fn note_ready(&self) -> Result<Vec<Entry>, Error> {
        let state = &mut *self.state();
        self.list_inputs_once(state)?;
        state.ready_ranks += 1;
        if state.ready_ranks == self.ranks.len() {
            self.check_unloaded_code(state)?;
            if let Some((feed, committed)) = self.feed.as_ref().zip(self.committed_stdin.get().copied()) {
                feed.compare(committed, self.config.timeout).map_err(|why| self.refuse().stdin(why))?;
            }
        }
        Ok(self.news(state))
    }

    /// Names a change that has been accepted, once.
    pub fn take_notice(&self) -> Option<String> {
        let state = &mut *self.state();
        let has_changed = |(name, old): &(&Name, &Digest)| state.digests.get(name).is_some_and(|new| new != *old);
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
            if self.stamp_of(file.path.as_ref())? != file.stamp {
                return Err(self.refuse().edited(file.path.as_ref()));
            }
        }
        for (step, stamp) in &self.inputs.way {
            if self.folder.counted(|| has_moved(step.as_ref(), *stamp))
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
        state.watched.push(Input { stamp: Some(stamp), ..file.clone() });
        Ok(Some(Entry { name, digest }))
    }

    fn list(&self, state: &mut State, entry: Entry, path: Option<&Path>) -> Result<(), Error> {
        let Entry { name, digest } = &entry;
        let title = || match (path, self.inputs.files.iter().find(|file| file.role == Role::Command)) {
            (Some(path), _) => path.display().to_string(),
            (None, Some(command)) if *name == Name::Command => format!("{name} {}", command.path.display()),
            (None, _) => name.to_string(),
        };
        match (self.committed().get(name), state.digests.get(name)) {
            (Some(old), _) if old != digest => Err(self.refuse().changed(format_args!("{} has changed", title()))),
            (None, _) if self.is_resuming() && matches!(name, Name::Code(CodeKind::Program, _)) => {
                Err(self.refuse().changed(format_args!("{name} is new to the job")))
            }
            (_, Some(other)) if other != digest => Err(self.refuse().ranks_differ(name)),
            _ => {
                state.add(entry, path);
                Ok(())
            }
        }
    }

    /// A resumed rank skips the steps that loaded some code. Code that is not at its old path is compared when it is loaded.
    fn check_unloaded_code(&self, state: &State) -> Result<(), Error> {
        for item in &state.items {
            if let Item::Entry(Entry { name, digest }, Some(path)) = item
                && !state.loaded.contains_key(name)
                && let Some(stamp) = self.stamp_of(path.as_ref())?
                && self.digest(path.as_ref(), stamp)? != Some(*digest)
            {
                return Err(self.refuse().changed(format_args!("{} has changed", path.display())));
            }
        }
        Ok(())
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
        self.folder.counted(|| stamp_of(path)).map_err(|error| self.refuse().unreadable(path, &error))
    }

    fn digest(&self, path: &Path, stamp: Stamp) -> Result<Option<Digest>, Error> {
        match self.memory.digests.lock().expect("nobody panics with it locked").of(path, stamp, &self.folder) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            digest => digest.map_err(|error| self.refuse().unreadable(path, &error)),
        }
    }
}

/// The names under which one rank has loaded code, each with its path. A host may have hundreds of ranks with thousands
/// of modules each, so both are hashed.
#[derive(Default)]
pub struct RankCode(HashMap<u64, u64>);

impl RankCode {
    /// Whether the name has been given to another path. If it is free, this path takes it.
    fn is_taken(&mut self, name: &Name, path: &Path) -> bool {
        let (name, path) = (self.0.hasher().hash_one(name), self.0.hasher().hash_one(path.as_os_str()));
        *self.0.entry(name).or_insert(path) != path
    }
}
