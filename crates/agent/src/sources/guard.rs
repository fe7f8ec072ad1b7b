//! Keeps a machine's folder from being carried on with another program or input.

use std::collections::{HashMap, HashSet};
use std::ffi::OsStr;
use std::io;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Instant, SystemTime};

use super::agreement::{Digest, Digests, MOST_DIGESTS, MOST_SUPERSEDED, RecordState, Role};
use super::candidates::Candidates;
use super::carried::{Carried, Mismatch, Roster};
use super::code::{Code, CodeFiles, Loader, Maker};
use super::content::{Content, Stamp};
use super::details::Details;
use super::moved::MovedInputs;
use super::named::Named;
use super::record::{self, Input, Record};
use super::usage::Usage;
use super::watch::Touches;
use super::{Source, Sources, Watch, accepting_flag, failure, names};
use crate::bounds::{MAX_HASHED_BYTES, MAX_NAMED_CHANGES, SOURCE_POLL};
use crate::lock::is_local_disk;
use crate::store::{Annex, Folder, Job, Lineage, Standing};
use crate::{Error, ErrorKind};

/// What a guard must know of its launch.
pub struct GuardSettings<'a> {
    pub sources: &'a Sources,
    pub host: &'a str,
    pub accepts_changes: bool,
    /// Another launcher has started the ranks.
    pub is_adopted: bool,
    pub has_other_hosts: bool,
}

pub struct Guard {
    pub watch: Arc<Watch>,
    /// For the user, who has yet to be told.
    pub notices: Vec<String>,
    folder: Folder,
    host: String,
    accepts_changes: bool,
    is_adopted: bool,
    has_other_hosts: bool,
    files: Vec<Named>,
    /// Inputs in the record that this launch has not found.
    missing: Vec<Input>,
    candidates: Candidates,
    code: Code,
    /// That of this machine's first rank, and when the attempt's ranks were started.
    loader: Option<Loader>,
    started: SystemTime,
    /// When the first attempt's were.
    first_started: Option<SystemTime>,
    next_library_look: Instant,
    /// What may still be hashed of the files that ranks show.
    allowance_bytes: u64,
    record: RecordState,
    may_differ: bool,
    superseded: Vec<u64>,
    /// The changes of this machine's files that the launch has found, as the digests before and after.
    own_changes: HashSet<(u64, u64)>,
    /// That of the attempt under way, and of the last that was let in.
    roster: Roster,
    admitted: Roster,
    /// Counts what it has learnt, and how much of that other machines have heard of.
    version: u64,
    told_version: Option<u64>,
    details: Details,
    /// What has been noted at a cut, and is left for the disk's thread to check and to write.
    has_new_code: bool,
    is_record_behind: bool,
    /// The attempt under way carries on from a commit.
    is_resuming: bool,
    /// The attempt under way has been let in.
    is_admitted: bool,
    /// One has, so the record is this launch's to keep up.
    has_written: bool,
    is_hashing: bool,
    has_accepted_change: bool,
    next_poll: Instant,
    /// Once a look at a file has failed, what it knows may be wrong. It then writes nothing, and lets nothing pass.
    failure: Option<String>,
}

/// A guard for the disk's thread, and for those that take the ranks' cuts.
#[derive(Clone)]
pub struct SharedGuard(Arc<Mutex<Guard>>);

impl SharedGuard {
    pub fn new(guard: Guard) -> Self {
        Self(Arc::new(Mutex::new(guard)))
    }

    pub fn lock(&self) -> MutexGuard<'_, Guard> {
        self.0.lock().expect("nobody panics with it locked")
    }
}

fn has_commit(standing: &Standing) -> bool {
    standing.record.is_some_and(|record| record.commit.is_some())
}

