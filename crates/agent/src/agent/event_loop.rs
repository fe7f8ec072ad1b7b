//! The agent's loop.

mod catch_up;
mod check;
mod clients;
mod hosts;
mod lines;
mod parity;
mod storage;
mod timelines;
mod watching;

use std::io;
use std::net::TcpListener;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use hashferry_control::random_bytes;
use hashferry_control::seal::Damaged;
use hashferry_protocol::{
    Action, Config, CrewOrder, CrewStage, CrewView, Ending, Gossip, Ident, JOINING_ADVICE, Layout, Node, Setback,
    stop_patience,
};
use hashferry_store::{Done, Epoch, Standing, is_disk_error, is_full};

use super::attempt::{Attempt, Noted, RANK_LISTENER_TOKEN};
use super::disk_thread::DiskThread;
use super::failed_disk::FailedDisk;
use super::fixtures::Fixtures;
use super::input::Input;
use super::lender::Lender;
use super::stage::Stage;
use super::status_writer::StatusWriter;
use crate::bounds::{FAREWELL, MAX_EXPLAINED_MACHINES, NAPS_PER_BEAT, disk_patience, pause_between_steps};
use crate::clients::{FIRST_CLIENT_TOKEN, Reception};
use crate::drain::DrainListener;
use crate::launcher_messages::{FromLauncher, ToLauncher};
use crate::mailbox::EventQueue;
use crate::net::{Arrival, Endpoint, Mesh, Pinger, Purpose, Stocking};
use crate::ranks::{News, Teardown};
use crate::{Culprit, Error, ErrorKind, Event, Fault, Pace, system};

pub enum Exit {
    End(Ending),
    /// The folder or the address is not what the agent believed, so it starts afresh, as a rebooted machine would.
    Reboot,
    /// The same, since its failed disk seems to work. This is what the folder held.
    Retry(Box<Standing>),
}

pub struct Agent<'a> {
    fixtures: &'a mut Fixtures,
    queue: &'a mut EventQueue<Input>,
    config: Arc<Config>,
    endpoint: Arc<Endpoint>,
    node: Node,
    mesh: Option<Mesh>,
    disk_thread: DiskThread,
    status_writer: StatusWriter,
    drain_listener: Option<DrainListener>,
    reception: Reception,
    has_rank_0_just_asked: bool,
    held_votes: lines::HeldVotes,
    timelines: timelines::Timelines,
    watching: watching::Watching,
    mark_search: storage::MarkSearch,
    failed_disk: Option<FailedDisk>,
    lender: Option<Lender>,
    /// The pass over its stock that is under way.
    pass: Option<Stocking>,
    attempt: Option<Attempt>,
    last_crew: Option<Teardown>,
    /// A machine with other terms, and when it was met.
    mismatch: Option<(u16, Duration)>,
    /// When this attempt's ranks were started, until it is known whether they join.
    spawned: Option<Duration>,
    stage: Stage,
    born: Instant,
    exit: Option<Exit>,
}

impl<'a> Agent<'a> {
    /// If a disk that is `retried` fails again, its machine stays left out.
    #[inline(never)]
    pub fn new(
        fixtures: &'a mut Fixtures,
        queue: &'a mut EventQueue<Input>,
        retried: Option<Standing>,
    ) -> io::Result<Self> {
        let life = u64::from_le_bytes(random_bytes());
        let ((disk_thread, standing), failure) = match (DiskThread::start(fixtures, life), retried) {
            (Err(error), Some(last)) if is_disk_error(&error) => ((DiskThread::failed(fixtures)?, last), Some(error)),
            (started, _) => (started?, None),
        };
        if failure.is_none() {
            let _watch = crate::DiskWatch::over(fixtures.site.dir.as_deref(), fixtures.site.launch.timeout);
            fixtures.site.name_disk();
        }
        let (site, listeners) = (&fixtures.site, &fixtures.listeners.agents);
        let (config, me) = (Arc::new(site.config()), Ident { machine: site.machine, life });
        let (fabric, mut all_listeners) = site.open_fabric(listeners)?;
        all_listeners.extend(listeners.iter().map(TcpListener::try_clone).collect::<io::Result<Vec<_>>>()?);
        let endpoint = Arc::new(Endpoint { fabric, ..site.endpoint(me, listeners)? });
        let mesh = || {
            Mesh::new(
                config.clone(),
                endpoint.clone(),
                &all_listeners,
                queue.registry().try_clone()?,
                RANK_LISTENER_TOKEN + 1,
            )
        };
        let status_writer = StatusWriter::start(site, failure.is_none().then_some(&disk_thread.folder), &standing)?;
        let mut node = Node::new(config.clone(), life, standing, site.setback.clone(), Duration::ZERO);
        node.forgive(site.forgiven);
        node.recall_start(site.has_seen_start);
        disk_thread.mark.inspect(|mark| node.show_mark(*mark));
        let mut agent = Self {
            mesh: (!listeners.is_empty()).then(mesh).transpose()?,
            status_writer,
            drain_listener: DrainListener::open(site),
            reception: Reception::default(),
            has_rank_0_just_asked: false,
            held_votes: Default::default(),
            timelines: Default::default(),
            watching: Default::default(),
            mark_search: Default::default(),
            node,
            attempt: None,
            last_crew: None,
            failed_disk: None,
            lender: None,
            pass: None,
            mismatch: None,
            spawned: None,
            stage: Stage::Between,
            born: Instant::now(),
            exit: None,
            fixtures,
            queue,
            config,
            endpoint,
            disk_thread,
        };
        failure.inspect(|error| agent.lose_disk(&format!("the disk has failed again: {error}")));
        Ok(agent)
    }

