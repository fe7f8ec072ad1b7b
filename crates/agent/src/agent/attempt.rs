//! What an agent holds for one attempt, and how it carries out the protocol's orders for its ranks.

use std::io;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use hashferry_control::{Budgets, Secret, Task, ToRank, Welcome};
use hashferry_protocol::{Config, CrewOrder, CrewStage, CrewView, Layout, ListCopy, Mending, OnlyCopy, Opening, Price};
use hashferry_router::Routers;
use hashferry_store::{CoverSizes, Epoch, Folder, Inventory, Job, Store};
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};

use super::disk_room::DiskRoom;
use super::fixtures::Fixtures;
use super::gauge::Gauge;
use super::input::Input;
use crate::bounds::{LEAST_UNFORESEEN_CUT_BYTES, UNFORESEEN_CUT_BYTES, open_files_needed};
use crate::identity::Check;
use crate::launcher_messages::ToLauncher;
use crate::net::{Copier, Endpoint, ParityLinks, Routes, Stocking};
use crate::ranks::{Crew, DiskWaits, News, RankListener, Tally, Teardown, Terms};
use crate::recap::Recapping;
use crate::site::Site;
use crate::trace::Trace;
use crate::{Culprit, Error, ErrorKind, Event, Fault, Intake, system};

pub const RANK_LISTENER_TOKEN: usize = 0;

pub enum Noted {
    News(News),
    /// For the user.
    Event(Event),
}

pub struct Attempt {
    pub epoch: Epoch,
    pub layout: Arc<Layout>,
    pub crew: Crew,
    pub tally: Tally,
    pub gauge: Gauge,
    disk_waits: DiskWaits,
    pub copier: Arc<Copier>,
    /// Of the machines that catch up from this one.
    pub offers: Stocking,
    pub parity: ParityLinks,
    /// The disk is about to need the room that parity takes.
    pub is_parity_in_the_way: bool,
    /// How many other machines its set has, and at least 1.
    dealers: u64,
    /// The ranks whose second copies it keeps, for a thousand that it runs.
    copied_permille: u64,
    /// It keeps more ranks than its launcher has allowed for, on a disk of its own.
    has_extra_ranks: bool,
    /// The most that its folder has been seen to have room for.
    capacity_bytes: u64,
    /// As of the last beat.
    cover_sizes: CoverSizes,
    /// What other machines may fetch, until all have.
    pub inventory: Arc<Inventory>,
    pub store: Option<Arc<Store>>,
    pub routes: Routes,
    /// Of a user's solver, whose files are listed.
    pub check: Option<Arc<Check>>,
    pub list: ListCopy,
    pub ended_roll_calls: u64,
    /// As far as it has been obeyed.
    pub mending: Mending,
    /// Rank 0 has been told to make the commit that the job owes.
    pub has_asked_for_commit: bool,
    recapping: Recapping,
    /// The counter of the attempt that made the state which it goes on from.
    origin: u64,
    /// Those with which rank 0 takes requests.
    budgets: Option<Budgets>,
    /// What the reader has read, once it has finished.
    pub intake: Option<Intake>,
    /// The first write to the folder, while it waits for the preview of so many ranks.
    held_job: Option<(Job, usize)>,
}

/// This machine's part of what was last seen to be free.
fn share_of_disk(Fixtures { site, free_bytes, .. }: &Fixtures) -> u64 {
    free_bytes.load(Relaxed) / super::disk_thread::disk_sharers(site)
}

fn has_own_disk(site: &Site) -> bool {
    !site.launch.shared_storage && !site.shares_launcher()
}

fn too_little_disk(site: &Site, need_bytes: u64, room_bytes: u64) -> Error {
    let (place, need, room) = (&site.hosts[usize::from(site.machine)], need_bytes >> 20, room_bytes >> 20);
    Error::new(ErrorKind::Limit, format!("too little disk: {place} would need {need} MiB, and has {room}"))
}

fn would_move_ranks_from_their_inputs(site: &Site, layout: &Layout) -> bool {
    let has_host_inputs = site.launch.inputs.as_ref().is_some_and(|inputs| !inputs.listing.host_inputs.is_empty());
    has_host_inputs && layout.members.len() < site.hosts.len()
}

