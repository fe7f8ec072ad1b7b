//! Which save an attempt goes on from, and what work rests on whom once it runs.

use std::sync::Arc;
use std::time::Duration;

use hashferry_store::{Commit, SavedWork};

use super::attempt::Works;
use super::holders::Loss;
use super::stop::has_uncopied_work;
use super::survey::{self, Beside};
use super::{Attempt, Leader, Loans, Turn, covers};
use crate::bounds::{LONGEST_UNCOPIED, LONGEST_UNCOVERED};
use crate::cut_kind::CutKind;
use crate::membership::Membership;
use crate::message::Directive;
use crate::pace::Covering;

/// How the search among the saves beside a commit goes on.
pub enum Search {
    /// The ranks go on from the surveyed one, and each can be had from the machine given for it.
    Found(Vec<u16>),
    Next(Commit),
    /// None is whole.
    Over,
}

/// The work of a save at the commit's P, as the members have noted it. Of an earlier release's, the most is assumed that
/// such a save could hold without parity.
fn work_of(save: Commit, old: Commit, works: &Works<'_>) -> SavedWork {
    let named = works.iter().filter_map(|(report, work)| Some((report.standing.save?, &work.findings.save_note)));
    let nearest = named
        .filter(|(name, _)| name.old == old && name.new >= save)
        .min_by_key(|(name, note)| (name.new, note.is_none()));
    match nearest {
        Some((name, Some(note))) if name.new == save => note.work,
        Some((_, Some(note))) => note.work.back_at(save.safe_point),
        Some((name, None)) if name.new > save => SavedWork::of(LONGEST_UNCOPIED - LONGEST_UNCOVERED),
        _ => SavedWork::of(LONGEST_UNCOPIED),
    }
}

impl Leader {
    /// What a job that ends now keeps beyond its commit, if anything.
    pub(super) fn name_last_save(&self) -> Option<String> {
        let reports = self.membership.entries.values().map(|entry| &*entry.report);
        let saves = reports.filter(|report| has_uncopied_work(&self.config, report)).filter_map(|it| it.standing.save);
        let round = saves.map(|save| save.new.round).max()?;
        let attempt = self.attempt.as_ref().filter(|_| self.directive.is_running());
        match attempt.map_or(CutKind::LocalSave, |attempt| attempt.newest_kind(&self.directive)) {
            CutKind::Commit | CutKind::Provisional => None,
            CutKind::CoveredSave => Some(format!("round {round} saved with parity")),
            CutKind::LocalSave => Some(format!("round {round} saved in one copy")),
        }
    }
}

