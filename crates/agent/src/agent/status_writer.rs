//! Writes the status file of a running agent.

use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Duration;
use std::{fs, io};

use hashferry_control::Level;
use hashferry_protocol::{Absence, AwayHost, Ending, Node};
use hashferry_store::{Folder, Standing};

use crate::bounds::STATUS_INTERVAL;
use crate::folder::{STATUS, StatusFile, ledger_of};
use crate::site::Site;
use crate::{ErrorKind, State, Status};

/// Keeps the status file up to date, on a thread of its own. Nothing depends on that file, so errors are dropped.
pub struct StatusWriter {
    /// The second closes when the thread has ended.
    writer: Option<(Sender<Order>, Receiver<()>)>,
    content: StatusFile,
    machine: u16,
    /// Nobody else's status file can be seen from here.
    is_alone: bool,
    /// The launch then succeeds on any agent's word, and the leader may be killed before it has written that down.
    shares_launcher: bool,
    is_new_job: bool,
    /// An attempt of this launch has been let into the folder.
    is_let_in: bool,
    next_due: Duration,
}

enum Order {
    /// With whether this launch knows yet if the last commit is a count's.
    Write(Box<StatusFile>, bool),
    /// Put back the file that the launch found.
    Undo,
}

fn obey(folder: &Folder, orders: &Receiver<Order>) {
    let (found, mut has_written) = (fs::read(folder.path.join(STATUS)).ok(), false);
    let old = found.as_ref().and_then(|bytes| serde_json::from_slice::<StatusFile>(bytes).ok());
    while let Ok(order) = orders.recv() {
        let _ = match (orders.try_iter().last().unwrap_or(order), &found) {
            (Order::Write(mut content, has_committed), _) => {
                content.status.is_count |= !has_committed && old.as_ref().is_some_and(|old| old.status.is_count);
                if content.status.state == State::Finished && folder.routinely(|| folder.check_held()).is_ok() {
                    content.missed_epochs =
                        ledger_of(folder).map_or(0, |own| content.status.epoch.saturating_sub(own.promised.counter));
                }
                has_written = true;
                folder.jot(STATUS, (serde_json::to_string(&content).expect("a status serialises") + "\n").as_bytes())
            }
            (Order::Undo, _) if !has_written => Ok(()),
            (Order::Undo, Some(bytes)) => folder.jot(STATUS, bytes),
            (Order::Undo, None) => folder.remove(STATUS),
        };
    }
}

impl StatusWriter {
    /// It is given the folder only if that is locked.
    pub fn start(site: &Site, folder: Option<&Folder>, standing: &Standing) -> io::Result<Self> {
        let writer = |folder: &Folder| {
            let (folder, (sender, orders), (present, presence)) = (folder.clone(), channel(), channel());
            let write = move || {
                let _present = present;
                obey(&folder, &orders);
            };
            crate::mailbox::spawn("status", write).map(|()| (sender, presence))
        };
        let status = Status::stopped(site.launch.processes, site.hosts.len() as u16);
        Ok(Self {
            writer: folder.filter(|_| site.dir.is_some()).map(writer).transpose()?,
            content: StatusFile {
                message: None,
                status,
                identity: site.launch.identity,
                promised: standing.promised,
                missed_epochs: 0,
            },
            machine: site.machine,
            is_alone: !site.shares_launcher() && !site.launch.shared_storage,
            shares_launcher: site.shares_launcher(),
            is_new_job: standing.record.is_none(),
            is_let_in: false,
            next_due: Duration::ZERO,
        })
    }

    /// A leader without a majority speaks too, once it has been in an attempt. Readers prefer a newer epoch.
    fn speaks(&self, node: &Node) -> bool {
        self.is_alone || node.is_in_charge() || (self.is_let_in && node.directive().leader.machine == self.machine)
    }

    /// Notes what any later status of this machine must show, whoever leads then.
    fn follow(&mut self, node: &Node) {
        let (directive, status) = (node.directive(), &mut self.content.status);
        self.is_let_in |= directive.authority > 0;
        status.epoch = directive.epoch.map_or(status.epoch, |epoch| epoch.counter);
        let commit = directive.commits.committed.filter(|point| point.level == Level::Commit);
        status.is_count = commit.map_or(status.is_count, |_| directive.commits.is_count);
    }

