//! Machines, their network and a clock.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use fastrand::Rng;
use hashferry_store::{Epoch, Folder, Inventory, Job, JobRunner, Recap, is_disk_error};

use super::absences::Absences;
use super::copying::Copying;
use super::disk::{Files, MemoryDisk};
use super::exchanges::Exchanges;
use super::joining::Joining;
use super::mounting::Mounting;
use super::oracle::Oracle;
use super::ranks::Crew;
use crate::message::Directive;
use crate::mutation::planted;
use crate::{
    Action, Arrangement, Config, CrewStage, Ending, Error, ErrorKind, Event, Farewell, Gossip, Ident, Means, Node,
    Pace, Rebuild, Surveyed,
};

pub const TIMEOUT: Duration = Duration::from_secs(1);

pub fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub fn folder_of(machine: u16) -> PathBuf {
    Folder::path_of(Path::new("job"), machine)
}

pub fn config(machines: u16, processes: u32, pace: Pace) -> Config {
    Config {
        machine: 0,
        hosts: (0..machines).map(|machine| format!("host{machine}")).collect(),
        changes: Arc::default(),
        is_joiner: false,
        folder: "job".into(),
        processes,
        timeout: TIMEOUT,
        max_restarts: 1000,
        wait_for_hosts: None,
        pace,
        shared_storage: false,
        accept_loss: false,
        take_over: false,
        token: Some(crate::recovery::word::TOKEN_AS_ASKED.into()),
        may_have_grown: false,
        resize: false,
        rebuild: Rebuild::Never,
        arrangement: Arrangement::default(),
        means: Means { cores: 1, room_bytes: 1000, ..Means::default() },
        anchored_ranks: 0,
        placed: None,
        has_reader: false,
        has_clients: false,
        points_file: None,
    }
}

/// Something that is due on one machine.
pub enum Due {
    Beat,
    Gossip(u16, Gossip),
    Gone(Ident),
    Disk,
    Crew(Epoch, CrewStage),
    Rank(Epoch, usize),
    Fetch(Epoch, u16, Vec<u32>),
    Fetched(Epoch, u16),
    Rebuild(Epoch, hashferry_store::Rebuild),
    /// The next step of the exchange of parity for this order.
    Exchange(Epoch, u64),
    Check(Epoch),
    /// The next step of a pass over the stock.
    Pass(u64),
    Lend(Epoch, Surveyed),
    /// The next shipment from a machine.
    Shipment(u16, Epoch),
}

pub struct Agent {
    pub ident: Ident,
    pub node: Node,
    pub runner: JobRunner,
    pub folder: Folder,
    pub loan: Option<(Epoch, Arc<Inventory>)>,
    pub fuse: Arc<Mutex<u64>>,
    /// Whether the fuse stands for a loss of power, and not for a full disk.
    pub fuse_cuts_power: bool,
    pub crew: Option<Crew>,
    pub paused_until: Duration,
    /// When it will have read all that has been sent to it.
    pub busy_until: Duration,
    /// When its disk hangs.
    pub disk_hang: Range<Duration>,
    pub jobs: VecDeque<(Epoch, Job)>,
    pub has_failed: bool,
    pub has_take_over: bool,
    /// It has opened a store since it was started, as the simulation itself has seen.
    pub has_run: bool,
    /// For its last attempt.
    pub looked_up: Vec<u16>,
}