impl Attempt {
    /// Judges the save that has just been surveyed, if any.
    pub(super) fn search_saves(
        &mut self,
        (commit, save): (Commit, Option<Commit>),
        (membership, works, loans): (&Membership, &Works<'_>, &Loans),
        directive: &mut Directive,
        now: Duration,
    ) -> Result<Search, Turn> {
        let covers = self.covers_at_hand(save, membership, works);
        let may_rebuild = directive.spoilt_save != save;
        let judge =
            |new| survey::judge_beside(&self.config, &self.layout, (commit, new), (&covers, may_rebuild), works, loans);
        let search = match survey::judge_names(&self.config, &self.layout, commit, works).or_else(|| save.map(judge)) {
            Some(Beside::Whole(sources, rebuilds)) => {
                (self.save, directive.rebuilds) = (save, Arc::new(rebuilds));
                Search::Found(sources)
            }
            Some(Beside::Wait(why)) => return Err(Turn::TooFew(why)),
            Some(Beside::End(error)) => return Err(Turn::End(Err(error))),
            Some(Beside::Lacking { next }) => {
                save.inspect(|save| self.note_doubts(*save, (membership, works), directive, now));
                next.map_or(Search::Over, Search::Next)
            }
            Some(Beside::Gone { next }) => next.map_or(Search::Over, Search::Next),
            None => Search::Over,
        };
        Ok(search)
    }

    fn resumed_work(&self, commit: Commit, works: &Works<'_>) -> SavedWork {
        self.save.filter(|it| it.processes == commit.processes).map(|it| work_of(it, commit, works)).unwrap_or_default()
    }

    /// The only way from a local save to anything earlier. Returns the newest that is given up, if any is.
    pub(super) fn leave_newer_saves(
        &mut self,
        commit: Commit,
        (membership, works): (&Membership, &Works<'_>),
        now: Duration,
    ) -> Result<Option<Commit>, Turn> {
        let local = survey::named_beside(&self.config, commit, works).filter(|it| it.processes == commit.processes);
        let Some(save) = local.max().filter(|save| Some(*save) > self.save) else { return Ok(None) };
        let time = work_of(save, commit, works).time.saturating_sub(self.resumed_work(commit, works).time);
        let passes_parity = self.save.is_none() && self.has_seen_parity;
        self.may_give_up(save, Loss { time, passes_parity }, (membership, works), now).map(|()| Some(save))
    }

    /// Call it once the search is over. Ends the attempt, before it has changed any folder, unless it may go on from there.
    pub(super) fn accept_save(
        &mut self,
        commit: Commit,
        (membership, works): (&Membership, &Works<'_>),
        directive: &mut Directive,
        now: Duration,
    ) -> Result<(), Turn> {
        let (resumed, own_covers) = (self.save.unwrap_or(commit), covers::of_members(works));
        let lost = self.leave_newer_saves(commit, (membership, works), now)?;
        self.has_every_rank = true;
        let has_one_copy = self.save.is_some_and(|save| save.processes == commit.processes);
        directive.commits.parity.must_make_way = has_one_copy && self.check_room(commit, works)?;
        if commit.processes != self.config.processes {
            directive.notices.extend(survey::note_inherited(&self.config, (commit, resumed), works));
            directive.notices.extend(covers::note_rebuilds(&directive.rebuilds));
            return Ok(());
        }
        if directive.spoilt_save.is_some_and(|spoilt| spoilt > resumed) {
            directive.notices.push("warning: ranks that were rebuilt from parity have failed their checksums".into());
        }
        if let Some(lost) = lost {
            directive.notices.push(format!("some ranks lack their local save; going back to round {}", resumed.round));
            self.lost_round = Some(lost.round).filter(|_| lost.epoch != resumed.epoch);
        }
        directive.notices.extend(covers::note_rebuilds(&directive.rebuilds));
        let has_covers = self.save.is_some() && !own_covers.is_empty();
        let covered = covers::intact_save(&self.layout, &own_covers).filter(|_| has_covers);
        let mut work = self.resumed_work(commit, works);
        if covered == self.save {
            work.order_cover(resumed.safe_point);
        }
        let rebuilt = self.save.filter(|_| !directive.rebuilds.is_empty());
        covered.max(rebuilt).inspect(|save| work.settle_cover(save.safe_point));
        (directive.commits.work, directive.commits.parity.whole) = (work, covers::newest_whole(&own_covers));
        // Until it has parity in the new sets, one more loss may cost the whole build.
        self.covering = Covering::resumed(self.save, covered, has_covers, self.lost_round);
        directive.commits.parity.covered = covered;
        Ok(())
    }

    /// What a take-over would give up, were these members to stay away. The survey of that attempt has the last word.
    pub fn loss_without(&self, absent: &[u16], directive: &Directive) -> Loss {
        let (work, parity) = (self.pacer.saved_work, directive.commits.parity);
        let can_rebuild = |set: &Vec<u16>| set.iter().filter(|machine| absent.contains(machine)).count() <= 1;
        let is_spread = absent.len() <= 1 || (parity.covered.is_some() && self.parity_sets.iter().all(can_rebuild));
        match is_spread && !parity.is_given_up {
            true => Loss { time: work.uncovered_time(), passes_parity: false },
            false => Loss { time: work.time, passes_parity: work.uncovered_time() < work.time },
        }
    }

    /// That of the cut which a crash would go back to.
    pub(super) fn newest_kind(&self, directive: &Directive) -> CutKind {
        match (directive.commits.committed, self.save.filter(|_| self.has_fallback)) {
            (Some(point), _) => directive.commits.kind_of(point),
            (None, Some(save)) if directive.commits.parity.covers(save.safe_point) => CutKind::CoveredSave,
            (None, Some(_)) => CutKind::LocalSave,
            (None, None) => CutKind::Commit,
        }
    }

    /// Whether all that earlier attempts have saved would outlast the loss of a member, with no help from other machines.
    pub fn needs_no_others(&self, directive: &Directive) -> bool {
        let has_committed = self.save.is_none_or(|save| directive.progress.committed_round > save.round);
        has_committed || directive.commits.parity.covered.is_some() || self.newest_kind(directive).outlasts_a_host()
    }
}
