//! Racks, spares, and hosts that the job does without though they live.

use std::fs::File;
use std::io;

use rustix::process::Signal;

use super::machines::Cluster;
use super::namespace::Namespace;
use super::rebuilds::{POINT, ask};
use super::{LOAD, Log, TIMEOUT, assert_resumed, signal_all, wait_for_attempt, wait_for_commit};
use crate::support::{Cgroup, Finished, Port, Process, Running, Scratch, folder_in_memory, result_bits};

impl Cluster {
    pub fn ranks_on(&self, machine: usize) -> Vec<u32> {
        let processes = self.runs[machine].iter().flat_map(Running::family);
        let mut ranks: Vec<_> = processes.filter_map(|process| process.rank).collect();
        ranks.sort_unstable();
        ranks
    }

    pub fn destroy_at_once(&mut self, machines: [usize; 2]) {
        let runs = machines.iter().flat_map(|machine| &self.runs[*machine]);
        signal_all(&runs.flat_map(Running::processes).collect::<Vec<_>>(), Signal::STOP);
        machines.into_iter().for_each(|machine| self.destroy(machine));
    }
}

#[test]
fn two_neighbours_are_lost_at_once_with_their_disks() {
    let mut cluster = Cluster::start(6, &format!("{TIMEOUT} --max-restarts 2"));
    cluster.destroy_at_once([2, 3]);
    let log = cluster.assert_unharmed();
    assert!(log.contains("take over the ranks of 127.0.1.3, 127.0.1.4"), "{log}");
}

#[test]
fn so_is_a_rack_whose_hosts_are_half_the_list_apart() {
    let mut cluster = Cluster::new(None, 6, &format!("{TIMEOUT} --max-restarts 2"));
    cluster
        .scratch
        .write("hosts", (1..=6).map(|host| format!("127.0.1.{host} rack={}\n", host % 3)).collect::<String>());
    cluster.command = cluster.command.replace("--hosts 127.0.1.[1-6]", "--hostfile hosts");
    cluster.launch();
    cluster.destroy_at_once([0, 3]);
    let log = cluster.assert_unharmed();
    assert!(log.contains("take over the ranks of 127.0.1.1, 127.0.1.4"), "{log}");
}

#[test]
fn and_so_is_a_switch_of_slurms_topology() {
    let mut cluster = Cluster::new(None, 6, &format!("{TIMEOUT} --max-restarts 2"));
    for machine in 0..6 {
        let switch = machine % 3;
        let task = format!(
            "export SLURM_STEP_NUM_TASKS=6 SLURM_PROCID={machine} SLURM_TOPOLOGY_ADDR=top.s{switch}.n{machine}.site \
             SLURM_TOPOLOGY_ADDR_PATTERN=switch.switch.node"
        );
        let solve = format!("{} --machine {machine} --dir disk-{machine}", cluster.command);
        cluster.runs[machine] = Some(Running::start(&mut cluster.scratch.command_after(&task, &solve)));
    }
    wait_for_commit(cluster.runs[0].as_mut().unwrap());
    cluster.destroy_at_once([1, 4]);
    assert_resumed(cluster.finish().swap_remove(0), 1);
}

#[test]
fn and_so_is_a_host_that_is_listed_under_two_names_half_the_list_apart() {
    let mut cluster = Cluster::new(None, 6, &format!("{TIMEOUT} --max-restarts 2"));
    for machine in 0..6 {
        let solve = format!("{} --machine {machine} --dir disk-{}", cluster.command, machine % 3);
        cluster.runs[machine] = Some(cluster.scratch.start(&solve));
    }
    wait_for_commit(cluster.witness());
    let twins = [1, 4].iter().flat_map(|machine| &cluster.runs[*machine]);
    signal_all(&twins.flat_map(Running::processes).collect::<Vec<_>>(), Signal::STOP);
    [1, 4].into_iter().for_each(|machine| cluster.kill(machine));
    let log = cluster.assert_unharmed();
    assert!(!log.contains("builds again"), "{log}");
}