impl Attempt {
    pub fn begin(
        fixtures: &mut Fixtures,
        (config, endpoint, folder): (&Arc<Config>, &Arc<Endpoint>, &Folder),
        (epoch, layout): (Epoch, Arc<Layout>),
        last_crew: Option<Teardown>,
        registry: &Registry,
    ) -> io::Result<Self> {
        let site = &fixtures.site;
        let ranks = layout.ranks_of(site.machine);
        // The ranks of a user's solver each have a log of their opens too.
        let logs = site.launch.inputs.as_ref().map_or(0, |_| ranks.len() as u64);
        let callers = site.launch.entrance.as_ref().map_or(0, |_| crate::bounds::SERVING_FILES);
        let (files, most_files) = (open_files_needed(ranks.len() as u32) + logs + callers, system::raise_file_limit());
        if files > most_files {
            let message = format!(
                "{} ranks need {files} open files in their agent, and the hard limit (ulimit -Hn) is {most_files}",
                ranks.len()
            );
            return Err(io::Error::new(io::ErrorKind::QuotaExceeded, message));
        }
        let rank_listener = match fixtures.listeners.ranks.take() {
            Some(listener) => RankListener::around(listener, &Site::rank_listener_key(&site.secret, site.machine))?,
            None => RankListener::open(&Secret::random())?,
        };
        registry.register(
            &mut SourceFd(&rank_listener.socket.as_raw_fd()),
            Token(RANK_LISTENER_TOKEN),
            Interest::READABLE,
        )?;
        fixtures.crews_made += 1;
        let tally = Tally::new(config.clone(), layout.clone(), ranks.len());
        hashferry_control::heap::keep_freed_memory();
        let routers = Arc::new(Routers::new(&ranks, site.transport(&layout, most_files - files))?);
        let (number, inbox) = (fixtures.crews_made, fixtures.inbox.clone());
        let trace = Trace::new(site, ranks.len());
        let mut crew = Crew::new(
            number,
            (ranks, routers.clone(), trace),
            site.io_threads(),
            rank_listener,
            fixtures.payload.clone(),
            move |local_rank, news| inbox.send(Input::Rank { crew: number, local_rank, news }),
        )?;
        let inbox = fixtures.inbox.clone();
        let tell_leader = move |entries| inbox.send(Input::Listed(epoch, entries));
        let check = Check::new(site, &layout, folder.clone(), fixtures.identity.clone(), tell_leader)?.map(Arc::new);
        check.iter().try_for_each(Check::follow_logs)?;
        if site.placed.is_none() && !would_move_ranks_from_their_inputs(site, &layout) {
            let bindings = site.bindings(&layout).unwrap_or_else(|why| {
                fixtures.outbox.send(ToLauncher::Event(Event::LocalNotice(why)));
                Vec::new()
            });
            crew.spawn(&site.launch, site.machine, bindings, check.clone(), last_crew, fixtures.outbox.clone())?;
        }
        let inbox = fixtures.inbox.clone();
        let copier = Copier::new(endpoint.clone(), epoch, config.beat(), move |news| inbox.send(news.into()));
        let routes = Routes::new(endpoint.clone(), routers);
        let (disk_waits, inventory, list, held_job) = Default::default();
        let [run, kept] = [Layout::ranks_of, Layout::kept_by].map(|ranks| ranks(&layout, config.machine).len() as u64);
        Ok(Self {
            gauge: Gauge::new(config, &layout),
            has_extra_ranks: has_own_disk(site)
                && site.is_rearranged(&layout)
                && kept > Layout::home(config).kept_by(config.machine).len() as u64,
            capacity_bytes: 0,
            copied_permille: 1000 * (kept - run) / run.max(1),
            dealers: layout
                .parity_sets()
                .iter()
                .find(|set| set.contains(&config.machine))
                .map_or(1, |set| set.len() as u64 - 1),
            epoch,
            layout,
            crew,
            tally,
            disk_waits,
            copier,
            offers: Stocking::new(endpoint.clone(), config.beat(), config.timeout),
            parity: ParityLinks::new(endpoint.clone(), epoch, config.beat(), config.timeout),
            is_parity_in_the_way: false,
            cover_sizes: CoverSizes::default(),
            inventory,
            store: None,
            routes,
            check,
            list,
            ended_roll_calls: 0,
            mending: Mending::default(),
            has_asked_for_commit: false,
            recapping: Recapping::default(),
            origin: 0,
            budgets: None,
            intake: None,
            held_job,
        })
    }

