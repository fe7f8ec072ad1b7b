//! Without `--dir`, status 0 means that the whole result was delivered, and 75 that the same command resumes a job file.

use std::fs;
use std::io::Read;
use std::process::Command;

use rustix::process::Signal;
use serde_json::json;

use crate::own_solvers::example;
use crate::support::{Port, Running, Scratch, eventually};

fn ledgers(scratch: &Scratch) -> usize {
    scratch.tree(".").iter().filter(|path| path.ends_with("ledger")).count()
}

const SOLVE: &str = "solve ising-ring.json -n 2 --commit-every 1 --json";

fn committed(mut run: Running) -> Running {
    run.wait_for_log("commits go to");
    run
}

/// It is early in its 52 rounds and has a commit, however slow the disk is.
fn under_way(scratch: &Scratch) -> Running {
    let mut run = scratch.start_on_leash(SOLVE);
    run.hold_within(&(1..20)).signal(Signal::CONT);
    committed(run)
}

fn stop(mut run: Running) -> String {
    run.launcher().signal(Signal::INT);
    eventually("its end", || run.has_ended().then_some(()));
    run.finish().expect(75, &[]).stderr
}

fn has_resumed(run: Running) -> bool {
    run.finish().json()["resumed_from_round"].as_u64() > Some(0)
}

/// As `srun` would start them.
fn tasks(scratch: &Scratch, shell: &str, command: &str) -> [Command; 2] {
    [0, 1].map(|task| {
        let variables = format!("SLURM_STEP_NUM_TASKS=2 SLURM_PROCID={task} SLURM_JOB_ID=7 SLURM_STEP_ID=0");
        let shell = format!("export HASHFERRY_SECRET='a secret of the tests' {variables}; {shell}");
        scratch.command_after(&shell, command)
    })
}

#[test]
fn a_table_has_every_number_of_the_answer() {
    let scratch = Scratch::new();
    let gates = Vec::from_iter((0..20).map(|site| json!({"pauli": format!("X{site}"), "parameter": site})));
    let observable = Vec::from_iter((0..20).map(|site| json!({"pauli": format!("Z{site}"), "coefficient": 1})));
    let parameters = Vec::from_iter((1..=20).map(|site| f64::from(site) / 20.0));
    let job = json!({
        "kind": "pauli", "qubits": 20, "gates": gates, "observable": observable, "parameters": parameters, "term_values": true,
    });
    scratch.write("job.json", job.to_string());
    let (answer, table) =
        (scratch.json("solve job.json -n 2"), scratch.run("solve job.json -n 2").expect(0, &[]).stdout);
    for (field, place) in
        ["gradient", "term_values"].into_iter().flat_map(|field| (0..20).map(move |place| (field, place)))
    {
        assert!(table.contains(&format!("{:?}", answer["evaluations"][0][field][place].as_f64().unwrap())), "{table}");
    }
}

#[test]
fn only_the_very_same_command_resumes_a_stopped_job() {
    let scratch = Scratch::new();
    // Equal commands run side by side.
    [(); 2].map(|()| under_way(&scratch)).into_iter().for_each(|run| drop(stop(run)));
    assert!(!has_resumed(scratch.start(&format!("{SOLVE} --tcp"))) && ledgers(&scratch) == 2);
    for left in [1, 0] {
        assert!(has_resumed(scratch.start(SOLVE)) && ledgers(&scratch) == left);
    }
}

#[test]
fn so_it_does_on_several_hosts_that_a_stream_drives() {
    for starter in ["unset SLURM_STEP_NUM_TASKS; set -- \"$@\" --machine $SLURM_PROCID", "SLURM_STEP_ID=STEP"] {
        let (scratch, port) = (Scratch::new(), Port::claim());
        let command = format!("{SOLVE} --points - --hosts 127.0.0.[21-22] --port {port}");
        for (step, status) in [("=0", 75), ("=1", 75), ("=2", 0)] {
            let mut runs = tasks(&scratch, &starter.replace("=STEP", step), &command).each_mut().map(Running::start);
            runs[0].next_json();
            if status == 75 {
                runs[1].launcher().signal(Signal::TERM);
                eventually("its end", || runs[0].has_ended().then_some(()));
            }
            let [first, _] = runs.map(|run| run.finish().expect(status, &[]));
            assert_eq!(first.stderr.contains("resumed from round"), step != "=0", "{}", first.stderr);
        }
        assert_eq!(ledgers(&scratch), 0);
    }
}

