//! Each kind of fault, in a job without `--commit-every`. Its commits are images that come by the clock, as users' do.
//!
//! The job runs until the test lets it end, and has the default timeout unless the fault must outlast that.

use std::fs::{self, File};
use std::io;

use rustix::process::Signal;

use super::namespace::{Namespace, both_ways, from};
use super::stalls::{PORT, filter, shipment_from};
use super::{
    Log, TIMEOUT, copy_folder, damage, flip_bits, kill_everything, processes_on, signal_all, wait_for_attempt,
    wait_for_news,
};
use crate::own_solvers::example;
use crate::support::{Port, Running, Scratch};

const RANKS: u64 = 8;

fn job(options: &str) -> String {
    format!("run -n {RANKS} --json {options} -- {}", example("tallying"))
}

/// Returns once a commit holds some steps.
#[track_caller]
fn under_way(mut run: Running) -> Running {
    run.wait_for("a commit of some steps", |run| (run.committed_round() >= 10).then_some(()));
    run
}

/// Lets the job end. It must have resumed from a commit, lost none, and counted each record once. Returns its log.
#[track_caller]
fn assert_resumed(scratch: &Scratch, earlier_log: &str, run: Running) -> String {
    let log = assert_exact(scratch, RANKS, run);
    Log(&format!("{earlier_log}{log}")).assert_no_commit_is_lost();
    assert!(Log(&log).starts().last() > Some(0), "{log}");
    log
}

#[track_caller]
fn assert_exact(scratch: &Scratch, ranks: u64, run: Running) -> String {
    scratch.write("enough", "");
    let finished = run.finish();
    let (log, report) = (finished.stderr.clone(), finished.json());
    let (steps, total) = report["result"].as_str().unwrap().split_once(' ').unwrap();
    let [steps, total] = [steps, total].map(|number| number.parse::<u64>().unwrap());
    let sum_to = |last: u64| last * (last + 1) / 2;
    assert!(steps > 1 && total == ranks * sum_to(ranks) * sum_to(steps), "{total} after {steps} steps:\n{log}");
    log
}

fn rank_is_blamed(signal: Signal, options: &str, fault: &str) {
    let scratch = Scratch::new();
    let mut run = under_way(scratch.start(&job(&format!("--machines 4 {options}"))));
    run.rank(5).signal(signal);
    wait_for_attempt(&mut run, 2);
    Log(&assert_resumed(&scratch, "", run)).assert_blames_only(&format!("rank 5 on machine-2 is {fault}"));
}

#[test]
fn a_rank_dies() {
    rank_is_blamed(Signal::KILL, "", "dead");
}

#[test]
fn a_rank_stays_paused() {
    rank_is_blamed(Signal::STOP, TIMEOUT, "stopped");
}

#[test]
fn no_relay_is_blamed_for_a_pause_behind_it() {
    let scratch = Scratch::new();
    // With a radix of 3, records take three hops among 27 ranks, whichever route the library would choose.
    let options = format!("--machines 3 --dir state --max-restarts 0 {TIMEOUT}");
    let command = format!("run -n 27 --json {options} -- {} 3", example("tallying"));
    let mut run = under_way(scratch.start(&command));
    run.rank(5).signal(Signal::STOP);
    let log = run.finish().expect(75, &["error: rank 5 on machine-0 is stopped in round "]).stderr;
    let Log(news) = Log(&log).once_started();
    assert_eq!(news.matches("rank ").count(), news.matches("rank 5 ").count(), "{log}");
    Log(&(log + &assert_exact(&scratch, 27, scratch.start(&command)))).assert_no_commit_is_lost();
}

#[test]
fn a_short_pause_is_waited_out() {
    let scratch = Scratch::new();
    let mut run = under_way(scratch.start(&job("--machines 4")));
    let rank = run.rank(5);
    rank.signal(Signal::STOP);
    wait_for_news(&mut run, "waiting: rank 5 on machine-2 is stopped in round ");
    rank.signal(Signal::CONT);
    let log = assert_exact(&scratch, RANKS, run);
    assert!(Log(&log).restarts().is_empty(), "{log}");
}

