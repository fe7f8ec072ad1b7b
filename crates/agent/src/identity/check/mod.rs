//! One host's part of the list in one attempt: what goes on it, and what is refused.

mod changes;
mod commit;
mod decks;
mod files;
mod left;
mod links;
mod listings;
mod looks;
mod own;
mod ranks;
mod reads;
mod roots;
mod starts;
mod unloaded;
mod watch;
mod writers;

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::path::{Path, PathBuf};
use std::sync::mpsc::Sender;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, OnceLock};
use std::time::Duration;

use hashferry_control::Stamp;
use hashferry_protocol::{Config, Layout};
use hashferry_store::{Commit, Folder};

use self::changes::{Kept, Try};
use self::own::Bond;
use self::ranks::Rank;
pub use self::reads::by_path;
use self::watch::Watched;
use self::writers::Roll;
use super::events::FolderEvents;
use super::former::Listed;
use super::hashing::{Digests, patiently, stamp_of, unix_time};
use super::inputs::{HASH_SEED, Inputs, Role};
use super::notes::{Handed, Mark, Note, Start, Write};
use super::opens::Named;
use super::place::{Place, SearchPath};
use super::refusals::Refusals;
use super::stdin::{BadStdin, Feed, Taken};
use super::stored::Item;
use super::{ABSENT, Digest, Entry, GONE, Name, lock};
use crate::site::Site;
use crate::system::container;
use crate::{DiskWatch, Error, Pace, system};

/// What an agent keeps from one attempt to the next.
#[derive(Default)]
pub struct Memory {
    /// The commit that the launch has found. A change is accepted against no later one.
    first_commit: OnceLock<Option<Commit>>,
    digests: Mutex<Digests>,
    /// What all hosts had loaded before the launch's first commit. A host that takes their ranks must have it too.
    uncommitted_code: Mutex<HashMap<Name, Digest>>,
    events: Mutex<FolderEvents>,
    /// The writes of this host's ranks that its folder does not hold.
    unsaved_writes: Mutex<HashMap<Mark, Write>>,
    /// Those that the leader has told of.
    heard_writes: Mutex<HashSet<Mark>>,
    /// Whether the launch had committed when this host first took part. It then has no change to accept.
    came_late: OnceLock<bool>,
}

impl Memory {
    pub fn new(site: &Site) -> Self {
        // An agent that is started again in mid-launch cannot tell which commit that was.
        let first_commit = if site.has_committed { OnceLock::from(None) } else { OnceLock::new() };
        let _watch = site.launch.inputs.as_ref().map(|_| DiskWatch::over_inputs(site.launch.timeout));
        let events = site.launch.inputs.as_deref().map(FolderEvents::watch).unwrap_or_default();
        Self { first_commit, events: events.into(), ..Self::default() }
    }

    /// Call before each attempt, with the leader's word.
    pub fn note_attempt(&self, has_launch_committed: bool) {
        self.came_late.get_or_init(|| has_launch_committed);
    }

    /// The job goes back beyond the first if a local save is lost.
    fn is_of_earlier_launch(&self, commit: Option<Commit>) -> bool {
        commit <= *self.first_commit.get_or_init(|| commit)
    }
}

