//! A job is held against what its machine has: cgroups, folders in memory, and limits on the address space.

use serde_json::{Value, json};

use super::jobs::{Random, doubling, synthetic};
use super::{declaring, peak_bytes};
use crate::support::{Cgroup, Finished, Running, Scratch, folder_in_memory};

fn memory_cgroup(limit_bytes: u64) -> Option<Cgroup> {
    let limit = limit_bytes.to_string();
    Cgroup::new("memory", [("memory.limit_in_bytes", &limit), ("memory.max", &limit)])
}

fn run_after(scratch: &Scratch, shell: &str, arguments: &str) -> Finished {
    Running::start(&mut scratch.command_after(shell, arguments)).finish()
}

#[track_caller]
fn assert_not_killed(finished: &Finished) {
    assert!(!finished.stderr.contains("restart") && !finished.stderr.contains("killed"), "{}", finished.stderr);
}

/// The job ran out while it was counted, and was never said to fit.
#[track_caller]
fn assert_is_refused(finished: Finished, why: &str) {
    let finished = finished.expect(3, &[why, "of the gates built"]);
    assert_not_killed(&finished);
    assert!(!finished.stderr.contains("committed round"), "{}", finished.stderr);
}

#[test]
fn a_budget_is_no_more_than_the_machine_has() {
    let scratch = Scratch::new();
    scratch.write("job.json", synthetic("uniform", 1 << 40, 10, 1000).to_string());
    for command in ["plan", "solve"] {
        let refused = scratch.run(&format!("{command} job.json -n 2 --no-commit --memory 900TiB"));
        refused.expect(3, &["free, shared by 2, whatever --memory says"]);
    }
    let Some(cgroup) = memory_cgroup(64 << 20) else { return };
    let declared = cgroup.run(&scratch, &declaring("-n 4 --memory 1GiB", "even 23 10 100000"));
    assert_not_killed(&declared.expect(3, &["its machine has free memory for"]));
}

#[test]
fn a_trial_runs_out_before_its_cgroup_does() {
    let (scratch, Some(cgroup)) = (Scratch::new(), memory_cgroup(128 << 20)) else { return };
    scratch.write("job.json", doubling(40).to_string());
    for command in ["plan job.json -n 4", "solve job.json -n 4", "solve job.json -n 4 --memory 1GiB --machines 2"] {
        assert_is_refused(cgroup.run(&scratch, command), "does not fit");
    }
}

/// Finds the smallest cgroup in which `plan` accepts the job, to within a sixteenth, and runs it there.
fn assert_survives_the_smallest_cgroup(job: &Value, options: &str) {
    let scratch = Scratch::new();
    scratch.write("job.json", job.to_string());
    let command = format!("job.json {options} --count count --json");
    scratch.run(&format!("plan {command}")).json();
    let mut limit_bytes = 24 << 20;
    while let Some(cgroup) = memory_cgroup(limit_bytes) {
        if cgroup.run(&scratch, &format!("plan {command}")).status == Some(0) {
            // What the launcher holds when it measures differs by a few pages.
            let Some(cgroup) = memory_cgroup(limit_bytes + (1 << 20)) else { return };
            return assert_not_killed(&cgroup.run(&scratch, &format!("solve {command}")).expect(0, &[]));
        }
        limit_bytes += limit_bytes / 16;
        assert!(limit_bytes < 4 << 30, "no cgroup will do");
    }
}

#[test]
fn random_circuits_survive_the_smallest_cgroup_that_accepts_them() {
    for seed in 170..174 {
        let mut random = Random::new(seed);
        let (qubits, length) = (random.between(20, 60), random.between(3, 8));
        let job = random.circuit(qubits, length, 100 * qubits / length, 0.25, 2e-4);
        let options = random.pick(&["", "--commit-every 100", "--machines 2"]);
        assert_survives_the_smallest_cgroup(&job, &format!("-n {} {options}", random.between(2, 8)));
    }
}

#[test]
fn a_state_folder_in_memory_is_counted() {
    let Some(folder) = folder_in_memory() else { return };
    let mut job = synthetic("xor", 2_000_000, 100, 10);
    job["evaluations"] = json!(3);
    for (name, options) in [("alone", ""), ("copied", "--machines 2")] {
        let dir = folder.path().join(name);
        assert_survives_the_smallest_cgroup(&job, &format!("-n 2 --commit-every 20 --dir {} {options}", dir.display()));
    }
    let scratch = Scratch::new();
    scratch.write("job.json", synthetic("uniform", 1 << 40, 10, 1000).to_string());
    scratch.run(&format!("plan job.json -n 2 --dir {}", folder.path().display())).expect(3, &["held in memory"]);
}

#[test]
fn no_folder_in_memory_is_chosen_by_default() {
    let (scratch, Some(folder)) = (Scratch::new(), folder_in_memory()) else { return };
    scratch.write("job.json", synthetic("uniform", 1 << 40, 10, 1000).to_string());
    let plan = run_after(&scratch, &format!("export TMPDIR={}", folder.path().display()), "plan job.json -n 2");
    let stderr = plan.expect(3, &["too little disk"]).stderr;
    assert!(!stderr.contains("/dev/shm") && !stderr.contains("held in memory"), "{stderr}");
}

#[test]
fn a_kill_by_the_kernel_is_named_and_not_repeated_for_ever() {
    let (scratch, Some(cgroup)) = (Scratch::new(), memory_cgroup(64 << 20)) else { return };
    let glutton = cgroup.run(&scratch, "run -n 1 --no-commit -- dd if=/dev/zero of=/dev/null bs=1G count=1");
    let stderr = glutton.expect(3, &["restart 1: rank 0", "the kernel killed it", "ran out of memory"]).stderr;
    assert!(!stderr.contains("restart 2"), "{stderr}");
}