impl Guard {
    /// Reads the folder's record, and writes nothing.
    pub fn open(settings: GuardSettings<'_>, folder: Folder, standing: &Standing) -> io::Result<Self> {
        let (sources, mut notices) = (&settings.sources.files, Vec::new());
        let record = if sources.is_empty() { None } else { record::read(&folder, &mut notices)? };
        let state = match record {
            Some(_) => RecordState::Whole,
            // Since 0.1.0, every attempt stores its lineage, and its sources before its index.
            None if !sources.is_empty()
                && has_commit(standing)
                && standing.seats.iter().any(|seat| seat.lineage != Lineage::default())
                && folder.has_index()? =>
            {
                RecordState::Lost(folder.path.join(record::NAME).display().to_string())
            }
            None => RecordState::None,
        };
        // Ranks that another launcher started may have read their input by now, and so may those of 0.1.0.
        let is_past_unknown =
            settings.is_adopted || (record.is_none() && has_commit(standing) && folder.has_index()?);
        let (Record { inputs, rank_inputs, code, may_differ, superseded, roster }, watch) =
            (record.unwrap_or_default(), Watch::new());
        // Only hosts that are compared need to know.
        let is_wanted = settings.has_other_hosts && !settings.is_adopted;
        let candidates = Candidates::watch(if is_wanted { sources } else { &[] }, &watch);
        let mut inputs: HashMap<_, _> = inputs.into_iter().map(|input| (input.name.clone(), input)).collect();
        let name = |source: &Source| Named::new(source.clone(), inputs.remove(&source.name), is_past_unknown, &watch);
        let (mut files, mut missing): (Vec<_>, _) = (sources.iter().map(name).collect(), Vec::new());
        let mut allowance_bytes = MAX_HASHED_BYTES;
        let left = inputs.into_values().map(|input| (input, false));
        for (input, is_of_ranks) in left.chain(rank_inputs.into_iter().map(|input| (input, true))) {
            // A command of ours is the same in every launch, though an earlier release may have read it otherwise.
            let path = input.name.clone().filter(|_| is_of_ranks || !settings.is_adopted);
            match path.and_then(|path| Source::read(input.name.clone(), path, &mut allowance_bytes)) {
                Some(source) => {
                    files.push(Named { is_of_ranks, ..Named::new(source, Some(input), is_of_ranks, &watch) })
                }
                None if is_of_ranks => {}
                None => missing.push(input),
            }
        }
        Ok(Self {
            watch: Arc::new(watch),
            host: settings.host.into(),
            accepts_changes: settings.accepts_changes,
            is_adopted: settings.is_adopted,
            has_other_hosts: settings.has_other_hosts,
            candidates,
            code: Code::new(code),
            loader: None,
            next_library_look: Instant::now(),
            started: SystemTime::now(),
            first_started: None,
            record: state,
            own_changes: HashSet::new(),
            roster: Roster::default(),
            admitted: roster,
            version: 0,
            told_version: Some(0),
            details: Details::default(),
            has_new_code: false,
            is_record_behind: false,
            is_resuming: false,
            is_admitted: false,
            has_written: false,
            is_hashing: false,
            has_accepted_change: false,
            next_poll: Instant::now(),
            failure: settings.sources.failure.clone().or(failure::take()),
            files,
            missing,
            allowance_bytes,
            may_differ,
            superseded,
            folder,
            notices,
        })
    }

    /// What ends the job if a look at a file has failed. It outweighs any verdict, which may rest on that look.
    fn failed_look(&mut self) -> Option<Error> {
        self.failure = self.failure.take().or(failure::take());
        Some(Error::new(ErrorKind::Resumable, format!("on {}, {}", self.host, self.failure.as_ref()?)))
    }

    /// Call before each job of the disk. If it returns a refusal, the job must not be done.
    ///
    /// A promise comes once the ranks have loaded their program, and before the attempt's first write. A survey shows
    /// that there is a commit, also to a machine that was away for it. A seal comes once the cuts of all its
    /// ranks are here, with their `annexes`, and no rank can commit until then.
    pub fn before(&mut self, job: &Job, standing: &Standing, annexes: &[Annex]) -> io::Result<Option<Error>> {
        let refusal = self.check(job, standing, annexes)?;
        Ok(self.failed_look().or(refusal))
    }

