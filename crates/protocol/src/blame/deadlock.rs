//! Proves that no rank can ever move again.
//!
//! A rank shows only one of the ranks that it waits for, and its frames may queue behind those for a third. So a cycle of
//! waits proves nothing while any rank is free to go on. Every rank must have finished or wait for another, and the
//! waits only word the message.
//!
//! Reports are from different moments, and a frame takes time to arrive. So each fact must have held for a whole
//! timeout, which is longer than either.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::Scene;
use crate::{Culprit, Fault};

/// Each rank that waits, and one that it waits for.
type Waits = BTreeMap<u32, u32>;

/// How many further ranks of a cycle a message names.
const MAX_NAMED_RANKS: usize = 8;

impl Scene<'_> {
    pub(super) fn finished(&self) -> impl Iterator<Item = u32> {
        self.works.iter().flat_map(|(_, work)| work.crew.early.iter())
    }

    /// `last_finish` is when a rank was last heard to have finished.
    #[inline(never)]
    pub(super) fn deadlock(&self, last_finish: Duration) -> Option<Culprit> {
        let timeout = self.config.timeout;
        let finished = || self.finished().filter(|_| self.now - last_finish >= timeout);
        let stuck =
            || self.works.iter().flat_map(|(_, work)| work.crew.stuck.iter()).filter(|stuck| stuck.age >= timeout);
        // While one rank computes for long, all others may wait. To list them would take the leader's memory.
        if stuck().count() + self.waits_for_a_cut().count() + finished().count() < self.config.processes as usize {
            return None;
        }
        let (finished, waits_for_a_cut) = (BTreeSet::from_iter(finished()), Waits::from_iter(self.waits_for_a_cut()));
        let waits: Waits = stuck().map(|stuck| (stuck.rank, stuck.on)).chain(waits_for_a_cut.clone()).collect();
        let has_finished = |rank| finished.contains(&rank);
        if !(0..self.config.processes).all(|rank| waits.contains_key(&rank) || has_finished(rank)) {
            return None;
        }
        let (ranks, mut detail) = match (waits.iter().find(|(_, on)| has_finished(**on)), cycle(&waits)) {
            (Some((rank, on)), _) => (vec![*rank], format!("it waits for rank {on}, which has finished")),
            (None, Some(ranks)) => (ranks.clone(), describe_cycle(&ranks[1..])),
            (None, None) => {
                (vec![*waits.keys().next()?], "it waits for another rank, as do all that have not finished".into())
            }
        };
        if let Some((rank, on)) = ranks.iter().find_map(|rank| waits_for_a_cut.get_key_value(rank)) {
            detail += &format!(
                "; rank {rank} has made a cut that rank {on} has not reached, and all ranks must pass the same safe points"
            );
        }
        let machine = self.layout.machine_of[ranks[0] as usize];
        Some(self.config.culprit(ranks[0], machine, self.round, Fault::Deadlocked, detail))
    }

    /// The ranks that wait for the commit of a cut, each with a rank that has yet to make that cut.
    fn waits_for_a_cut(&self) -> impl Iterator<Item = (u32, u32)> {
        let crews = || self.works.iter().map(|(_, work)| &work.crew);
        let (safe_point, rearmost) = crews().filter_map(|crew| crew.rearmost).min().unwrap_or((u64::MAX, 0));
        let newest = crews().map(|crew| crew.last_cut).max().unwrap_or(0);
        let held_back = crews().flat_map(|crew| crew.held_back.iter()).filter(move |held| held.safe_point > newest);
        let unserved = crews().flat_map(|crew| crew.unserved.iter()).map(|it| (it.rank, it.cut, it.age));
        let waits = held_back.map(move |held| (held.rank, newest, held.age)).chain(unserved);
        let hopeless = waits.filter(move |(_, cut, age)| safe_point < *cut && *age >= self.config.timeout);
        hopeless.map(move |(rank, ..)| (rank, rearmost))
    }
}

/// Ranks that each wait for the next. One that shows a wait for itself does not know whom it waits for.
fn cycle(waits: &Waits) -> Option<Vec<u32>> {
    let mut seen = BTreeSet::new();
    waits.keys().find_map(|&start| {
        let (mut chain, mut rank) = (Vec::new(), start);
        while let Some(&on) = waits.get(&rank).filter(|_| seen.insert(rank)) {
            chain.push(std::mem::replace(&mut rank, on));
        }
        let first = chain.iter().position(|earlier| *earlier == rank)?;
        Some(chain.split_off(first)).filter(|cycle| cycle.len() > 1)
    })
}

fn describe_cycle(others: &[u32]) -> String {
    let named: String =
        others.iter().take(MAX_NAMED_RANKS).map(|rank| format!("rank {rank}, which waits for ")).collect();
    let more = if others.len() > MAX_NAMED_RANKS { "others that wait for " } else { "" };
    format!("it waits for {named}{more}it")
}