#[test]
fn a_limit_on_the_address_space_is_a_budget() {
    let scratch = Scratch::new();
    scratch.write("small.json", scratch.run("example ising-1m").stdout);
    let limited = |arguments| run_after(&scratch, "ulimit -v 300000", arguments);
    assert!(peak_bytes(&limited("solve small.json -n 2 --no-commit --memory 200MiB --json").json()) < 200 << 20);
    scratch.write("large.json", doubling(40).to_string());
    assert_is_refused(limited("solve large.json -n 2 --no-commit --memory 1GiB"), "ulimit -v");
}

#[test]
fn a_machine_that_plan_accepts_has_room_for_the_launchers_copies_of_the_answer() {
    let (scratch, job) = (Scratch::new(), "wide.json -n 2 --count count");
    let points = vec![vec![1; 4096]; 500];
    scratch.vary("three-qubits.json", "wide.json", json!({"parameters": points[0], "evaluate_at": points}));
    scratch.json(&format!("plan {job}"));
    for mebibytes in (64..).step_by(16) {
        let Some(cgroup) = memory_cgroup(mebibytes << 20) else { return };
        if cgroup.run(&scratch, &format!("plan {job}")).status == Some(0) {
            let roomier = memory_cgroup((mebibytes + 16) << 20).unwrap();
            let result = roomier.run(&scratch, &format!("solve {job} --json")).json();
            return assert_eq!(result["evaluations"].as_array().unwrap().len(), 501);
        }
        assert!(mebibytes < 256, "plan asks for far more than the job takes");
    }
}

#[test]
fn the_launcher_does_not_keep_a_large_observable_as_it_has_read_it() {
    let [small_bytes, large_bytes] = [1, 200_000].map(|terms| {
        let string = |term| format!("X{} Y{} Z{}", term % 60, 60 + term / 60 % 60, 120 + term / 3600);
        let observable = Vec::from_iter((0..terms).map(|term| json!({"pauli": string(term), "coefficient": 1})));
        let scratch = Scratch::new();
        scratch.write(
            "job.json",
            json!({"kind": "pauli", "qubits": 180, "observable": observable, "gates": []}).to_string(),
        );
        let mut run = scratch.start("solve job.json -n 2 --points -");
        run.next_json();
        let status = std::fs::read_to_string(format!("/proc/{}/status", run.launcher().pid)).unwrap();
        status.split_once("RssAnon:").unwrap().1.split_whitespace().next().unwrap().parse::<u64>().unwrap() << 10
    });
    assert!(large_bytes < small_bytes + (8 << 20), "{large_bytes} against {small_bytes}");
}

#[test]
fn term_values_and_readings_are_counted_too() {
    let (term, gates) = (json!({"pauli": "Z0", "coefficient": 1}), vec![json!({"pauli": "X0", "parameter": 0}); 40]);
    let mut job = json!({"kind": "pauli", "qubits": 1000, "observable": [&term], "gates": gates, "parameters": [0.3]});
    job["evaluate_at"] = json!(Vec::from_iter((0..20).map(|angle| [angle])));
    let values = json!({"observable": vec![term; 30_000], "term_values": true});
    let readings =
        json!({"gradient": false, "preparation": [], "weights": true, "values_of_last": Vec::from_iter(1..=40)});
    for fields in [values, readings] {
        let mut job = job.clone();
        job.as_object_mut().unwrap().extend(fields.as_object().unwrap().clone());
        assert_survives_the_smallest_cgroup(&job, "-n 2");
    }
}

#[test]
fn a_job_that_cannot_be_read_in_the_free_memory_is_refused() {
    let (scratch, Some(cgroup)) = (Scratch::new(), memory_cgroup(48 << 20)) else { return };
    let terms = Vec::from_iter((0..2000).map(|first| json!({"majorana": [first, 19_999], "coefficient": 1})));
    scratch.write("job.json", json!({"kind": "pauli", "qubits": 10_000, "observable": terms, "gates": []}).to_string());
    cgroup.run(&scratch, "solve job.json -n 2").expect(3, &["too little free memory to read"]);
}

#[test]
fn long_points_are_read_no_further_ahead_than_there_is_room_for() {
    let (scratch, Some(cgroup)) = (Scratch::new(), memory_cgroup(44 << 20)) else { return };
    let point = json!(vec![1; 100_000]);
    scratch.vary("three-qubits.json", "job.json", json!({"parameters": point, "evaluate_at": [], "errors": false}));
    scratch.write("points", format!("{point}\n").repeat(40));
    assert_not_killed(&cgroup.run(&scratch, "solve job.json -n 1 --points points").expect(0, &[]));
}

#[test]
fn a_step_that_the_launcher_has_no_room_to_keep_gets_an_error() {
    let (scratch, Some(cgroup)) = (Scratch::new(), memory_cgroup(36 << 20)) else { return };
    let fields = json!({"gradient": false, "preparation": [], "evaluate_at": [], "max_terms": 100});
    scratch.vary("three-qubits.json", "job.json", fields);
    let step = json!({"grow": vec![json!({"pauli": "X0", "parameter": 0}); 2000], "at": "start"});
    scratch.write("steps", format!("{step}\n").repeat(200));
    let finished = cgroup.run(&scratch, "solve job.json -n 1 --points steps").expect(1, &[]);
    assert_not_killed(&finished);
    assert!(finished.stdout.contains("too little free memory to keep another step"));
}