#[test]
fn a_spare_runs_no_rank_until_it_takes_the_place_of_a_lost_host() {
    let mut cluster = Cluster::start(3, &format!("{TIMEOUT} --spares 1"));
    assert!(cluster.ranks_on(2).is_empty());
    cluster.destroy(0);
    wait_for_attempt(cluster.witness(), 2);
    assert_eq!(cluster.ranks_on(2), [0, 1, 2, 3]);
    cluster.assert_unharmed();
}

#[test]
fn plan_counts_on_no_spare_and_knows_what_a_small_rack_must_keep() {
    let scratch = super::scratch();
    scratch.vary("shifts.json", "job.json", serde_json::json!({"terms": 4_000_000}));
    scratch.write("hosts", "a[1-6] rack=a\nb[1-2] rack=b");
    let plan = |hosts: &str| scratch.json(&format!("plan job.json -n 16 {hosts}"));
    let [four, spared, eight, racked] =
        ["--hosts n[1-4]", "--hosts n[1-8] --spares 4", "--hosts n[1-8]", "--hostfile hosts"].map(plan);
    assert!(
        ["disk_bytes", "agent_files"].iter().all(|field| four[field] == spared[field] && four[field] != eight[field])
    );
    assert_eq!(racked["disk_bytes"], four["disk_bytes"]);
    scratch.run("plan job.json -n 16 --hosts a,b --spares 2").expect(2, &["--spares 2 leaves none"]);
}

#[test]
fn plan_says_how_many_losses_the_job_survives() {
    let scratch = super::scratch();
    scratch.vary("shifts.json", "job.json", serde_json::json!({"terms": 10_000_000}));
    let plan = |hosts: &str| format!("plan job.json -n 18 --hosts {hosts}");
    for (hosts, losses) in [("n[1-9]", 4), ("n[1-8]", 3), ("n[1-9] --no-commit", 0)] {
        assert_eq!(scratch.json(&plan(hosts))["losses_survived"], losses);
    }
    // Each host has room for three ranks, so it takes six.
    let need_bytes = scratch.json(&plan("n[1-9]"))["peak_rss_bytes"].as_u64().unwrap();
    let Some(host) = host_with(need_bytes * 7 / 2) else { return };
    assert_eq!(host.run(&scratch, &plan("n[1-9] --json")).json()["losses_survived"], 3);
}

/// A cgroup that leaves about so much to the ranks, beside 13 MiB for the agent and 2 that the launcher holds.
fn host_with(room_bytes: u64) -> Option<Cgroup> {
    let limit = ((room_bytes + (15 << 20)) * 32 / 31).to_string();
    Cgroup::new("memory", [("memory.limit_in_bytes", &limit), ("memory.max", &limit)])
}

/// Solves `job.json` at P = 8 on two hosts with room for so many ranks, after a line of shell on each.
fn solve_with_rooms(scratch: &Scratch, ranks: [u64; 2], shell: &str, dir: &str) -> Option<[Finished; 2]> {
    let (port, need_bytes) = (Port::claim(), scratch.json("plan job.json -n 8")["peak_rss_bytes"].as_u64().unwrap());
    let [small, large] = ranks.map(|ranks| host_with(ranks * need_bytes + need_bytes / 2));
    let (small, large) = (small?, large?);
    let hosts = [(0, &small), (1, &large)].map(|(machine, host)| {
        let enter = format!("{shell}; echo $$ > {} || exit", host.path("cgroup.procs").display());
        let place = format!("--hosts 127.0.1.[1-2] --port {port} --machine {machine} --dir {dir}-{machine}");
        let mut solve = scratch.command_after(&enter, &format!("solve job.json -n 8 --json {place}"));
        Running::start(solve.env("HASHFERRY_SECRET", "a secret of the tests"))
    });
    Some(hosts.map(Running::finish))
}

