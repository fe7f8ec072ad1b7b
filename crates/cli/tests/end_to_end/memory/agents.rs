//! Agents and launchers count too: the largest process of all falls with P.

use rustix::process::Signal;
use serde_json::Value;

use super::jobs::synthetic;
use super::{peak_bytes, solve};
use crate::support::{Process, Scratch};

/// Whether a commit falls within a short job depends on the host's load, and it takes an agent's buffers and code.
const SURE_COMMITS: &str = "--commit-interval 1s";

fn agent_kib(result: &Value) -> u64 {
    result["agent_peak_rss_bytes"].as_u64().unwrap() >> 10
}

/// Where the kernel maps code in windows of 64 KiB, an agent has most of the program.
fn can_be_small() -> bool {
    let can = hashferry_control::code::is_mapped_by_page();
    if !can {
        hashferry_testing::skip("agents as small as their ranks, which need userfaultfd from Linux 6.7");
    }
    can
}

/// Takes the results of a doubling series. In the first so many, no agent may be a tenth over the worst rank.
#[track_caller]
fn assert_falls(results: &[Value], with_small_agents: usize) {
    let sizes = Vec::from_iter(results.iter().map(|result| [peak_bytes(result) >> 10, agent_kib(result)]));
    let largest = Vec::from_iter(sizes.iter().map(|[rank, agent]| rank.max(agent)));
    assert!(
        largest.is_sorted_by(|before, after| 4 * *before >= 5 * *after)
            && sizes[..with_small_agents].iter().all(|[rank, agent]| 10 * agent <= 11 * rank),
        "the worst rank and the largest agent, in KiB: {sizes:?}"
    );
}

/// Its ranks have about as many terms as those of `ising-91m` from P = 256 to 1,024. Beyond that, the agent of a test
/// build is at its floor, since it has twice the code of a release's.
#[test]
fn the_largest_process_falls_at_each_doubling() {
    if can_be_small() {
        let job = Scratch::new().run("example ising-10m").json();
        for (ranks, all_machines) in [(16, [2, 4, 8]), (4, [8, 16, 32])] {
            let on = |machines| solve(&job, &format!("-n {} --machines {machines} {SURE_COMMITS}", ranks * machines));
            assert_falls(&all_machines.map(on), 2);
        }
    }
}

#[test]
fn so_it_does_with_one_rank_a_machine_when_the_leader_dies() {
    let scratch = Scratch::new();
    scratch.write("job.json", synthetic("zipf", 4_000_000, 10, 4).to_string());
    let on = |machines: u32| {
        let options = format!("-n {machines} --machines {machines} --commit-every 5");
        let mut run = scratch.start_on_leash(&format!("solve job.json --json {options}"));
        run.hold_after_commit(1);
        agents(&run.family()).find(|agent| agent.machine() == Some(0)).unwrap().signal(Signal::KILL);
        let result = run.finish().json();
        assert_eq!(result["restarts"], 1);
        result
    };
    if can_be_small() {
        assert_falls(&[8, 16, 32].map(on), 3);
    }
}

fn agents(family: &[Process]) -> impl Iterator<Item = Process> {
    family.iter().copied().filter(|process| process.rank.is_none() && process.machine().is_some())
}

/// A pass is 16 MiB on a machine of 16 ranks, and 2 MiB with one rank a machine, where relays pass it on.
#[test]
fn an_agent_holds_no_pass() {
    let scratch = Scratch::new();
    for (processes, machines, terms) in [(80, 5, 5_000_000), (67, 67, 4_000_000)] {
        let [idle_kib, busy_kib] = [1000, terms].map(|terms| {
            scratch.write("job.json", synthetic("uniform", terms, 2, 1).to_string());
            let result =
                scratch.run(&format!("solve job.json --json -n {processes} --machines {machines} --no-commit")).json();
            agent_kib(&result)
        });
        assert!(
            busy_kib <= idle_kib + 2560,
            "on {machines} machines, {busy_kib} KiB beside {idle_kib} with no traffic"
        );
    }
}

/// The leader took over 4 KiB for each machine, and more for each rank that waited.
#[test]
fn the_leader_and_the_launcher_hardly_grow_with_the_machines() {
    let scratch = Scratch::new();
    scratch.write("job.json", synthetic("uniform", 10_000, 20, 5).to_string());
    // The resident peak, and then the heap, of the largest agent and of the launcher.
    let sizes_kib = |machines: u32| {
        let options = format!("-n {machines} --machines {machines} --commit-every 2 --timeout 5min");
        let mut run = scratch.start_on_leash(&format!("solve job.json {options}"));
        run.hold_after_commit(1);
        let family = run.family();
        let sizes = [Process::peak_kib, Process::heap_kib]
            .map(|size| [agents(&family).filter_map(size).max(), size(run.launcher())].map(Option::unwrap));
        run.kill_all();
        sizes.concat()
    };
    let [few, many] = [32, 256].map(sizes_kib);
    // With many machines, an agent also runs more code.
    let most_growth_kib = [1536, 1024, 1024, 1024];
    assert!((0..4).all(|at| many[at] < few[at] + most_growth_kib[at]), "in KiB: {few:?}, then {many:?}");
}
