//! Keeps the protocol's view of a crew up to date.

use std::collections::BTreeMap;
use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use hashferry_control::seal::Damaged;
use hashferry_control::{Failure, Stats};
use hashferry_protocol::{Busyness, Config, CrewStage, CrewView, Layout, RankList, SYMPTOM_GRACE, Totals};

use super::crew::Crew;
use super::shared::News;
use super::watch::Watch;
use crate::bounds::MAX_DAMAGED_MESSAGES;
use crate::{Culprit, Error, ErrorKind, Fault, system};

pub struct Tally {
    config: Arc<Config>,
    layout: Arc<Layout>,
    watch: Watch,
    stages: Vec<CrewStage>,
    /// How many ranks have reached each stage.
    reached: [usize; 5],
    router_places: Vec<u16>,
    stats: Vec<Stats>,
    bystander: Option<u32>,
    /// A rank that has closed its socket too soon, and when. Its exit status should follow and say more.
    hung_up: Option<(usize, Duration)>,
    is_released: bool,
    /// By the machine that sent them.
    damaged_messages: BTreeMap<u16, u32>,
    kernel_kills: system::KernelKills,
}

impl Tally {
    pub fn new(config: Arc<Config>, layout: Arc<Layout>, local_ranks: usize) -> Self {
        Self {
            config,
            layout,
            watch: Watch::new(local_ranks),
            stages: vec![CrewStage::Spawned; local_ranks],
            reached: [local_ranks, 0, 0, 0, 0],
            router_places: vec![0; local_ranks],
            stats: vec![Stats::default(); local_ranks],
            bystander: None,
            hung_up: None,
            is_released: false,
            damaged_messages: BTreeMap::new(),
            kernel_kills: system::KernelKills::watch(),
        }
    }

    fn culprit(&self, crew: &Crew, local_rank: usize, fault: Fault, detail: String) -> Culprit {
        let round = crew.shared.board.read(local_rank as u32).round;
        self.config.culprit(crew.shared.ranks[local_rank], self.config.machine, round, fault, detail)
    }

    fn reach(&mut self, local_rank: usize, stage: CrewStage, view: &mut CrewView) {
        if std::mem::replace(&mut self.stages[local_rank], stage) < stage {
            self.reached[stage as usize] += 1;
        }
        if self.reached[stage as usize] < self.stages.len() {
            return;
        }
        view.stage = stage;
        match stage {
            CrewStage::Joined => (view.joined, view.missing) = (self.stages.len() as u32, None),
            CrewStage::Ready => view.router_places = Arc::new(self.router_places.clone()),
            CrewStage::Done => view.totals = Some(Box::new(Totals::of_ranks(&self.stats))),
            CrewStage::Spawned | CrewStage::Exited => {}
        }
    }

    /// The job is over. Ranks that another launcher started are not the agent's to wait for.
    pub fn release(&mut self, crew: &Crew, view: &mut CrewView) {
        (self.is_released, view.symptom) = (true, None);
        if crew.spawner.is_none() || self.stages.is_empty() {
            view.stage = CrewStage::Exited;
        }
    }

    /// A message from this machine's agent was damaged.
    pub fn note_damaged_message(&mut self, crew: &Crew, machine: u16, view: &mut CrewView) {
        let count = self.damaged_messages.entry(machine).or_default();
        *count += 1;
        if *count >= MAX_DAMAGED_MESSAGES && self.layout.members.contains(&machine) {
            self.note_damage(crew, machine, view);
        }
    }

    /// Ends the attempt for bytes from this machine, unless all work is done.
    fn note_damage(&self, crew: &Crew, machine: u16, view: &mut CrewView) {
        if !self.is_released {
            let (config, round) = (&self.config, crew.ranks().first().map_or(0, |_| crew.shared.board.read(0).round));
            let detail = format!("{Damaged} from its machine to {}", config.host(config.machine));
            let culprit = config.culprit(self.layout.first_rank(machine), machine, round, Fault::CutOff, detail);
            view.symptom.get_or_insert(culprit);
            view.damaged_from.insert(machine);
        }
    }