fn scratch_with_large_job() -> Scratch {
    let scratch = super::scratch();
    scratch.vary("shifts.json", "job.json", serde_json::json!({"terms": 2_000_000}));
    scratch
}

#[track_caller]
fn assert_refused_at_the_start(hosts: Option<[Finished; 2]>, words: &[&str]) {
    for finished in hosts.into_iter().flatten() {
        assert!(!finished.expect(3, words).stderr.contains("started"));
    }
}

#[test]
fn a_small_host_has_a_job_refused_only_if_all_together_are_too_small() {
    let scratch = scratch_with_large_job();
    let right = result_bits(&scratch.json("solve job.json -n 8 --no-commit"));
    for finished in solve_with_rooms(&scratch, [2, 6], ":", "enough").into_iter().flatten() {
        assert_eq!(result_bits(&finished.json()), right);
    }
    assert_refused_at_the_start(solve_with_rooms(&scratch, [2, 5], ":", "short"), &["does not fit in memory"]);
}

#[test]
fn a_small_host_is_not_given_its_partners_copies_to_hold_in_memory() {
    let (scratch, Some(folder)) = (scratch_with_large_job(), folder_in_memory()) else { return };
    let dir = folder.path().join("state").display().to_string();
    assert_refused_at_the_start(solve_with_rooms(&scratch, [1, 80], ":", &dir), &["does not fit", "held in memory"]);
}

#[test]
fn a_large_host_that_lacks_the_files_for_its_extra_ranks_has_the_job_refused() {
    let (scratch, limit) = (scratch_with_large_job(), hashferry_agent::open_files_needed(5));
    let hosts = solve_with_rooms(&scratch, [2, 6], &format!("ulimit -n {limit}"), "state");
    assert_refused_at_the_start(hosts, &["6 ranks need", "open files"]);
}

#[test]
fn a_job_whose_spares_stay_idle_ends_and_resumes_with_the_same_bits() {
    let scratch = super::scratch();
    let bits = |options| result_bits(&scratch.json(&format!("solve ising-ring.json -n 3 {options}")));
    let [plain, spared, again] =
        ["", "--machines 5 --spares 2 --dir state --trace trace", "--machines 5 --spares 3 --dir state"].map(bits);
    assert!(plain == spared && plain == again);
}

#[test]
fn a_host_whose_ranks_keep_dying_is_left_out() {
    let mut cluster = Cluster::start(4, "");
    let sick = cluster.runs[1].take().unwrap();
    cluster.witness().wait_for("the notice", |run| {
        sick.family().iter().filter(|process| process.rank.is_some()).for_each(|rank| rank.signal(Signal::KILL));
        run.stderr().contains("127.0.1.2 is left out: its ranks keep dying").then_some(())
    });
    cluster.runs[1] = Some(sick);
    let log = cluster.assert_unharmed();
    assert!(Log(&log).restarts().iter().all(|restart| restart.contains("on 127.0.1.2 is dead")), "{log}");
}

#[test]
fn so_is_one_whose_disk_is_full_even_if_it_leads() {
    for sick in [0, 2] {
        let scratch = super::scratch();
        let Some(mounts) = Namespace::new(&scratch) else { return };
        mounts.run(&format!("mkdir disk-{sick} && mount -t tmpfs -o size=32m small disk-{sick}"));
        let start = |machine| {
            let place = format!("--hosts 127.0.0.[1-4] --port 7431 --machine {machine} --dir disk-{machine}/state");
            mounts.start_after("export HASHFERRY_SECRET='a secret of the tests'", &format!("{LOAD} {place}"))
        };
        let mut hosts: Vec<_> = (0..4).map(start).collect();
        wait_for_commit(&mut hosts[3]);
        // The job frees old files as it goes, so the disk is topped up until it has noticed.
        let mut ballast = File::create(mounts.path(&format!("disk-{sick}/ballast"))).unwrap();
        hosts[3].wait_for("the notice", |run| {
            assert_eq!(io::copy(&mut io::repeat(1), &mut ballast).unwrap_err().kind(), io::ErrorKind::StorageFull);
            run.stderr().contains(&format!("127.0.0.{} is left out", sick + 1)).then_some(())
        });
        hosts.into_iter().for_each(|host| assert_resumed(host.finish().expect(0, &["No space left on device"]), 1));
    }
}

