//! A folder belongs to one program and its input.

use std::fs;
use std::path::PathBuf;

use rustix::process::Signal;

use crate::own_solvers::example;
use crate::support::{BINARY, Finished, Running, Scratch};

const STORED: &str = "--commit-every 5 --dir state";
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

fn state(scratch: &Scratch) -> Vec<(Option<Vec<u8>>, PathBuf)> {
    scratch.tree("state").into_iter().map(|path| (fs::read(&path).ok(), path)).collect()
}

fn await_commit(run: &mut Running) {
    run.wait_for_log("committed round");
}

#[test]
fn a_rebuilt_program_is_refused_and_the_folder_is_left_alone() {
    let (scratch, storing) = (Scratch::new(), example("storing"));
    shell(&scratch, &format!("mkdir bin; cp {storing} solver; cp solver bin"));
    let first = scratch.run("run --commit-every 5 -n 2 --dir state -- ./solver").expect(0, &[]).stdout;
    assert_eq!(scratch.run("run --commit-every 5 -n 2 --dir state -- bin/solver").expect(0, &[RESUMED]).stdout, first);

    shell(&scratch, "echo >> solver");
    let before = state(&scratch);
    let refused = scratch.run("run --commit-every 5 -n 2 --dir state -- ./solver");
    assert_eq!(refused.expect(2, &["the program ./solver has changed", "with --accept-changes"]).stdout, "");
    assert!(state(&scratch) == before);
    assert_eq!(scratch.run("run --commit-every 5 -n 2 --dir state -- bin/solver").expect(0, &[RESUMED]).stdout, first);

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
    for machines in ["", "--machines 2", "--machines 4"] {
        let scratch = scratch_with("read rate < rate", "storing");
        let command = format!("run --commit-every 5 -n 4 {machines} --dir state -- sh solver.sh --rate=rate unread");
        ["rate", "unread"].iter().for_each(|name| scratch.write(name, "0.98\n"));
        scratch.run(&command).expect(0, &[]);
        let before = state(&scratch);
        for name in ["solver.sh", "rate", "unread"] {
            let old = fs::read_to_string(scratch.path(name)).unwrap();
            scratch.write(name, old.replace("0.98", "0.90").replace("read rate", "read RATE"));
            scratch.run(&command).expect(2, &[&format!(", {name} has changed. ")]);
            assert!(state(&scratch) == before, "{machines} {name}");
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
    scratch.write("solver.sh", format!("exec {}", example("storing")));
    scratch.run(command).expect(0, &[]);
    scratch.run(command).expect(0, &[RESUMED]);
}

#[test]
fn new_files_and_outputs_never_block_a_resume() {
    let writes = r#"if [ $HASHFERRY_RANK = 0 ]; then
        echo $$ >> new; echo $$ >> appended; echo $$ > truncated; echo $$ > draft; mv draft replaced; rm -f deleted
        read count < updated; echo $((count + 1)) > updated
    fi"#;
    for machines in ["", "--machines 2"] {
        let scratch = scratch_with(writes, "plodding");
        let stale = ["appended", "truncated", "replaced", "deleted", "updated", "round"];
        stale.iter().for_each(|name| scratch.write(name, "0\n"));
        let (outputs, arguments) = (stale.join(" --output "), stale.join(" "));
        let command = format!("run {STORED} -n 2 {machines} --output {outputs} -- sh solver.sh new {arguments}");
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
fn an_old_output_is_taken_for_an_input_until_it_is_named() {
    let scratch = Scratch::new();
    scratch.write("solver.sh", format!("{} && echo $$ | tee new > old", example("storing")));
    scratch.write("old", "0\n");
    let run = |options| scratch.run(&format!("run {STORED} -n 2 {options} -- sh solver.sh old new"));
    run("").expect(2, &["old has changed while the job ran", "name it with --output"]);
    for options in ["--output old", "--output old --accept-changes", "--output ./old"] {
        run(options).expect(0, &[RESUMED]);
    }
}

#[test]
fn inputs_folders_and_variables_that_options_name_are_on_the_list() {
    let scratch = scratch_with("", "storing");
    shell(&scratch, "mkdir -p mesh/fine; echo 1 > mesh/fine/part; echo 1 > deck; echo 1 > more");
    let named = "--input deck --input mesh --env RATE";
    let run = |shell, options| {
        let command = format!("run {STORED} -n 2 {options} -- sh solver.sh");
        Running::start(&mut scratch.command_after(&format!("export RATE=1; {shell}"), &command)).finish()
    };
    run(":", "--input dock").expect(2, &["the input dock is not there"]);
    run(":", "--input mesh/fine --output mesh").expect(2, &["mesh/fine is among the outputs too"]);
    run(":", named).expect(0, &[]);
    for (change, undoing, text) in [
        ("echo 2 > deck", "echo 1 > deck", "deck has changed"),
        ("echo 2 > mesh/fine/part", "echo 1 > mesh/fine/part", "mesh/fine/part has changed"),
        ("mv more mesh", "mv mesh/more .", "mesh/more is new to the job"),
        ("RATE=2", ":", "the variable RATE has changed"),
        ("unset RATE", "export OTHER=1", "the variable RATE has changed"),
    ] {
        run(change, named).expect(2, &[text]);
        run(undoing, named).expect(0, &[RESUMED]);
    }
    run(":", "--input mesh --env RATE").expect(2, &["deck is gone, or is no longer named"]);
}

#[test]
fn nothing_is_committed_after_an_edit_though_it_is_undone_and_changes_are_accepted() {
    for edit in ["cp -p rate old; echo 0.90 > rate; touch -r old rate", "echo 0.90 > rate; echo 0.98 > rate", "rm rate"]
    {
        let scratch = scratch_with("", "plodding");
        scratch.write("rate", "0.98\n");
        let mut run = scratch.start(&format!("run {STORED} -n 2 --accept-changes -- sh solver.sh rate"));
        let rank = run.hold_after_commit(5);
        shell(&scratch, edit);
        let last_round: u64 = run.wait_for("a round", |_| fs::read_to_string(scratch.path("round")).ok()?.parse().ok());
        rank.signal(Signal::CONT);
        run.finish().expect(2, &["rate has changed while the job ran", "--output"]);
        let status = scratch.json("status --dir state");
        assert!(status["committed_round"].as_u64().unwrap() <= last_round + 1, "{status}");
    }
}

#[test]
fn nor_after_an_input_is_read_while_a_folder_or_a_link_on_its_way_is_swapped() {
    let moves = ["mv real old; mv other real", "mv real other; mv old real"];
    for [swap, undoing] in [["ln -sfn other in", "ln -sfn real in"], moves] {
        let scratch = scratch_with("[ $HASHFERRY_RANK = 0 ] && (: < asked; cat in/deck > seen) &", "plodding");
        shell(&scratch, "mkdir real other; echo 1 > real/deck; echo 2 > other/deck; ln -s real in; mkfifo asked seen");
        let mut run = scratch.start(&format!("run {STORED} -n 2 -- sh solver.sh in/deck"));
        await_commit(&mut run);
        scratch.write("real/harmless", "");
        let rank = run.hold_after_commit(run.committed_round() + 15);
        // No vote may come before it is undone, and a new file has wiped the moves from the folder's times.
        run.launcher().signal(Signal::STOP);
        shell(&scratch, &format!("{swap}; : > asked; grep -q 2 seen; {undoing}; touch real/new"));
        run.launcher().signal(Signal::CONT);
        rank.signal(Signal::CONT);
        run.finish().expect(2, &["in/deck has changed while the job ran"]);
    }
}

#[test]
fn an_edit_that_no_commit_follows_gives_no_result() {
    for options in ["--no-commit", "--commit-every 5000"] {
        let scratch = Scratch::new();
        // The solver itself makes the edit, after it has joined.
        scratch.write("round", "0");
        let run = scratch.run(&format!("run -n 2 {options} --input round -- {} 3", example("plodding")));
        assert!(!run.expect(2, &["round has changed while the job ran"]).stderr.contains("finished"));
    }
}

#[test]
fn a_program_that_is_rebuilt_while_the_job_runs_stops_it() {
    let scratch = Scratch::new();
    shell(&scratch, &format!("cp {} solver", example("plodding")));
    let mut run = scratch.start(&format!("run {STORED} -n 2 --accept-changes -- ./solver"));
    await_commit(&mut run);
    shell(&scratch, "cp solver new; echo >> new; mv new solver");
    run.finish().expect(2, &["solver has changed while the job ran"]);
    scratch.run(&format!("run {STORED} -n 2 -- ./solver")).expect(2, &["the program ./solver has changed"]);
}

#[test]
fn the_option_accepts_no_change_that_a_restart_finds() {
    let scratch = Scratch::new();
    shell(
        &scratch,
        &format!("mkdir old new; cp {} old/solver; cp old/solver new; echo >> new/solver", example("plodding")),
    );
    scratch.write("job", "[ -e round ] && exec new/solver; exec old/solver");
    let mut run = scratch.start(&format!("run {STORED} -n 2 --accept-changes -- sh job"));
    await_commit(&mut run);
    run.rank(1).signal(Signal::KILL);
    assert!(!run.finish().expect(2, &["restart 1", "new/solver has changed"]).stderr.contains(RESUMED));
}

#[test]
fn what_a_wrapper_runs_is_checked_too() {
    let scratch = Scratch::new();
    shell(&scratch, &format!("cp {} first; cp first second; ln -s first solver", example("storing")));
    scratch.write("solver.sh", "exec ./solver");
    let run = |options| scratch.run(&format!("run {STORED} -n 2 {options} -- sh solver.sh"));
    run("").expect(0, &[]);
    for (change, text) in [("echo >> first", "first has changed"), ("ln -sf second solver", "second is new to the job")]
    {
        shell(&scratch, change);
        run("").expect(2, &[text]);
        run("--accept-changes").expect(0, &[RESUMED]);
        run("").expect(0, &[RESUMED]);
    }
}

#[test]
fn so_is_a_program_in_a_container() {
    let scratch = Scratch::new();
    if !scratch.program("unshare").args(["-rm", "true"]).status().is_ok_and(|status| status.success()) {
        return hashferry_testing::skip("a container, which needs user namespaces");
    }
    shell(&scratch, &format!("mkdir image app; cp {} image/solver; cp image/solver app", example("storing")));
    scratch.write("solver.sh", "mount --bind image app && exec app/solver");
    let command = format!("run {STORED} -n 2 -- unshare -rm sh solver.sh");
    scratch.run(&command).expect(0, &[]);
    shell(&scratch, "echo >> app/solver");
    scratch.run(&command).expect(0, &[RESUMED]);
    shell(&scratch, "echo >> image/solver");
    scratch.run(&command).expect(2, &["the program solver has changed"]);
}

#[test]
fn a_cleaner_that_removes_a_running_jobs_old_files_takes_neither_the_job_nor_its_list() {
    let scratch = Scratch::new();
    scratch.write("rate", "1");
    let command = format!("run {STORED} -n 2 --input rate -- {} 100", example("plodding"));
    let mut run = scratch.start_on_leash(&command);
    run.hold_after_commit(10).signal(Signal::CONT);
    let horizon = std::time::SystemTime::now();
    let rank = run.hold_after_commit(run.committed_round() + 30);
    let is_old =
        |path: &PathBuf| path.metadata().is_ok_and(|file| file.is_file() && file.modified().unwrap() < horizon);
    assert!(scratch.tree("state").into_iter().filter(is_old).filter(|path| fs::remove_file(path).is_ok()).count() > 0);
    rank.signal(Signal::KILL);
    assert!(run.finish().expect(0, &[RESUMED]).stdout.contains("the sum is 10100"));
    scratch.write("rate", "2");
    scratch.run(&command).expect(2, &["rate has changed"]);
}

/// The command is given by a line of shell.
fn run_line(scratch: &Scratch, options: &str, command: &str) -> Finished {
    let line = format!("{BINARY} run --dir state -n 2 {options} -- {}", command.replace("SOLVER", &example("storing")));
    Running::start(scratch.program("bash").args(["-c", &line])).finish()
}

#[test]
fn a_deck_is_checked_however_it_is_handed_over() {
    let direct = [
        "SOLVER -vi'my deck'",
        "SOLVER --set=a=1,'my deck'",
        "SOLVER /dev/fd/7 7< 'my deck'",
        "sh -c 'cat my\\ deck | SOLVER'",
    ];
    let wrappers = [
        "exec SOLVER @'my deck'",
        "SOLVER < 'my deck'",
        "SOLVER /dev/fd/7 7< 'my deck'",
        "cp my* copy.$$; READ=copy.$$ exec SOLVER copy.$$",
        "cd state; exec SOLVER ../my*",
    ];
    for (command, wrapper) in
        direct.map(|command| (command, "")).into_iter().chain(wrappers.map(|line| ("sh job", line)))
    {
        let scratch = Scratch::new();
        scratch.write("job", wrapper.replace("SOLVER", &example("storing")));
        for (deck, options, status) in
            [("1", "", 0), ("1", "", 0), ("2", "", 2), ("2", "--accept-changes", 0), ("1", "", 2)]
        {
            scratch.write("my deck", deck);
            println!("{command}, {wrapper}, {deck} {options}");
            run_line(&scratch, options, command).expect(status, &[]);
        }
    }
}

#[test]
fn what_a_job_writes_under_such_names_blocks_no_resume() {
    let line = "echo $$ >> early; SOLVER -oearly --to=late own.$HASHFERRY_RANK >> log; echo $$ >> late";
    for command in [&format!("sh -c '{line}'"), "sh job"] {
        let scratch = Scratch::new();
        scratch.write(
            "job",
            line.replace("SOLVER", &example("storing")).replace(
                "echo $$ >> early",
                "exec 5>> early; echo $$ >&5; [ $HASHFERRY_RANK = 0 ] || printf %08d $$ > own.1",
            ),
        );
        scratch.write("log", "of an earlier job");
        for options in ["", "", "--accept-changes", "--machines 2"] {
            run_line(&scratch, options, command).expect(0, &[]);
        }
    }
}

#[test]
fn a_wrappers_file_counts_once_any_rank_has_read_it() {
    for (reader, status) in [("0", 2), ("1", 2), ("none", 0)] {
        let scratch = Scratch::new();
        let line =
            format!("own=own.$HASHFERRY_RANK; echo $$ > $own; [ $HASHFERRY_RANK = {reader} ] && export READ=$own");
        scratch.write("job", format!("{line}; exec {} --file=$own", example("storing")));
        run_line(&scratch, "", "sh job").expect(0, &[]);
        run_line(&scratch, "--machines 2", "sh job").expect(status, &[]);
    }
}

#[test]
fn a_library_that_the_solver_has_closed_again_is_checked() {
    let Some(cluster) = crate::moved_inputs::cluster_with_library([0; 3]) else { return };
    cluster.edit_wrapper("LD_PRELOAD", "CLOSE=1 LOAD");
    ["started", RESUMED].iter().for_each(|text| cluster.expect(&[0, 1, 2], "", 0, text));
    crate::moved_inputs::mend_library(&cluster, 0);
    cluster.expect(&[0, 1, 2], "", 2, "own.so has changed");
}

#[test]
fn an_input_folder_may_hold_the_state_folder_and_the_log() {
    let scratch = Scratch::new();
    fs::create_dir(scratch.path("case")).unwrap();
    for (deck, status) in [("1", 0), ("1", 0), ("2", 2)] {
        scratch.write("case/deck", deck);
        let command = format!("run -n 2 --dir case/state --input case -- {}", example("storing"));
        Running::start(&mut scratch.command_after("exec 2>> case/log > case/out", &command))
            .finish()
            .expect(status, &[]);
    }
}

#[test]
fn an_argument_may_be_a_pipe_only_to_write_to() {
    let scratch = Scratch::new();
    run_line(&scratch, "", "SOLVER <(echo 1)").expect(2, &["is a pipe, which could not be read again"]);
    run_line(&scratch, "", "SOLVER >(cat)").expect(0, &[]);
    shell(&scratch, "rm -r state");
    let makes_its_own = || run_line(&scratch, "", "sh -c 'mkfifo own; SOLVER'");
    (0..2).for_each(|_| drop(makes_its_own().expect(0, &[])));
    shell(&scratch, "rm -r state");
    makes_its_own().expect(2, &["own is a pipe"]);
}

#[test]
fn a_wrapper_may_pass_neither_more_decks_nor_fewer() {
    let scratch = Scratch::new();
    scratch.write("job", format!("exec {} deck-*", example("storing")));
    for (change, status, text) in [
        ("echo 1 > deck-a; echo 2 > deck-b", 0, "started"),
        ("echo 3 > deck-c", 2, "deck-c is new to the job"),
        ("mv deck-b deck-c", 0, RESUMED),
        ("rm deck-a", 2, "deck-a is gone"),
    ] {
        shell(&scratch, change);
        run_line(&scratch, "", "sh job").expect(status, &[text]);
    }
}

#[test]
fn a_backup_that_is_unpacked_over_a_folder_undoes_a_later_accepted_change() {
    let scratch = Scratch::new();
    let run = |deck, options| {
        scratch.write("deck", deck);
        run_line(&scratch, &format!("--commit-every 5000 {options}"), "SOLVER deck")
    };
    run("1", "").expect(0, &[]);
    shell(&scratch, "tar cf backup state");
    run("2", "--accept-changes").expect(0, &[]);
    shell(&scratch, "tar xf backup");
    for _ in 0..2 {
        run("2", "").expect(2, &["deck has changed"]);
        run("1", "").expect(0, &[RESUMED]);
    }
}

#[test]
fn an_accepted_change_makes_no_input_of_what_the_job_has_written() {
    let scratch = Scratch::new();
    // Rank 0 writes the file in each round, and both ranks are given its name.
    scratch.write("job", format!("exec {} $(cat rounds) -oround", example("plodding")));
    for (rounds, options) in [("10", ""), ("20", "--accept-changes"), ("30", "")] {
        scratch.write("rounds", rounds);
        run_line(&scratch, &format!("--commit-every 2 --output rounds {options}"), "sh job").expect(0, &[]);
    }
}
