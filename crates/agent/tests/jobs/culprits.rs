//! Ranks and agents that die, stall or misbehave.

use std::time::Duration;

use hashferry_agent::{ErrorKind, Event, Fault, Pace, State};

use crate::job::Job;
use crate::puppet::Trick;

crate::tests![
    a_killed_rank_is_named_once_and_the_job_resumes,
    a_killed_agent_is_named_and_started_again,
    a_killed_agent_is_named_when_no_restart_is_left,
    a_suspended_rank_is_named_also_in_the_folder,
    the_others_take_over_from_a_frozen_machine,
    a_busy_rank_is_no_fault,
    a_rank_that_a_disk_holds_up_is_named_and_waited_for,
    a_cycle_of_waits_is_named,
    a_rank_that_never_joins_is_named,
    a_solver_that_always_crashes_ends_the_job_with_its_own_words,
    a_cut_that_only_one_rank_makes_is_an_error,
    a_program_that_never_joins_is_bad_usage_and_leaves_no_child,
    a_missing_program_is_bad_usage,
    a_signal_to_one_machine_commits_and_stops_all,
    a_signal_to_a_rank_changes_nothing,
    each_request_is_answered_once_through_a_restart,
    an_idle_job_stops_on_a_signal,
];

fn a_killed_rank_is_named_once_and_the_job_resumes() {
    for machines in [0, 3] {
        let mut job = Job::new(6, machines).once(4, 1000, Trick::Raise(libc::SIGKILL));
        // No rank gets this far before the first commits.
        job.script.rounds = 1010;
        job.launch.pace = Pace::EveryRounds(1);
        let outcome = job.run().unwrap();
        assert!(outcome.restarts == 1 && outcome.resumed_from_round > 0, "{outcome:?}");
        assert_eq!((outcome.result.unwrap(), outcome.max.messages, outcome.sum.messages), (b"result".into(), 5, 15));
        assert!(
            matches!(job.culprits()[..], [culprit] if (culprit.rank, culprit.round, culprit.fault) == (4, 1000, Fault::Dead))
        );
    }
}

fn a_killed_agent_is_named_and_started_again() {
    for (machines, rank) in [(1, 0), (2, 0), (4, 0), (4, 3)] {
        let mut job = Job::new(4, machines).once(rank, 10, Trick::SignalAgent(libc::SIGKILL));
        assert_eq!(job.run().unwrap().restarts, 1);
        let culprits = job.culprits();
        assert!(
            matches!(culprits[..], [culprit] if (culprit.rank, culprit.fault) == (rank, Fault::Dead)),
            "{culprits:?}"
        );
    }
}

fn a_killed_agent_is_named_when_no_restart_is_left() {
    for rank in [0, 2] {
        let mut job = Job::new(3, 3).once(rank, 10, Trick::SignalAgent(libc::SIGKILL)).impatient();
        job.fails(ErrorKind::Resumable, &[&format!("rank {rank} on machine-{rank} is dead")]);
        assert_eq!(hashferry_agent::status(&job.dir()).unwrap().culprit.unwrap().rank, rank);
    }
}

fn a_suspended_rank_is_named_also_in_the_folder() {
    let mut job = Job::new(4, 2).always(3, 7, Trick::Raise(libc::SIGSTOP)).impatient();
    job.fails(ErrorKind::Resumable, &["rank 3 on machine-1 is stopped in round 7"]);
    assert!(job.events.iter().any(|event| matches!(event, Event::Waiting(culprit) if culprit.rank == 3)));
    let status = hashferry_agent::status(&job.dir()).unwrap();
    assert_eq!((status.state, status.culprit.unwrap().rank), (State::Stopped, 3));
}

fn the_others_take_over_from_a_frozen_machine() {
    let mut job = Job::new(6, 3).once(0, 10, Trick::SignalAgent(libc::SIGSTOP)).impatient();
    job.launch.max_restarts = 5;
    assert_eq!(job.run().unwrap().result.unwrap(), b"result");
    assert!(matches!(job.culprits()[..], [culprit] if (culprit.machine, culprit.fault) == (0, Fault::CutOff)));
}

fn a_rank_that_a_disk_holds_up_is_named_and_waited_for() {
    let mut job = Job::new(4, 2).once(3, 7, Trick::HangOnFile(Duration::from_secs(6))).impatient();
    assert_eq!(job.run().unwrap().restarts, 0);
    let is_named = |event: &Event| matches!(event, Event::Waiting(it) if (it.rank, it.fault) == (3, Fault::Stalled));
    assert!(job.events.iter().any(is_named), "{:?}", job.events);
}