    fn check(&mut self, job: &Job, standing: &Standing, annexes: &[Annex]) -> io::Result<Option<Error>> {
        match job {
            Job::Promise { .. } => self.details = Details::default(),
            Job::Adopt(_) | Job::Record(_) | Job::RecordProvisional(_) => self.details.begin_step(),
            Job::Open { .. } | Job::Settle(_) | Job::SettleProvisional(_) => {
                let is_less = self.details.end_step();
                self.told_version.take_if(|_| is_less);
            }
            _ => {}
        }
        match job {
            _ if self.files.is_empty() => {}
            Job::Promise { .. } | Job::Survey { .. } => {
                self.is_resuming = matches!(job, Job::Survey { .. }) || has_commit(standing);
                if matches!(job, Job::Promise { .. }) {
                    self.note(false)?;
                    self.ask_ranks()?;
                }
                self.next_poll = Instant::now();
                self.note(false)?;
                for Named { tracker, current, .. } in
                    self.files.iter_mut().filter(|file| file.tracker.usage == Usage::Read)
                {
                    *current = current.unwrap_or(tracker.source.content).refreshed(tracker.source.path.as_ref());
                }
                self.version += 1;
                return Ok(self.refusal());
            }
            // A folder of 0.1.0 must not pass for one that has lost its record, wherever this launch ends.
            Job::Adopt(..) if self.record == RecordState::None && self.folder.has_index()? => self.admit(false)?,
            Job::Open { .. } => {
                self.note(false)?;
                self.is_hashing = false;
            }
            Job::Seal { .. } => {
                let is_own_change = self.changes().is_some();
                if is_own_change {
                    let changed = self.all_digests().filter(|file| file.before != 0 && file.before != file.now);
                    self.own_changes.extend(changed.map(|file| (file.before, file.now)).collect::<Vec<_>>());
                }
                let are_renamed = self.is_resized(standing) && self.has_dropped_a_name(annexes)?;
                let (superseded, stale) = self.inherit(annexes)?;
                if let Some(refusal) = self.refusal().or(stale).or_else(|| self.missed_change(&superseded)) {
                    return Ok(Some(refusal));
                }
                self.take_new_inputs(standing, are_renamed);
                self.admitted = self.roster.clone();
                self.admit(is_own_change)?;
            }
            Job::Record(_) | Job::RecordProvisional(_) => {
                self.note(true)?;
                return self.follow_modules(true);
            }
            _ => {}
        }
        Ok(None)
    }

    /// Learns what the ranks that have just joined really run, and which files their own arguments name.
    fn ask_ranks(&mut self) -> io::Result<()> {
        let (spawned, pids, roster) = self.watch.ranks();
        let started = pids.first().filter(|_| self.is_adopted).and_then(|pid| names::start_of(*pid));
        (self.started, self.loader) = (started.unwrap_or(spawned), pids.first().map(|pid| Loader::of(*pid)));
        let first_started = *self.first_started.get_or_insert(self.started);
        let known: Vec<_> = self.files.iter().filter_map(|file| Stamp::of(file.tracker.source.path.as_ref())).collect();
        let is_new = |path: &Path| Stamp::of(path).is_some_and(|new| known.iter().all(|old| old.inode != new.inode));
        let mut moved_inputs = MovedInputs::default();
        let mut ranks_by_path = names::paths_of_ranks(roster.ranks.iter().copied().zip(pids));
        for path in ranks_by_path.keys().filter(|path| is_new(path.as_ref())).cloned() {
            let is_past_unknown = !self.candidates.is_unopened(path.as_ref());
            let is_output = Stamp::of(path.as_ref()).is_some_and(|stamp| stamp.is_after(first_started));
            let source = (!is_output).then(|| Source::read(Some(path.clone()), path, &mut self.allowance_bytes));
            let Some(source) = source.flatten() else { continue };
            let input = if self.is_resuming { moved_inputs.find(&self.folder, &source)? } else { None };
            self.files.push(Named { is_of_ranks: true, ..Named::new(source, input, is_past_unknown, &self.watch) });
        }
        for file in self.files.iter_mut().filter(|file| file.is_of_ranks) {
            file.ranks = ranks_by_path.remove(&file.tracker.source.path).unwrap_or_default();
        }
        self.roster = roster;
        self.code.look_again();
        if let Some(loader) = &mut self.loader {
            let mut files = loader.new_code(true, &self.code.recorded);
            self.code.tell_namesakes_apart(&mut files, false);
            files.retain(|(name, path)| self.code.recorded.contains_key(name) || is_new(path));
            self.code.add(files, self.started, &mut self.allowance_bytes);
        }
        (self.is_admitted, self.is_hashing) = (false, true);
        Ok(())
    }

