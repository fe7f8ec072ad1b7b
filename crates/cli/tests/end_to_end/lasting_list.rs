//! A job's list still binds after a host's absence, another order of the hosts, and a change of P or of the machines.

mod drawn;

use std::fs;

use crate::moved_inputs::{Cluster, EVERYONE, RESUMED, cluster_with_library, mend_library};
use crate::own_solvers::example;
use crate::support::{Finished, Running, Scratch};

const ACCEPT: &str = "--accept-changes";
const ACCEPT_AS_HEIRS: &str = "--accept-changes --take-over";
const SHARDS: &str = "--host-input rate";
/// Only the early checkpoint is committed, so a resize has safe points left at which to commit.
const SHARDS_AND_ONE_COMMIT: &str = "--host-input rate --commit-every 5000";

fn shell(scratch: &Scratch, line: &str) {
    Running::start(scratch.program("sh").args(["-ec", line])).finish().expect(0, &[]);
}

/// Leaves host 0 with its folder and its files from before a change that the job has since accepted and committed.
fn restore_host_from_before(cluster: &Cluster, options: &str, change: impl FnOnce()) {
    cluster.crash_after_commit(EVERYONE, options);
    shell(&cluster.scratch, "cp -a host-0 backup");
    change();
    cluster.crash_after_commit(EVERYONE, options);
    shell(&cluster.scratch, "rm -r host-0; mv backup host-0");
}

/// The host's own check and the leader's comparison race, unless changes are accepted.
#[track_caller]
fn assert_is_blamed(cluster: &Cluster, options: &str, host: &str, file: &str) {
    let [changed, differs] = [format!("on {host}, {file} has changed"), format!("{file} differs between")];
    for run in cluster.start(EVERYONE, options) {
        let log = run.finish().expect(2, &[]).stderr;
        let is_compared = log.lines().any(|line| line.split_once(&differs).is_some_and(|(_, two)| two.contains(host)));
        assert!(is_compared || (options != ACCEPT && log.contains(&changed)), "{log}");
    }
}

#[test]
fn accepting_a_change_does_not_let_hosts_differ_later() {
    let cluster = Cluster::new("exec SOLVER", "plodding");
    cluster.crash_after_commit(EVERYONE, "");
    cluster.write("rate", "2\n");
    restore_host_from_before(&cluster, ACCEPT, || cluster.write("rate", "3\n"));
    cluster.expect(EVERYONE, "", 2, "on 127.0.4.1, rate has changed");
    cluster.expect(EVERYONE, ACCEPT, 2, "rate differs between");
    cluster.write("rate", "3\n");
    cluster.crash_after_commit(EVERYONE, "");
}

#[test]
fn no_option_covers_changes_that_a_host_has_missed() {
    let cluster = Cluster::new("exec SOLVER", "storing");
    cluster.expect(EVERYONE, "", 0, "started");
    for rate in ["2\n", "3\n"] {
        ["host-0/rate", "host-1/rate"].iter().for_each(|name| cluster.scratch.write(name, rate));
        cluster.expect(&[0, 1], ACCEPT_AS_HEIRS, 0, RESUMED);
    }
    assert_is_blamed(&cluster, "", "127.0.4.3", "rate");
    assert_is_blamed(&cluster, ACCEPT, "127.0.4.3", "rate");
    cluster.lose_folder(2);
    assert_is_blamed(&cluster, ACCEPT, "127.0.4.3", "rate");
    cluster.write("rate", "3\n");
    cluster.expect(EVERYONE, ACCEPT, 0, RESUMED);
}

#[test]
fn an_old_record_of_an_input_does_not_outweigh_the_commit() {
    let cluster = Cluster::new("exec SOLVER", "plodding");
    let change = || cluster.scratch.write("host-0/rate", "2\n");
    restore_host_from_before(&cluster, &format!("{SHARDS} {ACCEPT}"), change);
    for run in cluster.start(EVERYONE, SHARDS) {
        run.finish().expect(2, &["on 127.0.4.1, rate", " of 3) has changed"]);
    }
    change();
    cluster.crash_after_commit(EVERYONE, SHARDS);
}