    pub fn run(mut self) -> Exit {
        let exit = loop {
            self.step(self.born.elapsed());
            if let Some(exit) = self.exit.take() {
                break exit;
            }
            let glimpse = self.attempt.as_ref().and_then(|attempt| attempt.gauge.next_glimpse);
            let due = self
                .mesh
                .iter()
                .map(|mesh| mesh.next_tending)
                .chain(glimpse)
                .fold(self.node.next_beat(), Duration::min);
            let time_left = due.saturating_sub(self.born.elapsed());
            // Waking is most of what a report costs, so the leader of an idle job lets them gather.
            let may_nap = self.node.is_resting() && !self.reception.has_connections();
            let nap = may_nap.then(|| time_left.min(self.config.beat() / NAPS_PER_BEAT));
            let first = nap.filter(|_| self.mesh.is_some()).and_then(|nap| self.queue.mail.recv_timeout(nap).ok());
            let next_step = due.min(self.born.elapsed() + pause_between_steps(self.config.machines()));
            let mut has_only_reports = self.wait(first, due);
            while has_only_reports && self.node.is_in_charge() && self.born.elapsed() < next_step {
                has_only_reports = self.wait(None, next_step);
            }
        };
        self.finish(exit)
    }

    /// Takes in what comes next, unless `first` has come already. Returns whether only reports wait for a step.
    fn wait(&mut self, mut first: Option<Input>, until: Duration) -> bool {
        let most = if first.is_some() { Duration::ZERO } else { until.saturating_sub(self.born.elapsed()) };
        let (ready, now, mut has_other) = (self.queue.wait(Some(most)), self.born.elapsed(), false);
        if ready.contains(&RANK_LISTENER_TOKEN)
            && let Some(Err(error)) = self.attempt.as_mut().map(|attempt| attempt.crew.accept_ranks())
        {
            self.fail_to("a rank could not connect to its agent", &error);
        }
        while let Some(input) = first.take().or_else(|| self.queue.mail.try_recv().ok()) {
            self.take(input, now);
            has_other = true;
        }
        for token in ready.into_iter().filter(|token| *token != RANK_LISTENER_TOKEN) {
            if token >= FIRST_CLIENT_TOKEN {
                self.reception.serve(token, self.queue.registry(), now);
                has_other = true;
                continue;
            }
            let mut has_more = true;
            while has_more {
                has_more = self.mesh.as_mut().is_some_and(|mesh| mesh.serve(token, now));
                has_other |= !self.take_arrivals(self.born.elapsed());
            }
        }
        !has_other
    }

    /// Returns whether all were reports. Those for the leader are encoded at once, and replace any that still wait.
    fn take_arrivals(&mut self, now: Duration) -> bool {
        let arrivals = self.mesh.as_mut().map(|mesh| std::mem::take(&mut mesh.arrivals)).unwrap_or_default();
        let are_reports = arrivals.iter().all(|arrival| matches!(arrival, Arrival::Gossip(_, Gossip::Report(_))));
        if self.exit.is_none() {
            arrivals.into_iter().for_each(|arrival| self.receive(arrival, now));
            self.node.take_reports().into_iter().for_each(|action| self.act(action));
        } else {
            self.timelines.keep_calls(arrivals);
        }
        are_reports
    }