    /// Takes in what the ranks that come from another machine have used there. Returns what changes have replaced there,
    /// and a refusal if this machine has other files on record.
    fn inherit(&mut self, annexes: &[Annex]) -> io::Result<(Vec<u64>, Option<Error>)> {
        let (mut all_superseded, mut stale) = (Vec::new(), None);
        for annex in annexes.iter().filter(|annex| self.roster.includes(annex) && !self.admitted.has_seen(annex)) {
            let Carried { inputs, code, may_differ, superseded } = Carried::decode(&annex.read()?).unwrap_or_default();
            let mut mismatches = Vec::new();
            // After a resize, an heir has arguments of its own.
            for input in inputs.iter().filter(|input| !input.is_of_ranks || annex.rank < self.roster.processes) {
                let name = Some(input.name.clone());
                let known = self.files.iter().position(|file| file.tracker.source.name == name);
                // If it was edited during this launch, it has been taken for an output.
                if known.is_none() && input.usage == Usage::Read {
                    let source = Source::read(name.clone(), input.name.clone(), &mut self.allowance_bytes);
                    let named = source.map(|source| Named::new(source, None, true, &self.watch));
                    self.files.extend(named.map(|file| Named { is_of_ranks: true, ranks: vec![annex.rank], ..file }));
                }
                if let Some(file) = self.files.iter_mut().find(|file| file.tracker.source.name == name)
                    // What the rank has not read yet, it may read here.
                    && (file.inherit(input, &self.watch)
                        || (input.usage == Usage::Untouched && file.tracker.usage != Usage::Written))
                    && let Some(own) = file.current.filter(|own| own.has_other_bytes(&input.content))
                    // In a folder that the hosts share, it may be the rank's result.
                    && !(input.usage == Usage::Untouched && own.stamp.is_rewrite_of(input.content.stamp, is_local_disk(input.name.as_ref())))
                {
                    // A resize deals the state out afresh, and leaves each host its shard.
                    let may_be_own = !input.is_of_ranks && annex.commit.processes != self.roster.processes;
                    let file = Mismatch::new(&input.name, input.name.as_ref(), own, input.content);
                    mismatches.push(Mismatch { may_be_own, ..file });
                }
            }
            // The rule by which the two hosts would be compared, if both had loaded the file.
            let may_differ = may_differ && (self.may_differ || self.accepts_changes);
            let is_own_build =
                |name: &OsStr, own: Content| may_differ && !superseded.contains(&Digest::of(name, own.fingerprint()));
            mismatches.extend(self.code.inherit(code, is_own_build));
            stale =
                stale.or_else(|| mismatches.iter().find_map(|file| self.judge(file, annex, &superseded, may_differ)));
            all_superseded.extend(superseded);
        }
        Ok((all_superseded, stale))
    }

    /// The commit's file counts, unless it is this machine that has changed it since.
    fn judge(&self, file: &Mismatch, annex: &Annex, superseded: &[u64], may_differ: bool) -> Option<Error> {
        if self.own_changes.contains(&(file.carried, file.own)) {
            return None;
        }
        let (is_replaced, has_replaced) = (superseded.contains(&file.own), self.superseded.contains(&file.carried));
        let is_let_in_since = self.admitted.epoch > annex.commit.epoch;
        let is_refused = if file.is_elsewhere {
            // The annex may name a checkout that the job has left, or the program of another rank.
            is_replaced && !has_replaced
        } else if is_replaced {
            return Some(self.left_behind(&file.title));
        } else {
            let is_meant = file.may_be_own && (may_differ || (is_let_in_since && self.may_differ));
            !(is_meant || (is_let_in_since && has_replaced))
        };
        is_refused
            .then(|| self.refusal_of(&format!("{} is not the file that its rank had at the commit", file.title)))?
    }

    /// No option covers an heir's copy from before a change.
    fn missed_change(&self, superseded: &[u64]) -> Option<Error> {
        let mut digests = (!superseded.is_empty()).then(|| self.all_digests())?;
        // It has had the commit's file, and has been given the earlier one again.
        let is_undone =
            |file: &Digest| self.own_changes.contains(&(file.before, file.now)) && !superseded.contains(&file.before);
        let is_old =
            |file: &Digest| file.role != Role::Unread && file.before != file.now && superseded.contains(&file.now);
        Some(self.left_behind(&digests.find(|file| is_old(file) && !is_undone(file))?.name))
    }

    fn left_behind(&self, name: &str) -> Error {
        let host = &self.host;
        let message = format!("{name} differs: {host} has it as it was before a change. Give every host the same");
        Error::new(ErrorKind::Usage, message)
    }

    /// What a rank's cut must carry, unless nothing has been learnt since `version`. It writes nothing.
    /// After a refusal, the cut must not be stored.
    pub fn annex(&mut self, rank: u32, version: &mut Option<u64>) -> Result<Option<Vec<u8>>, Error> {
        if self.files.is_empty() {
            return Ok(None);
        }
        let (touches, is_first) = (self.watch.touches(), self.roster.ranks.first() == Some(&rank));
        self.folder.clone().counted(|| {
            if !touches.is_empty() {
                self.track(&touches, false, false);
            }
            if is_first {
                self.find_new_code(true);
            }
        });
        self.failed_look().map_or(Ok(()), Err)?;
        if self.has_new_code && self.is_admitted {
            self.refusal().map_or(Ok(()), Err)?;
            // This may be the launch's last cut.
            self.note_superseded();
        }
        Ok((version.replace(self.version) != Some(self.version)).then(|| {
            let inputs = self.files.iter().filter_map(|file| file.carried_by(rank)).collect();
            let code = if is_first { self.code.users() } else { CodeFiles::new() };
            let superseded = self.still_superseded();
            Carried { inputs, code, may_differ: self.may_differ, superseded }.encode()
        }))
    }