    pub fn obey(&mut self, order: CrewOrder, fixtures: &Fixtures, view: &mut CrewView) {
        let (site, crew) = (&fixtures.site, &self.crew);
        match order {
            CrewOrder::EndFetches => self.inventory = Arc::default(),
            CrewOrder::Recap(requests) => self.recapping.requests = requests,
            CrewOrder::Welcome { has_committed, late_copies, refused, origin, admitted_bytes } => {
                self.origin = origin;
                let has_committed = has_committed || site.follows_own_commit;
                let disk_bytes = share_of_disk(fixtures) / self.layout.kept_by(site.machine).len().max(1) as u64;
                let mut welcome =
                    Welcome { disk_bytes, refused, ..site.welcome(&self.layout, crew.ranks().len(), has_committed) };
                welcome.admitted_bytes = welcome.admitted_bytes.or(admitted_bytes);
                self.check.iter().for_each(|check| _ = check.committed.set(self.list.take_committed()));
                let store = self.store.clone().expect("the store opens before the welcome");
                if welcome.is_only_copy {
                    store.mend_losses();
                    view.only_copy = Some(OnlyCopy::default());
                }
                late_copies.into_iter().for_each(|rank| self.copier.shipper.push(store.late_copy(rank)));
                crew.welcome(Terms {
                    welcome,
                    check: self.check.clone(),
                    store,
                    shipper: self
                        .layout
                        .buddy(site.machine)
                        .filter(|_| !crew.ranks().is_empty())
                        .map(|buddy| self.copier.ship(buddy)),
                });
            }
            CrewOrder::Start(places) => {
                let calls = crew.start_routers(&self.layout.machine_of, &places, site.machine);
                match calls.and_then(|calls| self.routes.call(&calls, self.epoch, site.config().beat())) {
                    Ok(()) => crew.say(&ToRank::Start),
                    Err(error) => crew.give_up_routing(&error),
                }
            }
            CrewOrder::Hold(turn) => view.held = (turn, crew.hold()),
            CrewOrder::Release(order) => crew.release(order),
            CrewOrder::Committed(safe_point) => {
                view.held_back = Default::default();
                crew.committed(safe_point);
            }
            CrewOrder::Waive(is_given) => crew.show_waiver(is_given),
            CrewOrder::ShowDear(is_dear) => crew.show_dear(is_dear),
            CrewOrder::Idled(time) => crew.show_idle_time(time),
            CrewOrder::Finish => {
                crew.conclude(self.list.agreed());
                crew.say(&ToRank::Release);
                view.result = fixtures.result.clone().filter(|(of, _)| *of == crew.number()).map(|(_, result)| result);
                let stdin = || self.check.as_ref()?.final_stdin().map(Into::into);
                view.intake = self.intake.or(fixtures.site.launch.intake.get().copied()).or_else(stdin);
                (view.disk_bytes, view.agent_peak_rss_bytes) =
                    (fixtures.written_bytes.load(Relaxed), system::peak_rss_bytes(std::process::id()));
                self.tally.release(crew, view);
            }
            CrewOrder::Spawn(..) | CrewOrder::Dismiss(_) => unreachable!("these begin and end an attempt"),
        }
    }

    /// Returns what only the agent's loop can act on.
    pub fn note(
        &mut self,
        local_rank: usize,
        news: News,
        fixtures: &mut Fixtures,
        view: &mut CrewView,
        now: Duration,
    ) -> Option<Noted> {
        let news = self.tally.note(&self.crew, local_rank, news, view, now);
        let event = match news? {
            News::WantsRecap => {
                let request = self.recapping.take_next();
                self.crew.request(request.as_ref().map(|request| (0, std::slice::from_ref(request))));
                return None;
            }
            News::Published(result) => {
                let (_, result) = fixtures.result.insert((self.crew.number(), Arc::new(result)));
                Event::Published(result.to_vec())
            }
            News::Notice(notice) => {
                // New ranks do not know what the user has been warned of.
                let crew = self.crew.number();
                if notice.starts_with("warning")
                    && fixtures.warnings.insert(notice.clone(), crew).is_some_and(|last| last != crew)
                {
                    return None;
                }
                Event::Notice(notice)
            }
            News::Sizing(sizing) => super::sizing::note(sizing, view, &mut fixtures.site)?,
            News::Refused(error) => {
                self.refuse(error, &fixtures.site, view);
                return None;
            }
            News::LacksFiles(files) => {
                files.into_iter().for_each(|file| file.add_to(&mut view.lacking_files));
                return None;
            }
            News::HasSteps => {
                view.has_steps = true;
                return None;
            }
            News::CallsRoll => {
                view.roll_call.asked += 1;
                return None;
            }
            other => return Some(Noted::News(other)),
        };
        if let Event::Serving(budgets) = event {
            self.budgets = Some(budgets);
        }
        Some(Noted::Event(event))
    }

