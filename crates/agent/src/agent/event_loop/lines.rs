//! Holds back a machine's vote until its launcher has printed what the ranks wrote before their cuts.
//!
//! A resumed job skips the steps that are committed. So a line of theirs that was still on its way would go with this host.

use std::collections::VecDeque;

use hashferry_store::{Done, Epoch};

use super::Agent;
use crate::launcher_messages::ToLauncher;

#[derive(Default)]
pub struct HeldVotes {
    /// Oldest first. Each has the outbox's mark for its lines, once those have left their pipes.
    votes: VecDeque<(Epoch, Done, Option<u64>)>,
    printed_mark: u64,
}

impl Agent<'_> {
    /// Takes a vote of the disk's, and returns anything else. The ranks of a bundled job print nothing.
    pub(super) fn hold_vote(&mut self, epoch: Epoch, done: Done) -> Option<Done> {
        let may_print = matches!(done, Done::Synced(_)) && self.fixtures.site.launch.inputs.is_some();
        if !(may_print && self.attempt_of(epoch).is_some_and(|attempt| attempt.crew.take_lines())) {
            return Some(done);
        }
        self.held_votes.votes.retain(|(of, ..)| *of == epoch);
        self.held_votes.votes.push_back((epoch, done, None));
        None
    }

    pub(super) fn note_lines_taken(&mut self, mark: u64) {
        self.held_votes.votes.iter_mut().find(|vote| vote.2.is_none()).into_iter().for_each(|vote| vote.2 = Some(mark));
        if mark > self.held_votes.printed_mark {
            let _ = self.fixtures.outbox.send(ToLauncher::AwaitsLines(mark));
        }
        self.note_printed(0);
    }

    pub(super) fn note_printed(&mut self, mark: u64) {
        let held = &mut self.held_votes;
        held.printed_mark = held.printed_mark.max(mark);
        let ready = held.votes.iter().take_while(|vote| vote.2.is_some_and(|mark| mark <= held.printed_mark)).count();
        for (epoch, done, _) in held.votes.drain(..ready) {
            self.node.disk_done(epoch, &done, self.node.standing().clone());
        }
    }
}
