//! A folder belongs to one program and its input.

use std::fs;

use rustix::process::Signal;

use crate::own_solvers::example;
use crate::support::{Port, Running, Scratch};

const RESUMED: &str = "resumed from round";

/// A folder with `solver.sh`, which runs these lines and then an example.
fn scratch_with(lines: &str, solver: &str) -> Scratch {
    let scratch = Scratch::new();
    scratch.write("solver.sh", format!("{lines}\nexec {}\n", example(solver)));
    scratch
}

/// Files that are to be run are written by another process: a thread of this one might fork while they are open.
fn shell(scratch: &Scratch, line: &str) {
    assert!(scratch.program("sh").args(["-c", line]).status().unwrap().success());
}

fn await_commit(run: &mut Running) {
    run.wait_for_log("committed round");
}

#[test]
fn a_rebuilt_program_is_refused_and_the_folder_is_left_alone() {
    let (scratch, collatz) = (Scratch::new(), example("collatz"));
    let state = || scratch.tree("state").into_iter().map(|path| (fs::read(&path).ok(), path)).collect::<Vec<_>>();
    shell(&scratch, &format!("mkdir bin; cp {collatz} solver; cp solver bin"));
    let first = scratch.run("run --commit-every 5 -n 2 --dir state -- ./solver").expect(0, &[]).stdout;
    assert_eq!(scratch.run("run --commit-every 5 -n 2 --dir state -- bin/solver").expect(0, &[RESUMED]).stdout, first);

    shell(&scratch, "echo >> solver");
    let before = state();
    let refused = scratch.run("run --commit-every 5 -n 2 --dir state -- ./solver");
    assert_eq!(refused.expect(2, &["the program ./solver has changed", "with --accept-changes"]).stdout, "");
    assert!(state() == before);

    scratch
        .run("run --commit-every 5 -n 2 --dir state --accept-changes -- ./solver")
        .expect(0, &["carrying on anyway", RESUMED]);
    scratch.run("run --commit-every 5 -n 2 --dir state -- ./solver").expect(0, &[RESUMED]);
    scratch
        .run("run --commit-every 5 -n 2 --dir state -- bin/solver")
        .expect(2, &["the program bin/solver has changed"]);
}

#[test]
fn a_changed_script_or_input_is_refused_until_it_is_put_back() {
    for machines in ["", "--machines 2"] {
        let scratch = scratch_with("read rate < rate", "collatz");
        let command = format!("run --commit-every 5 -n 2 {machines} --dir state -- sh solver.sh --rate=rate unread");
        ["rate", "unread"].iter().for_each(|name| scratch.write(name, "0.98\n"));
        scratch.run(&command).expect(0, &[]);
        for name in ["solver.sh", "rate", "unread"] {
            let old = fs::read_to_string(scratch.path(name)).unwrap();
            scratch.write(name, old.replace("0.98", "0.90").replace("read rate", "read RATE"));
            scratch.run(&command).expect(2, &[&format!(", {name} has changed. ")]);
            scratch.write(name, old);
        }
        scratch.run(&command).expect(0, &[RESUMED]);
        fs::remove_file(scratch.path("unread")).unwrap();
        scratch.run(&command).expect(2, &["unread is gone"]);
    }
}

#[test]
fn status_tells_of_a_refusal_that_ends_a_running_job() {
    let scratch = scratch_with("read rate < rate", "plodding");
    scratch.write("rate", "1\n");
    let mut run = scratch.start("run --commit-every 5 -n 2 --dir state -- sh solver.sh rate");
    await_commit(&mut run);
    scratch.write("rate", "22\n");
    run.rank(0).signal(Signal::KILL);
    run.finish().expect(2, &["rate has changed"]);
    let status = scratch.json("status --dir state");
    assert!(status["stopped_because"].as_str().is_some_and(|why| why.contains("rate has changed")), "{status}");
}