#[test]
fn nor_does_one_of_a_library() {
    let Some(cluster) = cluster_with_library([0; 3]) else { return };
    let wrapper = fs::read_to_string(cluster.scratch.path("solver.sh")).unwrap();
    cluster.scratch.write("solver.sh", wrapper.replace(&example("storing"), &example("plodding")));
    restore_host_from_before(&cluster, ACCEPT, || mend_library(&cluster, 0));
    cluster.expect(EVERYONE, "", 2, "on 127.0.4.1, own.so has changed");
    mend_library(&cluster, 0);
    cluster.crash_after_commit(EVERYONE, "");
}

#[test]
fn a_host_that_returns_with_an_old_library_is_refused_though_no_other_loads_it() {
    let Some(cluster) = cluster_with_library([0; 3]) else { return };
    cluster.expect(EVERYONE, "", 0, "started");
    [1, 2].into_iter().for_each(|host| mend_library(&cluster, host));
    cluster.expect(&[1, 2], ACCEPT_AS_HEIRS, 0, RESUMED);
    assert_is_blamed(&cluster, "", "127.0.4.1", "own.so");
    mend_library(&cluster, 0);
    cluster.expect(EVERYONE, ACCEPT, 0, RESUMED);
}

#[test]
fn a_change_that_was_undone_bars_no_spare() {
    let cluster = Cluster::new("exec SOLVER", "plodding");
    let wrapper = fs::read_to_string(cluster.scratch.path("solver.sh")).unwrap();
    for comment in ["", " # changed", ""] {
        cluster.scratch.write("solver.sh", format!("{wrapper}{comment}"));
        cluster.crash_after_commit(EVERYONE, ACCEPT);
    }
    cluster.lose_folder(2);
    cluster.crash_after_commit(EVERYONE, "");
}

#[test]
fn a_change_can_be_undone_in_a_take_over() {
    let cluster = Cluster::new("exec SOLVER", "plodding");
    cluster.crash_after_commit(EVERYONE, "");
    cluster.write("rate", "2\n");
    cluster.crash_after_commit(EVERYONE, ACCEPT);
    cluster.write("rate", "1\n");
    cluster.expect(&[0, 1], "--take-over", 2, "rate has changed");
    cluster.crash_after_commit(&[0, 1], ACCEPT_AS_HEIRS);
}

fn finished_job_with_shards() -> Cluster {
    let cluster = Cluster::new("exec SOLVER", "storing");
    cluster.scratch.write("host-2/rate", "2\n");
    cluster.expect(EVERYONE, SHARDS_AND_ONE_COMMIT, 0, "started");
    cluster
}

#[test]
fn no_rank_moves_to_another_hosts_shard() {
    let mut cluster = finished_job_with_shards();
    let moved = " of 3) has changed";
    // The two that are left have equal shards.
    cluster.expect(&[0, 1], &format!("{SHARDS_AND_ONE_COMMIT} --take-over --max-restarts 1"), 75, "127.0.4.3");
    // A resume must not make the hosts forget.
    for (order, status, text) in [([0, 2, 1], 2, moved), ([0, 1, 2], 0, RESUMED), ([2, 1, 0], 2, moved)] {
        cluster.order = order;
        cluster.expect(EVERYONE, SHARDS_AND_ONE_COMMIT, status, text);
    }
}

#[test]
fn hosts_keep_their_shards_through_a_resize() {
    let mut cluster = finished_job_with_shards();
    cluster.processes = 6;
    cluster.write("store-again", "");
    for options in [&format!("{SHARDS_AND_ONE_COMMIT} --resize"), SHARDS_AND_ONE_COMMIT] {
        for (rate, status, text) in [("3\n", 2, " of 3) has changed"), ("2\n", 0, "finished")] {
            cluster.scratch.write("host-2/rate", rate);
            cluster.expect(EVERYONE, options, status, text);
        }
    }
}

fn launch(scratch: &Scratch, shell: &str, options: &str, program: &str) -> Finished {
    let command = format!("run --dir state {options} -- {program}");
    Running::start(&mut scratch.command_after(shell, &command)).finish()
}

