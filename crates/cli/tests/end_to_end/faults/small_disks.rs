//! A job keeps within the disk that `plan` asks for, and saves its build on any disk that can hold that.

use rustix::process::Signal;
use serde_json::json;

use super::namespace::Namespace;
use crate::support::{Scratch, committed_round};

fn mount(mounts: &Namespace, bytes: u64) {
    mounts.run(&format!("mkdir state && mount -t tmpfs -o size={bytes} small state"));
}

fn asked_bytes(scratch: &Scratch, job: &str) -> u64 {
    scratch.json(&format!("plan {job}"))["disk_bytes"].as_u64().unwrap()
}

/// Runs a synthetic job that commits after every round, on the disk that it asks for.
fn commit_often([terms, layers, evaluations]: [u64; 3], processes: u32, shell: &str) {
    let scratch = Scratch::new();
    let Some(mounts) = Namespace::new(&scratch) else { return };
    let job = json!({
        "kind": "synthetic", "pattern": "uniform", "terms": terms, "layers": layers, "one_in": 4, "evaluations": evaluations,
    });
    scratch.write("job.json", job.to_string());
    let job = &format!("job.json -n {processes} --commit-every 1");
    mount(&mounts, asked_bytes(&scratch, job));
    mounts.start_after(shell, &format!("solve {job} --dir state/job")).finish().expect(0, &[]);
}

#[test]
fn cuts_do_not_pile_up_beyond_a_slow_disk() {
    let trace = "strace -f --seccomp-bpf -o /dev/null -e trace=fdatasync -e inject=fdatasync:delay_enter=20ms";
    if !Scratch::new().program("sh").args(["-c", &format!("{trace} true")]).output().unwrap().status.success() {
        return hashferry_testing::skip("a slow disk, which needs strace");
    }
    commit_often([500_000, 4, 12], 4, &format!("set -- {trace} \"$@\""));
}

#[test]
fn a_journal_gives_way_to_an_image_before_it_fills_the_disk() {
    commit_often([400_000, 40, 6], 8, "true");
}

#[test]
fn a_tiny_job_has_room_for_its_index_and_its_garbage() {
    commit_often([100, 4, 400], 16, "true");
    commit_often([4000, 4, 300], 2, "true");
}

#[test]
fn points_share_a_pass_only_if_the_disk_could_hold_a_cut_of_it() {
    let scratch = Scratch::new();
    let Some(mounts) = Namespace::new(&scratch) else { return };
    scratch.write("named.json", scratch.run("example ising-200k").stdout);
    let points: Vec<_> = (0..7).map(|step| [0.7, 1.4 + f64::from(step) / 100.0]).collect();
    scratch.vary("named.json", "job.json", json!({"evaluate_at": points}));
    let job = "job.json -n 2 --count count";
    mount(&mounts, asked_bytes(&scratch, job) + (64 << 10));
    let rounds =
        |folder: &str| mounts.start(&format!("solve {job} --json --dir {folder}")).finish().json()["rounds"].as_u64();
    assert!(rounds("state/job") > rounds("roomy"));
}

#[test]
fn a_small_build_is_saved_on_a_small_disk() {
    let scratch = Scratch::new();
    let Some(mounts) = Namespace::new(&scratch) else { return };
    let gate =
        |number: usize| json!({"pauli": format!("{}{} Z4", ["X", "Y", "Z"][number % 3], number % 4), "angle": 0.3});
    let gates: Vec<_> = (0..150_000).map(gate).collect();
    let job = json!({"kind": "pauli", "qubits": 5, "observable": [{"pauli": "Z0", "coefficient": 1}], "gates": gates});
    scratch.write("job.json", job.to_string());
    mount(&mounts, 60 << 20);
    let mut run = mounts.start("solve job.json -n 2 --dir state/job");
    run.wait_for_log("counting the job");
    // After a failure the first cut is due at once.
    run.rank(1).signal(Signal::KILL);
    run.wait_for_log("restart 1");
    run.hold_after_commit(1);
    let log = run.stderr();
    let rounds = scratch.json("solve job.json -n 2 --no-commit")["rounds"].as_u64().unwrap();
    assert!(log.lines().find_map(committed_round) < Some(rounds / 4), "of {rounds} rounds:\n{log}");
}

#[test]
fn a_resize_or_a_move_that_lacks_the_room_beside_the_old_commit_is_refused() {
    let scratch = Scratch::new();
    let Some(mounts) = Namespace::new(&scratch) else { return };
    scratch.vary("scatter.json", "job.json", json!({"terms": 1_000_000, "evaluations": 1_000_000}));
    let job = "job.json --shared-storage --dir state/job";
    mount(&mounts, asked_bytes(&scratch, &format!("{job} -n 4 --machines 4")) + (64 << 10));
    let stop_after = |words: &str| {
        let mut run = mounts.start(&format!("solve {job} -n 4 --machines 4"));
        run.wait_for_log(words);
        run.launcher().signal(Signal::TERM);
        run.finish().expect(75, &["stopped on a signal"]);
    };
    stop_after("committed round");
    let refusal = ["too little disk", "with the old commit"];
    for options in ["-n 6 --machines 4 --resize", "-n 4 --machines 2"] {
        mounts.start(&format!("solve {job} {options}")).finish().expect(3, &refusal);
    }
    stop_after("resumed from");
}