pub struct World {
    pub rng: Rng,
    pub now: Duration,
    /// As every machine gets it, but for its own number.
    pub config: Config,
    /// The machines whose room is not that of `config`.
    pub rooms: BTreeMap<u16, u64>,
    /// The digests of the files of points that machines have.
    pub points_files: BTreeMap<u16, u64>,
    /// Those where other programs have taken some of it since the launch.
    pub present_rooms: BTreeMap<u16, u64>,
    /// Those that lack the open files for more than so many ranks.
    pub most_ranks: BTreeMap<u16, usize>,
    /// Those whose agents queue for a core, and so act only on several messages at once.
    pub starved: BTreeSet<u16>,
    pub files: Arc<Mutex<Files>>,
    pub agents: Vec<Option<Agent>>,
    /// What the first of a pair sends does not reach the second.
    pub cuts: BTreeSet<(u16, u16)>,
    /// Of a hundred messages, how many are lost, and how many come twice or late.
    pub loss_percent: u8,
    /// What an agent sends as it ends still arrives.
    pub hears_last_words: bool,
    /// How long an agent is busy with each message.
    pub message_cost: Duration,
    pub messages: u64,
    /// How long ranks work before they join, besides a moment.
    pub joining_time: Duration,
    /// The same before each safe point.
    pub work_time: Duration,
    /// With this, cuts have prices, and it says when a commit would have very much to copy.
    pub are_copies_dear: Option<fn(Duration) -> bool>,
    /// A store is tidied after one job in so many.
    pub jobs_per_tidy: u8,
    /// What a job that builds again must give its ranks.
    pub recap: Option<Recap>,
    pub launcher_has_recap: bool,
    /// Those of earlier releases did not.
    pub ranks_keep_recap: bool,
    /// The rack that each machine knows itself to be in.
    pub own_racks: Vec<u16>,
    pub oracle: Oracle,
    pub absences: Absences,
    pub copying: Copying,
    pub parity: Exchanges,
    pub joining: Joining,
    pub mounting: Mounting,
    pub events: Vec<(Duration, u16, Event)>,
    pub endings: Vec<(u16, Ending)>,
    pub farewells: Vec<(u16, Farewell)>,
    /// The one with which an agent last ended.
    pub last_directive: Option<Arc<Directive>>,
    /// The last attempt in which every machine has caught up, by when it began.
    pub whole_since: Option<Duration>,
    pub began: BTreeMap<Epoch, Duration>,
    pub shipments: BTreeMap<(u16, Epoch), VecDeque<Vec<u8>>>,
    queue: BTreeMap<(Duration, u64), (u16, Option<u64>, Due)>,
    queued: u64,
}

/// The simulation has seen a promise broken.
pub type Checked<T = ()> = Result<T, String>;

impl World {
    pub fn new(seed: u64, machines: u16, processes: u32, pace: Pace) -> Self {
        Self {
            rng: Rng::with_seed(seed),
            now: Duration::ZERO,
            config: config(machines, processes, pace),
            rooms: BTreeMap::new(),
            points_files: BTreeMap::new(),
            present_rooms: BTreeMap::new(),
            most_ranks: BTreeMap::new(),
            starved: BTreeSet::new(),
            files: Arc::default(),
            agents: (0..machines).map(|_| None).collect(),
            cuts: BTreeSet::new(),
            loss_percent: 0,
            hears_last_words: false,
            message_cost: Duration::ZERO,
            messages: 0,
            joining_time: Duration::ZERO,
            work_time: Duration::ZERO,
            are_copies_dear: None,
            jobs_per_tidy: 8,
            recap: None,
            launcher_has_recap: false,
            ranks_keep_recap: false,
            own_racks: Vec::new(),
            oracle: Oracle::default(),
            absences: Absences::default(),
            copying: Copying::default(),
            parity: Exchanges::default(),
            joining: Joining::default(),
            mounting: Mounting::default(),
            events: Vec::new(),
            endings: Vec::new(),
            farewells: Vec::new(),
            last_directive: None,
            whole_since: None,
            began: BTreeMap::new(),
            shipments: BTreeMap::new(),
            queue: BTreeMap::new(),
            queued: 0,
        }
    }

    pub fn agent(&mut self, machine: u16) -> Option<&mut Agent> {
        self.agents.get_mut(usize::from(machine))?.as_mut()
    }

    /// It is for the machine's present agent, and lapses with it.
    pub fn after(&mut self, delay: Duration, machine: u16, due: Due) {
        let life = self.agent(machine).map(|agent| agent.ident.life);
        self.queued += 1;
        self.queue.insert((self.now + delay, self.queued), (machine, life, due));
    }

    /// Mostly short, and now and then very long.
    pub fn soon(&mut self, machine: u16, due: Due) {
        let most_millis = if self.rng.u8(..100) < self.loss_percent { 1500 } else { 8 };
        let delay = Duration::from_micros(self.rng.u64(..1000 * most_millis));
        self.after(delay, machine, due);
    }

    /// A message waits its turn with those before it.
    pub fn deliver(&mut self, machine: u16, due: Due) {
        let (now, cost) = (self.now, self.message_cost);
        self.messages += 1;
        match self.agent(machine).filter(|_| !cost.is_zero()) {
            Some(agent) => {
                agent.busy_until = agent.busy_until.max(now) + cost;
                let delay = agent.busy_until - now;
                self.after(delay, machine, due);
            }
            None => self.soon(machine, due),
        }
    }

    pub fn config_of(&self, machine: u16) -> Config {
        let room_bytes = self.rooms.get(&machine).copied().unwrap_or(self.config.means.room_bytes);
        let rack = self.own_racks.get(usize::from(machine)).copied();
        let points_file = self.points_files.get(&machine).copied();
        Config { machine, points_file, means: Means { room_bytes, rack, ..self.config.means }, ..self.config.clone() }
    }

