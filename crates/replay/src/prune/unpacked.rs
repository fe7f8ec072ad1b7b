//! The groups of a job with one rank, which go straight into drafts. Those are just what their parcels would unpack to.

use hashferry_core::{Budget, Result};

use super::draft::{Draft, KeptPair};
use super::parcel::{Group, Members, append_front};
use crate::limits::block_pairs;
use crate::plan::paths;

/// Those of one pass.
pub struct Drafts {
    /// The first few are in use, and the others keep their memory.
    all: Vec<Draft>,
    used: usize,
    /// The most in a draft of several groups.
    pub block_visits: usize,
    budget: Budget,
    words: usize,
}

impl Drafts {
    pub fn new(budget: &Budget, words: usize) -> Self {
        Self { all: Vec::new(), used: 0, block_visits: 0, budget: budget.clone(), words }
    }

    pub fn clear(&mut self) {
        self.used = 0;
    }

    pub fn release(&mut self) {
        self.clear();
        self.all.iter_mut().for_each(Draft::release);
    }

    pub fn in_use(&mut self) -> &mut [Draft] {
        &mut self.all[..self.used]
    }

    #[inline(always)]
    pub fn push(&mut self, group: &Group<'_>, members: &mut Members<'_>) -> Result<()> {
        let [visits, pairs] = [group.kept.visits, group.kept.pairs].map(|count| count as usize);
        let has_room = |draft: &Draft| {
            draft.users.len() + visits <= self.block_visits
                && draft.pairs.len() + pairs <= block_pairs(self.block_visits)
        };
        if !self.all[..self.used].last().is_some_and(has_room) {
            self.begin_draft();
        }
        append(group, members, &mut self.all[self.used - 1])
    }

    #[cold]
    fn begin_draft(&mut self) {
        if self.used == self.all.len() {
            self.all.push(Draft::new(&self.budget, self.words));
        }
        self.all[self.used].clear();
        self.used += 1;
    }
}

#[inline(always)]
fn append(group: &Group<'_>, members: &mut Members<'_>, draft: &mut Draft) -> Result<()> {
    let (first, number, visits) = (draft.users.len() as u32, draft.key_starts.len() as u32, group.kept.visits as usize);
    let mut kept_pairs = draft.pairs.extend_by(group.kept.pairs as usize)?.iter_mut();
    let opened = members.walk(
        group,
        #[inline(always)]
        |ends, [from_is_old, to_is_old], gate| {
            let pair = KeptPair { ends: ends.map(|end| first + end), class: 4 * gate + from_is_old + 2 * to_is_old };
            *kept_pairs.next().expect("its pairs were counted") = pair;
        },
    );
    let (earlier, users) = (draft.earlier.extend_by(visits)?, draft.users.extend_by(visits)?);
    for ((earlier, user), &visit) in earlier.iter_mut().zip(users).zip(&*members.order) {
        (*earlier, *user) = (members.earlier[visit as usize], members.users[visit as usize]);
    }
    draft.groups.extend_by(visits)?.fill(number);
    let openers = members.openers[..opened].iter().map(|&visit| visit as usize);
    let places = openers.clone().map(|visit| first + members.places[visit]);
    draft.openers.extend_by(opened)?.iter_mut().zip(places).for_each(|(opener, place)| *opener = place);
    paths::append(openers.map(|visit| members.paths[visit]), &mut draft.paths)?;
    draft.key_starts.push(draft.keys.len() as u32)?;
    append_front(group.key.0, group.key.1, &mut draft.keys)
}