#[test]
fn inputs_are_checked_in_a_resize_and_after_it() {
    for (old, new) in [(2, 4), (4, 2)] {
        let scratch = Scratch::new();
        let solver = example("storing");
        let run = |size, options| {
            launch(&scratch, ":", &format!("-n {size} --input settings --input parts-{size} {options}"), &solver)
        };
        ["settings", "parts-2", "parts-4"].iter().for_each(|name| scratch.write(name, "A"));
        run(old, "").expect(0, &[]);
        scratch.write("store-again", "");
        run(new, "--resize").expect(2, &[&format!("parts-{old} is gone, or is no longer named")]);
        run(new, "--resize --accept-changes").expect(0, &[]);
        for name in ["settings", &format!("parts-{new}")] {
            scratch.write(name, "B");
            run(new, "").expect(2, &[&format!("{name} has changed")]);
            scratch.write(name, "A");
            assert_eq!(run(new, "").expect(0, &[RESUMED]).stdout, "[rank 0] 200 rounds\n");
        }
    }
}

/// A job in which the given ranks load `own.so` from one of three checkouts: `old`, `new` and `third`.
struct Checkouts(Scratch);

impl Checkouts {
    fn new() -> Option<Self> {
        let scratch = cluster_with_library([0, 1, 0])?.scratch;
        shell(&scratch, "mv host-0 old; mv host-1 new; cp -r new third; echo >> third/own.so");
        // Rank 0 may not start without a library that it has started with, so it loads its own in a step.
        let way = "way=LD_PRELOAD; [ $HASHFERRY_RANK = 0 ] && way=LOAD";
        let load = "case $LOADERS in *$HASHFERRY_RANK*) export $way=$PWD/$CHECKOUT/own.so; esac";
        scratch.write("solver.sh", format!("{way}; {load}; exec {}", example("storing")));
        Some(Self(scratch))
    }

    fn run(&self, checkout: &str, ranks: &str, options: &str) -> Finished {
        if options.contains("--resize") {
            self.0.write("store-again", "");
        }
        launch(&self.0, &format!("export CHECKOUT={checkout} LOADERS={ranks}"), options, "sh solver.sh")
    }

    /// Though no rank loads it, the job is refused while this checkout's library is edited, and only then.
    #[track_caller]
    fn assert_is_checked(&self, checkout: &str, options: &str) {
        shell(&self.0, &format!("cp {checkout}/own.so kept; echo >> {checkout}/own.so"));
        self.run(checkout, "", options).expect(2, &[&format!("{checkout}/own.so has changed")]);
        shell(&self.0, &format!("mv kept {checkout}/own.so"));
        self.run(checkout, "", options).expect(0, &[]);
    }
}

fn job_with_checkouts() -> Option<impl Fn(&str, &str, &str) -> Finished> {
    let job = Checkouts::new()?;
    Some(move |checkout: &str, ranks: &str, options: &str| job.run(checkout, ranks, options))
}

#[test]
fn the_code_of_the_last_rank_stays_on_the_list_through_a_resize() {
    for size in [2, 5] {
        let Some(run) = job_with_checkouts() else { return };
        run("old", "2", "-n 3 --machines 2").expect(0, &[]);
        for resize in ["--resize", ""] {
            let options = format!("-n {size} --machines 2 {resize}");
            run("new", "1", &options).expect(2, &["new/own.so has changed"]);
            run("old", "", &options).expect(0, &[]);
        }
    }
}

#[test]
fn an_old_checkout_does_not_replace_a_newer_record_on_any_number_of_machines() {
    for machines in 1..=3 {
        let Some(run) = job_with_checkouts() else { return };
        run("old", "012", "-n 3 --machines 3").expect(0, &[]);
        run("new", "0", "-n 3 --machines 3 --accept-changes").expect(0, &[RESUMED]);
        let options = format!("-n 3 --machines {machines}");
        run("old", "0", &options).expect(2, &["old/own.so has changed"]);
        run("new", "0", &options).expect(0, &[RESUMED]);
    }
}

