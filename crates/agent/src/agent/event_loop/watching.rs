//! Answers those who ask how the job is, and measures this machine for them while they do.

use std::net::TcpStream;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use hashferry_control::Level;
use hashferry_protocol::{Account, Activity, Answers, Fill, Layout, Outlook, Overview, ToClient, Vitals};

use super::Agent;
use crate::bounds::{FIRST_VITALS_PAUSE, VITALS_INTERVAL};
use crate::clients::Reception;
use crate::launcher_messages::ToLauncher;
use crate::net::Greeting;
use crate::site::Site;
use crate::{Error, ErrorKind, Pace, Status, mailbox, system};

/// What an agent notes all along, since it could not find that out once it is asked.
#[derive(Default)]
pub struct Watching {
    /// The safe point of the last cut that was stored, and when that was.
    saved: (u64, Duration),
    committed: Duration,
    /// That of the last attempt whose ranks have run, which is where the copies are.
    layout: Option<Arc<Layout>>,
    pub answers: Answers,
    pub outlook: Option<Outlook>,
    /// When it next measures its vitals, while the job is watched.
    next_vitals: Option<Duration>,
}

impl Agent<'_> {
    /// Call it at each step.
    pub(super) fn follow_for_watchers(&mut self, now: Duration) {
        let (watching, directive) = (&mut self.watching, self.node.directive());
        if let Some(point) = directive.commits.committed.filter(|point| point.safe_point != watching.saved.0) {
            watching.saved = (point.safe_point, now);
            watching.committed = if point.level == Level::Commit { now } else { watching.committed };
        }
        self.node.running_layout().into_iter().for_each(|layout| watching.layout = Some(layout.clone()));
        if directive.is_watched != watching.next_vitals.is_some() || watching.next_vitals.is_some_and(|due| now >= due)
        {
            self.measure_vitals(now);
        }
    }

    /// The disk's thread and the launcher are asked each time for what the next time shows.
    #[inline(never)]
    fn measure_vitals(&mut self, now: Duration) {
        if !self.node.directive().is_watched {
            (self.watching.next_vitals, self.watching.outlook) = (None, None);
            return self.node.show_vitals(None);
        }
        let has_asked = self.watching.next_vitals.is_some();
        self.watching.next_vitals = Some(now + if has_asked { VITALS_INTERVAL } else { FIRST_VITALS_PAUSE });
        self.node.show_vitals(has_asked.then(|| self.vitals()));
        self.disk_thread.measure_folder();
        if self.node.is_in_charge() {
            let _ = self.fixtures.outbox.send(ToLauncher::WantsOutlook);
        }
    }

    fn vitals(&self) -> Vitals {
        let known = |bytes: u64| (bytes < u64::MAX).then_some(bytes);
        let ranks_bytes = self.attempt.as_ref().map_or(0, |attempt| attempt.crew.held_bytes());
        Vitals {
            memory: Fill {
                bytes: ranks_bytes + system::private_bytes(std::process::id()),
                free_bytes: known(system::free_memory_bytes()),
            },
            disk: Fill {
                bytes: self.disk_thread.folder_bytes.load(Relaxed),
                free_bytes: known(self.fixtures.free_bytes.load(Relaxed)),
            },
            busyness: self.attempt.as_ref().and_then(|attempt| attempt.tally.busyness(&attempt.crew)),
            answers: (self.watching.answers.count > 0).then(|| Box::new(self.watching.answers.clone())),
        }
    }

    #[inline(never)]
    pub(super) fn give_account(&mut self, greeting: &Greeting, stream: TcpStream, now: Duration) {
        if greeting.terms != Site::inquiry_terms() {
            let why = format!("{} runs another release", self.config.host(self.config.machine));
            return Reception::say_only(stream, &ToClient::Refused(Error::new(ErrorKind::Usage, why)));
        }
        self.node.note_watcher(now);
        let (word, timeout) = (ToClient::Account(Box::new(self.account(now))), self.config.timeout);
        // That of many hosts is more than a new socket takes at once.
        let _ = mailbox::spawn("account", move || {
            let is_ready = stream.set_nonblocking(false).and_then(|()| stream.set_write_timeout(Some(timeout)));
            is_ready.into_iter().zip([stream]).for_each(|((), stream)| Reception::say_only(stream, &word));
        });
    }

    fn account(&self, now: Duration) -> Account {
        let (node, watching, status) = (&self.node, &self.watching, self.status_writer.status(&self.node));
        let (hosts, is_complete) = node.host_views(now);
        let disks = hosts.iter().flat_map(|host| &host.vitals).map(|vitals| vitals.disk.bytes);
        let disk_bytes = disks.reduce(u64::saturating_add).unwrap_or(self.disk_thread.folder_bytes.load(Relaxed));
        let is_away = |machine| status.away.iter().any(|away| away.machine == machine);
        let layout = watching.layout.as_ref().filter(|_| self.config.pace != Pace::Never);
        let activity = node.activity(now);
        let overview = Overview {
            activity,
            outlook: watching.outlook.filter(|_| activity != Activity::Idle),
            commit_age: now.saturating_sub(watching.committed),
            save_age: now.saturating_sub(watching.saved.1),
            ranks_with_one_copy: layout.map(|layout| layout.ranks_with_one_copy(&self.config, is_away)),
            hosts,
        };
        let is_in_touch = node.directive().has_quorum && !node.is_leader_late();
        let leader = Some(node.directive().leader.machine).filter(|it| *it != self.config.machine && is_in_touch);
        Account {
            status: Status { disk_bytes, ..status },
            safe_point: node.standing().record.and_then(|record| record.commit).map_or(0, |commit| commit.safe_point),
            is_in_touch,
            overview,
            is_complete,
            leader: leader.and_then(|leader| self.endpoint.directory.address(leader)),
        }
    }
}
