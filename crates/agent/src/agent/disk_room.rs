//! Holds the next cut, and its parity, against a folder's share of the disk.

use hashferry_protocol::CrewView;
use hashferry_store::{CoverSizes, ROOMY_DISK_STATES};

use crate::bounds::{COMMITTED_BUILD_PARTS, FREED_PARTS, LAST_ROOM_PARTS, RESERVED_PARTS};

#[derive(Clone, Copy, Default)]
pub struct DiskRoom {
    pub is_building: bool,
    pub free_bytes: u64,
    pub stored_bytes: u64,
    /// What an ordinary cut of this machine's ranks may write. A commit has so many copies of it.
    pub save_bytes: u64,
    pub copies: u64,
    /// How many other machines its set has, and at least 1.
    pub dealers: u64,
    pub cover: CoverSizes,
    /// What the disk has beyond the least on which a counted job finishes.
    pub spare_permille: Option<u64>,
}

impl DiskRoom {
    /// A build's last cut may stay until the plan is committed.
    fn passes_spare(&self, bytes: u64) -> bool {
        let all_bytes = self.free_bytes.saturating_add(self.stored_bytes);
        self.spare_permille.is_some_and(|permille| bytes > all_bytes / 1000 * permille)
    }

    fn is_save_in_the_way(&self) -> bool {
        self.cover.outdated_bytes + self.cover.dropped_bytes > self.free_bytes.max(self.stored_bytes / FREED_PARTS)
    }

    /// A save that frees more than it takes may use the reserve.
    fn lacks_room_for(&self, bytes: u64) -> bool {
        let parts = if self.is_save_in_the_way() { LAST_ROOM_PARTS } else { RESERVED_PARTS };
        bytes > self.free_bytes.saturating_sub(self.stored_bytes / parts)
    }

    fn lacks_room_for_saves(&self) -> bool {
        let saved_bytes = (self.stored_bytes + self.save_bytes).saturating_sub(self.cover.dropped_bytes);
        self.lacks_room_for(self.save_bytes) || (self.passes_spare(saved_bytes) && saved_bytes > self.stored_bytes)
    }

    fn lacks_room_for_parity(&self) -> bool {
        self.lacks_room_for(self.save_bytes + self.cover.uncovered_bytes / self.dealers)
    }

    pub fn show_in(&self, view: &mut CrewView) {
        let (Self { is_building, free_bytes, stored_bytes, .. }, cut_bytes) = (*self, self.copies * self.save_bytes);
        view.is_building = is_building;
        view.is_disk_tight = stored_bytes + 2 * cut_bytes > free_bytes;
        view.is_disk_roomy = free_bytes / ROOMY_DISK_STATES > stored_bytes + cut_bytes;
        view.bars_cuts = is_building && self.passes_spare(stored_bytes + cut_bytes);
        view.lacks_disk = view.bars_cuts || (is_building && view.is_disk_tight);
        view.is_disk_small = is_building && stored_bytes + 2 * cut_bytes > free_bytes / COMMITTED_BUILD_PARTS;
        view.lacks_room_for_saves = is_building && self.lacks_room_for_saves();
        view.lacks_room_for_parity = is_building && self.lacks_room_for_parity();
        view.is_save_in_the_way = is_building && self.is_save_in_the_way();
    }

    /// Whether to give up the parity that it has. After a build, the second copy of another machine's plan may come at any moment.
    pub fn is_parity_in_the_way(&self) -> bool {
        let needed_bytes = if self.is_building { self.stored_bytes / LAST_ROOM_PARTS } else { self.stored_bytes };
        let cannot_be_renewed = self.is_save_in_the_way() && self.lacks_room_for_parity();
        self.cover.parity_bytes > 0 && (self.free_bytes < needed_bytes || cannot_be_renewed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A build whose record grows to 44 beside 4 that each save rewrites, and is then pruned to a plan of 20. It is saved only when
    /// that is forced or at every tenth step, and covered at every other save. Returns its fullest disk and its longest run of unsaved steps.
    fn build(disk_bytes: u64) -> (u64, u64) {
        const UNIT: u64 = 1000;
        let state = |step: u64| match step.checked_sub(100) {
            None => [440 * step, 4 * UNIT, 0],
            Some(pruned) => [440 * (100 - pruned), 0, 200 * pruned],
        };
        let (mut saved, mut covered, mut fullest, mut longest_gap) = (0, None, 0, 0);
        for step in 1..=200 {
            let [now, at_save] = [step, saved].map(state);
            let at_cover = covered.map_or([0; 3], state);
            let outdated_bytes =
                at_cover[0].saturating_sub(at_save[0]) + at_cover[1] * u64::from(covered != Some(saved));
            let (dropped_bytes, parity_bytes) = (at_save[0].saturating_sub(now[0]), at_cover.iter().sum::<u64>() / 7);
            let stored_bytes = now[0].max(at_save[0]) + at_save[1] + now[2];
            let uncovered_bytes = now[0].saturating_sub(at_cover[0]) + now[1] + now[2] - at_cover[2];
            let used_bytes = stored_bytes + outdated_bytes + parity_bytes;
            let room = DiskRoom {
                is_building: true,
                free_bytes: (disk_bytes * UNIT).saturating_sub(used_bytes),
                stored_bytes,
                save_bytes: now[1] + UNIT,
                dealers: 7,
                cover: CoverSizes { uncovered_bytes, outdated_bytes, dropped_bytes, parity_bytes },
                ..DiskRoom::default()
            };
            (fullest, longest_gap) = (fullest.max(used_bytes), longest_gap.max(step - saved));
            let is_forced = room.is_save_in_the_way();
            if room.is_parity_in_the_way() {
                covered = None;
            } else if (is_forced || step % 10 == 0) && !room.lacks_room_for_saves() {
                saved = step;
                covered =
                    if (is_forced || step % 20 == 0) && !room.lacks_room_for_parity() { Some(step) } else { covered };
            }
        }
        (fullest.div_ceil(UNIT), longest_gap)
    }

    #[test]
    fn saves_never_fill_a_disk_that_holds_the_build_and_go_on_to_its_end_if_there_is_room() {
        for disk_bytes in 52..120 {
            let (fullest, longest_gap) = build(disk_bytes);
            assert!(
                fullest <= disk_bytes && (disk_bytes < 80 || longest_gap <= 10),
                "{disk_bytes}: {fullest}, {longest_gap}"
            );
        }
    }
}