    fn away(&self, node: &Node) -> Vec<AwayHost> {
        // A leader cannot tell of its own silence.
        let (directive, leader) = (node.directive(), node.awaited_leader().map(|it| (it.machine, Absence::Silent)));
        // An excuse lasts until the next attempt, even if the host is back and well by then.
        let is_back =
            |machine| directive.catch_up.iter().flat_map(|order| &order.joiners).any(|it| it.machine == machine);
        let away = |&(machine, absence): &(u16, Absence)| AwayHost {
            machine,
            host: node.config().host(machine).into(),
            absence,
            why: directive.excuses.get(&machine).filter(|_| absence == Absence::LeftOut && !is_back(machine)).cloned(),
        };
        leader.iter().chain(&directive.absences).map(away).collect()
    }

    /// The job as it is now, but for the hosts that are away. They may be many, and this is called at each step.
    fn look(&self, node: &Node) -> Status {
        let (directive, last) = (node.directive(), &self.content.status);
        let awaited = node.awaited_leader().or(directive.waiting.as_ref());
        let culprit = awaited.or(directive.slow.first()).or(directive.setback.as_ref().map(|setback| &setback.culprit));
        Status {
            state: if awaited.is_some() { State::Waiting } else { State::Running },
            epoch: last.epoch,
            restarts: directive.setback.as_ref().map_or(0, |setback| setback.count),
            progress: directive.progress,
            is_count: last.is_count,
            waits: directive.waits.clone(),
            culprit: culprit.cloned(),
            ..Status::stopped(last.processes, node.config().machines())
        }
    }

    /// For a caller from outside.
    pub fn status(&self, node: &Node) -> Status {
        Status { away: self.away(node), ..self.look(node) }
    }

    /// Returns whether that cannot wait for the next interval.
    fn update(&mut self, node: &Node) -> bool {
        let (new, old) = (self.look(node), &self.content.status);
        let is_news = (new.state, &new.culprit) != (old.state, &old.culprit);
        (self.content.message, self.content.status) = (new.culprit.as_ref().map(ToString::to_string), new);
        is_news
    }

    fn write(&self, node: &Node) {
        let Some((sender, _)) = &self.writer else { return };
        let mut content = Box::new(self.content.clone());
        content.status.away = self.away(node);
        let _ = sender.send(Order::Write(content, node.directive().experience.has_committed));
    }

    pub fn note(&mut self, node: &Node, now: Duration) {
        self.follow(node);
        // Until an attempt has been let into the folder, the launch may yet be refused, and must leave no trace.
        let may_write = self.is_new_job || self.is_let_in || node.directive().waiting.is_some();
        let speaks = self.speaks(node) || node.awaited_leader().is_some();
        if may_write && speaks && (self.update(node) || now >= self.next_due) {
            self.next_due = now + STATUS_INTERVAL;
            self.write(node);
        }
    }

    pub fn fall_silent(&mut self) {
        self.writer = None;
    }

    /// Writes how the launch ended, and waits for that for at most `patience`.
    pub fn finish(&mut self, node: &Node, ending: &Ending, patience: Duration) {
        let error = ending.verdict.as_ref().err();
        self.follow(node);
        // A refusal leaves no trace, unless the file already tells of this launch.
        let has_shown_progress = self.is_let_in && !self.next_due.is_zero();
        if error.is_some_and(|error| error.kind == ErrorKind::Usage) && !has_shown_progress {
            let writer = self.writer.as_ref().filter(|_| !self.is_let_in && !self.is_new_job);
            writer.into_iter().for_each(|(sender, _)| drop(sender.send(Order::Undo)));
        } else if self.speaks(node) || (error.is_none() && self.shares_launcher) {
            self.update(node);
            self.content.status.state = if error.is_some() { State::Stopped } else { State::Finished };
            self.content.status.stopped_because = error.map(ToString::to_string);
            self.write(node);
        }
        if let Some((sender, presence)) = self.writer.take() {
            drop(sender);
            let _ = presence.recv_timeout(patience);
        }
    }
}