#[test]
fn it_gets_its_ranks_back_once_the_disk_has_room() {
    assert_returns_once_the_disk_has_room(2, |_, _| {});
}

#[test]
fn so_it_does_if_it_leads_and_reads_the_points() {
    assert_returns_once_the_disk_has_room(0, |_, _| {});
}

#[test]
fn and_if_the_disk_fails_again_as_its_agent_starts_afresh() {
    assert_returns_once_the_disk_has_room(0, |mounts, reader| {
        // Only an agent that starts looks for folders to inherit, and it cannot lock this one.
        mounts.run("mkdir -p -m 700 disk-0/state/machine-3 disk-0/state/machine-3/lock");
        reader.wait_for_log("the disk has failed again");
        assert!(ask(reader, "[0.5, 0.6]").to_string().contains("value"));
        mounts.run("rm -r disk-0/state/machine-3");
    });
}

/// Frees that disk again, and returns the answer at [`POINT`].
pub fn fill_until_left_out(mounts: &Namespace, reader: &mut Running, sick: usize) -> serde_json::Value {
    assert_eq!(reader.next_json()["ready"], true);
    let answer = ask(reader, POINT);
    let mut ballast = File::create(mounts.path(&format!("disk-{sick}/ballast"))).unwrap();
    while !reader.stderr().contains(&format!("127.0.0.{} is left out", sick + 1)) {
        assert_eq!(io::copy(&mut io::repeat(1), &mut ballast).unwrap_err().kind(), io::ErrorKind::StorageFull);
        ask(reader, "[0.3, 0.4]");
        assert_eq!(ask(reader, POINT), answer);
    }
    assert!(reader.stderr().contains("the disk is full"), "{}", reader.stderr());
    ballast.set_len(0).unwrap();
    answer
}

fn assert_returns_once_the_disk_has_room(sick: usize, meanwhile: fn(&Namespace, &mut Running)) {
    let scratch = super::scratch();
    let Some(mounts) = Namespace::new(&scratch) else { return };
    mounts.run(&format!("mkdir disk-{sick} && mount -t tmpfs -o size=32m small disk-{sick}"));
    let mut hosts = [0, 1, 2].map(|machine| {
        let place = format!("--hosts 127.0.0.[1-3] --port 7431 --machine {machine} --dir disk-{machine}/state");
        let solve = format!("solve ising-ring.json -n 3 --points - --timeout 1s {place}");
        mounts.start_after("export HASHFERRY_SECRET='a secret of the tests'", &solve)
    });
    let answer = fill_until_left_out(&mounts, &mut hosts[0], sick);
    meanwhile(&mounts, &mut hosts[0]);
    wait_for_attempt(&mut hosts[0], 3);
    hosts[sick].rank(sick as u32);
    assert_eq!(ask(&mut hosts[0], POINT), answer);
    hosts.into_iter().for_each(|host| drop(host.finish().expect(0, &[])));
}

#[test]
fn a_host_is_drained_with_no_restart_and_its_disk_is_then_not_needed() {
    for drained in [0, 1] {
        let mut cluster = Cluster::start(3, "");
        // The job must not end before the agent has heard the call.
        let held = cluster.witness().rank(7);
        held.signal(Signal::STOP);
        let drain = cluster.scratch.start(&format!("drain --dir disk-{drained}"));
        cluster.witness().wait_for_log("asks to leave");
        held.signal(Signal::CONT);
        drain.finish().expect(0, &["has left the job"]);
        cluster.runs[drained].take().unwrap().finish().expect(75, &["has been drained"]);
        cluster.scratch.run(&format!("drain --dir disk-{drained}")).expect(2, &["has no part in a job"]);
        std::fs::remove_dir_all(cluster.scratch.path(&format!("disk-{drained}"))).unwrap();
        let log = cluster.assert_unharmed();
        assert!(Log(&log).restarts().is_empty(), "{log}");
    }
}