    /// Notes the code that has been loaded since the last look. Libraries take longer to find, so that is done before a
    /// commit if the size of the code has changed, and once in a while.
    fn find_new_code(&mut self, is_committing: bool) {
        let Some(loader) = self.loader.as_mut().filter(|_| self.is_admitted) else { return };
        let reads_maps = (is_committing && loader.has_code_size_changed()) || Instant::now() >= self.next_library_look;
        if reads_maps {
            self.next_library_look = Instant::now() + SOURCE_POLL;
        }
        let mut files = loader.new_code(reads_maps, &self.code.recorded);
        self.code.tell_namesakes_apart(&mut files, true);
        if self.code.note_rewrites() || !files.is_empty() {
            self.code.add(files, self.started, &mut self.allowance_bytes);
            (self.version, self.has_new_code) = (self.version + 1, true);
        }
    }

    /// Checks and records that code.
    fn follow_modules(&mut self, is_committing: bool) -> io::Result<Option<Error>> {
        self.find_new_code(is_committing);
        if !std::mem::take(&mut self.has_new_code) || !self.is_admitted {
            return Ok(None);
        }
        let refusal = self.refusal();
        // No later commit of the attempt may pass either.
        self.has_new_code = refusal.is_some();
        if refusal.is_some() {
            return Ok(refusal);
        }
        self.note_superseded();
        if self.code.record(false) {
            self.write()?;
        }
        Ok(None)
    }

    /// What the other machines must agree with, if that has changed since the last call.
    pub fn news(&mut self) -> Option<Digests> {
        if self.failure.is_some() || self.told_version.replace(self.version) == Some(self.version) {
            return None;
        }
        let (files, mut details) =
            if self.has_other_hosts { self.digests(&self.code.loaded) } else { Default::default() };
        // What an earlier attempt has loaded here, another host may load only now.
        if self.has_other_hosts && self.is_resuming && !self.accepts_changes {
            let code = self.digests(&self.code.others).1.into_iter().filter(|digest| digest.role == Role::Code);
            details.extend(code.map(|digest| Digest { role: Role::EarlierCode, ..digest }));
        }
        Some(Digests {
            files,
            details: self.details.tell(details),
            serial: self.version,
            superseded: if self.has_other_hosts && self.is_resuming { self.still_superseded() } else { Vec::new() },
            record: self.record.clone(),
            accepts_changes: self.accepts_changes,
            may_differ: self.accepts_changes || (self.may_differ && self.is_resuming),
        })
    }

    /// Those of the named files and of this code: joined into few, and singly for all that may have been joined.
    fn digests(&self, code: &CodeFiles) -> (Vec<Digest>, Vec<Digest>) {
        let digest = |title, role, name: &OsStr, now, before: Option<Content>| {
            Digest::new(title, role, name, now, before.filter(|_| self.is_resuming))
        };
        let is_named =
            |file: &&Named| file.tracker.usage != Usage::Written && (file.recorded.is_some() || self.takes_all());
        let named = self.files.iter().filter(is_named).filter_map(|file| {
            let name = file.tracker.source.name.as_deref().unwrap_or("the program".as_ref());
            let role = match file.may_be_read() {
                _ if file.tracker.source.is_code() => Role::Code,
                true if self.can_watch_anew(file) => Role::Unwatched,
                true => Role::Input,
                false => Role::Unread,
            };
            Some(digest(name.display().to_string(), role, name, file.current?, file.recorded))
        });
        let (unread, inputs): (Vec<_>, Vec<_>) = named.partition(|digest| digest.role == Role::Unread);
        let code = code.iter().filter(|(_, file)| file.maker == Maker::User);
        let code = code.map(|(name, file)| {
            // An installed package has too many modules to name.
            let is_installed = file.path.to_string_lossy().contains("-packages/");
            let title = Path::new(name).iter().next().filter(|_| is_installed).unwrap_or(name).display().to_string();
            digest(title, Role::Code, name, file.content, self.code.recorded.get(name).map(|file| file.content))
        });
        let code: Vec<_> = code.collect();
        let are_many = inputs.len() + unread.len() > MOST_DIGESTS;
        let singles =
            inputs.iter().filter(|input| are_many && input.role != Role::Unwatched).chain(&code).cloned().collect();
        ([Digest::gather(inputs.into_iter().chain(code)), Digest::gather(unread.into_iter())].concat(), singles)
    }

