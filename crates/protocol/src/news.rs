//! Turns the changes between directives into events for the user.

use std::collections::BTreeMap;
use std::time::Duration;

use hashferry_control::Level;
use hashferry_store::{Commit, Epoch};

use super::message::{Directive, Ident, Phase};
use super::{Action, Config};
use crate::bounds::NOTABLE_HOLD;
use crate::{Culprit, Error, Event, Fault, Progress};

/// What the user has been told.
#[derive(Default)]
pub struct News {
    /// When this agent started.
    born: Duration,
    restarts: u32,
    refused_request: Option<(u64, String)>,
    shortage: Option<Error>,
    reader: u16,
    speakers: Vec<u16>,
    waiting: Option<(u32, Fault)>,
    progress: Progress,
    pub epoch: Option<Epoch>,
    has_started: bool,
    committed: u64,
    covered: Option<Commit>,
    held_time: Duration,
    notices: usize,
    turned_away: Vec<Ident>,
    slow: Vec<Culprit>,
    excuses: BTreeMap<u16, String>,
}

impl News {
    pub fn new(born: Duration) -> Self {
        Self { born, ..Self::default() }
    }

    pub fn read(&mut self, directive: &Directive, config: &Config, now: Duration, actions: &mut Vec<Action>) {
        let mut tell = |event| actions.push(Action::Tell(event));
        if directive.epoch != self.epoch {
            (self.epoch, self.has_started, self.committed, self.notices) = (directive.epoch, false, 0, 0);
            self.held_time = Duration::ZERO;
        }
        if !directive.speakers.is_empty() && directive.speakers != self.speakers {
            self.speakers.clone_from(&directive.speakers);
            tell(Event::Speakers(self.speakers.clone()));
        }
        if let Some(setback) = &directive.setback
            && setback.count > self.restarts
            && !matches!(directive.phase, Phase::End(_))
        {
            self.restarts = setback.count;
            tell(Event::Restarting { culprit: setback.culprit.clone(), restarts: setback.count });
        }
        if std::mem::replace(&mut self.refused_request, directive.refused_request.clone()) != self.refused_request
            && let Some((id, cause)) = self.refused_request.clone()
        {
            tell(Event::TooLarge { id, cause });
        }
        if std::mem::replace(&mut self.shortage, directive.shortage.clone()) != self.shortage
            && let Some(Error { message, .. }) = &self.shortage
        {
            let (wait, workers) =
                (config.wait_for_hosts.unwrap_or_default(), config.arrangement.workers(config.machines()));
            tell(Event::Outgrown { cause: message.clone(), wait, workers });
        }
        let reader = directive.roles.reader;
        if directive.epoch.is_some() && std::mem::replace(&mut self.reader, reader) != reader {
            let (first, heir) = (config.host(0), config.host(reader));
            tell(Event::Notice(match reader {
                0 => format!("{first} reads the points again"),
                _ => format!(
                    "warning: {first} is away, so {heir} reads its own copy of the points. It prints all replies, from \
                     the first line on, once it has the last"
                ),
            }));
            tell(Event::Reading(reader == config.machine));
        }
        if directive.slow != self.slow {
            let new = directive.slow.iter().filter(|culprit| !self.slow.contains(culprit));
            new.for_each(|culprit| tell(Event::Notice(format!("warning: {culprit}"))));
            self.slow.clone_from(&directive.slow);
        }
        if directive.epoch.is_some() && directive.excuses != self.excuses {
            for (machine, why) in directive.excuses.iter().filter(|(it, why)| self.excuses.get(it) != Some(why)) {
                tell(Event::Notice(format!("warning: {} is left out: {why}", config.host(*machine))));
            }
            self.excuses.clone_from(&directive.excuses);
        }
        for notice in directive.notices.iter().skip(self.notices) {
            self.notices += 1;
            tell(Event::Notice(notice.clone()));
        }
        for (agent, why) in &directive.turned_away {
            if agent.machine != config.machine && !self.turned_away.contains(agent) {
                self.turned_away.push(*agent);
                tell(Event::Notice(why.clone()));
            }
        }
        // A host that comes late first hears whom the leader missed before it came: itself, or others as late as it.
        let is_stale = |culprit: &Culprit| {
            let is_own_absence = (culprit.machine, culprit.fault) == (config.machine, Fault::Absent);
            directive.phase == Phase::Gather && (is_own_absence || now - self.born < config.lull())
        };
        let awaited = directive.waiting.as_ref().filter(|culprit| !is_stale(culprit));
        let waiting = awaited.map(|culprit| (culprit.rank, culprit.fault));
        if std::mem::replace(&mut self.waiting, waiting) != waiting {
            awaited.cloned().map(Event::Waiting).map(&mut tell);
        }
        if matches!(directive.phase, Phase::Start(_)) && !std::mem::replace(&mut self.has_started, true) {
            if directive.commits.is_resumed {
                tell(Event::Resuming);
            }
            tell(Event::Started { round: directive.commits.resumed_round });
        }
        if let Some(point) = directive.commits.committed
            && point.safe_point > self.committed
            && !directive.commits.is_damaged
        {
            self.committed = point.safe_point;
            let held_time = directive.commits.held_time;
            let hold = held_time.saturating_sub(std::mem::replace(&mut self.held_time, held_time));
            if hold >= NOTABLE_HOLD {
                tell(Event::HeldBack(hold));
            }
            tell(match point.level {
                Level::Commit => Event::Committed { round: point.round, is_count: directive.commits.is_count },
                Level::LocalSave => Event::Notice(format!("local save of round {}", point.round)),
            });
        }
        let covered = directive.commits.parity.settled.map(|order| order.save);
        if let Some(save) = covered.filter(|_| self.covered != covered) {
            tell(Event::Notice(format!("parity covers round {}", save.round)));
        }
        self.covered = covered;
        if directive.phase == Phase::Run && directive.progress != self.progress {
            self.progress = directive.progress;
            tell(Event::Progress(directive.progress));
        }
    }
}
