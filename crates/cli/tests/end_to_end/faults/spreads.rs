//! Jobs of more than 64 processes, whose open rounds the routers carry in one hop.

use rustix::process::Signal;
use serde_json::json;

use super::namespace::{Namespace, both_ways};
use super::solvers::solver;
use super::{Log, TIMEOUT, scratch, wait_for_commit, wait_for_news};
use crate::support::{Process, Running, Scratch, result_bits};

const SOLVE: &str = "solve wide.json -n 70 --json";

/// A folder with the job of [`SOLVE`], and the bits of its result on one machine.
fn prepare(pattern: &str, evaluations: u32) -> (Scratch, String) {
    let scratch = scratch();
    scratch.vary(
        "scatter.json",
        "wide.json",
        json!({"pattern": pattern, "terms": 60_000, "layers": 10, "evaluations": evaluations}),
    );
    let bits = result_bits(&scratch.run(&format!("{SOLVE} --no-commit")).json());
    (scratch, bits)
}

#[test]
fn bits_do_not_depend_on_the_grid_of_routers() {
    for pattern in ["uniform", "zipf"] {
        let (scratch, bits) = prepare(pattern, 1);
        // Past 8 machines routers relay small spreads, and past 64 all.
        for placement in ["--tcp", "--machines 3", "--machines 35", "--machines 66"] {
            assert_eq!(
                result_bits(&scratch.run(&format!("{SOLVE} --no-commit {placement}")).json()),
                bits,
                "{placement}"
            );
        }
    }
}

/// Limits that leave the ranks no boxes.
const LIMITS: [&str; 2] = ["ulimit -f 1000000", "ulimit -v 8000000"];

/// The build's passes are far beyond what a router sends unasked.
#[test]
fn bits_of_large_spreads_depend_neither_on_relays_nor_on_boxes() {
    let scratch = Scratch::new();
    scratch.write("job.json", scratch.run("example ising-200k").stdout);
    scratch.write("wide.json", json!({"kind": "synthetic", "pattern": "uniform", "terms": 2_500_000, "layers": 1, "one_in": 1, "values": "f64"}).to_string());
    for job in ["job.json", "wide.json"] {
        let bits = |(limit, placement)| {
            let arguments = format!("solve {job} -n 70 --json --no-commit {placement}");
            result_bits(&Running::start(&mut scratch.command_after(limit, &arguments)).finish().json())
        };
        let all = [("true", ""), ("true", "--machines 70"), (LIMITS[0], "--machines 3"), (LIMITS[1], "--machines 67")]
            .map(bits);
        assert!(all.iter().all(|bits| *bits == all[0]), "{job}: {all:?}");
    }
}

#[test]
fn a_paused_or_killed_rank_is_named_and_the_job_resumes_from_its_journal() {
    let (scratch, bits) = prepare("uniform", 30);
    for (signal, timeout, fault) in [(Signal::STOP, TIMEOUT, "stopped"), (Signal::KILL, "", "dead")] {
        let mut run = scratch.start_on_leash(&format!("{SOLVE} --machines 3 --commit-every 1 {timeout}"));
        let rank = run.rank(41);
        wait_for_commit(&mut run);
        rank.signal(signal);
        let finished = run.finish();
        Log(&finished.stderr).assert_blames_only(&format!("rank 41 on machine-1 is {fault}"));
        let result = finished.json();
        assert_eq!((result_bits(&result), &result["restarts"]), (bits.clone(), &1.into()));
    }
}

#[test]
fn a_cut_between_two_machines_names_both_though_all_ranks_wait() {
    let (scratch, bits) = prepare("uniform", 30);
    let Some(network) = Namespace::new(&scratch) else { return };
    let mut run = network.start(&format!("{SOLVE} --machines 4 --commit-every 1 {TIMEOUT}"));
    wait_for_commit(&mut run);
    network.cut(&both_ways(&[(1, 2)]));
    wait_for_news(&mut run, "restart 1");
    network.heal();
    let finished = run.finish();
    let message = Log(&finished.stderr).restarts()[0];
    assert_eq!(
        [0, 1, 2, 3].map(|machine| message.contains(&format!("machine-{machine}"))),
        [false, true, true, false],
        "{message}"
    );
    assert_eq!(result_bits(&finished.json()), bits);
}

