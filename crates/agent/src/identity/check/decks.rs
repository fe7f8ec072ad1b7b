//! Holding each rank to the files that its wrapper has made for it, and to the order of all that it is passed.
//!
//! Such a file may have a new name at each start, so it goes by its bytes. One that nobody reads goes by its size,
//! which a solver can take unseen. One that changes under the job is a log or a result.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use hashferry_control::Stamp;

use super::{Check, RankCode, State};
use crate::Error;
use crate::identity::given::{Deck, Given, Reading};
use crate::identity::hashing::{is_newer, may_be_newer, shorten, tick_of};
use crate::identity::python_log::{self, Note, PythonLog};
use crate::identity::sight::mark;
use crate::identity::{Digest, Name, words};
use crate::system::{self, Invocation};

/// Of the files that a rank writes, its cuts name the first so many.
const MOST_MADE: usize = 256;

/// One rank's files in this attempt.
pub struct RankFiles {
    /// But for its decks.
    given: Given,
    decks: Vec<(Deck, Stamp)>,
    started: Option<Duration>,
    log: Option<PythonLog>,
    is_saved: bool,
    /// Its scripts that were not as the commit has them when it joined. It must write each again before it runs that.
    stale_scripts: Vec<PathBuf>,
    /// Their sizes and times, if they are from before this attempt. A run of that very file shows, whatever follows it.
    stale_versions: BTreeMap<PathBuf, (u64, u128)>,
    /// Those that another rank has written. Each binds only while it has this stamp.
    borrowed_scripts: BTreeMap<PathBuf, Option<Stamp>>,
    /// A script that it has run with two contents, and has not written in between.
    edited_script: Option<PathBuf>,
}

/// Stands for the digest of a deck that nobody has read.
fn digest_of_size(stamp: Stamp) -> Digest {
    u128::from(stamp.bytes).to_le_bytes()
}

impl RankFiles {
    pub fn given(&self) -> Given {
        let as_stored = |(deck, stamp): &(Deck, Stamp)| match deck.reading {
            Reading::Unread => Deck { digest: digest_of_size(*stamp), ..deck.clone() },
            _ => deck.clone(),
        };
        Given { decks: self.decks.iter().map(as_stored).collect(), ..self.given.clone() }
    }
}

impl Check {
    pub(super) fn check_decks(&self, state: &mut State, pid: u32, rank: u32, code: &RankCode) -> Result<(), Error> {
        let mut invocation = Invocation::of(pid);
        invocation.arguments.retain(|word| !self.inputs.arguments.contains(word));
        let files = self.files_in_order(state, pid, &invocation)?;
        let mut old = state.committed_files.remove(&rank);
        let mut own = RankFiles {
            given: Given {
                processes: self.config.processes,
                words: invocation.arguments.len(),
                files: files.len(),
                listed: self.order_of_listed(state, &files)?,
                made: old.as_mut().map(|old| std::mem::take(&mut old.made)).unwrap_or_default(),
                scripts: old.as_mut().map(|old| std::mem::take(&mut old.scripts)).unwrap_or_default(),
                decks: Vec::new(),
            },
            decks: Vec::new(),
            started: code.started,
            log: (!code.search_path.0.is_empty()).then(|| PythonLog::of(pid)),
            is_saved: false,
            stale_scripts: Vec::new(),
            stale_versions: BTreeMap::new(),
            borrowed_scripts: BTreeMap::new(),
            edited_script: None,
        };
        if let Some(path) =
            self.read_log(&mut own).iter().find(|path| files.iter().any(|file| self.plainest(&file.0) == **path))
        {
            return Err(self.refuse().edited(path));
        }
        self.find_stale_scripts(state, &mut own)?;
        // At another P, the ranks get other shares.
        let old = old.filter(|old| rank == 0 || old.processes == self.config.processes);
        let added = self.find_decks(state, (pid, rank), &files, old.as_ref(), &mut own)?;
        if let (Some(old), new, None) = (old, &own.given, state.accepted) {
            let arguments = [&state.outsets, &state.committed_outsets].map(|all| Some(all.get(&rank)?.arguments));
            let counts = |deck: &&Deck| new.words > old.words || deck.reading != Reading::Unread;
            if let Some(deck) =
                added.iter().find(counts).filter(|_| new.files > old.files && arguments[0] != arguments[1])
            {
                return Err(self.refuse().added(&Name::Passed(deck.path.clone())));
            } else if new.listed.0 == old.listed.0 && new.listed.1 != old.listed.1 {
                let refusal = self.refuse().changed(format_args!("rank {rank} gets other files, or in another order"));
                return Err(self.unless_moved(state, rank, refusal));
            }
        }
        state.rank_files.insert(rank, own);
        Ok(())
    }

