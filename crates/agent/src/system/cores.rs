//! The cores that this process may use, and which of them each rank gets.

use std::collections::BTreeMap;
use std::num::NonZero;
use std::path::Path;
use std::{fs, io};

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use serde::{Deserialize, Serialize};

/// Hardware threads, by the kernel's numbers.
pub type Cpus = Vec<usize>;

#[derive(Clone, Serialize, Deserialize)]
pub struct Cores {
    /// Each physical core, in order of socket and NUMA node.
    physical: Vec<Cpus>,
    /// How many threads can run at once. A cgroup's quota may lower it.
    pub parallelism: usize,
}

impl Cores {
    pub fn find() -> Self {
        let allowed = sched_getaffinity(None).unwrap_or_default();
        let cpus = (0..CpuSet::MAX_CPU).filter(|cpu| allowed.is_set(*cpu));
        Self {
            physical: group(cpus, Path::new("/sys/devices/system/cpu")),
            parallelism: std::thread::available_parallelism().map_or(1, NonZero::get),
        }
    }

    /// How many ranks can have so many physical cores each. A rank with one thread makes do with a hardware thread.
    pub fn places(&self, cores_per_rank: usize) -> usize {
        if cores_per_rank == 1 { self.parallelism } else { self.parallelism.min(self.physical.len()) / cores_per_rank }
    }

    /// What each of so many ranks is bound to, if they fit. They are spread evenly, so that all sockets are used.
    pub fn share_out(&self, ranks: usize, cores_per_rank: usize) -> Option<Vec<Cpus>> {
        let threads = || self.physical.iter().flatten().map(|cpu| vec![*cpu]).collect();
        let units = if cores_per_rank == 1 && ranks > self.physical.len() { threads() } else { self.physical.clone() };
        let share = |rank| units[rank * units.len() / ranks..][..cores_per_rank].concat();
        (ranks * cores_per_rank <= units.len()).then(|| (0..ranks).map(share).collect())
    }
}

/// Where the kernel does not say, each thread counts as a core.
fn group(cpus: impl Iterator<Item = usize>, root: &Path) -> Vec<Cpus> {
    let mut cores = BTreeMap::<_, Cpus>::new();
    for cpu in cpus {
        let folder = root.join(format!("cpu{cpu}"));
        let first_number = |name| {
            let text = fs::read_to_string(folder.join("topology").join(name)).ok()?;
            text.split(|letter: char| !letter.is_ascii_digit()).next()?.parse::<usize>().ok()
        };
        let mut entries = fs::read_dir(&folder).into_iter().flatten().flatten();
        let node = entries.find_map(|entry| entry.file_name().to_str()?.strip_prefix("node")?.parse::<usize>().ok());
        let core = first_number("thread_siblings_list").unwrap_or(cpu);
        cores.entry((first_number("physical_package_id"), node, core)).or_default().push(cpu);
    }
    cores.into_values().collect()
}

/// Runs `start` with this thread bound, so that a process that it starts is bound from its first instruction.
pub fn while_bound<T>(cpus: Option<&Cpus>, start: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
    let Some(cpus) = cpus else { return start() };
    let (before, mut only) = (sched_getaffinity(None)?, CpuSet::new());
    cpus.iter().for_each(|cpu| only.set(*cpu));
    sched_setaffinity(None, &only)?;
    let started = start();
    // The caller must hear of its child, whatever becomes of this thread.
    let _ = sched_setaffinity(None, &before);
    started
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Two sockets of four cores with two threads each. The numbers alternate between the sockets.
    fn two_sockets() -> Cores {
        let root = tempfile::tempdir().unwrap();
        for cpu in 0..16 {
            let folder = root.path().join(format!("cpu{cpu}/topology"));
            fs::create_dir_all(&folder).unwrap();
            fs::write(folder.join("physical_package_id"), format!("{}\n", cpu % 2)).unwrap();
            fs::write(folder.join("thread_siblings_list"), format!("{},{}\n", cpu % 8, cpu % 8 + 8)).unwrap();
        }
        Cores { physical: group(0..16, root.path()), parallelism: 16 }
    }

    #[test]
    fn a_rank_gets_whole_cores_of_one_socket_and_both_sockets_are_used() {
        assert_eq!(two_sockets().share_out(2, 2).unwrap(), [[0, 8, 2, 10], [1, 9, 3, 11]]);
        assert_eq!(two_sockets().share_out(2, 1).unwrap(), [[0, 8], [1, 9]]);
    }

    #[test]
    fn ranks_are_bound_whenever_each_has_a_place_and_no_two_share_a_thread() {
        let cores = two_sockets();
        assert_eq!([1, 2, 3, 8, 9].map(|each| cores.places(each)), [16, 4, 2, 1, 0]);
        for (ranks, each) in (1..20).flat_map(|ranks| (1..10).map(move |each| (ranks, each))) {
            let shares = cores.share_out(ranks, each);
            assert_eq!(shares.is_some(), ranks <= cores.places(each));
            let mut cpus = shares.unwrap_or_default().concat();
            cpus.sort_unstable();
            assert!(cpus.is_sorted_by(|a, b| a < b), "{ranks} ranks of {each}");
        }
    }
}