#[test]
fn heirs_that_the_state_outgrows_wait_for_the_lost_host() {
    let program =
        super::solvers::solver("small_disks::heirs_that_the_state_outgrows_wait_for_the_lost_host", |world| {
            let mut step: u64 = world.restore_value("step")?.unwrap_or(0);
            let mut state = world.restore::<u64>("state")?.to_vec();
            let is_signalled =
                |world: &mut hashferry::World, name| world.broadcast_value(&std::fs::exists(name).unwrap());
            while !is_signalled(world, "end")? {
                state.resize(state.len().max(usize::from(is_signalled(world, "grow")?) << 20), 0);
                step += 1;
                state.fill(step);
                std::thread::sleep(std::time::Duration::from_millis(20));
                world.safe_point(|save| _ = save.value("step", &step).rewrite("state", &state))?;
            }
            Ok(())
        });
    let scratch = Scratch::new();
    let Some(mounts) = Namespace::new(&scratch) else { return };
    // Each holds two commits of two ranks, and one of four.
    mounts.run("for k in 0 1 2 3; do mkdir disk-$k && mount -t tmpfs -o size=40m small disk-$k; done");
    let start = |machine: u16| {
        let place = format!("--hosts 127.0.0.[1-4] --port 7431 --machine {machine} --dir disk-{machine}/state");
        let command = format!("run -n 4 --timeout 20s --commit-interval 2s {place} {program}");
        mounts.start_after("export HASHFERRY_SECRET='a secret of the tests'", &command)
    };
    let mut hosts: Vec<_> = (0..4).map(start).collect();
    hosts[0].wait_for_log("committed round");
    hosts.pop();
    hosts[0].wait_for_log("resumed from");
    scratch.write("grow", "");
    hosts[0].wait_for_log("the others cannot take over: too little disk");
    scratch.write("end", "");
    hosts.push(start(3));
    for host in hosts {
        let log = host.finish().expect(0, &[]).stderr;
        assert!(!log.contains("No space left"), "{log}");
    }
}

#[test]
fn a_write_that_fills_the_disk_can_be_resumed_and_leaves_room() {
    let program =
        super::solvers::solver("small_disks::a_write_that_fills_the_disk_can_be_resumed_and_leaves_room", |world| {
            world.write(format!("state/{}", world.rank()), |_, draft| {
                let bytes =
                    std::fs::read_to_string("bytes")?.parse().map_err(|_| hashferry::Error::Solver("a slip".into()))?;
                std::fs::write(draft, vec![1; bytes])
                    .map_err(|_| hashferry::Error::Solver("too few were written".into()))
            })
        });
    let scratch = Scratch::new();
    let Some(mounts) = Namespace::new(&scratch) else { return };
    mount(&mounts, 2 << 20);
    for (bytes, status, said) in [("many", 1, "a slip"), ("3000000", 75, "cannot write to"), ("500000", 0, "finished")]
    {
        scratch.write("bytes", bytes);
        mounts.start(&format!("run -n 2 --dir state/job {program}")).finish().expect(status, &[said]);
        mounts.run("head -c 500000 /dev/zero > state/room && rm state/room");
    }
}

#[test]
fn a_large_budget_of_memory_does_not_end_a_ladder_for_its_disk() {
    let scratch = Scratch::new();
    let Some(mounts) = Namespace::new(&scratch) else { return };
    scratch.write("job.json", scratch.run("example ising-200k").stdout);
    mount(&mounts, 100 << 20);
    let fitted =
        mounts.start("solve job.json -n 2 --fit --memory 2GiB --within 1h --json --dir state/job").finish().json();
    assert_eq!(fitted["limited_by"], "cut_off");
}

#[test]
fn a_rung_that_outgrows_the_disk_gives_way_to_a_coarser_one() {
    let turn = |qubit| json!({"pauli": format!("X{qubit}"), "angle": if qubit < 10 { 0.785 } else { 0.01 }});
    let string = Vec::from_iter((0..26).map(|qubit| format!("Z{qubit}"))).join(" ");
    let job = json!({
        "kind": "pauli", "qubits": 26, "observable": [{"pauli": string, "coefficient": 1}],
        "gates": Vec::from_iter((0..26).map(turn)),
    });
    for pace in ["--commit-interval 10ms", ""] {
        let scratch = Scratch::new();
        let Some(mounts) = Namespace::new(&scratch) else { return };
        scratch.write("job.json", job.to_string());
        mount(&mounts, 16 << 20);
        let solve = format!("solve job.json -n 2 --fit --memory 60MiB --json --dir state/job {pace}");
        assert_eq!(mounts.start(&solve).finish().json()["limited_by"], "disk");
    }
}

#[test]
#[should_panic = "the operator does not fit"]
fn known_issue_a_ladder_leaves_room_for_its_operator() {
    let wide = json!({"qubits": 16_000, "gradient": false, "operator": {"folder": "state/out"}});
    let scratch = crate::fit::quench(16, 9, wide);
    let mounts = Namespace::new(&scratch).expect("it takes a namespace to show that the operator does not fit");
    mount(&mounts, 32 << 20);
    let finished = mounts.start("solve job.json -n 2 --fit --memory 12MiB --dir state/job").finish();
    assert!(!finished.stderr.contains("No space left"), "the operator does not fit");
}
