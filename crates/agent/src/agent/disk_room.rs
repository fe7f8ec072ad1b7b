//! Holds the next cut, and its parity, against a folder's share of the disk.

use hashferry_protocol::CrewView;
use hashferry_store::{CoverSizes, ROOMY_DISK_STATES};

use crate::bounds::{
    COMMITTED_BUILD_PARTS, FREED_PARTS, LAST_ROOM_PARTS, LIVE_PER_COVERED_DEAD, RESERVED_PARTS, UNEVEN_PARTS,
};

#[derive(Clone, Copy, Default)]
pub struct DiskRoom {
    pub is_building: bool,
    pub is_pruning: bool,
    /// The ranks evaluate a plan, and their commits have second copies.
    pub is_evaluating: bool,
    /// The second copies that the next commit will bring, besides its own cut.
    pub awaited_bytes: u64,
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

    /// Pruning only drops old bytes and adds new ones, so a further save or cover stores and sends next to nothing twice.
    fn is_save_stale(&self) -> bool {
        let CoverSizes { outdated_bytes, dropped_bytes, parity_bytes, .. } = self.cover;
        let live_per_dead = if parity_bytes > 0 { LIVE_PER_COVERED_DEAD } else { 1 };
        let live_bytes = self.stored_bytes.saturating_sub(dropped_bytes);
        self.is_pruning && outdated_bytes + dropped_bytes > live_bytes / live_per_dead
    }

    /// A save that frees more than it takes may use the reserve.
    fn lacks_room_for(&self, bytes: u64) -> bool {
        let parts = if self.is_save_in_the_way() { LAST_ROOM_PARTS } else { RESERVED_PARTS };
        bytes > self.free_bytes.saturating_sub(self.stored_bytes / parts)
    }

    fn lacks_room_for_saves(&self) -> bool {
        // Only a save that is small beside the store is sure to be replaced while the build is pruned.
        let may_stay = self.save_bytes > self.cover.dropped_bytes.max(self.stored_bytes / 2);
        self.lacks_room_for(self.save_bytes) || (may_stay && self.passes_spare(self.stored_bytes + self.save_bytes))
    }

    fn lacks_room_for_parity(&self) -> bool {
        self.lacks_room_for(self.covered_save_bytes())
    }

    fn covered_save_bytes(&self) -> u64 {
        self.save_bytes + self.cover.uncovered_bytes / self.dealers
    }

    /// After a build, the second copy of another machine's plan may come at any moment.
    fn lacks_room_for_copies_and(&self, bytes: u64) -> bool {
        let all_bytes = self.awaited_bytes + bytes;
        all_bytes + all_bytes / UNEVEN_PARTS > self.free_bytes
    }

    pub fn show_in(&self, view: &mut CrewView) {
        let (Self { is_building, free_bytes, stored_bytes, .. }, cut_bytes) = (*self, self.copies * self.save_bytes);
        let lacks_room_beside_plan = |bytes| self.is_evaluating && self.lacks_room_for_copies_and(bytes);
        (view.is_building, view.is_pruning) = (is_building, is_building && self.is_pruning);
        view.is_disk_tight = stored_bytes + 2 * cut_bytes > free_bytes || self.lacks_room_for_copies_and(cut_bytes);
        view.is_disk_roomy = free_bytes / ROOMY_DISK_STATES > stored_bytes + cut_bytes;
        view.bars_cuts =
            (is_building && self.passes_spare(stored_bytes + cut_bytes)) || lacks_room_beside_plan(cut_bytes);
        view.lacks_disk = view.bars_cuts || (is_building && view.is_disk_tight);
        view.is_disk_small = is_building && stored_bytes + 2 * cut_bytes > free_bytes / COMMITTED_BUILD_PARTS;
        view.lacks_room_for_saves =
            (is_building && self.lacks_room_for_saves()) || lacks_room_beside_plan(self.save_bytes);
        view.lacks_room_for_parity =
            (is_building && self.lacks_room_for_parity()) || lacks_room_beside_plan(self.covered_save_bytes());
        view.is_save_in_the_way = is_building && self.is_save_in_the_way();
        view.is_save_stale = is_building && self.is_save_stale();
    }

    /// What a disk must hold for the job to go on, if the next cut that the ranks cannot do without has `cut_bytes`.
    pub fn needed_bytes(&self, cut_bytes: u64) -> u64 {
        match (self.is_building, self.is_evaluating) {
            (true, _) => self.stored_bytes + self.stored_bytes / LAST_ROOM_PARTS,
            (_, true) => self.stored_bytes + self.awaited_bytes,
            _ => self.stored_bytes + self.awaited_bytes + cut_bytes,
        }
    }

    /// Whether to give up the parity that it has.
    pub fn is_parity_in_the_way(&self) -> bool {
        let is_full = self.free_bytes < self.stored_bytes / LAST_ROOM_PARTS
            || (!self.is_building && self.lacks_room_for_copies_and(0));
        let cannot_be_renewed = self.is_save_in_the_way() && self.lacks_room_for_parity();
        self.cover.parity_bytes > 0 && (is_full || cannot_be_renewed)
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
                is_pruning: step > 100,
                free_bytes: (disk_bytes * UNIT).saturating_sub(used_bytes),
                stored_bytes,
                save_bytes: now[1] + UNIT,
                dealers: 7,
                cover: CoverSizes { uncovered_bytes, outdated_bytes, dropped_bytes, parity_bytes },
                ..DiskRoom::default()
            };
            (fullest, longest_gap) = (fullest.max(used_bytes), longest_gap.max(step - saved));
            let is_forced = room.is_save_in_the_way() || room.is_save_stale();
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
    fn an_evaluation_skips_the_cuts_that_would_take_the_room_of_the_plans_second_copy() {
        let lacks = |free_bytes| {
            let (awaited_bytes, stored_bytes, save_bytes, mut view) = (2000, 2000, 1900, CrewView::default());
            let sizes = DiskRoom { free_bytes, awaited_bytes, stored_bytes, save_bytes, ..DiskRoom::default() };
            DiskRoom { is_evaluating: true, copies: 2, dealers: 7, ..sizes }.show_in(&mut view);
            [view.lacks_disk, view.lacks_room_for_saves]
        };
        assert_eq!([7000, 5000, 3000].map(lacks), [[false, false], [true, false], [true, true]]);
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
