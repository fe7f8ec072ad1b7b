//! Whether the members' disks can take the ranks of a save.

use std::collections::BTreeMap;

use hashferry_store::{Commit, number_beside};

use super::attempt::Works;
use super::{Attempt, Turn};
use crate::bounds::SAVE_GROWTH_PARTS;
use crate::{Error, ErrorKind, Layout, copies};

/// What a member needs of its disk, beyond what its folder takes already.
struct Need {
    machine: u16,
    bytes: u64,
    free_bytes: u64,
    /// What it could free before it fetches.
    outdated_bytes: u64,
    /// It has none of its ranks yet, so it spares nothing by running them.
    is_new: bool,
}

impl Need {
    fn is_unmet(&self) -> bool {
        self.bytes > self.free_bytes.saturating_add(self.outdated_bytes)
    }
}

/// A member needs the room for the ranks that it has yet to get, less what it has copied ahead, and for their next cut. At a
/// larger P, that is a commit of all that the save holds.
fn needs(layout: &Layout, old: Commit, works: &Works<'_>) -> Vec<Need> {
    let rank_bytes = works.iter().map(|(_, work)| work.findings.saved_rank_bytes).max().unwrap_or(0);
    let (processes, kept) = (layout.machine_of.len() as u64, copies::ranks_kept(&layout.loads(), &layout.buddies));
    let mut readers = BTreeMap::<u16, Vec<u32>>::new();
    (0..old.processes)
        .zip(layout.machine_of.iter().cycle())
        .for_each(|(rank, it)| readers.entry(*it).or_default().push(rank));
    let needs = works.iter().filter_map(|(report, work)| {
        let (machine, found, findings) = (report.from.machine, &work.found.as_ref()?.1, &work.findings);
        let ranks = readers.remove(&machine).unwrap_or_default();
        let lacking = ranks.iter().filter(|rank| found.binary_search(&number_beside(old, **rank)).is_err()).count();
        let lacking_bytes = lacking as u64 * rank_bytes;
        let cut_bytes = match processes > old.processes.into() {
            true => rank_bytes * u64::from(old.processes) / processes * u64::from(*kept.get(&machine)?),
            false => lacking_bytes / SAVE_GROWTH_PARTS,
        };
        Some(Need {
            machine,
            bytes: lacking_bytes.saturating_sub(findings.stocked_bytes) + cut_bytes,
            free_bytes: findings.free_bytes,
            outdated_bytes: findings.outdated_bytes,
            is_new: lacking == ranks.len(),
        })
    });
    needs.collect()
}

/// Whether every member has the room for a save beside this commit.
pub fn have_room(layout: &Layout, old: Commit, works: &Works<'_>) -> bool {
    !needs(layout, old, works).iter().any(Need::is_unmet)
}

impl Attempt {
    /// Returns whether some member has the room only without its outdated saves.
    ///
    /// A save is never given up for lack of room. The ranks go elsewhere, or the job waits for other machines.
    pub(super) fn check_room(&self, old: Commit, works: &Works<'_>) -> Result<bool, Turn> {
        let needs = needs(&self.layout, old, works);
        let Some(short) = needs.iter().filter(|need| need.is_unmet()).max_by_key(|need| need.is_new) else {
            return Ok(needs.iter().any(|need| need.bytes > need.free_bytes));
        };
        let (host, need, free) =
            (self.config.host(short.machine), short.bytes.div_ceil(1 << 10), short.free_bytes >> 10);
        let why =
            |what: &str| format!("too little disk: for {what}, {host} would need {need} KiB more, and has {free}");
        if old.processes != self.config.processes {
            let advice = "Free some, add hosts, or go on at the old size. To resize from the last commit instead, give --accept-loss";
            let message = format!("{}. {advice}", why("the old job's local save and its first commit at the new size"));
            return Err(Turn::End(Err(Error::new(ErrorKind::Limit, message))));
        }
        let why = why("its part of the local save");
        Err(if short.is_new && self.may_stand_aside {
            Turn::StandAside(short.machine, why)
        } else {
            Turn::Crowded(why)
        })
    }
}