    fn all_digests(&self) -> impl Iterator<Item = Digest> {
        let digests = [&self.code.others, &self.code.loaded].into_iter().map(|code| self.digests(code));
        digests.flat_map(|(joined, singles)| [singles, joined].concat())
    }

    /// But for the files that have been put back since.
    fn still_superseded(&self) -> Vec<u64> {
        let mut superseded = self.superseded.clone();
        for code in [&self.code.others, &self.code.loaded].into_iter().filter(|_| !self.superseded.is_empty()) {
            let (joined, singles) = self.digests(code);
            superseded.retain(|old| joined.iter().chain(&singles).all(|digest| digest.now != *old));
        }
        superseded
    }

    /// Remembers what changed files held, since a host that is away may come back with that.
    fn note_superseded(&mut self) {
        /// Any one of a package's changed modules gives such a host away.
        const MOST_SINGLES: usize = 16;
        let is_changed = |digest: &Digest| digest.before != 0 && digest.before != digest.now;
        // A digest of many modules could not be told from one of files that have been put back.
        let (named, _) = self.digests(&CodeFiles::new());
        for (_, singles) in [&self.code.others, &self.code.loaded].map(|code| self.digests(code)) {
            for digest in
                singles.into_iter().filter(is_changed).take(MOST_SINGLES).chain(named.clone()).filter(is_changed)
            {
                if !self.superseded.contains(&digest.before) {
                    self.superseded.push(digest.before);
                }
            }
        }
        let forgotten = if self.is_resuming {
            self.superseded.len().saturating_sub(MOST_SUPERSEDED)
        } else {
            self.superseded.len()
        };
        self.superseded.drain(..forgotten);
    }

    /// Call often while the job runs. A refusal ends it.
    pub fn look(&mut self) -> io::Result<Option<Error>> {
        self.note(false)?;
        let refusal = self.follow_modules(false)?;
        // Until then, it waits for the next job, when the other machines are there to hear of it.
        Ok(self.failed_look().filter(|_| self.is_admitted).or(refusal))
    }

    /// The same at its end, and it finds at once what other hosts have written.
    pub fn look_closely(&mut self) -> io::Result<()> {
        self.next_poll = Instant::now();
        self.look().map(drop)
    }

    fn note(&mut self, is_committing: bool) -> io::Result<()> {
        let (touches, now) = (self.watch.touches(), Instant::now());
        let is_polling = now >= self.next_poll;
        if is_polling {
            self.next_poll = now + SOURCE_POLL;
        }
        self.track(&touches, is_polling, is_committing);
        if self.is_record_behind && self.has_written { self.write() } else { Ok(()) }
    }

    fn track(&mut self, touches: &HashMap<i32, Touches>, is_polling: bool, is_committing: bool) {
        self.candidates.note(touches);
        self.watch_anew();
        for Named { tracker, recorded, is_of_ranks, .. } in &mut self.files {
            let (touched, usage) = (tracker.watched_as.and_then(|number| touches.get(&number)), tracker.usage);
            let was_read = tracker.is_read();
            let mut touched = touched.copied().unwrap_or_default();
            // From the promise until the store opens, agents hash these files while the ranks wait.
            if *is_of_ranks && self.is_hashing {
                (touched.opened, touched.read) = (false, false);
            }
            tracker.note(touched, is_polling, is_committing, &self.watch);
            self.is_record_behind |= tracker.usage != usage && recorded.is_some();
            self.version += u64::from(tracker.is_read() != was_read || tracker.usage != usage);
        }
    }

    /// Whether a new job's file was found only in its first attempt, so that a second would show if it is read.
    fn can_watch_anew(&self, file: &Named) -> bool {
        let is_first = self.first_started == Some(self.started) && !self.has_written && !self.is_resuming;
        let is_unknown = file.is_past_unknown && file.tracker.usage == Usage::Opened && !file.tracker.is_read();
        is_first && !self.is_adopted && file.is_of_ranks && is_unknown && file.tracker.watched_as.is_some()
    }

    /// Once the ranks have been started again, forgets what those of the first attempt may have read.
    fn watch_anew(&mut self) {
        if !self.is_hashing || self.is_adopted || self.watch.spawned() == self.started {
            return;
        }
        self.is_hashing = false;
        for place in 0..self.files.len() {
            if self.can_watch_anew(&self.files[place]) {
                (self.files[place].tracker.usage, self.files[place].is_past_unknown) = (Usage::Untouched, false);
            }
        }
    }