#[test]
fn a_frozen_leader_wakes_in_a_later_epoch() {
    let scratch = Scratch::new();
    let mut run = under_way(scratch.start(&job("--machines 4")));
    let leader = processes_on(&run, 0);
    signal_all(&leader, Signal::STOP);
    wait_for_attempt(&mut run, 2);
    signal_all(&leader, Signal::CONT);
    Log(&assert_resumed(&scratch, "", run)).assert_blames_only("rank 0 on machine-0 is cut off");
}

#[test]
fn a_machine_is_cut_off_for_good() {
    let scratch = Scratch::new();
    let Some(network) = Namespace::new(&scratch) else { return };
    let mut run = under_way(network.start(&job("--machines 4")));
    network.cut(&both_ways(&from(2, 4)));
    wait_for_attempt(&mut run, 2);
    Log(&assert_resumed(&scratch, "", run)).assert_blames_only("rank 4 on machine-2 is cut off");
}

/// Returns what starts one of so many hosts, each with a launcher and a disk of its own.
fn hosts<'a>(
    scratch: &'a Scratch,
    port: &'a Port,
    count: u16,
    options: &'a str,
) -> impl Fn(u16) -> Running + Copy + 'a {
    scratch.write("secret", format!("the secret of {}", scratch.path("").display()));
    move |machine| {
        let hosts = format!("--hosts 127.0.1.[1-{count}] --port {port} --secret-file secret");
        scratch.start(&job(&format!("{hosts} --machine {machine} --dir disk-{machine} {options}")))
    }
}

#[test]
fn a_host_is_lost_with_its_disk_and_a_spare_comes() {
    let (scratch, port) = (Scratch::new(), Port::claim());
    let boot = hosts(&scratch, &port, 2, "");
    let [leader, witness] = [0, 1].map(boot).map(under_way);
    let reported = Log(&kill_everything(leader)).committed_round();
    fs::remove_dir_all(scratch.path("disk-0")).unwrap();
    // One folder of two is half of them.
    let [_, refused] = [boot(0), witness].map(|host| host.finish().expect(1, &["only half"]));
    let earlier_log = refused.stderr.clone();
    Log(&earlier_log).assert_blames_only("rank 0 on 127.0.1.1 is dead");
    let word = refused.asked_option();
    let [spare, witness] = [0, 1].map(hosts(&scratch, &port, 2, &word)).map(under_way);
    let log = assert_resumed(&scratch, &earlier_log, witness);
    assert!(Log(&log).starts().last() >= Some(reported), "round {reported} was lost:\n{log}");
    spare.finish().expect(0, &[]);
}

#[test]
fn the_leader_is_drained_and_its_disk_is_then_not_needed() {
    let (scratch, port) = (Scratch::new(), Port::claim());
    let [leader, other, mut witness] = [0, 1, 2].map(hosts(&scratch, &port, 3, "")).map(under_way);
    scratch.run("drain --dir disk-0").expect(0, &["has left the job"]);
    leader.finish().expect(75, &["has been drained"]);
    fs::remove_dir_all(scratch.path("disk-0")).unwrap();
    wait_for_attempt(&mut witness, 2);
    let log = assert_resumed(&scratch, "", witness);
    assert!(Log(&log).restarts().is_empty(), "{log}");
    other.finish().expect(0, &[]);
}

/// Four sound folders of five would take over, and undo a commit that only the first host still has.
#[test]
fn folders_that_were_put_back_have_no_vote() {
    let (scratch, port) = (Scratch::new(), Port::claim());
    let boot = |options| hosts(&scratch, &port, 5, options);
    let old_log = [0, 1, 2, 3, 4].map(boot("")).map(under_way).map(kill_everything).concat();
    let backups = [["disk-1", "backup-1"], ["disk-2", "backup-2"]];
    backups.iter().for_each(|[disk, backup]| copy_folder(&scratch, disk, backup));
    let mut majority = [0, 1, 2].map(boot("--take-over"));
    let old_round = Log(&old_log).committed_round();
    majority[0].wait_for("a newer commit", |run| (run.committed_round() > old_round).then_some(()));
    let [log, ..] = majority.map(kill_everything);
    backups.iter().for_each(|[disk, backup]| copy_folder(&scratch, backup, disk));

    let impatient = format!("{TIMEOUT} --max-restarts 0");
    for finished in [1, 2, 3, 4].map(boot(&impatient)).map(Running::finish) {
        let refusal = finished.expect(75, &["were copied or put back from a backup"]).stderr;
        assert_eq!(Log(&refusal).starts().count(), 0, "{refusal}");
    }
    let [first, others @ ..] = [0, 1, 2, 3, 4].map(boot(""));
    assert_resumed(&scratch, &log, first);
    others.into_iter().for_each(|run| _ = run.finish().expect(0, &[]));
}

