//! What a launch has to fit into. This host stands for all of them.

use std::num::NonZero;
use std::path::PathBuf;

use bytesize::ByteSize;
use hashferry::Prediction;
use hashferry_agent::{Reckoning, Room, Shares};
use hashferry_workloads::{Count, Sizer};

use super::PackedJob;
use super::saved::count_disk_bytes;
use crate::args::Options;
use crate::cluster::Cluster;
use crate::limits;

/// What the verdict depends on, besides the job. It is measured once, before the job has taken any of it.
#[derive(Clone)]
pub struct Setting {
    pub(super) processes: u32,
    pub(super) hosts: u32,
    /// The job's own, for a refusal to suggest another.
    pub(super) min_coefficient: Option<f64>,
    /// Agents, over all hosts.
    machines: u32,
    /// Those that are no spares.
    pub(super) workers: u32,
    /// The descriptors that each keeps for clients.
    pub(super) serving_files: u64,
    /// Those of the fullest machine, and the same once one has been lost.
    shares: Shares,
    shares_after_a_loss: Option<Shares>,
    /// Parity may stand in for a build's second copies.
    has_default_pace: bool,
    memory_bytes: Option<u64>,
    room: Room,
    /// Taken out of the room already.
    launcher_bytes: u64,
    mappable_bytes: Option<u64>,
    has_journal: bool,
    /// How many copies of a commit are stored, and over how many disks they are spread.
    copies: u64,
    disks: u32,
    /// Where they go, and what that disk has for them. If the folder cannot be made, the agent says why.
    disk: Option<(PathBuf, u64)>,
    /// Whether the ranks' shelves have a disk, which is that one.
    pub has_shelf_disk: bool,
    /// What the folder holds for another P or number of machines, if that is counted.
    old_bytes: u64,
}

/// Commits share the shelves' bytes, and the record is gone before an evaluation is cut. But its files may last until the
/// plan is whole, and that takes under half of the commits' room.
fn with_shelves(commits_bytes: u64, shelved_bytes: u64) -> u64 {
    commits_bytes.max(shelved_bytes.saturating_add(commits_bytes / 2))
}

impl Setting {
    pub fn new(job: &PackedJob, options: &Options, cluster: &Cluster<'_>) -> Self {
        let (commits, hosts, machines) = (&options.commits, cluster.hosts(), cluster.machines());
        let (copies, disks) = if commits.no_commit {
            (0, hosts)
        } else if commits.shared_storage || machines == 1 {
            (1, 1)
        } else {
            (2, hosts)
        };
        let disk = || {
            let folder =
                std::path::absolute(commits.dir.clone().unwrap_or_else(hashferry_agent::default_parent_dir)).ok()?;
            let disk = folder.ancestors().find_map(|path| rustix::fs::statvfs(path).ok())?;
            let stored_bytes =
                |dir| hashferry_agent::glance(dir).map_or(0, |status| status.disk_bytes) + count_disk_bytes(dir);
            let free_bytes = disk.f_bavail.saturating_mul(disk.f_frsize);
            Some((folder, free_bytes.saturating_add(commits.dir.as_deref().map_or(0, stored_bytes))))
        };
        let room = Room::measure([options.processes, machines, machines / hosts], copies, commits.dir.as_deref());
        let launcher_bytes = job.launcher_bytes(machines / hosts, machines, cluster.is_served);
        let has_shelf_disk = hashferry_agent::shelf_folder(commits.dir.as_deref()).is_some();
        Self {
            launcher_bytes,
            serving_files: if cluster.is_served { hashferry_agent::SERVING_FILES } else { 0 },
            min_coefficient: job.min_coefficient,
            has_shelf_disk,
            processes: options.processes,
            hosts,
            machines,
            workers: cluster.arrangement.workers(machines as u16).into(),
            shares: cluster.arrangement.shares(options.processes, machines as u16),
            shares_after_a_loss: cluster.arrangement.shares_after_a_loss(options.processes, machines as u16),
            has_default_pace: commits.commit_every.is_none() && commits.commit_interval.is_none(),
            memory_bytes: options.memory,
            room: Room { ranks_bytes: room.ranks_bytes.saturating_sub(launcher_bytes), ..room },
            mappable_bytes: hashferry_agent::mappable_bytes(),
            has_journal: commits.commit_every.is_some(),
            copies,
            disks,
            disk: (copies > 0 || has_shelf_disk).then(disk).flatten(),
            old_bytes: 0,
        }
    }

