//! Taking in the logs of this host's ranks, all in the order of time.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, HashSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::time::Duration;
use std::{io, mem};

use hashferry_control::{Stamp, path_from};

use super::changes::{Try, mark_of_name};
use super::reads::Names;
use super::{Check, State};
use crate::identity::notes::{Handed, Start, mark};
use crate::identity::opens::{self, Log, Named, Record, What};
use crate::identity::place::SearchPath;
use crate::identity::{Name, lock};
use crate::{Error, mailbox, system};

/// Between two cuts the logs are read this often. That frees them, and tells other hosts what the job has written.
pub const LOG_CHECK: Duration = Duration::from_millis(100);

/// Inside MPI, a process may join another job, whose agent must find what it has read. This is some 20,000 files.
const KEPT_FOR_NEXT_JOB: u64 = 4 << 20;

/// A rank that has asked to join.
#[derive(Default)]
pub struct Rank {
    pub number: u32,
    pub pid: u32,
    /// `None` if it is not watched.
    pub log: Option<Log>,
    /// The number of the program that has joined. Lower ones are its wrappers, and higher ones its children.
    pub solver: u32,
    /// A process may have been in other jobs before. Its start lasts until this is 0.
    joins_ahead: usize,
    pub search_path: SearchPath,
    /// Its executable, and the script that it was started with.
    pub programs: Vec<(PathBuf, Stamp)>,
    pub names: Names,
    pub handed: Handed,
    pub start: Start,
    /// The files of wrappers at which it has looked before it joined.
    pub sized: Vec<PathBuf>,
    /// Whether a look at its start has found something else than the commit's, by no work of the job's.
    pub has_other_cues: bool,
    /// Whether a cut has what it has been handed.
    pub is_saved: bool,
    pub is_done: bool,
}

impl Rank {
    pub fn is_starting(&self) -> bool {
        self.joins_ahead > 0
    }

    pub fn is_wrapper(&self, program: u32) -> bool {
        self.is_starting() && program < self.solver
    }

    pub fn is_watched(&self) -> bool {
        self.log.is_some()
    }

    pub fn has_news(&self) -> bool {
        self.log.as_ref().is_some_and(Log::has_news)
    }
}

impl Check {
    /// Reads the logs from a thread of its own, until [`remember`](Self::remember) is called.
    pub fn follow_logs(self: &Arc<Self>) -> io::Result<()> {
        let (check, (sender, ended)) = (Arc::downgrade(self), channel());
        *lock(&self.follower) = Some(sender);
        mailbox::spawn("opens", move || {
            while ended.recv_timeout(LOG_CHECK) != Err(RecvTimeoutError::Disconnected) {
                let Some(check) = check.upgrade() else { break };
                let state = &mut *check.state();
                if state.has_started {
                    // A refusal is kept for the next cut.
                    check.answer(state, |state| check.catch_up(state).map(|()| Vec::new()).unwrap_or_default());
                }
            }
        })
    }

    fn must_be_watched(&self) -> bool {
        self.commits && !self.inputs.are_all_named
    }

    pub(super) fn meet(&self, pid: u32, number: u32) -> Result<Rank, Error> {
        let log = Log::of(pid).map_err(|error| self.refuse().unreadable("a rank's log".as_ref(), &error))?;
        let (mut rank, mut search_path) = (Rank { number, pid, ..Rank::default() }, SearchPath::default());
        for (Record { program, what, .. }, _) in log.iter().flat_map(Log::records) {
            match what {
                What::Searches(folder) => search_path.folders.push(self.shorten(folder.as_ref()).to_owned()),
                What::Command(words) => rank.start.words = words,
                What::Suffix(suffix) => search_path.suffixes.push(suffix),
                What::Joins => {
                    (rank.solver, rank.search_path) = (program, mem::take(&mut search_path));
                    rank.joins_ahead += 1;
                }
                _ => {}
            }
        }
        rank.log = log.filter(|_| rank.is_starting());
        let executable = PathBuf::from(format!("/proc/{pid}/exe"));
        let invocation = system::Invocation::of(pid);
        let script = invocation.arguments.iter().map(Path::new).find(|word| word.extension() == Some("py".as_ref()));
        let script = script.and_then(|script| Some(invocation.folder.as_ref()?.join(script)));
        let script =
            script.filter(|_| !rank.search_path.folders.is_empty()).map(|path| (self.reach(Some(pid), &path), path));
        let executable = (executable.clone(), self.look(&executable, || executable.read_link())?);
        for (reach, path) in [executable].into_iter().chain(script) {
            rank.programs.extend(self.stamp_of(&reach)?.map(|stamp| (path, stamp)));
        }
        Ok(rank)
    }

