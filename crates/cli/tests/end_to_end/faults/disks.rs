//! Disks that fill up, and files that are torn, cut short or flipped.

use std::fs::{self, File};
use std::io;

use rustix::process::Signal;
use serde_json::json;

use super::namespace::Namespace;
use super::{
    LOAD, Log, assert_resumed, assert_unharmed, copy_folder, damage, flip_bits, kill_everything, scratch, start_load,
    wait_for_commit,
};
use crate::support::{Finished, rehearse, result_bits};

#[test]
fn a_full_disk_is_named_and_the_previous_commit_resumes() {
    let scratch = scratch();
    let Some(mounts) = Namespace::new(&scratch) else { return };
    mounts.run("mkdir -p state/machine-1 && mount -t tmpfs -o size=32m small state/machine-1");
    let (command, ballast) = (format!("{LOAD} --machines 3 --dir state"), mounts.path("state/machine-1/ballast"));
    let mut run = mounts.start(&command);
    wait_for_commit(&mut run);
    // The job frees old files as it goes, so the disk is topped up until it has noticed.
    let mut file = File::create(&ballast).unwrap();
    run.wait_for("the error", |run| {
        assert_eq!(io::copy(&mut io::repeat(1), &mut file).unwrap_err().kind(), io::ErrorKind::StorageFull);
        run.stderr().contains("error: ").then_some(())
    });
    let told = ["on machine-1, ", "state/machine-1/", "No space left on device"];
    let log = run.finish().expect(75, &told).stderr;
    // A launch on a disk that is still full spoils nothing either.
    mounts.start(&command).finish().expect(75, &told);
    file.set_len(0).unwrap();
    assert_resumed(mounts.start(&command).finish(), Log(&log).committed_round());
}

#[test]
fn a_launch_that_was_killed_with_no_room_for_an_empty_file_frees_its_garbage() {
    let scratch = scratch();
    let Some(mounts) = Namespace::new(&scratch) else { return };
    mounts.run("mkdir state && mount -t tmpfs -o size=64m,nr_inodes=100,mode=700 small state");
    let command = format!("{LOAD} --dir state");
    let mut run = mounts.start_on_leash(&command);
    wait_for_commit(&mut run);
    let reported = Log(&kill_everything(run)).committed_round();
    // As if it had begun these files for cuts that it never made.
    let garbage = |number| File::create(mounts.path(&format!("state/machine-0/data-1-{number}")));
    assert_eq!((1000..).find_map(|number| garbage(number).err()).unwrap().kind(), io::ErrorKind::StorageFull);
    assert_resumed(mounts.start(&command).finish(), reported);
}

#[test]
fn a_launch_frees_garbage_before_it_adds_the_files_that_an_old_folder_lacks() {
    let scratch = scratch();
    let Some(mounts) = Namespace::new(&scratch) else { return };
    mounts.run("mkdir state && mount -t tmpfs -o size=64m,mode=700 small state");
    let command = format!("{LOAD} --dir state");
    let mut run = mounts.start_on_leash(&command);
    wait_for_commit(&mut run);
    let reported = Log(&kill_everything(run)).committed_round();
    mounts.run("cd state/machine-0 && rm ledger-writes-* && ! cat /dev/zero > data-1-1000");
    assert_resumed(mounts.start(&command).finish(), reported);
}

#[test]
fn a_first_build_asks_for_the_disk_that_it_uses_and_finishes_on_that() {
    let scratch = scratch();
    let Some(mounts) = Namespace::new(&scratch) else { return };
    scratch.write("job.json", scratch.run("example ising-1m").stdout);
    let asked_bytes = scratch.json("plan job.json -n 2 --count count")["least_disk_bytes"].as_u64().unwrap();
    mounts.run(&format!("mkdir state && mount -t tmpfs -o size={} small state", asked_bytes + (64 << 10)));
    let whole = rehearse(&scratch, "-n 2", "whole", 0).unwrap();
    // It asks for no more than two commits from within an evaluation.
    let trace = fs::read_to_string(scratch.path("whole-traces/0")).unwrap();
    let in_evaluation = trace.lines().position(|line| line.contains("replay inputs")).unwrap();
    assert!(rehearse(&scratch, "-n 2", "cut", in_evaluation + 1).is_none());
    let files = fs::read_dir(scratch.path("cut/machine-0")).unwrap();
    let commit_bytes: u64 = files.map(|file| file.unwrap().metadata().unwrap().len()).sum();
    assert!(asked_bytes <= 2 * commit_bytes, "it asked for {asked_bytes}, and a commit has {commit_bytes}");
    for (folder, options) in [("state/counted", "--count count"), ("state/first", "")] {
        let mut run = mounts.start_on_leash(&format!("solve job.json -n 2 --dir {folder} --json {options}"));
        // After a failure, cuts come soon and often.
        run.wait_for_log("started");
        run.rank(1).signal(Signal::KILL);
        assert_eq!(result_bits(&run.finish().json()), result_bits(&whole));
        mounts.run(&format!("rm -r {folder}"));
    }
}

