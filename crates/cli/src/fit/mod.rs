//! Whether a job fits the machines: its predicted memory, open files and disk, against what there is.

mod apart;

use std::ffi::OsString;
use std::num::NonZero;
use std::path::{Path, PathBuf};

pub use apart::serve_launcher;
use bytesize::ByteSize;
use hashferry::Prediction;
use hashferry_control::MAX_PROCESSES;
use hashferry_workloads::{Effort, Job, Question, Spare};
use rustix::process::{Resource, getrlimit};
use serde::{Deserialize, Serialize};

use crate::args::Options;
use crate::cluster::Cluster;
use crate::error::{Result, budget, failed};
use crate::limits;

/// What the verdict depends on, besides the job and this host.
#[derive(Serialize, Deserialize)]
pub struct Setting {
    processes: u32,
    hosts: u32,
    /// Agents, over all hosts.
    machines: u32,
    memory_bytes: Option<u64>,
    is_tcp_only: bool,
    has_journal: bool,
    dir: Option<OsString>,
    /// How many copies of a commit are stored, and over how many disks they are spread.
    copies: u64,
    disks: u32,
    is_for_plan: bool,
}

impl Setting {
    pub fn new(options: &Options, cluster: &Cluster<'_>, is_for_plan: bool) -> Self {
        let commits = &options.commits;
        let (copies, disks) = if commits.no_commit {
            (0, 1)
        } else if commits.shared_storage || cluster.machines() == 1 {
            (1, 1)
        } else {
            (2, cluster.hosts())
        };
        Self {
            processes: options.processes,
            hosts: cluster.hosts(),
            machines: cluster.machines(),
            memory_bytes: options.memory,
            is_tcp_only: options.cluster.tcp,
            has_journal: commits.commit_every.is_some(),
            dir: commits.dir.clone().map(OsString::from),
            copies,
            disks,
            is_for_plan,
        }
    }
}

/// The verdict on one launch. This host stands for all of them.
#[derive(Serialize, Deserialize)]
pub struct Fit {
    pub prediction: Prediction,
    pub budget_bytes: u64,
    /// The fewest processes at which the job is within `budget_bytes`.
    pub smallest_processes: Option<u32>,
    /// The most files that an agent has open.
    pub agent_files: u64,
    /// What the state folder may grow to, on each host's disk or on the shared one.
    pub disk_bytes: u64,
    pub effort: Effort,
    /// A paragraph for each thing of which there is too little.
    shortages: Vec<String>,
}

impl Fit {
    pub fn new(job: &Job, setting: &Setting) -> Result<Self> {
        Self::find(job, setting, true)
    }

    fn find(job: &Job, setting: &Setting, may_count: bool) -> Result<Self> {
        let free_bytes = hashferry_agent::free_memory_bytes();
        let ranks_here = |processes: u32| u64::from(processes.div_ceil(setting.hosts));
        let share_bytes = |processes| free_bytes / ranks_here(processes);
        let budget_bytes = setting.memory_bytes.unwrap_or(share_bytes(setting.processes));
        let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
        let as_launched = |need: Prediction, processes: u32| {
            // Some hosts have a rank fewer than others.
            let is_crowded = (processes / setting.hosts) as usize > cores;
            let need = if is_crowded || setting.is_tcp_only { need.without_rings() } else { need };
            if setting.has_journal { need.with_journal() } else { need }
        };
        let accepts = &|need: &Prediction| {
            let disk = disk_shortage(disk_bytes(need, setting), setting.dir.as_ref().map(Path::new));
            as_launched(need.clone(), setting.processes).peak_bytes() <= budget_bytes && disk.is_none()
        };
        let spare = if !may_count {
            Spare { bytes: 0, cores: 1 }
        } else if setting.hosts > 1 && !setting.is_for_plan {
            // Every host counts while the others wait, and all must find the same, whatever their cores and load.
            let of_ranks_bytes = budget_bytes.saturating_mul((setting.processes / setting.hosts).max(1).into());
            Spare { bytes: of_ranks_bytes.min(limits::CLUSTER_COUNT_BYTES), cores: 1 }
        } else {
            // Others may want memory in the meantime.
            Spare { bytes: free_bytes / 4 * 3, cores }
        };
        let question = Question { processes: setting.processes, accepts, spare, is_for_plan: setting.is_for_plan };
        let (predict, effort) = hashferry_workloads::predictor(job, question)
            .map_err(|error| failed(format!("cannot find the job's size: {error}")))?;
        let predict = |processes| as_launched(predict(processes), processes);
        let prediction = predict(setting.processes);
        let mut fit = Self {
            budget_bytes,
            smallest_processes: smallest(|processes| predict(processes).peak_bytes() <= budget_bytes),
            disk_bytes: disk_bytes(&prediction, setting),
            agent_files: hashferry_agent::open_files_needed(setting.processes.div_ceil(setting.machines)),
            prediction,
            effort,
            shortages: Vec::new(),
        };
        if fit.prediction.peak_bytes() > budget_bytes {
            let (origin, processes) = match setting.memory_bytes {
                Some(_) => ("from --memory".into(), fit.smallest_processes_text("")),
                None => {
                    let origin = format!("{} free, shared by {}", ByteSize(free_bytes), ranks_here(setting.processes));
                    let fewer = smallest(|processes| predict(processes).peak_bytes() <= share_bytes(processes));
                    match fewer.filter(|_| !fit.prediction.is_lower_bound) {
                        Some(processes) => (origin, format!("{processes}, with a larger share each")),
                        None => (origin, fit.smallest_processes_text(", on more machines")),
                    }
                }
            };
            fit.shortages.push(fit.memory_shortage(setting.processes, &origin, &processes));
        }
        fit.shortages.extend(file_shortage(fit.prediction.links, fit.agent_files));
        fit.shortages.extend(disk_shortage(fit.disk_bytes, setting.dir.as_ref().map(Path::new)));
        Ok(fit)
    }