    /// Counts a folder of another P or number of machines, which stays beside the new commits until one has replaced it.
    ///
    /// Once a move has begun, the folder may hold some of the new ones too, and a launch must not be refused for those.
    pub fn beside_old_commit(self, options: &Options, is_launch: bool) -> Self {
        let is_other =
            |(processes, machines): (u32, u16)| (processes, machines.into()) != (self.processes, self.machines);
        let old = options
            .commits
            .dir
            .as_deref()
            .filter(|dir| self.copies > 0 && hashferry_agent::committed_size(dir).is_some_and(is_other));
        let status = old.and_then(|dir| hashferry_agent::glance(dir).ok());
        let status = status.filter(|status| !is_launch || is_other((status.processes, status.machines)));
        Self { old_bytes: status.map_or(0, |status| status.disk_bytes), ..self }
    }

    /// What this host tells the leader of several, for a job that needs at least so much.
    pub(super) fn reckoning(&self, least: Option<&Prediction>) -> Reckoning {
        let most_ranks_kept = || {
            let (_, free_bytes) = self.disk.as_ref().filter(|_| self.disks > 1 && self.copies > 0)?;
            let commits_bytes = least?.disk_bytes.saturating_mul(limits::COMMITS_ON_DISK);
            let all_bytes = with_shelves(commits_bytes, self.shelved_bytes(least?));
            (u128::from(*free_bytes) * u128::from(self.processes)).checked_div(all_bytes.into())?.try_into().ok()
        };
        Reckoning {
            room_bytes: self.room.ranks_bytes,
            need_bytes: least.map_or(0, Prediction::peak_bytes),
            holds_folder: self.room.holds_folder,
            most_ranks_kept: most_ranks_kept(),
        }
    }

    /// The same, on a host with room for any job.
    pub(super) fn with_endless_room(&self) -> Self {
        Self { room: Room { ranks_bytes: u64::MAX, ..self.room }, ..self.clone() }
    }

    /// How many hosts like this one it takes to give each process so much.
    pub(super) fn workers_for(&self, need_bytes: u64) -> Option<u32> {
        let ranks = self.room.ranks_bytes / need_bytes.max(1);
        (ranks > 0).then(|| u64::from(self.processes).div_ceil(ranks) as u32)
    }

    /// How many machines may be lost, one after the other, while the rest are a majority and have the memory.
    pub(super) fn losses_survived(&self, need_bytes: u64) -> u32 {
        if self.copies == 0 || need_bytes > self.budget_bytes() {
            return 0;
        }
        let room_bytes = self.room.ranks_bytes / u64::from(self.machines / self.hosts);
        let can_carry = |rest: &u32| room_bytes / u64::from(self.processes.div_ceil(*rest)) >= need_bytes;
        (self.machines / 2 + 1..self.machines).filter(can_carry).count() as u32
    }

    /// A job's need. `--commit-every` adds a journal, and takes more disk.
    pub(super) fn need(&self, sizer: &Sizer, count: Option<&Count>, processes: u32) -> Prediction {
        let count = count.map(|count| count.with_disk(self.has_shelf_disk));
        let count = count.map(|count| if self.has_journal { count.with_frequent_commits() } else { count });
        let need = sizer.need(count.as_ref(), processes, self.has_shelf_disk);
        if self.has_journal { need.with_journal() } else { need }
    }

    fn ranks_here(&self, processes: u32) -> u64 {
        u64::from(processes.div_ceil(self.workers) * (self.machines / self.hosts))
    }

    /// What the user and the limits of a process allow each rank, however large the machine is.
    pub(super) fn allowed_bytes(&self) -> Option<u64> {
        self.memory_bytes.into_iter().chain(self.mappable_bytes).min()
    }

