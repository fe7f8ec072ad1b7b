//! Taking the list from a commit, and adding it to the next.

use std::collections::HashSet;
use std::io;
use std::path::PathBuf;
use std::sync::{Condvar, Mutex, OnceLock};

use hashferry_protocol::CodeKind;
use hashferry_store::{Annex, Commit, Epoch};

use super::{Check, State};
use crate::Error;
use crate::identity::inputs::Role;
use crate::identity::place::Place;
use crate::identity::stored::{self, Accepted, Item};
use crate::identity::{ABSENT, Entry, GONE, Name, former};

impl State {
    /// Takes an entry of the list that this attempt replaces.
    fn replace(&mut self, old: Entry, place: Option<Place>) {
        if let (Name::Input(path) | Name::Excused(path), _)
        | (
            Name::Code(CodeKind::File, _) | Name::Unloaded(CodeKind::Script | CodeKind::File, ..),
            Some(Place { path, .. }),
        ) = (&old.name, &place)
        {
            self.news.push(Entry { name: Name::Replaced(path.clone()), digest: ABSENT });
        }
        let shared = Place::shared_by(&old.name).filter(|_| !self.has_accepted_for_its_ranks);
        self.replaced.insert(old.name.once_loaded(), old.digest);
        if let Some((old, place)) = shared.or(place.map(|place| (old, place))) {
            // A file that went by its path keeps that name, whatever its digest.
            self.unloaded.entry(old.name.once_loaded()).or_default();
            self.replaced_code.push((old, place));
        }
    }
}