#[test]
fn more_ranks_ask_for_no_less_disk_for_the_same_terms() {
    let scratch = scratch();
    scratch.write("job.json", scratch.run("example ising-1m").stdout);
    let asked_bytes = |processes: u32| {
        scratch.json(&format!("plan job.json -n {processes} --count count-{processes}"))["disk_bytes"].as_u64().unwrap()
    };
    let [few, many] = [2, 8].map(asked_bytes);
    assert!(many >= few, "{many} for 8 ranks, and {few} for 2");
}

/// A restart may cut there, before the ranks have shown that they build.
#[test]
fn a_wide_observable_asks_for_the_disk_of_its_first_safe_point_beside_the_plan() {
    let scratch = scratch();
    let triples = (0..100).flat_map(|a| (0..a).flat_map(move |b| (0..b).map(move |c| format!("Z{a} Z{b} Z{c}"))));
    let observable: Vec<_> = triples.map(|pauli| json!({"pauli": pauli, "coefficient": 1.0})).collect();
    let gates: Vec<_> = (0..20).map(|gate| json!({"pauli": format!("X{}", gate % 10 * 10), "parameter": 0})).collect();
    let job = json!({"kind": "pauli", "qubits": 100, "observable": observable, "gates": gates, "parameters": [0.4]});
    scratch.write("job.json", job.to_string());
    let bytes = |command: &str| scratch.json(command)["disk_bytes"].as_u64().unwrap();
    assert!(rehearse(&scratch, "-n 1", "first", 1).is_none() && rehearse(&scratch, "-n 1", "whole", 0).is_some());
    let (asked_bytes, first_bytes) = (bytes("plan job.json -n 1 --count count"), bytes("status --dir first"));
    // A cut within an evaluation has the plan, and a number for each term.
    let last_bytes = bytes("status --dir whole") + 8 * observable.len() as u64;
    assert!(asked_bytes >= first_bytes + last_bytes, "{asked_bytes} for {first_bytes} and {last_bytes}");
}

#[test]
fn a_job_asks_for_the_disk_of_every_cut_that_it_cannot_leave_out() {
    let scratch = scratch();
    let Some(mounts) = Namespace::new(&scratch) else { return };
    // Of its 2^17 terms, one reaches the value. So its plan is next to nothing beside its build.
    let kicks: Vec<_> = (0..17).map(|qubit| json!({"pauli": format!("X{qubit}"), "parameter": 0})).collect();
    let all_z: Vec<_> = (0..17).map(|qubit| format!("Z{qubit}")).collect();
    let observable = json!([{"pauli": all_z.join(" "), "coefficient": 1.0}]);
    let job = json!({"kind": "pauli", "qubits": 17, "observable": observable, "gates": kicks, "parameters": [0.4]});
    scratch.write("job.json", job.to_string());
    scratch.vary("job.json", "checked.json", json!({"check": true}));
    scratch.vary("job.json", "afresh.json", json!({"gradient": false}));
    let asked_bytes = |job: &str| scratch.json(&format!("plan {job} -n 2"))["least_disk_bytes"].as_u64().unwrap();
    let (plan_bytes, terms_bytes) = (asked_bytes("job.json --count count"), asked_bytes("afresh.json"));
    assert!(2 * plan_bytes < terms_bytes && terms_bytes <= asked_bytes("checked.json"), "{plan_bytes}, {terms_bytes}");
    // It is the build that needs the room, and not the 4 MiB that any folder is given at this pace.
    assert!(asked_bytes("job.json --count count --commit-every 1") > 4 << 20);

    // Twice what the plan's commits take.
    mounts.run("mkdir state && mount -t tmpfs -o size=1200000 small state");
    let solve = |options: &str| mounts.start(&format!("solve job.json -n 2 --count count {options}")).finish();
    let refused = solve("--dir state/often --commit-every 1").expect(3, &["too little disk", " MiB in "]);
    let need = refused.stderr.split("commits need ").nth(1).unwrap().split(' ').next().unwrap();
    assert!(need.parse::<f64>().unwrap() > 4.0, "{refused:?}");
    solve("--dir state/paced").expect(0, &[]);
}

