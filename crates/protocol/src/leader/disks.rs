//! Whether the members' disks can take the ranks of a save.

use hashferry_store::{Commit, number_beside};

use super::attempt::Works;
use super::{Attempt, Turn};
use crate::Layout;
use crate::bounds::SAVE_GROWTH_PARTS;

/// A member that lacks the room for its part of a save.
pub struct Shortage {
    machine: u16,
    need_bytes: u64,
    free_bytes: u64,
    /// It has none of that part yet, so it spares nothing by running ranks.
    is_new: bool,
}

/// A member needs the room for the ranks that it has yet to get, less what it has copied ahead, and for their next save.
pub fn shortages(layout: &Layout, old: Commit, works: &Works<'_>) -> Vec<Shortage> {
    let rank_bytes = works.iter().map(|(_, work)| work.findings.saved_rank_bytes).max().unwrap_or(0);
    let mut runners = std::collections::BTreeMap::<u16, Vec<u32>>::new();
    (0..old.processes)
        .zip(layout.machine_of.iter().cycle())
        .for_each(|(rank, it)| runners.entry(*it).or_default().push(rank));
    let shortages = works.iter().filter_map(|(report, work)| {
        let (machine, found) = (report.from.machine, &work.found.as_ref()?.1);
        let ranks = runners.get(&machine)?;
        let lacking = ranks.iter().filter(|rank| found.binary_search(&number_beside(old, **rank)).is_err()).count();
        let bytes = lacking as u64 * rank_bytes;
        let need_bytes = bytes.saturating_sub(work.findings.stocked_bytes) + bytes / SAVE_GROWTH_PARTS;
        Some(Shortage { machine, need_bytes, free_bytes: work.findings.free_bytes, is_new: lacking == ranks.len() })
    });
    shortages.filter(|it| it.need_bytes > it.free_bytes).collect()
}

impl Attempt {
    /// A save is never given up for lack of room. The ranks go elsewhere, or the job waits for other machines.
    pub(super) fn check_room(&self, old: Commit, works: &Works<'_>) -> Result<(), Turn> {
        let Some(short) = shortages(&self.layout, old, works).into_iter().max_by_key(|it| it.is_new) else {
            return Ok(());
        };
        let (host, need, free) =
            (self.config.host(short.machine), short.need_bytes.div_ceil(1 << 10), short.free_bytes >> 10);
        let why = format!(
            "too little disk: for its part of the local save, {host} would need {need} KiB more, and has {free}"
        );
        Err(match short.is_new && self.may_stand_aside {
            true => Turn::StandAside(short.machine, why),
            false => Turn::Crowded(why),
        })
    }
}