    /// Lets the protocol and the ranks' view act on each other until neither has more to say.
    fn step(&mut self, now: Duration) {
        self.mesh.iter_mut().for_each(|mesh| mesh.last_use = self.node.last_use());
        if let Some(mesh) = self.mesh.as_mut().filter(|mesh| now >= mesh.next_tending) {
            mesh.tend(self.node.needed(), now);
        }
        if self.fixtures.is_stopping {
            self.node.stop();
        }
        // The protocol must see each wait of rank 0 once. After that, a request need not wait for its step.
        if !std::mem::take(&mut self.has_rank_0_just_asked) {
            self.show_requests(now);
        }
        self.refuse_mismatch(now);
        self.tell_of_damage();
        let mut is_beat = now >= self.node.next_beat();
        if is_beat {
            self.watch_waits(now);
            self.watch_joining(now);
            self.watch_own_address();
            self.watch_failed_disk(now);
            if self.node.wants_recap() {
                let _ = self.fixtures.outbox.send(ToLauncher::WantsRecap { origin: self.node.directive().origin });
            }
            let forgiven = self.node.directive().experience.forgiven;
            if forgiven > self.fixtures.site.forgiven {
                self.fixtures.site.forgiven = forgiven;
                let _ = self.fixtures.outbox.send(ToLauncher::Forgiven(forgiven));
            }
            self.beat_for_clients(now);
            self.lender.iter().for_each(Lender::beat);
            if self.drain_listener.as_mut().is_some_and(DrainListener::has_news) {
                self.ask_to_leave();
            }
            if let Some((attempt, view, fixtures)) = self.current() {
                view.disk_bytes = fixtures.written_bytes.load(Relaxed);
                attempt.copier.beat();
            }
        }
        self.measure_strain(is_beat, now);
        self.measure_room();
        self.follow_for_watchers(now);
        let mut has_more = true;
        while has_more && self.exit.is_none() {
            self.take_arrivals(now);
            self.follow_roles(now);
            self.follow_list();
            self.current()
                .into_iter()
                .for_each(|(attempt, view, own)| attempt.refresh(own, view, std::mem::take(&mut is_beat), now));
            if let Some(view) = self.attempt.as_ref().and_then(|attempt| self.node.crew(attempt.epoch)) {
                self.disk_thread.show_write_speed(view);
            }
            self.free_parity_if_crowded();
            let actions = self.node.step(now);
            has_more = actions.iter().any(|action| matches!(action, Action::Crew(_)));
            actions.into_iter().for_each(|action| self.act(action));
            has_more |= self.follow_list() | self.answer_roll_call() | self.follow_mending() | self.show_requests(now);
        }
        self.follow_roles(now);
        self.deliver_replies(now);
        self.look_for_mark(now);
        self.mesh.iter_mut().for_each(|mesh| mesh.flush(now));
        self.status_writer.note(&self.node, now);
        self.stage.follow(self.node.directive().is_running(), now);
    }

    /// Once its disk works, and its probation is over or the job waits, the agent starts afresh. If others depend on it,
    /// that would end their attempt, so it asks first.
    fn watch_failed_disk(&mut self, now: Duration) {
        let Some(disk) = &mut self.failed_disk else { return };
        let (works, is_needed) = (disk.works(), self.node.is_in_charge());
        self.node.note_look_at_disk(works);
        if works
            && (self.node.is_short_of_machines() || (now >= disk.probation_end && self.lender.is_none()))
            && (!is_needed || self.node.may_start_afresh(now))
        {
            self.exit = Some(Exit::Retry(Box::new(self.node.standing().clone())));
        }
    }

    /// Has the job do without this machine until its disk works.
    fn lose_disk(&mut self, what: &str) {
        let message = format!("on {}, {what}", self.config.host(self.config.machine));
        // The machines of one host have one disk.
        let give_up = if self.fixtures.site.shares_launcher() { Node::fail } else { Node::lose_disk };
        give_up(&mut self.node, Error::new(ErrorKind::Resumable, message));
        if self.failed_disk.is_none() {
            let (folder, round) =
                (self.disk_thread.folder.path.clone(), self.node.directive().progress.committed_round);
            let times = (self.config.timeout, self.born.elapsed());
            self.failed_disk = FailedDisk::watch(folder, &mut self.fixtures.disk_failures, round, times).ok();
        }
    }

    fn ask_to_leave(&mut self) {
        if self.attempt.iter().flat_map(|attempt| &attempt.check).any(|check| check.has_stdin()) {
            self.act(Action::Farewell(Err("it has rank 0's standard input".into())));
        } else {
            self.node.ask_to_leave();
        }
    }

    /// Brings this machine's offer up to date with the leader's list of files. Returns whether it has changed.
    fn follow_list(&mut self) -> bool {
        let (config, directive) = (self.config.clone(), self.node.directive().clone());
        self.current().filter(|(attempt, ..)| directive.epoch == Some(attempt.epoch)).is_some_and(
            |(attempt, view, _)| {
                let has_changed = attempt.list.update(&config, &directive, &mut view.offer);
                attempt.check.iter().filter(|_| has_changed).for_each(|check| check.hear(directive.list.entries()));
                has_changed
            },
        )
    }

    /// Returns whether there is something new to report.
    fn answer_roll_call(&mut self) -> bool {
        let (epoch, all) = (self.node.directive().epoch, self.node.directive().commits.roll_call);
        let Some((attempt, view, _)) = self.current().filter(|(attempt, ..)| epoch == Some(attempt.epoch)) else {
            return false;
        };
        if std::mem::replace(&mut attempt.ended_roll_calls, all.answered) < all.answered && view.roll_call.asked > 0 {
            attempt.crew.end_roll_call();
        }
        std::mem::replace(&mut view.roll_call.answered, all.asked) != all.asked
    }

    /// Returns whether there is something new to report.
    fn follow_mending(&mut self) -> bool {
        let (epoch, asked) = (self.node.directive().epoch, self.node.directive().commits.mending);
        let is_owed = self.node.directive().commits.is_owed;
        let Some(attempt) = self.attempt.as_mut().filter(|attempt| epoch == Some(attempt.epoch)) else { return false };
        if std::mem::replace(&mut attempt.mending.looks, asked.looks) < asked.looks {
            self.disk_thread.look_at_files(attempt.epoch, asked.looks);
        }
        let must_commit = (attempt.mending.lost_files < asked.lost_files || (is_owed && !attempt.has_asked_for_commit))
            && self.node.crew(attempt.epoch).is_some_and(|view| std::mem::take(&mut view.is_idle));
        if must_commit {
            (attempt.mending.lost_files, attempt.has_asked_for_commit) = (asked.lost_files, is_owed);
            attempt.crew.request(Some((0, &[])));
        }
        must_commit
    }

