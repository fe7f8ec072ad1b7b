//! Without `--dir`, status 0 means that the whole result was delivered, and 75 that the same command resumes the job.

use std::fs;
use std::io::Read;

use rustix::process::Signal;
use serde_json::json;

use crate::own_solvers::example;
use crate::support::{Finished, Port, Running, Scratch};

fn ledgers(scratch: &Scratch) -> usize {
    scratch.tree(".").iter().filter(|path| path.ends_with("ledger")).count()
}

/// A solver that commits, and then runs for as long as there is the file `stay`.
fn staying(scratch: &Scratch, options: &str) -> String {
    scratch.write("stay", "");
    format!("run -n 2 {options} -- {} 1", example("talking"))
}

/// Without the variable that tells one run from another.
fn start(scratch: &Scratch, shell: &str, command: &str) -> Running {
    Running::start(&mut scratch.command_after(&format!("unset HASHFERRY_TEST_RUN; {shell}"), command))
}

fn committed(mut run: Running) -> Running {
    run.wait_for_log("committed round");
    run
}

/// The solver's only step prints a line.
fn has_resumed(run: Finished) -> bool {
    !run.expect(0, &[]).stdout.contains("step")
}

fn stop(run: Running) -> String {
    run.launcher().signal(Signal::TERM);
    run.finish().expect(75, &[]).stderr
}

/// As `srun` would start them, in one of its steps.
fn start_tasks(scratch: &Scratch, step: u32, shell: &str, command: &str) -> [Running; 2] {
    [0, 1].map(|task| {
        let variables = format!("SLURM_STEP_NUM_TASKS=2 SLURM_PROCID={task} SLURM_JOB_ID=7 SLURM_STEP_ID={step}");
        let shell = format!("export HASHFERRY_SECRET='the secret of step {step}' {variables}; {shell}");
        start(scratch, &shell, command)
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
    let command = staying(&scratch, "");
    // Equal commands run side by side.
    [(); 2].map(|()| committed(start(&scratch, ":", &command))).into_iter().for_each(|run| drop(stop(run)));
    fs::remove_file(scratch.path("stay")).unwrap();
    assert!(!has_resumed(start(&scratch, "export COUPLING=2", &command).finish()) && ledgers(&scratch) == 2);
    for left in [1, 0] {
        assert!(has_resumed(start(&scratch, ":", &command).finish()));
        assert_eq!(ledgers(&scratch), left);
    }
}

#[test]
fn a_stopped_solve_resumes_in_any_environment() {
    let (scratch, command) = (Scratch::new(), "solve ising-ring.json -n 2 --commit-every 1 --json");
    let mut run = committed(scratch.start_on_leash(command));
    run.launcher().signal(Signal::INT);
    run.wait_for_log("interrupted");
    run.finish().expect(75, &[]);
    assert!(scratch.run(command).json()["resumed_from_round"].as_u64() > Some(0) && ledgers(&scratch) == 0);
}

#[test]
fn a_solver_whose_input_was_edited_since_starts_anew() {
    let scratch = Scratch::new();
    let command = staying(&scratch, "--input result");
    let start = || start(&scratch, "exec < /dev/null", &command);
    scratch.write("result", "old");
    stop(committed(start()));
    fs::remove_file(scratch.path("stay")).unwrap();
    scratch.write("result", "new");
    assert!(start().finish().expect(0, &["starting anew"]).stdout.ends_with("new\n") && ledgers(&scratch) == 1);
}

#[test]
fn a_default_folder_that_the_user_has_named_is_never_removed() {
    let scratch = Scratch::new();
    let command = staying(&scratch, "");
    let log = stop(committed(start(&scratch, ":", &command)));
    let named = staying(&scratch, &format!("--dir {}", log.split_whitespace().last().unwrap()));
    fs::remove_file(scratch.path("stay")).unwrap();
    assert!(has_resumed(scratch.run(&named)));
    start(&scratch, ":", &command).finish().expect(0, &[]);
    assert_eq!(ledgers(&scratch), 1);
}

#[test]
fn the_next_step_of_a_starter_resumes_and_leaves_nothing() {
    let (scratch, port) = (Scratch::new(), Port::claim());
    let command = staying(&scratch, &format!("--hosts 127.0.0.[21-22] --port {port}"));
    let [first, second] = start_tasks(&scratch, 0, ":", &command);
    stop(committed(first));
    second.finish().expect(75, &[]);
    fs::remove_file(scratch.path("stay")).unwrap();
    assert_eq!(start_tasks(&scratch, 1, ":", &command).map(Running::finish).map(has_resumed), [true; 2]);
    assert_eq!(ledgers(&scratch), 0);
}

#[test]
fn the_others_keep_their_parts_if_the_first_host_is_lost_as_it_prints() {
    let (scratch, port) = (Scratch::new(), Port::claim());
    scratch.write("result", "r".repeat(1 << 20));
    assert!(scratch.program("mkfifo").arg("output-0").status().unwrap().success());
    let command = format!("run -n 2 --hosts 127.0.0.[21-22] --port {port} -- {} 0", example("talking"));
    let [first, second] = start_tasks(&scratch, 0, "exec > output-$SLURM_PROCID", &command);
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
    fs::File::create(scratch.path("result")).unwrap().set_len(257 << 20).unwrap();
    scratch.run(&format!("run -n 1 -- {solver} 0")).expect(1, &["250 MiB", "`write`"]);
}
