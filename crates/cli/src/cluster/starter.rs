//! What `srun` and `mpirun` tell the tasks that they start.

use std::str::FromStr;
use std::{env, fmt};

#[derive(Clone, Copy, PartialEq)]
pub enum Starter {
    OpenMpi,
    /// That of MPICH, MVAPICH and Intel MPI.
    Hydra,
    Slurm,
    /// Cray's.
    Pals,
}

/// Each starter with its variables: one that marks it, one for a task's number, and one for the number of tasks.
///
/// The first two use `srun` for their own daemons, whose variables their tasks inherit. `srun` in turn may set the
/// `PMI_` and `PALS_` ones.
const STARTERS: [(Starter, [&str; 3]); 5] = [
    (Starter::OpenMpi, ["OMPI_COMM_WORLD_SIZE", "OMPI_COMM_WORLD_RANK", "OMPI_COMM_WORLD_SIZE"]),
    (Starter::Hydra, ["MPI_LOCALRANKID", "PMI_RANK", "PMI_SIZE"]),
    (Starter::Slurm, ["SLURM_STEP_NUM_TASKS", "SLURM_PROCID", "SLURM_STEP_NUM_TASKS"]),
    (Starter::Pals, ["PALS_RANKID", "PALS_RANKID", "PMI_SIZE"]),
    (Starter::Hydra, ["PMI_SIZE", "PMI_RANK", "PMI_SIZE"]),
];

impl fmt::Display for Starter {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::OpenMpi | Self::Hydra => "mpirun",
            Self::Slurm => "srun",
            Self::Pals => "mpiexec",
        })
    }
}

/// Below the range that Linux hands out to outgoing connections.
pub const DEFAULT_PORT: u16 = 7431;
const SLURM_PORTS: std::ops::Range<u16> = 20_000..30_000;
/// Large, so that a step misses the jobs numbered next to its own, and prime to the range, so that no two steps meet.
const PORTS_BETWEEN_STEPS: u64 = 3821;

/// This process as one of several that were started together, and that share one log.
pub struct Task {
    pub starter: Starter,
    pub number: usize,
    /// Cray's starter may not say.
    count: Option<usize>,
}

impl Task {
    pub fn find() -> Option<Self> {
        let task = |&(starter, [mark, number, count]): &(Starter, [&str; 3])| {
            env::var_os(mark).and(Some(Self { starter, number: read(number)?, count: read(count) }))
        };
        STARTERS.iter().find_map(task).filter(|task| task.count.is_none_or(|count| count > 1))
    }

    /// How many tasks there are, if that is known to differ from `expected`.
    pub fn count_unless(&self, expected: usize) -> Option<String> {
        match self.count {
            Some(count) => (count != expected).then(|| count.to_string()),
            None => (self.number >= expected).then(|| format!("at least {}", self.number + 1)),
        }
    }

    /// Whether each task gets its own copy of the starter's input. `mpirun` gives it to one.
    pub fn has_copy_of_input(&self) -> bool {
        self.starter == Starter::Slurm
    }

    /// A number for the switch or block in which Slurm's topology has this host.
    pub fn rack(&self) -> Option<u16> {
        let address = read::<String>("SLURM_TOPOLOGY_ADDR").filter(|_| self.starter == Starter::Slurm)?;
        // The pattern is as in `switch.switch.node`, and the node's own name may have dots.
        let levels = read::<String>("SLURM_TOPOLOGY_ADDR_PATTERN")?.matches('.').count();
        let nearest = address.split('.').take(levels).last()?;
        // Two racks that get one number count as one, which only keeps copies further apart.
        blake3::hash(nearest.as_bytes()).as_bytes().first_chunk().copied().map(u16::from_le_bytes)
    }

    /// The hosts of all the tasks, compressed, and this one's place among them.
    pub fn nodes(&self) -> Option<(String, usize)> {
        if !matches!(self.starter, Starter::Slurm | Starter::Hydra) {
            return None;
        }
        Some((read("SLURM_STEP_NODELIST")?, read("SLURM_NODEID")?))
    }
}

/// Slurm jobs that share a node get different ports, and so do the launches within one job.
pub fn default_port() -> u16 {
    let Some(job) = read::<u32>("SLURM_JOB_ID") else { return DEFAULT_PORT };
    // Only a number that all hosts see will do. Under Open MPI, the first host's task is in no step.
    let hash_of = |variable| {
        let name = read::<String>(variable).filter(|name| !name.is_empty())?;
        blake3::hash(name.as_bytes()).as_bytes().first_chunk().copied().map(u32::from_le_bytes)
    };
    let launch = Task::find().and_then(|task| match task.starter {
        Starter::Slurm | Starter::Hydra => read("SLURM_STEP_ID"),
        Starter::Pals => hash_of("PALS_APID"),
        Starter::OpenMpi => hash_of("PMIX_NAMESPACE"),
    });
    let offset = u64::from(job) + launch.map_or(0, u64::from) * PORTS_BETWEEN_STEPS;
    SLURM_PORTS.start + (offset % SLURM_PORTS.len() as u64) as u16
}

fn read<T: FromStr>(variable: &str) -> Option<T> {
    env::var(variable).ok()?.parse().ok()
}