    /// Gives a deadline to the waits that the protocol cannot see.
    fn watch_waits(&mut self, now: Duration) {
        let (config, silence) = (self.config.clone(), self.disk_thread.stall_detector.silence(now));
        self.node.note_disk_silence(silence);
        self.node.note_stalls(self.mesh.as_mut().map(|mesh| mesh.stalls(now)).unwrap_or_default());
        self.replace_backed_off_links();
        // Outside an attempt there is nothing to commit, and no leader may hear this machine.
        if self.fixtures.is_stopping && self.attempt.is_some() {
            let _ = self.fixtures.outbox.send(ToLauncher::Stopping);
        }
        let host = config.host(config.machine);
        if silence.min(self.node.time_needed(now)) >= disk_patience(config.timeout) {
            let message =
                format!("on {host}, the disk of {} has not answered for {} s", config.folder, silence.as_secs());
            self.quit(Error::new(ErrorKind::Resumable, message));
        }
    }

    /// Before Linux 6.15, TCP may leave a connection idle for as long again as a cut has lasted. A new attempt has new ones.
    fn replace_backed_off_links(&mut self) {
        let may_restart =
            self.config.pace != Pace::Never && self.node.directive().failures_in_a_row() < self.config.max_restarts;
        if let Some(machine) = self.endpoint.waits.backed_off().filter(|_| may_restart && !system::can_limit_back_off())
            && let (config, Some((attempt, view, _))) = (self.config.clone(), self.current())
        {
            let (rank, round) = (attempt.layout.first_rank(machine), view.progress.unwrap_or_default().round);
            let detail = "the network has healed, but TCP has backed off";
            view.dead.get_or_insert((config.culprit(rank, machine, round, Fault::CutOff, detail), false));
        }
    }

    /// The machines of one host have the same cores and disk, so none of them is slower than the rest.
    fn measure_strain(&mut self, is_beat: bool, now: Duration) {
        let (Some(Attempt { epoch, gauge, crew, routes, .. }), Some(mesh)) = (&mut self.attempt, &mut self.mesh) else {
            return;
        };
        let (is_running, idle_time) = (self.node.directive().is_running(), self.node.directive().commits.idle_time);
        if !is_running || self.fixtures.site.shares_launcher() {
            routes.note_idle(false);
            return gauge.next_glimpse = None;
        }
        if let Some(view) = self.node.crew(*epoch).filter(|_| is_beat) {
            gauge.start_pingers(&self.endpoint, self.config.timeout);
            view.strain = gauge.read(crew, mesh, idle_time, self.config.beat(), now);
            routes.note_idle(gauge.next_glimpse.is_none());
        }
        if gauge.next_glimpse.is_some_and(|due| now >= due) {
            gauge.glimpse(crew, mesh, self.disk_thread.stall_detector.is_busy(), now);
        }
    }

    /// Ranks that are starting or ending hold memory that no sample shows, so it waits until they run.
    fn measure_room(&mut self) {
        if self.node.wants_room()
            && self.node.directive().is_running()
            && let Some((attempt, ..)) = self.current()
        {
            let held_bytes = attempt.crew.private_bytes();
            self.node.give_room(system::free_memory_bytes().saturating_add(held_bytes));
        }
    }

    /// An agent whose host has moved starts afresh at the new address.
    fn watch_own_address(&mut self) {
        let Some(listeners) = self.endpoint.follow_own_name() else { return };
        let Ok(address) = listeners[0].local_addr() else { return };
        self.tell(Event::Notice(format!("{} has moved to {}", self.config.host(self.config.machine), address.ip())));
        self.fixtures.site.addresses[usize::from(self.config.machine)] = Some(address);
        self.fixtures.listeners.agents = listeners;
        self.exit = Some(Exit::Reboot);
    }

    /// A program may work for long before it joins. It may also have taken itself for a whole job, and run for days.
    fn watch_joining(&mut self, now: Duration) {
        let timeout = self.config.timeout;
        if self.spawned.take_if(|since| now.saturating_sub(*since) >= timeout).is_some()
            && self.current().is_some_and(|(attempt, view, _)| view.joined == 0 && !attempt.crew.ranks().is_empty())
        {
            let host = self.config.host(self.config.machine);
            let notice = format!("no rank on {host} has joined after {timeout:?}; {JOINING_ADVICE}");
            self.act(Action::Tell(Event::Notice(notice)));
        }
    }

    /// Adds the addresses and the connections that this machine has seen fail, with one machine or with any.
    fn explain(&self, message: &mut String, machine: Option<u16>) {
        let machines = machine.map_or(0..self.config.machines(), |machine| machine..machine + 1);
        let troubles = machines.filter_map(|machine| self.mesh.as_ref()?.explain(machine, self.born.elapsed()));
        message.extend(troubles.take(MAX_EXPLAINED_MACHINES).map(|trouble| format!("; {trouble}")));
    }