    /// Judges all that the ranks did before they joined. Call once all have.
    pub(super) fn judge_start(&self, state: &mut State) -> Result<(), Error> {
        // One tracer that has several ranks, as around `mpirun` itself, cannot tell them apart.
        let mut tracers = HashSet::new();
        let is_watched =
            state.ranks.values().all(|rank| rank.log.as_ref().is_some_and(|log| tracers.insert(log.tracer)));
        if is_watched {
            state.mark(Name::Opens);
        } else if self.must_be_watched() {
            return Err(self.refuse().unwatched(libc::EPERM));
        } else {
            state.ranks.values_mut().for_each(|rank| rank.log = None);
        }
        self.review_notes(state)?;
        self.with_ranks(state, |state, ranks| {
            ranks.values_mut().try_for_each(|rank| self.note_executable(state, rank))?;
            self.read_logs(state, ranks)?;
            // A later launch may find this one's log in a folder that the job has listed.
            for (log, rank) in self.inputs.streams().flat_map(|log| Some((log, ranks.values().next()?))) {
                self.claim(state, mark_of_name(mark(self.shorten(log))), rank.doer(0));
            }
            ranks.values_mut().try_for_each(|rank| {
                self.check_decks(state, rank)?;
                self.list_misses(state, rank)?;
                self.check_linked(state, rank)
            })
        })?;
        // A preview has not heard what other hosts have written since the commit.
        let knows_all_writes = !self.is_preview || self.config.machines() == 1;
        state.surprise.take().filter(|_| knows_all_writes).map_or(Ok(()), Err)?;
        self.check_unloaded_code(state)?;
        self.with_ranks(state, |state, ranks| ranks.values_mut().try_for_each(|rank| self.check_start(state, rank)))?;
        if knows_all_writes {
            self.check_looks(state, false)?;
        }
        self.keep_writes(state);
        state.has_started = true;
        Ok(())
    }

    /// Lists all that the ranks have opened by now, and offers that to the leader. A refusal stands.
    pub(super) fn catch_up(&self, state: &mut State) -> Result<(), Error> {
        if state.has_started && (state.ranks.values().any(Rank::has_news) || state.kept.len() + state.tries.len() > 0) {
            let verdict = self.with_ranks(state, |state, ranks| self.read_logs(state, ranks));
            state.refusal = state.refusal.take().or(verdict.err());
            self.offer(state);
        }
        state.refusal.clone().map_or(Ok(()), Err)
    }

    pub(super) fn with_ranks<T>(
        &self,
        state: &mut State,
        work: impl FnOnce(&mut State, &mut BTreeMap<u32, Rank>) -> T,
    ) -> T {
        let mut ranks = mem::take(&mut state.ranks);
        let outcome = work(state, &mut ranks);
        state.ranks = ranks;
        outcome
    }

