//! A launch as one machine sees it.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener};
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::{Arc, LazyLock};

use hashferry_control::{PROTOCOL_VERSION, Secret, Welcome, wire};
use hashferry_protocol::{Config, HostList, Ident, Layout, Means, Roster, Setback, homes};
use hashferry_router::Setting;
use hashferry_store::{Folder, MAX_IO_THREADS};
use serde::{Deserialize, Serialize};

use crate::bounds::{LEAST_RANK_BYTES_FOR_THREADS, MAX_JOURNAL_IO_THREADS};
use crate::net::{Directory, Endpoint, Fabric, describe_network};
use crate::ranks::IoThreads;
use crate::system::{Cores, Cpus};
use crate::{Launch, Pace, Placement};

/// Of what agents and routers say to each other. Hosts that differ in it form no job.
const GOSSIP_VERSION: u32 = 10;

const RELEASE: (&str, u32, u32) = (env!("CARGO_PKG_VERSION"), PROTOCOL_VERSION, GOSSIP_VERSION);

/// Containers on one host have the same.
static HOST_NUMBER: LazyLock<u64> = LazyLock::new(|| {
    let name = |_| rustix::system::uname().nodename().to_bytes().to_vec();
    number_for(std::fs::read("/proc/sys/kernel/random/boot_id").unwrap_or_else(name))
});

