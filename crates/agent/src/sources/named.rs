//! A file that a command or a rank's arguments name: what it holds, what it held, and how the job has used it.

use super::carried::CarriedInput;
use super::content::Content;
use super::record::Input;
use super::usage::{Tracker, Usage};
use super::{Source, Watch};

pub struct Named {
    pub tracker: Tracker,
    /// As of the last check. `None` if it had gone.
    pub current: Option<Content>,
    /// What the commits come from. `None` for a file that the job has made.
    pub recorded: Option<Content>,
    /// Only the ranks' own arguments name it. They may name another next time, so it is not missed.
    pub is_of_ranks: bool,
    /// Those ranks, in this attempt.
    pub ranks: Vec<u32>,
    /// The job may have read it before it was watched.
    pub is_past_unknown: bool,
}

impl Named {
    pub fn new(source: Source, input: Option<Input>, is_past_unknown: bool, watch: &Watch) -> Self {
        let is_past_unknown = is_past_unknown && !source.was_unread;
        let unrecorded_usage = if is_past_unknown { Usage::Opened } else { Usage::Untouched };
        let usage = if source.is_output {
            Usage::Written
        } else {
            input.as_ref().map_or(unrecorded_usage, |input| input.usage)
        };
        let (current, tracker) = (Some(source.content), Tracker::start(source, usage, watch));
        let is_past_unknown = is_past_unknown || tracker.watched_as.is_none();
        let recorded = input.map(|input| input.content);
        Self { tracker, current, recorded, is_of_ranks: false, ranks: Vec::new(), is_past_unknown }
    }

    pub fn may_be_read(&self) -> bool {
        self.tracker.is_read() || (self.is_past_unknown && self.tracker.usage == Usage::Opened)
    }

    /// What a rank's cuts say of it. Every host has the command's code on record, and the rest if it was there at first.
    pub fn carried_by(&self, rank: u32) -> Option<CarriedInput> {
        let is_carried = match self.is_of_ranks {
            true => self.ranks.contains(&rank) && self.tracker.usage != Usage::Written,
            false => self.may_be_read() && !self.tracker.source.is_code(),
        };
        let usage = match self.may_be_read() {
            true if self.tracker.is_read() => Usage::Read,
            true => Usage::Opened,
            false => Usage::Untouched,
        };
        let (name, content) = (self.tracker.source.name.as_ref().filter(|_| is_carried)?.clone(), self.recorded?);
        let content = if usage == Usage::Untouched { content.as_of(content.stamp.for_others()) } else { content };
        Some(CarriedInput { name, content, usage, is_of_ranks: self.is_of_ranks })
    }

    /// Takes over what another machine knew of it, unless this one has its own record. Returns whether it has.
    pub fn inherit(&mut self, carried: &CarriedInput, watch: &Watch) -> bool {
        let (is_recorded, is_written) = (self.recorded.is_some(), self.tracker.usage == Usage::Written);
        let is_news = match carried.usage {
            // Here, an edit while the job ran has passed for its output.
            Usage::Read => !(is_recorded && self.may_be_read()),
            Usage::Opened => !(is_written || (is_recorded && self.may_be_read())),
            Usage::Untouched | Usage::Written => !(is_written || is_recorded),
        };
        let source = &self.tracker.source;
        let refreshed = || self.current.unwrap_or(source.content).refreshed(source.path.as_ref());
        let Some(content) = is_news.then(refreshed).flatten() else { return is_recorded && self.may_be_read() };
        let is_changed = carried.usage != Usage::Untouched && content.differs_across_hosts(&carried.content);
        let usage = if self.tracker.is_read() { Usage::Read } else { carried.usage };
        self.tracker = Tracker::start(Source { content, ..source.clone() }, usage, watch);
        self.is_past_unknown |= usage == Usage::Opened;
        (self.current, self.recorded) = (Some(content), Some(if is_changed { carried.content } else { content }));
        false
    }
}
