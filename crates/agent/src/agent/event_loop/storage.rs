//! Looks for the mark by which this machine shows that it sees the job's shared storage.

use std::time::Duration;

use hashferry_protocol::Witness;

use super::Agent;

#[derive(Default)]
pub struct MarkSearch {
    /// Whose mark was last looked for, and when.
    last: Option<(Witness, Duration)>,
    /// The disk has yet to answer.
    is_looking: bool,
}

impl Agent<'_> {
    /// Looks for a new witness's mark at once, and then once in a beat.
    pub(super) fn look_for_mark(&mut self, now: Duration) {
        let search = &mut self.mark_search;
        let is_due = |witness: &Witness| {
            search.last.is_none_or(|(last, time)| last != *witness || now.saturating_sub(time) >= self.config.beat())
        };
        if let Some(witness) = self.node.wanted_witness().filter(|witness| !search.is_looking && is_due(witness)) {
            (search.last, search.is_looking) = (Some((witness, now)), true);
            self.disk_thread.look_for_mark(witness);
        }
    }

    pub(super) fn note_look_for_mark(&mut self, found: Option<Witness>) {
        self.mark_search.is_looking = false;
        found.inspect(|witness| self.node.find_mark(*witness));
    }
}