#[test]
fn the_connection_for_second_copies_stalls() {
    let scratch = Scratch::new();
    let Some(network) = Namespace::new(&scratch) else { return };
    let boot = |machine: u16| {
        let place = format!("--hosts 127.0.0.[1-2] --port {PORT} --machine {machine} --dir disk-{machine} {TIMEOUT}");
        network.start_after("export HASHFERRY_SECRET='a secret of the tests'", &job(&place))
    };
    let [leader, mut witness] = [0, 1].map(boot).map(under_way);
    filter(&network, &format!("ip saddr . tcp sport {{ {} }} drop;", shipment_from("127.0.0.1", &network, &scratch)));
    wait_for_attempt(&mut witness, 2);
    let log = assert_resumed(&scratch, "", witness);
    Log(&log).assert_blames_only("rank 4 on 127.0.0.2 is cut off");
    assert!(log.contains("127.0.0.2 hears 127.0.0.1, but waits for second copies"), "{log}");
    leader.finish().expect(0, &[]);
}

#[test]
fn every_process_is_killed() {
    let (scratch, command) = (Scratch::new(), job("--dir state"));
    let log = kill_everything(under_way(scratch.start(&command)));
    assert_resumed(&scratch, &log, scratch.start(&command));
}

#[test]
fn a_scheduler_stops_the_job() {
    let (scratch, command) = (Scratch::new(), job("--machines 2 --dir state"));
    let run = under_way(scratch.start(&command));
    run.launcher().signal(Signal::TERM);
    let log = run.finish().expect(75, &["stopped on a signal, with round "]).stderr;
    assert_resumed(&scratch, &log, scratch.start(&command));
}

#[test]
fn files_are_torn_or_flipped() {
    let (scratch, command) = (Scratch::new(), job("--machines 2 --dir state"));
    let log = kill_everything(under_way(scratch.start(&command)));
    copy_folder(&scratch, "state", "whole");
    let changes: [fn(&mut Vec<u8>); 2] = [|bytes| bytes.truncate(bytes.len() / 2), |bytes| flip_bits(bytes)];
    for file in ["ledger", "index", "data-"] {
        for change in changes {
            copy_folder(&scratch, "whole", "state");
            damage(&scratch, "state/machine-0", file, change);
            // A folder with no ledger has no vote, and one of two is half of them.
            let mut run = scratch.start(&command);
            let is_refused = |run: &Running| run.stderr().contains("only half");
            run.wait_for("a start or a refusal", |run| {
                (is_refused(run) || run.stderr().contains("resumed")).then_some(())
            });
            if file == "ledger" && is_refused(&run) {
                run = scratch.start(&job(&format!("--machines 2 --dir state {}", run.finish().asked_option())));
            }
            assert_resumed(&scratch, &log, run);
        }
    }
}

#[test]
fn a_disk_fills_up() {
    let (scratch, command) = (Scratch::new(), job("--dir state/job"));
    let Some(mounts) = Namespace::new(&scratch) else { return };
    mounts.run("mkdir state && mount -t tmpfs -o size=32m small state");
    let mut run = under_way(mounts.start(&command));
    // The job frees old files as it goes, so the disk is topped up until it has noticed.
    let mut ballast = File::create(mounts.path("state/ballast")).unwrap();
    run.wait_for("the error", |run| {
        assert_eq!(io::copy(&mut io::repeat(1), &mut ballast).unwrap_err().kind(), io::ErrorKind::StorageFull);
        run.stderr().contains("error: ").then_some(())
    });
    let log = run.finish().expect(75, &["state/job/", "No space left on device"]).stderr;
    ballast.set_len(0).unwrap();
    assert_resumed(&scratch, &log, mounts.start(&command));
}