    /// A write is logged before it happens. So whatever a read of before now depends on is in some log by now.
    fn read_logs(&self, state: &mut State, ranks: &mut BTreeMap<u32, Rank>) -> Result<(), Error> {
        let now = opens::now();
        let mut verdict = if self.has_others() { self.learn_writers(state, ranks, now) } else { Ok(()) };
        let mut logs: Vec<_> = (ranks.values_mut().filter(|rank| rank.has_news()))
            .filter_map(|rank| Some((rank.log.as_ref()?.records().peekable(), rank)))
            .collect();
        let (mut next, mut places) = (BinaryHeap::new(), Vec::from_iter(0..logs.len()));
        loop {
            for place in places.drain(..) {
                let time = logs[place].0.peek().map(|(record, _)| record.time);
                next.extend(time.filter(|time| *time <= now).map(|time| Reverse((time, place))));
            }
            let Some(Reverse((_, place))) = next.pop() else { break };
            let (records, rank) = &mut logs[place];
            let (record, end) = records.next().expect("it has been peeked at");
            rank.log.iter_mut().for_each(|log| log.skip_to(end));
            // The next launch must know what has been written, even after a refusal.
            if verdict.is_ok() || matches!(record.what, What::Tries { .. } | What::Did(..) | What::Blank(_)) {
                verdict = verdict.and(self.take(state, rank, record));
            }
            places.push(place);
        }
        let kept_bytes = self.config.placed.as_ref().map_or(0, |_| KEPT_FOR_NEXT_JOB);
        let read = logs.iter_mut().flat_map(|(_, rank)| &mut rank.log);
        read.filter(|_| !self.is_preview).for_each(|log| log.free(kept_bytes));
        let settled = self.settle_all(state);
        self.keep_writes(state);
        verdict.and(settled)
    }

    fn take(&self, state: &mut State, rank: &mut Rank, Record { program, what, .. }: Record) -> Result<(), Error> {
        match what {
            What::Tries { thread, name, old, changes } => {
                state.tries.insert((rank.number, thread), Try { doer: rank.doer(program), name, old, changes });
            }
            What::Did(thread, changes) => {
                state.tries.remove(&(rank.number, thread));
                self.note_changes(state, rank, rank.doer(program), changes)?;
            }
            What::Blank(file) => self.note_blank(state, rank, program, &file)?,
            What::Joins => rank.joins_ahead = rank.joins_ahead.saturating_sub(1),
            // No commit and no result follows from it.
            _ if rank.is_done => {}
            What::Read(seen) => self.note_read(state, rank, program, seen)?,
            What::Looked { file, bytes, is_again } => self.note_look(state, rank, program, &file, bytes, is_again),
            // A wrapper lists it again at each start, and what it makes of that is checked.
            What::Listed(file, names) if !rank.is_wrapper(program) => {
                let pattern = self.path_of_note(state, &file);
                self.note_listing(state, rank.doer(program), &pattern, Some(&names))?;
            }
            What::ReadLink(file) if !rank.is_wrapper(program) => self.note_link(state, rank, program, &file)?,
            What::Missed(kind, name) if program == rank.solver => rank.names.miss(kind, name),
            What::Failed(None, why) if self.must_be_watched() => return Err(self.refuse().unwatched(why)),
            What::Failed(Some(path), number) if !self.inputs.is_output(path.as_ref()) => {
                return Err(self
                    .refuse()
                    .unreadable(self.shorten(path.as_ref()), &io::Error::from_raw_os_error(number)));
            }
            _ => {}
        }
        Ok(())
    }

    /// What the list calls a file. One that the job finds from its working folder is found so in a copy of the project too.
    pub(super) fn path_of(&self, state: &State, file: &Named) -> PathBuf {
        let path = Path::new(&file.path);
        // A link that the job has made may be gone at the next launch.
        if !state.links.is_empty() && path.ancestors().any(|step| state.links.contains_key(step)) {
            return self.shorten(file.real.as_ref()).into();
        }
        let is_near = file.is_relative && path.components().take(2).eq(self.working_folder.components().take(2));
        if is_near { path_from(&self.working_folder, path) } else { self.shorten(path).into() }
    }
}