    /// An error that gives every shortage.
    pub fn verdict(&self) -> Result<()> {
        if self.shortages.is_empty() { Ok(()) } else { Err(budget(self.shortages.join("\n"))) }
    }

    /// "at least ", where the job's size could not be found.
    pub fn bound(&self) -> &'static str {
        if self.prediction.is_lower_bound { "at least " } else { "" }
    }

    pub fn smallest_processes_text(&self, condition: &str) -> String {
        self.smallest_processes
            .map_or("none at this budget".into(), |processes| format!("{}{processes}{condition}", self.bound()))
    }

    fn memory_shortage(&self, processes: u32, origin: &str, smallest_processes: &str) -> String {
        let (need, budget, bound) = (&self.prediction, ByteSize(self.budget_bytes), self.bound());
        format!(
            "the job does not fit in memory at -n {processes}\n  \
             the worst process needs: {need}\n  \
             its budget: {budget} ({origin})\n  \
             the smallest budget that would do: {bound}--memory {}KiB\n  \
             the smallest P that would do: {smallest_processes}",
            need.peak_bytes().div_ceil(1 << 10)
        )
    }
}

/// The need rises again at a very large P, so this doubles before it bisects. The result fits, and one less does not.
fn smallest(fits: impl Fn(u32) -> bool) -> Option<u32> {
    let mut enough = (0..=MAX_PROCESSES.ilog2()).map(|power| 1 << power).find(|&processes| fits(processes))?;
    let mut too_few = enough / 2;
    while too_few + 1 < enough {
        let middle = too_few.midpoint(enough);
        *(if fits(middle) { &mut enough } else { &mut too_few }) = middle;
    }
    Some(enough)
}

fn disk_bytes(prediction: &Prediction, setting: &Setting) -> u64 {
    prediction.disk_bytes.saturating_mul(limits::COMMITS_ON_DISK * setting.copies) / u64::from(setting.disks)
}

/// Ranks and agents raise their soft limits by themselves, so only the hard one counts.
fn file_shortage(links: u64, agent_files: u64) -> Option<String> {
    let rank_files = links + limits::RANK_OTHER_FILES;
    let limit = getrlimit(Resource::Nofile).maximum.filter(|&limit| limit < rank_files.max(agent_files))?;
    Some(format!(
        "too few file descriptors: an agent needs {agent_files}, a process needs {rank_files}, of which {links} are \
         links, and the limit is {limit} (ulimit -Hn)"
    ))
}

fn disk_shortage(need_bytes: u64, dir: Option<&Path>) -> Option<String> {
    let folder = std::path::absolute(dir.map_or_else(hashferry_agent::default_parent_dir, PathBuf::from)).ok()?;
    // The folder may not exist yet. If it cannot be made, the agent says why.
    let disk = folder.ancestors().find_map(|path| rustix::fs::statvfs(path).ok())?;
    let free_bytes = disk.f_bavail.saturating_mul(disk.f_frsize);
    let held_bytes = || dir.and_then(|dir| hashferry_agent::glance(dir).ok()).map_or(0, |status| status.disk_bytes);
    (need_bytes > free_bytes && need_bytes - free_bytes > held_bytes()).then(|| {
        let (need, folder, free) = (ByteSize(need_bytes), folder.display(), ByteSize(free_bytes));
        format!("too little disk: commits need {need} in {folder}, which has {free} free; choose another --dir")
    })
}
