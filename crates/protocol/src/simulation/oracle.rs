//! Knows all that the ranks ever cut and the user was ever told, and holds each attempt against that.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use hashferry_store::Epoch;
use hashferry_store::simulation::Content;

use super::ranks::LAST_SAFE_POINT;

/// An epoch and a safe point, or `None` for the job's start.
pub type Place = Option<(Epoch, u64)>;

#[derive(Default)]
pub struct Oracle {
    cuts: BTreeMap<(Place, u32), Content>,
    started_from: BTreeMap<Epoch, Place>,
    /// That commit, or the provisional one or the local save beside it.
    gone_on_from: BTreeMap<Epoch, Place>,
    /// The P with which each attempt was launched.
    processes: BTreeMap<Epoch, u32>,
    /// What had been reported when each attempt began.
    owed: BTreeMap<Epoch, Place>,
    /// The attempts that have said that they may go back.
    warned: BTreeSet<Epoch>,
    /// The furthest commit that has been reported, or resumed from.
    pub reported: Place,
    pub has_reported: bool,
    /// The attempts that have reported the job's last commit.
    finishers: BTreeSet<Epoch>,
    /// The last attempt that has said that it builds again.
    rebuilder: Option<Epoch>,
    has_put_back: bool,
    /// A disk has gone back without a trace, so the machines may learn of a loss only after it.
    has_snapshot: bool,
    /// The rounds of reported commits that have been undone so, of which the user has yet to be told.
    pub untold_loss: Option<RangeInclusive<u64>>,
}

impl Oracle {
    pub fn attempt_begins(&mut self, epoch: Epoch, processes: u32) {
        self.owed.entry(epoch).or_insert(self.reported);
        self.processes.insert(epoch, processes);
    }

    /// Whether an attempt has resumed from a commit of another P.
    pub fn is_resizing(&self, epoch: Epoch) -> bool {
        let from = self.started_from.get(&epoch).copied().flatten();
        from.is_some_and(|(earlier, _)| self.processes[&earlier] != self.processes[&epoch])
    }

    pub fn has_resumed(&self, epoch: Epoch) -> bool {
        self.started_from.contains_key(&epoch)
    }

    pub fn rank_cuts(&mut self, place: Place, rank: u32, content: Content) {
        self.cuts.insert((place, rank), content);
    }

    fn descends(&self, later: Place, earlier: Place) -> bool {
        match (later, earlier) {
            (_, None) => true,
            (None, _) => false,
            (Some(later), Some(earlier)) if later.0 == earlier.0 => later.1 >= earlier.1,
            (Some((epoch, _)), _) => self.started_from.get(&epoch).is_some_and(|from| self.descends(*from, earlier)),
        }
    }

    /// The user allows the job to go back.
    pub fn forget(&mut self) {
        self.reported = None;
    }

    pub fn hear_of_rebuild(&mut self, epoch: Epoch) {
        self.rebuilder = self.rebuilder.max(Some(epoch));
    }

    pub fn is_about_to_rebuild(&self) -> bool {
        self.rebuilder.is_some_and(|epoch| self.started_from.range(epoch..).next().is_none())
    }

    pub fn folder_is_put_back(&mut self, is_snapshot: bool) {
        (self.has_put_back, self.has_snapshot) = (true, self.has_snapshot || is_snapshot);
    }

    /// The user is told that a reported commit is undone, or may be.
    pub fn warn(&mut self, notice: &str, epoch: Option<Epoch>) -> Result<(), String> {
        if !self.has_put_back {
            return Err(format!("a false alarm: {notice}"));
        }
        self.hear_of_loss(notice);
        self.warned.extend(epoch);
        Ok(())
    }

    /// A loss is told by words that name one of its rounds. A power cut can make a witness forget the very last.
    pub fn hear_of_loss(&mut self, words: &str) {
        let names = |round: u64| words.contains(&format!("commit of round {round} is undone"));
        self.untold_loss.take_if(|rounds| rounds.clone().any(names));
    }

    pub fn machine_resumes(&mut self, epoch: Epoch, from: Place) -> Result<(), String> {
        if *self.started_from.entry(epoch).or_insert(from) != from {
            return Err(format!("the machines of {epoch:?} resume from different commits"));
        }
        let owed = self.owed[&epoch];
        if !self.descends(from, owed) {
            let loss = format!("{epoch:?} resumes from {from:?}, though {owed:?} was reported");
            let round = |place: Place| place.map_or(0, |(_, safe_point)| safe_point);
            let is_given_up = from.is_none() && owed.map(|(maker, _)| maker) < self.rebuilder;
            match (is_given_up || self.warned.contains(&epoch), self.has_snapshot) {
                (true, _) => {}
                (false, true) => self.untold_loss = Some(round(from) + 1..=round(owed)),
                (false, false) => return Err(loss),
            }
            self.owed.insert(epoch, from);
            self.forget();
        }
        self.report(from)
    }

    pub fn ranks_go_on(&mut self, epoch: Epoch, from: Place) -> Result<(), String> {
        let is_sound =
            *self.gone_on_from.entry(epoch).or_insert(from) == from && self.descends(from, self.started_from[&epoch]);
        if is_sound { Ok(()) } else { Err(format!("some ranks of {epoch:?} go on from {from:?}, which does not fit")) }
    }

    pub fn rank_reads(&self, from: Place, rank: u32, content: &Content) -> Result<(), String> {
        match self.cuts.get(&(from, rank)) {
            Some(cut) if cut == content => Ok(()),
            _ => Err(format!("rank {rank} reads bytes that it did not cut at {from:?}")),
        }
    }

    /// Others that have missed its end may have begun to build again by then.
    pub fn attempt_succeeds(&self, epoch: Option<Epoch>) -> Result<(), String> {
        let has_finished = |epoch| {
            self.finishers.contains(&epoch) || matches!(self.started_from.get(&epoch), Some(Some((_, LAST_SAFE_POINT))))
        };
        if epoch.is_some_and(has_finished) { Ok(()) } else { Err(format!("{epoch:?} succeeded before its end")) }
    }

    /// All reported commits lie on one line of history.
    pub fn report(&mut self, commit: Place) -> Result<(), String> {
        self.has_reported |= commit.is_some();
        self.finishers.extend(commit.filter(|(_, safe_point)| *safe_point == LAST_SAFE_POINT).map(|(epoch, _)| epoch));
        if self.descends(commit, self.reported) {
            self.reported = commit;
        } else if !self.descends(self.reported, commit) {
            return Err(format!(
                "both {commit:?} and {:?} were reported, and neither follows the other",
                self.reported
            ));
        }
        Ok(())
    }
}