fn a_busy_rank_is_no_fault() {
    let mut job = Job::new(4, 2).always(1, 5, Trick::Compute(Duration::from_secs(5))).impatient();
    job.run().unwrap();
}

fn a_cycle_of_waits_is_named() {
    let mut job = Job::new(3, 2).always(0, 5, Trick::Deadlock).impatient();
    job.fails(
        ErrorKind::Failed,
        &["rank 0 on machine-0 is deadlocked", "rank 1, which waits for rank 2, which waits for it"],
    );
}

fn a_rank_that_never_joins_is_named() {
    let mut job = Job::new(4, 2).impatient();
    job.launch.command.push("2".into());
    job.fails(ErrorKind::Resumable, &["rank 2 on machine-1 is absent"]);
}

fn a_solver_that_always_crashes_ends_the_job_with_its_own_words() {
    let mut job = Job::new(3, 0).always(1, 5, Trick::Crash);
    job.launch.max_restarts = 2;
    job.fails(ErrorKind::Failed, &["after 2 restarts", "rank 1", "round 5", "the matrix is singular"]);
    assert_eq!(job.output(), vec![(1, "the matrix is singular".to_owned()); 3]);
}

fn a_cut_that_only_one_rank_makes_is_an_error() {
    for machines in [0, 4] {
        Job::new(4, machines).always(2, 5, Trick::CutAlone).fails(ErrorKind::Failed, &["cut at"]);
    }
}

fn a_program_that_never_joins_is_bad_usage_and_leaves_no_child() {
    let mut job = Job::new(2, 3);
    job.launch.command = ["sh", "-c", "sleep 1000 & printf %s $!"].map(Into::into).into();
    job.fails(ErrorKind::Usage, &["no rank had joined"]);
    assert_eq!(job.output().len(), 2);
    for (_, pid) in job.output() {
        // It may be a zombie that nobody reaps.
        let is_alive = || std::fs::read(format!("/proc/{pid}/cmdline")).is_ok_and(|command| !command.is_empty());
        assert!((0..500).any(|_| !is_alive() || (std::thread::sleep(Duration::from_millis(10)), false).1));
    }
}

fn a_missing_program_is_bad_usage() {
    let mut job = Job::new(2, 0);
    job.launch.command = vec!["no-such-solver".into()];
    job.fails(ErrorKind::Usage, &["cannot start no-such-solver"]);
}

fn a_signal_to_one_machine_commits_and_stops_all() {
    let mut job = Job::new(3, 3).once(2, 10, Trick::SignalAgent(libc::SIGUSR1));
    (job.launch.pace, job.script.rounds, job.script.round_time) = (Pace::Timed, 100_000, Duration::from_millis(1));
    job.fails(ErrorKind::Resumable, &["signal"]);
    job.script.round_time = Duration::ZERO;
    assert!(job.run().unwrap().resumed_from_round >= 10);
}

fn a_signal_to_a_rank_changes_nothing() {
    assert_eq!(Job::new(2, 0).always(1, 3, Trick::Raise(libc::SIGUSR1)).run().unwrap().restarts, 0);
}

/// Returns the sender, without which no more requests can come.
fn serve(job: &mut Job, requests: u8) -> std::sync::mpsc::Sender<Vec<u8>> {
    let (sender, receiver) = std::sync::mpsc::channel();
    (1..=requests).for_each(|number| sender.send(vec![number, 0]).unwrap());
    (job.requests, job.script.serves) = (Some(receiver), true);
    sender
}

fn each_request_is_answered_once_through_a_restart() {
    for (machines, trick) in [(0, Trick::Raise(libc::SIGKILL)), (2, Trick::SignalAgent(libc::SIGKILL))] {
        let mut job = Job::new(2, machines).once(0, 20 + 3, trick);
        serve(&mut job, 5);
        assert_eq!(job.run().unwrap().restarts, 1);
        let answers: Vec<_> = job.events.iter().filter(|event| matches!(event, Event::Answer(_))).cloned().collect();
        assert_eq!(answers, (1..=5).map(|number| Event::Answer(vec![0, number])).collect::<Vec<_>>());
    }
}

fn an_idle_job_stops_on_a_signal() {
    let mut job = Job::new(2, 2).once(0, 20 + 1, Trick::SignalAgent(libc::SIGTERM));
    // Were idleness not noticed, this would be the time to wait for a safe point.
    job.launch.timeout = Duration::from_secs(100_000);
    let _stays_open = serve(&mut job, 1);
    job.fails(ErrorKind::Resumable, &["signal", "round 20"]);
}
