//! The second copies that may travel while the ranks already work, when a job goes on with a longer list.
//!
//! Until its first commit on that list, no machine gives up anything of the old one. So a rank that had two copies keeps them.

use hashferry_store::Commit;

use super::attempt::Works;
use crate::mutation::Mutation;
use crate::{Config, Layout};

/// The ranks that their buddies lack, and that will lie on two machines far apart once their runners have fetched them.
pub fn choose(config: &Config, layout: &Layout, commit: Commit, works: &Works<'_>) -> Vec<u32> {
    let newest = works.iter().filter_map(|(report, _)| report.standing.record).max();
    let has_grown = newest.is_some_and(|record| record.machines < config.machines());
    if !has_grown || commit.processes != config.processes {
        return Vec::new();
    }
    let mut holders = Vec::from_iter(layout.machine_of.iter().map(|runner| vec![*runner]));
    for (report, work) in works {
        for rank in work.found.iter().flat_map(|(_, ranks)| ranks.iter()) {
            holders.get_mut(*rank as usize).into_iter().for_each(|holders| holders.push(report.from.machine));
        }
    }
    let is_far = |one: u16, other: u16| one != other && layout.whereabouts.are_far_apart(one, other);
    let may_be_late = |holders: &[u16]| {
        let has_two = holders.iter().any(|one| holders.iter().any(|other| is_far(*one, *other)));
        layout.buddy(holders[0]).is_some_and(|buddy| !holders.contains(&buddy))
            && (has_two || Mutation::CopyOnlyCopiesLate.is_active())
    };
    (0..).zip(&holders).filter(|(_, holders)| may_be_late(holders)).map(|(rank, _)| rank).collect()
}