    fn current(&mut self) -> Option<(&mut Attempt, &mut CrewView, &mut Fixtures)> {
        let attempt = self.attempt.as_mut()?;
        let view = self.node.crew(attempt.epoch)?;
        Some((attempt, view, self.fixtures))
    }

    fn attempt_of(&mut self, epoch: Epoch) -> Option<&mut Attempt> {
        self.attempt.as_mut().filter(|attempt| attempt.epoch == epoch)
    }

    fn tell(&self, event: Event) {
        let _ = self.fixtures.outbox.send(ToLauncher::Event(event));
    }

    fn act(&mut self, action: Action) {
        match action {
            Action::Send(machine, gossip) => self.mesh.iter_mut().for_each(|mesh| mesh.send(machine, gossip.clone())),
            Action::Disk(epoch, job) => {
                let check = self.attempt_of(epoch).and_then(|attempt| attempt.check.clone());
                self.disk_thread.send(epoch, job, check);
            }
            Action::Fetch { epoch, from, ranks } => {
                if let Some(Attempt { copier, inventory, store: Some(store), .. }) = self.attempt_of(epoch) {
                    copier.fetch(from, ranks, store.clone(), inventory.clone());
                }
            }
            Action::Rebuild(epoch, rebuild) => {
                if let Some(Attempt { copier, inventory, store: Some(store), .. }) = self.attempt_of(epoch) {
                    copier.rebuild(rebuild, store.clone(), inventory.clone());
                }
            }
            Action::Exchange { epoch, number, machines, exchange } => {
                self.begin_exchange(epoch, number, machines, exchange)
            }
            Action::EndExchange(number) => self.attempt.iter().for_each(|attempt| attempt.parity.end(number)),
            Action::Lend(epoch, commits) => self.disk_thread.lend(epoch, commits),
            Action::EndLoan => self.lender = None,
            Action::Check(epoch) => self.begin_check(epoch),
            Action::BeginPass { number, epoch, wants } => self.begin_pass(number, epoch, wants),
            Action::EndPass => self.pass = None,
            Action::DropStock => self.disk_thread.drop_stock(),
            Action::Crew(CrewOrder::Spawn(epoch, layout)) => {
                self.fixtures.identity.note_attempt(self.node.directive().experience.has_committed);
                self.spawned = self.config.placed.is_none().then(|| self.born.elapsed());
                let (agent, last_crew) =
                    ((&self.config, &self.endpoint, &self.disk_thread.folder), self.last_crew.take());
                match Attempt::begin(self.fixtures, agent, (epoch, layout), last_crew, self.queue.registry()) {
                    Ok(attempt) => self.attempt = Some(attempt),
                    Err(error) => self.fail_to_start(epoch, &error),
                }
            }
            // The launcher has just looked up all names for the first attempt.
            Action::LookUp(_) if self.fixtures.crews_made == 0 => {}
            Action::LookUp(machines) => {
                machines.into_iter().for_each(|machine| self.endpoint.directory.look_up(machine))
            }
            Action::Hosts(list) => self.follow_hosts(&list),
            Action::Configure(config) => self.config = config,
            Action::StoreHosts(list) => self.disk_thread.store_hosts(list),
            Action::Renumber(list, place) => self.renumber(&list, place),
            Action::Crew(CrewOrder::Dismiss(reason)) => self.dismiss(reason),
            Action::Crew(order) => self.obey(order),
            Action::Tell(mut event) => {
                if let Event::Waiting(culprit) | Event::Restarting { culprit, .. } = &mut event
                    && let Culprit { fault: Fault::CutOff | Fault::Absent, machine, detail, .. } = culprit
                {
                    self.explain(detail, Some(*machine).filter(|machine| *machine != self.config.machine));
                }
                if let Event::TooLarge { id, cause } = &event {
                    self.reception.refusals.note(*id, cause.clone());
                }
                self.fixtures.site.launch.is_joiner &= !matches!(event, Event::Started { .. });
                self.fixtures.site.has_committed |=
                    matches!(event, Event::Committed { .. } | Event::Started { round: 1.. });
                if self.node.is_in_charge() || self.node.is_leader_late() || !self.fixtures.site.shares_launcher() {
                    self.tell(event);
                }
            }
            Action::Farewell(farewell) => self.drain_listener.iter_mut().for_each(|listener| listener.reply(&farewell)),
            Action::End(mut ending) => {
                if let Err(Error { kind: ErrorKind::Resumable, message, .. }) = &mut ending.verdict {
                    self.explain(message, None);
                }
                if let (Err(error), true) = (&ending.verdict, ending.has_quorum) {
                    self.reception.say_last(error);
                }
                // The culprit must be written down before the ranks hear of it: `mpirun` kills everything once one exits.
                let patience = self.less_disk_silence(stop_patience(self.config.timeout) / 2);
                self.status_writer.finish(&self.node, &ending, patience);
                let site = &self.fixtures.site;
                if let (Some(_), Err(error)) = (&site.placed, &ending.verdict) {
                    crate::stderr::say_error(site.machine, error, site.dir.as_deref());
                }
                self.exit = Some(Exit::End(ending));
            }
        }
    }