    /// Returns the news that is not about the ranks' health.
    pub fn note(
        &mut self,
        crew: &Crew,
        local_rank: usize,
        news: News,
        view: &mut CrewView,
        now: Duration,
    ) -> Option<News> {
        let (rank, host) =
            (crew.shared.ranks.get(local_rank).copied().unwrap_or(0), self.config.host(self.config.machine));
        let known_fingerprint = view.fingerprint;
        let mut fail = |kind, message: String| {
            view.failure.get_or_insert(Error::new(kind, format!("rank {rank} on {host}: {message}")));
        };
        match news {
            News::Joined(fingerprint) if known_fingerprint.is_some_and(|others| others != fingerprint) => {
                fail(
                    ErrorKind::Usage,
                    "its fingerprint is not that of the other ranks, so they run different jobs".into(),
                );
            }
            News::Joined(fingerprint) => {
                crew.spawner.iter().for_each(|spawner| spawner.follow_solver(&crew.shared, local_rank));
                (view.fingerprint, view.joined) = (Some(fingerprint), view.joined.max(1));
                self.reach(local_rank, CrewStage::Joined, view);
            }
            News::Ready => {
                self.router_places[local_rank] = crew.shared.routers.place_of(local_rank);
                self.reach(local_rank, CrewStage::Ready, view);
            }
            News::Done(stats) => {
                let socket_bytes = self.watch.socket_bytes(&crew.shared, local_rank) / self.stats.len() as u64;
                self.stats[local_rank] = Stats { socket_bytes, ..stats };
                self.reach(local_rank, CrewStage::Done, view);
            }
            News::Failed(Failure::Budget(message)) => {
                fail(ErrorKind::Budget, message);
                let last_cut = crew.shared.last_cuts[local_rank].load(Relaxed);
                view.failed_after = view.failed_after.into_iter().chain([last_cut]).min();
            }
            News::Failed(Failure::RequestTooLarge { id, message }) => {
                view.refused_request.get_or_insert((id, format!("rank {rank} on {host}: {message}")));
                return self.note(crew, local_rank, News::Failed(Failure::Budget(message)), view, now);
            }
            News::Failed(Failure::Input(message)) => fail(ErrorKind::Usage, message),
            News::Failed(Failure::Fatal(message)) => fail(ErrorKind::Failed, message),
            News::Failed(Failure::Resumable(message)) => fail(ErrorKind::Resumable, message),
            News::Failed(Failure::Damaged(message)) => {
                view.dead.get_or_insert((self.culprit(crew, local_rank, Fault::Dead, message), false));
            }
            News::Fatal(error) => fail(error.kind, error.message),
            // Machines leave one by one at the end. Until then a router may relay, though its own ranks are done.
            News::Failed(Failure::LinkLost { .. }) if self.is_released => {}
            News::Failed(Failure::LinkLost { partner, detail }) => {
                let machine = self.layout.machine_of.get(partner as usize).copied().unwrap_or(self.config.machine);
                let Culprit { round, detail, .. } =
                    self.culprit(crew, local_rank, Fault::CutOff, format!("its link to rank {rank} broke: {detail}"));
                view.symptom.get_or_insert(self.config.culprit(partner, machine, round, Fault::CutOff, detail));
            }
            News::Damaged(partner) => self.note_damage(crew, self.layout.machine_of[partner as usize], view),
            News::HungUp if self.is_released => {}
            News::HungUp => {
                self.hung_up.get_or_insert((local_rank, now));
                if crew.spawner.is_none() {
                    self.bury_hung_up(crew, local_rank, view);
                }
            }
            News::Exited(status, last_words) => self.note_exit(crew, local_rank, status, &last_words, view),
            News::WantsRequest => {
                view.asked_after = crew.shared.board.read(local_rank as u32).safe_point;
                return Some(news);
            }
            other => return Some(other),
        }
        None
    }