#[test]
fn a_record_of_a_checkout_that_another_machine_has_left_is_refused() {
    for first_loaders in ["012", "0"] {
        let Some(run) = job_with_checkouts() else { return };
        run("old", first_loaders, "-n 3 --machines 3").expect(0, &[]);
        run("new", "2", "-n 3 --machines 3 --accept-changes").expect(0, &[RESUMED]);
        run("old", "0", "-n 3").expect(2, &["old/own.so has changed"]);
        run("new", "0", "-n 3 --accept-changes").expect(0, &[RESUMED]);
        run("new", "0", "-n 3").expect(0, &[RESUMED]);
    }
}

#[test]
fn a_change_after_an_accepted_one_is_refused_on_any_number_of_machines() {
    for [committing, accepting, last] in [[3, 3, 1], [3, 3, 2], [1, 3, 1], [3, 2, 3]] {
        let Some(run) = job_with_checkouts() else { return };
        run("old", "2", &format!("-n 3 --machines {committing}")).expect(0, &[]);
        run("new", "2", &format!("-n 3 --machines {accepting} {ACCEPT}")).expect(0, &[RESUMED]);
        run("third", "2", &format!("-n 3 --machines {last}")).expect(2, &["own.so "]);
    }
}

#[test]
fn so_it_is_in_a_take_over() {
    for (way, is_loaded) in [("LD_PRELOAD", true), ("LOAD", true), ("LOAD", false)] {
        let Some(cluster) = cluster_with_library([0; 3]) else { return };
        cluster.edit_wrapper("export LD_PRELOAD", &format!("! [ -e skip ] && export {way}"));
        cluster.expect(EVERYONE, "", 0, "started");
        (0..3).for_each(|host| mend_library(&cluster, host));
        cluster.expect(EVERYONE, ACCEPT, 0, RESUMED);
        if !is_loaded {
            cluster.write("skip", "");
        }
        shell(&cluster.scratch, "for k in 1 2; do echo >> host-$k/own.so; done");
        cluster.expect(&[1, 2], "--take-over", 2, "own.so has changed");
        shell(&cluster.scratch, "for k in 1 2; do cp host-0/own.so host-$k; done");
        cluster.expect(&[1, 2], "--take-over", 0, RESUMED);
    }
}

#[test]
fn code_is_sought_where_another_machine_has_accepted_it() {
    for (first_loaders, [committing, accepting, last]) in [("2", [3, 3, 1]), ("2", [1, 3, 2]), ("", [3, 3, 1])] {
        let Some(job) = Checkouts::new() else { return };
        job.run("old", first_loaders, &format!("-n 3 --machines {committing}")).expect(0, &[]);
        job.run("new", "2", &format!("-n 3 --machines {accepting} {ACCEPT}")).expect(0, &[RESUMED]);
        // The resize commits, so the last launches have only the commit's list.
        for size in ["-n 3", "-n 2 --resize", "-n 2"] {
            job.assert_is_checked("new", &format!("{size} --machines {last}"));
        }
    }
}

#[test]
fn accepting_a_change_keeps_code_on_the_list_that_no_rank_has_loaded() {
    for (accepting, last) in [("-n 3 --machines 3", "-n 3"), ("-n 2 --resize", "-n 2")] {
        let Some(job) = Checkouts::new() else { return };
        job.run("old", "2", "-n 3 --machines 3").expect(0, &[]);
        for accepting in [accepting, last] {
            shell(&job.0, "echo >> old/own.so");
            job.run("old", "", &format!("{accepting} {ACCEPT}")).expect(0, &[]);
            job.assert_is_checked("old", last);
        }
        job.run("new", "0", last).expect(2, &["new/own.so has changed"]);
        shell(&job.0, "rm old/own.so");
        job.run("old", "", last).expect(2, &["old/own.so, which the job has read, is gone"]);
        job.run("old", "", &format!("{last} {ACCEPT}")).expect(0, &[]);
        job.run("old", "", last).expect(0, &[]);
    }
}