#[test]
fn a_drained_task_of_mpirun_does_not_fail_and_another_prints_the_result() {
    let mut cluster = Cluster::new(None, 3, "");
    for machine in 0..3 {
        let mut task = cluster.scratch.command(&format!("{} --dir disk-{machine}", cluster.command));
        task.env("OMPI_COMM_WORLD_RANK", machine.to_string()).env("OMPI_COMM_WORLD_SIZE", "3");
        cluster.runs[machine] = Some(Running::start(&mut task));
    }
    let mut first = cluster.runs[0].take().unwrap();
    wait_for_commit(&mut first);
    let held = cluster.witness().rank(7);
    held.signal(Signal::STOP);
    let drain = cluster.scratch.start("drain --dir disk-0");
    first.wait_for_log("asks to leave");
    held.signal(Signal::CONT);
    drain.finish().expect(0, &["has left the job"]);
    assert_eq!(first.finish().expect(0, &["has been drained"]).stdout, "");
    let mut others = cluster.finish();
    assert_eq!(others.remove(1).expect(0, &[]).stdout, "");
    assert_resumed(others.remove(0), 1);
}

#[test]
fn one_of_two_is_not_drained() {
    let mut cluster = Cluster::start(2, "");
    let held = cluster.witness().rank(7);
    held.signal(Signal::STOP);
    cluster.scratch.run("drain --dir disk-0").expect(1, &["cannot do without this host", "no majority"]);
    held.signal(Signal::CONT);
    cluster.finish().into_iter().for_each(|host| assert_eq!(super::assert_unharmed(host)["restarts"], 0));
}

#[test]
fn a_drain_is_refused_if_the_others_lack_the_files_for_its_ranks() {
    let (mut cluster, limit) = (Cluster::new(None, 4, TIMEOUT), hashferry_agent::open_files_needed(2));
    cluster.command = cluster.command.replace(LOAD, "solve ising-ring.json -n 8 --points -");
    for machine in 0..4 {
        let solve = format!("{} --machine {machine} --dir disk-{machine}", cluster.command);
        let mut solve = cluster.scratch.command_after(&format!("ulimit -n {limit}"), &solve);
        cluster.runs[machine] = Some(Running::start(&mut solve));
    }
    cluster.reader().next_json();
    cluster.scratch.run("drain --dir disk-2").expect(1, &["open files"]);
    ask(cluster.reader(), POINT);
}

#[test]
fn and_while_other_programs_have_taken_their_memory() {
    let scratch = super::scratch();
    let Some(mounts) = Namespace::new(&scratch) else { return };
    let leave_free = |kib: u64| mounts.run(&format!("echo 'MemAvailable: {kib} kB' > meminfo"));
    leave_free(1 << 20);
    mounts.run("mount --bind meminfo /proc/meminfo");
    scratch.write("secret", "a secret of the tests");
    let solve = "solve ising-ring.json -n 3 --points - --hosts 127.0.0.[1-3] --port 7431 --secret-file secret";
    let mut hosts = [0, 1, 2].map(|machine| mounts.start(&format!("{solve} --machine {machine} --dir disk-{machine}")));
    hosts[0].next_json();
    leave_free(1);
    mounts.start("drain --dir disk-2").finish().expect(1, &["too little memory"]);
    leave_free(1 << 20);
    let answer = ask(&mut hosts[0], POINT);
    mounts.start("drain --dir disk-2").finish().expect(0, &["has left the job"]);
    assert_eq!(ask(&mut hosts[0], POINT), answer);
}

const TOO_LITTLE: &str = "the others have too little memory";