#[test]
fn a_host_that_was_killed_brings_no_folder_into_the_next_job() {
    let (scratch, port) = (Scratch::new(), Port::claim());
    let command = format!("{SOLVE} --points - --hosts 127.0.0.[21-22] --port {port}");
    let start = |shell| tasks(&scratch, shell, &command).each_mut().map(Running::start);
    let [mut first, second] = start(":");
    first.next_json();
    second.kill_all();
    stop(first);
    for run in start("SLURM_STEP_ID=1") {
        assert!(!run.finish().expect(0, &[]).stderr.contains("goes on there"));
    }
}

#[test]
fn a_job_with_no_gradient_resumes_unless_its_stream_has_grown_it() {
    let scratch = Scratch::new();
    scratch.vary("ising-ring.json", "job.json", json!({"gradient": false, "evaluate_at": []}));
    let start = |is_resumed: bool| {
        let mut run = scratch.start("solve job.json -n 2 --commit-every 1 --points -");
        assert_eq!(run.next_json()["grown_steps"], 0);
        run.wait_for_log(if is_resumed { "resumed from round" } else { "started" });
        run
    };
    stop(committed(start(false)));
    let mut run = start(true);
    run.send_line(r#"{"grow": [{"pauli": "X0", "angle": 0.3}], "at": "start"}"#);
    assert_eq!(run.next_json()["steps"], 1);
    stop(run);
    start(false).finish().expect(0, &[]);
    assert_eq!(ledgers(&scratch), 1);
}

#[test]
fn the_folders_of_a_jobs_refusals_go_once_it_has_finished() {
    let scratch = Scratch::new();
    scratch.write("job.json", scratch.run("example ising-200k").stdout);
    let need_bytes = scratch.json("plan job.json -n 2")["peak_rss_bytes"].as_u64().unwrap();
    let refuse = || scratch.run(&format!("solve job.json -n 2 --memory {}", need_bytes - 1)).expect(3, &["is kept in"]);
    // This one is the user's from now on.
    scratch.json(&format!("solve job.json -n 2 --dir {}", refuse().stderr.split_whitespace().last().unwrap()));
    (0..2).for_each(|_| drop(refuse()));
    scratch.json("solve ising-ring.json -n 2");
    assert_eq!(ledgers(&scratch), 3);
    scratch.json("solve job.json -n 3");
    assert_eq!(ledgers(&scratch), 1);
}

#[test]
#[should_panic = "it has started anew"]
fn known_issue_the_same_command_resumes_hosts_of_which_one_was_killed() {
    let (scratch, port) = (Scratch::new(), Port::claim());
    let command = format!("{SOLVE} --points - --timeout 2s --hosts 127.0.0.[21-22] --port {port}");
    let start = |shell| tasks(&scratch, shell, &command).each_mut().map(Running::start);
    let [mut first, second] = start(":");
    first.next_json();
    second.kill_all();
    stop(committed(first));
    let [first, _] = start("SLURM_STEP_ID=1").map(|run| run.finish().expect(0, &[]));
    assert!(first.stderr.contains("resumed from round"), "it has started anew");
}

/// A fix must not resume a solver that would now read other files or variables.
#[test]
#[should_panic = "it has started anew"]
fn known_issue_the_same_command_resumes_a_solver_that_had_no_dir() {
    let (scratch, command) = (Scratch::new(), format!("run -n 2 -- {} 1", example("talking")));
    scratch.write("stay", "");
    let start = || Running::start(&mut scratch.command_after("unset HASHFERRY_TEST_RUN", &command));
    assert!(stop(committed(start())).contains("with --dir"));
    fs::remove_file(scratch.path("stay")).unwrap();
    assert!(!start().finish().expect(0, &[]).stdout.contains("step"), "it has started anew");
}

#[test]
fn a_default_folder_that_the_user_has_named_is_never_removed() {
    let scratch = Scratch::new();
    let log = stop(under_way(&scratch));
    assert!(has_resumed(scratch.start(&format!("{SOLVE} --dir {}", log.split_whitespace().last().unwrap()))));
    assert!(!has_resumed(scratch.start(SOLVE)) && ledgers(&scratch) == 1);
}

#[test]
fn the_hosts_of_a_starter_leave_nothing_once_the_result_is_printed() {
    let (scratch, port) = (Scratch::new(), Port::claim());
    let runs =
        tasks(&scratch, ":", &format!("{SOLVE} --hosts 127.0.0.[21-22] --port {port}")).each_mut().map(Running::start);
    runs.into_iter().for_each(|run| drop(run.finish().expect(0, &[])));
    assert_eq!(ledgers(&scratch), 0);
}

#[test]
fn the_others_keep_their_parts_if_the_first_host_is_lost_as_it_prints() {
    let (scratch, port) = (Scratch::new(), Port::claim());
    scratch.write("result", "r".repeat(1 << 20));
    assert!(scratch.program("mkfifo").arg("output-0").status().unwrap().success());
    let command = format!("run -n 2 --hosts 127.0.0.[21-22] --port {port} -- {} 0", example("talking"));
    let [first, second] = tasks(&scratch, "exec > output-$SLURM_PROCID", &command).each_mut().map(Running::start);
    let mut output = fs::File::open(scratch.path("output-0")).unwrap();
    output.read_exact(&mut [0]).unwrap();
    first.launcher().signal(Signal::KILL);
    second.finish().expect(0, &["keeps its part"]);
    assert_eq!(ledgers(&scratch), 2);
}

#[test]
fn json_has_a_result_that_is_no_text_and_one_that_is_too_long_is_refused() {
    let (scratch, solver) = (Scratch::new(), example("talking"));
    scratch.write("result", b"21\xB0");
    assert_eq!(scratch.run(&format!("run -n 1 --json -- {solver} 0")).json()["result_bytes"], json!([50, 49, 176]));
    fs::File::create(scratch.path("result")).unwrap().set_len(1001 << 20).unwrap();
    scratch.run(&format!("run -n 1 -- {solver} 0")).expect(1, &["1000 MiB", "`write`"]);
}

#[test]
#[should_panic = "the refusal's folder is left"]
fn known_issue_the_folder_of_a_refusal_goes_once_a_file_of_points_is_answered() {
    let scratch = Scratch::new();
    scratch.write("job.json", scratch.run("example ising-200k").stdout);
    scratch.write("points", "[0.7, 1.4]\n");
    let need_bytes = scratch.json("plan job.json -n 2")["peak_rss_bytes"].as_u64().unwrap();
    scratch.run(&format!("solve job.json -n 2 --points points --memory {}", need_bytes * 9 / 10)).expect(3, &["kept"]);
    scratch.run("solve job.json -n 2 --points points").expect(0, &[]);
    assert_eq!(ledgers(&scratch), 0, "the refusal's folder is left");
}

#[test]
#[should_panic = "it has brought its old folder"]
fn known_issue_a_host_that_missed_the_end_of_a_job_brings_no_folder_into_the_next() {
    let (scratch, port) = (Scratch::new(), Port::claim());
    let command = format!("solve ising-ring.json -n 3 --points - --timeout 3s --hosts 127.0.0.[21-23] --port {port}");
    let start = |machine: usize, options: &str| {
        let shell =
            format!("mkdir -p {machine}; export TMPDIR=$PWD/{machine} HASHFERRY_SECRET='a secret of the tests'");
        Running::start(&mut scratch.command_after(&shell, &format!("{command} --machine {machine} {options}")))
    };
    let mut runs = [0, 1, 2].map(|machine| start(machine, ""));
    runs[0].next_json();
    runs[2].wait_for_log("commits go to");
    runs[0].launcher().signal(Signal::TERM);
    eventually("its end", || runs[0].has_ended().then_some(()));
    let logs = runs.map(|run| run.finish().expect(75, &[]).stderr);
    let take_over = |machine: usize| format!("--take-over --dir {}", logs[machine].split_whitespace().last().unwrap());
    let finish = |run: Running| drop(run.finish().expect(0, &[]));
    [0, 1].map(|machine| start(machine, &take_over(machine))).into_iter().for_each(finish);
    let ends = [0, 1, 2].map(|machine| start(machine, "")).map(Running::finish);
    assert!(
        ends.iter().all(|end| !end.stderr.contains("goes on there")),
        "it has brought its old folder: {}",
        ends[0].stderr
    );
}
