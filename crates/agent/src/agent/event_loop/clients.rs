//! Joins the agent's clients to its rank 0.

use std::net::TcpStream;
use std::time::Duration;

use hashferry_protocol::{Desk, Link, Roles, Shown, ToClient, Turns, Whereabouts};

use super::Agent;
use crate::clients::{Reception, account_bytes};
use crate::launcher_messages::ToLauncher;
use crate::net::{Greeting, Purpose};
use crate::ranks::News;
use crate::site::Site;
use crate::{Error, ErrorKind, Event, Rebuild};

impl Agent<'_> {
    /// The machine whose launcher is the only client, if there is one.
    fn reader(&self) -> Option<u16> {
        let site = &self.fixtures.site;
        let machine = if site.shares_launcher() { site.machine } else { self.node.directive().roles.reader };
        (site.launch.entrance.is_none()).then_some(machine)
    }

    fn tell_launcher(&self, word: ToClient) {
        let _ = self.fixtures.outbox.send(ToLauncher::Desk(word));
    }

    /// A client that is lost here calls again.
    #[inline(never)]
    pub(super) fn admit_client(&mut self, greeting: &Greeting, stream: TcpStream, now: Duration) {
        let (site, registry) = (&self.fixtures.site, self.queue.registry());
        let is_launcher = self.config.has_reader
            && greeting.terms == self.endpoint.terms
            && self.node.host_list().has_been(greeting.list);
        let refusals = [
            (greeting.terms != Site::client_terms(site.launch.identity), "runs another job or release"),
            (site.launch.entrance.is_none(), "runs this job without --serve"),
        ];
        let refusal = refusals.into_iter().find(|(holds, _)| *holds && !is_launcher);
        let _ = match (greeting.purpose, refusal) {
            (Purpose::Through, None) => {
                let dial = |desk| self.endpoint.begin_plain_call(desk);
                self.reception.carry((stream, greeting.from.life), dial, registry, now)
            }
            (Purpose::Through, Some(_)) => Ok(()),
            (_, Some((_, why))) => {
                let error = Error::new(ErrorKind::Usage, format!("{} {why}", self.config.host(site.machine)));
                return Reception::say_only(stream, &ToClient::Refused(error));
            }
            (_, None) => {
                let client = (stream, greeting.from.life, is_launcher.then_some(greeting.from.machine));
                self.reception.admit(client, site.roster(&self.endpoint.directory), registry, now)
            }
        };
    }

    /// Takes what rank 0 says to the desk.
    pub(super) fn hear_rank_0(&mut self, news: News, now: Duration) {
        let Some(attempt) = &self.attempt else { return };
        match news {
            News::WantsRequest if !self.fixtures.site.takes_requests => attempt.crew.request(None),
            News::WantsRequest => {
                self.node.crew(attempt.epoch).into_iter().for_each(|view| view.is_idle = true);
                self.has_rank_0_just_asked = true;
                if !self.reception.is_open() {
                    self.open_desk(now);
                }
            }
            News::PeeksAtRequests => attempt.crew.answer_peek(self.reception.has_requests()),
            News::Answered(id, answer) => {
                if let Some(arrival) = self.reception.desk().and_then(|desk| desk.answer(id, answer)) {
                    self.watching.answers.note(now.saturating_sub(arrival));
                }
                self.deliver_replies(now);
                // A reader says so itself, and so does the client of a job that grows, whose lines take several requests.
                if self.reader().is_none() && self.config.rebuild != Rebuild::WithRecap {
                    self.note_reply();
                }
            }
            _ => {}
        }
    }

    fn note_reply(&mut self) {
        self.node.note_reply(self.node.directive().setback.as_ref().map_or(0, |setback| setback.count));
    }

    fn open_desk(&mut self, now: Duration) {
        let (Some(attempt), reader) = (&self.attempt, self.reader()) else { return };
        let takes_turns = self.config.rebuild == Rebuild::WithRecap && reader.is_none();
        let turns = takes_turns.then(|| Turns::new(self.node.approval().turn, self.config.timeout, now));
        let desk = Desk::new(attempt.epoch.counter, account_bytes(), reader.is_some(), turns);
        let is_own = reader == Some(self.config.machine);
        // Its own launcher may still be on a connection, from when rank 0 ran elsewhere.
        let guest = if is_own { Some(crate::net::ANY_MACHINE) } else { reader };
        let opening = self.reception.open(desk, attempt.opening(self.fixtures), guest);
        if is_own {
            self.tell_launcher(ToClient::Open(Box::new(opening)));
        }
    }

    pub(super) fn close_desk(&mut self) {
        if self.reception.close() {
            self.tell_launcher(ToClient::Closed);
        }
    }

    /// A reader elsewhere has the log that the user watches.
    pub(super) fn tell_of_rank_0(&mut self, event: Event) {
        if let (Some(reader), Event::Notice(_) | Event::Interim(_)) = (self.reader(), &event) {
            self.reception.tell_reader(reader, &event);
        }
        self.tell(event);
    }

    pub(super) fn deliver_replies(&mut self, now: Duration) {
        while let Some(word) = self.reception.desk().and_then(|desk| desk.next_word(Link::Launcher)) {
            self.tell_launcher(word);
        }
        self.reception.flush(now);
    }

    pub(super) fn beat_for_clients(&mut self, now: Duration) {
        let is_yet_to_open = self.node.directive().roles.desk == self.config.machine && !self.reception.is_open();
        self.reception.beat(self.node.is_interrupted() || is_yet_to_open, self.config.timeout, now);
    }

    /// Tells clients where rank 0 runs, and the leader whose turn it is and whether the reader calls.
    pub(super) fn follow_roles(&mut self, now: Duration) {
        if !self.fixtures.site.takes_requests {
            return;
        }
        if std::mem::take(&mut self.reception.has_ended_line) {
            self.note_reply();
        }
        self.reception.finished.drain(..).for_each(|client| self.node.note_finished_client(client));
        let (directive, me, run) = (self.node.directive(), self.config.machine, self.node.served_run());
        let (epoch, Roles { desk, reader }) = (directive.epoch, directive.roles);
        let address = self.endpoint.directory.address(desk);
        let whereabouts = epoch.map(|epoch| Whereabouts { attempt: epoch.counter, machine: desk, address });
        let is_new_attempt = self.reception.note_whereabouts(run, whereabouts) && epoch.is_some();
        // By now it knows the addresses of those that have joined.
        if is_new_attempt && self.config.changes.count > 0 {
            self.tell_clients_of_hosts();
        }
        if is_new_attempt && self.config.has_reader {
            let elsewhere = whereabouts.filter(|_| reader == me && desk != me);
            let _ = self.fixtures.outbox.send(ToLauncher::MustCall(elsewhere, run));
        }
        let is_remote = self.config.has_reader && desk == me && reader != me;
        let lacks_reader = is_remote && !self.reception.has_heard(reader, now.saturating_sub(3 * self.config.beat()));
        if let Some(view) = epoch.and_then(|epoch| self.node.crew(epoch)) {
            view.lacks_reader = lacks_reader;
        }
    }

    /// Gives a rank 0 that waits what the desk has. Returns whether there is something new to report.
    pub(super) fn show_requests(&mut self, now: Duration) -> bool {
        self.reception.tend(self.node.approval(), now);
        let desk = self.reception.desk().map(|desk| desk.view()).unwrap_or_default();
        let view = self.attempt.as_ref().and_then(|attempt| self.node.crew(attempt.epoch));
        let has_news = view.is_some_and(|view| std::mem::replace(&mut view.desk, desk) != desk);
        self.show_to_rank_0() || has_news
    }

    fn show_to_rank_0(&mut self) -> bool {
        // A line of a job that grows takes many requests, and the stop's commit may need the next one's safe point.
        let is_held =
            self.fixtures.is_stopping && !(self.config.rebuild == Rebuild::WithRecap && self.reception.has_requests());
        let Some(attempt) = self.attempt.as_mut().filter(|_| !is_held) else { return false };
        let Some(view) = self.node.crew(attempt.epoch).filter(|view| view.is_idle) else { return false };
        match self.reception.show() {
            Some(Shown::Requests(id, requests)) => attempt.crew.request(Some((id, &requests))),
            Some(Shown::End(intake)) => {
                attempt.intake = intake;
                attempt.crew.request(None);
            }
            None => return false,
        }
        std::mem::take(&mut view.is_idle)
    }
}