    fn bury_hung_up(&self, crew: &Crew, local_rank: usize, view: &mut CrewView) {
        view.dead.get_or_insert_with(|| {
            (self.culprit(crew, local_rank, Fault::Dead, "it left the job before the end".into()), false)
        });
    }

    fn note_exit(&mut self, crew: &Crew, local_rank: usize, status: ExitStatus, last_words: &str, view: &mut CrewView) {
        let has_joined = crew.shared.has_joined[local_rank].load(std::sync::atomic::Ordering::Relaxed);
        if status.success() && self.is_released {
            return self.reach(local_rank, CrewStage::Exited, view);
        }
        if status.success() && !has_joined {
            view.bystanders += 1;
            return view.missing = Some(*self.bystander.get_or_insert(crew.shared.ranks[local_rank]));
        }
        let mut detail = format!("it {}", system::describe_exit(status));
        if status.success() {
            detail += " before the job's end";
        }
        // These come from outside: from a user, a batch system, or a kernel that is short of memory.
        let is_crash = !matches!(status.signal(), Some(libc::SIGKILL | libc::SIGTERM | libc::SIGINT | libc::SIGHUP));
        if is_crash && !last_words.is_empty() {
            detail += &format!(", after writing: {last_words}");
        }
        let starved = (status.signal() == Some(libc::SIGKILL)).then(|| self.kernel_kills.attempts_hit()).flatten();
        if starved.is_some() {
            detail = "the kernel killed it, because its machine or its cgroup ran out of memory".into();
        }
        let culprit = self.culprit(crew, local_rank, Fault::Dead, detail);
        // Once may have been another program's doing.
        if starved > Some(1) {
            view.failure.get_or_insert(Error::new(ErrorKind::Budget, format!("{culprit}, and not for the first time")));
        }
        if is_crash && self.is_released {
            view.failure.get_or_insert(Error::new(ErrorKind::Failed, culprit.to_string()));
        }
        view.dead.get_or_insert((culprit, is_crash));
    }

    pub fn busyness(&self, crew: &Crew) -> Option<Busyness> {
        self.watch.busyness(crew.ranks())
    }

    /// Samples what changes too often to be reported each time.
    pub fn look(&mut self, crew: &Crew, view: &mut CrewView, now: Duration) {
        let sighting = self.watch.look(crew, now);
        (view.private_bytes, view.forecast) = (sighting.private_bytes, sighting.forecast);
        (view.progress, view.stuck) = (sighting.progress, RankList::from_iter(sighting.stuck));
        (view.held_back, view.rearmost) = (RankList::from_iter(sighting.held_back), sighting.rearmost);
        view.unserved = RankList::from_iter(sighting.unserved);
        view.stopped = sighting.suspended.map(|(local_rank, age)| {
            (self.culprit(crew, local_rank, Fault::Stopped, "its process is suspended".into()), age)
        });
        let ranks_at = |wanted| {
            self.stages
                .iter()
                .zip(&crew.shared.ranks)
                .filter(move |(stage, _)| **stage == wanted)
                .map(|(_, rank)| *rank)
        };
        (view.joined, view.missing) =
            (self.reached[CrewStage::Joined as usize] as u32, self.bystander.or(ranks_at(CrewStage::Spawned).next()));
        view.early = ranks_at(CrewStage::Done).collect();
        self.hung_up =
            self.hung_up.or(sighting.ended.filter(|_| !self.is_released).map(|local_rank| (local_rank, now)));
        if let Some((local_rank, _)) = self.hung_up.filter(|(_, since)| now - *since >= SYMPTOM_GRACE / 2) {
            self.bury_hung_up(crew, local_rank, view);
        }
    }
}