    /// What clients must know of it, once rank 0 takes requests.
    pub fn opening(&self, fixtures: &Fixtures) -> Opening {
        Opening {
            attempt: self.epoch.counter,
            origin: self.origin,
            recap: self.recapping.digest(),
            budgets: self.budgets,
            published: fixtures.result.clone().filter(|(of, _)| *of == self.crew.number()).map(|(_, result)| result),
            ..Opening::default()
        }
    }

    pub fn preview(&mut self, job: Job, check: Arc<Check>) {
        self.held_job = Some((job, self.crew.ranks().len()));
        self.crew.preview(check);
    }

    /// Gives the job back after the last rank.
    pub fn note_previewed(&mut self) -> Option<Job> {
        self.held_job.as_mut()?.1 -= 1;
        self.held_job.take_if(|(_, ranks)| *ranks == 0).map(|(job, _)| job)
    }

    /// The check of the job's files has failed. If that may pass, only this attempt ends.
    pub fn refuse(&self, error: Error, site: &Site, view: &mut CrewView) {
        if error.kind == ErrorKind::Resumable {
            let (rank, round) =
                (self.layout.first_rank(site.machine), view.progress.map_or(0, |progress| progress.round));
            let culprit = site.config().culprit(rank, site.machine, round, Fault::Stalled, error.message);
            view.dead.get_or_insert((culprit, false));
        } else {
            view.failure.get_or_insert(error);
        }
    }

    /// Brings the view up to date with what the cuts have cost. That is known by the time that their record is written.
    pub fn note_cuts(&self, site: &Site, view: &mut CrewView) {
        let (bytes, latency) = self.copier.shipper.totals();
        let cost = latency.mul_f64(site.loss_to_copying(&self.layout));
        view.copies = (bytes / self.crew.io_threads(), Price { cost, latency });
        (view.stall, view.cut_bytes) = (self.crew.stall() + cost, self.crew.cut_bytes());
    }

    /// Brings the view up to date with what no thread reports.
    pub fn refresh(&mut self, fixtures: &Fixtures, view: &mut CrewView, is_beat: bool, now: Duration) {
        view.last_cut = self.crew.last_cut();
        self.store.iter().for_each(|store| self.crew.ask_for_lost_streams(store.held_votes()));
        if let Some((copy, store)) = view.only_copy.as_mut().zip(self.store.as_ref()) {
            (copy.lost_files, copy.is_damaged) = store.known_losses();
        }
        if would_move_ranks_from_their_inputs(&fixtures.site, &self.layout) {
            view.failure
                .get_or_insert_with(|| Error::new(ErrorKind::Limit, "--host-input keeps each rank on its host"));
        }
        if self.crew.ranks().is_empty() {
            // No rank may start before this machine has listed its inputs too.
            view.stage = view.stage.max(if self.check.is_some() { CrewStage::Joined } else { CrewStage::Done });
        }
        if is_beat {
            self.routes.look();
            self.tally.look(&self.crew, view, now);
            let store = self.store.as_ref().filter(|_| self.layout.buddy(fixtures.site.machine).is_some());
            view.uncopied_bytes = store.map_or(0, |store| store.uncopied_bytes()) / self.crew.io_threads();
            self.cover_sizes = store.map(|store| store.cover_sizes()).unwrap_or_default();
            view.uncovered_bytes = self.cover_sizes.uncovered_bytes / self.crew.io_threads();
            view.stored_bytes = store.map_or(0, |store| store.live_bytes()) / self.crew.io_threads();
            view.commit_progress = self.store.as_ref().map_or(0, |store| store.commit_progress());
            view.deposit_time = self.crew.deposit_time();
            let stalled = self.stalled_rank(&fixtures.site, view, now);
            view.stopped = view.stopped.take().or(stalled);
        }
        // After a failure, cuts may come before the first beat.
        let room = self.disk_room(fixtures, view);
        room.show_in(view);
        view.is_disk_roomy &= self.store.is_some();
        // Ranks say whether they are building only once they have read their state back.
        let has_restored = view.rearmost.is_some_and(|(safe_point, _)| safe_point > 0);
        view.is_restoring = !has_restored && !self.crew.ranks().is_empty() && view.stage < CrewStage::Done;
        self.is_parity_in_the_way |= is_beat && has_restored && room.is_parity_in_the_way();
        if is_beat && has_restored && self.has_extra_ranks {
            self.check_growth(fixtures, room, view);
        }
    }