    /// What differs from the record, if the attempt would carry on from a commit in spite of it.
    fn changes(&self) -> Option<String> {
        // A file that no rank has opened here is left to the hosts that have, which also see who writes it.
        let counts = |usage| usage != Usage::Written && (usage != Usage::Untouched || !self.has_other_hosts);
        let changed = self.files.iter().filter(|file| counts(file.tracker.usage)).filter_map(|file| {
            let (source, recorded) = (&file.tracker.source, file.recorded?);
            let gone = (!file.is_of_ranks).then(|| "is gone".into());
            let how = file.current.map_or(gone, |current| current.change_from(&recorded))?;
            Some(format!("{} {how}", source.title()))
        });
        let missing = self.missing.iter().filter(|input| counts(input.usage)).filter_map(|input| input.name.as_ref());
        let missing = missing.map(|name| format!("{} is gone, or is no longer named", name.display()));
        let mut changes: Vec<_> = changed.chain(missing).chain(self.code.changes(self.started)).collect();
        if let more @ 1.. = changes.len().saturating_sub(MAX_NAMED_CHANGES) {
            changes.splice(MAX_NAMED_CHANGES.., [format!("{more} more files differ")]);
        }
        (self.is_resuming && !changes.is_empty()).then(|| changes.join("; "))
    }

    fn refusal(&self) -> Option<Error> {
        self.refusal_of(&self.changes()?)
    }

    fn refusal_of(&self, changes: &str) -> Option<Error> {
        let flag = (!self.accepts_changes).then(|| accepting_flag(self.is_adopted))?;
        let (host, dir) = (&self.host, self.folder.path.parent().unwrap_or(&self.folder.path).display());
        let message = format!(
            "{dir} holds commits of another program or input: on {host}, {changes}. Undo that, start afresh in another \
             folder, or carry on anyway with {flag}"
        );
        Some(Error::new(ErrorKind::Usage, message))
    }

    /// Otherwise, a file that the record lacks has been made by the job, and stands in for none that is no longer named.
    fn takes_all(&self) -> bool {
        !(self.record == RecordState::Whole && self.is_resuming && self.missing.is_empty())
    }

    /// The numbers of ranks of the commit, and of the last attempt that was let in.
    fn earlier_sizes(&self, standing: &Standing) -> impl Iterator<Item = u32> + use<> {
        let committed = standing.record.and_then(|record| record.commit).map(|commit| commit.processes);
        [committed, Some(self.admitted.processes).filter(|count| *count > 0)].into_iter().flatten()
    }

    fn is_resized(&self, standing: &Standing) -> bool {
        self.earlier_sizes(standing).any(|count| count != self.roster.processes)
    }

