//! What a folder really holds of one commit, found by reading its index and checking every byte.
//!
//! A rank is whole, or proven bad, or unknown because a call has failed. Only proof may count as a loss.

use std::collections::BTreeMap;
use std::io;

use hashferry_control::ENGINE_STREAM;
use serde::{Deserialize, Serialize};

use super::data_file::{self, Extent, Streams};
use super::disk::Folder;
use super::error::{is_limit, proves_damage};
use super::history::{History, Moment};
use super::parity::{Cover, CoverName};
use super::recap::Recap;
use super::record::Commit;
use super::save::{LaterAttempt, number_beside};
use super::saved_work::SaveNote;
use super::shares::in_shares;
use crate::bounds::{EARLY_FLUSH_BYTES, MAX_VERIFIERS};

/// The ranks that a folder holds whole at a commit.
#[derive(Clone, Default)]
pub struct Inventory {
    /// The commit's.
    pub processes: u32,
    /// That which was looked for beside it. Its ranks are [numbered on](number_beside).
    pub save: Option<Commit>,
    pub parts: BTreeMap<u32, Streams>,
    /// Those of that save, and of earlier ones.
    pub(crate) covers: Vec<Cover>,
    /// Those of the ranks that lie in another machine's folder, in order.
    pub borrowed: Vec<u32>,
    pub findings: Findings,
    /// Those of its own folder are as the index gives them, and are yet to be [checked](crate::Store::check).
    pub is_unchecked: bool,
}

/// What a survey has to say of the ranks that it did not find whole.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Findings {
    /// What is proven wrong, with its path.
    pub damage: Vec<String>,
    /// The first call that failed. With one, any rank that was not found may yet be whole.
    pub unread: Option<Unread>,
    /// For those ranks, the newest earlier commit at which each is whole. Only `look_back` finds them.
    pub older: Vec<(u32, Commit)>,
    /// Like `unread`, in the search for a save.
    pub unread_save: Option<Unread>,
    /// It is not taken from borrowed folders.
    pub later_attempt: Option<LaterAttempt>,
    /// The save's ranks are an engine's, so a resize may go on from them.
    pub is_save_of_engine: bool,
    /// The mean size of the save's ranks that it has found, and what its disk has free.
    pub saved_rank_bytes: u64,
    pub free_bytes: u64,
    /// What it has copied ahead.
    pub stocked_bytes: u64,
    /// What its files take that hold neither the commit nor the stock, if it has none of the save's ranks.
    pub outdated_bytes: u64,
    /// That of the newest save which the folder names.
    pub save_note: Option<SaveNote>,
    /// Its own covers, oldest first.
    pub covers: Vec<CoverName>,
    /// A whole rank keeps the commit's recap.
    pub has_recap: bool,
    /// That one, if it was asked for.
    pub recap: Option<Recap>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Unread {
    pub what: String,
    /// A limit such as `ulimit -n` has caused it.
    pub is_limit: bool,
}

impl From<&io::Error> for Unread {
    fn from(error: &io::Error) -> Self {
        Self { what: error.to_string(), is_limit: is_limit(error) }
    }
}

impl Findings {
    /// One bad file explains every rank that it spoils, so a few lines say enough.
    const MOST_DAMAGE: usize = 3;

    fn note(&mut self, error: &io::Error) {
        let what = error.to_string();
        if !proves_damage(error) {
            self.unread.get_or_insert(error.into());
        } else if self.damage.len() < Self::MOST_DAMAGE && !self.damage.contains(&what) {
            self.damage.push(what);
        }
    }
}

impl Inventory {
    /// Whatever cannot be read is left out, since another machine may have it.
    pub fn survey(folder: &Folder, commit: Commit) -> Self {
        Self::find(folder, commit, false)
    }

    /// With `trusts_index`, it reads no block, unless the index or the files that it names already show a fault.
    pub(super) fn find(folder: &Folder, commit: Commit, trusts_index: bool) -> Self {
        Self::find_with(folder, commit, trusts_index, BTreeMap::new())
    }

    /// The same, with these ranks in place of those that the index has at the commit.
    fn find_with(folder: &Folder, commit: Commit, trusts_index: bool, ranks: BTreeMap<u32, Streams>) -> Self {
        let mut inventory = Self { processes: commit.processes, parts: ranks, ..Self::default() };
        let given: Vec<_> = inventory.parts.keys().copied().collect();
        History::toward(folder, commit, |moment| match moment {
            Ok(Moment { rank, at, streams }) if at == commit && !given.contains(&rank) => {
                drop(inventory.parts.insert(rank, streams.clone()))
            }
            Ok(_) => {}
            Err(error) => inventory.findings.note(&error),
        });
        inventory.is_unchecked = trusts_index && inventory.findings == Findings::default();
        for (rank, error) in if inventory.is_unchecked { Vec::new() } else { inventory.verify() } {
            inventory.parts.remove(&rank);
            inventory.findings.note(&error);
        }
        inventory
    }