#[test]
fn a_mistake_that_is_mended_before_the_first_commit_blocks_nothing() {
    let scratch = Scratch::new();
    let command = "run --commit-every 5 -n 2 --dir state -- sh solver.sh";
    scratch.write("solver.sh", format!("exec {}", example("plodding")));
    let mut run = scratch.start(&command.replace("every 5", "every 5000"));
    run.wait_for_log("started");
    run.kill_all();
    scratch.write("solver.sh", format!("exec {}", example("collatz")));
    scratch.run(command).expect(0, &[]);
    scratch.run(command).expect(0, &[RESUMED]);
}

#[test]
fn files_that_the_job_writes_never_block_a_resume() {
    let writes = r#"if [ $HASHFERRY_RANK = 0 ]; then
        echo $$ >> new; echo $$ >> appended; echo $$ > truncated; echo $$ > draft; mv draft replaced; rm -f deleted
        read count < updated; echo $((count + 1)) > updated
    fi"#;
    for machines in ["", "--machines 2"] {
        let scratch = scratch_with(writes, "plodding");
        let stale = ["appended", "truncated", "replaced", "deleted", "updated", "round"];
        stale.iter().for_each(|name| scratch.write(name, "0\n"));
        let command =
            format!("run --commit-every 5 -n 2 {machines} --dir state -- sh solver.sh new {}", stale.join(" "));
        for _ in 0..3 {
            let mut run = scratch.start(&command);
            await_commit(&mut run);
            // A user looks at the output, and a rank dies.
            fs::read(scratch.path("round")).unwrap();
            run.rank(0).signal(Signal::KILL);
            run.wait_for("a restart", |run| {
                run.stderr().split_once("restart 1")?.1.contains("committed").then_some(())
            });
            run.kill_all();
        }
        assert_eq!(fs::read_to_string(scratch.path("updated")).unwrap(), "6\n");
    }
}

#[test]
fn a_late_write_is_the_jobs_own_if_the_file_was_empty_or_is_held_open() {
    let writes = "exec 3<> table; read head <&3; cat log
        (until [ -e go ]; do sleep 0.01; done; echo $$ >> log; echo $$ >&3) &";
    let scratch = scratch_with(writes, "plodding");
    let command = "run --commit-every 5 -n 1 --dir state -- sh solver.sh table log";
    scratch.write("table", "head\n");
    scratch.write("log", "");
    let mut run = scratch.start(command);
    await_commit(&mut run);
    scratch.write("go", "");
    run.wait_for("the write", |_| (scratch.path("table").metadata().unwrap().len() > 5).then_some(()));
    run.launcher().signal(Signal::TERM);
    run.finish().expect(75, &[]);
    await_commit(&mut scratch.start(command));
}

#[test]
fn an_edit_while_the_job_runs_stops_it_at_its_next_restart() {
    for name in ["solver.sh", "rate"] {
        let scratch = scratch_with("exec 3< rate; read rate <&3", "plodding");
        let command = "run --commit-every 5 -n 2 --dir state -- sh solver.sh rate";
        scratch.write("rate", "0.98\n");
        let mut run = scratch.start(command);
        await_commit(&mut run);
        shell(&scratch, &format!("echo >> {name}"));
        run.rank(1).signal(Signal::KILL);
        let change = format!("{name} has changed, from ");
        assert!(!run.finish().expect(2, &["restart 1", &change]).stderr.contains(RESUMED));
        scratch.run(command).expect(2, &[&change]);
    }
}

/// Runs `solver.sh` on three hosts, each in a folder of its own, and expects the same of all.
fn expect_of_hosts(scratch: &Scratch, options: &str, status: i32, texts: &[&str]) {
    let port = Port::claim();
    let hosts = [0, 1, 2].map(|machine| {
        let shell = format!("export HASHFERRY_SECRET='a secret of the tests'; cd host-{machine}");
        let place = format!("--hosts 127.0.0.[24-26] --port {port} --machine {machine}");
        Running::start(
            &mut scratch.command_after(&shell, &format!("run -n 3 {place} {options} -- sh ../solver.sh shard")),
        )
    });
    hosts.into_iter().for_each(|host| drop(host.finish().expect(status, texts)));
}