    fn obey(&mut self, order: CrewOrder) {
        let Some((attempt, view, fixtures)) = self.current() else { return };
        let (epoch, must_list) =
            (attempt.epoch, matches!(order, CrewOrder::Welcome { .. }) && attempt.crew.ranks().is_empty());
        attempt.obey(order, fixtures, view);
        if let Some(check) = attempt.check.clone().filter(|_| must_list) {
            self.disk_thread.list_without_ranks(epoch, check);
        }
    }

    fn dismiss(&mut self, reason: String) {
        self.close_desk();
        self.keep_timeline();
        if let Some(attempt) = self.attempt.take() {
            self.last_crew = Some(attempt.end(reason));
        }
    }

    fn fail(&mut self, kind: ErrorKind, cause: &dyn std::fmt::Display) {
        self.node.fail(Error::new(kind, format!("on {}, {cause}", self.config.host(self.config.machine))));
    }

    fn fail_to(&mut self, what: &str, error: &io::Error) {
        let error = system::blame(what, error, ErrorKind::Failed);
        self.fail(error.kind, &error.message);
    }

    /// A limit that these ranks pass ends only the attempt, since the leader may have a layout with fewer here.
    fn fail_to_start(&mut self, epoch: Epoch, error: &io::Error) {
        let error = system::blame("the ranks cannot start", error, ErrorKind::Failed);
        let message = format!("on {}, {error}", self.config.host(self.config.machine));
        match self.node.crew(epoch).filter(|_| error.kind == ErrorKind::Limit && self.config.machines() > 1) {
            Some(view) => view.failure = Some(Error { message, ..error }),
            None => self.fail(error.kind, &error.message),
        }
    }

    /// Leaves the job to the other machines.
    fn quit(&mut self, error: Error) {
        self.act(Action::End(Ending { verdict: Err(error), has_quorum: false }));
    }

    fn receive(&mut self, arrival: Arrival, now: Duration) {
        match arrival {
            Arrival::Up(machine) => self.node.link_up(machine, now),
            Arrival::Down(machine) => self.node.link_down(machine),
            Arrival::RoundTrip(trip) => {
                self.attempt.iter_mut().for_each(|attempt| attempt.gauge.note_round_trip(trip, now))
            }
            Arrival::Gossip(from, gossip) => self.node.hear(from, gossip, now),
            Arrival::Hosts(list, last_use) => _ = self.node.hear_list(list, last_use, now),
            Arrival::Gone(agent) => self.node.mourn(agent, now),
            Arrival::Bulk(greeting, stream) => match (greeting.purpose, &self.attempt) {
                (Purpose::Ship(epoch), Some(Attempt { epoch: ours, copier, store: Some(store), .. }))
                    if epoch == *ours =>
                {
                    copier.take_shipment(greeting.from.machine, epoch, stream, store.clone());
                }
                (Purpose::Stock(epoch), Some(Attempt { epoch: ours, offers, store: Some(store), .. }))
                    if epoch == *ours =>
                {
                    offers.serve(stream, store.clone());
                }
                (Purpose::Route { epoch, from_router, to_place }, Some(attempt)) if epoch == attempt.epoch => {
                    attempt.routes.answer(to_place, from_router, greeting.from.machine, stream);
                }
                (Purpose::Client | Purpose::Through, _) => self.admit_client(&greeting, stream, now),
                (Purpose::Join, _) => self.take_application(&greeting, stream),
                (Purpose::Status, _) => self.give_account(&greeting, stream, now),
                (Purpose::Timeline(epoch), _) => self.timelines.note_call(epoch, stream),
                (Purpose::Parity(epoch, number), Some(attempt)) if epoch == attempt.epoch => {
                    attempt.parity.answer(number, greeting.from.machine, stream);
                }
                (Purpose::Rebuild(epoch), Some(attempt)) if epoch == attempt.epoch => {
                    attempt.copier.serve_rebuild(greeting.from.machine, stream, attempt.inventory.clone());
                }
                (Purpose::Rebuild(epoch), _) => {
                    if let Some(lender) = self.lender.as_ref().filter(|lender| lender.epoch == epoch) {
                        lender.serve_rebuild(greeting.from.machine, stream);
                    }
                }
                (Purpose::Ping, _) => _ = Pinger::answer(stream, self.config.timeout),
                (Purpose::Fetch(epoch), Some(attempt)) if epoch == attempt.epoch => {
                    attempt.copier.serve_fetch(greeting.from.machine, stream, attempt.inventory.clone());
                }
                (Purpose::Fetch(epoch), _) => {
                    if let Some(lender) = self.lender.as_ref().filter(|lender| lender.epoch == epoch) {
                        lender.serve_fetch(greeting.from.machine, stream);
                    }
                }
                _ => {}
            },
            Arrival::Damaged(machine) => {
                if let Some((attempt, view, _)) = self.current() {
                    attempt.tally.note_damaged_message(&attempt.crew, machine, view);
                }
            }
            Arrival::Rival(message) => self.tell(Event::LocalNotice(format!("warning: {message}"))),
            Arrival::Mismatch(machine) => _ = self.mismatch.get_or_insert((machine, now)),
        }
    }