    /// Gives up ranks that it has taken over before they fill its disk, since a full one has no vote.
    fn check_growth(&mut self, Fixtures { site, capacity_bytes, .. }: &Fixtures, room: DiskRoom, view: &mut CrewView) {
        // A large file gives its room back some time after it has left the store.
        let seen_bytes = capacity_bytes.load(Relaxed).max(room.free_bytes);
        self.capacity_bytes = self.capacity_bytes.max(seen_bytes);
        let own_bytes = self.crew.io_threads() * view.forecast.any_cut_bytes.unwrap_or(0);
        let need_bytes = room.needed_bytes(own_bytes + own_bytes * self.copied_permille / 1000);
        // While a cut is under way, the store may have counted it already.
        let is_short =
            need_bytes > self.capacity_bytes && need_bytes > room.stored_bytes.saturating_add(room.free_bytes);
        if is_short && self.store.as_ref().is_some_and(|store| !store.has_open_cuts()) {
            view.failure.get_or_insert(too_little_disk(site, need_bytes, self.capacity_bytes));
        }
    }

    fn stalled_rank(&mut self, site: &Site, view: &mut CrewView, now: Duration) -> Option<(Culprit, Duration)> {
        let (timeout, wait) = (site.launch.timeout, self.disk_waits.look(&self.crew, now));
        view.disk_wait = wait.as_ref().filter(|(_, call, _)| call.is_on_folder_of(site.machine)).map(|(.., age)| *age);
        let (rank, call, age) = wait.filter(|(.., age)| *age >= timeout)?;
        let file = call.path.map_or(String::new(), |path| format!(", on {}", path.display()));
        let detail = format!("a disk has not answered a call of its own for {timeout:?}{file}");
        let round = view.progress.map_or(0, |progress| progress.round);
        Some((site.config().culprit(rank, site.machine, round, Fault::Stalled, detail), age))
    }

    fn disk_room(&self, fixtures: &Fixtures, view: &CrewView) -> DiskRoom {
        let memory_bytes = view.private_bytes / self.crew.io_threads().max(1);
        let unforeseen_bytes = memory_bytes.clamp(LEAST_UNFORESEEN_CUT_BYTES, UNFORESEEN_CUT_BYTES);
        let task = view.progress.and_then(|progress| progress.step).map(|step| step.task);
        let is_building = self.crew.is_building();
        let has_copies = self.layout.buddy(fixtures.site.machine).is_some();
        let is_evaluating = !is_building && has_copies && !view.is_idle && task.is_some_and(|it| it <= Task::Errors);
        let forecast_bytes = view.forecast.any_cut_bytes.unwrap_or(0);
        let unforeseen_bytes = match task {
            _ if !is_evaluating => unforeseen_bytes,
            // The forecast is still the build's. An evaluation adds about as much as its plan has, and then does not grow.
            Some(Task::Build | Task::Pruning) => forecast_bytes.max(view.uncopied_bytes),
            _ => 0,
        };
        DiskRoom {
            is_building,
            is_pruning: task == Some(Task::Pruning),
            is_evaluating,
            awaited_bytes: view.uncopied_bytes * self.crew.io_threads() * self.copied_permille / 1000,
            free_bytes: share_of_disk(fixtures),
            stored_bytes: self.store.as_ref().map_or(0, |store| store.live_bytes()),
            save_bytes: self.crew.io_threads() * (forecast_bytes + unforeseen_bytes),
            copies: 1 + u64::from(has_copies),
            dealers: self.dealers,
            cover: self.cover_sizes,
            spare_permille: fixtures.site.launch.spare_disk_permille,
        }
    }

    /// Refuses unequal shares, before anything is fetched, if this machine's own disk cannot hold two commits of what it
    /// would keep. The others then wait, as they do for memory. Ranks are taken to be like those that it has surveyed.
    pub fn check_disk(&self, Fixtures { site, free_bytes, .. }: &Fixtures, folder_bytes: u64, view: &mut CrewView) {
        // In ranks of the commit, which may be of another P.
        let kept = self.layout.kept_by(site.machine).len() as u64 * u64::from(self.inventory.processes);
        let (kept, (surveyed, mean_bytes)) =
            (kept / u64::from(site.launch.processes), self.inventory.ranks_and_mean_bytes());
        if has_own_disk(site) && site.is_rearranged(&self.layout) && kept > surveyed {
            let need_bytes = 2 * kept * mean_bytes;
            let room_bytes = free_bytes.load(Relaxed).saturating_add(folder_bytes);
            if need_bytes > room_bytes {
                view.failure.get_or_insert(too_little_disk(site, need_bytes, room_bytes));
            }
        }
    }

    pub fn end(self, reason: String) -> Teardown {
        self.check.iter().for_each(|check| check.remember(|| self.list.agreed()));
        self.copier.cancel();
        self.crew.dismiss(reason)
    }
}