const STORED: &str = "--commit-every 5 --dir state";
const ACCEPTING: &str = "--commit-every 5 --dir state --accept-changes";

#[test]
fn a_change_on_one_host_stops_them_all() {
    let scratch = scratch_with("read rate < $1", "collatz");
    shell(&scratch, "for k in 0 1 2; do mkdir host-$k; echo $k > host-$k/shard; done");
    expect_of_hosts(&scratch, ACCEPTING, 0, &[]);
    expect_of_hosts(&scratch, STORED, 0, &[RESUMED]);
    scratch.write("host-2/shard", "3\n");
    expect_of_hosts(&scratch, STORED, 2, &["on 127.0.0.26, shard has changed"]);
}

#[test]
fn hosts_must_agree_on_their_input() {
    let scratch = scratch_with("read rate < $1", "collatz");
    shell(&scratch, "for k in 0 1 2; do mkdir host-$k; echo 1 > host-$k/shard; done; echo 2 > host-1/shard");
    let differs = "shard differs between 127.0.0.2";
    [STORED, "--no-commit"].iter().for_each(|options| expect_of_hosts(&scratch, options, 2, &[differs]));
    scratch.write("host-1/shard", "1\n");
    expect_of_hosts(&scratch, STORED, 0, &[]);

    // The others vouch for a host that has lost its record.
    fs::remove_file(scratch.path("host-0/state/machine-0/sources")).unwrap();
    expect_of_hosts(&scratch, STORED, 0, &[RESUMED]);
    // A change that has reached one host only, and a spare.
    scratch.write("host-2/shard", "2\n");
    expect_of_hosts(&scratch, ACCEPTING, 2, &[differs, "changed on only one"]);
    shell(&scratch, "rm -r host-2/state");
    expect_of_hosts(&scratch, STORED, 2, &[differs]);
}

#[test]
fn a_copy_that_only_a_take_over_would_read_must_agree_too() {
    let scratch = scratch_with("if [ $HASHFERRY_RANK = 0 ]; then read rate < $1; fi", "collatz");
    shell(&scratch, "for k in 0 1 2; do mkdir host-$k; echo $((k > 0)) > host-$k/shard; done");
    expect_of_hosts(&scratch, STORED, 2, &["shard differs between 127.0.0.24"]);
}

#[test]
fn accepting_a_change_does_not_let_hosts_differ_later() {
    let scratch = scratch_with("read rate < $1", "collatz");
    for (rate, options) in [(0, STORED), (1, ACCEPTING), (2, ACCEPTING)] {
        shell(&scratch, &format!("for k in 0 1 2; do mkdir -p host-$k; echo {rate} > host-$k/shard; done"));
        expect_of_hosts(&scratch, options, 0, &[]);
        shell(&scratch, &format!("cp -a host-2 old-{rate}"));
    }
    // Host 2 is left as if it had missed the last change.
    shell(&scratch, "cp old-1/shard host-2; cp old-1/state/machine-2/sources host-2/state/machine-2");
    expect_of_hosts(&scratch, STORED, 2, &["shard differs between"]);
}

#[test]
fn a_file_that_a_wrapper_passes_on_must_agree_only_if_it_is_read() {
    for (first_line, status) in [("", 0), ("read rate < own", 2)] {
        let scratch = Scratch::new();
        scratch.write("solver.sh", format!("{first_line}\nexec {} own", example("collatz")));
        shell(&scratch, "for k in 0 1 2; do mkdir host-$k; echo $k > host-$k/own; done");
        expect_of_hosts(&scratch, STORED, status, &[]);
    }
}