    fn tell_of_damage(&self) {
        for (machine, count) in self.endpoint.damage.take_untold() {
            let (there, here) = (self.config.host(machine), self.config.host(self.config.machine));
            let times = if count > 1 { format!(" ({count} times so far)") } else { String::new() };
            self.tell(Event::LocalNotice(format!("{Damaged} between {there} and {here}{times}; connecting again")));
        }
    }

    /// Ends the launch some time after a host has shown other terms, so that hosts which start later meet it too.
    fn refuse_mismatch(&mut self, now: Duration) {
        // A job that runs is not stopped by a launch that does not fit it.
        if let Some((machine, _)) = self.mismatch.take_if(|(_, since)| now - *since >= FAREWELL)
            && self.fixtures.crews_made == 0
            && self.node.directive().authority == 0
        {
            let host = self.config.hosts.get(usize::from(machine)).map_or("another host", String::as_str);
            let message = format!("{host} runs another job, release or setting; give every host the same command");
            self.node.fail(Error::new(ErrorKind::Usage, message));
        }
    }

    fn take(&mut self, input: Input, now: Duration) {
        match input {
            Input::Launcher(FromLauncher::Stop) => self.fixtures.is_stopping = true,
            Input::Launcher(FromLauncher::Interrupt) => self.quit(Error::new(ErrorKind::Resumable, "interrupted")),
            Input::Launcher(FromLauncher::Dismiss) => {
                self.status_writer.fall_silent();
                self.take(Input::Launcher(FromLauncher::Interrupt), now);
            }
            Input::Launcher(FromLauncher::Replied { restarts }) => self.node.note_reply(restarts),
            Input::Launcher(FromLauncher::HasPrinted(mark)) => self.note_printed(mark),
            Input::Launcher(FromLauncher::Recap(recap)) => self.node.give_recap(recap),
            Input::Launcher(FromLauncher::Outlook(outlook)) => self.watching.outlook = outlook,
            Input::Launcher(FromLauncher::HasRequests(has_any)) => self.reception.expects_requests = has_any,
            Input::Launcher(FromLauncher::Asks(asks)) => self.reception.hear_launcher(asks),
            Input::Application(application, caller) => _ = caller.send(self.node.apply(application, now)),
            Input::Disk { life, .. } if life != self.endpoint.me.life => {}
            Input::Disk { result: Err(error), .. } => self.suffer(&error, self.config.machine),
            Input::Disk { result: Ok((epoch, done, standing)), .. } => {
                let Some(done) = self.hold_vote(epoch, done) else { return };
                self.node.disk_done(epoch, &done, standing);
                match (done, self.attempt_of(epoch)) {
                    (Done::Surveyed(inventory), Some(attempt)) => {
                        attempt.inventory = inventory;
                        let bytes = self.disk_thread.folder_bytes.load(Relaxed);
                        self.current()
                            .into_iter()
                            .for_each(|(attempt, view, own)| attempt.check_disk(own, bytes, view));
                    }
                    (Done::Opened(store), Some(attempt)) => attempt.store = Some(store),
                    (Done::Recorded(_), _) => {
                        self.current().into_iter().for_each(|(attempt, view, own)| attempt.note_cuts(&own.site, view));
                    }
                    _ => {}
                }
            }
            Input::Lent(epoch, commits, inventory) => {
                if self.node.lent(epoch, commits, &inventory) {
                    self.lender = Some(Lender::new(self.endpoint.clone(), epoch, inventory, self.config.beat()));
                }
            }
            Input::Checked(epoch, result) => self.end_check(epoch, result.as_ref().copied()),
            Input::Passed { life, .. } if life != self.endpoint.me.life => {}
            Input::Passed { number, result, .. } => self.end_pass(number, result, now),
            Input::Listed(epoch, entries) => {
                if let Some(attempt) = self.attempt_of(epoch) {
                    attempt.list.add(entries);
                }
            }
            Input::ListedWithoutRanks(epoch, entries) => {
                self.take(Input::Listed(epoch, entries), now);
                self.node.crew(epoch).into_iter().for_each(|view| view.stage = CrewStage::Done);
            }
            Input::Refused(error) => self.node.fail(error),
            Input::FilesRefused(epoch, error) => {
                if let Some((attempt, view, fixtures)) = self.current().filter(|(attempt, ..)| attempt.epoch == epoch) {
                    attempt.refuse(error, &fixtures.site, view);
                }
            }
            Input::Preview(epoch, job, check) => {
                if let Some(attempt) = self.attempt_of(epoch) {
                    attempt.preview(job, check);
                }
            }
            Input::Rank { crew, local_rank, news } => {
                let Some(attempt) = self.attempt.as_mut().filter(|attempt| attempt.crew.number() == crew) else {
                    return;
                };
                let Some(view) = self.node.crew(attempt.epoch) else { return };
                let news = match attempt.note(local_rank, news, self.fixtures, view, now) {
                    Some(Noted::News(news)) => news,
                    Some(Noted::Event(event)) => return self.tell_of_rank_0(event),
                    None => return,
                };
                match (attempt.epoch, news) {
                    (epoch, News::CutsAreReady) => self.take(Input::CutsAreReady(epoch), now),
                    (_, News::LinesTaken(mark)) => self.note_lines_taken(mark),
                    (epoch, News::Previewed) => {
                        if let Some(job) = attempt.note_previewed() {
                            self.disk_thread.send(epoch, job, None);
                        }
                    }
                    (_, News::Broke(error)) if is_disk_error(&error) => {
                        self.suffer_in_attempt(&error, self.config.machine)
                    }
                    (_, News::Broke(error)) => self.fail(ErrorKind::Failed, &error),
                    (_, news) => self.hear_rank_0(news, now),
                }
            }
            Input::LookedForMark { life, .. } if life != self.endpoint.me.life => {}
            Input::LookedForMark { found, .. } => self.note_look_for_mark(found),
            Input::WriteSpeed(speed) => self.disk_thread.write_speed = Some(speed),
            Input::LookedAtFiles(epoch, look) => {
                self.node
                    .crew(epoch)
                    .into_iter()
                    .flat_map(|view| &mut view.only_copy)
                    .for_each(|copy| copy.looks = look);
            }
            Input::CutsAreReady(epoch) => self.node.cuts_are_ready(epoch),
            Input::Fetched(epoch, from) => self.node.fetched(epoch, from),
            Input::Rebuilt(epoch, is_whole) => self.node.rebuilt(epoch, is_whole),
            Input::Exchanged(epoch, number, result) => self.end_exchange(epoch, number, result),
            Input::CopyFailed(epoch, machine, error) if self.attempt_of(epoch).is_some() => {
                self.suffer_in_attempt(&error, machine)
            }
            Input::CopyFailed(..) => {}
        }
    }

