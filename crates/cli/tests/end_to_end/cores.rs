//! `--cores-per-rank` and `--bind`.

use std::collections::BTreeSet;

use rustix::process::{Pid, Signal};
use rustix::thread::{CpuSet, sched_getaffinity};

use crate::support::{Running, Scratch};

const SERVE: &str = "solve three-qubits.json --points -";

fn cpus(pid: Option<Pid>) -> BTreeSet<usize> {
    let allowed = sched_getaffinity(pid).unwrap();
    (0..CpuSet::MAX_CPU).filter(|cpu| allowed.is_set(*cpu)).collect()
}

fn cpus_of(run: &mut Running, rank: u32) -> BTreeSet<usize> {
    cpus(Pid::from_raw(run.rank(rank).pid))
}

#[test]
fn bound_ranks_share_no_core_before_or_after_a_restart() {
    if cpus(None).len() < 2 {
        return hashferry_testing::skip("binding, which needs two cores");
    }
    for machines in ["", "--machines 2"] {
        let scratch = Scratch::new();
        let mut run = scratch.start(&format!("{SERVE} -n 2 --bind {machines}"));
        run.next_json();
        let before = [0, 1].map(|rank| cpus_of(&mut run, rank));
        assert!(before[0].is_disjoint(&before[1]), "{before:?}");
        run.rank(1).signal(Signal::KILL);
        run.wait_for_log("resumed from");
        assert_eq!([0, 1].map(|rank| cpus_of(&mut run, rank)), before);
        run.finish().expect(0, &[]);
    }
}

#[test]
fn ranks_that_cannot_have_their_cores_are_not_bound_and_keep_their_number_of_threads() {
    let scratch = Scratch::new();
    let shell = "unset OMP_NUM_THREADS; export RAYON_NUM_THREADS=3";
    let mut run =
        Running::start(&mut scratch.command_after(shell, &format!("{SERVE} -n 2 --bind --cores-per-rank 999")));
    run.next_json();
    assert_eq!(cpus_of(&mut run, 1), cpus(None));
    let variables = std::fs::read_to_string(format!("/proc/{}/environ", run.rank(1).pid)).unwrap();
    for wanted in ["OMP_NUM_THREADS=999", "RAYON_NUM_THREADS=3"] {
        assert!(variables.split('\0').any(|variable| variable == wanted), "{wanted}");
    }
    run.finish().expect(0, &["too few cores to give 2 ranks 999 each"]);
}