/// An attempt calls `preview` and `inherit`, then `note_ready` for each rank, `annex` and `check_inputs`
/// for each commit, and at last `note_done` and `conclude`.
/// They may wait for a disk, so the agent's loop makes no call but `new`, `hear` and `remember`.
pub struct Check {
    inputs: Arc<Inputs>,
    config: Arc<Config>,
    accepts_changes: bool,
    commits: bool,
    is_preview: bool,
    /// Takes what is new on this host's list.
    tell_leader: Box<dyn Fn(Vec<Entry>) + Send + Sync>,
    /// Keeps the thread alive that reads the ranks' logs.
    follower: Mutex<Option<Sender<()>>>,
    roll: Mutex<Roll>,
    has_heard: Condvar,
    is_takeover: bool,
    ranks: Vec<u32>,
    /// The Unix time before which no rank ran.
    began: Duration,
    working_folder: PathBuf,
    folder: Folder,
    /// The real paths of the one that holds it, and of all machines' folders there, which may be links.
    state_folders: OnceLock<(Option<PathBuf>, Vec<PathBuf>)>,
    memory: Arc<Memory>,
    feed: Option<Arc<Feed>>,
    /// What the commit has taken, or what has been accepted in its place.
    committed_stdin: Mutex<Option<Taken>>,
    /// An earlier attempt of this launch has got past all comparisons.
    has_run: bool,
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
    /// The P of the commit that the attempt starts from, or 0.
    committed_processes: u32,
    /// Whether this launch has made that commit.
    is_own_commit: bool,
    /// The Unix time at which this host last wrote to that commit's files.
    committed_at: Option<Duration>,
    /// The commit whose list is being replaced, and this host's part of that list.
    accepted: Option<Commit>,
    replaced: HashMap<Name, Digest>,
    replaced_code: Vec<(Entry, Place)>,
    has_told_of_change: bool,
    /// The attempt's counter.
    epoch: u64,
    /// Of listing all but code, which the first rank to speak brings about.
    inputs_verdict: Option<Result<(), Error>>,
    /// Of reading the ranks' logs.
    refusal: Option<Error>,
    /// That for a file which is new at a rank's start. Any other says more, so this one waits.
    surprise: Option<Error>,
    /// The files that the launch names.
    listed: HashSet<Stamp>,
    /// All that must not change while the ranks run.
    watched: BTreeMap<PathBuf, Watched>,
    /// The files that some rank has read.
    loaded: HashMap<Name, Digest>,
    /// The places of those that the commit has for this host, and of those that it lacked at the start.
    inherited_paths: HashSet<PathBuf>,
    newcomers: HashMap<Digest, Place>,
    /// The commit's digests of the inputs that ranks load under one name.
    namesakes: HashMap<Name, Vec<Digest>>,
    /// Those that the ranks have joined with, each with a process that has it.
    search_paths: HashMap<SearchPath, u32>,
    /// The digests that hosts have accepted for code which they had not loaded, by the name under which a rank would.
    unloaded: HashMap<Name, Vec<Digest>>,
    /// Whether the list is one that this host has accepted while it ran just the same ranks.
    has_accepted_for_its_ranks: bool,
    /// If it ran others, this is the code that the commit has for these. It must find that where it was accepted.
    earlier_code: HashMap<Name, Place>,
    ranks: BTreeMap<u32, Rank>,
    /// What the commit says that each rank was handed, and what an earlier release's adds to that.
    committed_decks: HashMap<u32, Handed>,
    former_decks: HashMap<u32, Listed>,
    committed_starts: HashMap<u32, Start>,
    /// Those that the user is yet to be given.
    notices: Vec<String>,
    /// What this host's ranks have written in this attempt, each with whether a wrapper was the last to do so.
    made: HashMap<Mark, bool>,
    /// The same for the links that they have made.
    links: HashMap<PathBuf, bool>,
    /// What they have written in any attempt, and when.
    writes: HashMap<Mark, Write>,
    /// Those that the folder's file lacks, and how many records that has if this attempt has written it.
    unsaved_writes: HashSet<Mark>,
    saved_writes: Option<usize>,
    /// The marks that other hosts have asked for, and that this one does not have so far.
    questions: HashSet<Mark>,
    /// By rank and thread.
    tries: HashMap<(u32, u32), Try>,
    /// By their real paths.
    kept: HashMap<PathBuf, Kept>,
    /// Files of the job's own that it has added to after somebody else's edit.
    spoiled: HashSet<PathBuf>,
    /// The files to look at once all ranks have ended, and how many have.
    left_paths: BTreeSet<PathBuf>,
    ended_ranks: usize,
    /// False if an agent may have died before it had recorded the names that its ranks made last.
    knows_all_names: bool,
    /// The files of its own that the job has removed. Until then it may make one again, and its agent die unaware.
    removed: HashSet<Mark>,
    formerly_made: HashSet<u32>,
    notes: HashMap<PathBuf, (Note, Bond)>,
    committed_notes: HashMap<PathBuf, Note>,
    /// The paths whose notes have changed since the last cut, and those that have one in some cut.
    unsaved_notes: BTreeSet<PathBuf>,
    saved_notes: HashSet<Mark>,
    /// The files that have come or gone while the ranks looked.
    signals: HashSet<Mark>,
    inherited_stdin: Option<Taken>,
    saved_stdin: Option<Taken>,
    final_stdin: Option<Taken>,
    /// Whether all ranks have joined, and whether all have finished.
    has_started: bool,
    has_ended: bool,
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