#[test]
fn a_job_is_not_refused_for_the_disk_that_its_own_files_take() {
    let scratch = scratch();
    let Some(mounts) = Namespace::new(&scratch) else { return };
    let job = "ising-ring.json -n 2 --dir state/job --count count";
    mounts.run("mkdir state && mount -t tmpfs -o size=100m small state");
    mounts.start(&format!("solve {job}")).finish().expect(0, &[]);
    let asked_bytes = scratch.json("plan ising-ring.json -n 2 --count count")["disk_bytes"].as_u64().unwrap();
    mounts.run(&format!("test -s state/job/count && mount --options-mode=ignore -o remount,size={asked_bytes} state"));
    mounts.start(&format!("plan {job}")).finish().expect(0, &[]);
}

#[test]
fn a_job_that_commits_every_few_rounds_finishes_on_the_disk_that_it_asks_for() {
    let scratch = scratch();
    let Some(mounts) = Namespace::new(&scratch) else { return };
    scratch.write("job.json", scratch.run("example ising-200k").stdout);
    let job = "job.json -n 2 --commit-every 40";
    let asked_bytes = scratch.json(&format!("plan {job}"))["disk_bytes"].as_u64().unwrap();
    mounts.run(&format!("mkdir state && mount -t tmpfs -o size={asked_bytes} small state"));
    mounts.start(&format!("solve {job} --dir state/first")).finish().expect(0, &[]);
}

#[test]
fn a_job_whose_size_is_a_formula_also_asks_for_more_disk_when_it_commits_every_few_rounds() {
    let scratch = scratch();
    // Large enough for its commits to decide, and not the least that any folder is given.
    scratch.vary("scatter.json", "job.json", json!({"terms": 300_000}));
    let asked_bytes = |options| scratch.json(&format!("plan job.json -n 3 {options}"))["disk_bytes"].as_u64().unwrap();
    assert_eq!(asked_bytes("--commit-every 20"), 2 * asked_bytes(""));
}

/// Kills a job, and resumes it once for each way to spoil each kind of file on machine 0.
fn resume_spoilt(machines: u16, check: impl Fn(Finished, u64, &str)) {
    let scratch = scratch();
    let log = kill_everything(start_load(&scratch, &format!("--machines {machines} --dir whole")));
    let changes: [fn(&mut Vec<u8>); 5] = [
        |bytes| bytes.truncate(bytes.len() / 2),
        |bytes| bytes.clear(),
        |bytes| bytes.iter_mut().rev().take(700).for_each(|byte| *byte = 0),
        |bytes| bytes.extend([0x5a; 300]),
        |bytes| flip_bits(bytes),
    ];
    for file in ["ledger", "index", "data-"] {
        for (number, change) in changes.iter().enumerate() {
            println!("change {number} to {file}");
            copy_folder(&scratch, "whole", "state");
            damage(&scratch, "state/machine-0", file, change);
            // A folder with no ledger has no vote, and one of two is half of them.
            let solve = format!("solve load.json -n 8 --json --machines {machines} --dir state");
            let mut finished = scratch.run(&solve);
            if file == "ledger" && finished.stderr.contains("only half") {
                finished = scratch.run(&format!("{solve} {}", finished.asked_option()));
            }
            check(finished, Log(&log).committed_round(), file);
        }
    }
}

#[test]
fn spoilt_files_are_made_good_from_the_second_copy() {
    resume_spoilt(2, |finished, committed_round, _| assert_resumed(finished, committed_round));
}

#[test]
fn spoilt_files_without_a_second_copy_cost_nothing_or_are_named() {
    resume_spoilt(1, |finished, committed_round, file| match finished.status {
        Some(0) => assert_resumed(finished, committed_round),
        _ => drop(finished.expect(1, &["on machine-0, ", &format!("state/machine-0/{file}"), "--accept-loss"])),
    });
}