    /// Adds the ranks that are whole at a save. Damage is not named.
    pub fn look_beside(&mut self, folder: &Folder, old: Commit, save: Commit) {
        let mut of_covers = Findings::default();
        let mut covers = match save.processes == old.processes {
            true => Cover::all_in(folder, (old, save), |error| of_covers.note(&error)),
            false => Vec::new(),
        };
        let is_of_save = |cover: &Cover| cover.name.save.new == save;
        let covered = covers.iter().filter(|cover| is_of_save(cover)).flat_map(|cover| cover.ranks.clone()).collect();
        let Self { mut parts, findings, is_unchecked, .. } = Self::find_with(folder, save, self.is_unchecked, covered);
        // A helper then reads only what has been checked here.
        let take_checked = |(rank, own): (&u32, &mut Streams)| parts.get(rank).map(|it| own.clone_from(it)).is_some();
        covers.retain_mut(|cover| !is_of_save(cover) || cover.ranks.iter_mut().all(take_checked));
        if !is_unchecked && !covers.is_empty() {
            let mut checked = parts.values().flat_map(Streams::values).flatten().map(Extent::place).collect();
            covers.retain(|cover| cover.check(&mut checked).inspect_err(|error| of_covers.note(error)).is_ok());
        }
        self.findings.covers = covers.iter().map(|cover| cover.name.clone()).collect();
        self.findings.unread_save = findings.unread.or(of_covers.unread);
        self.findings.later_attempt = LaterAttempt::find(folder, save).unwrap_or(None);
        self.findings.is_save_of_engine = parts.values().any(|streams| streams.contains_key(ENGINE_STREAM));
        let bytes: u64 = parts.values().flat_map(Streams::values).map(|extents| data_file::length(extents)).sum();
        (self.save, self.findings.saved_rank_bytes) = (Some(save), bytes / parts.len().max(1) as u64);
        // A store counts the references to each file, so there must be only one data file for it.
        let known = self.parts.values().flat_map(Streams::values).flatten();
        let mut known: BTreeMap<_, _> = known.map(|extent| (extent.data_file.id, extent.data_file.clone())).collect();
        let covered = covers.iter_mut().flat_map(|cover| cover.ranks.values_mut().chain([&mut cover.parity]));
        for extent in parts.values_mut().chain(covered).flat_map(Streams::values_mut).flatten() {
            extent.data_file = known.entry(extent.data_file.id).or_insert_with(|| extent.data_file.clone()).clone();
        }
        self.covers = covers;
        self.parts.extend(parts.into_iter().map(|(rank, streams)| (number_beside(old, rank), streams)));
    }

    /// What a folder can hand over of a commit, and of a save beside it.
    pub fn to_lend(folder: &Folder, (commit, save): (Commit, Option<Commit>)) -> Self {
        let mut inventory = Self::survey(folder, commit);
        save.inspect(|save| inventory.look_beside(folder, commit, *save));
        inventory
    }

    /// Finds how far back the ranks would have to go that the survey of this folder has left out.
    pub fn look_back(&mut self, folder: &Folder, commit: Commit) {
        let (mut older, mut checked, mut buffer) = (BTreeMap::new(), BTreeMap::new(), Vec::new());
        let Self { parts, findings, .. } = self;
        History::toward(folder, commit, |moment| match moment {
            Ok(Moment { rank, at, streams }) if at < commit && !parts.contains_key(&rank) => {
                let is_whole = |extent: &Extent| {
                    let check = || extent.read(&mut buffer).inspect_err(|error| findings.note(error)).is_ok();
                    *checked.entry(extent.place()).or_insert_with(check)
                };
                if streams.values().flatten().all(is_whole) {
                    older.insert(rank, at);
                }
            }
            Ok(_) => {}
            Err(error) => findings.note(&error),
        });
        findings.older = older.into_iter().collect();
    }

    /// Adds what another machine's folder holds.
    pub fn borrow(&mut self, other: Self) {
        for (rank, streams) in other.parts {
            self.parts.entry(rank).or_insert_with(|| {
                self.borrowed.push(rank);
                streams
            });
        }
        self.borrowed.sort_unstable();
        let Findings { damage, unread, older, unread_save, has_recap, recap, is_save_of_engine, .. } = other.findings;
        self.findings.is_save_of_engine |= is_save_of_engine;
        self.findings.has_recap |= has_recap;
        self.findings.recap = self.findings.recap.take().or(recap);
        self.findings.damage.extend(damage);
        self.findings.unread = self.findings.unread.take().or(unread);
        self.findings.unread_save = self.findings.unread_save.take().or(unread_save);
        self.findings.older.extend(older);
    }

    /// The lengths of the files in which its ranks lie.
    pub(super) fn file_bytes(&self) -> u64 {
        let extents = self.parts.values().flat_map(Streams::values).flatten();
        BTreeMap::from_iter(extents.map(|extent| (extent.data_file.id, extent.data_file.bytes()))).values().sum()
    }

    pub fn bytes(&self) -> u64 {
        self.parts.values().flat_map(Streams::values).map(|extents| data_file::length(extents)).sum()
    }

    /// How many ranks it has of the commit itself, and their mean size.
    pub fn ranks_and_mean_bytes(&self) -> (u64, u64) {
        let ranks = self.parts.range(..self.processes).map(|(_, streams)| streams);
        let (count, extents) = (ranks.clone().count() as u64, ranks.flat_map(Streams::values));
        (count, extents.map(|extents| data_file::length(extents)).sum::<u64>().checked_div(count).unwrap_or(0))
    }

    /// The ranks with a bad block. This also brings the commit into the page cache, from which ranks then read it.
    fn verify(&self) -> Vec<(u32, io::Error)> {
        let check = |parts: &[(&u32, &Streams)]| {
            let mut buffer = Vec::new();
            let first_error = |&(&rank, streams): &(&u32, &Streams)| {
                Some((rank, streams.values().flatten().find_map(|extent| extent.read(&mut buffer).err())?))
            };
            parts.iter().filter_map(first_error).collect::<Vec<_>>()
        };
        let parts: Vec<_> = self.parts.iter().collect();
        if self.bytes() < EARLY_FLUSH_BYTES {
            return check(&parts);
        }
        in_shares(&parts, MAX_VERIFIERS, check).into_iter().flatten().collect()
    }
}