    /// Whether one of this machine's ranks no longer names a file that it named at the commit.
    fn has_dropped_a_name(&self, annexes: &[Annex]) -> io::Result<bool> {
        for annex in annexes.iter().filter(|annex| self.roster.ranks.contains(&annex.rank)) {
            let named = self.files.iter().filter(|file| file.ranks.contains(&annex.rank));
            let names: HashSet<_> = named.filter_map(|file| file.tracker.source.name.as_ref()).collect();
            let inputs = Carried::decode(&annex.read()?).unwrap_or_default().inputs;
            if inputs.iter().any(|input| input.is_of_ranks && !names.contains(&input.name)) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Takes in the files that the record lacks for another reason than that the job has made them. `are_renamed` if
    /// their names depend on the number of ranks.
    fn take_new_inputs(&mut self, standing: &Standing, are_renamed: bool) {
        let first_new_rank = self.earlier_sizes(standing).min().unwrap_or(u32::MAX);
        // A record of version 1 names no ranks, and has fewer files. What is newer than it, its job may have written.
        let old_record = (self.admitted.processes == 0).then(|| self.folder.path.join(record::NAME));
        let written = old_record
            .and_then(|path| failure::noted(&path, failure::patiently(&path, Path::metadata))?.modified().ok());
        for file in self.files.iter_mut().filter(|file| file.recorded.is_none()) {
            let is_for_new_ranks =
                !file.ranks.is_empty() && (are_renamed || file.ranks.iter().all(|rank| *rank >= first_new_rank));
            let is_older = file.current.zip(written).is_some_and(|(content, time)| !content.stamp.is_after(time));
            if is_for_new_ranks || is_older {
                file.recorded = file.current;
            }
        }
    }

    /// Makes the files of this attempt those of the folder. `is_own_change` if they differ from this machine's earlier ones.
    fn admit(&mut self, is_own_change: bool) -> io::Result<()> {
        self.has_accepted_change |= is_own_change;
        self.notices.extend(self.changes().map(|changes| format!("{changes}; carrying on anyway")));
        // An option that was given for a change says nothing of whether the hosts are meant to differ.
        let may_differ = !self.has_accepted_change && (self.accepts_changes || (self.may_differ && self.is_resuming));
        let takes_all = self.takes_all();
        self.note_superseded();
        self.code.record(!self.is_resuming);
        // An accepted wrapper may pass on other files.
        let is_taken =
            |file: &&mut Named| takes_all || file.recorded.is_some() || (file.is_of_ranks && self.accepts_changes);
        for file in self.files.iter_mut().filter(is_taken) {
            file.recorded = file.current;
        }
        (self.missing, self.record, self.may_differ) = (Vec::new(), RecordState::Whole, may_differ);
        (self.is_admitted, self.has_written, self.version) = (true, true, self.version + 1);
        self.write()
    }

    fn write(&mut self) -> io::Result<()> {
        if self.failed_look().is_some() {
            return Ok(());
        }
        self.is_record_behind = false;
        let inputs = |are_of_ranks| {
            let files = self.files.iter().filter(|file| file.is_of_ranks == are_of_ranks);
            let input = |Named { tracker, recorded, .. }: &Named| {
                Some(Input { name: tracker.source.name.clone(), content: (*recorded)?, usage: tracker.usage })
            };
            // Another machine's record may still have a rank's output as an input.
            files.filter_map(input).filter(|input| are_of_ranks || input.usage != Usage::Written).collect()
        };
        let (code, may_differ, roster) = (self.code.recorded.clone(), self.may_differ, self.admitted.clone());
        let (inputs, rank_inputs, superseded) = (inputs(false), inputs(true), self.superseded.clone());
        let record = Record { inputs, rank_inputs, code, may_differ, superseded, roster };
        record::write(&self.folder, &record)
    }
}

#[test]
fn a_record_that_names_no_ranks_takes_in_the_files_that_are_older() {
    let dir = tempfile::tempdir().unwrap();
    let folder = Folder::new(Arc::new(crate::store::RealDisk), dir.path(), 0, Default::default());
    std::fs::create_dir(&folder.path).unwrap();
    let [input, output] = ["input", "output"].map(|name| dir.path().join(name).into_os_string());
    let pause = || std::thread::sleep(std::time::Duration::from_millis(30));
    std::fs::write(&input, "1").unwrap();
    pause();
    record::write(&folder, &Record::default()).unwrap();
    pause();
    std::fs::write(&output, "1").unwrap();
    let (sources, standing) =
        (&Sources::of_command(&["sh".into(), input.clone(), output.clone()]), Standing::default());
    let settings =
        GuardSettings { sources, host: "", accepts_changes: false, is_adopted: false, has_other_hosts: false };
    let mut guard = Guard::open(settings, folder.clone(), &standing).unwrap();
    guard.is_resuming = true;
    assert_eq!(guard.before(&Job::Seal { ranks: Vec::new() }, &standing, &[]).unwrap(), None);
    let inputs = record::read(&folder, &mut Vec::new()).unwrap().unwrap().inputs;
    assert_eq!([input, output].map(|name| inputs.iter().any(|file| file.name.as_ref() == Some(&name))), [true, false]);
}

#[test]
#[should_panic = "not refused with is_newer = true"]
fn known_issue_an_input_that_is_newer_than_such_a_record_is_checked_after_the_upgrade() {
    for is_newer in [false, true] {
        let dir = tempfile::tempdir().unwrap();
        let folder = Folder::new(Arc::new(crate::store::RealDisk), dir.path(), 0, Default::default());
        std::fs::create_dir(&folder.path).unwrap();
        let (input, standing) = (dir.path().join("input").into_os_string(), Standing::default());
        let pause = || std::thread::sleep(std::time::Duration::from_millis(30));
        let resume = || {
            let sources = &Sources::of_command(&["sh".into(), input.clone()]);
            let settings =
                GuardSettings { sources, host: "", accepts_changes: false, is_adopted: false, has_other_hosts: false };
            let mut guard = Guard::open(settings, folder.clone(), &standing).unwrap();
            (guard.is_resuming, guard.roster.processes) = (true, 1);
            guard.before(&Job::Seal { ranks: Vec::new() }, &standing, &[]).unwrap()
        };
        std::fs::write(&input, "1").unwrap();
        pause();
        record::write(&folder, &Record::default()).unwrap();
        if is_newer {
            pause();
            std::fs::write(&input, "1").unwrap();
        }
        assert_eq!(resume(), None);
        std::fs::write(&input, "22").unwrap();
        assert!(resume().is_some(), "not refused with is_newer = {is_newer}");
    }
}
