//! Whose launcher reads the points of a job that ends with them, and how long the job waits for it.

use std::time::Duration;

use super::{Leader, Turn};
use crate::message::Phase;
use crate::mutation::Mutation;
use crate::{Error, ErrorKind, Fault};

impl Leader {
    /// The first host, or while that is away, the first that has the same file. One that is `reading` may be silent for
    /// longer than the others.
    pub(super) fn choose_reader(&mut self, reading: Option<u16>, now: Duration) -> u16 {
        if !self.config.has_reader {
            return 0;
        }
        self.directive.experience.first_points_file = self.first_points_file();
        let heard = self.membership.fresh(now, self.directive.patience(&self.config));
        let kept = heard.map(|report| report.from.machine).filter(|machine| Some(*machine) == reading);
        self.able_readers(now).chain(kept).min().or(reading).unwrap_or(0)
    }

    /// Whether the job has points to answer, and no host that could read them is heard.
    pub(super) fn lacks_readers(&self, now: Duration) -> bool {
        self.config.has_reader && self.able_readers(now).next().is_none()
    }

    fn able_readers(&self, now: Duration) -> impl Iterator<Item = u16> {
        let heard = || self.membership.fresh(now, self.config.lull());
        // If the launch has never had its first host, the others must agree.
        let mut files = heard().map(|report| report.points_file);
        let agreed = || files.next().filter(|one| files.all(|other| other == *one)).flatten();
        let file = self.first_points_file().unwrap_or_else(agreed);
        let is_same = move |other: Option<u64>| other.is_some() && (other == file || Mutation::ReadAnyFile.is_active());
        let able = heard().filter(move |report| report.from.machine == 0 || is_same(report.points_file));
        able.map(|report| report.from.machine)
    }

    /// The first host's file, if this launch has heard of it.
    fn first_points_file(&self) -> Option<Option<u64>> {
        let entries = &self.membership.entries;
        let own = entries.get(&0).map(|entry| entry.report.points_file);
        let remembered = || entries.values().find_map(|entry| entry.report.experience.first_points_file);
        own.or(self.directive.experience.first_points_file).or_else(remembered)
    }

    /// An attempt has one reader, so that a launcher knows whether another has had the ranks since it did.
    pub(super) fn watch_reader(&mut self, is_beat: bool, now: Duration) -> Turn {
        let Some(attempt) = self.attempt.as_ref().filter(|_| self.config.has_reader) else { return Turn::Stay };
        let roles = self.directive.roles;
        let work = self.membership.entries.get(&roles.desk).and_then(|entry| entry.report.work.as_ref());
        let Some(work) = work.filter(|work| work.epoch == attempt.epoch && self.directive.phase == Phase::Run) else {
            return Turn::Stay;
        };
        let (is_idle, lacks_reader) = (work.crew.is_idle, work.crew.lacks_reader);
        // A build needs no reader, and would lose work.
        let is_serving = work.crew.longest_request.is_some();
        if is_beat && is_serving && self.choose_reader(Some(roles.reader), now) != roles.reader {
            return Turn::Regroup;
        }
        self.reader_missed_since.take_if(|_| !lacks_reader);
        if !(is_idle && lacks_reader) {
            return Turn::Stay;
        }
        let (config, waited) = (&*self.config, now - *self.reader_missed_since.get_or_insert(now));
        let why = format!("only {} reads the points", config.host(roles.reader));
        let rank = crate::Layout::home(config).first_rank(roles.reader);
        let culprit = config.culprit(rank, roles.reader, self.directive.progress.round, Fault::Absent, why);
        if waited >= config.timeout.saturating_mul(self.restarts_left().saturating_add(1)) {
            return Turn::End(Err(Error::new(ErrorKind::Resumable, format!("giving up waiting: {culprit}"))));
        }
        if waited > config.lull() {
            self.directive.waiting.get_or_insert(culprit);
        }
        Turn::Stay
    }
}