#[test]
fn a_checkout_that_the_job_has_left_may_change() {
    let Some(job) = Checkouts::new() else { return };
    job.run("old", "012", "-n 3 --machines 3").expect(0, &[]);
    job.run("new", "2", &format!("-n 3 --machines 3 {ACCEPT}")).expect(0, &[RESUMED]);
    shell(&job.0, "echo >> old/own.so");
    for machines in [3, 1] {
        job.assert_is_checked("new", &format!("-n 3 --machines {machines}"));
    }
}

#[test]
fn ranks_of_different_programs_may_come_together_on_one_machine() {
    let scratch = Scratch::new();
    shell(&scratch, &format!("for k in 0 1; do cp {} own-$k; echo $k >> own-$k; done", example("storing")));
    scratch.write("solver.sh", "exec ./own-$HASHFERRY_RANK");
    for (machines, text) in [(2, "started"), (1, RESUMED)] {
        launch(&scratch, ":", &format!("-n 2 --machines {machines}"), "sh solver.sh").expect(0, &[text]);
    }
}

/// The folders `first` and `second` each have their own script `go`.
fn scratch_with_two_programs() -> Scratch {
    let scratch = Scratch::new();
    scratch.write("script", format!("#!/bin/sh\nexec {}\n", example("storing")));
    shell(&scratch, "for k in first second; do mkdir $k; cp script $k/go; echo : $k >> $k/go; chmod +x $k/go; done");
    scratch
}

fn launch_from_path(scratch: &Scratch, wrapper: &str) -> Finished {
    launch(scratch, &format!("PATH=$PWD/first:$PWD/second:$PATH; set -- {wrapper} \"$@\""), "-n 1", "go")
}

#[test]
fn a_program_in_a_folder_that_cannot_be_searched_is_not_the_one_on_the_list() {
    let scratch = scratch_with_two_programs();
    // Without a map of users, even root is bound by a folder's mode.
    if !scratch.program("unshare").args(["-U", "true"]).status().is_ok_and(|status| status.success()) {
        return hashferry_testing::skip("a closed folder, which needs user namespaces");
    }
    shell(&scratch, "mkdir private; mv first private");
    let run = || {
        let enter = "PATH=$PWD/private/first:$PWD/second:$PATH; cd private/first; chmod 0 ..; set -- unshare -U \"$@\"";
        let command = format!("run -n 1 --dir {} -- go", scratch.path("state").display());
        let finished = Running::start(&mut scratch.command_after(enter, &command)).finish();
        shell(&scratch, "chmod 700 private");
        finished
    };
    run().expect(0, &[]);
    shell(&scratch, "echo >> second/go");
    run().expect(2, &["second/go has changed"]);
}

#[test]
fn one_failed_look_does_not_pick_a_later_program_of_the_path() {
    for calls in ["statx", "/access"] {
        let scratch = scratch_with_two_programs();
        if !crate::operator_files::can_trace(&scratch) {
            return;
        }
        let spoiled = || {
            let strace = format!("strace -o trace -P $PWD/first/go -e inject={calls}:error=ESTALE:when=1");
            let finished = launch_from_path(&scratch, &strace);
            assert!(fs::read_to_string(scratch.path("trace")).unwrap().contains("INJECTED"));
            finished
        };
        launch_from_path(&scratch, "").expect(0, &[]);
        shell(&scratch, "cp first/go second; echo >> first/go");
        spoiled().expect(2, &["first/go has changed"]);

        shell(&scratch, "rm -r state");
        spoiled().expect(0, &[]);
        launch_from_path(&scratch, "").expect(0, &[RESUMED]);
    }
}

#[test]
#[cfg(not(target_feature = "crt-static"))]
#[should_panic = "own.so has changed"]
fn known_issue_a_second_accepted_change_brings_no_old_checkout_back() {
    let job = Checkouts::new().unwrap();
    job.run("old", "012", "-n 3 --machines 3").expect(0, &[]);
    for loaders in ["0", ""] {
        job.run("new", loaders, "-n 3 --machines 3 --accept-changes").expect(0, &[RESUMED]);
    }
    job.run("new", "0", "-n 3 --machines 3").expect(0, &[RESUMED]);
}