/// It is the same in all processes of one build.
fn number_for(thing: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(thing)
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Site {
    pub launch: Launch,
    pub machine: u16,
    /// By place, with any candidates.
    pub hosts: Arc<[String]>,
    /// Where each agent was first thought to listen. `None` for a host whose name does not resolve.
    pub addresses: Vec<Option<SocketAddr>>,
    pub secret: Secret,
    /// The job's folder, temporary or not. `None` if nothing is stored.
    #[serde(with = "crate::any_path")]
    pub dir: Option<PathBuf>,
    /// Where its ranks keep their shelves, if there is a disk.
    #[serde(with = "crate::any_path")]
    pub shelf_folder: Option<PathBuf>,
    /// What this machine's ranks may take together.
    pub memory_bytes: u64,
    /// Whether the state folder is held in memory.
    pub holds_folder: bool,
    /// The need at which a trial of this launch has ended.
    pub admitted_bytes: Option<u64>,
    pub cores: Cores,
    /// Each rank's machine, if another launcher has placed and started them.
    pub placed: Option<Vec<u16>>,
    /// Why this agent has had to start again.
    pub setback: Option<Setback>,
    /// How many of the launch's failures came before its last commit.
    pub forgiven: u32,
    /// This launch has seen a commit, so an empty folder is a loss and not a new job.
    pub has_committed: bool,
    /// The launch made a commit of its own before this agent started. If all agents died, only the launcher knows that.
    pub follows_own_commit: bool,
    /// Rank 0 gets requests, from a launcher or from clients.
    pub takes_requests: bool,
    /// Other hosts may have joined this one in an earlier launch, whatever its folder says.
    pub may_have_grown: bool,
    /// An attempt of this launch began at round 0, before this agent started.
    pub has_seen_start: bool,
    /// See [`Means::disk`]. It is known once the agent has its folder.
    pub disk: u64,
}

impl Site {
    /// A job on this machine alone, as yet without a folder.
    pub fn alone(launch: Launch) -> Self {
        let (memory_bytes, holds_folder) = match launch.reckoning {
            Some(reckoning) => (reckoning.room_bytes, reckoning.holds_folder),
            None => {
                let room = crate::Room::of(&launch);
                (room.ranks_bytes, room.holds_folder)
            }
        };
        Self {
            memory_bytes,
            holds_folder,
            launch,
            machine: 0,
            hosts: [rustix::system::uname().nodename().to_string_lossy().into_owned()].into(),
            addresses: vec![Some((Ipv4Addr::LOCALHOST, 0).into())],
            secret: Secret::random(),
            dir: None,
            cores: Cores::find(),
            shelf_folder: None,
            admitted_bytes: None,
            placed: None,
            setback: None,
            forgiven: 0,
            has_committed: false,
            follows_own_commit: false,
            takes_requests: false,
            may_have_grown: false,
            has_seen_start: false,
            disk: 0,
        }
    }

    pub fn host_list(&self) -> HostList {
        let (arrangement, changes) = (self.launch.arrangement.clone(), self.launch.changes.clone());
        let names = match changes.candidates.len() {
            0 => self.hosts.clone(),
            candidates => self.hosts[..self.hosts.len() - candidates].into(),
        };
        HostList { names, arrangement, changes }
    }

    /// Goes on in this place of a later list. The names that are new have yet to be looked up.
    pub fn take_list(&mut self, list: &HostList, place: u16) {
        let own = self.addresses[usize::from(self.machine)];
        self.host_list().places_lost_in(list).into_iter().for_each(|lost| self.addresses[usize::from(lost)] = None);
        // An attempt that is ending may still name a place that has gone.
        self.addresses.resize(self.addresses.len().max(list.places()), None);
        (self.machine, self.addresses[usize::from(place)], self.hosts) =
            (place, own, list.all_names().cloned().collect());
        (self.launch.arrangement, self.launch.changes) = (list.arrangement.clone(), list.changes.clone());
    }

    pub fn config(&self) -> Config {
        let Launch { processes, timeout, max_restarts, pace, shared_storage, accept_loss, take_over, resize, .. } =
            self.launch;
        let (machine, placed) = (self.machine, self.placed.clone());
        let HostList { names: hosts, arrangement, changes } = self.host_list();
        let folder = self.dir.as_ref().map_or_else(String::new, |dir| dir.display().to_string());
        Config {
            machine,
            hosts,
            changes,
            is_joiner: self.launch.is_joiner,
            folder,
            processes,
            timeout,
            max_restarts,
            wait_for_hosts: self.launch.wait_for_hosts,
            pace,
            shared_storage,
            accept_loss,
            take_over,
            token: self.launch.token.clone(),
            may_have_grown: self.may_have_grown,
            resize,
            rebuild: self.launch.rebuild,
            arrangement,
            means: Means {
                cores: self.own_cores() as u64,
                room_bytes: self.memory_bytes,
                allowed_bytes: self.launch.memory_bytes.into_iter().chain(crate::mappable_bytes()).min(),
                need_bytes: self.launch.reckoning.map_or(0, |reckoning| reckoning.need_bytes),
                holds_folder: self.holds_folder,
                most_ranks_kept: self.launch.reckoning.and_then(|reckoning| reckoning.most_ranks_kept),
                rack: if let Placement::Hosts(hosts) = &self.launch.placement { hosts.rack } else { None },
                host: *HOST_NUMBER,
                dir: number_for(self.dir.as_ref().and_then(|dir| std::path::absolute(dir).ok())),
                disk: self.disk,
                shares_log: self.launch.shares_log,
                is_slow: false,
            },
            anchored_ranks: self.anchored_ranks(),
            placed,
            has_reader: self.takes_requests && self.launch.entrance.is_none() && !self.shares_launcher(),
            has_clients: self.launch.entrance.is_some(),
            points_file: self.launch.points_file,
        }
    }

    /// Call it once the machine's folder has been made. The name outlasts launches, and a new number for the folder.
    pub fn name_disk(&mut self) {
        let folder = self.dir.as_ref().and_then(|dir| Folder::path_of(dir, self.machine).metadata().ok());
        let birth = folder.map(|folder| (folder.ino(), folder.created().ok()));
        let host = rustix::system::uname().nodename().to_bytes().to_vec();
        let name = if self.launch.shared_storage { wire::encode(&host) } else { wire::encode(&birth) };
        self.disk = u64::from_le_bytes(*blake3::hash(&name).as_bytes().first_chunk().expect("a hash is longer"));
    }

    fn anchored_ranks(&self) -> u32 {
        let inputs = self.launch.inputs.as_ref();
        if self.placed.is_some() || inputs.is_some_and(|inputs| !inputs.listing.host_inputs.is_empty()) {
            return self.launch.processes;
        }
        // Rank 0 reads the standard input.
        u32::from(inputs.is_some())
    }

    /// Whether one launcher hears all the agents, so that only the one in charge should speak of the job.
    pub fn shares_launcher(&self) -> bool {
        matches!(self.launch.placement, Placement::Machines { .. })
    }

    fn own_cores(&self) -> usize {
        self.cores.parallelism.div_ceil(if self.shares_launcher() { self.hosts.len() } else { 1 })
    }

    fn cores_per_rank(&self) -> usize {
        self.launch.cores_per_rank.map_or(1, |cores| cores.get().into())
    }

    /// The machine of each rank that runs on this host, which may stand for several.
    fn host_ranks(&self, layout: &Layout) -> Vec<u16> {
        let own_ip = self.ip(self.machine);
        let is_on_this_host = |machine: &u16| self.ip(*machine) == own_ip || self.ip(*machine).is_loopback();
        layout.machine_of.iter().copied().filter(is_on_this_host).collect()
    }

    fn has_core_for_each_rank(&self, layout: &Layout) -> bool {
        self.host_ranks(layout).len() <= self.cores.places(self.cores_per_rank())
    }

    /// What each of this machine's ranks is bound to, or why they cannot be. It is empty if the user asked for nothing.
    pub fn bindings(&self, layout: &Layout) -> Result<Vec<Cpus>, String> {
        let ranks = if self.launch.bind { self.host_ranks(layout) } else { Vec::new() };
        let (count, each, host) = (ranks.len(), self.cores_per_rank(), &self.hosts[usize::from(self.machine)]);
        let too_few = || format!("{host} has too few cores to give {count} ranks {each} each, so it binds none");
        let shares = self.cores.share_out(count, each).ok_or_else(too_few)?.into_iter().zip(ranks);
        Ok(shares.filter(|(_, machine)| *machine == self.machine).map(|(cpus, _)| cpus).collect())
    }

    pub fn transport(&self, layout: &Layout, spare_files: u64) -> Setting {
        let Launch { processes, tcp_only, .. } = self.launch;
        Setting {
            processes,
            cores: self.own_cores(),
            may_poll: self.has_core_for_each_rank(layout),
            spare_files,
            may_pair: !tcp_only,
            is_tcp: tcp_only,
            least_room_bytes: layout.least_room_bytes,
        }
    }

    /// The share of their speed that the ranks may lose while second copies travel. With no core to spare, those take
    /// all of a machine's only one, or else half of one rank's, and that rank holds up all.
    pub fn loss_to_copying(&self, layout: &Layout) -> f64 {
        let is_full = layout.ranks_of(self.machine).len() >= self.own_cores();
        f64::from(is_full) / self.own_cores().min(2) as f64
    }

    /// Journals are cut so often that even small ranks keep several threads busy.
    pub fn io_threads(&self) -> IoThreads {
        let (most, least_rank_bytes) = match self.launch.pace {
            Pace::EveryRounds(_) => (MAX_JOURNAL_IO_THREADS, 0),
            _ => (MAX_IO_THREADS, LEAST_RANK_BYTES_FOR_THREADS),
        };
        IoThreads { most: self.own_cores().min(most), least_rank_bytes }
    }

    /// A digest of all that the machines must agree on, but for the list of hosts.
    pub fn terms(&self) -> [u8; 32] {
        let Launch { identity, processes, timeout, pace, shared_storage, tcp_only, .. } = self.launch;
        blake3::hash(&wire::encode(&(
            RELEASE,
            (identity, &self.launch.settings),
            processes,
            timeout,
            pace,
            shared_storage,
            tcp_only,
            (self.takes_requests, self.launch.entrance.is_some()),
            self.launch.trace.is_some(),
            self.launch.inputs.as_ref().map(|inputs| &inputs.listing),
        )))
        .into()
    }

    /// The same for a client, which need know neither the hosts nor the settings.
    pub fn client_terms(identity: [u8; 32]) -> [u8; 32] {
        blake3::hash(&wire::encode(&(RELEASE, identity))).into()
    }

    /// The same for a caller that only asks for the status, of whichever job.
    pub fn inquiry_terms() -> [u8; 32] {
        Self::client_terms([0; 32])
    }

    /// What clients are told of the hosts.
    pub fn roster(&self, directory: &Directory) -> Roster {
        Roster {
            addresses: (0..self.hosts.len() as u16).map(|machine| directory.address(machine)).collect(),
            names: self.usual_port().map(|port| (self.hosts.clone(), port)),
            beat: self.config().beat(),
        }
    }

    /// The key to this machine's listener, when the ranks have to work it out for themselves.
    pub fn rank_listener_key(secret: &Secret, machine: u16) -> Secret {
        secret.derive(&[b"door", &machine.to_le_bytes()])
    }

    /// That of one life of this machine's agent.
    pub fn endpoint(&self, me: Ident, listeners: &[TcpListener]) -> io::Result<Endpoint> {
        // Behind a gateway it has no address of its own that others could call.
        let is_behind_gateway = matches!(&self.launch.placement, Placement::Hosts(hosts) if hosts.listen.is_some());
        let (address, listeners) = match is_behind_gateway {
            true => ((Ipv4Addr::UNSPECIFIED, 0).into(), &[][..]),
            false => (self.addresses[usize::from(self.machine)].expect("an agent knows its own address"), listeners),
        };
        Ok(Endpoint {
            me,
            terms: self.terms(),
            list: self.host_list().mark().into(),
            secret: self.secret.clone(),
            address,
            ips: listeners.iter().map(|listener| Ok(listener.local_addr()?.ip())).collect::<io::Result<_>>()?,
            directory: self.directory(),
            fabric: Fabric::default(),
            waits: Default::default(),
            damage: Default::default(),
        })
    }

    /// Listens on the chosen interfaces too, if there are other agents or may be. Where firewalls know its port, it takes that.
    pub fn open_fabric(&self, listeners: &[TcpListener]) -> io::Result<(Fabric, Vec<TcpListener>)> {
        let Some(first) = listeners.first().filter(|_| self.hosts.len() > 1 || self.usual_port().is_some()) else {
            return Ok(Default::default());
        };
        let port = if self.usual_port().is_some() { first.local_addr()?.port() } else { 0 };
        Fabric::open(&self.launch.interfaces, port, listeners)
    }

    /// What the log says of the way to the other hosts.
    pub fn network(&self) -> Option<String> {
        (self.hosts.len() > 1).then(|| describe_network(&self.launch.interfaces, self.ip(self.machine)))?
    }

    fn usual_port(&self) -> Option<u16> {
        if let Placement::Hosts(hosts) = &self.launch.placement { Some(hosts.port) } else { None }
    }

    pub fn directory(&self) -> Directory {
        Directory::new(&self.addresses, self.usual_port().map(|port| (self.hosts.clone(), port)))
    }

    fn ip(&self, machine: u16) -> IpAddr {
        self.addresses[usize::from(machine)].map_or(Ipv4Addr::UNSPECIFIED.into(), |address| address.ip())
    }

    /// Whether some machine may have more ranks or copies than its launcher has allowed for.
    pub fn is_rearranged(&self, layout: &Layout) -> bool {
        !layout.is_whole() || layout.machine_of != homes(&self.config())
    }

    /// The welcome of an attempt, but for what differs between ranks.
    pub fn welcome(&self, layout: &Layout, local_ranks: usize, is_resume_of_this_launch: bool) -> Welcome {
        let launch = &self.launch;
        let share_bytes = self.memory_bytes / local_ranks.max(1) as u64;
        // A budget that the user chose was meant for the machine's own ranks, not for those that it takes over.
        let most_bytes = if self.is_rearranged(layout) || launch.reckoning.is_some() { share_bytes } else { u64::MAX };
        let most_bytes = most_bytes.min(crate::mappable_bytes().unwrap_or(u64::MAX));
        // A token is for the loss that the leader has named, and no other.
        let accepts_loss = launch.accept_loss && launch.token.is_none();
        Welcome {
            size: launch.processes,
            local_rank: 0,
            own_core: self.has_core_for_each_rank(layout),
            memory_bytes: launch.memory_bytes.unwrap_or(share_bytes).min(most_bytes),
            share_bytes,
            given_bytes: launch.given_bytes,
            disk_bytes: u64::MAX,
            shelf_folder: self.shelf_folder.as_ref().map(|folder| folder.as_os_str().as_encoded_bytes().into()),
            admitted_bytes: self.admitted_bytes,
            refused: None,
            commits: launch.pace != Pace::Never,
            is_only_copy: layout.buddy(self.machine).is_none(),
            spares_disk: matches!(launch.pace, Pace::Interval(_)),
            lists_code: launch.inputs.is_some(),
            is_traced: launch.trace.is_some(),
            folder_is_kept: launch.dir.is_some(),
            commit_every: if let Pace::EveryRounds(rounds) = launch.pace { Some(rounds) } else { None },
            resume: None,
            is_resume_of_this_launch,
            accepts_loss,
            may_drop_journal: launch.accept_changes && accepts_loss,
            inherited: None,
            disk: self.disk,
        }
    }
}
