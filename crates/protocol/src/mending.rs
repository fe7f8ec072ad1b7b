//! Has ranks that wait for a request commit, if the job's only copy has lost files. They would pass no safe point by themselves.

use serde::{Deserialize, Serialize};

use crate::CrewView;

/// What a member knows of its files, if they have no second copy.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct OnlyCopy {
    /// The last of the leader's looks that it has taken.
    pub looks: u64,
    /// How many files its commits have lost in this attempt.
    pub lost_files: u64,
    /// The last commit still needs one of those.
    pub is_damaged: bool,
}

/// What the leader asks of those members.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Mending {
    /// It rises when they are to look at their files at once.
    pub looks: u64,
    /// It rises when ranks that wait are to commit.
    pub lost_files: u64,
    is_ending: bool,
}

impl Mending {
    /// `is_ending` says that the ranks are about to be dismissed, or have ended.
    pub(crate) fn step(&mut self, crews: &[&CrewView], is_ending: bool) {
        self.looks += u64::from(is_ending && !self.is_ending);
        self.is_ending = is_ending;
        let copies = || crews.iter().filter_map(|crew| crew.only_copy);
        if copies().any(|copy| copy.is_damaged) {
            self.lost_files = copies().map(|copy| copy.lost_files).sum();
        }
    }

    /// Whether every member has taken the latest look.
    pub(crate) fn have_looked(&self, crews: &[&CrewView]) -> bool {
        crews.iter().filter_map(|crew| crew.only_copy).all(|copy| copy.looks >= self.looks)
    }

    /// Whether every member has found its part of the commit whole, at the latest look or since.
    pub(crate) fn is_whole(&self, crews: &[&CrewView]) -> bool {
        self.have_looked(crews) && !crews.iter().filter_map(|crew| crew.only_copy).any(|copy| copy.is_damaged)
    }
}

#[test]
fn an_end_waits_for_a_new_look_and_for_what_that_finds() {
    let crew = |looks, lost_files, is_damaged| {
        let only_copy = Some(OnlyCopy { looks, lost_files, is_damaged });
        CrewView::from(crate::CrewState { only_copy, ..Default::default() })
    };
    let (mut mending, sound) = (Mending::default(), crew(1, 0, false));
    let seen = [crew(0, 0, false), crew(1, 2, true), crew(1, 2, false), crew(1, 3, false)].map(|other| {
        mending.step(&[&sound, &other], true);
        (mending.lost_files, mending.is_whole(&[&sound, &other]))
    });
    assert_eq!(seen, [(0, false), (2, false), (2, true), (2, true)]);
}
