//! What the members' covers allow: rebuilding the ranks of a lost machine, and keeping most of the parity.

use std::collections::BTreeMap;

use hashferry_store::{Commit, CoverName, Rebuild};

use super::attempt::Works;
use crate::{Layout, recovery};

fn covers<'a>(works: &Works<'a>) -> impl Iterator<Item = (u16, &'a CoverName)> {
    works.iter().flat_map(|(report, work)| work.findings.covers.iter().map(|cover| (report.from.machine, cover)))
}

/// The saves that some member has a cover of.
pub fn covered_saves(works: &Works<'_>) -> impl Iterator<Item = Commit> {
    covers(works).map(|(_, cover)| cover.save.new)
}

/// How to make the ranks of a save again that no machine has, if each is of the only machine that its set has lost.
pub fn plan_rebuilds(save: Commit, mut missing: Vec<u32>, works: &Works<'_>) -> Option<Vec<Rebuild>> {
    let mut sets = BTreeMap::<_, (&CoverName, BTreeMap<usize, u16>)>::new();
    for (machine, cover) in covers(works).filter(|(_, cover)| cover.save.new == save) {
        let key = (&cover.set.ranks, cover.set.chunk_bytes);
        sets.entry(key).or_insert((cover, BTreeMap::new())).1.insert(cover.place, machine);
    }
    let mut rebuilds = Vec::new();
    for (CoverName { set, .. }, helpers) in
        sets.into_values().filter(|(it, found)| found.len() + 1 == it.set.ranks.len())
    {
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
pub fn intact_save(layout: &Layout, works: &Works<'_>) -> Option<Commit> {
    let sets = layout.parity_sets();
    let mut counts = BTreeMap::<Commit, usize>::new();
    for machines in &sets {
        let set = layout.ranks_in(machines);
        for (place, machine) in machines.iter().enumerate() {
            let own = covers(works).filter(|(owner, cover)| (owner, cover.place, &cover.set) == (machine, place, &set));
            let mut saves: Vec<_> = own.map(|(_, cover)| cover.save.new).collect();
            saves.dedup();
            saves.into_iter().for_each(|save| *counts.entry(save).or_default() += 1);
        }
    }
    let runners = sets.iter().map(Vec::len).sum();
    counts.into_iter().rfind(|(_, count)| *count == runners).map(|(save, _)| save)
}