/// The host comes back once the others wait for it.
fn lose_a_host_in_a_ladder(rungs: usize) {
    harm_a_host_in_a_ladder(rungs, |first, third, start_again| {
        third.crash();
        first.wait_for_log(TOO_LITTLE);
        Some(start_again(53_000))
    });
}

/// Runs a ladder on three hosts that have room for one rank's `--memory` each, and harms one after so many rungs. The
/// answer must be that of an undisturbed ladder.
fn harm_a_host_in_a_ladder(
    rungs: usize,
    harm: impl FnOnce(&mut Running, &mut Running, &dyn Fn(u64) -> Running) -> Option<Running>,
) {
    let scratch = crate::fit::quench(16, 9, serde_json::json!({"errors": false}));
    let Some(mounts) = Namespace::new(&scratch) else { return };
    mounts.run("echo 'MemAvailable: 53000 kB' > meminfo && mount --bind meminfo /proc/meminfo");
    let solve = "solve job.json -n 3 --fit --memory 28MiB --commit-every 4 --json";
    scratch.write("secret", "a secret of the tests");
    let on = |machine: u16| {
        format!(
            "{solve} --hosts 127.0.0.[1-3] --port 7431 --secret-file secret --machine {machine} --dir disk-{machine}"
        )
    };
    let (mut first, _second, mut third) = (mounts.start(&on(0)), mounts.start(&on(1)), mounts.start_on_leash(&on(2)));
    third.wait_for("the rungs", |_| (first.stderr().matches("% of the memory").count() >= rungs).then_some(()));
    let start_again = |free_kib: u64| {
        mounts.run(&format!("echo 'MemAvailable: {free_kib} kB' > meminfo"));
        mounts.start(&on(2))
    };
    let _third = harm(&mut first, &mut third, &start_again);
    assert_eq!(result_bits(&first.finish().json()), result_bits(&scratch.run(solve).json()), "another answer");
}

#[test]
#[should_panic = "another answer"]
fn known_issue_a_ladder_with_no_given_memory_keeps_its_bits_whatever_is_free() {
    let scratch = crate::fit::quench(16, 9, serde_json::json!({"errors": false}));
    let mounts = Namespace::new(&scratch).expect("it takes a namespace to show another answer");
    mounts.run("touch meminfo && mount --bind meminfo /proc/meminfo");
    let [less, more] = [32_000, 40_000].map(|free_kib| {
        mounts.run(&format!("echo 'MemAvailable: {free_kib} kB' > meminfo"));
        result_bits(&mounts.start("solve job.json -n 1 --fit --json").finish().json())
    });
    assert_eq!(less, more, "another answer");
}

#[test]
fn a_ladder_keeps_its_bits_through_a_host_that_is_lost_early() {
    lose_a_host_in_a_ladder(1);
}

#[test]
fn a_ladder_keeps_its_bits_through_a_host_that_is_lost_late() {
    lose_a_host_in_a_ladder(7);
}

#[test]
fn a_ladder_keeps_its_bits_through_a_host_whose_ranks_keep_dying() {
    harm_a_host_in_a_ladder(1, |first, third, _| {
        first.wait_for("that it is left out", |first| {
            let is_left_out = first.stderr().contains("its ranks keep dying");
            let ranks = third.family().into_iter().filter(|process| process.rank.is_some() && !is_left_out);
            signal_all(&Vec::from_iter(ranks), Signal::KILL);
            is_left_out.then_some(())
        });
        third.let_go();
        None
    });
}

#[test]
fn a_ladder_keeps_its_bits_if_a_smaller_host_replaces_a_lost_one() {
    harm_a_host_in_a_ladder(1, |first, third, start_again| {
        third.crash();
        first.wait_for_log(TOO_LITTLE);
        let (seen, mut smaller) = (first.stderr().len(), start_again(38_000));
        first.wait_for("the smaller host's name", |first| {
            let log = &first.stderr()[seen..];
            assert!(!log.contains("% of the memory"), "a rung has run on less: {log}");
            log.contains("127.0.0.3 has too little memory").then_some(())
        });
        smaller.crash();
        Some(start_again(53_000))
    });
}