    /// What each of so many processes may hold.
    pub(super) fn budget_bytes_at(&self, processes: u32) -> u64 {
        (self.room.ranks_bytes / self.ranks_here(processes)).min(self.allowed_bytes().unwrap_or(u64::MAX))
    }

    pub(super) fn budget_bytes(&self) -> u64 {
        self.budget_bytes_at(self.processes)
    }

    /// Whether it is the machine that sets the budget.
    pub(super) fn is_machine_bound(&self) -> bool {
        Some(self.budget_bytes()) != self.allowed_bytes()
    }

    pub(super) fn budget_origin(&self) -> String {
        if !self.is_machine_bound() {
            let is_given = Some(self.budget_bytes()) == self.memory_bytes;
            return if is_given { "from --memory" } else { "from the limit of ulimit -v or -d" }.into();
        }
        let (free, ranks) = (ByteSize(self.room.free_bytes), self.ranks_here(self.processes));
        let folder = if self.room.holds_folder { " and a state folder that is held in memory" } else { "" };
        let given = if self.memory_bytes.is_some() { ", whatever --memory says" } else { "" };
        let launcher = match self.launcher_bytes > self.room.free_bytes / 100 {
            true => format!(", less {} for the job and its answer in the launcher", ByteSize(self.launcher_bytes)),
            false => String::new(),
        };
        format!("{free} free{launcher}, shared by {ranks}{folder}{given}")
    }

    /// Whether `ulimit -v` or `-d` forbids a process so much, whatever `--memory` says.
    pub(super) fn is_past_ulimit(&self, bytes: u64) -> bool {
        self.mappable_bytes.is_some_and(|most| bytes > most)
    }

    /// What the state folder may grow to through any stops and restarts, on the fullest host's disk or on the shared one.
    pub(super) fn ample_disk_bytes(&self, sizer: &Sizer, count: Option<&Count>) -> u64 {
        let need = self.need(sizer, count.map(|count| count.with_stops()).as_ref(), self.processes);
        let garbage_bytes = need.disk_bytes / limits::COMMIT_PER_GARBAGE;
        let bytes = self.disk_bytes(&Prediction { disk_bytes: need.disk_bytes.saturating_add(garbage_bytes), ..need });
        self.disk_bytes_with_parity(sizer, count, true).map_or(bytes, |other| other.min(bytes))
    }

    /// The same if a machine is lost and not replaced. `None` if the job could not go on.
    pub(super) fn disk_bytes_after_a_loss(&self, sizer: &Sizer, count: Option<&Count>) -> Option<u64> {
        let shares = self.shares_after_a_loss.filter(|_| self.copies > 0)?;
        Some(Self { shares, ..self.clone() }.ample_disk_bytes(sizer, count))
    }

    /// That of a build with parity, whose evaluations skip the cuts that have no room. With `has_all_cuts` they skip none.
    pub(super) fn disk_bytes_with_parity(
        &self,
        sizer: &Sizer,
        count: Option<&Count>,
        has_all_cuts: bool,
    ) -> Option<u64> {
        let has_parity = self.shares.has_parity && self.has_default_pace && self.copies > 1 && self.has_shelf_disk;
        let count = count.filter(|_| has_parity)?.with_parity(has_all_cuts)?;
        let bytes = self.commits_bytes(&self.need(sizer, Some(&count), self.processes));
        let cores = std::thread::available_parallelism().map_or(1, NonZero::get) as u64;
        let cores = cores.min(self.shares.run.into()).min(limits::MOST_WRITING_CORES);
        let unforeseen_bytes = limits::UNFORESEEN_DISK_BYTES * cores * u64::from(self.machines / self.disks);
        let spare_bytes = if has_all_cuts { bytes / limits::COMMIT_PER_GARBAGE + unforeseen_bytes } else { 0 };
        Some(bytes.saturating_add(unforeseen_bytes + spare_bytes).saturating_add(self.old_bytes))
    }

