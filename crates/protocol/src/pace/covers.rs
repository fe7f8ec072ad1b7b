//! In a large build, a save with parity stands in for each commit. It sends as many bytes, and takes far less disk.
//!
//! The pace does not change. A cut that would have been a commit is ordered as a save, and is covered once it has settled.

use std::time::Duration;

use hashferry_control::{Level, Order};
use hashferry_store::Commit;

use super::{Need, Pacer};
use crate::bounds::{LEAST_EARLY_INTERVAL, MOST_FAILED_COVERS};
use crate::message::{Commits, CrewView};
use crate::parity::CoverOrder;

#[derive(Default)]
pub struct Covering {
    pub has_sets: bool,
    /// There is a commit for saves to stand beside.
    pub has_commit: bool,
    /// Saves with parity stand in for commits.
    pub(super) is_in_use: bool,
    pub(super) is_building: bool,
    /// They have done so in this launch, so the job is a large one.
    pub has_been_used: bool,
    /// When the last order for a cover ended. The members' reports take a moment to show that.
    ended: Duration,
    /// The save at which the ranks are, unless they have been committed since.
    pub newest: Option<Commit>,
    /// The last that has had its parity in these sets. A set that still has it sends only what has changed since.
    base: Option<Commit>,
    /// The job was building when it made the save that it has resumed. Its ranks say so only once they have read it back.
    was_building: bool,
    /// The newest save is to be covered.
    pub(super) is_due: bool,
    /// So is each up to this round, since attempts keep losing their work.
    lost_round: Option<u64>,
    /// Whether the ordered cut stands in for a commit, if it falls at a cheap safe point and at any other.
    pub(super) stands_in: [bool; 2],
    orders: u64,
    failures: u32,
}

impl Covering {
    /// `covered` is the last save whose parity still fits the layout, of those that the members have `any` of.
    pub fn resumed(newest: Option<Commit>, covered: Option<Commit>, any: bool, lost_round: Option<u64>) -> Self {
        Self {
            newest,
            base: covered,
            was_building: any,
            is_due: any && covered.is_none(),
            lost_round,
            ..Self::default()
        }
    }

    /// Whether the saves since the last commit may be too large for second copies.
    pub fn is_large(&self) -> bool {
        self.has_been_used || self.was_building
    }

    fn is_possible(&self) -> bool {
        self.has_sets && self.has_commit && self.failures < MOST_FAILED_COVERS
    }

    pub(super) fn note_save(&mut self, safe_point: u64, order: Order) {
        self.is_due |= self.stands_in[usize::from(safe_point >= order.any_from)];
    }
}

impl Pacer {
    /// Decides whether parity is in use. It stays so for the rest of a build, or a commit would keep a dead record on two disks.
    pub(super) fn choose_parity(&mut self, crews: &[&CrewView]) {
        let covering = &mut self.covering;
        let is_building =
            crews.iter().any(|crew| crew.is_building) || (covering.was_building && self.restored.is_none());
        let is_large =
            covering.has_been_used || covering.newest.is_some() || crews.iter().any(|crew| crew.is_disk_small);
        // A cut within an evaluation may lack the room for its second copies too.
        let is_wanted = if is_building { is_large } else { crews.iter().any(|crew| crew.lacks_disk) };
        (covering.is_building, covering.is_in_use) = (is_building, covering.is_possible() && is_wanted);
        covering.has_been_used |= covering.is_in_use;
    }

    /// Saves need a commit beneath them, and a small disk has the room for one only early in the build.
    pub(super) fn needs_first_commit(&self, crews: &[&CrewView]) -> bool {
        let Covering { has_sets, has_commit, .. } = self.covering;
        has_sets && !has_commit && self.committed == 0 && crews.iter().any(|crew| crew.is_disk_small)
    }

    pub fn uses_parity(&self) -> bool {
        self.covering.is_in_use
    }

    /// Whether the next cut must do without room on a disk.
    pub fn lacks_disk(&self, crews: &[&CrewView]) -> bool {
        crews.iter().any(|crew| if self.uses_parity() { crew.lacks_room_for_saves } else { crew.lacks_disk })
    }

    /// What the next cut that outlasts a machine must send besides its own bytes.
    pub(super) fn unsent_bytes(&self, crews: &[&CrewView]) -> u64 {
        let bytes = |crew: &&CrewView| if self.uses_parity() { crew.uncovered_bytes } else { crew.uncopied_bytes };
        crews.iter().map(bytes).max().unwrap_or(0)
    }

    /// Whether the next cut can have its parity.
    pub(super) fn may_cover(&self, commits: &Commits, crews: &[&CrewView]) -> bool {
        commits.parity.order.is_none() && !self.covering.is_due && !lacks_room(crews)
    }