#[test]
fn a_ladder_is_refused_a_budget_that_its_hosts_lack_unless_it_has_ended() {
    let scratch = crate::fit::quench(8, 3, serde_json::json!({"min_coefficient": 1e-2}));
    let Some(mounts) = Namespace::new(&scratch) else { return };
    mounts.run("echo 'MemAvailable: 53000 kB' > meminfo && mount --bind meminfo /proc/meminfo");
    let solve = |options: &str| mounts.start(&format!("solve job.json -n 1 --fit --json {options}")).finish();
    let refusal = ["cut-offs follow from its --memory", "Give a smaller --memory"];
    solve("--dir state --memory 1GiB").expect(3, &refusal);
    solve("--memory 1GiB --within 1h").expect(0, &[]);
    let fitted = result_bits(&solve("--dir state --memory 28MiB").json());
    assert_eq!(result_bits(&solve("--dir state --memory 1GiB").json()), fitted);

    let start = |machine| {
        let place = format!("--hosts 127.0.0.[1-2] --port 7431 --machine {machine} --dir disk-{machine}");
        let solve = format!("solve job.json -n 2 --fit --memory 1GiB {place}");
        mounts.start_after("export HASHFERRY_SECRET='a secret of the tests'", &solve)
    };
    [0, 1].map(start).into_iter().for_each(|host| drop(host.finish().expect(3, &refusal)));
}

#[test]
fn a_host_that_lacks_disk_is_not_said_to_lack_memory() {
    let scratch = super::scratch();
    let Some(mounts) = Namespace::new(&scratch) else { return };
    mounts.run("mkdir disk-1 && mount -t tmpfs -o size=64k small disk-1");
    let start = |machine| {
        let place = format!("--hosts 127.0.0.[1-2] --port 7431 --machine {machine} --dir disk-{machine}/state");
        let solve = format!("solve ising-ring.json -n 2 {TIMEOUT} {place}");
        mounts.start_after("export HASHFERRY_SECRET='a secret of the tests'", &solve)
    };
    let mut sound = start(0);
    sound.wait_for_log("waiting");
    start(1).finish().expect(3, &["too little disk"]);
    let log = sound.finish().expect(3, &["too little disk"]).stderr;
    assert!(!log.contains("does not fit in memory"), "{log}");
}

#[test]
fn status_does_not_take_a_folder_that_cannot_be_read_for_an_empty_one() {
    let scratch = Scratch::new();
    std::fs::create_dir_all(scratch.path("state/machine-0/ledger")).unwrap();
    scratch.run("status --dir state").expect(1, &["machine-0/ledger could not be read"]);
}

/// The log of a coarse job on three machines, which answers a point before and after a process is killed.
fn log_after_a_kill(victim: impl Fn(&mut Running) -> Process) -> String {
    let scratch = super::scratch();
    scratch.vary("ising-ring.json", "job.json", serde_json::json!({"min_coefficient": 0.3}));
    let mut run = scratch.start("solve job.json -n 3 --machines 3 --points - --dir state");
    run.next_json();
    ask(&mut run, POINT);
    victim(&mut run).signal(Signal::KILL);
    run.wait_for_log("restart 1");
    ask(&mut run, "[0.3, 0.2]");
    run.finish().expect(0, &[]).stderr
}

#[test]
fn a_restart_does_not_repeat_a_warning() {
    let log = log_after_a_kill(|run| run.rank(1));
    assert_eq!(log.matches("warning: the accuracy is unknown").count(), 1, "{log}");
}

#[test]
fn a_job_is_not_counted_again_when_rank_0_gets_another_agent() {
    let log = log_after_a_kill(|run| run.processes().into_iter().find(|it| it.machine() == Some(0)).unwrap());
    assert_eq!(log.matches("counting the job").count(), 1, "it was counted again: {log}");
}