#[test]
fn a_rank_that_leaves_out_a_round_is_named() {
    let program = solver("spreads::a_rank_that_leaves_out_a_round_is_named", |world| {
        let nothing = hashferry::Records::fixed::<u8>(&[], &[], 1);
        let rounds = if world.rank() == 41 { 1 } else { 2 };
        (0..rounds).try_for_each(|_| world.open_round(nothing, hashferry::Combine::No, |_| Ok(())).map(drop))
    });
    let finished = scratch().run(&format!("run -n 70 --machines 3 {TIMEOUT} --max-restarts 0 {program}"));
    finished.expect(1, &["is deadlocked", "it waits for rank 41, which has finished"]);
}

#[test]
fn a_rank_holds_one_socket_wherever_its_partners_are() {
    let scratch = scratch();
    for options in ["-n 4", "-n 24 --tcp", "-n 70 --machines 5"] {
        let mut run = scratch.start(&format!("solve ising-ring.json --points - --json {options}"));
        assert_eq!(run.next_json()["ready"], true);
        let files = std::fs::read_dir(format!("/proc/{}/fd", run.rank(3).pid)).unwrap();
        let targets = files.map(|file| std::fs::read_link(file.unwrap().path()).unwrap().display().to_string());
        assert_eq!(targets.filter(|target| target.starts_with("socket:")).count(), 1, "{options}");
        run.finish().expect(0, &[]);
    }
}

#[test]
fn restarts_add_nothing_to_an_agent() {
    let program = solver("spreads::restarts_add_nothing_to_an_agent", |world| {
        let hashes: Vec<u32> = (0..200_000_u32).map(|key| key.wrapping_mul(0x9e37_79b9)).collect();
        let values = vec![1_u64; hashes.len()];
        world.open_round(hashferry::Records::fixed(&hashes, &values, 1), hashferry::Combine::No, |_| Ok(()))?;
        world.commit(|_| {}).map(|()| std::thread::sleep(std::time::Duration::MAX))
    });
    let scratch = scratch();
    let mut run = scratch.start(&format!("run -n 66 --machines 3 {program}"));
    let after_attempt = |attempt| {
        super::wait_for_attempt(&mut run, attempt);
        let agents = run.family().into_iter().filter(|process| process.rank.is_none());
        let kib = agents.filter_map(Process::heap_kib).sum();
        run.rank(1).signal(Signal::KILL);
        kib
    };
    let heaps: Vec<u64> = (1..=11).map(after_attempt).collect();
    assert!(heaps.iter().all(|kib| *kib < 2 * heaps[0]), "in KiB: {heaps:?}");
}

#[test]
fn an_agent_gives_back_the_memory_that_its_ranks_no_longer_set_aside() {
    let program = solver("spreads::an_agent_gives_back_the_memory_that_its_ranks_no_longer_set_aside", |world| {
        let hashes: Vec<u32> = (0..65_536_u32).map(|key| key.wrapping_mul(0x9e37_79b9)).collect();
        let values = vec![1_u64; 2 * hashes.len()];
        world.open_round(hashferry::Records::fixed(&hashes, &values, 2), hashferry::Combine::No, |_| Ok(()))?;
        world.release_scratch();
        world.commit(|_| {}).map(|()| std::thread::sleep(std::time::Duration::MAX))
    });
    let scratch = Scratch::new();
    let mut run = Running::start(&mut scratch.command_after(LIMITS[0], &format!("run -n 66 --machines 3 {program}")));
    run.wait_for_log("committed round");
    // Each has held 22 MiB each way.
    let are_small = |run: &Running| {
        let agents = run.family().into_iter().filter(|process| process.rank.is_none());
        agents.filter_map(Process::heap_kib).all(|kib| kib < 8 << 10).then_some(())
    };
    run.wait_for("small agents", are_small);
}

/// Under `--tcp`, ranks and routers use their boxes as they do with a core each.
#[test]
fn an_agent_maps_none_of_its_ranks_frames() {
    let program = solver("spreads::an_agent_maps_none_of_its_ranks_frames", |world| {
        let mut sizes = vec![1 << 20; world.size() as usize];
        world.post(&mut sizes, false)?.send(|_, _| Ok(()))?;
        world.commit(|_| {}).map(|()| std::thread::sleep(std::time::Duration::MAX))
    });
    let scratch = Scratch::new();
    let mut run = scratch.start(&format!("run -n 4 --tcp {program}"));
    run.wait_for_log("committed round");
    let agents = run.family().into_iter().filter(|process| process.rank.is_none());
    let kib = agents.filter_map(Process::shared_kib).max().unwrap();
    assert!(kib < 1024, "an agent has {kib} KiB of shared memory");
}