    /// The cut that is due since the last save or its cover holds many dead bytes. A commit stands for a save with a cover.
    pub(super) fn renewal(&self, commits: &Commits, crews: &[&CrewView], now: Duration) -> Option<Level> {
        let is_settled = now - self.safe_since.max(self.covering.ended) >= LEAST_EARLY_INTERVAL;
        let is_stale = crews.iter().any(|crew| crew.is_save_stale);
        match commits.parity.covered {
            _ if !self.uses_parity() || !is_settled || self.is_covering(commits) => None,
            _ if crews.iter().any(|crew| crew.is_save_in_the_way) => Some(Level::Commit),
            Some(_) => (is_stale && !lacks_room(crews)).then_some(Level::Commit),
            None => is_stale.then_some(Level::LocalSave),
        }
    }

    /// The same for the end of the pruning. That cut is small, and frees the rest of the record before the plan is copied.
    pub(super) fn last_renewal(&self, commits: &Commits, crews: &[&CrewView]) -> Option<Level> {
        let is_due = self.uses_parity() && self.covering.newest.is_some() && crews.iter().any(|crew| crew.is_pruning);
        let is_covered = commits.parity.covered.is_some() && !lacks_room(crews);
        (is_due && !self.lacks_disk(crews)).then_some(if is_covered { Level::Commit } else { Level::LocalSave })
    }

    /// The level to order for a cut, and whether it is to be covered.
    pub(super) fn level_to_order(&self, level: Level, need: Option<Need>) -> (Level, bool) {
        match level == Level::Commit && self.uses_parity() && need != Some(Need::Commit) {
            true => (Level::LocalSave, true),
            false => (level, false),
        }
    }

    /// Whether a cover is being made, or is about to be.
    pub fn is_covering(&self, commits: &Commits) -> bool {
        commits.parity.order.is_some() || self.covering.is_due
    }

    /// Whether parity is needed, and is still to come for a save that was made since.
    pub fn awaits_cover(&self, commits: &Commits) -> bool {
        self.lacks_needed_cover(commits) && self.is_covering(commits)
    }

    fn lacks_needed_cover(&self, commits: &Commits) -> bool {
        self.need == Some(Need::Parity) && commits.parity.covered.map(|save| save.safe_point) < self.urgent_from
    }

    /// Orders covers, and settles them. `outcomes` says for each member how it has ended the order under way, if it has.
    /// `is_held` says whether every machine of the sets has its cover of a save.
    pub fn cover(
        &mut self,
        commits: &mut Commits,
        crews: &[&CrewView],
        outcomes: &[Option<bool>],
        is_held: impl Fn(Commit) -> bool,
    ) {
        self.covering.ended = if commits.parity.order.is_some() { self.last_look } else { self.covering.ended };
        let (covering, parity) = (&mut self.covering, &mut commits.parity);
        if parity.covered.take_if(|save| !is_held(*save)).is_some() {
            (parity.is_given_up, covering.is_due) = (true, true);
        }
        let has_ended = !outcomes.contains(&None);
        match (parity.order, covering.newest) {
            (_, None) => (parity.order, parity.covered, covering.is_due, covering.base) = (None, None, false, None),
            (Some(order), _) if outcomes.contains(&Some(false)) || (has_ended && !is_held(order.save)) => {
                (parity.order, covering.failures, covering.is_due) = (None, covering.failures + 1, true);
                return;
            }
            (Some(order), _) if has_ended => {
                (parity.order, parity.settled, parity.covered) = (None, Some(order), Some(order.save));
                (covering.base, covering.failures, parity.is_given_up) = (Some(order.save), 0, false);
                self.saved_work.settle_cover(order.save.safe_point);
                self.covering.is_due |= self.has_caught_up() && self.lacks_needed_cover(commits);
                return;
            }
            _ => {}
        }
        let is_needed = self.has_caught_up() && self.lacks_needed_cover(commits);
        let (covering, parity) = (&mut self.covering, &mut commits.parity);
        let Some(save) = covering.newest.filter(|_| parity.order.is_none()) else { return };
        let is_catching_up = covering.is_in_use && covering.lost_round > parity.covered.map(|it| it.round);
        covering.is_due = (covering.is_due || is_catching_up || is_needed)
            && covering.is_possible()
            && parity.covered != Some(save)
            && !lacks_room(crews);
        // A member must hear of the order before it settles a later cut. None can until it has recorded one.
        if commits.proposed == commits.committed && std::mem::take(&mut covering.is_due) {
            covering.orders += 1;
            self.saved_work.order_cover(save.safe_point);
            parity.order = Some(CoverOrder { number: covering.orders, save, base: covering.base });
        }
    }
}

fn lacks_room(crews: &[&CrewView]) -> bool {
    crews.iter().any(|crew| crew.lacks_room_for_parity)
}
