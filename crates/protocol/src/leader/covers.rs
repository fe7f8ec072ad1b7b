//! What the members' covers allow: rebuilding the ranks of a lost machine, and keeping most of the parity.

use std::collections::{BTreeMap, BTreeSet};

use hashferry_store::{Commit, CoverName, Rebuild, Set};

use super::Attempt;
use super::attempt::Works;
use crate::membership::Membership;
use crate::{Layout, recovery};

/// Each with the machine that has it.
pub type Covers<'a> = [(u16, &'a CoverName)];

pub fn of_members<'a>(works: &Works<'a>) -> Vec<(u16, &'a CoverName)> {
    works.iter().flat_map(|(report, work)| work.findings.covers.iter().map(|it| (report.from.machine, it))).collect()
}

impl Attempt {
    /// Those that the lenders and the members have found in their survey of a save.
    pub(super) fn covers_at_hand<'a>(
        &mut self,
        save: Option<Commit>,
        membership: &'a Membership,
        works: &Works<'a>,
    ) -> Vec<(u16, &'a CoverName)> {
        let lenders = self.lenders.iter().filter_map(|lender| membership.entries.get(&lender.machine));
        let loans = lenders.filter_map(|it| Some((it.report.from.machine, self.answer_of(&it.report, save?)?)));
        let mut covers =
            Vec::from_iter(loans.flat_map(|(machine, loan)| loan.covers.iter().map(move |it| (machine, it))));
        covers.extend(of_members(works));
        self.has_seen_parity |= !covers.is_empty();
        covers
    }
}

/// The sets in which a save has covers, each with the machines that have those, by place.
fn sets_of<'a>(save: Commit, covers: &Covers<'a>) -> impl Iterator<Item = (&'a Set, BTreeMap<usize, u16>)> {
    let mut sets = BTreeMap::<_, (&Set, BTreeMap<usize, u16>)>::new();
    for &(machine, CoverName { set, place, .. }) in covers.iter().filter(|(_, cover)| cover.save.new == save) {
        sets.entry((&set.ranks, set.chunk_bytes)).or_insert((set, BTreeMap::new())).1.insert(*place, machine);
    }
    sets.into_values()
}

/// The newest save of which these covers are all, in whatever sets.
pub fn newest_whole(covers: &Covers<'_>) -> Option<Commit> {
    let is_whole = |save: &Commit| {
        let whole_sets = sets_of(*save, covers).filter(|(set, found)| found.len() == set.ranks.len());
        BTreeSet::from_iter(whole_sets.flat_map(|(set, _)| set.ranks.iter().flatten())).len() == save.processes as usize
    };
    BTreeSet::from_iter(covers.iter().map(|(_, cover)| cover.save.new)).into_iter().rfind(is_whole)
}

/// How to make the ranks of a save again that no machine has, if each is of the only machine that its set has lost.
pub fn plan_rebuilds(save: Commit, mut missing: Vec<u32>, covers: &Covers<'_>) -> Option<Vec<Rebuild>> {
    let mut rebuilds = Vec::new();
    for (set, helpers) in sets_of(save, covers).filter(|(set, found)| found.len() + 1 == set.ranks.len()) {
        let is_lost = |rank: &mut u32| set.find(*rank).is_some_and(|(place, _)| !helpers.contains_key(&place));
        let ranks: Vec<_> = missing.extract_if(.., is_lost).collect();
        if !ranks.is_empty() {
            rebuilds.push(Rebuild { set: set.clone(), ranks, helpers: helpers.into_values().collect() });
        }
    }
    missing.is_empty().then_some(rebuilds)
}

pub fn note_rebuilds(rebuilds: &[Rebuild]) -> Option<String> {
    let mut rebuilt: Vec<_> = rebuilds.iter().flat_map(|rebuild| rebuild.ranks.iter().copied()).collect();
    rebuilt.sort_unstable();
    rebuilt.first().map(|_| format!("rebuilding {} from parity", recovery::name_ranks(&rebuilt)))
}

/// The newest save of which every machine has its cover in the sets of this layout.
pub fn intact_save(layout: &Layout, covers: &Covers<'_>) -> Option<Commit> {
    let sets = layout.parity_sets();
    let mut counts = BTreeMap::<Commit, usize>::new();
    for machines in &sets {
        let set = layout.ranks_in(machines);
        for (place, machine) in machines.iter().enumerate() {
            let own = covers.iter().filter(|(owner, cover)| (owner, cover.place, &cover.set) == (machine, place, &set));
            let mut saves: Vec<_> = own.map(|(_, cover)| cover.save.new).collect();
            saves.dedup();
            saves.into_iter().for_each(|save| *counts.entry(save).or_default() += 1);
        }
    }
    let runners = sets.iter().map(Vec::len).sum();
    counts.into_iter().rfind(|(_, count)| *count == runners).map(|(save, _)| save)
}
