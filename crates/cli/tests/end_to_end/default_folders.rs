//! Without `--dir`, status 0 means that the whole result was delivered, and after 75 the same command resumes or is refused.

use std::fs;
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
fn several_hosts_need_a_dir_unless_they_commit_nothing() {
    let (scratch, port) = (Scratch::new(), Port::claim());
    let launch = |command: &str| tasks(&scratch, ":", command).each_mut().map(Running::start).map(Running::finish);
    let hosts = format!("-n 2 --hosts 127.0.0.[21-22] --port {port}");
    for command in [format!("solve ising-ring.json {hosts}"), format!("run {hosts} -- {} 0", example("talking"))] {
        launch(&command).into_iter().for_each(|task| _ = task.expect(2, &["needs --dir", "--machines 1"]));
    }
    launch(&format!("solve ising-ring.json {hosts} --no-commit")).into_iter().for_each(|task| _ = task.expect(0, &[]));
    assert_eq!(ledgers(&scratch), 0);
}

const STEP: &str = r#"{"grow": [{"pauli": "X0", "angle": 0.3}], "at": "start"}"#;
const SERVE: &str = "solve job.json -n 2 --commit-every 1 --points -";
const IS_BARRED: &str = "a new start would lack";

fn with_a_job_that_can_grow() -> Scratch {
    let scratch = Scratch::new();
    scratch.vary("ising-ring.json", "job.json", json!({"gradient": false, "evaluate_at": []}));
    scratch
}

/// It has made one step more than it found.
fn grown(scratch: &Scratch, command: &str, found_steps: u64) -> Running {
    let mut run = scratch.start(command);
    assert_eq!(run.next_json()["grown_steps"], found_steps);
    run.send_line(&json!({"steps": found_steps}).to_string());
    run.next_json();
    run.send_line(STEP);
    assert_eq!(run.next_json()["steps"], found_steps + 1);
    run
}

/// The folder that bars this command.
fn barring_folder(scratch: &Scratch, command: &str) -> String {
    let refusal = scratch.run(command).expect(2, &[IS_BARRED]);
    assert_eq!(refusal.stdout, "");
    refusal.stderr.split_once("give --dir ").unwrap().1.split_once(". To start anew").unwrap().0.into()
}

#[test]
fn a_job_with_no_gradient_resumes_until_its_stream_has_grown_it() {
    let scratch = with_a_job_that_can_grow();
    let mut run = scratch.start(SERVE);
    run.next_json();
    stop(committed(run));
    let mut run = grown(&scratch, SERVE, 0);
    run.wait_for_log("resumed from round");
    // A job that is still running bars nothing.
    grown(&scratch, SERVE, 0).finish().expect(0, &[]);
    stop(run);
    let folder = barring_folder(&scratch, SERVE);
    assert_eq!(barring_folder(&scratch, "solve job.json -n 3 --timeout 9s --points -"), folder);
    scratch.run("solve job.json -n 2").expect(0, &[]);
    assert_eq!(ledgers(&scratch), 1);
    grown(&scratch, &format!("{SERVE} --dir {folder}"), 1).finish().expect(0, &[]);
    grown(&scratch, SERVE, 0).finish().expect(0, &[]);
}

#[test]
fn so_it_is_barred_after_a_kill_until_its_folder_is_removed() {
    let scratch = with_a_job_that_can_grow();
    grown(&scratch, SERVE, 0).kill_all();
    fs::remove_dir_all(barring_folder(&scratch, SERVE)).unwrap();
    grown(&scratch, SERVE, 0).finish().expect(0, &[]);
}

