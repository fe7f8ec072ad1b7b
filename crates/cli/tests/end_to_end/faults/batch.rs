//! The signals with which batch systems announce the end of a job's time.

use rustix::process::Signal;

use super::{Log, assert_resumed, scratch, signal_all};

/// At the default pace this job has no commit before its last, so the signal alone makes the one that it resumes from.
fn commits_and_resumes(signal: Signal, options: &str, hits_every_process: bool) {
    let (scratch, command) = (scratch(), format!("solve load.json -n 8 --json --dir state {options}"));
    let mut run = scratch.start_on_leash(&command);
    // A rank that moves only in short bursts keeps the job from ending before the signal is acted on.
    let (rank, launcher) = (run.rank(3), run.launcher());
    let creep = || {
        rank.signal(Signal::CONT);
        std::thread::sleep(std::time::Duration::from_micros(100));
        rank.signal(Signal::STOP);
    };
    run.wait_for("the start", |run| {
        creep();
        run.stderr().contains("started").then_some(())
    });
    run.let_go();
    signal_all(&if hits_every_process { run.processes() } else { vec![launcher] }, signal);
    crate::support::eventually("the stop", || {
        creep();
        run.has_ended().then_some(())
    });
    let name = signal_hook::low_level::signal_name(signal.as_raw()).unwrap();
    let log = run.finish().expect(75, &[name, "stopped on a signal, with round ", "to resume"]).stderr;
    assert!(Log(&log).restarts().is_empty(), "{log}");
    assert_resumed(scratch.run(&command), Log(&log).committed_round());
}

#[test]
fn sigterm_to_the_launcher_commits_and_the_same_command_resumes() {
    commits_and_resumes(Signal::TERM, "", false);
}

#[test]
fn sigusr1_to_the_launcher_commits_and_the_same_command_resumes() {
    commits_and_resumes(Signal::USR1, "--machines 3", false);
}

#[test]
fn the_warnings_of_other_batch_systems_and_a_hangup_commit_too() {
    // Under `nohup` the launcher would inherit SIGHUP as ignored, and rightly carry on. A handler is not inherited.
    signal_hook::flag::register(Signal::HUP.as_raw(), Default::default()).unwrap();
    commits_and_resumes(Signal::USR2, "--machines 2", true);
    commits_and_resumes(Signal::XCPU, "", true);
    commits_and_resumes(Signal::HUP, "", true);
    commits_and_resumes(Signal::ALARM, "", false);
}

#[test]
fn a_signal_to_every_process_commits_and_the_same_command_resumes() {
    commits_and_resumes(Signal::TERM, "--machines 3", true);
    commits_and_resumes(Signal::USR1, "", true);
}

/// The thread that reads the points starts just before the launch takes over the handling of signals.
#[test]
fn a_signal_while_the_launch_begins_is_not_lost() {
    let scratch = scratch();
    for (number, signal) in (0..20).zip([Signal::TERM, Signal::INT].into_iter().cycle()) {
        let mut run = scratch.start("solve three-qubits.json -n 2 --no-commit --points -");
        let threads = format!("/proc/{}/task", run.launcher().pid);
        while std::fs::read_dir(&threads).unwrap().count() < 2 {
            assert!(!run.has_ended(), "{}", run.stderr());
        }
        std::thread::sleep(std::time::Duration::from_micros(200 * number));
        run.launcher().signal(signal);
        // Its input stays open, so only the signal can end it.
        crate::support::eventually("the signal to end the job", || run.has_ended().then_some(()));
        let log = run.finish().expect(75, &[]).stderr;
        assert!(!log.contains("of waiting for"), "only the last resort has heard the signal:\n{log}");
    }
}
