//! What `srun` and `mpirun` tell the tasks that they start.

use std::env;
use std::str::FromStr;

/// Each starter's name, and its variables for a task's number and for the number of tasks. `mpirun` comes first
/// because it uses `srun` for its own daemons, whose variables its tasks inherit.
const STARTERS: [(&str, &str, &str); 3] = [
    ("mpirun", "OMPI_COMM_WORLD_RANK", "OMPI_COMM_WORLD_SIZE"),
    (SRUN, "SLURM_PROCID", "SLURM_STEP_NUM_TASKS"),
    ("mpirun", "PMI_RANK", "PMI_SIZE"),
];
const SRUN: &str = "srun";

/// Below the range that Linux hands out to outgoing connections.
const DEFAULT_PORT: u16 = 7431;
const SLURM_PORTS: std::ops::Range<u16> = 20_000..30_000;
/// Large, so that a step misses the jobs numbered next to its own, and prime to the range, so that no two steps meet.
const PORTS_BETWEEN_STEPS: u64 = 3821;

/// This process as one of several that were started together, and that share one log.
pub struct Task {
    pub starter: &'static str,
    pub number: usize,
    pub count: usize,
}

impl Task {
    pub fn find() -> Option<Self> {
        let task = |&(starter, number, count)| Some(Self { starter, number: read(number)?, count: read(count)? });
        STARTERS.iter().find_map(task).filter(|task| task.count > 1)
    }

    /// Whether each task gets its own copy of the starter's input. `mpirun` gives it to one.
    pub fn has_copy_of_input(&self) -> bool {
        self.starter == SRUN
    }

    /// The same for all tasks. It is empty under a starter that names no launch.
    pub fn launch_name(&self) -> String {
        let variables: &[_] = match self.starter {
            SRUN => &["SLURM_JOB_ID", "SLURM_RESTART_COUNT", "SLURM_STEP_ID"],
            _ => &["PMIX_NAMESPACE"],
        };
        variables.iter().filter_map(|variable| read::<String>(variable)).collect::<Vec<_>>().join(".")
    }

    /// The hosts of all the tasks, compressed, and this one's place among them.
    pub fn nodes(&self) -> Option<(String, usize)> {
        if self.starter != SRUN {
            return None;
        }
        Some((read("SLURM_STEP_NODELIST")?, read("SLURM_NODEID")?))
    }
}

/// Slurm jobs that share a node get different ports, and so do the launches within one job.
pub fn default_port() -> u16 {
    let Some(job) = read::<u32>("SLURM_JOB_ID") else { return DEFAULT_PORT };
    // Only a number that all hosts see will do. Under `mpirun`, the first host's task is in no step.
    let launch = match Task::find() {
        Some(Task { starter: SRUN, .. }) => read::<u32>("SLURM_STEP_ID").map(u64::from),
        Some(_) => read::<String>("PMIX_NAMESPACE").map(|name| {
            blake3::hash(name.as_bytes()).as_bytes().first_chunk().map_or(0, |bytes| u32::from_le_bytes(*bytes).into())
        }),
        None => None,
    };
    let offset = u64::from(job) + launch.unwrap_or(0) * PORTS_BETWEEN_STEPS;
    SLURM_PORTS.start + (offset % SLURM_PORTS.len() as u64) as u16
}

fn read<T: FromStr>(variable: &str) -> Option<T> {
    env::var(variable).ok()?.parse().ok()
}