#[test]
fn so_it_is_under_another_tmpdir_even_if_the_first_is_gone() {
    let scratch = with_a_job_that_can_grow();
    let start =
        |tmp: &str| Running::start(&mut scratch.command_after(&format!("mkdir -p {tmp}; TMPDIR=$PWD/{tmp}"), SERVE));
    let signposts =
        || scratch.tree("").into_iter().filter(|path| path.to_string_lossy().contains(".hashferry-stopped"));
    let stop_after_a_step = || {
        let mut run = start("first");
        run.next_json();
        run.send_line(STEP);
        assert_eq!(run.next_json()["steps"], 1);
        run.kill_all();
    };
    stop_after_a_step();
    let folder = barring_folder(&scratch, SERVE);
    grown(&scratch, &format!("{SERVE} --dir {folder}"), 1).finish().expect(0, &[]);
    assert_eq!(signposts().count(), 0);

    stop_after_a_step();
    fs::remove_dir_all(scratch.path("first")).unwrap();
    let signpost = signposts().next().unwrap();
    for tmp in ["second", "first"] {
        start(tmp).finish().expect(2, &[IS_BARRED, signpost.file_name().unwrap().to_str().unwrap()]);
    }
    fs::remove_file(signpost).unwrap();
    grown(&scratch, SERVE, 0).finish().expect(0, &[]);
    assert_eq!(signposts().count(), 0);
}

#[test]
fn nor_does_it_go_on_in_a_folder_that_has_never_grown() {
    let scratch = with_a_job_that_can_grow();
    let mut plain = scratch.start(SERVE);
    plain.next_json();
    let runs = [committed(plain), grown(&scratch, SERVE, 0)];
    runs.into_iter().for_each(|run| drop(stop(run)));
    fs::remove_dir_all(barring_folder(&scratch, SERVE)).unwrap();
    grown(&scratch, SERVE, 0).finish().expect(0, &["goes on there"]);
}

#[test]
fn a_named_folder_bars_it_until_a_launch_has_finished_there() {
    let scratch = with_a_job_that_can_grow();
    stop(grown(&scratch, SERVE, 0));
    let folder = barring_folder(&scratch, SERVE);
    scratch.run(&format!("solve job.json -n 3 --points - --dir {folder}")).expect(2, &["--resize"]);
    assert_eq!(barring_folder(&scratch, SERVE), folder);
    stop(grown(&scratch, &format!("{SERVE} --dir {folder}"), 1));
    assert_eq!(barring_folder(&scratch, SERVE), folder);
    grown(&scratch, &format!("{SERVE} --dir {folder}"), 2).finish().expect(0, &[]);
    grown(&scratch, SERVE, 0).finish().expect(0, &[]);
}

#[test]
fn a_job_that_a_file_has_grown_goes_on_only_with_that_file() {
    let (scratch, command) = (with_a_job_that_can_grow(), "solve job.json -n 2 --points points");
    // Its answers fill the pipe, so it cannot end before it is stopped.
    let points = format!("{}\n", scratch.read_json("job.json")["parameters"]).repeat(5000);
    scratch.write("points", format!("{STEP}\n{points}"));
    let stop_after_step = || {
        let mut run = scratch.start(command);
        while run.next_json()["steps"] != 1 {}
        run.launcher().signal(Signal::TERM);
        run.finish().expect(75, &[]).stderr
    };
    stop_after_step();
    assert!(stop_after_step().contains("goes on there"));
    scratch.write("points", format!("{STEP}\n"));
    barring_folder(&scratch, command);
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

/// It might now read other files or variables, so it is not resumed either.
#[test]
fn a_solver_that_was_stopped_after_a_commit_does_not_start_anew() {
    let (scratch, solver) = (Scratch::new(), example("talking"));
    let start = |options: &str| {
        let command = format!("run -n 2 {options} -- {solver} 1");
        Running::start(&mut scratch.command_after("unset HASHFERRY_TEST_RUN", &command))
    };
    scratch.write("stay", "");
    let log = stop(committed(start("")));
    let folder = log.split_whitespace().last().unwrap();
    fs::remove_file(scratch.path("stay")).unwrap();
    assert_eq!(start("").finish().expect(2, &[IS_BARRED, folder]).stdout, "");
    assert!(!start(&format!("--dir {folder}")).finish().expect(0, &[]).stdout.contains("step"));
    assert!(start("").finish().expect(0, &[]).stdout.contains("step"));
}

#[test]
fn a_default_folder_that_the_user_has_named_is_never_removed() {
    let scratch = Scratch::new();
    let log = stop(under_way(&scratch));
    assert!(has_resumed(scratch.start(&format!("{SOLVE} --dir {}", log.split_whitespace().last().unwrap()))));
    assert!(!has_resumed(scratch.start(SOLVE)) && ledgers(&scratch) == 1);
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