#[test]
fn a_folder_that_has_lost_its_record_is_not_taken_on_trust() {
    let scratch = scratch_with("", "collatz");
    let command = "run --commit-every 5 -n 2 --dir state -- sh solver.sh";
    scratch.run(command).expect(0, &[]);
    fs::remove_file(scratch.path("state/machine-0/sources")).unwrap();
    for _ in 0..2 {
        scratch.run(command).expect(2, &["state/machine-0/sources is missing", "--accept-changes"]);
    }
    scratch.run(&command.replace("run", "run --accept-changes")).expect(0, &[RESUMED]);
    scratch.run(command).expect(0, &[RESUMED]);
    shell(&scratch, "echo >> solver.sh");
    scratch.run(command).expect(2, &["solver.sh has changed"]);
}

#[test]
fn what_a_wrapper_runs_and_passes_on_is_checked_too() {
    let scratch = Scratch::new();
    shell(&scratch, &format!("cp {} solver; echo 1 > 'rate 1'; echo 1 > piped", example("collatz")));
    scratch.write("solver.sh", "exec ./solver rate\\ $HASHFERRY_RANK < piped");
    let command = "run --commit-every 5 -n 2 --dir state -- sh solver.sh";
    scratch.run(command).expect(0, &[]);
    for name in ["solver", "rate 1", "piped"] {
        scratch.run(command).expect(0, &[RESUMED]);
        shell(&scratch, &format!("echo >> '{name}'"));
        scratch.run(command).expect(2, &[&format!("{name} has changed")]);
        scratch.run(&command.replace("run", "run --accept-changes")).expect(0, &[RESUMED]);
    }
}

#[test]
fn the_new_input_of_an_accepted_wrapper_is_recorded() {
    let (scratch, command) = (Scratch::new(), "run --commit-every 5 -n 2 --dir state -- sh solver.sh");
    for (input, options) in [("a", "run"), ("b", "run --accept-changes")] {
        scratch.write(input, "1");
        scratch.write("solver.sh", format!("exec {} {input}", example("collatz")));
        scratch.run(&command.replace("run", options)).expect(0, &[]);
    }
    scratch.write("b", "22");
    scratch.run(command).expect(2, &["b has changed"]);
}

#[test]
fn the_files_of_a_rank_follow_it_to_another_machine() {
    let scratch = Scratch::new();
    let files = "part-$HASHFERRY_RANK out-$HASHFERRY_RANK";
    // The old outputs are written again only once the job has moved.
    let write = "[ -e moved ] && (sleep 0.05; echo $$ >> out-$HASHFERRY_RANK)";
    scratch.write("solver.sh", format!("{} {files}\n{write}\ntrue", example("collatz")));
    shell(&scratch, "for name in part-0 part-1 out-0 out-1; do echo 1 > $name; done");
    let on =
        |machines| scratch.run(&format!("run {STORED} -n 2 --shared-storage --machines {machines} -- sh solver.sh"));
    on(2).expect(0, &[]);
    scratch.write("part-1", "22");
    on(1).expect(2, &["part-1 has changed"]);
    shell(&scratch, "echo 1 > part-1; touch moved");
    for _ in 0..3 {
        on(1).expect(0, &[RESUMED]);
    }
}

#[test]
fn a_change_is_refused_though_the_only_host_that_read_the_file_has_lost_its_folder() {
    let scratch = scratch_with("if [ $HASHFERRY_RANK = 0 ]; then read rate < $1; fi", "collatz");
    let give =
        |rate| shell(&scratch, &format!("for k in 0 1 2; do mkdir -p host-$k; echo {rate} > host-$k/shard; done"));
    give(1);
    expect_of_hosts(&scratch, STORED, 0, &[]);
    give(2);
    shell(&scratch, "rm -r host-0/state");
    for _ in 0..2 {
        expect_of_hosts(&scratch, STORED, 2, &["shard has changed, and a host that may have read it"]);
    }
    give(1);
    expect_of_hosts(&scratch, STORED, 0, &[RESUMED]);
    give(2);
    shell(&scratch, "rm -r host-0/state");
    expect_of_hosts(&scratch, ACCEPTING, 0, &[RESUMED]);
}