    /// The job may have written one since its commit. If so, it will do that again.
    fn find_stale_scripts(&self, state: &State, own: &mut RankFiles) -> Result<(), Error> {
        for (path, old) in &mut own.given.scripts {
            match self.other_digest_of_script(path.as_ref(), *old)? {
                Some(digest) if state.accepted.is_some() => *old = digest,
                Some(_) => {
                    own.stale_scripts.push(path.into());
                    own.stale_versions.extend(self.earlier_version_of(path.as_ref()).map(|old| (path.into(), old)));
                }
                None => {}
            }
            if !own.given.made.contains(&mark(path)) {
                // Its writer may have been at it already.
                let stamp = self.stamp_of(path.as_ref())?.filter(|stamp| !may_be_newer(*stamp, self.began));
                own.borrowed_scripts.insert(path.into(), stamp);
            }
        }
        Ok(())
    }

    fn earlier_version_of(&self, path: &Path) -> Option<(u64, u128)> {
        let file = self.folder.counted(|| path.metadata()).ok()?;
        let version = (file.len(), file.modified().ok()?.duration_since(UNIX_EPOCH).ok()?.as_nanos());
        (!may_be_newer(file.into(), self.began)).then_some(version)
    }

    /// This rank is not told of their writer's work, so any change within the attempt counts as that.
    fn forget_rewritten_scripts(&self, own: &mut RankFiles) -> Result<(), Error> {
        for (path, stamp) in std::mem::take(&mut own.borrowed_scripts) {
            if stamp.is_some() && self.stamp_of(&path)? == stamp {
                own.borrowed_scripts.insert(path, stamp);
            } else {
                own.stale_scripts.retain(|stale| *stale != path);
                own.is_saved &= own.given.scripts.remove(path.as_os_str()).is_none();
            }
        }
        Ok(())
    }

    /// Refuses a rank that has run a stale script before writing it.
    pub(super) fn check_inherited_scripts(&self, state: &mut State, code: &mut RankCode) -> Result<(), Error> {
        let Some(own) = code.number.and_then(|rank| state.rank_files.get_mut(&rank)) else { return Ok(()) };
        self.read_log(own);
        for path in code.inherited_scripts.drain(..).map(|path| self.plainest(&path)) {
            self.forget_rewritten_scripts(own)?;
            if own.stale_scripts.contains(&path) {
                return Err(self.refuse().own_script(&path));
            }
            if !own.given.made.contains(&mark(&path))
                && own.given.scripts.len() < MOST_MADE
                && let Some((digest, stamp)) = self.hash_anew(&path)?
            {
                own.is_saved &= own.given.scripts.insert(path.clone().into(), digest) == Some(digest);
                own.borrowed_scripts.insert(path, Some(stamp));
            }
        }
        Ok(())
    }