#[test]
fn the_folder_does_not_grow_with_the_evaluations() {
    let scratch = scratch();
    scratch.vary("load.json", "long.json", json!({"terms": 4000, "layers": 20, "evaluations": 1500}));
    for pace in [1, 30] {
        let mut run = scratch.start(&format!("solve long.json -n 2 --json --dir state-{pace} --commit-every {pace}"));
        let (folder, mut peak_bytes) = (scratch.path(&format!("state-{pace}/machine-0")), 0);
        crate::support::eventually("the job's end", || {
            let files = fs::read_dir(&folder).into_iter().flatten().flatten();
            peak_bytes = files.filter_map(|file| Some(file.metadata().ok()?.len())).sum::<u64>().max(peak_bytes);
            run.has_ended().then_some(())
        });
        let written_bytes = run.finish().json()["disk_bytes_written"].as_u64().unwrap();
        // The state is about 0.2 MB. The rest is 256 cuts on their way, and as many that wait to be deleted.
        assert!(peak_bytes < 24 << 20 && written_bytes > 48 << 20, "{peak_bytes} of {written_bytes} at pace {pace}");
    }
}

#[test]
fn a_folder_that_vanishes_under_its_agent_is_made_good() {
    let scratch = scratch();
    let run = start_load(&scratch, "--machines 3 --dir state");
    fs::rename(scratch.path("state/machine-1"), scratch.path("gone")).unwrap();
    assert_unharmed(run.finish().expect(0, &["on machine-1, state/machine-1"]));
}

#[test]
fn a_commit_for_every_round_writes_what_has_moved_and_not_the_state() {
    let scratch = scratch();
    let job = json!({"terms": 400_000, "layers": 1000, "one_in": 63, "spread": 31, "evaluations": 1});
    scratch.vary("load.json", "sparse.json", job);
    // One term in 1,000 sends in the mean layer. Past 16 processes, each of these layers is a round of its own.
    let result = scratch.json("solve sparse.json -n 17 --commit-every 1");
    // The values are 3.2 MB, so an image for each of the 2,000 rounds that replay a layer would write 6.4 GB.
    assert!(result["rounds"].as_u64() >= Some(3000), "{result}");
    // With the same traffic in even layers, they travel in waves.
    scratch.vary("sparse.json", "waves.json", json!({"one_in": 1000, "spread": 0}));
    for result in [result, scratch.json("solve waves.json -n 17 --commit-every 1")] {
        assert!(result["disk_bytes_written"].as_u64().unwrap() < 100 << 20, "{result}");
    }
}

#[test]
fn a_take_over_that_lacks_the_disk_waits() {
    assert_a_take_over_waits_for_disk("");
}

/// The option stays in the command of a job that has grown.
#[test]
fn so_does_one_of_a_job_that_may_be_resized() {
    assert_a_take_over_waits_for_disk("--resize");
}

fn assert_a_take_over_waits_for_disk(options: &str) {
    let scratch = scratch();
    let Some(mounts) = Namespace::new(&scratch) else { return };
    let start = |machine: u16| {
        let place =
            format!("--hosts 127.0.0.[1-5] --port 7431 --machine {machine} --dir disk-{machine}/state {options}");
        let command = format!("solve long.json -n 5 --timeout 2s --max-restarts 100 --commit-every 1000000 {place}");
        mounts.start_after("export HASHFERRY_SECRET='a secret of the tests'", &command)
    };
    scratch.vary("load.json", "long.json", json!({"terms": 200_000, "evaluations": 1_000_000}));
    mounts.run("for k in 0 1 2 3 4; do mkdir disk-$k && mount -t tmpfs -o size=1g small disk-$k; done");
    let mut hosts: Vec<_> = (0..5).map(start).collect();
    hosts[0].wait_for_log("started");
    hosts[0].launcher().signal(Signal::TERM);
    hosts.into_iter().for_each(|host| drop(host.finish().expect(75, &[])));

    // The others would take over from a host that starts late, and would then have its ranks already.
    mounts.cut(&Vec::from_iter((0..5).flat_map(|machine| super::namespace::from(machine, 5))));
    let mut hosts: Vec<_> = (0..5).map(start).collect();
    hosts.iter_mut().for_each(|host| host.wait_for_log("waiting: "));
    mounts.heal();
    hosts.iter_mut().for_each(|host| host.wait_for_log("resumed"));
    // No room is left for the ranks of another machine.
    let shrink = "mount --options-mode=ignore -o remount,size=$(($(du -sk disk-$k | cut -f1) + 64))k disk-$k";
    mounts.run(&format!("for k in 0 1 2 3 4; do {shrink}; done"));
    hosts.pop();
    hosts[0].wait_for_log("the others cannot take over: too little disk");
}