impl Check {
    /// Holds the inputs against the list in this host's folder, so that a refused launch writes nothing. If that is the
    /// whole list, it returns a check that serves only to do the same for what the ranks have read.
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
            committed_stdin: Mutex::default(),
            committed: OnceLock::new(),
            state_folders: OnceLock::new(),
            state: Mutex::default(),
            follower: Mutex::default(),
            roll: Mutex::default(),
            has_heard: Condvar::new(),
            tell_leader: Box::new(drop),
            is_preview: true,
            ..*self
        };
        let annexes = Annex::all_in(&self.folder, commit);
        let is_whole = annexes.len() == commit.processes as usize;
        // Damage is the survey's affair.
        let Ok(entries) = preview.read_list(Some(commit), annexes.iter()) else { return Ok(None) };
        let _ = preview.committed.set(entries?.into_iter().map(|entry| (entry.name, entry.digest)).collect());
        // Any host's part has all inputs but those of other hosts.
        let has_all_inputs = is_whole || (preview.is_resuming() && self.inputs.listing.host_inputs.is_empty());
        if self.ranks.is_empty() || !has_all_inputs {
            return Ok(None);
        }
        preview.list_inputs_once(&mut preview.state())?;
        // Code that no rank here loads is sought only if these ranks hold its entry.
        *preview.state() = State::default();
        let is_ready = is_whole && preview.read_list(Some(commit), self.own(&annexes)).is_ok();
        Ok(is_ready.then_some(preview))
    }

    /// Takes over the part of the commit's list that this host's ranks hold. Returns it, for the leader.
    pub fn inherit(
        &self,
        epoch: Epoch,
        commit: Option<Commit>,
        annexes: &[Annex],
    ) -> io::Result<Result<Vec<Entry>, Error>> {
        let is_of_earlier_launch = self.memory.is_of_earlier_launch(commit);
        self.state().epoch = epoch.counter;
        self.state().is_own_commit = !is_of_earlier_launch;
        let may_accept = self.accepts_changes && is_of_earlier_launch && self.memory.came_late.get() != Some(&true);
        self.state().accepted = commit.filter(|_| may_accept);
        let word = self.word_of_writes(&self.earlier_writes(commit.is_some()));
        self.state().news.extend(word);
        self.read_list(commit, self.own(annexes))
    }

    /// What a rank's cut must add to its annex: all that no cut of this host up to that safe point holds.
    #[inline(never)]
    pub fn annex(&self, rank: u32, safe_point: u64, stored_bytes: u64) -> Result<Vec<u8>, Error> {
        let (state, mut annex) =
            (&mut *self.state(), if stored_bytes == 0 { stored::HEADING.into() } else { Vec::new() });
        self.note_progress(state, rank)?;
        if rank == self.ranks[0] {
            self.check_own_files(state, false)?;
        }
        state.save_notes();
        if let Some(own) = state.ranks.get_mut(&rank).filter(|own| !own.is_saved) {
            stored::push(&mut annex, &Item::Handed(rank, own.handed.clone()));
            stored::push(&mut annex, &Item::Start(rank, own.start.clone()));
            own.is_saved = true;
        }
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

    /// Stores the list of all hosts if it replaces a commit's, since the job may have made no new one.
    pub fn conclude(&self, list: &[Entry]) {
        let mut state = self.state();
        // Each rank's session calls this, and no later call may write the file too.
        let Some(commit) = state.accepted.take() else { return };
        state.save_notes();
        let others = list.iter().filter(|entry| state.digest(&entry.name).is_none() && entry.name.is_stored());
        let mut items: Vec<_> = others.map(|entry| Item::Entry(entry.clone(), None)).collect();
        items.extend(state.items.iter().cloned().chain(state.final_stdin.map(Item::Stdin)));
        items.extend(state.ranks.iter().map(|(rank, own)| Item::Handed(*rank, own.handed.clone())));
        items.extend(state.ranks.iter().map(|(rank, own)| Item::Start(*rank, own.start.clone())));
        let epoch = state.epoch;
        drop(state);
        // Without the file, the change must only be accepted again.
        let _ = stored::write_accepted(&self.folder, commit, &Accepted { ranks: self.ranks.clone(), items }, epoch);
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
        let annexes = Vec::from_iter(annexes);
        state.committed_processes = commit.map_or(0, |commit| commit.processes);
        state.committed_at = annexes.iter().filter_map(|annex| annex.written_at()).max();
        let read_annexes =
            || annexes.iter().map(|annex| Ok(stored::decode(&annex.read()?))).collect::<io::Result<Vec<_>>>();
        let parts = match commit.and_then(|commit| stored::read_accepted(&self.folder, commit)) {
            Some(accepted) if accepted.has_only_outputs() => [read_annexes()?, vec![Some(accepted.items)]].concat(),
            Some(Accepted { ranks, mut items }) => {
                state.has_accepted_for_its_ranks = ranks == self.ranks;
                let has_stdin = items.iter().any(|item| matches!(item, Item::Stdin(_)));
                for item in read_annexes()?.into_iter().flatten().flatten() {
                    match item {
                        Item::Entry(old, Some(place))
                            if ranks != self.ranks && !self.inputs.is_output(place.path.as_ref()) =>
                        {
                            state.earlier_code.insert(old.name.once_loaded(), place);
                        }
                        // Hosts do not tell each other of the standard input, so the commit's stands.
                        Item::Stdin(_) if !has_stdin => items.push(item),
                        _ => {}
                    }
                }
                vec![Some(items)]
            }
            None => read_annexes()?,
        };
        if state.accepted.is_none() && parts.contains(&None) {
            return Ok(Err(self.refuse().earlier_release()));
        }
        let explicit = self.inputs.files.iter().filter(|file| file.role == Role::Input);
        let explicit: HashSet<_> = explicit.map(|file| &file.path).collect();
        // Of what is said about standard input or a rank, the last counts.
        let items: Vec<_> = parts.into_iter().flatten().flatten().collect();
        let written = items.iter().filter_map(|item| match item {
            Item::Entry(Entry { name: Name::Written(path), .. }, _) => Some(path.clone()),
            _ => None,
        });
        let written: HashSet<_> = written.collect();
        for item in
            items.into_iter().rev().filter_map(|item| former::renew(item, &self.inputs, |path| written.contains(path)))
        {
            state.inherited_paths.extend(item.path().filter(|_| state.accepted.is_none()).map(PathBuf::from));
            match item {
                // An argument that named no file at the first launch stays off the list, whatever is accepted.
                Item::Entry(ref entry @ Entry { name: Name::Input(ref path), digest: ABSENT }, _)
                    if !explicit.contains(path) =>
                {
                    state.add(entry.clone(), None);
                }
                Item::Entry(entry @ Entry { name: Name::Reports | Name::Written(_) | Name::Made(_), .. }, _) => {
                    state.add(entry, None)
                }
                Item::Entry(old, place) if state.accepted.is_some() => state.replace(old, place),
                // No commit needs it, since each annex has its own places.
                Item::Entry(entry @ Entry { name: Name::Place(_), .. }, _) => state.news.push(entry),
                Item::Entry(Entry { name: ref name @ Name::Input(ref path), .. }, _)
                    if self.inputs.is_output(path.as_ref()) =>
                {
                    state.add(Entry { name: name.clone(), digest: GONE }, None);
                }
                // Another annex may have given its place.
                Item::Entry(entry, None) if state.digest(&entry.name) == Some(&entry.digest) => {}
                Item::Entry(entry, place) => state.add(entry, place),
                Item::Stdin(taken) => _ = state.inherited_stdin.get_or_insert(taken),
                Item::Handed(rank, handed) => _ = state.committed_decks.entry(rank).or_insert(handed),
                Item::Start(rank, start) => _ = state.committed_starts.entry(rank).or_insert(start),
                Item::Note(path, note) => {
                    let latest = state.committed_notes.entry(path.into()).or_insert_with(|| note.clone());
                    if note.time > latest.time {
                        *latest = note;
                    }
                }
                Item::Given(rank, given) if !state.committed_decks.contains_key(&rank) => {
                    state.committed_decks.insert(rank, given.handed());
                    state.former_decks.insert(rank, given.listed);
                    state.formerly_made.extend(&given.made);
                    state
                        .committed_notes
                        .extend(given.notes(self.config.machine).map(|(path, note)| (path.into(), note)));
                }
                Item::Given(..) | Item::Outset(..) => {}
            }
        }
        Ok(Ok(std::mem::take(&mut state.news)))
    }
}
