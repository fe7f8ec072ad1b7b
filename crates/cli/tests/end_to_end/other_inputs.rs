//! A job reads only the first host's points. What another host was given must be the same, or nothing.

use crate::support::{Finished, Port, Running, Scratch};

/// The variables that give a task's number and the count of tasks. The last is no starter at all.
const STARTERS: [[&str; 2]; 5] = [
    ["SLURM_PROCID", "SLURM_STEP_NUM_TASKS"],
    ["OMPI_COMM_WORLD_RANK", "OMPI_COMM_WORLD_SIZE"],
    ["PMI_RANK", "PMI_SIZE"],
    ["PALS_RANKID", "PMI_SIZE"],
    ["NUMBER", "COUNT"],
];
const WAS_NOT_USED: &str = "this host's input was not used";
const PIPE_FROM: &str = "mkfifo pipe-$K; { cat points-$K > pipe-$K & }";

/// Two tasks, which find their number in `$K`. Only the first has its points yet.
fn run_tasks(scratch: &Scratch, [number, count]: [&str; 2], shell: &str, options: &str) -> [Finished; 2] {
    let port = Port::claim();
    scratch.write("points-0", "[0.3, 0.4]\n");
    let start = |task: u16| {
        let shell =
            format!("export HASHFERRY_SECRET='a secret of the tests' K={task} {number}={task} {count}=2; {shell}");
        let place = format!("--hosts 127.0.0.[21-22] --port {port} --machine {task} --dir state-{task} --timeout 2s");
        let options = options.replace("$K", &task.to_string());
        Running::start(&mut scratch.command_after(&shell, &format!("solve three-qubits.json -n 2 {place} {options}")))
    };
    [0, 1].map(start).map(Running::finish)
}

/// The ways to give a task its `points-$K`: a line of shell, and the option.
fn ways() -> [(String, &'static str); 4] {
    [
        (":".into(), "--points points-$K"),
        ("exec < points-$K".into(), "--points -"),
        (format!("{PIPE_FROM}; exec < pipe-$K"), "--points -"),
        (PIPE_FROM.into(), "--points pipe-$K"),
    ]
}

#[test]
fn a_task_with_points_of_its_own_fails_under_every_starter() {
    for (starter, (shell, option)) in STARTERS.into_iter().flat_map(|starter| ways().map(|way| (starter, way))) {
        let scratch = Scratch::new();
        scratch.write("points-1", "[1.3, 0.4]\n");
        let [first, second] = run_tasks(&scratch, starter, &shell, option);
        assert!(first.expect(0, &[]).stdout.contains("\"value\""));
        assert_eq!(second.expect(2, &[WAS_NOT_USED, "--machines 1"]).stdout, "", "{starter:?}, {shell}");
    }
}

#[test]
fn so_does_one_with_more_of_them_but_the_same_or_none_are_sound() {
    for (points, status) in [("[0.3, 0.4]\n[1.3, 0.4]\n", 2), ("[0.3, 0.4]\n", 0), ("", 0)] {
        for (shell, option) in ways() {
            let scratch = Scratch::new();
            scratch.write("points-1", points);
            let [_, second] = run_tasks(&scratch, STARTERS[0], &shell, option);
            let log = second.expect(status, &[]).stderr;
            assert!(!log.contains("only the first host's input"), "{log}");
        }
    }
    let [_, lacks_the_file] = run_tasks(&Scratch::new(), STARTERS[0], ":", "--points points-$K");
    assert!(!lacks_the_file.expect(0, &[]).stderr.contains("input"));
}

#[test]
fn a_pipe_that_may_yet_bring_points_is_told_of() {
    let shell = "if [ $K = 0 ]; then exec < points-0; else mkfifo pipe; exec <> pipe; fi";
    let [_, second] = run_tasks(&Scratch::new(), STARTERS[0], shell, "--points -");
    second.expect(0, &["warning: only the first host's input was used"]);
}

#[test]
fn one_that_a_program_still_writes_to_is_no_success() {
    for start in [":", "cat points-0"] {
        // It ends with the launcher, which takes the shell's place.
        let producer = format!("{{ {start}; while kill -0 $$; do sleep 0.1; done; }} > pipe 2> /dev/null &");
        let shell = format!("if [ $K = 0 ]; then exec < points-0; else mkfifo pipe; {producer} exec < pipe; fi");
        let [_, second] = run_tasks(&Scratch::new(), STARTERS[0], &shell, "--points -");
        second.expect(2, &["a program still writes to standard input", "--machines 1"]);
    }
}

#[test]
fn points_that_come_after_the_job_has_ended_are_judged_like_any_others() {
    for (late_points, status) in [("[1.3, 0.4]\n", 2), ("[0.3, 0.4]\n", 0), ("", 0)] {
        let (scratch, port) = (Scratch::new(), Port::claim());
        scratch.write("secret", "a secret of the tests");
        scratch.write("late", late_points);
        let place = format!("--hosts 127.0.0.[21-22] --port {port} --secret-file secret --timeout 10min");
        let solve = |task| format!("solve three-qubits.json -n 2 --points - {place} --machine {task} --dir {task}");
        let producer = "{ until [ -e go ]; do kill -0 $$ || exit; sleep 0.05; done; cat late; } > pipe 2> /dev/null &";
        let shell = format!("mkfifo pipe; {producer} exec < pipe");
        let (mut first, mut second) =
            (scratch.start(&solve(0)), Running::start(&mut scratch.command_after(&shell, &solve(1))));
        first.send_line("[0.3, 0.4]");
        first.finish().expect(0, &[]);
        second.wait_for_log("waiting for the end of standard input");
        scratch.write("go", "");
        assert_eq!(second.finish().expect(status, &[]).stderr.contains(WAS_NOT_USED), status == 2);
    }
}

#[test]
fn a_driver_on_another_host_is_refused_at_once_and_the_first_is_told() {
    for options in ["--tidy --points points-0", "--tidy"] {
        let tasks = run_tasks(&Scratch::new(), STARTERS[0], ":", options);
        tasks.into_iter().for_each(|task| _ = task.expect(2, &["only host 0 answers Python", "machines=1"]));
    }
}
