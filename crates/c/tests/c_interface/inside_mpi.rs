//! Joining from inside a plain `mpirun` job. `programs/inside_mpi.c` lists its arguments.

use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::sync::LazyLock;

use serde_json::Value;

use crate::support::*;

static PROGRAM: LazyLock<PathBuf> = LazyLock::new(|| compile("mpicc", "inside_mpi"));

/// What a run without commits to resume from, or faults, ends with.
static TRAIL: LazyLock<Value> = LazyLock::new(|| json(&succeed(&mut mpirun(4, &PROGRAM)))["trail"].clone());

impl Turn {
    fn launch(&self, words: &str) -> Command {
        let mut command = mpirun(4, &PROGRAM);
        // A file is checked only if an argument names it.
        command.args(words.split(' ').filter(|word| word.starts_with("input=")));
        command.env("WORDS", words).current_dir(&self.folder).env("TMPDIR", self.folder.path());
        command
    }

    /// Returns the step that it started from.
    fn finish(&self, words: &str) -> u64 {
        let result = json(&succeed(&mut self.launch(words)));
        assert_eq!(result["trail"], *TRAIL);
        result["first_step"].as_u64().unwrap()
    }

    /// Why the job stopped, as the state folder has it.
    fn culprit(&self) -> Value {
        let status =
            succeed(command("hashferry").args(["status", "--json", "--dir", "state"]).current_dir(&self.folder));
        json(&status)["culprit"].clone()
    }
}

#[test]
fn collectives_mix_with_pending_sends_and_commits_and_nothing_is_left_behind() {
    let turn = turn();
    assert_eq!(turn.finish("every=1"), 0);
    let (_, log) = fail(&mut turn.launch("machines=4"));
    assert!(log.contains("needs the setting dir"), "{log}");
    assert_eq!(fs::read_dir(&turn.folder).unwrap().count(), 0);
    assert_eq!(turn.finish("dir=state machines=4"), 0);
}

#[test]
fn a_killed_rank_is_named_in_the_folder_and_launching_again_resumes() {
    // Rank 0 is the one that started the agent.
    for (victim, placement) in [(0, "machines=1"), (3, "machines=1 every=1"), (2, "machines=2")] {
        let turn = turn();
        let (_, log) = fail(&mut turn.launch(&format!("dir=state {placement} victim={victim} at=25 signal=9")));
        assert_eq!(turn.culprit()["rank"], victim, "{log}");
        assert!(log.contains(&format!("hashferry: rank {victim} ")), "{log}");
        assert!((20..=25).contains(&turn.finish(&format!("dir=state {placement}"))));
    }
}

#[test]
fn sigterm_to_a_rank_makes_a_last_commit() {
    let turn = turn();
    let (_, log) = fail(&mut turn.launch("dir=state machines=2 every=100000 victim=3 at=15 signal=15 idle=1"));
    assert_eq!(turn.finish("dir=state machines=2"), 15, "{log}");
}

#[test]
fn a_rank_that_dies_while_joining_leaves_no_agent_behind() {
    // The fourth all-gather is the last. An agent that stayed would hold its folder, and refuse the next launch.
    for (victim, gather) in [(0, 4), (3, 4), (1, 3)] {
        let turn = turn();
        fail(&mut turn.launch(&format!("dir=state machines=2 victim={victim} gather={gather}")));
        assert_eq!(turn.finish("dir=state machines=2"), 0);
    }
}

#[test]
fn a_job_that_was_stopped_with_no_dir_does_not_start_anew() {
    let turn = turn();
    fail(&mut turn.launch("victim=1 at=25 signal=9"));
    let (_, log) = fail(&mut turn.launch(""));
    let folder = log.split_once("give --dir ").unwrap().1.split_once(". To start anew").unwrap().0;
    assert_eq!(turn.finish(&format!("dir={folder}")), 20);
}

#[test]
fn a_stopped_rank_is_named() {
    let turn = turn();
    let (_, log) = fail(&mut turn.launch("dir=state machines=2 timeout_ms=2000 victim=1 at=12 signal=19"));
    assert_eq!(turn.culprit()["rank"], 1, "{log}");
    assert_eq!(turn.finish("dir=state machines=2"), 10);
}

#[test]
fn second_copies_survive_the_loss_of_either_disk() {
    for lost in ["machine-0", "machine-1"] {
        let turn = turn();
        fail(&mut turn.launch("dir=state machines=2 victim=1 at=25 signal=9"));
        fs::remove_dir_all(turn.folder.path().join("state").join(lost)).unwrap();
        let (_, log) = fail(&mut turn.launch("dir=state machines=2"));
        assert!(log.contains("only half"), "{log}");
        let token = log.split_once("set HASHFERRY_TAKE_OVER=").expect(&log).1.split(' ').next().unwrap();
        let result = json(&succeed(turn.launch("dir=state machines=2").env("HASHFERRY_TAKE_OVER", token)));
        assert_eq!((&result["trail"], result["first_step"].as_u64()), (&*TRAIL, Some(20)));
    }
}