    pub fn boot(&mut self, machine: u16) {
        if self.agent(machine).is_some() {
            return;
        }
        let (fuse, only) =
            (Arc::new(Mutex::new(u64::MAX)), (!self.config.shared_storage).then(|| self.folder(machine)));
        let disk = Arc::new(MemoryDisk { files: self.files.clone(), only, fuse: fuse.clone() });
        let (config, life) = (Arc::new(self.config_to_boot(machine)), self.rng.u64(..));
        let (place, places) = (config.machine, config.places());
        let folder = Folder::new(disk, &self.job_dir(machine), place, [7; 32]);
        let (runner, _) = JobRunner::open(folder.clone(), place, places, Arc::default()).unwrap();
        // A test that repeats a seed repeats the lives too, and what was due to a dead agent must stay lapsed.
        self.queue.retain(|_, (_, other, _)| *other != Some(life));
        let mut node = Node::new(config, life, runner.standing(), None, self.now);
        node.show_mark(self.leave_mark(machine, life));
        for other in crate::neighbours(place, places) {
            node.link_up(other, self.now);
        }
        let (ident, jobs) = (Ident { machine: place, life }, VecDeque::new());
        let agent = Agent {
            ident,
            node,
            runner,
            folder,
            loan: None,
            fuse,
            fuse_cuts_power: true,
            crew: None,
            paused_until: self.now,
            busy_until: self.now,
            disk_hang: Range::default(),
            jobs,
            has_failed: false,
            has_run: false,
            looked_up: Vec::new(),
            has_take_over: self.config.take_over,
        };
        self.agents[usize::from(machine)] = Some(agent);
        self.after(Duration::ZERO, machine, Due::Beat);
    }

    /// Runs until the condition holds, and returns whether it came to within the time.
    pub fn run_until(&mut self, most: Duration, is_there: impl Fn(&Self) -> bool) -> Checked<bool> {
        let deadline = self.now + most;
        while !is_there(self) {
            let Some(next) = self.queue.first_entry().filter(|next| next.key().0 <= deadline) else {
                self.now = deadline;
                return Ok(false);
            };
            let ((time, _), (machine, life, due)) = next.remove_entry();
            self.now = time;
            match self.agent(machine).filter(|agent| Some(agent.ident.life) == life).map(|agent| agent.paused_until) {
                Some(until) if until > time => self.after(until - time, machine, due),
                Some(_) => self.happen(machine, due)?,
                None => {}
            }
        }
        Ok(true)
    }

    fn happen(&mut self, machine: u16, due: Due) -> Checked {
        let (now, reads_on) = (self.now, matches!(due, Due::Gossip(..)) && self.starved.contains(&machine));
        self.note_absences();
        if let Err(error) = self.handle(machine, due) {
            self.suffer(machine, &error)?;
        }
        self.look_for_mark(machine);
        if reads_on {
            return Ok(());
        }
        if let Some(agent) = self.agent(machine) {
            agent.has_run |= agent.crew.as_ref().is_some_and(|crew| crew.store.is_some());
        }
        while let Some(actions) = self.agent(machine).map(|agent| agent.node.step(now)) {
            let has_more = actions.iter().any(|action| matches!(action, Action::Crew(_)));
            for action in actions {
                match action {
                    action if self.agent(machine).is_some() => self.act(machine, action)?,
                    Action::Send(to, gossip) if self.hears_last_words => self.deliver(to, Due::Gossip(machine, gossip)),
                    _ => {}
                }
            }
            if !has_more {
                break;
            }
        }
        Ok(())
    }

    /// As the agent's loop treats errors.
    pub fn suffer(&mut self, machine: u16, error: &io::Error) -> Checked {
        let agent = self.agent(machine).expect("errors befall agents that live");
        match (is_disk_error(error), error.kind()) {
            (true, io::ErrorKind::StorageFull | io::ErrorKind::Other) if agent.fuse_cuts_power => {
                self.lose_power(machine)
            }
            (true, io::ErrorKind::StorageFull | io::ErrorKind::Other) => {
                agent.has_failed = true;
                agent.node.lose_disk(Error::new(ErrorKind::Resumable, error.to_string()));
            }
            (false, io::ErrorKind::ConnectionAborted) => {}
            // A planted bug has to be caught by what it does to commits, not by tripping a check on the solver.
            (false, _) if planted().is_none() => return Err(error.to_string()),
            (false, _) => {}
            (true, _) => {
                self.kill(machine);
                self.boot(machine);
            }
        }
        Ok(())
    }
}