    /// Once no rank writes any more, each script must be as one of its writers last ran or wrote it.
    pub(super) fn check_final_scripts(&self, state: &mut State) -> Result<(), Error> {
        state.rank_files.values_mut().try_for_each(|own| self.check_reruns(own))?;
        let writers = |path: &OsString| {
            let all = state.rank_files.values().filter(|own| !own.borrowed_scripts.contains_key(Path::new(path)));
            Vec::from_iter(all.map(|own| &own.given))
        };
        let paths = state.rank_files.values().flat_map(|own| {
            own.given.scripts.keys().filter(|path| !own.borrowed_scripts.contains_key(Path::new(path)))
        });
        'paths: for path in BTreeSet::from_iter(paths) {
            for given in writers(path) {
                let is_explained = match given.scripts.get(path) {
                    Some(old) => self.other_digest_of_script(path.as_ref(), *old)?.is_none(),
                    None => given.made.contains(&mark(path)),
                };
                if is_explained {
                    continue 'paths;
                }
            }
            return Err(self.refuse().own_script(path.as_ref()));
        }
        Ok(())
    }

    fn check_reruns(&self, own: &mut RankFiles) -> Result<(), Error> {
        self.read_log(own);
        own.edited_script.as_ref().map_or(Ok(()), |path| Err(self.refuse().own_script(path)))
    }

    /// `None` if it is the same, gone or an output. Earlier releases stored the digest that other files have.
    fn other_digest_of_script(&self, path: &Path, old: Digest) -> Result<Option<Digest>, Error> {
        if self.inputs.is_output(path) || self.hash_anew(path)?.is_none_or(|(digest, _)| digest == old) {
            return Ok(None);
        }
        Ok(self.look(path, || python_log::digest_of(path))?.filter(|digest| *digest != old))
    }

    /// Finds the commit's decks again, in their order, and then any new ones. Returns those.
    fn find_decks(
        &self,
        state: &mut State,
        (pid, rank): (u32, u32),
        files: &[(PathBuf, Stamp)],
        old: Option<&Given>,
        own: &mut RankFiles,
    ) -> Result<Vec<Deck>, Error> {
        let is_due = |deck: &&Deck| match deck.reading {
            _ if state.accepted.is_some() || self.inputs.is_output(deck.path.as_ref()) => false,
            // Rank 0 has it too, and knows better whose it is.
            Reading::Unknown | Reading::Unread => {
                rank == 0 || !self.committed().contains_key(&Name::Written(deck.path.clone()))
            }
            Reading::Read => true,
        };
        let old_decks = || old.into_iter().flat_map(|old| &old.decks);
        let (mut due, mut added) = (Vec::from_iter(old_decks().filter(is_due).rev()), Vec::new());
        for (path, stamp) in files {
            // What an earlier attempt has left is the job's own.
            let is_fresh =
                if old.is_some() { may_be_newer(*stamp, self.began - tick_of(*stamp)) } else { self.is_staged(*stamp) };
            let is_wrappers = is_fresh && own.started.is_none_or(|time| !is_newer(*stamp, time));
            // A solver that has it open for writing shows that it is a log.
            let is_unread = |next: &&Deck| next.reading == Reading::Unread && next.path == *path;
            due.retain(|next| !(is_unread(next) && self.folder.counted(|| system::is_writing(pid, path))));
            let is_deck = (is_wrappers || old_decks().any(|deck| deck.path == *path))
                && !self.is_listed(state, path, *stamp)
                && (rank == 0 || !state.decks.contains(stamp))
                && !self.folder.counted(|| system::is_writing(pid, path));
            let hashed = if is_deck || !due.is_empty() { self.hash_anew(path)? } else { None };
            let Some((digest, stamp)) = hashed else { continue };
            let mut deck = Deck { path: path.into(), digest, reading: self.reading_of(path, stamp, own.started) };
            let size = (!self.is_listed(state, path, stamp)).then(|| digest_of_size(stamp));
            let is_same = |next: &mut &Deck| next.digest == digest || Some(next.digest) == size;
            if let Some(same) = due.pop_if(is_same) {
                deck.reading = same.reading;
            } else if is_deck {
                // A finished step will not read it again, and an earlier release has not noted whether one did.
                let may_have_been_read =
                    if old.is_some() { state.accepted.is_some() } else { rank == 0 && state.resumed.is_some() };
                if may_have_been_read {
                    let same = old_decks().find(|old| old.path == deck.path || old.digest == digest);
                    let same = same.or_else(|| old_decks().nth(own.decks.len()));
                    deck.reading = deck.reading.max(same.map_or(Reading::Unknown, |same| same.reading));
                }
                added.push(deck.clone());
            } else {
                continue;
            }
            state.decks.insert(stamp);
            own.decks.push((deck, stamp));
        }
        match due.last().map(|deck| Path::new(&deck.path)) {
            Some(path) if files.iter().any(|file| file.0 == path) => Err(self.refuse().changed_by_wrapper(path)),
            Some(path) => Err(self.refuse().no_copy(rank, path)),
            None => Ok(added),
        }
    }

    /// What a rank's next cut must say of its files, if that has changed.
    pub(super) fn review_decks(&self, state: &mut State, rank: u32) -> Result<Option<Given>, Error> {
        let Some(own) = state.rank_files.get_mut(&rank) else { return Ok(None) };
        self.check_reruns(own)?;
        self.forget_rewritten_scripts(own)?;
        for (mut deck, stamp) in std::mem::take(&mut own.decks) {
            let path = Path::new(&deck.path);
            let (stamp, reading) = match self.stamp_of(path)? {
                Some(now) if now == stamp => (stamp, self.reading_of(path, stamp, own.started)),
                None => (stamp, Reading::Unknown),
                // Another rank's wrapper may have made it again.
                Some(_) => match self.hash_anew(path)? {
                    Some((digest, now)) if digest == deck.digest => (now, Reading::Unknown),
                    _ if deck.reading == Reading::Read && !self.is_staged(stamp) => {
                        return Err(self.refuse().edited(path));
                    }
                    _ => {
                        own.is_saved = false;
                        continue;
                    }
                },
            };
            own.is_saved &= reading <= deck.reading;
            deck.reading = deck.reading.max(reading);
            own.decks.push((deck, stamp));
        }
        Ok((!std::mem::replace(&mut own.is_saved, true)).then(|| own.given()))
    }

    /// Whether a Python rank that runs here has written this file, in this attempt or before.
    pub(super) fn is_made_by_rank(&self, state: &mut State, path: &Path) -> bool {
        let path = mark(self.plainest(path));
        state.committed_files.values().any(|old| old.made.contains(&path))
            || state.rank_files.values_mut().any(|own| {
                self.read_log(own);
                own.given.made.contains(&path)
            })
    }

    /// Returns the files of before the launch that were edited after the rank had read them.
    fn read_log(&self, own: &mut RankFiles) -> Vec<PathBuf> {
        let mut edited = Vec::new();
        for note in own.log.iter_mut().flat_map(PythonLog::news) {
            match note {
                Note::Made(path) => {
                    let (path, Given { made, scripts, .. }) = (self.plainest(&path), &mut own.given);
                    own.borrowed_scripts.remove(&path);
                    own.stale_versions.remove(&path);
                    own.is_saved &= scripts.remove(path.as_os_str()).is_none();
                    own.is_saved &= made.len() >= MOST_MADE || !made.insert(mark(path));
                }
                Note::Amended(path) => {
                    let path = self.plainest(&path);
                    own.stale_scripts.retain(|stale| *stale != path);
                    own.is_saved &= own.given.scripts.remove(path.as_os_str()).is_none();
                }
                Note::Ran(path, digest) if own.given.scripts.len() < MOST_MADE => {
                    own.given.scripts.insert(self.plainest(&path).into(), digest);
                    own.is_saved = false;
                }
                Note::Used(path, version)
                    if !own.stale_versions.is_empty()
                        && own.stale_versions.get(&self.plainest(&path)) == Some(&version) =>
                {
                    own.edited_script = Some(self.plainest(&path));
                }
                Note::Differs(path) if !self.inputs.is_output(&self.plainest(&path)) => {
                    own.edited_script = Some(self.plainest(&path));
                }
                Note::Edited(path, time) if time < self.inputs.found_at.min(self.began) => {
                    edited.push(self.plainest(&path));
                }
                _ => {}
            }
        }
        edited
    }

    /// The same for all paths to a file in one folder, though that file may be gone.
    fn plainest(&self, path: &Path) -> PathBuf {
        let path = self.working_folder.join(path);
        let real = self.folder.counted(|| Some(path.parent()?.canonicalize().ok()?.join(path.file_name()?)));
        self.shorten(&real.unwrap_or(path)).into()
    }

    /// But for outputs, code, and those that the launch's own command names.
    fn files_in_order(&self, state: &State, pid: u32, invocation: &Invocation) -> Result<Vec<(PathBuf, Stamp)>, Error> {
        let in_word = |word: &OsString| {
            let mut paths =
                Vec::from_iter(self.folder.counted(|| self.paths_in(pid, std::slice::from_ref(word), invocation)));
            paths.sort_by_cached_key(|path| {
                let name = path.file_name()?.as_bytes();
                word.as_bytes().windows(name.len()).position(|part| part == name)
            });
            paths
        };
        let mut files = Vec::new();
        for path in invocation.arguments.iter().flat_map(in_word).chain(self.stdin_of(invocation)) {
            if !self.inputs.is_output(&path)
                && !words::mention(&self.inputs.arguments, path.as_ref())
                && let Some(stamp) = self.stamp_of(&path)?.filter(|stamp| !state.code.contains_key(stamp))
                && !self.folder.counted(|| path.is_dir())
            {
                files.push((path, stamp));
            }
        }
        Ok(files)
    }

    fn is_listed(&self, state: &State, path: &Path, stamp: Stamp) -> bool {
        let is_passed = state.digest(&Name::Passed(path.into())).is_some();
        state.listed.contains(&stamp) || (is_passed && !self.committed().contains_key(&Name::Written(path.into())))
    }

    fn order_of_listed(&self, state: &State, files: &[(PathBuf, Stamp)]) -> Result<(usize, Digest), Error> {
        let mut digests = Vec::new();
        for (path, stamp) in files.iter().filter(|(path, stamp)| self.is_listed(state, path, *stamp)) {
            digests.extend(self.digest(path, *stamp)?);
        }
        Ok((digests.len(), shorten(blake3::hash(digests.as_flattened()))))
    }

    /// `None` if the file is gone, or changes as it is read.
    fn hash_anew(&self, path: &Path) -> Result<Option<(Digest, Stamp)>, Error> {
        let Some(stamp) = self.stamp_of(path)? else { return Ok(None) };
        Ok(self.digest(path, stamp)?.map(|digest| (digest, stamp)))
    }

    /// A read within the tick of the last change leaves both times equal, unless the solver has started later.
    fn reading_of(&self, path: &Path, stamp: Stamp, started: Option<Duration>) -> Reading {
        let changed = UNIX_EPOCH + stamp.changed;
        match self.folder.counted(|| path.metadata()?.accessed()) {
            Ok(read) if read > changed => Reading::Read,
            Ok(read) if read == changed && started.is_none_or(|time| time < stamp.changed + tick_of(stamp)) => {
                Reading::Unknown
            }
            Ok(_) if self.folder.counted(|| system::notes_reads(path)) => Reading::Unread,
            _ => Reading::Unknown,
        }
    }
}