    /// The least that a job is started on. It finishes there, but may leave its build unsaved.
    pub(super) fn least_disk_bytes(&self, sizer: &Sizer, count: Option<&Count>) -> u64 {
        let need = self.need(sizer, count.map(|count| count.with_needed_cuts()).as_ref(), self.processes);
        let bytes = self.disk_bytes(&need);
        // Shelves with no room in memory cannot spare the disk, and what they drop stays in their files for a while.
        let in_memory = Self { has_shelf_disk: false, ..self.clone() }.need(sizer, count, self.processes);
        let must_shelve = need.shelves.is_some() && in_memory.with_libraries().peak_bytes() > self.budget_bytes();
        let garbage_bytes = if must_shelve { bytes / limits::COMMIT_PER_GARBAGE } else { 0 };
        let most_bytes = self.ample_disk_bytes(sizer, count);
        let most_bytes = self.disk_bytes_with_parity(sizer, count, false).map_or(most_bytes, |it| it.min(most_bytes));
        bytes.saturating_add(garbage_bytes).min(most_bytes)
    }

    /// The folder and its room, if that is less than so much.
    pub(super) fn disk_under(&self, bytes: u64) -> Option<&(PathBuf, u64)> {
        self.disk.as_ref().filter(|(_, free_bytes)| bytes > *free_bytes)
    }

    fn disk_bytes(&self, need: &Prediction) -> u64 {
        let folders = if self.copies == 0 { 0 } else { u64::from(self.machines / self.disks) };
        let least_bytes =
            if self.has_journal { limits::LEAST_JOURNALLED_FOLDER_BYTES } else { limits::LEAST_FOLDER_BYTES };
        let ranks = if self.disks == 1 { self.processes } else { self.shares.run * (self.machines / self.hosts) };
        let shelved_bytes =
            self.shelved_bytes(need).div_ceil(self.processes.into()) * u64::from(ranks) * self.copies.max(1);
        with_shelves(self.commits_bytes(need), shelved_bytes).max(folders * least_bytes).saturating_add(self.old_bytes)
    }

    /// What all shelves must be able to put on a disk, for each copy.
    fn shelved_bytes(&self, need: &Prediction) -> u64 {
        need.shelves.map_or(0, |shelves| shelves.disk_bytes)
    }

    fn commits_bytes(&self, need: &Prediction) -> u64 {
        let all_bytes = need.disk_bytes.saturating_mul(limits::COMMITS_ON_DISK);
        if self.disks == 1 {
            return all_bytes.saturating_mul(self.copies);
        }
        let ranks = self.shares.kept.next_multiple_of(self.shares.run).min(self.processes);
        (u128::from(all_bytes) * u128::from(ranks) / u128::from(self.processes)) as u64
    }

    pub(super) fn disk_shortage(&self, least_bytes: u64, ample_bytes: u64) -> Option<String> {
        let (folder, free_bytes) = self.disk_under(least_bytes)?;
        let (need, folder, free) =
            (format!("{} MiB", ample_bytes.div_ceil(1 << 20)), folder.display(), ByteSize(*free_bytes));
        let what = if self.copies > 0 { "commits" } else { "the stages" };
        let why = if self.old_bytes > 0 { ", with the old commit that stays until the move is done" } else { "" };
        Some(format!(
            "too little disk: {what} need {need} in {folder}, which has {free} free{why}; choose another --dir"
        ))
    }

    /// For a job that is accepted on less than `ample_bytes`, or than it needs after a loss.
    pub(super) fn disk_warning(&self, ample_bytes: u64, bytes_after_a_loss: Option<u64>) -> Option<String> {
        let bytes = bytes_after_a_loss.unwrap_or(ample_bytes);
        let (folder, free_bytes) = self.disk_under(bytes).filter(|_| self.copies > 0)?;
        let what = match *free_bytes < ample_bytes {
            true => "a part of the work may go unsaved",
            false => "the job may have to wait for a host that is lost",
        };
        let (folder, free, need) = (folder.display(), ByteSize(*free_bytes), bytes.div_ceil(1 << 20));
        Some(format!("warning: {folder} has {free} free, so {what}; {need} MiB would be enough"))
    }
}