    /// Acts on an error in storing, or in copying to or from `machine`.
    fn suffer(&mut self, error: &io::Error, machine: u16) {
        let (config, directive) = (self.config.clone(), self.node.directive().clone());
        let rank = self
            .attempt
            .as_ref()
            .map_or_else(|| Layout::home(&config).first_rank(machine), |attempt| attempt.layout.first_rank(machine));
        let culprit = |machine, fault, detail| config.culprit(rank, machine, directive.progress.round, fault, detail);
        match (is_disk_error(error), error.kind()) {
            (true, io::ErrorKind::InvalidData | io::ErrorKind::NotFound) => {
                let count = directive.setback.as_ref().map_or(0, |setback| setback.count) + 1;
                let culprit =
                    culprit(config.machine, Fault::Dead, format!("{}: {error}", hashferry_protocol::FOLDER_FAILED));
                self.tell(Event::Notice(format!("on {}, {error}", culprit.host)));
                self.node.part(culprit.detail.clone()).into_iter().for_each(|action| self.act(action));
                self.fixtures.site.setback = Some(Setback { count, culprit, is_crash: false });
                self.fixtures.site.forgiven = directive.experience.forgiven;
                self.fixtures.site.has_seen_start = directive.experience.has_seen_start;
                self.exit = Some(Exit::Reboot);
            }
            // Shared storage is as full for all the others.
            (true, _) if is_full(error) && config.shared_storage => {
                self.fail(ErrorKind::Resumable, &format!("the disk is full: {error}"))
            }
            (true, _) if is_full(error) => self.lose_disk(&format!("the disk is full: {error}")),
            (true, _) => self.lose_disk(&format!("the disk has failed: {error}")),
            (false, io::ErrorKind::InvalidInput) => self.fail(ErrorKind::Failed, error),
            (false, _) => {
                let detail = format!("copying between its machine and {} failed: {error}", config.host(config.machine));
                if let Some((_, view, _)) = self.current() {
                    view.symptom.get_or_insert(culprit(machine, Fault::CutOff, detail));
                    view.damaged_from.extend(Damaged::caused(error).then_some(machine));
                }
            }
        }
    }

    /// What is left of a wait for a thread that may be stuck on the disk, so that such waits do not add up.
    fn less_disk_silence(&mut self, wait: Duration) -> Duration {
        wait.saturating_sub(self.disk_thread.stall_detector.silence(self.born.elapsed()))
    }

    #[inline(never)]
    fn finish(mut self, mut exit: Exit) -> Exit {
        self.pass = None;
        self.dismiss(match &exit {
            Exit::End(Ending { verdict: Err(error), .. }) => error.to_string(),
            _ => "the attempt is over".into(),
        });
        if matches!(&exit, Exit::End(Ending { verdict: Err(error), .. }) if error.kind != ErrorKind::Drained) {
            self.save_trace();
        }
        if let Some(mut mesh) = self.mesh.take() {
            let deadline = self.born.elapsed() + FAREWELL;
            let verdict = self.node.last_directive();
            while mesh.say_farewell(verdict.as_ref(), self.born.elapsed())
                && (self.born.elapsed() < deadline || mesh.is_delivering(self.born.elapsed()))
            {
                self.queue.wait(Some(self.config.beat()));
            }
        }
        let patience = self.less_disk_silence(self.config.timeout);
        self.last_crew.inspect(|crew| crew.wait(patience));
        self.disk_thread.finish(self.config.timeout, self.born);
        if let Exit::End(Ending { verdict: Ok(outcome), .. }) = &mut exit {
            outcome.damage = outcome.damage.take().or_else(|| super::disk_thread::Legacy::damage(self.fixtures));
        }
        exit
    }
}