#[test]
fn ranks_may_be_on_other_hosts_when_the_job_is_launched_again() {
    let turn = turn();
    fail(&mut turn.launch("dir=state hosts=3 victim=1 at=15 signal=9"));
    assert_eq!(turn.culprit()["host"], "127.0.0.2");
    assert_eq!(turn.finish("dir=state hosts=3 turn=1"), 10);
}

#[test]
fn a_refusal_says_why_and_leaves_no_rank_waiting() {
    let turn = turn();
    turn.finish("dir=state job=first");
    for (words, cause) in [
        ("dir=state job=second", "holds a different job"),
        ("victim=2 odd=1", "rank 2 has another fingerprint or other settings than rank 0"),
        ("dir=/dev/null/state", "rank 0 cannot join: /dev/null/state"),
        ("memory=1000000", "out of budget"),
        ("victim=1 at=3 signal=0", "the solver gives up"),
    ] {
        let (_, log) = fail(&mut turn.launch(words));
        assert!(log.contains(cause), "{words}: {log}");
    }
    assert_eq!(turn.finish("dir=state job=first"), 40);
}

#[test]
fn a_setting_that_only_one_host_cannot_use_gives_all_ranks_its_error() {
    let turn = turn();
    for (words, cause) in [("own_dir=/dev/null/state", "/dev/null/state"), ("latin=1", "the host")] {
        let (_, log) = fail(&mut turn.launch(&format!("dir=state hosts=2 timeout_ms=2000 victim=1 {words}")));
        assert!(log.contains(&format!("rank 1 cannot join: {cause}")), "{words}: {log}");
    }
}

/// At the default pace, so many cuts would outlast the test's limit.
#[test]
fn commits_come_at_the_interval_of_the_settings() {
    let turn = turn();
    fail(&mut turn.launch("dir=state interval_ms=1 at=5 cuts=100 victim=1 signal=9"));
    assert_eq!(turn.finish("dir=state interval_ms=3600000"), 5);
    let (_, log) = fail(&mut turn.launch("interval_ms=1 every=1"));
    assert!(log.contains("commit_interval contradicts commit_every"), "{log}");
}

#[test]
fn each_host_takes_the_interface_of_its_settings() {
    let turn = turn();
    assert_eq!(turn.finish("dir=state hosts=2 interface=absent0,lo"), 0);
    let (_, log) =
        fail(&mut turn.launch("dir=other hosts=2 timeout_ms=2000 interface=lo victim=1 own_interface=absent0"));
    assert!(log.contains("rank 1 cannot join: no interface named absent0"), "{log}");
}

#[test]
fn a_changed_input_is_refused_unless_the_settings_accept_it() {
    let turn = turn();
    let write = |name: &str, text: &str| fs::write(turn.folder.path().join(name), text).unwrap();
    write("rate", "0.98");
    write("other", "0.98");
    turn.finish("dir=state input=rate");
    write("rate", "0.90");
    for (words, change) in [("input=rate", "rate has changed"), ("input=other", "rate is gone, or is no longer named")]
    {
        let (_, log) = fail(&mut turn.launch(&format!("dir=state {words}")));
        assert!(log.contains(change) && log.contains("with the setting accept_changes"), "{log}");
    }
    assert_eq!(turn.finish("dir=state input=rate anyway=1"), 40);
    assert_eq!(turn.finish("dir=state input=rate"), 40);
}

#[test]
fn so_are_other_arguments() {
    let turn = turn();
    let launch = |arguments: &str| {
        let mut command = turn.launch("dir=state");
        command.args(arguments.split(' '));
        command
    };
    succeed(&mut launch("rate=3"));
    assert!(fail(&mut launch("rate=5")).1.contains("has other arguments"));
    ["rate=5 anyway=1", "rate=5"].iter().for_each(|arguments| drop(succeed(&mut launch(arguments))));
    assert!(fail(&mut launch("rate=3")).1.contains("has other arguments"));
}

#[test]
fn a_file_may_differ_between_hosts_only_if_it_is_named_as_an_output() {
    let turn = turn();
    let [first, second] = ["first", "second"].map(|host| {
        let folder = turn.folder.path().join(host);
        fs::create_dir(&folder).unwrap();
        fs::write(folder.join("result"), host).unwrap();
        folder
    });
    let job = |file| {
        let (mut command, words) = (mpirun(1, &PROGRAM), ["dir=state", "hosts=2", file]);
        command
            .args(words)
            .args([":", "-n", "1", "--wdir"])
            .arg(&second)
            .args(["hashferry", "watch"])
            .arg(&*PROGRAM)
            .args(words)
            .current_dir(&first);
        command
    };
    let (_, log) = fail(&mut job("input=result"));
    assert!(log.contains("result differs between") && log.contains("the setting outputs"), "{log}");
    succeed(&mut job("output=result"));
}