    /// Adds a name that says all by being there.
    fn mark(&mut self, name: Name) {
        self.add(Entry { name, digest: ABSENT }, None);
    }

    fn item(&self, name: &Name) -> Option<&Item> {
        self.positions.get(name).map(|position| &self.items[*position])
    }

    fn digest(&self, name: &Name) -> Option<&Digest> {
        let Item::Entry(entry, _) = self.item(name)? else { return None };
        Some(&entry.digest)
    }
}

impl Check {
    /// `None` for a job with no list. Call before the ranks start.
    pub fn new(
        site: &Site,
        layout: &Layout,
        folder: Folder,
        memory: Arc<Memory>,
        tell_leader: impl Fn(Vec<Entry>) + Send + Sync + 'static,
    ) -> io::Result<Option<Self>> {
        let Some(inputs) = site.launch.inputs.clone() else { return Ok(None) };
        let (config, ranks) = (Arc::new(site.config()), layout.ranks_of(site.machine));
        let is_elsewhere = || !site.shares_launcher() && Layout::home(&config).machine_of[0] != site.machine;
        // Another launcher's first rank on this machine has started the agent.
        let first_rank = site.placed.as_ref().map(|_| std::os::unix::process::parent_id());
        Ok(Some(Self {
            accepts_changes: site.launch.accept_changes,
            commits: site.launch.pace != Pace::Never,
            is_preview: false,
            tell_leader: Box::new(tell_leader),
            follower: Mutex::default(),
            roll: Roll::among(BTreeSet::from_iter(&layout.machine_of).len()).into(),
            has_heard: Condvar::new(),
            is_takeover: !layout.is_whole(),
            began: first_rank.and_then(system::start_time).unwrap_or_else(unix_time),
            working_folder: std::env::current_dir().unwrap_or_default(),
            feed: if ranks.first() == Some(&0) {
                Feed::start(is_elsewhere(), inputs.withheld_stdin.clone())?.map(Arc::new)
            } else {
                None
            },
            committed_stdin: Mutex::default(),
            has_run: site.has_committed,
            committed: OnceLock::new(),
            state_folders: OnceLock::new(),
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

    /// What rank 0 had read of it when it was done, if that rank runs here.
    pub fn final_stdin(&self) -> Option<Taken> {
        self.state().final_stdin
    }

    /// Whether rank 0 may need this host's standard input again.
    pub fn has_stdin(&self) -> bool {
        self.feed.as_ref().is_some_and(|feed| feed.may_be_needed())
    }

    /// Whether ranks are to be started with a tracer.
    pub fn wants_tracer(&self) -> bool {
        self.inputs.wants_tracer()
    }

    /// A rank has joined, and waits for the start.
    #[inline(never)]
    pub fn note_ready(&self, pid: u32, rank: u32) -> Result<(), Error> {
        let state = &mut *self.state();
        self.list_inputs_once(state)?;
        let own = self.meet(pid, rank)?;
        state.search_paths.insert(own.search_path.clone(), pid);
        state.ranks.insert(rank, own);
        if state.ranks.len() == self.ranks.len() {
            self.judge_start(state)?;
            self.compare_stdin(state.accepted.is_some(), state.inherited_stdin)?;
            self.check_stdin()?;
            self.offer(state);
        }
        Ok(())
    }

    /// Lists all that a rank has read by now. Call before a cut or a result of that rank has any effect.
    fn note_progress(&self, state: &mut State, rank: u32) -> Result<(), Error> {
        if state.refusal.is_some() || state.ranks.get(&rank).is_some_and(Rank::has_news) {
            self.catch_up(state)?;
        }
        self.with_ranks(state, |state, ranks| ranks.get_mut(&rank).map_or(Ok(()), |own| self.list_misses(state, own)))?;
        self.offer(state);
        Ok(())
    }

    /// A rank's process has ended. The next attempt must know what it has written.
    pub fn note_exit(&self) -> Result<(), Error> {
        // A refusal that only this has brought about concerns work that is lost anyway, or the next vote finds it.
        let _ = self.catch_up(&mut self.state());
        self.check_stdin()
    }

    /// Each is given once.
    pub fn take_notices(&self) -> Vec<String> {
        let accepted = self.name_accepted_change();
        accepted.into_iter().chain(std::mem::take(&mut self.state().notices)).collect()
    }

    fn name_accepted_change(&self) -> Option<String> {
        let mut state = Some(self.state()).filter(|state| !state.replaced.is_empty() && !state.has_told_of_change)?;
        let stdin = state.inherited_stdin.zip(*lock(&self.committed_stdin)).filter(|(old, now)| old != now);
        let notice = state.items.iter().find_map(|item| {
            let Item::Entry(Entry { name, digest }, _) = item else { return None };
            state.replaced.get(&name.once_loaded()).filter(|old| *old != digest)?;
            Some(name.to_string())
        });
        let changed = notice.or(stdin.map(|_| "standard input".into()))?;
        state.has_told_of_change = true;
        Some(format!("{changed} has changed; carrying on anyway"))
    }

    /// A rank has finished. Its result may rest on what it has read since the last vote.
    #[inline(never)]
    pub fn note_done(&self, rank: u32) -> Result<(), Error> {
        let mut state = self.state();
        self.note_progress(&mut state, rank)?;
        state.ranks.entry(rank).and_modify(|own| own.is_done = true);
        if !state.ranks.values().all(|own| own.is_done) {
            return Ok(());
        }
        self.check_own_files(&mut state, true)?;
        self.check_looks(&mut state, true)?;
        state.final_stdin = self.taken_stdin()?;
        drop(state);
        self.check_inputs()?;
        self.state().has_ended = true;
        Ok(())
    }

    /// The attempt is over. It takes what the hosts had agreed on, and waits for no disk.
    pub fn remember(&self, list: impl FnOnce() -> Vec<Entry>) {
        lock(&self.follower).take();
        self.end_roll();
        if self.committed.get().is_some() && !self.is_resuming() {
            let code = list().into_iter().filter(|entry| matches!(entry.name, Name::Code(..) | Name::Origin(..)));
            lock(&self.memory.uncommitted_code).extend(code.map(|entry| (entry.name, entry.digest)));
        }
    }

    /// Fails if rank 0 has read a standard input that must not count. That may lie behind a rank's own error.
    pub fn check_stdin(&self) -> Result<(), Error> {
        self.taken_stdin().map(drop)
    }

    fn list(&self, state: &mut State, entry: Entry, place: Option<Place>) -> Result<(), Error> {
        let Entry { name, digest } = &entry;
        let title = || match (&place, self.inputs.files.iter().find(|file| file.role == Role::Command)) {
            (Some(place), _) if !place.is_in_container => place.path.display().to_string(),
            (None, Some(command)) if *name == Name::Command => format!("{name} {}", command.path.display()),
            _ => name.to_string(),
        };
        // One host may have found a file gone that another has accepted.
        let unloaded = || {
            let all = state.unloaded.get(name)?;
            all.iter().find(|old| *old != digest && (**old != GONE || all.len() == 1))
        };
        let namesake = || state.namesakes.get(name).filter(|old| !old.contains(digest))?.first();
        let uncommitted = lock(&self.memory.uncommitted_code).get(name).copied();
        match (self.committed().get(name).or_else(unloaded).or_else(namesake), state.digest(name)) {
            (Some(old), _) if old != digest => Err(self.refuse().changed(format_args!("{} has changed", title()))),
            _ if uncommitted.is_some_and(|old| old != *digest) => Err(self.refuse().differs_from_before(title())),
            (_, Some(other)) if other != digest => Err(self.refuse().ranks_differ(name)),
            _ => {
                // With no new commit, only the leader's list can bring a place to a host that takes these ranks later.
                state.news.extend(state.accepted.and(place.as_ref()).map(|place| place.share(&entry)));
                state.add(entry, place);
                Ok(())
            }
        }
    }

    /// The state stays locked meanwhile, so no cut can overtake the entries that it rests on.
    fn offer(&self, state: &mut State) {
        if !state.news.is_empty() {
            (self.tell_leader)(std::mem::take(&mut state.news));
        }
    }

    fn compare_stdin(&self, is_accepted: bool, committed: Option<Taken>) -> Result<(), Error> {
        let (Some(feed), Some(committed)) = (&self.feed, committed) else { return Ok(()) };
        let now = match feed.is_elsewhere() && !self.has_run {
            true => Err(BadStdin::Elsewhere),
            false => feed.compare(committed, is_accepted, self.config.timeout),
        };
        *lock(&self.committed_stdin) = Some(now.map_err(|why| self.refuse().stdin(why))?);
        Ok(())
    }

    fn taken_stdin(&self) -> Result<Option<Taken>, Error> {
        let taken = self.feed.as_ref().map(|feed| feed.taken(*lock(&self.committed_stdin)));
        taken.unwrap_or(Ok(None)).map_err(|why| self.refuse().stdin(why))
    }

    fn refuse(&self) -> Refusals<'_> {
        Refusals(&self.config)
    }

    fn state(&self) -> MutexGuard<'_, State> {
        lock(&self.state)
    }

    fn committed(&self) -> &HashMap<Name, Digest> {
        self.committed.get().expect("ranks speak only after their welcome")
    }

    /// Whether there is a list to compare with. Every list has this variable.
    fn is_resuming(&self) -> bool {
        self.committed().contains_key(&Name::Variable(HASH_SEED.into()))
    }

    /// Whether that list has all that ranks had when they joined.
    fn has_reports(&self) -> bool {
        self.is_resuming() && self.committed().contains_key(&Name::Reports)
    }

    fn is_launchs_own(&self, file: &Named) -> bool {
        self.is_launchs_own_at(file.real.as_ref())
    }

    /// Whether a real path leads to the launch's output, its log or its state. The state folder may hold the user's files too.
    fn is_launchs_own_at(&self, real: &Path) -> bool {
        let (whole, linked) = self.state_folders.get_or_init(|| {
            let real = |folder: &Path| self.folder.counted(|| folder.canonicalize().ok());
            let folders = self.folder.visible_machines().unwrap_or_default().into_iter();
            let folders = folders.map(|machine| self.folder.sibling(machine).path).filter(|path| path.is_symlink());
            (self.folder.path.parent().and_then(real), folders.filter_map(|path| real(&path)).collect())
        });
        let machines = whole.as_ref().and_then(|folder| real.strip_prefix(folder).ok()?.iter().next()?.to_str());
        machines.is_some_and(|name| name.starts_with("machine-"))
            || linked.iter().any(|folder| real.starts_with(folder))
            || self.inputs.streams().any(|stream| stream == real)
    }

    /// The agent's path for a rank's, if that is in the container of this process.
    fn reach(&self, container: Option<u32>, path: &Path) -> PathBuf {
        let Some(pid) = container else { return path.into() };
        self.folder.counted(|| container::follow(pid, &container::root_of(pid), &self.working_folder.join(path)))
    }

    /// From the working folder if it lies in that, so that a copy of the project has its own file.
    fn shorten<'a>(&self, path: &'a Path) -> &'a Path {
        path.strip_prefix(&self.working_folder).unwrap_or(path)
    }

    fn stamp_of(&self, path: &Path) -> Result<Option<Stamp>, Error> {
        self.look(path, || stamp_of(path))
    }

    fn look<T>(&self, path: &Path, look: impl FnOnce() -> io::Result<T>) -> Result<T, Error> {
        self.folder.counted(look).map_err(|error| self.refuse().unreadable(path, &error))
    }

    fn digest(&self, path: &Path, stamp: Stamp) -> Result<Option<Digest>, Error> {
        let mut digests = lock(&self.memory.digests);
        match patiently(|| digests.of(path, stamp, &self.folder)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            digest => digest.map_err(|error| self.refuse().unreadable(path, &error)),
        }
    }
}

#[test]
fn a_change_is_accepted_against_any_commit_of_an_earlier_launch() {
    let memory = Memory::default();
    let is_earlier = |(counter, safe_point)| {
        let epoch = hashferry_store::Epoch { counter, id: 0 };
        memory.is_of_earlier_launch(Some(Commit { epoch, safe_point, round: 0, processes: 1 }))
    };
    assert_eq!([(2, 9), (2, 5), (1, 4), (3, 6)].map(is_earlier), [true, true, true, false]);
}
